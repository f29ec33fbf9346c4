//! Operators' own rules and withdrawals.

use floodwall_model::{Action, Class, ClassSet, Escalation, Mitigation, Protocol, Row, Threshold};
use floodwall_rules::policy::Forbidden;
use floodwall_rules::*;

use crate::rig::*;

#[test]
fn an_operator_takes_over_a_rule_which_keeps_its_id_and_no_longer_expires() {
    let mut rig = Rig::flooded();
    let automatic = rig.rule(VICTIM);
    let overtaken = Command::Quiet(vec![(automatic.target(), automatic.id().clone(), automatic.version)]);
    let own = rig.apply(block(VICTIM)).unwrap().unwrap();
    assert_eq!((own.id(), own.filter.whole()), (automatic.id(), ClassSet::ALL));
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
        plan.policy.never_block = vec![net("10.0.1.0/25")].into();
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
fn an_alert_whose_address_leaves_the_plan_ends_as_no_longer_measured() {
    let mut rig = Rig::new();
    rig.replan(|plan| plan.policy.alert_only = true);
    rig.flood(VICTIM, floodwall_model::Class::Udp);
    let alert = rig.ledger.alert(net(VICTIM)).unwrap().clone();
    rig.replan(|plan| plan.customers = vec![row("acme", "10.0.0.0/8")].into());
    assert!(rig.ledger.alert(net(VICTIM)).is_some());
    rig.replan(|plan| plan.customers = vec![row("acme", "192.0.2.0/24")].into());
    let last = rig.ledger.events_after(0).last().unwrap().rule;
    assert_eq!(
        (last.id(), &last.ending.as_ref().unwrap().by),
        (alert.id(), &floodwall_rules::EndedBy::Unmeasured)
    );
}

#[test]
fn a_second_operators_rule_may_add_to_the_first_and_narrows_it_only_as_a_replacement() {
    let mut rig = Rig::new();
    let first =
        rig.apply(Command::Block(Block { by: "alice".into(), ..order("udp", None) })).unwrap().unwrap();
    let refusal = Refusal::WouldUnblock { target: net(VICTIM), id: first.id().clone(), by: "alice".into() };
    let brief = Block { lasts_seconds: Some(60), ..order("udp", None) };
    for weaker in [order("udp src-port 53", None), order("udp", Some(8000)), brief] {
        assert_eq!(rig.apply(Command::Block(weaker)), Err(refusal.clone()));
        assert_eq!(rig.rule(VICTIM), first);
    }
    rig.apply(Command::Block(order("icmp", None))).unwrap();
    rig.apply(Command::Block(order("tcp flags rst", Some(8000)))).unwrap();
    assert_eq!(rig.matches(VICTIM), ["udp", "icmp", "tcp flags rst over 8000"]);
    rig.apply(Command::Replace(order("icmp", None))).unwrap();
    assert_eq!((rig.rule(VICTIM).id(), rig.matches(VICTIM)), (first.id(), vec!["icmp".to_owned()]));
}

/// One match for the victim, which drops or has a rate limit.
fn order(text: &str, bps: Option<u64>) -> Block {
    let action = Some(bps.map_or(Action::Drop, |bps| Action::RateLimit { bps }));
    let measures = vec![Measure::Match { selector: text.parse().unwrap(), action }];
    Block { measures, ..Block::new(net(VICTIM), ClassSet::NONE, None, "bob") }
}

fn for_seconds(seconds: u32, block: Block) -> Command {
    Command::Block(Block { lasts_seconds: Some(seconds), ..block })
}

#[test]
fn an_operators_rate_limit_shields_no_flood_of_another_protocol_or_of_its_own() {
    for protocol in [Protocol::Tcp, Protocol::Udp] {
        let mut rig = Rig::new();
        rig.apply(Command::Block(order(protocol.name(), Some(10_000_000_000)))).unwrap();
        assert_eq!(rig.rule(VICTIM).filter.answered(), ClassSet::NONE);
        rig.flood(VICTIM, Class::Ntp);
        assert_eq!(rig.matches(VICTIM), [format!("{protocol} over 10000000000"), "udp src-port 123".into()]);
    }
}

#[test]
fn a_withdrawal_or_a_replacement_is_refused_if_another_operator_has_acted_since_it_was_looked_at() {
    let mut rig = Rig::flooded();
    let seen = rig.rule(VICTIM);
    let withdrawal = |rule: &Rule| {
        let (id, revision, (by, comment)) = (rule.id().clone(), Some(rule.revision), Default::default());
        Command::Withdraw(Withdrawal { id, suppress_seconds: 0, revision, by, comment })
    };
    let newer = rig.apply(Command::Block(order("tcp", None))).unwrap().unwrap();
    let replacement = Command::Replace(Block { revision: Some(seen.revision), ..order("gre", None) });
    for stale in [withdrawal(&seen), replacement] {
        assert_eq!(rig.apply(stale), Err(Refusal::Revised { id: seen.id().clone(), by: "bob".into() }));
    }
    rig.flood(VICTIM, Class::Icmp);
    rig.apply(withdrawal(&newer)).unwrap();
}

#[test]
fn each_order_ends_at_its_own_time_even_under_a_new_leader() {
    let mut rig = Rig::new();
    rig.apply(for_seconds(20, order("udp length 90", None))).unwrap();
    rig.apply(for_seconds(10, order("udp", None))).unwrap();
    rig.pass(9, &Second::quiet());
    rig.restart();
    assert_eq!(rig.matches(VICTIM), ["udp length 90", "udp"]);
    rig.pass(2, &Second::quiet());
    assert_eq!(rig.matches(VICTIM), ["udp length 90"]);
    assert_eq!(rig.lasts(&Second::quiet()), Some(9));
    assert_eq!(rig.ledger.history().next().unwrap().ending.as_ref().unwrap().by, EndedBy::Expired);
}

#[test]
fn a_flood_outlasts_an_order_that_stopped_it_too_and_its_rule_then_ends_on_quiet() {
    let mut rig = Rig::flooded();
    let automatic = rig.rule(VICTIM);
    rig.apply(for_seconds(100, Block::new(net(VICTIM), ClassSet::ALL, None, "bob"))).unwrap();
    rig.pass(101, &Second::quiet().dropped([Some(2 * LIMIT), Some(0)]));
    let after = rig.rule(VICTIM);
    assert_eq!((after.id(), &after.origin), (automatic.id(), &Origin::Automatic));
    assert_eq!(rig.matches(VICTIM), ["udp"]);
    assert!((60..=65).contains(&rig.lasts(&Second::quiet()).unwrap()));
}

#[test]
fn a_step_needs_the_rows_consent_or_an_admin_and_lasts_no_longer_than_that() {
    let step =
        |step, is_forced| Block { measures: vec![Measure::Step { step, is_forced }], ..order("udp", None) };
    let mut rig = Rig::flooded();
    let refusal = Refusal::NoConsent(Mitigation::Blackhole);
    assert_eq!(rig.apply(Command::Block(step(Mitigation::Blackhole, false))), Err(refusal));
    let forced = rig.apply(for_seconds(5, step(Mitigation::Blackhole, true))).unwrap().unwrap();
    assert_eq!(policy::Guard::new(&rig.plan).correct(&forced.filter), Ok(None));
    rig.pass(4, &Second::quiet());
    assert_eq!(rig.rule(VICTIM).filter.step(), Mitigation::Blackhole);
    rig.pass(2, &Second::quiet());
    assert_eq!(
        (rig.rule(VICTIM).filter.step(), rig.matches(VICTIM)),
        (Mitigation::Filter, vec!["udp".into()])
    );

    let mut rig = Rig::new();
    let escalation = Escalation { divert: Threshold::Above(limit(100 * LIMIT)), ..Escalation::NONE };
    rig.replan(|plan| plan.customers = vec![Row { escalation, ..row("acme", "10.0.0.0/16") }].into());
    rig.apply(Command::Block(step(Mitigation::Divert, false))).unwrap();
    rig.pass(100, &Second::quiet());
    assert_eq!((rig.rule(VICTIM).filter.step(), rig.matches(VICTIM)), (Mitigation::Divert, Vec::new()));
    rig.replan(|plan| plan.customers = rows().into());
    assert_eq!(rig.targets(), [""; 0]);
}

#[test]
fn a_match_with_its_own_action_is_no_blackhole_in_a_row_that_blackholes_every_flood() {
    let mut rig = Rig::new();
    let escalation = Escalation::BLACKHOLE;
    rig.replan(|plan| plan.customers = vec![Row { escalation, ..row("acme", "10.0.0.0/16") }].into());
    rig.apply(Command::Block(order("udp src-port 53", None))).unwrap();
    assert_eq!(rig.rule(VICTIM).filter.step(), Mitigation::Filter);
    rig.flood(VICTIM, Class::Icmp);
    rig.pass(2, &Second::quiet());
    assert_eq!(rig.rule(VICTIM).filter.step(), Mitigation::Blackhole);
}

#[test]
fn a_block_is_refused_if_the_rule_that_its_operator_looked_at_has_been_withdrawn() {
    for is_automatic in [true, false] {
        let mut rig = Rig::flooded();
        if !is_automatic {
            rig.apply(Command::Block(order("icmp", None))).unwrap();
        }
        let stale = Block { revision: Some(rig.rule(VICTIM).revision), ..order("gre", None) };
        rig.apply(withdraw(&rig.rule(VICTIM), 0)).unwrap();
        assert_eq!(rig.apply(Command::Replace(stale.clone())), Err(Refusal::Outdated(net(VICTIM))));
        rig.pass(1, &Second::quiet());
        rig.flood(VICTIM, Class::Udp);
        assert_eq!(rig.apply(Command::Block(stale.clone())), Err(Refusal::Outdated(net(VICTIM))));
        rig.apply(Command::Block(Block { revision: Some(rig.rule(VICTIM).revision), ..stale })).unwrap();
    }
}

#[test]
fn a_suppression_outlasts_an_operators_match_and_its_end() {
    let mut rig = Rig::flooded();
    let until = rig.now.plus_ms(3_600_000);
    rig.apply(withdraw(&rig.rule(VICTIM), 3600)).unwrap();
    rig.apply(for_seconds(10, order("udp src-port 19", Some(8000)))).unwrap();
    rig.pass(1, &Second::quiet());
    rig.flood(VICTIM, Class::Udp);
    assert_eq!(rig.matches(VICTIM), ["udp src-port 19 over 8000"]);
    assert_eq!(rig.unblocked(VICTIM), Some(Origin::Alert(Unblocked::Suppressed { until })));
    rig.pass(10, &Second::quiet());
    rig.flood(VICTIM, Class::Udp);
    assert_eq!(rig.targets(), [""; 0]);
}

#[test]
fn a_request_is_refused_whole_if_a_stricter_order_would_void_one_of_its_matches() {
    let mut rig = Rig::new();
    rig.apply(Command::Block(order("udp src-port 19", None))).unwrap();
    let both = |bps| {
        let measures = ["udp src-port 19", "udp src-port 17"].map(|text| order(text, bps).measures).concat();
        Command::Block(Block { measures, ..order("udp", None) })
    };
    let refusal = Refusal::Outweighed { selector: "udp src-port 19".into(), by: "bob".into() };
    assert_eq!(rig.apply(both(Some(8000))), Err(refusal));
    assert_eq!(rig.apply(both(None)).unwrap().unwrap().orders.len(), 2);
}

#[test]
fn an_order_that_follows_the_row_does_not_take_the_place_of_a_drop() {
    let mut rig = Rig::new();
    rig.apply(Command::Block(order("udp src-port 37810", None))).unwrap();
    rig.apply(Command::Block(Block::new(net(VICTIM), Class::Udp.into(), None, "ana"))).unwrap();
    let action = Action::RateLimit { bps: 8000 };
    rig.replan(|plan| plan.customers = vec![Row { action, ..row("acme", "10.0.0.0/16") }].into());
    assert_eq!(rig.matches(VICTIM), ["udp src-port 37810", "udp over 8000"]);
}

#[test]
fn a_drop_adds_to_an_order_that_follows_the_row_if_a_diversion_can_take_that_ones_place() {
    let by_size = Escalation { divert: Threshold::Above(limit(100 * LIMIT)), ..Escalation::NONE };
    for (escalation, is_diverted, is_taken) in
        [(Escalation::NONE, true, true), (by_size, false, true), (Escalation::NONE, false, false)]
    {
        let mut rig = Rig::new();
        rig.replan(|plan| plan.customers = vec![Row { escalation, ..row("acme", "10.0.0.0/16") }].into());
        rig.apply(Command::Block(Block::new(net(VICTIM), Class::Udp.into(), None, "ana"))).unwrap();
        if is_diverted {
            let measures = vec![Measure::Step { step: Mitigation::Divert, is_forced: true }];
            rig.apply(Command::Block(Block { measures, ..order("udp", None) })).unwrap();
        }
        assert_eq!(rig.apply(Command::Block(order("udp src-port 123", None))).is_ok(), is_taken);
        assert_eq!(rig.rule(VICTIM).filter.ordered().iter().any(|it| it.action.is_some()), is_taken);
        assert!(rig.apply(Command::Block(order("udp src-port 123 length 468", None))).is_err());
    }
}

#[test]
fn an_order_keeps_its_communities_beside_a_wider_one_and_changes_them_when_it_is_given_again() {
    let mut rig = Rig::new();
    let mut give = |text, communities: &str| {
        let communities =
            floodwall_model::Communities::new(communities.split_whitespace().map(|it| it.parse().unwrap()));
        let rule =
            rig.apply(Command::Block(Block { communities: communities.unwrap(), ..order(text, None) }));
        let tags = rule.unwrap().unwrap().filter.manual.as_ref().unwrap().tags.clone();
        Vec::from_iter(tags.iter().map(|it| format!("{}: {}", it.selector.unwrap(), it.communities)))
    };
    assert_eq!(give("udp src-port 53", "1:1"), ["udp src-port 53: 1:1"]);
    assert_eq!(give("udp", ""), ["udp src-port 53: 1:1"]);
    assert_eq!(give("udp src-port 53", "1:2"), ["udp src-port 53: 1:2"]);
    assert_eq!(give("udp", "1:2 1:3"), ["udp: 1:2 1:3"]);
    assert!(matches!(rig.apply(Command::Block(order("udp", None))), Err(Refusal::WouldUnblock { .. })));
}

/// Comparing all pairs would take hours.
#[test]
fn a_list_of_any_length_that_is_in_the_log_has_the_outcome_that_it_had_when_it_was_ordered() {
    let measure = |text: &str| Measure::Match { selector: text.parse().unwrap(), action: Some(Action::Drop) };
    let sources =
        (0..400_000).map(|n| measure(&format!("udp src {}", std::net::Ipv4Addr::from((11 << 24) + n))));
    let sources = Vec::from_iter(sources);
    let order = |rig: &mut Rig, listed: &[Measure], last: &[&str]| {
        let measures = listed.iter().copied().chain(last.iter().map(|it| measure(it))).collect();
        let block = Block { measures, ..Block::new(net(VICTIM), ClassSet::ALL, None, "operator") };
        rig.apply(Command::Block(block)).map(|rule| texts(&rule.unwrap().filter))
    };
    let mut rig = Rig::new();
    assert_eq!(order(&mut rig, &sources, &[]), Err(Refusal::TooManyMatches));
    assert_eq!(order(&mut rig, &sources[..33], &[]), Err(Refusal::TooManyMatches));
    assert_eq!(order(&mut rig, &sources, &["udp src 11.0.0.0/8"]).unwrap(), ["udp src 11.0.0.0/8"]);
    assert!(matches!(order(&mut rig, &sources, &[]), Err(Refusal::WouldUnblock { .. })));
    assert_eq!(order(&mut rig, &sources, &["gre"]).unwrap(), ["udp src 11.0.0.0/8", "gre"]);
}
