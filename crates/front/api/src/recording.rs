//! Tells the record of attacks what the ledger and the windows hold.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use floodwall_attacks::{Attack, Attacks, Owner, Sources, TargetLimits, WindowCounts};
use floodwall_controller::Handle;
use floodwall_model::{ClassLimit, ClassSet, Crossing, Epoch, Plan, Plans, RuleId, Time};
use floodwall_rules::{Ledger, Rule};
use floodwall_sketch::{Bounds, Question};
use floodwall_wire::query::Status;
use ipnet::IpNet;

use crate::routes::rule::Story;
use crate::traffic::{Period, Traffic};

/// The most alerts whose traffic is followed at once. Any others are recorded when they end, without a curve.
const FOLLOWED_ALERTS: usize = 5000;

struct LedgerAndWindows {
    controller: Handle,
    traffic: Arc<Traffic>,
    known: Mutex<Known>,
}

/// The ledger as the recorder last heard of it.
#[derive(Default)]
struct Known {
    /// The ledger's last event, and the second in which it was read. Some changes, such as installations, make no event.
    read_at: (u64, Epoch),
    going_on: HashMap<RuleId, Arc<Rule>>,
    /// The alerts beyond those that are followed. More can end at once than the ledger's history holds.
    unfollowed: HashMap<RuleId, Arc<Rule>>,
    last_ended: Option<RuleId>,
    /// The version of the plan whose owners and limits the recorder has.
    plan: u64,
}

impl Known {
    /// The ledger cannot change meanwhile, so this only compares and copies pointers.
    fn changes(&mut self, ledger: &Ledger, now: Time) -> Vec<(Arc<Rule>, Option<Time>)> {
        let read_at = (ledger.last_event(), now.epoch());
        if std::mem::replace(&mut self.read_at, read_at) == read_at {
            return Vec::new();
        }
        let ended = ledger.history().take_while(|rule| Some(rule.id()) != self.last_ended.as_ref());
        let mut changes: Vec<_> =
            ended.map(|rule| (rule.clone(), rule.ending.as_ref().map(|end| end.at))).collect();
        self.last_ended = ledger.history().next().map(|rule| rule.id().clone());
        for (rule, _) in &changes {
            self.going_on.remove(rule.id());
            self.unfollowed.remove(rule.id());
        }
        self.unfollowed.retain(|id, known| {
            let found = ledger.alert(known.target()).filter(|alert| alert.id() == id);
            match found {
                Some(alert) => known.clone_from(alert),
                None => changes.push((known.clone(), Some(now))),
            }
            found.is_some()
        });

        let mut alerts = 0;
        self.going_on.retain(|id, known| {
            let found =
                if known.is_alert() { ledger.alert(known.target()) } else { ledger.rule(known.target()) };
            let Some(rule) = found.filter(|rule| rule.id() == id) else {
                // So many ended at once that the history has already lost this one.
                changes.push((known.clone(), Some(now)));
                return false;
            };
            if !Arc::ptr_eq(rule, known) {
                *known = rule.clone();
                changes.push((rule.clone(), None));
            }
            alerts += usize::from(rule.is_alert());
            true
        });
        let is_new = |rule: &&Arc<Rule>| !self.going_on.contains_key(rule.id());
        let new_alerts = ledger.alerts().filter(is_new).take(FOLLOWED_ALERTS.saturating_sub(alerts));
        for rule in ledger.rules().filter(is_new).chain(new_alerts).collect::<Vec<_>>() {
            self.going_on.insert(rule.id().clone(), rule.clone());
            self.unfollowed.remove(rule.id());
            changes.push((rule.clone(), None));
        }
        for alert in ledger.alerts().filter(|alert| !self.going_on.contains_key(alert.id())) {
            self.unfollowed.entry(alert.id().clone()).or_insert_with(|| alert.clone());
        }
        changes
    }

    /// Everything that is followed, if its owner or its limits may have changed.
    fn replanned(&mut self, plan: &Plan) -> Vec<(Arc<Rule>, Option<Time>)> {
        let is_new = std::mem::replace(&mut self.plan, plan.version) != plan.version;
        let followed = is_new.then(|| self.going_on.values()).into_iter().flatten();
        followed.map(|rule| (rule.clone(), None)).collect()
    }
}

