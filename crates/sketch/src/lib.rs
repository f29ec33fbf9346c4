//! Mergeable one-second sketches whose error bound is certain.
//!
//! Every packet is counted in exactly one place: on the list, under its host, or in the counter of its
//! subnet. So totals, rows and subnets are exact, a host's listed traffic is a lower bound, and that plus a
//! floor is an upper bound. A [`Sketcher`] makes [`Block`]s at a collector; an aggregator adds them up and
//! answers with a [`Summary`]. `docs/sketches.md` has the proof.

mod block;
mod entry;
mod gate;
mod hold;
mod lanes;
mod piece;
mod radix;
mod routes;
mod sample;
mod sketcher;
mod summary;
mod varint;

pub use block::{Block, MalformedBlock, RATE_SLOTS, Unscaled};
pub use entry::{ByKind, Entry, Kind, Slices, Tally};
pub use sample::{Sample, Treatment};
pub use sketcher::Sketcher;
pub use summary::{
    Answer, Bounds, Breakdown, By, Cell, Findings, Frozen, Key, Line, MalformedSummary, Peak, Question,
    Scope, Snapshot, Summary,
};

/// The promised error is one part in this many of a window's total. Three stages share it.
const BOUND: u64 = 1000;
/// The collectors' share, 0.04%.
const GATE_BOUND: u64 = 2500;
/// The share that an aggregator spends when it compacts a window, 0.04%.
pub const WINDOW_BOUND: u64 = 2500;
/// The share spent when a minute is saved, 0.02%.
const MINUTE_BOUND: u64 = 5000;

/// All collectors together hold back at most one part in this many of a limit, and leave as much unlisted.
pub const LIMIT_SHARE: u64 = 32;
