//! Stepping a rule between filter, diversion and blackhole as its flood grows and shrinks.
//!
//! A step up needs traffic that was really seen or dropped, for several seconds in a row, and a proof in one of them that
//! neither slack, chance nor doubted records explain it. A step down needs an upper bound, since a stronger step often hides
//! its own flood: what is missing counts as it does for a quiet second.
//! Nothing here is on the way to a rule's first filter.

use crate::v070::model::{Abilities, Escalation, Filter, Mitigation, Row, Threshold};
use crate::v070::rules::{Measure, Order, order};

/// The steps that a rule may take in a row. Only a flood, or an order that follows the row, takes the row's.
pub(crate) fn steps(
    row: &Row,
    filter: &Filter,
    is_cover: bool,
    orders: &[Order],
    abilities: Abilities,
) -> Escalation {
    let follows_row = !filter.classes.is_empty()
        || orders.iter().any(|order| matches!(order.measure, Measure::Match { action: None, .. }));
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

/// The step nearest to `step` that is allowed: no stronger, unless every rule starts stronger.
pub(crate) fn nearest(steps: Escalation, step: Mitigation) -> Mitigation {
    let is_open = |other: &Mitigation| match steps.threshold(*other) {
        Threshold::Never => false,
        Threshold::Always => true,
        Threshold::Above(_) => other.strength() <= step.strength(),
    };
    Mitigation::STEPS.into_iter().rfind(is_open).unwrap_or_default()
}
