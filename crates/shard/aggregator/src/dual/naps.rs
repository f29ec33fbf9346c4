//! Lets a settled feed cost little, for as long as nothing of it turns up elsewhere.
//!
//! Nearly every clue is looked up in vain, and each look-up misses the processor's caches. But a copy has a feed's least series, or
//! if it is filtered, soon one of its least records. So only those two are looked up and remembered while a feed *naps*. It wakes if
//! either is another's too, unless that is its known twin, and then all of its clues count. The single records that it has slept
//! through are kept in a row, so that a late copy can meet them afterwards.

use std::collections::VecDeque;

use floodwall_model::Time;
use floodwall_wire::dual::{Clues, Stamp};

/// A feed naps once it has sent so many clues with no reason to be awake.
const AWAKE: u8 = 40;
/// One whose clues are further apart stays awake, since a copy could lift a target over its limit with one turn.
const LONGEST_PAUSE_MS: i64 = 200;
/// All feeds share room for so many records that they have slept through, and each has room for this many or more.
const MISSED: (usize, [usize; 2]) = (256_000, [256, 8_192]);

/// A single record's hash and time, and the low bits of when it was sent.
pub(super) type Single = (u64, Stamp, u32);

#[derive(Default)]
pub(super) struct Nap {
    dull_clues: u8,
    sent: Time,
    missed: VecDeque<Single>,
    /// Another feed has had what this one sent then, and so may come to have all that followed.
    wanted_from: Option<u32>,
}

impl Nap {
    pub(super) fn add(&mut self, clues: &Clues) {
        let pause_ms = clues.sent.to.ms_since(std::mem::replace(&mut self.sent, clues.sent.to));
        let is_dull = !clues.is_new && !clues.series.is_empty() && pause_ms <= LONGEST_PAUSE_MS;
        self.dull_clues = if is_dull { self.dull_clues.saturating_add(1) } else { 0 };
    }

    pub(super) fn is_on(&self) -> bool {
        self.dull_clues > AWAKE
    }

    pub(super) fn put_off(&mut self) {
        self.dull_clues = 0;
    }

    /// Keeps the newest, as one of so many `feeds`.
    pub(super) fn miss(&mut self, singles: impl Iterator<Item = Single>, feeds: usize) {
        let room = (MISSED.0 / feeds.max(1)).clamp(MISSED.1[0], MISSED.1[1]);
        self.missed.reserve_exact(room.saturating_sub(self.missed.len()));
        for single in singles {
            if self.missed.len() >= room {
                self.missed.pop_front();
            }
            self.missed.push_back(single);
        }
    }

    pub(super) fn want_from(&mut self, sent: u32) {
        self.wanted_from = self.wanted_from.filter(|it| is_before(*it, sent)).or(Some(sent));
    }

    /// The missed records that are wanted.
    pub(super) fn take_wanted(&mut self) -> Vec<Single> {
        let Some(from) = self.wanted_from.take() else { return Vec::new() };
        let wanted = self.missed.iter().rev().take_while(|(.., sent)| !is_before(*sent, from)).count();
        self.missed.drain(self.missed.len() - wanted..).collect()
    }
}

fn is_before(sent: u32, other: u32) -> bool {
    sent.wrapping_sub(other).cast_signed() < 0
}
