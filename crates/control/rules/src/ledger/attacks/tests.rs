use floodwall_model::{Action, Class, ClassLimit, ClassSet, Level, Limit, Limits, Plan, Policy, Row};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::{Block, Command, Decision, Unblocked, Withdrawal};

const HOST: &str = "198.18.0.7/32";
const SUBNET: &str = "198.18.0.0/24";

fn plan(version: u64, from: Epoch, customer: &str) -> Arc<Plan> {
    let (prefix, limits, action) = (SUBNET.parse().unwrap(), Limits::NONE, Action::Drop);
    let (customer, escalation) = (customer.into(), Default::default());
    let customers =
        vec![Row { customer, prefix, limits, action, alert_only: false, by_protocol: false, escalation }]
            .into();
    Arc::new(Plan {
        version,
        from,
        customers,
        shards: 1,
        members: Default::default(),
        policy: Policy::default(),
    })
}

/// The replicated state, fed as the controllers' log feeds it.
struct Log {
    ledger: Ledger,
    plans: Plans,
    now: Time,
}

impl Log {
    fn new() -> Self {
        Self { ledger: Ledger::default(), plans: Plans::new(plan(1, 0, "acme")), now: Time(100_500) }
    }

    fn after(&mut self, seconds: i64) -> &mut Self {
        self.now = self.now.plus_ms(1000 * seconds);
        self
    }

    fn apply(&mut self, command: &Command) {
        _ = self.ledger.apply(command, self.now, self.plans.newest());
        self.ledger.follow_plans(&self.plans, false, self.now);
    }

    fn give_to(&mut self, customer: &str) {
        self.plans.push(plan(self.plans.newest().version + 1, self.now.epoch() + 6, customer));
        self.plans.forget_before(self.now.epoch() - 300);
        self.ledger.apply_plan(self.plans.newest(), self.now);
        self.ledger.follow_plans(&self.plans, true, self.now);
    }

    fn block(&mut self, target: &str, classes: ClassSet, action: Action) {
        let target = target.parse().unwrap();
        self.apply(&Command::Replace(Block::new(target, classes, Some(action), "operator")));
    }

    fn withdraw(&mut self, target: &str) {
        let Some(id) = self.ledger.rule(target.parse().unwrap()).map(|it| it.id().clone()) else { return };
        let (by, comment) = ("operator".into(), String::new());
        self.apply(&Command::Withdraw(Withdrawal { id, suppress_seconds: 0, revision: None, by, comment }));
    }

    fn flood(&self, class: Class, late_seconds: i64) -> Crossing {
        Crossing {
            target: HOST.parse().unwrap(),
            level: Level::Host,
            limit: ClassLimit { classes: ClassSet::ALL, limit: Limit { pps: 1, bps: 1 } },
            plan: 1,
            built_in: true,
            stopped_by: None,
            span_end: self.now.plus_ms(-1000 * late_seconds),
            traffic: Vec::new(),
            matched: ClassSet::NONE,
            classes: class.into(),
            arrived_at: self.now,
            detected_at: self.now,
            fingerprint: None,
        }
    }

    fn alert(&mut self, class: Class, late_seconds: i64) {
        let flood = self.flood(class, late_seconds);
        self.apply(&Command::HandOver);
        self.ledger.carry_out(
            &Decision::alert(&flood, Unblocked::BuiltInLimit, self.plans.newest()),
            self.now,
            self.plans.newest(),
        );
        self.apply(&Command::HandOver);
    }

    fn attacks(&self) -> Vec<&Attack> {
        let mut all = Vec::from_iter(self.ledger.attacks().changed_after(0).map(|(_, attack)| &**attack));
        all.sort_by_key(|attack| attack.counts_from);
        all
    }

    fn owners(&self) -> Vec<(&str, std::ops::Range<Epoch>)> {
        self.attacks().into_iter().map(|attack| (&*attack.customer, attack.seconds())).collect()
    }
}

