//! Keeps commits from the edges for a moment, when one has ended a rule whose flood may be back.
//!
//! That flood can meanwhile be proved, by the replicas or [by its drops](crate::quiet), and its next filter then takes over with no gap.

use std::time::Duration;

use floodwall_model::Instant;

use crate::edges::{Edge, Edges};
use crate::{Context, Ending};

/// Time enough to prove a flood at twice its limit. The edges then hear of commits for at least as long.
const LASTS: Duration = Duration::from_secs(3);

/// When the last one ends, and the version of the rule set from which an edge that has it makes it pointless.
#[derive(Debug, Default)]
pub(crate) struct Reprieve(Option<(Instant, u64)>);

impl Reprieve {
    /// The flood of a rule that has just ended was over its limit a moment ago.
    pub(crate) fn handle_return(&mut self, now: Instant) {
        self.grant(u64::MAX, now);
    }

    /// Looks at the ends since a version for one on quiet that was counted too long ago.
    pub(crate) fn handle_commit(
        &mut self,
        since: u64,
        edges: &Edges,
        Context { ledger, now, instant, .. }: Context<'_>,
    ) {
        let ends = ledger.history().map_while(|rule| Some((rule, rule.ending.as_ref()?.version)));
        // The ending's own time is moved to its commit later on.
        let stale = ends.take_while(|(_, version)| *version > since).find(|(rule, version)| {
            ledger.past(rule.target()).is_some_and(|past| {
                past.generation == *version
                    && past.quiet_after.is_some()
                    && now.ms_since(past.ended_at) > Ending::PROMPT_MS
            })
        });
        if let Some((_, version)) = stale.filter(|(_, version)| !is_at_an_edge(*version, edges)) {
            self.grant(version, instant);
        }
    }

    fn grant(&mut self, version: u64, now: Instant) {
        match &mut self.0 {
            Some((until, known)) if now < *until + LASTS => *known = version.max(*known),
            over => *over = Some((now + LASTS, version)),
        }
    }

    pub(crate) fn until(&self, edges: &Edges, now: Instant) -> Option<Instant> {
        self.0
            .filter(|(until, version)| now < *until && !is_at_an_edge(*version, edges))
            .map(|(until, _)| until)
    }
}

fn is_at_an_edge(version: u64, edges: &Edges) -> bool {
    edges.by_name.values().filter_map(Edge::version).any(|held| held >= version)
}
