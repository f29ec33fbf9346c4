//! The one account of a rule's traffic in a second, in which each packet counts once.
//!
//! The export and the edges' counters overlap, and nothing says by how much. While every edge has the filter and counts
//! what it drops, all matched traffic is among the drops or has passed a rate limit:
//!
//! ```text
//! matched ≤ max(seen, drops + passed)
//! ```
//!
//! An edge is *open* if matched traffic can be exported there and not counted. The larger of the two is then only a
//! lower bound, and the upper one is their sum, less the drops that are known to be exported.
//!
//! Edges do not count by class. Drops weigh on the limit of one class too, unless the export shows them to be of
//! others, or they look just like the target's usual traffic and that class has not been seen to rise.

use std::collections::BTreeMap;

use floodwall_model::{
    Action, Class, ClassLimit, ClassSet, Epoch, Level, Limit, Mitigation, NodeName, Plan, Row, Volume,
};
use floodwall_wire::edge::{Counting, Dropped, EdgeReport};
use floodwall_wire::evidence::Reading;

use crate::quiet::REVISABLE_SECONDS;
use crate::{Origin, Rule};

const UNLIMITED: Volume = Volume { packets: u64::MAX, bytes: u64::MAX };

/// What the edges have reported for one rule in one second.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Counted {
    pub(crate) all: Volume,
    /// The part that surely belongs to this second.
    pub(crate) sure: Volume,
    /// The part that the export may not show.
    pub(crate) unexported: Volume,
    /// How many edges dropped something.
    edges: u32,
}

impl Counted {
    pub(crate) fn add(&mut self, dropped: &Dropped, is_exported: bool) {
        self.all += dropped.rate;
        self.sure += less(dropped.rate, dropped.backlog);
        self.edges += 1;
        if !is_exported {
            self.unexported += dropped.rate;
        }
    }

    /// The most of the drops that the export has not shown, if it has shown this much that a filter stops.
    pub(crate) fn hidden(&self, shown: Volume, is_open: bool) -> Volume {
        if is_open { self.unexported } else { less(self.all, shown) }
    }

    /// The least that the rule's traffic can have been. An edge that drops under a rate limit passes that rate.
    pub(crate) fn least(&self, seen: Volume, rule: &Rule) -> Volume {
        seen.zip(self.sure + passed(rule, seen, self.edges as usize), u64::max)
    }

    /// The most that it can have been, with `unheard` dropped by silent edges.
    pub(crate) fn most(
        &self,
        seen: Volume,
        unheard: Volume,
        is_open: bool,
        rule: &Rule,
        edges: usize,
    ) -> Volume {
        let beside_drops = if is_open { seen } else { passed(rule, seen, edges) };
        seen.zip(self.all, u64::max).zip(self.unexported + unheard + beside_drops, u64::max)
    }
}

/// How much of the matched traffic that was seen so many edges let through.
fn passed(rule: &Rule, seen: Volume, edges: usize) -> Volume {
    let Action::RateLimit { bps } = rule.filter.action else { return Volume::ZERO };
    let part = (bps as f64 * edges as f64 / (8.0 * seen.bytes.max(1) as f64)).min(1.0);
    seen.zip(seen, |amount, _| (amount as f64 * part) as u64)
}

/// Which of the edges that reported were open, second by second.
#[derive(Debug, Default)]
pub(crate) struct Openings(BTreeMap<Epoch, Opening>);

/// An edge of each kind, if there was one.
#[derive(Debug, Default)]
struct Opening {
    to_all: Option<NodeName>,
    with_many_routers: Option<NodeName>,
    without_blackhole: Option<NodeName>,
    /// The one with the lowest version of the rule set.
    oldest: Option<(u64, NodeName)>,
}

impl Openings {
    pub(crate) fn handle_report(&mut self, epoch: Epoch, edge: &NodeName, version: u64, report: &EdgeReport) {
        if !self.0.contains_key(&epoch) {
            self.0.retain(|other, _| (epoch - other).abs() <= 2 * REVISABLE_SECONDS);
        }
        let second = self.0.entry(epoch).or_default();
        let is_whole =
            matches!(report.counting, Counting::Device | Counting::Routers) && report.trouble.is_none();
        for (place, applies) in [
            (&mut second.to_all, !is_whole),
            (&mut second.with_many_routers, report.counting == Counting::Routers),
            (&mut second.without_blackhole, !report.abilities.blackhole),
        ] {
            if applies && place.is_none() {
                *place = Some(edge.clone());
            }
        }
        if second.oldest.as_ref().is_none_or(|(oldest, _)| version < *oldest) {
            second.oldest = Some((version, edge.clone()));
        }
    }

