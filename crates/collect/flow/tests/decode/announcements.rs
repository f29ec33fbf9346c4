//! Rates and timeouts that a router ceases to announce, or announces in a domain of their own.

use floodwall_flow::Datagram;

use crate::build::Version::{Ipfix, V9};
use crate::build::*;

/// Sends a v9 datagram so many seconds after the first.
fn send_at(link: &mut Link, second: u32, sets: &[Vec<u8>]) -> Datagram {
    let mut datagram = V9.datagram(link.domain, sets);
    datagram.splice(4..12, words(&[1_000_000 + second * 1_000, HEADER_SECONDS + second]));
    link.send_raw(&datagram).unwrap()
}

fn rate(datagram: &Datagram) -> Option<u32> {
    datagram.records[0].sampling_rate.map(u32::from)
}

fn on_interface_7() -> Vec<u8> {
    V9.described(256, &flow(&[number(10, 4, 7)]))
}

#[test]
fn a_sampler_that_has_been_replaced_does_not_hide_its_successor() {
    for announcements in [1, 8] {
        let mut link = Link::new(V9);
        let rates: Vec<_> = (0..20)
            .map(|second| {
                let (id, one_in) = if second < announcements { (1, 1_000) } else { (2, 2_000) };
                let sampler = V9.system_options(&[number(48, 4, id), number(50, 4, one_in)]);
                rate(&send_at(&mut link, second, &[sampler, on_interface_7()]))
            })
            .collect();
        assert_eq!(rates[announcements as usize + 4..], vec![Some(2_000); 16 - announcements as usize]);
    }
}

#[test]
fn an_interfaces_rate_and_timeout_last_for_as_long_as_they_are_announced_at_their_own_pace() {
    for period in [1, 60] {
        let mut link = Link::new(V9);
        for second in 0..15 * period {
            let mut sets = vec![V9.system_options(&[number(34, 4, 1_000), number(36, 2, 5)])];
            if second % period == 0 && second <= 8 * period {
                sets.push(V9.options(number(2, 4, 7), &[number(34, 4, 4_000), number(36, 2, 90)]));
            }
            sets.push(on_interface_7());
            let datagram = send_at(&mut link, second, &sets);
            let found = (rate(&datagram), datagram.timeouts.active_s);
            assert!(second > 11 * period || found == (Some(4_000), Some(90)), "{second}: {found:?}");
            assert!(second < 13 * period || found == (Some(1_000), Some(5)), "{second}: {found:?}");
        }
    }
}

#[test]
fn a_table_that_is_announced_quickly_at_first_and_then_seldom_is_kept_whole() {
    let mut link = Link::new(V9);
    for second in [0, 1, 2, 3, 600, 1_200, 1_800, 2_400] {
        for interface in [7, 8] {
            let options = V9.options(number(2, 4, interface), &[number(34, 4, 100 * interface)]);
            send_at(&mut link, second, &[options]);
        }
        send_at(&mut link, second + 1, &[V9.options(number(2, 4, 8), &[number(34, 4, 800)])]);
        assert_eq!(rate(&send_at(&mut link, second + 1, &[on_interface_7()])), Some(700));
    }
}

#[test]
fn a_domain_of_options_lends_its_rate_though_its_data_came_before_its_template() {
    for version in [V9, Ipfix] {
        let mut link = Link::new(version);
        let both = version.system_options(&[number(34, 4, 100)]);
        let data = both[usize::from(u16::from_be_bytes([both[2], both[3]]))..].to_vec();
        link.send(&[data]);
        link.send(&[both]);
        link.domain = 256;
        assert_eq!(rate(&link.send(&[version.described(256, &flow(&[]))])), Some(100));
    }
}

#[test]
fn a_card_that_has_restarted_borrows_the_rate_that_comes_from_its_own_socket() {
    let mut link = Link::new(V9);
    send_at(&mut link, 0, &[V9.system_options(&[number(34, 4, 100)])]);
    let mut flows = V9.datagram(256, &[on_interface_7()]);
    flows.splice(4..8, words(&[2_000]));
    assert_eq!(rate(&link.send_raw(&flows).unwrap()), Some(100));
}

#[test]
fn a_sampler_that_is_announced_far_less_often_than_another_never_lacks_its_rate() {
    let mut link = Link::new(V9);
    let sampler = |id, one_in| V9.system_options(&[number(48, 4, id), number(50, 4, one_in)]);
    for second in 0..200 {
        let mut sets = Vec::from_iter((second % 10 == 0).then(|| sampler(1, 1_000)));
        sets.extend((second % 90 == 0).then(|| sampler(2, 2_000)));
        sets.push(V9.described(256, &flow(&[number(48, 4, 2)])));
        let datagram = send_at(&mut link, second, &sets);
        assert_eq!((rate(&datagram), datagram.rate_changes.len()), (Some(2_000), 0), "{second}");
    }
}

#[test]
fn a_rate_that_may_be_slow_or_withdrawn_gives_way_only_to_a_lower_one() {
    for (system, after) in [(500, 500), (4_000, 2_000)] {
        let mut link = Link::new(V9);
        let interface = |index, one_in| V9.options(number(2, 4, index), &[number(34, 4, one_in)]);
        send_at(&mut link, 0, &[interface(7, 2_000)]);
        let mut rate_at = |second| {
            let others = V9.system_options(&[number(34, 4, system)]);
            rate(&send_at(&mut link, second, &[others, interface(8, 100), on_interface_7()]))
        };
        let rates: Vec<_> = (0..700).map(|turn| rate_at(10 * turn)).collect();
        assert_eq!((rates[1], rates[10], rates[699]), (Some(2_000), Some(after), Some(system as u32)));
    }
}

#[test]
fn the_only_rate_or_timeout_lapses_when_the_options_that_had_it_go_on_without_it() {
    let fields = [number(34, 4, 1_000), number(36, 2, 1), number(37, 2, 1)];
    for (kept, left) in [([1, 2], (None, Some(1))), ([0, 2], (Some(1_000), None))] {
        let mut link = Link::new(V9);
        for second in 0..20 {
            let some = kept.map(|place| fields[place].clone());
            let options = V9.system_options(if second < 8 { &fields } else { &some });
            let datagram = send_at(&mut link, second, &[options, on_interface_7()]);
            let expected = if second < 10 { (Some(1_000), Some(1)) } else { left };
            assert_eq!((rate(&datagram), datagram.timeouts.active_s), expected, "{second}");
        }
    }
}

#[test]
fn options_of_another_template_do_not_withdraw_a_rate_that_comes_seldom() {
    let mut link = Link::new(V9);
    let timeouts = [
        words(&[1 << 16 | 20, 400 << 16 | 4, 4 << 16 | 1, 4 << 16 | 36, 4 << 16]),
        words(&[400 << 16 | 12, 1, 60]),
    ];
    for second in 0..700 {
        let mut sets = vec![timeouts.concat(), on_interface_7()];
        sets.splice(
            ..0,
            [0, 1, 2, 600].contains(&second).then(|| V9.system_options(&[number(34, 4, 1_000)])),
        );
        let datagram = send_at(&mut link, second, &sets);
        assert_eq!((rate(&datagram), datagram.timeouts.active_s), (Some(1_000), Some(60)), "{second}");
    }
}
