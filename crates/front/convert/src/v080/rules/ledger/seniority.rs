use std::sync::Arc;

use floodwall_model::{Filter, RuleId, Time};
use ipnet::IpNet;

use crate::v080::rules::flood::LARGE;
use crate::v080::rules::policy::seniority;
use crate::v080::rules::{Ledger, Rule};

impl Ledger {
    pub(super) fn pass_places(&mut self, member: IpNet, cover: IpNet) {
        if let Some(member) = self.rule(member).cloned()
            && let Some(cover) = self.rules.get_mut(&cover)
        {
            seniority::inherit(&mut Arc::make_mut(cover).filter, &member.filter);
        }
    }

    pub(super) fn enlarge(&mut self, rules: &[(IpNet, RuleId)], at: Time) {
        for (target, id) in rules {
            if self.rule(*target).is_some_and(|it| it.id() == id && !it.filter.seniority.is_large()) {
                self.requeue(*target, at, |filter, version| seniority::begin(filter, [], version, true));
            }
        }
    }

    pub(crate) fn favour_large_floods(&mut self, at: Time) {
        let large = self.rules().filter(|rule| rule.filter.seniority.is_large());
        for target in Vec::from_iter(large.map(|rule| rule.target())) {
            self.requeue(target, at, |filter, version| filter.seniority.favoured_before = version);
        }
    }

    fn requeue(&mut self, target: IpNet, at: Time, edit: impl FnOnce(&mut Filter, u64)) {
        let Some(rule) = self.rules.get_mut(&target) else { return };
        self.version += 1;
        edit(&mut Arc::make_mut(rule).filter, self.version);
        self.touch(target, at);
    }
}

impl Rule {
    pub(super) fn queue(&mut self, before: Option<&Filter>) {
        if let Some(before) = before {
            seniority::succeed(&mut self.filter, before, self.version);
        }
        let (flood, is_large) = (self.evidence.as_ref().map(|it| it.target), self.has_proved_large());
        seniority::begin(&mut self.filter, flood, self.version, is_large);
    }

    pub(crate) fn has_proved_large(&self) -> bool {
        !self.is_automatic() || self.crossed.iter().any(|crossed| crossed.limit.load(self.peak) >= LARGE)
    }
}
