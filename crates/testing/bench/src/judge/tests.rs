//! The judge must pass a faultless cluster, and catch each way of being wrong.

use std::sync::Arc;

use floodwall_model::Time;
use floodwall_traffic::{Generator, Matches, Pace, Scenario, World};
use ipnet::IpNet;

use super::judge;
use super::reach::expect_rare;
use crate::recording::{Observations, Rule};
use crate::windows::{Answer, Lack, Question, Row, Slice, Status, Window};
use crate::wrong::{Kind, Wrong};
use crate::{Outage, Recording, Report, Sighting};

const START: Time = Time(1_800_000_000_000);
const SCENARIO: &str = "
    seconds = 13
    routers.records_per_second = 5000
    flood = [
        { start = 7, pacing = 'even', own_least = 0.001, own_most = 0.001, services = ['udp length 500-599'] },
        { start = 8, times_limit = 0.8, pacing = 'even' },
        { start = 8, times_limit = 0.7, vectors = [] },
        { start = 9, shape = 'storm', count = 12 },
    ]";

fn matches(text: &str) -> Matches {
    text.split(';').map(|it| it.parse().unwrap()).collect()
}

fn add_rule(seen: &mut Observations, target: IpNet, at: Time) {
    let rule_id = format!("rule-{}", seen.rules.len());
    let installed_at = [(0, at), (1, at.plus_ms(7))].into();
    let udp = matches("udp");
    seen.rules.insert(
        rule_id.clone(),
        Rule {
            target,
            acknowledged_at: Some(at),
            detected_at: Some(at),
            installed_at,
            between: 0,
            matches: vec![udp.clone()],
        },
    );
    let (matched, appeared) = (vec![(at, udp)], at.plus_ms(-50)..at.plus_ms(50));
    seen.sightings.push(Sighting { rule_id, target, matched, installed_at: at, appeared, removed_at: None });
}

fn cut(from: Time, to: Time) -> Outage {
    let enforcers = vec!["far".into()];
    Outage {
        what: "a cut".into(),
        from,
        to,
        enforcers,
        stops_answers: false,
        wiped: false,
        export_left: None,
    }
}

fn first_rule(seen: &mut Observations) -> &mut Rule {
    seen.rules.get_mut("rule-0").unwrap()
}

fn hosts(seen: &mut Observations) -> &mut Window {
    &mut seen.answers[1].window
}

/// Judges what a faultless cluster would have said, after `spoil` has changed it.
fn judged(spoil: impl FnOnce(&mut Observations, &World)) -> Report {
    judged_despite(&[], spoil)
}

fn judged_despite(outages: &[Outage], spoil: impl FnOnce(&mut Observations, &World)) -> Report {
    judged_at(Pace::default(), outages, spoil)
}

fn judged_at(pace: Pace, outages: &[Outage], spoil: impl FnOnce(&mut Observations, &World)) -> Report {
    judged_in(SCENARIO, pace, outages, spoil)
}

fn judged_in(
    scenario: &str,
    pace: Pace,
    outages: &[Outage],
    spoil: impl FnOnce(&mut Observations, &World),
) -> Report {
    let world = Arc::new(World::new(Scenario::parse(scenario).unwrap()).unwrap());
    let mut generator = Generator::new(world.clone(), START, 0..16);
    (0..13_010).step_by(5).for_each(|ms| generator.tick(START.plus_ms(ms), |_| {}));
    let truth = generator.take_truth();

    let mut seen = Observations { enforcers: vec!["near".into(), "far".into()], ..Observations::default() };
    add_rule(&mut seen, world.floods()[0].target, START.plus_ms(7550));
    let epoch = START.epoch() + 10;
    let tally = truth.tally(&world, epoch, None);
    let protocols: Vec<_> =
        tally.protocols.iter().map(|(key, truth)| (key.to_string(), truth.high)).collect();
    let hosts: Vec<_> = tally.hosts.iter().map(|(key, truth)| (key.to_string(), truth.high)).collect();
    for (question, mut counts) in [(Question::Protocols, protocols), (Question::HeavyHitters, hosts)] {
        counts.sort_by_key(|(_, count)| std::cmp::Reverse(count.packets));
        let total = counts.iter().map(|(_, count)| *count).sum();
        let rows = counts.into_iter().map(|(key, count)| Row {
            key,
            records: count.records,
            packets: count.packets,
            bytes: count.bytes,
        });
        let window =
            Window { epoch, status: Status::Complete, missing: Vec::new(), total, rows: rows.collect() };
        seen.answers.push(Answer { question, slice: Slice::WHOLE, window, took_ms: 1.0 });
    }
    spoil(&mut seen, &world);
    let scenario = world.scenario().clone();
    let recording =
        Recording { observations: Some(seen), ..Recording::of_routers(scenario, START, truth, pace) };
    judge(&world, &recording, outages).unwrap()
}

