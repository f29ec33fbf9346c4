//! The collector: routers' datagrams in, sketch deltas out to every replica of every shard.
//!
//! ```text
//! socket -> exporters (decode, correct time) -> dealer -> counters -> streams (deltas) -> outbox -> aggregators
//!                                           \-> sightings ---------/                  \-> store (disk)
//! ```
//!
//! [`run`] is the driver. Everything that it decides with is in `collector`, which does no I/O. It all
//! runs on one thread until the load is heavy. Then `ahead` receives on a second, and `workers` count on more.

mod ahead;
mod apart;
mod collector;
mod counter;
mod dealer;
mod driver;
pub mod memory;
mod metrics;
mod outbox;
mod saver;
mod sightings;
mod socket;
mod store;
mod streams;
mod tallies;
mod trusted;
mod udp;
mod workers;

pub use driver::run;
pub use socket::{Queue, Received, Socket};
pub use udp::UdpSocket;
