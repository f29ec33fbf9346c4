//! Deltas that some replica has not acknowledged, or whose minute is not saved yet.
//!
//! A fresh delta goes to all its replicas at once, whatever they are still owed. What a replica missed
//! follows when it is back. The replica sets the pace:
//! each acknowledgement says how many bytes of resends it has room for.
//!
//! Replicas hold windows only in memory. If all three restart, they ask again for deltas that they had acknowledged.
//!
//! Memory holds all these deltas, within a bound. The disk is only for surviving a crash of this process,
//! so it gets a delta only if a majority of its replicas still lack it after a second. A healthy cluster,
//! or one with a replica down, writes nothing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use floodwall_model::{Instant, NodeName, Plans, ShardId};
use floodwall_node::Frame;
use floodwall_wire::delta::{self, Ack, DELTA_OVERHEAD_BYTES, Incarnation};
use rangemap::RangeSet;

/// Past this, the deltas that most replicas have are dropped first, and of those the oldest. It is two minutes of a
/// carrier's collector whose routers all export twice.
const MAX_BYTES: usize = 160 << 20;
/// What the bookkeeping for one delta costs.
const OVERHEAD_BYTES: usize = 128;
/// By this age a delta's windows are gone from the aggregators.
const MAX_AGE: Duration = Duration::from_secs(300);
const SPOOL_AFTER: Duration = Duration::from_secs(1);
/// A replica that answers, yet has not taken a delta for this long, is sent it again.
const RESEND_AFTER: Duration = Duration::from_secs(3);
/// How much is resent to a replica before its first acknowledgement. Every collector may connect at once.
const FIRST_CREDIT_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct DeltaId {
    pub(crate) shard: ShardId,
    pub(crate) incarnation: Incarnation,
    pub(crate) sequence: u64,
}

/// What must change on disk.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct SpoolChanges {
    /// Empty the spool first.
    pub(crate) clear: bool,
    pub(crate) insert: Vec<(DeltaId, Frame)>,
    pub(crate) remove: Vec<DeltaId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct OutboxStats {
    pub(crate) bytes: usize,
    /// Of the deltas that some replica has not acknowledged.
    pub(crate) owed_bytes: usize,
    pub(crate) spooled_bytes: usize,
    pub(crate) resent: u64,
    /// Deltas given up before a majority had them.
    pub(crate) abandoned: u64,
}

#[derive(Default)]
pub(crate) struct Outbox {
    replicas: BTreeMap<ShardId, Vec<NodeName>>,
    /// The inverse of `replicas`.
    shards: BTreeMap<NodeName, ShardId>,
    streams: BTreeMap<(ShardId, Incarnation), ShardOutbox>,
    /// How many more bytes each replica may be resent.
    credits: BTreeMap<NodeName, usize>,
    ledger: Ledger,
}

/// The running sums, and the disk's part in them.
#[derive(Default)]
struct Ledger {
    stats: OutboxStats,
    changes: SpoolChanges,
}

#[derive(Default)]
struct ShardOutbox {
    kept: BTreeMap<u64, Kept>,
    debts: BTreeMap<NodeName, Debt>,
    /// Deltas made after this are kept though nobody is owed them. `None` for an earlier incarnation's stream.
    unsaved_after: Option<Instant>,
}

struct Kept {
    frame: Frame,
    made: Instant,
    spooled: bool,
}

/// What one replica lacks of one stream.
#[derive(Default)]
struct Debt {
    owed: RangeSet<u64>,
    /// The part of `owed` that is not on its way.
    to_resend: RangeSet<u64>,
    resent_at: Option<Instant>,
}

