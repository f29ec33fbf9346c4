//! Sampling rates that a router has replaced without the collector knowing.

use floodwall_model::Epoch;

use crate::rig::{COLLECTOR, REPLICAS, Rig, SECOND, sleep_ms};

/// Restarts on a disk from before the router went to 1 in 250. Returns the first second after that.
async fn restart_on_an_old_disk(rig: &mut Rig, is_cut_off: bool) -> Epoch {
    let old_disk = rig.world.disk_image(COLLECTOR);
    rig.announce_rate(250);
    rig.play(3).await;
    rig.world.crash(COLLECTOR);
    rig.world.restore_disk(COLLECTOR, old_disk);
    rig.restart();
    if is_cut_off {
        rig.play(1).await;
        rig.world.isolate(COLLECTOR);
    }
    rig.epoch()
}

#[tokio::test(start_paused = true)]
async fn rates_that_were_replaced_since_a_disk_was_copied_are_never_applied() {
    for is_cut_off in [false, true] {
        let mut rig = Rig::warm().await;
        let first = restart_on_an_old_disk(&mut rig, is_cut_off).await;
        rig.play(8).await;
        rig.world.heal();
        rig.announce_rate(250);
        rig.play(8).await;
        let notes = rig.notes(0);
        let packets: Vec<_> = (first..first + 12).map(|epoch| notes.merged(epoch).packets).collect();
        assert_eq!(packets, [SECOND.packets / 4; 12]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_current_disks_rates_count_every_record_from_the_restart_on() {
    let mut rig = Rig::warm().await;
    sleep_ms(3_000).await;
    let first = rig.epoch() - 1;
    rig.restart();
    rig.play(4).await;
    sleep_ms(4_000).await;
    assert_eq!(
        (first..first + 6).map(|epoch| rig.notes(0).merged(epoch).packets).sum::<u64>(),
        4 * SECOND.packets
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the old rate caused a block")]
async fn known_issue_a_denser_rate_blocks_nothing_before_it_is_announced() {
    let mut rig = Rig::detecting(2 * SECOND.packets).await;
    for _ in 0..1_000 {
        rig.send_record(rig.world.now());
        sleep_ms(3).await;
    }
    rig.announce_rate(300);
    assert_eq!(rig.crossings(), 0, "the old rate caused a block");
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_missed_a_change_of_rate_does_not_erase_a_current_disks() {
    let mut rig = Rig::warm().await;

    rig.world.isolate(REPLICAS[2]);
    rig.announce_rate(250);
    rig.play(5).await;
    rig.restart();
    rig.play(2).await;
    rig.world.heal();
    rig.play(8).await;
    let first = rig.epoch();
    rig.play(6).await;
    assert_eq!(rig.notes(0).merged(first + 1).packets, SECOND.packets / 4);
}
