//! One flood: which routers carry it, what its packets are, and when an evenly paced one's records are due.
//!
//! An evenly paced flood's records are numbered, and routers take them in turn. Every generator follows the
//! whole schedule and keeps its own routers' part, so separate processes play one flood without talking.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::Range;
use std::sync::Arc;

use floodwall_model::{Limit, Protocol, Time};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::catalog::MIMIC;
use crate::mix::Mix;
use crate::packet::Packet;
use crate::random::Dice;
use crate::sample::{Sample, SampleOrigin};
use crate::scenario::{Pacing, Shape};
use crate::{Matches, World};

/// A randomly sampled flood is followed until it has had this many limits' worth of packets...
const FOLLOWED_LIMITS: f64 = 4.0;
/// ...and this many samples.
const FOLLOWED_SAMPLES: f64 = 2000.0;
/// Of traffic that is owed no block, only the onset matters.
const FOLLOWED_SAMPLES_IF_UNOWED: f64 = 30.0;

#[derive(Clone, Debug)]
pub struct Flood {
    /// What the right rule blocks.
    pub target: IpNet,
    pub shape: Shape,
    /// It is a storm's, and must be stopped in time though the budget is short.
    pub is_pulse: bool,
    /// It is a part of a surge, on top of the scenario's rate.
    pub on_top: bool,
    /// The packets a second on the wire at which it reaches the target's limit.
    pub limit_pps: u64,
    pub times_limit: f64,
    /// The target's ordinary traffic, as a multiple of its limit.
    pub own: f64,
    /// The samples a second that the limit stands for.
    pub worth: f64,
    /// When it is due to start, in milliseconds from the scenario's start.
    pub start_ms: i64,
    pub duration_ms: i64,
    pub pacing: Pacing,
    /// As the scenario gives them. With none, it is more of the target's own traffic.
    pub vectors: Vec<String>,
    /// It has all its vectors at once, and not in turn.
    pub is_mix: bool,
    /// How long each vector lasts, if they come in turn.
    pub turn_ms: i64,
    /// The target's own traffic, as the scenario gives it.
    pub service_name: String,
    /// What the scenario calls it.
    pub name: Option<String>,
    /// The length of each flow record; zero for a record that is one sample.
    pub flow_ms: i64,
    pub(crate) limit: Limit,
    /// The packets of each vector, or with none those of the service.
    pub(crate) mixes: Vec<Arc<Mix>>,
    pub(crate) service: Arc<Mix>,
    pub(crate) own_pps: f64,
    pub(crate) answer: Option<Matches>,
    /// Sampled packets a millisecond, over all its routers.
    pub(crate) samples_per_ms: f64,
    /// The sampled packets in each record, if it is sampled at random.
    pub(crate) packets: u32,
    pub(crate) routers: Arc<[u32]>,
    pub(crate) dice: Dice,
}

/// The address whose host part in `net` is the low bits of `offset`.
pub(crate) fn address_in(net: IpNet, offset: u128) -> IpAddr {
    match net {
        IpNet::V4(net) => (net.network() | (net.hostmask() & Ipv4Addr::from(offset as u32))).into(),
        IpNet::V6(net) => (net.network() | (net.hostmask() & Ipv6Addr::from(offset))).into(),
    }
}

impl Flood {
    /// The routers that carry it, in equal shares.
    pub fn routers(&self) -> &[u32] {
        &self.routers
    }

    pub fn is_sampled_at_random(&self) -> bool {
        self.pacing == Pacing::Random && self.flow_ms == 0
    }

    /// Whether it is steady traffic that floodwall promises not to block, while its routers are steady.
    pub fn is_innocent(&self) -> bool {
        let load = self.times_limit + self.own;
        let is_smooth = !self.is_sampled_at_random() && self.own == 0.0;
        load <= 0.75 || (is_smooth && load < 0.9) || (self.worth >= 150.0 && load <= 0.9)
    }

    /// Whether any of its packets have this protocol.
    pub fn carries(&self, protocol: Protocol) -> bool {
        self.mixes.iter().any(|mix| mix.has(protocol))
    }

    /// Whether it ever looks just like the target's own traffic.
    pub fn imitates(&self) -> bool {
        self.vectors.is_empty() || self.vectors.iter().any(|name| name == MIMIC)
    }

    /// The vectors that it has at an age, in equal shares.
    #[inline]
    pub(crate) fn playing(&self, age_ms: i64) -> &[Arc<Mix>] {
        if self.is_mix || self.mixes.len() == 1 {
            return &self.mixes;
        }
        let turn = age_ms.min(self.duration_ms - 1).max(0) / self.turn_ms;
        std::slice::from_ref(&self.mixes[turn as usize % self.mixes.len()])
    }

