//! What one router samples at random: the background, the floods, and the victims' own traffic.
//!
//! Time is cut into slots, and a slot's records are a pure function of the seed, the router and the slot.
//! A router therefore costs the same however many floods there are, and the truth can replay any slot.

use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::Time;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Poisson};

use crate::World;
use crate::candidates::Candidates;
use crate::sample::{Sample, SampleOrigin};
use crate::scenario::Format;

/// A record this near a window's edge may count next door.
pub(crate) const EDGE_MS: i64 = 50;

/// The length of a slot. It divides a second.
pub(crate) const SLOT_MS: i64 = 4;

/// What a router may sample in one second of the scenario.
struct PlannedSecond {
    number: i64,
    sampling: u32,
    candidates: Arc<Candidates>,
    /// How many samples the candidates have in a slot together. `None` if there are none.
    count: Option<Poisson<f64>>,
}

impl PlannedSecond {
    fn of(world: &World, router: u32, number: i64) -> Self {
        let candidates = world.candidates.get(world.floods(), (router, world.routers.len()), number);
        let sampling = world.routers[router as usize].sampling_in(number);
        let samples_a_pps = SLOT_MS as f64 / 1000.0 / f64::from(sampling);
        Self { number, sampling, count: Poisson::new(candidates.pps * samples_a_pps).ok(), candidates }
    }
}

pub(crate) struct Sampler {
    router: u32,
    start: Time,
    second: Option<PlannedSecond>,
    hosts: Vec<IpAddr>,
}

impl Sampler {
    pub(crate) fn new(router: u32, start: Time) -> Self {
        Self { router, start, second: None, hosts: Vec::new() }
    }

    pub(crate) fn time_of(&self, slot: u32) -> Time {
        self.start.plus_ms(i64::from(slot) * SLOT_MS)
    }

    /// Calls `each` with a slot's records, in a random order of their origins.
    #[inline]
    pub(crate) fn play(&mut self, world: &World, slot: u32, mut each: impl FnMut(&Sample)) {
        let (profile, spec) = (&world.routers[self.router as usize], &world.scenario().routers);
        let (now, elapsed_ms) = (self.time_of(slot), i64::from(slot) * SLOT_MS);
        let dice = profile.dice.fork(4).fork(slot.into());
        let (background, background_end) = self.background(world, slot);
        // Most draws of an address miss the cache. Made in a loop of their own, they wait for memory together.
        let host_dice = dice.fork(0);
        self.hosts.clear();
        self.hosts.extend((0..background).map(|n| world.draw_host(profile, host_dice.bits(n))));

        self.second.take_if(|second| second.number != elapsed_ms / 1000);
        let second =
            self.second.get_or_insert_with(|| PlannedSecond::of(world, self.router, elapsed_ms / 1000));
        let mut rng = SmallRng::seed_from_u64(dice.bits(0));
        let all = background + second.count.map_or(0, |count| count.sample(&mut rng) as u64);
        let sampling = second.sampling;
        let has_flows = profile.format != Format::Sflow;
        let long_below =
            if has_flows && profile.flow_ms > 0 { (profile.long_share * 65536.0) as u32 } else { 0 };
        let extra_packets = if has_flows { spec.packets_most - 1 } else { 0 };
        for left in (1..=all).rev() {
            let (choice, noise, shape) =
                (dice.bits(3 * left), dice.bits(3 * left + 1), dice.bits(3 * left + 2));
            let is_long = u32::from(shape as u16) < long_below;
            let length_ms = if is_long { 1 + scaled((shape >> 16) as u16, profile.flow_ms) } else { 0 };
            let is_background = ((choice >> 32) * left) >> 32 < self.hosts.len() as u64;
            let (origin, packet, packets, end) = if let Some(host) = self.hosts.pop_if(|_| is_background) {
                let has_several = extra_packets > 0 && (shape >> 32) & 3 == 0;
                let packets = if has_several { 2 + scaled((shape >> 48) as u16, extra_packets) } else { 1 };
                (SampleOrigin::Background, world.ordinary.draw(host, noise), packets, background_end)
            } else {
                match second.candidates.pick(choice as u32) {
                    origin @ SampleOrigin::Flood(number) => {
                        let flood = &world.floods()[number as usize];
                        // A flow that began before the flood has only its later part, which may hold no sample.
                        let age_ms = elapsed_ms - flood.start_ms;
                        let sample_age_ms = i64::from(scaled((shape >> 48) as u16, length_ms));
                        if (sample_age_ms..flood.duration_ms).contains(&age_ms) {
                            let packet = flood.sampled_packet(age_ms, noise);
                            let start = now.plus_ms(-age_ms.min(length_ms.into()));
                            each(&Sample {
                                origin,
                                packet,
                                packets: flood.packets,
                                sampling,
                                start,
                                end: now,
                            });
                        }
                        continue;
                    }
                    origin @ SampleOrigin::Victim(number) => {
                        (origin, world.floods()[number as usize].own_packet(noise), 1, now)
                    }
                    SampleOrigin::Background => unreachable!("the background is no candidate"),
                }
            };
            each(&Sample {
                origin,
                packet,
                packets,
                sampling,
                start: end.plus_ms(-i64::from(length_ms)),
                end,
            });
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
