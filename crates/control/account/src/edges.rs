//! Which edges have reported each second, and which of the others could hide a flood.

use std::collections::BTreeMap;
use std::ops::Range;

use fixedbitset::FixedBitSet;
use floodwall_model::{Epoch, Mitigation, NodeName, Plan, Role};
use floodwall_wire::drops::{Drops, Headcount, KEPT_SECONDS};
use floodwall_wire::edge::Counting;
use foldhash::fast::FixedState;
use indexmap::IndexMap;
use rangemap::RangeSet;

use crate::book::Period;
use crate::misses::Gauge;
use crate::{DOUBTED_SECONDS, short_gap};

/// The seconds that a filter may take to reach an edge, and the news of a lost connection to reach a controller.
pub(crate) const SLACK: Epoch = 2;

#[derive(Debug, Default)]
struct Edge {
    /// The second from which it is in the plan, if this controller has known a plan without it.
    added_in: Option<Epoch>,
    /// The recent seconds that have been added to the account.
    taken: RangeSet<Epoch>,
    /// The recent seconds in which some controller was in touch with it, and the last one before those.
    met: RangeSet<Epoch>,
    asked_in: Epoch,
    /// The last second that it has given to a replica.
    shared: Option<Epoch>,
    /// It has said that its drops are only in the export.
    lacks_counters: bool,
    /// As in its newest report that had forgotten none, and that report's second.
    pollers: ((Headcount, Epoch), Epoch),
}

impl Edge {
    /// Returns false if the enforcer has restarted, and no longer knows of a poller that it should still wait for.
    fn follow_pollers(&mut self, drops: &Drops) -> bool {
        let (((before, life), known_in), (now, its_life)) = (self.pollers, drops.pollers);
        let has_forgotten = its_life != life
            && now.lacks_one_of(before)
            && (0..DOUBTED_SECONDS).contains(&(drops.epoch - known_in));
        if !has_forgotten && drops.epoch > known_in {
            self.pollers = (drops.pollers, drops.epoch);
        }
        !has_forgotten
    }
}

/// The edges that have reported all of one second, by their numbers.
#[derive(Debug, Default)]
pub(crate) struct Roll {
    /// The members that have not.
    pub(crate) silent: FixedBitSet,
    /// Those that had every filter, by the version with which they began the second.
    complete: BTreeMap<u64, FixedBitSet>,
    /// The lowest version that any held, with that edge, and the highest.
    pub(crate) versions: Option<((u64, usize), u64)>,
    /// An edge of each kind that can export matched traffic without counting it.
    passes_any: Option<usize>,
    has_many_routers: Option<usize>,
    cannot_blackhole: Option<usize>,
    /// Some edge's drops are in the export and in no counter.
    pub(crate) lacks_counters: bool,
    /// Some edge is a kernel, which counts and limits IP packets.
    pub(crate) has_kernel: bool,
    /// Some kernel was merging TCP segments.
    pub(crate) has_merged: bool,
    /// Some edge's counters do not show what its filters do, and some edge's are posted to it.
    is_unmeasured: bool,
    is_posted: bool,
}

impl Roll {
    fn add(&mut self, edge: usize, drops: &Drops) {
        let [first, last] = drops.versions;
        self.silent.grow(edge + 1);
        self.silent.remove(edge);
        if drops.has_every_filter {
            self.complete.entry(first).or_default().grow_and_insert(edge);
        }
        let (oldest, newest) = self.versions.unwrap_or(((first, edge), last));
        self.versions = Some((oldest.min((first, edge)), newest.max(last)));
        self.lacks_counters |= drops.counting == Counting::OnlyExported;
        self.is_unmeasured |= !drops.is_measured || !drops.has_every_filter;
        self.has_kernel |= drops.is_kernels();
        self.has_merged |= drops.merges;
        self.is_posted |= drops.counting != Counting::Device;
        let counts_all =
            drops.has_every_filter && matches!(drops.counting, Counting::Device | Counting::Routers);
        for (kind, applies) in [
            (&mut self.passes_any, !counts_all),
            (&mut self.has_many_routers, drops.counting == Counting::Routers),
            (&mut self.cannot_blackhole, !drops.can_blackhole),
        ] {
            *kind = kind.or(applies.then_some(edge));
        }
    }

    /// An edge at which a filter's traffic could be exported and not counted.
    pub(crate) fn open_edge(&self, period: &Period) -> Option<usize> {
        let lets_some_through =
            period.effect.rate_limit.is_some() || period.effect.step == Mitigation::Divert;
        let behind = self.versions.map(|(oldest, _)| oldest).filter(|(version, _)| *version < period.version);
        (self.passes_any)
            .or(self.has_many_routers.filter(|_| lets_some_through))
            .or(self.cannot_blackhole.filter(|_| period.effect.step == Mitigation::Blackhole))
            .or(behind.map(|(_, edge)| edge))
            .or(self.silent.minimum())
    }

