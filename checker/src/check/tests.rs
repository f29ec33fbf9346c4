//! The checks can fail: each test spoils one thing in a faultless record.

use std::ops::Range;

use super::{Auditor, Report, all};
use crate::matches::Match;
use crate::plan::{Plan, TICKS, UDP};
use crate::record::{
    Answer, Breakdown, Count, Fault, Harm, Listings, NO_ANSWER, Period, Record, Row, Rule, Sighting, Status,
};
use crate::truth::{Key, truth};
use crate::untidy::Pace;
use crate::watch::SUMMARY;

/// Everyday traffic, and a flood from second 2 to second 4.
fn plan() -> Plan {
    let mut plan = Plan::silent(1, 90.0, 4, 1);
    plan.background(100.0, 2);
    plan.slack_ms = 250;
    let victim = plan.victim();
    plan.flood(victim, 400.0, 2.0..4.0);
    plan
}

fn answer(plan: &Plan, period: Period, seconds: Range<i64>) -> Answer {
    let count = |[records, packets, bytes]: [u64; 3]| Count { records, packets, bytes };
    let truth = truth(plan, seconds.clone(), SUMMARY, &[]);
    let mut rows = Vec::new();
    for (key, bounds) in &truth.rows {
        let Key::Name(key) = key else { panic!("protocols have names") };
        rows.push(Row { key: (*key).into(), count: count(bounds.least) });
    }
    rows.sort_by_key(|row| std::cmp::Reverse(row.count.packets));
    let (epoch, total, missing) = (seconds.start, count(truth.total.least), Vec::new());
    let status = Status::Complete;
    let body = Breakdown {
        epoch,
        status,
        missing,
        stale: false,
        age_ms: 0,
        precision_ms: Some(plan.slack_ms),
        revised: false,
        saved: true,
        superseded: false,
        total,
        rows,
        audited: None,
        spilled: false,
    };
    let asked = seconds.end as f64 + 3.0;
    Answer {
        node: "controller".into(),
        during: asked..asked,
        period,
        query: SUMMARY,
        code: 200,
        body: Ok(body),
    }
}

/// A listing each second, with the flood's rule in those of `polls`.
pub(super) fn listings(plan: &Plan, polls: Range<usize>) -> Vec<Listings> {
    let (target, protocols) = (plan.blocks[0].target, vec!["udp".into()]);
    let rule = Rule {
        id: "r".into(),
        target,
        protocols,
        matches: None,
        except: Vec::new(),
        detected_at: None,
        installed_at: None,
        acknowledged_at: None,
        state: None,
        collateral: None,
    };
    let sightings = vec![Sighting { rule, polls }];
    let polls = (0..90).map(|second| f64::from(second)..f64::from(second)).collect();
    vec![Listings { polls, sightings, ..Listings::default() }]
}

fn broken_by(spoil: impl FnOnce(&Plan, &mut Record)) -> Vec<String> {
    let plan = plan();
    let mut answers: Vec<_> = (10..14).map(|at| answer(&plan, Period::Window(at), at..at + 1)).collect();
    answers.push(answer(&plan, Period::Minute(10), 10..70));
    let mut record = Record {
        answers,
        rules: listings(&plan, 3..67),
        filters: listings(&plan, 3..67),
        ..Record::default()
    };
    spoil(&plan, &mut record);
    let mut report = Report::default();
    all(&plan, &record, &mut report);
    report.findings.into_keys().map(|(_, promise)| promise).collect()
}

fn first(record: &mut Record) -> &mut Breakdown {
    record.answers[0].body.as_mut().unwrap()
}

#[test]
fn a_faultless_record_passes() {
    assert!(broken_by(|_, _| ()).is_empty());
}

#[test]
fn one_record_counted_twice_is_caught() {
    assert!(
        broken_by(|_, record| first(record).total.records += 1)
            .contains(&"P2: no count is over its bound".into())
    );
}

