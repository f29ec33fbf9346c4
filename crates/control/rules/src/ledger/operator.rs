//! The transitions that operators cause.

use std::sync::Arc;

use floodwall_model::{Action, Filter, Plan, Time};
use ipnet::IpNet;

use crate::{Block, Change, EndedBy, Ledger, Origin, Refusal, Rule, Withdrawal, policy};

impl Ledger {
    /// Refuses to weaken another operator's rule, which only an explicit replacement may do.
    pub(super) fn block(&mut self, block: &Block, at: Time, plan: &Plan) -> Result<Arc<Rule>, Refusal> {
        if let Some(rule) = self.rule(block.target.trunc())
            && let Origin::Operator { by, .. } = &rule.origin
            && let Ok(permit) = policy::permit(plan, block.target)
            && !stops_all_of(
                &permit.filter(rule.id().clone(), block.classes, block.action, self.abilities),
                &rule.filter,
            )
        {
            return Err(Refusal::WouldUnblock {
                target: rule.target(),
                id: rule.id().clone(),
                by: by.clone(),
            });
        }
        self.replace(block, at, plan)
    }

    pub(super) fn replace(&mut self, block: &Block, at: Time, plan: &Plan) -> Result<Arc<Rule>, Refusal> {
        let permit =
            policy::permit(plan, block.target).map_err(|why| Refusal::Forbidden(block.target, why))?;
        if block.classes.is_empty() {
            return Err(Refusal::MatchesNothing);
        }
        let origin =
            Origin::Operator { by: block.by.clone(), comment: block.comment.clone(), action: block.action };

        let taken_over = self.rule(permit.target).map(|rule| {
            // Taking a rule over must not let its flood through.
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
            return Ok(rule);
        }
        if self.rules.len() >= plan.policy.budget as usize {
            return Err(Refusal::Budget(plan.policy.budget));
        }
        self.end_suppression(permit.target, at);
        let filter = permit.filter(self.next_id(permit.target), block.classes, block.action, self.abilities);
        Ok(self.start(Rule::new(filter, permit.row.customer.clone(), origin, at)))
    }

    pub(super) fn withdraw(&mut self, withdrawal: &Withdrawal, at: Time) -> Result<Arc<Rule>, Refusal> {
        let by = EndedBy::Operator {
            by: withdrawal.by.clone(),
            comment: withdrawal.comment.clone(),
            suppressed_until: at.plus_ms(i64::from(withdrawal.suppress_seconds) * 1000),
        };
        let target = self.rules().find(|rule| *rule.id() == withdrawal.id).map(|rule| rule.target());
        target
            .and_then(|target| self.end(target, at, by))
            .ok_or_else(|| Refusal::NoSuchRule(withdrawal.id.clone()))
    }

    pub(super) fn unsuppress(&mut self, target: IpNet, at: Time) -> Result<(), Refusal> {
        self.end_suppression(target, at).then_some(()).ok_or(Refusal::NotSuppressed(target))
    }
}

fn stops_all_of(new: &Filter, old: &Filter) -> bool {
    let passed_bps = |filter: &Filter| match filter.action {
        Action::Drop => 0,
        Action::RateLimit { bps } => bps,
    };
    old.classes.without(new.classes).is_empty() && passed_bps(new) <= passed_bps(old)
}
