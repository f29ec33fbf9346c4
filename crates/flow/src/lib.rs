//! Decodes NetFlow v5, NetFlow v9, IPFIX and sFlow v5. Nothing here does I/O or reads a clock.

mod datagram;
mod record;

pub use datagram::{Datagram, Format, Header, SampleSource, Skip, Skips, StreamId, Timeouts};
pub use record::{Direction, FlowTimes, Record};
