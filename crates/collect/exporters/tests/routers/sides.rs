//! A switch whose data sources are not the interfaces that its samples name.

use floodwall_flow::Format;

use crate::rig::{Rig, Router};
use crate::wire::{Head, Item, encode};

/// A packet's input and output, and the data sources that sample it.
type Path = (u16, u64, &'static [u64]);

/// How often a packet counts on each path. Sources from 10 up are on another line card.
fn times_counted(paths: &[Path], count_egress: bool) -> Vec<usize> {
    times_counted_after(paths, paths, count_egress)
}

/// The same, when the switch had the paths `before` until a good second earlier.
fn times_counted_after(before: &[Path], paths: &[Path], count_egress: bool) -> Vec<usize> {
    let mut rig = play(before, paths, count_egress);
    let counted = &rig.run_to(4_000).counted;
    (0..paths.len()).map(|path| counted.iter().filter(|it| it.number == 200_000 + path).count()).collect()
}

fn play(before: &[Path], paths: &[Path], count_egress: bool) -> Rig {
    let (mut rig, router, mut numbers) = (Rig::new([]), Router::new(Format::Sflow), [0; 2]);
    rig.configure_at(router.source, |it| it.count_egress = count_egress);
    for now in (500..3_000).step_by(10) {
        for (path, &(input, output, sources)) in if now < 900 { before } else { paths }.iter().enumerate() {
            for &source in sources {
                let (card, uptime_ms) = (usize::from(source >= 10), (router.uptime + now) as u32);
                let (domain, sequence, sampled_at) = (card as u32, numbers[card], Some((source, output)));
                let head = Head { domain, sequence, uptime_ms, sampled_at, ..router.head };
                let item = Item { input, ..Item::single(100 * now + path as i64, 0, 0) };
                rig.run_to(now).inject(router.source, encode(Format::Sflow, &head, &[item]));
                numbers[card] += 1;
            }
        }
    }
    rig
}

#[test]
fn a_packet_that_is_sampled_both_ways_counts_once() {
    let subinterface: &[Path] = &[(1, 900, &[12, 1])];
    let into_a_bundle: &[Path] = &[(1, 200, &[1, 11]), (1, 200, &[1, 12]), (200, 1, &[11, 1])];
    let between_bundles: &[Path] = &[
        (100, 200, &[1, 11]),
        (100, 200, &[2, 11]),
        (100, 300, &[1, 15]),
        (100, 300, &[2, 15]),
        (400, 200, &[4, 11]),
        (400, 300, &[4, 15]),
    ];
    for paths in [subinterface, into_a_bundle, between_bundles] {
        assert_eq!(times_counted(paths, false), vec![1; paths.len()], "{paths:?}");
    }
    assert_eq!(times_counted(into_a_bundle, true), [1; 3]);
}

#[test]
fn members_and_trunks_that_sample_on_the_way_in_all_count() {
    let members: &[Path] =
        &[(100, 200, &[1]), (100, 300, &[1]), (100, 200, &[2]), (200, 100, &[11]), (5, 100, &[5])];
    let trunks: &[Path] = &[(901, 5, &[1]), (902, 5, &[1]), (5, 901, &[5]), (903, 5, &[2]), (903, 901, &[2])];
    let one_source_for_all: &[Path] = &[(1, 2, &[1]), (2, 3, &[1]), (3, 2, &[1]), (4, 2, &[1])];
    for paths in [members, trunks, one_source_for_all] {
        assert_eq!(times_counted(paths, false), vec![1; paths.len()], "{paths:?}");
    }
}

#[test]
fn members_count_within_a_second_of_taking_over_from_their_bundle() {
    let members: &[Path] = &[(100, 200, &[1]), (100, 300, &[1])];
    assert_eq!(times_counted_after(&[(100, 200, &[100])], members, false), [1, 1]);
    assert_eq!(times_counted(&[(1, 901, &[1, 12]), (1, 902, &[1, 12])], false), [1, 1]);
}

#[test]
fn windows_are_partial_where_members_sample_both_ways_between_two_bundles() {
    let both_ways: &[Path] = &[(100, 200, &[1, 11]), (200, 100, &[11, 1])];
    let inward: &[Path] = &[(100, 200, &[1]), (200, 100, &[11])];
    let one_trunk: &[Path] = &[(901, 902, &[1]), (902, 901, &[1])];
    let is_doubted =
        |paths| play(paths, paths, false).run_to(9_000).reasons(2).concat().contains("count twice");
    assert_eq!([both_ways, inward, one_trunk].map(is_doubted), [true, false, false]);
}
