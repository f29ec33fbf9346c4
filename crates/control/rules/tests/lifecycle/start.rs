//! From a crossing to a rule, or to an alert.

use floodwall_model::{Class, ClassSet, Crossing, Protocol};
use floodwall_rules::policy::Forbidden;
use floodwall_rules::*;

use crate::rig::*;

#[test]
fn three_replicas_that_name_different_classes_start_one_rule_and_do_not_widen_it() {
    let mut rig = Rig::new();
    let traffic =
        vec![(Class::Ntp, packets(2 * LIMIT)), (Class::Udp, packets(400)), (Class::Tcp, packets(400))];
    let crossings = [Class::Ntp, Class::Udp, Class::Tcp]
        .map(|class| Crossing { traffic: traffic.clone(), ..rig.crossing(VICTIM, class) });
    crossings[..2].iter().for_each(|crossing| rig.hear(crossing.clone()));
    rig.lead();
    rig.hear(crossings[2].clone());
    rig.lead();
    assert_eq!(rig.targets(), [VICTIM]);
    assert_eq!(rig.rule(VICTIM).filter.classes, Class::Ntp.into());
}

#[test]
fn a_new_vector_widens_the_rule_in_place() {
    let mut rig = Rig::flooded();
    let before = rig.rule(VICTIM);
    rig.pass(2, &Second::quiet());
    rig.flood(VICTIM, Class::Syn);
    let after = rig.rule(VICTIM);
    assert_eq!((after.id(), after.detected_at), (before.id(), before.detected_at));
    assert_eq!(after.filter.classes, Protocol::Udp.classes() | Class::Syn.into());
    assert_eq!(rig.views()[0].state, State::Pending);
}

#[test]
fn evidence_over_ten_seconds_old_starts_nothing() {
    for (age, starts) in [(9, true), (11, false)] {
        let mut rig = Rig::new();
        let crossing = rig.crossing(VICTIM, Class::Udp);
        rig.pass(age, &Second::quiet());
        rig.hear(crossing);
        rig.lead();
        assert_eq!(rig.targets().len(), usize::from(starts), "{age} s old");
    }
}

#[test]
fn a_crossing_that_waited_out_a_long_election_starts_nothing() {
    let mut rig = Rig::new();
    rig.hear(rig.crossing(VICTIM, Class::Udp));
    rig.now = rig.now.plus_ms(10_001);
    rig.lead();
    assert!(rig.targets().is_empty());
}

#[test]
fn evidence_from_before_a_withdrawal_starts_nothing_and_later_evidence_does() {
    let mut rig = Rig::new();
    let replayed = rig.crossing(VICTIM, Class::Udp);
    rig.flood(VICTIM, Class::Udp);
    let first = rig.rule(VICTIM);
    rig.pass(1, &Second::quiet());
    rig.apply(withdraw(&first, 0)).unwrap();
    rig.pass(1, &Second::quiet());
    rig.hear(replayed);
    rig.lead();
    assert!(rig.targets().is_empty());
    rig.flood(VICTIM, Class::Udp);
    assert_ne!(rig.rule(VICTIM).id(), first.id());
}

#[test]
fn a_step_back_in_time_after_a_withdrawal_does_not_stop_new_blocks() {
    let mut rig = Rig::flooded();
    rig.lasts(&Second::quiet()).unwrap();
    rig.now = rig.now.plus_ms(-3_600_000);
    rig.flood(VICTIM, Class::Udp);
    assert_eq!(rig.targets(), [VICTIM]);
}

#[test]
fn a_provisional_filter_is_sent_once_and_is_the_one_committed() {
    let mut rig = Rig::new();
    rig.hear(rig.crossing(VICTIM, Class::Udp));
    let ahead = rig.provisional();
    assert_eq!(rig.provisional(), []);
    rig.apply(block("10.0.9.9/32")).unwrap();
    rig.lead();
    assert_eq!(
        ahead,
        [floodwall_model::Filter { seniority: Default::default(), ..rig.rule(VICTIM).filter.clone() }]
    );
}

