use crate::build::Version::{Ipfix, V9};
use crate::build::*;

/// The rate of a record that has these fields too.
fn rate(link: &mut Link, template: u16, fields: &[Field]) -> Option<u32> {
    link.send(&[link.version.described(template, &flow(fields))]).records[0].sampling_rate.map(u32::from)
}

fn announced(options: &[Field]) -> Option<u32> {
    let mut link = Link::new(Ipfix);
    link.send(&[Ipfix.system_options(options)]);
    rate(&mut link, 256, &[])
}

#[test]
fn each_way_of_stating_a_rate_is_understood() {
    assert_eq!(announced(&[number(34, 4, 100)]), Some(100));
    assert_eq!(announced(&[number(50, 2, 200)]), Some(200));
    assert_eq!(announced(&[number(305, 4, 1), number(306, 4, 999)]), Some(1000));
    assert_eq!(announced(&[number(305, 4, 1), number(306, 4, 0)]), Some(1));
    assert_eq!(announced(&[number(307, 4, 10), number(308, 4, 90)]), Some(10));
    assert_eq!(announced(&[number(309, 4, 2), number(310, 4, 512)]), Some(256));
    assert_eq!(announced(&[number(311, 8, 0.001f64.to_bits())]), Some(1000));
}

#[test]
fn an_interval_alone_is_no_rate_and_a_population_beats_it() {
    assert_eq!(announced(&[number(305, 4, 1)]), None);
    assert_eq!(
        announced(&[number(305, 4, 1), number(306, 4, 0), number(309, 4, 1), number(310, 4, 256)]),
        Some(256)
    );
}

#[test]
fn a_rate_is_unknown_until_it_comes_and_again_once_it_is_zero() {
    let mut link = Link::new(V9);
    assert_eq!(rate(&mut link, 256, &[]), None);
    for (value, expected) in [(100, Some(100)), (200, Some(200)), (0, None)] {
        link.send(&[V9.system_options(&[number(34, 4, value)])]);
        assert_eq!(rate(&mut link, 256, &[]), expected);
    }
}

#[test]
fn a_byte_swapped_rate_is_passed_on_and_not_guessed_at() {
    assert_eq!(announced(&[number(34, 4, 0x6400_0000)]), Some(0x6400_0000));
}

#[test]
fn a_records_own_rate_wins_unless_it_is_zero() {
    let mut link = Link::new(V9);
    link.send(&[V9.system_options(&[number(34, 4, 100)])]);
    assert_eq!(rate(&mut link, 256, &[number(34, 4, 2048)]), Some(2048));
    assert_eq!(rate(&mut link, 256, &[number(34, 4, 0)]), Some(100));
}

#[test]
fn each_sampler_has_its_own_rate_and_lends_it_to_no_other() {
    for (version, id) in [(V9, 48), (Ipfix, 302)] {
        let mut link = Link::new(version);
        let sampler = |sampler, rate| version.system_options(&[number(id, 2, sampler), number(50, 4, rate)]);
        link.send(&[sampler(1, 2000)]);
        assert_eq!(rate(&mut link, 257, &[]), Some(2000), "the only sampler");
        link.send(&[sampler(2, 4000)]);
        assert_eq!(rate(&mut link, 257, &[]), None, "either of two");

        let by = |sampler| flow(&[number(id, 1, sampler)]);
        let records = [1, 2, 3, 1].map(|sampler| values(&by(sampler))).concat();
        let datagram = link.send(&[version.template(256, &by(0)), set(256, &records)]);
        let rates: Vec<_> =
            datagram.records.iter().map(|record| record.sampling_rate.map(u32::from)).collect();
        assert_eq!(rates, [Some(2000), Some(4000), None, Some(2000)]);
    }
}

#[test]
fn the_narrowest_scope_wins_and_a_rate_stays_inside_its_scope() {
    for (version, interface, template) in [(V9, 2, 5), (Ipfix, 10, 145)] {
        let mut link = Link::new(version);
        link.send(&[version.options(number(interface, 4, 7), &[number(34, 4, 10)])]);
        link.send(&[version.options(number(template, 2, 257), &[number(34, 4, 20)])]);
        assert_eq!(rate(&mut link, 256, &[number(10, 4, 8)]), None);
        link.send(&[version.system_options(&[number(34, 4, 30)])]);

        assert_eq!(rate(&mut link, 257, &[number(10, 4, 7)]), Some(10));
        assert_eq!(rate(&mut link, 257, &[number(10, 4, 8)]), Some(20));
        assert_eq!(rate(&mut link, 256, &[number(10, 4, 8)]), Some(30));
        assert_eq!(rate(&mut link, 256, &[number(10, 4, 8), number(14, 4, 7), number(61, 1, 1)]), Some(10));
    }
}

