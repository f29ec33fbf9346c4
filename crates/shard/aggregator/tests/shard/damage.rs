//! Saved minutes through damaged files, failed disks and restored plans.

use floodwall_fakes::DiskImage;
use floodwall_model::{Epoch, Time};
use floodwall_wire::query::{Reply, Request, Saving};

use crate::harness::{BACKGROUND, REPLICAS, Shard, minute_of, packets, victim};

/// Zeroes a stopped replica's pages that `is_bad` picks by their place and their bytes.
fn spoil(shard: &Shard, replica: &str, is_bad: impl Fn(usize, &[u8]) -> bool) {
    let mut disk = shard.world.disk_image(replica);
    let mut file = disk.files().find(|(name, _)| *name == "minutes").unwrap().1;
    let bad = file.chunks_mut(4096).enumerate().filter(|(number, page)| is_bad(*number, page));
    assert!(bad.map(|(_, page)| page.fill(0)).count() > 0);
    disk.insert("minutes", &file);
    shard.world.restore_disk(replica, disk);
}

/// Whether a page is a leaf with this key and values of any length.
fn holds(page: &[u8], start: Epoch) -> bool {
    let count = usize::from(u16::from_le_bytes([page[2], page[3]]));
    let keys = page.get(4 + 4 * count..4 + 12 * count).filter(|_| page[0] == 1);
    keys.is_some_and(|keys| keys.chunks(8).any(|key| key == start.to_le_bytes()))
}

/// Runs until all three are ready. None may deny a minute meanwhile.
async fn recover(shard: &mut Shard, minutes: &[Epoch]) {
    REPLICAS.into_iter().for_each(|name| shard.restart(name));
    shard.run(1.0).await;
    for _ in 0..30 {
        for replica in REPLICAS {
            for start in minutes {
                let reply = shard.ask(replica, minute_of(*start)).await;
                assert_ne!(reply, Reply::NotFound, "{replica} denies {start}");
            }
        }
        shard.run(0.3).await;
    }
    assert!(REPLICAS.iter().all(|name| shard.monitor(name).is_ready()));
}

#[tokio::test(start_paused = true)]
async fn two_damaged_files_and_an_empty_disk_lose_no_minute_that_has_a_sound_copy() {
    let mut shard = Shard::start().await;
    let first = shard.run_into_next_minute(12 * 60 + 10).await;
    REPLICAS.into_iter().for_each(|name| shard.kill(name));
    shard.world.restore_disk("a", DiskImage::default());
    // Without its first page a file cannot even be opened.
    spoil(&shard, "b", |number, _| number == 0);
    spoil(&shard, "c", |_, page| holds(page, first + 300));
    let minutes = Vec::from_iter((first..first + 12 * 60).step_by(60));
    recover(&mut shard, &minutes).await;
    for replica in REPLICAS {
        for start in &minutes {
            let part = shard.part(replica, minute_of(*start)).await;
            assert_eq!((part.saved, packets(&part)), (true, 60 * BACKGROUND));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_merges_all_that_is_sound_in_the_files_that_a_restore_leaves_it() {
    let mut shard = Shard::start().await;
    let first = shard.run_into_next_minute(3 * 60 + 10).await;
    let minutes_of =
        |shard: &Shard, name| shard.world.disk_image(name).files().find(|it| it.0 == "minutes").unwrap().1;
    let older = minutes_of(&shard, "a");
    shard.run(9.0 * 60.0).await;
    REPLICAS.into_iter().for_each(|name| shard.kill(name));
    spoil(&shard, "b", |_, page| holds(page, first + 660));
    spoil(&shard, "c", |number, _| number == 0);
    let files = [
        ("minutes", older),
        ("minutes-newer-1", minutes_of(&shard, "b")),
        ("minutes-newer-2", minutes_of(&shard, "c")),
    ];
    let mut disk = DiskImage::default();
    files.iter().for_each(|(name, file)| disk.insert(name, file));
    disk.insert("minutes-newer-3", b"no database");
    ["b", "c"].into_iter().for_each(|name| shard.world.restore_disk(name, DiskImage::default()));
    shard.world.restore_disk("a", disk);
    let minutes = Vec::from_iter((first..first + 12 * 60).step_by(60));
    recover(&mut shard, &minutes).await;
    for replica in REPLICAS {
        for start in &minutes {
            let part = shard.part(replica, minute_of(*start)).await;
            assert_eq!((part.saved, packets(&part)), (true, 60 * BACKGROUND));
        }
    }
    let disk = shard.world.disk_image("a");
    assert!(disk.files().all(|(name, _)| !name.contains("newer") || name.ends_with(".damaged")));
}

#[tokio::test(start_paused = true)]
async fn a_minute_stays_superseded_when_every_file_is_damaged() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(140).await;
    shard.collectors[0].add(victim().addr(), Time::start_of(start + 5), 1);
    shard.run(5.0).await;
    assert!(shard.part("a", minute_of(start)).await.superseded);
    REPLICAS.into_iter().for_each(|name| shard.kill(name));
    REPLICAS.into_iter().for_each(|name| spoil(&shard, name, |number, _| number == 0));
    recover(&mut shard, &[start]).await;
    for (start, superseded) in [(start, true), (start + 60, false)] {
        let part = shard.part("a", minute_of(start)).await;
        assert_eq!((part.saved, part.superseded), (true, superseded));
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_restarts_at_once_beside_a_failed_disk_helps_to_save_the_minute() {
    let mut shard = Shard::start().await;
    shard.world.set_disk_full("c", true);
    let start = shard.run_into_next_minute(119).await + 60;
    shard.kill("b");
    shard.run(1.5).await;
    shard.restart("b");
    shard.run(15.0).await;
    let saved = Reply::Saving(Saving::Saved);
    assert_eq!(shard.ask("a", Request::Saving(start)).await, saved);
}

#[tokio::test(start_paused = true)]
async fn minutes_that_wait_for_the_siblings_outlast_a_restart_of_all_three() {
    let mut shard = Shard::start().await;
    let start = shard.run_into_next_minute(0).await;
    ["b", "c"].into_iter().for_each(|name| shard.kill(name));
    shard.run(150.0).await;
    shard.kill("a");
    REPLICAS.into_iter().for_each(|name| shard.restart(name));
    shard.run(30.0).await;
    for start in [start, start + 60] {
        let part = shard.part("b", minute_of(start)).await;
        assert_eq!((part.saved, packets(&part)), (true, 60 * BACKGROUND));
    }
}
