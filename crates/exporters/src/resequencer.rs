//! Puts datagrams whose records have no times back into the order of their sending.
//!
//! Such a stream is read by the pauses between its datagrams. One that has overtaken others would seem to end a
//! silence, or a loss, and one that was overtaken at a step of the clock would seem to be another step. So a datagram
//! that skips numbers waits for them. Nothing waits while the sequence is whole.

use std::collections::{BTreeMap, VecDeque};

use floodwall_flow::{Datagram, StreamId};

use crate::span::{Ms, SECOND};

/// After this long the missing datagrams are taken for lost. A flood's proof can be that much later for a loss.
const PATIENCE: Ms = 50;
/// For this long after a datagram has come too late, the wait is longer.
const WARINESS: Ms = 60 * SECOND;
const WARY_PATIENCE: Ms = 250;
/// For one stream. Beyond that the first goes on at once.
const MAX_WAITING: usize = 1_024;

pub(crate) struct Early {
    pub(crate) datagram: Datagram,
    pub(crate) payload: Vec<u8>,
    pub(crate) arrived: Ms,
}

/// The waiting datagrams of one exporter's streams, each by number. No queue is empty.
#[derive(Default)]
pub(crate) struct Resequencer {
    queues: BTreeMap<StreamId, VecDeque<Early>>,
    /// When a datagram last came too late for its turn.
    straggled_at: Option<Ms>,
}

impl Resequencer {
    pub(crate) fn is_holding(&self, stream: &StreamId) -> bool {
        self.queues.contains_key(stream)
    }

    pub(crate) fn streams(&self) -> Vec<StreamId> {
        self.queues.keys().copied().collect()
    }

    pub(crate) fn note_straggler(&mut self, arrived: Ms) {
        self.straggled_at = Some(arrived);
    }

    pub(crate) fn push(&mut self, mut early: Early) {
        let (header, queue) =
            (early.datagram.header, self.queues.entry(early.datagram.header.stream).or_default());
        let place = queue.partition_point(|other| {
            other.datagram.header.sequence.wrapping_sub(header.sequence).cast_signed() <= 0
        });
        // It was sent before those that overtook it, so it could have come as soon. Arrivals then stay in order.
        early.arrived = queue.get(place).map_or(early.arrived, |next| next.arrived.min(early.arrived));
        queue.insert(place, early);
    }

    /// A stream's first datagram, unless it still `skips` numbers and can wait for them.
    pub(crate) fn pop(
        &mut self,
        stream: &StreamId,
        now: Ms,
        skips: impl Fn(&Datagram) -> bool,
    ) -> Option<Early> {
        let queue = self.queues.get_mut(stream)?;
        let is_wary = self.straggled_at.is_some_and(|at| now - at < WARINESS);
        let patience = if is_wary { WARY_PATIENCE } else { PATIENCE };
        let is_full = queue.len() > MAX_WAITING;
        let first =
            queue.pop_front_if(|first| is_full || now - first.arrived >= patience || !skips(&first.datagram));
        if queue.is_empty() {
            self.queues.remove(stream);
        }
        first
    }
}
