//! Which of a node's keys are valid.
//!
//! `init` gives a node generation zero, and `replace` the Unix time, so a later key revokes the earlier ones. Two folders
//! can each add a node under one name, and neither key is then the later. So `add` draws a generation from a range that
//! lies below those times, and of that range only the plan's own generation is valid.

use std::ops::Range;

/// Above the counts that earlier versions used.
pub(crate) const DRAWN: Range<u32> = 1_000_000..1_000_000_000;

/// The generation that holds when a new plan says `planned`. It brings no revoked key back.
pub(crate) fn after(known: u32, planned: u32) -> u32 {
    if are_rivals(known, planned) { planned } else { known.max(planned) }
}

fn are_rivals(one: u32, other: u32) -> bool {
    DRAWN.contains(&one) && DRAWN.contains(&other)
}
