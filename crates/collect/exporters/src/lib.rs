//! What a collector knows of its routers. Nothing here does I/O or reads a clock.
//!
//! Datagrams go in, with their source and time of arrival. Out come the records that count, each once, in
//! true time and with its sampling rate; a verdict on each window once it has had its time; and each
//! exporter's health. [`Exporters`] is the way in.

mod agents;
mod boot;
mod clock;
mod duplicates;
mod exporter;
mod exporters;
mod gaps;
mod header_rate;
mod health;
mod held;
mod lags;
mod latest;
mod lengths;
mod numbering;
mod outlet;
mod pace;
mod placer;
mod ports;
mod queue;
mod rate_changes;
mod reading;
mod repeats;
mod rounding;
mod runs;
mod sample_loss;
mod senders;
mod sequence;
mod sides;
mod sift;
mod span;
mod strays;
mod stream;
mod succession;
mod tallies;
mod terms;
mod timeline;
mod twins;
mod usual;
mod windows;

/// A map that is looked into for each datagram. Where it is also walked, `insert_sorted` keeps it in the order of its keys.
type Map<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;

pub use exporters::{Exporters, Refusal, Roster};
pub use floodwall_model::routers::{Router, Settings};
pub use outlet::{Batch, Place, Sending, StreamSlot};
pub use windows::Verdict;