#[test]
fn a_record_may_land_next_door_in_the_first_seconds_but_not_twice() {
    let moved = |taken_from_neighbour: u64| {
        broken_by(|plan, record| {
            for at in 0..7 {
                let mut answer = answer(plan, Period::Window(at), at..at + 1);
                let body = answer.body.as_mut().unwrap();
                if at < 6 {
                    body.status = Status::Partial;
                }
                match at {
                    0 => body.total.records += 100,
                    1 => body.total.records -= taken_from_neighbour,
                    _ => {}
                }
                record.answers.push(answer);
            }
        })
        .contains(&"a record lands in exactly one window".into())
    };
    assert_eq!((moved(100), moved(0)), (false, true));
}

#[test]
fn a_rule_that_is_still_withdrawing_past_its_time_with_every_edge_up_is_caught() {
    let broken = broken_by(|plan, record| {
        let mut withdrawing = listings(plan, 67..75).remove(0).sightings.remove(0);
        withdrawing.rule.state = Some("withdrawing".into());
        record.rules[0].sightings.push(withdrawing);
    });
    assert_eq!(broken, ["P3: a rule goes after 65 quiet seconds, and an orphan after 10"]);
}

#[test]
fn a_complete_row_that_is_one_byte_low_is_caught() {
    assert_eq!(
        broken_by(|_, record| first(record).rows[0].count.bytes -= 1),
        ["P2: no complete count is low"]
    );
}

#[test]
fn a_complete_window_whose_total_changes_within_its_bounds_is_caught() {
    let broken = broken_by(|plan, record| {
        let [before, mut after] = [(); 2].map(|()| answer(plan, Period::Window(3), 3..4));
        after.body.as_mut().unwrap().total.records += 1;
        record.answers.extend([before, after]);
    });
    assert_eq!(broken, ["a complete window has one total, unless it says that it was revised"]);
}

#[test]
fn a_window_that_hides_its_slack_is_caught() {
    let broken = broken_by(|_, record| first(record).precision_ms = Some(50));
    assert_eq!(broken, ["a window gives its exporters' greatest slack"]);
}

#[test]
fn an_early_withdrawal_is_caught() {
    let broken = broken_by(|plan, record| record.filters = listings(plan, 3..62));
    assert_eq!(broken, ["P3: a rule is neither lost nor withdrawn early"]);
}

#[test]
fn a_late_block_is_caught() {
    assert_eq!(broken_by(|plan, record| record.filters = listings(plan, 6..67)), ["P1: blocked in time"]);
}

#[test]
fn a_rule_on_another_target_is_caught() {
    let broken =
        broken_by(|_, record| record.filters[0].sightings[0].rule.target = "172.16.0.0/12".parse().unwrap());
    assert!(broken.contains(&"no false or over-wide block".into()));
}

#[test]
fn a_saved_minute_that_vanishes_is_caught() {
    let broken = broken_by(|plan, record| {
        let saved = answer(plan, Period::Minute(10), 10..70);
        record.answers.push(Answer { during: 80.0..80.0, code: 404, body: Err(String::new()), ..saved });
    });
    assert_eq!(broken, ["P4: a saved minute is never lost"]);
}

#[test]
fn a_run_with_no_complete_window_does_not_pass() {
    assert_eq!(broken_by(|_, record| record.answers.clear()), ["some windows are complete"]);
}

#[test]
fn an_audit_catches_a_low_row_before_it_drops_the_rows() {
    let plan = plan();
    let [mut right, mut low] = [(); 2].map(|()| answer(&plan, Period::Window(10), 10..11));
    low.body.as_mut().unwrap().rows[0].count.bytes -= 1;
    let auditor = Auditor::new(&plan, 0, &[]);
    assert_eq!(auditor.audit(&mut right), None);
    assert_eq!(auditor.audit(&mut low).unwrap().0, "P2: no complete count is low");
    let [right, low] = [right, low].map(|answer| answer.body.unwrap());
    assert!(right.rows.is_empty());
    assert_ne!(right.digest_of_rows(), low.digest_of_rows());
}

