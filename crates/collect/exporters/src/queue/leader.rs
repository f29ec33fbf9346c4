//! Tells a flood that has ended from an agent that has stalled.
//!
//! Both begin with a silence. But a queue keeps its order, so after a stall the traffic from before it comes first. If one host or
//! subnet had most of the samples, and has none after the silence, its traffic had ended. Only the rest can have been due.
//!
//! A stall that begins just as that traffic ends sends the same bytes, so this holds only for an agent that is known to go idle.

use std::net::IpAddr;

use floodwall_flow::Record;
use xxhash_rust::xxh3::xxh3_64;

use super::MISSED;
use crate::span::Ms;

/// So many samples say who leads.
const KEPT: usize = 64;
/// A leader has gone if chance would leave it out so long less often than this.
const CHANCE: f32 = 1e-4;

/// A destination, and its subnet.
type Keys = [u64; 2];

#[inline]
fn keys_of(dst: IpAddr) -> Keys {
    match dst {
        IpAddr::V4(dst) => [dst.to_bits(), dst.to_bits() >> 8].map(u64::from),
        IpAddr::V6(dst) => [(dst.to_bits() >> 64 ^ dst.to_bits()) as u64, (dst.to_bits() >> 80) as u64],
    }
}

/// The destinations of some of an agent's last samples.
pub(super) struct Recent {
    keys: Box<[Keys; KEPT]>,
    seen: usize,
    /// How many samples pass before the next is kept.
    skip: usize,
}

impl Default for Recent {
    fn default() -> Self {
        Self { keys: Box::new([[0; 2]; KEPT]), seen: 0, skip: 0 }
    }
}

impl Recent {
    /// Keeps a random few of the `last` so many samples. An agent may sort those of one turn.
    #[inline]
    pub(super) fn observe(&mut self, records: &[Record], last: f32) {
        while let Some(record) = records.get(self.skip) {
            self.keys[self.seen % KEPT] = keys_of(record.dst);
            self.seen += 1;
            self.skip += 1 + xxh3_64(&self.seen.to_le_bytes()) as usize % (2 * last as usize / KEPT).max(1);
        }
        self.skip -= records.len();
    }

    /// The host and the subnet that have had most of them, where there is one. The agent has this `pace`.
    pub(super) fn leaders(&self, pace: f32) -> Vec<Leader> {
        let of = self.seen.min(KEPT);
        let leader = |level: usize| {
            let mut keys = Vec::from_iter(self.keys[..of].iter().map(|keys| keys[level]));
            keys.sort_unstable();
            let key = *keys.get(of / 2)?;
            let rest = keys.iter().filter(|other| **other != key).count() as f32;
            let of = of as f32;
            (2.0 * rest < of).then_some(Leader { level, key, rest, of, pace, chance: 1.0, longest_pause: 0 })
        };
        (0..2).filter_map(leader).collect()
    }
}

/// A host or subnet that has had no sample since a silence began.
pub(super) struct Leader {
    level: usize,
    key: u64,
    /// The others' samples before that, out of so many.
    rest: f32,
    of: f32,
    pace: f32,
    /// How likely it is that it would have none of those since.
    chance: f32,
    longest_pause: Ms,
}

impl Leader {
    /// Takes a datagram and the pause before it. Returns whether it has still had no sample.
    pub(super) fn stays_away(&mut self, records: &[Record], pause: Ms) -> bool {
        self.longest_pause = self.longest_pause.max(pause);
        self.chance *= ((self.rest + 1.0) / (self.of + 1.0)).powi(records.len() as i32);
        records.iter().all(|record| keys_of(record.dst)[self.level] != self.key)
    }

    /// The agent's pace without the leader, if that has gone and so thin a stream can have paused as it did.
    pub(super) fn remaining_pace(&self) -> Option<f32> {
        let surprise = (self.rest + 1.0) * (self.pace * self.longest_pause as f32 / self.of).ln_1p();
        (self.chance < CHANCE && surprise <= MISSED).then_some(self.pace * self.rest.max(0.5) / self.of)
    }
}