#[track_caller]
fn assert_caught(complaint: &str, spoil: impl FnOnce(&mut Observations, &World)) {
    let report = judged(spoil);
    assert!(report.wrong.all.iter().any(|wrong| wrong.contains(complaint)), "{:?}", report.wrong);
    assert!(report.to_string().len() < 2000 && report.to_string().contains("\nFAIL"));
}

#[test]
fn a_faultless_cluster_passes_and_is_timed_by_its_slowest_edge() {
    let report = judged(|_, _| {});
    assert!(report.passed(), "{:?}", report.wrong);
    assert_eq!((report.blocks.blocked, report.blocks.spared), (1, 2));
    assert_eq!((report.floods[0].ideal_ms, report.floods[0].block_ms), (Some(500), Some(557)));
}

#[test]
fn a_flood_is_blocked_only_once_the_filter_stops_it() {
    let narrow = || matches("udp src-port 123; udp length 0-511; udp src-port 50000-65535");
    let widened = judged(|seen, _| {
        let matched = &mut seen.sightings[0].matched;
        *matched = vec![(matched[0].0, narrow()), (START.plus_ms(8000), matches("udp length 512"))];
    });
    assert_eq!((widened.passed(), widened.floods[0].block_ms), (true, Some(1007)));
    assert_caught("never stopped", |seen, _| seen.sightings[0].matched[0].1 = narrow());
    assert_caught("never stopped", |seen, _| first_rule(seen).matches.push(narrow()));
    assert_caught("through for 2000 ms", |seen, _| {
        seen.sightings[0].matched.push((START.plus_ms(10_000), narrow()))
    });
}

#[test]
fn the_result_has_the_collateral_the_routes_and_the_changes() {
    let report =
        judged(|seen, _| seen.sightings[0].matched[0].1 = matches("udp length 512; udp length 590-600"));
    let line = "filters: 2 routes, changes 1 / 1 / 1 (1), floods dropped 100.0%, collateral 11.0%\n";
    assert!(report.to_string().contains(line), "{report}");
}

#[test]
fn a_missed_late_or_half_installed_block_fails() {
    assert_caught("was not blocked", |seen, _| seen.rules.clear());
    assert_caught("reached 1 edges", |seen, _| _ = first_rule(seen).installed_at.remove(&1));
    assert_caught("never listed", |seen, _| first_rule(seen).acknowledged_at = None);
    assert_caught("after 3001 ms", |seen, _| {
        _ = first_rule(seen).installed_at.insert(1, START.plus_ms(10_001))
    });
}

#[test]
fn a_false_premature_or_doubled_block_fails() {
    let at = START.plus_ms(12_000);
    assert_caught("under 0.9", |seen, world| add_rule(seen, world.floods()[1].target, at));
    assert_caught("under 0.9", |seen, _| _ = first_rule(seen).installed_at.insert(0, START.plus_ms(7300)));
    assert_caught("under 0.9", |seen, world| add_rule(seen, world.floods()[2].target, at));
    assert_caught("no flood's target", |seen, _| add_rule(seen, "192.0.2.1/32".parse().unwrap(), at));
    assert_caught("had 2 rules", |seen, world| add_rule(seen, world.floods()[0].target, at));
}

#[test]
fn a_block_of_too_many_addresses_or_protocols_fails() {
    assert_caught("wider", |seen, world| add_rule(seen, world.floods()[0].target.supernet().unwrap(), START));
    assert_caught("matches tcp", |seen, _| {
        seen.sightings[0].matched.push((START, matches("udp; tcp length 40")))
    });
}

#[test]
fn a_storm_may_be_covered_within_its_rows_and_no_wider() {
    let cover = |length| {
        move |seen: &mut Observations, world: &World| {
            let row = world.customers().rows().iter().find(|row| row.customer == "wide-0").unwrap();
            add_rule(seen, IpNet::new_assert(row.prefix.addr(), length), START.plus_ms(10_000))
        }
    };
    let report = judged(cover(20));
    assert_eq!((report.passed(), report.blocks.storm_covered, report.blocks.storm_victims), (true, 10, 12));
    assert_caught("no flood's target", cover(19));
}

#[test]
fn a_flattering_install_time_or_an_early_withdrawal_fails() {
    assert_caught("polling", |seen, _| seen.sightings[0].appeared.start = START.plus_ms(7590));
    assert_caught("early", |seen, _| seen.sightings[0].removed_at = Some(START.plus_ms(60_000)));
}

