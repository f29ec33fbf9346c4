//! The collector: routers' datagrams in, sketch deltas out to every replica of every shard.
//!
//! ```text
//! socket -> exporters (decode, correct time) -> sketcher -> streams (deltas) -> outbox -> aggregators
//!                                           \-> sightings -/                      \-> store (disk)
//! ```
//!
//! [`run`] is the driver. Everything that it decides with is in `collector`, which does no I/O.

mod absent;
mod apart;
mod collector;
mod driver;
pub mod memory;
mod metrics;
mod outbox;
mod saver;
mod sightings;
mod socket;
mod store;
mod streams;
mod trusted;
mod udp;

pub use driver::run;
pub use socket::{Queue, Received, Socket};
pub use udp::UdpSocket;