/// The customers who had a target from one second to another, in order. The first may have had it for longer.
fn owners(plans: &Plans, target: IpNet, first: Epoch, last: Epoch) -> Vec<Owner> {
    let mut owners = Vec::<Owner>::new();
    // A plan can be replaced before its first second.
    for plan in plans.iter().filter(|plan| plan.from <= last && plans.at(plan.from).version == plan.version) {
        let customer = plan.customers.row_around(target).map(|row| &row.customer);
        if customer != owners.last().map(|owner| &owner.customer) {
            owners.retain(|_| plan.from > first);
            let since = Time::start_of(plan.from);
            owners.extend(customer.map(|customer| Owner { customer: customer.clone(), since }));
        }
    }
    owners
}

/// The limits that a plan sets on a rule's target.
fn limits(rule: &Rule, plan: &Plan) -> TargetLimits {
    let (target, stopped) = (rule.target(), rule.filter.stopped());
    let Some(row) = plan.customers.row_around(target) else {
        let all = rule.evidence.iter().map(|crossing| crossing.limit).collect();
        return TargetLimits { all, stopped, overall: None };
    };
    let on_all = |limit| ClassLimit { classes: ClassSet::ALL, limit };
    let crossed =
        rule.evidence.as_ref().and_then(|Crossing { limit, level, built_in, .. }| match limit.classes {
            ClassSet::ALL if *built_in => Some(on_all(row.limits.at(*level))),
            ClassSet::ALL => Some(on_all(row.limits.chosen(*level))),
            classes => row.limits.by_class.iter().copied().find(|limit| limit.classes == classes),
        });
    let mut all = vec![crossed.unwrap_or(on_all(row.limit(target))), on_all(row.chosen_limit(target))];
    if target.prefix_len() == target.max_prefix_len() {
        all.extend(&row.limits.by_class);
    }
    TargetLimits { all, stopped, overall: crossed.map(|_| row.limit(target)) }
}

fn attack(rule: &Rule, ended_at: Option<Time>, plans: &Plans, now: Time) -> Attack {
    let (target, last) = (rule.target(), ended_at.unwrap_or(now).epoch());
    let span_end = rule.evidence.as_ref().map(|crossing| crossing.span_end.plus_ms(-1));
    let proved_at = span_end.map_or(rule.detected_at, |at| at.min(rule.detected_at));
    let first = proved_at.epoch();
    let mut owners = owners(plans, target, first, last).into_iter();
    let (row, policy) = (plans.at(last).customers.row_around(target), &plans.at(last).policy);
    let changes = plans.iter().map(|plan| plan.from.min(last));
    let limits = changes.map(|from| (from, limits(rule, plans.at(from)))).collect();
    let is_plan_kept = plans.at(first).from <= first;
    // Without the plan of its time, only the kinds whose limit was crossed are known to be the flood's.
    let proof = rule.evidence.as_ref().map(|Crossing { traffic, limit, .. }| {
        traffic.iter().copied().filter(|(class, _)| is_plan_kept || limit.classes.contains(*class)).collect()
    });
    Attack {
        id: rule.id().clone(),
        target,
        owner: owners.next().unwrap_or_else(|| Owner { customer: rule.customer.clone(), since: Time(0) }),
        later_owners: owners.collect(),
        are_owners_known: is_plan_kept,
        row: row.map(|row| row.prefix),
        began_at: rule.detected_at,
        ended_at,
        has_filter: !rule.is_alert(),
        has_exempt_traffic: !policy.trusted.is_empty()
            || policy.never_block.iter().any(|range| range.contains(&target) || target.contains(range)),
        limits,
        proved_at,
        proof,
        story: serde_json::to_string(&Story::recorded(rule)).expect("a story has a JSON form"),
    }
}

/// The recorder has a thread to itself, so that neither a block nor a request waits for it.
pub(crate) fn start(controller: Handle, traffic: Arc<Traffic>) -> Arc<Attacks> {
    let tap = controller.tap();
    let attacks = Attacks::new(controller.clone(), &tap);
    let sources = LedgerAndWindows { controller, traffic, known: Mutex::default() };
    let record = floodwall_attacks::run(attacks.clone(), tap, sources);
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().build().expect("a runtime starts");
    std::thread::Builder::new()
        .name("attacks".into())
        .spawn(move || runtime.block_on(record))
        .expect("a thread starts");
    attacks
}

