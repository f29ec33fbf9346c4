//! When an edge presents its orphans, which are the provisional filters that no commit has followed.
//!
//! After a storm every edge has the same hundreds of them. If thousands of edges listed them all each second, the controllers
//! would have no time left for the commits that settle them. So an edge lists only its share, except in its own turn.

use std::time::Duration;

use floodwall_model::Epoch;

/// The most orphans in one report, which is then about a megabyte. The others follow as those are settled.
const AT_ONCE: usize = 4096;
/// So many edges have their turn in each second.
const EDGES_A_TURN: usize = 32;
/// The shares of all edges come to so many orphans a second.
const SHARED: usize = 16_384;
const LEAST_SHARE: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct Turns {
    pub edges: usize,
}

impl Turns {
    /// How many orphans an edge lists in a second. Edges' `lot`s are spread evenly, and each keeps its own.
    pub fn allowance(self, lot: u64, second: Epoch) -> usize {
        if lot.wrapping_add(second as u64).is_multiple_of(self.round_seconds()) {
            AT_ONCE
        } else {
            self.share()
        }
    }

    /// For how long an edge that lists so many may be keeping others back. It may count the edges by another plan, so half a
    /// share is taken for a whole one, and the wait is a second longer than it has to be.
    pub fn wait(self, listed: usize) -> Option<Duration> {
        (self.round_seconds() > 1 && 2 * listed >= self.share())
            .then(|| Duration::from_secs(self.round_seconds()))
    }

    fn round_seconds(self) -> u64 {
        self.edges.div_ceil(EDGES_A_TURN).max(1) as u64
    }

    fn share(self) -> usize {
        (SHARED / self.edges.max(1)).clamp(LEAST_SHARE, AT_ONCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_edges_list_everything_each_second_and_nobody_waits() {
        let turns = Turns { edges: 32 };
        assert!((0..9).all(|second| turns.allowance(5, second) == AT_ONCE) && turns.wait(AT_ONCE).is_none());
    }

    #[test]
    fn many_edges_list_a_bounded_number_together_and_each_has_a_turn_within_the_wait() {
        for edges in [33, 400, 2000] {
            let turns = Turns { edges };
            let all: usize = (0..edges as u64).map(|lot| turns.allowance(lot, 77).min(1000)).sum();
            assert!(all <= SHARED + EDGES_A_TURN * 1000, "{edges} edges list {all}");
            let wait = turns.wait(turns.share()).unwrap().as_secs() as Epoch;
            assert!(
                (0..edges as u64).all(|lot| (77..77 + wait).any(|it| turns.allowance(lot, it) == AT_ONCE))
            );
        }
        assert_eq!(Turns { edges: 2000 }.wait(3), None);
    }
}
