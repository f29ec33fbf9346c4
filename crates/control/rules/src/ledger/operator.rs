//! The transitions that operators cause.

use std::sync::Arc;

use floodwall_model::{Filter, Matching, Mitigation, Plan, Threshold, Time};
use ipnet::IpNet;

use crate::policy::{self, Permit};
use crate::verdict::alert_only;
use crate::{
    Block, Change, EndedBy, Ledger, Measure, Order, Origin, Refusal, Rule, Sight, Withdrawal, order,
};

/// The most orders in one rule. Overlapping rate limits take more routes than they are.
pub const MOST_ORDERS: usize = 32;

impl Ledger {
    /// Whether a block would be taken, and the filter and the orders that its target would then have.
    pub fn review<'a>(
        &self,
        block: &Block,
        replaces: bool,
        at: Time,
        plan: &'a Plan,
    ) -> Result<(Permit<'a>, Filter, Vec<Order>), Refusal> {
        let permit =
            policy::permit(plan, block.target).map_err(|why| Refusal::Forbidden(block.target, why))?;
        Sight { ledger: self, permit: &permit, at }.check(block.revision, &block.measures)?;
        block.measures.iter().try_for_each(|measure| self.check(*measure, &permit))?;
        let (rule, by_row) = (self.rule(permit.target), permit.row.action);
        if block.measures.is_empty() {
            return Err(Refusal::MatchesNothing);
        } else if rule.is_none() && self.rules.len() >= plan.policy.budget as usize {
            return Err(Refusal::Budget(plan.policy.budget));
        }

        let until = block.lasts_seconds.map(|seconds| at.plus_ms(i64::from(seconds) * 1000));
        let before = rule.map_or(&[][..], |rule| &rule.orders);
        let mut orders = if replaces { Vec::new() } else { before.to_vec() };
        let may_divert = permit.row.escalation.divert != Threshold::Never
            || orders.iter().any(|it| it.measure.step() == Mitigation::Divert);
        let new = block.measures.iter().map(|&measure| {
            // One that is given again keeps its turn at a full edge.
            let since =
                before.iter().find(|old| old.measure == measure).map_or(self.version + 1, |it| it.since);
            let (by, communities) = (block.by.clone(), block.communities.clone());
            let comment = Some(block.comment.clone());
            Order { measure, by, comment, since, until, ending_from: None, communities }
        });
        let mut new = Vec::from_iter(new);
        if new.len() > MOST_ORDERS {
            new = order::widest(new, &orders, MOST_ORDERS).ok_or(Refusal::TooManyMatches)?;
        }
        let mut is_in_vain = true;
        for new in new {
            // An order with an action of its own also reaches the customer's rows that the others spare.
            let reaches = new.chosen_match().is_some_and(|it| permit.reach(vec![it]).is_some());
            let binding =
                orders.iter().filter(|old| !(may_divert && old.measure.would_redirect(new.measure)));
            let mut binding = binding.filter(|old| !reaches || old.chosen_match().is_some());
            is_in_vain &= binding.any(|old| old.holds(&new, by_row) && !new.holds(old, by_row));
            if orders.iter().all(|old| !old.always_holds(&new) || new.always_holds(old)) {
                orders.retain(|old| !new.always_holds(old));
                orders.push(new);
            }
        }
        let outweighed =
            block.measures.iter().find_map(|measure| order::outweighed(*measure, &orders, by_row));
        match rule.filter(|_| is_in_vain) {
            Some(rule) => {
                let (target, id, by) = (rule.target(), rule.id().clone(), orders[0].by.clone());
                Err(Refusal::WouldUnblock { target, id, by })
            }
            None if let Some(refusal) = outweighed => Err(refusal),
            None if orders.len() > MOST_ORDERS => Err(Refusal::TooManyMatches),
            None => {
                let origin = Origin::Operator { by: String::new(), comment: String::new() };
                let blank = || permit.filter(self.next_id(permit.target), Matching::NONE, self.abilities);
                let filter = match rule {
                    Some(rule) => self.reordered(rule, &permit, &origin, &orders),
                    None => self.filter_at(Mitigation::Filter, &permit, &blank(), &origin, &orders),
                };
                Ok((permit, filter, orders))
            }
        }
    }

    fn check(&self, measure: Measure, permit: &Permit<'_>) -> Result<(), Refusal> {
        let is_v4 = permit.target.addr().is_ipv4();
        match measure {
            Measure::Match { selector, .. }
                if selector.src.is_some_and(|it| it.addr().is_ipv4() != is_v4) =>
            {
                Err(Refusal::OtherFamily(permit.target))
            }
            _ if !measure.is_accepted_by(permit.row) => Err(Refusal::NoConsent(measure.step())),
            _ if !self.abilities.has(measure.step()) => Err(Refusal::NoEdgeCan(measure.step())),
            _ => Ok(()),
        }
    }

    pub(super) fn block(
        &mut self,
        block: &Block,
        replaces: bool,
        at: Time,
        plan: &Plan,
    ) -> Result<Arc<Rule>, Refusal> {
        let (Permit { target, row, .. }, filter, orders) = self.review(block, replaces, at, plan)?;
        self.tail.expiries.extend(orders.iter().filter_map(|order| Some((order.until?, target))));
        let origin = Origin::Operator { by: block.by.clone(), comment: block.comment.clone() };
        let Some(rule) = self.rule(target).cloned() else {
            let rule = Rule::new(filter, row.customer.clone(), origin, at);
            return Ok(self.start_by_hand(Rule { orders, ..rule }));
        };
        // It has been waiting for its plan's second, and orders go by the newest plan.
        if rule.customer != row.customer {
            self.change(target, at, Change::Reassigned, |rule| rule.customer.clone_from(&row.customer));
        }
        if rule.origin == Origin::Cover {
            self.notes_mut(target).was_cover = true;
        }
        let (revision, earned) = (self.version + 1, self.earned_step(&rule));
        let changed = self.change(target, at, Change::TakenOver { by: block.by.clone() }, |rule| {
            (rule.filter, rule.origin, rule.hold_seconds) = (filter, origin, None);
            (rule.orders, rule.revision) = (orders, revision);
        });
        self.note_earned(target, earned);
        Ok(changed.expect("it is in force"))
    }

    /// A rule's filter under other orders. It keeps the step that its flood has brought it to, and none that was ordered.
    fn reordered(&self, rule: &Rule, permit: &Permit<'_>, origin: &Origin, orders: &[Order]) -> Filter {
        self.filter_at(self.earned_step(rule), permit, &rule.filter, origin, orders)
    }

    /// Whether some order may have run out.
    pub(crate) fn is_expiry_due(&self, now: Time) -> bool {
        self.tail.expiries.first().is_some_and(|(until, _)| *until <= now)
    }

    pub(super) fn expire_orders(&mut self, at: Time, plan: &Plan) {
        while self.is_expiry_due(at)
            && let Some((_, target)) = self.tail.expiries.pop_first()
        {
            self.drop_spent_orders(target, at, plan);
        }
    }

    /// Takes out of a rule the orders that have run out, or that its row no longer accepts. With none left it goes back to
    /// its flood, or else ends.
    pub(super) fn drop_spent_orders(&mut self, target: IpNet, at: Time, plan: &Plan) {
        let Some(rule) = self.rule(target).filter(|rule| !rule.orders.is_empty()).cloned() else { return };
        let Ok(permit) = policy::permit(plan, target) else { return };
        let (orders, spent): (Vec<_>, Vec<_>) = rule.orders.iter().cloned().partition(|order| {
            order.until.is_none_or(|until| at < until) && order.measure.stands_in(permit.row, &rule.customer)
        });
        if spent.is_empty() {
            return;
        }
        let origin = match orders.last() {
            Some(Order { by, comment: Some(comment), .. }) => {
                Origin::Operator { by: by.clone(), comment: comment.clone() }
            }
            Some(_) if matches!(&rule.origin, Origin::Operator { by, .. } if orders.iter().any(|it| it.by == *by)) => {
                rule.origin.clone()
            }
            Some(last) => Origin::Operator { by: last.by.clone(), comment: String::new() },
            None if rule.filter.classes.is_empty() || alert_only(plan, &permit).is_some() => {
                return drop(self.end(target, at, EndedBy::Expired));
            }
            None if self.notes(target).was_cover => Origin::Cover,
            None => Origin::Automatic,
        };
        let hold_seconds = orders.is_empty().then(|| self.next_hold(target, permit.row, at));
        let filter = self.reordered(&rule, &permit, &origin, &orders);
        self.change(target, at, Change::Expired(spent.iter().map(|it| it.measure).collect()), |rule| {
            (rule.filter, rule.origin, rule.hold_seconds, rule.orders) =
                (filter, origin, hold_seconds, orders);
        });
        self.hold_for_inner_rows(target, plan);
    }

    pub(super) fn withdraw(
        &mut self,
        withdrawal: &Withdrawal,
        at: Time,
        plan: &Plan,
    ) -> Result<Arc<Rule>, Refusal> {
        let by = EndedBy::Operator {
            by: withdrawal.by.clone(),
            comment: withdrawal.comment.clone(),
            suppressed_until: at.plus_ms(i64::from(withdrawal.suppress_seconds) * 1000),
        };
        let rule = self.rules().find(|rule| *rule.id() == withdrawal.id);
        if let Some(permit) = rule.and_then(|rule| policy::permit(plan, rule.target()).ok()) {
            Sight { ledger: self, permit: &permit, at }.check(withdrawal.revision, &[])?;
        }
        (rule.map(|rule| rule.target()))
            .and_then(|target| self.end(target, at, by))
            .ok_or_else(|| Refusal::NoSuchRule(withdrawal.id.clone()))
    }

    pub(super) fn unsuppress(&mut self, target: IpNet, at: Time) -> Result<(), Refusal> {
        self.end_suppression(target, at).then_some(()).ok_or(Refusal::NotSuppressed(target))
    }
}

impl Rule {
    /// The version of the rule set in which an operator last gave it orders.
    pub fn ordered_in(&self) -> Option<u64> {
        Some(self.revision).filter(|it| self.evidence.is_none() || *it > self.first_version)
    }

    /// Its revision, or in place of zero a number that tells it from no rule and from any later one.
    pub fn exact_revision(&self) -> u64 {
        self.revision.max(self.first_version)
    }
}
