//! The minutes that a replica makes of its windows.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwall_archive::{Draft, Outlook, WindowCounts};
use floodwall_model::{Epoch, Missing, MissingKind, Time};
use floodwall_wire::query::Status;

use super::{Output, Replica};
use crate::streams::Unclosed;
use crate::window::{Lack, Window};
use crate::windows::{first_horizon, oldest_kept};
use crate::{Now, minute_of};

/// The least time between two drafts of one minute.
const REDRAFT: Duration = Duration::from_secs(2);
/// A partial window is mended within seconds, or most likely never.
const PARTIAL_RESTS_AFTER: Duration = Duration::from_secs(8);
/// A minute's first draft waits no longer than this after its end, as no later window is forgotten meanwhile.
const LONGEST_WAIT_SECONDS: Epoch = 60;
/// A minute is taken for lost only after this long with no resend, since one may bring it back.
const RESENDS_OVER: Duration = Duration::from_secs(10);
const FEW_WAITING_BYTES: usize = 8 << 20;

impl Replica {
    /// Whether a window may go into its minute's running sum, which has to start over if it then changes.
    fn is_at_rest(window: &Window, now: Now) -> bool {
        window.status == Status::Complete
            || (!window.is_pending() && now.instant - window.changed_at >= PARTIAL_RESTS_AFTER)
    }

    /// Whether this replica can answer for a minute from its windows.
    pub(crate) fn holds_minute(&self, start: Epoch, now: Now) -> bool {
        start <= now.time.epoch()
            && self.has_copied(start)
            && self.windows.ledgers.range(start..start + 60).next().is_some()
    }

    /// Whether none of a minute's windows is still to be copied after the start.
    pub(crate) fn has_copied(&self, start: Epoch) -> bool {
        self.is_caught_up()
            && self.siblings.uncopied().range(start..start.saturating_add(60)).next().is_none()
    }

    pub(crate) fn draft(&mut self, start: Epoch, now: Now) -> Draft {
        let (open, shards) = (!self.has_settled(start, now), self.plans.at(start + 59).shards);
        let plans = (start..start + 60).map(|epoch| self.judged_by(epoch).clone()).collect();
        let merged = self.windows.merged_of_the_missing(start..start + 60, &self.streams);
        let mut draft = Draft {
            start,
            made_at: now.time,
            shards,
            plans,
            was_undone: self.windows.was_undone(start..start + 60),
            open,
            seconds: Vec::new(),
            absent: None,
            merged,
        };
        for epoch in start..start + 60 {
            match self.windows.ledgers.get(&epoch).map(|window| self.describe(epoch, window, window.status)) {
                Some(standing) => draft.seconds.push((standing, self.second_of(epoch, now))),
                None if epoch >= now.time.epoch() || self.shard >= self.plans.at(epoch).shards => {}
                None => {
                    let reason = "no replica holds some of its seconds".to_owned();
                    draft.absent =
                        Some(Missing { kind: MissingKind::Shard, name: self.shard.to_string(), reason });
                }
            }
        }
        draft
    }

    fn second_of(&mut self, epoch: Epoch, now: Now) -> WindowCounts {
        let window = &self.windows.ledgers[&epoch];
        let (version, at_rest) = (window.version, Self::is_at_rest(window, now));
        WindowCounts { epoch, version, total: window.total, at_rest, counts: self.windows.snapshot(epoch) }
    }

    /// Lets the archive add up, ahead of time, the two minutes that will settle next.
    pub(super) fn offer_rested(&mut self, now: Now) {
        if self.is_behind {
            return;
        }
        let is_short = self.is_short_of_time(now);
        let mut minutes = Vec::new();
        for start in self.unsettled_minutes().into_iter().take(2) {
            let windows = self.windows.ledgers.range(start..start + 60);
            let rested: Vec<_> = windows
                .filter(|(_, window)| {
                    Self::is_at_rest(window, now) && !(is_short && window.counts.waiting_bytes() > 0)
                })
                .map(|(epoch, _)| *epoch)
                .collect();
            minutes.push((start, rested.into_iter().map(|epoch| self.second_of(epoch, now)).collect()));
        }
        self.outputs.push_back(Output::Rested(minutes));
    }

    pub(super) fn has_settled(&self, start: Epoch, now: Now) -> bool {
        now.time >= Time::start_of(start + 60)
            && !self.windows.ledgers.range(start..start + 60).any(|(_, window)| window.is_pending())
    }

    /// The minutes of which this replica holds windows, and which it has not yet handed to the archive.
    fn unsettled_minutes(&self) -> BTreeSet<Epoch> {
        let minutes = self.minutes_held();
        minutes.filter(|start| self.has_copied(*start) && !self.drafted.contains_key(start)).collect()
    }

    /// A sibling's partial minute waits only for slow exporters, and not for this replica to find the time.
    pub fn outlook(&self, now: Now) -> Outlook {
        let is_held = |window: &Window| {
            let waits = |lack: &Lack| matches!(lack, Lack::Unclosed(_, Unclosed::Waiting));
            window.is_owed_flows || (window.status == Status::Open && window.lacks.iter().any(waits))
        };
        let mut held_open = self.unsettled_minutes();
        held_open.retain(|start| {
            self.windows.ledgers.range(*start..start + 60).any(|(_, window)| is_held(window))
        });
        let collectors = self.collectors[&self.plans.at(now.time.epoch()).version].iter();
        let kept_from = collectors.map(|id| self.streams.kept_from(*id)).min().unwrap_or(Epoch::MAX);
        let horizon = self.windows.horizon().min(first_horizon(now)).min(kept_from.max(oldest_kept(now)));
        Outlook { held_open, unripe: self.unripe_minutes(now), horizon: horizon.max(self.closed_before) }
    }

