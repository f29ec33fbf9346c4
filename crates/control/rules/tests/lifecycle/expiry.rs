//! An order that runs out in mid-flood leaves no gap, and no more of itself than the flood needs.

use floodwall_model::{Action, Class, ClassLimit, ClassSet};
use floodwall_rules::{Block, Command, Measure, Origin};
use itertools::{Itertools, iproduct};

use crate::fingerprints::{fingerprinted, proof};
use crate::quiet::assert_goes_on_time;
use crate::rig::*;

fn order(rig: &mut Rig, texts: &[&str], lasts_seconds: Option<u32>) {
    let block = Block::new(net(VICTIM), ClassSet::NONE, None, "bob");
    let measures =
        texts.iter().map(|it| Measure::Match { selector: it.parse().unwrap(), action: None }).collect();
    rig.apply(Command::Block(Block { measures, lasts_seconds, ..block })).unwrap();
}

fn ordered_for_twenty_seconds(texts: &[&str]) -> Rig {
    let mut rig = Rig::new();
    order(&mut rig, texts, Some(20));
    rig
}

/// The routers export this, and one counter has all of it.
fn seen_and_dropped(seen: &[(Class, u64)]) -> Second {
    Second::seen(seen).dropped([Some(seen.iter().map(|(_, count)| count).sum()), Some(0)])
}

#[test]
fn an_order_ends_on_time_beside_a_match_that_stops_the_flood() {
    let hidden = Second::quiet().dropped([Some(5 * LIMIT), Some(0)]);
    let seconds = [hidden, seen_and_dropped(&[(Class::Udp, 5 * LIMIT)])];
    let orders = [&["udp dst-port 4500"][..], &["tcp dst-port 22"], &["tcp", "udp", "icmp"]];
    for (second, texts, is_automatic, is_proved) in iproduct!(&seconds, orders, [true, false], [true, false])
    {
        let mut rig = if is_automatic { fingerprinted() } else { Rig::new() };
        if !is_automatic {
            order(&mut rig, &["udp length 90"], None);
        }
        order(&mut rig, texts, Some(20));
        rig.pass(18, second);
        if is_proved && rig.rule(VICTIM).matched().classes.contains(Class::Udp) {
            rig.flood(VICTIM, Class::Udp);
        }
        rig.pass(3, second);
        assert_eq!(rig.matches(VICTIM), ["udp length 90"], "after {texts:?}");
    }
}

#[test]
fn a_second_flood_of_another_protocol_keeps_its_part_of_an_order() {
    let counted =
        Second { counted_as: Some(Class::Icmp), ..Second::quiet().dropped([Some(2 * LIMIT), Some(0)]) };
    let exported = seen_and_dropped(&[(Class::Udp, 50 * LIMIT), (Class::Icmp, 2 * LIMIT)]);
    for second in [counted, exported] {
        let mut rig = fingerprinted();
        order(&mut rig, &["tcp", "udp", "icmp"], Some(20));
        rig.pass(21, &second);
        assert_eq!(rig.matches(VICTIM), ["icmp", "udp length 90"]);
    }
}

#[test]
fn the_export_says_which_protocol_of_a_shared_counter_is_flooded() {
    let mut rig = ordered_for_twenty_seconds(&["tcp", "icmp"]);
    let seen = Second::seen(&[(Class::Icmp, 97 * LIMIT), (Class::Tcp, LIMIT / 2)]);
    rig.pass(21, &seen.dropped([Some(100 * LIMIT), Some(0)]));
    assert_eq!(rig.matches(VICTIM), ["icmp"]);
}

#[test]
fn a_hidden_flood_that_only_ending_orders_can_have_dropped_keeps_them() {
    let texts = ["tcp dst-port 22", "udp dst-port 9999"];
    let mut rig = ordered_for_twenty_seconds(&texts);
    rig.pass(21, &Second::quiet().dropped([Some(2 * LIMIT), Some(0)]));
    assert_eq!(rig.matches(VICTIM), texts);
}

/// A flood behind such an edge sends nothing that its absence does not. Keeping the order would block with no sign of a flood.
#[test]
fn an_order_ends_on_time_at_an_edge_that_neither_exports_nor_counts_and_a_flood_that_then_shows_is_blocked() {
    let mut rig = ordered_for_twenty_seconds(&["udp src-port 123"]);
    assert_eq!(rig.lasts(&Second { uncounted: true, ..Second::quiet() }), Some(20));
    rig.pass(1, &Second::quiet());
    rig.flood(VICTIM, Class::Udp);
    assert_eq!(rig.targets(), [VICTIM]);
}

