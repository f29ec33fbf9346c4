//! Deltas that some replica has not acknowledged, or whose minute is not saved yet.
//!
//! A fresh delta goes to all its replicas at once, whatever they are still owed. What a replica missed
//! follows when it is back. The replica sets the pace:
//! each acknowledgement says how many bytes of resends it has room for.
//!
//! Replicas hold windows only in memory. If all three restart, they ask again for deltas that they had acknowledged.
//!
//! Those that most replicas have are moved from memory to the shelf, which goes with this process. The spool is for surviving
//! its crash, and gets a delta only if a majority of its replicas still lack it after a second, or as the collector stops.

mod bequest;
mod room;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use floodwall_model::{Epoch, Instant, NodeName, Plans, ShardId, Time};
use floodwall_node::Frame;
use floodwall_wire::delta::{self, Ack, DELTA_OVERHEAD_BYTES, Incarnation};
use rangemap::RangeSet;

use crate::shelf::Place;

/// What the bookkeeping for one delta costs.
const OVERHEAD_BYTES: usize = 192;
const SPOOL_AFTER: Duration = Duration::from_secs(1);
/// A replica that answers, yet has not taken a delta for this long, is sent it again.
const RESEND_AFTER: Duration = Duration::from_secs(3);
/// How much is resent to a replica before its first acknowledgement. Every collector may connect at once.
const FIRST_CREDIT_BYTES: usize = 32 << 10;
/// The most runs of a shard's saved minutes that are remembered.
const SAVED_RUNS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct DeltaId {
    pub(crate) shard: ShardId,
    pub(crate) incarnation: Incarnation,
    pub(crate) sequence: u64,
}

/// The minutes that each shard has said are saved.
pub(crate) type SavedMinutes = BTreeMap<ShardId, RangeSet<Epoch>>;

/// What must change on disk.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct SpoolChanges {
    /// Empty the spool first.
    pub(crate) clear: bool,
    pub(crate) insert: Vec<(DeltaId, Frame)>,
    pub(crate) remove: Vec<DeltaId>,
    /// It goes with the deltas, or replicas that have lost their disks would save what is left of a minute as that minute.
    pub(crate) saved: Option<SavedMinutes>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct OutboxStats {
    /// In memory.
    pub(crate) bytes: usize,
    pub(crate) shelved_bytes: u64,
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
    /// How many more bytes each replica may be resent, while it is connected.
    credits: BTreeMap<NodeName, usize>,
    saved: SavedMinutes,
    /// How much of what it has restored may still be in memory, on its way to the shelf.
    restored_bytes: usize,
    ledger: Ledger,
}

/// The running sums, and the disk's part in them.
#[derive(Default)]
struct Ledger {
    stats: OutboxStats,
    changes: SpoolChanges,
    /// As they are on the spool.
    saved: SavedMinutes,
}

impl Ledger {
    fn unspool(&mut self, id: DeltaId, kept: &mut Kept) {
        if std::mem::take(&mut kept.spooled) {
            self.stats.spooled_bytes -= kept.len();
            self.changes.remove.push(id);
        }
    }

    fn unload(&mut self, kept: &mut Kept) {
        self.stats.bytes -= kept.frame.take().map_or(0, |frame| frame.0.len());
    }
}

#[derive(Default)]
struct ShardOutbox {
    kept: BTreeMap<u64, Kept>,
    debts: BTreeMap<NodeName, Debt>,
    /// Deltas made after this are kept though nobody is owed them. `None` until a replica has said.
    unsaved_after: Option<Instant>,
    /// The deltas before this one are on the shelf.
    shelved_before: u64,
    /// Those before this one are too old to be owed to a minority, unless it asks.
    aged_before: u64,
}

/// It has a frame, a place on the shelf, or both while it is being resent.
struct Kept {
    frame: Option<Frame>,
    place: Option<Place>,
    made: Instant,
    /// `None` for an earlier incarnation's.
    read_at: Option<Time>,
    spooled: bool,
}

