//! The minutes that a replica makes of its windows.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwall_archive::Draft;
use floodwall_model::{Epoch, Missing, MissingKind, Time};
use floodwall_wire::query::Part;

use super::{Output, Replica};
use crate::{Now, minute_of};

/// The least time between two drafts of one minute.
const REDRAFT: Duration = Duration::from_secs(2);

impl Replica {
    /// Whether this replica can answer for a minute from its windows.
    pub(crate) fn holds_minute(&self, start: Epoch, now: Now) -> bool {
        start <= now.time.epoch()
            && self.is_caught_up()
            && self.windows.ledgers.range(start..start + 60).next().is_some()
    }

    pub(crate) fn begin_draft(&self, start: Epoch, now: Now) -> Draft {
        Draft { start, open: !self.has_settled(start, now), seconds: Vec::new(), absent: None }
    }

    pub(crate) fn extend_draft(&mut self, draft: &mut Draft, epoch: Epoch, now: Now) {
        match self.part(epoch) {
            Some(part) => draft.seconds.push(part),
            None if epoch >= now.time.epoch() || self.shard >= self.plans.at(epoch).shards => {}
            None => {
                let reason = "no replica holds some of its seconds".to_owned();
                draft.absent =
                    Some(Missing { kind: MissingKind::Shard, name: self.shard.to_string(), reason });
            }
        }
    }

    /// Whether adding a window to a draft would cost nothing.
    pub(crate) fn has_summary(&self, epoch: Epoch) -> bool {
        self.windows.has_summary(epoch)
    }

    fn part(&mut self, epoch: Epoch) -> Option<Part> {
        let window = self.windows.ledgers.get(&epoch)?;
        Some(self.describe(epoch, window, window.status).into_part(self.windows.summary(epoch)))
    }

    fn has_settled(&self, start: Epoch, now: Now) -> bool {
        now.time >= Time::start_of(start + 60)
            && !self.windows.ledgers.range(start..start + 60).any(|(_, window)| window.is_pending())
    }

    /// The minutes of which this replica holds windows, and which it has not yet handed to the archive.
    pub fn unsettled_minutes(&self) -> BTreeSet<Epoch> {
        let minutes = self.minutes_held();
        minutes.filter(|start| self.is_caught_up() && !self.drafted.contains_key(start)).collect()
    }

    fn minutes_held(&self) -> impl Iterator<Item = Epoch> {
        let from = |epoch| self.windows.ledgers.range(epoch..).next().map(|(epoch, _)| minute_of(*epoch));
        std::iter::successors(from(Epoch::MIN), move |start| from(start + 60))
    }

    /// Whether resends are changing a minute, so that a summary made now would be wasted.
    fn is_being_mended(&self, start: Epoch, now: Now) -> bool {
        let mut windows = self.windows.ledgers.range(start..start + 60);
        self.backlog.expects_resends(now.instant)
            && windows.any(|(_, window)| now.instant - window.changed_at < REDRAFT)
    }

    /// Hands the archive each minute that has settled, and again whenever one of its windows changes.
    /// A call summarises one window at most: after a resend, all sixty may need it.
    pub(super) fn draft_minutes(&mut self, now: Now) {
        for start in self.minutes_held().collect::<Vec<_>>() {
            let version =
                self.windows.ledgers.range(start..start + 60).map(|(_, window)| window.version).sum();
            let due = self
                .drafted
                .get(&start)
                .is_none_or(|(was, at)| *was != version && now.instant - *at >= REDRAFT);
            if !due || !self.is_caught_up() || now.time < Time::start_of(start + 60) {
                continue;
            }
            let settled = self.has_settled(start, now);
            let is_first_draft = settled && !self.drafted.contains_key(&start);
            if !is_first_draft && self.is_being_mended(start, now) {
                continue;
            }
            let done =
                self.windows.ledgers.range(start..start + 60).filter(|(_, window)| !window.is_pending());
            let unsummarised: Vec<_> =
                done.map(|(epoch, _)| *epoch).filter(|epoch| !self.windows.has_summary(*epoch)).collect();
            if unsummarised.len() > 1 && (settled || !self.is_behind(now)) {
                self.windows.summary(unsummarised[0]);
                return;
            }
            if !settled {
                continue;
            }
            let mut draft = self.begin_draft(start, now);
            (start..start + 60).for_each(|epoch| self.extend_draft(&mut draft, epoch, now));
            self.drafted.insert(start, (version, now.instant));
            self.outputs.push_back(Output::Minute(draft));
            return;
        }
    }
}
