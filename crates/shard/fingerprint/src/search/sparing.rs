//! Spares the service wherever harmless matches will do, however little of it the rest of the flood would cost.

use floodwall_model::Selector;

use super::margin::FEWEST_USUAL;
use super::{Need, PRICES, Search};

/// Stray packets are this share of the usual traffic, and matches that hit no more are harmless.
pub(crate) const NOISE: f32 = 0.015;
/// Harmless matches may leave this share of the flood.
pub(crate) const MOST_LEAK: f32 = 0.15;

impl Search {
    /// Harmless matches to add to `kept` in place of those that were `traded`, if there are some that suffice.
    pub(crate) fn sparing(
        &mut self,
        kept: &[Selector],
        traded: &[Selector],
        most: usize,
        need: Need,
    ) -> Option<Vec<Selector>> {
        let harmless = self.harm(kept) + NOISE;
        if self.harm(traded) <= harmless {
            return None;
        }
        let matches = self.harmless(kept, most);
        Some(matches).filter(|it| !it.is_empty() && self.harm(it) <= harmless && self.suffices(it, need))
    }

    /// Adds the matches that no usual sample speaks against.
    pub(crate) fn harmless(&mut self, kept: &[Selector], most: usize) -> Vec<Selector> {
        // The price of traffic that no sample has shown is low, or a quiet service would allow no range at all.
        let matches = self.extend_at(kept, most, [PRICES[0], PRICES[2]]);
        if self.usual.all.count() >= FEWEST_USUAL { self.with_gaps(matches, most) } else { matches }
    }

    /// Whether more samples could show that some matches suffice, which save a share of the usual traffic.
    pub(crate) fn may_suffice(&self, matches: &[Selector], saved: f32) -> bool {
        let error = 2.0 * self.leak_error(matches);
        self.loads(self.left_by(matches)).0 - error * self.scale < 1.0
            && self.leak(matches) - error <= MOST_LEAK.max(saved)
    }

    /// Whether some matches leave less than the limit, and within one error no more of the flood than they may.
    pub(crate) fn suffices(&self, matches: &[Selector], need: Need) -> bool {
        self.stops(matches, need)
            && !self.may_fail(matches)
            && self.leak(matches) - self.leak_error(matches) <= MOST_LEAK
    }
}
