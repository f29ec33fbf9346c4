//! A rule's steps between filter, diversion and blackhole.

use floodwall_model::Mitigation::{Blackhole, Divert, Filter};
use floodwall_model::{
    Abilities, Action, Class, ClassSet, Crossing, Escalation, Fingerprint, Mitigation, Row, Threshold,
};
use floodwall_rules::{Block, Command, Measure, Withdrawal};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rig::*;

const STEPS: Escalation = Escalation {
    divert: Threshold::Above(floodwall_model::Limit { pps: 10 * LIMIT, bps: u64::MAX }),
    blackhole: Threshold::Above(floodwall_model::Limit { pps: 100 * LIMIT, bps: u64::MAX }),
};

fn accepting(escalation: Escalation, action: Action) -> Rig {
    let mut rig = Rig::new();
    rig.replan(|plan| plan.customers = vec![Row { escalation, action, ..row("acme", "10.0.0.0/16") }].into());
    rig
}

fn flooded() -> Rig {
    let mut rig = accepting(STEPS, Action::Drop);
    rig.flood(VICTIM, Class::Udp);
    rig
}

fn seen(times_limit: u64) -> Second {
    Second::seen(&[(Class::Udp, times_limit * LIMIT)])
}

fn step_after(rig: &mut Rig, seconds: u32, second: &Second) -> Mitigation {
    rig.pass(seconds, second);
    rig.rule(VICTIM).filter.step()
}

#[test]
fn one_rule_steps_up_with_its_flood_and_back_down_only_when_that_has_stayed_well_under() {
    let mut rig = flooded();
    let id = rig.rule(VICTIM).id().clone();
    for (seconds, times_limit, step) in [
        (10, 10, Filter),
        (7, 11, Divert),
        (7, 101, Blackhole),
        (90, 81, Blackhole),
        (30, 79, Blackhole),
        (7, 79, Divert),
        (37, 7, Filter),
        (7, 500, Blackhole),
        (37, 2, Filter),
    ] {
        assert_eq!(step_after(&mut rig, seconds, &seen(times_limit)), step, "{seconds} s at {times_limit}x");
    }
    assert_eq!((rig.rule(VICTIM).id(), rig.rule(VICTIM).peak), (&id, packets(500 * LIMIT)));
}

#[test]
fn neither_a_spike_nor_innocent_or_missing_traffic_steps_up_but_the_edges_drops_do() {
    let mut rig = flooded();
    for _ in 0..5 {
        rig.pass(2, &seen(1000));
        assert_eq!(step_after(&mut rig, 1, &seen(2)), Filter);
    }
    let innocent = Second::seen(&[(Class::Udp, 2 * LIMIT), (Class::Tcp, 500 * LIMIT)]).missing(500 * LIMIT);
    assert_eq!(step_after(&mut rig, 20, &innocent), Filter);
    assert_eq!(step_after(&mut rig, 5, &Second::quiet().dropped([Some(60 * LIMIT); 2])), Blackhole);
}

#[test]
fn what_the_samples_do_not_prove_steps_up_only_if_the_edges_count_it() {
    let doubted = |times_limit: u64| Second { doubted: vec![(Class::Udp, times_limit * LIMIT)], ..seen(120) };
    let mut rig = flooded();
    assert_eq!(step_after(&mut rig, 20, &doubted(115)), Filter);
    assert_eq!(step_after(&mut rig, 20, &doubted(30)), Divert);
    assert_eq!(step_after(&mut rig, 7, &doubted(10)), Blackhole);
    assert_eq!(step_after(&mut rig, 60, &doubted(115)), Blackhole);
    assert_eq!(step_after(&mut flooded(), 7, &doubted(115).dropped([Some(60 * LIMIT); 2])), Blackhole);
}

/// A second of UDP at so many times the diversion's size, which is worth so many samples.
fn sampled(load: f64, worth: u64, slack_seconds: f32) -> Second {
    let count = (load * 10.0 * LIMIT as f64) as u64;
    Second { sampling: (10 * LIMIT / worth, slack_seconds), ..Second::seen(&[(Class::Udp, count)]) }
}

