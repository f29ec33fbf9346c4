//! Long flows, and flows whose times cannot be right.

use std::collections::BTreeMap;

use floodwall_flow::Format;

use crate::detector::{Evidence, blocked_at, crossed_at, evidence, fullest};
use crate::rig::{Counted, FLOW_FORMATS, Rig, START};
use crate::stamps::{self, among_others};
use crate::wire::{Head, Item, encode};

/// Has the first router send one more record now, whose times are in milliseconds of the run.
fn export(rig: &mut Rig, start: i64, end: i64) -> &Counted {
    let now = rig.now;
    let router = rig.router();
    let clock = if router.format == Format::Ipfix { router.wall } else { router.uptime };
    let item = Item {
        number: 0,
        start: clock + start,
        end: clock + end,
        input: 9,
        egress: false,
        host: 0,
        packets: 1,
    };
    let head = Head { unix_ms: router.wall + now, uptime_ms: (router.uptime + now) as u32, ..router.head };
    let (source, payload) = (router.source, encode(router.format, &head, &[item]));
    router.head.sequence += 1;
    rig.inject(source, payload);
    rig.run_to(now + 300).counted.iter().rfind(|counted| counted.number == 0).unwrap()
}

fn seconds(counted: &Counted) -> i64 {
    (counted.end - counted.start + 500) / 1000
}

fn warm(format: Format) -> Rig {
    let mut rig = Rig::with(format, |_| ());
    rig.run_to(10_000);
    rig
}

#[test]
fn a_record_begins_where_an_earlier_one_of_the_same_flow_and_start_ended() {
    for format in FLOW_FORMATS {
        let mut rig = warm(format);
        export(&mut rig, -50_000, 10_000);
        for end in [15_000, 20_000] {
            assert_eq!(seconds(export(rig.run_to(end), -50_000, end)), 5);
        }
        let soon = export(&mut rig, -50_000, 20_300);
        assert_eq!(soon.end - soon.start, 300);
        assert_eq!(seconds(export(&mut rig, -50_000, 20_300)), 70, "it ends no later than the last");
        assert_eq!(seconds(export(rig.run_to(25_000), -49_000, 25_000)), 74, "it has another start");
    }
}

#[test]
fn only_a_span_of_over_twice_the_active_timeout_is_cut_to_it() {
    for format in FLOW_FORMATS {
        let mut rig = warm(format);
        rig.configure(|router| router.active_timeout_s = 10.try_into().ok());
        assert_eq!(seconds(export(&mut rig, -11_000, 10_000)), 10);
    }
}

#[test]
fn a_record_that_ends_before_it_starts_is_no_evidence_and_its_window_is_partial() {
    for format in FLOW_FORMATS {
        for (start, end) in [(10_500, -49_500), (12 * 86_400_000, 10_500)] {
            let mut rig = warm(format);
            assert!(!export(rig.run_to(10_500), start, end).is_evidence);
            rig.run_to(18_000).assert_partial(10..11, "no network can carry");
            rig.assert_undisturbed(11..15);
            assert_eq!((rig.health().warnings.len(), rig.health().faults.len()), (1, 0));
        }
    }
}

#[test]
fn one_odd_record_hardly_lengthens_the_wait_but_a_second_does() {
    let mut rig = warm(Format::NetflowV9);
    let before = rig.health().wait_ms;
    export(&mut rig, -90_000, 10_000);
    assert!((before + 1..before + 1_000).contains(&rig.health().wait_ms));
    rig.run_to(20_000).assert_undisturbed(11..16);
    export(&mut rig, -40_000, 20_000);
    assert_eq!((rig.health().wait_ms + 500) / 1000, 61);
}

#[test]
fn a_kept_start_blocks_nobody_on_a_timer_of_about_a_second() {
    for first in [400, 800, 1_000] {
        let mut rig = among_others(Format::NetflowV5, None);
        let (clock, mut end) = (rig.router().uptime, 10_000);
        for length in [first].into_iter().chain([999, 1_001].into_iter().cycle().take(20)) {
            end += length;
            stamps::export(
                rig.run_to(end + 100),
                (clock + 10_000, clock + end),
                length as u64 * 178 / 1_000,
                |_| (),
            );
        }
        assert_eq!(crossed_at(evidence(rig.run_to(35_000)), 200.0), None, "a first record of {first} ms");
        rig.assert_complete(10..30);
    }
}

