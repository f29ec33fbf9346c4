//! Checks that each router is in the totals of exactly one collector.
//!
//! A total names no router, so a collector leaves out the feeds that most replicas have called spare, and each alarm names
//! those. It hears of a handover only afterwards, and may have been paused or cut off. So this goes by when the records were sent,
//! and not by what anybody was told.

use std::ops::Range;
use std::time::Duration;

use floodwall_alarm::{Feed, Relation};
use floodwall_model::{Epoch, Instant};
use floodwall_wire::alarm::Alarm;
use foldhash::HashMap;

use super::receiver::widen;
use super::spans::Spans;
use super::{Arbiter, Delivery, GUARD_MS};
use crate::streams::CollectorId;

/// A feed whose alarms have paused for longer may have stopped.
const HEARD: Duration = Duration::from_millis(600);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Doubled {
    None,
    Some,
    All,
}

/// The sending times of a shared feed's records, each widened by half a guard.
#[derive(Default)]
struct Sent {
    totalled: Spans,
    spared: Spans,
    /// Whether its last alarm called it spare, and when that came.
    last: (bool, Instant),
}

#[derive(Default)]
pub(crate) struct Spares {
    /// The replica is short of time, so deltas come late and unevenly, and a handover in the windows shows nothing.
    pub(crate) is_behind: bool,
    now: Instant,
    feeds: HashMap<Feed, Sent>,
    needed: Vec<(CollectorId, Range<Epoch>, bool)>,
}

impl Spares {
    pub(super) fn tidy(&mut self, remembered: i64, is_shared: impl Fn(&Feed) -> bool) {
        self.feeds.retain(|feed, sent| {
            sent.totalled.forget_before(remembered);
            sent.spared.forget_before(remembered);
            is_shared(feed)
        });
    }
}

impl Arbiter {
    /// Takes an alarm whose clues have been handled. Says how much of what its collector has taken for its totals another may
    /// have taken too.
    pub(crate) fn handle_spares(&mut self, id: CollectorId, alarm: &Alarm, now: Instant) -> Doubled {
        let (mut is_doubled, mut copies, mut spares) = (false, 0, 0);
        self.spares.now = now;
        for clues in &alarm.clues {
            let (feed, is_spare) = (Feed::new(clues.source, id), alarm.spare.contains(&clues.source));
            if !is_spare && !self.shared.contains(&feed) {
                continue;
            }
            let sent = self.spares.feeds.entry(feed).or_default();
            sent.last = (is_spare, now);
            if is_spare { &mut sent.spared } else { &mut sent.totalled }
                .insert(widen(clues.sent, GUARD_MS / 2));
            let has_totalled = |(other, relation)| match relation {
                Relation::Distinct { .. } => false,
                // Before a feed was shared, all of it was totalled.
                Relation::Rival { behind_ms } => self.spares.feeds.get(&other).is_none_or(|theirs: &Sent| {
                    theirs
                        .totalled
                        .overlaps(&widen(clues.sent.cover(clues.sent.earlier_by(behind_ms)), GUARD_MS / 2))
                }),
            };
            let is_copy = !is_spare && self.receivers.relations(feed).any(has_totalled);
            is_doubled |= is_copy || (!is_spare && self.receivers.strange_elders(feed).next().is_some());
            copies += usize::from(is_copy);
            spares += usize::from(is_spare);
        }
        match is_doubled {
            false => Doubled::None,
            true if copies + spares == alarm.clues.len() => Doubled::All,
            true => Doubled::Some,
        }
    }

    /// Whether a feed's collector should leave it out of its totals.
    pub(super) fn is_spare(&self, feed: Feed) -> bool {
        if !self.spares.is_behind {
            return self.receivers.stands_by(feed);
        }
        // Its parcels may not come at all, so what the clues have proved must do.
        let was_spare = self.spares.feeds.get(&feed).is_some_and(|own| own.last.0);
        self.has_totalled_rival(feed) && (was_spare || self.receivers.has_proved_copy_before(feed))
    }

    /// Whether a copy of a feed is in the totals of a collector that has just been heard.
    fn has_totalled_rival(&self, feed: Feed) -> bool {
        let rivals = self.receivers.relations(feed).filter(|(_, it)| matches!(it, Relation::Rival { .. }));
        let mut last = rivals.filter_map(|(rival, _)| Some(self.spares.feeds.get(&rival)?.last));
        last.any(|(is_spare, at)| !is_spare && self.spares.now - at < HEARD)
    }