#[test]
fn a_filter_that_lapses_unacknowledged_is_a_missed_flood_and_no_withdrawal() {
    let report = judged(|seen, _| {
        first_rule(seen).acknowledged_at = None;
        seen.sightings[0].removed_at = Some(START.plus_ms(17_000));
    });
    assert_eq!((report.blocks.missed, report.blocks.withdrawn, report.wrong.all.len()), (1, 0, 2));
    assert!(report.to_string().ends_with("FAIL: 2 wrong answers: 1 NotEverywhere, 1 Lapsed"), "{report}");
}

#[test]
fn a_filter_that_lapses_fails_even_if_its_rule_is_acknowledged_later() {
    assert_caught("lapsed", |seen, _| {
        first_rule(seen).acknowledged_at = Some(START.plus_ms(30_000));
        seen.sightings[0].removed_at = Some(START.plus_ms(17_000));
    });
}

#[test]
fn a_count_outside_its_bound_or_an_absent_heavy_hitter_fails() {
    assert_caught("truth", |seen, _| hosts(seen).rows[0].records -= 1);
    assert_caught("truth", |seen, _| hosts(seen).rows[0].packets += hosts(seen).total.packets / 1000 + 1);
    assert_caught("its total", |seen, _| hosts(seen).total.bytes += 1);
    assert_caught("does not list", |seen, _| _ = hosts(seen).rows.remove(0));
    assert_caught("no window was complete", |seen, _| seen.answers.clear());
}

#[test]
fn a_partial_window_may_be_low_but_not_high() {
    let partial = |seen: &mut Observations, records: u64| {
        hosts(seen).status = Status::Partial;
        hosts(seen).rows[0].records = records;
    };
    assert!(judged(|seen, _| partial(seen, 0)).passed());
    assert_caught("truth", |seen, _| partial(seen, 5000));
}

#[test]
fn an_outage_excuses_only_its_own_edges_and_only_until_they_should_have_caught_up() {
    let (from, to) = (START.plus_ms(6000), START.plus_ms(20_000));
    let outage = [Outage { stops_answers: true, ..cut(from, to) }];
    let installed = |edge: u32, ms: i64| {
        judged_despite(&outage, |seen, _| _ = first_rule(seen).installed_at.insert(edge, START.plus_ms(ms)))
    };
    assert_eq!(installed(1, 21_000).floods[0].block_ms, Some(550));
    assert_eq!(
        [(1, 21_000), (1, 30_001), (0, 21_000)].map(|(edge, ms)| installed(edge, ms).passed()),
        [true, false, false]
    );

    let passes = |spoil: fn(&mut Observations)| judged_despite(&outage, |seen, _| spoil(seen)).passed();
    assert!(passes(|seen| seen.unanswered.push((START.plus_ms(8000), "503".into()))));
    assert!(!passes(|seen| seen.unanswered.push((START.plus_ms(4000), "503".into()))));
    assert!(!passes(|seen| _ = first_rule(seen).installed_at.remove(&1)));
    assert!(!passes(|seen| hosts(seen).total.bytes += 1));
}

#[test]
fn an_outage_excuses_no_block_that_was_overdue_before_it_and_no_silence_that_it_did_not_cause() {
    let (from, to) = (START.plus_ms(15_000), START.plus_ms(20_000));
    let outage = [cut(from, to)];
    let passes = |spoil: fn(&mut Observations)| judged_despite(&outage, |seen, _| spoil(seen)).passed();
    assert!(passes(|_| ()));
    assert!(!passes(|seen| _ = first_rule(seen).installed_at.insert(1, START.plus_ms(21_000))));
    assert!(!passes(|seen| seen.unanswered.push((START.plus_ms(16_000), "503".into()))));
}

#[test]
fn a_stall_may_move_records_to_the_next_partial_window_but_not_double_them() {
    let stalled = |worst_delay_ms| Pace { worst_delay_ms, ..Pace::default() };
    let missing = || vec![Lack { kind: "exporter".into(), name: String::new(), reason: "stalled".into() }];
    let with_a_high_row = |pace, times: u64| {
        judged_at(pace, &[], |seen, _| {
            let window = hosts(seen);
            (window.status, window.missing, window.rows[0].records) =
                (Status::Partial, missing(), times * window.rows[0].records);
        })
    };
    let verdicts =
        [(0, 2), (2000, 2), (2000, 20)].map(|(ms, times)| with_a_high_row(stalled(ms), times).passed());
    assert_eq!(verdicts, [false, true, false]);
    let with_tenths = |tenths: [u64; 2]| {
        judged_at(stalled(2000), &[], |seen, _| {
            let (last, total) = (hosts(seen).epoch, hosts(seen).total);
            for (epoch, tenths) in (last + 1..).zip(tenths) {
                let (total, rows) = (total.map(|all| all * tenths / 10), Vec::new());
                let window = Window { epoch, status: Status::Partial, missing: missing(), total, rows };
                seen.answers.push(Answer {
                    question: Question::Again,
                    slice: Slice::WHOLE,
                    window,
                    took_ms: 1.0,
                });
            }
        })
    };
    assert_eq!([[2, 15], [10, 15]].map(|tenths| with_tenths(tenths).passed()), [true, false]);
}

