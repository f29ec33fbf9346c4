//! A sample as the lane keeps it.

use floodwall_model::{Print, Sieve};
use floodwall_wire::alarm::Tag;
use floodwall_wire::dual::Source;
use serde::{Deserialize, Serialize};

/// What the records of a datagram have in common.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct DatagramOrigin {
    pub(super) source: Source,
    /// The number of its router.
    pub(super) exporter: u32,
    /// Another copy of its source counts.
    pub(super) is_spare: bool,
    pub(super) rate: u32,
    pub(super) sieve: Sieve,
    /// The slice in which they arrived.
    pub(super) arrived: i64,
    /// How many slices before that they were sent, roughly.
    pub(super) delay: u16,
    /// By how many slices their packets may have passed before the places that they are given, and after.
    pub(super) slack: [u16; 2],
    /// The part of that which the test of chance leaves out.
    pub(super) caution: [u8; 2],
    /// The packets in each, if they are thin flows. Otherwise zero.
    pub(super) thin: u8,
    /// The program before this one read them.
    pub(super) is_inherited: bool,
}

/// A sample, less its [`DatagramOrigin`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Record<A> {
    pub(super) host: A,
    /// The number of its origin among those of its tick.
    pub(super) origin: u16,
    /// Packets and bytes, before scaling. They are signed because those convert to floats in one instruction.
    pub(super) amounts: [i64; 2],
    /// How many slices before its arrival its last slice is.
    pub(super) lag: i16,
    /// How many slices it has before its last.
    pub(super) length: u16,
    pub(super) tag: Tag,
    pub(super) print: Print,
}
