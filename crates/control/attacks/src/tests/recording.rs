//! What records and the live figures make of the account.

use floodwall_model::{
    Action, BuiltIn, Class, ClassSet, Limit, Limits, Plan, Plans, Protocol, Row, Selector,
};
use floodwall_rules::{Block, Command, Measure};
use floodwall_wire::edge::Counting;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::{Head, Present};

fn present(controller: &Controller, now: Epoch) -> Present {
    let rule = controller.ledger.rule(target()).unwrap();
    Present::of(rule, controller.plans.newest(), &controller.account, now)
}

fn seen(class: Class, count: u64) -> Traffic {
    Traffic { seen: vec![(class, count)], ..Traffic::default() }
}

fn dropped(classes: ClassSet, count: u64) -> Traffic {
    Traffic { dropped: vec![(classes, count / 2)], ..Traffic::default() }
}

/// Each record's customer, seconds and packets, newest first.
fn totals(controller: &Controller) -> Vec<(String, Option<u64>, u64)> {
    let heads = controller.search(Search::default()).into_iter().map(|record| record.head);
    heads.map(|it| (it.customer, it.totals.flood_seconds(), it.totals.volume().packets)).collect()
}

#[test]
fn an_ended_attack_keeps_its_true_peak_volume_and_seconds() {
    let Record { head, details, curve } = throughout().get(1);
    assert_eq!((head.totals.peak, head.totals.volume()), (packets(5000), packets(100_000)));
    assert_eq!((head.totals.flood, head.is_complete()), (Some((START, START + 19)), true));
    assert_eq!(details.unwrap().edges["edge-1"].dropped, packets(50_000));
    assert_eq!(curve.0[&(START + 15)].dropping, Bounds::exactly(packets(5000)));
}

#[test]
fn each_flood_under_a_standing_rule_is_an_attack_of_its_own_time() {
    let mut controller = Controller::new();
    let block = Block::new(target(), ClassSet::ALL, None, "ana");
    controller.apply(&Command::Block(block), Time::start_of(START));
    for minute in (START..START + 900).step_by(60) {
        let is_flooded = |age| matches!(age, 100..110 | 200..210 | 600..610);
        controller.play(minute..minute + 60, |age| seen(Class::Ntp, if is_flooded(age) { 5000 } else { 5 }));
        let (ids, now) = (controller.recorder.only_ordered(), Time::start_of(minute + 61));
        let over = crate::standing::with_past_floods(&controller.database, ids, now).unwrap();
        controller.apply(&Command::Renew(over), now);
    }
    let since = |age| {
        let found =
            controller.search(Search { from: Some(Time::start_of(START + age)), ..Search::default() });
        Vec::from_iter(found.iter().map(|it| (it.head.onset() - START, it.head.totals.volume().packets)))
    };
    assert_eq!(since(50), [(600, 50_000), (100, 100_000)]);
    assert_eq!(since(590), [(600, 50_000)]);
}

#[test]
fn a_flood_that_returns_to_a_kept_rule_has_its_own_time_to_block_and_leaves_the_earlier_record_alone() {
    for is_renewed in [true, false] {
        let mut controller = Controller::under_attack();
        let at = |age| Time::start_of(START + age);
        let description = floodwall_rules::Description { at: at(1), ..Default::default() };
        controller.apply(&Command::Describe(vec![(target(), "r1".into(), description)]), at(2));
        let block = Block::new(target(), Class::Syn.into(), None, "ana");
        controller.apply(&Command::Block(block), at(3));
        let traffic = |age| seen(Class::Ntp, if matches!(age, 0..10 | 499..510) { 5000 } else { 5 });
        controller.play(START..START + 70, traffic);
        controller
            .apply(&Command::Narrow(vec![(target(), "r1".into(), controller.ledger.version())]), at(70));
        controller.play(START + 70..START + 320, traffic);
        controller
            .apply(&Command::Renew(Vec::from_iter(is_renewed.then(|| (target(), "r1".into())))), at(320));
        controller.play(START + 320..START + 500, traffic);
        controller.widen(START + 500);
        controller.play(START + 500..START + 520, traffic);
        let head = controller.search(Search::default()).remove(0).head;
        assert_eq!((head.gist.blocked_at(), head.time_to_block()), (None, None));

        controller.apply(&Command::Matched(vec![(target(), head.id, at(500).plus_ms(450))]), at(520));
        controller.play(START + 520..START + 530, traffic);
        let [later, first] = &controller.search(Search::default())[..] else { panic!("not two records") };
        assert_eq!(later.head.time_to_block(), Some((50, Some(2450))));
        assert_eq!(first.head.totals.flood, Some((START, START + 9)));
        assert!(first.details.as_ref().unwrap().story.contains("described"));
    }
}

