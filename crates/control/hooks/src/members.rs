//! The ended rules that covers in force have replaced, and the floods in them that never had rules.
//!
//! A script that cannot ban a cover bans these in its place. The ledger's history says how each rule ended, so a rule that
//! was withdrawn inside a cover is not among them, and a cover stays one when an operator takes it over.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use floodwall_model::{Crossing, Filter};
use floodwall_rules::{Covered, EndedBy, Ledger, Origin, Rule};
use ipnet::IpNet;

#[derive(Default)]
pub(crate) struct Members {
    /// The targets of the rules in force that are wider than a host.
    pub(crate) wide: BTreeSet<IpNet>,
    /// Each target's last rule, and the target of the cover that stands for it.
    pub(crate) replaced: BTreeMap<IpNet, (Arc<Rule>, IpNet)>,
    /// The targets whose last rule the history still has.
    pub(crate) remembered: HashSet<IpNet>,
    covered: BTreeMap<IpNet, Covered>,
}

impl Members {
    pub(crate) fn of(ledger: &Ledger) -> Self {
        let mut members = Self::default();
        members.find(ledger);
        members
    }

    /// Whether a cover has since taken on a flood, which makes no event.
    pub(crate) fn lacks_a_flood(&self, ledger: &Ledger) -> bool {
        self.wide
            .iter()
            .any(|it| ledger.covered(*it).map(Arc::as_ptr) != self.covered.get(it).map(Arc::as_ptr))
    }

    fn find(&mut self, ledger: &Ledger) {
        let wide = ledger.rules().filter(|rule| !crate::bans::is_host(rule.target()));
        let mut covers: HashMap<_, _> = wide.map(|rule| (rule.id(), rule.target())).collect();
        self.wide = covers.values().copied().collect();
        if covers.is_empty() {
            return;
        }
        for cover in covers.values().filter_map(|target| ledger.rule(*target)) {
            let member = |evidence: &Crossing| (evidence.target, (rule_for(evidence, cover), cover.target()));
            let covered = ledger.covered(cover.target());
            self.replaced.extend(covered.iter().flat_map(|all| all.values()).map(member));
            self.covered.extend(covered.map(|all| (cover.target(), all.clone())));
        }
        for rule in ledger.history().filter(|rule| !rule.is_alert()) {
            let ended_at = rule.ending.as_ref().map(|ending| ending.at);
            let is_last = self.remembered.insert(rule.target())
                && self
                    .replaced
                    .get(&rule.target())
                    .is_none_or(|(flood, _)| Some(flood.detected_at) < ended_at);
            if is_last {
                self.replaced.remove(&rule.target());
            }
            if let Some(EndedBy::Replaced(id)) = rule.ending.as_ref().map(|ending| &ending.by)
                && let Some(cover) = covers.get(id).copied()
            {
                covers.insert(rule.id(), cover);
                self.replaced.extend(is_last.then(|| (rule.target(), (rule.clone(), cover))));
            }
        }
    }
}

/// The rule that a flood would have had.
fn rule_for(evidence: &Crossing, cover: &Rule) -> Arc<Rule> {
    let filter =
        Filter { target: evidence.target, except: Vec::new(), fingerprint: None, ..cover.filter.clone() };
    let rule = Rule::new(filter, cover.customer.clone(), Origin::Automatic, evidence.detected_at);
    Arc::new(Rule { evidence: Some(evidence.clone()), first_version: cover.first_version, ..rule })
}
