//! The sampling rate in a NetFlow v5 header, which is the router's present one and not that of each flow.
//!
//! A flow that began before a change may have been sampled at the old rate. It counts at the rate that it is sent with,
//! but is evidence only at the lower of the two. A router whose rates keep returning has several samplers, and is believed.

use std::num::NonZeroU32;

use floodwall_flow::{Datagram, Format};

use crate::lags::LONGEST_LAG;
use crate::span::{Ms, SECOND};

/// A rate that returns this soon has not been changed. Its datagram was overtaken, or the router has several samplers.
const RETURN: Ms = 3 * SECOND;
/// How many former rates are remembered.
const FORMER: usize = 16;

/// When a new rate was first heard, and the one before it.
#[derive(Clone, Copy)]
pub(crate) struct Change {
    pub(crate) at: Ms,
    pub(crate) old: NonZeroU32,
}

#[derive(Default)]
pub(crate) struct HeaderRate {
    rate: Option<NonZeroU32>,
    /// The rates before it, the latest first, and when each was last heard.
    former: Vec<(NonZeroU32, Ms)>,
    /// When one of those last came back.
    returned_at: Option<Ms>,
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
            let heard_at = self.former.extract_if(.., |(former, _)| *former == rate).next().map(|(_, at)| at);
            self.former.insert(0, (old, now));
            self.former.truncate(FORMER);
            let is_within = |at: Option<Ms>, time: Ms| at.is_some_and(|at| now - at <= time);
            if !is_within(heard_at, RETURN) && !is_within(self.returned_at, LONGEST_LAG) {
                self.change = Some(Change { at: now, old });
            }
            self.returned_at = heard_at.map(|_| now).or(self.returned_at);
        }
        self.change
    }
}
