//! One controller's ledger, account, recorder and store, and the traffic that it hears of.

use std::ops::Range;
use std::sync::Arc;

use floodwall_account::{Account, Answer, Effect, Reader};
use floodwall_fakes::member;
use floodwall_model::*;
use floodwall_rules::{Command, Decision, Decisions, Floods, Ledger, Sighting, Unblocked};
use floodwall_wire::drops::{Counter, Dropped, Drops, Scope, Total, rule_mark};
use floodwall_wire::edge::Counting;
use floodwall_wire::reading::{Export, Reading, Readings};
use ipnet::IpNet;
use redb::Database;

use crate::recorder::{Recorder, Sources};
use crate::{Record, Search, Steps, Tell, store};

/// Not on a minute's boundary, so that the curves span two.
pub(super) const START: Epoch = 1_800_000_050;
pub(super) const TELL: Tell = |rule, attack| {
    let described = rule.description.iter().map(|it| format!(", described at {:?}", it.at));
    format!("{:?}{}", attack.ended_at, String::from_iter(described))
};
const LIMIT: Limit = Limit { pps: 1000, bps: u64::MAX };

pub(super) fn target() -> IpNet {
    "198.18.0.7/32".parse().unwrap()
}

pub(super) fn packets(packets: u64) -> Volume {
    Volume { packets, bytes: 100 * packets }
}

/// A host may get 1,000 packets a second, and 400 SYNs.
fn plan(version: u64, from: Epoch, customer: &str, host: Limit) -> Arc<Plan> {
    let by_class = vec![ClassLimit { classes: Class::Syn.into(), limit: Limit { pps: 400, ..LIMIT } }];
    let (prefix, limits) = ("198.18.0.0/15".parse().unwrap(), Limits { host, by_class, ..Limits::NONE });
    let (customer, (action, escalation)) = (customer.into(), Default::default());
    let customers =
        vec![Row { customer, prefix, limits, action, alert_only: false, by_protocol: false, escalation }]
            .into();
    let members = ["edge-0", "edge-1"].map(|name| member(name, Role::Enforcer, None)).into();
    Arc::new(Plan { version, from, customers, shards: 1, members, policy: Policy::default() })
}

/// One second: the packets that were exported, and those that each of two edges' counters dropped.
#[derive(Default)]
pub(super) struct Traffic {
    pub(super) seen: Vec<(Class, u64)>,
    pub(super) dropped: Vec<(ClassSet, u64)>,
    /// Each edge's count since its filter began.
    pub(super) total: u64,
    /// The counters are read once in the second, so that all of their rise may be from the one before.
    pub(super) is_posted: bool,
}

pub(super) struct Controller {
    pub(super) recorder: Recorder,
    pub(super) database: Database,
    pub(super) ledger: Ledger,
    pub(super) account: Account,
    pub(super) plans: Plans,
    /// Its ledger is, so that it may save.
    pub(super) is_current: bool,
    /// The edges begin this second without the filter.
    pub(super) installs_in: Option<Epoch>,
    /// What each edge says of its counters. One that only exports has none.
    pub(super) counting: [Counting; 2],
    /// A proof's span ends this long before its detection.
    pub(super) proof_age_ms: i64,
}

impl Controller {
    pub(super) fn new() -> Self {
        let database =
            Database::builder().create_with_backend(redb::backends::InMemoryBackend::new()).unwrap();
        store::mending(&database, store::is_new).unwrap();
        let (plans, (ledger, account)) = (Plans::new(plan(1, 0, "Acme", LIMIT)), Default::default());
        let mut new = Self {
            recorder: Recorder::new(TELL),
            database,
            ledger,
            account,
            plans,
            is_current: true,
            installs_in: None,
            counting: [Counting::Device; 2],
            proof_age_ms: 0,
        };
        new.restart(START - 2);
        new
    }

    /// It has a rule `r1` on everything, which began in the second `START`.
    pub(super) fn under_attack() -> Self {
        let mut controller = Self::new();
        controller.block("r1", START, ClassSet::ALL);
        controller
    }

    pub(super) fn restart(&mut self, now: Epoch) {
        (self.recorder, self.account) = (Recorder::new(TELL), Account::default());
        self.account.start_over(now);
        self.account.handle_time(now, self.plans.newest());
        self.tell_account();
    }

    fn tell_account(&mut self) {
        for rule in self.ledger.rules() {
            let (began, effect) = (rule.detected_at.epoch(), Effect::of(&rule.filter));
            let answer = Answer { anywhere_from: None, version: rule.version, began, effect };
            self.account.handle_rule(target(), answer, None);
        }
    }

