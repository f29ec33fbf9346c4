//! Sharing out the rule budget.
//!
//! The last tenth of the budget is kept for large floods. Before the rest is short, while a twentieth of it is still free for
//! new rows' floods, neighbouring automatic rules and floods of one row are replaced by a cover: the narrowest prefix that holds them. Among targets sorted by address,
//! each adjacent pair's cover saves one place, and any cover inside it is smaller. So taking the smallest covers first
//! answers any number of floods in one sort. A cover grows past a subnet only when no subnet has two targets left, and
//! never past its row or the widest rule allowed.
//!
//! A FlowSpec edge counts routes against the budget, and a rule may take several. Only the edge knows how many,
//! so when it is full it says how many rules it has room for, and covers are made in the same way. There a cover takes
//! routes for every piece that is left around what it spares, so it is made only if the pieces that it adds have room.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{ClassSet, Mitigation, Plan, RuleId, Time};
use ipnet::IpNet;
use itertools::Itertools;

use crate::flood::{Flood, LARGE};
pub(crate) use crate::policy::places;
use crate::policy::{self, Permit};
use crate::prefix::{enclosing, size};
use crate::rule::add_crossed;
use crate::{Command, Context, Decider, Decision, Floods, Ledger, Rule, quiet};

/// Keeps an entry of the log small.
const ENLARGED_AT_ONCE: usize = 4096;
/// A step up takes about five seconds, and this leaves slack for a late export.
const STEP_UP_MS: i64 = 15_000;

#[derive(Debug, Default)]
pub(crate) struct Allotment {
    /// Those that free places come before those that take one.
    pub(crate) decisions: Vec<Decision>,
    /// The floods that get no rule.
    pub(crate) crowded_out: Vec<IpNet>,
    /// The rules for which a lowered budget has no place, each with its id and version.
    pub(crate) evicted: Vec<(IpNet, RuleId, u64)>,
}

/// What needs a place.
#[derive(Clone, Copy)]
enum Claim<'a> {
    Rule(&'a Rule),
    Flood(&'a Flood),
}

impl<'a> Claim<'a> {
    fn target(self) -> IpNet {
        match self {
            Self::Rule(rule) => rule.target(),
            Self::Flood(flood) => flood.target(),
        }
    }

    fn classes(self) -> ClassSet {
        match self {
            Self::Rule(rule) => rule.filter.classes,
            Self::Flood(flood) => flood.matching.classes,
        }
    }

    fn rule(self) -> Option<&'a Rule> {
        if let Self::Rule(rule) = self { Some(rule) } else { None }
    }

    fn flood(self) -> Option<&'a Flood> {
        if let Self::Flood(flood) = self { Some(flood) } else { None }
    }

    /// The highest keep or get a place first. No flood takes the place of a rule, and what edges already block stays.
    fn rank(self) -> (Priority, u64) {
        let (priority, load) = match self {
            Self::Rule(rule) => {
                (Priority::Rule, rule.crossed.first().map_or(0.0, |it| it.limit.load(rule.peak)))
            }
            Self::Flood(flood) if flood.is_large() => (Priority::Large, flood.load),
            Self::Flood(flood) if flood.provisional_since.is_some() => (Priority::Provisional, flood.load),
            Self::Flood(flood) => (Priority::Ordinary, flood.load),
        };
        (priority, (load * 100.0) as u64)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    Ordinary,
    Provisional,
    Large,
    Rule,
}

/// The claims that share one place. One that stands alone has no cover.
struct Group<'a> {
    cover: Option<Permit<'a>>,
    claims: Vec<Claim<'a>>,
}

/// The decision that gives a flood a rule of its own.
pub(crate) fn start(flood: &Flood, Context { ledger, plan, now, .. }: Context<'_>) -> Option<Decision> {
    let permit = policy::permit(plan, flood.target()).ok()?;
    let mut floods = Floods::default();
    flood.join(&mut floods, ledger);
    let mut decision = Decision::start(ledger, &permit, flood.matching.clone(), &flood.evidence, floods, now);
    if let Decision::Start { filter, .. } = &mut decision {
        filter.rule_id = flood.id(ledger);
    }
    Some(decision)
}