    /// Gives up the minutes that went with the shard's disks, once no collector has more to send. The other shards' parts wait for that.
    pub(super) fn close_lost_minutes(&mut self, now: Now) {
        let has_sent_all = |id: &_| {
            self.streams.unbroken_since(*id, now.instant).is_some_and(|at| now.instant - at >= RESENDS_OVER)
        };
        if !self.collectors[&self.plans.at(now.time.epoch()).version].iter().all(has_sent_all) {
            return;
        }
        for start in (self.windows.horizon()..minute_of(self.started.time.epoch())).step_by(60) {
            let is_lost = match self.windows.ledgers.range(start..start + 60).next() {
                // No plan goes back beyond a restore.
                None => self.were_saved.contains(&start) || start + 60 <= self.plans.at(start).from,
                Some(_) => self.were_saved.contains(&start) && self.drafted.contains_key(&start),
            };
            if self.saved.contains(&start) {
                continue;
            } else if !is_lost || !self.has_copied(start) || self.awaits_replay(start, now) {
                break;
            }
            self.closed_before = self.closed_before.max(start + 60);
        }
    }

    /// A minute stays while deltas may yet come for it, and then until the archive has had it.
    pub(super) fn forget_old_minutes(&mut self, now: Now) {
        let replayed = self.earlier_minutes(now).find(|start| self.awaits_replay(*start, now));
        let undrafted = self.unsettled_minutes().into_iter().find(|start| self.has_settled(*start, now));
        let needed_from = [replayed, undrafted, self.arrears.needed_from(now.instant)];
        let needed_from = needed_from.into_iter().flatten().min().unwrap_or(Epoch::MAX);
        let forgotten = self.windows.forget_old(needed_from, now);
        if let Some(start) = forgotten.into_iter().rfind(|start| !self.drafted.contains_key(start)) {
            self.wasted_before = start + 60;
        }
    }

    /// The recent minutes that a collector has closed, and whose windows went as all the replicas restarted. If no collector has kept
    /// them, they are saved empty and partial, so that the other shards' parts need not wait.
    fn minutes_lost(&self, now: Now) -> impl Iterator<Item = Epoch> {
        let is_lost = move |start: &Epoch| {
            let (last, plan) = (start + 59, self.plans.at(start + 59));
            let is_closed = |id: &_| self.streams.why_unclosed(*id, last, now.instant) == Unclosed::Lost;
            now.instant - self.intake.resent_at >= RESENDS_OVER
                && (plan.from <= last && self.shard < plan.shards)
                && !self.siblings.any_remembers(last)
                && self.windows.has_room_for(last, now)
                && self.windows.ledgers.range(*start..=last).next().is_none()
                && self.collectors[&plan.version].iter().any(is_closed)
        };
        let from = self.windows.horizon().max(first_horizon(now));
        (from..minute_of(self.started.time.epoch())).step_by(60).filter(is_lost)
    }

    fn minutes_held(&self) -> impl Iterator<Item = Epoch> {
        let from = |epoch| self.windows.ledgers.range(epoch..).next().map(|(epoch, _)| minute_of(*epoch));
        std::iter::successors(from(Epoch::MIN), move |start| from(start + 60))
    }

    /// Whether a minute that has been drafted is still changing.
    fn is_being_mended(&self, start: Epoch, now: Now) -> bool {
        let mut windows = self.windows.ledgers.range(start..start + 60);
        windows.any(|(_, window)| now.instant - window.changed_at < REDRAFT)
    }

    /// Adding a minute up is one long job, so it waits until there is time and its windows have been added up.
    fn waits_for_time(&self, start: Epoch, now: Now) -> bool {
        let is_overdue = !self.drafted.contains_key(&start)
            && now.time >= Time::start_of(start + 60 + LONGEST_WAIT_SECONDS);
        !is_overdue
            && (self.sheds_counting(now)
                || self.overload.wanted_deltas(now).is_some()
                || self.windows.waiting_bytes(start..start + 60) > FEW_WAITING_BYTES)
    }

    /// Whether a draft is what the collectors have left of a minute that was saved on disks which may now be lost.
    fn is_remnant(&self, Draft { start, seconds, absent, .. }: &Draft) -> bool {
        let is_partial =
            absent.is_some() || seconds.iter().any(|(second, _)| second.status != Status::Complete);
        !self.saved.contains(start)
            && (*start < self.closed_before || (is_partial && self.were_saved.contains(start)))
    }

    /// Hands the archive each minute that has settled, and again whenever one of its windows changes.
    pub(super) fn draft_minutes(&mut self, now: Now) {
        for start in self.minutes_held().chain(self.minutes_lost(now)).collect::<Vec<_>>() {
            let version =
                self.windows.ledgers.range(start..start + 60).map(|(_, window)| window.version).sum();
            let due = self
                .drafted
                .get(&start)
                .is_none_or(|(was, at)| *was != version && now.instant - *at >= REDRAFT);
            if !due || !self.has_copied(start) || !self.has_settled(start, now) {
                continue;
            }
            if self.waits_for_time(start, now)
                || self.awaits_replay(start, now)
                || self.windows.may_be_ahead(start, now.instant)
                || (self.drafted.contains_key(&start) && self.is_being_mended(start, now))
            {
                continue;
            }
            let draft = self.draft(start, now);
            self.drafted.insert(start, (version, now.instant));
            if !self.is_remnant(&draft) {
                self.outputs.push_back(Output::Minute(draft));
            }
            return;
        }
    }
}
