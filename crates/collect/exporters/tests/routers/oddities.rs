//! Routers that idle, change their rate often, give no ports, or send each datagram from a new one.

use floodwall_exporters::{Exporters, Roster, Settings};
use floodwall_flow::{Decoder, Format};
use floodwall_model::Time;

use crate::rig::{Rig, Router, START, instant};

#[test]
fn a_router_that_sends_only_templates_and_seldom_keeps_no_window_open() {
    for had_flows in [false, true] {
        let mut standby = Router::new(Format::Ipfix);
        (standby.source, standby.period, standby.sampling) =
            ("127.0.0.3:4000".parse().unwrap(), 100_000, false);
        let mut rig = Rig::new([standby, Router::new(Format::Sflow)]);
        rig.run_to(100_000).router().sampling = had_flows;
        rig.run_to(100_010).router().sampling = false;
        rig.run_to(290_000);
        for window in 210..280 {
            assert!(
                rig.verdicts.get(&window).is_some_and(|all| all[0].0 < (window + 10) * 1_000),
                "{window} is open"
            );
        }
        rig.assert_complete(if had_flows { 0..0 } else { 210..280 });
    }
}

#[test]
fn a_rate_that_is_changed_and_changed_back_and_changed_again_is_believed() {
    let mut rig = Rig::with(Format::NetflowV9, |router| router.head.rate = 0);
    for (from, rate) in [(0, 1_000), (6_000, 4_000), (26_000, 1_000), (46_000, 4_000)] {
        rig.run_to(from).router().head.options = Some((rate, 0));
    }
    rig.run_to(60_000).assert_complete(48..56);
    assert!(rig.counted.iter().all(|flow| flow.at < 47_000 || flow.rate == 4_000));
}

#[test]
fn udp_with_no_ports_is_a_fragment_unless_its_router_gives_tcp_none_either() {
    for gives_ports in [false, true] {
        let mut rig = Rig::with(Format::NetflowV5, |router| {
            (router.head.protocol, router.head.has_no_ports) = (Some(6), !gives_ports)
        });
        let head = &mut rig.run_to(3_000).router().head;
        (head.protocol, head.has_no_ports) = (None, true);
        assert_eq!(rig.run_to(30_000).counted.last().unwrap().is_fragment, gives_ports);
    }
}

#[test]
fn udp_is_no_fragment_from_a_flow_cache_that_has_never_given_a_port() {
    let mut rig = Rig::with(Format::NetflowV5, |router| router.head.has_no_ports = true);
    assert!(rig.run_to(15_000).counted.iter().all(|flow| !flow.is_fragment));
}

#[test]
fn a_router_whose_datagrams_each_come_from_a_new_port_is_followed() {
    for format in [Format::NetflowV9, Format::Ipfix, Format::Sflow] {
        let mut rig = Rig::with(format, |_| ());
        for now in (440..20_000).step_by(20) {
            let router = rig.run_to(now).router();
            router.head.template = now % 1_000 == 440;
            router.source.set_port(5_000 + now as u16 / 20);
        }
        assert!(rig.counted.len() > rig.truth.len() - 30, "{format:?}");
        rig.assert_complete(7..16);
    }
}

#[test]
fn a_second_reboot_does_not_revive_the_rate_from_before_the_first() {
    let mut rig = Rig::with(Format::NetflowV9, |router| (router.head.rate, router.period) = (0, 200));
    for (boot, announced_at, rate) in [(430, 430, 4_000), (10_000, 18_000, 1_000), (400_000, 408_000, 1_000)]
    {
        let router = rig.run_to(boot).router();
        if boot > 430 {
            (router.uptime, router.head.sequence, router.head.options) = (2_000 - boot, 0, None);
            router.forget_cache();
        }
        rig.run_to(announced_at).router().head.options = Some((rate, 0));
    }
    assert!(rig.run_to(410_000).counted.iter().all(|flow| flow.at < 400_000 || flow.rate == 1_000));
}

#[test]
fn a_routers_lag_is_taken_from_a_replica_that_answers_after_one_that_knows_nothing() {
    let mut rig = Rig::with(Format::NetflowV9, |router| router.flow_ms = 20_000);
    let roster = rig.run_to(30_000).exporters.roster();
    rig.router().flow_ms = 0;
    rig.exporters =
        Exporters::new(Settings::default(), Decoder::default(), instant(30_000), Time(START + 30_000));
    rig.exporters.await_recollection();
    rig.run_to(30_100).exporters.recollect(&Roster::default(), false);
    rig.run_to(31_100).exporters.recollect(&roster, true);
    assert!(!rig.run_to(50_000).verdicts.contains_key(&36));
}

#[test]
fn a_router_with_no_known_rate_is_not_told_that_its_filters_leave_out_every_record() {
    for rate in [0, 1_000] {
        let mut rig = Rig::with(Format::Ipfix, |router| (router.head.rate, router.egress) = (rate, true));
        rig.run_to(5_000).router().egress = rate > 0;
        let faults = rig.run_to(30_000).health().faults;
        assert!(!faults.is_empty());
        assert_eq!(
            faults.iter().any(|fault| fault.contains("every record is left out")),
            rate > 0,
            "{faults:?}"
        );
    }
}
