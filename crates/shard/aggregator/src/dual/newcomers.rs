//! A new feed may be a copy of an older one whose path is slower.
//!
//! The two then have no record in common until the older one's headers reach the time at which the new one began. Until
//! then they look just like two routers whose clocks differ by as much. So the new feed is not added to any that is a few
//! seconds behind it, until that one has caught up.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use floodwall_alarm::Feed;
use floodwall_model::Instant;

use super::receivers::{PRESENCE, Receiver};

/// Over a shorter lag, a sum is found out before it can cross a limit. A longer one is taken for another clock.
const LAGS_MS: RangeInclusive<i32> = 250..=5_000;
/// A header with whole seconds shows its lead bit by bit. The elders are chosen again when it has grown by this much.
const GROWTH_MS: i32 = 50;

pub(super) struct Newcomer {
    since: Instant,
    /// Its [`Receiver::lead`] when the elders were chosen.
    lead: Option<u32>,
    pub(super) elders: Vec<Feed>,
    longest_lag: Duration,
}

impl Newcomer {
    pub(super) fn new(since: Instant) -> Self {
        Self { since, lead: None, elders: Vec::new(), longest_lag: Duration::ZERO }
    }

    /// When all of its elders should have brought what it began with.
    pub(super) fn overtaken_at(&self) -> Instant {
        self.since + self.longest_lag
    }

    /// Returns whether it has other elders than before.
    pub(super) fn observe(&mut self, lead: u32, all: &BTreeMap<Feed, Receiver>, now: Instant) -> bool {
        let ahead_of = |other: u32| lead.wrapping_sub(other).cast_signed();
        if self.lead.is_some_and(|before| ahead_of(before) < GROWTH_MS) {
            return false;
        }
        let older = all.iter().filter(|(_, it)| !it.is_new && now - it.heard_at < PRESENCE);
        let lags = older.filter_map(|(feed, it)| Some((*feed, ahead_of(it.lead?))));
        let (elders, lags): (Vec<_>, Vec<_>) = lags.filter(|(_, lag)| LAGS_MS.contains(lag)).unzip();
        self.lead = Some(lead);
        self.longest_lag = Duration::from_millis(lags.into_iter().max().unwrap_or(0) as u64);
        std::mem::replace(&mut self.elders, elders) != self.elders
    }
}
