//! Turns a collector's samples into blocks.
//!
//! Adding a sample only appends it. At each tick the samples are sorted by address, which sums each host's,
//! makes the search for their owners walk memory in order, and makes the gaps between addresses short. There
//! is no table of hosts to miss the cache on, or for a spray to fill.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwall_model::{Count, Epoch, Plan, Plans, Role, RowId, ShardId};

use crate::block::BlockWriter;
use crate::gate::Gate;
use crate::hold::{Hold, Leeway, Light};
use crate::lanes::Lanes;
use crate::{Block, Entry, GATE_BOUND, Kind, Sample, Slices};

/// The most pieces kept unsorted. A longer tick is encoded in several batches.
const BATCH: usize = 1 << 15;
/// The most windows with traffic held back. Others' is listed at once.
const HELD_WINDOWS: usize = 4;

/// A collector's sketches of the windows in progress.
pub struct Sketcher {
    plans: Plans,
    exact: bool,
    routes: BTreeMap<u64, Routes>,
    lanes: Lanes,
    held: BTreeMap<Epoch, Held>,
    released_through: Epoch,
    /// The hold of the last window released, with its plan's version.
    spare: Option<(u64, Hold)>,
    entries: Vec<Entry>,
    owners: Vec<Option<(RowId, Route)>>,
    lights: Vec<Light>,
    writers: Vec<BlockWriter>,
    ready: Vec<(ShardId, Block)>,
}

/// What a plan says of each row.
struct Routes {
    routes: Vec<Route>,
    leeways: Vec<Leeway>,
}

/// What is read for every entry, kept small so that all rows' stay in the cache.
#[derive(Clone, Copy)]
struct Route {
    shard: ShardId,
    /// A row of one address gains nothing from going unlisted.
    many_hosts: bool,
    /// An entry with more packets than this is certainly past the row's leeway.
    light_packets: u32,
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
            spare: None,
            entries: Vec::new(),
            owners: Vec::new(),
            lights: Vec::new(),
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
        if self.lanes.len() >= BATCH {
            self.encode_batch();
        }
    }

    /// The blocks to send now. From here on, nothing is held back from windows up to `release_through`.
    pub fn take(&mut self, release_through: Epoch) -> Vec<(ShardId, Block)> {
        self.encode_batch();
        self.released_through = release_through;
        while let Some(oldest) = self.held.first_entry().filter(|oldest| *oldest.key() <= release_through) {
            let (epoch, mut held) = oldest.remove_entry();
            let routes = &self.routes[&held.plan.version].routes;
            for (row, entry) in held.hold.drain() {
                self.writers[usize::from(routes[row as usize].shard)]
                    .push(&Entry { slices: Slices::WHOLE, ..entry });
            }
            finish(&mut self.writers, epoch, held.plan.version, Some(&mut held), &mut self.ready);
            self.spare = Some((held.plan.version, held.hold));
        }
        std::mem::take(&mut self.ready)
    }

    fn encode_batch(&mut self) {
        while let Some(epoch) = self.lanes.pop_window(&mut self.entries) {
            self.encode_window(epoch);
        }
    }

    /// Encodes `entries`, or holds them.
    fn encode_window(&mut self, epoch: Epoch) {
        let plan = self.plans.at(epoch);
        let Routes { routes, leeways } = self.routes.entry(plan.version).or_insert_with(|| Routes::of(plan));
        self.writers.resize_with(self.writers.len().max(plan.shards.into()), BlockWriter::default);
        if !self.exact && epoch > self.released_through && self.held.len() < HELD_WINDOWS {
            self.held.entry(epoch).or_insert_with(|| {
                let spare = self.spare.take().filter(|(version, _)| *version == plan.version);
                Held::new(plan, spare.unwrap_or_default().1)
            });
        }
        let mut held = self.held.get_mut(&epoch).filter(|held| held.plan.version == plan.version);

        let owner =
            |entry: &Entry| plan.customers.owner(entry.address).map(|row| (row, routes[row as usize]));
        self.owners.clear();
        self.owners.extend(self.entries.iter().map(owner));
        self.lights.clear();
        let mut total = Count::ZERO;
        for (entry, owner) in self.entries.iter().zip(&self.owners) {
            let Some((row, route)) = *owner else { continue };
            total += entry.tally.count;
            let volume = entry.tally.count.volume();
            if held.is_some()
                && volume.packets <= route.light_packets.into()
                && volume.within(leeways[row as usize].host)
            {
                self.lights.push(Light { row, leeway: leeways[row as usize], entry: *entry });
            } else {
                self.writers[usize::from(route.shard)].push(entry);
            }
        }
        if let Some(held) = &mut held {
            held.total += total;
            let floor = held.floor();
            for Light { entry, leeway, .. } in
                self.lights.iter_mut().filter(|light| routes[light.row as usize].many_hosts)
            {
                let floor = Count {
                    packets: floor.packets.min(leeway.host.packets),
                    bytes: floor.bytes.min(leeway.host.bytes),
                    ..floor
                };
                entry.listed =
                    !held.gate.get_or_insert_with(Gate::new).absorb(entry.address, entry.tally.count, floor);
            }
            held.hold.add(&self.lights, |row, entry| {
                self.writers[usize::from(routes[row as usize].shard)].push(entry)
            });
        }
        finish(&mut self.writers, epoch, plan.version, held, &mut self.ready);
    }
}

impl Routes {
    fn of(plan: &Plan) -> Self {
        let (rows, collectors) = (plan.customers.rows(), plan.with_role(Role::Collector).count() as u64);
        let leeways: Vec<_> = rows.iter().map(|row| Leeway::of(row, collectors)).collect();
        let routes = rows.iter().zip(&leeways).map(|(row, leeway)| Route {
            shard: plan.shard_of(row),
            many_hosts: row.prefix.prefix_len() < row.prefix.max_prefix_len(),
            light_packets: leeway.host.packets.try_into().unwrap_or(u32::MAX),
        });
        Self { routes: routes.collect(), leeways }
    }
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
    fn new(plan: &Arc<Plan>, hold: Hold) -> Self {
        let told = vec![Count::ZERO; plan.shards.into()];
        Self { plan: plan.clone(), gate: None, hold, total: Count::ZERO, told }
    }

    fn floor(&self) -> Count {
        self.total.map(|amount| amount / GATE_BOUND)
    }
}
