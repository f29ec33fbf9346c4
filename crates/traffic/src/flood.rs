//! One flood: when its records are due, which routers carry them, and what they hold.
//!
//! A flood's records are numbered, and routers take them in turn. Every generator follows the whole
//! schedule and keeps its own routers' part, so separate processes play one flood without talking.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::Range;
use std::sync::Arc;

use floodwall_model::Class;
use ipnet::IpNet;

use crate::packet::Packet;
use crate::random::Dice;
use crate::scenario::Pacing;

#[derive(Clone, Debug)]
pub struct Flood {
    /// What the right rule blocks.
    pub target: IpNet,
    /// The packets a second on the wire at which it reaches the target's limit.
    pub limit_pps: u64,
    pub times_limit: f64,
    /// When it is due to start, in milliseconds from the scenario's start.
    pub start_ms: i64,
    pub duration_ms: i64,
    pub pacing: Pacing,
    pub vectors: Vec<Class>,
    /// The length of each flow record; zero for a record that is one sample.
    pub flow_ms: i64,
    /// Sampled packets a millisecond, over all its routers.
    pub(crate) samples_per_ms: f64,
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

    /// The sampled packets in each record.
    pub(crate) fn samples_per_record(&self) -> u32 {
        (self.samples_per_ms * self.flow_ms as f64 / self.routers.len() as f64).round().max(1.0) as u32
    }

    /// The router that exports a record.
    pub(crate) fn router_of(&self, record: u64) -> u32 {
        let routers = self.routers.len() as u64;
        self.routers[((record + self.dice.below(0, routers)) % routers) as usize]
    }

    #[inline]
    pub(crate) fn packet(&self, record: u64) -> Packet {
        let noise = self.dice.bits(record + 1);
        // An odd stride visits every IPv4 address of the target in turn, changing subnet at each step.
        let offset = match self.target {
            IpNet::V4(_) => u128::from(record) * 0x9e37_79b1,
            IpNet::V6(_) => u128::from(noise) * 0x9e37_79b9_7f4a_7c15,
        };
        let records = self.samples_per_ms * self.duration_ms as f64 / f64::from(self.samples_per_record());
        let vector = (record as f64 / records * self.vectors.len() as f64) as usize;
        Packet::attack(
            address_in(self.target, offset),
            self.vectors[vector.min(self.vectors.len() - 1)],
            noise,
        )
    }
}

/// How far a flood has got.
#[derive(Clone, Debug, Default)]
pub(crate) struct Progress {
    next_record: u64,
    /// When a randomly paced flood's next record is due, in milliseconds from its start.
    next_due_ms: f64,
}

impl Progress {
    /// The records, not yet returned, that are due by `elapsed_ms` after the flood's start.
    pub(crate) fn advance(&mut self, flood: &Flood, elapsed_ms: i64) -> Range<u64> {
        let first = self.next_record;
        let elapsed_ms = elapsed_ms.min(flood.duration_ms);
        if flood.flow_ms > 0 {
            self.next_record = (elapsed_ms / flood.flow_ms) as u64 * flood.routers.len() as u64;
        } else if flood.pacing == Pacing::Even {
            let all = (flood.duration_ms as f64 * flood.samples_per_ms).round() as u64;
            self.next_record = all.min((elapsed_ms as f64 * flood.samples_per_ms) as u64 + 1);
        } else {
            let gaps = flood.dice.fork(1);
            while self.next_due_ms <= elapsed_ms as f64 {
                self.next_due_ms -= (1.0 - gaps.unit(self.next_record)).ln() / flood.samples_per_ms;
                self.next_record += 1;
            }
        }
        first..self.next_record
    }
}