#[test]
fn the_upper_ends_hold_the_half_seconds_in_which_a_flood_began_and_ended() {
    let mut controller = Controller::under_attack();
    let traffic = |age| match age {
        -1 | 2 => 900,
        0 | 1 => 1800,
        _ => 0,
    };
    controller.play(START - 1..START + 20, |age| seen(Class::Ntp, traffic(age)));
    controller.end(START + 20);
    let totals = controller.get(1).head.totals;
    assert_eq!([totals.volume(), totals.volume_at_most()], [3600, 5400].map(packets));
    assert_eq!((totals.flood_seconds(), totals.flood_seconds_at_most()), (Some(2), Some(4)));
}

#[test]
fn drops_are_whole_or_marked_and_never_too_many_whatever_each_controller_misses_and_copies() {
    for seed in 0..40 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut all = [(); 3].map(|()| Controller::under_attack());
        for epoch in START..START + 30 {
            for controller in &mut all {
                match rng.random_range(0..40) {
                    0 => controller.restart(epoch + 1),
                    1..3 => {}
                    _ => (0..2).for_each(|_| controller.hear(epoch..epoch + 1)),
                }
            }
            let [from, to] = [(); 2].map(|()| rng.random_range(0..12));
            if from.max(to) < 3 && !all[from].ids(Search::default()).is_empty() {
                store::merge(&all[to].database, vec![all[from].get(1)]).unwrap();
            }
        }
        all.iter_mut().for_each(|controller| controller.end(START + 30));
        let head = all.iter().map(|controller| controller.get(1)).reduce(Record::merge).unwrap().head;
        let dropped = head.totals.dropped.packets;
        assert!(dropped == 100_000 || dropped < 100_000 && !head.is_complete(), "seed {seed}: {dropped}");
    }
}

#[test]
fn seconds_that_a_controller_missed_are_a_gap_until_a_peers_record_is_merged() {
    let mut restarted = Controller::under_attack();
    restarted.hear(START..START + 5);
    restarted.restart(START + 15);
    restarted.hear(START + 15..START + 80);
    restarted.end(START + 80);
    let (own, peer) = (restarted.get(1), throughout().get(1));
    assert!(!own.head.is_complete() && !own.curve.0.contains_key(&(START + 10)));

    store::set_new(&restarted.database, false).unwrap();
    let news = || store::news_among(&restarted.database, vec![peer.head.clone()], |_| true).unwrap();
    assert_eq!(news().len(), 1);
    store::merge(&restarted.database, vec![peer.clone(), peer.clone()]).unwrap();
    assert_eq!(restarted.get(1), peer);
    assert_eq!(news(), []);
}

/// NTP over the host's limit for 5 s, and SYN at twice its own limit, and under the host's, for 60 s.
fn mixed_flood(counters: [ClassSet; 2]) -> Controller {
    let mut controller = Controller::new();
    controller.block("r1", START, ClassSet::from(Class::Ntp) | Class::Syn.into());
    controller.play(START..START + 60, |age| Traffic {
        dropped: vec![(counters[0], if age < 5 { 1000 } else { 0 }), (counters[1], 400)],
        ..Traffic::default()
    });
    controller
}

#[test]
fn a_second_vector_has_its_own_load_and_duration_where_each_class_is_counted() {
    let mut controller = mixed_flood([Class::Ntp.into(), Class::Syn.into()]);
    let load = present(&controller, START + 61).load.unwrap();
    assert_eq!((load.least, load.most, load.limit.classes), (2.0, Some(2.0), Class::Syn.into()));
    controller.end(START + 60);
    let totals = controller.get(1).head.totals;
    assert_eq!((totals.flood_seconds(), totals.flood_seconds_at_most()), (Some(60), None));
}

