use crate::v080::rules::{Block, Measure, Rule};
use floodwall_config::words;
use floodwall_model::{Action, Match, Time};

fn in_words(measures: &[Measure], by_row: Action) -> String {
    match measures {
        [Measure::Step { step, .. }] => step.to_string(),
        _ => words::matches(&Vec::<Match>::from_iter(measures.iter().filter_map(|it| it.as_match(by_row)))),
    }
}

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
