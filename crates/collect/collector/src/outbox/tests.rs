use floodwall_fakes::{World, member};
use floodwall_model::{Role, UNSAVED_FOR};

use super::room::{MAX_BYTES, OWED_FOR, SHELVED_AT_ONCE};
use super::*;
use crate::shelf::Shelf;

const REPLICAS: [&str; 3] = ["a", "b", "c"];
const CREDIT_BYTES: usize = 1 << 20;

fn outbox() -> Outbox {
    let mut outbox = Outbox::default();
    for (shard, names) in [(0, REPLICAS), (1, ["x", "y", "z"])] {
        outbox.replicas.insert(shard, names.map(NodeName::from).into());
        outbox.shards.extend(names.map(|name| (name.into(), shard)));
    }
    outbox
}

fn at(seconds: u64) -> Instant {
    Instant(0) + Duration::from_secs(seconds)
}

/// A delta whose bytes are all its sequence number. Each shard has an incarnation of the same number.
fn keep(outbox: &mut Outbox, shard: ShardId, sequence: u64, len: usize, now: Instant) {
    outbox.keep(
        DeltaId { shard, incarnation: shard.into(), sequence },
        Frame(vec![sequence as u8; len].into()),
        Time(now.0 / 1000),
        now,
    );
}

fn ack(outbox: &mut Outbox, replica: &str, incarnation: Incarnation, merged: Range<u64>, now: Instant) {
    outbox.handle_ack(
        replica,
        &Ack { incarnation, merged: [merged].into(), credit_bytes: CREDIT_BYTES, ..Ack::default() },
        now,
    );
}

fn resent(outbox: &mut Outbox, now: Instant) -> Vec<u8> {
    let mut resent = Vec::new();
    outbox.poll_resends(now, |_, frame| {
        resent.push(frame.0[0]);
        true
    });
    resent
}

#[test]
fn a_replica_that_restarts_is_sent_only_what_it_never_acknowledged() {
    let mut outbox = outbox();
    (0..6).for_each(|sequence| keep(&mut outbox, 0, sequence, 1, at(0)));
    ack(&mut outbox, "a", 0, 0..2, at(0));
    ack(&mut outbox, "a", 0, 4..5, at(0));
    outbox.handle_up("a");
    assert_eq!(resent(&mut outbox, at(1)), [2, 3, 5]);
    assert!(resent(&mut outbox, at(1)).is_empty());
}

#[test]
fn acknowledged_deltas_are_kept_until_their_minute_is_saved_and_sent_once_to_a_replica_that_asks() {
    let mut outbox = outbox();
    (0..6).for_each(|sequence| keep(&mut outbox, 0, sequence, 1, at(10 * sequence)));
    let receipt = Ack { credit_bytes: CREDIT_BYTES, keep_for: Duration::from_secs(35), ..Ack::default() };
    for replica in REPLICAS {
        outbox.handle_ack(
            replica,
            &Ack { merged: RangeSet::from_iter(Some(0..6)), ..receipt.clone() },
            at(50),
        );
    }
    assert_eq!(outbox.kept_before(DeltaId { shard: 0, incarnation: 0, sequence: 6 }).count, 4);
    for expected in [&[2, 3, 4, 5][..], &[]] {
        outbox.handle_ack("a", &Ack { wanted: RangeSet::from_iter(Some(0..9)), ..receipt.clone() }, at(51));
        assert_eq!(resent(&mut outbox, at(51)), expected);
    }
    ack(&mut outbox, "a", 0, 2..6, at(52));
    assert_eq!(outbox.stats().bytes, 0);
}

#[test]
fn a_delta_is_kept_for_as_long_as_a_slow_exporter_holds_its_minute_open() {
    let mut outbox = outbox();
    keep(&mut outbox, 0, 0, 1, at(0));
    outbox.enforce_bounds(at(600));
    assert_ne!(outbox.stats().bytes, 0, "it is gone");
}

/// A receipt for `merged` which says that no minute has been saved.
fn unsaved(merged: Range<u64>) -> Ack {
    Ack { merged: [merged].into(), credit_bytes: CREDIT_BYTES, keep_for: UNSAVED_FOR, ..Ack::default() }
}

