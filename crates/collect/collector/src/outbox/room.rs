//! Which deltas are in memory, which are on the [shelf](crate::shelf), and which are given up.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::{Instant, UNSAVED_FOR};
use floodwall_node::Frame;

use super::{DeltaId, Outbox, only};
use crate::shelf::{Place, Shelver};

/// Deltas that most replicas have go to the shelf as soon as there are this many bytes of them. While the shelf has little, a
/// quarter as many will do.
pub(super) const SHELVED_AT_ONCE: usize = 8 << 20;
/// The others follow when memory holds this much. Until then they are on the spool, which outlasts the process.
const CROWDED_BYTES: usize = 128 << 20;
/// Memory gets this full only if the disk fails. Deltas are then given up: first those that most replicas have, and of those the oldest.
pub(super) const MAX_BYTES: usize = 160 << 20;
/// That is an hour of a collector at 500,000 records a second, if all its routers export twice.
const MAX_SHELVED_BYTES: u64 = 8 << 30;
/// A replica that is away for longer copies its siblings or asks again, and a running one has forgotten the windows of a saved minute.
pub(super) const OWED_FOR: Duration = Duration::from_secs(300);
/// How much is read back for a replica beyond its credit, so that its next acknowledgement finds some ready.
const READ_AHEAD_BYTES: usize = 64 << 10;

impl Shelver for Outbox {
    type Id = DeltaId;

    /// The oldest deltas in memory, if enough are due to fill a file.
    fn due_for_shelf(&self) -> Vec<(DeltaId, Bytes)> {
        let has_little = self.ledger.stats.shelved_bytes < 16 * SHELVED_AT_ONCE as u64;
        let at_once = if has_little { SHELVED_AT_ONCE / 4 } else { SHELVED_AT_ONCE };
        if self.ledger.stats.bytes < at_once {
            return Vec::new();
        }
        let is_crowded = self.ledger.stats.bytes >= CROWDED_BYTES;
        let mut due = Vec::new();
        for (&(shard, incarnation), stream) in &self.streams {
            let unshelved = stream.kept.range(stream.shelved_before..);
            let safe = unshelved.take_while(|(sequence, _)| is_crowded || !stream.lacks_majority(**sequence));
            due.extend(safe.filter_map(|(&sequence, kept)| {
                Some((kept.made, DeltaId { shard, incarnation, sequence }, kept.frame.as_ref()?))
            }));
        }
        due.sort_unstable_by_key(|(made, id, _)| (*made, *id));
        let mut bytes = 0;
        let last = due.iter().position(|(.., frame)| {
            bytes += frame.0.len();
            bytes >= at_once
        });
        due[..last.map_or(0, |last| last + 1)].iter().map(|(_, id, frame)| (*id, frame.0.clone())).collect()
    }

    fn handle_shelved(&mut self, places: Vec<(DeltaId, Place)>) {
        for (id, place) in places {
            let Some(stream) = self.streams.get_mut(&(id.shard, id.incarnation)) else { continue };
            let Some(kept) = stream.kept.get_mut(&id.sequence) else { continue };
            stream.shelved_before = stream.shelved_before.max(id.sequence + 1);
            self.ledger.unspool(id, kept);
            self.ledger.unload(kept);
            self.ledger.stats.shelved_bytes += place.length as u64;
            kept.place = Some(place);
        }
    }

    /// The deltas on the shelf that are next to be resent.
    fn due_for_recall(&self) -> Vec<(DeltaId, Place)> {
        let mut due = BTreeMap::new();
        for (&(shard, incarnation), stream) in &self.streams {
            for (name, debt) in &stream.debts {
                let mut left = self.credits.get(name).map_or(0, |credit| credit + READ_AHEAD_BYTES);
                for (&sequence, kept) in debt.to_resend.iter().flat_map(|run| stream.kept.range(run.clone()))
                {
                    let Some(place) = kept.place.as_ref().filter(|_| left > 0) else { break };
                    left = left.saturating_sub(place.length);
                    due.extend(
                        kept.frame
                            .is_none()
                            .then(|| (DeltaId { shard, incarnation, sequence }, place.clone())),
                    );
                }
            }
        }
        due.into_iter().collect()
    }

    /// Takes a delta back until it has been sent. One that could not be read is given up.
    fn handle_recalled(&mut self, id: DeltaId, frame: Option<Bytes>) {
        let stream = self.streams.get_mut(&(id.shard, id.incarnation));
        let Some(kept) = stream.and_then(|stream| stream.kept.get_mut(&id.sequence)) else { return };
        let Some(frame) = frame.map(Frame) else { return self.give_up(id) };
        self.ledger.unload(kept);
        self.ledger.stats.bytes += frame.0.len();
        kept.frame = Some(frame);
    }
}

impl Outbox {
    /// Gives up deltas until the bounds on age and size hold.
    pub(crate) fn enforce_bounds(&mut self, now: Instant) {
        self.restored_bytes = self.restored_bytes.min(self.ledger.stats.bytes);
        while let Some(id) = self.least_needed(now) {
            self.give_up(id);
        }
        for (&key, stream) in &mut self.streams {
            while let Some((&sequence, kept)) = stream.kept.range(stream.aged_before..).next()
                && now - kept.made > OWED_FOR
            {
                stream.aged_before = sequence + 1;
                if !stream.lacks_majority(sequence) {
                    stream.forgive(sequence, |replica| !self.credits.contains_key(replica));
                    stream.forget_paid(key, only(sequence), &mut self.ledger);
                }
            }
        }
        self.streams.retain(|_, stream| !stream.kept.is_empty());
    }

    fn least_needed(&self, now: Instant) -> Option<DeltaId> {
        let stats = self.ledger.stats;
        let each = self.streams.iter().filter_map(|(&(shard, incarnation), stream)| {
            let oldest = stream.kept.first_key_value()?;
            let lasts = if stream.is_unsaved(oldest.1) { UNSAVED_FOR } else { OWED_FOR };
            let (&sequence, kept) = if now - oldest.1.made > lasts
                || (stats.shelved_bytes > MAX_SHELVED_BYTES && oldest.1.place.is_some())
            {
                oldest
            } else if stats.bytes > MAX_BYTES.max(self.restored_bytes + MAX_BYTES - CROWDED_BYTES) {
                stream.kept.range(stream.shelved_before..).next().unwrap_or(oldest)
            } else {
                return None;
            };
            Some((stream.owed_to(sequence), kept.made, DeltaId { shard, incarnation, sequence }))
        });
        each.min().map(|(.., id)| id)
    }

    fn give_up(&mut self, id: DeltaId) {
        let key = (id.shard, id.incarnation);
        let stream = self.streams.get_mut(&key).expect("the delta is kept");
        self.ledger.stats.abandoned += u64::from(stream.lacks_majority(id.sequence));
        stream.forgive(id.sequence, |_| true);
        stream.forget_paid(key, only(id.sequence), &mut self.ledger);
        stream.forget(id.sequence, &mut self.ledger);
    }
}
