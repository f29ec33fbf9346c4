//! A reload, as the replicas see it.

use std::sync::Arc;

use floodwall_model::{Limit, Limits, Plan, Row};

use crate::rig::{Publish, Rig};

/// Publishes a plan with this limit, which trusts the router's traffic or not, so many seconds ahead.
fn reload(rig: &mut Rig, pps: u64, trusts: bool, seconds: i64) {
    let (mut plan, limit) = (Plan::clone(rig.plans.newest()), Limit { pps, bps: u64::MAX });
    let limits = Limits { host: limit, subnet: limit, prefix: limit, ..Limits::NONE };
    plan.customers = vec![Row { limits, ..plan.customers.rows()[0].clone() }].into();
    plan.policy.trusted = trusts.then(|| "192.0.2.0/24".parse().unwrap()).into_iter().collect();
    rig.plans.push(Arc::new(Plan { version: plan.version + 1, from: rig.epoch() + seconds, ..plan }));
    assert!(rig.controller.send(Publish::Plans(rig.plans.clone())).is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_source_gains_and_loses_its_trust_in_the_second_that_the_limits_change() {
    let mut rig = Rig::detecting(1_000_000).await;
    for (pps, trusts) in [(20_000, true), (1_000_000, false)] {
        reload(&mut rig, pps, trusts, 6);
        rig.play(14).await;
        assert_eq!(rig.crossings(), 0, "with a limit of {pps}");
    }
    reload(&mut rig, 20_000, false, 1);
    rig.play(4).await;
    assert!(rig.crossings() > 0);
}
