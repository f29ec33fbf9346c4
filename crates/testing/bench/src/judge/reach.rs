//! When did a filter reach the last edge?
//!
//! One edge is polled, and the others are only swept now and then. So a sweep can miss a filter that was soon replaced, and an
//! edge that is wiped between two sweeps forgets when it got one. Such cases are counted, and may only be rare.

use floodwall_model::Time;

use crate::recording::{Observations, Rule};
use crate::sweeps::SWEEP_EVERY_MS;
use crate::wrong::{Kind, Wrong};
use crate::{Outage, Sighting};

/// A filter that stayed this long was there for the whole of a sweep.
const SURELY_SWEPT_MS: i64 = SWEEP_EVERY_MS + 4000;
/// At most one block in so many may be unknown, since the goals are for the 99th percentile.
const RARE: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reach {
    /// The last edge that was in reach had it so many milliseconds after the polled one.
    Everywhere(i64),
    /// A sweep showed an edge without it.
    Lacking,
    Unknown,
}

/// The sweeps' record of the edges, and the outages that excuse some of them.
#[derive(Clone, Copy)]
pub(super) struct Edges<'a> {
    pub(super) seen: &'a Observations,
    pub(super) outages: &'a [Outage],
}

impl<'a> Edges<'a> {
    /// What is known of a filter that the polled edge had, for a block that was `due` then.
    pub(super) fn reach(self, sighting: &Sighting, due: Time) -> Reach {
        let is_brief =
            sighting.removed_at.is_some_and(|at| at.ms_since(sighting.installed_at) < SURELY_SWEPT_MS);
        match self.seen.rules.get(&sighting.rule_id).filter(|it| it.edges() == self.seen.enforcers.len()) {
            Some(rule) if self.have_forgotten(rule, due) => Reach::Unknown,
            Some(rule) => {
                let last = self.last_reached(rule, due).unwrap_or(sighting.installed_at);
                Reach::Everywhere(last.ms_since(sighting.installed_at).max(0))
            }
            None if is_brief => Reach::Unknown,
            None => Reach::Lacking,
        }
    }

    /// When the last edge installed a rule. It leaves out those that did so as they came back from an outage which began
    /// before the block was `due`, and those that [have forgotten](Self::have_forgotten).
    pub(super) fn last_reached(self, rule: &Rule, due: Time) -> Option<Time> {
        let counts = |(edge, at): &(&u32, &Time)| {
            !self.met(**edge, **at).any(|it| it.from <= due || it.has_wiped_by(**at))
        };
        rule.installed_at.iter().filter(counts).map(|(_, at)| *at).max()
    }

    /// Whether an edge owed the rule before it was wiped, and was seen with it only afterwards.
    pub(super) fn have_forgotten(self, rule: &Rule, due: Time) -> bool {
        rule.installed_at.iter().any(|(edge, at)| {
            let met = || self.met(*edge, *at);
            met().all(|it| due < it.from) && met().any(|it| it.has_wiped_by(*at))
        })
    }

    fn met(self, edge: u32, at: Time) -> impl Iterator<Item = &'a Outage> {
        let name = &self.seen.enforcers[edge as usize];
        self.outages.iter().filter(move |it| it.touches(at) && it.enforcers.contains(name))
    }
}

pub(super) fn expect_rare(unknown: usize, all: usize, whose: &str, wrong: &mut Wrong) {
    if unknown * RARE > all {
        wrong.add(Kind::Unknown, format!("{unknown} of {all} {whose} were not seen at every edge in time"));
    }
}
