//! Mergeable one-second sketches whose error bound is certain.
//!
//! Every packet is counted in exactly one place: on the list, under its host, or in the counter of its
//! subnet. So totals, rows and subnets are exact, a host's listed traffic is a lower bound, and that plus a
//! floor is an upper bound. A [`Sketcher`] makes [`Sketch`]es at a collector; an aggregator keeps their sum as a
//! [`Snapshot`], and answers from its [`Summary`]. `docs/sketches.md` has the proof.

mod address;
mod by_class;
mod encoder;
mod flows;
mod held;
mod links;
mod log;
mod peaks;
mod radix;
mod routes;
mod run;
mod sample;
mod sketch;
mod sketcher;
mod sketchers;
mod snapshot;
mod summary;
mod units;
mod varint;

pub use links::{LinkCounts, bits_and_margin};
pub use peaks::{HELD_SECONDS, Peak, Peaks};
pub use sample::{Sample, Treatment};
pub use sketch::{Entry, Sketch, Writer};
pub use sketcher::Sketcher;
pub use sketchers::{Part, Sketchers};
pub use snapshot::Snapshot;
pub use summary::{
    Answer, Bounds, Breakdown, By, Cell, Findings, Key, Line, MalformedSummary, Question, Scope, Summary,
};

/// The promised error is one part in this many of a window's total. Three stages share it.
pub const BOUND: u64 = 1000;
/// The collectors' share, 0.06%.
const COLLECTOR_BOUND: u64 = 1667;
/// The share that an aggregator spends as it adds sketches up, 0.02%.
const WINDOW_BOUND: u64 = 5000;
/// The share spent when a minute is saved, 0.02%.
const MINUTE_BOUND: u64 = 5000;