impl Outbox {
    /// A replica that has left the plans is owed nothing more.
    pub(crate) fn set_plans(&mut self, plans: &Plans) {
        self.replicas.clear();
        for plan in plans.iter() {
            let names = |shard| plan.replicas(shard).map(|member| member.name.clone()).collect();
            self.replicas.extend((0..plan.shards).map(|shard| (shard, names(shard))));
        }
        let members =
            self.replicas.iter().flat_map(|(shard, names)| names.iter().map(|name| (name.clone(), *shard)));
        self.shards = members.collect();
        self.credits.retain(|name, _| self.shards.contains_key(name));
        for (&key, stream) in &mut self.streams {
            stream
                .debts
                .retain(|name, _| self.replicas.get(&key.0).is_some_and(|names| names.contains(name)));
            stream.forget_paid(key, 0..u64::MAX, &mut self.ledger);
        }
    }

    pub(crate) fn replicas(&self, shard: ShardId) -> &[NodeName] {
        self.replicas.get(&shard).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn stats(&self) -> OutboxStats {
        let owed_bytes = |stream: &ShardOutbox| {
            let owed: RangeSet<_> =
                stream.debts.values().flat_map(|debt| debt.owed.iter().cloned()).collect();
            owed.into_iter()
                .flat_map(|range| stream.kept.range(range))
                .map(|(_, kept)| kept.frame.0.len())
                .sum::<usize>()
        };
        OutboxStats { owed_bytes: self.streams.values().map(owed_bytes).sum(), ..self.ledger.stats }
    }

    /// What a new delta should say of those before it.
    pub(crate) fn kept_before(&self, DeltaId { shard, incarnation, sequence }: DeltaId) -> delta::Kept {
        let first = self.streams.get(&(shard, incarnation)).and_then(|stream| stream.kept.keys().next());
        let mut streams = self.streams.range((shard, Incarnation::MIN)..=(shard, Incarnation::MAX));
        delta::Kept {
            count: first.map_or(0, |first| sequence.saturating_sub(*first)),
            has_earlier: streams.any(|((_, other), _)| *other != incarnation),
        }
    }

    /// Keeps a delta that the caller is sending to its replicas now.
    pub(crate) fn keep(&mut self, id: DeltaId, frame: Frame, now: Instant) {
        self.streams
            .entry((id.shard, id.incarnation))
            .or_default()
            .unsaved_after
            .get_or_insert(Instant(i64::MIN));
        // A new frame has up to as much again of spare room.
        let frame = Frame(frame.0.to_vec().into());
        self.insert(id, Kept { frame, made: now, spooled: false });
    }

    /// Takes up a delta that an earlier incarnation left on disk.
    pub(crate) fn restore(&mut self, id: DeltaId, frame: Frame, made: Instant) {
        self.ledger.stats.spooled_bytes += frame.0.len();
        self.insert(id, Kept { frame, made, spooled: true });
    }

    fn insert(&mut self, id: DeltaId, kept: Kept) {
        let stream = self.streams.entry((id.shard, id.incarnation)).or_default();
        for name in self.replicas.get(&id.shard).into_iter().flatten() {
            let debt = stream.debts.entry(name.clone()).or_default();
            debt.owed.insert(only(id.sequence));
            if kept.spooled {
                debt.to_resend.insert(only(id.sequence));
            }
        }
        self.ledger.stats.bytes += kept.frame.0.len() + OVERHEAD_BYTES;
        stream.kept.insert(id.sequence, kept);
    }

    /// A replica has connected. Whatever was on its way before is lost.
    pub(crate) fn handle_up(&mut self, replica: &str) {
        self.credits.insert(replica.into(), FIRST_CREDIT_BYTES);
        for debt in self.streams.values_mut().filter_map(|stream| stream.debts.get_mut(replica)) {
            debt.to_resend = debt.owed.clone();
        }
    }

    pub(crate) fn handle_ack(&mut self, replica: &str, ack: &Ack, now: Instant) {
        self.credits.insert(replica.into(), ack.credit_bytes);
        let Some(&shard) = self.shards.get(replica) else { return };
        // An earlier incarnation's stream is never acknowledged if the replica has dropped all of it.
        for (&key, stream) in self.streams.range_mut((shard, Incarnation::MIN)..=(shard, Incarnation::MAX)) {
            let Some(debt) = stream.debts.get_mut(replica) else { continue };
            let paid: Vec<_> =
                debt.owed.intersection(&ack.merged).filter(|_| key.1 == ack.incarnation).collect();
            for range in &paid {
                debt.owed.remove(range.clone());
                debt.to_resend.remove(range.clone());
            }
            let oldest = debt.owed.first().and_then(|range| stream.kept.get(&range.start));
            let last_sent = oldest.map(|kept| kept.made.max(debt.resent_at.unwrap_or(kept.made)));
            if ack.credit_bytes > 0
                && debt.to_resend.is_empty()
                && last_sent.is_some_and(|sent| now - sent >= RESEND_AFTER)
            {
                debt.to_resend = debt.owed.clone();
            }
            if key.1 == ack.incarnation {
                let news = Vec::from_iter(ack.wanted.iter().flat_map(|wanted| debt.owed.gaps(wanted)));
                for (&sequence, _) in news.into_iter().flat_map(|range| stream.kept.range(range)) {
                    debt.owed.insert(only(sequence));
                    debt.to_resend.insert(only(sequence));
                }
                let saved_through = Instant(now.0.saturating_sub((Instant(0) + ack.keep_for).0));
                stream.unsaved_after = stream.unsaved_after.map(|known| known.max(saved_through));
            }
            for range in paid {
                stream.forget_paid(key, range, &mut self.ledger);
            }
        }
    }

    /// Offers each replica's missed deltas to `send`, oldest first, until it returns false for that replica
    /// or the credit is used up.
    pub(crate) fn poll_resends(&mut self, now: Instant, mut send: impl FnMut(&str, &Frame) -> bool) {
        for stream in self.streams.values_mut() {
            for (name, debt) in &mut stream.debts {
                let Some(credit) = self.credits.get_mut(name) else { continue };
                while *credit > 0
                    && let Some(sequence) = debt.to_resend.first().map(|range| range.start)
                    && send(name, &stream.kept[&sequence].frame)
                {
                    debt.to_resend.remove(only(sequence));
                    *credit =
                        credit.saturating_sub(stream.kept[&sequence].frame.0.len() + DELTA_OVERHEAD_BYTES);
                    debt.resent_at = Some(now);
                    self.ledger.stats.resent += 1;
                }
            }
        }
    }

    /// Gives up deltas until the bounds on age and size hold.
    pub(crate) fn enforce_bounds(&mut self, now: Instant) {
        loop {
            let full = self.ledger.stats.bytes > MAX_BYTES;
            let oldest = self.streams.iter().filter_map(|(key, stream)| {
                let (sequence, kept) = stream.kept.first_key_value()?;
                (full || now - kept.made > MAX_AGE)
                    .then(|| (stream.owed_to(*sequence), kept.made, *key, *sequence))
            });
            let Some((.., key, sequence)) = oldest.min() else { break };
            let stream = self.streams.get_mut(&key).expect("the key was just found");
            self.ledger.stats.abandoned += u64::from(stream.lacks_majority(sequence));
            for debt in stream.debts.values_mut() {
                debt.owed.remove(only(sequence));
                debt.to_resend.remove(only(sequence));
            }
            stream.forget_paid(key, only(sequence), &mut self.ledger);
            stream.forget(sequence, &mut self.ledger);
        }
        self.streams.retain(|_, stream| !stream.kept.is_empty());
    }

    /// The changes that bring the disk up to date. They are taken as made, unless `handle_spool_lost` follows.
    pub(crate) fn poll_spool(&mut self, now: Instant) -> SpoolChanges {
        for (&(shard, incarnation), stream) in &mut self.streams {
            let at_risk = stream.lacking_majority();
            for range in at_risk.iter() {
                let due = stream
                    .kept
                    .range_mut(range.clone())
                    .take_while(|(_, kept)| now - kept.made >= SPOOL_AFTER);
                for (&sequence, kept) in due.filter(|(_, kept)| !kept.spooled) {
                    kept.spooled = true;
                    self.ledger.stats.spooled_bytes += kept.frame.0.len();
                    self.ledger
                        .changes
                        .insert
                        .push((DeltaId { shard, incarnation, sequence }, kept.frame.clone()));
                }
            }
        }
        std::mem::take(&mut self.ledger.changes)
    }

    /// A write has failed, so what is on disk is unknown. The next changes rebuild it.
    pub(crate) fn handle_spool_lost(&mut self) {
        for kept in self.streams.values_mut().flat_map(|stream| stream.kept.values_mut()) {
            kept.spooled = false;
        }
        self.ledger.stats.spooled_bytes = 0;
        self.ledger.changes = SpoolChanges { clear: true, ..SpoolChanges::default() };
    }
}

impl ShardOutbox {
    fn owed_to(&self, sequence: u64) -> usize {
        self.debts.values().filter(|debt| debt.owed.contains(&sequence)).count()
    }

