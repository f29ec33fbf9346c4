//! The shards that had a late record's target in that record's time.
//!
//! A shard reads a ruled target's seconds until they settle, even if the target has left since. So it must get all of
//! their records, however long a flow cache has held them.

use std::net::IpAddr;
use std::ops::Range;

use floodwall_model::{Epoch, Plan, Plans, ShardId, Time};
use ipnet::IpNet;
use itertools::Itertools;
use smallvec::SmallVec;

use crate::{HORIZON, slice_of};

/// The plans before the one in force, each with its slices. All slices here are counted from that of the tick.
pub(super) struct Past<'a>(Vec<(Range<i64>, &'a Plan)>);

impl<'a> Past<'a> {
    pub(super) const NONE: Self = Self(Vec::new());

    pub(super) fn new(plans: &'a Plans, in_force: &Plan, read_at: Time) -> Self {
        let slice = |epoch: Epoch| slice_of(Time::start_of(epoch)) - slice_of(read_at);
        let ended = plans.iter().tuple_windows().filter(|(_, next)| next.version <= in_force.version);
        let ended = ended.map(|(plan, next)| (slice(plan.from)..slice(next.from), &**plan));
        Self(ended.filter(|(slices, _)| slices.end > i64::from(-HORIZON)).collect())
    }

    /// Whether a slice is from before the plan in force.
    #[inline]
    pub(super) fn holds(&self, slice: i64) -> bool {
        self.0.last().is_some_and(|(slices, _)| slice < slices.end)
    }

    /// The shards that judged the prefixes of these lengths around a host in any of `slices`, other than the `present`
    /// ones. Each comes once.
    pub(super) fn shards(
        &self,
        host: IpAddr,
        lengths: &[u8],
        slices: Range<i64>,
        present: &[ShardId],
    ) -> SmallVec<[ShardId; 4]> {
        let mut shards = SmallVec::new();
        for (_, plan) in self.0.iter().filter(|(own, _)| own.start < slices.end && slices.start < own.end) {
            let Some(row) = plan.customers.owner(host) else { continue };
            let place = plan.place_of(plan.customers.rows().entry(row).prefix);
            for length in lengths {
                let shard = place.shard_of(IpNet::new(host, *length).unwrap_or(host.into()));
                shards.extend((!present.contains(&shard) && !shards.contains(&shard)).then_some(shard));
            }
        }
        shards
    }
}

/// The slices of traffic that ended so many ago, and has `length` before its last.
#[inline]
pub(super) fn slices(ago: i64, length: u16) -> Range<i64> {
    -ago - i64::from(length)..1 - ago
}