#[test]
fn a_change_of_hands_ends_one_attack_and_begins_another_at_the_plans_first_second() {
    let mut log = Log::new();
    log.block(HOST, ClassSet::ALL, Action::Drop);
    log.after(4).give_to("typo");
    log.give_to("bolt");
    assert_eq!(log.owners(), [("acme", Epoch::MIN..110)]);
    assert!(!log.ledger.attacks().is_handover_due(Time(109_999)));
    log.after(900).apply(&Command::HandOver);
    assert_eq!(log.owners(), [("acme", Epoch::MIN..110), ("bolt", 110..Epoch::MAX)]);
    assert_eq!(*log.attacks()[1].id, format!("{}.110", log.attacks()[0].id));
}

#[test]
fn an_alert_goes_to_the_next_owner_of_its_target_and_hooks_are_told_so_without_the_earlier_flood() {
    let mut log = Log::new();
    log.alert(Class::Udp, 0);
    let (target, id) = log.ledger.alerts().map(|it| (it.target(), it.id().clone())).next().unwrap();
    let description = crate::Description { at: log.now, ..Default::default() };
    log.apply(&Command::Describe(vec![(target, id, description)]));
    let told = log.ledger.last_event();
    assert!(log.ledger.alert(target).unwrap().own_description().is_some());
    log.after(4).give_to("bolt");
    let mut alert = Rule::clone(log.ledger.alert(target).unwrap());
    assert_eq!(alert.customer, "bolt");
    assert_eq!(Vec::from_iter(log.ledger.events_after(told).map(|it| it.rule.customer.clone())), ["bolt"]);
    (0..100).for_each(|_| alert.note(log.now, crate::Change::Replanned));
    assert_eq!(alert.own_description(), None);
}

#[test]
fn a_customer_who_gets_anothers_name_does_not_get_its_incident() {
    let mut log = Log::new();
    log.alert(Class::Udp, 0);
    let incident = log.attacks()[0].incident.clone().unwrap();
    log.ledger.give_name("acme", 106);
    log.after(5).apply(&Command::HandOver);
    assert!(log.ledger.is_incident_open(&incident));
    log.after(1).apply(&Command::HandOver);
    assert!(!log.ledger.is_incident_open(&incident));
    assert!(log.ledger.gravity_of(&incident).is_some(), "its alert still pages");
}

#[test]
fn hooks_do_not_give_a_flood_that_is_proved_as_its_target_changes_hands_to_the_next_owner() {
    let mut log = Log::new();
    log.give_to("bolt");
    log.after(1).alert(Class::Udp, 0);
    let told = log.ledger.events_after(0).next().unwrap().rule;
    assert!(
        told.customer == "acme" || told.inherited_at().is_some(),
        "hooks give bolt the flood that acme got"
    );
}

#[test]
fn a_rule_that_ends_before_its_target_changes_hands_leaves_the_next_owner_no_attack() {
    let mut log = Log::new();
    log.give_to("bolt");
    log.after(1).block(HOST, ClassSet::ALL, Action::Drop);
    log.after(1).withdraw(HOST);
    log.after(60).apply(&Command::HandOver);
    assert_eq!(log.owners(), [("acme", Epoch::MIN..103)]);
}

#[test]
fn a_flood_that_is_exported_after_a_change_of_hands_is_the_earlier_owners() {
    let mut log = Log::new();
    log.give_to("bolt");
    log.after(20).alert(Class::Udp, 25);
    assert_eq!(log.owners(), [("acme", Epoch::MIN..106), ("bolt", 106..Epoch::MAX)]);
}

