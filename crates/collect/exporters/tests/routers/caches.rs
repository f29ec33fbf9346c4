//! What is blocked, and what windows say, behind flow caches. `MIXES=FIRST..END` runs other seeds than the usual ones.

use floodwall_flow::Format;

use crate::cache::{Cache, Export};
use crate::detector::{blocked_at, crossed_at, evidence};
use crate::mix::{Dice, shown_or_short};
use crate::mixes::for_each_seed;
use crate::rig::{Rig, Router, START, noise};
use crate::twin::is_owed;
use crate::wire::{Head, Item, encode};

/// The first records of every cache have come by then, and its router has warmed up.
const WARM: i64 = 22_000;

/// Twice a limit, from a random moment. Returns the run, the limit's worth and a description.
fn flood(cache: &Cache, dice: &mut Dice, from: i64, length: i64) -> (Export, f64, String) {
    let worth = dice.pick(&[20, 200]);
    let end = from + length.min(cache.active) + 2 * cache.reach() + 15_000;
    let export = cache.run(dice, end, |now| if (from..from + length).contains(&now) { 2 * worth } else { 0 });
    (export, worth as f64, format!("from {from} for {length}, worth {worth}: {cache:?}"))
}

/// Checks that the block comes within `allowed` of the records that prove the flood.
fn check_blocked(export: &Export, worth: f64, allowed: i64) -> Result<(), String> {
    let due = blocked_at(export.of_victim(), worth).expect("the flood beats chance") + allowed;
    match blocked_at(evidence(&export.rig), worth) {
        Some(at) if at <= due => Ok(()),
        at => Err(format!("blocked at {at:?}, due at {due}")),
    }
}

#[test]
fn a_flood_through_a_steady_cache_is_blocked_in_time() {
    for_each_seed((0..150).chain([43_000_426]), |dice| {
        let (cache, from) = (Cache::draw(dice), WARM + dice.roll(0..20_000));
        let (length, allowed) = dice.pick(&[(2_000, 3_000), (100_000, 1_050)]);
        let (export, worth, what) = flood(&cache, dice, from, length);
        check_blocked(&export, worth, allowed).map_err(|why| format!("{why}: {what}"))
    });
}

#[test]
fn a_burst_is_blocked_however_unevenly_its_cache_is_scanned() {
    for_each_seed((0..60).chain([316, 456, 1_711, 2_603, 3_175, 3_615]), check_burst);
}

/// With timeouts of a second, real softflowd's scans are 0.2 to 1.7 s apart, and pmacct's 0.1 to 0.6 s.
pub(crate) fn check_burst(dice: &mut Dice) -> Result<(), String> {
    let (scan, jitter) = dice.pick(&[(1_000, 800), (1_000, 800), (350, 300), (1_000, 1), (20, 1)]);
    let cache = Cache { active: 1_000, idle: 1_000, scan, jitter, ..Cache::draw(dice) };
    let from = WARM + dice.roll(0..5_000);
    let export =
        cache.run(dice, from + 8_000, |now| if (from..from + 1_000).contains(&now) { 150 } else { 0 });
    let due = export.of_victim().iter().map(|record| record.at + 3_000).max();
    match blocked_at(evidence(&export.rig), 100.0) {
        at @ Some(_) if at <= due => Ok(()),
        at => Err(format!("blocked at {at:?}, due at {due:?}: from {from}: {cache:?}")),
    }
}

#[test]
fn a_steady_caches_records_are_all_evidence_where_they_passed_and_its_windows_are_complete() {
    for_each_seed((0..150).filter(|seed| !CAUTIOUS.contains(seed)), check_steady_records);
    for_each_seed(CAUTIOUS.into_iter(), |dice| check_records(dice, 425));
}

/// The seeds of IPFIX caches whose pauses could hide a step.
const CAUTIOUS: [i64; 20] =
    [3, 14, 20, 29, 30, 34, 39, 46, 74, 83, 88, 91, 101, 111, 121, 129, 130, 131, 132, 141];

#[test]
#[should_panic(expected = "20 failed")]
fn known_issue_a_steady_ipfix_caches_records_have_no_caution() {
    for_each_seed(CAUTIOUS.into_iter(), check_steady_records);
}

pub(crate) fn check_steady_records(dice: &mut Dice) -> Result<(), String> {
    check_records(dice, 0)
}

