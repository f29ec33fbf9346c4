//! Which of some copies counts for a given sending time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use floodwall_alarm::Feed;
use floodwall_model::{Epoch, Instant};
use floodwall_wire::dual::{Parcel, Stretch};

use super::GUARD_MS;
use super::audit::{Has, OVERDUE_MS};
use super::likeness::Likeness;
use super::receiver::{OUTLASTED, PRESENCE, Receiver, widen};
use super::receivers::Receivers;
use super::spans::Spans;
use crate::streams::CollectorId;

/// How long the parcels of a new feed wait for its clues to show whose copy it is.
pub(super) const VETTING: Duration = Duration::from_millis(500);
/// How long a parcel waits for the preferred copy.
const DEFERENCE: Duration = Duration::from_millis(500);
/// How long a parcel waits to learn whether it is a copy. In doubt it is left out.
const LONGEST_WAIT: Duration = Duration::from_millis(1_500);
/// How long it waits for a link that may lapse. That takes a busy feed up to two seconds.
pub(crate) const LONGEST_TRIAL: Duration = Duration::from_secs(5);
/// How long it waits if the little evidence that there is says that it is not.
const SECOND_THOUGHTS: Duration = Duration::from_millis(900);

pub(super) type Strays = BTreeMap<CollectorId, (Epoch, bool)>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Decision {
    Count,
    Wait,
    Copy,
    /// The counted copy lacks some of its records, and has reported a loss that may be those.
    Lost,
    Doubtful,
}

impl Receivers {
    pub(super) fn decide(
        &self,
        feed: Feed,
        parcel @ &Parcel { sent, .. }: &Parcel,
        arrived: Instant,
        strays: &Strays,
        replaying: &BTreeSet<CollectorId>,
        now: Instant,
    ) -> Decision {
        if now - arrived < DEFERENCE && self.is_early(feed, sent) {
            return Decision::Wait;
        }
        let vetted_at = self.all[feed].clued_at.map_or(arrived, |[first, _]| first + VETTING);
        let is_held = self.newcomers.get(&feed).is_some_and(|it| !it.is_vetted && !it.elders.is_empty());
        if now < vetted_at || is_held {
            return Decision::Wait;
        }
        let mut predecessors = self.elders(feed).filter_map(|elder| self.all.get(elder));
        if predecessors.any(|old| self.may_have_counted(old, feed, sent)) {
            return Decision::Doubtful;
        }
        let (waited, mut decision) = (now - arrived.max(vetted_at), Decision::Count);
        for (other, rival, likeness) in self.rivals_at(feed, sent.from) {
            if likeness == Likeness::SeemDifferent && waited > SECOND_THOUGHTS {
                continue;
            }
            let pause = Duration::from_millis(rival.prints.cadence.pause_ms().unsigned_abs());
            let patience = if self.links.is_on_trial(feed, other) { LONGEST_TRIAL } else { LONGEST_WAIT };
            let is_on_its_way = likeness == Likeness::Copies && replaying.contains(&other.collector);
            if self.may_have_counted(rival, feed, sent) {
                match if likeness == Likeness::Copies {
                    self.audit(feed, parcel, other)
                } else {
                    Decision::Wait
                } {
                    Decision::Wait if waited >= patience + 2 * pause && !is_on_its_way => {
                        return Decision::Doubtful;
                    }
                    Decision::Wait => decision = Decision::Wait,
                    ruled => return ruled,
                }
            } else if (waited < DEFERENCE + pause || replaying.contains(&other.collector))
                && self.prefers(other, feed, strays)
                && now - rival.heard_at < PRESENCE
            {
                decision = Decision::Wait;
            }
        }
        decision
    }

    /// Whether a spare feed's parcel has come before its counted twins have sent as much.
    fn is_early(&self, feed: Feed, sent: Stretch) -> bool {
        let is_behind = |(other, peer): (Feed, &Receiver)| {
            !peer.stands_by && peer.prints.through < sent.to && self.links.are_twins(feed, other)
        };
        self.all[feed].stands_by && self.peers(feed).map(is_behind).reduce(|all, it| all && it) == Some(true)
    }