#[test]
fn an_order_answers_no_flood_in_its_last_seconds_and_goes_on_filtering() {
    for is_paused in [false, true] {
        let mut rig = ordered_for_twenty_seconds(&["udp"]);
        order(&mut rig, &["gre"], None);
        rig.apply(Command::Pause(is_paused)).unwrap();
        rig.pass(10, &Second::quiet());
        let (before, version) = (rig.ledger.version(), rig.rule(VICTIM).version);
        rig.pass(7, &Second::quiet());
        let sent = Vec::from_iter(rig.ledger.update(Some(before)).put.iter().map(|it| it.answered()));
        assert_eq!(sent, Vec::from_iter((!is_paused).then(|| ClassSet::from(Class::Gre))));
        assert_eq!(rig.matches(VICTIM), ["udp", "gre"]);
        assert_eq!(rig.rule(VICTIM).version, version);
    }
}

#[test]
fn an_order_gets_notice_as_much_earlier_as_a_flow_cache_holds_its_traffic() {
    for (late_packets, is_ending) in [(0, false), (2 * LIMIT, true)] {
        let mut rig = Rig::new();
        order(&mut rig, &["udp"], Some(100));
        rig.pass(65, &Second::quiet());
        rig.send_readings(rig.now.epoch() - 60, &Second::seen(&[(Class::Udp, late_packets)]));
        rig.pass(2, &Second::quiet());
        assert_eq!(rig.rule(VICTIM).filter.answered().is_empty(), is_ending);
    }
}

/// Edges hide and count so much UDP, and can tell how much of it only an order stops.
fn counted_apart(count: u64, only_ordered: u64) -> Second {
    let hidden = Second::quiet().dropped([Some(count), Some(0)]);
    Second { counted_as: Some(Class::Udp), only_ordered, ..hidden }
}

#[test]
fn an_order_that_is_counted_apart_leaves_no_gap_for_a_hidden_second_flood_of_one_protocol() {
    for (only_ordered, matches) in [(2 * LIMIT, 2), (LIMIT * 9 / 10, 1)] {
        let mut rig = fingerprinted();
        order(&mut rig, &["udp length 1400"], Some(20));
        rig.pass(21, &counted_apart(4 * LIMIT, only_ordered));
        assert_eq!(rig.matches(VICTIM).len(), matches);
    }
}

#[test]
fn an_order_that_is_counted_apart_ends_if_another_stops_its_flood() {
    for (given_after, lasts) in [(0, Some(22)), (18, None)] {
        let mut rig = fingerprinted();
        order(&mut rig, &["udp dst-port 443"], Some(20));
        rig.pass(given_after, &counted_apart(4 * LIMIT, 2 * LIMIT));
        order(&mut rig, &["udp length 1400"], lasts);
        rig.pass(18 - given_after, &counted_apart(4 * LIMIT, 0));
        rig.pass(7, &Second { by_order: Some("udp length 1400"), ..counted_apart(4 * LIMIT, 2 * LIMIT) });
        assert_eq!(
            rig.matches(VICTIM).into_iter().sorted().collect_vec(),
            ["udp length 1400", "udp length 90"]
        );
    }
}

#[test]
fn orders_that_end_seconds_apart_leave_no_gap_for_a_hidden_flood_under_any_of_them_and_keep_no_other() {
    let texts = ["udp length 1400", "udp dst-port 19", "udp dst-port 20"];
    for (apart, flooded) in iproduct!(0..6, texts) {
        let mut rig = fingerprinted();
        (0..3).for_each(|place| order(&mut rig, &[texts[place as usize]], Some(20 + apart * place)));
        for second in 0..35 {
            rig.pass(1, &Second { by_order: Some(flooded), ..counted_apart(4 * LIMIT, 2 * LIMIT) });
            assert!(
                rig.matches(VICTIM).contains(&flooded.into()),
                "{flooded} is gone in {second}, {apart} s apart"
            );
        }
        assert_eq!(rig.matches(VICTIM).len(), 2, "{flooded}, {apart} s apart");
    }
}

fn limit_order(rig: &mut Rig, text: &str, lasts_seconds: Option<u32>) {
    let block = Block::new(net(VICTIM), ClassSet::NONE, None, "bob");
    let measure =
        Measure::Match { selector: text.parse().unwrap(), action: Some(Action::RateLimit { bps: 8000 }) };
    rig.apply(Command::Block(Block { measures: vec![measure], lasts_seconds, ..block })).unwrap();
}