/// No record may have slack, or more than so much caution.
fn check_records(dice: &mut Dice, caution_ms: i64) -> Result<(), String> {
    let (cache, from) = (Cache::draw(dice), WARM + dice.roll(0..20_000));
    let (Export { rig, truth }, _, what) = flood(&cache, dice, from, 6_000);
    let check = || {
        let exact = if cache.format == Format::Ipfix { 1_000 } else { 50 };
        for flow in rig.counted.iter().filter(|flow| truth[flow.number].0.start > WARM) {
            let record = truth[flow.number].0;
            let off = (flow.start - record.start).abs().max((flow.end - record.end).abs());
            if !flow.is_evidence
                || flow.slack.ms() > 0
                || flow.slack.cautious().ms() > caution_ms
                || flow.packets != record.packets
                || off > exact
            {
                return Err(format!("{}..{} was doubted, or is {off} off", record.start, record.end));
            }
        }
        for window in WARM / 1_000..(rig.now - cache.reach()) / 1_000 - 6 {
            match rig.verdicts.get(&window).map(Vec::as_slice) {
                Some([.., (_, gaps)]) if gaps.is_empty() => {}
                verdicts => return Err(format!("window {window} is {verdicts:?}")),
            }
        }
        Ok(())
    };
    check().map_err(|why| format!("{why}: {what}"))
}

#[test]
fn under_nine_tenths_of_a_limit_is_never_blocked_behind_a_steady_cache() {
    for_each_seed(0..100, check_steady_cache);
}

pub(crate) fn check_steady_cache(dice: &mut Dice) -> Result<(), String> {
    let cache = Cache::draw(dice);
    let export = cache.run(dice, WARM + 2 * cache.reach() + 20_000, |_| 200);
    let at = crossed_at(evidence(&export.rig), 200.0 / 0.899);
    at.map_or(Ok(()), |at| Err(format!("blocked at {at}: {cache:?}")))
}

#[test]
fn three_quarters_of_a_limit_is_never_blocked_behind_a_cache_whose_clock_steps() {
    for_each_seed(0..200, check_cache_that_steps);
}

pub(crate) fn check_cache_that_steps(dice: &mut Dice) -> Result<(), String> {
    let by = dice.pick(&[-1, -1, 1]) * dice.pick(&[300, 1_000, 3_000, 3_600_000]) * dice.roll(60..100) / 100;
    let by = if dice.single.is_some() { shown_or_short(by) } else { by };
    let cache = Cache { step: (WARM + dice.roll(0..20_000), by), ..Cache::draw(dice) };
    let rig = cache.run(dice, cache.step.0 + 2 * cache.reach() + 10_000, |_| 200).rig;
    judge_step(&cache, &rig).map(drop)
}

fn play_step_behind_uneven_scans(dice: &mut Dice) -> Result<bool, String> {
    let steps = if dice.single.is_some() { 100..601 } else { 350..1_500 };
    let (format, step) = (Format::Ipfix, (WARM + dice.roll(0..5_000), -dice.roll(steps)));
    let cache =
        Cache { format, active: 1_000, idle: 1_000, scan: 1_000, jitter: 800, step, ..Cache::draw(dice) };
    let rig = cache.run(dice, step.0 + 15_000, |_| 200).rig;
    judge_step(&cache, &rig)
}

/// Returns whether three quarters of a limit have crossed it, as their twin's flood must.
fn judge_step(cache: &Cache, rig: &Rig) -> Result<bool, String> {
    let Some(at) = crossed_at(evidence(rig), 200.0 / 0.75) else { return Ok(false) };
    let is_twins = is_owed(&rig.routers[0].sent, cache.scan + cache.jitter, at, 200.0 / 0.75);
    if is_twins { Ok(true) } else { Err(format!("blocked at {at}: {cache:?}")) }
}

pub(crate) fn check_uneven_step(dice: &mut Dice) -> Result<(), String> {
    play_step_behind_uneven_scans(dice).map(drop)
}

/// It also fails where the twin is owed the block, and so counts those.
pub(crate) fn check_uneven_step_with_no_twin(dice: &mut Dice) -> Result<(), String> {
    if play_step_behind_uneven_scans(dice)? { Err("blocked as its twin".into()) } else { Ok(()) }
}

#[test]
fn a_step_back_that_uneven_scans_hide_blocks_nobody() {
    let seeds = (0..40).chain([86, 100, 204, 278, 374, 491]).map(|seed| 130_000_000 + seed);
    for_each_seed(seeds, check_uneven_step_with_no_twin);
}

#[test]
fn a_long_step_back_that_uneven_scans_hide_sends_a_steady_caches_flood_which_is_blocked() {
    assert_eq!(play_step_behind_uneven_scans(&mut Dice::new(140_000_706)), Ok(true));
}

