//! The ledger, with its rules and their filters.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::v060::model::{Abilities, Action, ClassSet, Crossing, EdgeKinds, Filter, Lineage, Time};
use crate::v060::rules::{Description, Event, Facet, Ledger, Measure, Order, Origin, Part, Parts, Rule};
use crate::v060::wire::veto::{Cutoff, Veto, Vetoes};
use ipnet::IpNet;
use serde::Serialize;

use crate::frozen;
use crate::unchanged::same;

pub(crate) fn ledger(old: &frozen::Ledger, plan: Option<&frozen::Plan>) -> Ledger {
    // The routes that a rule with holes now takes beyond its widest piece's must displace no other rule.
    let in_force = |frozen: &frozen::Rule| {
        let target = frozen.filter.target;
        let own = old.tail.notes.get(&target).and_then(|notes| notes.own).map(|own| same(&own));
        let by_row = plan.and_then(|plan| plan.customers.row_around(target)).map(|row| same(&row.action));
        let mut rule = rule_with(frozen, own, by_row);
        let whole = Filter { except: Vec::new(), ..rule.filter.clone() };
        crate::v060::rules::policy::seniority::succeed(&mut rule.filter, &whole, old.version + 1);
        rule
    };
    let by_target = |rules: &BTreeMap<IpNet, Arc<frozen::Rule>>| {
        BTreeMap::from_iter(rules.iter().map(|(target, old)| (*target, in_force(old))))
    };
    #[derive(Serialize, serde::Deserialize)]
    struct Steps {
        divert: bool,
        blackhole: bool,
    }
    let Steps { divert, blackhole } = same(&old.abilities);
    assemble! {
        lineage: Lineage::FIRST,
        version: old.version,
        settled_at: old.settled_at,
        // The releases differ in when they forgot this, and the edges will report it again.
        installed_version: 0_u64,
        enforcers: Vec::<String>::new(),
        vetoes: vetoes(old),
        changes: fields! { recent: Vec::<u64>::new(), dropped: old.journal.sequence, kept_after: old.version },
        abilities: Abilities { divert, blackhole, kinds: EdgeKinds::UNKNOWN },
        rules: by_target(&old.rules),
        alerts: by_target(&old.alerts),
        sightings: by_target(&BTreeMap::new()),
        alerts_raised: old.alerts_raised,
        past: BTreeMap::from_iter(old.past.iter().map(|(target, old)| (target, past(old)))),
        forgotten_generation: old.forgotten_generation,
        journal: fields! {
            history: Vec::from_iter(old.journal.history.iter().map(|old| rule(old))),
            recent: Vec::from_iter(old.journal.undelivered.iter().map(event)),
            sequence: old.journal.sequence,
            progress: &old.journal.progress,
            pages: Vec::<()>::new(),
            dropped: 0u64,
        },
        attacks: crate::v060::rules::Attacks::default(),
        tail: fields! {
            seal_key: old.tail.seal_key,
            notes: BTreeMap::from_iter(old.tail.notes.iter().map(|(target, old)| (target, notes(old)))),
            hooks: super::hooks::hooks(old),
            expiries: Vec::<()>::new(),
        },
    }
}

fn past(old: &frozen::Past) -> impl Serialize {
    fields! { generation: old.generation, ended_at: old.ended_at, quiet_after: old.quiet_after }
}

/// The pause and the suppressions. One cutoff stands for the other ends.
fn vetoes(old: &frozen::Ledger) -> Vetoes {
    let suppressions =
        old.past.iter().filter(|(_, past)| past.suppressed_until.0 > 0).map(|(target, past)| {
            let cutoff = Cutoff { version: past.generation, at: Time(past.ended_at.0) };
            (
                *target,
                Veto {
                    cutoff,
                    suppressed_until: Time(past.suppressed_until.0),
                    next_id: old.next_id(*target),
                },
            )
        });
    let last_end = old.past.values().map(|past| past.ended_at.0).max();
    Vetoes {
        paused_in: old.paused.then_some(old.version),
        by_target: suppressions.collect(),
        forgotten: Cutoff { version: old.version, at: Time(last_end.unwrap_or(0)) },
    }
}

