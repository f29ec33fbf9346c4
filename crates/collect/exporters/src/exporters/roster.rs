//! What a collector remembers of its exporters across a restart.
//!
//! Without it, a restart would turn a silent router's partial windows into complete ones, and take the router off the
//! list that operators see. The collector keeps it on its disk, and the replicas keep a copy in case that is lost
//! or old. The copy also shows whether the sampling rates on that disk are still the routers', and so do the rosters of the other
//! collectors, which have gone on listening meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use floodwall_flow::{Domain, StreamId};
use floodwall_model::{Epoch, Time};
use serde::{Deserialize, Serialize};

use super::{Exporters, MAX_EXPORTERS};
use crate::exporter::{Exporter, settings_of};
use crate::health::PROMPT;
use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::stream::{GONE, WARM_UP, source_of};

/// Lags are rounded up to this, so that the roster seldom changes.
const LAG_GRAIN: Ms = 100;
/// Nobody sees the windows of a collector that reaches no replica, so they can wait this long at no cost.
const LONGEST_RECOLLECTION: Ms = 60 * SECOND;
/// Another collector dates new rates within this time of when they would have come here.
const NOTED_WITHIN: Ms = SECOND;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    names: BTreeSet<IpAddr>,
    /// The lags, in milliseconds, that are too long to be learned again while a stream warms up. A router whose flows
    /// last a minute shows that only when one ends, and until then its windows would be called complete too soon.
    lags: BTreeMap<IpAddr, i64>,
    /// When each silent exporter was last heard.
    silent_since: BTreeMap<IpAddr, Epoch>,
    /// The source of each sFlow agent that goes by its own address.
    sources: BTreeMap<IpAddr, IpAddr>,
    /// The former address of each router that has moved.
    former_names: BTreeMap<IpAddr, IpAddr>,
    /// The sFlow agents that never pause for long. One that is silent after a restart may be stalled.
    busy: BTreeSet<IpAddr>,
    /// See [`floodwall_flow::Decoder::rate_digests`].
    rates: BTreeSet<u64>,
    /// See [`floodwall_flow::Decoder::domain_rates`].
    domain_rates: BTreeMap<(Domain, u64), Term>,
    /// The streams that windows wait for, and when each silent one was last heard.
    streams: BTreeMap<StreamId, Option<Epoch>>,
}

/// When a collector has known a domain to have some rates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Term {
    since: Time,
    /// `None` while its exporter is being heard.
    until: Option<Epoch>,
}

impl Exporters {
    /// What is to be saved of the exporters themselves. It seldom changes.
    pub fn roster(&self) -> Roster {
        let mut roster = Roster { rates: self.decoder.rate_digests(), ..Roster::default() };
        for (&name, exporter) in self.exporters.iter().filter(|(_, exporter)| !exporter.has_left) {
            let (lag, last_heard) = (exporter.seen_lag(), Time(exporter.last_heard + self.windows.shift()));
            let is_silent = exporter.has_fallen_silent(self.now);
            roster.names.insert(name);
            let is_busy = exporter.streams.values().any(|stream| stream.queue.is_busy());
            roster.busy.extend((is_busy || exporter.expected_since.is_some()).then_some(name));
            roster
                .lags
                .extend((lag > PROMPT).then_some((name, (lag + LAG_GRAIN - 1) / LAG_GRAIN * LAG_GRAIN)));
            roster.silent_since.extend(is_silent.then_some((name, last_heard.epoch())));
            let epoch = |moment: Ms| Time(moment + self.windows.shift()).epoch();
            roster
                .streams
                .extend(exporter.expected_streams(self.now).map(|(id, since)| (id, since.map(epoch))));
            roster.sources.extend((exporter.source != name).then_some((name, exporter.source)));
            roster.former_names.extend(exporter.former_name.map(|former| (name, former)));
        }
        for (&rates @ ((name, ..), _), &since) in &self.rates_since.1 {
            roster
                .domain_rates
                .insert(rates, Term { since, until: self.rates_held_at(name).map(Time::epoch) });
        }
        roster
    }

    /// When an exporter's rates were last known to hold, unless they do now.
    fn rates_held_at(&self, name: IpAddr) -> Option<Time> {
        match self.exporters.get(&name).filter(|it| it.is_heard() && !it.has_unconfirmed_rates) {
            Some(it) => (it.has_left || it.has_fallen_silent(self.now))
                .then(|| Time(it.last_heard + self.windows.shift())),
            None => Some(self.loaded_rates_held_at.get(&name).copied().unwrap_or_default()),
        }
    }

