//! What a crossing calls for. Deciders ask before they propose, and the ledger asks again when it applies.

use floodwall_model::{Crossing, Plan, Time};
use ipnet::IpNet;

use crate::budget::Span;
use crate::policy::{self, Permit};
use crate::{Ledger, Origin, Unblocked, budget};

/// Evidence that arrived longer ago than this starts no rule.
const FRESH_MS: i64 = 10_000;
/// How far apart two nodes' ideas of true time can be without the time having stepped.
const SKEW_MS: i64 = 1000;

/// Whether evidence is recent enough to act on. After a step back in time, old evidence lies in the future.
pub fn is_fresh(arrived_at: Time, now: Time) -> bool {
    (-FRESH_MS..=FRESH_MS).contains(&now.ms_since(arrived_at))
}

#[derive(Debug)]
pub(crate) enum Verdict<'a> {
    Nothing,
    Start(Permit<'a>),
    /// Widen the rule on this target: the crossing's own, or the cover that holds it.
    Widen(IpNet),
    /// The budget is spent. Looking for room takes a pass over every rule, which is left to the ledger.
    Crowded,
    Alert(Unblocked),
}

impl Ledger {
    pub(crate) fn judge<'a>(
        &self,
        crossing: &Crossing,
        plan: &'a Plan,
        span: Span,
        now: Time,
    ) -> Verdict<'a> {
        let target = crossing.target;
        if !is_fresh(crossing.arrived_at, now)
            || crossing.classes.is_empty()
            || self.predates_end(crossing, now)
        {
            return Verdict::Nothing;
        }
        let permit = match policy::permit(plan, target) {
            Ok(permit) => permit,
            Err(why) => return self.alert_verdict(target, Unblocked::Forbidden(why)),
        };
        let unblocked = self.unblocked(&permit, plan, now);

        if let Some(rule) = self.answering(target) {
            let matches = rule.matched();
            // Replicas can name different classes for one flood. Only one that knew of the rule can say
            // that the rule is not enough. Aggregators do not judge a target against its cover.
            let informed =
                rule.target() != target || rule.is_lifted() || crossing.matched.as_matched() == matches;
            if informed && !crossing.classes.without(matches).is_empty() {
                return unblocked
                    .map_or(Verdict::Widen(rule.target()), |why| self.alert_verdict(target, why));
            }
            return Verdict::Nothing;
        }
        if let Some(why) = unblocked {
            return self.alert_verdict(target, why);
        }
        if self.rules().len() < plan.policy.budget as usize {
            return Verdict::Start(permit);
        }
        // The ledger has looked everywhere for this one. Only a new neighbour could have changed that.
        let was_tried =
            self.alert(target).is_some_and(|alert| alert.origin == Origin::Alert(Unblocked::Budget));
        if was_tried && !budget::has_neighbour(self, plan, target, span, now) {
            Verdict::Nothing
        } else {
            Verdict::Crowded
        }
    }

    fn predates_end(&self, crossing: &Crossing, now: Time) -> bool {
        self.past(crossing.target)
            .is_some_and(|past| crossing.arrived_at <= past.ended_at && past.ended_at.ms_since(now) < SKEW_MS)
    }

    fn unblocked(&self, permit: &Permit<'_>, plan: &Plan, now: Time) -> Option<Unblocked> {
        let until = self.past(permit.target).map(|past| past.suppressed_until).filter(|until| *until > now);
        if plan.policy.alert_only || permit.row.alert_only {
            Some(Unblocked::AlertOnly)
        } else if self.is_paused() {
            Some(Unblocked::Paused)
        } else {
            until.map(|until| Unblocked::Suppressed { until })
        }
    }

    fn alert_verdict(&self, target: IpNet, why: Unblocked) -> Verdict<'static> {
        match self.alert(target) {
            Some(alert) if alert.origin == Origin::Alert(why) => Verdict::Nothing,
            _ => Verdict::Alert(why),
        }
    }
}
