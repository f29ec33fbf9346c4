//! What a BGP edge makes of the counters that are posted to it.

use floodwall_model::{Class, Filter, Mitigation, Volume};
use floodwall_testkit::{Speakers, shell};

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
    rig.replan(|policy| policy.never_block = vec![net("10.0.0.4/32")]);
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