#[test]
fn chance_steps_no_flood_up_even_after_a_burst() {
    let random = &mut StdRng::seed_from_u64(1);
    for (worth, load) in [(20, 0.75), (100, 0.85), (150, 0.9), (400, 0.95)] {
        let (mut rig, mut loads) = (flooded(), Vec::new());
        for second in 0..400 {
            let arrivals =
                std::iter::successors(Some(0.0), |sum: &f64| Some(sum - random.random::<f64>().ln()));
            let count = arrivals.skip(1).take_while(|sum| *sum < load * worth as f64).count();
            loads.push(count as f64 / worth as f64);
            let burst = if second % 40 < 2 { 5.0 } else { 0.0 };
            assert_eq!(
                step_after(&mut rig, 1, &sampled(loads[second] + burst, worth, 0.0)),
                Filter,
                "{worth}"
            );
        }
        assert!(loads.iter().any(|it| *it > 1.0), "no second was over the size");
    }
}

#[test]
fn a_burst_lends_no_proof_to_three_seconds_that_are_just_over_a_size() {
    let mut rig = flooded();
    for (seconds, load) in [(10, 0.9), (2, 9.0), (5, 0.9), (3, 1.1), (15, 0.9)] {
        assert_eq!(step_after(&mut rig, seconds, &sampled(load, 150, 0.0)), Filter);
    }
}

#[test]
fn samples_that_crowd_within_their_slack_step_no_flood_up() {
    for (slack_seconds, step) in [(1.5, Filter), (0.0, Divert)] {
        let mut rig = flooded();
        rig.pass(8, &sampled(0.75, 1000, slack_seconds));
        rig.pass(3, &sampled(1.3, 1000, slack_seconds));
        assert_eq!(step_after(&mut rig, 8, &sampled(0.75, 1000, slack_seconds)), step);
    }
}

#[test]
fn a_flood_over_a_size_steps_up_in_time() {
    for case @ (worth, load, slack_seconds, within) in [
        (1000, 1.05, 0.0, 12),
        (20, 2.0, 0.0, 7),
        (20, 1.25, 0.0, 20),
        (1000, 2.0, 1.3, 7),
        (1000, 1.1, 1.3, 28),
    ] {
        let (mut rig, second) = (flooded(), sampled(load, worth, slack_seconds));
        let took = (1..60).find(|_| step_after(&mut rig, 1, &second) == Divert);
        println!("{case:?}: {took:?}");
        assert!(took.is_some_and(|it| it <= within), "{case:?}: {took:?}");
    }
}

/// Thin flows have half their length of slack.
#[test]
fn a_lasting_flood_steps_up_however_long_its_slack_and_its_few_samples_take_to_outweigh() {
    for case @ (worth, load, slack_seconds, within) in [
        (100, 1.5, 15.0, 75),
        (100, 1.9, 30.0, 75),
        (400, 1.1, 30.0, 500),
        (5, 1.25, 0.0, 75),
        (5, 1.1, 0.0, 400),
    ] {
        let (mut rig, second) = (flooded(), sampled(load, worth, slack_seconds));
        let took = (1..=within).find(|_| step_after(&mut rig, 1, &second) == Divert);
        println!("{case:?}: {took:?}");
        assert!(took.is_some(), "{case:?}");
    }
}

#[test]
fn thin_flows_that_heap_up_in_each_cut_step_no_flood_up_however_long_it_lasts() {
    let mut rig = flooded();
    for second in 0..600 {
        let heap = 2.0 - (f64::from(second % 120) - 59.5).abs() / 30.0;
        assert_eq!(step_after(&mut rig, 1, &sampled(0.99 * heap, 1000, 30.0)), Filter, "{second}");
    }
}

#[test]
fn a_long_flood_lends_no_proof_to_one_that_comes_after_its_step_down() {
    let mut rig = flooded();
    assert_eq!(step_after(&mut rig, 100, &sampled(5.0, 100, 30.0)), Divert);
    assert_eq!(step_after(&mut rig, 37, &sampled(0.5, 100, 30.0)), Filter);
    assert_eq!(step_after(&mut rig, 90, &sampled(1.2, 100, 30.0)), Filter);
}

#[test]
fn doubt_about_usual_traffic_holds_back_no_step() {
    let both = Second::seen(&[(Class::Udp, 12 * LIMIT), (Class::Tcp, 120 * LIMIT)]);
    for doubted in [Vec::new(), vec![(Class::Tcp, 120 * LIMIT)]] {
        let second = Second { doubted, sampling: (LIMIT / 100, 0.0), ..both.clone() };
        assert_eq!(step_after(&mut flooded(), 7, &second), Divert);
    }
}