#[test]
fn a_counter_for_a_whole_target_gives_both_ends_of_the_load_and_the_duration() {
    let mut controller = mixed_flood([ClassSet::ALL; 2]);
    let load = present(&controller, START + 61).load.unwrap();
    assert_eq!((load.least, load.most, load.limit.classes), (0.0, Some(2.0), Class::Syn.into()));
    controller.play(START + 60..START + 61, |_| dropped(ClassSet::ALL, 0));
    controller.save(START + 75);
    let Record { head, details, .. } = controller.get(1);
    assert_eq!((head.totals.flood_seconds(), head.totals.flood_seconds_at_most()), (Some(5), Some(60)));
    assert!(!details.unwrap().vectors.contains_key(&Class::Syn));

    controller.play(START + 80..START + 81, |_| dropped(ClassSet::ALL, 3000));
    let load = present(&controller, START + 82).load.unwrap();
    assert_eq!((load.least, load.limit.classes), (3.0, ClassSet::ALL));
}

#[test]
fn the_present_is_the_proof_at_first_and_unknown_once_it_has_grown_old() {
    let mut controller = Controller::under_attack();
    assert_eq!(present(&controller, START + 1).offered, Bounds::at_least(packets(1001)));
    controller.hear(START..START + 5);
    assert_eq!(present(&controller, START + 6).offered, Bounds::exactly(packets(5000)));
    let old = present(&controller, START + 20);
    assert_eq!((old.offered, old.dropping, old.load), (Bounds::UNKNOWN, Bounds::UNKNOWN, None));
}

#[test]
fn behind_a_rate_limit_the_flood_is_what_passed_and_what_was_dropped() {
    let mut controller = Controller::new();
    let mut plan = Plan::clone(controller.plans.newest());
    let action = Action::RateLimit { bps: 800_000 };
    plan.customers = vec![Row { action, ..plan.customers.rows()[0].clone() }].into();
    controller.plans = Plans::new(plan.into());
    controller.block("r1", START, ClassSet::ALL);
    controller.play(START..START + 10, |_| Traffic {
        seen: vec![(Class::Udp, 2000)],
        ..dropped(ClassSet::ALL, 2000)
    });
    assert_eq!(present(&controller, START + 11).load.unwrap().least, 4.0);
    controller.end(START + 10);
    let totals = controller.get(1).head.totals;
    assert_eq!(
        (totals.peak, totals.volume(), totals.volume_at_most()),
        (packets(4000), packets(20_000), packets(40_000))
    );
}

#[test]
fn drops_that_are_only_exported_are_not_taken_for_none() {
    for (counting, lacks_drops) in [(Counting::OnlyExported, true), (Counting::Exported, false)] {
        let mut controller = Controller { counting: [counting; 2], ..Controller::under_attack() };
        controller.play(START..START + 10, |_| seen(Class::Udp, 2000));
        assert_eq!(present(&controller, START + 11).dropping == Bounds::UNKNOWN, lacks_drops);
        assert_eq!(controller.account.at_edge(target(), "r1", &"edge-0".into()).is_none(), lacks_drops);
        controller.end(START + 10);
        let totals = controller.get(1).head.totals;
        assert_eq!(
            (totals.lacks_drops, totals.volume_at_most(), totals.volume()),
            (lacks_drops, packets(20_000), packets(20_000))
        );
    }
}

#[test]
fn a_volume_has_two_ends_if_much_was_spared_and_the_drops_were_not_exported() {
    let udp = floodwall_model::Protocol::Udp.classes();
    for (spared, exported, ends) in
        [(600, 0, [20_000, 26_000]), (100, 0, [20_000, 21_000]), (600, 2000, [20_800; 2])]
    {
        let mut controller = Controller::new();
        controller.block("r1", START, udp);
        // The counters lag the export as the flood ends.
        controller.play(START..START + 10, |age| Traffic {
            seen: vec![(Class::Tcp, spared), (Class::Udp, if age < 8 { exported } else { 0 })],
            is_posted: true,
            ..dropped(udp, 2000)
        });
        controller.end(START + 10);
        let totals = controller.get(1).head.totals;
        assert_eq!([totals.volume(), totals.volume_at_most()], ends.map(packets), "{spared} and {exported}");
    }
}

