//! What a new plan would take away that no later one gives back. A sync must have that confirmed.

use floodwall_model::Plan;
use itertools::Itertools;

use crate::Api;

/// How many of each kind are named.
const MOST_NAMED: usize = 10;

/// Names the rules in force that a plan would end, and the tokens that it would leave with no customer.
pub(super) fn losses(api: &Api, before: &Plan, after: &Plan) -> Option<String> {
    let ledger = api.controller.peek(Clone::clone);
    let mut tried = ledger.clone();
    tried.apply_plan(after, api.controller.now());
    let ended = ledger.rules().filter(|rule| tried.rule(rule.target()).is_none());
    let rules = Vec::from_iter(ended.map(|rule| format!("{} on {}", rule.id(), rule.target())));
    let tokens = tokens(api, before, after);
    let kinds = [("end these rules in force", rules), ("revoke these tokens", tokens)];
    let mut said = kinds.iter().filter(|(_, all)| !all.is_empty()).map(|(what, all)| {
        let others =
            all.len().checked_sub(MOST_NAMED).filter(|it| *it > 0).map(|it| format!("and {it} more"));
        format!("it would {what}: {}", all.iter().take(MOST_NAMED).chain(&others).join(", "))
    });
    Some(said.join("; ")).filter(|it| !it.is_empty())
}

fn tokens(api: &Api, before: &Plan, after: &Plan) -> Vec<String> {
    let [before, after] = [before, after].map(|plan| {
        std::collections::HashSet::<&str>::from_iter(plan.customers.rows().iter().map(|row| &*row.customer))
    });
    let is_lost = |name: &String| before.contains(&**name) && !after.contains(&**name);
    api.controller.access(|access| {
        let lost = access.tokens().filter(|token| token.terms.customer.as_ref().is_some_and(is_lost));
        lost.map(|token| token.name.clone()).collect()
    })
}