    /// An edge that was open to a rule's traffic.
    pub(crate) fn open_edge(&self, epoch: Epoch, rule: &Rule) -> Option<&NodeName> {
        let (second, step) = (self.0.get(&epoch)?, rule.filter.step());
        let lets_some_through = rule.filter.action != Action::Drop || step == Mitigation::Divert;
        (second.to_all.as_ref())
            .or(second.with_many_routers.as_ref().filter(|_| lets_some_through))
            .or(second.without_blackhole.as_ref().filter(|_| step == Mitigation::Blackhole))
            .or(second
                .oldest
                .as_ref()
                .filter(|(version, _)| *version < rule.first_version)
                .map(|(_, edge)| edge))
    }
}

/// The drops at which a second stops being quiet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Room {
    pub(crate) closed: Volume,
    /// While an edge is open.
    open: Volume,
}

impl Room {
    const UNLIMITED: Self = Self { closed: UNLIMITED, open: UNLIMITED };

    pub(crate) fn holds(self, drops: Volume, is_open: bool) -> bool {
        is_under(drops, if is_open { self.open } else { self.closed })
    }

    fn narrow(&mut self, closed: Volume, open: Volume) {
        (self.closed, self.open) = (self.closed.zip(closed, u64::min), self.open.zip(open, u64::min));
    }
}

/// What one reading leaves for drops, allowing for what it lacks.
#[derive(Clone, Debug)]
pub(crate) struct Rooms {
    /// Under the limits that all of the drops count towards.
    pub(crate) whole: Room,
    /// Under those that only some may.
    by_class: Option<Box<ClassRooms>>,
    pub(crate) has_allowance: bool,
}

#[derive(Clone, Debug)]
struct ClassRooms {
    unexplained: Room,
    /// If the drops are the target's usual traffic.
    beside_usual: Room,
    /// What the filter would stop of that.
    usual: Volume,
}

impl Rooms {
    /// The room under the limits that only some drops may count towards. Drops that differ from the usual traffic by a
    /// third, in packets or in bytes, may have taken its place, since connections die under a filter.
    pub(crate) fn by_class(&self, drops: Volume) -> Option<Room> {
        let rooms = self.by_class.as_ref()?;
        let difference = drops.zip(rooms.usual, |now, before| now.abs_diff(before).saturating_mul(3));
        Some(if difference.within(rooms.usual) { rooms.beside_usual } else { rooms.unexplained })
    }
}

/// A limit on a rule's whole target, or on each host or subnet inside a cover.
#[derive(Clone, Copy)]
struct Bound {
    on: ClassLimit,
    each: Option<Level>,
}

/// A limit, the traffic that it is judged by, and the drops that the export shows to be other addresses'.
type Case<'a> = (ClassLimit, &'a [(Class, Volume)], Volume);

/// A rule, and what its traffic is held to.
pub(crate) struct Terms<'a> {
    rule: &'a Rule,
    bounds: Vec<Bound>,
    /// What the edges' drops may be.
    stopped: ClassSet,
    own: ClassSet,
    edges: usize,
}

impl<'a> Terms<'a> {
    /// `own` is what an operator's rule matches for good, and so is no part of a flood that has widened it.
    pub(crate) fn new(rule: &'a Rule, own: Option<ClassSet>, plan: &Plan, edges: usize) -> Self {
        let (mut bounds, own) = (bounds(rule, plan), own.unwrap_or_default());
        bounds.iter_mut().for_each(|bound| bound.on.classes = bound.on.classes.without(own));
        let stopped = if rule.is_lifted() || is_cover(rule) { rule.matched() } else { rule.filter.stopped() };
        Self { rule, bounds, stopped, own, edges }
    }

    /// The drops that are surely a flood, whatever was seen.
    pub(crate) fn loud_drops(&self) -> Volume {
        let is_whole = |it: &&Bound| it.each.is_none() && self.stopped.without(it.on.classes).is_empty();
        let whole = self.bounds.iter().filter(is_whole);
        whole.fold(UNLIMITED, |least, bound| least.zip(capacity(bound.on.limit), u64::min))
    }