#[test]
fn a_flood_that_is_split_between_a_posting_and_an_exporting_edge_has_its_whole_size_as_its_upper_end() {
    let mut controller =
        Controller { counting: [Counting::Routers, Counting::OnlyExported], ..Controller::under_attack() };
    controller.play(START..START + 10, |_| Traffic {
        dropped: vec![(ClassSet::ALL, 2000)],
        ..seen(Class::Udp, 2300)
    });
    controller.end(START + 10);
    let totals = controller.get(1).head.totals;
    assert_eq!([totals.peak, totals.peak_at_most, totals.hidden], [2300, 4300, 2000].map(packets));
    assert_eq!([totals.volume(), totals.volume_at_most()], [23_000, 43_000].map(packets));
}

/// A service of 300 packets a second gets 4,000 more for five seconds, and then 8,000 more for five. The filter drops all of
/// it from the middle of the first second on.
#[test]
fn the_truth_lies_between_the_ends_of_every_figure_whenever_in_the_second_the_drops_are_posted() {
    let in_tenth =
        |tenth: i64| 30 + if (0..100).contains(&tenth) { 400 * (1 + tenth as u64 / 50) } else { 0 };
    let sent = |from: i64, to: i64| (from..to).map(in_tenth).sum::<u64>();
    for (phase, is_exported) in (0..10).flat_map(|phase| [(phase, false), (phase, true)]) {
        let mut controller = Controller::under_attack();
        controller.installs_in = Some(START);
        controller.play(START..START + 70, |age| {
            let (start, posted_at) = (10 * age, 10 * age + phase);
            let passed = sent(start, if is_exported { start + 10 } else { 5 });
            let counted = dropped(ClassSet::ALL, sent(5.max(posted_at - 10), posted_at));
            Traffic { seen: vec![(Class::Udp, passed)], is_posted: true, ..counted }
        });
        controller.end(START + 70);
        let Record { head: Head { totals, .. }, curve, .. } = controller.get(1);
        let volume = totals.volume().packets..=totals.volume_at_most().packets;
        let least = totals.flood_seconds().unwrap();
        let seconds = least..=totals.flood_seconds_at_most().unwrap_or(least);
        assert!(volume.contains(&63_000) && seconds.contains(&10), "{phase}: {totals:?}");
        assert_eq!([totals.peak, totals.peak_at_most], [packets(8300); 2]);
        let widths = [volume.end() - volume.start(), seconds.end() - seconds.start()];
        assert!(
            if is_exported { widths == [0; 2] } else { widths[0] < 5000 && widths[1] < 2 },
            "{phase}: {totals:?}"
        );
        for age in 1..69 {
            let (Bounds { least, most }, truth) =
                (curve.dropped_in(START + age), sent(10 * age, 10 * age + 10));
            assert!((least.packets..=most.unwrap().packets).contains(&truth), "{phase}, {age}");
        }
    }
}

/// A pulse that begins just after a post is all in the next.
#[test]
fn a_seconds_drops_have_no_upper_end_until_the_next_second_has_been_counted() {
    let mut controller = Controller::under_attack();
    controller.play(START..START + 10, |_| Traffic::default());
    controller.play(START + 11..START + 20, |_| Traffic::default());
    controller.end(START + 20);
    let curve = controller.get(1).curve;
    let drops = [8, 9].map(|age| curve.dropped_in(START + age));
    assert_eq!(drops, [Bounds::exactly(packets(0)), Bounds::UNKNOWN]);
}

#[test]
fn what_a_flow_cache_shows_before_the_detection_adds_to_what_is_dropped_after_it() {
    let mut controller = Controller::new();
    controller.play(START - 2..START + 28, |age| seen(Class::Udp, if age < 0 { 0 } else { 3000 }));
    controller.block("r1", START + 30, ClassSet::ALL);
    controller.play(START + 30..START + 50, |age| dropped(ClassSet::ALL, if age < 40 { 3000 } else { 0 }));
    controller.end(START + 50);
    assert_eq!(totals(&controller), [("Acme".into(), Some(40), 38 * 3000)]);
    assert_eq!(controller.ids(Search { to: Some(START + 1), ..Search::default() }), ["r1"]);
}

