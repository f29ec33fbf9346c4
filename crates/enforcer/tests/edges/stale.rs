//! An enforcer whose files may be stale.

use floodwall_testkit::{Network, shell};
use floodwall_wire::Message;
use floodwall_wire::edge::Ruling;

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
