//! The entries and snapshots of 0.3.0.
//!
//! Its snapshots kept a rule's peak and lifting only in the timeline. Its log held evidence and not decisions, so its
//! entries must be judged as it judged them, or rules would come back under other ids.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ipnet::IpNet;
use serde::Deserialize;

use super::*;

const COVERS: usize = 250;

#[derive(Deserialize)]
pub(crate) struct StoredLedger {
    version: u64,
    installed_version: u64,
    paused: bool,
    rules: BTreeMap<IpNet, StoredRule>,
    alerts: BTreeMap<IpNet, StoredRule>,
    alerts_raised: u64,
    past: BTreeMap<IpNet, Past>,
    forgotten_generation: u64,
    history: Vec<StoredRule>,
    undelivered: Vec<(u64, EventKind, Time, StoredRule)>,
    sequence: u64,
    progress: Progress,
}

#[derive(Deserialize)]
struct StoredRule(
    (Filter, String, Origin),
    (Option<Crossing>, Vec<ClassLimit>, Detail),
    (Time, Time, Option<Time>),
    (Option<u32>, u64, u64),
    (Vec<Step>, Option<Ending>),
);

impl From<StoredLedger> for Ledger {
    fn from(old: StoredLedger) -> Self {
        let by_target = |rules: BTreeMap<IpNet, StoredRule>| {
            rules.into_iter().map(|(target, rule)| (target, rule.read())).collect()
        };
        let event = |(sequence, kind, at, rule): (_, _, _, StoredRule)| Event {
            sequence,
            kind,
            at,
            rule: rule.read(),
        };
        Self {
            version: old.version,
            barrier: old.version & !0xffff,
            settled_at: Time::default(),
            tail: Default::default(),
            installed_version: old.installed_version,
            paused: old.paused,
            abilities: Default::default(),
            rules: by_target(old.rules),
            alerts: by_target(old.alerts),
            alerts_raised: old.alerts_raised,
            past: old.past,
            forgotten_generation: old.forgotten_generation,
            journal: Journal {
                history: old.history.into_iter().map(StoredRule::read).collect::<VecDeque<_>>(),
                undelivered: old.undelivered.into_iter().map(event).collect(),
                sequence: old.sequence,
                progress: old.progress,
            },
        }
    }
}

impl StoredRule {
    fn read(self) -> Arc<Rule> {
        let Self((filter, customer, origin), proof, times, versions, story) = self;
        let mut rule = Rule::new(filter, customer, origin, Time::default());
        (rule.evidence, rule.crossed, rule.detail) = proof;
        (rule.detected_at, rule.acknowledged_at, rule.installed_at) = times;
        (rule.hold_seconds, rule.first_version, rule.version) = versions;
        (rule.timeline, rule.ending) = story;
        (rule.peak, rule.lifting) = (rule.measured(), Lifting::default());
        for step in &rule.timeline {
            rule.lifting.follow(&step.change);
            if let Change::Peaked(peak) = step.change {
                rule.peak = peak;
            }
        }
        Arc::new(rule)
    }
}

impl Ledger {
    pub(crate) fn replay_answers(&mut self, crossings: &[Crossing], at: Time, plan: &Plan) {
        for crossing in crossings {
            while let Some(decision) = self.old_answer(crossing, at, plan) {
                self.carry_out(&decision, at);
            }
        }
    }

    pub(crate) fn replay_fit(&mut self, room_for: u32, at: Time, plan: &Plan) {
        for _ in 0..COVERS {
            let spared = |target: &IpNet| self.rule(*target).map_or(0, |rule| rule.filter.except.len());
            let cover = (self.old_covers(automatic(self.rules_in(..)).collect(), None, at, plan))
                .find(|(cover, pair)| cover.except.len() <= pair.iter().map(spared).sum())
                .filter(|_| self.rules.len() > room_for as usize);
            let Some((cover, _)) = cover else { return };
            self.carry_out(&self.old_cover(&cover, None, at, plan), at);
        }
    }

