//! Turns a collector's samples into blocks.
//!
//! Adding a sample only appends it. At each tick the samples are sorted by address, which sums each host's,
//! makes the search for their owners walk memory in order, and makes the gaps between addresses short. There
//! is no table of hosts to miss the cache on, or for a spray to fill.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use floodwall_model::{Count, Epoch, Plan, Plans, Role, ShardId};

use crate::block::BlockWriter;
use crate::gate::Gate;
use crate::hold::{Hold, Leeway};
use crate::{Block, Entry, GATE_BOUND, Kind, Sample, Slices, Tally};

/// The most pieces kept unsorted. A longer tick is encoded in several batches.
const BATCH: usize = 1 << 15;
/// The most windows with traffic held back. Others' is listed at once.
const HELD_WINDOWS: usize = 4;

/// A collector's sketches of the windows in progress.
pub struct Sketcher {
    plans: Plans,
    exact: bool,
    routes: BTreeMap<u64, Vec<Route>>,
    lanes: Lanes,
    held: BTreeMap<Epoch, Held>,
    released_through: Epoch,
    writers: Vec<BlockWriter>,
    ready: Vec<(ShardId, Block)>,
}

/// Where a row's traffic goes, and how much of it can wait.
struct Route {
    shard: ShardId,
    leeway: Leeway,
    /// A row of one address gains nothing from going unlisted.
    many_hosts: bool,
}

/// What is kept back from one window.
struct Held {
    plan: Arc<Plan>,
    gate: Option<Gate>,
    hold: Hold,
    /// This collector's traffic so far, from which the gate's floor follows.
    total: Count,
    /// The floor that each shard has been told.
    told: Vec<Count>,
}

impl Sketcher {
    /// A sketcher that may use this collector's whole share of the error bound, so there is one a collector.
    pub fn new(plans: Plans) -> Self {
        Self {
            plans,
            exact: false,
            routes: BTreeMap::new(),
            lanes: Lanes::default(),
            held: BTreeMap::new(),
            released_through: Epoch::MIN,
            writers: Vec::new(),
            ready: Vec::new(),
        }
    }

    /// A sketcher that lists everything at once. A collector may have any number of these.
    pub fn exact(plans: Plans) -> Self {
        Self { exact: true, ..Self::new(plans) }
    }

    pub fn set_plans(&mut self, plans: Plans) {
        self.routes.retain(|version, _| {
            plans.iter().chain(self.held.values().map(|held| &held.plan)).any(|plan| plan.version == *version)
        });
        self.plans = plans;
    }

    /// Counts a sample, unless it is for no customer.
    #[inline]
    pub fn add(&mut self, sample: &Sample) {
        let kind = Kind::new(sample.class, sample.trusted);
        sample.spread(|epoch, slices, tally| self.lanes.push(epoch, slices, sample.dst, kind, tally));
        if self.lanes.tallies.len() >= BATCH {
            self.encode_batch();
        }
    }

    /// The blocks to send now. From here on, nothing is held back from windows up to `release_through`.
    pub fn take(&mut self, release_through: Epoch) -> Vec<(ShardId, Block)> {
        self.encode_batch();
        self.released_through = release_through;
        while let Some(oldest) = self.held.first_entry().filter(|oldest| *oldest.key() <= release_through) {
            let (epoch, mut held) = oldest.remove_entry();
            let routes = &self.routes[&held.plan.version];
            for (row, entry) in std::mem::take(&mut held.hold).into_entries() {
                self.writers[usize::from(routes[row as usize].shard)]
                    .push(&Entry { slices: Slices::WHOLE, ..entry });
            }
            finish(&mut self.writers, epoch, held.plan.version, Some(&mut held), &mut self.ready);
        }
        std::mem::take(&mut self.ready)
    }

    fn encode_batch(&mut self) {
        let mut lanes = std::mem::take(&mut self.lanes);
        lanes.lanes.sort_unstable_by_key(|lane| (lane.epoch, lane.slices));
        for window in lanes.lanes.chunk_by_mut(|a, b| a.epoch == b.epoch) {
            self.encode_window(window, &lanes.tallies);
        }
        lanes.clear();
        self.lanes = lanes;
    }

    fn encode_window(&mut self, lanes: &mut [Lane], tallies: &[Tally]) {
        let epoch = lanes[0].epoch;
        let plan = self.plans.at(epoch);
        let routes = self.routes.entry(plan.version).or_insert_with(|| routes(plan));
        self.writers.resize_with(self.writers.len().max(plan.shards.into()), BlockWriter::default);
        if !self.exact && epoch > self.released_through && self.held.len() < HELD_WINDOWS {
            self.held.entry(epoch).or_insert_with(|| Held::new(plan));
        }
        let mut held = self.held.get_mut(&epoch).filter(|held| held.plan.version == plan.version);
        for lane in lanes {
            lane.sum_by_host(tallies, |mut entry| {
                let Some(row) = plan.customers.owner(entry.address) else { return };
                let route = &routes[row as usize];
                let writer = &mut self.writers[usize::from(route.shard)];
                let Some(held) = &mut held else { return writer.push(&entry) };
                held.total += entry.tally.count;
                if !entry.tally.count.volume().within(route.leeway.host) {
                    return writer.push(&entry);
                }
                entry.listed = !(route.many_hosts && held.absorb(&entry, route.leeway));
                held.hold.add(row, route.leeway, entry, |released| writer.push(released));
            });
        }
        finish(&mut self.writers, epoch, plan.version, held, &mut self.ready);
    }
}

