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
/// How many lapsed subjects are remembered.
const MOST_LAPSED: usize = 4_096;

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
    /// When each lapsed subject was last announced. If it comes back, it may only be slower than the others.
    lapsed: BTreeMap<Subject, i64>,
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
        let absence = self.lapsed.remove(&subject).map(|last| second - last).filter(|absence| *absence > 0);
        let turns = self.turns.entry(subject).or_insert(Turns { period: absence, ..first });
        let pause = second - turns.at[0];
        if pause != 0 {
            // An absence stands for the period only until the next turn.
            let period = turns.period.filter(|_| turns.at[0] != turns.at[1]);
            turns.at.rotate_right(1);
            turns.at[0] = second;
            turns.period = Some(pause.max(period.map_or(1, |period| period - period / 4)));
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
                if self.lapsed.len() >= MOST_LAPSED {
                    self.lapsed.pop_first();
                }
                self.lapsed.insert(other, turns.at[0]);
                lapsed.push(other);
            }
        }
        lapsed
    }

    pub(crate) fn forget(&mut self, subject: Subject) {
        self.turns.remove(&subject);
        self.lapsed.remove(&subject);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The seconds in which sampler 2 lapses, beside a sampler 1 that is announced every ten seconds.
    fn lapses(is_announced: impl Fn(i64) -> bool) -> Vec<i64> {
        let (mut heard, mut known, mut lapses) = (Heard::default(), BTreeSet::new(), Vec::new());
        for second in (0..1_000).step_by(10) {
            for sampler in [1, 2].into_iter().filter(|sampler| *sampler == 1 || is_announced(second)) {
                let subject = (Some(sampler), Scope::System);
                known.insert(subject);
                for lapsed in heard.note(subject, false, second, known.iter().copied()) {
                    known.remove(&lapsed);
                    lapses.push(second);
                }
            }
        }
        lapses
    }

    #[test]
    fn a_slower_rate_stays_once_it_has_been_repeated() {
        let lapses = lapses(|second| second % 60 == 0);
        assert!(lapses.iter().all(|second| *second < 60), "{lapses:?}");
    }

    #[test]
    fn a_long_absence_does_not_delay_the_next_lapse() {
        assert_eq!(lapses(|second| second <= 20 || (500..=520).contains(&second)), [60, 560]);
    }
}
