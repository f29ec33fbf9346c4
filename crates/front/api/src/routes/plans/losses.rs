//! What a new plan would take away that no later one gives back. A sync must have that confirmed.

use floodwall_controller::{Draft, Registry};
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
    let kinds = [("end these rules in force", rules), ("revoke these tokens", tokens)];
    let mut said = kinds.iter().filter(|(_, all)| !all.is_empty()).map(|(what, all)| {
        let others =
            all.len().checked_sub(MOST_NAMED).filter(|it| *it > 0).map(|it| format!("and {it} more"));
        format!("it would {what}: {}", all.iter().take(MOST_NAMED).chain(&others).join(", "))
    });
    Some(said.join("; ")).filter(|it| !it.is_empty())
}

fn tokens(api: &Api, draft: &Draft) -> Vec<String> {
    let ended = api.controller.registry(Registry::clone).ended_by(draft);
    api.controller.access(|access| {
        let lost = access.tokens().filter(|token| token.depends_on(|name| ended.contains(name)));
        lost.map(|token| token.name.clone()).collect()
    })
}
