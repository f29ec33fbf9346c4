use floodwall_flow::{Refused, Skip};

use crate::build::Version::{Ipfix, V9};
use crate::build::*;

/// Two templates of one length, which read the same bytes as 3 or as 7 packets.
fn clashing() -> ([Field; 3], [Field; 3]) {
    let dst = address(12, "10.0.0.1");
    ([dst.clone(), number(2, 4, 3), number(1, 4, 7)], [dst, number(1, 4, 3), number(2, 4, 7)])
}

#[test]
fn one_id_means_different_things_by_router_domain_and_port() {
    let (one, other) = clashing();
    for version in Version::BOTH {
        for (source, domain) in [("192.0.2.2:4000", 1), ("192.0.2.1:4000", 2), ("192.0.2.1:4001", 1)] {
            let mut link = Link::new(version);
            let first = (link.source, link.domain);
            link.send(&[version.template(256, &one)]);
            (link.source, link.domain) = (source.parse().unwrap(), domain);
            assert_eq!(packets(&link.send(&[version.described(256, &other)])), [7]);
            (link.source, link.domain) = first;
            assert_eq!(packets(&link.send(&[data(256, &one)])), [3]);
        }
    }
}

#[test]
fn a_new_source_port_keeps_its_templates_in_v9_and_not_in_ipfix() {
    for (version, expected) in [(V9, 1), (Ipfix, 0)] {
        let mut link = Link::new(version);
        link.send(&[version.template(256, &flow(&[]))]);
        link.source.set_port(4001);
        assert_eq!(link.send(&[data(256, &flow(&[]))]).records.len(), expected);
    }
}

#[test]
fn a_new_definition_applies_from_its_place_in_the_datagram() {
    let (old, new) = clashing();
    for version in Version::BOTH {
        let mut link = Link::new(version);
        link.send(&[version.template(256, &old)]);
        let datagram = link.send(&[data(300, &old), data(256, &old), version.described(256, &new)]);
        assert_eq!(packets(&datagram), [3, 7]);
    }
}

#[test]
fn data_before_its_template_in_one_datagram_is_read() {
    for version in Version::BOTH {
        let datagram = Link::new(version).send(&[data(256, &flow(&[])), version.template(256, &flow(&[]))]);
        assert_eq!((packets(&datagram), datagram.template_records, skips(&datagram)), (vec![3], 1, vec![]));
    }
}

#[test]
fn an_unknown_set_costs_no_later_set_and_leaves_the_ipfix_count_unknown() {
    for (version, step) in [(V9, Some(1)), (Ipfix, None)] {
        let datagram = Link::new(version).send(&[set(300, &[1; 20]), version.described(256, &flow(&[]))]);
        assert_eq!((packets(&datagram), skips(&datagram)), (vec![3], vec![(Skip::UnknownTemplate, 1)]));
        assert_eq!(datagram.sequence_step(), step);
    }
}

#[test]
fn the_ipfix_count_has_options_and_skipped_records_but_no_templates() {
    let sets = [
        Ipfix.system_options(&[number(34, 4, 10)]),
        Ipfix.described(256, &flow(&[])),
        Ipfix.described(257, &[number(2, 4, 1)]),
    ];
    let datagram = Link::new(Ipfix).send(&sets);
    assert_eq!((datagram.sequence_step(), datagram.template_records), (Some(3), 3));
    assert_eq!(skips(&datagram), [(Skip::Unreadable, 1)]);
}

#[test]
fn padding_and_zero_tails_make_no_record_and_no_fault() {
    for version in Version::BOTH {
        let padded = |zeros| set(256, &[values(&flow(&[])), vec![0; zeros]].concat());
        let template = version.template_set(&shorts(&[256, 3, 12, 4, 2, 4, 1, 4, 0, 0, 0]));
        let datagram = Link::new(version).send(&[template, padded(3), padded(40), vec![0; 100]]);
        assert_eq!((packets(&datagram), skips(&datagram)), (vec![3, 3], vec![]));
    }
}

#[test]
fn a_set_with_an_impossible_length_keeps_the_sets_before_it() {
    for (version, len) in [(V9, 3), (V9, 500), (Ipfix, 0), (Ipfix, 500)] {
        let datagram =
            Link::new(version).send(&[version.described(256, &flow(&[])), shorts(&[256, len, 1, 1])]);
        assert_eq!((packets(&datagram), skips(&datagram)), (vec![3], vec![(Skip::Malformed, 1)]));
    }
}

#[test]
fn an_ipfix_message_shorter_than_its_length_is_refused_whole() {
    let message = Ipfix.datagram(1, &[Ipfix.described(256, &flow(&[])), data(256, &flow(&[]))]);
    assert_eq!(decode(&message[..message.len() - 12]), Err(Refused::Truncated));
}

