//! Turns readings and drop reports into records. It has no clock, disk or network.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use floodwall_model::{Class, ClassLimit, ClassSet, Epoch, Limit, NodeName, RuleId, Time, Volume};
use floodwall_wire::edge::Drops;
use foldhash::HashMap;
use indexmap::IndexSet;
use ipnet::IpNet;

use crate::curve::{Curve, CurveSecond, Figure, larger};
use crate::record::{AtEdge, Details, Head, Record, Totals};

/// A curve begins this many seconds before the detection, to show the onset.
pub(crate) const LEAD_SECONDS: i64 = 2;
/// The ages of the seconds whose drops are added up. Every edge has had time to report the youngest.
const DROP_AGES: Range<i64> = 2..6;
/// A second older than this no longer describes the present.
const PRESENT_SECONDS: i64 = 6;
/// A second may be read again for as long as its window is kept.
const REVISED_SECONDS: i64 = 140;
/// An ended attack waits this long for the news of its last seconds.
const LINGER_MS: i64 = 7000;
/// How often a curve is saved, and how often the details, which name every edge.
const SAVE_CURVE_MS: i64 = 10_000;
const SAVE_DETAILS_MS: i64 = 60_000;

/// A rule or an alert, as the ledger has it.
#[derive(Clone, Debug)]
pub struct Attack {
    pub id: RuleId,
    pub target: IpNet,
    pub customer: String,
    pub began_at: Time,
    pub ended_at: Option<Time>,
    /// False for an alert, of which the aggregators send no readings and the edges drop nothing.
    pub has_filter: bool,
    /// The limit that tells the flood from ordinary traffic.
    pub limit: Option<ClassLimit>,
    /// The kinds of traffic that the flood is of, and the limit on all kinds together. While the target is under
    /// that, its other kinds are the customer's own.
    pub kinds: Option<ClassLimit>,
    /// The end of the span that proved the flood, and its traffic.
    pub proof: Option<(Time, Vec<(Class, Volume)>)>,
    pub story: String,
}

/// How an attack fares now. What is unknown has no volume.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Present {
    pub seen: Figure,
    pub dropping: Figure,
    /// The larger of the two as a multiple of the limit.
    pub load: Option<f64>,
    /// The limit that `load` is a multiple of.
    pub limit: Option<Limit>,
}

#[derive(Debug)]
struct Open {
    head: Head,
    /// Without its edges.
    details: Details,
    /// By each edge's place in `Recorder::edges`. Hundreds of edges report on every rule each second.
    edges: Vec<AtEdge>,
    /// The seconds that have yet to be saved.
    curve: Curve,
    has_filter: bool,
    limit: Option<ClassLimit>,
    kinds: Option<ClassLimit>,
    /// The drops of earlier seconds may have been reported before the recorder knew of the attack.
    listening_from: Epoch,
    /// For each recent second, what the edges dropped, and how many of them could not count.
    drops: BTreeMap<Epoch, (Volume, usize)>,
    /// The recent seconds whose readings named nothing missing, until their windows are known to agree.
    unconfirmed: BTreeSet<Epoch>,
    /// The newest second that was seen, and its load.
    seen: (Epoch, Figure, Option<f64>),
    dropping: Figure,
    /// `None` if the ledger has changed since.
    details_saved_at: Option<Time>,
}

impl Open {
    fn covers(&self, epoch: Epoch) -> bool {
        epoch >= self.head.began_at.epoch() - LEAD_SECONDS
            && self.head.ended_at.is_none_or(|ended_at| epoch <= ended_at.epoch())
    }

    fn add(&mut self, epoch: Epoch, second: CurveSecond) {
        self.curve.merge([(epoch, second)]);
    }

    /// A second's traffic without the customer's own, where the two can be told apart.
    fn flood_in(&self, by_class: &[(Class, Volume)]) -> Vec<(Class, Volume)> {
        let all = by_class.iter().map(|(_, volume)| *volume).sum();
        let kinds = self.kinds.filter(|kinds| kinds.limit.load(all) < 1.0);
        let classes = kinds.map_or(ClassSet::ALL, |kinds| kinds.classes);
        by_class.iter().copied().filter(|(class, _)| classes.contains(*class)).collect()
    }

