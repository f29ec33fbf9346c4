//! Records whose times are in doubt are counted all the same.

use floodwall_flow::Format;

use crate::rig::{FLOW_FORMATS, Rig, START};
use crate::wire::{Head, Item, encode};

/// What pmacct's `nfprobe` sent in a run that lost 14% of its packets: arrival, start, end and packets.
/// Its first flows lag by 750 ms, and the next ones come too late to correct that before they are placed.
const NFPROBE: [(i64, i64, i64, u64); 8] = [
    (893, -1_040, 101, 16),
    (893, -1_005, 143, 15),
    (2_126, 181, 2_008, 40),
    (2_126, 252, 2_051, 12),
    (3_144, 1_043, 3_007, 904),
    (4_146, 2_041, 4_122, 35),
    (4_146, 2_145, 4_091, 25),
    (5_127, 3_007, 5_124, 957),
];

#[test]
fn the_long_records_of_a_probe_that_starts_behind_count_once_and_whole_and_are_evidence_at_their_own_rate() {
    let mut rig = Rig::with(Format::Ipfix, |router| (router.sampling, router.sending) = (false, false));
    let origin = 3_000;
    for (number, (arrived, start, end, packets)) in (0..).zip(NFPROBE) {
        let [unix_ms, start, end] = [arrived, start, end].map(|time| START + origin + time);
        let head = Head { sequence: number, unix_ms, packets: Some(packets), ..rig.router().head };
        let item = Item { number, start, end, input: 1, egress: false, host: 0, packets: 1 };
        let source = rig.run_to(origin + arrived).router().source;
        rig.inject(source, encode(Format::Ipfix, &head, &[item]));
    }
    rig.run_to(20_000);
    for (number, (_, start, end, packets)) in NFPROBE.into_iter().enumerate() {
        let parts = || rig.counted.iter().filter(|part| part.number == number);
        assert_eq!(parts().map(|part| part.packets).sum::<u64>(), packets, "record {number}");
        assert_eq!(parts().filter(|part| !part.is_rest).count(), 1, "record {number}");
        let evidence = parts().find(|part| part.is_evidence).unwrap();
        let at_its_rate = packets as f64 * (evidence.end - evidence.start) as f64 / (end - start) as f64;
        assert!((evidence.packets as f64 - at_its_rate).abs() <= at_its_rate / 14.0 + 1.0, "record {number}");
    }

    assert_eq!(rig.health().counters.records, 8);
}

pub(crate) fn check_all_count(rig: &Rig) -> Result<(), String> {
    let mut counts = vec![0; rig.truth.len()];
    rig.counted.iter().for_each(|flow| counts[flow.number] += flow.packets);
    let mut arrived = rig.routers[0].exported.iter().filter(|(_, sent)| *sent < rig.now - 6_000);
    if let Some((number, sent)) = arrived.find(|(number, _)| counts[*number as usize] != 1) {
        return Err(format!("a record sent at {sent} counted {} times", counts[*number as usize]));
    }
    Ok(())
}

pub(crate) fn check_doubts_are_partial(rig: &Rig) -> Result<(), String> {
    let doubtful = rig.counted.iter().filter(|flow| !flow.is_evidence);
    let mut windows = doubtful.flat_map(|flow| flow.start.div_euclid(1_000)..=flow.end.div_euclid(1_000));
    let was_complete =
        |window: &i64| rig.verdicts.get(window).into_iter().flatten().any(|(_, gaps)| gaps.is_empty());
    windows.find(was_complete).map_or(Ok(()), |window| Err(format!("window {window} was complete")))
}

#[test]
fn records_that_wait_for_a_clock_which_steps_back_again_are_counted() {
    for format in FLOW_FORMATS {
        let mut rig = Rig::with(format, |_| ());
        for at in [10_000, 10_100] {
            let router = rig.run_to(at).router();
            (router.wall, router.uptime) = (router.wall - 60_000, router.uptime - 60_000);
        }
        assert_eq!(check_all_count(rig.run_to(25_000)), Ok(()), "{format:?}");
        assert_eq!(check_doubts_are_partial(&rig), Ok(()), "{format:?}");
    }
}

#[test]
fn a_long_record_across_a_step_counts_once_and_whole_and_is_evidence_beyond_it_at_no_more_than_its_rate() {
    for step in [-3_000, -500, 500, 3_000] {
        let mut rig =
            Rig::with(Format::Ipfix, |router| (router.flow_ms, router.head.packets) = (10_000, Some(1_000)));
        rig.run_to(20_300).router().wall += step;
        rig.run_to(40_000);
        let mut packets = vec![0; rig.truth.len()];
        rig.counted.iter().for_each(|part| packets[part.number] += part.packets);
        assert!(packets[..packets.len() - 10].iter().all(|packets| *packets == 1_000));
        assert_eq!(
            rig.counted.iter().filter(|part| !part.is_rest).count() as u64,
            rig.health().counters.records
        );
        let mut divided =
            rig.counted.windows(2).filter(|pair| pair[1].is_rest).map(|pair| &pair[0]).peekable();
        assert!(divided.peek().is_some_and(|first| first.at < 25_300), "a step of {step} ms");
        assert!(divided.all(
            |part| part.is_evidence && part.packets as i64 * 10 <= (part.end - part.start + 1) * 11 / 10
        ));
    }
}

#[test]
fn a_divided_record_of_few_packets_keeps_its_rate_in_both_parts() {
    let mut rig =
        Rig::with(Format::Ipfix, |router| (router.flow_ms, router.head.packets) = (10_000, Some(3)));
    rig.run_to(20_300).router().wall += 500;
    let divided: Vec<_> = rig.run_to(40_000).counted.windows(2).filter(|pair| pair[1].is_rest).collect();
    assert!(!divided.is_empty());
    for part in divided.into_iter().flatten() {
        let at_its_rate = 3.0 * (part.end - part.start) as f64 / 10_000.0;
        assert!(
            (part.packets as f64 - at_its_rate).abs() < 0.25,
            "{} packets for {at_its_rate}",
            part.packets
        );
    }
}
