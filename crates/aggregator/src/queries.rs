//! A replica's answers about recent windows, and the minutes that it makes of them.

use std::collections::BTreeSet;
use std::time::Duration;

use floodwall_archive::Draft;
use floodwall_model::{Epoch, Missing, MissingKind, Time};
use floodwall_wire::query::{Part, Reply, Standing, Status};

use crate::window::Lack;
use crate::{Now, Output, Replica, minute_of};

/// The least time between two drafts of one minute.
const REDRAFT: Duration = Duration::from_secs(2);

fn unavailable(reason: &str) -> Reply {
    Reply::Unavailable(reason.to_owned())
}

impl Replica {
    /// The newest ended second for which this replica has heard from a collector.
    pub fn latest(&self, now: Now) -> Reply {
        match self.heard_epoch {
            _ if !self.is_caught_up() => unavailable("the replica is catching up"),
            Some(heard) => Reply::Latest(heard.min(now.time.epoch() - 1)),
            None => unavailable("the replica has not heard from any collector"),
        }
    }

    pub fn window(&mut self, epoch: Epoch, now: Now) -> Reply {
        match self.standing(epoch, now) {
            Reply::Standing(standing) => Reply::Part(standing.into_part(self.windows.summary(epoch))),
            excuse => excuse,
        }
    }

    pub fn standing(&mut self, epoch: Epoch, now: Now) -> Reply {
        if !self.is_caught_up() {
            return unavailable("the replica is catching up");
        }
        if epoch > now.time.epoch() || self.shard >= self.plans.at(epoch).shards {
            return Reply::NotFound;
        }
        if epoch == now.time.epoch() {
            self.windows.open(epoch, now);
        }
        self.judge(epoch..=epoch, now);
        if let Some(mut standing) = self.standing_of(epoch) {
            standing.status = self.windows.ledgers[&epoch].shown_status(now.instant);
            if standing.status == Status::Partial && standing.missing.is_empty() {
                standing.missing.push(Lack::Alone.describe(&self.streams, self.shard));
            }
            return Reply::Standing(standing);
        }
        let unheard_may_hold = epoch < self.started.time.epoch() && !self.siblings.all_have_been_heard();
        if self.windows.has_room_for(epoch, now)
            && (unheard_may_hold || self.siblings.any_holds(epoch, now.instant))
        {
            return unavailable("only another replica can have that window");
        }
        Reply::NotFound
    }

    fn part(&mut self, epoch: Epoch) -> Option<Part> {
        Some(self.standing_of(epoch)?.into_part(self.windows.summary(epoch)))
    }

    fn standing_of(&self, epoch: Epoch) -> Option<Standing> {
        let window = self.windows.ledgers.get(&epoch)?;
        let lacks = window.lacks.iter().filter(|lack| window.is_missing(lack));
        let missing: BTreeSet<Missing> = lacks.map(|lack| lack.describe(&self.streams, self.shard)).collect();
        Some(Standing {
            status: window.status,
            missing: missing.into_iter().collect(),
            revised: window.revised,
            shards: self.plans.at(epoch).shards,
            total: self.windows.total(epoch),
        })
    }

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

    /// Hands the archive each minute that has settled, and again whenever one of its windows changes.
    /// A call summarises one window at most: after a resend, all sixty may need it.
    pub(crate) fn draft_minutes(&mut self, now: Now) {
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
