//! One attack that is being recorded.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use floodwall_model::{Class, Epoch, NodeName, Time, Volume};
use floodwall_wire::edge::Dropped;
use indexmap::IndexSet;
use ipnet::IpNet;

use crate::curve::{Curve, CurveSecond, Figure, larger};
use crate::limits::TargetLimits;
use crate::record::{AtEdge, Details, Head, Record};
use crate::recorder::{Attack, DROP_AGES};
use crate::windows::{ByClass, Counted, LEAD_SECONDS, Lead, Schedule, Second};

/// An end is dated when it is proposed, and every controller may hear of it this much later.
const COMMIT_SECONDS: i64 = 5;

/// What one edge says of one target in one second.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Report {
    /// Its place in `Recorder::edges`.
    pub(crate) edge: usize,
    pub(crate) epoch: Epoch,
    /// `None` if it cannot count.
    pub(crate) dropped: Option<Dropped>,
}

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
    /// It was over, and its plans were forgotten, when the recorder heard of it. Any other copy knows better whose it is.
    pub(crate) is_owner_guessed: bool,
    limits: BTreeMap<Epoch, TargetLimits>,
    pub(crate) row: Option<IpNet>,
    has_exempt_traffic: bool,
    /// A rule's recent readings, until their windows bear them out. They hold only its own traffic, but may be short.
    readings: BTreeMap<Epoch, ByClass>,
    /// A rule's recent seconds whose windows have done so.
    settled: BTreeSet<Epoch>,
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
    /// The seconds up to which `edges` holds every report. Only these are recorded as complete, since records merge to
    /// the largest of their sums and to all of their complete seconds. `None` until it has taken another controller's sums.
    pub(crate) summed: Option<Range<Epoch>>,
    /// For each recent second, what the edges dropped, and how many of them could not count.
    pub(crate) drops: BTreeMap<Epoch, (Volume, usize)>,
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
        let first = detected_in.max(head.began_at.epoch());
        Self {
            summed: (first >= now.epoch() - DROP_AGES.end).then_some(first..first),
            is_followed: head.ended_at.is_none(),
            head,
            details: Details::default(),
            edges,
            curve: Curve::default(),
            has_filter,
            detected_in,
            awaits_peers: false,
            is_owner_guessed: false,
            limits: BTreeMap::new(),
            row: None,
            has_exempt_traffic: false,
            readings: BTreeMap::new(),
            settled: BTreeSet::new(),
            free_from: Epoch::MIN,
            lead: None,
            is_completeness_held: false,
            listening_from: now.epoch(),
            drops: BTreeMap::new(),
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
        self.cut_at_end();
        self.limits.clone_from(&attack.limits);
        self.has_exempt_traffic = attack.has_exempt_traffic;
        (self.details.story, self.details_saved_at) = (attack.story.clone(), None);
        if let Some(traffic) = attack.proof.as_ref().filter(|_| !self.is_inherited()) {
            let traffic = self.limits_in(attack.proved_at.epoch()).flood_in(traffic);
            self.head.totals.peak = traffic.iter().map(|(_, volume)| *volume).sum();
            self.details.raise_vectors(traffic);
            let epoch = attack.proved_at.epoch().max(self.free_from);
            self.add(epoch, CurveSecond { is_flood: true, ..CurveSecond::default() });
        }
    }

    /// Ends it, and returns the record of the target's next owner.
    pub(crate) fn hand_over(&mut self, customer: String, at: Time, now: Time) -> Self {
        let head = self.head.hand_over(customer, at);
        if self.drops.range(at.epoch()..).any(|(_, (sum, _))| *sum != Volume::ZERO) {
            self.forget_sums();
        }
        self.cut_at_end();
        self.lead.iter_mut().for_each(|lead| lead.end_before(at.epoch()));
        let next = Self::new(head, self.has_filter, self.detected_in, Vec::new(), now);
        let has_taken_its_drops = self.drops.range(at.epoch()..).next().is_some();
        let summed = next.summed.clone().filter(|_| self.summed.is_some() && !has_taken_its_drops);
        Self { awaits_peers: self.awaits_peers, listening_from: self.listening_from, summed, ..next }
    }

    /// Whether its sums lack a report of this second or an earlier one.
    pub(crate) fn is_short_by(&self, epoch: Epoch) -> bool {
        self.summed.as_ref().is_none_or(|summed| summed.end <= epoch)
    }

    /// Its sums are as good as they can be made. The seconds so far stay a gap, unless another controller had them whole.
    pub(crate) fn resume_sums(&mut self, now: Epoch) {
        if self.is_short_by(now - DROP_AGES.start - 1) {
            self.summed = Some(now..now);
        }
    }

    /// A controller that hears late of an end has taken in what came after it. None of that has been saved, since a
    /// save waits for the ledger.
    fn cut_at_end(&mut self) {
        let Some(last) = self.head.ended_at.map(Time::epoch) else { return };
        let later = self.curve.0.split_off(&(last + 1));
        if later.keys().any(|epoch| *epoch > last + COMMIT_SECONDS) {
            self.forget_sums();
        }
    }

    /// Running sums cannot be cut, so they fall back to what was saved.
    fn forget_sums(&mut self) {
        self.edges.clear();
        self.summed = None;
        self.details.vectors.clear();
        self.curve.0.values_mut().for_each(|second| second.dropped.is_complete = false);
    }

    /// Forgets an alert's unsaved seconds that may hold a narrower flood, which it has only now heard of. Returns whether
    /// there were any.
    pub(crate) fn take_back_from(&mut self, epoch: Epoch) -> bool {
        let has_any = !self.has_filter && !self.curve.0.split_off(&epoch).is_empty();
        if has_any {
            self.details.vectors.clear();
        }
        has_any
    }

    pub(crate) fn forget_before(&mut self, epoch: Epoch) {
        (self.readings, self.settled) = (self.readings.split_off(&epoch), self.settled.split_off(&epoch));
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

    fn confirm(&mut self, epoch: Epoch) {
        let seen = Figure { volume: None, is_complete: true };
        self.add(epoch, CurveSecond { seen, ..CurveSecond::default() });
    }

    pub(crate) fn wants_window(&self, epoch: Epoch) -> bool {
        let is_in_lead = self.lead.as_ref().is_some_and(|lead| lead.wants(epoch));
        self.is_followed && (is_in_lead || self.covers(epoch) && !self.settled.contains(&epoch))
    }

    /// `is_complete` says only that the reading names nothing missing, which is too little for the record. It may be
    /// made before a router is missed or has exported, and detection never sees what a collector sends again.
    pub(crate) fn handle_reading(&mut self, epoch: Epoch, by_class: &[(Class, Volume)], is_complete: bool) {
        let limits = self.limits_in(epoch);
        let known = self.readings.get(&epoch).and_then(|known| limits.load(known));
        if !self.settled.contains(&epoch) && limits.load(by_class) > known {
            self.readings.insert(epoch, by_class.to_vec());
        }
        if self.covers(epoch) {
            // A target is watched only from its flood on, so a reading of an earlier second may lack any of it.
            self.note_present(epoch, by_class, is_complete && epoch >= self.detected_in);
            self.add_seen(epoch, by_class, false);
        }
    }

    /// Takes its traffic in a window. `None` if the window could not be had.
    pub(crate) fn handle_window(&mut self, epoch: Epoch, counted: Option<Counted>, schedule: &mut Schedule) {
        let second = counted.map(|counted| self.own_part(epoch, counted));
        if let Some(Second { seen, is_complete, .. }) = second.as_ref().filter(|_| self.covers(epoch)) {
            if !self.has_filter {
                self.note_present(epoch, seen, *is_complete);
            } else if *is_complete {
                self.settled.insert(epoch);
                self.readings.remove(&epoch);
            }
            if !self.has_filter || epoch >= self.detected_in || self.lead.is_none() {
                self.add_seen(epoch, seen, *is_complete);
            }
        }
        let lead = self.lead.as_mut().filter(|lead| lead.wants(epoch));
        let Some((seconds, is_whole)) = lead.and_then(|lead| lead.handle_second(epoch, second, schedule))
        else {
            return;
        };
        // A window that could not be had is unknown, and not empty.
        for (epoch, second) in seconds.iter().filter(|(_, it)| it.is_complete || !it.seen.is_empty()) {
            self.add_seen(*epoch, &second.seen, second.is_complete);
        }
        if is_whole {
            self.lead = None;
            if self.is_completeness_held {
                self.confirm(self.head.judged_from());
            }
        }
    }

    /// Where a window may hold other traffic than a rule's own, the reading stands in its place. That is complete if the
    /// window is under the limit, or the reading has nine tenths of it. An alert has no readings.
    fn own_part(&self, epoch: Epoch, Counted { seen, is_complete, is_exact, is_late }: Counted) -> Second {
        let load = |seen: &[(Class, Volume)]| self.limits_in(epoch).load(seen).unwrap_or_default();
        let target = self.head.target;
        let (is_pure, is_over) = (is_exact && !self.has_exempt_traffic, load(&seen) >= 1.0);
        // A wider target may hold a flood whose rule this controller has yet to hear of.
        let is_own = is_pure && target.prefix_len() == target.max_prefix_len();
        let (seen, is_whole) = match self.readings.get(&epoch) {
            _ if !self.has_filter || is_own => (seen, true),
            Some(read) => (read.clone(), !is_over || load(read) >= 0.9 * load(&seen)),
            None if !is_over => (seen, true),
            None => (Vec::new(), false),
        };
        let (is_flood, is_complete) = (load(&seen) >= 1.0, is_complete && is_whole);
        let is_in_doubt = if self.has_filter { !is_whole } else { is_over && !is_pure };
        Second { seen, is_flood, is_complete, is_in_doubt, is_late }
    }

    /// The earliest limits that are known also stand for the time before them.
    pub(crate) fn limits_in(&self, epoch: Epoch) -> &TargetLimits {
        let in_force = self.limits.range(..=epoch).next_back().or(self.limits.first_key_value());
        in_force.expect("an attack comes with the limits of at least one plan").1
    }

    fn add_seen(&mut self, epoch: Epoch, by_class: &[(Class, Volume)], is_complete: bool) {
        let limits = self.limits_in(epoch);
        let by_class = limits.flood_in(by_class);
        let is_flood = limits.load(&by_class).is_some_and(|load| load >= 1.0);
        // Nothing is dropped without a filter, or before there is one.
        let dropped = Figure { volume: None, is_complete: !self.has_filter || epoch < self.detected_in };
        self.add(epoch, CurveSecond { seen: figure(&by_class, is_complete), dropped, is_flood });
        if is_flood {
            self.details.raise_vectors(by_class);
        }
    }

    fn note_present(&mut self, epoch: Epoch, by_class: &[(Class, Volume)], is_complete: bool) {
        let limits = self.limits_in(epoch);
        let by_class = limits.flood_in(by_class);
        let (seen, load) = (figure(&by_class, is_complete), limits.load_on_first(&by_class));
        if epoch > self.seen.0 {
            self.seen = (epoch, seen, load);
        } else if epoch == self.seen.0 {
            self.seen = (epoch, seen.merge(self.seen.1), load.zip(self.seen.2).map(|(a, b)| a.max(b)));
        }
    }

    pub(crate) fn handle_report(&mut self, Report { edge, epoch, dropped }: Report) {
        let (sum, uncounted) = self.drops.entry(epoch).or_default();
        let Some(dropped) = dropped else { return *uncounted += 1 };
        let rate = dropped.rate.zip(dropped.backlog, u64::saturating_sub);
        *sum += rate;
        let at_edge = at(&mut self.edges, edge);
        *at_edge = AtEdge { dropped: at_edge.dropped + dropped.added, peak: larger(at_edge.peak, rate) };
    }

    pub(crate) fn record(&self, now: Time, has_details: bool, names: &IndexSet<NodeName>) -> Record {
        let mut head = Head { updated_at: now, ..self.head.clone() };
        head.totals.dropped = self.edges.iter().map(|edge| edge.dropped).sum();
        head.totals.extend(&self.curve);
        if self.is_owner_guessed {
            head.mark_as_part();
        }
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

fn figure(by_class: &[(Class, Volume)], is_complete: bool) -> Figure {
    Figure { volume: Some(by_class.iter().map(|(_, volume)| *volume).sum()), is_complete }
}

pub(crate) fn at(edges: &mut Vec<AtEdge>, place: usize) -> &mut AtEdge {
    if edges.len() <= place {
        edges.resize(place + 1, AtEdge::default());
    }
    &mut edges[place]
}
