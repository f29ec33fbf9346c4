//! What is kept of one attack, and how two records of it merge.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_model::{Class, CustomerId, Epoch, NodeName, RuleId, Time, Volume};
use floodwall_rules::{Attack, Rule};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::curve::Curve;
use crate::gist::Gist;
use crate::totals::Totals;

/// A curve begins this many seconds before the flood, to show the onset.
pub(crate) const LEAD_SECONDS: i64 = 2;
/// An attack's last seconds may never be read, and the newest seconds of one that goes on have yet to be.
const UNREAD_SECONDS: i64 = 6;
/// However soon an attack ends, its rule may be installed and described for this long after it began.
pub(crate) const ONSET_MS: i64 = 10_000;
const UNDATED: Time = Time(0);

/// The part of a record that searches read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub id: RuleId,
    pub target: IpNet,
    pub customer: String,
    #[serde(default)]
    pub customer_id: CustomerId,
    pub began_at: Time,
    pub ended_at: Option<Time>,
    /// As in [`Attack`].
    #[serde(default)]
    pub(crate) postponed_ms: i64,
    #[serde(default)]
    pub(crate) gave_way: bool,
    /// Earlier seconds are another owner's or another attack's.
    pub(crate) counts_from: Epoch,
    /// When the recorder last added to it or, once it has ended, when its story was told.
    pub(crate) updated_at: Time,
    pub totals: Totals,
    /// The ledger lost it, so it ended where its record broke off.
    pub is_abandoned: bool,
    pub gist: Gist,
}

impl Head {
    pub(crate) fn of(attack: &Attack, rule: &Rule, totals: Totals, updated_at: Time) -> Self {
        let Attack { target, began_at, ended_at, postponed_ms, gave_way, counts_from, .. } = *attack;
        let (id, customer) = (attack.id.clone(), attack.customer.clone());
        Self {
            id,
            target,
            customer,
            customer_id: attack.customer_id,
            began_at,
            ended_at,
            postponed_ms,
            gave_way,
            counts_from,
            updated_at,
            totals,
            is_abandoned: false,
            gist: Gist::of(attack, rule),
        }
    }

    /// Whether no second is missing or incomplete, so that the totals are more than lower bounds.
    pub fn is_complete(&self) -> bool {
        // The onset is in sight if the second before it is. An operator's rule may have no flood.
        let first = self.totals.flood.map_or(Epoch::MAX, |(onset, _)| onset - 1);
        let first = first.min(self.began_at.epoch() + 1).max(self.counts_from);
        let last = self.last_known().epoch() - UNREAD_SECONDS;
        // A flood may have gone on after an operator ended its rule.
        let is_over = |(_, flood_end): (Epoch, Epoch)| {
            let is_seen_to_stop = |end: Epoch| flood_end < end - 2 && !self.lacks_any(first..end);
            flood_end <= last || self.ended_at.map(Time::epoch).is_none_or(is_seen_to_stop)
        };
        !self.totals.lacks_its_end
            && !self.lacks_any(first..last.max(first + 2) + 1)
            && self.totals.flood.is_none_or(is_over)
    }

    /// Whether it has every second up to its last few, even if its flood outlasted it.
    pub fn has_its_seconds(&self) -> bool {
        !self.totals.was_uncounted
            && !self.lacks_any(self.began_at.epoch()..self.last_known().epoch() - UNREAD_SECONDS)
    }

    /// Whether it has ended without some of its last few seconds. The flood may be whole, but not what the filter dropped.
    pub fn lacks_last_drops(&self) -> bool {
        let last = |end: Epoch| (end - UNREAD_SECONDS).max(self.began_at.epoch() + 1)..end;
        self.ended_at.is_some_and(|at| self.lacks_any(last(at.epoch())))
    }

    /// The least and the most milliseconds from its flood's onset until every edge had its rule. The least runs from the
    /// detection, and the most from the start of the last second that is known to have been under the limits.
    pub fn time_to_block(&self) -> Option<(i64, Option<i64>)> {
        let first = (self.gist.was_proved && !self.is_inherited()).then_some(self.began_at);
        let detected_at = self.gist.later_flood.map(|it| it.detected_at).or(first)?;
        let (installed_at, calm) = (self.gist.blocked_at()?, self.onset().min(detected_at.epoch()) - 1);
        let most = (!self.lacks_any(calm..calm + 1)).then(|| installed_at.ms_since(Time::start_of(calm)));
        Some((installed_at.ms_since(detected_at), most))
    }

    /// Whether any second before its last is missing or incomplete. Another copy's curve may then hold more than its head shows.
    pub(crate) fn has_gaps(&self) -> bool {
        let first = self.first_second();
        self.lacks_any(first..self.last_known().epoch().max(first + 1))
    }

