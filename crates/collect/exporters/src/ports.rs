//! Whether a router gives ports at all.
//!
//! A flow cache reports a later fragment as UDP with both ports zero. One whose flow mask has no ports reports all UDP so,
//! and a rule for fragments would then let a flood through. It is known by never having given a port, or by giving TCP
//! none either.

use floodwall_flow::{Datagram, Format};

use crate::span::{LONG_AGO, Ms, SECOND};

const TCP: u8 = 6;
/// Ports that a router has given are proof for this long that it still does.
const PROOF: Ms = 10 * SECOND;

pub(crate) struct Ports {
    given_at: Ms,
    /// It has never given any, or has given TCP none since then.
    are_masked: bool,
}

impl Ports {
    pub(crate) const NONE: Self = Self { given_at: LONG_AGO, are_masked: true };

    #[inline]
    pub(crate) fn correct(&mut self, datagram: &mut Datagram, now: Ms) {
        let records = &mut datagram.records;
        if records.iter().any(|record| record.src_port != 0) {
            *self = Self { given_at: now, are_masked: false };
        } else if now - self.given_at > PROOF && datagram.header.stream.format != Format::Sflow {
            self.are_masked |= records.iter().any(|record| record.protocol == TCP && !record.later_fragment);
            records.iter_mut().for_each(|record| record.later_fragment &= !self.are_masked);
        }
    }
}
