//! Whether a flood is still exported whole under its rule, so that no edge can be hiding much of it.
//!
//! A flood runs unfiltered until it has been proved, and takes at least `proof / rate` seconds for that. So the
//! second that begins with it holds the hidden part for that long, beside the part that stays in sight:
//!
//! ```text
//! onset − in sight ≥ hidden × proof / (hidden + in sight)
//! ```
//!
//! With all four in multiples of the limit, the hidden part is under the limit if
//! `(onset − in sight) × (1 + in sight) < proof`.
//!
//! That needs prompt export. A long record is spread evenly, so it shows its flood in seconds after the filter went in,
//! whatever became of it then. Such a flood is known by seconds that are nearly empty at first, and fill up later.

use floodwall_model::{Class, Epoch, Volume};
use floodwall_wire::evidence::Reading;

use crate::{Origin, Rule};

/// A second with less than this part of the limit is nearly empty.
const NEARLY_EMPTY: f64 = 0.25;
/// Replicas read a second within this many of each other.
const READING_SPREAD: Epoch = 2;
/// The most loud seconds that are kept, the loudest first.
const KEPT: usize = 16;

#[derive(Debug, Default)]
pub(crate) struct Exposure {
    /// The most in any span that ends in the second of the proof, and in the next.
    onset: [Option<f64>; 2],
    /// The newest second that has been read, counted from the proof's.
    newest: Epoch,
    /// A bit for each second from the proof's on that some reading has found not to be nearly empty.
    filled: u128,
    comes_late: bool,
    proof: f64,
    /// The loud seconds after those that no later one has matched. The onset may be mended long after the flood.
    in_sight: Vec<(Epoch, f64)>,
}

impl Exposure {
    pub(crate) fn handle_reading(&mut self, epoch: Epoch, reading: &Reading, rule: &Rule) {
        let Some(proof) = rule.evidence.as_ref().filter(|_| rule.origin == Origin::Automatic) else { return };
        let load = |traffic: &[(Class, Volume)]| {
            let counted = traffic.iter().filter(|(class, _)| proof.limit.classes.contains(*class));
            proof.limit.limit.load(counted.map(|(_, volume)| *volume).sum())
        };
        let seen = load(&reading.seen);
        let second = epoch - proof.span_end.plus_ms(-1).epoch();
        self.newest = self.newest.max(second);
        if seen >= NEARLY_EMPTY && (2..128).contains(&second) {
            let is_news = self.filled & 1 << second == 0;
            self.comes_late |= is_news && seen >= 1.0 && second + READING_SPREAD <= self.newest;
            self.filled |= 1 << second;
        }
        self.proof = load(&proof.traffic);
        match second {
            0 | 1 => {
                let onset = &mut self.onset[second as usize];
                *onset = Some(onset.map_or(seen, |most| most.max(seen)));
            }
            2.. if seen >= 1.0 && self.in_sight.last().is_none_or(|last| *last < (epoch, seen)) => {
                self.in_sight.retain(|(_, earlier)| *earlier > seen);
                self.in_sight.push((epoch, seen));
                self.in_sight.truncate(KEPT);
            }
            _ => {}
        }
    }

    /// The latest second in which the flood went on, and less than the limit was hidden of it.
    pub(crate) fn exposed_in(&self) -> Option<Epoch> {
        let onset = self.onset[0]?.max(self.onset[1]?);
        let exposed = self.in_sight.iter().rfind(|(_, seen)| (onset - seen) * (1.0 + seen) < self.proof);
        exposed.map(|(epoch, _)| *epoch).filter(|_| !self.comes_late)
    }
}
