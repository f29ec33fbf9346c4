use std::sync::Arc;

use floodwall_model::{
    ClassSet, Crossing, Filter, Fingerprint, Matching, Mitigation, Plan, Row, RuleId, Time,
};
use ipnet::IpNet;

use crate::v080::rules::rule::add_crossed;
use crate::v080::rules::verdict::{alert_only, obstacle};
use crate::v080::rules::{
    Change, Decision, Decisions, EndedBy, EventKind, Floods, Ledger, Origin, Rule, Unblocked, policy,
};

pub(crate) const HOLD_SECONDS: u32 = 60;
const SOON_MS: i64 = 300_000;
const LONGEST_HOLD_SECONDS: u32 = 480;
pub(crate) const ALERTS: usize = 100_000;

impl Ledger {
    pub(crate) fn next_hold(&self, target: IpNet, row: &Row, at: Time) -> u32 {
        let returned = self.past(target).filter(|past| at.ms_since(past.ended_at) < SOON_MS);
        let doubled =
            returned.and_then(|past| past.quiet_after).map(|hold| LONGEST_HOLD_SECONDS.min(hold * 2));
        row.limits.hold_s().max(doubled).unwrap_or(HOLD_SECONDS)
    }

    pub(super) fn review_hold(&mut self, rule: &Rule, row: &Row, plan: &Plan) {
        let hold = rule.hold_seconds.map(|_| self.next_hold(rule.target(), row, rule.acknowledged_at));
        if let Some(rule) = self.rules.get_mut(&rule.target()).filter(|it| it.hold_seconds != hold) {
            Arc::make_mut(rule).hold_seconds = hold;
        }
        self.hold_for_inner_rows(rule.target(), plan);
    }

    pub(super) fn hold_for_inner_rows(&mut self, target: IpNet, plan: &Plan) {
        if self.rule(target).is_some_and(|rule| rule.origin == Origin::Cover) {
            let hold = policy::filtered_rows(target, plan).filter_map(|row| row.limits.hold_s()).max();
            if let Some(rule) = self.rules.get_mut(&target).filter(|it| it.hold_seconds < hold) {
                Arc::make_mut(rule).hold_seconds = hold;
            }
        }
    }

    pub(super) fn decide(&mut self, Decisions { judged, list, settles }: &Decisions, at: Time, plan: &Plan) {
        let stands =
            |decision: &&Decision| self.stands(decision, *judged, at) && self.allows(decision, *judged, plan);
        let standing: Vec<_> = list.iter().filter(stands).collect();
        for decision in standing {
            let takes_place = matches!(decision, Decision::Start { floods, .. } if floods.rules.is_empty());
            if !takes_place || self.rules.len() < plan.policy.budget as usize {
                self.carry_out(decision, at, plan);
            }
        }
        if *settles {
            self.settled_at = at;
            self.version += 1;
        }
    }

    fn allows(&self, decision: &Decision, judged: u64, plan: &Plan) -> bool {
        match decision {
            Decision::Start { floods, .. } | Decision::Widen { floods, .. }
                if self.vetoes.paused_in.is_some_and(|version| judged < version || floods.is_cover) =>
            {
                false
            }
            Decision::Start { filter, customer, .. } => {
                policy::permit(plan, filter.target).is_ok_and(|permit| {
                    alert_only(plan, &permit).is_none()
                        && permit.row.customer == *customer
                        && permit.filter(filter.rule_id.clone(), filter.matching(), self.abilities) == *filter
                })
            }
            Decision::Widen { target, .. } => obstacle(plan, *target).is_none(),
            Decision::Alert { why: Unblocked::Paused, .. } if !self.is_paused() => false,
            Decision::Alert { evidence, why, .. } => Decision::alert(evidence, *why, plan) == *decision,
            Decision::Covered(_) => true,
        }
    }

    fn stands(&self, decision: &Decision, judged: u64, at: Time) -> bool {
        let is_unchanged = |target: &IpNet| {
            self.answering(*target).is_none_or(|rule| rule.version <= judged)
                && self.past(*target).is_none_or(|past| past.generation <= judged)
        };
        let may_cover = |target: &IpNet, floods: &Floods| {
            is_unchanged(target)
                && floods.rules.iter().all(is_unchanged)
                && !self.has_suppression_in(*target, at)
        };
        match decision {
            Decision::Start { filter, floods, .. } if floods.is_cover => may_cover(&filter.target, floods),
            Decision::Start { filter, .. } => is_unchanged(&filter.target),
            Decision::Widen { target, floods, .. } if floods.is_cover => may_cover(target, floods),
            Decision::Widen { target, id, matching, .. } => self
                .rule(*target)
                .is_some_and(|rule| rule.id() == id && (rule.is_lifted() || !rule.matched().holds(matching))),
            Decision::Alert { evidence, .. } => is_unchanged(&evidence.target),
            Decision::Covered(_) => true,
        }
    }

