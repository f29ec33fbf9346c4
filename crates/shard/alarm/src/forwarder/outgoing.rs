//! The alarms of one tick, as they are made.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use floodwall_model::{Epoch, ShardId, Time};
use floodwall_wire::alarm::{Alarm, Description, Looks, OF_CUSTOMER, Run, Signs, Sum, Total};
use foldhash::fast::FixedState;
use indexmap::IndexSet;
use ipnet::IpNet;
use smallvec::SmallVec;

use super::address::Address;
use super::attributions::{Attributions, Number};
use super::past::{Past, slices};
use super::record::{DatagramOrigin, Record};
use super::routes::{Route, Routes};
use super::signs::{Traffic, Weights};
use crate::{HORIZON, QUARTER, slice_of};

pub(super) struct Outgoing {
    pub(super) routes: Routes,
    /// Those of earlier plans, each with the second until which rows that have moved go to their former shards too.
    pub(super) former: Vec<(Routes, Epoch)>,
    alarms: Vec<Alarm>,
    /// The origins of this tick, and after them those of its backfills, less their times of arrival.
    pub(super) runs: IndexSet<(DatagramOrigin, bool), FixedState>,
    /// By shard and run, the place of that shard's part of the run in its alarm.
    places: Vec<Vec<Option<u32>>>,
    pub(super) attributions: Attributions,
    pub(super) random: fastrand::Rng,
    /// The sequence number from which its alarms count.
    first_sequence: u32,
}

impl Outgoing {
    pub(super) fn new(routes: Routes, seed: u64) -> Self {
        let (alarms, runs, places, attributions) = Default::default();
        Self {
            routes,
            former: Vec::new(),
            alarms,
            runs,
            places,
            attributions,
            random: fastrand::Rng::with_seed(seed),
            first_sequence: seed as u32,
        }
    }

    /// The number of an origin's run in this tick.
    #[inline]
    pub(super) fn run(&mut self, origin: DatagramOrigin, is_backfill: bool) -> u32 {
        self.runs.insert_full((origin, is_backfill)).0 as u32
    }

    #[inline]
    pub(super) fn origin(&self, run: u32) -> &DatagramOrigin {
        &self.runs[run as usize].0
    }

    pub(super) fn origins(&self) -> Arc<[DatagramOrigin]> {
        self.runs.iter().map(|(origin, _)| *origin).collect()
    }

    /// Adds a record's signs. `draw` is random, from 0 to 1.
    #[inline(always)]
    pub(super) fn add_signs<A: Address>(
        &mut self,
        record: &Record<A>,
        traffic: Traffic,
        route: Route,
        draw: f32,
    ) {
        let Some(kind) = self.routes.kind(route).filter(|_| !record.tag.is_doubted()) else { return };
        let weights = kind.weighing.weigh(route.chances, record.tag.class(), traffic.amounts, draw);
        let is_instant = (record.length == 0) & (i32::from(record.lag) <= HORIZON);
        match self
            .alarms
            .get_mut(usize::from(kind.home))
            .filter(|_| is_instant & kind.is_whole() & (!kind.has_moved | self.former.is_empty()))
        {
            Some(alarm) => record.host.sign(
                signs_of(alarm, traffic),
                traffic.last,
                weights.round(1.0, self.random.f32()),
                kind.row_length,
            ),
            None => self.spread_signs(record, traffic, route, weights),
        }
    }

    /// The same for a flow that lasts, or whose signs go to several shards.
    #[inline(never)]
    fn spread_signs<A: Address>(
        &mut self,
        record: &Record<A>,
        traffic: Traffic,
        route: Route,
        weights: Weights,
    ) {
        let (host, Some(kind)) = (record.host.into(), self.routes.kind(route)) else { return };
        let (own, former) = (self.routes.shard(kind, host, u8::MAX), &self.former[..]);
        let former = if kind.has_moved { former } else { &[] };
        weights.spread((record, traffic.last), &mut self.random, |slice, [of_host, of_subnet, of_row]| {
            let mut send = |shard, weights: [u8; 3]| {
                if weights != [0; 3] {
                    let signs = signs_of(alarm_for(&mut self.alarms, shard), traffic);
                    record.host.sign(signs, slice, weights, kind.row_length);
                }
            };
            if own == kind.home && former.is_empty() {
                return send(own, [of_host, of_subnet, of_row]);
            }
            for (length, weights) in [(u8::MAX, [of_host, of_subnet, 0]), (0, [0, 0, of_row])] {
                shards(&self.routes, former, host, &[length]).for_each(|shard| send(shard, weights));
            }
        });
    }

    /// Adds a record's signs for its customer's total, if there is one.
    #[inline]
    pub(super) fn add_customer_signs<A>(&mut self, record: &Record<A>, traffic: Traffic, route: Route) {
        let kind = self.routes.kind(route).filter(|_| !record.tag.is_doubted());
        let Some(customer) = kind.and_then(|kind| kind.customer) else { return };
        let Some(weights) = customer.weighing.weigh(traffic.amounts, self.random.f32()) else { return };
        let signs = signs_of(alarm_for(&mut self.alarms, customer.home), traffic);
        weights.spread((record, traffic.last), &mut self.random, |slice, weights| {
            Ipv4Addr::from_bits(customer.mark).sign(signs, slice, weights, OF_CUSTOMER);
        });
    }