    /// Keeps windows open until [`Self::recollect`] is called, or for a minute. A collector's own disk may be empty or old,
    /// so the rates on it are withheld until then too, or until [`Self::believe_saved_rates`].
    pub fn await_recollection(&mut self) {
        for ((name, ..), _) in self.decoder.domain_rates() {
            self.exporters.entry(name).and_modify(|exporter| exporter.has_unconfirmed_rates = true);
        }
        self.decoder.withhold_rates();
        self.recollecting_until = self.now + LONGEST_RECOLLECTION;
    }

    /// Takes over the exporters that another node remembers of an earlier run. Only a copy that `is_newer` than the disk
    /// can show that the rates on that are outdated.
    pub fn recollect(&mut self, roster: &Roster, is_newer: bool) {
        if self.now - self.started_at < GONE {
            self.take_over(roster, is_newer);
            let is_outdated = |name, digest| {
                let differs = !roster.rates.contains(&digest);
                (roster.names.contains(&name) && (is_newer || !differs)).then_some(differs)
            };
            self.release_rates(is_outdated);
        }
        (self.recollecting_until, self.recollections) = (LONG_AGO, self.recollections + 1);
        // One replica may have restarted too, and know nothing. If two have, no more is to be learned.
        for (name, exporter) in &mut self.exporters {
            exporter.has_unconfirmed_rates &= self.recollections < 2 && !roster.names.contains(name);
        }
    }

    /// The same for a copy that may be too old to speak of rates.
    pub fn recall(&mut self, roster: &Roster) {
        if self.now - self.started_at < GONE {
            self.inherit(roster);
        }
    }

    /// Notes when the rates that were saved with a roster held. Earlier releases' rosters do not say.
    pub fn date_saved_rates(&mut self, roster: &Roster, saved_at: Time) {
        for rates @ ((name, ..), _) in self.decoder.domain_rates() {
            let term = roster.domain_rates.get(&rates);
            self.rates_since.1.insert(rates, term.map(|it| it.since).unwrap_or_default());
            self.loaded_rates_held_at
                .insert(name, term.and_then(|it| it.until).map_or(saved_at, Time::start_of));
        }
    }

    pub(super) fn date_new_rates(&mut self, now: Time) {
        let (revision, known) = &self.rates_since;
        if *revision != self.decoder.revision() {
            let since = |rates| *known.get(&rates).unwrap_or(&now);
            let dated = self.decoder.domain_rates().into_iter().map(|rates| (rates, since(rates)));
            self.rates_since = (self.decoder.revision(), dated.collect());
        }
    }

    /// Forgets the saved rates of each domain to which another roster has given others since. Rates that differed before
    /// show nothing, since a router may send each collector the flows of another sampler.
    pub fn compare_rates(&mut self, other: &Roster) {
        let newer = other
            .domain_rates
            .iter()
            .filter(|(((name, ..), _), term)| Some(&term.since) > self.loaded_rates_held_at.get(name));
        let misled = self.decoder.contradict_rates(&newer.map(|(rates, _)| *rates).collect());
        if !misled.is_empty() {
            self.handle_released(misled);
        }
    }

    /// Forgets the rates of each router that another collector was given others by while it was not heard here.
    pub fn forget_missed_rates(&mut self, other: &Roster) {
        self.date_new_rates(Time(self.now + self.windows.shift()));
        let mut outdated = BTreeSet::new();
        for (rates @ &(domain @ (name, ..), _), since) in &self.rates_since.1 {
            let theirs = other.domain_rates.range((domain, 0)..=(domain, u64::MAX));
            let changed_at = theirs.map(|(_, term)| term.since).max();
            if !other.domain_rates.contains_key(rates)
                && changed_at.is_some_and(|at| *since < at && self.may_have_missed(name, at))
            {
                outdated.insert(name);
            }
        }
        for name in outdated {
            self.decoder.forget_rates(name);
            if let Some(exporter) = self.exporters.get_mut(&name).filter(|it| !it.has_fallen_silent(self.now))
            {
                exporter.doubt_rates(self.now);
            }
        }
    }