fn notes(old: &frozen::Notes) -> impl Serialize {
    let crossings = |covered: &BTreeMap<IpNet, _>| {
        BTreeMap::from_iter(covered.iter().map(|(target, old)| (*target, crossing(old))))
    };
    fields! {
        replaced: old.replaced,
        was_cover: false,
        covered: old.covered.as_deref().map(crossings),
    }
}

pub(crate) fn event(old: &frozen::Event) -> Event {
    Event { sequence: old.sequence, kind: same(&old.kind), at: Time(old.at.0), rule: rule(&old.rule).into() }
}

pub(crate) fn rule(old: &frozen::Rule) -> Rule {
    rule_with(old, None, None)
}

/// `own` is what its operator asked for, if floods have added to that. `by_row` is its row's action.
fn rule_with(old: &frozen::Rule, own: Option<ClassSet>, by_row: Option<Action>) -> Rule {
    let (mut filter, mut orders) = (filter(&old.filter), Vec::new());
    let origin = match &old.origin {
        frozen::Origin::Operator { by, comment, action } => {
            let (own, action) = (own.unwrap_or(filter.classes), same::<Option<Action>>(action));
            let order = |measure| Order { measure, by: by.clone(), since: old.first_version, until: None };
            orders.extend(Measure::for_classes(own, action).map(order));
            filter.classes = filter.classes.without(own).as_matched();
            filter.manual = Order::at_edges(&orders).map(Arc::new);
            // A flood no longer shares an operator's rate limit.
            filter.action = action.and(by_row).unwrap_or(filter.action);
            Origin::Operator { by: by.clone(), comment: comment.clone() }
        }
        other => same(other),
    };
    // Releases did not record when a rule was widened, so all of it dates from its start.
    crate::v060::rules::policy::seniority::begin(
        &mut filter,
        [],
        old.first_version,
        old.hold_seconds.is_none(),
    );
    Rule {
        filter,
        customer: old.customer.clone(),
        // Its hooks have been told of it alone, and will be of its end.
        incident: None,
        origin,
        revision: if orders.is_empty() { 0 } else { old.version },
        orders,
        evidence: old.evidence.as_ref().map(crossing),
        crossed: same(&old.crossed),
        description: description(&old.detail),
        detected_at: Time(old.detected_at.0),
        sighting: None,
        acknowledged_at: Time(old.acknowledged_at.0),
        installed_at: same(&old.installed_at),
        edge_kinds: EdgeKinds::UNKNOWN,
        hold_seconds: old.hold_seconds,
        first_version: old.first_version,
        version: old.version,
        peak: same(&old.peak),
        lifting: same(&old.lifting),
        timeline: same(&old.timeline),
        ending: same(&old.ending),
    }
}

fn description(old: &frozen::Detail) -> Option<Arc<Description>> {
    fn parts(old: &[(impl ToString, impl Serialize)]) -> Parts {
        let each =
            old.iter().map(|(key, volume)| Part { key: key.to_string(), label: None, volume: same(volume) });
        Parts { heaviest: each.collect(), ..Parts::default() }
    }
    let mut facets = BTreeMap::from([
        (Facet::Exporters, parts(&old.exporters)),
        (Facet::SourceNetworks, parts(&old.source_networks)),
        (Facet::SourcePorts, parts(&old.source_ports)),
        (Facet::DestinationPorts, parts(&old.destination_ports)),
    ]);
    facets.retain(|_, parts| !parts.heaviest.is_empty());
    (!facets.is_empty()).then(|| Description { facets, ..Description::default() }.into())
}

pub(crate) fn filter(old: &frozen::Filter) -> Filter {
    Filter {
        classes: same(&old.classes),
        except: old.except.clone(),
        action: same(&old.action),
        mitigation: same(&old.mitigation),
        ..Filter::dropping(old.rule_id.clone(), old.target)
    }
}

fn crossing(old: &frozen::Crossing) -> Crossing {
    Crossing {
        target: old.target,
        level: same(&old.level),
        limit: same(&old.limit),
        plan: old.plan,
        built_in: old.built_in,
        span_end: Time(old.span_end.0),
        traffic: same(&old.traffic),
        matched: same(&old.matched),
        classes: same(&old.classes),
        arrived_at: Time(old.arrived_at.0),
        detected_at: Time(old.detected_at.0),
        fingerprint: None,
    }
}