    fn cases<'r>(&self, reading: &'r Reading) -> Vec<Case<'r>> {
        let mut cases = Vec::new();
        for &Bound { on, each } in &self.bounds {
            let (members, before) =
                (reading.busiest.iter().filter(|(level, _)| Some(*level) == each), cases.len());
            cases.extend(members.map(|(_, seen)| {
                (on, &seen[..], less(sum(&reading.in_second, self.stopped), sum(seen, self.stopped)))
            }));
            if cases.len() == before {
                cases.push((on, &reading.seen[..], Volume::ZERO));
            }
        }
        cases
    }

    /// The drops that are surely a flood beside what a reading has seen, or `None` if that is a flood by itself.
    pub(crate) fn loud_drops_beside(&self, reading: &Reading) -> Option<Volume> {
        let mut room = UNLIMITED;
        for (ClassLimit { classes, limit }, traffic, elsewhere) in self.cases(reading) {
            let seen = |classes| sum(traffic, classes);
            if !is_under(seen(classes), capacity(limit)) {
                return None;
            }
            if self.stopped.without(classes).is_empty() {
                let through = seen(classes.without(self.stopped)) + passed(self.rule, seen(self.stopped), 1);
                room = room.zip(less(capacity(limit), through) + generously(elsewhere), u64::min);
            }
        }
        Some(room)
    }

    /// The traffic seen that its filter drops.
    pub(crate) fn shown_drops(&self, reading: &Reading) -> Volume {
        let seen = sum(&reading.in_second, self.stopped);
        less(seen, passed(self.rule, seen, self.edges))
    }

    /// The hidden drops, its own and those of a cover around it, that may be a flood together.
    pub(crate) fn room_inside(&self, cover: &Rule, reading: &Reading) -> Volume {
        let is_shared = |on: &ClassLimit| {
            [self.stopped, cover.matched()].iter().all(|dropped| !(*dropped & on.classes).is_empty())
        };
        let shared = self.cases(reading).into_iter().filter(|(on, ..)| is_shared(on));
        let rooms = shared.map(|(on, traffic, _)| less(capacity(on.limit), sum(traffic, on.classes)));
        rooms.fold(UNLIMITED, |least, room| least.zip(room, u64::min))
    }

    /// Whether a class with a limit of its own is plainly over its usual level, in a reading or in the flood's proof.
    pub(crate) fn has_class_risen(&self, reading: &Reading) -> bool {
        let proved = self.rule.evidence.iter().map(|proof| &proof.traffic);
        let mut limits = self.bounds.iter().filter(|it| !self.stopped.without(it.on.classes).is_empty());
        !reading.usual.is_empty()
            && limits.any(|&Bound { on: ClassLimit { classes, limit }, .. }| {
                let margin = capacity(limit).zip(Volume::ZERO, |amount, _| amount / 4);
                let level = generously(sum(&reading.usual, classes)) + margin;
                proved.clone().chain([&reading.seen]).any(|seen| !is_under(sum(seen, classes), level))
            })
    }

    /// `None` if the second may not be quiet even without drops.
    pub(crate) fn rooms(&self, reading: &Reading, allowance: Volume, has_class_risen: bool) -> Option<Rooms> {
        let usual = if has_class_risen || is_cover(self.rule) { &[] } else { &reading.usual[..] };
        let flooded = self.rule.filter.classes;
        let passed = passed(self.rule, sum(&reading.seen, self.stopped), self.edges);
        let mut rooms =
            Rooms { whole: Room::UNLIMITED, by_class: None, has_allowance: allowance != Volume::ZERO };
        for (ClassLimit { classes, limit }, traffic, elsewhere) in self.cases(reading) {
            let seen = |classes| sum(traffic, classes);
            // What is missing or hidden is valued as more of the flood, which has only the classes of its filter.
            if flooded.without(classes) == flooded {
                continue;
            }
            if !is_under(seen(classes) + allowance, capacity(limit)) {
                return None;
            }
            let open = less(capacity(limit), seen(classes) + allowance);
            let closed =
                less(capacity(limit) + elsewhere, seen(classes.without(self.stopped)) + allowance + passed);
            let others = self.stopped.without(classes);
            if others.is_empty() {
                rooms.whole.narrow(closed, open);
                continue;
            }
            let is_crossed =
                self.rule.crossed.iter().any(|crossed| crossed.classes.without(self.own) == classes);
            // If no flood of these classes is known, the others get the benefit of sampling.
            let shown = if is_crossed { seen(others) } else { generously(seen(others)) };
            let before = if is_crossed { Volume::ZERO } else { sum(usual, others) };
            let by_class = rooms.by_class.get_or_insert(Box::new(ClassRooms {
                unexplained: Room::UNLIMITED,
                beside_usual: Room::UNLIMITED,
                usual: sum(usual, self.stopped),
            }));
            let closed_beside = |known| (closed + known).zip(open, u64::max);
            by_class.unexplained.narrow(closed_beside(shown), open);
            by_class
                .beside_usual
                .narrow(closed_beside(shown.zip(before, u64::max)), open + less(before, seen(others)));
        }
        Some(rooms)
    }
}

