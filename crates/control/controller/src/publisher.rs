//! What a controller has to tell the other nodes about rules.

use std::time::Duration;

use floodwall_model::{Instant, Plan, Role};
use floodwall_rules::{Context, Decider};
use floodwall_wire::rules::{Provisional, RuleUpdate};

use crate::pace::Pace;

const EDGES: &[Role] = &[Role::Enforcer];
/// These nodes only watch the targets that have rules. No block waits for them.
const WATCHERS: &[Role] = &[Role::Aggregator, Role::Collector];
/// A watcher goes through the whole set at each change, so for pacing it counts as this many edges.
const WATCHER_COST: usize = 8;
/// For the same reason it gets this long between changes for each rule, which is a second for 100,000.
const WATCHER_GAP: Duration = Duration::from_micros(10);
/// The time between writes that bring the edges only commits: for each edge, and at most. An edge takes a provisional
/// filter for overdue after a second.
const EDGE_GAP: (Duration, Duration) = (Duration::from_millis(4), Duration::from_millis(400));

#[derive(Default)]
pub(crate) struct Writes {
    pub(crate) provisional: Option<Provisional>,
    /// Each with the roles to send it to. One that goes with the provisional filters has none.
    pub(crate) updates: Vec<(&'static [Role], RuleUpdate)>,
    /// When more is due.
    pub(crate) next_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Publisher {
    edges: Pace,
    watchers: Pace,
    deeds: u64,
}

impl Publisher {
    pub(crate) fn handle_plan(&mut self, plan: &Plan) {
        let count =
            |roles: &[Role]| plan.members.iter().filter(|member| roles.contains(&member.role)).count();
        self.edges.set_nodes(count(EDGES));
        self.edges.calm_gap = (EDGE_GAP.0 * count(EDGES) as u32).min(EDGE_GAP.1);
        self.watchers.set_nodes(count(WATCHERS) * WATCHER_COST);
    }

    /// The audit log has so many entries.
    pub(crate) fn handle_deeds(&mut self, count: u64) {
        self.edges.has_deed |= std::mem::replace(&mut self.deeds, count) != count;
    }

    /// Some edge cannot reach the leader.
    pub(crate) fn stand_in(&mut self, now: Instant) {
        self.edges.stand_in(now);
    }

    pub(crate) fn handle_leader_sent(&mut self, now: Instant) {
        self.edges.handle_leader_sent(now);
    }

    pub(crate) fn handle_leader_heard(&mut self, now: Instant) {
        self.edges.handle_leader_heard(now);
    }

    /// `follows` is set if another controller leads.
    pub(crate) fn poll(
        &mut self,
        decider: &mut Decider,
        context: Context<'_>,
        is_in_touch: bool,
        follows: bool,
    ) -> Writes {
        let (mut writes, now) = (Writes::default(), context.instant);
        let version = (!context.is_tentative).then(|| context.ledger.version());
        self.watchers.least_gap = WATCHER_GAP * context.ledger.rules().len() as u32;
        let leaves_to_leader = self.edges.holds(follows, now);
        let patience = self.edges.patience(follows, now);
        // A commit that overtook its provisional filter, or made a cover, is as urgent as that filter.
        let unsent_since = |decider: &Decider| {
            let overtaken = (decider.has_unannounced_rule() && !leaves_to_leader).then_some(now);
            decider.unsent_since(patience, now).or(overtaken).filter(|_| is_in_touch)
        };
        let mut publish = |pace: &mut Pace, version: Option<u64>, roles| {
            if version > pace.published {
                writes.updates.push((roles, context.ledger.update(pace.published)));
                pace.handle_published(context.ledger.version(), now);
            }
        };
        let is_due = |due: Option<Instant>| due.is_some_and(|due| due <= now);

        // A commit may have come since the decider last looked, and have ended a rule whose flood is back.
        decider.follow_ledger(context);
        let kept_until = decider.keep_filters_until(now);
        let for_edges = version.filter(|_| kept_until.is_none());
        if is_due(self.edges.due(for_edges, unsent_since(decider), follows, now)) {
            let is_held = |since: &Instant| !is_due(self.edges.due(None, Some(*since), follows, now));
            if let Some(since) = unsent_since(decider).filter(|since| !is_held(since)) {
                writes.provisional = decider.poll_provisional(self.edges.allowance(now), context);
                if let Some(provisional) = &writes.provisional {
                    self.edges.handle_provisional(since, follows, now);
                    self.edges.spend(provisional.filters.len(), now);
                }
            }
            let roles = if writes.provisional.is_some() { &[] } else { EDGES };
            publish(&mut self.edges, for_edges, roles);
        }
        if is_due(self.watchers.due(version, None, follows, now)) {
            publish(&mut self.watchers, version, WATCHERS);
        }
        if let Some(provisional) = &mut writes.provisional {
            provisional.committed =
                writes.updates.iter().find(|(roles, _)| roles.is_empty()).map(|(_, it)| it.clone());
        }
        let edges_at = self.edges.due(for_edges, unsent_since(decider), follows, now);
        let watchers_at = self.watchers.due(version, None, follows, now);
        writes.next_at = [edges_at, watchers_at, kept_until].into_iter().flatten().min();
        writes
    }
}