#[test]
fn export_that_comes_a_minute_late_steps_a_flood_up_unless_that_is_known_to_be_over() {
    for (meanwhile, step) in [(seen(2).missing(90 * LIMIT), Divert), (seen(2), Filter)] {
        let mut rig = flooded();
        rig.pass(70, &meanwhile);
        (rig.now.epoch() - 65..rig.now.epoch() - 60).for_each(|epoch| rig.send_readings(epoch, &seen(20)));
        assert_eq!(step_after(&mut rig, 2, &meanwhile), step);
        assert_eq!(steps(&rig).len(), step.strength());
    }
}

#[test]
fn late_export_does_not_bring_back_a_flood_that_a_rule_has_stepped_down_from() {
    let mut rig = flooded();
    rig.pass(60, &seen(2));
    rig.send_readings(rig.now.epoch() - 55, &seen(3));
    assert_eq!(step_after(&mut rig, 7, &seen(20)), Divert);
    assert_eq!(step_after(&mut rig, 37, &seen(2)), Filter);
    assert_eq!(step_after(&mut rig, 10, &seen(2).missing(90 * LIMIT)), Filter);
}

fn order_step(rig: &mut Rig, step: Mitigation, seconds: u32) {
    let (block, measures) = (
        Block::new(net(VICTIM), ClassSet::NONE, None, "bob"),
        vec![Measure::Step { step, is_forced: false }],
    );
    rig.apply(Command::Block(Block { measures, lasts_seconds: Some(seconds), ..block })).unwrap();
}

/// In the pause, no step up can make up for one that was lost.
#[test]
fn an_ordered_step_that_runs_out_leaves_just_the_step_that_its_flood_has_earned() {
    let sizes = [(2, Filter), (20, Divert), (200, Blackhole)];
    for (ordered, (before, _), (under, earned)) in itertools::iproduct!([Divert, Blackhole], sizes, sizes) {
        let mut rig = flooded();
        rig.pass(7, &seen(before));
        order_step(&mut rig, ordered, 45);
        rig.pass(42, &seen(under));
        rig.apply(Command::Pause(true)).unwrap();
        assert_eq!(step_after(&mut rig, 4, &seen(under)), earned, "{ordered:?}, from {before}x to {under}x");
    }
}

#[test]
fn a_flood_that_may_be_hidden_does_not_step_down() {
    for (hidden, why) in [
        (seen(2).missing(90 * LIMIT), "missing records"),
        (Second { replicas: [None, None, None], ..seen(2) }, "no reading"),
        (seen(2).dropped([None, Some(0)]), "a silent edge"),
        (Second { uncounted: true, ..seen(2) }, "an edge that cannot count"),
    ] {
        let mut rig = flooded();
        assert_eq!(
            step_after(&mut rig, 7, &Second::quiet().dropped([Some(200 * LIMIT), Some(0)])),
            Blackhole
        );
        assert_eq!(step_after(&mut rig, 100, &hidden), Blackhole, "{why}");
        assert_eq!(step_after(&mut rig, 37, &seen(2)), Filter, "after {why}");
    }
}

#[test]
fn a_step_outlives_a_reload_a_takeover_a_pause_and_a_restart_but_not_the_customers_leave() {
    let mut rig = flooded();
    rig.pass(7, &seen(200));
    rig.replan(|_| {});
    rig.apply(block(VICTIM)).unwrap();
    assert_eq!(rig.rule(VICTIM).filter.step(), Blackhole);
    rig.decider = Default::default();
    assert_eq!(step_after(&mut rig, 25, &seen(2)), Blackhole);
    rig.apply(Command::Pause(true)).unwrap();
    assert_eq!(step_after(&mut rig, 60, &seen(200)), Blackhole);

    let escalation = Escalation { blackhole: Threshold::Never, ..STEPS };
    rig.replan(|plan| plan.customers = vec![Row { escalation, ..row("acme", "10.0.0.0/16") }].into());
    assert_eq!(rig.rule(VICTIM).filter.step(), Divert);
}