/// Finds places for as many `floods` as covers allow, and brings the rules within a budget that has been lowered.
/// `widenings` are committed just before, so covers match what they add. No cover is made that would take more than
/// `free_routes` beyond those of the rules that it replaces, but for a [storm's](crate::storm) `zones`. Each of those comes with
/// one of its floods.
pub(crate) fn allot<'a>(
    floods: &[&'a Flood],
    zones: Vec<(Permit<'a>, IpNet)>,
    widenings: &[Decision],
    free_routes: Option<u32>,
    context: Context<'a>,
) -> Allotment {
    let (ledger, budget) = (context.ledger, places(&context.plan.policy, true));
    let ordinary = ledger.rules().len().clamp(places(&context.plan.policy, false), budget);
    let large = floods.iter().filter(|flood| flood.is_large()).count();
    let is_wanted = |cover: &Permit<'_>, inside: &[Claim<'_>]| {
        !ledger.is_paused()
            && free_routes.is_none_or(|free| added_routes(cover, inside, context.plan) <= free as usize)
    };
    let calm = budget.min(ordinary + large) - policy::spare_places(places(&context.plan.policy, false));
    let mut groups = group(floods, zones, calm, is_wanted, |_| false, context);
    groups.sort_by_cached_key(|group| Reverse(group.rank()));

    let (widened, mut allotment) = (widenings.iter().filter_map(widening).collect(), Allotment::default());
    let mut taken = ledger.rules().filter(|rule| !rule.is_automatic()).count();
    let mut taken_by_large = 0;
    for group in groups {
        let (priority, _) = group.rank();
        if taken < budget && (priority >= Priority::Large || taken - taken_by_large < ordinary) {
            taken += 1;
            taken_by_large += usize::from(priority == Priority::Large);
            allotment.decisions.extend(group.decide(&widened, context));
            // A script that cannot ban a cover bans its floods.
            if group.cover.is_some() && !ledger.progress().hooks.is_empty() {
                let floods = group.claims.iter().filter_map(|claim| claim.flood());
                allotment.decisions.extend(floods.map(|flood| Decision::Covered(flood.evidence.clone())));
            }
            continue;
        }
        for claim in group.claims {
            match claim {
                // It might share a cover, but none is made in a pause.
                Claim::Rule(_) if ledger.is_paused() => {}
                Claim::Rule(rule) => allotment.evicted.push((rule.target(), rule.id().clone(), rule.version)),
                Claim::Flood(flood) => allotment.crowded_out.push(flood.target()),
            }
        }
    }
    allotment
}

/// The target and classes of a decision that widens a rule for its own flood.
fn widening(decision: &Decision) -> Option<(IpNet, ClassSet)> {
    match decision {
        Decision::Widen { target, matching, floods, .. } if !floods.is_cover => {
            Some((*target, matching.classes))
        }
        _ => None,
    }
}

/// The covers that bring the rules down to what a full edge has room for, as far as that can be done. They follow the
/// widenings, which are taken from the `others`, and match what those add.
pub(crate) fn fit(room_for: usize, others: &mut Vec<Decision>, context: Context<'_>) -> Vec<Decision> {
    let ledger = context.ledger;
    if ledger.is_paused() || ledger.rules().len() <= room_for {
        return Vec::new();
    }
    // One that is cut into pieces saves nothing that a cover inside each piece does not, unless it has a rule already.
    let saves =
        |cover: &Permit<'_>, _: &[Claim<'_>]| cover.except.is_empty() || ledger.rule(cover.target).is_some();
    let groups = group(&[], Vec::new(), room_for, saves, |rule| awaits_blackhole(rule, context), context);
    let widenings = Vec::from_iter(others.extract_if(.., |it| widening(it).is_some()));
    let widened = widenings.iter().filter_map(widening).collect();
    widenings.into_iter().chain(groups.iter().filter_map(|group| group.decide(&widened, context))).collect()
}

/// The routes that a cover takes for its pieces which hold none of the claims inside it.
fn added_routes(cover: &Permit<'_>, inside: &[Claim<'_>], plan: &Plan) -> usize {
    if cover.except.is_empty() {
        return 0;
    }
    let is_added = |piece: &&IpNet| {
        inside.iter().all(|claim| !piece.contains(&claim.target()) && !claim.target().contains(*piece))
    };
    let classes = inside.iter().fold(ClassSet::NONE, |all, claim| all | claim.classes());
    policy::remainder(cover.target, &cover.except).iter().filter(is_added).count()
        * routes_of_piece(classes, plan)
}

pub(crate) fn routes_of_piece(classes: ClassSet, plan: &Plan) -> usize {
    routes(classes.as_matched()) + plan.policy.trusted.len()
}

