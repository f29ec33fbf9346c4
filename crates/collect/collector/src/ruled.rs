//! The targets that have rules, and the search for their records in a page.

use std::collections::HashMap;
use std::hash::Hash;
use std::ops::BitAnd;

use floodwall_model::{ClassSet, Epoch, Plan, ShardId};
use foldhash::fast::FixedState;
use ipnet::IpNet;

use crate::page::{Family, Page, Rest};

/// A table's filter has two to the power of this many bits.
const FILTER_BITS: u32 = 15;
/// More rules than this are a storm.
const STORM: usize = 4000;

/// A ruled target, as its records find it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Target {
    /// Never used again for another.
    pub(crate) number: u32,
    matched: ClassSet,
    /// It is a row inside a ruled target, so no wider rule's limits apply to its records.
    is_row: bool,
}

/// A record that a target holds.
pub(crate) struct Hit {
    pub(crate) target: Target,
    pub(crate) exporter: u32,
    pub(crate) epoch: Epoch,
    /// Packets and bytes.
    pub(crate) amounts: [f32; 2],
}

#[derive(Default)]
pub(crate) struct Ruled {
    plan: u64,
    /// Each with the last call of `set` that named it.
    by_net: HashMap<IpNet, (Target, u32), FixedState>,
    by_number: HashMap<u32, (IpNet, ShardId), FixedState>,
    calls: u32,
    next_number: u32,
    v4: Tables<u32>,
    v6: Tables<u128>,
    /// Only a buffer.
    places: Vec<u32>,
}

impl Ruled {
    pub(crate) fn is_empty(&self) -> bool {
        self.by_net.is_empty()
    }

    pub(crate) fn len(&self) -> usize {
        self.by_net.len()
    }

    pub(crate) fn is_storm(&self) -> bool {
        self.by_net.len() > STORM
    }

    pub(crate) fn get(&self, number: u32) -> Option<(IpNet, ShardId)> {
        self.by_number.get(&number).copied()
    }

    pub(crate) fn set(&mut self, rules: impl Iterator<Item = (IpNet, ClassSet)>, plan: &Plan) {
        let is_new_plan = std::mem::replace(&mut self.plan, plan.version) != plan.version;
        self.calls = self.calls.wrapping_add(1);
        for (net, matched) in rules {
            if let Some((_, call)) =
                self.by_net.get_mut(&net).filter(|(it, _)| !is_new_plan && it.matched == matched)
            {
                *call = self.calls;
            } else if let Some(shard) = plan.shard_for(net) {
                let target =
                    self.by_net.get(&net).map(|(it, _)| Target { matched, ..*it }).unwrap_or_else(|| {
                        self.next_number = self.next_number.wrapping_add(1);
                        Target { number: self.next_number, matched, is_row: false }
                    });
                self.by_net.insert(net, (target, self.calls));
                self.by_number.insert(target.number, (net, shard));
                insert(&mut self.v4, &mut self.v6, net, target, plan);
            }
        }
        let gone = self.by_net.extract_if(|_, (_, call)| *call != self.calls);
        if gone.map(|(_, (target, _))| self.by_number.remove(&target.number)).count() > 0 || is_new_plan {
            (self.v4, self.v6) = Default::default();
            self.by_net.iter().for_each(|(net, (it, _))| insert(&mut self.v4, &mut self.v6, *net, *it, plan));
        }
    }

    /// Tells of each of a page's records that a rule of its own row matches, with the narrowest such rule's target.
    pub(crate) fn find(&mut self, page: &Page, mut each: impl FnMut(Hit)) {
        self.v4.find(&page.v4, page, &mut self.places, &mut each);
        self.v6.find(&page.v6, page, &mut self.places, &mut each);
    }
}

/// Enters a ruled target, and the rows inside it.
fn insert(v4: &mut Tables<u32>, v6: &mut Tables<u128>, net: IpNet, target: Target, plan: &Plan) {
    let mut change = |net, change: &dyn Fn(&mut Target)| match net {
        IpNet::V4(net) => change(v4.entry(net.network().to_bits(), net.netmask().to_bits())),
        IpNet::V6(net) => change(v6.entry(net.network().to_bits(), net.netmask().to_bits())),
    };
    change(net, &|entry| *entry = Target { is_row: entry.is_row, ..target });
    if net.prefix_len() < net.max_prefix_len() {
        let inner = plan.customers.inside(net).filter(|row| row.prefix != net);
        inner.for_each(|row| change(row.prefix, &|entry| entry.is_row = true));
    }
}

/// An address as a number.
trait Bits: Copy + Ord + Hash + BitAnd<Output = Self> {
    /// Zero for IPv4, and one for IPv6.
    const FAMILY: usize;

    fn folded(self) -> u64;

    /// Its bit in a filter.
    #[inline]
    fn bit(self) -> usize {
        (self.folded().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - FILTER_BITS)) as usize
    }
}

impl Bits for u32 {
    const FAMILY: usize = 0;

    fn folded(self) -> u64 {
        self.into()
    }
}

impl Bits for u128 {
    const FAMILY: usize = 1;

    fn folded(self) -> u64 {
        self as u64 ^ ((self >> 64) as u64).rotate_right(16)
    }
}

/// A table for each prefix length, the longest first. There are few lengths, so the cost does not grow with the number of rules.
#[derive(Default)]
struct Tables<A>(Vec<Table<A>>);

struct Table<A> {
    mask: A,
    /// Rules out most other networks without a branch.
    filter: Box<[u64; 1 << (FILTER_BITS - 6)]>,
    targets: HashMap<A, Target, FixedState>,
}

impl<A: Bits> Tables<A> {
    fn find(
        &self,
        family: &Family<A>,
        Page { runs, epoch, .. }: &Page,
        places: &mut Vec<u32>,
        each: &mut impl FnMut(Hit),
    ) {
        places.resize(places.len().max(family.destinations.len()), 0);
        let mut is_taken = vec![false; family.destinations.len() * usize::from(!self.0.is_empty())];
        for Table { mask, filter, targets } in &self.0 {
            let (mut count, mut run) = (0, 0);
            for (destination, place) in family.destinations.iter().zip(0..) {
                let bit = (*destination & *mask).bit();
                places[count] = place;
                count += (filter[bit / 64] >> (bit % 64) & 1) as usize;
            }
            for &place in &places[..count] {
                let Some(&target) = targets.get(&(family.destinations[place as usize] & *mask)) else {
                    continue;
                };
                while runs.get(run + 1).is_some_and(|next| next.starts[A::FAMILY] <= place) {
                    run += 1;
                }
                let Rest { epoch_offset, class, packets, bytes } = family.rests[place as usize];
                let is_hit = target.matched.contains(class) && !is_taken[place as usize];
                is_taken[place as usize] |= is_hit || target.is_row;
                if !is_hit {
                    continue;
                }
                let (exporter, epoch) = (runs[run].exporter, epoch + Epoch::from(epoch_offset));
                each(Hit { target, exporter, epoch, amounts: [packets, bytes] });
            }
        }
    }

    fn entry(&mut self, network: A, mask: A) -> &mut Target {
        let index = self.0.binary_search_by(|table| mask.cmp(&table.mask)).unwrap_or_else(|index| {
            self.0.insert(index, Table { mask, filter: Box::new([0; _]), targets: HashMap::default() });
            index
        });
        let table = &mut self.0[index];
        table.filter[network.bit() / 64] |= 1 << (network.bit() % 64);
        table.targets.entry(network).or_default()
    }
}
