//! Holds light traffic back until it is worth an entry.
//!
//! Where limits are high, most traffic is of no interest to detection, and sending each tick's crumbs would
//! cost more than everything else. At any moment a collector holds no more than its share of a thirty-second
//! of any limit, so all collectors together delay no more than that of any flood.
//!
//! What is released is dated like the entry that tipped it over. While time runs forwards, that moves no more
//! than one leeway across any moment. But routers with different lags feed a second at different places, and
//! release after release could move one router's traffic onto another's, until the heap crossed a limit. So
//! once a subnet has released anything, only entries at its newest slice are held.

use std::collections::HashMap;
use std::hint::black_box;
use std::net::IpAddr;

use floodwall_model::{Count, Level, Limit, Row, RowId, ShardId, Volume, subnet_key};
use foldhash::fast::FixedState;

use crate::{Entry, Kind, LIMIT_SHARE, Slices, Tally};

/// The most entries held for one subnet, which bounds the search through them.
const SUBNET_ENTRIES: usize = 32;
/// The most subnets held. A wider spray is passed straight on.
const SUBNETS: usize = 1 << 15;

/// How much of one host, and of one subnet, of a row a collector may keep from the aggregators. Each is
/// packets and bytes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Leeway {
    host: [u32; 2],
    subnet: [u32; 2],
}

impl Leeway {
    pub(crate) fn of(row: &Row, collectors: u64) -> Self {
        let share = |limit: Limit, parts: u64| {
            let parts = parts.saturating_mul(LIMIT_SHARE * collectors.max(1));
            Volume { packets: limit.pps / parts, bytes: limit.bps / 8 / parts }
        };
        let subnet_bits = row.target(Level::Subnet, row.prefix.addr()).prefix_len() - row.prefix.prefix_len();
        let subnet = share(row.limits.subnet, 1).zip(share(row.limits.prefix, 1 << subnet_bits), u64::min);
        let host = share(row.limits.tightest_for_host(), 1).zip(subnet, u64::min);
        let narrow =
            |volume: Volume| [volume.packets, volume.bytes].map(|n| n.try_into().unwrap_or(u32::MAX));
        Self { host: narrow(host), subnet: narrow(subnet) }
    }

    #[inline]
    pub(crate) fn host(self) -> Volume {
        Volume { packets: self.host[0].into(), bytes: self.host[1].into() }
    }

    #[inline]
    fn subnet(self) -> Volume {
        Volume { packets: self.subnet[0].into(), bytes: self.subnet[1].into() }
    }
}

/// What is held for one window, by row and subnet.
#[derive(Default)]
pub(crate) struct Hold {
    places: HashMap<(RowId, u64), Place, FixedState>,
    subnets: Vec<Subnet>,
}

/// Where a row's subnet is held.
#[derive(Clone, Copy)]
pub(crate) struct Place(u32);

struct Subnet {
    shard: ShardId,
    newest_slice: u8,
    has_released: bool,
    crumbs: Vec<Crumb>,
}

/// A held entry, in half a cache line.
#[derive(Clone, Copy)]
struct Crumb {
    address: IpAddr,
    listed: bool,
    kind: Kind,
    records: u16,
    samples: u16,
    packets: u32,
    bytes: u32,
}

impl Crumb {
    #[inline]
    fn of(&Entry { address, listed, kind, tally, .. }: &Entry) -> Option<Self> {
        let (records, samples) = (tally.count.records.try_into().ok()?, tally.samples.try_into().ok()?);
        let (packets, bytes) = (tally.count.packets.try_into().ok()?, tally.count.bytes.try_into().ok()?);
        Some(Self { address, listed, kind, records, samples, packets, bytes })
    }

    #[inline]
    fn tally(&self) -> Tally {
        let count =
            Count { records: self.records.into(), packets: self.packets.into(), bytes: self.bytes.into() };
        Tally { count, samples: self.samples.into() }
    }