    /// How a filter's drops were measured, if every edge had it and counted them.
    pub(crate) fn gauge(&self, Period { version, effect, .. }: &Period) -> Option<Gauge> {
        let is_everywhere =
            self.silent.is_clear() && self.versions.is_some_and(|((oldest, _), _)| oldest >= *version);
        let is_known = effect.step == Mitigation::Filter
            && !effect.is_mixed
            && !(self.is_posted && effect.rate_limit.is_some());
        (is_everywhere && is_known && !self.is_unmeasured).then_some(if self.is_posted {
            Gauge::Posted
        } else {
            Gauge::Read
        })
    }

    /// Whether some edge's counters may be the sum of several routers'.
    pub(crate) fn has_many_routers(&self) -> bool {
        self.has_many_routers.is_some()
    }

    /// The edges that had the filters of this version throughout.
    pub(crate) fn having(&self, version: u64) -> impl Iterator<Item = &FixedBitSet> {
        self.complete.range(version..).map(|(_, edges)| edges)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Edges {
    plan: Option<u64>,
    /// An edge's place is its number, which no other ever gets.
    by_name: IndexMap<NodeName, Edge, FixedState>,
    /// The roll of a second that no edge has reported, so it lists every member.
    blank: Roll,
    rolls: BTreeMap<Epoch, Roll>,
    /// The controllers that are out of touch, and when each was first and last lost. They may have met any edge.
    lost: BTreeMap<NodeName, [Epoch; 2]>,
    /// The first second that this controller listened to.
    since: Epoch,
}

impl Edges {
    /// Returns whether an edge has been retired.
    pub(crate) fn follow(&mut self, plan: &Plan) -> bool {
        let added_in = self.plan.map(|_| plan.from);
        if self.plan.replace(plan.version) == Some(plan.version) {
            return false;
        }
        let before = std::mem::take(&mut self.blank.silent);
        for member in plan.with_role(Role::Enforcer) {
            let entry = self.by_name.entry(member.name.clone());
            let number = entry.index();
            self.blank.silent.grow_and_insert(number);
            let edge = entry.or_default();
            if !before.contains(number) {
                *edge = Edge { added_in, taken: std::mem::take(&mut edge.taken), ..Edge::default() };
            }
        }
        self.rolls.values_mut().for_each(|roll| roll.silent.intersect_with(&self.blank.silent));
        !before.is_subset(&self.blank.silent)
    }

    pub(crate) fn start_over(&mut self, now: Epoch) {
        (self.since, self.rolls) = (now, BTreeMap::new());
        self.by_name.values_mut().for_each(|edge| *edge = Edge::default());
        self.lost.values_mut().for_each(|since| *since = [now; 2]);
    }

    pub(crate) fn forget_before(&mut self, epoch: Epoch) {
        self.rolls = self.rolls.split_off(&epoch);
        for edge in self.by_name.values_mut() {
            edge.taken.remove(Epoch::MIN..epoch);
            if let Some(last) = last_until(&edge.met, epoch) {
                edge.met.remove(Epoch::MIN..last);
            }
        }
    }

    pub(crate) fn count(&self) -> usize {
        self.blank.silent.count_ones(..)
    }

    pub(crate) fn name(&self, edge: usize) -> &NodeName {
        self.by_name.get_index(edge).expect("no edge is forgotten").0
    }

    pub(crate) fn number(&self, name: &NodeName) -> Option<usize> {
        self.by_name.get_index_of(name)
    }

    pub(crate) fn roll(&self, epoch: Epoch) -> &Roll {
        self.rolls.get(&epoch).unwrap_or(&self.blank)
    }

    /// Returns the edges' numbers, if all are members and none has had this second taken.
    pub(crate) fn take_all(&mut self, heads: &[(NodeName, Drops)]) -> Option<Vec<usize>> {
        let (epoch, mut seen) = (heads.first()?.1.epoch, FixedBitSet::with_capacity(self.by_name.len()));
        let number_of = |(name, head): &(NodeName, Drops)| {
            let (number, _, edge) = self.by_name.get_full(name)?;
            let is_new = head.epoch == epoch && !edge.taken.contains(&epoch) && !seen.put(number);
            (is_new && self.blank.silent.contains(number)).then_some(number)
        };
        let numbers = heads.iter().map(number_of).collect::<Option<Vec<_>>>()?;
        numbers.iter().zip(heads).for_each(|(number, (_, head))| self.take(*number, head));
        Some(numbers)
    }

    fn take(&mut self, number: usize, drops: &Drops) {
        let edge = &mut self.by_name[number];
        edge.taken.insert(drops.epoch..drops.epoch + 1);
        edge.met.insert(drops.epoch..drops.epoch + 1);
        edge.lacks_counters = drops.counting == Counting::OnlyExported;
        let knows_pollers = edge.follow_pollers(drops);
        let is_exported = matches!(drops.counting, Counting::Exported | Counting::OnlyExported);
        if drops.is_whole && (knows_pollers || is_exported) {
            let new = || Roll { silent: self.blank.silent.clone(), ..Roll::default() };
            let roll = self.rolls.entry(drops.epoch).or_insert_with(new);
            roll.add(number, drops);
            roll.is_unmeasured |= !knows_pollers;
        }
    }

    pub(crate) fn handle_shared(&mut self, name: &NodeName, epoch: Epoch) {
        self.by_name.get_mut(name).into_iter().for_each(|edge| edge.shared = Some(epoch));
    }

    pub(crate) fn lacks_counters(&self, edge: usize) -> bool {
        self.by_name[edge].lacks_counters
    }

    pub(crate) fn poll_wanted(&mut self, name: &NodeName, now: Epoch) -> Option<RangeSet<Epoch>> {
        let edge = self.by_name.get_mut(name).filter(|edge| edge.asked_in != now)?;
        // The sums of its last two seconds may still be on their way, and need not come in order.
        let end = match (edge.taken.last().map(|it| it.end), edge.shared) {
            (taken, Some(shared)) if taken.is_none_or(|end| end <= shared + 1 + SLACK) => shared + 1 - SLACK,
            (taken, _) => taken?,
        };
        let seconds = self.since.max(now - KEPT_SECONDS).max(edge.added_in.unwrap_or(Epoch::MIN))..end;
        let wanted: RangeSet<_> =
            Some(&seconds).filter(|it| !it.is_empty()).map(|it| edge.taken.gaps(it))?.collect();
        edge.asked_in = now;
        (!wanted.is_empty()).then_some(wanted)
    }

    pub(crate) fn handle_contact(&mut self, name: &NodeName, epoch: Epoch) {
        self.by_name.get_mut(name).into_iter().for_each(|edge| edge.met.insert(epoch..epoch + 1));
    }

    /// Returns since when it had been lost, if it is back.
    pub(crate) fn handle_controller(&mut self, name: &NodeName, lost_in: Option<Epoch>) -> Option<Epoch> {
        let Some(epoch) = lost_in else { return self.lost.remove(name).map(|[first, _]| first) };
        self.lost.entry(name.clone()).or_insert([epoch; 2])[1] = epoch;
        None
    }

    /// The edges that have reported neither this second nor the next, each with the last second in which it was met.
    pub(crate) fn silent(&self, epoch: Epoch) -> Vec<(NodeName, Option<Epoch>)> {
        let silent = self.roll(epoch).silent.intersection(&self.roll(epoch + 1).silent);
        silent.map(|edge| (self.name(edge).clone(), last_until(&self.by_name[edge].met, epoch))).collect()
    }

    /// The short gap in an edge's reports that holds a second, if it has come back from one.
    pub(crate) fn gap_around(&self, edge: usize, epoch: Epoch) -> Option<Range<Epoch>> {
        let was_heard = |epoch| !self.roll(epoch).silent.contains(edge);
        if was_heard(epoch) { None } else { short_gap::around(epoch, was_heard) }
    }

    /// Whether an edge has been missing for so long by `epoch` that it no longer counts.
    pub(crate) fn is_given_up(&self, edge: usize, epoch: Epoch) -> bool {
        let edge = &self.by_name[edge];
        let missing_since = last_until(&edge.met, epoch).or(edge.added_in).unwrap_or(self.since);
        epoch - missing_since >= DOUBTED_SECONDS
    }

    /// Whether any controller can have given an edge, by `epoch`, a filter that was first sent in `began`. What passes an edge
    /// without the filter is exported, so such an edge hides nothing.
    pub(crate) fn may_have_filter(
        &self,
        edge: usize,
        (began, anywhere_from): (Epoch, Option<Epoch>),
        epoch: Epoch,
    ) -> bool {
        let (edge, from) = (&self.by_name[edge], began - SLACK);
        let is_unwatched = self.lost.values().any(|[first, last]| from <= *last && *first <= epoch + SLACK);
        let was_member = edge.added_in.is_none_or(|added| added <= began);
        // Controllers tell one another of every edge that they have met, but all of them may have restarted.
        let was_met = last_until(&edge.met, epoch).map_or(was_member && self.since > from, |met| met >= from);
        is_unwatched || was_met || (was_member && anywhere_from.is_some_and(|from| from <= epoch))
    }
}

/// The last of some seconds that is not after `epoch`.
fn last_until(seconds: &RangeSet<Epoch>, epoch: Epoch) -> Option<Epoch> {
    seconds.overlapping(Epoch::MIN..epoch + 1).next_back().map(|run| epoch.min(run.end - 1))
}
