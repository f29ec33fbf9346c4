//! A router that exports to two collectors counts once while one of them and a replica restart.

use itertools::iproduct;

use crate::export::Format::{Ipfix, Sflow, V5};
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

/// The replicas restart after 20 s, and get the earlier deltas again. Returns the most packets in five of those seconds.
async fn most_after_a_resend(exports: &[Export]) -> u64 {
    let mut rig = Rig::start(exports, 30).await;
    rig.run_until(20_000).await;
    rig.restart_replicas().await;
    rig.run_until(32_000).await;
    let mut sums = [0; 3];
    for (second, place) in iproduct!(10..15, 0..3) {
        sums[place] += rig.part(REPLICAS[place], second).await.findings.total.packets;
    }
    sums.into_iter().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn resent_copies_from_two_addresses_count_once_though_their_router_has_fallen_quiet() {
    let first = Export::new(Ipfix, 0..19_000);
    let most = most_after_a_resend(&[first.clone(), first.elsewhere()]).await;
    assert!(most.abs_diff(5 * PPS) < PPS / 10, "{most}");
}

#[tokio::test(start_paused = true)]
async fn resent_copies_count_once_though_they_left_at_different_moments() {
    let first = Export { turns: Some((1000, 100)), in_a_datagram: 10, ..Export::new(V5, 0..32_000) };
    let most =
        most_after_a_resend(&[first.clone(), Export { turns: Some((1000, 600)), ..first.second() }]).await;
    assert!(most.abs_diff(5 * PPS) < PPS / 10, "{most}");
}