#[test]
fn a_scope_of_length_zero_is_the_system() {
    let mut link = Link::new(V9);
    link.send(&[V9.options((1, vec![]), &[number(34, 4, 100)])]);
    assert_eq!(rate(&mut link, 256, &[]), Some(100));
}

#[test]
fn only_a_domain_without_flows_speaks_for_the_routers_others() {
    let mut link = Link::new(V9);
    link.send(&[V9.system_options(&[number(34, 4, 100)])]);
    link.domain = 2;
    assert_eq!(rate(&mut link, 256, &[]), Some(100));

    link.domain = 1;
    assert_eq!(rate(&mut link, 256, &[]), Some(100));
    link.domain = 2;
    assert_eq!(rate(&mut link, 256, &[]), None, "one line card's rate says nothing of another's");
}

#[test]
fn a_held_datagram_read_again_gets_the_new_rate_and_undoes_nothing() {
    let mut link = Link::new(V9);
    let held = V9.datagram(1, &[V9.system_options(&[number(34, 4, 0)]), V9.described(256, &flow(&[]))]);
    let mut datagram = link.send_raw(&held).unwrap();
    link.send(&[V9.system_options(&[number(34, 4, 100)])]);
    link.decoder.decode_again(datagram.header, &held, &mut datagram);
    assert_eq!(datagram.records[0].sampling_rate.map(u32::from), Some(100));
}

#[test]
fn a_rate_scoped_by_another_domain_is_for_that_domain() {
    let mut link = Link::new(Ipfix);
    link.domain = 0;
    for (domain, rate) in [(1, 100), (2, 4000)] {
        link.send(&[Ipfix.options(number(149, 4, domain), &[number(34, 4, rate)])]);
    }
    for (domain, expected) in [(1, Some(100)), (2, Some(4000)), (3, None)] {
        link.domain = domain;
        assert_eq!(rate(&mut link, 256, &[]), expected);
    }
}

#[test]
fn line_cards_or_caches_that_share_a_domain_give_a_rate_only_while_they_agree() {
    for (version, line_card) in [(V9, 3), (Ipfix, 141), (V9, 4), (Ipfix, 143)] {
        let mut link = Link::new(version);
        for (card, announced, expected) in [(0, 100, Some(100)), (1, 100, Some(100)), (1, 4000, None)] {
            link.send(&[version.options(number(line_card, 4, card), &[number(34, 4, announced)])]);
            assert_eq!(rate(&mut link, 256, &[]), expected);
        }
    }
}

#[test]
fn two_templates_on_one_interface_keep_their_own_rates() {
    let mut link = Link::new(Ipfix);
    for (template, announced) in [(256, 100), (257, 4000)] {
        link.send(&[Ipfix.options(number(145, 2, template), &[number(10, 4, 7), number(34, 4, announced)])]);
    }
    assert_eq!(rate(&mut link, 256, &[number(10, 4, 7)]), Some(100));
    assert_eq!(rate(&mut link, 257, &[number(10, 4, 7)]), Some(4000));
}

#[test]
fn ports_observation_points_and_selection_sequences_give_a_rate_only_while_they_agree() {
    for scope in [138, 142, 252, 301] {
        let mut link = Link::new(Ipfix);
        let template = set(3, &shorts(&[999, 3, 2, 141, 4, scope, 4, 34, 4]));
        for (part, announced, expected) in [(1, 100, Some(100)), (2, 4000, None), (2, 100, Some(100))] {
            link.send(&[template.clone(), set(999, &words(&[5, part, announced]))]);
            assert_eq!(rate(&mut link, 256, &[]), expected, "scope {scope}");
        }
    }
}

