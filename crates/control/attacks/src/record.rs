//! What is kept of one attack, and how two records of it merge.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use floodwall_model::{Class, Epoch, NodeName, RuleId, Time, Volume};
use ipnet::IpNet;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::curve::{Curve, larger};
use crate::search::is_found_by;

/// A rule's last seconds are never read, and the newest seconds of one in force have yet to be.
const UNREAD_SECONDS: i64 = 6;
/// Behind late export, a target can change hands this long before its flood is detected.
const LATE_SECONDS: i64 = 600;
const UNDATED: Time = Time(0);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// The most that was sent at the target in one second.
    pub peak: Volume,
    /// What the routers saw in the seconds that were over the limit.
    pub seen: Volume,
    pub dropped: Volume,
    /// The first and the last second that was over the limit.
    pub flood: Option<(Epoch, Epoch)>,
    /// The seconds for which every router and edge had reported.
    pub(crate) complete: RangeSet<Epoch>,
}

impl Totals {
    /// Takes in all that a part of the curve says, except for `seen`, which is a sum.
    pub(crate) fn extend(&mut self, curve: &Curve) {
        for (&epoch, second) in &curve.0 {
            self.peak = larger(self.peak, second.offered().unwrap_or_default());
            self.widen(second.is_flood.then_some((epoch, epoch)));
            self.complete.extend(second.is_complete().then_some(epoch..epoch + 1));
        }
    }

    fn widen(&mut self, flood: Option<(Epoch, Epoch)>) {
        self.flood = self.flood.into_iter().chain(flood).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
    }

    fn merge(&mut self, other: Self) {
        (self.peak, self.seen) = (larger(self.peak, other.peak), larger(self.seen, other.seen));
        self.dropped = larger(self.dropped, other.dropped);
        self.widen(other.flood);
        self.complete.extend(other.complete);
    }

    /// What the flood came to.
    pub fn volume(&self) -> Volume {
        larger(larger(self.seen, self.dropped), self.peak)
    }

    pub fn flood_seconds(&self) -> Option<u64> {
        self.flood.map(|(first, last)| last.abs_diff(first) + 1)
    }
}

/// The part of a record that searches read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub id: RuleId,
    pub target: IpNet,
    pub customer: String,
    pub began_at: Time,
    pub ended_at: Option<Time>,
    /// When the recorder last added to it.
    pub(crate) updated_at: Time,
    pub totals: Totals,
}

impl Head {
    /// Whether no second is missing or incomplete, so that the totals are more than lower bounds.
    pub fn is_complete(&self) -> bool {
        let (first, last) = (self.judged_from(), self.last_known().epoch() - UNREAD_SECONDS);
        let last = last.max(first);
        // A flood may have gone on after an operator ended its rule.
        let is_over = |(_, flood_end): (Epoch, Epoch)| self.ended_at.is_none() || flood_end <= last;
        self.totals.complete.gaps(&(first..last + 1)).next().is_none()
            && self.totals.flood.is_none_or(is_over)
    }

    /// Whether any second before its last is missing or incomplete. Another copy's curve may then hold more than its head shows.
    pub(crate) fn has_gaps(&self) -> bool {
        let first = self.first_second();
        self.totals.complete.gaps(&(first..self.last_known().epoch().max(first + 1))).next().is_some()
    }

    /// The second after its detection, or its last if the target had changed hands by then.
    pub(crate) fn judged_from(&self) -> Epoch {
        let handed_over = self.ended_at.filter(|ended_at| *ended_at < self.began_at);
        handed_over.map_or(self.began_at.epoch() + 1, Time::epoch)
    }

    /// Behind late export a flood begins well before it is detected.
    pub fn first_second(&self) -> Epoch {
        self.totals.flood.map_or(Epoch::MAX, |(first, _)| first).min(self.began_at.epoch())
    }

    /// The id of its rule or alert. If the target changes hands, each later owner has a record with a longer id.
    pub(crate) fn rule(&self) -> &str {
        self.id.split_once('.').map_or(&*self.id, |(rule, _)| rule)
    }

    /// Whether it began as its target changed hands.
    pub(crate) fn is_inherited(&self) -> bool {
        *self.id != *self.rule()
    }

    /// Whether it is a record of the rule or alert with this id that was detected in this second. The id alone does not
    /// say, since a history that a restore has abandoned may have used it too.
    pub(crate) fn is_of(&self, rule: &str, detected_in: Epoch) -> bool {
        let after = self.began_at.epoch() - detected_in;
        self.rule() == rule && if self.is_inherited() { after >= -LATE_SECONDS } else { after == 0 }
    }

    /// Of two records of one rule, whether this is a later owner's.
    pub(crate) fn succeeds(&self, other: &Self) -> bool {
        (self.is_inherited(), self.began_at) > (other.is_inherited(), other.began_at)
    }

    /// Ends it, and returns the head for the target's next owner. Behind late export that can precede the detection.
    pub(crate) fn hand_over(&mut self, customer: String, began_at: Time) -> Self {
        let id = format!("{}.{}", self.rule(), began_at.epoch()).into();
        let next = Self { id, customer, began_at, totals: Totals::default(), ..self.clone() };
        self.ended_at = Some(began_at.plus_ms(-1));
        next
    }

