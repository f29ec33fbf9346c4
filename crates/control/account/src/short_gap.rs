//! The gaps in which a router, a collector or an edge stands only for its peak share of a flood, once it is back.
//!
//! Among thousands of them, one or another is missing in every minute. If each stood for the whole flood for good, no rule would end.

use std::ops::Range;

use floodwall_model::Epoch;

/// Ten seconds, and the broken one at either end.
pub const LONGEST: Epoch = 12;

/// The seconds in a row around `epoch` in which something was not heard, if they are over and were few enough.
pub fn around(epoch: Epoch, was_heard: impl Fn(Epoch) -> bool) -> Option<Range<Epoch>> {
    let end = (epoch + 1..=epoch + LONGEST).find(|it| was_heard(*it))?;
    let before = (end - LONGEST - 1..epoch).rfind(|it| was_heard(*it))?;
    Some(before + 1..end)
}
