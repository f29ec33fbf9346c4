//! Which of a node's keys are valid.
//!
//! `init` gives a node generation zero, and `replace` the Unix time, so a later key revokes the earlier ones. Two folders
//! can each add a node under one name, and neither key is then the later. So `add` draws a generation from a range that
//! lies below those times, and of that range only the plan's own generation is valid.

use std::ops::Range;

/// Above the counts that earlier versions used.
pub const DRAWN: Range<u32> = 1_000_000..1_000_000_000;

/// The generation of an added node's first key.
pub fn draw() -> u32 {
    rand::random_range(DRAWN)
}

/// Whether a key of generation `held` is valid while a plan says `planned`.
pub fn is_valid(held: u32, planned: u32) -> bool {
    if are_rivals(held, planned) { held == planned } else { held >= planned }
}

/// The generation that holds when a new plan says `planned`. It brings no revoked key back.
pub fn after(known: u32, planned: u32) -> u32 {
    if are_rivals(known, planned) { planned } else { known.max(planned) }
}

/// The earliest generation that revokes this one.
pub fn next(generation: u32) -> u32 {
    if DRAWN.contains(&generation) { DRAWN.end } else { generation.saturating_add(1) }
}

/// The last generation that this one has revoked, unless it is a node's first.
pub fn previous(generation: u32) -> Option<u32> {
    generation.checked_sub(1).filter(|_| !DRAWN.contains(&generation))
}

fn are_rivals(one: u32, other: u32) -> bool {
    DRAWN.contains(&one) && DRAWN.contains(&other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_two_added_keys_only_the_plans_is_valid_and_a_replacement_revokes_both() {
        let (low, high, replaced) = (DRAWN.start, DRAWN.end - 1, 1_800_000_000);
        for (own, rival) in [(low, high), (high, low)] {
            assert!(is_valid(own, own) && !is_valid(rival, own) && is_valid(replaced, own));
            assert!(!is_valid(own, replaced) && !is_valid(own, next(own)));
            assert_eq!([after(rival, own), after(replaced, own)], [own, replaced]);
        }
    }
}
