//! What waits to be written to one peer.

use std::collections::VecDeque;
use std::task::Waker;

use bytes::Bytes;

use super::Lane;
use super::framing::{PIECE, write_chunk};

/// One write carries up to about this much of the urgent lane.
const BATCH: usize = 3 * PIECE;

/// The queues of one connection. They are dropped with it.
pub(super) struct Outbox {
    /// A lane that holds this many bytes takes no more.
    limit: usize,
    lanes: [Queue; 2],
    overflowed: bool,
    writer: Option<Waker>,
}

#[derive(Default)]
struct Queue {
    messages: VecDeque<Bytes>,
    bytes: usize,
}

impl Outbox {
    pub(super) fn new(limit: usize) -> Self {
        Self { limit, lanes: Default::default(), overflowed: false, writer: None }
    }

    /// Queues a message and wakes the writer. False if the lane is full.
    pub(super) fn push(&mut self, lane: Lane, message: &Bytes) -> bool {
        let queue = &mut self.lanes[lane as usize];
        let fits = !self.overflowed && queue.bytes + message.len() <= self.limit;
        if fits {
            queue.bytes += message.len();
            queue.messages.push_back(message.clone());
        }
        self.overflowed |= !fits && lane == Lane::Urgent;
        if let Some(writer) = self.writer.take() {
            writer.wake();
        }
        fits
    }

    pub(super) fn bytes(&self) -> usize {
        self.lanes.iter().map(|queue| queue.bytes).sum()
    }

    /// Whether an urgent message has been refused. If not, the next push wakes `writer`.
    pub(super) fn poll_overflowed(&mut self, writer: &Waker) -> bool {
        self.writer.get_or_insert_with(|| writer.clone());
        self.overflowed
    }

    /// Moves the next write's chunks to `out`: urgent ones if there are any, else one of bulk.
    pub(super) fn fill(&mut self, out: &mut Vec<u8>) {
        while out.len() < BATCH && self.move_chunk(Lane::Urgent, out) {}
        if out.is_empty() {
            self.move_chunk(Lane::Bulk, out);
        }
    }

    fn move_chunk(&mut self, lane: Lane, out: &mut Vec<u8>) -> bool {
        let queue = &mut self.lanes[lane as usize];
        let Some(message) = queue.messages.front_mut() else { return false };
        let length = message.len().min(PIECE);
        let more = length < message.len();
        write_chunk(out, lane, &message[..length], more);
        queue.bytes -= length;
        if more {
            *message = message.slice(length..);
        } else {
            queue.messages.pop_front();
        }
        true
    }
}