    /// For how long from its start the truth keeps each of its records.
    pub fn followed_ms(&self) -> i64 {
        match (self.is_sampled_at_random(), self.is_innocent() || self.shape == Shape::Storm) {
            (false, _) => self.duration_ms + 1000,
            (true, true) => {
                (FOLLOWED_SAMPLES_IF_UNOWED.max(10.0 * f64::from(self.packets)) / self.samples_per_ms) as i64
                    + 10
            }
            (true, false) => {
                (FOLLOWED_LIMITS * 1000.0 / self.times_limit).max(FOLLOWED_SAMPLES / self.samples_per_ms)
                    as i64
                    + 10
            }
        }
    }

    /// The sampled packets in each record.
    fn samples_per_record(&self) -> u32 {
        (self.samples_per_ms * self.flow_ms as f64 / self.routers.len() as f64).round().max(1.0) as u32
    }

    /// The router that exports an evenly paced record.
    pub(crate) fn router_of(&self, record: u64) -> u32 {
        self.routers[self.place_of(record)]
    }

    /// That router's place among its own.
    fn place_of(&self, record: u64) -> usize {
        let routers = self.routers.len() as u64;
        ((record + self.dice.below(0, routers)) % routers) as usize
    }

    /// The evenly paced records that are due by `age_ms`, from the `first` on.
    pub(crate) fn due(&self, first: u64, age_ms: i64) -> Range<u64> {
        let age_ms = age_ms.min(self.duration_ms);
        if self.flow_ms > 0 {
            return first..(age_ms / self.flow_ms) as u64 * self.routers.len() as u64;
        }
        let all = (self.duration_ms as f64 * self.samples_per_ms).round() as u64;
        first..all.min((age_ms as f64 * self.samples_per_ms) as u64 + 1)
    }

    fn paced_packet(&self, record: u64) -> Packet {
        let noise = self.dice.bits(record + 1);
        // An odd stride visits every IPv4 address of the target in turn, changing subnet at each step.
        let dst = match self.target {
            IpNet::V4(_) => address_in(self.target, u128::from(record) * 0x9e37_79b1),
            IpNet::V6(_) => self.random_address(noise),
        };
        if self.flow_ms > 0 {
            let age_ms = (record / self.routers.len() as u64) as i64 * self.flow_ms;
            return self.vector(age_ms, noise).of_flow(dst, self.place_of(record));
        }
        self.vector((record as f64 / self.samples_per_ms) as i64, noise).draw(dst, noise)
    }

    #[inline]
    pub(crate) fn sampled_packet(&self, age_ms: i64, noise: u64) -> Packet {
        self.vector(age_ms, noise).draw(self.random_address(noise), noise)
    }

    #[inline]
    pub(crate) fn own_packet(&self, noise: u64) -> Packet {
        self.service.draw(self.random_address(noise), noise)
    }

    #[inline]
    fn random_address(&self, noise: u64) -> IpAddr {
        address_in(self.target, (u128::from(noise) * 0x9e37_79b9_7f4a_7c15) >> 32)
    }

    #[inline]
    fn vector(&self, age_ms: i64, noise: u64) -> &Mix {
        // The low byte decides, since no field of a packet depends on it.
        let (playing, choice) = (self.playing(age_ms), usize::from((noise as u16).swap_bytes()));
        &playing[choice * playing.len() / 65_536]
    }
}

/// Consecutive records of one evenly paced flood from one router, with the same flow times.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FloodRun {
    pub(crate) flood: u32,
    pub(crate) router: u32,
    pub(crate) first: u64,
    pub(crate) len: u32,
    pub(crate) start: Time,
    pub(crate) end: Time,
}

impl FloodRun {
    /// The number, in the flood, of its record at this position.
    pub(crate) fn number_at(&self, world: &World, position: u32) -> u64 {
        self.first + u64::from(position) * world.floods()[self.flood as usize].routers.len() as u64
    }

    pub(crate) fn samples(self, world: &World) -> impl Iterator<Item = Sample> {
        let flood = &world.floods()[self.flood as usize];
        (0..self.len).map(move |position| Sample {
            origin: SampleOrigin::Flood(self.flood),
            packet: flood.paced_packet(self.number_at(world, position)),
            packets: flood.samples_per_record(),
            sampling: world.sampling_of(self.router),
            start: self.start,
            end: self.end,
        })
    }
}
