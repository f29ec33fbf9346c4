//! What is fixed about each simulated router.

use std::net::Ipv4Addr;

use floodwall_model::Count;

use crate::random::Dice;
use crate::sample::Sample;
use crate::scenario::{Format, Resampling};

/// The longest flow of a router with a cache, and the share of its records that last.
pub(crate) const CACHE_FLOW_MS: u32 = 60_000;
pub(crate) const CACHE_LONG_SHARE: f64 = 0.2;

/// What is fixed about one router.
#[derive(Clone, Debug)]
pub(crate) struct Profile {
    pub(crate) address: Ipv4Addr,
    pub(crate) format: Format,
    pub(crate) sampling: u32,
    pub(crate) resampling: Option<Resampling>,
    /// Its longest flow, and the share of its records that last.
    pub(crate) flow_ms: u32,
    pub(crate) long_share: f64,
    pub(crate) is_dual: bool,
    pub(crate) clock_error_ms: i64,
    /// How long its flow records wait after their end.
    pub(crate) lag_ms: i64,
    pub(crate) dice: Dice,
}

impl Profile {
    /// Its sampling rate in a second of the scenario.
    pub(crate) fn sampling_in(&self, second: i64) -> u32 {
        let lasts = |it: &Resampling| (0..it.seconds.into()).contains(&(second - i64::from(it.start)));
        self.resampling.filter(lasts).map_or(self.sampling, |it| it.sampling)
    }

    /// What a record adds to a window.
    #[inline]
    pub(crate) fn count(&self, sample: &Sample) -> Count {
        let size = if self.format == Format::Sflow { sample.packet.frame_len() } else { sample.packet.size };
        let packets = u64::from(sample.packets) * u64::from(sample.sampling);
        Count { records: 1, packets, bytes: packets * u64::from(size) }
    }
}
