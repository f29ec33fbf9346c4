//! The dates that an earlier run gave its sampling rates, for a collector that has lost its disk.
//!
//! Other collectors take a new date for a change, and forget rates that differ. But a rate that is heard again may also
//! have been changed back. So it keeps its former date only where the others' rates already differed from it while it held.

use std::collections::BTreeMap;

use floodwall_flow::Domain;
use floodwall_model::Time;

use super::roster::{Rates, Roster, Term, of_domain};

#[derive(Default)]
pub(super) struct FormerRates {
    /// When each was first heard, and when it was last known to hold.
    terms: BTreeMap<Rates, (Time, Time)>,
    /// When the copy that they are from was sent.
    sent_at: Option<Time>,
    /// The latest date that another collector has given each of its own.
    others: BTreeMap<Rates, Time>,
    /// This run has lost some rates, so a copy that comes only now may be out of date.
    has_changed: bool,
}

impl FormerRates {
    /// Takes a copy of this collector's roster, unless it has had a newer one.
    pub(super) fn recall(&mut self, roster: &Roster, sent_at: Time) {
        if Some(sent_at) <= self.sent_at {
            return;
        }
        self.sent_at = Some(sent_at);
        let dates = |term: &Term| (term.since, term.until.map_or(sent_at, Time::start_of));
        let terms = roster.domain_rates.iter().filter(|_| !self.has_changed);
        self.terms = terms.map(|(rates, term)| (*rates, dates(term))).collect();
    }

    pub(super) fn compare(&mut self, other: &Roster) {
        for (rates, term) in &other.domain_rates {
            self.others.entry(*rates).and_modify(|it| *it = term.since.max(*it)).or_insert(term.since);
        }
    }

    /// Whatever rates follow are a change, though they may be former ones.
    pub(super) fn note_change(&mut self, domain: Domain) {
        self.has_changed = true;
        self.terms.retain(|(of, _), _| *of != domain);
    }

    pub(super) fn since(&self, rates @ (domain, _): Rates) -> Option<Time> {
        let (since, held_at) = *self.terms.get(&rates)?;
        let differing = self.others.range(of_domain(domain)).filter(|(other, _)| **other != rates);
        (*differing.map(|(_, since)| since).max()? < held_at).then_some(since)
    }
}
