//! What an edge has dropped: each filter's running total, and its line in each second's report.
//!
//! A second costs only as much as the filters that have had something counted.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use floodwall_model::{ClassSet, Epoch, Filter, Instant, Mitigation, Time, Volume};
use floodwall_wire::drops::{Counter, Dropped, Drops, LINGER_SECONDS, Scope, Total, rule_mark};
use foldhash::fast::FixedState;
use indexmap::IndexMap;
use ipnet::IpNet;
use smallvec::SmallVec;

use crate::meter::Meter;
use crate::pollers::Source;
use crate::provisional::ByTarget;
use crate::wanted::Wanted;

/// The totals that all edges together give the controllers in a second. Beyond that they take turns, which are up to so long.
const TOTALS_A_SECOND: usize = 25_000;
const LONGEST_TURN: usize = 32;

/// One filter's counters.
#[derive(Debug)]
struct Tally {
    /// What the filter may stop, in its coarse form too, which an edge may fall back on.
    may_stop: ClassSet,
    is_diverted: bool,
    /// What it may have stopped since the last report, and when it was last counted.
    stopped: ClassSet,
    last_stopped: ClassSet,
    total: Total,
    /// The total has risen since it was last reported.
    is_total_new: bool,
    /// Its filter is known to be wanted, and so stands for no cover.
    is_wanted: bool,
    /// In order.
    meters: SmallVec<[Metered; 1]>,
}

#[derive(Debug)]
struct Metered {
    of: (Scope, Source),
    has_dropped: bool,
    meter: Meter,
}

impl Tally {
    fn new(rule: u16, now: Epoch) -> Self {
        let (total, none) = (Total { since: now, ..Total::withheld(rule) }, ClassSet::NONE);
        let (is_diverted, is_total_new, is_wanted, meters) = Default::default();
        Self {
            may_stop: none,
            is_diverted,
            stopped: none,
            last_stopped: none,
            total,
            is_total_new,
            is_wanted,
            meters,
        }
    }

    fn follow(&mut self, filter: &Filter) {
        self.may_stop = filter.stopped() | filter.classes;
        self.is_diverted = filter.step() == Mitigation::Divert;
    }

