//! Tells a pulse from a flood's vector by its own course. No past is long enough to hold the last pulse of every host.
//!
//! A vector lasts. Traffic that lies mostly in no more time than the shortest flood, and that the limit allows in a second, has not
//! shown that. If it is a vector that has only just begun, it soon outgrows one of those bounds.

use std::ops::Range;

use crate::unlikeness;

/// Traffic is given in steps of this many milliseconds.
pub const STEP_MS: u16 = 25;
/// The steps in the shortest flood.
pub const SHORTEST_FLOOD: usize = 200 / STEP_MS as usize;
/// The log-likelihood ratio at which traffic is not even. It is low, since a mistake only waits for a vector's next samples.
pub const UNEVEN: f32 = 5.0;

/// The steps of some traffic that are a pulse. Each has its part of what the limit allows in a second, and all of them together
/// have so many samples.
pub fn find(steps: &[f32], samples: f32) -> Option<Range<usize>> {
    let all: f32 = steps.iter().sum();
    let mut plainest = (UNEVEN, None);
    for start in (0..steps.len()).filter(|start| steps[*start] > 0.0) {
        let mut inside = 0.0;
        // A longer stretch that fits better is no pulse. Past twice the length, no pulse could hold most of it.
        for (length, step) in (1..=2 * SHORTEST_FLOOD).zip(&steps[start..]) {
            inside += step;
            let (found, even) = (inside / all, length as f32 / steps.len() as f32);
            if found > even.max(0.5) {
                let evidence = unlikeness(samples, found, even);
                if evidence > plainest.0 {
                    plainest = (
                        evidence,
                        (length <= SHORTEST_FLOOD && inside < 1.0).then_some(start..start + length),
                    );
                }
            }
        }
    }
    plainest.1
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Half a second with some traffic in these steps, over a steady tenth of the limit, at a worth of 100.
    fn found(busy: Range<usize>, load: f32) -> Option<Range<usize>> {
        let mut steps = [0.1 / 40.0; 20];
        steps[busy].fill(load / 40.0);
        find(&steps, 100.0 * steps.iter().sum::<f32>())
    }

    #[test]
    fn a_pulse_is_found_wherever_it_lies() {
        for busy in [0..2, 8..14, 18..20] {
            assert_eq!(found(busy.clone(), 4.0), Some(busy));
        }
    }

    #[test]
    fn traffic_that_lasts_or_passes_the_limit_or_is_even_but_for_chance_is_no_pulse() {
        assert_eq!([found(2..20, 1.5), found(18..20, 25.0), found(0..6, 0.3)], [None, None, None]);
    }
}
