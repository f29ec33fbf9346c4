//! Turns a collector's samples into blocks.
//!
//! Adding a sample only appends it. At each tick the samples are sorted by address, which sums each host's,
//! makes the search for their owners walk memory in order, and makes the gaps between addresses short. There
//! is no table of hosts to miss the cache on, or for a spray to fill.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwall_model::{Count, Epoch, Plan, Plans, ShardId};

use crate::block::BlockWriter;
use crate::gate::{Gate, Hashed};
use crate::hold::{Hold, Place};
use crate::lanes::Lanes;
use crate::routes::{Owner, Route, Routes};
use crate::{Block, Entry, GATE_BOUND, Sample};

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
    chunk: Chunk,
    writers: Vec<BlockWriter>,
    ready: Vec<(ShardId, Block)>,
}

/// What is worked out about a few entries before they are written. Each step is a loop of its own, so that
/// its cache misses overlap.
#[derive(Default)]
struct Chunk {
    /// Each entry's route and range.
    routes: Vec<(Route, u32)>,
    lights: Vec<Light>,
}

/// An entry that is light enough to hold.
struct Light {
    index: usize,
    owner: Owner,
    host: Hashed,
    place: Option<Place>,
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
            chunk: Chunk::default(),
            writers: Vec::new(),
            ready: Vec::new(),
        }
    }

    /// A sketcher that lists everything at once. A collector may have any number of these.
    pub fn exact(plans: Plans) -> Self {
        Self { exact: true, ..Self::new(plans) }
    }

    pub fn set_plans(&mut self, plans: Plans) {
        self.routes.retain(|version, _| plans.iter().any(|plan| plan.version == *version));
        self.plans = plans;
    }

    /// Counts a sample, unless it is for no customer.
    #[inline(always)]
    pub fn add(&mut self, sample: &Sample) {
        self.lanes.add(sample);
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
            held.hold.drain(|shard, entry| self.writers[usize::from(shard)].push(entry));
            finish(&mut self.writers, epoch, held.plan.version, Some(&mut held), &mut self.ready);
            self.spare = Some((held.plan.version, held.hold));
        }
        std::mem::take(&mut self.ready)
    }

    fn encode_batch(&mut self) {
        while let Some(epoch) = self.lanes.oldest_window() {
            self.encode_window(epoch);
        }
    }

    /// Encodes the oldest window of the lanes, or holds its entries.
    fn encode_window(&mut self, epoch: Epoch) {
        let plan = self.plans.at(epoch);
        let routes = &*self.routes.entry(plan.version).or_insert_with(|| Routes::of(plan));
        self.writers.resize_with(self.writers.len().max(plan.shards.into()), BlockWriter::default);
        if !self.exact && epoch > self.released_through && self.held.len() < HELD_WINDOWS {
            self.held.entry(epoch).or_insert_with(|| {
                let spare = self.spare.take().filter(|(version, _)| *version == plan.version);
                Held::new(plan, spare.unwrap_or_default().1)
            });
        }
        let mut held = self.held.get_mut(&epoch).filter(|held| held.plan.version == plan.version);
        self.lanes.pop_window(|entries| {
            let chunk = &mut self.chunk;
            routes.find(entries, &mut chunk.routes);
            if let Some(held) = &mut held {
                held.find_lights(entries, routes, chunk);
            }
            let mut lights = chunk.lights.drain(..).peekable();
            for (index, (entry, (route, _))) in entries.iter().zip(&chunk.routes).enumerate() {
                if *route == Route::NO_CUSTOMER {
                    continue;
                }
                let writer = &mut self.writers[usize::from(route.shard)];
                match (lights.next_if(|light| light.index == index), &mut held) {
                    (Some(Light { place: Some(place), owner, .. }), Some(held)) => {
                        held.hold.add(place, entry, owner.leeway, |entry| writer.push(entry));
                    }
                    _ => writer.push(entry),
                }
            }
        });
        finish(&mut self.writers, epoch, plan.version, held, &mut self.ready);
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

    /// Adds entries to the total, unlists those that the gate absorbs, and finds places for the light ones.
    fn find_lights(&mut self, entries: &mut [Entry], routes: &Routes, chunk: &mut Chunk) {
        let counted =
            entries.iter().zip(&chunk.routes).filter(|(_, (route, _))| *route != Route::NO_CUSTOMER);
        self.total += counted.map(|(entry, _)| entry.tally.count).sum();
        let Chunk { routes: found, lights } = chunk;
        for (index, (entry, &(route, _))) in entries.iter().zip(&*found).enumerate() {
            if route.may_be_light(entry.tally.count.packets) && route != Route::NO_CUSTOMER {
                lights.push(Light {
                    index,
                    owner: Owner::default(),
                    host: Hashed::of(entry.address),
                    place: None,
                });
            }
        }
        lights.iter_mut().for_each(|light| light.owner = routes.owner(found[light.index].1));
        lights.retain(|light| entries[light.index].tally.count.volume().within(light.owner.leeway.host()));

        for Light { index, owner, place, .. } in lights.iter_mut() {
            *place = self.hold.guess(owner.row, entries[*index].address);
        }
        self.hold.touch(lights.iter().filter_map(|light| light.place));
        for Light { index, owner, place, .. } in lights.iter_mut() {
            *place = self.hold.place(*place, owner.row, found[*index].0.shard, entries[*index].address);
        }

        let (floor, gated) = (self.floor(), lights.iter().filter(|light| light.owner.many_hosts));
        if gated.clone().next().is_none() {
            return;
        }
        let gate = self.gate.get_or_insert_with(Gate::new);
        gate.touch(gated.clone().map(|light| light.host));
        for light in gated {
            let (entry, host) = (&mut entries[light.index], light.owner.leeway.host());
            let (packets, bytes) = (floor.packets.min(host.packets), floor.bytes.min(host.bytes));
            if gate.absorb(light.host, entry.tally.count, Count { packets, bytes, ..floor }) {
                entry.listed = false;
                entry.address =
                    routes.start_of_subnet(entry.address, found[light.index].1).unwrap_or(entry.address);
            }
        }
    }

    fn floor(&self) -> Count {
        self.total.map(|amount| amount / GATE_BOUND)
    }
}
