//! A flow record as the sketch sees it.

use std::net::IpAddr;

use floodwall_model::{Class, Count, Print, Shape, Slack, Time};

/// What a sample may do beside being counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Treatment {
    /// It may start a rule, and hold one.
    Evidence,
    /// Its time is in doubt. It holds a rule, but starts none.
    Doubted,
    /// Its source is on the trusted list, so it counts towards no limit.
    Trusted,
}

/// A flow record or packet sample, in true time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sample {
    pub dst: IpAddr,
    pub class: Class,
    pub shape: Shape,
    pub treatment: Treatment,
    /// The router did not say which protocol it is, so only a rule for all of them stops it.
    pub protocol_unknown: bool,
    /// It is the rest of a record that another sample counts, and adds only packets and bytes.
    pub is_rest: bool,
    /// However long ago. The shares of windows that are no longer kept are left out.
    pub start: Time,
    pub end: Time,
    /// Of each of its packets, when they are spread evenly from `start` to `end`.
    pub slack: Slack,
    /// As exported, before scaling.
    pub packets: u64,
    /// As exported, before scaling.
    pub bytes: u64,
    pub rate: u32,
    pub print: Print,
}

impl Sample {
    /// All of it, scaled.
    #[inline]
    pub(crate) fn count(&self) -> Count {
        let scale = |amount: u64| amount.saturating_mul(self.rate.into());
        Count { records: u64::from(!self.is_rest), packets: scale(self.packets), bytes: scale(self.bytes) }
    }

    /// The packets and bytes that flowed before a moment of a flow that has some length.
    #[inline]
    pub(crate) fn before(&self, moment: Time) -> Count {
        let [part, whole] = [moment, self.end].map(|until| until.ms_since(self.start) as u64);
        let Count { packets, bytes, .. } = self.count();
        Count { records: 0, packets: share(packets, part, whole), bytes: share(bytes, part, whole) }
    }
}

/// So much of an amount as `part` is of `whole`, rounded down.
#[inline]
pub(crate) fn share(amount: u64, part: u64, whole: u64) -> u64 {
    match amount.checked_mul(part) {
        Some(product) => product / whole,
        None => (u128::from(amount) * u128::from(part) / u128::from(whole)) as u64,
    }
}
