//! A collector is retired and stopped, and every replica restarts before its last minute is saved.

use floodwall_wire::query::Status;

use crate::export::{EVERY_MS, Export, Format};
use crate::rig::{COLLECTORS, REPLICAS, Rig};

/// The first whole minute begins in the rig's second 57.
const MINUTE_MS: [i64; 2] = [57_000, 117_000];
const END: i64 = 200_000;

/// Returns once the first collector has gone, a third of the way through that minute.
async fn retire(exports: &[Export]) -> Rig {
    let mut rig = Rig::start(exports, 10).await;
    rig.run_until(75_000).await;
    rig.change_plan(|plan| plan.members.retain(|it| *it.name != *COLLECTORS[0]));
    rig.run_until(83_000).await;
    rig.kill_collector(0);
    rig
}

fn dual() -> [Export; 2] {
    let export = Export { in_a_datagram: 10, ..Export::new(Format::Ipfix, 0..END) };
    [export.second(), export]
}

/// The first collector's router stops ten seconds into the minute, and the other's goes on.
fn apart() -> [Export; 2] {
    let [_, export] = dual();
    [Export { seed: 1, ..export.elsewhere() }, Export { during: 0..MINUTE_MS[0] + 10_000, ..export }]
}

async fn assert_saved(rig: &mut Rig, seconds_worth: i64) {
    for replica in REPLICAS {
        let part = rig.minute(replica, 1).await;
        let off = part.findings.total.records as i64 - seconds_worth * 1000 / EVERY_MS;
        assert!(part.saved && !part.superseded && off.abs() <= 10, "{replica} is {off} off: {part:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn its_windows_and_its_minute_keep_their_counts_even_if_one_disk_is_lost() {
    for loses_disk in [false, true] {
        let mut rig = retire(&apart()).await;
        (0..3).for_each(|place| rig.kill_replica(place));
        if loses_disk {
            rig.world.restore_disk("a", Default::default());
        }
        rig.restart_replicas().await;
        rig.run_until(95_000).await;
        assert_eq!(rig.windows(58..65).await, [(true, 20)]);
        rig.run_until(MINUTE_MS[1] + 30_000).await;
        assert_saved(&mut rig, 70).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_copies_that_the_other_collector_sends_again_do_not_count_twice() {
    let mut rig = retire(&dual()).await;
    for ms in [90_000, 100_000] {
        rig.restart_replicas().await;
        rig.run_until(ms).await;
        assert_eq!(rig.windows(58..74).await, [(true, 10)]);
    }
    rig.run_until(MINUTE_MS[1] + 30_000).await;
    assert_saved(&mut rig, 60).await;
}

#[tokio::test(start_paused = true)]
async fn old_disks_that_still_have_its_windows_leave_the_saved_minute_as_it_is() {
    let mut rig = retire(&apart()).await;
    let old = rig.world.disk_image("a");
    rig.run_until(MINUTE_MS[1] + 30_000).await;
    let saved = rig.minute("b", 1).await;
    (0..3).for_each(|place| rig.kill_replica(place));
    rig.world.restore_disk("a", old);
    rig.restart_replicas().await;
    rig.run_until(END).await;
    assert_saved(&mut rig, 70).await;
    assert_eq!(rig.minute("a", 1).await, saved);
    assert_ne!(saved.status, Status::Open);
}
