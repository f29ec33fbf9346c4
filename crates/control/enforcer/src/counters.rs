//! What an edge has dropped: each filter's running total, and each second's report, which is kept for sending again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use floodwall_model::{ClassSet, Epoch, Filter, Instant, Mitigation, Time, Volume};
use floodwall_wire::drops::{Counter, Dropped, Drops, KEPT_SECONDS, LINGER_SECONDS, Scope, Total, rule_mark};
use ipnet::IpNet;
use rangemap::RangeSet;

use crate::meter::Meter;
use crate::pollers::Source;

/// The reports that are kept take no more than this. That is a minute of 1,500 filters which all drop something.
const KEPT_BYTES: usize = 4 << 20;
/// One request gets about this much of them, so that edges which return together do not swamp a controller.
const RESENT_BYTES: usize = 256 << 10;

/// One filter's counters.
#[derive(Debug)]
pub(crate) struct Tally {
    filter: Arc<Filter>,
    /// What it has stopped since the last report.
    stopped: ClassSet,
    total: Total,
    /// In order.
    meters: Vec<((Scope, Source), Meter)>,
    /// Those that have reported any of its drops.
    carriers: BTreeSet<Source>,
    /// The last second at whose end the edge had it.
    held_in: Epoch,
}

impl Tally {
    /// In its coarse form too, which an edge may fall back on.
    fn may_stop(&self) -> ClassSet {
        self.filter.stopped() | self.filter.classes
    }
}

#[derive(Debug, Default)]
pub(crate) struct Counters {
    /// By the filter's target and its rule's mark.
    tallies: BTreeMap<(IpNet, u16), Tally>,
    /// The report of the present second, so far without its lists.
    open: Option<Drops>,
    kept: VecDeque<(Epoch, Vec<u8>)>,
    kept_bytes: usize,
}

impl Counters {
    /// The counters of a filter that the edge has in this second.
    pub(crate) fn tally(&mut self, filter: &Arc<Filter>, now: Epoch) -> &mut Tally {
        let total = Total { rule: rule_mark(&filter.rule_id), since: now, volume: Volume::ZERO };
        let new = || Tally {
            filter: filter.clone(),
            stopped: ClassSet::NONE,
            total,
            meters: Vec::new(),
            carriers: BTreeSet::new(),
            held_in: now,
        };
        let tally = self.tallies.entry((filter.target, total.rule)).or_insert_with(new);
        tally.filter.clone_from(filter);
        tally
    }

    /// Takes a rise in a counter on a target. `held` is the edge's filter there, and when it got that. Returns false if the
    /// edge has not had one lately.
    pub(crate) fn add(
        &mut self,
        (target, scope, dropped): (IpNet, Scope, Volume),
        source: Source,
        held: Option<(&Arc<Filter>, Time)>,
        (now, instant): (Time, Instant),
    ) -> bool {
        let tally = match held {
            Some((filter, _)) => Some(self.tally(filter, now.epoch())),
            None => self.tallies.range_mut((target, 0)..=(target, u16::MAX)).next().map(|(_, tally)| tally),
        };
        let Some(tally) = tally else { return false };
        let place =
            tally.meters.binary_search_by_key(&(scope, source), |(key, _)| *key).unwrap_or_else(|place| {
                tally.meters.insert(place, ((scope, source), Meter::new(source.may_be_several)));
                place
            });
        tally.carriers.extend((dropped != Volume::ZERO).then_some(source));
        let installed = Instant(instant.0 - held.map_or(0, |(_, at)| now.ms_since(at)) * 1000);
        tally.meters[place].1.add(dropped, installed, instant);
        tally.stopped = tally.stopped | tally.may_stop();
        // A diversion's route is its rule's, whoever else it takes along.
        if !scope.is_shared(target) || tally.filter.step() == Mitigation::Divert {
            tally.total.volume += dropped;
        }
        true
    }

    pub(crate) fn has_carried(&self, filter: &Filter, source: Source) -> bool {
        self.tallies
            .get(&(filter.target, rule_mark(&filter.rule_id)))
            .is_some_and(|it| it.carriers.contains(&source))
    }

    /// What a filter has dropped since the enforcer started.
    pub(crate) fn total(&self, filter: &Filter) -> Volume {
        self.tallies
            .get(&(filter.target, rule_mark(&filter.rule_id)))
            .map_or(Volume::ZERO, |tally| tally.total.volume)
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

    /// What each rule's filters have dropped since the last call. `rule_of` gives the filter that one at the edge stands for,
    /// and whether that is provisional.
    pub(crate) fn take(
        &mut self,
        (epoch, now): (Epoch, Instant),
        is_held: impl Fn(&Filter) -> bool,
        rule_of: impl Fn(&Arc<Filter>) -> (Arc<Filter>, bool),
    ) -> Vec<Dropped> {
        let mut lines = BTreeMap::<_, Dropped>::new();
        self.tallies.retain(|_, tally| {
            let may_stop = tally.may_stop();
            let stopped = std::mem::replace(&mut tally.stopped, may_stop);
            let each = tally.meters.chunk_by_mut(|one, next| one.0.0 == next.0.0);
            let mut counters = each
                .filter_map(|meters| {
                    meters.iter_mut().filter_map(|((scope, _), it)| it.take(*scope, now)).reduce(joined)
                })
                .map(|it| Counter { scope: Scope { classes: it.scope.classes & stopped, ..it.scope }, ..it })
                .peekable();
            if counters.peek().is_some() {
                let (filter, is_provisional) = if is_held(&tally.filter) {
                    rule_of(&tally.filter)
                } else {
                    (tally.filter.clone(), false)
                };
                let (target, rule) = (filter.target, rule_mark(&filter.rule_id));
                let total = Total { rule, volume: Volume::ZERO, ..tally.total };
                let line = lines.entry((target, rule)).or_insert(Dropped {
                    target,
                    is_provisional,
                    total,
                    counters: Default::default(),
                });
                line.total.volume += tally.total.volume;
                line.counters.extend(counters);
            }
            if is_held(&tally.filter) {
                tally.held_in = epoch;
            }
            (epoch - tally.held_in).abs() <= LINGER_SECONDS
        });
        lines.into_values().collect()
    }

    pub(crate) fn keep(&mut self, drops: &Drops) {
        let bytes = postcard::to_stdvec(drops).expect("a report is plain data");
        // After a step back in time, a second that comes round again is another one.
        while let Some((_, later)) = self.kept.pop_back_if(|(epoch, _)| *epoch >= drops.epoch) {
            self.kept_bytes -= later.len();
        }
        self.kept_bytes += bytes.len();
        self.kept.push_back((drops.epoch, bytes));
        while let Some((_, oldest)) = self
            .kept
            .pop_front_if(|(epoch, _)| self.kept_bytes > KEPT_BYTES || *epoch < drops.epoch - KEPT_SECONDS)
        {
            self.kept_bytes -= oldest.len();
        }
    }

    /// The first of the wanted reports that are still kept.
    pub(crate) fn resend(&self, wanted: &RangeSet<Epoch>) -> Vec<Drops> {
        let mut size = 0;
        let found = self.kept.iter().filter(|(epoch, _)| wanted.contains(epoch)).map(|(_, bytes)| bytes);
        let first = found.take_while(|bytes| {
            size += bytes.len();
            size - bytes.len() < RESENT_BYTES
        });
        first.map(|bytes| postcard::from_bytes(bytes).expect("it was packed here")).collect()
    }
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
