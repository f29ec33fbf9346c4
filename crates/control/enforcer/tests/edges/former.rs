//! What an enforcer reports of an edge that it drove before.

use floodwall_model::{Filter, Mitigation};
use floodwall_testkit::Speakers;
use floodwall_wire::Message;
use floodwall_wire::edge::Ruling;

use crate::counters::uncounted;
use crate::rig::*;

const BLACKHOLE: &str = "kind = 'bgp'\napi = '127.0.0.1:50051'
blackhole = { next_hop_v4 = '192.0.2.66', next_hop_v6 = '100::1' }";

#[tokio::test]
#[ignore = "needs root, nftables, gobgpd and bird2"]
async fn a_former_edges_steps_and_hidden_drops_are_reported_until_it_is_clear() {
    let speakers = Speakers::start();
    let mut rig = Rig::start(BLACKHOLE).await;
    let filters = [Filter { mitigation: Mitigation::Blackhole, ..filter("10.0.2.1/32", &[]) }];
    rig.install(1, &filters).await;
    rig.move_to("kind = 'nftables'").await;
    rig.handle.check_settings(None);
    rig.commit(2, &filters);
    until(Some(2), || rig.lacks().0).await;
    wait_ms(2500).await;
    until(Some(vec!["10.0.2.1/32".to_owned()]), || uncounted(&rig)).await;
    let could_always_blackhole = || rig.reports.lock().unwrap().iter().all(|it| it.abilities.blackhole);
    assert!(could_always_blackhole());

    rig.tell(Message::EdgeRuling(Ruling::Upheld));
    until((0, Some(vec![]), false), || {
        (speakers.received().len(), uncounted(&rig), could_always_blackhole())
    })
    .await;
}
