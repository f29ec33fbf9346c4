//! The limits that a rule's or an alert's traffic must be under.

use floodwall_account::{Ceiling, Terms, Wide};
use floodwall_model::{ClassLimit, ClassSet, Epoch, Level, Limit, Plan, Row};
use ipnet::IpNet;

use crate::ledger::Notes;
use crate::rule::add_crossed;
use crate::{Context, Rule, policy};

/// What an operator's rule stops whole is no part of a flood that has widened it.
pub(super) fn terms(rule: &Rule, notes: &Notes, plan: &Plan) -> Terms {
    let (mut ceilings, own) =
        (ceilings(rule, notes, plan), rule.filter.answered().without(rule.filter.classes));
    if !rule.filter.classes.is_empty() {
        ceilings.iter_mut().for_each(|it| it.on.classes = it.on.classes.without(own));
    }
    Terms { ceilings, flooded: rule.filter.classes | rule.filter.touched(), peak: notes.peak(rule) }
}

/// The plan whose limits a second is judged by. The newest is committed some seconds before it takes effect.
pub(super) fn plan_in(epoch: Epoch, context: Context<'_>) -> &Plan {
    if epoch >= context.plan.from { context.plan } else { context.plans.at(epoch) }
}

/// `None` for a host's rule.
pub(super) fn wide(rule: &Rule, notes: &Notes, plan: &Plan) -> Option<Wide> {
    let target = rule.target();
    (target.prefix_len() < target.max_prefix_len()).then(|| {
        let except = policy::untouched(&rule.filter);
        let inner = plan.customers.inside(target).map(|row| row.prefix).filter(|row| *row != target);
        let mut inner_rows = policy::outermost(inner.chain(except.iter().copied()));
        inner_rows.retain(|row| except.binary_search(row).is_err());
        let limit = overall_limit(rule, notes, plan).filter(|_| rule.is_automatic()).unwrap_or(Limit::NONE);
        let inner_limit = inner_limit(&inner_rows, plan);
        Wide { except, inner_rows, inner_limit, limit }
    })
}

/// Drops that reach this are a flood on a target or on one of the rows inside it, wherever they were going.
pub(super) fn with_inner_rows(rule: &Rule, wide: &Wide, plan: &Plan) -> Limit {
    let own = plan.customers.row_around(rule.target()).map_or(Limit::NONE, |row| row.limit(rule.target()));
    sum(own, wide.inner_limit)
}

/// The sum of the limits of some rows, and of the rows inside those.
fn inner_limit(outermost: &[IpNet], plan: &Plan) -> Limit {
    let rows = outermost.iter().flat_map(|prefix| plan.customers.inside(*prefix));
    rows.map(|row| row.limit(row.prefix)).fold(Limit { pps: 0, bps: 0 }, sum)
}

fn sum(one: Limit, other: Limit) -> Limit {
    Limit { pps: one.pps.saturating_add(other.pps), bps: one.bps.saturating_add(other.bps) }
}

/// The limit on all of a rule's traffic, or the tightest that any of a cover's floods crossed.
pub(crate) fn overall_limit(rule: &Rule, notes: &Notes, plan: &Plan) -> Option<Limit> {
    let overall = ceilings(rule, notes, plan).into_iter().filter(|it| it.on.classes == ClassSet::ALL);
    overall.filter(|it| it.each.is_none() || it.is_crossed).map(|it| it.on.limit).reduce(Limit::tighter)
}

