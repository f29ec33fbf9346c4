//! What a BGP edge makes of the counters that are posted to it.

use floodwall_model::{Class, Filter, Mitigation, Volume};
use floodwall_testkit::{Speakers, shell};
use serde_json::json;
use tower::ServiceExt;

use crate::rig::*;

const FLOWSPEC: &str = "kind = 'bgp'\napi = '127.0.0.1:50051'\nflowspec = {}";

fn uncounted(rig: &Rig) -> Option<Vec<String>> {
    let reports = rig.reports.lock().unwrap();
    let drops = reports.iter().rev().find_map(|report| report.drops.as_ref())?;
    Some(drops.uncounted.iter().map(ToString::to_string).collect())
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn the_routers_counters_do_not_vouch_for_a_diverted_flood() {
    let _speakers = Speakers::start();
    let divert =
        "divert = { next_hop_v4 = '192.0.2.77', next_hop_v6 = '100::7', communities = ['64500:777'] }";
    let rig = Rig::start(&format!("{FLOWSPEC}\n{divert}")).await;
    let diverted = Filter { mitigation: Mitigation::Divert, ..filter("10.0.4.7/32", &[Class::Udp]) };
    rig.install(1, &[diverted, filter("10.0.5.7/32", &[Class::Udp])]).await;
    let after_posting = |is_scrubber_posted: bool| {
        rig.handle.add_drops([]);
        if is_scrubber_posted {
            rig.handle.add_scrubbed([]);
        }
        uncounted(&rig)
    };
    until(Some(vec!["10.0.4.7/32".to_owned()]), || after_posting(false)).await;
    until(Some(vec![]), || after_posting(true)).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_filter_that_has_lost_one_route_to_a_rival_still_has_its_drops_counted() {
    let _speakers = Speakers::start();
    let (rig, target) = (Rig::start(FLOWSPEC).await, "10.0.0.7/32");
    rig.install(1, &[filter(target, &[Class::Udp, Class::Tcp])]).await;
    let rib = "gobgp --host 127.0.0.1 --port 50051 global rib -a ipv4-flowspec";
    shell(&format!("{rib} add match destination {target} protocol udp then discard local-pref 200"));
    until(true, || rig.reported().1.is_some()).await;
    assert_eq!(rig.handle.add_drops([(net(target), Volume { packets: 1000, bytes: 0 })]), 1);
    until(Some(vec![target.to_owned()]), || uncounted(&rig)).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn drops_that_are_posted_for_the_pieces_of_a_target_are_its_rules() {
    let _speakers = Speakers::start();
    let mut rig = Rig::start(FLOWSPEC).await;
    rig.replan(|policy| policy.never_block = vec![net("10.0.0.4/32")].into());
    let (pieces, cover) = (["10.0.0.5/32", "10.0.0.6/31"], "10.0.0.4/30");
    rig.install(1, &[filter(cover, &[Class::Udp])]).await;

    let posted = [pieces[0], pieces[1], "10.0.0.4/32", "10.0.0.7/32"];
    assert_eq!(rig.handle.add_drops(posted.map(|piece| (net(piece), Volume { packets: 1000, bytes: 0 }))), 2);
    let added = || {
        let reports = rig.reports.lock().unwrap();
        let each = reports.iter().flat_map(|report| &report.drops).flat_map(|drops| &drops.filters);
        each.map(|dropped| (dropped.target, dropped.total.volume.packets)).collect::<Vec<_>>()
    };
    until(vec![(net(cover), 2000)], added).await;
}

/// A poller that is named after a target posts some drops for it.
async fn post(rig: &Rig, target: &str) {
    let body = json!({ "poller": target, "drops": [{ "target": target, "packets": 9, "bytes": 900 }] });
    let request = axum::http::Request::post("/api/v1/drops").body(body.to_string()).unwrap();
    assert!(rig.handle.routes().oneshot(request).await.unwrap().status().is_success());
    wait_ms(100).await;
}

fn diverted(target: &str) -> Filter {
    Filter { mitigation: Mitigation::Divert, ..filter(target, &[Class::Udp]) }
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn every_rule_that_a_diversion_takes_along_needs_the_scrubbers_counters_and_shares_those_of_its_route()
{
    let _speakers = Speakers::start();
    let divert =
        "divert = { next_hop_v4 = '192.0.2.77', next_hop_v6 = '100::7', communities = ['64500:777'] }";
    let rig = Rig::start(&format!("{FLOWSPEC}\nexports_discarded = true\n{divert}")).await;
    let along = ["10.0.4.0/22", "10.0.4.7/32", "10.0.4.8/32"];
    let [wider, neighbour, apart] = [along[0], along[2], "10.0.5.7/32"].map(|it| filter(it, &[Class::Udp]));
    rig.install(1, &[wider, diverted(along[1]), neighbour, apart]).await;
    until(Some(along.map(String::from).into()), || uncounted(&rig)).await;

    assert_eq!(rig.handle.add_scrubbed([(net("10.0.4.0/24"), Volume { packets: 1000, bytes: 0 })]), 1);
    let sharing = || {
        let reports = rig.reports.lock().unwrap();
        let each = reports.iter().flat_map(|report| &report.drops).flat_map(|drops| &drops.filters);
        Vec::from_iter(
            each.map(|it| (it.target, it.counters[0].scope.is_shared(it.target), it.rate().packets)),
        )
    };
    until(along.map(|it| (net(it), true, 1000)).into(), sharing).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn the_routers_counters_do_not_vouch_for_a_redirected_flood() {
    let _speakers = Speakers::start();
    let rig = Rig::start(&FLOWSPEC.replace("{}", "{ redirect = '64500:100' }")).await;
    rig.install(1, &[diverted("10.0.4.7/32"), filter("10.0.4.8/32", &[Class::Udp])]).await;
    until((0, Some(vec!["10.0.4.7/32".to_owned()])), || (rig.handle.add_drops([]), uncounted(&rig))).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_poller_that_stops_leaves_uncounted_just_the_rules_that_it_carried() {
    let _speakers = Speakers::start();
    let (rig, targets) = (Rig::start(FLOWSPEC).await, ["10.0.0.7/32", "10.0.0.8/32"]);
    rig.install(1, &targets.map(|it| filter(it, &[Class::Udp]))).await;
    for target in targets.repeat(25) {
        post(&rig, target).await;
    }
    let expected = Some(vec![targets[0].to_owned()]);
    for _ in (0..600).take_while(|_| uncounted(&rig) != expected) {
        post(&rig, targets[1]).await;
    }
    assert_eq!(uncounted(&rig), expected);
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn drops_at_a_destination_where_a_wider_rule_has_routes_too_may_be_that_rules() {
    let _speakers = Speakers::start();
    let mut rig = Rig::start(FLOWSPEC).await;
    rig.replan(|policy| policy.never_block = vec![net("10.0.5.255/32")].into());
    let targets =
        ["10.0.4.0/24", "10.0.4.128/25", "10.0.5.0/24", "10.0.5.128/25", "10.0.6.128/25", "10.0.6.0/24"];
    let mut filters = targets.map(|it| filter(it, &[Class::Udp]));
    filters[1].action = floodwall_model::Action::RateLimit { bps: 8000 };
    rig.install(1, &filters).await;
    rig.handle.add_drops(
        [targets[1], "10.0.5.128/26", targets[4]].map(|it| (net(it), Volume { packets: 9, bytes: 0 })),
    );
    let dropping = || {
        let reports = rig.reports.lock().unwrap();
        let each = reports.iter().flat_map(|report| &report.drops).flat_map(|drops| &drops.filters);
        Vec::from_iter(each.map(|it| it.target.to_string()))
    };
    until(Vec::from_iter(targets[..5].iter().map(|it| it.to_string())), dropping).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_poller_that_stopped_is_still_missed_after_a_restart() {
    let _speakers = Speakers::start();
    let (mut rig, targets) = (Rig::start(FLOWSPEC).await, ["10.0.0.7/32", "10.0.0.8/32"]);
    rig.install(1, &targets.map(|it| filter(it, &[Class::Udp]))).await;
    for target in targets.repeat(15) {
        post(&rig, target).await;
    }
    rig.restart(|_| {}).await;
    rig.reports.lock().unwrap().clear();
    while rig.reports.lock().unwrap().iter().flat_map(|it| &it.drops).filter(|it| it.is_whole).count() < 3 {
        post(&rig, targets[1]).await;
    }
    assert_ne!(uncounted(&rig), Some(Vec::new()), "the stopped poller's rule counts as quiet");
}