/// When a flow is blocked whose records have so many packets a second and these two elements, against a limit of 200.
fn blocked_with(
    elements: (u64, u64),
    length: i64,
    timeout: u32,
    rate: u64,
    start: impl Fn(i64) -> i64,
) -> Option<i64> {
    let mut rig = among_others(Format::Ipfix, Some((elements.0, elements.1, 8)));
    rig.configure(|router| router.active_timeout_s = timeout.try_into().ok());
    for end in (20_700..60_000).step_by(length as usize) {
        let times = (start(START + end - length), START + end);
        stamps::export(rig.run_to(end), times, rate * length as u64 / 1_000, |_| ());
    }
    crossed_at(evidence(rig.run_to(61_000)), 200.0)
}

#[test]
fn a_flow_with_one_time_or_none_is_no_burst_and_its_flood_is_blocked_by_its_second_record() {
    // Elements 16 and 17 are not read.
    for (elements, is_unset) in
        [((152, 17), false), ((16, 153), false), ((16, 17), false), ((152, 153), true)]
    {
        for (length, timeout) in [(1_000, 0), (2_000, 0), (10_000, 0), (2_000, 2), (10_000, 10)] {
            let at = |rate| {
                blocked_with(elements, length, timeout, rate, |start| if is_unset { 0 } else { start })
            };
            assert_eq!(at(178), None, "{elements:?}, {length} ms, timeout {timeout}");
            assert!(
                at(400).is_some_and(|at| at <= 20_800 + length),
                "{elements:?}, {length} ms, timeout {timeout}"
            );
        }
    }
}

#[test]
fn a_flow_that_leaves_many_times_a_second_with_only_its_end_is_believed_and_a_long_one_beside_it_is_not() {
    let mut rig = among_others(Format::Ipfix, Some((16, 153, 8)));
    rig.router().head.has_ports = true;
    let play = |rig: &mut Rig, from: i64, packets: u64| {
        rig.counted.clear();
        for end in (from..from + 2_000).step_by(20) {
            stamps::export(rig.run_to(end), (0, START + end), packets, |_| ());
        }
        blocked_at(evidence(rig.run_to(from + 8_000)), 200.0).map(|at| at - from)
    };
    assert!(play(&mut rig, 10_000, 8).is_some_and(|took| took < 600));
    assert_eq!(play(&mut rig, 20_000, 3), None);
    assert!(play(&mut rig, 60_000, 8).is_some_and(|took| took < 600));
    rig.assert_undisturbed(12..64);

    rig.counted.clear();
    stamps::export(rig.run_to(80_000), (0, START + 80_000), 1_500, |_| ());
    assert_eq!(crossed_at(evidence(rig.run_to(82_000)), 200.0), None);
}

#[test]
fn a_spoofed_flood_with_only_its_ends_or_no_times_is_blocked_in_complete_windows() {
    let floods = [
        (20, 2, 4, 2_000),
        (100, 50, 4, 2_000),
        (200, 4, 4, 2_000),
        (2_500, 50, 4, 2_000),
        (100, 2, 3, 1_000),
        (150, 2, 3, 1_000),
        (2_000, 30, 3, 1_000),
    ];
    for ((worth, packets, halves, length), end) in floods.into_iter().flat_map(|it| [(it, 153), (it, 17)]) {
        let mut rig = among_others(Format::Ipfix, Some((16, end, 8)));
        let records = worth * halves / 2 * length / 1_000 / packets;
        for nth in 0..records {
            let at = 10_310 + nth * length / records;
            stamps::export_from(
                rig.run_to(at),
                900_000 + nth as u32,
                (0, START + at),
                packets as u64,
                |_| (),
            );
        }
        let at = blocked_at(evidence(rig.run_to(20_000)), worth as f64);
        assert!(at.is_some(), "{halves} halves of {worth} in records of {packets}, element {end}");
        rig.assert_undisturbed(6..16);
    }
}

#[test]
fn flows_with_only_an_end_that_one_scan_flushes_are_no_burst() {
    for (flows, packets) in [(60, 25), (8, 180), (3, 500)] {
        let mut rig = among_others(Format::Ipfix, Some((16, 153, 8)));
        for (scan, nth) in
            (10_000..50_000).step_by(10_000).flat_map(|scan| (0..flows).map(move |nth| (scan, nth)))
        {
            let at = scan + nth * 60 / flows;
            stamps::export_from(rig.run_to(at), 900_000 + nth as u32, (0, START + at), packets, |_| ());
        }
        assert_eq!(blocked_at(evidence(rig.run_to(52_000)), 200.0), None, "{flows} flows");
    }
}