/// The limit on all of a rule's traffic, or the tightest that any of a cover's floods crossed.
pub(crate) fn overall_limit(rule: &Rule, plan: &Plan) -> Option<Limit> {
    let overall = bounds(rule, plan).into_iter().filter(|bound| bound.on.classes == ClassSet::ALL);
    overall.map(|bound| bound.on.limit).reduce(Limit::tighter)
}

/// The limits that a rule's traffic must be under.
///
/// A cover stands for as long as its floods' own rules would, and its innocent addresses must not add up to hold it. So
/// each host or subnet inside it is held to the limits that those rules would have.
fn bounds(rule: &Rule, plan: &Plan) -> Vec<Bound> {
    let target = rule.target();
    let Some(row) = plan.customers.row_around(target) else {
        return Vec::new();
    };
    let overall = |limit, each| Bound { on: ClassLimit { classes: ClassSet::ALL, limit }, each };
    let by_class = |each| row.limits.by_class.iter().map(move |on| Bound { on: *on, each });
    // Version 0.3.0 blocked by limits that nobody chose, which now start no rule and so hold no other.
    let is_by_chosen = !rule.is_alert() && rule.evidence.as_ref().is_none_or(|proof| proof.plan != 0);
    let chosen = row.chosen_limit(target);
    if is_cover(rule) {
        let mut bounds = vec![overall(chosen, None)];
        for crossed in &rule.crossed {
            let limit = if is_by_chosen { as_raised(crossed, row) } else { crossed.limit };
            let each =
                if crossed.classes == ClassSet::ALL { level_of(limit, row) } else { Some(Level::Host) };
            bounds.push(Bound { on: ClassLimit { limit, ..*crossed }, each });
        }
        let hosts = Some(Level::Host);
        if bounds.iter().any(|bound| bound.each == hosts) {
            bounds.extend(by_class(hosts).chain([overall(row.limits.chosen(Level::Host), hosts)]));
        }
        return bounds;
    }
    let crossed = rule.crossed.iter().find(|crossed| crossed.classes == ClassSet::ALL);
    let limit = match crossed {
        _ if chosen != Limit::NONE => chosen,
        // An alert's flood may be over a built-in limit, and a reload may have changed that.
        Some(_) if rule.is_alert() => row.limit(target),
        Some(crossed) if !is_by_chosen && row.limit(target) != Limit::NONE => crossed.limit,
        _ if rule.crossed.is_empty() => row.limit(target),
        _ => Limit::NONE,
    };
    let is_host = target.prefix_len() == target.max_prefix_len();
    [overall(limit, None)].into_iter().chain(by_class(None).filter(|_| is_host)).collect()
}

/// The narrowest level that a limit may be of. Rules do not record that, and a wider one only holds a cover longer.
fn level_of(limit: Limit, row: &Row) -> Option<Level> {
    let may_be = |chosen: Limit| chosen != Limit::NONE && chosen.tighter(limit) == limit;
    [Level::Host, Level::Subnet].into_iter().find(|level| may_be(row.limits.chosen(*level)))
}

/// Whether a rule stands for floods on other targets, even if an operator has taken it over.
fn is_cover(rule: &Rule) -> bool {
    rule.origin == Origin::Cover || rule.evidence.as_ref().is_some_and(|proof| proof.target != rule.target())
}

/// A limit that was crossed, or the row's tightest of that kind if they have all been raised above it.
fn as_raised(crossed: &ClassLimit, row: &Row) -> Limit {
    let overall =
        Level::ALL.map(|level| ClassLimit { classes: ClassSet::ALL, limit: row.limits.chosen(level) });
    let alike = overall.iter().chain(&row.limits.by_class).filter(|limit| limit.classes == crossed.classes);
    let Limit { pps, bps } = alike.map(|limit| limit.limit).fold(Limit::NONE, Limit::tighter);
    Limit { pps: pps.max(crossed.limit.pps), bps: bps.max(crossed.limit.bps) }
}

pub(crate) fn sum(traffic: &[(Class, Volume)], classes: ClassSet) -> Volume {
    traffic.iter().filter(|(class, _)| classes.contains(*class)).map(|(_, volume)| *volume).sum()
}

fn capacity(limit: Limit) -> Volume {
    Volume { packets: limit.pps, bytes: limit.bps.div_ceil(8) }
}

fn generously(volume: Volume) -> Volume {
    volume.zip(volume, |amount, _| amount.saturating_add(amount / 2))
}

fn less(volume: Volume, part: Volume) -> Volume {
    volume.zip(part, u64::saturating_sub)
}

pub(crate) fn is_under(volume: Volume, bound: Volume) -> bool {
    volume.packets < bound.packets && volume.bytes < bound.bytes
}
