//! Sums, for each ruled target and second, the records that `attributions` kept.

use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;
use std::net::IpAddr;
use std::ops::BitAnd;

use floodwall_model::{Epoch, Plan, ShardId};
use floodwall_wire::delta::Attribution;
use foldhash::fast::FixedState;
use ipnet::IpNet;

use crate::tally::{Seen, Tally};

/// The most pairs of second and target being summed. Past it, all are sent early.
const MAX_TALLIES: usize = 16_384;
const SPARE_TALLIES: usize = 2_048;
/// A table's filter has two to the power of this many bits.
const FILTER_BITS: u32 = 15;

/// The records of some datagrams in a row.
#[derive(Default)]
pub(crate) struct Page {
    pub(crate) epoch: Epoch,
    pub(crate) runs: Vec<Run>,
    pub(crate) v4: Family<u32, 3>,
    pub(crate) v6: Family<u128, 6>,
}

/// The records of one family, whose subnets have `N` bytes.
#[derive(Default)]
pub(crate) struct Family<A, const N: usize> {
    pub(crate) destinations: Vec<A>,
    /// Each source's subnet, and the rest.
    pub(crate) rests: Vec<([u8; N], Rest)>,
}

#[derive(Clone, Copy)]
#[repr(Rust, packed)]
pub(crate) struct Rest {
    /// Both zero for a protocol without ports.
    pub(crate) ports: [u16; 2],
    /// Seconds from the page's epoch to the flow's last.
    pub(crate) epoch_offset: i16,
    /// Scaled, and for a long flow one second's share.
    pub(crate) packets: f32,
    pub(crate) bytes: f32,
}

/// The records of one datagram.
pub(crate) struct Run {
    pub(crate) exporter: IpAddr,
    /// The place of its first, for IPv4 and IPv6.
    pub(crate) starts: [u32; 2],
}

impl Page {
    pub(crate) fn len(&self) -> usize {
        self.runs.len() + self.v4.rests.len() + self.v6.rests.len()
    }

    /// Room for more than `room` records, which only a very long datagram needs, is not kept.
    pub(crate) fn clear(&mut self, room: usize) {
        fn clear<T>(list: &mut Vec<T>, room: usize) {
            list.clear();
            list.shrink_to(room);
        }
        self.runs.clear();
        clear(&mut self.v4.destinations, room);
        clear(&mut self.v4.rests, room);
        clear(&mut self.v6.destinations, room);
        clear(&mut self.v6.rests, room);
    }
}

#[derive(Default)]
pub(crate) struct Tallies {
    targets: Targets,
    /// How many seconds all the targets have between them.
    len: usize,
    sent_through: Epoch,
    spare: Vec<Tally>,
    /// Buffers for finding and for summing up.
    places: Vec<u32>,
    sorted: Vec<(u64, u32)>,
}

impl Tallies {
    pub(crate) fn set_targets(&mut self, targets: impl Iterator<Item = IpNet>, plan: &Plan) {
        self.targets = std::mem::take(&mut self.targets).renew(targets, plan);
        self.len = self.targets.all.iter().map(|target| target.seconds.len()).sum();
    }

    pub(crate) fn sent_through(&self) -> Epoch {
        self.sent_through
    }

    pub(crate) fn add(&mut self, page: &Page) {
        let Targets { all, v4, v6, .. } = &mut self.targets;
        let mut hits = Hits { all, spare: &mut self.spare, len: &mut self.len };
        v4.find(&page.v4, page, &mut self.places, &mut hits);
        v6.find(&page.v6, page, &mut self.places, &mut hits);
    }

    /// Gives out the seconds up to `through`.
    pub(crate) fn poll(&mut self, through: Epoch, mut send: impl FnMut(ShardId, Attribution)) {
        let through = if self.len > MAX_TALLIES { Epoch::MAX } else { through };
        if through == std::mem::replace(&mut self.sent_through, through) && through != Epoch::MAX {
            return;
        }
        for Target { net, shard, seconds } in &mut self.targets.all {
            for (epoch, mut tally) in seconds.extract_if(.., |(epoch, _)| *epoch <= through) {
                self.len -= 1;
                send(
                    *shard,
                    Attribution {
                        target: *net,
                        epoch,
                        detail: tally.take_detail(net.addr().is_ipv6(), &mut self.sorted),
                    },
                );
                self.spare.extend((self.spare.len() < SPARE_TALLIES).then_some(tally));
            }
        }
    }
}