#[test]
fn a_rate_that_is_far_from_a_whole_number_is_unknown() {
    assert_eq!(announced(&[number(309, 4, 2), number(310, 4, 5)]), None);
    assert_eq!(announced(&[number(305, 4, 2), number(306, 4, 1)]), None);
    assert_eq!(announced(&[number(311, 8, 0.6f64.to_bits())]), None);
    assert_eq!(announced(&[number(309, 4, 3), number(310, 4, 1000)]), Some(333));
    assert_eq!(announced(&[number(311, 4, 0.333f32.to_bits().into())]), Some(3));
}

#[test]
fn the_selectors_of_a_selection_sequence_multiply_and_no_other_speaks_for_it() {
    let mut link = Link::new(Ipfix);
    let selector = |id, fields: &[Field]| Ipfix.options(number(302, 4, id), fields);
    let one_in =
        |id, rate: u64| selector(id, &[number(304, 2, 1), number(305, 4, 1), number(306, 4, rate - 1)]);
    let sequence = |id, selectors: &[u64]| {
        Ipfix.options(number(301, 4, id), &selectors.iter().map(|id| number(302, 4, *id)).collect::<Vec<_>>())
    };
    link.send(&[one_in(1, 1000), selector(3, &[number(304, 2, 5)])]);
    assert_eq!(rate(&mut link, 256, &[number(301, 4, 7)]), None);

    link.send(&[sequence(7, &[3]), sequence(8, &[3, 1]), sequence(9, &[1, 2])]);
    let rates = |link: &mut Link| [7, 8, 9].map(|id| rate(link, 256, &[number(301, 4, id)]));
    assert_eq!(rates(&mut link), [Some(1), Some(1000), None]);
    link.send(&[one_in(2, 10), sequence(7, &[2, 2])]);
    link.decoder = postcard::from_bytes(&postcard::to_stdvec(&link.decoder).unwrap()).unwrap();
    assert_eq!(rates(&mut link), [Some(100), Some(1000), Some(10_000)]);
    assert_eq!(rate(&mut link, 257, &[]), None, "the sequences disagree");
}

#[test]
fn a_v9_router_that_booted_at_another_time_lends_nothing() {
    for domain in [1, 2] {
        let mut link = Link::new(V9);
        let mut other = V9.datagram(domain, &[V9.system_options(&[number(34, 4, 4000)])]);
        other.splice(4..8, words(&[900_000_000]));
        link.send_raw(&other).unwrap();
        link.source.set_port(4001);
        assert_eq!(rate(&mut link, 256, &[]), None);
    }
}

#[test]
fn a_rival_rate_lowers_only_its_own_samplers_records() {
    let (mut link, sampler) = (Link::new(Ipfix), |id| number(48, 1, id));
    let announce =
        |link: &mut Link, id, rate| link.send(&[Ipfix.system_options(&[sampler(id), number(50, 4, rate)])]);
    let [first, _] = [1, 2].map(|id| announce(&mut link, id, 4000).rates[0].0);
    for (rival, lower) in [(1000, 1000), (8000, 4000)] {
        link.decoder.set_rivals(link.source.ip(), &[(first, std::num::NonZeroU32::new(rival))].into());
        for (id, expected) in [(1, (Some(lower), true)), (2, (Some(4000), false))] {
            let datagram = link.send(&[Ipfix.described(256, &flow(&[sampler(id)]))]);
            assert_eq!((datagram.records[0].sampling_rate.map(u32::from), datagram.has_rival_rate), expected);
        }
    }
}

#[test]
fn a_process_that_has_restarted_has_no_rival_in_its_former_self_but_one_beside_it_has() {
    for (booted_ago, expected) in [(2, Some(2)), (8, None)] {
        let mut link = Link::new(Ipfix);
        let now = u64::from(crate::build::HEADER_SECONDS);
        for (process, sent, booted, announced) in [(7, now - 5, now - 100, 10), (8, now, now - booted_ago, 2)]
        {
            let fields = [number(160, 8, booted * 1_000), number(34, 4, announced)];
            let mut datagram =
                Ipfix.datagram(link.domain, &[Ipfix.options(number(143, 4, process), &fields)]);
            datagram[4..8].copy_from_slice(&(sent as u32).to_be_bytes());
            link.send_raw(&datagram).unwrap();
        }
        assert_eq!(rate(&mut link, 256, &[]), expected);
    }
}
