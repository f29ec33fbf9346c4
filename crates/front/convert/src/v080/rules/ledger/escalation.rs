use std::sync::Arc;

use floodwall_model::{Abilities, Action, Filter, Manual, Mitigation, Plan, Time, Volume};
use ipnet::IpNet;

use crate::v080::rules::policy::{self, Permit};
use crate::v080::rules::{Change, Ledger, Order, Origin, Rule, StepTo, escalation, order};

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
            let (is_changed, earned) = (filter != rule.filter, self.earned_step(rule));
            // A step up with no size is not the flood's.
            let is_earned = *size != Volume::ZERO || step.strength() < earned.strength();
            self.note_earned(*target, if is_earned { *step } else { earned });
            if is_changed {
                self.change(*target, at, Change::Stepped { to: filter.step(), size: *size }, |rule| {
                    (rule.filter, rule.peak) = (filter, rule.peak.zip(*size, u64::max));
                });
            }
        }
    }

    pub(crate) fn earned_step(&self, rule: &Rule) -> Mitigation {
        match order::step(&rule.orders) {
            ordered if ordered != Mitigation::Filter && ordered == rule.filter.step() => {
                self.notes(rule.target()).earned.unwrap_or_default()
            }
            _ => rule.filter.step(),
        }
    }

    pub(super) fn note_earned(&mut self, target: IpNet, step: Mitigation) {
        if self.rule(target).is_some_and(|rule| order::step(&rule.orders) != Mitigation::Filter) {
            self.notes_mut(target).earned = Some(step);
        }
    }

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
        let reach = || permit.reach(orders.iter().filter_map(Order::chosen_match).collect());
        let manual = Order::at_edges(orders).map(|it| Arc::new(Manual { reach: reach(), ..it }));
        Filter { manual, mitigation, action, seniority, ..filter }
    }
}