#[test]
fn a_lifted_rule_comes_back_at_its_first_step() {
    let mut rig = flooded();
    rig.pass(7, &seen(200));
    let rule = rig.rule(VICTIM);
    rig.apply(Command::Lift(vec![(rule.target(), rule.id().clone(), rule.version)])).unwrap();
    assert_eq!(step_after(&mut rig, 1, &Second::quiet()), Filter);
    assert!(rig.rule(VICTIM).is_lifted());
}

#[test]
fn a_rate_limit_gives_way_to_a_blackhole_only_by_size_and_comes_back() {
    let action = Action::RateLimit { bps: 1_000_000 };
    let mut rig = accepting(Escalation::BLACKHOLE, action);
    rig.flood(VICTIM, Class::Udp);
    assert_eq!(step_after(&mut rig, 7, &seen(200)), Filter);

    let mut rig = accepting(STEPS, action);
    rig.flood(VICTIM, Class::Udp);
    assert_eq!(step_after(&mut rig, 7, &seen(200)), Blackhole);
    assert_eq!((step_after(&mut rig, 37, &seen(2)), rig.rule(VICTIM).filter.action), (Filter, action));
}

#[test]
fn a_rule_claims_no_step_that_no_edge_can_take() {
    let with = |abilities| Second { abilities, ..seen(2) };
    let mut rig = accepting(Escalation::BLACKHOLE, Action::Drop);
    rig.pass(2, &with(Abilities::NONE));
    rig.flood(VICTIM, Class::Udp);
    assert_eq!(rig.rule(VICTIM).filter.step(), Filter);
    assert_eq!(step_after(&mut rig, 3, &with(Abilities::ALL)), Blackhole);
    // The edge that a restarted controller has not heard may be the one with the blackhole.
    rig.decider = Default::default();
    assert_eq!(step_after(&mut rig, 5, &with(Abilities::NONE).dropped([None, Some(0)])), Blackhole);
    assert_eq!(step_after(&mut rig, 3, &with(Abilities::NONE)), Filter);

    rig.pass(2, &with(Abilities::ALL));
    rig.hear(rig.crossing("10.0.0.8/32", Class::Udp));
    assert_eq!(rig.provisional().last().unwrap().step(), Blackhole, "it waits for no commit");
}

#[test]
fn a_blackholed_rule_stays_inside_the_cover_that_replaces_its_neighbours() {
    let mut rig = flooded();
    rig.replan(|plan| plan.policy.budget = 2);
    assert_eq!(step_after(&mut rig, 7, &seen(500)), Blackhole);
    for target in ["10.0.0.6/32", "10.0.0.4/32"] {
        rig.flood(target, Class::Udp);
    }
    assert_eq!(rig.targets(), ["10.0.0.4/30", VICTIM]);
    assert_eq!([VICTIM, "10.0.0.4/30"].map(|target| rig.rule(target).filter.step()), [Blackhole, Filter]);
}

#[test]
fn a_flood_on_an_operators_rule_takes_no_further_step_once_the_plan_is_alert_only() {
    let mut rig = flooded();
    rig.apply(Command::Block(Block::new(net(VICTIM), Class::Icmp.into(), None, "bob"))).unwrap();
    rig.replan(|plan| plan.policy.alert_only = true);
    assert_eq!(step_after(&mut rig, 10, &seen(500)), Filter);
}

#[test]
fn an_order_by_consent_does_not_erase_a_forced_one() {
    let (mut rig, mut consenting) = (Rig::new(), rows());
    consenting[0].escalation = Escalation::BLACKHOLE;
    rig.replan(|plan| plan.customers = consenting.into());
    for (by, is_forced) in [("admin", true), ("responder", false)] {
        let measures = vec![Measure::Step { step: Mitigation::Blackhole, is_forced }];
        rig.apply(Command::Block(Block { measures, ..Block::new(net(VICTIM), ClassSet::ALL, None, by) }))
            .unwrap();
    }
    rig.replan(|plan| plan.customers = rows().into());
    assert_eq!(rig.rule(VICTIM).filter.step(), Mitigation::Blackhole);
}

fn order(rig: &mut Rig, text: &str, action: Option<Action>) {
    let measures = vec![Measure::Match { selector: text.parse().unwrap(), action }];
    rig.apply(Command::Block(Block { measures, ..Block::new(net(VICTIM), ClassSet::ALL, None, "bob") }))
        .unwrap();
}