impl Kept {
    fn len(&self) -> usize {
        let shelved = || self.place.as_ref().map_or(0, |place| place.length);
        self.frame.as_ref().map_or_else(shelved, |frame| frame.0.len())
    }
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
        for plan in plans.by_members() {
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

    pub(crate) fn shard_of(&self, replica: &str) -> Option<ShardId> {
        self.shards.get(replica).copied()
    }

    pub(crate) fn stats(&self) -> OutboxStats {
        let owed_bytes = |stream: &ShardOutbox| {
            let owed: RangeSet<_> =
                stream.debts.values().flat_map(|debt| debt.owed.iter().cloned()).collect();
            owed.into_iter()
                .flat_map(|range| stream.kept.range(range))
                .map(|(_, kept)| kept.len())
                .sum::<usize>()
        };
        OutboxStats { owed_bytes: self.streams.values().map(owed_bytes).sum(), ..self.ledger.stats }
    }

    /// What a new delta should say of those before it.
    pub(crate) fn kept_before(&self, DeltaId { shard, incarnation, sequence }: DeltaId) -> delta::Kept {
        let first = self.streams.get(&(shard, incarnation)).and_then(|stream| stream.kept.first_key_value());
        delta::Kept {
            count: first.map_or(0, |(first, _)| sequence.saturating_sub(*first)),
            since: first.and_then(|(_, kept)| kept.read_at),
            has_earlier: self.owed_earlier(shard, incarnation).next().is_some(),
        }
    }

    /// Keeps a delta that the caller is sending to its replicas now.
    pub(crate) fn keep(&mut self, id: DeltaId, frame: Frame, read_at: Time, now: Instant) {
        // A new frame has up to as much again of spare room.
        let frame = Some(Frame(frame.0.to_vec().into()));
        self.insert(id, Kept { frame, place: None, made: now, read_at: Some(read_at), spooled: false });
    }

    /// Takes up a delta that an earlier incarnation left on disk.
    pub(crate) fn restore(&mut self, id: DeltaId, frame: Frame, made: Instant) {
        self.ledger.stats.spooled_bytes += frame.0.len();
        self.restored_bytes += frame.0.len() + OVERHEAD_BYTES;
        self.insert(id, Kept { frame: Some(frame), place: None, made, read_at: None, spooled: true });
    }

    pub(crate) fn restore_saved(&mut self, saved: SavedMinutes) {
        (self.ledger.saved, self.saved) = (saved.clone(), saved);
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
        self.ledger.stats.bytes += kept.len() + OVERHEAD_BYTES;
        stream.kept.insert(id.sequence, kept);
    }

    /// A replica has connected. Whatever was on its way before is lost. It may have restarted, and could not ask for an
    /// earlier incarnation's deltas, so it is owed those again.
    pub(crate) fn handle_up(&mut self, replica: &str) {
        self.credits.insert(replica.into(), FIRST_CREDIT_BYTES);
        for ShardOutbox { kept, debts, aged_before, .. } in self.streams.values_mut() {
            let Some(debt) = debts.get_mut(replica) else { continue };
            for (&sequence, _) in kept.iter().take_while(|(_, kept)| kept.read_at.is_none()) {
                debt.owed.insert(only(sequence));
                *aged_before = 0;
            }
            debt.to_resend = debt.owed.clone();
        }
    }

    pub(crate) fn handle_down(&mut self, replica: &str) {
        self.credits.remove(replica);
    }

    /// Whether earlier incarnations' deltas are owed, but only to other replicas than this. New deltas say only the first.
    pub(crate) fn owes_earlier_to_others_only(&self, replica: &str, present: Incarnation) -> bool {
        let Some(&shard) = self.shards.get(replica) else { return false };
        let owed = || self.owed_earlier(shard, present);
        owed().next().is_some() && owed().all(|name| **name != *replica)
    }

    /// The replicas that are owed deltas of other incarnations than the `present` one.
    fn owed_earlier(&self, shard: ShardId, present: Incarnation) -> impl Iterator<Item = &NodeName> {
        let streams = self.streams.range((shard, Incarnation::MIN)..=(shard, Incarnation::MAX));
        let debts = streams.filter(move |((_, life), _)| *life != present).flat_map(|(_, it)| &it.debts);
        debts.filter(|(_, debt)| !debt.owed.is_empty()).map(|(name, _)| name)
    }

    pub(crate) fn were_saved(&self, replica: &str) -> Option<&RangeSet<Epoch>> {
        self.saved.get(self.shards.get(replica)?)
    }

    pub(crate) fn handle_ack(&mut self, replica: &str, ack: &Ack, now: Instant) {
        self.credits.insert(replica.into(), ack.credit_bytes);
        let Some(&shard) = self.shards.get(replica) else { return };
        if let Some(run) = ack.saved.clone().filter(|run| !run.is_empty()) {
            let saved = self.saved.entry(shard).or_default();
            saved.insert(run);
            saved
                .first()
                .cloned()
                .filter(|_| saved.len() > SAVED_RUNS)
                .into_iter()
                .for_each(|it| saved.remove(it));
        }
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
                stream.unsaved_after = stream.unsaved_after.max(Some(saved_through));
            }
            // An earlier incarnation's are all paid before their minute is saved.
            for range in paid.into_iter().chain(Some(0..0)) {
                stream.forget_paid(key, range, &mut self.ledger);
            }
        }
    }

    /// Offers each replica's missed deltas to `send`, oldest first, until it returns false for that replica
    /// or the credit is used up, or the next has yet to come from the shelf.
    pub(crate) fn poll_resends(&mut self, now: Instant, mut send: impl FnMut(&str, &Frame) -> bool) {
        let mut streams = Vec::from_iter(self.streams.values_mut());
        streams.sort_by_key(|stream| stream.kept.first_key_value().map(|(_, kept)| kept.made));
        for stream in streams {
            let mut sent = Vec::new();
            for (name, debt) in &mut stream.debts {
                let Some(credit) = self.credits.get_mut(name) else { continue };
                while *credit > 0
                    && let Some(sequence) = debt.to_resend.first().map(|range| range.start)
                    && let Some(frame) = &stream.kept[&sequence].frame
                    && send(name, frame)
                {
                    debt.to_resend.remove(only(sequence));
                    *credit = credit.saturating_sub(frame.0.len() + DELTA_OVERHEAD_BYTES);
                    debt.resent_at = Some(now);
                    self.ledger.stats.resent += 1;
                    sent.push(sequence);
                }
            }
            for sequence in sent.into_iter().filter(|sequence| *sequence < stream.shelved_before) {
                stream.kept.entry(sequence).and_modify(|kept| self.ledger.unload(kept));
            }
        }
    }

    /// The changes that bring the disk up to date. They are taken as made, unless `handle_spool_lost` follows.
    pub(crate) fn poll_spool(&mut self, now: Instant) -> SpoolChanges {
        for (&(shard, incarnation), stream) in &mut self.streams {
            let at_risk = stream.lacking_majority();
            for range in at_risk.intersection(&RangeSet::from_iter(Some(stream.shelved_before..u64::MAX))) {
                let due = stream.kept.range_mut(range).take_while(|(_, kept)| now - kept.made >= SPOOL_AFTER);
                for (&sequence, kept) in due.filter(|(_, kept)| !kept.spooled) {
                    kept.spooled = true;
                    self.ledger.stats.spooled_bytes += kept.len();
                    let id = DeltaId { shard, incarnation, sequence };
                    self.ledger.changes.insert.extend(kept.frame.clone().map(|frame| (id, frame)));
                }
            }
        }
        if self.ledger.stats.spooled_bytes > 0 && self.ledger.saved != self.saved {
            self.ledger.saved = self.ledger.changes.saved.insert(self.saved.clone()).clone();
        }
        std::mem::take(&mut self.ledger.changes)
    }

    /// A write has failed, so what is on disk is unknown. The next changes rebuild it.
    pub(crate) fn handle_spool_lost(&mut self) {
        for kept in self.streams.values_mut().flat_map(|stream| stream.kept.values_mut()) {
            kept.spooled = false;
        }
        self.ledger.stats.spooled_bytes = 0;
        self.ledger.saved.clear();
        self.ledger.changes = SpoolChanges { clear: true, ..SpoolChanges::default() };
    }
}