/// The kinds of wrong answer where a storm's row has these covers, each from one moment to another.
fn pulse_under(covers: &[(i64, Option<i64>)], spoil: fn(&mut Observations)) -> Vec<Kind> {
    judged_pulse(covers, &[], spoil).wrong.counts.into_keys().collect()
}

fn judged_pulse(covers: &[(i64, Option<i64>)], outages: &[Outage], spoil: fn(&mut Observations)) -> Report {
    let scenario = SCENARIO.replace("count = 12", "count = 12, rows = 1");
    judged_in(&scenario, Pace::default(), outages, |seen, world| {
        let row = world.customers().rows().iter().find(|row| row.customer == "wide-0").unwrap();
        for (from_ms, to_ms) in covers {
            add_rule(seen, row.prefix, START.plus_ms(*from_ms));
            seen.sightings.last_mut().unwrap().removed_at = to_ms.map(|ms| START.plus_ms(ms));
        }
        spoil(seen);
    })
}

fn cover(seen: &mut Observations) -> &mut Rule {
    seen.rules.get_mut("rule-1").unwrap()
}

#[test]
fn a_pulse_must_be_stopped_in_time_everywhere_and_without_a_gap() {
    assert_eq!(pulse_under(&[(8000, None)], |_| ()), []);
    assert_eq!(pulse_under(&[(9500, Some(11_000)), (11_000, None)], |_| ()), []);
    assert_eq!(pulse_under(&[(9500, Some(11_000)), (11_001, None)], |_| ()), [Kind::Lapsed]);
    assert_eq!(pulse_under(&[(7000, Some(8000))], |_| ()), [Kind::StormMissed]);
    assert_eq!(pulse_under(&[(12_200, None)], |_| ()), [Kind::StormLate]);
    let slow_edge = |seen: &mut Observations| _ = cover(seen).installed_at.insert(1, START.plus_ms(12_200));
    assert_eq!(pulse_under(&[(9500, None)], slow_edge), [Kind::StormLate]);
    assert_eq!(
        pulse_under(&[(9500, None)], |seen| _ = cover(seen).installed_at.remove(&1)),
        [Kind::NotEverywhere]
    );
    assert_eq!(
        pulse_under(&[(9500, None)], |seen| seen.sightings[1].matched[0].1 = matches("tcp")),
        [Kind::StormMissed]
    );
}

#[test]
fn a_filter_that_no_sweep_saw_proves_nothing_of_the_other_edges() {
    let unswept = |seen: &mut Observations| _ = seen.rules.remove("rule-1");
    let replaced_at = |ms| judged_pulse(&[(9500, Some(ms)), (ms, None)], &[], unswept);
    let (soon, late) = (replaced_at(11_000), replaced_at(12_500));
    assert!(soon.passed() && soon.blocks.storm_ms.iter().all(|ms| *ms > 1900), "{soon}");
    assert!(late.to_string().contains("in time: 0 floods, 12 storm's victims"), "{late}");
    assert!(late.to_string().ends_with("1 Unknown"), "{late}");
    assert_eq!(pulse_under(&[(9500, Some(14_000))], unswept), [Kind::Unknown]);
    assert_eq!(pulse_under(&[(9500, None)], unswept), [Kind::NotEverywhere]);
}

#[test]
fn a_filter_that_is_removed_later_must_still_have_reached_every_edge() {
    let at_one_edge = |seen: &mut Observations| _ = cover(seen).installed_at.remove(&1);
    assert_eq!(pulse_under(&[(9500, Some(80_000))], |_| ()), []);
    assert_eq!(pulse_under(&[(9500, Some(80_000))], at_one_edge), [Kind::NotEverywhere]);
    assert_eq!(pulse_under(&[(9500, Some(14_000))], at_one_edge), [Kind::Unknown]);
}

#[test]
fn a_covers_install_time_must_agree_with_the_polls() {
    let flattered = |seen: &mut Observations| seen.sightings[1].appeared.start = START.plus_ms(9540);
    assert_eq!(pulse_under(&[(9500, None)], flattered), [Kind::InstallTime]);
}