fn routes(plan: &Plan) -> Vec<Route> {
    let collectors = plan.with_role(Role::Collector).count() as u64;
    let route = |row| Route {
        shard: plan.shard_of(row),
        leeway: Leeway::of(row, collectors),
        many_hosts: row.prefix.prefix_len() < row.prefix.max_prefix_len(),
    };
    plan.customers.rows().iter().map(route).collect()
}

/// Ends each shard's block. One with unlisted traffic brings that shard's floor up to date.
fn finish(
    writers: &mut [BlockWriter],
    epoch: Epoch,
    plan: u64,
    mut held: Option<&mut Held>,
    ready: &mut Vec<(ShardId, Block)>,
) {
    for (shard, writer) in writers.iter_mut().enumerate().filter(|(_, writer)| !writer.is_empty()) {
        let rise = held.as_mut().filter(|_| writer.needs_floor).map_or(Count::ZERO, |held| {
            let floor = held.floor();
            floor.zip(std::mem::replace(&mut held.told[shard], floor), u64::saturating_sub)
        });
        ready.push((shard as ShardId, writer.finish(epoch, plan, rise)));
    }
}

impl Held {
    fn new(plan: &Arc<Plan>) -> Self {
        let told = vec![Count::ZERO; plan.shards.into()];
        Self { plan: plan.clone(), gate: None, hold: Hold::default(), total: Count::ZERO, told }
    }

    fn floor(&self) -> Count {
        self.total.map(|amount| amount / GATE_BOUND)
    }

    fn absorb(&mut self, entry: &Entry, leeway: Leeway) -> bool {
        let Count { records, packets, bytes } = self.floor();
        let floor =
            Count { records, packets: packets.min(leeway.host.packets), bytes: bytes.min(leeway.host.bytes) };
        self.gate.get_or_insert_with(Gate::new).absorb(entry.address, entry.tally.count, floor)
    }
}

/// The pieces added since the last batch, grouped by their place in time.
#[derive(Default)]
struct Lanes {
    lanes: Vec<Lane>,
    by_time: BTreeMap<(Epoch, Slices), usize>,
    /// The lane of the last piece, which is nearly always that of the next.
    current: usize,
    tallies: Vec<Tally>,
}

/// Sort keys: the address, then the kind in bits 24 to 28, and the index of the tally below that.
struct Lane {
    epoch: Epoch,
    slices: Slices,
    v4: Vec<u64>,
    v6: Vec<(u128, u32)>,
}

impl Lanes {
    #[inline]
    fn push(&mut self, epoch: Epoch, slices: Slices, address: IpAddr, kind: Kind, tally: Tally) {
        if self.lanes.get(self.current).is_none_or(|lane| (lane.epoch, lane.slices) != (epoch, slices)) {
            self.current = *self.by_time.entry((epoch, slices)).or_insert_with(|| {
                self.lanes.push(Lane { epoch, slices, v4: Vec::new(), v6: Vec::new() });
                self.lanes.len() - 1
            });
        }
        let (lane, low) = (&mut self.lanes[self.current], (kind.index() << 24 | self.tallies.len()) as u32);
        match address {
            IpAddr::V4(address) => lane.v4.push(u64::from(address.to_bits()) << 32 | u64::from(low)),
            IpAddr::V6(address) => lane.v6.push((address.to_bits(), low)),
        }
        self.tallies.push(tally);
    }

    fn clear(&mut self) {
        self.lanes.clear();
        self.by_time.clear();
        self.tallies.clear();
    }
}

impl Lane {
    /// Calls `each` with the sum for every host and kind, in order of address.
    #[inline]
    fn sum_by_host(&mut self, tallies: &[Tally], mut each: impl FnMut(Entry)) {
        self.v4.sort_unstable();
        self.v6.sort_unstable();
        let tally_of = |low: u32| tallies[low as usize % (1 << 24)];
        let entry = |address, low: u32, tally| Entry {
            address,
            listed: true,
            kind: Kind::from_index(low as usize >> 24),
            slices: self.slices,
            tally,
        };
        for same in self.v4.chunk_by(|a, b| a >> 24 == b >> 24) {
            let address = Ipv4Addr::from_bits((same[0] >> 32) as u32);
            each(entry(address.into(), same[0] as u32, same.iter().map(|key| tally_of(*key as u32)).sum()));
        }
        for same in self.v6.chunk_by(|a, b| a.0 == b.0 && a.1 >> 24 == b.1 >> 24) {
            let address = Ipv6Addr::from_bits(same[0].0);
            each(entry(address.into(), same[0].1, same.iter().map(|key| tally_of(key.1)).sum()));
        }
    }
}
