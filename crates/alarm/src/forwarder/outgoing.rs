//! The alarms of one tick, as they are made.

use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::ShardId;
use floodwall_wire::alarm::{Alarm, Run, Sum, Total};
use foldhash::fast::FixedState;
use indexmap::IndexSet;
use ipnet::IpNet;

use super::address::Address;
use super::record::{Origin, Record};
use super::routes::{Route, Routes};
use super::signs::Traffic;

pub(super) struct Outgoing {
    pub(super) routes: Routes,
    /// Those of the plan before, while rows that have moved go to their former shards too.
    pub(super) former: Option<Routes>,
    /// The watched prefixes that hold several pieces of a row. Their sums go to that row's home too.
    pub(super) spanning: Vec<IpNet>,
    alarms: Vec<Alarm>,
    /// The origins of this tick, and after them those of its backfills, less their times of arrival.
    runs: IndexSet<(Origin, bool), FixedState>,
    /// By shard and run, the place of that shard's part of the run in its alarm.
    places: Vec<Vec<Option<u32>>>,
    pub(super) random: fastrand::Rng,
}

impl Outgoing {
    pub(super) fn new(routes: Routes, seed: u64) -> Self {
        let (spanning, alarms, runs, places) = Default::default();
        Self { routes, former: None, spanning, alarms, runs, places, random: fastrand::Rng::with_seed(seed) }
    }

    /// The number of an origin's run in this tick.
    #[inline]
    pub(super) fn run(&mut self, origin: Origin, is_backfill: bool) -> u32 {
        self.runs.insert_full((origin, is_backfill)).0 as u32
    }

    #[inline]
    pub(super) fn origin(&self, run: u32) -> &Origin {
        &self.runs[run as usize].0
    }

    pub(super) fn origins(&self) -> Arc<[Origin]> {
        self.runs.iter().map(|(origin, _)| *origin).collect()
    }

    /// Adds a record's signs for the narrowest so many of its targets. `draw` is random, from 0 to 1.
    #[inline(always)]
    pub(super) fn add_signs<A: Address>(
        &mut self,
        record: &Record<A>,
        route: Route,
        targets: usize,
        draw: f32,
    ) {
        let Some(weights) = self.routes.weights(route) else { return };
        let Origin { rate, arrived, .. } = *self.origin(record.origin.into());
        let amounts = [record.amounts[0] * rate as f32, record.amounts[1] * rate as f32];
        if draw >= weights.highest_chance.load(amounts) || record.tag.is_doubted() {
            return;
        }
        let (last, routes) = (arrived - i64::from(record.lag), (&self.routes, self.former.as_ref()));
        let slices = last - i64::from(record.length)..=last;
        let traffic = Traffic { class: record.tag.class(), amounts, slices, arrived };
        weights.draw((&traffic, targets), draw, &mut self.random, |length, quarter, weight| {
            let (shard, former) = shards(routes, route, record.host.into(), length);
            record.host.sign(alarm_for(&mut self.alarms, shard), length, quarter, weight);
            if let Some(shard) = former {
                record.host.sign(alarm_for(&mut self.alarms, shard), length, quarter, weight);
            }
        });
    }

    pub(super) fn add_total(&mut self, total: Total) {
        let Some(route) = self.routes.get(total.target.addr()) else { return };
        let routes = (&self.routes, self.former.as_ref());
        let (shard, former) = shards(routes, route, total.target.addr(), total.target.prefix_len());
        for shard in std::iter::once(shard).chain(former) {
            alarm_for(&mut self.alarms, shard).totals.push(total);
        }
    }

    #[inline]
    pub(super) fn add_sum<A: Address>(&mut self, run: u32, sum: Sum<A>, route: Route) {
        let (routes, host) = ((&self.routes, self.former.as_ref()), sum.host.into());
        let widest = self.spanning.iter().filter(|it| it.contains(&host)).map(IpNet::prefix_len).min();
        let (own, former) = shards(routes, route, host, u8::MAX);
        self.push_sum(own, run, sum);
        if former.is_some() || widest.is_some() {
            let routes = (&self.routes, self.former.as_ref());
            let (home, former_home) = widest.map(|length| shards(routes, route, host, length)).unzip();
            let all = [Some(own), former, home, former_home.flatten()];
            let others =
                (1..all.len()).filter_map(|nth| all[nth].filter(|_| !all[..nth].contains(&all[nth])));
            others.for_each(|shard| self.push_sum(shard, run, sum));
        }
    }

    #[inline(always)]
    fn push_sum<A: Address>(&mut self, shard: ShardId, run: u32, sum: Sum<A>) {
        let runs = &mut alarm_for(&mut self.alarms, shard).runs;
        if self.places.len() <= shard.into() {
            self.places.resize_with(usize::from(shard) + 1, Vec::new);
        }
        let places = &mut self.places[usize::from(shard)];
        if places.len() < self.runs.len() {
            places.resize(self.runs.len(), None);
        }
        let place = *places[run as usize].get_or_insert_with(|| {
            let (Origin { source, rate, delay, .. }, is_backfill) = self.runs[run as usize];
            runs.push(Run { source, rate, delay, is_backfill, sums: Default::default() });
            runs.len() as u32 - 1
        });
        A::sums(&mut runs[place as usize].sums).push(sum);
    }

    /// One for each shard, in order.
    pub(super) fn take_alarms(&mut self) -> Vec<Alarm> {
        self.runs.clear();
        self.places.iter_mut().for_each(Vec::clear);
        alarm_for(&mut self.alarms, self.routes.plan.shards.saturating_sub(1));
        let next = |Alarm { signs, .. }: &Alarm| Alarm {
            signs: (signs.0.successor(), signs.1.successor()),
            ..Alarm::default()
        };
        let next = self.alarms.iter().take(self.routes.plan.shards.into()).map(next).collect();
        std::mem::replace(&mut self.alarms, next)
    }
}

/// The shard that judges the prefix of this length around a host, and the one that did before, if that is another.
#[inline]
fn shards(
    (routes, former): (&Routes, Option<&Routes>),
    route: Route,
    host: IpAddr,
    length: u8,
) -> (ShardId, Option<ShardId>) {
    let shard = routes.shard(route, host, length);
    let former = former.and_then(|former| Some(former.shard(former.get(host)?, host, length)));
    (shard, former.filter(|former| *former != shard))
}

#[inline]
fn alarm_for(alarms: &mut Vec<Alarm>, shard: ShardId) -> &mut Alarm {
    if alarms.len() <= shard.into() {
        alarms.resize_with(usize::from(shard) + 1, Alarm::default);
    }
    &mut alarms[usize::from(shard)]
}
