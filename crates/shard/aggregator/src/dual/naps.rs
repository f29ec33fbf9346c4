//! Lets a settled feed cost little, for as long as nothing of it turns up elsewhere.
//!
//! Nearly every clue is looked up in vain, and each look-up misses the processor's caches. But a copy has a feed's least series, or
//! if it is filtered, soon one of its least records. So only those two are looked up and remembered while a feed *naps*. It wakes if
//! either is another's too, unless that is its known twin, and then all of its clues count. The single records that it has slept
//! through go into one log for all feeds, so that a late copy can meet them afterwards.

use std::collections::VecDeque;

use floodwall_model::Time;
use floodwall_wire::dual::{Clues, Stamp};

/// A feed naps once it has sent so many clues with no reason to be awake.
const AWAKE: u8 = 40;
/// One whose clues are further apart stays awake, since a copy could lift a target over its limit with one turn.
const LONGEST_PAUSE_MS: i64 = 200;
/// The log has room for so many records, or for this many of each feed.
const MISSED: (usize, usize) = (256_000, 256);

/// A single record's hash and time, and the low bits of when it was sent.
pub(super) type Single = (u64, Stamp, u32);

#[derive(Default)]
pub(super) struct Nap {
    dull_clues: u8,
    sent: Time,
    /// The number of its newest record in the log, or zero.
    last_missed: u64,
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

    pub(super) fn want_from(&mut self, sent: u32) {
        self.wanted_from = self.wanted_from.filter(|it| is_before(*it, sent)).or(Some(sent));
    }
}

/// The records that feeds have slept through, in the order of their coming, so that adding one misses no cache.
#[derive(Default)]
pub(super) struct Missed {
    /// Each with how many places before it its feed's last is, or zero.
    log: VecDeque<(u64, Stamp, u32, u32)>,
    /// They are numbered from one.
    newest: u64,
}

impl Missed {
    /// Takes those of one of so many `feeds`.
    pub(super) fn add(&mut self, nap: &mut Nap, singles: impl Iterator<Item = Single>, feeds: usize) {
        let room = MISSED.0.max(MISSED.1 * feeds);
        for (hash, stamp, sent) in singles {
            if self.log.len() >= room {
                self.log.pop_front();
            } else if self.log.len() == self.log.capacity() {
                self.log.reserve_exact(self.log.len().max(MISSED.1).min(room + room / 8 - self.log.len()));
            }
            self.newest += 1;
            let last = std::mem::replace(&mut nap.last_missed, self.newest);
            self.log.push_back((hash, stamp, sent, (self.newest - last).try_into().unwrap_or(0)));
        }
    }

    /// Those of a feed that are wanted, the oldest first. Each is given once.
    pub(super) fn take_wanted(&self, nap: &mut Nap) -> Vec<Single> {
        let (Some(from), mut wanted) = (nap.wanted_from.take(), Vec::new()) else { return Vec::new() };
        while let Some(place) = (self.log.len() as u64).checked_sub(self.newest - nap.last_missed + 1)
            && let (hash, stamp, sent, back) = self.log[place as usize]
            && !is_before(sent, from)
        {
            wanted.push((hash, stamp, sent));
            nap.last_missed = if back == 0 { 0 } else { nap.last_missed - u64::from(back) };
        }
        wanted.reverse();
        wanted
    }
}

fn is_before(sent: u32, other: u32) -> bool {
    sent.wrapping_sub(other).cast_signed() < 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feed_gets_back_its_own_records_once_as_far_as_they_are_wanted_and_kept() {
        let (mut missed, mut naps) = (Missed::default(), [Nap::default(), Nap::default()]);
        let count = MISSED.0 as u32 / 2 + 10;
        for (sent, feed) in (0..count).flat_map(|sent| [(sent, 0), (sent, 1)]) {
            missed.add(&mut naps[feed], [(feed as u64, Stamp::Unix(0), sent)].into_iter(), 2);
        }
        let mut take = |from| {
            naps[1].want_from(from);
            Vec::from_iter(missed.take_wanted(&mut naps[1]).into_iter().map(|(feed, _, sent)| (feed, sent)))
        };
        assert_eq!(take(count - 2), [(1, count - 2), (1, count - 1)]);
        assert!(take(0).into_iter().eq((10..count - 2).map(|sent| (1, sent))));
        assert_eq!(take(0), []);
    }
}
