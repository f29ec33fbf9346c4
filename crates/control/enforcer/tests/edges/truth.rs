//! What a real edge holds, against what its enforcer says that it holds.

use floodwall_fakes::DiskImage;
use floodwall_model::{Action, Class, Filter, Protocol};
use floodwall_testkit::{GOBGP, Speakers, shell};
use floodwall_wire::edge::Lacks;

use crate::bgp::{DISCARD, expect};
use crate::rig::*;

const FLOWSPEC: &str = "kind = 'bgp'\napi = '127.0.0.1:50051'\nflowspec = {}";
const V4: &str = "10.0.0.7/32";
const V6: &str = "2001:db8::7/128";

fn only(targets: &[&str]) -> Lacks {
    Lacks::Only(targets.iter().map(|target| net(target)).collect())
}

fn hosts(subnet: u8, count: u8) -> Vec<Filter> {
    (0..count).map(|host| filter(&format!("10.0.{subnet}.{host}/32"), &[])).collect()
}

fn without_ipv6_flowspec() -> Speakers {
    Speakers::with(&GOBGP.replace(" { config.afi-safi-name = 'ipv6-flowspec' },", ""))
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_router_that_closes_its_session_past_the_budget_keeps_it_through_a_restart_and_a_reload() {
    let speakers = Speakers::start();
    speakers.limit_flowspec_to(20);
    let mut rig = Rig::start(FLOWSPEC).await;
    rig.replan(|policy| (policy.budget, *policy.trusted) = (20, vec![net("192.0.2.0/24")]));
    let count = |text: &str| speakers.received().keys().filter(|route| route.contains(text)).count();
    rig.install(1, &hosts(2, 9)).await;
    until(18, || count("dst 10.0.2.")).await;

    rig.world.crash(ENFORCER);
    let nested = [hosts(3, 8), vec![filter("10.0.3.0/24", &[])]].concat();
    rig.commit(2, &nested);
    rig.restart(|world| world.restore_disk(ENFORCER, DiskImage::default())).await;
    until((18, 18), || (count("dst"), count("dst 10.0.3."))).await;

    rig.replan(|policy| policy.trusted = vec![net("198.51.100.0/24")].into());
    until((18, 9), || (count("dst"), count("src 198.51.100.0/24"))).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn the_last_tenth_of_the_routes_waits_for_a_large_flood() {
    let speakers = Speakers::start();
    let mut rig = Rig::start(FLOWSPEC).await;
    rig.replan(|policy| (policy.budget, *policy.trusted) = (20, vec![net("192.0.2.0/24")]));
    rig.commit(1, &hosts(2, 11));
    until((Some(1), only(&["10.0.2.9/32", "10.0.2.10/32"])), || rig.lacks()).await;
    let mut grown = hosts(2, 11);
    floodwall_policy::seniority::begin(&mut grown[10], [], 2, true);
    rig.commit(2, &grown);
    until(((Some(2), only(&["10.0.2.9/32"])), 20), || (rig.lacks(), speakers.received().len())).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_stuck_filter_is_named_alone_and_none_is_listed_once_gobgp_has_stopped() {
    let mut speakers = without_ipv6_flowspec();
    let rig = Rig::start(FLOWSPEC).await;
    rig.commit(1, &[filter(V6, &[])]);
    rig.commit(2, &[filter(V4, &[]), filter(V6, &[])]);
    until(((Some(2), only(&[V6])), vec![V4.to_owned()]), || (rig.lacks(), rig.targets())).await;
    speakers.gobgp = None;
    until((Lacks::All, vec![]), || (rig.lacks().1, rig.targets())).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_filter_that_has_lost_one_route_to_a_rival_is_listed_with_what_it_still_drops() {
    let _speakers = Speakers::start();
    let rig = Rig::start(FLOWSPEC).await;
    rig.install(1, &[filter(V4, &[Class::Udp, Class::Tcp])]).await;
    let rib = "gobgp --host 127.0.0.1 --port 50051 global rib -a ipv4-flowspec";
    shell(&format!("{rib} add match destination {V4} protocol udp then accept local-pref 200"));
    until((Some(1), only(&[V4])), || rig.lacks()).await;
    assert_eq!(rig.handle.filters()[0].filter.classes, Protocol::Tcp.classes());
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_filter_that_spares_or_limits_hides_no_wider_drop() {
    let speakers = Speakers::start();
    let rig = Rig::start(FLOWSPEC).await;
    let limited = Filter {
        action: Action::RateLimit { bps: 8_000_000 },
        ..filter("10.0.4.7/32", &[Class::Udp, Class::Gre])
    };
    let sparing = Filter { except: vec![net("10.0.5.0/25")], ..filter("10.0.5.0/24", &[Class::Tcp]) };
    rig.install(1, &[filter("10.0.4.0/23", &[Class::Udp]), limited, sparing]).await;
    expect(
        &speakers,
        &[
            ("flow4 { dst 10.0.4.0/23; proto 17; }", DISCARD),
            ("flow4 { dst 10.0.4.7/32; proto 17; }", DISCARD),
            ("flow4 { dst 10.0.4.7/32; proto 47; }", "ext_community: (generic, 0x80060000, 0x49742400)"),
            ("flow4 { dst 10.0.5.128/25; proto 6; }", DISCARD),
        ],
    )
    .await;
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn a_filter_that_may_not_be_removed_yet_stays_listed_until_one_current_controller_vouches() {
    floodwall_testkit::Network::enter();
    let in_nftables = || shell("nft list ruleset").matches("chain to_").count();
    let mut rig = Rig::start("kind = 'nftables'").await;
    rig.restart(|world| [CONTROLLERS[0], CONTROLLERS[2]].iter().for_each(|name| world.isolate(name))).await;
    rig.commit(1, &[filter(V4, &[])]);
    until((1, 1), || (in_nftables(), rig.targets().len())).await;
    rig.commit(2, &[]);
    wait_ms(2000).await;
    assert_eq!((in_nftables(), rig.targets().len()), (1, 1));
    rig.advise(2);
    until((0, 0), || (in_nftables(), rig.targets().len())).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn neighbouring_spared_ranges_make_one_hole() {
    let speakers = Speakers::start();
    let mut rig = Rig::start(FLOWSPEC).await;
    rig.replan(|policy| policy.budget = 10);
    let except = hosts(4, 16).iter().map(|host| host.target).collect();
    rig.install(1, &[Filter { except, ..filter("10.0.4.0/24", &[]) }]).await;
    let pieces = ["16/28", "32/27", "64/26", "128/25"].map(|end| format!("flow4 {{ dst 10.0.4.{end}; }}"));
    expect(&speakers, &pieces.each_ref().map(|piece| (piece.as_str(), DISCARD))).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_route_whose_update_timed_out_is_announced_again() {
    let speakers = Speakers::start();
    let rig = Rig::start(FLOWSPEC).await;
    let signal = |name| speakers.gobgp.as_ref().unwrap().signal(name);
    // Whether the pause falls on an update or on a listing is chance.
    for version in [1, 4] {
        rig.install(version, &[filter(V4, &[])]).await;
        signal("STOP");
        rig.commit(version + 1, &[Filter { action: Action::RateLimit { bps: 8000 }, ..filter(V4, &[]) }]);
        until(Lacks::All, || rig.lacks().1).await;
        rig.commit(version + 2, &[filter(V4, &[])]);
        wait_ms(100).await;
        signal("CONT");
        until((Some(version + 2), None), || rig.reported()).await;
        wait_ms(1500).await;
        expect(&speakers, &[("flow4 { dst 10.0.0.7/32; }", DISCARD)]).await;
    }
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn repeated_routes_count_against_the_budget_and_leave_its_last_tenth() {
    let speakers = Speakers::start();
    let mut rig = Rig::start(FLOWSPEC).await;
    rig.replan(|policy| policy.budget = 20);
    let limited =
        hosts(4, 12).into_iter().map(|host| Filter { action: Action::RateLimit { bps: 8000 }, ..host });
    rig.commit(1, &[filter("10.0.4.0/24", &[Class::Udp])].into_iter().chain(limited).collect::<Vec<_>>());
    let waiting = ["10.0.4.8/32", "10.0.4.9/32", "10.0.4.10/32", "10.0.4.11/32"];
    until(((Some(1), only(&waiting)), 17), || (rig.lacks(), speakers.received().len())).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_retired_enforcer_that_restarts_before_it_could_clear_its_edge_still_clears_it() {
    let speakers = Speakers::start();
    let signal = |name| speakers.gobgp.as_ref().unwrap().signal(name);
    let mut rig = Rig::start(FLOWSPEC).await;
    rig.install(1, &[filter(V4, &[])]).await;
    expect(&speakers, &[("flow4 { dst 10.0.0.7/32; }", DISCARD)]).await;
    signal("STOP");
    wait_ms(1500).await;
    rig.retire();
    rig.restart(|_| {}).await;
    wait_ms(4000).await;
    rig.stop().await;
    rig.restart(|_| signal("CONT")).await;
    expect(&speakers, &[]).await;
}
