//! Each packet counts once, and each limit is judged by its own class of traffic.

use floodwall_model::Mitigation::{Blackhole, Filter};
use floodwall_model::{
    Action, BuiltIn, Class, ClassLimit, ClassSet, Crossing, Escalation, Limit, Protocol, Row, Threshold,
};
use floodwall_rules::{Block, Command};
use floodwall_wire::edge::Counting;

use crate::quiet::{assert_goes_on_time, assert_held};
use crate::rig::*;

fn set_row(rig: &mut Rig, edit: impl FnOnce(&mut Row)) {
    let mut row = row("acme", "10.0.0.0/16");
    edit(&mut row);
    rig.replan(|plan| plan.customers = vec![row].into());
}

fn flooded(class: Class, edit: impl FnOnce(&mut Row)) -> Rig {
    let mut rig = Rig::new();
    set_row(&mut rig, edit);
    rig.flood(VICTIM, class);
    rig
}

fn second(class: Class, seen: u64, dropped: [u64; 2]) -> Second {
    Second::seen(&[(class, seen)]).dropped(dropped.map(Some))
}

fn rate_limit(count: u64) -> Action {
    Action::RateLimit { bps: 8 * packets(count).bytes }
}

fn blackhole_above(pps: u64) -> Escalation {
    Escalation { blackhole: Threshold::Above(limit(pps)), ..Escalation::NONE }
}

const SYN_LIMIT: u64 = LIMIT / 4;

fn syn_limit() -> ClassLimit {
    ClassLimit { classes: Class::Syn.into(), limit: limit(SYN_LIMIT) }
}

#[test]
fn what_one_edge_only_exports_adds_to_what_another_only_counts() {
    for first in [Counting::Exported, Counting::Partial] {
        let split = Second { counting: [first, Counting::Routers], ..second(Class::Udp, 900, [0, 900]) };
        let held = assert_held(&mut Rig::flooded(), &split);
        assert!(held.to_string().contains("edge-0"), "{held}");
    }
    let exported = Second { counting: [Counting::Exported; 2], ..second(Class::Udp, 900, [450, 450]) };
    assert_goes_on_time(&mut Rig::flooded(), &exported);
}

#[test]
fn what_passes_an_edge_that_reports_without_the_filter_adds_to_what_another_drops() {
    let mut rig = Rig::new();
    let stuck_at = Some(rig.ledger.version());
    rig.flood(VICTIM, Class::Udp);
    assert_held(&mut rig, &Second { stuck_at, ..second(Class::Udp, 900, [0, 900]) });
}

#[test]
fn a_flood_that_is_split_between_two_kinds_of_edge_does_not_step_down() {
    let mut rig = flooded(Class::Udp, |row| row.escalation = blackhole_above(10 * LIMIT));
    rig.pass(7, &second(Class::Udp, 12 * LIMIT, [0, 0]));
    let counting = [Counting::Exported, Counting::Routers];
    rig.pass(100, &Second { counting, ..second(Class::Udp, 6 * LIMIT, [0, 6 * LIMIT]) });
    assert_eq!(rig.rule(VICTIM).filter.step(), Blackhole);
}

#[test]
fn innocent_traffic_that_a_blackhole_drops_counts_once() {
    let mut rig = flooded(Class::Udp, |row| row.escalation = Escalation::BLACKHOLE);
    assert_held(&mut rig, &second(Class::Tcp, 600, [1200, 0]));
    assert_goes_on_time(&mut rig, &second(Class::Tcp, 600, [600, 0]));
}

#[test]
fn no_more_passes_a_rate_limit_than_its_rate_at_each_device() {
    let limited = || flooded(Class::Udp, |row| row.action = rate_limit(60));
    assert_goes_on_time(&mut limited(), &second(Class::Udp, 600, [540, 0]));
    // Ten routers behind one edge may each have passed as much.
    assert_held(
        &mut limited(),
        &Second { counting: [Counting::Routers; 2], ..second(Class::Udp, 600, [540, 0]) },
    );
}