#[test]
fn a_rule_is_pending_then_installed_then_withdrawing_then_gone() {
    let mut rig = Rig::flooded();
    let state = |rig: &Rig| rig.views().first().map(|view| view.state);
    rig.pass(1, &Second::quiet().dropped([Some(30), None]));
    assert_eq!((state(&rig), rig.views()[0].edges), (Some(State::Pending), (1, 2)));
    let edges: Vec<_> =
        rig.edge_views(&rig.rule(VICTIM)).iter().map(|edge| (edge.state, edge.dropped)).collect();
    assert_eq!(edges, [(EdgeState::Installed, Some(packets(30))), (EdgeState::Pending, Some(packets(0)))]);

    rig.pass(1, &Second::quiet());
    let last_edge_at = rig.now;
    assert_eq!(rig.views()[0].installed_at, None, "a restore could still change it");
    rig.commit_news();
    assert_eq!(state(&rig), Some(State::Installed));
    rig.pass(1, &Second::quiet());
    rig.restart();
    assert_eq!((state(&rig), rig.views()[0].installed_at), (Some(State::Installed), Some(last_edge_at)));

    rig.pass(1, &Second::quiet());
    rig.apply(withdraw(&rig.rule(VICTIM), 0)).unwrap();
    assert_eq!(state(&rig), Some(State::Withdrawing));
    rig.pass(4, &Second::quiet().dropped([Some(0), None]));
    assert_eq!(state(&rig), None, "an unreachable edge does not keep it listed");
}

#[test]
fn a_rule_spares_other_customers_and_never_block_ranges_and_follows_the_plan() {
    let mut rig = Rig::new();
    rig.replan(|plan| {
        plan.policy.never_block = vec![net("10.0.0.53/32"), net("10.0.1.200/32"), net("10.9.0.0/24")].into()
    });
    rig.flood("10.0.0.0/16", Class::Udp);
    let before = rig.rule("10.0.0.0/16");
    assert_eq!(before.filter.except, [net("10.0.0.53/32"), net("10.0.1.128/25")]);

    rig.replan(|plan| plan.customers = vec![row("acme", "10.0.0.0/16"), row("cray", "10.0.8.0/24")].into());
    let after = rig.rule("10.0.0.0/16");
    assert_eq!(after.id(), before.id());
    assert_eq!(after.filter.except, [net("10.0.0.53/32"), net("10.0.1.200/32"), net("10.0.8.0/24")]);

    rig.replan(|plan| plan.customers = vec![row("cray", "10.0.8.0/24")].into());
    let ended = rig.ledger.history().next().unwrap().ending.clone().unwrap();
    assert_eq!(ended.by, EndedBy::Plan(Unblocked::Forbidden(Forbidden::OutsideCustomers)));
    assert!(rig.targets().is_empty());
}

#[test]
fn a_rule_spares_a_customers_own_row_that_has_not_accepted_what_the_rule_does() {
    let mut rig = Rig::new();
    let escalation = floodwall_model::Escalation::BLACKHOLE;
    let accepting = |prefix| floodwall_model::Row { escalation, ..row("acme", prefix) };
    let action = floodwall_model::Action::RateLimit { bps: 1_000_000 };
    let limited = floodwall_model::Row { action, ..accepting("10.0.3.0/24") };
    let rows = vec![accepting("10.0.0.0/16"), accepting("10.0.1.0/24"), row("acme", "10.0.2.0/24"), limited];
    rig.replan(|plan| plan.customers = rows.into());
    rig.flood("10.0.0.0/16", Class::Udp);
    assert_eq!(rig.rule("10.0.0.0/16").filter.except, [net("10.0.2.0/24"), net("10.0.3.0/24")]);
}