#[test]
fn a_rule_that_ends_in_mid_flood_has_totals_that_are_lower_bounds() {
    for seconds in [1, 8] {
        let mut controller = Controller::under_attack();
        controller.hear(START..START + seconds + 1);
        controller.end(START + seconds);
        let head = controller.get(1).head;
        assert_eq!((head.totals.dropped, head.is_complete()), (packets(5000 * (seconds as u64 + 1)), false));
    }
}

#[test]
fn a_controller_that_hears_late_of_a_change_of_hands_gives_each_owner_its_own_seconds() {
    for late in [0, 20, 400] {
        let mut controller = Controller::under_attack();
        controller.play(START..START + 4, |_| dropped(ClassSet::ALL, 2000));
        let flood = |age| dropped(ClassSet::ALL, if age < 10 { 2000 } else { 9000 });
        controller.is_current = false;
        controller.play(START + 4..START + 4 + late, flood);
        controller.is_current = true;
        controller.replan(START + 10, "Bolt", 1000);
        controller.play(START + 4 + late..START + 30 + late, flood);
        controller.apply(&Command::HandOver, Time::start_of(START + 30 + late));
        controller.end(START + 30 + late);
        let [bolt, acme] = &totals(&controller)[..] else { panic!("there are not two records") };
        assert_eq!(*acme, ("Acme".into(), Some(10), 20_000));
        assert!(late > 100 || *bolt == ("Bolt".into(), Some(20 + late as u64), 9000 * (20 + late as u64)));
    }
}

#[test]
fn seconds_outlast_the_account_while_there_is_no_leader() {
    let mut controller = Controller::under_attack();
    controller.is_current = false;
    controller.hear(START..START + 400);
    controller.is_current = true;
    controller.end(START + 400);
    let head = controller.get(1).head;
    assert_eq!((head.totals.flood_seconds(), head.is_complete()), (Some(20), true));
}

#[test]
fn a_controller_that_hears_late_of_an_end_keeps_and_shows_nothing_of_the_next_flood() {
    let mut controller = Controller::under_attack();
    controller.hear(START..START + 25);
    controller.is_current = false;
    controller.play(START + 40..START + 60, |_| seen(Class::Udp, 90_000));
    let (account, plans) = (&controller.account, &controller.plans);
    let shown =
        controller.recorder.unsaved("r1", Sources { account, plans, now: Time::start_of(START + 62) });
    assert!(shown.unwrap().curve.0.keys().all(|epoch| *epoch < START + 40));
    controller.is_current = true;
    controller.end(START + 30);
    controller.save(START + 80);
    assert_eq!(controller.get(1).head.totals.peak, packets(5000));
}

#[test]
fn a_rule_and_an_alert_on_one_target_share_no_packet() {
    let mut controller = Controller::new();
    controller.block("r1", START, Class::Syn.into());
    controller.play(START..START + 10, |_| seen(Class::Syn, 2000));
    controller.alert(target(), START + 10);
    let both = |_| Traffic { seen: vec![(Class::Syn, 2000), (Class::Ntp, 3000)], ..Traffic::default() };
    controller.play(START + 10..START + 20, both);
    controller.save(START + 40);
    assert_eq!(totals(&controller), [("Acme".into(), Some(10), 30_000), ("Acme".into(), Some(20), 40_000)]);
}

#[test]
fn a_rule_keeps_the_usual_traffic_of_the_seconds_before_an_alerts_flood() {
    let mut controller = Controller { is_current: false, ..Controller::new() };
    controller.block("r1", START, Class::Syn.into());
    let usual = |_| Traffic { seen: vec![(Class::Syn, 2000), (Class::Udp, 50)], ..Traffic::default() };
    controller.play(START..START + 20, usual);
    controller.alert(target(), START + 20);
    controller.is_current = true;
    controller.save(START + 40);
    let curve = controller.get(1).curve.0;
    assert!((START..START + 18).all(|epoch| curve[&epoch].seen == Bounds::exactly(packets(2050))));
}

