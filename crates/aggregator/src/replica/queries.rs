//! A replica's answers about recent windows.

use std::collections::BTreeSet;

use floodwall_model::{Epoch, Missing};
use floodwall_sketch::Snapshot;
use floodwall_wire::query::{Backing, Reply, Standing, Status};

use super::Replica;
use crate::Now;
use crate::window::Window;

pub(crate) const DEFERRED: &str =
    "the replica is short of processor time, and answers only for what has settled";

fn unavailable(reason: &str) -> Reply {
    Reply::Unavailable(reason.to_owned())
}

impl Replica {
    /// A window or a minute that has not settled is added up anew for each request, which can cost as much as merging.
    /// A replica that is dropping deltas needs that time to prove floods.
    pub(crate) fn defers_unsettled(&self, now: Now) -> bool {
        self.backlog.is_shedding(now.instant)
    }

    /// The newest ended second for which this replica has heard from a collector, and will [answer](Self::window).
    pub fn latest(&self, now: Now) -> Reply {
        match self.heard_epoch {
            _ if !self.is_caught_up() => unavailable("the replica is catching up"),
            Some(heard) if self.defers_unsettled(now) => {
                let mut newest_first = self.windows.ledgers.range(..=heard).rev();
                let settled =
                    newest_first.find(|(_, window)| window.shown_status(now.instant) != Status::Open);
                settled.map_or(unavailable(DEFERRED), |(epoch, _)| Reply::Latest(*epoch))
            }
            Some(heard) => Reply::Latest(heard.min(now.time.epoch() - 1)),
            None => unavailable("the replica has not heard from any collector"),
        }
    }

    /// A window's standing and its counts, or the reply to give in their place.
    pub fn window(&mut self, epoch: Epoch, now: Now) -> Result<(Standing, Snapshot), Reply> {
        match self.standing(epoch, now) {
            Reply::Standing(standing) if standing.status == Status::Open && self.defers_unsettled(now) => {
                Err(unavailable(DEFERRED))
            }
            Reply::Standing(standing) => Ok((standing, self.windows.snapshot(epoch))),
            excuse => Err(excuse),
        }
    }

    pub fn standing(&mut self, epoch: Epoch, now: Now) -> Reply {
        if !self.is_caught_up() {
            return unavailable("the replica is catching up");
        }
        if epoch > now.time.epoch() || self.shard >= self.plans.at(epoch).shards {
            return Reply::NotFound;
        }
        if self.siblings.uncopied().contains(&epoch) {
            return Reply::Elsewhere(self.siblings.backing(epoch));
        }
        self.open_windows(now);
        self.judge(epoch..=epoch, now);
        if let Some(window) = self.windows.ledgers.get_mut(&epoch) {
            window.back(self.siblings.backing(epoch));
            let window = &self.windows.ledgers[&epoch];
            let status = window.shown_status(now.instant);
            // Resends can bring back a part of a window that the replicas' earlier lives had whole.
            let is_known = epoch >= self.remembers_from() || window.backing >= Backing::Seconded;
            if !is_known && !window.was_never_complete() {
                return unavailable("it has restarted since, and the window may have been complete");
            }
            let mut standing = self.describe(epoch, window, status);
            if status == Status::Open && self.siblings.count_live(now.instant) == 0 {
                standing.missing.push(Missing::majority_of(self.shard));
            }
            return Reply::Standing(standing);
        }
        let unheard_may_hold = epoch < self.started.time.epoch() && !self.siblings.all_have_been_heard();
        if epoch < self.windows.horizon() {
            Reply::Expired
        } else if !self.windows.has_room_for(epoch, now) {
            Reply::NotFound
        } else if self.siblings.any_holds(epoch, now.instant) {
            Reply::Elsewhere(self.siblings.backing(epoch))
        } else if unheard_may_hold {
            unavailable("only another replica can have that window")
        } else {
            Reply::NotFound
        }
    }

    /// The first window of which this replica knows all that its earlier lives did, as to its being seconded.
    pub(super) fn remembers_from(&self) -> Epoch {
        self.started.time.epoch().min(self.siblings.remember_from())
    }

    /// Takes a controller's word that two replicas have had all of a window.
    pub fn second(&mut self, epoch: Epoch, now: Now) -> Reply {
        if let Some(window) = self.windows.ledgers.get_mut(&epoch) {
            window.back(Backing::Seconded);
        }
        self.standing(epoch, now)
    }

    pub(super) fn describe(&self, epoch: Epoch, window: &Window, status: Status) -> Standing {
        let lacks = window.shown_lacks(status).into_iter();
        let missing: BTreeSet<Missing> = lacks.map(|lack| lack.describe(&self.streams, self.shard)).collect();
        Standing {
            status,
            backing: window.backing,
            missing: missing.into_iter().collect(),
            revised: window.revised,
            shards: self.plans.at(epoch).shards,
            routing: self.windows.routing(epoch),
            total: self.windows.total(epoch),
        }
    }
}
