//! Sampling rates that a router may have replaced while this collector did not hear it.
//!
//! Collectors share each rate's *term*, which says when it has been announced to them. After a restart or a silence, and until
//! it is announced again, a rate has a *rival* if another was announced later for the same sampler and scope. Records then get
//! the lower of the two, in partial windows.
//!
//! A router may also send each collector the flows of another sampler, under one name. That sends the same bytes as a change,
//! until one rate is announced between two announcements of the other. Such rates *coexist*, and are no rivals.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use floodwall_flow::RateSubject;
use floodwall_model::Time;
use serde::{Deserialize, Serialize};

use crate::span::{Ms, SECOND};

/// The most terms that are kept for one exporter, of this collector's and of the others'.
const MOST: usize = 4_096;
/// An announcement that ends a silence may have been sent this long before it arrived.
const PATH: Ms = SECOND;
/// Routers repeat their options sooner than this, so an older rate that has not been heard here is not meant for here.
const LONGEST_ROUND: Ms = 3_600 * SECOND;

/// A rate, or `None` for one that has lapsed.
type Rate = Option<NonZeroU32>;
pub(crate) type Shared = BTreeMap<(RateSubject, Rate), Term>;

/// When a rate was first and last announced. Both are zero if that is not known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Term {
    since: Time,
    last: Time,
    /// The longest time between two announcements.
    gap: Ms,
}

impl Term {
    fn at(time: Time) -> Self {
        Self { since: time, last: time, gap: 0 }
    }

    /// Whether the other rate was announced between two announcements of this one.
    fn surrounds(self, other: Self) -> bool {
        let is_inside = |time: Time| self.since < time && time < self.last;
        let is_covered = other.since <= self.since && self.last <= other.last;
        is_inside(other.since)
            || is_inside(other.last)
            || (is_covered && self.last.ms_since(self.since) > other.gap)
    }
}

/// One exporter's terms.
#[derive(Default)]
pub(crate) struct Terms {
    own: Shared,
    /// The same as the roster has them. Each change goes to every collector, so a repeat is noted only if it can matter.
    shared: Shared,
    others: Shared,
    /// The rivals that are in force.
    rivals: BTreeMap<RateSubject, Rate>,
}

fn of_subject(terms: &Shared, subject: RateSubject) -> impl Iterator<Item = (Rate, Term)> {
    terms.range((subject, None)..=(subject, Some(NonZeroU32::MAX))).map(|((_, rate), term)| (*rate, *term))
}

impl Terms {
    pub(crate) fn shared(&self) -> &Shared {
        &self.shared
    }

    /// Takes those that were saved with its rates.
    pub(crate) fn restore(&mut self, saved: &Shared) {
        (self.own, self.shared) = (saved.clone(), saved.clone());
    }

    /// Takes another collector's, or a copy of its own from an earlier run.
    pub(crate) fn compare(&mut self, others: &Shared) {
        for (rate, term) in others {
            let is_news = self.others.get(rate).map_or(self.others.len() < MOST, |it| it.last < term.last);
            self.others.extend(is_news.then_some((*rate, *term)));
        }
    }

    /// Takes an announcement that was `sent` then.
    pub(crate) fn note(&mut self, subject: RateSubject, rate: NonZeroU32, sent: Time) {
        let has_room = self.own.len() < MOST;
        match self.own.get_mut(&(subject, Some(rate))) {
            Some(term) if term.last > Time::default() => {
                (term.gap, term.last) = (term.gap.max(sent.ms_since(term.last)), term.last.max(sent));
            }
            known if known.is_some() || has_room => {
                _ = self.own.insert((subject, Some(rate)), Term::at(sent))
            }
            _ => {}
        }
    }

    /// Takes all the rates that now apply. One that is gone from a domain that still has others has lapsed.
    pub(crate) fn follow(&mut self, rates: impl Iterator<Item = (RateSubject, NonZeroU32)>, now: Time) {
        let term = |key| (key, self.own.get(&key).copied().unwrap_or_default());
        let mut own: Shared = rates.take(MOST).map(|(subject, rate)| term((subject, Some(rate)))).collect();
        let domains = BTreeSet::from_iter(own.keys().map(|(subject, _)| (subject.format, subject.domain)));
        for (&(subject, rate), &term) in &self.own {
            let lapse = if rate.is_some() { Term::at(now) } else { term };
            if domains.contains(&(subject.format, subject.domain))
                && of_subject(&own, subject).next().is_none()
                && now.ms_since(lapse.last) < LONGEST_ROUND
                && own.len() < MOST
            {
                own.insert((subject, None), lapse);
            }
        }
        self.shared.retain(|key, _| own.contains_key(key));
        self.own = own;
    }

    /// Brings up to date the shared terms that another collector may need. The router has been heard here since it `resumed`.
    pub(crate) fn share(&mut self, resumed: Time) {
        for (&(subject, rate), term) in &self.own {
            let shared = self.shared.entry((subject, rate)).or_insert(*term);
            let is_contested = of_subject(&self.others, subject).any(|(other, theirs)| {
                other != rate
                    && theirs.last >= shared.last
                    && !(shared.surrounds(theirs) && theirs.surrounds(*shared))
            });
            if is_contested || resumed.ms_since(shared.last) > PATH || shared.since != term.since {
                *shared = *term;
            }
        }
    }

    /// Finds the rivals anew, and returns whether there is a new one.
    pub(crate) fn review(&mut self, resumed: Time, now: Time) -> bool {
        let unheard = Term::at(Time(now.0 - LONGEST_ROUND));
        let mut rivals = BTreeMap::new();
        for (&(subject, rate), theirs) in self.others.iter().filter(|(key, _)| !self.own.contains_key(key)) {
            let own = of_subject(&self.own, subject).map(|(_, term)| term).max_by_key(|term| term.last);
            let own = own.unwrap_or(unheard);
            let may_have_missed = resumed.ms_since(own.last) > PATH && theirs.last > own.last;
            if may_have_missed && !own.surrounds(*theirs) {
                let known = rivals.entry(subject).or_insert(rate);
                *known = known.iter().chain(&rate).min().copied();
            }
        }
        let is_new = |(subject, rate)| {
            self.rivals.get(subject) != Some(rate) && of_subject(&self.own, *subject).next().is_some()
        };
        let has_news = rivals.iter().any(is_new);
        self.rivals = rivals;
        has_news
    }

    pub(crate) fn rivals(&self) -> &BTreeMap<RateSubject, Rate> {
        &self.rivals
    }
}