#[test]
fn a_flood_that_may_not_be_blocked_raises_an_alert_and_no_filter() {
    type Setup = fn(&mut Rig);
    let cases: [(Setup, &str, Unblocked); 5] = [
        (|rig| rig.replan(|plan| plan.policy.alert_only = true), VICTIM, Unblocked::AlertOnly),
        (|rig| drop(rig.apply(Command::Pause(true))), VICTIM, Unblocked::Paused),
        (
            |rig| rig.replan(|plan| plan.policy.never_block = vec![net("10.0.0.0/24")].into()),
            VICTIM,
            Unblocked::Forbidden(Forbidden::Spared),
        ),
        (
            |rig| rig.replan(|plan| plan.policy.widest_v4 = 20),
            "10.0.0.0/16",
            Unblocked::Forbidden(Forbidden::TooWide),
        ),
        (|_| {}, "192.0.2.1/32", Unblocked::Forbidden(Forbidden::OutsideCustomers)),
    ];
    for (setup, target, why) in cases {
        let mut rig = Rig::new();
        setup(&mut rig);
        rig.hear(rig.crossing(target, Class::Udp));
        assert_eq!(rig.provisional(), [], "{why}");
        rig.lead();
        assert_eq!(rig.unblocked(target), Some(Origin::Alert(why)));
        assert_eq!(rig.views(), [], "{why}");
    }
}

#[test]
fn an_alert_lasts_as_long_as_its_flood_and_a_minute_more() {
    let mut rig = Rig::new();
    rig.replan(|plan| plan.policy.alert_only = true);
    for _ in 0..100 {
        rig.pass(1, &Second::quiet());
        rig.flood(VICTIM, Class::Udp);
    }
    rig.pass(60, &Second::quiet());
    assert_eq!((rig.ledger.alerts().len(), rig.ledger.events_after(0).count()), (1, 1));
    rig.pass(4, &Second::quiet());
    assert_eq!(rig.ledger.alerts().len(), 0);
}

#[test]
fn a_flood_that_outlasts_a_pause_is_blocked_and_its_alert_ends() {
    let mut rig = Rig::new();
    rig.apply(Command::Pause(true)).unwrap();
    rig.flood(VICTIM, Class::Udp);
    rig.pass(11, &Second::quiet());
    rig.apply(Command::Pause(false)).unwrap();
    rig.pass(1, &Second::quiet());
    assert!(rig.targets().is_empty(), "the alert's old evidence starts nothing");
    rig.flood(VICTIM, Class::Udp);
    assert_eq!((rig.rule(VICTIM).filter.classes, rig.unblocked(VICTIM)), (Protocol::Udp.classes(), None));
}

#[test]
fn a_flood_that_goes_on_is_blocked_within_a_second_of_even_the_shortest_pause_ending() {
    let mut rig = Rig::new();
    rig.apply(Command::Pause(true)).unwrap();
    (0..2).for_each(|_| rig.flood(VICTIM, Class::Udp));
    assert!(rig.targets().is_empty());
    rig.apply(Command::Pause(false)).unwrap();
    rig.pass(1, &Second::seen(&[(Class::Udp, 2000)]));
    rig.flood(VICTIM, Class::Udp);
    assert_eq!((rig.rule(VICTIM).filter.classes, rig.unblocked(VICTIM)), (Protocol::Udp.classes(), None));
}

#[test]
fn events_are_numbered_and_kept_until_delivered_and_history_keeps_the_evidence() {
    let mut rig = Rig::flooded();
    rig.pass(5, &Second::seen(&[(Class::Ntp, 2000)]));
    rig.flood(VICTIM, Class::Icmp);
    rig.lasts(&Second::quiet()).unwrap();
    let events =
        |rig: &Rig| rig.ledger.events_after(0).map(|event| (event.sequence, event.kind)).collect::<Vec<_>>();
    assert_eq!(events(&rig), [(1, EventKind::Start), (2, EventKind::Change), (3, EventKind::End)]);
    rig.apply(Command::Delivered(floodwall_rules::Progress { others: 2, ..Default::default() })).unwrap();
    assert_eq!(events(&rig), [(3, EventKind::End)]);

    let ended = rig.ledger.history().next().unwrap();
    assert_eq!(ended.measured(), packets(2000));
    let timeline: Vec<_> = ended.timeline.iter().map(|step| step.change.clone()).collect();
    let widened = Change::Widened { added: ClassSet::from(Class::Icmp) };
    assert_eq!(
        timeline,
        [Change::Detected, Change::Acknowledged, Change::Installed, widened, Change::Ended(EndedBy::Quiet)]
    );
}

