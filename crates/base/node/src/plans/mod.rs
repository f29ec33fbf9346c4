//! Plans, on their way from the controllers to the other nodes.
//!
//! A plan can run to tens of megabytes, and a thousand nodes want it in the same second. So controllers only
//! offer its digest, a node fetches it compressed from one of them, and both encode and decode it away from
//! their event loops.

mod awaited;
mod cache;
mod fetcher;
mod missed;
mod publisher;
mod relay;
mod vouchers;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use floodwall_model::{Member, Plan, Plans, Time};
use floodwall_wire::link::PlanId;

pub use awaited::AwaitedPlans;
pub(crate) use fetcher::Fetcher;
pub(crate) use missed::Missed;
pub(crate) use publisher::Publisher;
pub(crate) use relay::Relay;

use crate::Net;

/// A retired node stays connected for this many seconds, to finish the windows that it had a part in.
const RETIREMENT_SECONDS: i64 = 10;

/// A plan as it travels and is cached: postcard, then zstd at its default level.
pub fn encode(plan: &Plan) -> Vec<u8> {
    let bytes = postcard::to_stdvec(plan).expect("every plan has a postcard form");
    zstd::encode_all(&*bytes, 0).expect("compressing into memory cannot fail")
}

fn decode(bytes: &[u8]) -> io::Result<Arc<Plan>> {
    postcard::from_bytes(&zstd::decode_all(bytes)?).map_err(io::Error::other)
}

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
            let members = plans.iter().filter(|plan| plan.version >= oldest).flat_map(|plan| &plan.members);
            let by_name: BTreeMap<_, _> = members.map(|member| (&member.name, member)).collect();
            net.set_members(&by_name.into_values().cloned().collect::<Vec<Member>>(), plans.newest().version);
        }
    }
}
