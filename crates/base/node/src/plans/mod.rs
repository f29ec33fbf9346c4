//! Plans, on their way from the controllers to the other nodes.
//!
//! A plan can run to tens of megabytes, and a new one can come every second. So controllers only name the oldest and the
//! newest that they offer. A node asks one of them for the differences from its own, and gets a whole plan only if its own
//! is not among them. Both encode and decode away from their event loops.

mod awaited;
mod cache;
mod fetcher;
mod missed;
mod publisher;
mod relay;
mod steps;
mod vouchers;

use std::collections::BTreeMap;

use floodwall_model::{Member, Plans, Time};
use floodwall_wire::link::PlanId;

pub use awaited::AwaitedPlans;
pub(crate) use fetcher::Fetcher;
pub(crate) use missed::Missed;
pub(crate) use publisher::Publisher;
pub(crate) use relay::Relay;
pub use steps::{Steps, encode};

use crate::Net;

/// A retired node stays connected for this many seconds, to finish the windows that it had a part in.
const RETIREMENT_SECONDS: i64 = 10;

/// An offer is newer if its newest plan is, or else if it has let more old ones go.
fn rank(offer: &[PlanId]) -> Option<(u64, u64)> {
    Some((offer.last()?.version, offer.first()?.version))
}

/// Keeps the network's members in step with the plans.
#[derive(Default)]
pub(crate) struct Membership {
    /// The oldest and newest plans that the members were last taken from.
    versions: Option<(u64, u64)>,
}

impl Membership {
    /// Admits the members of the coming, current and just ended plans. A newer plan's address wins.
    pub(crate) fn update(&mut self, net: &Net, plans: &Plans, now: Time) {
        let oldest = plans.at(now.epoch() - RETIREMENT_SECONDS).version;
        let versions = Some((oldest, plans.newest().version));
        if std::mem::replace(&mut self.versions, versions) != versions {
            let members = plans.by_members().filter(|it| it.version >= oldest).flat_map(|it| &it.members);
            let by_name: BTreeMap<_, _> = members.map(|member| (&member.name, member)).collect();
            net.set_members(&by_name.into_values().cloned().collect::<Vec<Member>>(), plans.newest().version);
        }
    }
}
