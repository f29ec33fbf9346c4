//! Which way a router rounds the whole seconds in its headers.
//!
//! Flow times that count back from the header cannot name the present second unless the header is rounded up, as Open
//! vSwitch's is. A router that rounds down and holds every flow for a second more sends the same bytes if its clock is
//! a second ahead. So such headers are read as rounded up, unless the clock is right as they stand.

use crate::clock::STEADY;
use crate::span::{Ms, SECOND};

/// Within this time a router's headers tick, and its windows are still partial.
const DECIDED_IN: Ms = 3 * SECOND;

#[derive(Default)]
pub(crate) struct Rounding {
    /// When the first flow came whose times count back.
    since: Option<Ms>,
    /// By how much a header is ahead of one that is rounded down.
    pub(crate) ahead: Ms,
}

impl Rounding {
    /// Takes a datagram of such flows. If headers are rounded down, the clock is ahead by `error`, or up to `blur` more.
    pub(crate) fn observe(&mut self, error: Ms, blur: Ms, now: Ms) {
        if now - *self.since.get_or_insert(now) <= DECIDED_IN && !(-STEADY - blur..=STEADY).contains(&error) {
            self.ahead = SECOND;
        }
    }
}