/// The fewest FlowSpec routes that match these classes. The signatures with a port share one.
fn routes(classes: ClassSet) -> usize {
    if classes == ClassSet::ALL {
        return 1;
    }
    let signatures = classes.signatures().map(|class| class.matched_port().is_none().then_some(class));
    classes.whole_protocols().count() + signatures.unique().count()
}

impl Decider {
    /// A flood is proved as it passes its limit, so only the export and the drops since then show how large it is.
    pub(crate) fn enlargements(&self, Context { ledger, plan, instant, .. }: Context<'_>) -> Option<Command> {
        self.edges.free_routes(instant)?;
        let is_large = |rule: &Rule| {
            let seen = self.watch_of(rule).map(|watch| watch.standing.seen).unwrap_or_default();
            rule.has_proved_large()
                || quiet::overall_limit(rule, ledger.notes(rule.target()), plan)
                    .is_some_and(|limit| limit.load(seen) >= LARGE)
        };
        let grown = ledger.rules().filter(|rule| !rule.filter.seniority.is_large() && is_large(rule));
        let grown: Vec<_> =
            grown.map(|rule| (rule.target(), rule.id().clone())).take(ENLARGED_AT_ONCE).collect();
        (!grown.is_empty()).then_some(Command::Enlarge(grown))
    }
}

/// Puts the automatic rules and `floods` under the `zones`, and under the smallest covers that then leave no more than `places`
/// rules in all. A rule that `stays_apart` shares none.
fn group<'a>(
    floods: &[&'a Flood],
    zones: Vec<(Permit<'a>, IpNet)>,
    places: usize,
    is_wanted: impl Fn(&Permit<'_>, &[Claim<'_>]) -> bool,
    stays_apart: impl Fn(&Rule) -> bool,
    Context { ledger, plan, now, .. }: Context<'a>,
) -> Vec<Group<'a>> {
    let rules = ledger.rules().filter(|rule| rule.is_automatic()).map(|rule| Claim::Rule(rule));
    let (apart, mut claims): (Vec<_>, Vec<_>) = rules
        .partition(|claim| claim.rule().is_some_and(|rule| needs_own_rule(rule, plan) || stays_apart(rule)));
    claims.extend(floods.iter().map(|flood| Claim::Flood(flood)));
    claims.sort_by_cached_key(|claim| (plan.customers.covering(claim.target()), claim.target()));
    let targets: Vec<_> = claims.iter().map(|claim| claim.target()).collect();
    let rows: Vec<_> = targets.iter().map(|target| plan.customers.covering(*target)).collect();
    // The claims of one row that a cover holds are adjacent.
    let held_by = |cover: IpNet, member: usize| {
        let is_held = |other: &usize| rows[*other] == rows[member] && cover.contains(&targets[*other]);
        let first = (0..member).rev().take_while(is_held).last().unwrap_or(member);
        first..member + (member..targets.len()).take_while(is_held).count()
    };

    let has_flood = |_, left: usize| claims[left..=left + 1].iter().any(|claim| claim.flood().is_some());
    let place_of = |member: IpNet| {
        let key = (plan.customers.covering(member), member);
        claims.partition_point(|claim| (plan.customers.covering(claim.target()), claim.target()) < key)
    };
    let mut chosen =
        zones.into_iter().map(|(zone, it)| (held_by(zone.target, place_of(it)), zone)).collect_vec();
    // The pairs that a zone holds, each by its first claim.
    let zoned = BTreeSet::from_iter(chosen.iter().flat_map(|(held, _)| held.start..held.end - 1));
    let excess = (ledger.rules().len() + floods.len()).saturating_sub(places + zoned.len());
    let tight = (excess > 0).then(|| covers(ledger, plan, &targets, has_flood, now)).into_iter().flatten();
    let tight = tight
        .filter(|(_, left)| !zoned.contains(left))
        .filter(|(cover, _)| ledger.rule(cover.target).is_none_or(|rule| !needs_own_rule(rule, plan)))
        .map(|(cover, left)| (held_by(cover.target, left), cover))
        .filter(|(held, cover)| is_wanted(cover, &claims[held.clone()]))
        .take(excess);
    chosen.extend(tight);
    chosen.sort_by_key(|(held, cover)| (held.start, cover.target.prefix_len()));

    let (mut groups, mut next) = (Vec::new(), 0);
    let alone = |claim: &Claim<'a>| Group { cover: None, claims: vec![*claim] };
    for (held, cover) in chosen {
        if next <= held.start {
            groups.extend(claims[next..held.start].iter().map(alone));
            next = held.end;
            groups.push(Group { cover: Some(cover), claims: claims[held].to_vec() });
        }
    }
    groups.extend(claims[next..].iter().chain(&apart).map(alone));
    groups
}

