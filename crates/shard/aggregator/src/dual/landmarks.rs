//! Remembers a few series of every feed for long, so that a copy is found though it is far behind.
//!
//! A *landmark* is the least series that a feed has sent in a period. A copy reports it too, since it is also among the least
//! of its tick. They are kept by time, so neither how far back they reach nor how soon a copy meets one depends on how many
//! feeds there are, or on how busy.

use std::collections::VecDeque;
use std::iter::successors;
use std::net::IpAddr;

use floodwall_alarm::Feed;
use floodwall_model::Instant;
use floodwall_wire::dual::{Clues, Stamp};
use foldhash::HashMap;

use super::links::{HOLDERS, Holder};

/// The newest so many stay beyond their reach, for up to so many seconds.
const SPARE: (usize, u32) = (110_000, 86_400);

#[derive(Clone, Copy)]
struct Landmark {
    hash: u64,
    feed: Feed,
    stamp: Stamp,
    /// See [`Holder::sent`].
    sent: u32,
    /// The second in which it came.
    second: u32,
    /// How many places before it the last one with its key is, or zero if there is none.
    back: u32,
}

/// A feed's newest period.
struct Open {
    exporter: IpAddr,
    period: i64,
    least: Landmark,
}

/// One for each feed in every `PERIOD_MS`, from at least the last `REACH_S` seconds.
#[derive(Default)]
pub(super) struct Landmarks<const PERIOD_MS: i64, const REACH_S: u32> {
    open: HashMap<Feed, Open>,
    /// In the order of their coming. They are numbered from `forgotten` on, which wraps.
    kept: VecDeque<Landmark>,
    forgotten: u32,
    /// The number of the newest with each key.
    newest: HashMap<u32, u32>,
}

fn key(hash: u64) -> u32 {
    (hash ^ hash >> 32) as u32
}

impl<const PERIOD_MS: i64, const REACH_S: u32> Landmarks<PERIOD_MS, REACH_S> {
    pub(super) fn add(&mut self, feed: Feed, clues: &Clues, now: Instant) {
        let second = (now.0 / 1_000_000) as u32;
        self.forget_old(second);
        let Some(&(hash, stamp)) = clues.series.iter().min_by_key(|(hash, _)| *hash) else { return };
        let least = Landmark { hash, feed, stamp, sent: clues.sent.to.0 as u32, second, back: 0 };
        let period = clues.sent.to.0.div_euclid(PERIOD_MS);
        if self.open.get(&feed).is_none_or(|open| open.period != period || hash < open.least.hash)
            && let Some(last) = self.open.insert(feed, Open { exporter: clues.exporter, period, least })
            && last.period != period
        {
            self.keep(last.least);
        }
    }

    fn keep(&mut self, landmark: Landmark) {
        let number = self.forgotten.wrapping_add(self.kept.len() as u32);
        let back = self.newest.insert(key(landmark.hash), number).map_or(0, |last| number.wrapping_sub(last));
        if self.kept.len() == self.kept.capacity() {
            self.kept.reserve_exact(self.kept.len() / 4 + 16);
        }
        self.kept.push_back(Landmark { back, ..landmark });
    }

    fn forget_old(&mut self, second: u32) {
        loop {
            let reach = if self.kept.len() > SPARE.0 { REACH_S } else { SPARE.1 };
            let Some(oldest) = self.kept.pop_front_if(|it| second.saturating_sub(it.second) > reach) else {
                return;
            };
            if self.newest.get(&key(oldest.hash)) == Some(&self.forgotten) {
                self.newest.remove(&key(oldest.hash));
            }
            self.forgotten = self.forgotten.wrapping_add(1);
        }
    }

    /// The last feeds that had a series as a landmark.
    pub(super) fn holders(&self, hash: u64) -> impl Iterator<Item = Holder> {
        let newest = self.newest.get(&key(hash)).map(|number| number.wrapping_sub(self.forgotten) as usize);
        let before =
            |place: &usize| place.checked_sub(self.kept[*place].back as usize).filter(|it| it < place);
        let alike = successors(newest, before).take(HOLDERS.into()).map(|place| self.kept[place]);
        alike.filter(move |it| it.hash == hash).filter_map(|Landmark { feed, stamp, sent, .. }| {
            Some(Holder { feed, exporter: self.open.get(&feed)?.exporter, stamp: Some(stamp), sent })
        })
    }

    pub(super) fn retain(&mut self, keep: impl Fn(Feed) -> bool) {
        self.open.retain(|feed, _| keep(*feed));
    }
}
