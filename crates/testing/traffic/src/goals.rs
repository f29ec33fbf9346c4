//! The goals for a pair of a service and a flood: how near a filter must come to one that was written with the labels.

use crate::{Flood, Score};

/// Collateral above the answer's, where that is under a half.
const EXCESS_MOST: f64 = 0.2;
const DROPPED_LEAST: f64 = 0.85;
const LEAK_MOST_MS: i64 = 1200;
const ENTRIES_MOST: u64 = 64;
const CHANGES_MOST: usize = 12;

impl Flood {
    /// What the scenario's own `answer` would have scored, had it been there from the start.
    pub fn best(&self) -> Option<Score> {
        self.answer.as_ref().map(|answer| self.score(&[(0, answer)], self.duration_ms))
    }

    /// The goals that a score misses. A flood with no `answer` has none.
    pub fn misses(&self, score: &Score) -> Vec<String> {
        let Some(best) = self.best().map(|best| best.collateral) else { return Vec::new() };
        let (&Score { collateral, entries, changes, .. }, dropped) = (score, score.dropped.unwrap_or(1.0));
        let leak_ms = score.leaks.iter().map(|leak| leak.to_ms - leak.from_ms).max().unwrap_or(0);
        [
            (best < 0.5 && collateral - best > EXCESS_MOST).then(|| {
                format!(
                    "dropped {:.0}% of the service, where {:.0}% will do",
                    100.0 * collateral,
                    100.0 * best
                )
            }),
            (dropped < DROPPED_LEAST).then(|| format!("dropped only {:.0}% of the flood", 100.0 * dropped)),
            (leak_ms > LEAK_MOST_MS).then(|| format!("left more than the limit for {leak_ms} ms")),
            (entries > ENTRIES_MOST).then(|| format!("took {entries} entries")),
            (changes > CHANGES_MOST).then(|| format!("changed {changes} times")),
        ]
        .into_iter()
        .flatten()
        .collect()
    }
}
