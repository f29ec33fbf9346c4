//! What one router samples at random: the background, the floods, and the victims' own traffic.
//!
//! Time is cut into slots, and a slot's records are a pure function of the seed, the router and the slot.
//! A router therefore costs the same however many floods there are, and the truth can replay any slot.

use std::net::IpAddr;

use floodwall_model::Time;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Poisson};

use crate::World;
use crate::packet::Packet;
use crate::scenario::Format;
use crate::truth::EDGE_MS;

/// The length of a slot. It divides a second.
pub(crate) const SLOT_MS: i64 = 4;

/// Whose traffic a record is. Floods are numbered by their position in the world.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    Background,
    Flood(u32),
    /// The ordinary traffic of this flood's target.
    Victim(u32),
}

/// A flow record, or an sFlow sample, in true time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sample {
    pub(crate) origin: Origin,
    pub(crate) packet: Packet,
    /// The sampled packets that it holds.
    pub(crate) packets: u32,
    pub(crate) start: Time,
    pub(crate) end: Time,
}

/// The floods and victims that a router may sample in one second.
#[derive(Default)]
struct Candidates {
    origins: Vec<Origin>,
    /// The running sum of their mean samples a slot.
    sums: Vec<f64>,
    /// How many samples they have in a slot together. `None` if there are no candidates.
    count: Option<Poisson<f64>>,
}

impl Candidates {
    fn of(world: &World, router: u32, second: i64) -> Self {
        let (mut origins, mut sums, mut sum) = (Vec::new(), Vec::new(), 0.0);
        let samples_a_pps = SLOT_MS as f64 / 1000.0 / f64::from(world.routers[router as usize].sampling);
        for (flood, number) in world.floods().iter().zip(0..) {
            if flood.routers.len() < world.routers.len() && flood.routers.binary_search(&router).is_err() {
                continue;
            }
            let is_due = flood.is_sampled_at_random()
                && flood.start_ms < (second + 1) * 1000
                && second * 1000 < flood.start_ms + flood.duration_ms;
            let times_limit = if is_due { flood.times_limit } else { 0.0 };
            for (origin, times) in [(Origin::Flood(number), times_limit), (Origin::Victim(number), flood.own)]
            {
                if times > 0.0 {
                    sum += times * flood.limit_pps as f64 / flood.routers.len() as f64 * samples_a_pps;
                    origins.push(origin);
                    sums.push(sum);
                }
            }
        }
        Self { origins, sums, count: Poisson::new(sum).ok() }
    }

    /// The origin that 32 random bits select, each in proportion to its rate.
    #[inline]
    fn pick(&self, bits: u32) -> Origin {
        let point = f64::from(bits) / 2f64.powi(32) * self.sums[self.sums.len() - 1];
        self.origins[self.sums.partition_point(|sum| *sum <= point)]
    }
}

pub(crate) struct Sampler {
    router: u32,
    start: Time,
    /// The second of the scenario that `candidates` is for.
    second: Option<i64>,
    candidates: Candidates,
    hosts: Vec<IpAddr>,
}

impl Sampler {
    pub(crate) fn new(router: u32, start: Time) -> Self {
        Self { router, start, second: None, candidates: Candidates::default(), hosts: Vec::new() }
    }

    pub(crate) fn time_of(&self, slot: u32) -> Time {
        self.start.plus_ms(i64::from(slot) * SLOT_MS)
    }