#[test]
fn a_wiped_edge_leaves_unknown_what_it_owed_before_and_is_excused_for_the_rest() {
    let wiped_at = |ms| [Outage { wiped: true, ..cut(START.plus_ms(ms), START.plus_ms(20_000)) }];
    let refilled = |seen: &mut Observations| {
        seen.rules.values_mut().for_each(|rule| _ = rule.installed_at.insert(1, START.plus_ms(21_000)))
    };
    let verdict = |ms, spoil| {
        let report = judged_pulse(&[(9500, None)], &wiped_at(ms), spoil);
        (report.passed(), report.blocks.unknown, report.blocks.storm_unknown)
    };
    assert_eq!(verdict(9000, refilled), (true, 0, 0));
    assert_eq!(verdict(11_000, refilled), (false, 1, 0));
    assert_eq!(verdict(15_000, refilled), (false, 1, 12));
    assert_eq!(verdict(15_000, |_| ()), (true, 0, 0));
}

#[test]
fn one_unknown_block_in_a_hundred_is_rare_and_two_are_not() {
    let passes = |unknown| {
        let mut wrong = Wrong::default();
        expect_rare(unknown, 100, "filters", &mut wrong);
        wrong.all.is_empty()
    };
    assert_eq!([1, 2].map(passes), [true, false]);
}

#[test]
fn a_slice_of_a_breakdown_must_have_all_of_its_own_rows_and_no_others() {
    let lacks_a_row = |nth: usize| {
        let report = judged(|seen, _| {
            let first = hosts(seen).rows.remove(0).key;
            let own = (0..2).find(|nth| Slice { nth: *nth, of: 2 }.has(&first)).unwrap();
            let slice = Slice { nth: own + nth, of: 2 };
            hosts(seen).rows.retain(|row| slice.has(&row.key));
            seen.answers[1].slice = slice;
        });
        !report.passed()
    };
    assert_eq!([0, 1].map(lacks_a_row), [true, false]);
}

#[test]
fn a_scenarios_goals_hold_for_floods_at_twice_the_limit_in_what_an_outage_left() {
    let passes = |near_ms: u32, far_ms: u32, outages: &[Outage]| {
        let goals =
            format!("cluster = {{ block_near_outage_ms_most = {near_ms}, block_ms_most = {far_ms} }}");
        judged_in(&format!("{goals}{SCENARIO}"), Pace::default(), outages, |_, _| ()).passed()
    };
    let outage = |export_left| [Outage { export_left, ..cut(START.plus_ms(6000), START.plus_ms(6500)) }];
    assert_eq!([passes(0, 557, &[]), passes(557, 556, &[])], [true, false]);
    assert_eq!([passes(550, 0, &outage(None)), passes(549, 900, &outage(None))], [true, false]);
    assert!(passes(0, 0, &outage(Some(0.8))));
}

#[test]
fn a_change_that_is_slow_refused_or_lost_fails() {
    let change = |ms: Option<i64>| (START, ms.map(|ms| START.plus_ms(ms)));
    assert!(judged(|seen, _| seen.changes.in_force.push(change(Some(10_000)))).passed());
    assert_caught("into force", |seen, _| seen.changes.in_force.push(change(Some(10_001))));
    assert_caught("into force", |seen, _| seen.changes.in_force.push(change(None)));
    assert_caught("acknowledged change", |seen, _| seen.changes.lost.push("it is gone".into()));
    let idle =
        judged_in(&format!("cluster.changes_per_second = 1{SCENARIO}"), Pace::default(), &[], |_, _| ());
    assert!(idle.to_string().ends_with("1 Unknown"), "{idle}");
}

#[test]
fn machines_that_each_listed_their_own_edges_join_into_one_rule() {
    let part = |edges: std::ops::Range<u32>, observations| {
        let mut rule = Rule::new("10.0.0.1/32".parse().unwrap());
        rule.installed_at.extend(edges.map(|edge| (edge, START.plus_ms((edge * 7 % 10).into()))));
        rule.condense();
        let routers = Recording::of_routers(Scenario::default(), START, Default::default(), Pace::default());
        Recording { swept: [("rule".to_owned(), rule)].into(), observations, ..routers }
    };
    let mut all = part(1..5, None);
    all.join(part(0..1, Some(Observations::default()))).unwrap();
    all.join(part(5..10, None)).unwrap();
    let rule = &all.observations.unwrap().rules["rule"];
    assert_eq!((rule.edges(), rule.installed_at.values().max()), (10, Some(&START.plus_ms(9))));
}