    /// Attributes a record to the ruled target that has this number and length, unless its row is narrower.
    #[inline]
    pub(super) fn attribute<A>(
        &mut self,
        (number, length): (Number, u8),
        (record, origin): (&Record<A>, &DatagramOrigin),
        route: Route,
    ) {
        if self.routes.kind(route).is_some_and(|kind| kind.row_length <= length) {
            self.attributions.add(number, record, origin);
        }
    }

    pub(super) fn add_total(&mut self, total: Total, past: &Past<'_>) {
        let (host, lengths) = (total.target.addr(), [total.target.prefix_len()]);
        let present = shards(&self.routes, &self.former, host, &lengths);
        let past = if self.routes.has_moved(host) { past } else { &Past::NONE };
        let earlier = past.shards(host, &lengths, slices(total.lag.into(), total.length), present.as_slice());
        for shard in present.chain(earlier) {
            alarm_for(&mut self.alarms, shard).totals.push(total);
        }
    }

    pub(super) fn add_description(&mut self, description: Description) {
        if let Some(shard) = self.routes.plan.shard_for(description.target) {
            looks_of(alarm_for(&mut self.alarms, shard)).descriptions.push(description);
        }
    }

    pub(super) fn add_excerpted(&mut self, host: IpNet, since: Time) {
        if let Some(shard) = self.routes.find_shard(host.addr(), host.prefix_len()) {
            looks_of(alarm_for(&mut self.alarms, shard)).excerpted.push((host, since));
        }
    }

    /// Sums go to a cut row's home too, and to a customer's. They leave the collector only once, and a home must have them
    /// all when it comes to watch. An earlier shard sees only a part of what has come since, so its copy proves nothing.
    #[inline]
    pub(super) fn add_sum<A: Address>(&mut self, run: u32, sum: Sum<A>, route: Route, past: &Past<'_>) {
        let (host, Some(kind)) = (sum.host.into(), self.routes.kind(route)) else { return };
        let slices = slices(i64::from(sum.age) + i64::from(sum.lag), sum.length);
        let customers_home = kind.customer.map(|it| it.home).filter(|home| *home != kind.home);
        let (former, past) = if kind.has_moved { (&self.former[..], past) } else { (&[][..], &Past::NONE) };
        if kind.is_whole() && customers_home.is_none() && former.is_empty() && !past.holds(slices.start) {
            return self.push_sum(kind.home, run, sum);
        }
        let mut present: SmallVec<[_; 4]> = shards(&self.routes, former, host, &[u8::MAX, 0]).collect();
        present.extend(customers_home.filter(|home| !present.contains(home)));
        for shard in past.shards(host, &[u8::MAX, 0], slices, present.as_slice()) {
            self.push_sum(shard, run, Sum { tag: sum.tag.doubted(), ..sum });
        }
        present.into_iter().for_each(|shard| self.push_sum(shard, run, sum));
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
            let (
                DatagramOrigin { source, rate, sieve, delay, slack, caution, thin, is_inherited, .. },
                is_backfill,
            ) = self.runs[run as usize];
            runs.push(Run {
                source,
                rate,
                sieve,
                delay,
                slack,
                caution,
                thin,
                is_backfill,
                heir: is_inherited.then_some(self.first_sequence),
                sums: Default::default(),
            });
            runs.len() as u32 - 1
        });
        A::sums(&mut runs[place as usize].sums).push(sum);
    }

    /// One for each shard, in order.
    pub(super) fn take_alarms(&mut self, read_at: Time) -> Vec<Alarm> {
        self.runs.clear();
        self.places.iter_mut().for_each(Vec::clear);
        alarm_for(&mut self.alarms, self.routes.plan.shards.saturating_sub(1));
        let present = (slice_of(read_at) / QUARTER) as u16;
        let next = |alarm: &Alarm| {
            let [signs, spare_signs] = [&alarm.signs, &alarm.spare_signs]
                .map(|signs| Box::new((signs.0.successor(present), signs.1.successor(present))));
            Alarm { signs, spare_signs, ..Alarm::default() }
        };
        let next = self.alarms.iter().take(self.routes.plan.shards.into()).map(next).collect();
        std::mem::replace(&mut self.alarms, next)
    }
}

/// The shards that judge the prefixes of these lengths around a host, now or under the former routes. Each comes once.
#[inline(never)]
fn shards(
    routes: &Routes,
    former: &[(Routes, Epoch)],
    host: IpAddr,
    lengths: &[u8],
) -> smallvec::IntoIter<[ShardId; 4]> {
    let mut shards = SmallVec::new();
    for routes in std::iter::once(routes).chain(former.iter().map(|(routes, _)| routes)) {
        for shard in lengths.iter().filter_map(|length| routes.find_shard(host, *length)) {
            shards.extend((!shards.contains(&shard)).then_some(shard));
        }
    }
    shards.into_iter()
}

#[inline]
fn alarm_for(alarms: &mut Vec<Alarm>, shard: ShardId) -> &mut Alarm {
    if alarms.len() <= shard.into() {
        alarms.resize_with(usize::from(shard) + 1, Alarm::default);
    }
    &mut alarms[usize::from(shard)]
}

pub(super) fn looks_of(alarm: &mut Alarm) -> &mut Looks {
    Arc::make_mut(alarm.looks.get_or_insert_default())
}

#[inline(always)]
fn signs_of(alarm: &mut Alarm, traffic: Traffic) -> &mut (Signs<4>, Signs<16>) {
    if traffic.is_spare { &mut alarm.spare_signs } else { &mut alarm.signs }
}