    fn lacks_majority(&self, sequence: u64) -> bool {
        2 * self.owed_to(sequence) >= self.debts.len()
    }

    /// Every delta for which `lacks_majority` holds. That can change only where some debt starts or ends.
    fn lacking_majority(&self) -> RangeSet<u64> {
        let ranges = self.debts.values().flat_map(|debt| debt.owed.iter());
        let mut edges: Vec<_> = ranges.flat_map(|range| [range.start, range.end]).collect();
        edges.sort_unstable();
        edges.dedup();
        edges.windows(2).filter(|pair| self.lacks_majority(pair[0])).map(|pair| pair[0]..pair[1]).collect()
    }

    /// Takes the deltas in `range` that no replica is owed off the disk. They leave memory in order, once they are saved.
    fn forget_paid(
        &mut self,
        (shard, incarnation): (ShardId, Incarnation),
        range: Range<u64>,
        ledger: &mut Ledger,
    ) {
        for (&sequence, kept) in self.kept.range_mut(range).filter(|(_, kept)| kept.spooled) {
            if !self.debts.values().any(|debt| debt.owed.contains(&sequence)) {
                kept.spooled = false;
                ledger.stats.spooled_bytes -= kept.frame.0.len();
                ledger.changes.remove.push(DeltaId { shard, incarnation, sequence });
            }
        }
        while let Some((&sequence, kept)) = self.kept.first_key_value()
            && self.unsaved_after.is_none_or(|after| kept.made <= after)
            && self.owed_to(sequence) == 0
        {
            self.forget(sequence, ledger);
        }
    }