    pub(super) fn carry_out(&mut self, decision: &Decision, at: Time, plan: &Plan) {
        match decision {
            Decision::Start { filter, customer, evidence, hold_seconds, floods } => {
                let origin = if floods.is_cover { Origin::Cover } else { Origin::Automatic };
                let mut rule = Rule::proved(filter.clone(), customer.clone(), origin, evidence, at);
                // The plan may be later than the one that it was decided by.
                let by_row = plan.customers.row_around(filter.target).and_then(|row| row.limits.hold_s());
                rule.hold_seconds = by_row.max(Some(*hold_seconds));
                add_crossed(&mut rule.crossed, &floods.crossed);
                self.start(rule);
                self.take_on(floods, filter.target, &filter.rule_id, at);
                self.hold_for_inner_rows(filter.target, plan);
                if floods.is_of_large_total {
                    self.enlarge(&[(filter.target, filter.rule_id.clone())], at);
                }
            }
            Decision::Widen { target, id, matching, floods } => {
                self.widen(*target, matching, floods, at, plan);
                self.take_on(floods, *target, id, at);
                self.hold_for_inner_rows(*target, plan);
            }
            Decision::Alert { customer, evidence, why } => self.raise(customer, evidence, *why, at),
            Decision::Covered(evidence) => self.note_covered(evidence),
        }
    }

    pub(super) fn expire(&mut self, ended: &[(IpNet, RuleId, u64)], at: Time, by: &EndedBy) {
        for (target, id, version) in ended {
            let is_meant = |rule: &Arc<Rule>| rule.id() == id && rule.version == *version;
            if self.rule(*target).is_some_and(is_meant) {
                self.end(*target, at, by.clone());
            } else if self.alert(*target).is_some_and(is_meant) {
                self.end_alert(*target, at, by.clone());
            } else if self.sighting(*target).is_some_and(is_meant) {
                self.end_sighting(*target, at, by.clone());
            }
        }
    }

    pub(super) fn note_each(
        &mut self,
        named: &[(IpNet, RuleId, u64)],
        at: Time,
        change: &Change,
        plan: &Plan,
    ) {
        for (target, id, version) in named {
            if let Some(rule) = self.rule(*target).filter(|rule| rule.id() == id && rule.version == *version)
                && let Ok(permit) = policy::permit(plan, *target)
            {
                let mut filter =
                    self.filter_at(Mitigation::Filter, &permit, &rule.filter, &rule.origin, &rule.orders);
                // Replicas see a lifted filter as one that matches nothing, and count their fingerprints from the start.
                filter.fingerprint =
                    filter.fingerprint.map(|it| Fingerprint { generation: 0, ..(*it).clone() }.into());
                self.change(*target, at, change.clone(), |rule| rule.filter = filter);
            }
        }
    }

    fn widen(&mut self, target: IpNet, matching: &Matching, floods: &Floods, at: Time, plan: &Plan) {
        let Some(before) = self.rule(target).map(|rule| &rule.filter) else { return };
        let mut filter = before.clone();
        filter.widen(matching);
        if floods.is_cover || plan.customers.row_around(target).is_some_and(|row| row.by_protocol) {
            filter.fingerprint = None;
        }
        let added = filter.classes.without(before.classes);
        let change = match &filter.fingerprint {
            Some(new) if filter.fingerprint != before.fingerprint => Change::Refitted(new.selectors.clone()),
            _ if added.is_empty() && !floods.is_cover => Change::Restored,
            _ => Change::Widened { added },
        };
        // A flood that returns to a kept rule after its incident is another attack, and is told by its own proof.
        let attack = self.rule(target).and_then(|rule| self.attacks.of(rule));
        let is_another =
            !attack.and_then(|it| it.incident.as_ref()).is_some_and(|id| self.is_incident_open(id));
        let (proof, began_at) =
            (floods.proof.as_deref().filter(|_| is_another), attack.map(|it| it.began_at));
        proof.inspect(|proof| self.meet_flood(target, proof, at));
        self.change(target, at, change, |rule| {
            rule.filter = filter;
            add_crossed(&mut rule.crossed, &floods.crossed);
            if proof.is_some() && rule.incident.is_some() {
                (rule.evidence, rule.description) = (proof.cloned(), None);
            }
            rule.description.take_if(|it| proof.is_some() && Some(it.at) < began_at);
            if floods.is_cover {
                rule.origin = Origin::Cover;
            }
        });
    }

