//! The transitions between a rule's steps.

use std::sync::Arc;

use floodwall_model::{Abilities, Action, Filter, Mitigation, Plan, Time};

use crate::policy::{self, Permit};
use crate::{Change, Ledger, Order, Origin, Rule, StepTo, escalation};

impl Ledger {
    pub(super) fn set_abilities(&mut self, abilities: Abilities, at: Time) {
        self.abilities = abilities;
        let mut changed = Vec::new();
        for (target, rule) in &mut self.rules {
            let kinds = rule.edge_kinds.union(abilities.kinds);
            if kinds != rule.edge_kinds {
                Arc::make_mut(rule).edge_kinds = kinds;
                changed.push(*target);
            }
        }
        changed.into_iter().for_each(|target| self.touch(target, at));
    }

    pub(super) fn escalate(&mut self, steps: &[StepTo], at: Time, plan: &Plan) {
        for StepTo { target, id, version, step, size } in steps {
            let is_meant = |rule: &&Rule| rule.id() == id && rule.version == *version && !rule.is_lifted();
            let Some(rule) = self.rule(*target).map(|rule| &**rule).filter(is_meant) else { continue };
            let Ok(permit) = policy::permit(plan, *target) else { continue };
            let filter = self.filter_at(*step, &permit, &rule.filter, &rule.origin, &rule.orders);
            if filter != rule.filter {
                self.change(*target, at, Change::Stepped { to: filter.step(), size: *size }, |rule| {
                    (rule.filter, rule.peak) = (filter, rule.peak.zip(*size, u64::max));
                });
            }
        }
    }

    /// A rule's filter under `permit` and these orders, at the allowed step that is nearest to `step`.
    pub(super) fn filter_at(
        &self,
        step: Mitigation,
        permit: &Permit<'_>,
        filter: &Filter,
        origin: &Origin,
        orders: &[Order],
    ) -> Filter {
        let seniority = filter.seniority.clone();
        let filter = permit.filter(filter.rule_id.clone(), filter.matching(), self.abilities);
        let is_cover = self.notes(filter.target).is_cover(&filter, origin);
        let steps = escalation::steps(permit.row, &filter, is_cover, orders, self.abilities);
        let mitigation = escalation::nearest(steps, step);
        let action = if mitigation == Mitigation::Blackhole { Action::Drop } else { filter.action };
        Filter { manual: Order::at_edges(orders).map(Arc::new), mitigation, action, seniority, ..filter }
    }
}