    pub(super) fn apply(&mut self, command: &Command, at: Time) {
        self.ledger.apply(command, at, self.plans.newest()).unwrap();
        self.ledger.follow_plans(&self.plans, false, at);
        self.tell_account();
    }

    pub(super) fn replan(&mut self, from: Epoch, customer: &str, host_pps: u64) {
        self.plans.push(plan(
            self.plans.newest().version + 1,
            from,
            customer,
            Limit { pps: host_pps, ..LIMIT },
        ));
        self.ledger.follow_plans(&self.plans, true, Time::start_of(from - 6));
    }

    fn proof(&self, at: Time) -> Crossing {
        Crossing {
            target: target(),
            level: Level::Host,
            limit: ClassLimit { classes: ClassSet::ALL, limit: LIMIT },
            plan: 1,
            built_in: false,
            stopped_by: None,
            span_end: at.plus_ms(-self.proof_age_ms),
            traffic: vec![(Class::Ntp, packets(1001))],
            matched: ClassSet::NONE,
            classes: Class::Ntp.into(),
            arrived_at: at,
            detected_at: at,
            fingerprint: None,
        }
    }

    /// The target is proved to have sent 1,001 packets in the second before `at`.
    pub(super) fn sight(&mut self, at: Time) {
        let mut plan = Plan::clone(self.plans.newest());
        let mut row = plan.customers.rows()[0].clone();
        row.limits.extras.get_or_insert_default().outbound = Some(LIMIT);
        plan.customers = vec![row].into();
        self.plans = Plans::new(plan.into());
        let proof = Crossing { level: Level::Outbound, ..self.proof(at) };
        let sighting = Sighting { proof, top_sources: Vec::new(), repeated: Volume::ZERO };
        self.apply(&Command::Sight(vec![sighting]), at);
        self.save(at.epoch());
    }

    fn decide(&mut self, epoch: Epoch, decision: impl FnOnce(Crossing) -> Decision) {
        let at = Time::start_of(epoch).plus_ms(400);
        let list = vec![decision(self.proof(at))];
        self.apply(&Command::Decide(Decisions { judged: self.ledger.version(), list, settles: false }), at);
    }

    /// The replicas read two quiet seconds before it.
    pub(super) fn block(&mut self, id: &str, epoch: Epoch, classes: ClassSet) {
        self.play(epoch - 2..epoch, |_| Traffic::default());
        let permit = floodwall_rules::policy::permit(self.plans.newest(), target()).unwrap();
        let filter = permit.filter(id.into(), classes.into(), Abilities::ALL);
        let (customer, floods) = (permit.row.customer.clone(), Floods::default());
        self.decide(epoch, |evidence| Decision::Start {
            filter,
            customer,
            evidence,
            hold_seconds: 60,
            floods,
        });
    }

    /// A flood gets past the standing rule.
    pub(super) fn widen(&mut self, epoch: Epoch) {
        let id = self.ledger.rule(target()).unwrap().id().clone();
        self.decide(epoch, |proof| {
            let floods = Floods { proof: Some(proof.into()), ..Floods::default() };
            Decision::Widen { target: target(), id, matching: ClassSet::ALL.into(), floods }
        });
    }

    pub(super) fn alert(&mut self, target: IpNet, epoch: Epoch) {
        self.decide(epoch, |evidence| Decision::Alert {
            customer: "Acme".into(),
            evidence: Crossing { target, ..evidence },
            why: Unblocked::BuiltInLimit,
        });
    }

    /// The target has a row of its own with these limits, and crosses one that is built in.
    pub(super) fn alert_in_own_row(&mut self, limits: Limits, epoch: Epoch) {
        let mut plan = Plan::clone(self.plans.newest());
        plan.customers = vec![Row { prefix: target(), limits, ..plan.customers.rows()[0].clone() }].into();
        self.plans = Plans::new(plan.into());
        self.decide(epoch, |evidence| Decision::Alert {
            customer: "Acme".into(),
            evidence: Crossing { built_in: true, ..evidence },
            why: Unblocked::BuiltInLimit,
        });
    }

    /// Ends the rule, and hears of its last drops.
    pub(super) fn end(&mut self, epoch: Epoch) {
        self.end_unheard(epoch);
        self.play(epoch..epoch + 3, |_| Traffic::default());
        self.save(epoch + 10);
    }

