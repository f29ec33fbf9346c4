//! Versions of the rule set.
//!
//! A version's high bits count the changes that can forbid a block: a rule's end, a pause, a new plan. Its low bits
//! count the others. So an enforcer that has only a whole set still knows which provisional filters are too old for it.

const PERMISSIVE_BITS: u32 = 16;

/// The version that follows `version` after a change that can forbid a block.
pub fn after_restriction(version: u64) -> u64 {
    last_restriction(version) + (1 << PERMISSIVE_BITS)
}

/// The version of the last such change up to `version`.
pub fn last_restriction(version: u64) -> u64 {
    version >> PERMISSIVE_BITS << PERMISSIVE_BITS
}

/// How many such changes there have been up to `version`.
pub fn restrictions(version: u64) -> u64 {
    version >> PERMISSIVE_BITS
}