#[test]
fn small_records_with_only_an_end_count_in_its_second_and_prove_their_flows_rate() {
    for (packets, is_flood) in [(74, false), (200, true)] {
        let mut rig = among_others(Format::Ipfix, Some((16, 153, 8)));
        for end in (10_300..20_000).step_by(1_000) {
            stamps::export(rig.run_to(end), (0, START + end), packets, |_| ());
        }
        assert_eq!(blocked_at(evidence(rig.run_to(25_000)), 100.0).is_some(), is_flood);
        assert!(rig.counted.iter().all(|flow| flow.start == flow.end));
        rig.assert_undisturbed(6..21);
    }
}

#[test]
fn records_with_only_an_end_that_a_queue_brings_together_are_no_burst() {
    let mut rig = among_others(Format::Ipfix, Some((16, 153, 8)));
    rig.router().head.has_ports = true;
    for end in (10_000..30_000).step_by(1_000) {
        let sent = if (15_000..18_000).contains(&end) { 17_980 + end / 1_000 } else { end };
        stamps::export(rig.run_to(sent), (0, START + end), 150, |_| ());
    }
    assert_eq!(crossed_at(evidence(rig.run_to(31_000)), 200.0), None);
}

#[test]
fn single_packets_whose_start_was_never_set_count_at_their_ends_and_are_blocked() {
    for format in FLOW_FORMATS {
        let mut rig = among_others(format, None);
        let clock = if format == Format::Ipfix { START } else { rig.router().uptime };
        for end in (10_000..12_000).step_by(2) {
            stamps::export(rig.run_to(end), (0, clock + end), 1, |_| ());
        }
        assert!(evidence(&rig).iter().all(|packet| packet.start == packet.end));
        assert!(blocked_at(evidence(&rig), 200.0).is_some_and(|at| at < 10_600), "{format:?}");
    }
}

#[test]
fn every_one_of_20_000_floods_whose_records_have_only_an_end_is_blocked() {
    const HOSTS: u64 = 20_000;
    // Either a run or the flow's last export says how long each record lasted.
    for (period, has_new_sources) in [(200, true), (1_000, false)] {
        let mut rig = among_others(Format::Ipfix, Some((16, 153, 8)));
        for now in 10_000..13_000 {
            let (router, each) = (rig.run_to(now).router(), HOSTS / period);
            let (number, first) =
                (u32::from(has_new_sources) * now as u32, 1_000 + now as u64 % period * each);
            let (end, packets) = (START + now, period / 4);
            let item = |host| Item { number, start: 0, end, input: 9, egress: false, host, packets };
            let items = Vec::from_iter((first..first + each).map(item));
            let head = Head { unix_ms: router.wall + now, ..router.head };
            let (source, payload) = (router.source, encode(router.format, &head, &items));
            router.count_sent(each as u32);
            rig.inject(source, payload);
        }
        let (mut by_host, mut verdicts) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for flow in rig.run_to(15_000).counted.iter().filter(|it| it.host >= 1_007 && it.is_evidence) {
            by_host.entry(flow.host).or_default().push(flow.evidence());
        }
        // Most hosts have evidence of the same form, which is judged once.
        let blocked = by_host.into_values().filter(|flows| {
            let form = Vec::from_iter(flows.iter().map(|it| (it.packets, it.slack.ms())));
            *verdicts.entry(form).or_insert_with(|| blocked_at(flows.clone(), 100.0).is_some())
        });
        assert_eq!(blocked.count() as u64, HOSTS, "records {period} ms apart");
    }
}

/// No record has its start, so flows of any length send these bytes. Only the router's timeout tells them apart.
#[test]
fn long_flows_that_expire_in_turn_with_no_start_send_a_flood_which_is_blocked_unless_the_timeout_is_set() {
    let ends = || (20_000..22_000).step_by(10);
    let truth = |length: i64| Vec::from_iter(ends().map(|end| Evidence::exact(end - length, end, end, 4)));
    assert_eq!([0, 10_000].map(|length| fullest(truth(length)).0.round()), [400.0, 80.0]);

    let is_blocked = |timeout: u32| {
        let mut rig = among_others(Format::Ipfix, Some((16, 153, 8)));
        rig.configure(|router| router.active_timeout_s = timeout.try_into().ok());
        for end in ends() {
            stamps::export_from(rig.run_to(end), 900_000 + end as u32, (0, START + end), 4, |_| ());
        }
        blocked_at(evidence(rig.run_to(25_000)), 200.0).is_some()
    };
    assert_eq!([0, 10].map(is_blocked), [true, false]);
}
