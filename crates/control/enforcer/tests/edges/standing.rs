//! What works at an edge stays there, through a full budget, a restart and a move, and what is spared stays spared.

use floodwall_fakes::DiskImage;
use floodwall_model::{Action, Class, Filter, Manual, ManualMatch, Mitigation};
use floodwall_testkit::{Network, Speakers, shell};
use floodwall_wire::edge::Lacks;

use crate::bgp::{DISCARD, expect};
use crate::rig::*;

const FLOWSPEC: &str = "kind = 'bgp'\napi = '127.0.0.1:50051'\nflowspec = {}";
const DIVERT: &str =
    "divert = { next_hop_v4 = '192.0.2.77', next_hop_v6 = '100::7', communities = ['64500:777'] }";
const HOST: &str = "10.0.0.7/32";

fn only(target: &str) -> Lacks {
    Lacks::Only([net(target)].into())
}

fn udp_hosts(count: u8) -> Vec<Filter> {
    (0..count).map(|host| filter(&format!("10.0.4.{host}/32"), &[Class::Udp])).collect()
}

fn at(mitigation: Mitigation, target: &str) -> Filter {
    Filter { mitigation, ..filter(target, &[Class::Udp]) }
}

fn routes(speakers: &Speakers) -> Vec<String> {
    speakers.received().into_keys().collect()
}

async fn restart_alone(rig: &mut Rig) {
    wait_ms(2500).await;
    rig.restart(|world| CONTROLLERS.iter().for_each(|name| world.isolate(name))).await;
}

