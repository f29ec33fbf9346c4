//! What lets a replica count a router once when it exports the same records twice.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use floodwall_model::routers::ExportKind;
use floodwall_model::{NodeName, Time};
use floodwall_sketch::Sketch;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::packed::{hashes, stamped};

/// A stream, as its collector names it. The lower half is a hash of its exporter's address, format and domain, which it
/// shares with its *kin*. The upper half tells kin apart at one collector.
///
/// A router whose exports are declared has one source for each of them, and those are its kin. Each has one of these two bits.
pub type Source = u64;
pub const COPIES: Source = 1 << 63;
pub const PARTS: Source = 1 << 62;

/// A parcel has up to so many fingerprints for each tenth of a second that it stands for. So one that has any other number than a
/// multiple of this lists all of its records.
pub const PRINTS: usize = 32;
pub const MOST_PRINTS: usize = 10 * PRINTS;

/// The print of a record with no times has this bit. Other packets of the same flow have the same print.
pub const UNTIMED: u32 = 1;

/// This bit of a byte in [`Clues::trail`] gives the record's family. A router may send each family in datagrams of its own.
pub const IS_IPV6: u8 = 1;

/// When some datagrams were sent. Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub from: Time,
    pub to: Time,
}

impl Stretch {
    pub fn cover(self, other: Self) -> Self {
        Self { from: self.from.min(other.from), to: self.to.max(other.to) }
    }

    pub fn earlier_by(self, ms: i64) -> Self {
        Self { from: self.from.plus_ms(-ms), to: self.to.plus_ms(-ms) }
    }

    /// Whether the two overlap, or come within `ms` of each other.
    pub fn is_within(self, ms: i64, other: Self) -> bool {
        self.from.ms_since(other.to) <= ms && other.from.ms_since(self.to) <= ms
    }
}

/// Whose traffic a delta carries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Exports {
    /// The sources that no other collector is known to have. They are summed in the delta's own sketches.
    pub folded: Vec<Folded>,
    /// The sources that are new or shared. The delta's closes count these sketches too.
    pub parcels: Vec<Parcel>,
}

/// Some of a source's datagrams, whose records are in a delta's own sketches or will be in a later one's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Folded {
    pub source: Source,
    pub sent: Stretch,
}

/// One source's traffic since the last delta, kept apart so that a replica can leave it out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parcel {
    pub source: Source,
    pub exporter: IpAddr,
    /// Since when this collector has had the source. The collector that has had it longest is preferred.
    pub since: Time,
    pub sent: Stretch,
    /// The least hashes of its records, for all shards together, in ascending order.
    pub prints: Vec<u32>,
    pub sketches: Vec<Sketch>,
}

/// A few hashes of what a source has brought in a tick, by which a replica finds the other sources that have the same
/// records. They travel in alarms, so that a copy is known as soon as its traffic is judged. Each is among the least of its
/// kind, so that two collectors choose the same ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Clues {
    pub source: Source,
    pub exporter: IpAddr,
    pub sent: Stretch,
    /// Its collector has had the source for only a few seconds.
    pub is_new: bool,
    /// What replicas have lately said of it, for one that has restarted since. See [`Shared::group`].
    pub group: Option<Source>,
    /// The collector's times of sending less the headers' own, in milliseconds that wrap. A path's delay can pass for an
    /// error of the router's clock, and then two collectors differ in this.
    pub clock_offset: u32,
    pub machine: Machine,
    /// The sequence numbers of its first and its last datagram.
    pub numbers: [u32; 2],
    /// Of single records.
    #[serde(with = "hashes")]
    pub records: SmallVec<[u64; 2]>,
    /// Of a record with no times, together with those before it and its datagram's number. It comes with that header's clock.
    pub numbered: Option<(u64, u32)>,
    /// Of a whole datagram with its header, from a source that has too few senders for a series.
    pub datagram: Option<u64>,
    pub run: Option<Run>,
    /// Of many records in a row from several senders, less their times. Chance does not repeat these.
    #[serde(with = "stamped")]
    pub series: SmallVec<[(u64, Stamp); 2]>,
    /// Of single records among several senders, less their times, in ascending order. One that came twice is here twice.
    #[serde(with = "stamped")]
    pub singles: SmallVec<[(u64, Stamp); 6]>,
    /// A byte of each record's hash, in their order, or nothing unless a replica has asked. See [`Shared::wants_trail`].
    pub trail: Vec<u8>,
}

/// What a header shows of whether its kin come from the same machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Machine {
    #[default]
    Unknown,
    /// It booted then, in Unix milliseconds that wrap.
    Booted(u32),
    /// It is an sFlow agent, and kin have the same agent address.
    Agent,
}

/// Many records in a row from any senders, less their times. A copy has them too, unless either has lost one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub hash: u64,
    /// The sequence number that its stream has reached, and how many it has skipped so far. Both wrap.
    pub number: u32,
    pub skipped: u32,
}

/// A source of which a replica may have another copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shared {
    pub source: Source,
    /// The least of the sources that have been seen to have the same records, if any have.
    pub group: Option<Source>,
    /// It has stopped here and goes on at another collector, so no window need wait for it.
    pub has_moved: bool,
    /// Another copy of it counts.
    pub is_spare: bool,
    /// A copy may give its times in another way, so its prints must leave them out.
    pub omits_times: bool,
    /// It shares no series with a copy, so only the order of its records may show that it still is one.
    pub wants_trail: bool,
}

/// What else a copy would have in common with a record, or with the last of a series.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stamp {
    /// The flow's end, in milliseconds of uptime. If the header has the time of day, also the earliest that this can be in
    /// Unix milliseconds that wrap, and how much later it can be.
    Uptime(u32, Option<(u32, u16)>),
    /// The flow's end, in Unix milliseconds that wrap.
    Unix(u32),
    /// A hash of the sFlow agent's address, and the uptime in its header.
    Agent(u32, u32),
    /// The second in its header.
    Header(u32),
}

/// A source at one collector.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Export {
    pub source: Source,
    pub collector: NodeName,
    pub exporter: IpAddr,
}

/// What two exports have been found to be, by records that could tell copies from parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kinship {
    pub kind: ExportKind,
    pub since: Time,
}

impl Kinship {
    pub fn overturns(&self, known: Option<&Self>) -> bool {
        known.is_none_or(|known| known.kind != self.kind && known.since < self.since)
    }
}

/// The lesser export of each pair comes first.
pub type Kinships = BTreeMap<[Export; 2], Kinship>;

/// What a replica has found by comparing exports. It is sent when it changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Comparison {
    /// The addresses of the routers with several collectors, each with one that it hears and has had the time to compare.
    pub compared: BTreeSet<(IpAddr, NodeName)>,
    /// The same, each with a collector that may not get all that another does.
    pub lesser: BTreeSet<(IpAddr, NodeName)>,
    /// The plan's collectors that it does not hear.
    pub unheard: Vec<NodeName>,
    /// What it knows beyond what is committed.
    pub findings: Kinships,
}
