//! What a collector knows of its routers. Nothing here does I/O or reads a clock.
//!
//! Datagrams go in, with their source and time of arrival. Out come the records that count, each once, in
//! true time and with its sampling rate; a verdict on each window once it has had its time; and each
//! exporter's health. [`Exporters`] is the way in.

mod agents;
mod backlog;
mod boot;
mod buffer;
mod clock;
mod duplicates;
mod exporter;
mod exporters;
mod gaps;
mod header_rate;
mod health;
mod held;
mod holdover;
mod lags;
mod lengths;
mod numbering;
mod pace;
mod placer;
mod ports;
mod rate_changes;
mod ration;
mod sample_loss;
mod senders;
mod sequence;
mod sift;
mod span;
mod stall;
mod stream;
mod succession;
mod suspicion;
mod timeline;
mod timer;
mod turns;
mod twins;
mod usual;
mod windows;

pub use exporters::{Exporters, Flows, Refusal, Roster, Sending};
pub use floodwall_model::routers::{Router, Settings};
pub use windows::Verdict;