    fn forget(&mut self, sequence: u64, ledger: &mut Ledger) {
        ledger.stats.bytes -=
            self.kept.remove(&sequence).map_or(0, |kept| kept.frame.0.len() + OVERHEAD_BYTES);
    }
}

fn only(sequence: u64) -> Range<u64> {
    sequence..sequence + 1
}

#[cfg(test)]
mod tests {
    use super::*;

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
            outbox.handle_ack(
                "a",
                &Ack { wanted: RangeSet::from_iter(Some(0..9)), ..receipt.clone() },
                at(51),
            );
            assert_eq!(resent(&mut outbox, at(51)), expected);
        }
        ack(&mut outbox, "a", 0, 2..6, at(52));
        assert_eq!(outbox.stats().bytes, 0);
    }

    #[test]
    #[should_panic(expected = "it is gone")]
    fn known_issue_a_delta_is_kept_for_as_long_as_a_slow_exporter_holds_its_minute_open() {
        let mut outbox = outbox();
        keep(&mut outbox, 0, 0, 1, at(0));
        outbox.enforce_bounds(at(600));
        assert_ne!(outbox.stats().bytes, 0, "it is gone");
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

        outbox.enforce_bounds(at(2) + MAX_AGE);
        assert_eq!((outbox.stats().bytes, outbox.stats().abandoned), (0, 10));
    }
}
