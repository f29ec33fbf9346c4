//! What is fixed about each simulated router.

use std::net::Ipv4Addr;

use floodwall_model::Count;

use crate::random::Dice;
use crate::sample::Sample;
use crate::scenario::Format;

/// What is fixed about one router.
#[derive(Clone, Debug)]
pub(crate) struct Profile {
    pub(crate) address: Ipv4Addr,
    pub(crate) format: Format,
    pub(crate) sampling: u32,
    pub(crate) clock_error_ms: i64,
    /// How long its flow records wait after their end.
    pub(crate) lag_ms: i64,
    pub(crate) dice: Dice,
}

impl Profile {
    /// What a record adds to a window.
    #[inline]
    pub(crate) fn count(&self, sample: &Sample) -> Count {
        let size = if self.format == Format::Sflow { sample.packet.frame_len() } else { sample.packet.size };
        let packets = u64::from(sample.packets) * u64::from(self.sampling);
        Count { records: 1, packets, bytes: packets * u64::from(size) }
    }
}
