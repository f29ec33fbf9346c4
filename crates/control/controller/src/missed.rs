//! The plans that a controller with no leader has missed, and has got from the replicas.
//!
//! They serve only to judge floods for provisional filters. They are neither stored nor handed out, since after a restore
//! they may be of an abandoned history.

use floodwall_model::{Member, Plan, Plans};
use floodwall_node::Downlink;

#[derive(Default)]
pub(crate) struct Missed(Option<Plans>);

impl Missed {
    /// Gets the next plan that the replicas have and the log's plans, `own`, lack.
    pub(crate) fn poll(&mut self, own: &Plans, downlink: &mut Downlink) {
        let Some(plan) = downlink.poll_missed_plan(self.or(own).newest().version) else { return };
        tracing::warn!(version = plan.version, "judging floods by a plan that only the replicas could give");
        let added =
            plan.members.iter().filter(|it| own.newest().members.iter().all(|known| known.name != it.name));
        downlink.admit(&Vec::from_iter(own.newest().members.iter().chain(added).cloned()));
        let mut plans = self.or(own).clone();
        plans.push(plan);
        self.0 = Some(plans);
    }

    /// The newest plans that it knows of.
    pub(crate) fn or<'a>(&'a self, own: &'a Plans) -> &'a Plans {
        self.0.as_ref().filter(|plans| plans.newest().version > own.newest().version).unwrap_or(own)
    }

    /// The versions of those after `own` that have certainly raised the version of the rule set. One that only moves rows
    /// or revokes keys has not.
    pub(crate) fn restrictions(&self, own: &Plans) -> Vec<u64> {
        let missed = || self.or(own).iter().filter(|plan| plan.version > own.newest().version);
        let pairs = [own.newest()].into_iter().chain(missed()).zip(missed());
        pairs.filter(|(before, after)| has_other_files(before, after)).map(|(_, it)| it.version).collect()
    }
}

fn has_other_files(before: &Plan, after: &Plan) -> bool {
    let keyless = |it: &Member| Member { key_generation: 0, ..it.clone() };
    before.policy != after.policy
        || before.customers.rows() != after.customers.rows()
        || before.members.iter().map(keyless).ne(after.members.iter().map(keyless))
}