    pub(crate) fn last_known(&self) -> Time {
        self.ended_at.unwrap_or(self.updated_at)
    }

    /// Its place in the order of searches.
    pub fn key(&self) -> (Time, RuleId) {
        (self.began_at, self.id.clone())
    }

    /// An end is final, and the earlier of two stands: a controller may not know that the target changed hands.
    fn ending(&self) -> Option<Reverse<Time>> {
        self.ended_at.map(Reverse)
    }

    fn is_newer_than(&self, other: &Self) -> bool {
        (self.ending(), self.updated_at) >= (other.ending(), other.updated_at)
    }

    pub(crate) fn merge(&mut self, mut other: Self) {
        if other.is_newer_than(self) {
            std::mem::swap(self, &mut other);
        }
        self.totals.merge(other.totals);
    }

    /// Whether merging `other` would teach this head anything about the attack.
    pub(crate) fn is_behind(&self, other: &Self) -> bool {
        let mut totals = self.totals.clone();
        totals.merge(other.totals.clone());
        totals != self.totals || self.ending() < other.ending() || (self.is_part() && !other.is_part())
    }

    pub(crate) fn is_part(&self) -> bool {
        self.updated_at == UNDATED
    }

    /// Notes that the rest of its record may be lacking. Its complete seconds are then those of the curve that is saved
    /// with it, and once it has ended, any whole copy is newer.
    pub(crate) fn mark_as_part(&mut self) {
        self.totals.complete.clear();
        self.updated_at = self.ended_at.map_or(self.updated_at, |_| UNDATED);
    }
}

/// What one edge dropped of one attack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AtEdge {
    pub dropped: Volume,
    pub peak: Volume,
}

impl AtEdge {
    pub(crate) fn raise(&mut self, to: Self) {
        *self = Self { dropped: larger(self.dropped, to.dropped), peak: larger(self.peak, to.peak) };
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Details {
    /// The rule or alert as the API shows it. It is JSON, so that it outlives changes to the ledger's types.
    pub story: String,
    /// Each kind of traffic's busiest second of the flood.
    pub vectors: BTreeMap<Class, Volume>,
    /// The edges that dropped any of it.
    pub edges: BTreeMap<NodeName, AtEdge>,
}

impl Details {
    pub(crate) fn raise_vectors(&mut self, second: impl IntoIterator<Item = (Class, Volume)>) {
        for (class, volume) in second.into_iter().filter(|(_, volume)| volume.packets > 0) {
            let peak = self.vectors.entry(class).or_default();
            *peak = larger(*peak, volume);
        }
    }

    /// The story of `self` stands.
    fn merge(&mut self, older: Self) {
        self.raise_vectors(older.vectors);
        for (name, theirs) in older.edges {
            self.edges.entry(name).or_default().raise(theirs);
        }
    }
}

/// All of a record, or a part of it that can be merged into the rest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub head: Head,
    pub details: Option<Details>,
    pub curve: Curve,
}

impl Record {
    pub(crate) fn merge(mut self, mut other: Self) -> Self {
        if other.head.is_newer_than(&self.head) {
            std::mem::swap(&mut self, &mut other);
        }
        self.head.merge(other.head);
        match (&mut self.details, other.details) {
            (Some(details), Some(older)) => details.merge(older),
            (details, older) => *details = details.take().or(older),
        }
        self.curve.merge(other.curve.0);
        self
    }
}

/// Which attacks are wanted. They come newest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Search {
    /// Only those that had not ended by then.
    pub from: Option<Time>,
    /// Only those whose [`Head::first_second`] is earlier.
    pub to: Option<Epoch>,
    /// Only those whose [`Head::key`] is less.
    pub before: Option<(Time, RuleId)>,
    pub customer: Option<String>,
    /// Only those whose target overlaps this.
    pub within: Option<IpNet>,
    /// As for [`is_found_by`].
    pub text: String,
    pub limit: usize,
}

impl Search {
    /// Every record that it finds has a lesser key.
    pub(crate) fn end(&self) -> (i64, &str) {
        let to = self.to.map_or(i64::MAX, |to| to.saturating_add(LATE_SECONDS).saturating_mul(1000));
        self.before.iter().map(|(time, id)| (time.0, &**id)).fold((to, ""), Ord::min)
    }

    pub(crate) fn matches(&self, head: &Head) -> bool {
        let never_began = head.is_inherited() && head.ended_at.is_some_and(|at| at < head.began_at);
        !never_began
            && self.from.zip(head.ended_at).is_none_or(|(from, ended_at)| ended_at >= from)
            && self.to.is_none_or(|to| head.first_second() < to)
            && self.customer.as_ref().is_none_or(|customer| head.customer == *customer)
            && self.within.is_none_or(|within| within.contains(&head.target) || head.target.contains(&within))
            && is_found_by(&self.text, &head.customer, head.target)
    }
}