fn with_order(selector: Selector) -> Controller {
    let (mut controller, measures) = (Controller::new(), vec![Measure::Match { selector, action: None }]);
    let block = Block { measures, ..Block::new(target(), ClassSet::NONE, None, "ana") };
    controller.apply(&Command::Block(block), Time::start_of(START));
    controller
}

#[test]
fn an_alert_gets_what_a_finer_match_on_its_target_lets_through_and_nothing_that_it_drops() {
    for hit in [0, 2000] {
        let selector = Selector { dst_port: Some((19, 19)), ..Selector::whole(Protocol::Udp) };
        let mut controller = with_order(selector);
        let traffic = |age| match age {
            10..20 => {
                Traffic { seen: vec![(Class::Ntp, 3000 + hit)], ..dropped(Protocol::Udp.classes(), hit) }
            }
            _ => Traffic::default(),
        };
        controller.counting = [Counting::Exported; 2];
        controller.play(START..START + 10, traffic);
        controller.alert(target(), START + 10);
        controller.play(START + 10..START + 40, traffic);
        let rule = ("Acme".into(), (hit > 0).then_some(10), 10 * hit);
        assert_eq!(totals(&controller), [("Acme".into(), Some(10), 30_000), rule]);
    }
}

#[test]
fn usual_traffic_is_no_vector_of_a_flood_that_only_its_protocols_counter_shows() {
    let mut controller = with_order(Selector::whole(Protocol::Udp));
    let flood = |_| Traffic { seen: vec![(Class::Tcp, 100)], ..dropped(Protocol::Udp.classes(), 2500) };
    controller.play(START..START + 30, flood);
    assert_eq!(controller.search(Search::default())[0].head.gist.vectors, Class::Udp.into());
}

#[test]
fn a_second_that_nobody_reported_leaves_only_lower_ends_which_hold_with_or_without_a_pulse_in_it() {
    let [calm, pulsed, unheard] = [Some(0), Some(900_000), None].map(|in_gap| {
        let mut controller = Controller::under_attack();
        controller.hear(START..START + 40);
        in_gap.inspect(|count| controller.play(START + 40..START + 41, |_| seen(Class::Ntp, *count)));
        controller.hear(START + 41..START + 80);
        controller.end(START + 80);
        controller.get(1).head
    });
    assert_eq!([&calm, &pulsed, &unheard].map(Head::is_complete), [true, true, false]);
    assert_eq!([&calm, &pulsed, &unheard].map(|it| it.totals.peak.packets), [5000, 900_000, 5000]);
    assert_eq!([&calm, &pulsed, &unheard].map(|it| it.totals.volume().packets), [100_000, 900_000, 100_000]);
    assert_eq!([&calm, &pulsed, &unheard].map(|it| it.totals.flood_seconds()), [20, 41, 20].map(Some));
}

#[test]
fn each_second_is_judged_by_the_limit_of_its_time() {
    let mut controller = Controller::under_attack();
    controller.replan(START + 20, "Acme", 500);
    controller.play(START..START + 20, |age| seen(Class::Udp, if age < 5 { 3000 } else { 600 }));
    controller.end(START + 20);
    assert_eq!(totals(&controller), [("Acme".into(), Some(5), 15_000)]);
}

#[test]
fn steady_traffic_becomes_an_attack_in_the_second_in_which_it_gets_a_row_or_a_lower_limit() {
    for had_row in [false, true] {
        let mut controller = Controller { proof_age_ms: 400, ..Controller::new() };
        controller.replan(START - 100, "Acme", 5000);
        if !had_row {
            let plan = Plan { customers: Vec::new().into(), ..Plan::clone(controller.plans.newest()) };
            controller.plans = Plans::new(plan.into());
        }
        controller.replan(START, "Acme", 1000);
        controller.block("r1", START, ClassSet::ALL);
        controller.play(START - 2..START + 10, |_| seen(Class::Udp, 2000));
        controller.end(START + 10);
        assert_eq!(totals(&controller), [("Acme".into(), Some(10), 20_000)], "{had_row}");
    }
}