#[test]
fn an_alert_is_answered_while_a_wider_rule_drops_all_of_its_flood() {
    let mut log = Log::new();
    log.alert(Class::Udp, 0);
    log.after(1).block(SUBNET, Class::Udp.into(), Action::RateLimit { bps: 1 << 40 });
    assert_eq!(log.ledger.unanswered(), 1);
    log.after(1).block(SUBNET, Class::Udp.into(), Action::Drop);
    assert_eq!(log.ledger.unanswered(), 0);
    assert!(log.ledger.outgrows_answer(&log.flood(Class::Syn, 0)));
    log.after(1).alert(Class::Syn, 0);
    assert_eq!(log.ledger.unanswered(), 1);
    log.after(1).block(SUBNET, ClassSet::ALL, Action::Drop);
    assert_eq!(log.ledger.unanswered_alerts().count(), 0);
    log.after(1).withdraw(SUBNET);
    assert_eq!(log.ledger.unanswered_alerts().count(), 1);
    let told = log.ledger.events_after(0).filter(|event| event.rule.is_alert());
    let told = Vec::from_iter(told.map(|event| event.rule.dropped_by().is_some()));
    assert_eq!(told, [false, true, false, true, false]);
}

#[test]
fn an_alert_is_answered_while_its_specimens_show_that_a_wider_rules_finer_match_stops_it() {
    for why in [Unblocked::AlertOnly, Unblocked::Paused] {
        let (mut log, port) = (Log::new(), "udp dst-port 7777".parse().unwrap());
        let measures = vec![crate::Measure::Match { selector: port, action: Some(Action::Drop) }];
        let block = Block::new(SUBNET.parse().unwrap(), ClassSet::NONE, None, "operator");
        log.apply(&Command::Block(Block { measures, ..block }));
        let other = "udp dst-port 19".parse().unwrap();
        for (stopped_by, unanswered) in
            [(vec![], 1), (vec![port], 0), (vec![port, other], 1), (vec![port], 0)]
        {
            let stopped_by =
                (!stopped_by.is_empty()).then(|| Box::new((SUBNET.parse().unwrap(), stopped_by)));
            let flood = Crossing { built_in: false, stopped_by, ..log.after(1).flood(Class::Udp, 0) };
            assert!(log.ledger.alerts().len() == 0 || log.ledger.outgrows_answer(&flood));
            log.ledger.carry_out(
                &Decision::alert(&flood, why, log.plans.newest()),
                log.now,
                log.plans.newest(),
            );
            assert_eq!(log.ledger.unanswered(), unanswered);
        }
        log.after(1).withdraw(SUBNET);
        assert_eq!(log.ledger.unanswered(), 1);
    }
}

#[test]
fn a_blackhole_answers_another_protocols_alert_only_if_no_edge_goes_on_filtering() {
    for only_filtering in [false, true] {
        let mut log = Log::new();
        let kinds = floodwall_model::EdgeKinds { real: true, simulated: false, only_filtering };
        log.apply(&Command::Abilities(floodwall_model::Abilities { kinds, ..Default::default() }));
        log.block(SUBNET, Class::Udp.into(), Action::Drop);
        let rule = log.ledger.rules.get_mut(&SUBNET.parse().unwrap()).unwrap();
        Arc::make_mut(rule).filter.mitigation = floodwall_model::Mitigation::Blackhole;
        log.after(1).alert(Class::Tcp, 0);
        assert_eq!(log.ledger.unanswered(), usize::from(only_filtering));
    }
}

#[test]
fn a_rate_limit_stays_on_record_however_often_its_rule_changes() {
    let mut log = Log::new();
    for turn in 0..100 {
        let action = if turn == 40 { Action::RateLimit { bps: 1000 } } else { Action::Drop };
        log.after(1).block(HOST, [Class::Udp, Class::Syn][turn % 2].into(), action);
    }
    let answers = &log.attacks()[0].answers;
    assert_eq!((answers.len(), answers.iter().filter(|it| it.is_rate_limit()).count()), (32, 1));
}