#[test]
fn a_rate_limit_that_hides_a_flood_leaves_no_gap_and_one_that_does_not_leaves_nothing() {
    for (dropped, is_counted_apart) in iproduct!([LIMIT * 5 / 2, LIMIT / 2], [false, true]) {
        let mut rig = Rig::new();
        limit_order(&mut rig, "udp src-port 123", Some(20));
        let posted = Second::quiet().dropped([Some(dropped), Some(0)]);
        rig.pass(22, &if is_counted_apart { counted_apart(dropped, dropped) } else { posted });
        let left = rig.ledger.filters().map(|it| (texts(&it), it.actions()[1])).next();
        assert_eq!(left, (dropped > LIMIT).then(|| (vec!["udp src-port 123".to_owned()], Action::Drop)));
    }
}

#[test]
fn a_rate_limit_does_not_become_a_drop_for_a_flood_that_another_may_have_met() {
    let mut rig = Rig::new();
    limit_order(&mut rig, "udp dst-port 443", Some(20));
    limit_order(&mut rig, "udp dst-port 53", None);
    rig.pass(22, &Second::quiet().dropped([Some(3 * LIMIT), Some(0)]));
    assert_eq!(rig.matches(VICTIM), ["udp dst-port 53 over 8000"]);
}

/// One counter doubles alike whether the first flood has grown, or a second has come under the order. The first is owed the
/// order's end, and the second its block from when it is exported.
#[test]
fn an_order_that_shares_a_counter_ends_on_time_and_a_second_flood_that_then_shows_is_blocked() {
    let mut rig = fingerprinted();
    order(&mut rig, &["udp length 1400"], Some(20));
    rig.pass(10, &counted_apart(2 * LIMIT, 0));
    rig.pass(11, &counted_apart(4 * LIMIT, 0));
    assert_eq!(rig.matches(VICTIM), ["udp length 90"]);
    rig.hear(proof(&rig, 2, "udp length 64-1535"));
    rig.lead();
    assert_eq!(rig.matches(VICTIM), ["udp length 64-1535"]);
}

#[test]
fn a_flood_that_only_the_drops_show_keeps_the_match_that_stopped_it() {
    let mut rig = ordered_for_twenty_seconds(&["udp src-port 123 length 468"]);
    let id = rig.rule(VICTIM).id().clone();
    rig.pass(30, &Second::quiet().dropped([Some(2 * LIMIT), Some(0)]));
    assert_eq!((rig.rule(VICTIM).id(), &rig.rule(VICTIM).origin), (&id, &Origin::Automatic));
    assert_eq!(rig.matches(VICTIM), ["udp src-port 123 length 468"]);
    assert_goes_on_time(&mut rig, &Second::quiet());
}

#[test]
fn a_proved_flood_keeps_only_its_own_kind_of_traffic_and_nothing_in_a_pause() {
    for is_paused in [false, true] {
        let mut rig = ordered_for_twenty_seconds(&["icmp", "tcp"]);
        rig.pass(18, &Second::quiet());
        rig.apply(Command::Pause(is_paused)).unwrap();
        let mut crossing = rig.crossing(VICTIM, Class::Icmp);
        crossing.traffic.push((Class::Tcp, packets(LIMIT / 2)));
        rig.hear(crossing);
        rig.pass(4, &Second::quiet());
        let left = rig.ledger.filters().map(|it| texts(&it)).next();
        assert_eq!(left, (!is_paused).then(|| vec!["icmp".to_owned()]));
    }
}

#[test]
fn drops_under_the_limit_and_samples_over_it_by_chance_keep_nothing() {
    for second in
        [Second::quiet().dropped([Some(LIMIT - 1), Some(0)]), Second::seen(&[(Class::Udp, LIMIT + 1)])]
    {
        assert_eq!(ordered_for_twenty_seconds(&["udp"]).lasts(&second), Some(20));
    }
}

#[test]
fn alert_only_ends_a_floods_matches_beside_an_order() {
    let mut rig = Rig::flooded();
    let order = Block::new(net(VICTIM), Class::Gre.into(), None, "operator");
    rig.apply(Command::Block(order)).unwrap();
    rig.replan(|plan| plan.policy.alert_only = true);
    assert_eq!(rig.matches(VICTIM), ["gre"]);
}