/// One edge passes 500 of 800 and drops the rest. Neither edge counts what it passes, so the other may have passed 300.
#[test]
#[should_panic(expected = "usual traffic holds the rule")]
fn known_issue_usual_traffic_under_a_rate_limit_lets_its_rule_end() {
    let mut rig = flooded(Class::Udp, |row| row.action = rate_limit(500));
    assert!(rig.lasts(&second(Class::Udp, 800, [300, 0])).is_some(), "usual traffic holds the rule");
}

#[test]
fn a_rate_limited_flood_is_as_large_as_what_passes_and_what_is_dropped() {
    for (seen, dropped, step) in [(8, 12, Blackhole), (20, 12, Blackhole), (12, 4, Filter), (14, 6, Filter)] {
        let mut rig = flooded(Class::Udp, |row| {
            (row.action, row.escalation) = (rate_limit(8 * LIMIT), blackhole_above(15 * LIMIT))
        });
        rig.pass(8, &second(Class::Udp, seen * LIMIT, [dropped * LIMIT, 0]));
        assert_eq!(rig.rule(VICTIM).filter.step(), step, "{seen} seen and {dropped} dropped");
    }
}

#[test]
fn drops_that_may_belong_to_earlier_seconds_prove_no_size() {
    let mut rig = flooded(Class::Udp, |row| row.escalation = blackhole_above(10 * LIMIT));
    rig.pass(20, &Second { backlog: 3 * LIMIT, ..second(Class::Udp, 0, [11 * LIMIT, 0]) });
    assert_eq!(rig.rule(VICTIM).filter.step(), Filter);
}

/// A SYN flood's rule, widened by a UDP flood.
fn against_syn_and_udp() -> Rig {
    let mut rig = Rig::new();
    set_row(&mut rig, |row| row.limits.by_class = vec![syn_limit()]);
    rig.hear(Crossing { limit: syn_limit(), ..rig.crossing(VICTIM, Class::Syn) });
    rig.lead();
    rig.flood(VICTIM, Class::Udp);
    rig
}

#[test]
fn drops_that_the_export_shows_to_be_udp_are_not_judged_by_the_syn_limit() {
    assert_goes_on_time(&mut against_syn_and_udp(), &second(Class::Udp, 300, [300, 0]));
    assert_held(&mut against_syn_and_udp(), &second(Class::Udp, 300, [300 + SYN_LIMIT, 0]));
}

fn against_tcp() -> Rig {
    flooded(Class::Tcp, |row| row.limits.by_class = vec![syn_limit()])
}

/// Plays drops that may be SYNs, until the rule matches nothing else.
#[track_caller]
fn assert_is_sifted_on_time(rig: &mut Rig, hidden: &Second) {
    let before = rig.rule(VICTIM).filter.classes;
    rig.pass(60, hidden);
    assert_eq!(rig.rule(VICTIM).filter.classes, before);
    rig.pass(4, hidden);
    assert_eq!(rig.rule(VICTIM).filter.classes, Class::Syn.into());
}

/// The usual TCP and a SYN flood of its size give the same counter, if that is for the whole target.
#[test]
fn a_hidden_syn_flood_never_loses_its_filter_even_if_it_mimics_the_usual_traffic() {
    for mut rig in [against_tcp(), against_syn_and_udp()] {
        rig.send_readings(rig.now.epoch() - 4, &Second::seen(&[(Class::Tcp, 3 * SYN_LIMIT)]));
        let hidden = second(Class::Syn, 0, [3 * SYN_LIMIT, 0]);
        assert_is_sifted_on_time(&mut rig, &hidden);
        rig.pass(1300, &hidden);
        assert_eq!(assert_held(&mut rig, &hidden), floodwall_rules::Held::Flood);
        assert_eq!(rig.rule(VICTIM).lifting.times, 0);
    }
}

