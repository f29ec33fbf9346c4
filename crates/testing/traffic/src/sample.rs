//! One record of a simulated router, and whose traffic it is.

use floodwall_model::Time;

use crate::packet::Packet;

/// Whose traffic a record is. Floods are numbered by their position in the world.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SampleOrigin {
    Background,
    Flood(u32),
    /// The ordinary traffic of this flood's target.
    Victim(u32),
}

/// A flow record, or an sFlow sample, in true time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sample {
    pub(crate) origin: SampleOrigin,
    pub(crate) packet: Packet,
    /// The sampled packets that it holds.
    pub(crate) packets: u32,
    /// Each stands for this many.
    pub(crate) sampling: u32,
    pub(crate) start: Time,
    pub(crate) end: Time,
}
