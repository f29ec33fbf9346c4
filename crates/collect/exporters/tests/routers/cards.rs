//! Routers with several streams, such as line cards, of which one falls silent or is replaced.

use floodwall_flow::Format;

use crate::rig::{FORMATS, Rig, Router};

fn card(format: Format, domain: u32, port: u16, packets: usize) -> Router {
    let mut card = Router::new(format);
    card.source.set_port(port);
    (card.head.domain, card.head.sequence, card.packets) = (domain, u32::from(port) * 100_000, packets);
    card
}

fn stop(card: &mut Router) {
    (card.sampling, card.sending) = (false, false);
}

/// Two cards, of which the first is heard no more from 10.5 s.
fn one_card_lost(format: Format) -> Rig {
    let mut rig = Rig::new([card(format, 1, 4000, 4), card(format, 2, 4000, 4)]);
    stop(rig.run_to(10_500).router());
    rig
}

#[test]
fn a_card_whose_export_is_lost_keeps_windows_partial_while_another_goes_on() {
    for format in FORMATS {
        let mut rig = Rig::new([card(format, 1, 4000, 1), card(format, 2, 4000, 1)]);
        rig.run_to(10_500).router().sending = false;
        rig.run_to(45_000).assert_partial(10..41, "silent");
        assert!((10..41).all(|window| rig.verdicts[&window][0].0 - (window + 1) * 1000 < 3_800));
        assert!(rig.health().warnings.iter().any(|warning| warning.contains("domain 1 from port 4000")));
        rig.assert_never_silently_wrong(50);
    }
}

#[test]
fn a_silent_card_is_awaited_until_it_returns_or_ten_minutes_pass() {
    let mut rig = one_card_lost(Format::NetflowV5);
    rig.run_to(640_000).assert_partial(10..610, "silent");
    rig.assert_undisturbed(612..636);

    let mut rig = one_card_lost(Format::NetflowV5);
    rig.run_to(40_000).resume_afresh().run_to(50_000).assert_complete(5..46);
    rig.assert_never_silently_wrong(50);
}

#[test]
fn a_card_that_restarts_on_a_new_port_or_takes_its_traffic_to_a_new_domain_is_not_awaited() {
    for format in FORMATS {
        for (domain, packets, pause) in [(1, 1, 0), (1, 4, 20_000), (3, 3, 0), (3, 4, 20_000)] {
            let mut rig = one_card_lost(format);
            rig.run_to(10_500 + pause).routers.push(card(format, domain, 4001, packets));
            let back = 10 + pause / 1_000;
            rig.run_to(30_000 + pause).assert_partial(10..back, "silent");
            rig.assert_undisturbed(back + 6..back + 16);
        }
    }
}

#[test]
fn a_router_that_restarts_in_a_new_domain_is_not_awaited_however_little_it_then_carries() {
    let mut rig = Rig::new([card(Format::Ipfix, 1, 4000, 10)]);
    stop(rig.run_to(10_500).router());
    rig.run_to(15_000).routers.push(card(Format::Ipfix, 2, 4001, 1));
    rig.run_to(30_000).assert_undisturbed(20..26);
}

#[test]
fn a_successor_may_begin_just_before_the_old_stream_ends() {
    let mut rig = Rig::new([card(Format::Ipfix, 1, 4000, 1)]);
    rig.run_to(10_000).routers.push(card(Format::Ipfix, 1, 4001, 1));
    stop(rig.run_to(13_000).router());
    rig.run_to(30_000).assert_undisturbed(16..26);
}

#[test]
fn a_small_new_stream_does_not_stand_in_for_a_lost_card() {
    let mut rig = one_card_lost(Format::Ipfix);
    rig.run_to(15_000).routers.push(card(Format::Ipfix, 3, 4001, 1));
    rig.run_to(40_000).assert_partial(10..36, "silent");
}

#[test]
fn one_card_that_comes_back_from_a_restart_does_not_stand_in_for_two() {
    for domain in [2, 3] {
        let mut rig = one_card_lost(Format::Ipfix);
        stop(&mut rig.routers[1]);
        rig.run_to(15_000).routers.push(card(Format::Ipfix, domain, 4001, 4));
        rig.run_to(40_000).assert_partial(10..36, "silent");
        rig.routers.push(card(Format::Ipfix, 1, 4002, 4));
        rig.run_to(55_000).assert_undisturbed(45..51);
    }
}

#[test]
fn export_that_moves_to_a_standby_and_back_awaits_only_the_active_stream() {
    let mut rig = Rig::new([card(Format::NetflowV5, 1, 4000, 1)]);
    stop(rig.run_to(10_500).router());
    rig.routers.push(card(Format::NetflowV5, 2, 4001, 1));
    stop(&mut rig.run_to(30_000).routers[1]);
    rig.resume_afresh().run_to(50_000).assert_undisturbed(33..46);
    rig.assert_sound();
}