    /// A parcel may have records that no other copy has.
    pub(super) fn handle_needed(&mut self, delivery: &Delivery) {
        let (feed, parcel) = (delivery.feed(), &delivery.parcel);
        if self.spares.feeds.get(&feed).is_some_and(|sent| sent.spared.overlaps(&widen(parcel.sent, 0))) {
            let wants_signs = !(self.spares.is_behind && self.has_totalled_rival(feed));
            let needed =
                parcel.sketches.iter().map(|sketch| (feed.collector, sketch.epochs.clone(), wants_signs));
            self.spares.needed.extend(needed);
        }
    }

    /// The collectors whose spare feeds have counted in some seconds, and whether the other copy's signs may be missing.
    pub(crate) fn take_needed_spares(&mut self) -> Vec<(CollectorId, Range<Epoch>, bool)> {
        std::mem::take(&mut self.spares.needed)
    }

    /// The collectors with a spare feed whose counted copy is losing much.
    pub(crate) fn fuller_spares(&self) -> impl Iterator<Item = CollectorId> {
        self.shared
            .difference(&self.calm)
            .filter(|feed| self.receivers.is_spare_and_fuller(**feed))
            .map(|feed| feed.collector)
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::Time;
    use floodwall_sketch::Sketch;
    use floodwall_wire::dual::{Clues, Parcel, Stretch};

    use super::*;

    fn at(ms: i64) -> (Instant, Stretch) {
        (Instant(ms * 1000), Stretch { from: Time(ms), to: Time(ms) })
    }

    /// A collector's alarm for what one router sent at some time. Returns whether its totals are refused.
    fn alarm(arbiter: &mut Arbiter, id: CollectorId, sent_ms: i64, is_spare: bool) -> bool {
        let (now, sent) = at(sent_ms);
        let clues = Clues {
            source: 1,
            exporter: [192, 0, 2, 1].into(),
            sent,
            is_new: false,
            group: None,
            clock_offset: 0,
            machine: Default::default(),
            numbers: [0; 2],
            records: Default::default(),
            numbered: None,
            datagram: None,
            run: None,
            series: Default::default(),
            singles: Default::default(),
            trail: Vec::new(),
        };
        let alarm =
            Alarm { clues: vec![clues], spare: Vec::from_iter(is_spare.then_some(1)), ..Alarm::default() };
        arbiter.handle_clues(id, &id.to_string().into(), &alarm.clues, now);
        arbiter.handle_spares(id, &alarm, now) != Doubled::None
    }

    /// The second collector has been spare for a second.
    fn settled() -> Arbiter {
        let mut arbiter = Arbiter::default();
        assert_eq!([0, 1].map(|id| alarm(&mut arbiter, id, 0, false)), [false, true]);
        for ms in (1000..2000).step_by(100) {
            assert_eq!([0, 1].map(|id| alarm(&mut arbiter, id, ms, id == 1)), [false; 2]);
        }
        arbiter
    }

    #[test]
    fn a_paused_collectors_totals_are_refused_for_the_time_that_the_other_has_taken_over() {
        let mut arbiter = settled();
        assert!((2000..5000).step_by(100).all(|ms| !alarm(&mut arbiter, 1, ms, ms < 3000)));
        assert_eq!(
            [2000, 2500, 3000, 4000].map(|ms| alarm(&mut arbiter, 0, ms, false)),
            [false, false, true, true]
        );
    }

    #[test]
    fn a_replica_that_is_behind_keeps_a_spare_for_as_long_as_the_other_copy_is_heard() {
        let (mut arbiter, feeds) = (settled(), [0, 1].map(|id| Feed::new(1, id)));
        arbiter.spares.is_behind = true;
        assert_eq!(feeds.map(|feed| arbiter.is_spare(feed)), [false, true]);
        alarm(&mut arbiter, 1, 3000, true);
        assert_eq!(feeds.map(|feed| arbiter.is_spare(feed)), [false, false]);
    }

    #[test]
    fn a_spare_parcel_that_counts_is_missing_from_the_totals() {
        let (mut arbiter, (_, sent)) = (settled(), at(3000));
        alarm(&mut arbiter, 1, 3000, true);
        let (exporter, mut sketches) = ([192, 0, 2, 1].into(), vec![Sketch::default()]);
        sketches[0].epochs = 2..4;
        let parcel = Parcel { source: 1, exporter, since: Time(0), sent, prints: Vec::new(), sketches };
        arbiter.handle_parcel(
            &"1".into(),
            Delivery { stream: (1, 0), sequence: 0, read_at: sent.to, parcel },
            at(3000).0,
        );
        arbiter.handle_time(at(4000).0);
        assert_eq!(arbiter.take_needed_spares(), [(1, 2..4, true)]);
    }
}
