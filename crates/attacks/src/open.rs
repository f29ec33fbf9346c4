//! One attack that is being recorded.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{Class, ClassLimit, ClassSet, Epoch, NodeName, Time, Volume};
use indexmap::IndexSet;
use ipnet::IpNet;

use crate::curve::{Curve, CurveSecond, Figure};
use crate::record::{AtEdge, Details, Head, Record};
use crate::recorder::Attack;
use crate::windows::{ByClass, LEAD_SECONDS, Lead, LeadSecond, Schedule};

#[derive(Debug)]
pub(crate) struct Open {
    pub(crate) head: Head,
    /// Without its edges.
    pub(crate) details: Details,
    /// By each edge's place in `Recorder::edges`. Hundreds of edges report on every rule each second.
    pub(crate) edges: Vec<AtEdge>,
    /// The seconds that have yet to be saved.
    pub(crate) curve: Curve,
    pub(crate) has_filter: bool,
    pub(crate) detected_in: Epoch,
    /// It is not saved or shown until the other controllers have said whose it is.
    pub(crate) awaits_peers: bool,
    pub(crate) limit: Option<ClassLimit>,
    pub(crate) kinds: Option<ClassLimit>,
    pub(crate) row: Option<IpNet>,
    has_exempt_traffic: bool,
    /// The readings of the seconds up to the detection. Unlike windows they have no exempt traffic, but may be short.
    early_readings: BTreeMap<Epoch, ByClass>,
    /// Earlier seconds belong to the target's previous record.
    pub(crate) free_from: Epoch,
    /// False for one that was over when the recorder heard of it. No window is read for that.
    pub(crate) is_followed: bool,
    /// `None` once it is complete.
    pub(crate) lead: Option<Lead>,
    /// The first second by which the record's totals are judged is complete. It is recorded so only once the lead is.
    is_completeness_held: bool,
    /// The drops of earlier seconds may have been reported before the recorder knew of the attack.
    pub(crate) listening_from: Epoch,
    /// For each recent second, what the edges dropped, and how many of them could not count.
    pub(crate) drops: BTreeMap<Epoch, (Volume, usize)>,
    /// The recent seconds whose readings named nothing missing, until their windows are known to agree.
    pub(crate) unconfirmed: BTreeSet<Epoch>,
    /// The newest second that was seen, and its load.
    pub(crate) seen: (Epoch, Figure, Option<f64>),
    pub(crate) dropping: Figure,
    /// `None` if the ledger has changed since.
    pub(crate) details_saved_at: Option<Time>,
}

impl Open {
    pub(crate) fn new(
        head: Head,
        has_filter: bool,
        detected_in: Epoch,
        edges: Vec<AtEdge>,
        now: Time,
    ) -> Self {
        Self {
            is_followed: head.ended_at.is_none(),
            head,
            details: Details::default(),
            edges,
            curve: Curve::default(),
            has_filter,
            detected_in,
            awaits_peers: false,
            limit: None,
            kinds: None,
            row: None,
            has_exempt_traffic: false,
            early_readings: BTreeMap::new(),
            free_from: Epoch::MIN,
            lead: None,
            is_completeness_held: false,
            listening_from: now.epoch(),
            drops: BTreeMap::new(),
            unconfirmed: BTreeSet::new(),
            seen: Default::default(),
            dropping: Figure::default(),
            details_saved_at: None,
        }
    }

    pub(crate) fn is_inherited(&self) -> bool {
        self.head.is_inherited()
    }

    /// Takes what the ledger says of it now.
    pub(crate) fn follow(&mut self, attack: &Attack) {
        (self.head.ended_at, self.row) = (attack.ended_at, attack.row);
        (self.limit, self.kinds) = (attack.limit, attack.kinds);
        self.has_exempt_traffic = attack.has_exempt_traffic;
        (self.details.story, self.details_saved_at) = (attack.story.clone(), None);
        if let Some(traffic) = attack.proof.as_ref().filter(|_| !self.is_inherited()) {
            let traffic = self.flood_in(traffic);
            self.head.totals.peak = traffic.iter().map(|(_, volume)| *volume).sum();
            self.details.raise_vectors(traffic);
            let epoch = attack.proved_at.epoch().max(self.free_from);
            self.add(epoch, CurveSecond { is_flood: true, ..CurveSecond::default() });
        }
    }

    /// Ends it, and returns the record of the target's next owner.
    pub(crate) fn hand_over(&mut self, customer: String, at: Time, now: Time) -> Self {
        let head = self.head.hand_over(customer, at);
        self.lead.iter_mut().for_each(|lead| lead.end_before(at.epoch()));
        let next = Self::new(head, self.has_filter, self.detected_in, Vec::new(), now);
        Self { awaits_peers: self.awaits_peers, ..next }
    }

    pub(crate) fn covers(&self, epoch: Epoch) -> bool {
        epoch >= self.head.began_at.epoch() - if self.is_inherited() { 0 } else { LEAD_SECONDS }
            && epoch >= self.free_from
            && self.head.ended_at.is_none_or(|ended_at| epoch <= ended_at.epoch())
    }

    pub(crate) fn add(&mut self, epoch: Epoch, mut second: CurveSecond) {
        if self.lead.is_some() && epoch == self.head.judged_from() {
            self.is_completeness_held |= std::mem::take(&mut second.seen.is_complete);
        }
        self.curve.merge([(epoch, second)]);
    }

    pub(crate) fn confirm(&mut self, epoch: Epoch) {
        let seen = Figure { volume: None, is_complete: true };
        self.add(epoch, CurveSecond { seen, ..CurveSecond::default() });
    }

