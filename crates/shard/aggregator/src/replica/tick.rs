//! What a replica does as time passes: opens windows, judges them, reads them and forgets them.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwall_archive::Late;
use floodwall_model::Epoch;
use floodwall_wire::query::Status;

use super::{Output, Replica};
use crate::window::{Circumstances, Lack};
use crate::windows::is_past_keeping;
use crate::{Now, minute_of};

/// The time between acknowledgements, and between beats. A window that becomes complete brings both forward.
const BEAT: Duration = Duration::from_millis(200);
/// A longer time between two ticks means that this replica was paused.
const PAUSE: Duration = Duration::from_secs(1);
/// After a step back of more seconds than this, the windows that are ahead belong to another timeline and are dropped.
const FAR_BACK: Epoch = 60;

impl Replica {
    pub fn handle_tick(&mut self, now: Now) {
        self.follow_time(now);
        self.judge(Epoch::MIN..=Epoch::MAX, now);
        self.review_arrears(now);
        self.share_relations();
        self.arbiter.fuller_spares().for_each(|collector| self.detector.count_spare_signs(collector));
        self.metrics.behind.set(self.is_short_of_time(now).into());
        self.metrics.suspected_copies.set(self.suspicions().iter().filter(|it| it.adds_up()).count() as i64);
        self.metrics.watched.set(self.detector.watched() as i64);
        self.metrics.waiting.set(self.detector.waiting() as i64);
        self.metrics.overdue_hosts.inc_by(self.detector.take_overdue());
        if now.instant >= self.next_beat || self.has_new_wishes(now) {
            self.next_beat = now.instant + BEAT;
            self.beat(now);
        }
        for (collector, losses) in self.parts.poll_answers(|one, other| self.arbiter.are_rivals(one, other)) {
            self.outputs.push_back(Output::Losses(self.streams.name(collector).clone(), losses));
        }
        self.fetch(now);
        if now.instant >= self.attentive_from {
            self.read(now);
            self.draft_minutes(now);
        }
        if now.time.epoch() != self.ticked.time.epoch() {
            self.tidy(now);
        }
        self.ticked = now;
    }

    fn follow_time(&mut self, now: Now) {
        if now.instant - self.ticked.instant > PAUSE {
            self.attentive_from = now.instant + PAUSE;
        }
        if now.time.epoch() < self.ticked.time.epoch() - FAR_BACK {
            self.windows.step_back(now);
            self.drafted.split_off(&minute_of(now.time.epoch()));
            self.index_members();
        }
        // The seconds that a step back brings round again are this life's too.
        self.started.time = self.started.time.min(now.time);
        self.wasted_before = self.wasted_before.min(now.time.epoch());
        self.closed_before = self.closed_before.min(minute_of(now.time.epoch()));
        let elapsed_ms = (now.instant - self.ticked.instant).as_millis() as i64;
        self.windows
            .skip(self.ticked.time.plus_ms(elapsed_ms).epoch()..now.time.plus_ms(-elapsed_ms).epoch(), now);
        self.open_windows(now);
    }

    /// Opens a window for each second since the last tick, so that one from which no collector is heard is
    /// partial and not absent. The seconds that a step of true time skips never existed.
    pub(super) fn open_windows(&mut self, now: Now) {
        let since = now.time.plus_ms(-((now.instant - self.ticked.instant).as_millis() as i64));
        for epoch in since.epoch()..=now.time.epoch() {
            if self.shard < self.plans.at(epoch).shards {
                self.windows.open(epoch, now);
            }
        }
    }

    /// False just after its own start or pause, when silence says nothing about the others.
    pub(super) fn is_attentive(&self, now: Now) -> bool {
        now.instant >= self.attentive_from && now.instant - self.ticked.instant <= PAUSE
    }

    /// Brings the status of some windows up to date.
    pub(super) fn judge(&mut self, epochs: std::ops::RangeInclusive<Epoch>, now: Now) {
        let attentive = self.is_attentive(now);
        if attentive {
            self.last_attentive = now.instant;
        }
        for (epoch, window) in self.windows.ledgers.range_mut(epochs) {
            let plan = self.plans.at(*epoch).version;
            let around = Circumstances {
                now: now.instant,
                plan,
                collectors: &self.collectors[&plan],
                is_plan_in_doubt: self.awaited_plans.holds(*epoch),
                streams: &self.streams,
                arbiter: &self.arbiter,
                sibling_heard_at: self.siblings.heard_at(),
                attentive,
                last_attentive: self.last_attentive,
            };
            let before = window.status;
            window.judge(*epoch, &around);
            if window.status != before {
                let complete = window.status == Status::Complete;
                if complete { &self.metrics.windows_complete } else { &self.metrics.windows_partial }.inc();
                if complete {
                    // The siblings cannot show theirs as complete until they have heard of it.
                    self.next_beat = now.instant;
                }
                for collector in BTreeSet::from_iter(window.lacks.iter().map(Lack::collector)) {
                    self.metrics.windows_lacking(collector.map(|id| self.streams.name(id))).inc();
                }
            }
        }
    }

    fn tidy(&mut self, now: Now) {
        self.forget_old_minutes(now);
        self.close_lost_minutes(now);
        self.offer_rested(now);
        self.arbiter.tidy(now.time, self.windows.horizon(), now.instant);
        self.streams.forget_before(self.windows.horizon(), now.instant);
        self.parts.tidy(now.instant);
        self.tidy_readings(now);
        self.drafted = self.drafted.split_off(&self.windows.horizon());
        for ((minute, collector), (read_at, deltas)) in std::mem::take(&mut self.intake.late) {
            let (collector, is_past_keeping) =
                (self.streams.name(collector).clone(), is_past_keeping(minute + 59, now));
            self.outputs.push_back(Output::Late(Late {
                minute,
                collector,
                read_at,
                deltas,
                is_past_keeping,
            }));
        }
    }
}