impl Sources for LedgerAndWindows {
    async fn changes(&self) -> Vec<Attack> {
        // Until the controller has caught up, its ledger may be an old one.
        let Some(plans) = self.controller.plans() else { return Vec::new() };
        let now = self.controller.now();
        let mut changes = self.controller.peek(|ledger| self.known.lock().unwrap().changes(ledger, now));
        changes.extend(self.known.lock().unwrap().replanned(plans.at(now.epoch())));
        changes.iter().map(|(rule, ended_at)| attack(rule, *ended_at, &plans, now)).collect()
    }

    async fn count(&self, epoch: Epoch, targets: Vec<IpNet>) -> Option<WindowCounts> {
        let question = Question { classes: targets.clone(), ..Question::counts(targets.clone(), None) };
        let view = self.traffic.ask(Period::Window(epoch), &question).await.ok()?;
        let is_close = |bounds: Bounds| bounds.doubt.packets <= bounds.upper.packets / 100;
        let inexact =
            targets.iter().zip(&view.answer.counts).filter(|(_, bounds)| !bounds.is_some_and(is_close));
        let inexact = inexact.map(|(target, _)| *target).collect();
        let volumes = view
            .answer
            .classes
            .into_iter()
            .map(|by_class| by_class.into_iter().map(|(class, count)| (class, count.volume())).collect());
        Some(WindowCounts {
            is_complete: view.status == Status::Complete,
            is_lacking: view.status == Status::Partial || !view.missing.is_empty(),
            is_revised: view.revised,
            targets: targets.into_iter().zip(volumes).collect(),
            inexact,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::net::{IpAddr, Ipv4Addr};

    use floodwall_model::{Action, Level, Limit, Limits, Policy, Row};
    use floodwall_rules::{Command, Decision, Decisions, Unblocked};

    use super::*;

    #[test]
    fn a_targets_owners_are_those_of_the_plans_that_were_in_force() {
        let plan = |version, from, customer: &str| {
            let (prefix, limits, action) = ("198.18.0.0/24".parse().unwrap(), Limits::NONE, Action::Drop);
            let (customer, escalation) = (customer.into(), Default::default());
            let row = Row { customer, prefix, limits, action, alert_only: false, escalation };
            let (customers, policy) = (vec![row].into(), Policy::default());
            Arc::new(Plan { version, from, customers, shards: 1, members: Vec::new(), policy })
        };
        let mut plans = Plans::new(plan(1, 0, "first"));
        for (version, (from, customer)) in
            (2..).zip([(10, "acme"), (20, "acme"), (40, "typo"), (40, "bolt"), (90, "next")])
        {
            plans.push(plan(version, from, customer));
        }
        let owners = owners(&plans, "198.18.0.7/32".parse().unwrap(), 30, 89);
        let owners = owners.iter().map(|owner| (&*owner.customer, owner.since.epoch()));
        assert_eq!(Vec::from_iter(owners), [("acme", 10), ("bolt", 40)]);
    }

    #[test]
    fn every_alert_is_recorded_though_more_end_at_once_than_the_history_holds() {
        const ALERTS: u32 = 3 * FOLLOWED_ALERTS as u32 + 100;
        let (customers, policy) = (Vec::new().into(), Policy::default());
        let plan = Plan { version: 1, from: 0, customers, shards: 1, members: Vec::new(), policy };
        let alert = |host| Decision::Alert {
            customer: "acme".into(),
            why: Unblocked::AlertOnly,
            evidence: Crossing {
                target: IpAddr::from(Ipv4Addr::from_bits(host)).into(),
                level: Level::Host,
                limit: ClassLimit { classes: ClassSet::ALL, limit: Limit { pps: 1, bps: 1 } },
                plan: 1,
                built_in: false,
                span_end: Time(0),
                traffic: Vec::new(),
                matched: ClassSet::default(),
                classes: ClassSet::ALL,
                arrived_at: Time(0),
                detected_at: Time(0),
            },
        };
        let (mut ledger, mut known) = (Ledger::default(), Known::default());
        let raise = Decisions { judged: 0, list: (0..ALERTS).map(alert).collect(), settles: false };
        ledger.apply(&Command::Decide(raise), Time(0), &plan).unwrap();
        known.changes(&ledger, Time(1000));
        let all = ledger.alerts().map(|alert| (alert.target(), alert.id().clone(), alert.version));
        ledger.apply(&Command::Quiet(all.collect()), Time(61_000), &plan).unwrap();
        let ended = known.changes(&ledger, Time(62_000)).into_iter().filter(|(_, at)| at.is_some());
        assert_eq!(ended.map(|(alert, _)| alert.target()).collect::<HashSet<_>>().len(), ALERTS as usize);
    }
}
