//! What operators have asked of a target's rule. Each order keeps its own action and its own end.

use floodwall_model::{
    Action, ClassSet, Communities, Manual, ManualMatch, Match, Mitigation, Row, Selector, Tag, Threshold,
    Time,
};
use serde::{Deserialize, Serialize};

use crate::Refusal;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Measure {
    /// With no action, it follows the customer's row.
    Match { selector: Selector, action: Option<Action> },
    /// A diversion or a blackhole of the whole target. One that an admin has forced needs no consent of the row's.
    Step { step: Mitigation, is_forced: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub measure: Measure,
    pub by: String,
    /// `None` in an order from 0.6.0 or before, whose rule kept only the latest.
    #[serde(default)]
    pub comment: Option<String>,
    /// The version of the rule set in which it was given.
    pub since: u64,
    pub until: Option<Time>,
    /// As in [`ManualMatch`].
    #[serde(default)]
    pub ending_from: Option<u64>,
    #[serde(default)]
    pub communities: Communities,
}

impl Measure {
    /// Those that match whole protocols and signatures.
    pub fn for_classes(classes: ClassSet, action: Option<Action>) -> impl Iterator<Item = Self> {
        Selector::for_classes(classes).map(move |selector| Self::Match { selector, action })
    }

    /// What it matches in a row with this action. A step matches nothing.
    pub fn as_match(self, by_row: Action) -> Option<Match> {
        let Self::Match { selector, action } = self else { return None };
        Some(Match { selector, action: action.unwrap_or(by_row) })
    }

    /// Whether it gives way to a diversion, under which `other` would still drop.
    pub(crate) fn would_redirect(self, other: Self) -> bool {
        matches!(
            (self, other),
            (Self::Match { action: None, .. }, Self::Match { action: Some(Action::Drop), .. })
        )
    }

    pub fn step(self) -> Mitigation {
        if let Self::Step { step, .. } = self { step } else { Mitigation::Filter }
    }

    /// Whether an order that was given for this customer holds in a row. Nobody forced a step on the next owner.
    pub fn stands_in(self, row: &Row, customer: &str) -> bool {
        match self {
            Self::Step { step, .. } if row.customer != customer => {
                Self::Step { step, is_forced: false }.is_accepted_by(row)
            }
            _ => self.is_accepted_by(row),
        }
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
        // The same order, given again, brings its own communities. Only an admin can name any, so naming none takes none away.
        let has_communities = other.communities.iter().all(|it| self.communities.contains(it))
            || ((self.measure, self.until) == (other.measure, other.until) && !self.communities.is_empty());
        outlasts
            && has_communities
            && match self.measure.as_match(by_row).zip(other.measure.as_match(by_row)) {
                Some((own, theirs)) => own.holds(theirs),
                None => self.measure == other.measure,
            }
    }

    /// The same whatever the row's action becomes.
    pub(crate) fn always_holds(&self, other: &Self) -> bool {
        [Action::Drop, Action::RateLimit { bps: u64::MAX }]
            .into_iter()
            .all(|by_row| self.holds(other, by_row))
    }

    /// Some orders as edges take them. An edge that has no blackhole routes drops everything in their place.
    pub fn at_edges(orders: &[Self]) -> Option<Manual> {
        let matches = orders.iter().flat_map(|&Order { measure, since, ending_from, .. }| {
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
                ending_from,
            })
        });
        let forced = orders.iter().filter(|it| matches!(it.measure, Measure::Step { is_forced: true, .. }));
        let tags = orders.iter().filter(|it| !it.communities.is_empty()).map(|it| Tag {
            step: it.measure.step(),
            selector: it.measure.as_match(Action::Drop).map(|it| it.selector),
            communities: it.communities.clone(),
        });
        (!orders.is_empty()).then(|| Manual {
            matches: matches.collect(),
            step: step(forced),
            reach: None,
            tags: tags.collect(),
        })
    }

    /// Its match, if that has an action of its own.
    pub(crate) fn chosen_match(&self) -> Option<Match> {
        let Measure::Match { selector, action } = self.measure else { return None };
        Some(Match { selector, action: action? })
    }
}

/// Leaves out the `new` orders that another, new or `old`, holds and goes beyond. `None` if over `most` distinct ones remain.
///
/// It takes a pass for each of those, where comparing all pairs would take minutes for the lists that 0.8.0 let into the log.
pub(crate) fn widest(mut new: Vec<Order>, old: &[Order], most: usize) -> Option<Vec<Order>> {
    let (mut left, mut widest) = (Vec::from_iter(old.iter().chain(&new)), Vec::new());
    while let Some(top) = left.iter().copied().reduce(|top, it| if it.always_holds(top) { it } else { top }) {
        if widest.len() == most {
            return None;
        }
        left.retain(|it| !top.always_holds(it));
        widest.push(top.clone());
    }
    new.retain(|it| widest.iter().any(|top| it.always_holds(top)));
    Some(new)
}

/// Refuses a match that is not among the orders, unless one of them does just what it asks for.
pub(crate) fn outweighed(measure: Measure, orders: &[Order], by_row: Action) -> Option<Refusal> {
    let asked = measure.as_match(by_row)?;
    let all = orders.iter().filter_map(|order| Some((order.measure.as_match(by_row)?, &order.by)));
    let mut holding = all.filter(|(given, _)| given.holds(asked));
    let is_met = holding.clone().any(|(given, _)| given.action == asked.action);
    let (_, by) = holding.next().filter(|_| !is_met)?;
    Some(Refusal::Outweighed { selector: asked.selector.to_string(), by: by.clone() })
}

/// The strongest step that some orders ask for.
pub(crate) fn step<'a>(orders: impl IntoIterator<Item = &'a Order>) -> Mitigation {
    orders
        .into_iter()
        .map(|order| order.measure.step())
        .max_by_key(|step| step.strength())
        .unwrap_or_default()
}