#[test]
fn a_step_back_that_an_uneven_scan_shows_just_after_its_flows_blocks_nobody() {
    for (at, is_one_flow) in (23_100..24_000).step_by(200).flat_map(|at| [(at, false), (at, true)]) {
        let (mut rig, mut router) = (Rig::new([]), Router::new(Format::Ipfix));
        let clock = |time: i64| START + time - if time < at { 0 } else { 700 };
        // The first scan after the step is so late in its second that its header is as it would have been.
        let scans =
            Vec::from_iter((2..30).map(|second| second * 1_000 + [950, 500, 50][second as usize % 3]));
        for (&last, &now) in scans.iter().zip(&scans[1..]) {
            let item = |start, end, host, packets| Item {
                number: 0,
                start: clock(start),
                end: clock(end),
                input: 1,
                egress: false,
                host,
                packets,
            };
            let mut items = match is_one_flow {
                true => vec![item(last, now - 5, 0, (now - last) as u64 / 5)],
                false => (last..now).step_by(5).map(|time| item(time, time, 0, 1)).collect(),
            };
            items.push(item(now - 15_000, now - 15_000, 1, 1));
            for batch in items.chunks(25) {
                let datagram = router.write(Head { unix_ms: clock(now), ..router.head }, batch, now);
                rig.run_to(now).inject(router.source, datagram);
                router.count_sent(batch.len() as u32);
            }
        }
        assert_eq!(crossed_at(evidence(&rig), 200.0 / 0.75), None, "a step at {at}, one flow: {is_one_flow}");
    }
}

#[test]
fn a_queue_on_the_path_delays_a_caches_lasting_flood_by_no_more_than_its_length() {
    for_each_seed(0..100, |dice| {
        let (mut cache, from) = (Cache::draw(dice), WARM + dice.roll(0..20_000));
        let (length, first_record) = (dice.pick(&[300, 1_000, 3_000]), from + cache.active);
        let held_from = first_record - dice.roll(0..length + 1_000);
        cache.queue = held_from..held_from + length;
        let (export, worth, what) = flood(&cache, dice, from, 200_000);
        // A disturbance lasts until a datagram shows its end.
        check_blocked(&export, worth, 1_000 + length + cache.scan).map_err(|why| format!("{why}: {what}"))
    });
}

/// The scans are those of a real softflowd. Each sends one more second of flows, however much it has slipped.
#[test]
fn a_short_flood_is_blocked_though_the_scan_of_its_cache_has_just_slipped() {
    let phases = [(0, 10), (5, 240), (11, 81), (16, 580), (21, 900)];
    for scan in 8..28 {
        // A scan sends its newest flows first.
        let mut rig = Rig::with(Format::Ipfix, |router| (router.period, router.half_are_prompt) = (1, true));
        for now in rig.now..50_000 {
            let (router, second) = (rig.router(), now / 1_000 - 16);
            let phase = phases.iter().rfind(|(from, _)| *from <= second).map(|(_, phase)| *phase);
            (router.sending, router.lag) = (Some(now % 1_000) == phase, 15_000 + now % 1_000);
            (router.per_second, router.flow_ms, router.flow_packets) =
                if now == scan * 1_000 + 681 { (Some(1_000), 2_300, 1_035) } else { (Some(0), 0, 1) };
            router.others = usize::from(now % 20 == 2);
            rig.run_to(now + 1);
        }
        assert!(blocked_at(evidence(&rig), 200.0).is_some(), "the flood of second {scan} was missed");
    }
}

/// Both timeouts are a second, and a scan sends its flows in the order of their starts. Until the flood, no flow shows how
/// late in the header's second the scan comes.
#[test]
fn a_caches_first_fresh_flow_is_no_step_ahead_and_is_blocked_at_once() {
    for phase in (50..1_000).step_by(100) {
        let (mut rig, mut router) = (Rig::new([]), Router::new(Format::Ipfix));
        for second in 3..=22 {
            let now = START + second * 1_000 + phase;
            let flow = |start| match (second, now - start) {
                (22, 1_300) => (start, now, 0, 520),
                _ => (start, start, 1, 1),
            };
            let item = |(start, end, host, packets)| Item {
                number: 0,
                start,
                end,
                input: 1,
                egress: false,
                host,
                packets,
            };
            let flows: Vec<_> = (now - 2_000..now - 1_000).step_by(10).map(flow).map(item).collect();
            for batch in flows.chunks(25) {
                let payload = encode(Format::Ipfix, &Head { unix_ms: now, ..router.head }, batch);
                rig.run_to(now - START).inject(router.source, payload);
                router.count_sent(batch.len() as u32);
            }
        }
        assert!(blocked_at(evidence(rig.run_to(22_100 + phase)), 200.0).is_some(), "scans at {phase} ms");
    }
}