#[test]
fn in_any_history_a_second_has_one_attack_of_each_kind_and_that_is_its_owners() {
    for seed in 0..300 {
        let (mut rng, mut log) = (StdRng::seed_from_u64(seed), Log::new());
        let mut all_plans = log.plans.clone();
        for _ in 0..40 {
            log.after([0, 1, 3, 7, 310][rng.random_range(0..5)]);
            match rng.random_range(0..5) {
                0 => log.give_to(["acme", "bolt", "carol"][rng.random_range(0..3)]),
                1 => log.block(HOST, ClassSet::ALL, Action::Drop),
                2 => log.alert(Class::Udp, rng.random_range(0..30)),
                3 => log.withdraw(HOST),
                _ => log.apply(&Command::HandOver),
            }
            all_plans.push(log.plans.newest().clone());
        }
        let mut taken = BTreeSet::new();
        for attack in log.attacks() {
            // No account reaches further back than the plans do.
            let first = attack.counts_from.max(attack.began_at.epoch() - 300);
            for epoch in first..attack.seconds().end.min(log.now.epoch()) {
                assert_eq!(attack.customer, all_plans.at(epoch).customers.rows()[0].customer, "seed {seed}");
                assert!(taken.insert((epoch, attack.is_alert)), "seed {seed}: second {epoch} counts twice");
            }
        }
    }
}

impl Log {
    fn end_alert(&mut self) {
        let named = self.ledger.alerts().map(|it| (it.target(), it.id().clone(), it.version));
        self.apply(&Command::Quiet(named.collect()));
    }

    /// Raises an alert, and returns its incident.
    fn incident(&mut self) -> RuleId {
        self.alert(Class::Udp, 0);
        self.ledger.alerts().next().unwrap().incident.clone().unwrap()
    }
}

#[test]
fn an_attack_joins_an_incident_for_five_minutes_after_its_last_whatever_operators_block_meanwhile() {
    let mut log = Log::new();
    let first = log.incident();
    log.block(SUBNET, Class::Gre.into(), Action::Drop);
    log.after(3600).end_alert();
    log.ledger = postcard::from_bytes(&postcard::to_stdvec(&log.ledger).unwrap()).unwrap();
    assert_eq!(log.after(299).incident(), first);
    log.after(70).end_alert();
    assert!(!log.ledger.attacks().is_due(log.now.plus_ms(299_999)));
    assert!(log.ledger.attacks().is_due(log.now.plus_ms(300_000)));
    let second = log.after(300).incident();
    assert_eq!([&first, &second].map(|id| log.ledger.is_incident_open(id)), [false, true]);
    assert_eq!([&first, &second].map(|id| log.ledger.incident(id).unwrap().attacks), [2, 1]);
    assert!(log.ledger.rules().all(|rule| rule.incident.is_none()));
}

#[test]
fn no_incident_has_two_customers_attacks_when_a_target_changes_hands() {
    for late_seconds in [None, Some(20)] {
        let mut log = Log::new();
        if late_seconds.is_none() {
            log.incident();
        }
        log.give_to("bolt");
        log.after(10).alert(Class::Udp, late_seconds.unwrap_or(0));
        let attacks = log.attacks();
        assert_eq!(attacks.len(), 2);
        for attack in &attacks {
            let incident = log.ledger.incident(attack.incident.as_ref().unwrap()).unwrap();
            assert_eq!((&incident.customer, incident.attacks), (&attack.customer, 1));
        }
        assert_eq!(log.ledger.alerts().next().unwrap().incident, attacks[1].incident);
    }
}

#[test]
fn hooks_hear_of_the_incident_that_a_change_of_hands_brings() {
    let mut log = Log::new();
    log.alert(Class::Udp, 0);
    log.after(4).give_to("bolt");
    log.after(10).apply(&Command::HandOver);
    let told = log.ledger.events_after(0).last().unwrap().rule.incident.clone().unwrap();
    assert_eq!(log.ledger.incident(&told).unwrap().customer, "bolt");
}
