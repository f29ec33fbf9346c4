//! Dates the ends of rules that were committed long after they were proposed, since their filters stood until then.

use std::ops::RangeInclusive;

use floodwall_model::{RuleId, Time};

use crate::edges::Edges;
use crate::{Command, Context, Ending, Ledger};

/// Some versions of the rule set, which had reached no edge by a time.
#[derive(Debug)]
struct Unheard(RangeInclusive<u64>, Time);

impl Unheard {
    /// The rules that ended in them, and that the ledger dates too early.
    fn misdated<'a>(&self, ledger: &'a Ledger) -> impl Iterator<Item = &'a RuleId> {
        let ended = ledger.history().filter_map(|rule| Some((rule, rule.ending.as_ref()?)));
        ended
            .take_while(|(_, it)| it.version >= *self.0.start())
            .filter(|(_, it)| self.0.contains(&it.version) && self.1.ms_since(it.at) > Ending::PROMPT_MS)
            .filter(|(rule, _)| !rule.is_alert() && !rule.is_lifted())
            .map(|(rule, _)| rule.id())
    }
}

#[derive(Debug, Default)]
pub(crate) struct LateEnds {
    /// The version of the rule set whose ends have been looked at.
    version: Option<u64>,
    unheard: Vec<Unheard>,
}

impl LateEnds {
    /// Call it before the edges are told of a commit. This controller's own news may be old, so an end is late only if
    /// no edge has heard of it from another.
    pub(crate) fn handle_commit(&mut self, edges: &Edges, context: Context<'_>) {
        let Context { ledger, now, .. } = context;
        if context.is_tentative {
            return;
        }
        let (before, all) = (self.version.replace(ledger.version()), || edges.by_name.values());
        let is_informed = match before {
            Some(before) => before < ledger.version() && all().any(|edge| edge.has_reported(now.epoch() - 2)),
            // One that has just started would take a single edge that was cut off for them all.
            None => all().all(|edge| edge.is_reachable(context.instant)),
        };
        if is_informed && let Some(newest) = all().filter_map(|edge| edge.version()).max() {
            self.unheard.push(Unheard(newest.max(before.unwrap_or(0)) + 1..=ledger.version(), now));
        }
        self.unheard.retain(|it| it.misdated(ledger).next().is_some());
    }

    pub(crate) fn commands(&self, ledger: &Ledger) -> impl Iterator<Item = Command> {
        self.unheard.iter().filter_map(|it| {
            let late = Vec::from_iter(it.misdated(ledger).cloned());
            (!late.is_empty()).then_some(Command::StoodUntil(late, it.1))
        })
    }
}