#[test]
fn a_template_of_empty_records_is_refused_and_takes_the_old_one_with_it() {
    let mut link = Link::new(Ipfix);
    link.send(&[Ipfix.template(256, &flow(&[]))]);
    let datagram = link.send(&[Ipfix.template(256, &[(12, vec![])]), data(256, &flow(&[]))]);
    assert_eq!(skips(&datagram), [(Skip::UnknownTemplate, 1), (Skip::RefusedTemplate, 1)]);
}

#[test]
fn a_withdrawal_over_udp_is_ignored() {
    let mut link = Link::new(Ipfix);
    link.send(&[Ipfix.template(256, &flow(&[]))]);
    let datagram =
        link.send(&[set(2, &shorts(&[256, 0, 2, 0])), set(3, &shorts(&[3, 0])), data(256, &flow(&[]))]);
    assert_eq!((packets(&datagram), skips(&datagram)), (vec![3], vec![]));
}

#[test]
fn a_router_that_keeps_changing_port_does_not_push_out_its_live_session() {
    let mut link = Link::new(Ipfix);
    link.send(&[Ipfix.template(256, &flow(&[]))]);
    for port in 5000..6000 {
        link.source.set_port(port);
        link.send(&[Ipfix.template(256, &flow(&[]))]);
        link.source.set_port(4000);
        assert_eq!(packets(&link.send(&[data(256, &flow(&[]))])), [3]);
    }
    assert_eq!(link.decoder.templates(), 256);
}

#[test]
fn templates_are_bounded_in_a_session_and_in_all() {
    let mut link = Link::new(V9);
    let sets: Vec<_> = (256..600).map(|id| V9.template(id, &flow(&[]))).collect();
    link.send(&sets);
    assert_eq!(link.decoder.templates(), 256);
    for domain in 2..100 {
        link.domain = domain;
        link.send(&sets);
    }
    assert_eq!(link.decoder.templates(), 16_384);
}

#[test]
fn a_template_that_is_kept_fresh_outlasts_any_number_of_abandoned_ones_whatever_its_id() {
    let mut link = Link::new(Ipfix);
    for id in 300..900 {
        if id % 100 == 0 {
            link.send(&[Ipfix.template(256, &flow(&[]))]);
        }
        assert_eq!(link.send(&[Ipfix.template(id, &flow(&[])), data(256, &flow(&[]))]).records.len(), 1);
    }
}

#[test]
fn of_timeouts_in_several_scopes_the_longest_holds_until_its_own_scope_lowers_it() {
    let mut link = Link::new(Ipfix);
    for (template, announced, expected) in [(256, 60, 60), (257, 1, 60), (256, 5, 5)] {
        let datagram = link.send(&[Ipfix.options(number(145, 2, template), &[number(36, 2, announced)])]);
        assert_eq!(datagram.timeouts.active_s, Some(expected));
    }
}

#[test]
fn a_restored_decoder_has_its_templates_rates_and_timeouts() {
    let mut link = Link::new(Ipfix);
    let learned =
        [Ipfix.template(256, &flow(&[])), Ipfix.system_options(&[number(34, 4, 64), number(36, 2, 60)])];
    link.send(&learned);
    let revision = link.decoder.revision();
    link.send(&learned);
    assert_eq!(link.decoder.revision(), revision, "a refresh is no reason to save");

    link.decoder = postcard::from_bytes(&postcard::to_stdvec(&link.decoder).unwrap()).unwrap();
    let datagram = link.send(&[data(256, &flow(&[]))]);
    assert_eq!(datagram.records[0].sampling_rate.map(u32::from), Some(64));
    assert_eq!(datagram.timeouts.active_s, Some(60));
}

#[test]
fn templates_are_saved_under_the_socket_that_their_router_has_to_itself() {
    let payload = V9.datagram(1, &[V9.template(256, &flow(&[]))]);
    let mut link = Link::new(V9);
    let first = link.send_raw(&payload).unwrap().header;
    let mut second = first;
    second.stream.sender = 1;
    link.decoder.decode_as(second, &payload, &mut Default::default());
    let known_after_restart = |link: &Link, port| {
        let decoder = postcard::from_bytes(&postcard::to_stdvec(&link.decoder).unwrap()).unwrap();
        let mut link = Link { decoder, source: (link.source.ip(), port).into(), ..Link::new(V9) };
        link.send(&[data(256, &flow(&[]))]).records.len() == 1
    };
    assert!(!known_after_restart(&link, 4000));
    link.decoder.replace(first.stream, second.stream, true);
    assert!(known_after_restart(&link, 4000));
    link.decoder.note_port(second.stream, 4001);
    assert!(known_after_restart(&link, 4001) && !known_after_restart(&link, 4000));
}
