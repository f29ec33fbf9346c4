//! A replicator that filters, and so sends each record in a datagram of its own, under the header that it came with.

use floodwall_flow::Format;

use crate::rig::{FORMATS, Rig, Router, START};
use crate::wire::{Head, Item, encode};

/// The router sends four records every 20 ms, and its template each second. The filter `passes` some by their numbers, and
/// the path delays the last piece of each datagram.
fn play(format: Format, passes: impl Fn(i64) -> bool, delay: i64) -> Rig {
    let (mut rig, mut router, mut pieces) = (Rig::new([]), Router::new(format), Vec::new());
    router.head.samples = Some((0, 0));
    for now in (440..20_000).step_by(20) {
        let zero = if format == Format::Ipfix { START } else { router.uptime };
        let head = Head { unix_ms: START + now, uptime_ms: (router.uptime + now) as u32, ..router.head };
        for (nth, time) in (0..).zip((now - 18..now).step_by(5)).filter(|(_, time)| passes(time / 5)) {
            let samples = head.samples.map(|(sample, pool)| (sample + nth, pool + nth * head.rate));
            let head = Head { template: now % 1_000 == 440, samples, ..head };
            let piece = encode(format, &head, &[Item::single(rig.truth.len() as i64, 0, zero + time)]);
            pieces.push((now + if nth == 3 { delay } else { 0 }, piece));
            rig.truth.push(time);
        }
        router.count_sent(4);
    }
    pieces.sort_by_key(|(at, _)| *at);
    pieces.into_iter().for_each(|(at, piece)| rig.run_to(at).inject(router.source, piece));
    rig.run_to(20_100).routers.push(router);
    rig
}

#[test]
fn pieces_are_one_routers_evidence_in_complete_windows() {
    for format in FORMATS {
        let rig = play(format, |_| true, 0);
        assert_eq!(rig.counted.len(), rig.truth.len(), "{format:?}");
        assert!(rig.counted.iter().all(|it| it.is_evidence || it.at < 5_000), "{format:?}");
        rig.assert_undisturbed(6..16);
        rig.assert_sound();
        assert_eq!(rig.health().warnings, [""; 0], "{format:?}");
    }
}

#[test]
fn what_a_filter_leaves_out_hides_no_flood_and_is_not_laid_to_the_router() {
    let filters: [fn(i64) -> bool; 2] = [|number| number % 4 != 1, |number| number % 12 > 4];
    for (format, passes, delay) in
        FORMATS.into_iter().flat_map(|it| [(it, filters[0], 0), (it, filters[1], 0), (it, filters[0], 30)])
    {
        let rig = play(format, passes, delay);
        assert_eq!(rig.counted.len(), rig.truth.len(), "{format:?}");
        assert!(rig.counted.iter().all(|it| it.is_evidence || it.at < 5_000), "{format:?}, {delay}");
        let gaps = || (6..16).flat_map(|window| &rig.verdicts[&window].last().unwrap().1);
        assert!(gaps().all(|gap| gap.part == 0.0), "{format:?}: {:?}", Vec::from_iter(gaps()));
        assert!(rig.health().warnings.iter().all(|it| it.contains("replicator")), "{:?}", rig.health());
    }
}

#[test]
fn numbers_that_are_missing_among_pieces_make_windows_partial() {
    for format in FORMATS {
        play(format, |number| !(2_100..2_108).contains(&number), 0).assert_partial(10..11, "loss cannot");
    }
}