    /// Whether an exporter may have gone unheard at a time.
    fn may_have_missed(&self, name: IpAddr, at: Time) -> bool {
        let exporter = self.exporters.get(&name).filter(|it| it.is_heard());
        let noted =
            Span { from: at.0 - self.windows.shift() - NOTED_WITHIN, to: at.0 - self.windows.shift() };
        exporter.and_then(|it| it.silence).is_some_and(|silence| silence.overlaps(noted))
            || (exporter.is_none_or(|it| it.has_fallen_silent(self.now))
                && self.rates_held_at(name) < Some(at))
    }

    /// While it reaches no replica, nothing says whether a silent router has changed its rates. They prove no flood until one has spoken.
    pub fn set_isolated(&mut self, is_isolated: bool) {
        for exporter in self.exporters.values_mut() {
            let is_unchecked = exporter.has_unchecked_rates || exporter.has_fallen_silent(self.now);
            exporter.has_unchecked_rates = is_isolated && is_unchecked;
        }
    }

    /// Stops windows from waiting for the streams of an earlier run that have gone on elsewhere, once they have had the time to
    /// be heard here.
    pub fn end_absences(&mut self, has_moved: impl Fn(&StreamId, u32) -> bool) {
        if (WARM_UP..GONE).contains(&(self.now - self.started_at)) {
            for exporter in self.exporters.values_mut() {
                let absent = exporter.absent_streams(self.now).map(|(id, _)| id);
                for id in Vec::from_iter(absent.filter(|id| has_moved(id, source_of(id)))) {
                    exporter.end_absence(id, self.now);
                }
            }
        }
    }

    /// Applies the saved rates that no other node has spoken of. They count records, but prove no flood until one has.
    pub fn believe_saved_rates(&mut self) {
        self.release_rates(|_, _| Some(false));
    }

    fn release_rates(&mut self, is_outdated: impl Fn(IpAddr, u64) -> Option<bool>) {
        let misled = self.decoder.release_rates(is_outdated);
        self.handle_released(misled);
    }

    fn handle_released(&mut self, misled: Vec<IpAddr>) {
        for name in misled {
            self.exporters.entry(name).and_modify(|exporter| exporter.doubt_rates(self.now));
        }
        self.exporters.values_mut().for_each(|exporter| exporter.learned = true);
    }

    /// Takes over the exporters of an earlier run. Windows lack each until it is heard, or has been silent for as long
    /// as any exporter is waited for.
    pub fn inherit(&mut self, roster: &Roster) {
        self.take_over(roster, true);
    }

    /// Only a roster that `is_newer` than any before says which streams a known exporter has.
    fn take_over(&mut self, roster: &Roster, is_newer: bool) {
        let (now, shift) = (self.now, self.windows.shift());
        let last_heard = |silent_since: Option<&Epoch>| {
            silent_since
                .map_or(now, |epoch| epoch.saturating_mul(SECOND).saturating_sub(shift).clamp(LONG_AGO, now))
        };
        for &name in &roster.names {
            let streams = roster.streams.iter().filter(|(id, _)| id.source.ip() == name);
            let streams = streams.map(|(id, since)| (*id, last_heard(since.as_ref())));
            let lag = roster.lags.get(&name).copied().unwrap_or(0);
            if let Some(exporter) = self.exporters.get_mut(&name) {
                // The first replica to answer may itself have restarted, and know nothing.
                if self.now - self.started_at < LONGEST_RECOLLECTION {
                    exporter.recollect(lag, roster.busy.contains(&name), self.now);
                    if is_newer {
                        exporter.inherit_streams(streams, now);
                    }
                }
                continue;
            }
            if self.exporters.len() >= MAX_EXPORTERS {
                continue;
            }
            let (source, former_name) =
                (*roster.sources.get(&name).unwrap_or(&name), roster.former_names.get(&name).copied());
            let Some(router) = settings_of(name, source, former_name, &self.settings) else { continue };
            let mut exporter = Exporter::new(router, source, self.now);
            exporter.last_heard = last_heard(roster.silent_since.get(&name));
            exporter.inherit_streams(streams, now);
            exporter.absent_until = exporter.last_heard + GONE;
            (exporter.inherited_lag, exporter.former_name) = (lag, former_name);
            exporter.expected_since = roster.busy.contains(&name).then_some(self.started_at);
            self.exporters.insert(name, exporter);
            if source != name {
                self.agents.restore(source, name, self.now);
            }
        }
    }
}