async fn restart_under(rig: &mut Rig, version: u64, filters: &[Filter], is_wiped: bool) {
    wait_ms(2500).await;
    rig.restart(|world| {
        if is_wiped {
            world.restore_disk(ENFORCER, DiskImage::default())
        }
    })
    .await;
    rig.commit(version, filters);
    until(Some(version), || rig.lacks().0).await;
    wait_ms(1500).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_restart_at_a_full_edge_changes_no_route_with_or_without_a_disk() {
    let speakers = Speakers::start();
    let mut rig = Rig::start(FLOWSPEC).await;
    rig.replan(|policy| policy.budget = 6);
    let last = filter("10.0.9.1/32", &[Class::Ntp, Class::Dns, Class::Gre]);
    let members = ["10.0.8.1/32", "10.0.8.6/32"].map(|host| filter(host, &[Class::Udp]));
    rig.install(1, &[&udp_hosts(2)[..], &members, std::slice::from_ref(&last)].concat()).await;
    until(6, || routes(&speakers).len()).await;
    // Each member's place goes to the piece of the cover that holds it.
    let as_pieces = |route: &String| route.replace("8.1/32", "8.0/31").replace("8.6/32", "8.6/31");
    let before: Vec<_> = routes(&speakers).iter().map(as_pieces).collect();

    let widened = filter("10.0.4.0/32", &[Class::Udp, Class::Tcp]);
    let except = ["10.0.8.2/32", "10.0.8.4/32"].map(net).into();
    let cover = Filter { except, ..filter("10.0.8.0/29", &[Class::Udp]) };
    let new = filter(HOST, &[Class::Udp]);
    let waiting = Lacks::Only([new.target, widened.target, cover.target].into());
    let filters = [new, widened, udp_hosts(2).remove(1), cover, last];
    for (version, is_wiped) in [(2, false), (4, true)] {
        rig.commit(version, &filters);
        until((Some(version), waiting.clone()), || rig.lacks()).await;
        restart_under(&mut rig, version + 1, &filters, is_wiped).await;
        assert_eq!((routes(&speakers), rig.targets().len()), (before.clone(), 4));
    }
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_rule_waits_for_the_places_of_provisional_filters_until_their_cover_frees_one() {
    let speakers = Speakers::start();
    let mut rig = Rig::start(FLOWSPEC).await;
    let hosts = |classes: &[Class]| [0, 1, 2].map(|last| filter(&format!("10.0.4.{last}/32"), classes));
    // With one route to a rule, the rules are too many as well.
    for (version, classes) in [(1, &[Class::Udp][..]), (11, &[Class::Udp, Class::Gre])] {
        rig.replan(|policy| policy.budget = 3 * classes.len() as u32);
        rig.install(version, &[]).await;
        until(0, || routes(&speakers).len()).await;
        hosts(classes).into_iter().for_each(|it| rig.push(version, 0, it));
        until(3 * classes.len(), || routes(&speakers).len()).await;
        let (before, new) = (routes(&speakers), filter(HOST, classes));
        rig.commit(version + 1, std::slice::from_ref(&new));
        until((Some(version + 1), only(HOST)), || rig.lacks()).await;
        assert_eq!(routes(&speakers), before);

        rig.commit(version + 2, &[new.clone(), filter("10.0.4.0/31", classes)]);
        until(vec![HOST.to_string(), "10.0.4.0/31".into(), "10.0.4.2/32".into()], || rig.targets()).await;
        rig.install(version + 3, &[new, filter("10.0.4.0/31", classes), hosts(classes)[2].clone()]).await;
    }
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn neither_the_widening_or_cover_of_a_redirect_nor_a_restart_displaces_a_route() {
    let speakers = Speakers::start();
    let mut rig = Rig::start("kind = 'bgp'\napi = '127.0.0.1:50051'\nflowspec.redirect = '64500:100'").await;
    rig.replan(|policy| policy.budget = 4);
    let plain = ["10.0.9.1/32", "10.0.9.2/32"].map(|host| at(Mitigation::Filter, host));
    let redirects = ["10.0.4.1/32", "10.0.4.6/32"].map(|host| at(Mitigation::Divert, host));
    rig.install(1, &[redirects, plain.clone()].concat()).await;
    until(4, || routes(&speakers).len()).await;
    let as_cover = |(route, action): (String, _)| (route.replace("4.6/32", "4.6/31"), action);
    let before = speakers.received().into_iter().map(as_cover).collect();

    let wider = ["10.0.4.1/32", "10.0.4.6/31"].map(|target| Filter {
        mitigation: Mitigation::Divert,
        ..filter(target, &[Class::Udp, Class::Tcp, Class::Gre])
    });
    let (filters, waiting) = ([wider, plain].concat(), Lacks::default());
    for (version, is_wiped) in [(2, false), (4, true)] {
        rig.commit(version, &filters);
        until((Some(version), waiting.clone()), || rig.lacks()).await;
        restart_under(&mut rig, version + 1, &filters, is_wiped).await;
        assert_eq!(speakers.received(), before);
    }
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_redirected_rule_waits_only_for_the_matches_whose_action_an_operator_chose() {
    let speakers = Speakers::start();
    let mut rig = Rig::start("kind = 'bgp'\napi = '127.0.0.1:50051'\nflowspec.redirect = '64500:100'").await;
    rig.replan(|policy| policy.budget = 1);
    let redirect = at(Mitigation::Divert, HOST);
    rig.install(1, std::slice::from_ref(&redirect)).await;
    until(1, || routes(&speakers).len()).await;
    let lacking = Lacks::Only([redirect.target].into());
    for (version, action, due) in [(2, None, Lacks::default()), (3, Some(Action::Drop), lacking)] {
        let matches = vec![ManualMatch::new("tcp dst-port 23".parse().unwrap(), action, version)];
        let manual = Some(Manual { matches, ..Manual::default() }.into());
        rig.commit(version, &[Filter { manual, ..redirect.clone() }]);
        until((Some(version), due), || rig.lacks()).await;
    }
}

async fn assert_a_reboot_changes_no_route(is_wiped: bool) {
    let speakers = Speakers::start();
    let mut rig = Rig::start(FLOWSPEC).await;
    rig.replan(|policy| policy.budget = 4);
    let mut filters = udp_hosts(2);
    filters.push(filter("10.0.9.1/32", &[Class::Udp, Class::Gre]));
    rig.install(1, &filters).await;
    until(4, || routes(&speakers).len()).await;
    let before = routes(&speakers);

    filters[0] = filter("10.0.4.0/32", &[Class::Udp, Class::Tcp]);
    rig.commit(2, &filters);
    until((Some(2), only("10.0.4.0/32")), || rig.lacks()).await;
    wait_ms(2500).await;
    rig.restart(|world| {
        shell("gobgp --host 127.0.0.1 --port 50051 global rib del all -a ipv4-flowspec");
        if is_wiped {
            world.restore_disk(ENFORCER, DiskImage::default())
        }
    })
    .await;
    rig.commit(3, &filters);
    until(Some(3), || rig.lacks().0).await;
    wait_ms(1500).await;
    assert_eq!(routes(&speakers), before, "a working filter is gone");
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_reboot_at_a_full_edge_brings_back_the_routes_that_it_had() {
    assert_a_reboot_changes_no_route(false).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_reboot_with_a_lost_disk_brings_back_the_routes_of_a_full_edge() {
    assert_a_reboot_changes_no_route(true).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_wide_rule_that_would_be_repeated_past_the_budget_displaces_nothing() {
    let speakers = Speakers::start();
    let mut rig = Rig::start(FLOWSPEC).await;
    rig.replan(|policy| policy.budget = 9);
    let limit = |host| Filter { action: Action::RateLimit { bps: 8000 }, ..host };
    let mut filters: Vec<_> = udp_hosts(8).into_iter().map(limit).collect();
    rig.install(1, &filters).await;
    until(8, || routes(&speakers).len()).await;
    let before = routes(&speakers);
    filters.push(filter("10.0.4.0/24", &[Class::Ntp]));
    rig.commit(2, &filters);
    until(Some(2), || rig.lacks().0).await;
    assert_eq!((rig.lacks().1, rig.targets().len()), (only("10.0.4.0/24"), 9));
    until(9, || routes(&speakers).len()).await;
    let after = routes(&speakers);
    assert!(before.iter().all(|route| after.iter().any(|it| it == route)), "a rate limit is gone");
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn redirects_inside_a_wider_rule_give_way_to_its_pieces_and_are_filtered() {
    let speakers = Speakers::start();
    let mut rig = Rig::start("kind = 'bgp'\napi = '127.0.0.1:50051'\nflowspec.redirect = '64500:100'").await;
    rig.replan(|policy| policy.budget = 7);
    let divert = |host| Filter { mitigation: Mitigation::Divert, ..host };
    let mut filters: Vec<_> = udp_hosts(3).into_iter().map(divert).collect();
    rig.install(1, &filters).await;
    filters.push(filter("10.0.4.0/24", &[Class::Udp]));
    rig.install(2, &filters).await;
    until(7, || routes(&speakers).len()).await;
    rig.replan(|policy| policy.never_block = vec![net("10.0.4.53/32")].into());
    let kept = ["0/32", "1/32", "2/32", "0/27", "32/28", "64/26", "128/25"];
    let kept = kept.map(|end| format!("flow4 {{ dst 10.0.4.{end}; proto 17; }}"));
    expect(&speakers, &kept.each_ref().map(|route| (route.as_str(), DISCARD))).await;
    until(Lacks::Only(filters.iter().map(|it| it.target).collect()), || rig.lacks().1).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_diversion_stops_short_of_never_block_addresses_and_of_customers_who_did_not_ask() {
    let speakers = Speakers::start();
    let mut rig = Rig::start(&format!("kind = 'bgp'\napi = '127.0.0.1:50051'\n{DIVERT}")).await;
    rig.replan(|policy| policy.never_block = vec![net("10.0.4.53/32")].into());
    rig.install(1, &["10.0.1.7/32", "10.0.4.7/32", "10.0.5.7/32"].map(|host| at(Mitigation::Divert, host)))
        .await;
    until(3, || routes(&speakers).len()).await;
    assert_eq!(routes(&speakers), ["10.0.1.0/25", "10.0.4.0/27", "10.0.5.0/24"]);
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn without_a_session_gobgp_keeps_every_block_for_the_routers_return() {
    let mut speakers = Speakers::start();
    let rig = Rig::start(FLOWSPEC).await;
    let rib = || shell("gobgp --host 127.0.0.1 --port 50051 global rib -a ipv4-flowspec");
    rig.install(1, &[filter("10.0.1.0/24", &[]), filter(HOST, &[])]).await;
    speakers.bird = None;
    until(0, || rig.targets().len()).await;
    assert_eq!(["10.0.1.0/25", HOST].map(|it| rib().contains(it)), [true; 2]);
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn an_enforcer_that_restarts_alone_repairs_what_it_found() {
    Network::enter();
    let mut rig = Rig::start("kind = 'nftables'").await;
    rig.install(1, &[filter(HOST, &[]), filter("10.0.0.8/32", &[])]).await;
    let drops = || shell("nft list ruleset").matches(" drop ").count();
    let before = drops();
    restart_alone(&mut rig).await;
    for damage in ["table inet floodwall", "chain inet floodwall to_10.0.0.7/32"] {
        wait_ms(1500).await;
        shell(&format!("nft flush {damage}"));
        until(before, drops).await;
    }
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn an_enforcer_that_restarts_alone_lists_only_what_its_edge_drops() {
    let mut speakers = Speakers::start();
    let mut rig = Rig::start(FLOWSPEC).await;
    rig.install(1, &[filter(HOST, &[]), filter("10.0.0.8/32", &[])]).await;
    wait_ms(2500).await;
    let old = rig.world.disk_image(ENFORCER);
    rig.install(2, &[filter(HOST, &[])]).await;
    rig.restart(|world| {
        world.restore_disk(ENFORCER, old);
        CONTROLLERS.iter().for_each(|name| world.isolate(name));
    })
    .await;
    until(vec![HOST.to_owned()], || rig.targets()).await;
    expect(&speakers, &[("flow4 { dst 10.0.0.7/32; }", DISCARD)]).await;
    speakers.bird = None;
    until(0, || rig.targets().len()).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn an_enforcer_alone_on_an_old_disk_changes_no_routes_action() {
    let speakers = Speakers::start();
    let mut rig = Rig::start(FLOWSPEC).await;
    rig.install(1, &[Filter { action: Action::RateLimit { bps: 8000 }, ..filter(HOST, &[]) }]).await;
    wait_ms(2500).await;
    let old = rig.world.disk_image(ENFORCER);
    rig.install(2, &[filter(HOST, &[])]).await;
    let dropping = [("flow4 { dst 10.0.0.7/32; }", DISCARD)];
    expect(&speakers, &dropping).await;
    rig.restart(|world| {
        world.restore_disk(ENFORCER, old);
        CONTROLLERS.iter().for_each(|name| world.isolate(name));
    })
    .await;
    wait_ms(2500).await;
    expect(&speakers, &dropping).await;
}