/// Whether a rule has a blackhole for the size of its flood. No cover may have one, so the rule stays inside any cover.
pub(crate) fn needs_own_rule(rule: &Rule, plan: &Plan) -> bool {
    let customers = &plan.customers;
    rule.filter.step() == Mitigation::Blackhole
        && customers
            .covering(rule.target())
            .is_some_and(|row| customers.row(row).escalation.blackhole.size().is_some())
}

/// Whether a rule has only just left its cover for a flood of a blackhole's size. If the cover took it back before its step up,
/// the next proof would start it again.
fn awaits_blackhole(rule: &Rule, Context { ledger, plan, now, .. }: Context<'_>) -> bool {
    let size =
        || plan.customers.row_around(rule.target())?.escalation.within(ledger.abilities()).blackhole.size();
    let mut wider = std::iter::successors(rule.target().supernet(), IpNet::supernet);
    now.ms_since(rule.acknowledged_at) < STEP_UP_MS
        && size().is_some_and(|size| size.load(rule.measured()) >= 1.0)
        && wider.any(|it| ledger.rule(it).is_some_and(|it| ledger.is_cover(it)))
}

/// The covers that adjacent `targets` may share, the smallest first, each with the place of its pair's first target.
/// The targets are sorted by row and address. Of equally small covers, a preferred one comes first.
pub(crate) fn covers<'a, 'l, F: Fn(IpNet, usize) -> bool>(
    ledger: &'l Ledger,
    plan: &'a Plan,
    targets: &[IpNet],
    is_preferred: F,
    now: Time,
) -> impl Iterator<Item = (Permit<'a>, usize)> + use<'a, 'l, F> {
    let row = |target: IpNet| plan.customers.covering(target);
    let pairs = targets.windows(2).enumerate().filter_map(|(left, pair)| {
        let cover = enclosing(pair[0], pair[1])?;
        pair.iter().all(|member| row(*member) == row(cover)).then_some((cover, left))
    });
    let mut pairs: Vec<_> = pairs.collect();
    pairs.sort_by_cached_key(|(cover, left)| (size(*cover), !is_preferred(*cover, *left)));
    pairs.into_iter().filter_map(move |(cover, left)| Some((permit_cover(cover, ledger, plan, now)?, left)))
}

pub(crate) fn permit_cover<'a>(
    cover: IpNet,
    ledger: &Ledger,
    plan: &'a Plan,
    now: Time,
) -> Option<Permit<'a>> {
    let is_free =
        ledger.rule(cover).is_none_or(|rule| rule.is_automatic()) && !ledger.has_suppression_in(cover, now);
    is_free.then(|| policy::permit(plan, cover))?.ok()
}

impl Group<'_> {
    fn rank(&self) -> (Priority, u64) {
        self.claims.iter().map(|claim| claim.rank()).max().unwrap_or((Priority::Ordinary, 0))
    }

    /// `None` for a rule that stays as it is.
    fn decide(&self, widened: &BTreeMap<IpNet, ClassSet>, context: Context<'_>) -> Option<Decision> {
        let Some(cover) = &self.cover else { return start(self.claims.first()?.flood()?, context) };
        let (mut classes, mut floods) = (ClassSet::NONE, Floods { is_cover: true, ..Floods::default() });
        for claim in &self.claims {
            match claim {
                Claim::Flood(flood) => {
                    classes = classes | flood.matching.classes;
                    flood.join(&mut floods, context.ledger);
                }
                Claim::Rule(rule) => {
                    classes = classes
                        | rule.filter.classes
                        | widened.get(&rule.target()).copied().unwrap_or_default();
                    add_crossed(&mut floods.crossed, &rule.crossed);
                    floods.rules.extend(Some(rule.target()).filter(|target| *target != cover.target));
                }
            }
        }
        let newest = self.claims.iter().find_map(|claim| Some(&claim.flood()?.evidence));
        let evidence =
            newest.or_else(|| self.claims.iter().find_map(|claim| claim.rule()?.evidence.as_ref()))?;
        Some(Decision::cover(context.ledger, cover, classes, evidence, floods, context.now))
    }
}
