//! The same traffic counts once however it is exported twice, and other traffic adds up however alike it is.

use crate::export::Format::{CoarseV5, Ipfix, Sflow, Untimed, V5};
use crate::export::{Export, Format, PPS, Senders};
use crate::rig::Rig;

const FORMATS: [Format; 4] = [V5, Ipfix, Untimed, Sflow];
const END: i64 = 24_000;

/// At three quarters of the limit, whether the second begins with the first or long after it.
async fn assert_counts_once(first: &Export, second: &Export) {
    for from in [0, 8_300] {
        let exports = [first.clone(), Export { during: from..END, ..second.clone() }];
        let mut rig = Rig::start(&exports, 75).await;
        rig.run_until(END).await;
        assert_eq!(rig.crossed_at, None, "{exports:#?}");
        let early = rig.windows(1..16).await;
        assert!(early.iter().all(|(_, tenths)| *tenths <= 10), "{early:?} of {exports:#?}");
        assert_eq!(rig.windows(16..20).await, [(true, 10)], "{exports:#?}");
    }
}

async fn assert_adds_up(exports: [Export; 2]) {
    let mut rig = Rig::start(&exports, 100).await;
    rig.run_until(END).await;
    assert!(rig.crossed_at.is_some_and(|at| at < 3000), "{:?} of {exports:#?}", rig.crossed_at);
    assert_eq!(rig.windows(8..20).await, [(true, 20)], "{exports:#?}");
}

