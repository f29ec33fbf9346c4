//! How many orphans an edge presents, which are the provisional filters that no commit has followed.
//!
//! After a storm every edge has the same hundreds of them. If thousands of edges listed them all each second, the controllers
//! would have no time left for the commits that settle them. So an edge lists only a sample, until a controller finds something
//! new in that and asks for all.

/// The most orphans in one report, which is then about a megabyte. The others follow as those are settled.
pub const ORPHANS_AT_ONCE: usize = 4096;
/// So few edges list all of theirs unasked.
const FEW_EDGES: usize = 32;
/// The samples of all edges come to so many orphans a second.
const SAMPLED: usize = 16_384;
const LEAST_SAMPLE: usize = 4;

/// How many each of so many edges lists unasked.
pub fn orphans_unasked(edges: usize) -> usize {
    if edges <= FEW_EDGES { ORPHANS_AT_ONCE } else { (SAMPLED / edges).max(LEAST_SAMPLE) }
}