#[test]
fn a_replica_that_was_long_away_is_not_owed_what_its_siblings_have_unless_it_asks() {
    let mut outbox = outbox();
    (0..3).for_each(|sequence| keep(&mut outbox, 0, sequence, 1, at(200 * sequence)));
    ["a", "b"].into_iter().for_each(|replica| outbox.handle_ack(replica, &unsaved(0..3), at(400)));
    outbox.enforce_bounds(at(400));
    outbox.handle_up("c");
    assert_eq!(resent(&mut outbox, at(400)), [1, 2]);
    outbox.handle_ack("c", &Ack { wanted: RangeSet::from_iter(Some(0..1)), ..unsaved(1..3) }, at(401));
    outbox.enforce_bounds(at(401));
    assert_eq!(resent(&mut outbox, at(401)), [0]);
}

#[test]
fn old_deltas_of_minutes_that_were_saved_without_them_are_given_up() {
    let mut outbox = outbox();
    (0..3).for_each(|sequence| keep(&mut outbox, 0, sequence, 1, at(sequence)));
    ack(&mut outbox, "a", 0, 2..3, at(1) + OWED_FOR);
    outbox.enforce_bounds(at(1) + OWED_FOR);
    assert_eq!(outbox.stats().abandoned, 1);
}

#[test]
fn earlier_lives_are_resent_oldest_first_however_old_and_a_replica_is_told_when_it_has_them() {
    let (mut outbox, now) = (outbox(), at(10) + OWED_FOR);
    for (incarnation, second) in [(9, 1), (3, 2), (5, 3)] {
        outbox.restore(
            DeltaId { shard: 0, incarnation, sequence: 0 },
            Frame(vec![second].into()),
            at(second.into()),
        );
    }
    let pay = |outbox: &mut Outbox, replica| {
        let receipt = Ack { merged: [only(0)].into(), keep_for: UNSAVED_FOR, ..Ack::default() };
        for incarnation in [9, 3, 5] {
            outbox.handle_ack(replica, &Ack { incarnation, ..receipt.clone() }, now);
        }
    };
    REPLICAS.into_iter().for_each(|replica| pay(&mut outbox, replica));
    outbox.handle_up("a");
    outbox.enforce_bounds(now);
    assert_eq!(resent(&mut outbox, now), [1, 2, 3]);
    outbox.handle_up("b");
    pay(&mut outbox, "a");
    assert_eq!(["a", "b"].map(|replica| outbox.owes_earlier_to_others_only(replica, 0)), [true, false]);
}

/// An outbox with a shelf, which gets a delta of this size every second.
struct Busy {
    world: World,
    outbox: Outbox,
    shelf: Shelf<DeltaId>,
    second: u64,
    errors: usize,
}

const LARGE: usize = 1 << 20;

impl Busy {
    fn new() -> Self {
        let world = World::new(1, vec![member("collector", Role::Collector, None)]);
        let shelf = Shelf::new(world.env("collector").disk, at(0));
        Self { world, outbox: outbox(), shelf, second: 0, errors: 0 }
    }

    async fn tick(&mut self) {
        tokio::time::sleep(Duration::from_secs(1)).await;
        self.second += 1;
        self.outbox.enforce_bounds(at(self.second));
        self.errors += usize::from(self.shelf.handle_tick(&mut self.outbox, at(self.second)).is_err());
    }

    /// Returns the most that was in memory.
    async fn make(&mut self, sequences: Range<u64>, taken_by: &[&str]) -> usize {
        let mut most = 0;
        for sequence in sequences {
            keep(&mut self.outbox, 0, sequence, LARGE, at(self.second));
            for replica in taken_by {
                self.outbox.handle_ack(replica, &unsaved(only(sequence)), at(self.second));
            }
            self.outbox.poll_spool(at(self.second));
            self.tick().await;
            most = most.max(self.outbox.stats().bytes);
        }
        most
    }

    /// What a replica that has restarted gets when it asks for the first so many.
    async fn replay(&mut self, count: u64) -> Vec<u8> {
        let mut all = Vec::new();
        self.outbox.handle_up("a");
        for _ in 0..2 * count {
            let merged = all.iter().map(|sequence| only(u64::from(*sequence))).collect::<RangeSet<_>>();
            let wanted = merged.gaps(&(0..count)).collect();
            self.outbox.handle_ack("a", &Ack { wanted, merged, ..unsaved(0..1) }, at(self.second));
            self.tick().await;
            all.extend(resent(&mut self.outbox, at(self.second)));
        }
        all
    }
}

