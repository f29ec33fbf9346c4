//! Operators' orders, in the words of the audit log. They are chosen as a change is applied, when the row's action is known.

use floodwall_config::words;
use floodwall_model::{Action, Match, Plan, Time};
use floodwall_rules::{Block, Measure, Rule, policy};

fn in_words(measures: &[Measure], by_row: Action) -> String {
    match measures {
        [Measure::Step { step, .. }] => step.to_string(),
        _ => words::matches(&Vec::<Match>::from_iter(measures.iter().filter_map(|it| it.as_match(by_row)))),
    }
}

/// What a block has added to a rule, and the orders that have given way to it.
pub(crate) fn told(block: &Block, replaces: bool, old: Option<&Rule>, new: &Rule, at: Time) -> String {
    let mut text = in_words(&block.measures, new.filter.action);
    text.extend(block.lasts_seconds.map(|seconds| format!(", for {seconds} s")));
    text.extend((!block.communities.is_empty()).then(|| format!(", with communities {}", block.communities)));
    text.extend(replaces.then_some(", replacing all earlier orders"));
    for old in old.iter() {
        for order in old.orders.iter().filter(|order| !new.orders.contains(order)) {
            text += &format!("; removed {} by {}", in_words(&[order.measure], old.filter.action), order.by);
            text.extend(order.until.map(|end| format!(", with {} s left", end.ms_since(at).max(0) / 1000)));
        }
    }
    text
}

/// The orders in some rules that a plan would end, or hand to another customer. Each comes with its action in the audit log.
pub fn upset_orders<'a>(rules: impl Iterator<Item = &'a Rule>, plan: &Plan) -> Vec<(&'static str, String)> {
    let mut upset = Vec::new();
    for rule in rules.filter(|rule| !rule.orders.is_empty()) {
        let permit = policy::permit(plan, rule.target());
        for order in &rule.orders {
            let (action, fate) = match &permit {
                Err(why) => ("end-order", format!("ends, since {why}")),
                Ok(it) if !order.measure.stands_in(it.row, &rule.customer) => {
                    ("end-order", format!("ends, since {} has not opted in", it.row.customer))
                }
                Ok(it) if it.row.customer != rule.customer => {
                    ("pass-order", format!("passes from {} to {}", rule.customer, it.row.customer))
                }
                Ok(_) => continue,
            };
            let what = in_words(&[order.measure], rule.filter.action);
            upset.push((action, format!("{} {}: {what} by {} {fate}", rule.target(), rule.id(), order.by)));
        }
    }
    upset
}