    fn old_answer(&self, crossing: &Crossing, at: Time, plan: &Plan) -> Option<Decision> {
        let target = crossing.target;
        let is_spent = self
            .past(target)
            .is_some_and(|past| crossing.arrived_at <= past.ended_at && past.ended_at.ms_since(at) < 1000);
        if at.ms_since(crossing.arrived_at).unsigned_abs() > 10_000 || crossing.classes.is_empty() || is_spent
        {
            return None;
        }
        let has_alert = |why| self.alert(target).is_some_and(|alert| alert.origin == Origin::Alert(why));
        let alert = |why| (!has_alert(why)).then(|| Decision::alert(crossing, why, plan));
        let permit = match policy::permit(plan, target) {
            Ok(permit) => permit,
            Err(why) => return alert(Unblocked::Forbidden(why)),
        };
        let rule = self.answering(target);
        if let Some(rule) = rule {
            let is_informed = rule.target() != target
                || rule.is_lifted()
                || crossing.matched.as_matched() == rule.matched();
            if !is_informed || crossing.classes.without(rule.matched()).is_empty() {
                return None;
            }
        }
        let until = self.past(target).map(|past| past.suppressed_until).filter(|until| *until > at);
        let obstacle = ((plan.policy.alert_only || permit.row.alert_only).then_some(Unblocked::AlertOnly))
            .or(self.paused.then_some(Unblocked::Paused))
            .or(until.map(|until| Unblocked::Suppressed { until }));
        if let Some(why) = obstacle {
            return alert(why);
        }
        let floods = Floods { crossed: vec![crossing.limit], alerts: vec![target], ..Floods::default() };
        if rule.is_some() || self.rules.len() < plan.policy.budget as usize {
            return Some(match rule {
                Some(rule) => Decision::widen(rule, crossing.classes, floods),
                None => Decision::start(self, &permit, crossing.classes, crossing, floods, at),
            });
        }

        let row = plan.customers.covering(target);
        let nearest = |rules: &mut dyn Iterator<Item = &Rule>| {
            automatic(rules.take_while(|rule| permit.row.prefix.contains(&rule.target())))
                .find(|other| plan.customers.covering(*other) == row)
        };
        let around = [
            nearest(&mut self.rules_in(..target).rev()),
            Some(target),
            nearest(&mut self.rules_in(target..)),
        ];
        let has_neighbour = || {
            self.old_covers(around.into_iter().flatten().collect(), Some(target), at, plan).next().is_some()
        };
        if has_alert(Unblocked::Budget) && !has_neighbour() {
            return None;
        }
        let all = automatic(self.rules_in(..)).chain([target]).collect();
        match self.old_covers(all, Some(target), at, plan).next() {
            Some((cover, _)) => Some(self.old_cover(&cover, Some(crossing), at, plan)),
            None => alert(Unblocked::Budget),
        }
    }

    fn old_covers<'a>(
        &self,
        mut targets: Vec<IpNet>,
        flood: Option<IpNet>,
        at: Time,
        plan: &'a Plan,
    ) -> impl Iterator<Item = (policy::Permit<'a>, [IpNet; 2])> {
        targets.sort_by_cached_key(|target| (plan.customers.covering(*target), *target));
        let row = |target: IpNet| plan.customers.covering(target);
        let pairs =
            targets.windows(2).filter_map(|pair| Some((enclosing(pair[0], pair[1])?, [pair[0], pair[1]])));
        let mut pairs = Vec::from_iter(pairs.filter(|(cover, pair)| pair.map(row) == [row(*cover); 2]));
        pairs.sort_by_key(|(cover, _)| {
            let lacks_flood = flood.is_none_or(|flood| !cover.contains(&flood));
            (bits_to_subnets(*cover), cover.max_prefix_len() - cover.prefix_len(), lacks_flood)
        });
        pairs.into_iter().filter_map(move |(cover, pair)| {
            let is_free = self.rule(cover).is_none_or(|rule| rule.is_automatic())
                && !self.has_suppression_in(cover, at);
            Some((is_free.then(|| policy::permit(plan, cover))?.ok()?, pair))
        })
    }

    fn old_cover(
        &self,
        cover: &policy::Permit<'_>,
        crossing: Option<&Crossing>,
        at: Time,
        plan: &Plan,
    ) -> Decision {
        let row = plan.customers.covering(cover.target);
        let is_member =
            |target: IpNet| cover.target.contains(&target) && plan.customers.covering(target) == row;
        let inside = self.rules_in(cover.target..).take_while(|rule| cover.target.contains(&rule.target()));
        let members: Vec<_> = inside.filter(|rule| rule.is_automatic() && is_member(rule.target())).collect();
        let joining = crossing.filter(|crossing| is_member(crossing.target));

        let classes = members.iter().map(|rule| rule.filter.classes).chain(joining.map(|it| it.classes));
        let classes = classes.fold(ClassSet::NONE, |all, classes| all | classes);
        let floods = Floods {
            crossed: members
                .iter()
                .flat_map(|rule| rule.crossed.clone())
                .chain(joining.map(|it| it.limit))
                .collect(),
            is_cover: true,
            rules: members
                .iter()
                .map(|rule| rule.target())
                .filter(|target| *target != cover.target)
                .collect(),
            alerts: joining.iter().map(|crossing| crossing.target).collect(),
        };
        let evidence = joining.or(members.first().and_then(|rule| rule.evidence.as_ref()));
        let evidence = evidence.expect("a cover has members, and automatic rules have evidence");
        Decision::cover(self, cover, classes, evidence, floods, at)
    }
}