#[test]
fn only_what_an_order_that_follows_the_row_hits_steps_its_rule_up() {
    for (dropped, class) in [("tcp dst-port 23", Class::Tcp), ("tcp", Class::Tcp), ("icmp", Class::Udp)] {
        let mut rig = accepting(STEPS, Action::Drop);
        order(&mut rig, dropped, Some(Action::Drop));
        order(&mut rig, "udp dst-port 19", None);
        let usual = Second::seen(&[(class, 500 * LIMIT)]);
        let usual = if dropped == "tcp" { usual.dropped([Some(500 * LIMIT), Some(0)]) } else { usual };
        assert_eq!(step_after(&mut rig, 10, &usual), Filter, "{dropped}");
        let hit = Second { hit: vec![(Class::Udp, packets(500 * LIMIT))], ..seen(500) };
        assert_eq!(step_after(&mut rig, 7, &hit), Blackhole, "{dropped}");
        assert_eq!(
            step_after(&mut rig, 37, &Second::seen(&[(Class::Tcp, 500 * LIMIT)])),
            Filter,
            "{dropped}"
        );
    }
}

#[test]
fn what_a_fingerprint_spares_adds_to_its_floods_size_only_beyond_the_limit() {
    let blackhole = Threshold::Above(floodwall_model::Limit { pps: 3 * LIMIT / 2, bps: u64::MAX });
    let mut rig = accepting(Escalation { blackhole, ..Escalation::NONE }, Action::Drop);
    let selectors = vec!["udp length 900".parse().unwrap()];
    let fingerprint = Fingerprint { selectors, ..Fingerprint::coarse(1, ClassSet::NONE) };
    rig.hear(Crossing { fingerprint: Some(fingerprint.into()), ..rig.crossing(VICTIM, Class::Udp) });
    rig.lead();
    let hit = vec![(Class::Udp, packets(11 * LIMIT / 10))];
    assert_eq!(step_after(&mut rig, 10, &Second { hit, ..seen(2) }), Filter);
    assert_eq!(step_after(&mut rig, 7, &seen(3)), Blackhole);
}

#[test]
fn a_withdrawn_rules_drops_do_not_step_the_next_rule_up() {
    let mut rig = flooded();
    assert_eq!(step_after(&mut rig, 9, &seen(500).dropped([Some(500 * LIMIT), Some(0)])), Blackhole);
    let (id, by, comment) = (rig.rule(VICTIM).id().clone(), "bob".into(), String::new());
    rig.apply(Command::Withdraw(Withdrawal { id, suppress_seconds: 1800, revision: None, by, comment }))
        .unwrap();
    rig.pass(2, &seen(500));
    order(&mut rig, "udp dst-port 19", None);
    assert_eq!(step_after(&mut rig, 10, &seen(500)), Filter);
}

/// A flood with one finer match, in a row that blackholes above 1.4 times the limit.
fn finely_matched(divert: Threshold) -> Rig {
    let blackhole = Threshold::Above(limit(14 * LIMIT / 10));
    let mut rig = accepting(Escalation { divert, blackhole }, Action::Drop);
    rig.hear(crate::fingerprints::proof(&rig, 1, "udp length 900"));
    rig.lead();
    rig
}

/// A flood of so many tenths of the limit beside usual traffic of seven tenths. A blackhole's counter has both.
fn beside_usual(tenths: u64, usual: Class, is_counted: bool) -> Second {
    let (flood, rest) = (tenths * LIMIT / 10, 7 * LIMIT / 10);
    let second = Second::seen(&[(Class::Udp, flood), (usual, rest)]);
    let second = if is_counted { second.dropped([Some(flood + rest), Some(0)]) } else { second };
    Second { hit: vec![(Class::Udp, packets(flood))], ..second }
}

#[test]
fn usual_traffic_that_an_ordered_blackhole_drops_does_not_earn_that_step() {
    for (usual, is_exported) in itertools::iproduct!([Class::Udp, Class::Tcp], [true, false]) {
        let mut rig = finely_matched(Threshold::Never);
        order_step(&mut rig, Blackhole, 10);
        let all = Second { hit: Vec::new(), ..beside_usual(10, usual, true) };
        let all = if is_exported { all } else { Second::quiet().dropped([Some(17 * LIMIT / 10), Some(0)]) };
        assert_eq!(step_after(&mut rig, 11, &all), Filter, "{usual:?}");
        assert_eq!(step_after(&mut rig, 10, &beside_usual(10, usual, false)), Filter, "{usual:?}");
    }
}

