//! What a collector that is stopping leaves on its spool, since the replicas may be stopping too.

use super::{DeltaId, Outbox, SpoolChanges};
use crate::shelf;
use floodwall_node::Frame;

/// The next incarnation holds all of it in memory at first. It is seven minutes of a collector at 500,000 records a second.
const MOST_BYTES: usize = 1 << 30;

impl Outbox {
    /// The changes that put every delta on disk, or else the oldest, whose minutes are then whole. It blocks on the shelf.
    pub(crate) fn into_bequest(self) -> SpoolChanges {
        let mut unspooled = Vec::new();
        for (&(shard, incarnation), stream) in &self.streams {
            let kept = stream.kept.iter().filter(|(_, kept)| !kept.spooled);
            unspooled.extend(kept.map(|(&sequence, kept)| (DeltaId { shard, incarnation, sequence }, kept)));
        }
        unspooled.sort_unstable_by_key(|(id, kept)| (kept.made, *id));
        let (mut changes, mut bytes) = (self.ledger.changes, self.ledger.stats.spooled_bytes);
        for (id, kept) in unspooled {
            bytes += kept.len();
            if bytes > MOST_BYTES {
                break;
            }
            let frame = kept.frame.clone().or_else(|| shelf::read(kept.place.as_ref()?).ok().map(Frame));
            changes.remove.retain(|paid| *paid != id);
            changes.insert.extend(frame.map(|frame| (id, frame)));
        }
        SpoolChanges { saved: Some(self.saved), ..changes }
    }
}