    pub(crate) fn wants_window(&self, epoch: Epoch) -> bool {
        let is_in_lead = self.lead.as_ref().is_some_and(|lead| lead.wants(epoch));
        self.is_followed && (is_in_lead || self.is_read_from_window(epoch))
    }

    /// Aggregators send no readings of an alert, or of a rule that has ended.
    fn is_read_from_window(&self, epoch: Epoch) -> bool {
        let has_ended = self.head.ended_at.is_some() && !self.has_exempt_traffic;
        self.covers(epoch) && (!self.has_filter || has_ended)
    }

    /// Takes its traffic in a window, and whether that is complete. `None` if the window could not be had.
    pub(crate) fn handle_window(
        &mut self,
        epoch: Epoch,
        seen: Option<(ByClass, bool)>,
        schedule: &mut Schedule,
    ) {
        if let Some((seen, is_complete)) = seen.as_ref().filter(|_| self.is_read_from_window(epoch)) {
            self.add_seen(epoch, seen, *is_complete, true);
        }
        let second = seen.map(|(seen, is_complete)| self.lead_second(epoch, seen, is_complete));
        let lead = self.lead.as_mut().filter(|lead| lead.wants(epoch));
        let Some(seconds) = lead.and_then(|lead| lead.handle_second(epoch, second, schedule)) else { return };
        // A window that could not be had is unknown, and not empty.
        for (epoch, second) in seconds.iter().filter(|(_, it)| it.is_complete || !it.seen.is_empty()) {
            self.add_seen(*epoch, &second.seen, second.is_complete, true);
        }
        if seconds.iter().all(|(_, second)| second.is_complete) {
            self.lead = None;
            if self.is_completeness_held {
                self.confirm(self.head.judged_from());
            }
        }
    }

    pub(crate) fn note_reading(&mut self, epoch: Epoch, by_class: &[(Class, Volume)]) {
        let known = self.early_readings.get(&epoch).and_then(|known| self.load(known));
        if self.lead.is_some() && epoch <= self.detected_in && self.load(by_class) > known {
            self.early_readings.insert(epoch, by_class.to_vec());
        }
    }

    /// A window that is over the limit may be so by exempt traffic. Unless the second's reading has nine tenths of it,
    /// that reading stands in its place, as a lower bound.
    fn lead_second(&self, epoch: Epoch, seen: ByClass, is_complete: bool) -> LeadSecond {
        let load = |seen: &[(Class, Volume)]| self.load(seen).unwrap_or_default();
        let read = self.early_readings.get(&epoch).cloned().unwrap_or_default();
        let is_in_doubt = self.has_filter
            && self.has_exempt_traffic
            && load(&seen) >= 1.0
            && load(&read) < 0.9 * load(&seen);
        let seen = if is_in_doubt { read } else { seen };
        LeadSecond { is_flood: load(&seen) >= 1.0, seen, is_complete: is_complete && !is_in_doubt }
    }

    fn load(&self, by_class: &[(Class, Volume)]) -> Option<f64> {
        let ClassLimit { classes, limit } = self.limit?;
        let limited = by_class.iter().filter(|(class, _)| classes.contains(*class));
        Some(limit.load(limited.map(|(_, volume)| *volume).sum()))
    }

    /// A second's traffic without the customer's own, where the two can be told apart.
    pub(crate) fn flood_in(&self, by_class: &[(Class, Volume)]) -> Vec<(Class, Volume)> {
        let all = by_class.iter().map(|(_, volume)| *volume).sum();
        let kinds = self.kinds.filter(|kinds| kinds.limit.load(all) < 1.0);
        let classes = kinds.map_or(ClassSet::ALL, |kinds| kinds.classes);
        by_class.iter().copied().filter(|(class, _)| classes.contains(*class)).collect()
    }

    pub(crate) fn add_seen(
        &mut self,
        epoch: Epoch,
        by_class: &[(Class, Volume)],
        is_complete: bool,
        is_confirmed: bool,
    ) {
        let by_class = self.flood_in(by_class);
        let load = self.load(&by_class);
        let seen = Figure { volume: Some(by_class.iter().map(|(_, volume)| *volume).sum()), is_complete };
        let is_flood = load.is_some_and(|load| load >= 1.0);
        if is_complete && !is_confirmed {
            self.unconfirmed.insert(epoch);
        }
        // Nothing is dropped without a filter, or before there is one.
        let is_unfiltered = !self.has_filter || epoch < self.detected_in;
        self.add(
            epoch,
            CurveSecond {
                seen: Figure { is_complete: is_complete && is_confirmed, ..seen },
                dropped: Figure { volume: None, is_complete: is_unfiltered },
                is_flood,
            },
        );
        if is_flood {
            self.details.raise_vectors(by_class);
        }
        if epoch > self.seen.0 {
            self.seen = (epoch, seen, load);
        } else if epoch == self.seen.0 {
            self.seen = (epoch, seen.merge(self.seen.1), load.zip(self.seen.2).map(|(a, b)| a.max(b)));
        }
    }

    pub(crate) fn load_of_drops(&self, dropped: Figure) -> Option<f64> {
        Some(self.limit?.limit.load(dropped.volume?))
    }

    pub(crate) fn record(&self, now: Time, has_details: bool, names: &IndexSet<NodeName>) -> Record {
        let mut head = Head { updated_at: now, ..self.head.clone() };
        head.totals.dropped = self.edges.iter().map(|edge| edge.dropped).sum();
        head.totals.extend(&self.curve);
        let edges = names
            .iter()
            .cloned()
            .zip(self.edges.iter().copied())
            .filter(|(_, edge)| *edge != AtEdge::default());
        Record {
            head,
            details: has_details.then(|| Details { edges: edges.collect(), ..self.details.clone() }),
            curve: self.curve.clone(),
        }
    }
}
