//! A second that a replica calls whole has all of its traffic, though the alarms that it was read from are only evidence.

use itertools::iproduct;

use crate::export::Format::Ipfix;
use crate::export::{Export, PPS};
use crate::rig::{COLLECTORS, REPLICAS, Rig};

const END: i64 = 36_000;

/// The seconds whose upper end is under the truth. Most must have one.
fn too_low(rig: &Rig, from: i64) -> Vec<(i64, u64)> {
    let whole = rig.at_most.range(from..END / 1000 - 3);
    assert!(whole.clone().count() >= 8, "{:?}", rig.at_most);
    whole.filter(|(_, most)| **most < PPS * 99 / 100).map(|(second, most)| (*second, *most)).collect()
}

/// The host has been near its limit, so each replica has settled on one copy, which need not be the one that goes on as totals.
#[tokio::test(start_paused = true)]
async fn no_whole_second_is_short_when_a_limit_is_lowered_after_a_copys_collector_has_returned() {
    let mut wrong = Vec::new();
    for (returning, blocked_at) in iproduct!(0..2, [20_050, 20_300, 20_700]) {
        let first = Export::new(Ipfix, 0..END);
        let mut rig = Rig::start(&[first.clone(), first.second()], 85).await;
        rig.run_until(8_300).await;
        rig.kill_collector(returning);
        rig.run_until(10_000).await;
        rig.start_collector(returning);
        rig.restart_replica(returning).await;
        rig.run_until(18_000).await;
        rig.change_plan(|plan| {
            let mut rows = plan.customers.rows().to_vec();
            rows[0].limits.host.pps = PPS / 2;
            plan.customers = rows.into();
        });
        rig.run_until(blocked_at).await;
        rig.block_victim();
        rig.run_until(END).await;
        wrong.extend(too_low(&rig, 17).into_iter().map(|it| (returning, blocked_at, it)));
    }
    assert_eq!(wrong, []);
}

#[tokio::test(start_paused = true)]
async fn no_whole_second_lacks_a_collector_that_was_still_heard_and_did_not_hear_the_watch() {
    let mut wrong = Vec::new();
    for (deaf_at, length) in iproduct!([11_950, 12_400, 12_800], [1500, 6000]) {
        let mut rig = Rig::start(&[Export::new(Ipfix, 0..END)], 30).await;
        rig.run_until(deaf_at).await;
        REPLICAS.iter().for_each(|replica| rig.world.cut(replica, COLLECTORS[0]));
        rig.run_until(deaf_at + 100).await;
        rig.block_victim();
        rig.run_until(deaf_at + length).await;
        rig.world.heal();
        rig.run_until(END).await;
        wrong.extend(too_low(&rig, 8).into_iter().map(|it| (deaf_at, length, it)));
    }
    assert_eq!(wrong, []);
}
