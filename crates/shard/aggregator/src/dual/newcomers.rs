//! A new feed may be a copy of an older one whose path is slower.
//!
//! The two then have no record in common until the older one's headers reach the time at which the new one began. Until
//! then they look just like two routers whose clocks differ by as much. So the new feed is not added to any that is a few
//! seconds behind it, until that one has caught up.
//!
//! An older feed that instead ends where the new one's sequence numbers begin is its *predecessor*: the same export, before
//! it moved off a slower path. Its last seconds lie on the new feed's first, so the two are never added.

use std::ops::RangeInclusive;
use std::time::Duration;

use floodwall_alarm::Feed;
use floodwall_model::Instant;

use super::choice::VETTING;
use super::maps::Families;
use super::receiver::{PRESENCE, Receiver};

/// Over a shorter lag, a sum is found out before it can cross a limit. A longer one is taken for another clock.
const LAGS_MS: RangeInclusive<i32> = 250..=5_000;
/// A header with whole seconds shows its lead bit by bit. The elders are chosen again when it has grown by this much.
const GROWTH_MS: i32 = 50;
/// A predecessor is kept until its last records are too old to start a block.
const SUCCESSION: Duration = Duration::from_secs(12);
/// The most numbers that a datagram of ordinary size uses.
const LONGEST_DATAGRAM: i64 = 64;

/// A sequence number, and the header's clock at about that time. Both wrap.
#[derive(Clone, Copy)]
pub(super) struct Mark {
    pub(super) number: u32,
    pub(super) clock_ms: u32,
}

impl Mark {
    /// The numbers and the milliseconds since an earlier one.
    fn since(self, other: Self) -> (i64, i64) {
        let ahead = |one: u32, other: u32| i64::from(one.wrapping_sub(other).cast_signed());
        (ahead(self.number, other.number), ahead(self.clock_ms, other.clock_ms))
    }
}

/// Whether a feed's first number follows another's last, with no more between them than twice that one's pace gives.
fn carries_on(new: &Receiver, old: &Receiver) -> bool {
    new.marks.zip(old.marks).is_some_and(|([begin, _], [first, last])| {
        let ((gap, pause_ms), (used, during_ms)) = (begin.since(last), last.since(first));
        let room = used.max(0).saturating_mul(2 * (pause_ms.max(0) + 500)) / during_ms.max(1000);
        (1..=LONGEST_DATAGRAM + room).contains(&gap)
    })
}

pub(super) struct Newcomer {
    since: Instant,
    /// Its [`Receiver::lead`] when the elders were chosen.
    lead: Option<u32>,
    pub(super) elders: Vec<Feed>,
    longest_lag: Duration,
    /// Its elders have had their time, and those that are left are predecessors.
    pub(super) is_vetted: bool,
}

impl Newcomer {
    pub(super) fn new(since: Instant) -> Self {
        Self { since, lead: None, elders: Vec::new(), longest_lag: Duration::ZERO, is_vetted: false }
    }

    /// Returns whether it is still held against anything.
    pub(super) fn handle_time(&mut self, feed: Feed, all: &Families<Receiver>, now: Instant) -> bool {
        let vetted_at = self.since + self.longest_lag + VETTING;
        if now < vetted_at {
            return true;
        }
        self.is_vetted = true;
        self.elders.retain(|elder| {
            all.get(feed).zip(all.get(*elder)).is_some_and(|(new, old)| carries_on(new, old))
        });
        !self.elders.is_empty() && now < vetted_at + SUCCESSION
    }

    /// Returns whether it has other elders than before.
    pub(super) fn observe(&mut self, feed: Feed, lead: u32, all: &Families<Receiver>, now: Instant) -> bool {
        let ahead_of = |other: u32| lead.wrapping_sub(other).cast_signed();
        if self.is_vetted || self.lead.is_some_and(|before| ahead_of(before) < GROWTH_MS) {
            return false;
        }
        let older = all.iter().filter(|(_, it)| !it.is_new && now - it.heard_at < PRESENCE);
        // Two declared exports are one router's, and then nothing is left to learn, or two routers'.
        let older = older.filter(|(other, _)| !(feed.is_declared() && other.is_declared()));
        let lags = older.filter_map(|(feed, it)| Some((feed, ahead_of(it.lead?))));
        let (elders, lags): (Vec<_>, Vec<_>) = lags.filter(|(_, lag)| LAGS_MS.contains(lag)).unzip();
        self.lead = Some(lead);
        self.longest_lag = Duration::from_millis(lags.into_iter().max().unwrap_or(0) as u64);
        std::mem::replace(&mut self.elders, elders) != self.elders
    }
}