    fn add_seen(
        &mut self,
        epoch: Epoch,
        by_class: &[(Class, Volume)],
        is_complete: bool,
        is_confirmed: bool,
    ) {
        let by_class = self.flood_in(by_class);
        let load = self.limit.map(|ClassLimit { classes, limit }| {
            let limited = by_class.iter().filter(|(class, _)| classes.contains(*class));
            limit.load(limited.map(|(_, volume)| *volume).sum())
        });
        let seen = Figure { volume: Some(by_class.iter().map(|(_, volume)| *volume).sum()), is_complete };
        let is_flood = load.is_some_and(|load| load >= 1.0);
        if is_complete && !is_confirmed {
            self.unconfirmed.insert(epoch);
        }
        // Nothing is dropped without a filter, or before there is one.
        let is_unfiltered = !self.has_filter || epoch < self.head.began_at.epoch();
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

    fn load_of_drops(&self, dropped: Figure) -> Option<f64> {
        Some(self.limit?.limit.load(dropped.volume?))
    }

    fn record(&self, now: Time, has_details: bool, names: &IndexSet<NodeName>) -> Record {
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

#[derive(Debug, Default)]
pub(crate) struct Recorder {
    /// A target has two for a moment when one follows the other.
    open: HashMap<IpNet, Vec<Open>>,
    edges: IndexSet<NodeName>,
    /// The edges that have reported each recent second.
    reported: BTreeMap<Epoch, BTreeSet<usize>>,
    /// What the edges had dropped of unfinished attacks before this controller restarted.
    earlier_drops: HashMap<RuleId, BTreeMap<NodeName, AtEdge>>,
    /// The recent windows that are known to lack nothing.
    whole_windows: BTreeSet<Epoch>,
    /// The newest window that was looked at lacked something, or could not be had.
    pub(crate) is_lacking: bool,
    curves_saved_at: Time,
}

impl Recorder {
    /// Takes the saved records of attacks that may still be going on, since their drops are running sums.
    pub(crate) fn resume(&mut self, unfinished: Vec<Record>) {
        let edges = |record: Record| Some((record.head.id, record.details?.edges));
        self.earlier_drops = unfinished.into_iter().filter_map(edges).collect();
    }

    /// Takes another controller's running sums for an attack that began before this one listened.
    pub(crate) fn raise_drops(&mut self, theirs: &Record) {
        let on_target = self.open.get_mut(&theirs.head.target).into_iter().flatten();
        for open in on_target.filter(|open| open.head.id == theirs.head.id) {
            for (name, theirs) in theirs.details.iter().flat_map(|details| &details.edges) {
                at(&mut open.edges, self.edges.insert_full(name.clone()).0).raise(*theirs);
            }
        }
    }

    /// Takes an attack that is new, has changed or has ended.
    pub(crate) fn handle_attack(&mut self, attack: Attack, now: Time) {
        let Attack { id, target, customer, began_at, ended_at, has_filter, limit, kinds, proof, story } =
            attack;
        let on_target = self.open.entry(target).or_default();
        let index = on_target.iter().position(|open| open.head.id == id).unwrap_or_else(|| {
            let mut edges = Vec::new();
            for (name, earlier) in self.earlier_drops.remove(&id).unwrap_or_default() {
                *at(&mut edges, self.edges.insert_full(name).0) = earlier;
            }
            let (customer, totals) = (String::new(), Totals::default());
            on_target.push(Open {
                head: Head { id, target, customer, began_at, ended_at, updated_at: now, totals },
                details: Details::default(),
                edges,
                curve: Curve::default(),
                has_filter,
                limit,
                kinds,
                listening_from: now.epoch(),
                drops: BTreeMap::new(),
                unconfirmed: BTreeSet::new(),
                seen: Default::default(),
                dropping: Figure::default(),
                details_saved_at: None,
            });
            on_target.len() - 1
        });
        let open = &mut on_target[index];
        (open.head.customer, open.head.ended_at, open.limit, open.kinds) = (customer, ended_at, limit, kinds);
        (open.details.story, open.details_saved_at) = (story, None);
        if let Some((span_end, traffic)) = proof {
            let traffic = open.flood_in(&traffic);
            open.head.totals.peak = traffic.iter().map(|(_, volume)| *volume).sum();
            open.details.raise_vectors(traffic);
            open.add(span_end.plus_ms(-1).epoch(), CurveSecond { is_flood: true, ..CurveSecond::default() });
        }
    }

    /// Takes a second's traffic to a target: from a reading if `has_filter`, and otherwise from the window.
    pub(crate) fn handle_seen(
        &mut self,
        (target, has_filter): (IpNet, bool),
        epoch: Epoch,
        by_class: &[(Class, Volume)],
        is_complete: bool,
    ) {
        let is_confirmed = !has_filter || self.whole_windows.contains(&epoch);
        for open in self.on(target, epoch).filter(|open| open.has_filter == has_filter) {
            // A target is watched only from its flood on, so a reading of an earlier second may lack any of it.
            let is_watched = !has_filter || epoch >= open.head.began_at.epoch();
            open.add_seen(epoch, by_class, is_complete && is_watched, is_confirmed);
        }
    }

    /// Takes word that a window lacks nothing. A reading cannot say that: it may be made before a router is missed.
    pub(crate) fn handle_whole_window(&mut self, epoch: Epoch) {
        self.whole_windows.insert(epoch);
        for open in self.open.values_mut().flatten() {
            if open.unconfirmed.remove(&epoch) {
                open.add(
                    epoch,
                    CurveSecond {
                        seen: Figure { volume: None, is_complete: true },
                        ..CurveSecond::default()
                    },
                );
            }
        }
    }

    /// A report that comes twice, directly and through another controller, counts once.
    pub(crate) fn handle_drops(&mut self, edge: &NodeName, drops: &Drops) {
        let (edge, _) = self.edges.insert_full(edge.clone());
        if !self.reported.entry(drops.epoch).or_default().insert(edge) {
            return;
        }
        for dropped in &drops.filters {
            if let Some(open) = self.on(dropped.target, drops.epoch).rfind(|open| open.has_filter) {
                let rate = dropped.rate.zip(dropped.backlog, u64::saturating_sub);
                open.drops.entry(drops.epoch).or_default().0 += rate;
                let at_edge = at(&mut open.edges, edge);
                *at_edge =
                    AtEdge { dropped: at_edge.dropped + dropped.added, peak: larger(at_edge.peak, rate) };
            }
        }
        for target in &drops.uncounted {
            self.on(*target, drops.epoch).for_each(|open| open.drops.entry(drops.epoch).or_default().1 += 1);
        }
    }

    /// Adds up the recent seconds' drops. Call it at least once a second.
    pub(crate) fn handle_tick(&mut self, now: Epoch, enforcers: usize) {
        let is_recent = |epoch: &Epoch| (now - REVISED_SECONDS..=now + 1).contains(epoch);
        self.reported.retain(|epoch, _| is_recent(epoch));
        self.whole_windows.retain(is_recent);
        for open in self.open.values_mut().flatten().filter(|open| open.has_filter) {
            open.drops.retain(|epoch, _| (now - DROP_AGES.end..=now + 1).contains(epoch));
            while open.unconfirmed.first().is_some_and(|epoch| !is_recent(epoch)) {
                open.unconfirmed.pop_first();
            }
            open.dropping = Figure::default();
            for epoch in DROP_AGES.rev().map(|age| now - age) {
                if epoch < open.listening_from || !open.covers(epoch) {
                    continue;
                }
                let (sum, uncounted) = open.drops.get(&epoch).copied().unwrap_or_default();
                let counting = self.reported.get(&epoch).map_or(0, BTreeSet::len).saturating_sub(uncounted);
                let is_complete = counting >= enforcers;
                let dropped = Figure { volume: (is_complete || counting > 0).then_some(sum), is_complete };
                let is_flood = open.load_of_drops(dropped).is_some_and(|load| load >= 1.0);
                open.add(epoch, CurveSecond { dropped, is_flood, ..CurveSecond::default() });
                open.dropping = dropped;
            }
        }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    /// The targets whose traffic must be looked up in the windows.
    pub(crate) fn unread_targets(&self, epoch: Epoch) -> Vec<IpNet> {
        let is_unread = |open: &Open| !open.has_filter && open.covers(epoch);
        self.open.iter().filter(|(_, all)| all.iter().any(is_unread)).map(|(target, _)| *target).collect()
    }

    pub(crate) fn present(&self, target: IpNet, id: &str, now: Epoch) -> Present {
        let Some(open) = self.open.get(&target).into_iter().flatten().find(|open| *open.head.id == *id)
        else {
            return Present::default();
        };
        let (_, seen, load) =
            Some(open.seen).filter(|seen| now - seen.0 <= PRESENT_SECONDS).unwrap_or_default();
        let load = [load, open.load_of_drops(open.dropping)].into_iter().flatten().reduce(f64::max);
        Present {
            seen: Figure { is_complete: seen.is_complete && !self.is_lacking, ..seen },
            dropping: open.dropping,
            load,
            limit: load.and(open.limit).map(|limit| limit.limit),
        }
    }

    /// What is known of an attack and may not be saved yet.
    pub(crate) fn unsaved(&self, id: &str, now: Time) -> Option<Record> {
        self.open
            .values()
            .flatten()
            .find(|open| *open.head.id == *id)
            .map(|open| open.record(now, true, &self.edges))
    }

    /// The parts of records that are due to be saved.
    pub(crate) fn poll_records(&mut self, now: Time) -> Vec<Record> {
        let is_due = |since: Time, period_ms| !(0..period_ms).contains(&now.ms_since(since));
        let are_curves_due = is_due(self.curves_saved_at, SAVE_CURVE_MS);
        if are_curves_due {
            self.curves_saved_at = now;
        }
        let mut records = Vec::new();
        self.open.retain(|_, on_target| {
            on_target.retain_mut(|open| {
                let is_over = open.head.ended_at.is_some_and(|at| now.ms_since(at) >= LINGER_MS);
                if is_over || are_curves_due || open.details_saved_at.is_none() {
                    let has_details =
                        is_over || open.details_saved_at.is_none_or(|at| is_due(at, SAVE_DETAILS_MS));
                    records.push(open.record(now, has_details, &self.edges));
                    open.curve = Curve::default();
                    open.details_saved_at = if has_details { Some(now) } else { open.details_saved_at };
                }
                !is_over
            });
            !on_target.is_empty()
        });
        records
    }

    fn on(&mut self, target: IpNet, epoch: Epoch) -> impl DoubleEndedIterator<Item = &mut Open> {
        self.open.get_mut(&target).into_iter().flatten().filter(move |open| open.covers(epoch))
    }
}

fn at(edges: &mut Vec<AtEdge>, place: usize) -> &mut AtEdge {
    if edges.len() <= place {
        edges.resize(place + 1, AtEdge::default());
    }
    &mut edges[place]
}