#[test]
fn a_healthy_controller_that_gives_no_answer_is_caught() {
    let broken = broken_by(|plan, record| {
        let asked = answer(plan, Period::Window(10), 10..11);
        record.answers.push(Answer { code: NO_ANSWER, body: Err(String::new()), ..asked });
    });
    assert_eq!(broken, ["a healthy controller answers while every shard has a majority"]);
}

#[test]
fn a_filter_that_claims_to_be_older_than_it_is_is_caught() {
    let broken = broken_by(|_, record| record.filters[0].sightings[0].rule.installed_at = Some(1500.0));
    assert_eq!(broken, ["a filter is in force from its installed_at"]);
}

#[test]
fn only_a_failover_during_the_quiet_count_excuses_a_late_withdrawal() {
    let late_beside = |node: &str, at: f64| {
        broken_by(|plan, record| {
            record.filters = listings(plan, 3..80);
            record.faults.push(Fault { node: node.into(), harm: Harm::Down, during: at..at + 1.0 });
        })
    };
    assert!(late_beside("controller-0", 30.0).is_empty());
    assert_eq!(late_beside("controller-0", 85.0).len(), 1);
    assert_eq!(late_beside("aggregator-0-0", 30.0).len(), 1);
}

#[test]
fn a_filter_may_not_lapse_at_an_edge_that_was_cut_off_before_the_commit() {
    let broken = broken_by(|plan, record| {
        record.rules[0].sightings[0].rule.acknowledged_at = Some(2900.0);
        record.filters = listings(plan, 3..12);
        record.filters[0].sightings.extend(listings(plan, 21..67).remove(0).sightings);
        record.faults.push(Fault { node: String::new(), harm: Harm::Cut, during: 3.0..20.0 });
    });
    assert_eq!(broken, ["P3: a rule is neither lost nor withdrawn early"]);
}

#[test]
fn a_record_counted_twice_in_a_partial_stretch_is_caught() {
    let broken = broken_by(|_, record| {
        let body = record.answers[1].body.as_mut().unwrap();
        (body.status, body.audited) = (Status::Partial, Some(0));
        body.total.records += 1;
    });
    assert!(broken.contains(&"nothing counts twice over a stretch of partial windows".into()));
}

#[test]
fn matches_that_miss_the_flood_or_belie_the_protocols_are_caught() {
    let broken = |protocol: &str, length| {
        let only = Match { protocol: protocol.into(), length: Some(length), ..Match::default() };
        broken_by(|_, record| record.filters[0].sightings[0].rule.matches = Some(vec![only]))
    };
    assert!(broken("udp", [382, 400]).is_empty());
    assert_eq!(broken("udp", [0, 399]), ["a filter's matches leave less than the limit"]);
    assert!(broken("tcp", [382, 400]).contains(&"protocols lists exactly the matches' protocols".into()));
}

#[test]
fn a_filter_that_loses_a_protocol_is_caught() {
    let broken = broken_by(|plan, record| {
        record.filters = listings(plan, 3..9);
        record.filters[0].sightings[0].rule.protocols.push("tcp".into());
        record.filters[0].sightings.extend(listings(plan, 9..67).remove(0).sightings);
    });
    assert!(broken.contains(&"only an operator narrows a rule".into()));
}

#[test]
fn random_sampling_has_the_mean_and_the_variance_of_a_poisson_count() {
    let mut plan = Plan::silent(1, 600.0, 4, 1);
    let victim = plan.victim();
    plan.wire(victim, &[UDP], 150.0, 0.0..600.0, &[1000], Pace::Random);
    let count =
        |second: i64| plan.streams[0].before((second + 1) * TICKS) - plan.streams[0].before(second * TICKS);
    let mean = (0..600).map(count).sum::<u64>() as f64 / 600.0;
    let variance = (0..600).map(|second| (count(second) as f64 - mean).powi(2)).sum::<f64>() / 600.0;
    assert!((148.0..152.0).contains(&mean) && (120.0..180.0).contains(&variance), "{mean}, {variance}");
}
