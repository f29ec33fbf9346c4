//! The reasons for which a window is partial, and a record of when they applied.

use std::collections::VecDeque;
use std::net::IpAddr;

use floodwall_wire::delta::Gap;

use crate::span::{Ms, SECOND, Span};

const MAX_MARKS: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reason {
    WarmingUp,
    Silent,
    Absent,
    Delayed,
    TooSlow,
    SequenceGap,
    NoSequence,
    Restart,
    ClockStep,
    Stall,
    UnknownTemplate,
    UnknownRate,
    RateChange,
    AmbiguousRate,
    Unusable,
    Impossible,
    AgentDrops,
    SocketDrop,
    TooManyExporters,
    TimeStep,
    TimeDoubt,
}

impl Reason {
    const fn text(self) -> &'static str {
        match self {
            Self::WarmingUp => "warming up: its clock is still being measured",
            Self::Silent => "silent",
            Self::Delayed => "delayed: its export has not moved past this window",
            Self::TooSlow => "it may hold flows for longer than a window waits",
            Self::SequenceGap => Gap::SEQUENCE,
            Self::NoSequence => "its sequence numbers follow no known rule, so loss cannot be ruled out",
            Self::Absent => "silent since its collector restarted",
            Self::Restart => "restarted",
            Self::ClockStep => "its clock stepped",
            Self::Stall => "stalled: the samples that it sent afterwards are spread over the stall",
            Self::UnknownTemplate => "unknown template",
            Self::UnknownRate => "unknown sampling rate",
            Self::RateChange => "its sampling rate changed, and some flows may be scaled by the other one",
            Self::Unusable => {
                "records that are malformed, or lack a destination or a counter that can be read"
            }
            Self::Impossible => "records that no network can carry",
            Self::AmbiguousRate => "its sampling rate can be read in two ways, and the lower is applied",
            Self::AgentDrops => "the sFlow agent dropped samples",
            Self::SocketDrop => "socket drop",
            Self::TooManyExporters => "too many exporters",
            Self::TimeStep => "true time stepped",
            Self::TimeDoubt => {
                "true time is uncertain: too few controllers agree, or their paths are congested"
            }
        }
    }

    /// Whether the mere arrival of more datagrams can end it.
    const fn passes(self) -> bool {
        matches!(self, Self::Silent | Self::Delayed)
    }
}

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

    pub(crate) fn may_pass(&self) -> bool {
        self.0.iter().any(|(reason, _)| reason.passes())
    }

    pub(crate) fn gaps(&self, exporter: Option<IpAddr>) -> impl Iterator<Item = Gap> {
        self.0.iter().map(move |&(reason, part)| Gap { exporter, reason: reason.text().to_owned(), part })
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
