//! Turns a collector's samples into blocks.
//!
//! Adding a sample only appends it. At each tick the samples are sorted by address, which sums each host's
//! and makes the gaps between addresses short. There is no table of hosts to miss the cache on, or for a spray to fill.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use floodwall_model::{Count, Epoch, Plan, Plans, ShardId};

use crate::block::BlockWriter;
use crate::hold::Hold;
use crate::lanes::{Lane, Lanes, Sums};
use crate::piece::Amounts;
use crate::routes::{NO_SHARD, Routes};
use crate::{Block, Entry, Sample};

/// The most pieces kept unsorted. A longer tick is encoded in several batches.
const BATCH: usize = 1 << 15;
/// The most windows with traffic held back. Others' is listed at once.
const HELD_WINDOWS: usize = 4;

/// A collector's sketches of the windows in progress.
pub struct Sketcher {
    plans: Plans,
    exact: bool,
    /// By plan. They take up to 50 bytes a prefix, so a collector's sketchers share them.
    routes: Arc<Mutex<BTreeMap<u64, Arc<Routes>>>>,
    lanes: Lanes,
    held: BTreeMap<Epoch, Held>,
    released_through: Epoch,
    /// The memory of the last hold.
    spare: Lane,
    sums: Sums,
    /// The shard and the range of each entry being written.
    found: Vec<(ShardId, u32)>,
    writers: Vec<BlockWriter>,
    ready: Vec<(ShardId, Block)>,
}

/// What is kept back from one window, and under which plan.
struct Held {
    plan: u64,
    routes: Arc<Routes>,
    hold: Hold,
}

/// Writes the [echoes](Block::ECHO) of the first second after a shard is added. Traffic that is held back has none.
struct Echo {
    old_routes: Arc<Routes>,
    found: Vec<(ShardId, u32)>,
    writers: Vec<BlockWriter>,
}

impl Echo {
    fn new(old_routes: Arc<Routes>, old_shards: ShardId) -> Self {
        Self {
            old_routes,
            found: Vec::new(),
            writers: (0..old_shards).map(|_| BlockWriter::default()).collect(),
        }
    }

    /// Takes entries, and where each goes now.
    fn add(&mut self, entries: &[Entry], places: &[(ShardId, u32)]) {
        self.old_routes.find(entries, |entry| entry.address, &mut self.found);
        for (entry, ((was, _), (is, _))) in entries.iter().zip(self.found.iter().zip(places)) {
            if was != is && ![was, is].contains(&&NO_SHARD) {
                self.writers[usize::from(*was)].push(entry);
            }
        }
    }
}

impl Sketcher {
    /// A sketcher that may use this collector's whole share of the error bound, so there is one a collector.
    pub fn new(plans: Plans) -> Self {
        Self {
            plans,
            exact: false,
            routes: Arc::default(),
            lanes: Lanes::default(),
            held: BTreeMap::new(),
            released_through: Epoch::MIN,
            spare: Lane::default(),
            sums: Sums::default(),
            found: Vec::new(),
            writers: Vec::new(),
            ready: Vec::new(),
        }
    }

    /// A sketcher that lists everything at once. A collector may have any number of these.
    pub fn exact(plans: Plans) -> Self {
        Self { exact: true, ..Self::new(plans) }
    }

    /// Uses the tables that another sketcher of the same collector builds from its plans.
    pub fn beside(self, other: &Self) -> Self {
        Self { routes: other.routes.clone(), ..self }
    }

    pub fn set_plans(&mut self, plans: Plans) {
        self.routes.lock().unwrap().retain(|version, _| plans.iter().any(|plan| plan.version == *version));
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
            self.release(epoch, &mut held);
            self.spare = held.hold.into_lane();
        }
        std::mem::take(&mut self.ready)
    }

    fn encode_batch(&mut self) {
        while let Some(epoch) = self.lanes.oldest_window() {
            self.encode_window(epoch);
        }
        // Agents that adapt their rates use up the slots, and held pieces name those.
        let has_slot = self.lanes.amounts.has_free_slot();
        let mut all = std::mem::take(&mut self.held);
        for (epoch, held) in all.iter_mut().filter(|(_, held)| !has_slot || held.hold.is_full()) {
            self.release(*epoch, held);
        }
        self.held = all;
        if !has_slot {
            self.lanes.amounts = Amounts::default();
        }
    }

    fn routes_of(&self, plan: &Arc<Plan>) -> Arc<Routes> {
        self.routes.lock().unwrap().entry(plan.version).or_insert_with(|| Arc::new(Routes::of(plan))).clone()
    }

    /// Encodes the oldest window of the lanes, less what may wait.
    fn encode_window(&mut self, epoch: Epoch) {
        let (before, plan) = (self.plans.at(epoch.saturating_sub(1)), self.plans.at(epoch));
        let mut echo =
            (before.shards != plan.shards).then(|| Echo::new(self.routes_of(before), before.shards));
        let routes = &self.routes_of(plan);
        self.writers.resize_with(self.writers.len().max(plan.shards.into()), BlockWriter::default);
        let may_hold =
            !self.exact && self.lanes.amounts.lowest_rate().is_some_and(|rate| routes.may_hold(rate));
        if may_hold && epoch > self.released_through && self.held.len() < HELD_WINDOWS {
            self.held.entry(epoch).or_insert_with(|| Held {
                plan: plan.version,
                routes: routes.clone(),
                hold: Hold::new(std::mem::take(&mut self.spare)),
            });
        }
        let mut hold =
            self.held.get_mut(&epoch).filter(|held| held.plan == plan.version).map(|held| &mut held.hold);
        self.lanes.pop_window(|slices, lane, amounts| {
            if let Some(hold) = &mut hold {
                hold.sift(lane, amounts, routes);
            }
            self.sums.drain(lane, amounts, slices, |entries| {
                routes.find(entries, |entry| entry.address, &mut self.found);
                for (entry, (shard, _)) in
                    entries.iter().zip(&self.found).filter(|(_, (shard, _))| *shard != NO_SHARD)
                {
                    self.writers[usize::from(*shard)].push(entry);
                }
                if let Some(echo) = &mut echo {
                    echo.add(entries, &self.found);
                }
            });
        });
        let sent = finish(&mut self.writers, epoch, plan.version, Count::ZERO, &mut self.ready);
        hold.into_iter().for_each(|hold| hold.sent += sent);
        if let Some(echo) = &mut echo {
            finish(&mut echo.writers, epoch, Block::ECHO, Count::ZERO, &mut self.ready);
        }
    }

    fn release(&mut self, epoch: Epoch, Held { plan, routes, hold }: &mut Held) {
        let floor = hold.release(&mut self.sums, &self.lanes.amounts, routes, |shard, entry| {
            self.writers[usize::from(shard)].push(entry)
        });
        hold.sent += finish(&mut self.writers, epoch, *plan, floor, &mut self.ready);
    }
}

/// Ends each shard's block, and returns their total. One with unlisted traffic raises its shard's floor.
fn finish(
    writers: &mut [BlockWriter],
    epoch: Epoch,
    plan: u64,
    floor: Count,
    ready: &mut Vec<(ShardId, Block)>,
) -> Count {
    let mut total = Count::ZERO;
    for (shard, writer) in (0..).zip(writers).filter(|(_, writer)| !writer.is_empty()) {
        let block = writer.finish(epoch, plan, if writer.needs_floor { floor } else { Count::ZERO });
        total += block.total;
        ready.push((shard, block));
    }
    total
}
