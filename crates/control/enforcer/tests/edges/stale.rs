//! An enforcer whose files change, on purpose or because a bundle is stale.

use floodwall_testkit::{Speakers, shell};
use floodwall_wire::edge::Lacks;

use crate::rig::*;

const FLOWSPEC: &str = "kind = 'bgp'\napi = '127.0.0.1:50051'\nflowspec = {}";

fn has_trouble(rig: &Rig, text: &str) -> bool {
    rig.reported().1.is_some_and(|trouble| trouble.contains(text))
}

#[tokio::test]
#[ignore = "needs root, nftables, gobgpd and bird2"]
async fn an_enforcer_stays_with_its_device_and_says_how_to_move_it() {
    let speakers = Speakers::start();
    let in_nftables = || shell("nft list ruleset").matches("chain to_").count();
    let mut rig = Rig::start("kind = 'nftables'").await;
    let filters = ["10.0.0.7/32", "10.0.0.8/32"].map(|target| filter(target, &[]));
    rig.install(1, &filters[..1]).await;
    for (version, count, other) in [(2, 0, "kind = 'simulated'"), (3, 2, FLOWSPEC)] {
        rig.move_to(other).await;
        rig.commit(version, &filters[..count]);
        until((count, (Some(version), Lacks::default())), || (in_nftables(), rig.lacks())).await;
        assert!(has_trouble(&rig, "goes on driving nftables"));
    }
    assert_eq!(speakers.received().len(), 0);

    let heir = Rig::start(FLOWSPEC).await;
    heir.install(3, &filters).await;
    assert_eq!(in_nftables(), 2);
    rig.retire();
    until((0, 2), || (in_nftables(), speakers.received().len())).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn neither_a_simulated_edge_nor_one_that_never_answered_binds_an_enforcer() {
    let speakers = Speakers::start();
    let mut rig = Rig::start("kind = 'simulated'").await;
    rig.install(1, &[filter("10.0.0.7/32", &[])]).await;
    rig.move_to(&FLOWSPEC.replace("50051", "50015")).await;
    rig.move_to(FLOWSPEC).await;
    until((1, (Some(1), None)), || (speakers.received().len(), rig.reported())).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_gobgp_is_driven_by_its_saved_settings_until_the_plan_has_the_new_ones() {
    const WITHOUT: &str = "kind = 'bgp'\napi = '127.0.0.1:50051'
blackhole = { next_hop_v4 = '192.0.2.66', next_hop_v6 = '100::1' }";
    let speakers = Speakers::start();
    let with = format!("{WITHOUT}\nflowspec = {{}}");
    let mut rig = Rig::start(&with).await;
    rig.plan_edge(&with);
    let filters = ["10.0.0.7/32", "10.0.0.8/32", "10.0.0.9/32"].map(|target| filter(target, &[]));
    rig.install(2, &filters[..1]).await;

    // The second start shows that the stale settings were not saved.
    for (version, count) in [(3, 3), (4, 2)] {
        rig.move_to(WITHOUT).await;
        rig.commit(version, &filters[..count]);
        until((count, (Some(version), Lacks::default())), || (speakers.received().len(), rig.lacks())).await;
        assert!(has_trouble(&rig, "than the plan in force"));
    }
    rig.plan_edge(WITHOUT);
    until(0, || speakers.received().len()).await;
    until(Lacks::Only(filters[..2].iter().map(|it| it.target).collect()), || rig.lacks().1).await;
}