#[tokio::test(start_paused = true)]
async fn copies_with_their_own_numbers_and_packing_count_once() {
    for first in FORMATS.map(|format| Export::new(format, 0..END)) {
        assert_counts_once(&first, &first.second()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn copies_at_one_collector_count_once() {
    for first in FORMATS.map(|format| Export::new(format, 0..END)) {
        assert_counts_once(&first, &Export { collector: 0, ..first.second() }).await;
    }
    let first = Export { senders: Senders::Among(1), ..Export::new(Ipfix, 0..END) };
    assert_counts_once(&first, &Export { collector: 0, ..first.second() }).await;
}

#[tokio::test(start_paused = true)]
async fn copies_from_another_address_or_domain_count_once() {
    for (format, collector) in FORMATS.into_iter().flat_map(|format| [(format, 0), (format, 1)]) {
        let first = Export::new(format, 0..END);
        let second = Export { collector, ..first.second() };
        assert_counts_once(&first, &Export { from: ([127, 0, 0, 10], 4000).into(), ..second.clone() }).await;
        assert_counts_once(&first, &Export { domain: 2, ..second }).await;
    }
}

#[tokio::test(start_paused = true)]
async fn copies_in_another_format_count_once() {
    for (one, other) in [(V5, Ipfix), (Sflow, Untimed)] {
        let first = Export::new(one, 0..END);
        assert_counts_once(&first, &Export { format: other, ..first.second() }).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_delayed_copy_counts_once_though_a_replica_restarts_or_the_other_copy_ends() {
    for format in FORMATS {
        for (from, delay) in [(0, (0, 2_500)), (8_000, (0, 8_000)), (0, (8_000, 3_000))] {
            let first = Export::new(format, 0..60_000);
            let exports = [first.clone(), Export { during: from..70_000, delay, ..first.second() }];
            let mut rig = Rig::start(&exports, 75).await;
            rig.run_until(50_000).await;
            rig.restart_replica(0).await;
            rig.run_until(90_000).await;
            assert_eq!(rig.crossed_at, None, "{exports:#?}");
            let mut packets = 0;
            for second in 0..85 {
                packets += rig.part("a", second).await.findings.total.packets;
            }
            assert!((60..=70).contains(&packets.div_ceil(PPS)), "{packets} of {exports:#?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn either_copy_alone_proves_a_flood() {
    for collector in [0, 1] {
        for from in [([127, 0, 0, 9], 4001).into(), ([127, 0, 0, 10], 4000).into()] {
            let first = Export::new(Ipfix, 0..4000);
            let mut rig =
                Rig::start(&[first.clone(), Export { collector, from, ..first.second() }], 200).await;
            rig.run_until(3000).await;
            assert!(rig.crossed_at.is_some(), "{from} at {collector}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn routers_in_one_flood_add_up_though_they_report_the_same_records() {
    for format in FORMATS {
        for (among, seed) in [(1, 0), (4, 0), (12, 1), (300, 1)] {
            let first = Export { senders: Senders::Among(among), ..Export::new(format, 0..END) };
            let from = ([127, 0, 0, 10], 4000).into();
            let second =
                Export { collector: 1, from, agent: 10, first_number: 9_000_000, seed, ..first.clone() };
            assert_adds_up([first, second]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn streams_from_one_address_add_up_though_most_of_their_packets_are_alike() {
    for (format, collector) in FORMATS.into_iter().flat_map(|format| [(format, 0), (format, 1)]) {
        for senders in [Senders::MostlyOne, Senders::Among(1 << 24)] {
            let first = Export { senders, ..Export::new(format, 0..END) };
            // Packets that are alike to the millisecond would be copies.
            if matches!((format, senders), (Untimed | Sflow, _) | (_, Senders::Among(_))) {
                assert_adds_up([first.clone(), Export { collector, seed: 1, ..first.second() }]).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn streams_of_one_packet_over_and_over_block_nothing_and_are_copies_only_by_their_numbers() {
    let first = Export { senders: Senders::Among(1), ..Export::new(Sflow, 0..END) };
    for (second, is_complete) in [(first.second(), false), (Export { collector: 1, ..first.clone() }, true)] {
        let mut rig = Rig::start(&[first.clone(), second], 75).await;
        rig.run_until(END).await;
        assert_eq!((rig.crossed_at, rig.windows(8..18).await), (None, vec![(is_complete, 10)]));
    }
}

/// Both exports come from one socket to one collector, and the second's numbers are so much lower.
async fn assert_one_socket_counts_once(format: Format, lower: u32, in_a_datagram: usize) {
    let first = Export::new(format, 0..END);
    let second = Export { first_number: first.first_number - lower, in_a_datagram, ..first.clone() };
    let late = |export: &Export| Export {
        during: 2_100..END,
        first_number: export.first_number + if matches!(format, Sflow) { 210 } else { 420 },
        ..export.clone()
    };
    let pairs = [(&first, &second), (&second, &first)];
    for exports in pairs.into_iter().flat_map(|(a, b)| [[a.clone(), b.clone()], [a.clone(), late(b)]]) {
        let mut rig = Rig::start(&exports, 75).await;
        rig.run_until(END).await;
        assert_eq!(rig.crossed_at, None, "a copy caused a block: {exports:#?}");
        assert_eq!(rig.windows(8..20).await, [(true, 10)], "{exports:#?}");
    }
}

#[tokio::test(start_paused = true)]
async fn copies_from_one_socket_count_once_if_they_differ_only_in_their_numbers_or_those_are_far_apart() {
    for format in FORMATS {
        assert_one_socket_counts_once(format, 900, 2).await;
        assert_one_socket_counts_once(format, 6_000_000, 3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn copies_from_one_socket_count_once_though_their_numbers_are_near_and_their_packing_differs() {
    for format in FORMATS {
        for (lower, in_a_datagram) in [(900, 3), (100, 3), (4, 3), (0, 3), (1, 2)] {
            assert_one_socket_counts_once(format, lower, in_a_datagram).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn two_routers_behind_one_socket_add_up_though_their_numbers_are_near() {
    for (format, lower) in FORMATS.into_iter().flat_map(|format| [900, 40, 1, 0].map(|lower| (format, lower)))
    {
        let first = Export::new(format, 0..END);
        assert_adds_up([
            first.clone(),
            Export { first_number: first.first_number - lower, seed: 1, ..first },
        ])
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_agent_that_restarts_is_no_late_copy_of_its_former_self() {
    for collector in [0, 1] {
        let before = Export {
            senders: Senders::Among(1),
            booted: 0,
            first_number: 1,
            ..Export::new(Sflow, 0..15_000)
        };
        let after = Export { collector, booted: 16_000, during: 16_000..40_000, ..before.clone() };
        let mut rig = Rig::start(&[before, after], 75).await;
        rig.run_until(30_000).await;
        assert!(rig.windows(18..26).await.iter().all(|(_, tenths)| *tenths == 10), "at {collector}");
    }
}

async fn assert_blocks_nothing(exports: &[Export]) {
    let mut rig = Rig::start(exports, 75).await;
    rig.run_until(exports[0].during.end).await;
    assert_eq!(rig.crossed_at, None, "a copy caused a block: {exports:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_minutes_slower_blocks_nothing() {
    for (format, lag) in [(Sflow, 125_000), (Ipfix, 125_000), (Sflow, 400_000), (V5, 400_000)] {
        let first = Export::new(format, 0..lag + 15_000);
        let late = Export { during: 0..15_000, delay: (0, lag), ..first.second() };
        // The past of the first export is of no use beyond what a replica remembers.
        let from = if lag > 200_000 { lag - 10_000 } else { 0 };
        assert_blocks_nothing(&[Export { during: from..first.during.end, ..first }, late]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_with_another_address_and_format_counts_once() {
    let first = Export::new(Ipfix, 0..END);
    assert_counts_once(&first, &Export { format: V5, ..first.elsewhere() }).await;
}

#[tokio::test(start_paused = true)]
async fn a_random_order_shows_a_copy_with_another_address_and_format_and_no_times() {
    for senders in [Senders::Among(30), Senders::Among(1 << 24)] {
        let first = Export { senders, ..Export::new(Sflow, 0..END) };
        let second = Export { format: Untimed, ..first.elsewhere() };
        assert_counts_once(&first, &second).await;
        assert_adds_up([first, Export { seed: 1, ..second }]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_over_five_minutes_slower_is_found_by_what_the_first_sent_then() {
    let first = Export::new(Ipfix, 0..330_000);
    for second in [first.second(), first.elsewhere()] {
        assert_blocks_nothing(&[first.clone(), Export { during: 0..15_000, delay: (0, 315_000), ..second }])
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn routers_in_two_formats_add_up_if_their_like_records_have_other_times() {
    let first = Export { senders: Senders::InTurn(300), ..Export::new(Ipfix, 0..END) };
    assert_adds_up([first.clone(), Export { format: V5, clock: 3, ..first.elsewhere() }]).await;
}

#[tokio::test(start_paused = true)]
async fn headers_in_whole_seconds_tell_a_copy_from_a_router_that_has_the_same_senders_a_moment_later() {
    let first = Export { senders: Senders::InTurn(300), ..Export::new(Ipfix, 0..END) };
    for lead in [-700, -300, -80, 80, 300, 700] {
        let mut rig =
            Rig::start(&[first.clone(), Export { format: CoarseV5, lead, ..first.elsewhere() }], 100).await;
        rig.run_until(END).await;
        assert!(rig.crossed_at.is_some_and(|at| at < 3000), "{:?} at {lead} ms", rig.crossed_at);
        assert_eq!(rig.windows(5..20).await.last(), Some(&(true, 20)), "{lead} ms");
        assert!(rig.windows(1..20).await.iter().all(|(is_complete, tenths)| !is_complete || *tenths == 20));
    }
    assert_counts_once(&first, &Export { format: CoarseV5, ..first.elsewhere() }).await;
}

#[tokio::test(start_paused = true)]
async fn several_copies_from_one_socket_with_near_numbers_count_once() {
    for (format, copies, apart) in FORMATS.into_iter().flat_map(|it| [(it, 3, 300), (it, 3, 7), (it, 4, 300)])
    {
        let first = Export::new(format, 0..END);
        let nth = |nth: u32| Export {
            first_number: first.first_number - apart * nth,
            in_a_datagram: 3 + nth as usize,
            ..first.clone()
        };
        assert_blocks_nothing(&(0..copies).map(nth).collect::<Vec<_>>()).await;
    }
}