    pub(super) fn end_unheard(&mut self, epoch: Epoch) {
        let named = self.ledger.rules().map(|rule| (target(), rule.id().clone(), rule.version));
        self.apply(&Command::Quiet(named.collect()), Time::start_of(epoch));
    }

    pub(super) fn play(&mut self, seconds: Range<Epoch>, traffic: impl Fn(Epoch) -> Traffic) {
        let mut last_dropped: Vec<(ClassSet, u64)> = Vec::new();
        for epoch in seconds {
            let Traffic { seen, dropped, total, is_posted } = traffic(epoch - START);
            self.account.handle_time(epoch + 2, self.plans.newest());
            let own = seen.into_iter().map(|(class, count)| (class, packets(count))).collect();
            let export = Export { own, more: Some(Volume::ZERO), lacking: Some(0.0), ..Export::default() };
            let readings = vec![Reading { target: target(), export, ..Reading::default() }];
            self.account.handle_readings(0, Readings { epoch, readings, ..Readings::default() });
            let earlier = std::mem::replace(&mut last_dropped, dropped.clone());
            let before = |classes| earlier.iter().find(|it| it.0 == classes).map_or(0, |it| it.1);
            let counters = dropped.iter().map(|&(classes, count)| Counter {
                scope: Scope { classes, ..Scope::WHOLE },
                added: packets(count),
                rate: packets(count),
                backlog: Volume::ZERO,
                risen: packets(count.saturating_sub(before(classes))),
                early: packets(if is_posted { count } else { 0 }),
            });
            let total =
                Total { rule: rule_mark("r1"), since: START, volume: packets(total), peak: Volume::ZERO };
            let filter =
                Dropped { target: target(), is_provisional: false, total, counters: counters.collect() };
            let (filters, mut versions) =
                (Vec::from_iter((!dropped.is_empty()).then_some(filter)), [self.ledger.version(); 2]);
            if self.installs_in == Some(epoch) {
                versions[0] = 0;
            }
            let drops = Drops {
                epoch,
                is_whole: true,
                versions,
                has_every_filter: true,
                filters,
                ..Drops::default()
            };
            for (edge, counting) in ["edge-0", "edge-1"].into_iter().zip(self.counting) {
                let mut drops = Drops { counting, ..drops.clone() };
                drops.filters.retain(|_| counting != Counting::OnlyExported);
                self.account.handle_drops(&edge.into(), &drops);
            }
            self.save(epoch + 2);
        }
    }

    /// A flood of 5,000 packets a second for twenty seconds. Two edges drop it, and do not export what they drop.
    pub(super) fn hear(&mut self, seconds: Range<Epoch>) {
        self.play(seconds, |age| Traffic {
            seen: Vec::new(),
            dropped: Vec::from_iter((age < 20).then_some((ClassSet::ALL, 2500))),
            total: 2500 * (age as u64 + 1),
            is_posted: false,
        });
    }

    pub(super) fn save(&mut self, now: Epoch) {
        let (now, mut records) = (Time::start_of(now), Vec::new());
        while !self.recorder.follow(&self.ledger, now) {}
        for (target, epochs) in self.account.take_changes(Reader::Records, usize::MAX) {
            self.recorder.handle_changes(target, &epochs);
        }
        let sources = Sources { account: &self.account, plans: &self.plans, now };
        if self.is_current {
            self.recorder.handle_current(now);
            self.recorder.refresh(&self.ledger);
            while !self.recorder.poll_records(sources, &mut records) {}
        } else {
            while !self.recorder.rescue(sources) {}
        }
        let outlived = store::merge(&self.database, records).unwrap();
        if !outlived.is_empty() {
            self.apply(&Command::Renew(outlived), now);
        }
    }

    pub(super) fn get(&self, step: i64) -> Record {
        store::get(&self.database, "r1", &Steps { epochs: START - 2..START + 81, step }, None)
            .unwrap()
            .unwrap()
    }

    /// Newest first.
    pub(super) fn search(&self, search: Search) -> Vec<Record> {
        store::search(&self.database, &Search { limit: 10, ..search }).unwrap()
    }

    pub(super) fn ids(&self, search: Search) -> Vec<String> {
        self.search(search).iter().map(|record| record.head.id.to_string()).collect()
    }

    /// Adds a rule that came and went.
    pub(super) fn add(&mut self, id: &str, seconds: Range<Epoch>) {
        self.block(id, seconds.start, ClassSet::ALL);
        self.end(seconds.end);
    }
}

pub(super) fn throughout() -> Controller {
    let mut controller = Controller::under_attack();
    controller.hear(START..START + 80);
    controller.end(START + 80);
    controller
}