/// The limits that a rule's traffic must be under.
///
/// A cover stands for as long as its floods' own rules would, and its innocent addresses must not add up to hold it. So
/// each host or subnet inside it is held to the limits in force, whichever of them its floods first crossed.
fn ceilings(rule: &Rule, notes: &Notes, plan: &Plan) -> Vec<Ceiling> {
    let target = rule.target();
    let Some(row) = plan.customers.row_around(target) else {
        return Vec::new();
    };
    let ceiling = |on: ClassLimit, each| Ceiling {
        on,
        each,
        is_crossed: rule.crossed.iter().any(|crossed| crossed.classes == on.classes),
    };
    let overall = |limit, each| ceiling(ClassLimit { classes: ClassSet::ALL, limit }, each);
    let by_class = |each| row.limits.by_class.iter().map(move |on| ceiling(*on, each));
    // A limit that nobody chose starts no rule, and so holds none, unless a converted rule was proved by it.
    let is_by_chosen = !rule.is_alert() && rule.evidence.as_ref().is_none_or(|proof| proof.plan != 0);
    let total = row.limits.total().filter(|_| rule.is_for_total());
    let chosen = row.chosen_limit(target).tighter(total.unwrap_or(Limit::NONE));
    if notes.is_cover(&rule.filter, &rule.origin) || began_as_cover(rule) {
        let mut ceilings = vec![overall(chosen, None)];
        for level in [Level::Host, Level::Subnet] {
            let on = ClassLimit { classes: ClassSet::ALL, limit: row.limits.chosen(level) };
            let is_crossed = rule.crossed.contains(&on)
                || rule
                    .evidence
                    .as_ref()
                    .is_some_and(|it| (it.level, it.limit.classes) == (level, on.classes));
            ceilings.push(Ceiling { on, each: Some(level), is_crossed });
        }
        ceilings.extend(by_class(Some(Level::Host)));
        let each = Some(Level::Prefix);
        ceilings.extend(tightest_inside(target, plan).into_iter().map(|on| Ceiling {
            on,
            each,
            is_crossed: false,
        }));
        for crossed in rule.crossed.iter().filter(|it| !is_by_chosen && !it.is_of_total()) {
            let each = if crossed.classes == ClassSet::ALL {
                level_of(crossed.limit, row)
            } else {
                Some(Level::Host)
            };
            ceilings.push(ceiling(*crossed, each));
        }
        return ceilings;
    }
    let crossed = rule.crossed.iter().find(|crossed| crossed.classes == ClassSet::ALL);
    let limit = match crossed {
        _ if chosen != Limit::NONE => chosen,
        // An alert's flood may be over a built-in limit, and a reload may have changed that.
        Some(_) if rule.is_alert() => row.limit(target),
        Some(crossed) if !is_by_chosen && row.limit(target) != Limit::NONE => crossed.limit,
        _ if rule.crossed.is_empty() => row.limit(target),
        // It has lost the limit that it crossed. Its flood would get a wider rule at once, if that is over one.
        Some(_) => row.chosen_around(target),
        None => Limit::NONE,
    };
    let is_host = target.prefix_len() == target.max_prefix_len();
    [overall(limit, None)].into_iter().chain(by_class(None).filter(|_| is_host)).collect()
}

/// The narrower rows inside a target that its rule does not spare.
pub(crate) fn filtered_rows(target: IpNet, plan: &Plan) -> impl Iterator<Item = &Row> {
    let spared = policy::permit(plan, target).map_or_else(|_| [target].into(), |permit| permit.except);
    plan.customers.inside(target).filter(move |row| {
        let before = &spared[..spared.partition_point(|range| *range <= row.prefix)];
        row.prefix != target && before.last().is_none_or(|range| !range.contains(&row.prefix))
    })
}

/// For each set of classes, the least traffic that is a flood somewhere in those rows.
fn tightest_inside(target: IpNet, plan: &Plan) -> Vec<ClassLimit> {
    let mut tightest = Vec::new();
    for Row { limits, .. } in filtered_rows(target, plan) {
        let overall =
            Level::ALL.map(|level| ClassLimit { classes: ClassSet::ALL, limit: limits.chosen(level) });
        add_crossed(&mut tightest, overall.iter().chain(limits.by_class.iter()));
    }
    tightest
}

/// The narrowest level that a converted rule's limit may be of. Rules do not record that, and a wider one only holds a cover longer.
fn level_of(limit: Limit, row: &Row) -> Option<Level> {
    let may_be = |chosen: Limit| chosen != Limit::NONE && chosen.tighter(limit) == limit;
    [Level::Host, Level::Subnet].into_iter().find(|level| may_be(row.limits.chosen(*level)))
}

/// Early releases kept no note that an operator's rule had been a cover.
fn began_as_cover(rule: &Rule) -> bool {
    rule.evidence.as_ref().is_some_and(|proof| proof.target != rule.target())
}