#[test]
fn a_blackhole_steps_down_by_what_its_matches_hit_and_not_by_the_usual_traffic() {
    for (usual, is_counted) in [(Class::Udp, false), (Class::Tcp, false), (Class::Tcp, true)] {
        let mut rig = finely_matched(Threshold::Never);
        for (seconds, tenths, step) in [(7, 30, Blackhole), (60, 12, Blackhole), (37, 10, Filter)] {
            let second = beside_usual(tenths, usual, is_counted);
            assert_eq!(step_after(&mut rig, seconds, &second), step, "{usual:?}, {tenths}, {is_counted}");
        }
        assert_eq!(step_after(&mut rig, 15, &beside_usual(10, usual, false)), Filter);
    }
}

#[test]
fn a_blackhole_stays_while_what_its_matches_spare_may_be_the_flood() {
    let spared = |count| Second::seen(&[(Class::Udp, count)]);
    for (second, why) in [
        (Second { hit: vec![(Class::Udp, packets(LIMIT / 10))], ..spared(3 * LIMIT) }, "over the limit"),
        (spared(17 * LIMIT / 10), "no replica knows the matches"),
        (beside_usual(1, Class::Udp, false).dropped([Some(3 * LIMIT), Some(0)]), "hidden"),
    ] {
        let mut rig = finely_matched(Threshold::Never);
        rig.pass(7, &beside_usual(30, Class::Udp, false));
        assert_eq!(step_after(&mut rig, 50, &second), Blackhole, "{why}");
    }
}

#[test]
fn a_hidden_flood_that_has_just_grown_into_a_blackhole_keeps_it() {
    let mut rig = finely_matched(Threshold::Never);
    let hidden = |tenths| Second::quiet().dropped([Some(tenths * LIMIT / 10), Some(0)]);
    rig.pass(45, &hidden(11));
    assert_eq!(step_after(&mut rig, 15, &hidden(16)), Blackhole);
    assert_eq!(steps(&rig), [Blackhole]);
}

fn steps(rig: &Rig) -> Vec<Mitigation> {
    let step = |it: &floodwall_rules::Step| match it.change {
        floodwall_rules::Change::Stepped { to, .. } => Some(to),
        _ => None,
    };
    rig.rule(VICTIM).timeline.iter().filter_map(step).collect()
}

/// A full edge drops the whole protocol, so its counter holds the usual traffic under the filter too.
#[test]
fn usual_traffic_that_a_full_edge_drops_steps_no_flood_up() {
    let mut rig = finely_matched(Threshold::Never);
    rig.pass(100, &Second { is_coarse: true, ..beside_usual(10, Class::Udp, true) });
    assert_eq!(steps(&rig), []);
}

/// A diversion's counters and a full edge's hold the usual traffic too, and must not step the rule up again.
#[test]
fn a_blackhole_steps_down_though_its_counter_holds_usual_traffic_of_the_floods_protocol() {
    for (divert, below) in [(Threshold::Never, Filter), (Threshold::Above(limit(LIMIT / 2)), Divert)] {
        let mut rig = finely_matched(divert);
        rig.pass(7, &beside_usual(30, Class::Udp, true));
        let shrunk = Second { is_coarse: below == Filter, ..beside_usual(10, Class::Udp, true) };
        assert_eq!(step_after(&mut rig, 37, &shrunk), below);
        rig.pass(100, &shrunk);
        assert_eq!(steps(&rig), [Blackhole, below]);
    }
}

/// A flood of 1.7 times the limit posts the same count as one of 1.0 beside usual traffic of 0.7. The size is 1.4.
#[test]
fn a_count_that_may_hold_usual_traffic_and_is_not_exported_takes_no_step_either_way() {
    let hidden =
        |tenths| Second { is_coarse: true, ..Second::quiet().dropped([Some(tenths * LIMIT / 10), Some(0)]) };
    let mut rig = finely_matched(Threshold::Never);
    for (tenths, step) in [(17, Filter), (25, Blackhole), (17, Blackhole), (11, Filter)] {
        assert_eq!(step_after(&mut rig, 60, &hidden(tenths)), step, "{tenths}");
    }
}