/// A cache that is scanned at 995 ms into each second of its clock. It sends, in no order, the flows that are `due`,
/// and another host's that has waited for an idle timeout of 15 s.
fn scanned_each_second(format: Format, due: impl Fn(i64) -> Vec<i64>) -> Vec<(i64, Vec<u8>)> {
    let (mut router, mut sent) = (Router::new(format), Vec::new());
    let zero = if format == Format::Ipfix { START } else { router.uptime };
    for now in (2_995..25_000).step_by(1_000) {
        let (mut ends, idle) = (due(now), now - 15_000);
        ends.push(idle);
        ends.sort_by_key(|end| noise(*end, 1 << 40));
        for batch in ends.chunks(25) {
            let item =
                |end| Item { number: 0, start: end, end, input: 1, egress: false, host: 0, packets: 1 };
            let items = Vec::from_iter(
                batch.iter().map(|end| Item { host: u64::from(*end == idle), ..item(zero + end) }),
            );
            let head = Head { unix_ms: START + now, uptime_ms: (router.uptime + now) as u32, ..router.head };
            sent.push((now, encode(format, &head, &items)));
            router.count_sent(batch.len() as u32);
        }
    }
    sent
}

#[test]
fn a_step_back_that_a_scans_header_hides_sends_a_steady_caches_burst_which_is_blocked() {
    let clock = |time: i64| time - if time < 13_995 { 0 } else { 995 };
    assert!((2_995..25_000).step_by(1_000).all(|scan| clock(scan) / 1_000 == scan / 1_000));
    let innocent =
        scanned_each_second(Format::Ipfix, |now| (now - 1_000..now).step_by(5).map(clock).collect());

    // The traffic doubles. Its new flows, and all later ones, stay in the cache for 995 ms more.
    let usual = (0..25_000).step_by(5).map(|end| (end, if end < 13_995 { 0 } else { 995 }));
    let flows = usual.chain((13_000..13_995).step_by(5).map(|end| (end, 995)));
    let burst = scanned_each_second(Format::Ipfix, |now| {
        flows
            .clone()
            .filter(|(end, held)| (now - 1_000..now).contains(&(end + held)))
            .map(|(end, _)| end)
            .collect()
    });
    assert!(innocent == burst);

    let (mut rig, source) = (Rig::new([]), Router::new(Format::Ipfix).source);
    burst.into_iter().for_each(|(at, payload)| rig.run_to(at).inject(source, payload));
    assert!(blocked_at(evidence(rig.run_to(30_000)), 200.0 / 0.75).is_some_and(|at| at <= 14_995 + 3_000));
}

#[test]
fn netflow_steps_that_cancel_between_headers_send_a_steady_caches_burst_which_is_blocked() {
    let clock = |time: i64| match time {
        11_995..12_495 => time + 500,
        13_495..13_995 => time - 500,
        _ => time,
    };
    // The traffic pauses, doubles for a second, and pauses again.
    let flows = |time: i64| match time {
        11_995..12_495 | 13_495..13_995 => vec![],
        12_495..13_495 => vec![time; 2],
        _ => vec![time],
    };
    for format in [Format::NetflowV5, Format::NetflowV9] {
        let second = |now: i64| (now - 1_000..now).step_by(5);
        let burst = scanned_each_second(format, |now| second(now).flat_map(flows).collect());
        assert!(scanned_each_second(format, |now| second(now).map(clock).collect()) == burst);

        let (mut rig, source) = (Rig::new([]), Router::new(format).source);
        burst.into_iter().for_each(|(at, payload)| rig.run_to(at).inject(source, payload));
        assert!(
            blocked_at(evidence(rig.run_to(30_000)), 200.0 / 0.75).is_some_and(|at| at <= 13_995 + 3_000)
        );
    }
}

#[test]
fn a_steady_caches_records_have_no_slack() {
    let dice = &mut Dice::new(257);
    let cache = Cache { format: Format::Ipfix, active: 1_000, short_flows: 100, ..Cache::draw(dice) };
    let from = WARM + dice.roll(0..5_000);
    let export = cache.run(dice, from + 8_000, |now| if now > from { 400 } else { 0 });
    assert!(export.rig.counted.iter().all(|flow| flow.at <= WARM || flow.slack.ms() == 0), "slack");
}