#[test]
fn a_description_makes_no_event_gives_way_only_to_a_larger_flood_and_stays_in_history() {
    let mut rig = Rig::flooded();
    let (target, id, version) =
        (rig.rule(VICTIM).target(), rig.rule(VICTIM).id().clone(), rig.ledger.version());
    for (id, count) in [(&id, 2000), (&id, 5000), (&id, 5500), (&id, 300), (&"another".into(), 9000)] {
        let description = floodwall_rules::Description { total: packets(count), ..Default::default() };
        rig.apply(Command::Describe(vec![(target, id.clone(), description)])).unwrap();
    }
    assert_eq!(rig.ledger.version(), version);
    rig.lasts(&Second::quiet()).unwrap();
    let described = |rule: &floodwall_rules::Rule| rule.description.as_ref().map(|it| it.total.packets);
    let told = Vec::from_iter(rig.ledger.events_after(0).map(|event| described(&event.rule)));
    assert_eq!(told, [None, Some(5000)]);
    assert_eq!(described(rig.ledger.history().next().unwrap()), Some(5000));
}

#[test]
fn a_limit_from_one_plan_never_blocks_under_the_policy_of_the_next() {
    let mut rig = Rig::new();
    rig.replan(|plan| plan.policy.alert_only = true);
    let under_old_limits = rig.crossing(VICTIM, Class::Udp);
    rig.hear(under_old_limits.clone());
    rig.replan(|plan| plan.policy.alert_only = false);
    rig.hear(under_old_limits);
    assert_eq!(rig.provisional(), []);
    rig.lead();
    assert_eq!((rig.targets(), rig.unblocked(VICTIM)), (vec![], Some(Origin::Alert(Unblocked::AlertOnly))));
    rig.flood(VICTIM, Class::Udp);
    assert_eq!(rig.targets(), [VICTIM]);
}

#[test]
fn proof_from_a_replica_that_has_missed_a_plan_counts_unless_that_plan_would_judge_it_otherwise() {
    type Change = fn(&mut floodwall_model::Plan);
    let trust: Change = |plan| plan.policy.trusted.push(net("192.0.2.1/32"));
    let raise: Change = |plan| {
        let mut rows = rows();
        rows.iter_mut().for_each(|row| row.limits.host = limit(10 * LIMIT));
        plan.customers = rows.into();
    };
    let unrelated: Change = |plan| plan.policy.budget += 1;
    for (change, begins_in, rules) in [(trust, -2, 0), (raise, -2, 0), (unrelated, -2, 1), (trust, 2, 1)] {
        let mut rig = Rig::new();
        let (crossing, from) = (rig.crossing(VICTIM, Class::Udp), rig.now.epoch() + begins_in);
        rig.replan(|plan| {
            change(plan);
            plan.from = from;
        });
        rig.hear(crossing);
        assert_eq!(rig.provisional().len(), rules);
        rig.lead();
        assert_eq!(rig.targets().len(), rules);
    }
}

#[test]
fn a_limit_that_nobody_chose_raises_an_alert_and_neither_starts_nor_widens_a_rule() {
    let mut rig = Rig::new();
    for (class, classes) in [(Class::Udp, None), (Class::Tcp, Some(Protocol::Udp.classes()))] {
        rig.hear(Crossing { built_in: true, ..rig.crossing(VICTIM, class) });
        assert_eq!(rig.provisional(), []);
        rig.lead();
        assert_eq!(rig.unblocked(VICTIM), Some(Origin::Alert(Unblocked::BuiltInLimit)));
        assert_eq!(rig.ledger.rule(net(VICTIM)).map(|rule| rule.filter.classes), classes);
        rig.flood(VICTIM, Class::Udp);
    }
}

#[test]
fn a_rule_that_follows_an_alert_is_dated_from_the_proof_that_started_it() {
    let mut rig = Rig::new();
    rig.apply(Command::Pause(true)).unwrap();
    let first_proved = rig.now;
    rig.flood(VICTIM, Class::Udp);
    rig.pass(40, &Second::quiet());
    rig.apply(Command::Pause(false)).unwrap();
    rig.hear(Crossing { detected_at: first_proved, ..rig.crossing(VICTIM, Class::Udp) });
    rig.lead();
    assert_eq!(rig.rule(VICTIM).detected_at, rig.now);
}