    /// What becomes of a parcel whose time has been counted from `other`, which is its copy.
    fn audit(&self, feed: Feed, parcel: &Parcel, other: Feed) -> Decision {
        let (lag, are_kin) = (self.lag_ms(feed, other), feed.kin == other.kin);
        let has = self.all[other].prints.look_for((parcel.sent, &parcel.prints), lag, are_kin);
        let is_sustained = self.links.are_sustained(feed, other)
            || self.by_votes(feed, other) == Likeness::Copies
            || self.are_copies_by_the_record(feed, other);
        // Order alone says nothing of records that have not been compared.
        let is_shown = !self.links.are_by_order(feed, other)
            || matches!(has, Has::All | Has::Sample)
            || self.surplus(feed, other).is_tried()
            || self.is_out_of_reach(feed, other);
        let is_sure = are_kin || (is_sustained && is_shown);
        let is_lost = self.all[other].has_lost_near(parcel.sent.cover(parcel.sent.earlier_by(lag)));
        let is_in_reach = lag > -OVERDUE_MS && !self.is_out_of_reach(feed, other);
        let may_yet_come = self.all[other].prints.through.ms_since(parcel.sent.to) + lag <= GUARD_MS;
        match has {
            _ if self.belie_declaration(feed, other) => Decision::Doubtful,
            _ if !is_sure || (!are_kin && self.may_have_parted(feed, parcel.sent, other)) => Decision::Wait,
            Has::All => Decision::Copy,
            // A group is still named for some seconds after its members have parted.
            Has::Unknown if !are_kin && self.are_hearsay_at(feed, other, parcel.sent.from) => Decision::Wait,
            Has::NotAll { .. } if is_in_reach && (may_yet_come || !is_lost) => Decision::Wait,
            _ if self.has_more_than(feed, other) => Decision::Doubtful,
            Has::NotAll { .. } if is_in_reach => Decision::Lost,
            _ => Decision::Copy,
        }
    }

    /// Two routers with the same few senders have the same prints, and no series to end their link. Only their order differs.
    fn may_have_parted(&self, feed: Feed, sent: Stretch, other: Feed) -> bool {
        let (own, peer) = (&self.all[feed], &self.all[other]);
        (own.variety.is_some_and(|(is_varied, _)| !is_varied) || self.links.are_moot(feed, other))
            && own.runs.reach_back_to(sent.from)
            && !own.runs.share_one_from(&peer.runs, sent.from)
    }

    /// Whether `one`'s copy should count rather than `other`'s.
    fn prefers(&self, one: Feed, other: Feed, strays: &Strays) -> bool {
        let strays = |feed: Feed| strays.get(&feed.collector).is_some_and(|(_, strays)| *strays);
        let (ones, others) = (self.votes(one, other), self.votes(other, one));
        let demerit =
            |feed, other_is_fuller| (strays(feed), other_is_fuller, &self.all[feed].rank, feed.source());
        demerit(one, (others.is_fuller(ones), self.has_more_than(other, one)))
            < demerit(other, (ones.is_fuller(others), self.has_more_than(one, other)))
    }

    /// Whether `rival` may have counted what `feed` takes to have been sent then.
    fn may_have_counted(&self, rival: &Receiver, feed: Feed, sent: Stretch) -> bool {
        let lag = self.all[feed].lag_behind(rival);
        rival.has_counted_near(sent.cover(sent.earlier_by(lag)), GUARD_MS)
    }

    /// Whether no other copy of what a feed sent then may have been counted, or `is_beside` it in the same sums.
    pub(super) fn is_clear(&self, feed: Feed, sent: Stretch, is_beside: impl Fn(Feed) -> bool) -> bool {
        !self
            .rivals_at(feed, sent.from)
            .any(|(other, rival, _)| is_beside(other) || self.may_have_counted(rival, feed, sent))
    }

    /// Whether a copy of a feed's records was counted before and after `during`, and none of its own since then began.
    pub(super) fn is_spare(&self, feed: Feed, during: Stretch) -> bool {
        let during = widen(during, GUARD_MS);
        let spans = |counted: &Spans| {
            counted.overlaps(&(i64::MIN..during.start)) && counted.overlaps(&(during.end..i64::MAX))
        };
        self.all.get(feed).is_some_and(|own| !own.counted.overlaps(&(during.start..i64::MAX)))
            && self
                .rivals(feed)
                .any(|(_, rival, likeness)| likeness == Likeness::Copies && spans(&rival.counted))
    }

    /// Whether a feed is being left out for another.
    pub(super) fn stands_by(&self, feed: Feed) -> bool {
        self.all.get(feed).is_some_and(|own| own.stands_by)
            && self.rivals(feed).any(|(_, it, _)| !it.stands_by)
    }

    /// Whether a feed that is still heard, and comes before it by its collector's name, is known to have its records.
    pub(super) fn has_proved_copy_before(&self, feed: Feed) -> bool {
        let own = &self.all[feed];
        self.rivals(feed).any(|(other, it, likeness)| {
            likeness == Likeness::Copies
                && own.heard_at - it.heard_at < OUTLASTED
                && (&it.rank.1, other.source()) < (&own.rank.1, feed.source())
        })
    }

    pub(super) fn is_spare_and_fuller(&self, feed: Feed) -> bool {
        self.all
            .get(feed)
            .is_some_and(|own| own.stands_by && own.votes.iter().any(|(_, it)| it.is_often_missed()))
            && self
                .rivals(feed)
                .any(|(other, it, _)| !it.stands_by && self.votes(feed, other).is_often_missed())
    }
}