    #[inline]
    fn entry(&self, slices: Slices) -> Entry {
        Entry { address: self.address, listed: self.listed, kind: self.kind, slices, tally: self.tally() }
    }
}

impl Hold {
    /// `None` if the hold is full.
    #[inline]
    pub(crate) fn place(&mut self, row: RowId, shard: ShardId, address: IpAddr) -> Option<Place> {
        let key = (row, subnet_key(address));
        self.places.get(&key).copied().or_else(|| {
            let place = (self.subnets.len() < SUBNETS).then_some(Place(self.subnets.len() as u32))?;
            self.subnets.push(Subnet { shard, newest_slice: 0, has_released: false, crumbs: Vec::new() });
            self.places.insert(key, place);
            Some(place)
        })
    }

    /// Reads from each place, so that their cache misses overlap.
    #[inline]
    pub(crate) fn touch(&self, places: impl Iterator<Item = Place>) {
        let firsts = places.filter_map(|place| self.subnets[place.0 as usize].crumbs.first());
        black_box(firsts.fold(0, |sum, crumb| sum ^ crumb.bytes));
    }

    /// Holds an entry, and releases whatever then exceeds a leeway, dated like this entry.
    #[inline]
    pub(crate) fn add(
        &mut self,
        place: Place,
        entry: &Entry,
        leeway: Leeway,
        mut release: impl FnMut(&Entry),
    ) {
        let Subnet { newest_slice, has_released, crumbs, .. } = &mut self.subnets[place.0 as usize];
        *newest_slice = entry.slices.last.max(*newest_slice);
        if *has_released && entry.slices.first < *newest_slice {
            return release(entry);
        }
        let same_place =
            |other: &Crumb| other.listed == entry.listed && (!entry.listed || other.address == entry.address);
        let (mut host, mut subnet) = (entry.tally.count.volume(), entry.tally.count.volume());
        let (mut sum, mut twin) = (*entry, None);
        for (at, other) in crumbs.iter().enumerate() {
            subnet += other.tally().count.volume();
            if same_place(other) {
                host += other.tally().count.volume();
                if other.kind == entry.kind {
                    sum.tally += other.tally();
                    twin = Some(at);
                }
            }
        }
        let all = (twin.is_none() && crumbs.len() == SUBNET_ENTRIES) || !subnet.within(leeway.subnet());
        let stays = !all && (!entry.listed || host.within(leeway.host()));
        match (Crumb::of(&sum).filter(|_| stays), twin) {
            (Some(crumb), Some(at)) => crumbs[at] = crumb,
            (Some(crumb), None) => crumbs.push(crumb),
            (None, _) => {
                twin.map(|at| crumbs.swap_remove(at));
                *has_released = true;
                release(&sum);
                for other in crumbs.extract_if(.., |other| all || same_place(other)) {
                    release(&other.entry(entry.slices));
                }
            }
        }
    }

    /// Releases everything that is still held, spread over its second, in order of subnet. The subnets'
    /// memory stays for a later window, unless the table is full.
    pub(crate) fn drain(&mut self, mut release: impl FnMut(ShardId, &Entry)) {
        let holding =
            self.places.iter().filter(|(_, place)| !self.subnets[place.0 as usize].crumbs.is_empty());
        let mut order: Vec<_> = holding.map(|((_, subnet), place)| (*subnet, place.0)).collect();
        order.sort_unstable();
        for (_, place) in order {
            let Subnet { shard, crumbs, .. } = &mut self.subnets[place as usize];
            crumbs.sort_unstable_by_key(|crumb| crumb.address);
            crumbs.drain(..).for_each(|crumb| release(*shard, &crumb.entry(Slices::WHOLE)));
        }
        self.subnets.iter_mut().for_each(|subnet| (subnet.newest_slice, subnet.has_released) = (0, false));
        if self.subnets.len() == SUBNETS {
            *self = Self::default();
        }
    }
}