impl ShardOutbox {
    fn is_unsaved(&self, kept: &Kept) -> bool {
        Some(kept.made) > self.unsaved_after
    }

    fn forgive(&mut self, sequence: u64, is_forgiven: impl Fn(&NodeName) -> bool) {
        for (_, debt) in self.debts.iter_mut().filter(|(name, _)| is_forgiven(name)) {
            debt.owed.remove(only(sequence));
            debt.to_resend.remove(only(sequence));
        }
    }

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

    /// Takes the deltas in `range` that no replica is owed off the spool. They are forgotten in order, once they are saved.
    fn forget_paid(
        &mut self,
        (shard, incarnation): (ShardId, Incarnation),
        range: Range<u64>,
        ledger: &mut Ledger,
    ) {
        for (&sequence, kept) in self.kept.range_mut(range).filter(|(_, kept)| kept.spooled) {
            if !self.debts.values().any(|debt| debt.owed.contains(&sequence)) {
                ledger.unspool(DeltaId { shard, incarnation, sequence }, kept);
            }
        }
        while let Some((&sequence, kept)) = self.kept.first_key_value()
            && !self.is_unsaved(kept)
            && self.owed_to(sequence) == 0
        {
            self.forget(sequence, ledger);
        }
    }

    fn forget(&mut self, sequence: u64, ledger: &mut Ledger) {
        let Some(mut kept) = self.kept.remove(&sequence) else { return };
        ledger.unload(&mut kept);
        ledger.stats.bytes -= OVERHEAD_BYTES;
        ledger.stats.shelved_bytes -= kept.place.map_or(0, |place| place.length as u64);
    }
}

fn only(sequence: u64) -> Range<u64> {
    sequence..sequence + 1
}
