//! A link's counts go through the copies' arbiter, the closes and the replicas' copying as the rest do.

use floodwall_model::Interface;
use floodwall_model::routers::{ExportKind, Router};
use floodwall_sketch::By;
use floodwall_wire::query::Status;

use crate::export::{Export, Format};
use crate::rig::{REPLICAS, Rig, one_router};

#[tokio::test(start_paused = true)]
async fn a_link_counts_a_copy_once_on_every_replica_also_if_it_goes_to_no_customer() {
    let first = Export::new(Format::Ipfix, 0..30_000);
    let exports = [first.clone(), first.second()];
    let mut rig = Rig::start(&exports, 37).await;
    // These records name no interface, so all of them may be the link's.
    let interfaces = [(1, Interface { name: "x".into(), speed: Some(1 << 30) })].into();
    rig.declare(vec![Router { interfaces, exports: None, ..one_router(&exports, ExportKind::Copies) }]);
    rig.by = By::Interface;
    rig.run_until(12_000).await;
    let once = rig.part(REPLICAS[0], 8).await.findings;
    assert_eq!((once.covered.upper, rig.windows(8..9).await), (once.total, vec![(true, 10)]));

    rig.change_plan(|plan| plan.customers = Vec::new().into());
    rig.run_until(20_000).await;
    rig.restart_replica(0).await;
    rig.run_until(30_000).await;
    for (replica, second) in REPLICAS.into_iter().flat_map(|replica| (17..25).map(move |it| (replica, it))) {
        let part = rig.part(replica, second).await;
        let tenths = (10.0 * part.findings.covered.upper.packets as f64 / once.total.packets as f64).round();
        assert_eq!((part.status, part.findings.total.packets, tenths), (Status::Complete, 0, 10.0));
    }
}