#[test]
fn drops_are_lower_bounds_if_an_edge_keeps_its_filter_after_the_rules_end() {
    for (heard_for, is_stale, lacks) in [(3, false, false), (0, false, true), (3, true, true)] {
        let mut controller = Controller::under_attack();
        controller.hear(START..START + 80);
        controller.end_unheard(START + 80);
        controller.account.handle_end(target(), "r1", controller.ledger.version());
        controller.installs_in = is_stale.then_some(START + 82);
        controller.play(START + 80..START + 80 + heard_for, |_| Traffic::default());
        controller.save(START + 90);
        assert_eq!(controller.get(1).head.lacks_last_drops(), lacks, "{heard_for} s, {is_stale}");
    }
}

#[test]
fn drops_are_lower_bounds_if_a_rule_ends_just_after_its_edges_fall_silent() {
    let mut controller = Controller::under_attack();
    controller.hear(START..START + 78);
    controller.end(START + 80);
    assert_eq!([controller, throughout()].map(|it| it.get(1).head.lacks_last_drops()), [true, false]);
}

#[test]
fn a_long_step_shows_its_busiest_second_and_is_incomplete_if_any_is() {
    let mut controller = Controller::under_attack();
    controller.hear(START..START + 25);
    controller.hear(START + 26..START + 80);
    controller.end(START + 80);
    let steps = Vec::from_iter(controller.get(20).curve.0.into_values());
    assert_eq!(steps[1].offered.least, packets(5000));
    assert_eq!(Vec::from_iter(steps.iter().map(|step| step.is_complete())), [true, false, true, true, true]);
}

#[test]
fn every_alert_is_recorded_and_then_forgotten_though_more_end_at_once_than_the_history_holds() {
    const ALERTS: u32 = 15_100;
    let mut controller = Controller::new();
    for host in 0..ALERTS {
        controller.alert(std::net::IpAddr::from((0xc612_0000 + host).to_be_bytes()).into(), START);
    }
    controller.save(START + 1);
    let all = controller.ledger.alerts().map(|alert| (alert.target(), alert.id().clone(), alert.version));
    controller.apply(&Command::Quiet(all.collect()), Time::start_of(START + 61));
    controller.save(START + 62);
    let records =
        store::search(&controller.database, &Search { limit: usize::MAX, ..Search::default() }).unwrap();
    let ended = records.iter().filter(|record| record.head.ended_at == Some(Time::start_of(START + 61)));
    assert_eq!(ended.count(), ALERTS as usize);
    (0..2).for_each(|round| controller.save(START + 300 + round));
    assert!(controller.recorder.is_idle());
}

#[test]
fn a_record_that_a_change_of_hands_has_ended_keeps_its_story_while_its_rule_goes_on() {
    use floodwall_rules::{Command, Description};
    let describe = |controller: &mut Controller, epoch, size| {
        let at = Time::start_of(epoch);
        let description = Description { at, total: packets(size), ..Description::default() };
        controller.apply(&Command::Describe(vec![(target(), "r1".into(), description)]), at);
    };
    let story = |controller: &Controller| controller.get(1).details.unwrap().story;
    let mut controller = Controller::under_attack();
    describe(&mut controller, START, 5000);
    controller.hear(START..START + 20);
    controller.replan(START + 30, "Bolt", 1000);
    controller.apply(&Command::HandOver, Time::start_of(START + 30));
    controller.hear(START + 30..START + 35);
    let told = story(&controller);
    assert!(told.starts_with("Some") && told.contains("described"));

    describe(&mut controller, START + 35, 15_000);
    controller.hear(START + 35..START + 50);
    assert_eq!(story(&controller), told);
    controller.restart(START + 50);
    controller.hear(START + 50..START + 55);
    assert_eq!(story(&controller), told, "after a restart");
}

#[test]
fn a_record_lasts_until_its_rules_end_was_committed_whichever_copy_heard_of_that() {
    let [mut told, untold] = [(); 2].map(|()| {
        let mut controller = Controller::under_attack();
        controller.hear(START..START + 5);
        controller.is_current = false;
        controller.hear(START + 5..START + 30);
        let version = controller.ledger.version();
        controller.apply(&Command::Quiet(vec![(target(), "r1".into(), version)]), Time::start_of(START + 3));
        controller.is_current = true;
        controller.hear(START + 30..START + 31);
        controller
    });
    told.apply(
        &Command::StoodUntil(vec!["r1".into()], Time::start_of(START + 30)),
        Time::start_of(START + 32),
    );
    told.save(START + 40);
    for Record { head, .. } in
        [told.get(1), told.get(1).merge(untold.get(1)), untold.get(1).merge(told.get(1))]
    {
        assert_eq!(head.ended_at, Some(Time::start_of(START + 30)));
        assert_eq!((head.totals.volume(), head.is_complete()), (packets(100_000), true));
    }
    told.alert(target(), START + 41);
    assert_eq!(
        told.ledger.attacks().of(told.ledger.alert(target()).unwrap()).unwrap().counts_from,
        START + 31
    );
}

