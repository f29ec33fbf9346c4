//! Datagrams that came before their template or sampling rate, kept briefly in case it follows.

use std::collections::VecDeque;

use floodwall_flow::{Header, Record};

use crate::gaps::{Lack, Reason};
use crate::span::{Ms, SECOND, Span};

const HOLD: Ms = 10 * SECOND;
/// For all of a collector's exporters together.
const MAX_BYTES: usize = 8 << 20;
/// For one exporter, so that one that never sends its rate leaves room for the others.
const MAX_BYTES_EACH: usize = MAX_BYTES / 2;

pub(crate) struct Unfinished {
    pub(crate) header: Header,
    pub(crate) payload: Vec<u8>,
    pub(crate) arrived: Ms,
    pub(crate) sent: Span,
    /// The part of its stream's second that it carries.
    pub(crate) part: f32,
    /// What could be decoded so far. The records that have a rate have been passed on.
    pub(crate) records: Vec<Record>,
    pub(crate) unknown_sets: u32,
}

impl Unfinished {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.payload.len() + size_of_val(&self.records[..])
    }

    pub(crate) fn unrated(&self) -> usize {
        self.records.iter().filter(|record| record.sampling_rate.is_none()).count()
    }

    pub(crate) fn reason(&self) -> Reason {
        if self.unknown_sets > 0 { Reason::UnknownTemplate } else { Reason::UnknownRate }
    }

    /// Takes a new decoding of the payload, and returns the records that can now be passed on for the first
    /// time. `None` if it contradicts the old one, because a template has been redefined since.
    pub(crate) fn news(&self, decoded: &mut [Record]) -> Option<Vec<Record>> {
        let mut known = self.records.iter().peekable();
        let mut news = Vec::new();
        for record in decoded {
            let same = |old: &&Record| **old == Record { sampling_rate: old.sampling_rate, ..*record };
            match known.next_if(same).and_then(|old| old.sampling_rate) {
                Some(rate) => record.sampling_rate = Some(rate),
                None => news.extend(record.sampling_rate.map(|_| *record)),
            }
        }
        known.next().is_none().then_some(news)
    }
}

/// One exporter's unfinished datagrams, oldest first. `total` is the collector's count of held bytes.
#[derive(Default)]
pub(crate) struct Held {
    queue: VecDeque<Unfinished>,
    bytes: usize,
}

impl Held {
    pub(crate) fn len(&self) -> usize {
        self.queue.len()
    }

    pub(crate) fn push(&mut self, unfinished: Unfinished, total: &mut usize) {
        self.bytes += unfinished.bytes();
        *total += unfinished.bytes();
        self.queue.push_back(unfinished);
    }

    pub(crate) fn pop(&mut self, total: &mut usize) -> Option<Unfinished> {
        let oldest = self.queue.pop_front()?;
        self.bytes -= oldest.bytes();
        *total -= oldest.bytes();
        Some(oldest)
    }

    /// The oldest, if its time is up or its room is needed.
    pub(crate) fn pop_overdue(&mut self, now: Ms, total: &mut usize) -> Option<Unfinished> {
        let overdue = now - self.queue.front()?.arrived >= HOLD;
        if overdue || self.bytes > MAX_BYTES_EACH || *total > MAX_BYTES { self.pop(total) } else { None }
    }

    pub(crate) fn lack(&self, sent: Span, lack: &mut Lack) {
        for unfinished in self.queue.iter().filter(|unfinished| unfinished.sent.overlaps(sent)) {
            lack.add(unfinished.reason(), unfinished.part);
        }
    }
}
