//! The transitions that operators caused. Each gives `None` if it was refused.

use std::sync::Arc;

use ipnet::IpNet;

use super::*;

impl Ledger {
    pub(crate) fn block(&mut self, block: &Block, at: Time, plan: &Plan) -> Option<Arc<Rule>> {
        if let Some(rule) = self.rule(block.target.trunc())
            && matches!(rule.origin, Origin::Operator { .. })
            && let Ok(permit) = policy::permit(plan, block.target)
            && !stops_all_of(
                &permit.filter(rule.id().clone(), block.classes, block.action, self.abilities),
                &rule.filter,
            )
        {
            return None;
        }
        self.replace(block, at, plan)
    }

    pub(crate) fn replace(&mut self, block: &Block, at: Time, plan: &Plan) -> Option<Arc<Rule>> {
        let permit = policy::permit(plan, block.target).ok()?;
        if block.classes.is_empty() {
            return None;
        }
        let origin =
            Origin::Operator { by: block.by.clone(), comment: block.comment.clone(), action: block.action };

        let taken_over = self.rule(permit.target).map(|rule| {
            let classes =
                if rule.is_automatic() { block.classes | rule.filter.classes } else { block.classes };
            let filter = Filter { classes, ..rule.filter.clone() };
            self.filter_at(rule.filter.step(), &permit, &filter, &origin)
        });
        let taken_over = taken_over.and_then(|filter| {
            self.change(permit.target, at, Change::TakenOver { by: block.by.clone() }, |rule| {
                (rule.filter, rule.origin, rule.hold_seconds) = (filter, origin.clone(), None);
            })
        });
        if let Some(rule) = taken_over {
            let own = block.classes.as_matched();
            self.notes_mut(permit.target).own = (own != rule.filter.classes).then_some(own);
            return Some(rule);
        }
        if self.rules.len() >= plan.policy.budget as usize {
            return None;
        }
        if let Some(past) = self.past.get_mut(&permit.target) {
            past.suppressed_until = Time::default();
        }
        let filter = permit.filter(self.next_id(permit.target), block.classes, block.action, self.abilities);
        Some(self.start(Rule::new(filter, permit.row.customer.clone(), origin, at)))
    }

    pub(crate) fn withdraw(&mut self, withdrawal: &Withdrawal, at: Time) -> Option<Arc<Rule>> {
        let by = EndedBy::Operator {
            by: withdrawal.by.clone(),
            comment: withdrawal.comment.clone(),
            suppressed_until: at.plus_ms(i64::from(withdrawal.suppress_seconds) * 1000),
        };
        let target = self.rules().find(|rule| *rule.id() == withdrawal.id).map(|rule| rule.target());
        target.and_then(|target| self.end(target, at, by))
    }

    pub(crate) fn unsuppress(&mut self, target: IpNet, at: Time) -> Option<()> {
        let past = self.past.get_mut(&target).filter(|past| past.suppressed_until > at);
        past?.suppressed_until = Time::default();
        self.version += 1;
        Some(())
    }
}

fn stops_all_of(new: &Filter, old: &Filter) -> bool {
    let passed_bps = |filter: &Filter| match filter.action {
        Action::Drop => 0,
        Action::RateLimit { bps } => bps,
    };
    old.classes.without(new.classes).is_empty() && passed_bps(new) <= passed_bps(old)
}
