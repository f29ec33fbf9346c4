//! Keeps overlapping rate limits from taking the edge's time.
//!
//! Each is cut at the ends of every stricter match, so 32 of them can come to thousands of routes, and every round works them
//! out again for each claim. So a destination may take only so many, and each answer is kept for the next round.

use std::cell::RefCell;
use std::collections::HashMap;

use super::flows::{self, Flow, Part};

/// The most routes into which one destination's matches are cut.
pub(super) const MOST_FLOWS: usize = 256;

type Answers = HashMap<[Vec<Part>; 2], Option<Vec<Flow>>>;

#[derive(Default)]
pub(super) struct Overlaps {
    /// Those of this round, and those of the last that have not been asked for again.
    rounds: RefCell<[Answers; 2]>,
}

impl Overlaps {
    pub(super) fn begin_round(&mut self) {
        let [this, last] = self.rounds.get_mut();
        *last = std::mem::take(this);
    }

    /// As [`flows::flows`], or `None` if they are too many.
    pub(super) fn flows(&self, own: Vec<Part>, wider: Vec<Part>) -> Option<Vec<Flow>> {
        if !own.iter().any(|part| part.is_lenient()) {
            return Some(flows::flows(&own, &wider));
        }
        let (key, [this, last]) = ([own, wider], &mut *self.rounds.borrow_mut());
        let find = |key: &[Vec<_>; 2]| {
            last.remove(key).unwrap_or_else(|| flows::at_most(MOST_FLOWS, &key[0], &key[1]))
        };
        this.entry(key).or_insert_with_key(find).clone()
    }
}
