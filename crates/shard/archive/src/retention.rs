//! How long minutes are kept.
//!
//! The plan in force does not settle that, since restored controllers bring back an old one. Minutes are kept for the
//! longest time that any plan has asked for since an operator last shortened it. A shortening shows as one plan that
//! follows another, and the replicas tell each other of the last one, so that neither an absence nor a new disk loses it.

use floodwall_model::Plans;
use floodwall_wire::minutes::Retention;

pub fn follow(mut retention: Retention, plans: &Plans) -> Retention {
    let mut days_before = 0;
    for plan in plans.iter() {
        let days = plan.policy.retention_days;
        if plan.from >= retention.since {
            let since = if days < days_before { plan.from } else { retention.since };
            retention = retention.max(Retention { since, days });
        }
        days_before = days;
    }
    retention
}
