//! Some of a world's routers, with no sockets and no clock.

use std::collections::{BTreeMap, HashMap};
use std::net::Ipv4Addr;
use std::sync::Arc;

use floodwall_model::{Time, Volume};
use foldhash::fast::FixedState;
use ipnet::IpNet;

use crate::flood::FloodRun;
use crate::router::{Batch, Ledger, Router};
use crate::truth::Truth;
use crate::{Blocks, World};

/// However late the driver is, flood records keep their own times to within this.
const FLOOD_STEP_MS: i64 = 5;

/// A datagram that leaves a router, for each of [`World::collectors_of`] that router.
#[derive(Clone, Copy, Debug)]
pub struct Datagram<'a> {
    pub router: u32,
    pub source: Ipv4Addr,
    pub bytes: &'a [u8],
}

/// Call [`tick`](Self::tick) every few milliseconds, and at least every 20 for whole-second headers to fix
/// a router's clock, until [`is_finished`](Self::is_finished). Between ticks, give it the edge's blocks
/// and take its drops and truth. All times are true times.
pub struct Generator {
    world: Arc<World>,
    start: Time,
    /// Sorted by ID.
    routers: Vec<Router>,
    sampled_through_ms: i64,
    next_flood: usize,
    /// The evenly paced floods that have begun and not ended, each with the number of its next record.
    running: Vec<(usize, u64)>,
    blocks: Arc<Blocks>,
    /// What earlier blocks dropped since the drops were last taken.
    drops: Vec<(IpNet, Volume)>,
    ledger: Ledger,
    batch: Batch,
}

impl Generator {
    /// Plays the routers with these numbers, each under the scenario's count, from `start`.
    pub fn new(world: Arc<World>, start: Time, routers: impl IntoIterator<Item = u32>) -> Self {
        let mut routers: Vec<Router> = routers.into_iter().map(|id| Router::new(&world, id, start)).collect();
        routers.sort_by_key(|router| router.id);
        Self {
            world,
            start,
            routers,
            sampled_through_ms: -1,
            next_flood: 0,
            running: Vec::new(),
            blocks: Arc::default(),
            drops: Vec::new(),
            ledger: Ledger::default(),
            batch: Batch::default(),
        }
    }

    /// Samples traffic up to `now`, and passes on every datagram that leaves.
    pub fn tick(&mut self, now: Time, mut send: impl FnMut(Datagram<'_>)) {
        self.sample(now);
        for position in 0..self.routers.len() {
            let router = self.routers[position].id;
            let source = self.world.router_address(router);
            self.export(position, now).iter().for_each(|bytes| send(Datagram { router, source, bytes }));
        }
    }

    pub fn set_blocks(&mut self, blocks: Arc<Blocks>) {
        if !Arc::ptr_eq(&self.blocks, &blocks) {
            self.gather_drops();
            self.ledger.drops.resize(blocks.all.len(), Volume::ZERO);
            self.blocks = blocks;
        }
    }

    /// What each block dropped since the last call, on the wire.
    pub fn take_drops(&mut self) -> BTreeMap<IpNet, Volume> {
        add_up(self.take_loose_drops())
    }

    /// The same, where a block may be listed several times.
    pub(crate) fn take_loose_drops(&mut self) -> Vec<(IpNet, Volume)> {
        self.gather_drops();
        std::mem::take(&mut self.drops)
    }

    fn gather_drops(&mut self) {
        let drops = self.blocks.all.iter().zip(&mut self.ledger.drops).filter(|(_, it)| **it != Volume::ZERO);
        self.drops.extend(drops.map(|(block, dropped)| (block.target, std::mem::take(dropped))));
    }

    /// What was exported since the last call.
    pub fn take_truth(&mut self) -> Truth {
        let mut truth = std::mem::take(&mut self.ledger.truth);
        truth.played.extend(self.routers.iter_mut().map(Router::take_played));
        truth
    }

    /// Whether the scenario's time is over, and everything sampled has been exported.
    pub fn is_finished(&self) -> bool {
        self.sampled_through_ms >= self.last_ms()
            && self.routers.iter().all(|router| router.is_drained(&self.world))
    }

    /// Background records that were skipped because ticks came too far apart.
    pub(crate) fn skipped(&self) -> u64 {
        self.ledger.skipped
    }

    /// The first half of a tick: puts the evenly paced floods' records in the routers' caches.
    pub(crate) fn sample(&mut self, now: Time) {
        let through_ms = now.ms_since(self.start).min(self.last_ms());
        while self.sampled_through_ms < through_ms {
            self.sampled_through_ms = through_ms.min(self.sampled_through_ms + FLOOD_STEP_MS);
            self.sample_floods(now);
        }
    }

    /// The second half, for the router at one position, so that a driver can read its clock for each.
    pub(crate) fn export(&mut self, position: usize, now: Time) -> &Batch {
        self.batch.clear();
        if now >= self.start {
            self.routers[position].export(&self.world, &self.blocks, now, &mut self.ledger, &mut self.batch);
        }
        &self.batch
    }

    fn last_ms(&self) -> i64 {
        i64::from(self.world.scenario().seconds) * 1000 - 1
    }

    fn sample_floods(&mut self, now: Time) {
        let (floods, through_ms) = (self.world.floods(), self.sampled_through_ms);
        while floods.get(self.next_flood).is_some_and(|flood| flood.start_ms <= through_ms) {
            if !floods[self.next_flood].is_sampled_at_random() {
                self.running.push((self.next_flood, 0));
            }
            self.next_flood += 1;
        }
        let end = self.start.plus_ms(through_ms);
        self.running.retain_mut(|(number, next_record)| {
            let flood = &floods[*number];
            let start = end.plus_ms(-flood.flow_ms);
            let due = flood.due(*next_record, through_ms - flood.start_ms);
            *next_record = due.end;
            for first in due.clone().take(flood.routers.len()) {
                let router = flood.router_of(first);
                if let Ok(position) = self.routers.binary_search_by_key(&router, |router| router.id) {
                    let len = (due.end - first).div_ceil(flood.routers.len() as u64) as u32;
                    self.routers[position].cache(
                        &self.world,
                        FloodRun { flood: *number as u32, router, first, len, start, end },
                        now,
                    );
                }
            }
            through_ms < flood.start_ms + flood.duration_ms
        });
    }
}

pub(crate) fn add_up(drops: impl IntoIterator<Item = (IpNet, Volume)>) -> BTreeMap<IpNet, Volume> {
    let mut sums = HashMap::<_, Volume, FixedState>::default();
    drops.into_iter().for_each(|(target, dropped)| *sums.entry(target).or_default() += dropped);
    sums.into_iter().collect()
}
