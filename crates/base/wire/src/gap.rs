//! What a collector lacks of a window, and why.

use std::net::IpAddr;

use floodwall_model::Epoch;
use serde::{Deserialize, Serialize};

/// Something that a collector lacks for a window.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    /// `None` for a loss that cannot be laid to one exporter, such as a socket drop.
    pub exporter: Option<IpAddr>,
    pub reason: Reason,
    /// The most that is lacking, as a part of that exporter's (or the collector's) second: 0 to 1.
    pub part: f32,
}

/// An exporter that has yet to report on seconds which are over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Awaited {
    /// `None` stands for any that are not named.
    pub exporter: Option<IpAddr>,
    /// The first second of which it may still hold traffic.
    pub from: Epoch,
    /// For how many seconds it may hold a flow, even if no window waits that long.
    pub lag: Epoch,
}

/// Collectors' spools hold these by number, so once they are released new ones go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reason {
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
    HandedOver,
    BeforeUpgrade,
    /// A sequence gap in a stream that has had no record since. A replica may not know of that stream, so it cannot tell
    /// whether another collector has a copy.
    IdleSequenceGap,
    Overload,
    BothWays,
}

impl Reason {
    /// Whether nothing can mend it: no later datagram, and no other collector's copy.
    pub const fn is_lasting(self) -> bool {
        use Reason::{
            Impossible, Overload, SocketDrop, TimeDoubt, TimeStep, TooManyExporters, Unusable, WarmingUp,
        };
        matches!(
            self,
            WarmingUp
                | Unusable
                | Impossible
                | SocketDrop
                | Overload
                | TooManyExporters
                | TimeStep
                | TimeDoubt
        )
    }

    /// Whether the window may hold records that belong in other seconds.
    pub const fn may_misplace(self) -> bool {
        use Reason::{ClockStep, Delayed, Restart, Silent, Stall, TimeDoubt, TimeStep, WarmingUp};
        matches!(self, WarmingUp | Silent | Delayed | Restart | ClockStep | Stall | TimeStep | TimeDoubt)
    }

    pub const fn text(self) -> &'static str {
        match self {
            Self::WarmingUp => "warming up: its clock is still being measured",
            Self::Silent => "silent",
            Self::Delayed => "delayed: its export has not moved past this window",
            Self::TooSlow => "it may hold flows for longer than a window waits",
            Self::SequenceGap | Self::IdleSequenceGap => "sequence gap",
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
            Self::Overload => "short of processor time",
            Self::BothWays => {
                "it samples packets both as they enter and as they leave, so some may count twice"
            }
            Self::TooManyExporters => "too many exporters",
            Self::HandedOver => "handed over between two collectors, or its records overlap another export's",
            Self::BeforeUpgrade => "reported by its collector before an upgrade",
            Self::TimeStep => "true time stepped",
            Self::TimeDoubt => {
                "true time is uncertain: too few controllers agree, or their paths are congested"
            }
        }
    }
}