    fn lacks_any(&self, seconds: Range<Epoch>) -> bool {
        !seconds.is_empty() && self.totals.sums.complete.gaps(&seconds).next().is_some()
    }

    /// Behind late export a flood begins well before it is detected.
    pub fn first_second(&self) -> Epoch {
        self.totals.flood.map_or(Epoch::MAX, |(first, _)| first).min(self.began_at.epoch())
    }

    /// The second by which it is dated. An operator's rule can be much older than the flood that it meets.
    pub fn onset(&self) -> Epoch {
        self.totals.flood.map_or(self.began_at.epoch(), |(first, _)| first)
    }

    /// An operator's rule, and one that came with its target, are attacks only once they have met a flood.
    pub fn is_attack(&self) -> bool {
        !self.gave_way
            && (self.totals.flood.is_some()
                || (self.gist.incident.is_some() && self.gist.was_proved && !self.is_inherited()))
    }

    /// The seconds that its curve spans. The newest seconds of one that goes on are still being reported.
    pub(crate) fn span(&self) -> Range<Epoch> {
        let end = self.last_known().epoch() + if self.ended_at.is_some() { 1 } else { -2 };
        let end = end.max(self.began_at.epoch() + 1);
        (self.first_second() - LEAD_SECONDS).max(self.counts_from).min(end - 1)..end
    }

    /// Whether it began as its target changed hands.
    pub(crate) fn is_inherited(&self) -> bool {
        self.id.contains('.')
    }

    pub(crate) fn last_known(&self) -> Time {
        self.ended_at.unwrap_or(self.updated_at)
    }

    /// Its place in the order of searches.
    pub fn key(&self) -> (Time, RuleId) {
        (self.began_at, self.id.clone())
    }

    /// An end is final, and the earlier of two stands: a restored ledger can end an attack again. Only the date of its commit
    /// can move it.
    fn ending(&self) -> Option<(Reverse<Time>, i64)> {
        self.ended_at.map(|at| (Reverse(at.plus_ms(-self.postponed_ms)), self.postponed_ms))
    }

    /// Whether it has an end that another copy, which reaches to this second, knows nothing of and runs past.
    pub(crate) fn ends_before(&self, other: &Self, reaches_to: Option<Epoch>) -> bool {
        self.ending() > other.ending() && reaches_to > self.ended_at.map(Time::epoch)
    }

    /// Whose story stands. That is the newest until the attack has ended, and then the first. Its rule may go on for another
    /// owner, and a controller that restarts or was away can only tell it as it is by then.
    fn prevails_over(&self, other: &Self) -> bool {
        let rank = |it: &Self| {
            let (is_past, at) = (it.is_told_afterwards(), it.updated_at.0);
            (it.ending(), !it.is_part(), !is_past, if is_past { -at } else { at })
        };
        rank(self) >= rank(other)
    }

    fn is_told_afterwards(&self) -> bool {
        self.ended_at.is_some() && self.updated_at.ms_since(self.began_at) > ONSET_MS
    }

    pub(crate) fn merge(&mut self, mut other: Self) {
        if other.prevails_over(self) {
            std::mem::swap(self, &mut other);
        }
        if other.ended_at == self.ended_at && other.is_told_afterwards() {
            (other.gist.flooded, other.gist.installed_at) = (self.gist.flooded, None);
        }
        self.totals.merge(other.totals);
        self.gist.merge(other.gist);
    }

    /// Whether merging `other` would teach this head anything about the attack.
    pub(crate) fn is_behind(&self, other: &Self) -> bool {
        self.totals.is_behind(&other.totals)
            || self.ending() < other.ending()
            || (self.is_part() && !other.is_part())
    }

    pub(crate) fn is_part(&self) -> bool {
        self.updated_at == UNDATED
    }

    /// Notes that the rest of its record may be lacking. Once it has ended, any whole copy is then newer.
    pub(crate) fn mark_as_part(&mut self) {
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
        *self = Self { dropped: self.dropped.larger(to.dropped), peak: self.peak.larger(to.peak) };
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
            *peak = peak.larger(volume);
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
    pub(crate) fn describe(&mut self, story: String, edges: BTreeMap<NodeName, AtEdge>) {
        self.head.totals.dropped = edges.values().map(|edge| edge.dropped).sum();
        let details = self.details.get_or_insert_default();
        (details.story, details.edges) = (story, edges);
    }

    pub(crate) fn merge(mut self, mut other: Self) -> Self {
        if other.head.prevails_over(&self.head) {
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
