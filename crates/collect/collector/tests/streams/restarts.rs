//! A router that exports to two collectors counts once while one of them and a replica restart.

use itertools::iproduct;

use crate::export::Format::{Ipfix, Sflow};
use crate::export::{Export, PPS};
use crate::rig::{COLLECTORS, REPLICAS, Rig};

const END: i64 = 26_000;

#[tokio::test(start_paused = true)]
async fn a_collector_and_a_replica_that_return_together_double_no_reading() {
    let mut wrong = Vec::new();
    for (format, hears_alarms, healed_at) in iproduct!([Ipfix, Sflow], [false, true], [16_700, 18_100]) {
        let first = Export::new(format, 0..END);
        let mut rig = Rig::start(&[first.clone(), first.second()], 200).await;
        rig.run_until(6_000).await;
        rig.block_victim();
        rig.run_until(8_300).await;
        rig.kill_replica(1);
        rig.kill_collector(0);
        rig.run_until(13_450).await;
        rig.world.isolate(COLLECTORS[0]);
        match hears_alarms {
            true => rig.world.cut("controller", REPLICAS[1]),
            false => rig.world.isolate(REPLICAS[1]),
        }
        rig.restart_replica(1).await;
        rig.start_collector(0);
        rig.run_until(healed_at).await;
        rig.world.heal();
        rig.run_until(END).await;
        if !(PPS * 9 / 10..=PPS * 11 / 10).contains(&rig.peak.0) {
            wrong.push(format!("{:?} of {format:?}, {hears_alarms}, {healed_at}", rig.peak));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}
