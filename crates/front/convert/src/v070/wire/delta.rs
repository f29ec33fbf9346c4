//! A delta, as a collector spooled it. The types inside it had not changed since 0.4.0.

use std::net::IpAddr;
use std::ops::Range;

use bytes::Bytes;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::v070::model::{Epoch, Time, Volume};

pub(crate) type Source = u64;

/// A frame is the kind of its message, and then the delta.
pub(crate) type Frame = (u32, Delta);

#[derive(Serialize, Deserialize)]
pub(crate) struct Delta {
    pub(crate) incarnation: u64,
    pub(crate) sequence: u64,
    pub(crate) kept: Kept,
    pub(crate) read_at: Time,
    pub(crate) first_window: Epoch,
    pub(crate) seen_through: Time,
    pub(crate) sketched_through: Epoch,
    pub(crate) closed_through: Epoch,
    pub(crate) sketches: Vec<Sketch>,
    pub(crate) exports: Exports,
    pub(crate) outlook: Vec<(Epoch, Vec<Gap>)>,
    pub(crate) closes: Vec<Close>,
    pub(crate) attributions: Vec<Attribution>,
    pub(crate) groups: Vec<(Source, Option<Source>)>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Kept {
    count: u64,
    since: Option<Time>,
    has_earlier: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Count {
    records: u64,
    packets: u64,
    bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Sketch {
    epochs: Range<Epoch>,
    plan: u64,
    total: Count,
    floor: Count,
    layout: Layout,
    counters: u32,
    hosts: u32,
    families: [Bytes; 2],
    checksum: u64,
}

#[derive(Serialize, Deserialize)]
struct Layout {
    units: [u32; 8],
    has_exact_floors: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Exports {
    pub(crate) folded: Vec<Folded>,
    pub(crate) parcels: Vec<Parcel>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stretch {
    from: Time,
    to: Time,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Folded {
    pub(crate) source: Source,
    pub(crate) sent: Stretch,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Parcel {
    pub(crate) source: Source,
    pub(crate) exporter: IpAddr,
    pub(crate) since: Time,
    pub(crate) sent: Stretch,
    pub(crate) prints: Vec<u32>,
    pub(crate) sketches: Vec<Sketch>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Close {
    pub(crate) epoch: Epoch,
    pub(crate) plan: u64,
    pub(crate) total: Count,
    pub(crate) gaps: Vec<Gap>,
    pub(crate) is_never_whole: bool,
    pub(crate) precision_ms: u16,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Attribution {
    pub(crate) target: IpNet,
    pub(crate) epoch: Epoch,
    pub(crate) exporters: Vec<(IpAddr, Volume)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Gap<R = Reason> {
    pub(crate) exporter: Option<IpAddr>,
    pub(crate) reason: R,
    pub(crate) part: f32,
}

#[derive(Serialize, Deserialize)]
#[rustfmt::skip]
pub(crate) enum Reason {
    WarmingUp, Silent, Absent, Delayed, TooSlow, SequenceGap, NoSequence, Restart, ClockStep, Stall, UnknownTemplate,
    UnknownRate, RateChange, AmbiguousRate, Unusable, Impossible, AgentDrops, SocketDrop, TooManyExporters, TimeStep,
    TimeDoubt, HandedOver, BeforeUpgrade, IdleSequenceGap, Overload,
}
