//! Operators' own rules and withdrawals.

use floodwall_model::{Action, Class, ClassSet, Protocol};
use floodwall_rules::policy::Forbidden;
use floodwall_rules::*;

use crate::rig::*;

#[test]
fn an_operator_takes_over_a_rule_which_keeps_its_id_and_no_longer_expires() {
    let mut rig = Rig::flooded();
    let automatic = rig.rule(VICTIM);
    let overtaken = Command::Quiet(vec![(automatic.target(), automatic.id().clone(), automatic.version)]);
    let own = rig.apply(block(VICTIM)).unwrap().unwrap();
    assert_eq!((own.id(), own.filter.classes), (automatic.id(), ClassSet::ALL));
    rig.apply(overtaken).unwrap();
    assert_eq!(rig.lasts(&Second::quiet()), None);
    assert_eq!(rig.views()[0].held, Some(Held::Operator));
}

#[test]
fn a_withdrawal_suppresses_its_target_for_the_stated_time_and_no_other() {
    let mut rig = Rig::flooded();
    let until = rig.now.plus_ms(30_000);
    rig.apply(withdraw(&rig.rule(VICTIM), 30)).unwrap();
    rig.pass(29, &Second::quiet());
    rig.flood(VICTIM, Class::Udp);
    rig.flood("10.0.0.8/32", Class::Udp);
    assert_eq!(rig.targets(), ["10.0.0.8/32"]);
    assert_eq!(rig.unblocked(VICTIM), Some(Origin::Alert(Unblocked::Suppressed { until })));
    rig.pass(1, &Second::quiet());
    rig.flood(VICTIM, Class::Udp);
    assert_eq!(rig.rule(VICTIM).hold_seconds, Some(60));
}

#[test]
fn lifting_a_suppression_lets_the_flood_be_blocked_again() {
    let mut rig = Rig::flooded();
    rig.apply(withdraw(&rig.rule(VICTIM), 3600)).unwrap();
    rig.apply(Command::Unsuppress(net(VICTIM))).unwrap();
    rig.pass(1, &Second::quiet());
    rig.flood(VICTIM, Class::Udp);
    assert_eq!(rig.targets(), [VICTIM]);
    assert_eq!(rig.apply(Command::Unsuppress(net(VICTIM))), Err(Refusal::NotSuppressed(net(VICTIM))));
}

#[test]
fn operators_are_held_to_the_policy_and_the_budget() {
    let mut rig = Rig::new();
    rig.replan(|plan| {
        plan.policy.never_block = vec![net("10.0.1.0/25")];
        (plan.policy.widest_v6, plan.policy.budget) = (48, 1);
    });
    for (target, why) in [
        ("0.0.0.0/0", Forbidden::OutsideCustomers),
        ("10.0.0.0/15", Forbidden::OutsideCustomers),
        ("2001:db8::/47", Forbidden::TooWide),
        ("10.0.1.5/32", Forbidden::Spared),
        ("10.0.1.0/24", Forbidden::Spared),
    ] {
        assert_eq!(rig.apply(block(target)), Err(Refusal::Forbidden(net(target), why)));
    }
    let only = rig.apply(block("2001:db8::/48")).unwrap().unwrap();
    assert_eq!(rig.apply(block(VICTIM)), Err(Refusal::Budget(1)));
    rig.apply(withdraw(&only, 0)).unwrap();
    assert_eq!(rig.apply(withdraw(&only, 0)), Err(Refusal::NoSuchRule(only.id().clone())));
}

#[test]
fn alert_only_ends_automatic_rules_and_leaves_operators() {
    let mut rig = Rig::flooded();
    rig.apply(block("10.0.3.0/24")).unwrap();
    rig.replan(|plan| plan.policy.alert_only = true);
    assert_eq!(rig.targets(), ["10.0.3.0/24"]);
}

#[test]
fn a_second_operators_rule_may_add_to_the_first_and_narrows_it_only_as_a_replacement() {
    let by_bob = |classes: ClassSet, action| Block {
        target: net(VICTIM),
        classes,
        action,
        by: "bob".into(),
        comment: String::new(),
    };
    let (udp, icmp) = (Protocol::Udp.classes(), Protocol::Icmp.classes());
    let mut rig = Rig::new();
    let first =
        rig.apply(Command::Block(Block { by: "alice".into(), ..by_bob(udp, None) })).unwrap().unwrap();
    let refusal = Refusal::WouldUnblock { target: net(VICTIM), id: first.id().clone(), by: "alice".into() };
    for weaker in [by_bob(icmp, None), by_bob(ClassSet::ALL, Some(Action::RateLimit { bps: 1 }))] {
        assert_eq!(rig.apply(Command::Block(weaker)), Err(refusal.clone()));
        assert_eq!(rig.rule(VICTIM), first);
    }
    rig.apply(Command::Block(by_bob(udp | icmp, None))).unwrap();
    assert_eq!(rig.rule(VICTIM).filter.classes, udp | icmp);
    rig.apply(Command::Replace(by_bob(icmp, None))).unwrap();
    assert_eq!((rig.rule(VICTIM).id(), rig.rule(VICTIM).filter.classes), (first.id(), icmp));
}