#[test]
fn a_rule_is_not_sifted_while_anything_else_is_in_doubt() {
    let hidden = second(Class::Tcp, 0, [3 * SYN_LIMIT, 0]);
    let silent = hidden.clone().dropped([Some(3 * SYN_LIMIT), None]);
    for doubted in [silent, hidden.clone().missing(2 * LIMIT), Second { uncounted: true, ..hidden }] {
        let mut rig = against_tcp();
        rig.pass(200, &doubted);
        assert!(rig.rule(VICTIM).filter.classes.contains(Class::Tcp));
    }
}

#[test]
fn ordinary_tcp_that_has_grown_under_a_filter_holds_its_rule_only_until_something_shows_what_it_is() {
    let hidden = second(Class::Tcp, 0, [3 * SYN_LIMIT, 0]);
    assert_goes_on_time(&mut against_tcp(), &second(Class::Tcp, 3 * SYN_LIMIT, [3 * SYN_LIMIT, 0]));
    assert_goes_on_time(&mut against_tcp(), &Second { counted_as: Some(Class::Tcp), ..hidden.clone() });
    assert_eq!(
        assert_held(&mut against_tcp(), &Second { counted_as: Some(Class::Syn), ..hidden.clone() }),
        floodwall_rules::Held::Flood
    );

    let mut rig = against_tcp();
    assert_is_sifted_on_time(&mut rig, &hidden);
    assert_goes_on_time(&mut rig, &second(Class::Tcp, 3 * SYN_LIMIT, [0, 0]));
}

#[test]
fn missing_records_of_a_udp_flood_are_not_judged_by_the_syn_limit() {
    let mut rig = flooded(Class::Udp, |row| row.limits.by_class = vec![syn_limit()]);
    assert_goes_on_time(&mut rig, &Second::quiet().missing(2 * SYN_LIMIT));
}

#[test]
fn a_limit_that_is_turned_off_or_raised_holds_neither_a_rule_nor_a_cover() {
    for host in [Limit::NONE, limit(5 * LIMIT)] {
        for targets in [&[VICTIM][..], &[VICTIM, "10.0.0.6/32"]] {
            let mut rig = Rig::new();
            rig.replan(|plan| plan.policy.budget = 1);
            targets.iter().for_each(|target| rig.flood(target, Class::Udp));
            let busy = second(Class::Udp, 2 * LIMIT, [2 * LIMIT, 0]);
            rig.pass(10, &busy);
            set_row(&mut rig, |row| row.limits.host = host);
            assert!(matches!(rig.lasts(&busy), Some(..=64)), "{host:?} for {targets:?}");
        }
    }
}

#[test]
fn a_pause_holds_a_step_up_and_no_step_down() {
    let mut rig = flooded(Class::Udp, |row| row.escalation = blackhole_above(10 * LIMIT));
    rig.pass(7, &second(Class::Udp, 12 * LIMIT, [0, 0]));
    rig.apply(Command::Pause(true)).unwrap();
    for size in [2, 12] {
        rig.pass(37, &second(Class::Udp, size * LIMIT, [0, 0]));
        assert_eq!(rig.rule(VICTIM).filter.step(), Filter);
    }
}

#[test]
fn what_a_flood_added_to_an_operators_rule_goes_after_sixty_quiet_seconds() {
    let icmp = Protocol::Icmp.classes();
    let own = Block::new(net(VICTIM), icmp, None, "ann");
    for is_flood_first in [false, true] {
        let mut rig = if is_flood_first { Rig::flooded() } else { Rig::new() };
        rig.apply(Command::Block(own.clone())).unwrap();
        rig.pass(100 * u32::from(!is_flood_first), &Second::quiet());
        rig.flood(VICTIM, Class::Udp);
        rig.pass(100, &second(Class::Udp, 0, [2 * LIMIT, 0]));
        rig.restart();
        let only_icmp = second(Class::Icmp, 5 * LIMIT, [5 * LIMIT, 0]);
        rig.pass(60, &only_icmp);
        assert_eq!(rig.rule(VICTIM).filter.touched(), icmp | ClassSet::from(Class::Udp).as_matched());
        rig.pass(5, &only_icmp);
        assert_eq!(rig.rule(VICTIM).filter.touched(), icmp);
        assert_eq!(rig.lasts(&Second::quiet()), None);
    }
}