    /// Calls `each` with a slot's records, in a random order of their origins.
    #[inline]
    pub(crate) fn play(&mut self, world: &World, slot: u32, mut each: impl FnMut(&Sample)) {
        let (profile, spec) = (&world.routers[self.router as usize], &world.scenario().routers);
        let (now, elapsed_ms) = (self.time_of(slot), i64::from(slot) * SLOT_MS);
        if self.second.replace(elapsed_ms / 1000) != Some(elapsed_ms / 1000) {
            self.candidates = Candidates::of(world, self.router, elapsed_ms / 1000);
        }
        let dice = profile.dice.fork(4).fork(slot.into());
        let (background, background_end) = self.background(world, slot);
        // Most draws of an address miss the cache. Made in a loop of their own, they wait for memory together.
        let host_dice = dice.fork(0);
        self.hosts.clear();
        self.hosts.extend((0..background).map(|n| world.draw_host(profile, host_dice.bits(n))));

        let mut rng = SmallRng::seed_from_u64(dice.bits(0));
        let all = background + self.candidates.count.map_or(0, |count| count.sample(&mut rng) as u64);
        let has_flows = profile.format != Format::Sflow;
        let long_below = if has_flows && spec.flow_ms > 0 { (spec.long_share * 65536.0) as u32 } else { 0 };
        let extra_packets = if has_flows { spec.packets_most - 1 } else { 0 };
        for left in (1..=all).rev() {
            let [choice, noise, shape] = [0, 1, 2].map(|n| dice.bits(3 * left + n));
            let is_long = u32::from(shape as u16) < long_below;
            let length_ms = if is_long { 1 + scaled((shape >> 16) as u16, spec.flow_ms) } else { 0 };
            let is_background = ((choice >> 32) * left) >> 32 < self.hosts.len() as u64;
            let (origin, packet, packets, end) = if let Some(host) = self.hosts.pop_if(|_| is_background) {
                let has_several = extra_packets > 0 && (shape >> 32) & 3 == 0;
                let packets = if has_several { 2 + scaled((shape >> 48) as u16, extra_packets) } else { 1 };
                (Origin::Background, Packet::ordinary(host, noise), packets, background_end)
            } else {
                match self.candidates.pick(choice as u32) {
                    origin @ Origin::Flood(number) => {
                        let flood = &world.floods()[number as usize];
                        // A flow that began before the flood has only its later part, which may hold no sample.
                        let age_ms = elapsed_ms - flood.start_ms;
                        let sample_age_ms = i64::from(scaled((shape >> 48) as u16, length_ms));
                        if (sample_age_ms..flood.duration_ms).contains(&age_ms) {
                            let packet = flood.sampled_packet(age_ms, noise);
                            let start = now.plus_ms(-age_ms.min(length_ms.into()));
                            each(&Sample { origin, packet, packets: 1, start, end: now });
                        }
                        continue;
                    }
                    origin @ Origin::Victim(number) => {
                        (origin, world.floods()[number as usize].ordinary_packet(noise), 1, now)
                    }
                    Origin::Background => unreachable!("the background is no candidate"),
                }
            };
            each(&Sample { origin, packet, packets, start: end.plus_ms(-i64::from(length_ms)), end });
        }
    }

    /// How many background records a slot has, and when they end.
    ///
    /// Near an audited window's edge, flows end just before the edge, and packet samples wait until after it.
    fn background(&self, world: &World, slot: u32) -> (u64, Time) {
        let (now, slot) = (self.time_of(slot), u64::from(slot));
        let count = world.background_by(slot + 1) - world.background_by(slot);
        let edge = audited_edge_near(world, now);
        let held_back = now.plus_ms(-2 * EDGE_MS);
        match world.routers[self.router as usize].format {
            Format::Sflow if edge.is_some() => (0, now),
            Format::Sflow if held_back >= self.start && audited_edge_near(world, held_back).is_some() => {
                (2 * count, now)
            }
            _ => (count, edge.map_or(now, |edge| edge.plus_ms(-EDGE_MS - 1))),
        }
    }
}

/// Uniform in `0..bound`, from 16 random bits.
#[inline]
fn scaled(bits: u16, bound: u32) -> u32 {
    ((u64::from(bits) * u64::from(bound)) >> 16) as u32
}

/// The edge of an audited window that is so near `now` that a record could count on either side.
fn audited_edge_near(world: &World, now: Time) -> Option<Time> {
    let (before, after) = (now.plus_ms(-EDGE_MS).epoch(), now.plus_ms(EDGE_MS).epoch());
    (before != after && (world.is_audited(before) || world.is_audited(after))).then(|| Time::start_of(after))
}