#[test]
fn a_hidden_flood_over_the_limit_on_its_class_keeps_its_match() {
    let (mut rig, mut row) = (Rig::new(), row("acme", "10.0.0.0/16"));
    row.limits.by_class = vec![ClassLimit { classes: Class::Icmp.into(), limit: limit(100) }];
    rig.replan(|plan| plan.customers = vec![row].into());
    order(&mut rig, &["icmp"], Some(20));
    rig.pass(21, &Second::quiet().dropped([Some(500), Some(0)]));
    assert_eq!(rig.matches(VICTIM), ["icmp"]);
}

/// A carpet and a flood on one host give the same counter, and the second must not keep its neighbours blocked.
#[test]
fn a_subnets_order_ends_on_time_though_its_counter_is_over_the_limit() {
    let mut rig = Rig::new();
    let block = Block::new(net("10.0.0.0/24"), Class::Udp.into(), None, "bob");
    rig.apply(Command::Block(Block { lasts_seconds: Some(20), ..block })).unwrap();
    rig.pass(22, &Second::quiet().dropped([Some(1000 * LIMIT), Some(0)]));
    assert!(rig.targets().is_empty());
    rig.flood(VICTIM, Class::Udp);
    assert_eq!(rig.targets(), [VICTIM]);
}

#[test]
fn an_order_that_ran_out_while_nothing_could_be_committed_gets_its_notice_and_then_ends() {
    for (before, restarts, is_flooded) in iproduct!([13, 17], [false, true], [false, true]) {
        let mut rig = ordered_for_twenty_seconds(&["udp"]);
        rig.pass(before, &Second::quiet());
        if before == 13 {
            rig.stall(5000);
            assert!(!rig.propose().is_empty(), "a notice is proposed, and lost");
        }
        restarts.then(|| rig.restart());
        rig.stall(10_000);
        rig.pass(2, &Second::quiet());
        assert_eq!(rig.targets(), [VICTIM], "it ended with no notice");
        is_flooded.then(|| rig.hear(proof(&rig, 1, "udp length 90")));
        rig.pass(3, &Second::quiet());
        let left = rig.ledger.filters().map(|it| texts(&it)).next();
        assert_eq!(left, is_flooded.then(|| vec!["udp length 90".to_owned()]));
    }
}

#[test]
fn a_new_leader_puts_an_orders_end_off_only_if_the_last_was_late_with_its_notice() {
    for (follows_ms, lasts) in [(16_500, 4), (19_000, 5)] {
        let mut rig = ordered_for_twenty_seconds(&["udp"]);
        rig.follow(follows_ms);
        let ends_in = (1..10).find(|_| {
            rig.pass(1, &Second::quiet());
            rig.targets().is_empty()
        });
        assert_eq!(ends_in, Some(lasts), "{follows_ms}");
    }
}

#[test]
fn a_pause_that_ends_together_with_an_order_puts_off_no_end() {
    let mut rig = ordered_for_twenty_seconds(&["udp"]);
    rig.apply(Command::Pause(true)).unwrap();
    rig.pass(20, &Second::quiet());
    assert_eq!(rig.targets(), [VICTIM]);
    rig.apply(Command::Pause(false)).unwrap();
    rig.pass(1, &Second::quiet());
    assert!(rig.targets().is_empty());
}

#[test]
fn an_order_whose_notice_is_lost_again_and_again_waits_for_it() {
    let mut rig = ordered_for_twenty_seconds(&["udp"]);
    rig.pass(15, &Second::quiet());
    for _ in 0..5 {
        rig.stall(1500);
        rig.propose();
    }
    rig.pass(3, &Second::quiet());
    assert_eq!(rig.targets(), [VICTIM]);
    rig.pass(2, &Second::quiet());
    assert!(rig.targets().is_empty());
}

#[test]
fn an_order_ends_though_every_commit_is_slow() {
    let mut rig = ordered_for_twenty_seconds(&["udp"]);
    for _ in 0..10 {
        rig.stall(3000);
        rig.lead();
    }
    assert!(rig.targets().is_empty());
}

#[test]
fn a_restore_brings_back_no_order_that_has_run_out_since_its_backup() {
    for (seconds, rules) in [(19, 1), (21, 0)] {
        let mut rig = ordered_for_twenty_seconds(&["udp"]);
        rig.ledger.begin_lineage(
            floodwall_model::Lineage(7),
            rig.now.plus_ms(1000 * seconds),
            Some(rig.plans.newest()),
        );
        assert_eq!(rig.targets().len(), rules);
    }
}