#[test]
fn a_flood_that_a_cover_has_come_to_block_is_no_longer_an_alert() {
    let mut rig = Rig::new();
    rig.replan(|plan| plan.policy.budget = 1);
    rig.apply(Command::Pause(true)).unwrap();
    rig.flood("10.0.0.5/32", Class::Udp);
    rig.flood("10.0.0.6/32", Class::Icmp);
    rig.pass(11, &Second::quiet());
    rig.apply(Command::Pause(false)).unwrap();
    ["10.0.0.4/32", VICTIM].iter().for_each(|target| rig.flood(target, Class::Udp));
    rig.pass(1, &Second::quiet());
    assert_eq!(rig.targets(), ["10.0.0.4/30"]);
    assert_eq!(rig.ledger.alerts().map(|alert| alert.target()).collect::<Vec<_>>(), [net("10.0.0.6/32")]);
}

#[test]
fn a_flood_stays_in_an_operators_rule_whatever_the_hosts_usual_traffic_of_the_rules_own_protocol() {
    let mut rig = Rig::flooded();
    let classes = Protocol::Tcp.classes();
    rig.apply(Command::Block(Block::new(net(VICTIM), classes, None, "operator"))).unwrap();
    rig.pass(100, &Second::quiet().dropped([Some(LIMIT * 3 / 2), Some(0)]));
    assert!(rig.rule(VICTIM).filter.classes.contains(Class::Udp));
}

#[test]
fn a_rule_ends_though_each_second_is_shown_quiet_only_after_the_longest_wait() {
    let mut rig = Rig::flooded();
    for _ in 0..300 {
        rig.pass(1, &Second::quiet().missing(2 * LIMIT));
        rig.send_readings(rig.now.epoch() - 155, &Second::quiet());
    }
    assert_eq!(rig.targets(), [""; 0]);
}

#[test]
fn an_alert_shows_the_limit_that_is_in_force() {
    for built_in in [BuiltIn::NONE, BuiltIn::ALL] {
        let mut rig = flooded(Class::Udp, |row| row.alert_only = true);
        set_row(&mut rig, |row| (row.limits.host, row.limits.built_in) = (limit(3 * LIMIT), built_in));
        assert_eq!(rig.alert_views()[0].limit, Some(limit(3 * LIMIT)));
    }
}

#[test]
fn a_rule_that_a_raised_limit_ends_does_not_say_that_its_flood_was_over() {
    let mut rig = Rig::flooded();
    set_row(&mut rig, |row| row.limits.host = limit(3 * LIMIT));
    assert!(rig.lasts(&second(Class::Udp, 2 * LIMIT, [0, 0])).is_some());
    let ending = rig.ledger.history().next().unwrap().ending.clone().unwrap();
    assert_eq!(ending.by.to_string(), "its traffic stayed under the limit");
}

#[test]
fn a_fingerprint_of_acks_hides_no_syn_flood_and_so_is_lifted_after_two_minutes() {
    use floodwall_model::{Fingerprint, Protocol, Selector, TcpFlags};
    let mut rig = Rig::new();
    set_row(&mut rig, |row| row.limits.by_class = vec![syn_limit()]);
    let acks =
        Selector { tcp_flags: Some(TcpFlags { set: 0x10, clear: 0x02 }), ..Selector::whole(Protocol::Tcp) };
    let fingerprint = Fingerprint {
        generation: 1,
        selectors: vec![acks],
        only_adds: false,
        collateral: None,
        is_separable: false,
    };
    rig.hear(Crossing { fingerprint: Some(fingerprint.into()), ..rig.crossing(VICTIM, Class::Tcp) });
    rig.lead();
    assert!(matches!(rig.turns(VICTIM, &second(Class::Tcp, 0, [3 * SYN_LIMIT, 0])), Some(120..=124)));
    assert_goes_on_time(&mut rig, &second(Class::Tcp, 3 * SYN_LIMIT, [0, 0]));
}