    /// Its line for a second, if it has dropped something or has a new total to give.
    fn take(&mut self, target: IpNet, gives_total: bool, now: Instant) -> Option<Dropped> {
        let stopped = std::mem::replace(&mut self.stopped, self.last_stopped);
        let each = self.meters.chunk_by_mut(|one, next| one.of.0 == next.of.0);
        let counters = each
            .filter_map(|meters| {
                meters.iter_mut().filter_map(|it| it.meter.take(it.of.0, now)).reduce(joined)
            })
            .map(|it| Counter { scope: Scope { classes: it.scope.classes & stopped, ..it.scope }, ..it });
        let total = Total::withheld(self.total.rule);
        let mut line = Dropped { target, is_provisional: false, total, counters: counters.collect() };
        self.total.peak = self.total.peak.larger(line.sure_rate());
        self.is_total_new |= !line.counters.is_empty();
        let has_total = gives_total && std::mem::take(&mut self.is_total_new);
        if has_total {
            line.total = self.total;
        }
        (has_total || !line.counters.is_empty()).then_some(line)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Counters {
    /// Those of the edge's filters that may have something to report.
    busy: IndexMap<IpNet, Tally, FixedState>,
    /// The place after the last that was counted. A poller mostly keeps to one order.
    next: usize,
    idle: ByTarget<Box<Tally>>,
    /// Those of filters that have just gone, by target and rule, each with the last second at whose end the edge had it.
    gone: BTreeMap<(IpNet, u16), (Box<Tally>, Epoch)>,
    /// The report of the present second, so far without its lists.
    open: Option<Drops>,
}

impl Counters {
    fn held(&self, target: IpNet) -> Option<&Tally> {
        self.busy.get(&target).or_else(|| self.idle.get(&target).map(|it| &**it))
    }

    fn held_mut(&mut self, target: IpNet) -> Option<&mut Tally> {
        self.busy.get_mut(&target).or_else(|| self.idle.get_mut(&target).map(|it| &mut **it))
    }

    /// The edge has been ordered to remove a filter, which may take it a while.
    pub(crate) fn handle_unwanted(&mut self, target: IpNet) {
        self.held_mut(target).into_iter().for_each(|tally| tally.is_wanted = false);
    }

    /// The edge has got a filter, or another form of the same rule's.
    pub(crate) fn handle_filter(&mut self, filter: &Filter) {
        let target = filter.target;
        if !self.gone.is_empty()
            && let Some((tally, _)) = self.gone.remove(&(target, rule_mark(&filter.rule_id)))
        {
            self.busy.insert(target, *tally);
        }
        self.held_mut(target).into_iter().for_each(|tally| tally.follow(filter));
    }

    /// The edge has lost a filter, whose first drops may be posted only now.
    pub(crate) fn handle_removal(&mut self, filter: &Filter, now: Epoch) {
        let (target, rule) = (filter.target, rule_mark(&filter.rule_id));
        let known = self.busy.swap_remove(&target).map(Box::new).or_else(|| self.idle.remove(&target));
        let mut tally = known.unwrap_or_else(|| Tally::new(rule, now).into());
        tally.follow(filter);
        tally.is_wanted = false;
        let held_in = now - Epoch::from(tally.total.since != now);
        self.gone.insert((target, rule), (tally, held_in));
    }

    /// Takes a rise in a counter on a target. `held` gives the edge's filter there, and when it got that. Returns false if the
    /// edge has not had one lately.
    pub(crate) fn add<'a>(
        &mut self,
        (target, scope, dropped): (IpNet, Scope, Volume),
        source: Source,
        held: impl Fn() -> Option<(&'a Arc<Filter>, Time)>,
        (now, instant): (Time, Instant),
    ) -> bool {
        let guess = self.busy.get_index(self.next).filter(|(next, _)| **next == target).map(|_| self.next);
        let place = guess.or_else(|| self.busy.get_index_of(&target)).or_else(|| {
            let tally = self.idle.remove(&target).map(|it| *it).or_else(|| {
                let (filter, _) = held()?;
                let mut tally = Tally::new(rule_mark(&filter.rule_id), now.epoch());
                tally.follow(filter);
                Some(tally)
            })?;
            Some(self.busy.insert_full(target, tally).0)
        });
        let tally = match place {
            Some(place) => {
                self.next = place + 1;
                &mut self.busy[place]
            }
            None => match self.gone.range_mut((target, 0)..=(target, u16::MAX)).next() {
                Some((_, (tally, _))) => tally,
                None => return false,
            },
        };
        let of = (scope, source);
        let place = tally.meters.binary_search_by_key(&of, |it| it.of).unwrap_or_else(|place| {
            tally
                .meters
                .insert(place, Metered { of, has_dropped: false, meter: Meter::new(source.may_be_several) });
            place
        });
        let metered = &mut tally.meters[place];
        metered.has_dropped |= dropped != Volume::ZERO;
        let installed = || Instant(instant.0 - held().map_or(0, |(_, at)| now.ms_since(at)) * 1000);
        metered.meter.add(dropped, installed, instant);
        (tally.stopped, tally.last_stopped) = (tally.stopped | tally.may_stop, tally.may_stop);
        // A diversion's route is its rule's, whoever else it takes along.
        if !scope.is_shared(target) || tally.is_diverted {
            tally.total.volume += dropped;
        }
        true
    }

    /// Whether a source has reported any drops of the edge's filter on a target.
    pub(crate) fn has_carried(&self, target: IpNet, source: Source) -> bool {
        self.held(target)
            .is_some_and(|tally| tally.meters.iter().any(|it| it.of.1 == source && it.has_dropped))
    }

    /// What that filter has dropped since the enforcer started.
    pub(crate) fn total(&self, target: IpNet) -> Volume {
        self.held(target).map_or(Volume::ZERO, |tally| tally.total.volume)
    }

    /// Takes how the edge stands now, as a report without lists. Returns the same for a second that has ended. One in which
    /// the enforcer started, or which it slept past, is not whole.
    pub(crate) fn handle_state(&mut self, now: Drops) -> Option<Drops> {
        let open = self.open.get_or_insert_with(|| Drops { is_whole: false, ..now.clone() });
        open.is_whole &= now.is_whole && (0..=1).contains(&(now.epoch - open.epoch));
        open.has_every_filter &= now.has_every_filter;
        open.lacking.extend(&now.lacking);
        open.versions = [open.versions[0].min(now.versions[0]), open.versions[1].max(now.versions[1])];
        (open.epoch != now.epoch).then(|| std::mem::replace(open, now))
    }

    /// What each rule's filters have dropped since the last call, at one of so many edges. `held` gives the edge's filter on a target.
    pub(crate) fn take<'a>(
        &mut self,
        (epoch, now): (Epoch, Instant),
        edges: usize,
        held: impl Fn(IpNet) -> &'a Filter,
        wanted: &Wanted,
    ) -> Vec<Dropped> {
        // A power of two, so that a target's turn comes however the number changes. It is the same at every edge.
        let turn =
            (edges * self.busy.len()).div_ceil(TOTALS_A_SECOND).next_power_of_two().min(LONGEST_TURN) as u64;
        let has_turn =
            |target| FixedState::default().hash_one(target).wrapping_add_signed(epoch).is_multiple_of(turn);
        let (mut lines, mut covered, mut idle) =
            (Vec::with_capacity(self.busy.len()), BTreeMap::new(), Vec::new());
        for (&target, tally) in &mut self.busy {
            tally.is_wanted = tally.is_wanted || wanted.has(target);
            let cover = (!tally.is_wanted).then(|| wanted.cover_of(held(target))).flatten();
            let line = tally.take(target, turn == 1 || cover.is_some() || has_turn(target), now);
            match (line, cover) {
                (None, _) => idle.extend((!tally.is_total_new).then_some(target)),
                (Some(line), None) => {
                    lines.push(Dropped { is_provisional: wanted.is_provisional(target), ..line })
                }
                (Some(line), Some(Filter { target: wider, rule_id, .. })) => {
                    let total = Total { rule: rule_mark(rule_id), ..line.total };
                    let is_provisional = wanted.is_provisional(*wider);
                    covered.insert(target, Dropped { target: *wider, is_provisional, total, ..line });
                }
            }
        }
        for target in idle {
            self.idle.extend(self.busy.swap_remove(&target).map(|tally| (target, tally.into())));
        }
        if self.busy.len() < self.busy.capacity() / 4 {
            self.busy.shrink_to_fit();
        }
        self.gone.retain(|(target, _), (tally, held_in)| {
            lines.extend(tally.take(*target, true, now));
            (epoch - *held_in).abs() <= LINGER_SECONDS
        });
        if !covered.is_empty() {
            lines.extend(covered.into_values());
            join_by_rule(&mut lines);
        }
        lines
    }
}

/// Makes one line of those that stand for one rule.
fn join_by_rule(lines: &mut Vec<Dropped>) {
    lines.sort_by_key(|it| (it.target, it.total.rule));
    lines.dedup_by(|next, first| {
        let is_same = (next.target, next.total.rule) == (first.target, first.total.rule);
        if is_same {
            first.counters.append(&mut next.counters);
            if first.total != Total::withheld(first.total.rule) {
                first.total.volume += next.total.volume;
                first.total.peak = first.total.peak.larger(next.total.peak);
            }
        }
        is_same
    });
}

/// Two pollers' counters as one. Their busiest spans differ, so only the larger of their rises is sure.
fn joined(one: Counter, other: Counter) -> Counter {
    Counter {
        scope: one.scope,
        added: one.added + other.added,
        early: one.early + other.early,
        rate: one.rate + other.rate,
        backlog: one.backlog + other.backlog + one.risen.zip(other.risen, u64::min),
        risen: one.risen.larger(other.risen),
    }
}