    pub(super) fn inherit_orders(&mut self, rules: &[(IpNet, RuleId, u64, Matching)], at: Time) {
        for (target, id, version, matching) in rules {
            if let Some(rule) = self.rule(*target).filter(|rule| rule.id() == id && rule.version == *version)
            {
                let change = match matching.classes.without(rule.filter.classes) {
                    ClassSet::NONE => Change::Refitted(matching.selectors().collect()),
                    added => Change::Widened { added },
                };
                self.change(*target, at, change, |rule| rule.filter.set_matching(matching.clone()));
            }
        }
    }

    fn take_on(&mut self, floods: &Floods, cover: IpNet, id: &RuleId, at: Time) {
        for target in &floods.rules {
            self.pass_places(*target, cover);
            self.bequeath(*target, cover);
            self.end(*target, at, EndedBy::Replaced(id.clone()));
        }
        for target in &floods.alerts {
            self.end_alert(*target, at, EndedBy::Replaced(id.clone()));
        }
    }

    pub(super) fn answered(&mut self, alerts: &[(IpNet, RuleId)], at: Time, plan: &Plan) {
        for (target, id) in alerts {
            if let Some(rule) =
                self.alert(*target).filter(|alert| alert.id() == id).and_then(|it| self.blocking(it, plan))
            {
                self.end_alert(*target, at, EndedBy::Replaced(rule.id().clone()));
            }
        }
    }

    pub(crate) fn blocking(&self, alert: &Rule, plan: &Plan) -> Option<&Arc<Rule>> {
        self.stopping(alert.target(), plan).filter(|rule| rule.matched().holds(&alert.filter.matching()))
    }

    fn raise(&mut self, customer: &str, evidence: &Crossing, why: Unblocked, at: Time) {
        if let Some(known) = self.alert(evidence.target) {
            let mut alert = Rule::clone(known);
            alert.filter.widen(&evidence.matching());
            alert.evidence.iter_mut().for_each(|it| it.stopped_by.clone_from(&evidence.stopped_by));
            if known.origin != Origin::Alert(why)
                || known.filter.classes != alert.filter.classes
                || self.changes_answer(known, evidence)
            {
                alert.origin = Origin::Alert(why);
                self.put_alert(alert, EventKind::Change, at);
            }
            return;
        }
        let alert = self.new_alert(customer, evidence, why, at);
        if self.alerts.len() >= ALERTS {
            self.end_oldest_alerts(ALERTS / 10, alert.id(), at);
        }
        self.put_alert(alert, EventKind::Start, at);
    }

    pub(super) fn new_alert(
        &mut self,
        customer: &str,
        evidence: &Crossing,
        why: Unblocked,
        at: Time,
    ) -> Rule {
        self.alerts_raised += 1;
        let Matching { classes, fingerprint } = evidence.matching();
        let filter = Filter {
            classes,
            fingerprint,
            ..Filter::dropping(format!("a{}", self.alerts_raised).into(), evidence.target)
        };
        let mut alert = Rule::proved(filter, customer.into(), Origin::Alert(why), evidence, at);
        alert.hold_seconds = Some(HOLD_SECONDS);
        self.enrol(&mut alert);
        alert
    }

    pub(super) fn put_alert(&mut self, mut alert: Rule, kind: EventKind, at: Time) {
        let Origin::Alert(why) = alert.origin else { return };
        alert.note(at, self.dropping(&alert).map_or(Change::Unblocked(why), Change::DroppedBy));
        self.store_alert(alert, kind, at);
    }

    pub(super) fn reassign_alerts(&mut self, plan: &Plan, at: Time) {
        for target in Vec::from_iter(self.alerts.keys().copied().filter(|it| !plan.customers.overlaps(*it))) {
            self.end_alert(target, at, EndedBy::Unmeasured);
        }
        let moved = self.alerts().filter_map(|alert| {
            let row =
                plan.customers.row_around(alert.target()).filter(|row| row.customer != alert.customer)?;
            Some(Rule { customer: row.customer.clone(), ..Rule::clone(alert) })
        });
        for mut alert in Vec::from_iter(moved) {
            alert.note(at, Change::Reassigned);
            self.store_alert(alert, EventKind::Change, at);
        }
    }

    fn store_alert(&mut self, alert: Rule, kind: EventKind, at: Time) {
        let alert = Arc::new(alert);
        self.journal.record(kind, at, &alert);
        self.follow(&alert, at);
        self.touch(alert.target(), at);
        self.alerts.insert(alert.target(), alert);
    }

    fn end_oldest_alerts(&mut self, count: usize, successor: &RuleId, at: Time) {
        let mut alerts: Vec<_> = self.alerts().map(|alert| (alert.acknowledged_at, alert.target())).collect();
        alerts.sort_unstable();
        for (_, target) in alerts.into_iter().take(count) {
            self.end_alert(target, at, EndedBy::Replaced(successor.clone()));
        }
    }
}