fn automatic<'a>(rules: impl Iterator<Item = &'a Rule>) -> impl Iterator<Item = IpNet> {
    rules.filter(|rule| rule.is_automatic()).map(Rule::target)
}

impl Decision {
    pub(crate) fn start(
        ledger: &Ledger,
        permit: &Permit<'_>,
        classes: ClassSet,
        evidence: &Crossing,
        floods: Floods,
        now: Time,
    ) -> Self {
        Self::Start {
            filter: permit.filter(ledger.next_id(permit.target), classes, None, ledger.abilities),
            customer: permit.row.customer.clone(),
            evidence: evidence.clone(),
            hold_seconds: ledger.next_hold(permit.target, now),
            floods,
        }
    }

    pub(crate) fn widen(rule: &Rule, classes: ClassSet, floods: Floods) -> Self {
        Self::Widen { target: rule.target(), id: rule.id().clone(), classes, floods }
    }

    pub(crate) fn cover(
        ledger: &Ledger,
        permit: &Permit<'_>,
        classes: ClassSet,
        evidence: &Crossing,
        floods: Floods,
        now: Time,
    ) -> Self {
        match ledger.rule(permit.target) {
            Some(rule) => Self::widen(rule, classes, floods),
            None => Self::start(ledger, permit, classes, evidence, floods, now),
        }
    }

    pub(crate) fn alert(evidence: &Crossing, why: Unblocked, plan: &Plan) -> Self {
        let row = plan.customers.row_around(evidence.target);
        Self::Alert {
            customer: row.map(|row| row.customer.clone()).unwrap_or_default(),
            evidence: evidence.clone(),
            why,
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct Draft {
    plan: Plan,
    source: PlanSource,
}

#[derive(Clone, Copy, Default, Deserialize)]
pub(crate) struct PlanSource {
    digest: u64,
    written_at: Time,
}

#[derive(Deserialize)]
pub(crate) struct Tail {
    pub(crate) source: PlanSource,
    edits: BTreeMap<NodeName, u64>,
}

impl Tail {
    pub(crate) fn into_registry(self, plans: Option<Plans>) -> Registry {
        let tenure = plans.as_ref().map(Tenure::over).unwrap_or_default();
        Registry { plans, tenure, meaning: self.source.digest, edits: self.edits, ..Registry::default() }
    }
}

impl PlanSource {
    pub(crate) fn reload(&mut self, registry: &mut Registry, draft: Draft, at_start: bool, at: Time) {
        if v040::adopt_plan(registry, draft.plan, draft.source.digest, at_start, at) {
            *self = draft.source;
        }
    }

    pub(crate) fn start(&mut self, registry: &mut Registry, by: NodeName, draft: Option<Draft>, at: Time) {
        registry.edits.remove(&by);
        let is_news = |Draft { source, .. }: &Draft| {
            registry.plans.is_none() || source.digest != self.digest && source.written_at > self.written_at
        };
        if let Some(draft) = draft.filter(is_news)
            && registry.is_unanimous(by, draft.source.digest)
        {
            self.reload(registry, draft, true, at);
        }
    }
}
