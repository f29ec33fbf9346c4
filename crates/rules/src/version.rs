//! Versions of the rule set.
//!
//! A version's high bits count the changes that can forbid a block: a withdrawal, a pause, a new plan. Its
//! low bits count the others. So an enforcer can tell from two versions alone whether a provisional filter
//! judged against the older one may still be installed.

const PERMISSIVE_BITS: u32 = 16;

/// The version that follows `version` after a change that can forbid a block.
pub(crate) fn after_restriction(version: u64) -> u64 {
    ((version >> PERMISSIVE_BITS) + 1) << PERMISSIVE_BITS
}

/// Whether something that can forbid a block happened after `judged` and no later than `known`.
pub fn restricted_since(judged: u64, known: u64) -> bool {
    restrictions_between(judged, known) > 0
}

/// How many such changes lie between two versions. Each rule's end is one.
pub fn restrictions_between(earlier: u64, later: u64) -> u64 {
    (later >> PERMISSIVE_BITS).saturating_sub(earlier >> PERMISSIVE_BITS)
}
