//! A replica's answers about recent windows.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{Epoch, Missing};
use floodwall_sketch::Snapshot;
use floodwall_wire::query::{Backing, Edition, Reply, Standing, Status};

use super::Replica;
use crate::streams::Unclosed;
use crate::window::{Lack, Window};
use crate::windows::is_past_keeping;
use crate::{Now, minute_of};

/// A second is the latest once every running collector has sketched it, or one was heard in it and it ended this long ago.
const STRAGGLERS_MS: i64 = 900;

fn unavailable(reason: &str) -> Reply {
    Reply::Unavailable(reason.to_owned())
}

impl Replica {
    /// Whether it has no time to spare.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// The newest ended second for which this replica has heard from a collector.
    pub fn latest(&self, now: Now) -> Reply {
        if !self.is_caught_up() {
            return unavailable("the replica is catching up");
        }
        let (by_all, Some(by_any)) = self.streams.sketched_through(now.instant) else {
            return unavailable("the replica has not heard from any collector");
        };
        let overdue = by_any.min(now.time.plus_ms(-STRAGGLERS_MS).epoch() - 1);
        Reply::Latest(by_all.unwrap_or(overdue).max(overdue).min(now.time.epoch() - 1))
    }

    /// A window's standing and its counts, or the reply to give in their place.
    pub fn window(&mut self, epoch: Epoch, now: Now) -> Result<(Standing, Snapshot), Reply> {
        match self.standing(epoch, now) {
            Reply::Standing(_) if self.leaves_counting_to_a_sibling(now) => {
                Err(unavailable("the replica is short of processor time"))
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
        let (backing, edition) = self.siblings.backing(epoch);
        if self.siblings.uncopied().contains(&epoch) {
            return Reply::Elsewhere(backing, edition);
        }
        self.open_windows(now);
        self.judge(epoch..=epoch, now);
        if let Some(window) = self.windows.ledgers.get_mut(&epoch) {
            window.back((backing, edition));
            let status = window.shown_status(now.instant);
            window.was_shown_complete |= status == Status::Complete;
            let window = &self.windows.ledgers[&epoch];
            // Resends can bring back a part of a window that the replicas' earlier lives had whole.
            let is_known = epoch >= self.remembers_from() || window.backing >= Backing::Replicated;
            if !is_known && !window.was_never_complete() && !self.siblings.know_never_complete(epoch) {
                return unavailable("it has restarted since, and the window may have been complete");
            }
            let mut standing = self.describe(epoch, window, status);
            if status == Status::Open {
                standing.missing.extend(self.silences(epoch, now));
                standing.missing.sort();
                standing.missing.dedup();
            }
            return Reply::Standing(standing);
        }
        let unheard_may_hold = epoch < self.started.time.epoch() && !self.siblings.all_have_been_heard();
        if epoch < self.windows.horizon() {
            Reply::Expired
        } else if !self.windows.has_room_for(epoch, now) {
            Reply::NotFound
        } else if self.siblings.any_holds(epoch, now.instant) {
            Reply::Elsewhere(backing, edition)
        } else if is_past_keeping(minute_of(epoch) + 59, now) {
            Reply::Expired
        } else if unheard_may_hold {
            unavailable("only another replica can have that window")
        } else if self.awaits_replay(minute_of(epoch), now)
            || (epoch <= self.started.time.epoch() && self.arbiter.gathering.is_on())
        {
            unavailable("the collectors have yet to send that window again")
        } else {
            Reply::NotFound
        }
    }

    /// The windows that any controller may call complete on this replica's word alone, each with its version.
    pub(crate) fn final_windows(&self) -> BTreeMap<Epoch, u64> {
        let is_final = |(epoch, window): &(&Epoch, &Window)| {
            window.is_agreed()
                && window.backing == Backing::Confirmed
                && self.shard < self.plans.at(**epoch).shards
                && !self.siblings.uncopied().contains(epoch)
        };
        let ended = self.windows.ledgers.range(..=self.ticked.time.epoch()).filter(|_| self.is_caught_up());
        ended.filter(is_final).map(|(epoch, window)| (*epoch, window.version)).collect()
    }

    /// One of those. If it is shown to anybody, say so before the next plans.
    pub(crate) fn final_window(&mut self, epoch: Epoch) -> (Standing, Snapshot) {
        (self.describe(epoch, &self.windows.ledgers[&epoch], Status::Complete), self.windows.snapshot(epoch))
    }

    pub(crate) fn handle_shown(&mut self, epochs: BTreeSet<Epoch>) {
        epochs.into_iter().for_each(|epoch| {
            _ = self.windows.ledgers.entry(epoch).and_modify(|it| it.was_shown_complete = true)
        });
    }

    /// Who is silent now, as far as an open window's own lacks cannot say. Collectors have yet to speak of one that
    /// is newer than the latest, and one that has started since then has not said which routers it misses.
    fn silences(&self, epoch: Epoch, now: Now) -> impl Iterator<Item = Missing> {
        let is_alone = self.is_attentive(now) && self.siblings.count_live(now.instant) == 0;
        let latest = match self.latest(now) {
            Reply::Latest(latest) => latest.min(epoch),
            _ => epoch,
        };
        let earlier = self.windows.ledgers.get(&latest).filter(|_| latest < epoch);
        let lacks =
            earlier.into_iter().flat_map(|window| window.shown_lacks(Status::Open)).filter(Lack::is_silence);
        // A window that has not ended has no lacks of its own yet.
        let windows = earlier.into_iter().chain([&self.windows.ledgers[&epoch]]);
        let awaited = windows.flat_map(|window| &window.lacks).filter(move |_| self.is_attentive(now));
        let mute = awaited.filter_map(move |lack| match *lack {
            Lack::Unclosed(id, Unclosed::Waiting | Unclosed::Behind | Unclosed::NotListening) => {
                let why = |epoch| self.streams.cannot_speak_for(id, epoch, now.instant);
                Some(Lack::Unclosed(id, why(epoch).or(why(latest).and(Some(Unclosed::Behind)))?))
            }
            _ => None,
        });
        lacks
            .chain(mute)
            .chain(is_alone.then_some(Lack::Alone))
            .map(|lack| lack.describe(&self.streams, self.shard))
    }

    /// The first window of which this replica knows all that its earlier lives did, as to its being replicated.
    pub(super) fn remembers_from(&self) -> Epoch {
        self.started.time.epoch().min(self.siblings.remember_from())
    }

    /// Takes a controller's word that two replicas have had all of a window.
    pub fn mark_replicated(&mut self, epoch: Epoch, edition: Edition, now: Now) -> Reply {
        if let Some(window) = self.windows.ledgers.get_mut(&epoch) {
            window.back((Backing::Replicated, edition));
        }
        self.standing(epoch, now)
    }

    /// A window that some collector has yet to close is taken to be no finer than the last one that all have closed.
    fn precision_ms(&self, epoch: Epoch) -> Option<u16> {
        let mut recent = self.windows.ledgers.range(..=epoch).rev().map(|(_, window)| window);
        let own = recent.clone().next()?.precision_ms();
        own.max(recent.find(|window| !window.is_pending()).and_then(Window::precision_ms))
    }

    pub(super) fn describe(&self, epoch: Epoch, window: &Window, status: Status) -> Standing {
        let lacks = window.shown_lacks(status).into_iter();
        let missing: BTreeSet<Missing> = lacks.map(|lack| lack.describe(&self.streams, self.shard)).collect();
        Standing {
            status,
            backing: window.backing,
            edition: window.backed,
            missing: missing.into_iter().collect(),
            revised: window.revised,
            shards: self.windows.shards(epoch, window),
            routing: self.windows.routing(epoch),
            total: window.total,
            precision_ms: self.precision_ms(epoch),
        }
    }
}
