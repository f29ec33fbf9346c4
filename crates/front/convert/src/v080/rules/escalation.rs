use floodwall_model::{Abilities, ClassSet, Escalation, Filter, Mitigation, Row, Threshold};

use crate::v080::rules::{Measure, Order, order};

fn stepping(filter: &Filter, orders: &[Order]) -> ClassSet {
    let ordered = orders.iter().fold(ClassSet::NONE, |all, order| match order.measure {
        Measure::Match { selector, action: None } => all | selector.classes(),
        _ => all,
    });
    filter.classes | ordered
}

pub(crate) fn steps(
    row: &Row,
    filter: &Filter,
    is_cover: bool,
    orders: &[Order],
    abilities: Abilities,
) -> Escalation {
    let follows_row = !stepping(filter, orders).is_empty();
    let mut steps = match follows_row {
        true => row.escalation.for_action(row.action).for_flood(filter.fingerprint.as_deref()),
        false => Escalation::NONE,
    };
    // A cover's size adds up several floods and the innocent addresses between them.
    if is_cover && steps.blackhole.size().is_some() {
        steps.blackhole = Threshold::Never;
    }
    match order::step(orders) {
        Mitigation::Filter => {}
        Mitigation::Divert => steps.divert = Threshold::Always,
        Mitigation::Blackhole => steps.blackhole = Threshold::Always,
    }
    steps.within(abilities)
}

pub(crate) fn nearest(steps: Escalation, step: Mitigation) -> Mitigation {
    let is_open = |other: &Mitigation| match steps.threshold(*other) {
        Threshold::Never => false,
        Threshold::Always => true,
        Threshold::Above(_) => other.strength() <= step.strength(),
    };
    Mitigation::STEPS.into_iter().rfind(is_open).unwrap_or_default()
}
