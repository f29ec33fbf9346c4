//! The transitions that evidence causes.

use std::sync::Arc;

use floodwall_model::{ClassSet, Crossing, Filter, Plan, RuleId, Time};
use floodwall_wire::delta::Detail;
use ipnet::IpNet;

use crate::budget::Span;
use crate::verdict::Verdict;
use crate::{Change, EndedBy, EventKind, Ledger, Origin, Rule, Step, Unblocked, budget, policy};

const HOLD_SECONDS: u32 = 60;
/// A flood that is back this soon after a withdrawal doubles the hold, up to the longest.
const SOON_MS: i64 = 300_000;
const LONGEST_HOLD_SECONDS: u32 = 480;
/// The most alerts at once. At the bound, a new one takes the place of the oldest.
const ALERTS: usize = 20_000;
/// The most covers that one `Fit` makes. Each takes a pass over all rules.
const COVERS: usize = 250;

impl Ledger {
    pub(super) fn answer_each(&mut self, crossings: &[Crossing], span: Span, at: Time, plan: &Plan) {
        crossings.iter().for_each(|crossing| self.answer(crossing, span, at, plan));
    }

    fn answer(&mut self, crossing: &Crossing, span: Span, at: Time, plan: &Plan) {
        match self.judge(crossing, plan, span, at) {
            Verdict::Nothing => {}
            Verdict::Start(permit) => {
                let filter = permit.filter(self.next_id(permit.target), crossing.classes, None);
                self.start(self.automatic(filter, Origin::Automatic, crossing, plan, at));
            }
            Verdict::Widen(target) => self.widen(target, crossing, at),
            Verdict::Crowded => match budget::cover(self, plan, crossing.target, span, at) {
                Some(cover) => {
                    self.cover(cover, Some(crossing), at, plan);
                    // The cover either holds the target or left one rule fewer, so this ends.
                    self.answer(crossing, span, at, plan);
                }
                None => self.raise(crossing, Unblocked::Budget, at, plan),
            },
            Verdict::Alert(why) => self.raise(crossing, why, at, plan),
        }
    }

    pub(super) fn expire(&mut self, ended: &[(IpNet, RuleId, u64)], at: Time, by: &EndedBy) {
        for (target, id, version) in ended {
            let is_meant = |rule: &Arc<Rule>| rule.id() == id && rule.version == *version;
            if self.rule(*target).is_some_and(is_meant) {
                self.end(*target, at, by.clone());
            } else if self.alert(*target).is_some_and(is_meant) {
                self.end_alert(*target, at, by.clone());
            }
        }
    }

    /// Makes a change that lies wholly in the timeline, to each rule that is still as it was named.
    pub(super) fn note_each(&mut self, named: &[(IpNet, RuleId, u64)], at: Time, change: &Change) {
        for (target, id, version) in named {
            if self.rule(*target).is_some_and(|rule| rule.id() == id && rule.version == *version) {
                self.change(*target, at, change.clone(), |_| {});
            }
        }
    }

    pub(super) fn fit(&mut self, rules: u32, at: Time, plan: &Plan) {
        for _ in 0..COVERS {
            let Some(cover) = budget::cover_to_fit(self, plan, rules, at) else { return };
            self.cover(cover, None, at, plan);
        }
    }

    fn widen(&mut self, target: IpNet, crossing: &Crossing, at: Time) {
        let Some(rule) = self.rule(target) else { return };
        let (id, added) = (rule.id().clone(), crossing.classes.as_matched().without(rule.filter.classes));
        let change = if added.is_empty() { Change::Restored } else { Change::Widened { added } };
        self.change(target, at, change, |rule| {
            rule.filter.classes = rule.filter.classes | added;
            rule.note_crossed([crossing.limit]);
        });
        self.end_alert(crossing.target, at, EndedBy::Replaced(id));
    }

