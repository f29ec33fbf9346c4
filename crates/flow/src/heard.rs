//! Which announcements a router has ceased to make.
//!
//! No record takes a rate or a timeout back. The router only leaves it out from then on. So one has lapsed when it has
//! missed its own turn several times, while another has been repeated as often.

use std::collections::BTreeMap;
use std::mem::discriminant;

use crate::rates::Scope;

const REPEATS: usize = 3;
/// The slowest that routers repeat their options by default, in seconds.
const SLOWEST: i64 = 1_800;

/// A sampler, if one is named, and a scope.
pub(crate) type Subject = (Option<u64>, Scope);

#[derive(Clone, Copy, Debug)]
struct Turns {
    /// The last seconds in which it was announced, newest first.
    at: [i64; REPEATS],
    period: Option<i64>,
    /// In how many seconds it has been announced with its present value.
    unchanged: usize,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Heard {
    turns: BTreeMap<Subject, Turns>,
    /// When lapses were last looked for.
    reviewed: i64,
}

impl Heard {
    /// Whether a subject's value has been repeated so often that no second router is announcing another.
    pub(crate) fn has_stood(&self, subject: Subject) -> bool {
        self.turns.get(&subject).is_some_and(|turns| turns.unchanged >= REPEATS)
    }

    /// Notes an announcement of one of the `known` subjects, by the router's clock. Returns those that have lapsed.
    pub(crate) fn note(
        &mut self,
        subject: Subject,
        is_changed: bool,
        second: i64,
        known: impl Iterator<Item = Subject>,
    ) -> Vec<Subject> {
        let first = Turns { at: [second; REPEATS], period: None, unchanged: 1 };
        let turns = self.turns.entry(subject).or_insert(first);
        let pause = second - turns.at[0];
        if pause != 0 {
            turns.at.rotate_right(1);
            turns.at[0] = second;
            turns.period = Some(pause.max(turns.period.map_or(1, |period| period - period / 4)));
        }
        turns.unchanged = if is_changed { 1 } else { turns.unchanged + usize::from(pause != 0) };
        let repeated = *turns;
        if pause == 0 || std::mem::replace(&mut self.reviewed, second) == second {
            return Vec::new();
        }
        let mut lapsed = Vec::new();
        for other in known {
            // What a collector has loaded from its disk is awaited from now.
            let turns = *self.turns.entry(other).or_insert(first);
            // The rows of one table are sent together.
            let is_alike = discriminant(&other.1) == discriminant(&subject.1)
                && other.0.is_some() == subject.0.is_some();
            let period = turns.period.max(repeated.period.filter(|_| is_alike)).unwrap_or(SLOWEST);
            if turns.at[0] < repeated.at[REPEATS - 1]
                && second - turns.at[0] > REPEATS as i64 * period + period / 2
            {
                self.turns.remove(&other);
                lapsed.push(other);
            }
        }
        lapsed
    }

    pub(crate) fn forget(&mut self, subject: Subject) {
        self.turns.remove(&subject);
    }
}