#[test]
fn an_operators_rule_has_no_peak_from_calm_seconds_before_it() {
    let mut controller = Controller::new();
    controller.play(START..START + 40, |age| seen(Class::Ntp, if age < 10 { 900 } else { 5 }));
    let block = Block::new(target(), ClassSet::ALL, None, "ana");
    controller.apply(&Command::Block(block), Time::start_of(START + 40));
    controller.play(START + 40..START + 60, |_| seen(Class::Ntp, 5));
    let totals = controller.search(Search::default()).remove(0).head.totals;
    assert_eq!([totals.peak, totals.peak_at_most], [packets(5); 2]);
}

#[test]
fn what_a_filter_dropped_ahead_of_its_rules_proof_and_was_exported_counts_once() {
    let mut controller = Controller::new();
    let flood = |_| Traffic { seen: vec![(Class::Ntp, 5000)], ..dropped(ClassSet::ALL, 5000) };
    controller.play(START..START + 10, flood);
    controller.block("r1", START + 10, ClassSet::ALL);
    controller.play(START + 10..START + 20, flood);
    controller.play(START + 20..START + 40, |_| Traffic::default());
    assert_eq!(controller.get(1).head.totals.volume(), packets(100_000));
}

#[test]
fn a_flood_that_crosses_a_built_in_limit_just_before_its_own_is_one_attack_with_all_of_its_seconds() {
    let mut controller = Controller { is_current: false, ..Controller::new() };
    controller.alert(target(), START + 10);
    controller.block("r1", START + 10, ClassSet::ALL);
    controller.is_current = true;
    controller.play(START..START + 40, |age| seen(Class::Ntp, if age < 20 { 5000 } else { 0 }));
    let attacks = controller.search(Search::default()).into_iter().map(|it| it.head).filter(Head::is_attack);
    assert_eq!(Vec::from_iter(attacks.map(|it| it.totals.volume().packets)), [100_000]);
}

#[test]
fn the_alert_of_a_host_that_is_its_own_subnet_has_every_second_over_the_subnets_limit() {
    let (mut controller, limit) = (Controller::new(), |pps| Limit { pps, bps: u64::MAX });
    controller.alert_in_own_row(
        Limits { host: limit(10_000), subnet: limit(1000), built_in: BuiltIn::ALL, ..Limits::NONE },
        START,
    );
    controller.play(START..START + 40, |age| seen(Class::Ntp, if age < 20 { 5000 } else { 0 }));
    assert_eq!(totals(&controller), [("Acme".into(), Some(20), 100_000)]);
}

#[test]
fn a_flood_that_is_exported_late_is_its_alerts_and_not_that_of_a_rule_which_let_it_through() {
    let mut controller = Controller::new();
    let block = Block::new(target(), Class::Syn.into(), None, "ana");
    controller.apply(&Command::Block(block), Time::start_of(START));
    controller.alert(target(), START + 20);
    controller
        .play(START..START + 40, |age| seen(Class::Ntp, if (10..18).contains(&age) { 5000 } else { 0 }));
    let volumes = Vec::from_iter(totals(&controller).into_iter().map(|(.., volume)| volume));
    assert_eq!(volumes, [40_000, 0]);
}

#[test]
fn an_outbound_alerts_volume_adds_up_only_proofs_whose_spans_do_not_overlap() {
    for (later_ms, volume) in [(400, 1001), (1000, 2002)] {
        let (mut controller, first) =
            (Controller::new(), floodwall_model::Time::start_of(START).plus_ms(800));
        controller.sight(first);
        controller.sight(first.plus_ms(later_ms));
        assert_eq!(totals(&controller)[0].2, volume, "{later_ms} ms later");
    }
}
