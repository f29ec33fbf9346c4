//! What windows lack, and a record of when each reason applied.

use std::collections::VecDeque;
use std::net::IpAddr;

use floodwall_wire::gap::Gap;
pub(crate) use floodwall_wire::gap::Reason;

use crate::span::{Ms, SECOND, Span};

const MAX_MARKS: usize = 512;

/// What one window lacks from one source: each reason, with the part of a second that it may have cost.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Lack(Vec<(Reason, f32)>);

impl Lack {
    pub(crate) fn add(&mut self, reason: Reason, part: f32) {
        match self.0.binary_search_by_key(&reason, |(reason, _)| *reason) {
            Ok(index) => self.0[index].1 = (self.0[index].1 + part).min(1.0),
            Err(index) => self.0.insert(index, (reason, part.min(1.0))),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The part of a second that this reason may have cost, if it applies.
    pub(crate) fn part(&self, reason: Reason) -> Option<f32> {
        self.0.iter().find(|(own, _)| *own == reason).map(|(_, part)| *part)
    }

    pub(crate) fn remove(&mut self, reason: Reason) {
        self.0.retain(|(own, _)| *own != reason);
    }

    /// Whether the mere arrival of more datagrams can end a part of it.
    pub(crate) fn may_pass(&self) -> bool {
        self.0.iter().any(|(reason, _)| matches!(reason, Reason::Silent | Reason::Delayed))
    }

    pub(crate) fn gaps(&self, exporter: Option<IpAddr>) -> impl Iterator<Item = Gap> {
        self.0.iter().map(move |&(reason, part)| Gap { exporter, reason, part })
    }
}

struct Mark {
    reason: Reason,
    sent: Span,
    part: f32,
}

/// Faults that nothing can repair, by when the datagrams concerned were sent.
#[derive(Default)]
pub(crate) struct Marks(VecDeque<Mark>);

impl Marks {
    pub(crate) fn add(&mut self, reason: Reason, sent: Span, part: f32) {
        let full = self.0.len() >= MAX_MARKS;
        // A full list widens its marks instead of forgetting any.
        let joins = |mark: &Mark| {
            let both = mark.sent.cover(sent);
            full || both.to - both.from < SECOND / 2
                || (mark.part >= 1.0 && part >= 1.0 && mark.sent.overlaps(sent))
                || (mark.part + part == 0.0 && sent.from - mark.sent.to <= SECOND)
        };
        match self.0.iter_mut().rfind(|mark| mark.reason == reason) {
            Some(mark) if joins(mark) => (mark.sent, mark.part) = (mark.sent.cover(sent), mark.part + part),
            _ => self.0.push_back(Mark { reason, sent, part }),
        }
    }

    pub(crate) fn forget_before(&mut self, moment: Ms) {
        self.0.retain(|mark| mark.sent.to >= moment);
    }

    pub(crate) fn lack(&self, sent: Span, lack: &mut Lack) {
        for mark in self.0.iter().filter(|mark| mark.sent.overlaps(sent)) {
            lack.add(mark.reason, mark.part);
        }
    }
}
