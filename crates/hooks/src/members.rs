//! The ended rules that covers in force have replaced.
//!
//! A script that cannot ban a cover bans these in its place. The ledger's history says how each rule ended, so a rule that
//! was withdrawn inside a cover is not among them, and a cover stays one when an operator takes it over.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use floodwall_rules::{EndedBy, Ledger, Rule};
use ipnet::IpNet;

#[derive(Default)]
pub(crate) struct Members {
    /// The ledger's last event when they were worked out.
    as_of: Option<u64>,
    /// Each target's last rule, and the target of the cover that stands for it.
    pub(crate) replaced: BTreeMap<IpNet, (Arc<Rule>, IpNet)>,
    /// The targets whose last rule the history still has.
    pub(crate) remembered: HashSet<IpNet>,
}

impl Members {
    pub(crate) fn follow(&mut self, ledger: &Ledger) {
        let as_of = Some(ledger.last_event());
        if self.as_of == as_of {
            return;
        }
        *self = Self { as_of, ..Self::default() };
        let wide = ledger.rules().filter(|rule| rule.target().prefix_len() < rule.target().max_prefix_len());
        let mut covers: HashMap<_, _> = wide.map(|rule| (rule.id(), rule.target())).collect();
        if covers.is_empty() {
            return;
        }
        for rule in ledger.history().filter(|rule| !rule.is_alert()) {
            let is_last = self.remembered.insert(rule.target());
            if let Some(EndedBy::Replaced(id)) = rule.ending.as_ref().map(|ending| &ending.by)
                && let Some(cover) = covers.get(id).copied()
            {
                covers.insert(rule.id(), cover);
                self.replaced.extend(is_last.then(|| (rule.target(), (rule.clone(), cover))));
            }
        }
    }
}