#[tokio::test(start_paused = true)]
async fn more_deltas_than_memory_holds_wait_on_the_shelf_and_all_come_back_in_order() {
    for taken_by in [&REPLICAS[..], &[]] {
        let mut busy = Busy::new();
        let most = busy.make(0..200, taken_by).await;
        assert!(most <= if taken_by.is_empty() { MAX_BYTES } else { SHELVED_AT_ONCE + 2 * LARGE }, "{most}");
        assert_eq!(busy.replay(200).await, Vec::from_iter(0..200));
        assert!(busy.outbox.stats().bytes <= most && busy.errors == 0);

        keep(&mut busy.outbox, 0, 200, 1, at(busy.second));
        REPLICAS.into_iter().for_each(|replica| ack(&mut busy.outbox, replica, 0, 0..201, at(busy.second)));
        let resent = busy.outbox.stats().resent;
        assert_eq!(busy.outbox.stats(), OutboxStats { resent, ..OutboxStats::default() });
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_is_reported_and_costs_neither_what_is_on_the_shelf_nor_what_memory_can_hold() {
    let mut busy = Busy::new();
    busy.make(0..33, &REPLICAS).await;
    busy.world.set_disk_full("collector", true);
    assert!(busy.make(33..200, &REPLICAS).await <= MAX_BYTES && busy.errors > 0);
    busy.world.set_disk_full("collector", false);
    let replayed = busy.replay(200).await;
    assert!(replayed.starts_with(&Vec::from_iter(0..32)) && replayed.ends_with(&Vec::from_iter(44..200)));
    assert!(busy.outbox.stats().bytes < 2 * SHELVED_AT_ONCE);
}

#[test]
fn a_replica_that_answers_but_skips_a_delta_is_sent_it_again_now_and_then() {
    let mut outbox = outbox();
    (0..2).for_each(|sequence| keep(&mut outbox, 0, sequence, 1, at(0)));
    let resends = [2, 3, 4, 6].map(|now| {
        ack(&mut outbox, "a", 0, 1..2, at(now));
        resent(&mut outbox, at(now)).len()
    });
    assert_eq!(resends, [0, 1, 0, 1]);
}

#[test]
fn a_replica_that_is_behind_is_resent_nothing_and_then_one_credit_for_each_acknowledgement() {
    let mut outbox = outbox();
    (0..6).for_each(|sequence| keep(&mut outbox, 0, sequence, CREDIT_BYTES / 2, at(0)));
    let behind = Ack { incarnation: 0, merged: RangeSet::from_iter([only(5)]), ..Ack::default() };
    outbox.handle_ack("a", &behind, at(10));
    assert!(resent(&mut outbox, at(10)).is_empty());
    for credit in [[0, 1], [2, 3]] {
        ack(&mut outbox, "a", 0, 5..6, at(11));
        assert_eq!(resent(&mut outbox, at(11)), credit);
        assert!(resent(&mut outbox, at(11)).is_empty());
    }
}

#[test]
fn a_replica_that_connects_is_sent_only_a_few_deltas_however_small_until_it_asks_for_more() {
    let mut outbox = outbox();
    (0..200).for_each(|sequence| keep(&mut outbox, 0, sequence, 1, at(0)));
    outbox.handle_up("a");
    assert_eq!(resent(&mut outbox, at(10)).len(), 8);
    ack(&mut outbox, "a", 0, 0..8, at(10));
    assert_eq!(resent(&mut outbox, at(10)).len(), 192);
}

#[test]
fn a_spooled_stream_that_a_replica_dropped_whole_is_sent_again() {
    let mut outbox = outbox();
    outbox.restore(DeltaId { shard: 0, incarnation: 7, sequence: 0 }, Frame(vec![9].into()), at(0));
    outbox.handle_up("a");
    assert_eq!(resent(&mut outbox, at(1)), [9]);
    ack(&mut outbox, "a", 8, 0..100, at(4));
    assert_eq!(resent(&mut outbox, at(4)), [9]);
}

#[test]
fn only_what_a_majority_lacks_is_spooled_and_it_leaves_the_disk_when_all_have_it() {
    let mut outbox = outbox();
    (0..3).for_each(|sequence| keep(&mut outbox, 0, sequence, 1, at(0)));
    ack(&mut outbox, "a", 0, 0..3, at(0));
    ack(&mut outbox, "b", 0, 0..2, at(0));
    assert_eq!(outbox.poll_spool(at(0)), SpoolChanges::default());
    let id = DeltaId { shard: 0, incarnation: 0, sequence: 2 };
    assert_eq!(outbox.poll_spool(at(1)).insert, [(id, Frame(vec![2].into()))]);

    REPLICAS.into_iter().for_each(|replica| ack(&mut outbox, replica, 0, 0..3, at(2)));
    assert_eq!((outbox.poll_spool(at(2)).remove, outbox.stats()), (vec![id], OutboxStats::default()));
}

#[test]
fn when_full_it_drops_what_a_majority_has_before_older_deltas_that_nobody_has() {
    let mut outbox = outbox();
    (0..10).for_each(|sequence| keep(&mut outbox, 0, sequence, MAX_BYTES / 24, at(0)));
    (0..30).for_each(|sequence| keep(&mut outbox, 1, sequence, MAX_BYTES / 24, at(1)));
    ["x", "y"].into_iter().for_each(|replica| ack(&mut outbox, replica, 1, 0..30, at(1)));
    outbox.enforce_bounds(at(1));
    assert!(outbox.stats().bytes <= MAX_BYTES && outbox.stats().abandoned == 0);

    outbox.enforce_bounds(at(2) + UNSAVED_FOR);
    assert_eq!((outbox.stats().bytes, outbox.stats().abandoned), (0, 10));
}

#[test]
fn a_collector_that_stops_spools_the_acknowledged_deltas_of_unsaved_minutes() {
    let mut outbox = outbox();
    (0..3).for_each(|sequence| keep(&mut outbox, 0, sequence, 1, at(sequence)));
    assert_eq!(outbox.poll_spool(at(1)).insert.len(), 1);
    REPLICAS.into_iter().for_each(|replica| outbox.handle_ack(replica, &unsaved(0..3), at(3)));
    let SpoolChanges { insert, remove, .. } = outbox.into_bequest();
    assert_eq!((Vec::from_iter(insert.iter().map(|(id, _)| id.sequence)), remove), (vec![0, 1, 2], vec![]));
}

#[test]
fn the_spool_never_holds_a_delta_without_the_minutes_that_are_known_to_be_saved() {
    let mut outbox = outbox();
    let through = |end| Some(SavedMinutes::from([(0, RangeSet::from_iter(Some(0..end)))]));
    outbox.handle_ack(REPLICAS[0], &Ack { saved: Some(0..60), ..Ack::default() }, at(0));
    keep(&mut outbox, 0, 0, 1, at(0));
    assert_eq!(outbox.poll_spool(at(1)).saved, through(60));
    assert_eq!(outbox.poll_spool(at(2)), SpoolChanges::default());
    outbox.handle_spool_lost();
    assert_eq!(outbox.poll_spool(at(3)).saved, through(60));
    outbox.handle_ack(REPLICAS[0], &Ack { saved: Some(0..120), ..Ack::default() }, at(4));
    assert_eq!(outbox.into_bequest().saved, through(120));
}

#[test]
fn what_was_restored_is_not_given_up_for_its_size() {
    let mut outbox = outbox();
    for (incarnation, second) in [(5, 1), (7, 0), (3, 2)] {
        let frame = Frame(vec![incarnation; MAX_BYTES / 2].into());
        outbox.restore(DeltaId { shard: 0, incarnation: incarnation.into(), sequence: 0 }, frame, at(second));
    }
    outbox.enforce_bounds(at(3));
    outbox.handle_ack("a", &Ack { credit_bytes: usize::MAX, ..Ack::default() }, at(3));
    let mut order = Vec::new();
    outbox.poll_resends(at(3), |_, frame| {
        order.push(frame.0[0]);
        true
    });
    assert_eq!(order.len(), 3);
}

#[test]
fn an_earlier_incarnations_deltas_go_to_each_new_replica_until_their_minute_is_saved() {
    let mut outbox = outbox();
    outbox.restore(DeltaId { shard: 0, incarnation: 0, sequence: 0 }, Frame(vec![9].into()), at(0));
    outbox.enforce_bounds(at(600));
    REPLICAS.into_iter().for_each(|replica| outbox.handle_ack(replica, &unsaved(0..1), at(600)));
    outbox.handle_up("a");
    assert_eq!(resent(&mut outbox, at(601)), [9]);
    ack(&mut outbox, "a", 0, 0..1, at(602));
    outbox.handle_up("a");
    assert_eq!(resent(&mut outbox, at(603)), [0; 0]);
}