/// Where the records that a target holds are added up.
struct Hits<'a> {
    all: &'a mut [Target],
    spare: &'a mut Vec<Tally>,
    len: &'a mut usize,
}

impl Hits<'_> {
    #[inline(always)]
    fn tally(&mut self, target: u32, epoch: Epoch) -> &mut Tally {
        let seconds = &mut self.all[target as usize].seconds;
        let second = seconds.iter().rposition(|(other, _)| *other == epoch).unwrap_or_else(|| {
            *self.len += 1;
            seconds.push((epoch, self.spare.pop().unwrap_or_default()));
            seconds.len() - 1
        });
        &mut seconds[second].1
    }
}

/// An address as a number.
trait Bits: Copy + Eq + Hash + BitAnd<Output = Self> {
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

/// The ruled targets.
#[derive(Default)]
struct Targets {
    plan: u64,
    /// In order.
    all: Vec<Target>,
    v4: Tables<u32>,
    v6: Tables<u128>,
}

struct Target {
    net: IpNet,
    shard: ShardId,
    /// Those not yet sent, which are two or three unless an exporter lags.
    seconds: Vec<(Epoch, Tally)>,
}

/// A table for each prefix length. There are few lengths, so the cost does not grow with the number of rules.
#[derive(Default)]
struct Tables<A>(Vec<Table<A>>);

struct Table<A> {
    mask: A,
    /// Rules out most other networks without a branch.
    filter: Box<[u64; 1 << (FILTER_BITS - 6)]>,
    targets: HashMap<A, u32, FixedState>,
}

impl Targets {
    fn renew(mut self, targets: impl Iterator<Item = IpNet>, plan: &Plan) -> Self {
        let mut new = Self { plan: plan.version, ..Self::default() };
        for net in BTreeSet::from_iter(targets) {
            let old = self.all.binary_search_by_key(&net, |old| old.net).ok().map(|at| &mut self.all[at]);
            let known = old.as_ref().map(|old| old.shard).filter(|_| self.plan == plan.version);
            let Some(shard) = known.or_else(|| plan.shard_for(net)) else { continue };
            let seconds = old.map(|old| std::mem::take(&mut old.seconds)).unwrap_or_default();
            let number = new.all.len() as u32;
            new.all.push(Target { net, shard, seconds });
            match net {
                IpNet::V4(net) => new.v4.insert(net.network().to_bits(), net.netmask().to_bits(), number),
                IpNet::V6(net) => new.v6.insert(net.network().to_bits(), net.netmask().to_bits(), number),
            }
        }
        new
    }
}

impl<A: Bits> Tables<A> {
    /// Tells of each target that holds one of a page's records. `places` is only a buffer.
    fn find<const N: usize>(
        &self,
        family: &Family<A, N>,
        Page { runs, epoch, .. }: &Page,
        places: &mut Vec<u32>,
        hits: &mut Hits,
    ) {
        places.resize(places.len().max(family.destinations.len()), 0);
        for Table { mask, filter, targets } in &self.0 {
            let (mut count, mut run) = (0, 0);
            for (destination, place) in family.destinations.iter().zip(0..) {
                let bit = (*destination & *mask).bit();
                places[count] = place;
                count += (filter[bit / 64] >> (bit % 64) & 1) as usize;
            }
            for &place in &places[..count] {
                let Some(target) = targets.get(&(family.destinations[place as usize] & *mask)) else {
                    continue;
                };
                while runs.get(run + 1).is_some_and(|next| next.starts[A::FAMILY] <= place) {
                    run += 1;
                }
                let (subnet, Rest { ports, epoch_offset, packets, bytes }) = family.rests[place as usize];
                let subnet = subnet.iter().fold(0, |number, byte| number << 8 | u64::from(*byte));
                hits.tally(*target, epoch + Epoch::from(epoch_offset))
                    .add(&runs[run].exporter, Seen { subnet, ports, packets, bytes });
            }
        }
    }

    fn insert(&mut self, network: A, mask: A, target: u32) {
        let table = match self.0.iter().position(|table| table.mask == mask) {
            Some(index) => &mut self.0[index],
            None => self.0.push_mut(Table { mask, filter: Box::new([0; _]), targets: HashMap::default() }),
        };
        table.filter[network.bit() / 64] |= 1 << (network.bit() % 64);
        table.targets.insert(network, target);
    }
}
