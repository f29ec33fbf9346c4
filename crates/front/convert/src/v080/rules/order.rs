use floodwall_model::{
    Action, ClassSet, Communities, Manual, ManualMatch, Match, Mitigation, Row, Selector, Tag, Threshold,
    Time,
};
use serde::{Deserialize, Serialize};

use crate::v080::rules::Refusal;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Measure {
    Match { selector: Selector, action: Option<Action> },
    Step { step: Mitigation, is_forced: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Order {
    pub(crate) measure: Measure,
    pub(crate) by: String,
    #[serde(default)]
    pub(crate) comment: Option<String>,
    pub(crate) since: u64,
    pub(crate) until: Option<Time>,
    #[serde(default)]
    pub(crate) ending_from: Option<u64>,
    #[serde(default)]
    pub(crate) communities: Communities,
}

impl Measure {
    pub(crate) fn as_match(self, by_row: Action) -> Option<Match> {
        let Self::Match { selector, action } = self else { return None };
        Some(Match { selector, action: action.unwrap_or(by_row) })
    }

    pub(crate) fn would_redirect(self, other: Self) -> bool {
        matches!(
            (self, other),
            (Self::Match { action: None, .. }, Self::Match { action: Some(Action::Drop), .. })
        )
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
    pub(crate) fn holds(&self, other: &Self, by_row: Action) -> bool {
        let outlasts = self.until.is_none_or(|own| other.until.is_some_and(|theirs| theirs <= own));
        // The same order, given again, brings its own communities.
        let has_communities = other.communities.iter().all(|it| self.communities.contains(it))
            || (self.measure, self.until) == (other.measure, other.until);
        outlasts
            && has_communities
            && match self.measure.as_match(by_row).zip(other.measure.as_match(by_row)) {
                Some((own, theirs)) => own.holds(theirs),
                None => self.measure == other.measure,
            }
    }

    pub(crate) fn always_holds(&self, other: &Self) -> bool {
        [Action::Drop, Action::RateLimit { bps: u64::MAX }]
            .into_iter()
            .all(|by_row| self.holds(other, by_row))
    }

    pub(crate) fn at_edges(orders: &[Self]) -> Option<Manual> {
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

    pub(crate) fn chosen_match(&self) -> Option<Match> {
        let Measure::Match { selector, action } = self.measure else { return None };
        Some(Match { selector, action: action? })
    }
}

pub(crate) fn outweighed(measure: Measure, orders: &[Order], by_row: Action) -> Option<Refusal> {
    let asked = measure.as_match(by_row)?;
    let all = orders.iter().filter_map(|order| Some((order.measure.as_match(by_row)?, &order.by)));
    let mut holding = all.filter(|(given, _)| given.holds(asked));
    let is_met = holding.clone().any(|(given, _)| given.action == asked.action);
    let (_, by) = holding.next().filter(|_| !is_met)?;
    Some(Refusal::Outweighed { selector: asked.selector.to_string(), by: by.clone() })
}

pub(crate) fn step<'a>(orders: impl IntoIterator<Item = &'a Order>) -> Mitigation {
    orders
        .into_iter()
        .map(|order| order.measure.step())
        .max_by_key(|step| step.strength())
        .unwrap_or_default()
}
