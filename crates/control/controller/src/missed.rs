//! The plans and vetoes that a controller with no leader has missed, and has got from the replicas.
//!
//! They serve only for provisional filters, and are not stored. Two replicas must send the same, so that one that is
//! breached can neither change a plan nor stop blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwall_model::{NodeName, Plan, Plans, Role};
use floodwall_node::{Downlink, Net};
use floodwall_wire::Message;
use floodwall_wire::rules::Provisional;
use floodwall_wire::veto::Vetoes;

/// One more than must agree.
const ASKED: usize = 3;

#[derive(Default)]
pub(crate) struct Missed {
    plans: Option<Plans>,
    /// The same, followed by the newest that the log has decided.
    joined: Option<Plans>,
    /// The version of the last plan that the replicas gave.
    confirmed: Option<u64>,
    /// The version of the replicas' rule set, and its vetoes beyond this controller's.
    vetoes: (u64, Vetoes),
    /// Answers that no second replica has matched yet.
    answers: BTreeMap<NodeName, (u64, Vetoes)>,
    /// How many replicas it has asked so far, so that they take turns.
    turn: usize,
}

impl Missed {
    /// Gets the next plan that the replicas have and the log's plans, `own`, lack. An enforcer with an empty disk takes
    /// no filter without a plan, and a log that no leader has confirmed may end in one that was never committed. So that
    /// enforcer is lent the replicas' copy.
    pub(crate) fn poll_plans(&mut self, own: &Plans, downlink: &mut Downlink) {
        let known =
            self.plans.as_ref().filter(|it| it.newest().version > own.newest().version).unwrap_or(own);
        let newest = known.newest().version;
        let needs_copy = self.confirmed.is_none() && downlink.has_planless_edge();
        let plan = if needs_copy { own.newest() } else { known.newest() };
        let Some(plan) = downlink.poll_missed_plan(plan, needs_copy) else { return };
        self.confirmed = Some(plan.version);
        downlink.lend_plan(plan.clone());
        if plan.version <= newest {
            return;
        }
        tracing::warn!(version = plan.version, "judging floods by a plan that only the replicas could give");
        let added =
            plan.members.iter().filter(|it| own.newest().members.iter().all(|known| known.name != it.name));
        downlink.admit(&Vec::from_iter(own.newest().members.iter().chain(added).cloned()));
        let mut plans = known.clone();
        plans.push(plan);
        self.plans = Some(plans);
    }

    /// Call it after each poll. The replicas may have had a gathered plan before its last amendments.
    pub(crate) fn follow_with(&mut self, decided: Arc<Plan>) {
        self.joined.clone_from(&self.plans);
        self.joined.iter_mut().for_each(|plans| plans.push(decided.clone()));
    }

    /// The newest plans that it knows of.
    pub(crate) fn or<'a>(&'a self, own: &'a Plans) -> &'a Plans {
        self.joined.as_ref().filter(|plans| plans.newest().version >= own.newest().version).unwrap_or(own)
    }

    /// The log's plans have been read again.
    pub(crate) fn forget_plans(&mut self) {
        (self.plans, self.joined) = (None, None);
    }

    /// Asks for the vetoes after version `own` of the rule set.
    pub(crate) fn ask_for_vetoes(&mut self, own: u64, net: &Net) {
        let replicas = net.connected(Role::Aggregator);
        self.turn = (self.turn + ASKED) % replicas.len().max(1);
        let asked = replicas.iter().cycle().skip(self.turn).take(ASKED.min(replicas.len()));
        net.broadcast(asked, &Message::WantVetoes(own.max(self.vetoes.0)));
    }

    pub(crate) fn handle_vetoes(&mut self, replica: NodeName, answer: (u64, Vetoes)) {
        self.answers.remove(&replica);
        if self.answers.values().all(|other| *other != answer) {
            self.answers.insert(replica, answer);
        } else if answer.0 > self.vetoes.0 {
            self.answers.clear();
            self.vetoes.0 = answer.0;
            self.vetoes.1.apply(answer.1);
        }
    }

    /// Applies those vetoes for the edges, which may have missed them too.
    pub(crate) fn apply_vetoes(&self, Provisional { version, filters, .. }: &mut Provisional) {
        let vetoes = &self.vetoes.1;
        filters.retain(|it| !vetoes.forbids(it.filter.target, *version, it.arrived_at));
        for filter in filters.iter_mut().filter(|it| !it.needs_rule).map(|it| &mut it.filter) {
            vetoes.next_id(filter.target, *version).inspect(|id| filter.rule_id.clone_from(id));
        }
    }
}
