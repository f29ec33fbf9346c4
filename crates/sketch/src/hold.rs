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

use std::hash::BuildHasher;
use std::hint::black_box;
use std::net::IpAddr;

use floodwall_model::{Count, Level, Limit, Row, RowId, ShardId, Volume, subnet_key};
use foldhash::fast::FixedState;
use hashbrown::HashTable;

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
    places: HashTable<Place>,
    subnets: Vec<Subnet>,
}

/// Where a row's subnet is held.
#[derive(Clone, Copy)]
pub(crate) struct Place(u32);

/// A row and one of its subnets.
type Key = (RowId, u64);

#[inline]
fn hash(key: Key) -> u64 {
    FixedState::default().hash_one(key)
}

#[repr(align(64))]
struct Subnet {
    subnet: u64,
    row: RowId,
    shard: ShardId,
    newest_slice: u8,
    has_released: bool,
    /// The sum of the crumbs.
    held: Volume,
    /// The unlisted ones come first, since most entries are looking for one of those.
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
    /// The place that a row's subnet most likely has. It reads only the index.
    #[inline]
    pub(crate) fn guess(&self, row: RowId, address: IpAddr) -> Option<Place> {
        self.places.find(hash((row, subnet_key(address))), |_| true).copied()
    }

    /// Reads from each place, so that their cache misses overlap.
    #[inline]
    pub(crate) fn touch(&self, places: impl Iterator<Item = Place> + Clone) {
        let subnets = places.map(|place| &self.subnets[place.0 as usize]);
        black_box(subnets.clone().fold(0, |sum, subnet| sum ^ subnet.row));
        // An empty list reads as a crumb that is at hand, which takes no branch.
        let crumbs = subnets.map(|subnet| subnet.crumbs.first().map_or(&subnet.row, |crumb| &crumb.bytes));
        black_box(crumbs.fold(0, |sum, word| sum ^ word));
    }

    /// The place that it really has, or `None` if the hold is full.
    #[inline]
    pub(crate) fn place(
        &mut self,
        guess: Option<Place>,
        row: RowId,
        shard: ShardId,
        address: IpAddr,
    ) -> Option<Place> {
        let (key, subnets) = ((row, subnet_key(address)), &mut self.subnets);
        let key_of = |subnets: &[Subnet], place: &Place| {
            (subnets[place.0 as usize].row, subnets[place.0 as usize].subnet)
        };
        let is_it = |place: &Place| key_of(subnets, place) == key;
        guess.filter(is_it).or_else(|| self.places.find(hash(key), is_it).copied()).or_else(|| {
            let place = (subnets.len() < SUBNETS).then_some(Place(subnets.len() as u32))?;
            let (subnet, held, crumbs) = (key.1, Volume::ZERO, Vec::new());
            subnets.push(Subnet { subnet, row, shard, newest_slice: 0, has_released: false, held, crumbs });
            self.places.insert_unique(hash(key), place, |place| hash(key_of(subnets, place)));
            Some(place)
        })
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
        let Subnet { newest_slice, has_released, held, crumbs, .. } = &mut self.subnets[place.0 as usize];
        *newest_slice = entry.slices.last.max(*newest_slice);
        if *has_released && entry.slices.first < *newest_slice {
            return release(entry);
        }
        *held += entry.tally.count.volume();
        let same_place =
            |other: &Crumb| other.listed == entry.listed && (!entry.listed || other.address == entry.address);
        let (mut host, mut twin) = (entry.tally.count.volume(), None);
        if entry.listed {
            for (at, other) in crumbs.iter().enumerate().filter(|(_, other)| same_place(other)) {
                host += other.tally().count.volume();
                twin = if other.kind == entry.kind { Some(at) } else { twin };
            }
        } else {
            twin = crumbs.iter().take_while(|other| !other.listed).position(|other| other.kind == entry.kind);
        }
        let mut sum = *entry;
        twin.inspect(|at| sum.tally += crumbs[*at].tally());
        let all = (twin.is_none() && crumbs.len() == SUBNET_ENTRIES) || !held.within(leeway.subnet());
        let stays = !all && (!entry.listed || host.within(leeway.host()));
        match (Crumb::of(&sum).filter(|_| stays), twin) {
            (Some(crumb), Some(at)) => crumbs[at] = crumb,
            (Some(crumb), None) if crumb.listed => crumbs.push(crumb),
            (Some(crumb), None) => {
                crumbs.insert(crumbs.iter().take_while(|other| !other.listed).count(), crumb)
            }
            (None, _) => {
                twin.map(|at| crumbs.remove(at));
                *has_released = true;
                release(&sum);
                for other in crumbs.extract_if(.., |other| all || same_place(other)) {
                    release(&other.entry(entry.slices));
                }
                *held = crumbs.iter().map(|crumb| crumb.tally().count.volume()).sum();
            }
        }
    }

    /// Releases everything that is still held, spread over its second, in order of subnet. The subnets'
    /// memory stays for a later window, unless the table is full.
    pub(crate) fn drain(&mut self, mut release: impl FnMut(ShardId, &Entry)) {
        // In order, the next window's entries walk through them from one end to the other.
        if !self.subnets.is_sorted_by_key(|subnet| subnet.subnet) {
            self.subnets.sort_by_key(|subnet| subnet.subnet);
            self.places.clear();
            let hash_of = |place: &Place| {
                hash((self.subnets[place.0 as usize].row, self.subnets[place.0 as usize].subnet))
            };
            for place in (0..self.subnets.len() as u32).map(Place) {
                self.places.insert_unique(hash_of(&place), place, hash_of);
            }
        }
        for Subnet { shard, newest_slice, has_released, held, crumbs, .. } in &mut self.subnets {
            (*newest_slice, *has_released, *held) = (0, false, Volume::ZERO);
            crumbs.sort_unstable_by_key(|crumb| crumb.address);
            crumbs.drain(..).for_each(|crumb| release(*shard, &crumb.entry(Slices::WHOLE)));
        }
        if self.subnets.len() == SUBNETS {
            *self = Self::default();
        }
    }
}
