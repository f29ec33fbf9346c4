//! Tries each feed's parcels among its peers', and keeps what came of that.

use floodwall_alarm::Feed;
use floodwall_model::Instant;
use floodwall_model::routers::ExportKind;
use floodwall_wire::dual::Stretch;
use smallvec::SmallVec;

use super::audit::{OVERDUE_MS, Surplus};
use super::likeness::{Likeness, Votes};
use super::receiver::LONGEST_LAG_MS;
use super::receivers::Receivers;
use super::relations::known_kind;
use super::{GUARD_MS, Progress};

impl Receivers {
    /// Tries a feed's parcels among its peers'.
    pub(super) fn compare(&mut self, feed: Feed, progress: &Progress, now: Instant) {
        for other in SmallVec::<[_; 2]>::from_iter(self.peers(feed).map(|(other, _)| other)) {
            let (ours, theirs, mut votes) = (&self.all[feed], &self.all[other], self.votes(feed, other));
            let read_at = progress.get(&other.collector).map(|(_, read_at)| *read_at).unwrap_or_default();
            let (lag, mut other_way) = (self.lag_ms(feed, other), self.votes(other, feed));
            let mut surplus = self.surplus(feed, other);
            if self.likeness(feed, other) == Likeness::Different {
                surplus.forget(&ours.prints);
            } else {
                let is_excused = |sent: Stretch| {
                    theirs.has_lost_near(sent)
                        || sent.from.plus_ms(-OVERDUE_MS) < theirs.rank.0
                        || self.is_out_of_reach(feed, other)
                };
                surplus.update(
                    (&ours.prints, &theirs.prints),
                    (lag, feed.kin == other.kin),
                    is_excused,
                    ours.heard_at,
                );
                if self.links.are_linked(feed, other) || votes.has_found() || other_way.has_found() {
                    self.alike_through.insert((feed, other), (ours.clued_through, now));
                }
            }
            if known_kind(&self.all, feed, other) == Some(ExportKind::Parts) && !self.are_telling(feed, other)
            {
                votes.abstain(&ours.prints);
            }
            votes.update(
                &ours.prints,
                (&theirs.prints, other_way),
                (lag, self.links.are_twins(feed, other)),
                read_at,
                now,
            );
            let are_different = Likeness::of(votes, other_way) == Likeness::Different;
            let is_overruled = match self.links.are_proved(feed, other) {
                true => are_different,
                false if are_different || votes.overlap_with(other_way) => false,
                false => {
                    votes.is_unsure() && other_way.is_unsure() && ours.runs.differ_from(&theirs.runs, lag)
                }
            };
            if is_overruled {
                [votes, other_way] = [votes, other_way].map(|votes| votes.overruled(!are_different));
            }
            self.all.modify(feed, |ours| {
                ours.votes.insert(other, votes);
                ours.surpluses.insert(other, surplus);
            });
            self.all.modify(other, |theirs| theirs.votes.insert(feed, other_way));
        }
    }

    pub(super) fn votes(&self, of: Feed, among: Feed) -> Votes {
        self.all.get(of).and_then(|of| of.votes.get(among)).copied().unwrap_or_default()
    }

    pub(super) fn by_votes(&self, one: Feed, other: Feed) -> Likeness {
        Likeness::of(self.votes(one, other), self.votes(other, one))
    }

    pub(super) fn surplus(&self, feed: Feed, other: Feed) -> Surplus {
        self.all[feed].surpluses.get(other).copied().unwrap_or_default()
    }

    /// Whether a feed's router keeps sending it records that it does not send to the other.
    pub(super) fn has_more_than(&self, feed: Feed, other: Feed) -> bool {
        self.surplus(feed, other).is_habit()
    }

    /// Whether two feeds are declared to be copies, and each has records that the other lacks.
    pub(super) fn belie_declaration(&self, one: Feed, other: Feed) -> bool {
        one.declared_with(other) == Some(ExportKind::Copies)
            && self.by_votes(one, other) == Likeness::Different
    }

    /// How much later than a peer a feed may have the same records. Only kin's headers are sure to have one clock.
    pub(super) fn lag_ms(&self, feed: Feed, other: Feed) -> i64 {
        match self.links.lag_ms(feed, other).filter(|_| feed.kin != other.kin) {
            Some(lag) if (GUARD_MS..=LONGEST_LAG_MS).contains(&lag.abs()) => lag,
            Some(_) => 0,
            None => self.all[feed].lag_behind(&self.all[other]),
        }
    }

    /// Whether two copies are too far apart for their parcels to be compared.
    pub(super) fn is_out_of_reach(&self, one: Feed, other: Feed) -> bool {
        self.links.lag_ms(one, other).is_some_and(|lag| lag.abs() > LONGEST_LAG_MS)
    }

    /// See [`floodwall_wire::dual::Shared::omits_times`]. All kin must print alike.
    pub(super) fn omits_times(&self, feed: Feed) -> bool {
        let differ = |one: Feed, other: Feed| one.kin != other.kin || self.restamped.contains(&(one, other));
        self.kin(feed).any(|(kin, _)| self.links.of(kin).any(|other| differ(kin, other)))
    }

    /// Copies that stamp a record for each destination by itself each seem to have more than the other. They are compared without
    /// times from then on, but only for as long as their series prove them copies.
    pub(super) fn review_stamps(&mut self) {
        let pairs = self.all.feeds().flat_map(|feed| self.links.of(feed).map(move |other| (feed, other)));
        let seems_so = |one, other| self.surplus(one, other).is_habit_by_times();
        let restamped = pairs.filter(|&(one, other)| {
            self.links.are_proved(one, other)
                && (self.restamped.contains(&(one, other)) || (seems_so(one, other) && seems_so(other, one)))
        });
        self.restamped = restamped.collect();
    }
}
