//! The sampling rate in a NetFlow v5 header, which is the router's present one and not that of each flow.
//!
//! A flow that began before a change may have been sampled at the old rate. It counts at the rate that it is sent with,
//! but is evidence only at the lower of the two.

use std::num::NonZeroU32;

use floodwall_flow::{Datagram, Format};

use crate::lags::LONGEST_LAG;
use crate::span::{Ms, SECOND};

/// A rate that returns this soon has not been changed. Its datagram was overtaken, or the router has two samplers.
const RETURN: Ms = 3 * SECOND;

/// When a new rate was first heard, and the one before it.
#[derive(Clone, Copy)]
pub(crate) struct Change {
    pub(crate) at: Ms,
    pub(crate) old: NonZeroU32,
}

#[derive(Default)]
pub(crate) struct HeaderRate {
    rate: Option<NonZeroU32>,
    /// The rate before it, and when that was last heard.
    former: Option<(NonZeroU32, Ms)>,
    change: Option<Change>,
}

impl HeaderRate {
    /// Returns the change that a datagram's flows may have begun before.
    #[inline]
    pub(crate) fn observe(&mut self, datagram: &Datagram, now: Ms) -> Option<Change> {
        let first =
            datagram.records.first().filter(|_| datagram.header.stream.format == Format::NetflowV5)?;
        let rate = first.sampling_rate?;
        self.change.take_if(|change| now - change.at > LONGEST_LAG);
        if let Some(old) = self.rate.replace(rate).filter(|old| *old != rate) {
            let former = self.former.replace((old, now));
            if former.is_none_or(|(former, at)| former != rate || now - at > RETURN) {
                self.change = Some(Change { at: now, old });
            }
        }
        self.change
    }
}
