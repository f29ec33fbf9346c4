//! Lists the controllers' rules and the edges' filters, now and then and at the end.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use floodwall_model::Time;
use floodwall_traffic::wall_clock;
use ipnet::IpNet;
use serde::Deserialize;

use crate::api::ask_each;
use crate::deadline::Deadline;
use crate::recording::{Rule, Rules};
use crate::{Api, Node, edges};

/// A rule lives a minute at least, so listing them this often misses none.
pub(crate) const SWEEP_EVERY_MS: i64 = 55_000;

#[derive(Deserialize)]
struct Listed {
    id: String,
    target: IpNet,
    detected_at: Option<Time>,
    acknowledged_at: Time,
}

pub(crate) struct Sweeps<'a> {
    pub(crate) api: &'a Api,
    pub(crate) edges: &'a [&'a Node],
    /// The position of the first of them among all that are judged. Whoever has the very first asks the controllers too.
    pub(crate) first: u32,
    /// A moment at which there must be a sweep.
    pub(crate) also_at: Option<Time>,
}

impl Sweeps<'_> {
    /// The last sweep is at the end of `during`.
    pub(crate) fn watch(&self, during: Range<Time>, deadline: &Deadline) -> Rules {
        let (mut rules, mut due) = (BTreeMap::new(), during.start);
        while due < during.end {
            due = next_after(due, self.also_at).max(wall_clock()).min(during.end);
            if !deadline.sleep_until(due) {
                return rules;
            }
            if due < during.end {
                self.list_rules(&mut rules);
            }
            self.list_filters(&mut rules);
        }
        self.list_rules(&mut rules);
        rules
    }

    fn list_rules(&self, rules: &mut Rules) {
        #[derive(Deserialize)]
        struct Listing {
            rules: Vec<Listed>,
        }
        let listing =
            (self.first == 0).then(|| self.api.ask::<Listing>("/api/v1/rules", None).ok()).flatten();
        for listed in listing.into_iter().flat_map(|listing| listing.rules) {
            let rule = rules.entry(listed.id).or_insert_with(|| Rule::new(listed.target));
            (rule.acknowledged_at, rule.detected_at) = (Some(listed.acknowledged_at), listed.detected_at);
        }
    }

    fn list_filters(&self, rules: &mut Rules) {
        let listings = ask_each(self.edges, |edge| edges::filters(self.api, edge).unwrap_or_default());
        let mut swept = BTreeSet::new();
        for (position, filters) in (self.first..).zip(listings) {
            for filter in filters {
                let is_first = swept.insert(filter.rule_id.clone());
                let rule = rules.entry(filter.rule_id).or_insert_with(|| Rule::new(filter.target));
                rule.matches.retain(|matches| !is_first && *matches != filter.matches);
                rule.matches.push(filter.matches);
                rule.installed_at.entry(position).or_insert(filter.installed_at);
            }
        }
    }
}

fn next_after(last: Time, also_at: Option<Time>) -> Time {
    let usual = last.plus_ms(SWEEP_EVERY_MS);
    also_at.filter(|at| last < *at).map_or(usual, |at| at.min(usual))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sweep_that_is_asked_for_comes_once_and_puts_off_no_other() {
        let sweeps =
            std::iter::successors(Some(Time(0)), |last| Some(next_after(*last, Some(Time(117_000)))));
        assert_eq!(Vec::from_iter(sweeps.take(5)), [0, 55_000, 110_000, 117_000, 172_000].map(Time));
    }
}
