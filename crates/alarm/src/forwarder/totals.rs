//! Adds up the traffic that a rule already matches.
//!
//! Floods often stay in the export once they are blocked, and would be most of the exact sums. All that a replica still
//! needs of them is how large they are. So they go as totals, by the half second, and prove nothing.

use floodwall_model::{ClassSet, Time};
use floodwall_wire::alarm::{TOTAL_SLICES, Tag, Total};
use foldhash::HashMap;
use foldhash::fast::FixedState;
use indexmap::IndexMap;
use ipnet::IpNet;

use super::address::Address;
use super::record::{Origin, Record};
use crate::slice_of;

/// Whose total a record went to.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Owner {
    Host,
    Subnet,
}

/// A total's last half second, the half seconds before that, its tag and its owner's kind.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key(u64);

pub(super) struct Totals<A> {
    hosts: HashMap<A, ClassSet>,
    /// With each one's first address.
    subnets: HashMap<u64, (A, ClassSet)>,
    sums: IndexMap<(A, Key), [f64; 2], FixedState>,
    /// The half second in which the last totals went.
    sent_in: i64,
    /// Some record has come after its total went.
    is_overdue: bool,
}

impl<A: Address> Totals<A> {
    pub(super) fn new(seed: u64) -> Self {
        let (hosts, subnets) = Default::default();
        Self {
            hosts,
            subnets,
            sums: IndexMap::with_hasher(FixedState::with_seed(seed)),
            sent_in: 0,
            is_overdue: false,
        }
    }

    /// Sets the classes of a host or a subnet that go as totals.
    pub(super) fn set(&mut self, target: IpNet, classes: ClassSet) {
        let Some(first) = A::first_of(target) else { return };
        let (subnet, length) = (first.prefix(A::LENGTHS[1]), target.prefix_len());
        match (length == A::LENGTHS[0], length == A::LENGTHS[1], classes.is_empty()) {
            (true, _, true) => drop(self.hosts.remove(&first)),
            (true, _, false) => drop(self.hosts.insert(first, classes)),
            (_, true, true) => drop(self.subnets.remove(&subnet)),
            (_, true, false) => drop(self.subnets.insert(subnet, (first, classes))),
            _ => {}
        }
    }

    /// Takes a record if a rule matches it. A host that is watched itself is no part of its subnet's total.
    #[inline]
    pub(super) fn offer(
        &mut self,
        record: &Record<A>,
        host_is_watched: bool,
        origin: &Origin,
    ) -> Option<Owner> {
        let (owner, (first, classes)) = match host_is_watched {
            true => (Owner::Host, (record.host, *self.hosts.get(&record.host)?)),
            false => (Owner::Subnet, *self.subnets.get(&record.host.prefix(A::LENGTHS[1]))?),
        };
        if !record.tag.needs().without(classes).is_empty() {
            return None;
        }
        let last = origin.arrived - i64::from(record.lag);
        let [start, end] =
            [last - i64::from(record.length), last].map(|slice| slice.div_euclid(TOTAL_SLICES));
        let key = Key((end as u64) << 24
            | ((end - start) as u64) << 9
            | u64::from(record.tag.0) << 1
            | owner as u64);
        self.is_overdue |= end < self.sent_in - 1;
        let sum = self.sums.entry((first, key)).or_default();
        *sum = [0, 1].map(|unit| sum[unit] + f64::from(record.amounts[unit]) * f64::from(origin.rate));
        Some(owner)
    }

    /// Gives out the totals of the half seconds that ended half a second ago or more, which late records have reached.
    pub(super) fn poll(&mut self, read_at: Time, mut send: impl FnMut(Total)) {
        let (present, half) = (slice_of(read_at), slice_of(read_at).div_euclid(TOTAL_SLICES));
        if (std::mem::replace(&mut self.sent_in, half) == half) & !std::mem::take(&mut self.is_overdue) {
            return;
        }
        self.sums.retain(|(first, Key(key)), [packets, bytes]| {
            let (end, halves) = (key.cast_signed() >> 24, (key >> 9) % (1 << 15) + 1);
            if (half - 1..=half + 20).contains(&end) {
                return true;
            }
            let target = IpNet::new_assert((*first).into(), A::LENGTHS[(key % 2) as usize]);
            let length = (halves * TOTAL_SLICES as u64 - 1).min(u16::MAX.into()) as u16;
            if let Ok(lag) = (present + 1 - (end + 1) * TOTAL_SLICES).try_into() {
                send(Total {
                    target,
                    tag: Tag((key >> 1) as u8),
                    lag,
                    length,
                    packets: *packets as u64,
                    bytes: *bytes as u64,
                });
            }
            false
        });
    }
}
