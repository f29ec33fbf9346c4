//! What a new plan would take away that no later one gives back. A sync must have that confirmed.

use floodwall_controller::{Draft, Registry, upset_orders};
use floodwall_model::{Plan, touching};
use itertools::Itertools;

use crate::Api;

/// How many of each kind are named.
const MOST_NAMED: usize = 10;

/// Names the rules in force that a plan would end, and the tokens whose customers it would end.
pub(super) fn losses(api: &Api, draft: &Draft) -> Option<String> {
    let ledger = api.controller.peek(Clone::clone);
    let mut tried = ledger.clone();
    tried.apply_plan(draft.plan(), api.controller.now());
    let ended = ledger.rules().filter(|rule| tried.rule(rule.target()).is_none());
    let rules = Vec::from_iter(ended.map(|rule| format!("{} on {}", rule.id(), rule.target())));
    let tokens = tokens(api, draft);
    let standing = ledger.rules().filter(|rule| tried.rule(rule.target()).is_some());
    let orders = upset_orders(standing.map(|it| &**it), draft.plan()).into_iter().map(|it| it.1).collect();
    let kinds = [
        ("end these rules in force", rules),
        ("change these orders", orders),
        ("revoke these tokens", tokens),
    ];
    let mut said = kinds.iter().filter(|(_, all)| !all.is_empty()).map(|(what, all)| {
        let others =
            all.len().checked_sub(MOST_NAMED).filter(|it| *it > 0).map(|it| format!("and {it} more"));
        format!("it would {what}: {}", all.iter().take(MOST_NAMED).chain(&others).join(", "))
    });
    Some(said.join("; ")).filter(|it| !it.is_empty())
}

/// Names the operators' orders that a plan would end, or hand to another customer, in place of the plan `before`.
pub(super) fn orders(api: &Api, before: &Plan, plan: &Plan) -> Vec<String> {
    let changed = plan.differs_in(before);
    let rules = api.controller.peek(|ledger| {
        let ordered = ledger.rules().filter(|it| !it.orders.is_empty());
        Vec::from_iter(ordered.filter(|it| !touching(&changed, it.target()).is_empty()).cloned())
    });
    upset_orders(rules.iter().map(|it| &**it), plan).into_iter().map(|(_, order)| order).collect()
}

fn tokens(api: &Api, draft: &Draft) -> Vec<String> {
    let ended = api.controller.registry(Registry::clone).ended_by(draft);
    api.controller.access(|access| {
        let lost = access.tokens().filter(|token| token.depends_on(|name| ended.contains(name)));
        lost.map(|token| token.name.clone()).collect()
    })
}