    /// Replaces the automatic rules that a row has inside `cover` with one, in a single step.
    fn cover(&mut self, cover: IpNet, crossing: Option<&Crossing>, at: Time, plan: &Plan) {
        let permit = policy::permit(plan, cover).expect("a cover is chosen only if it is permitted");
        let row = plan.customers.covering(cover);
        let is_member = |target: IpNet| cover.contains(&target) && plan.customers.covering(target) == row;
        let inside = self.rules_in(cover..).take_while(|rule| cover.contains(&rule.target()));
        let members: Vec<_> = inside
            .filter(|rule| budget::is_automatic(&rule.origin) && is_member(rule.target()))
            .cloned()
            .collect();
        let joining = crossing.filter(|crossing| is_member(crossing.target));

        let classes = members.iter().map(|rule| rule.filter.classes).chain(joining.map(|it| it.classes));
        let classes = classes.fold(ClassSet::NONE, |all, classes| all | classes).as_matched();
        let crossed = members.iter().flat_map(|rule| rule.crossed.clone()).chain(joining.map(|it| it.limit));
        let id = match self.rule(cover).map(|rule| (rule.id().clone(), classes.without(rule.filter.classes)))
        {
            Some((id, added)) => {
                self.change(cover, at, Change::Widened { added }, |rule| {
                    rule.origin = Origin::Cover;
                    rule.filter.classes = classes;
                    rule.note_crossed(crossed);
                });
                id
            }
            None => {
                let evidence = joining.or(members.first().and_then(|rule| rule.evidence.as_ref()));
                let evidence = evidence.expect("a cover has members, and automatic rules have evidence");
                let filter = permit.filter(self.next_id(cover), classes, None);
                let mut rule = self.automatic(filter, Origin::Cover, evidence, plan, at);
                rule.note_crossed(crossed);
                self.start(rule).id().clone()
            }
        };
        for member in members.iter().filter(|rule| rule.target() != cover) {
            self.end(member.target(), at, EndedBy::Replaced(id.clone()));
        }
        if let Some(crossing) = joining {
            self.end_alert(crossing.target, at, EndedBy::Replaced(id));
        }
    }

    fn raise(&mut self, crossing: &Crossing, why: Unblocked, at: Time, plan: &Plan) {
        if let Some(shared) = self.alerts.get_mut(&crossing.target) {
            let alert = Arc::make_mut(shared);
            alert.origin = Origin::Alert(why);
            alert.note(at, Change::Unblocked(why));
            return self.journal.record(EventKind::Change, at, shared);
        }
        self.alerts_raised += 1;
        let filter = Filter {
            rule_id: format!("a{}", self.alerts_raised).into(),
            target: crossing.target,
            classes: crossing.classes.as_matched(),
            except: Vec::new(),
            action: Default::default(),
            mitigation: Default::default(),
        };
        let mut alert = self.automatic(filter, Origin::Alert(why), crossing, plan, at);
        alert.hold_seconds = Some(HOLD_SECONDS);
        alert.note(at, Change::Unblocked(why));
        if self.alerts.len() == ALERTS
            && let Some(oldest) = self.alerts().min_by_key(|alert| alert.acknowledged_at)
        {
            self.end_alert(oldest.target(), at, EndedBy::Replaced(alert.id().clone()));
        }
        let alert = Arc::new(alert);
        self.journal.record(EventKind::Start, at, &alert);
        self.alerts.insert(crossing.target, alert);
    }

    fn automatic(&self, filter: Filter, origin: Origin, evidence: &Crossing, plan: &Plan, at: Time) -> Rule {
        let returned = self.past(filter.target).filter(|past| at.ms_since(past.ended_at) < SOON_MS);
        let hold = returned.and_then(|past| past.quiet_after).map_or(HOLD_SECONDS, |hold| hold * 2);
        let row = plan.customers.covering(filter.target).map(|id| plan.customers.row(id));
        let acknowledged_at = at.max(evidence.detected_at);
        Rule {
            filter,
            customer: row.map(|row| row.customer.clone()).unwrap_or_default(),
            origin,
            evidence: Some(evidence.clone()),
            crossed: vec![evidence.limit],
            detail: Detail::default(),
            detected_at: evidence.detected_at,
            acknowledged_at,
            installed_at: None,
            hold_seconds: Some(hold.min(LONGEST_HOLD_SECONDS)),
            first_version: 0,
            version: 0,
            timeline: vec![
                Step { at: evidence.detected_at, change: Change::Detected },
                Step { at: acknowledged_at, change: Change::Acknowledged },
            ],
            ending: None,
        }
    }
}
