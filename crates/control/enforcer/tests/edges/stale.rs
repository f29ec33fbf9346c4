//! An enforcer whose files may be stale.

use floodwall_testkit::{Network, Speakers, shell};
use floodwall_wire::Message;
use floodwall_wire::edge::{Lacks, Ruling};

use crate::rig::*;

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn a_former_edge_follows_every_rule_until_the_move_is_upheld() {
    Network::enter();
    let in_nftables = || shell("nft list ruleset").matches("chain to_").count();
    let mut rig = Rig::start("kind = 'nftables'").await;
    let filters = ["10.0.0.7/32", "10.0.0.8/32"].map(|target| filter(target, &[]));
    rig.install(1, &filters[..1]).await;

    rig.move_to("kind = 'simulated'").await;
    rig.handle.check_settings(None);
    wait_ms(3000).await;
    assert_eq!(in_nftables(), 1);
    rig.tell(Message::EdgeRuling(Ruling::OtherReal));
    for (version, count) in [(2, 0), (3, 2)] {
        rig.commit(version, &filters[..count]);
        until(count, in_nftables).await;
    }
    rig.tell(Message::EdgeRuling(Ruling::Upheld));
    until(0, in_nftables).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_gobgp_is_driven_by_its_saved_settings_until_new_ones_are_upheld() {
    const WITHOUT: &str = "kind = 'bgp'\napi = '127.0.0.1:50051'
blackhole = { next_hop_v4 = '192.0.2.66', next_hop_v6 = '100::1' }";
    let speakers = Speakers::start();
    let mut rig = Rig::start(&format!("{WITHOUT}\nflowspec = {{}}")).await;
    let filters = ["10.0.0.7/32", "10.0.0.8/32", "10.0.0.9/32"].map(|target| filter(target, &[]));
    rig.install(1, &filters[..1]).await;

    // The second start shows that the doubted settings were not saved.
    for (version, count) in [(2, 3), (3, 2)] {
        rig.move_to(WITHOUT).await;
        rig.handle.check_settings(None);
        rig.commit(version, &filters[..count]);
        until(count, || speakers.received().len()).await;
        until((Some(version), Lacks::default()), || rig.lacks()).await;
        assert_eq!(rig.targets().len(), count);
    }
    rig.tell(Message::EdgeRuling(Ruling::Upheld));
    until(0, || speakers.received().len()).await;
    until(Lacks::Only(filters[..2].iter().map(|it| it.target).collect()), || rig.lacks().1).await;
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn an_edge_that_stands_in_for_another_real_one_reports_no_quiet() {
    Network::enter();
    let rig = Rig::start("kind = 'nftables'").await;
    rig.handle.check_settings(None);
    rig.install(1, &[filter("10.0.0.7/32", &[])]).await;
    let uncounted =
        || rig.reports.lock().unwrap().iter().rev().find_map(|it| Some(it.drops.as_ref()?.uncounted.len()));
    until(Some(0), uncounted).await;
    for (ruling, count) in [(Ruling::OtherReal, 1), (Ruling::Upheld, 0)] {
        rig.tell(Message::EdgeRuling(ruling));
        until(Some(count), uncounted).await;
    }
}
