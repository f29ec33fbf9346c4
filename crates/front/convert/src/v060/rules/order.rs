//! What operators have asked of a target's rule. Each order keeps its own action and its own end.

use crate::v060::model::{
    Action, ClassSet, Manual, ManualMatch, Match, Mitigation, Row, Selector, Threshold, Time,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Measure {
    /// With no action, it follows the customer's row.
    Match { selector: Selector, action: Option<Action> },
    /// A diversion or a blackhole of the whole target. One that an admin has forced needs no consent of the row's.
    Step { step: Mitigation, is_forced: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Order {
    pub(crate) measure: Measure,
    pub(crate) by: String,
    /// The version of the rule set in which it was given.
    pub(crate) since: u64,
    pub(crate) until: Option<Time>,
}

impl Measure {
    pub(crate) fn for_classes(classes: ClassSet, action: Option<Action>) -> impl Iterator<Item = Self> {
        Selector::for_classes(classes).map(move |selector| Self::Match { selector, action })
    }

    pub(crate) fn step(self) -> Mitigation {
        if let Self::Step { step, .. } = self { step } else { Mitigation::Filter }
    }

    pub(crate) fn is_accepted_by(self, row: &Row) -> bool {
        matches!(self, Self::Step { is_forced: true, .. })
            || row.escalation.threshold(self.step()) != Threshold::Never
    }
}

impl Order {
    /// Whether `other` adds nothing to it, at any time, in a row with this action.
    pub(crate) fn holds(&self, other: &Self, by_row: Action) -> bool {
        let outlasts = self.until.is_none_or(|own| other.until.is_some_and(|theirs| theirs <= own));
        let resolved =
            |selector, action: Option<Action>| Match { selector, action: action.unwrap_or(by_row) };
        outlasts
            && match (self.measure, other.measure) {
                (Measure::Match { selector, action }, Measure::Match { selector: inner, action: its }) => {
                    resolved(selector, action).holds(resolved(inner, its))
                }
                (own, theirs) => own.step() == theirs.step(),
            }
    }

    /// Some orders as edges take them. An edge that has no blackhole routes drops everything in their place.
    pub(crate) fn at_edges(orders: &[Self]) -> Option<Manual> {
        let matches = orders.iter().flat_map(|&Order { measure, since, .. }| {
            let (own, classes) = match measure {
                Measure::Match { selector, action } => (Some((selector, action)), ClassSet::NONE),
                Measure::Step { step: Mitigation::Blackhole, .. } => (None, ClassSet::ALL),
                Measure::Step { .. } => (None, ClassSet::NONE),
            };
            let whole = Selector::for_classes(classes).map(|selector| (selector, Some(Action::Drop)));
            own.into_iter().chain(whole).map(move |(selector, action)| ManualMatch {
                selector,
                action,
                since,
            })
        });
        let forced = orders.iter().filter(|it| matches!(it.measure, Measure::Step { is_forced: true, .. }));
        (!orders.is_empty()).then(|| Manual { matches: matches.collect(), step: step(forced) })
    }
}

/// The strongest step that some orders ask for.
pub(crate) fn step<'a>(orders: impl IntoIterator<Item = &'a Order>) -> Mitigation {
    orders
        .into_iter()
        .map(|order| order.measure.step())
        .max_by_key(|step| step.strength())
        .unwrap_or_default()
}
