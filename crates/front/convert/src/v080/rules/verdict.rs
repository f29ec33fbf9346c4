use floodwall_model::{Crossing, Plan};
use ipnet::IpNet;

use crate::v080::rules::policy::{self, Permit};
use crate::v080::rules::{Decision, Unblocked};

pub(crate) fn obstacle(plan: &Plan, target: IpNet) -> Option<Unblocked> {
    policy::permit(plan, target)
        .map_or_else(|why| Some(Unblocked::Forbidden(why)), |permit| alert_only(plan, &permit))
}

pub(crate) fn alert_only(plan: &Plan, permit: &Permit<'_>) -> Option<Unblocked> {
    (plan.policy.alert_only || permit.row.alert_only).then_some(Unblocked::AlertOnly)
}

impl Decision {
    pub(crate) fn alert(evidence: &Crossing, why: Unblocked, plan: &Plan) -> Self {
        let row = plan.customers.row_around(evidence.target);
        Self::Alert {
            customer: row.map(|row| row.customer.clone()).unwrap_or_default(),
            evidence: evidence.clone(),
            why,
        }
    }
}
