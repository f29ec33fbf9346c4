//! Limits under which ordinary traffic is innocent, however it happens to be sampled.

use crate::profile::Profile;
use crate::scenario::{Format, RouterSpec};

/// Traffic passes nine tenths of the limit that fits it in at most one span of e to this power.
const RARITY: f64 = 18.0;
/// Room for the background that sFlow routers hold back around an audited window's edge.
const UNEVENNESS: f64 = 1.2;
/// The most that the mean may be of the limit.
const LOAD_MOST: f64 = 0.65;

/// Turns a target's background, in records a second, into a limit in packets a second.
#[derive(Clone)]
pub(crate) struct Sizing {
    /// The packets on the wire that a background record stands for.
    mean_packets: f64,
    /// Chernoff bounds on one second's packets, as lines in the rate: each has a slope and an intercept.
    bounds: [(f64, f64); 16],
}

impl Sizing {
    pub(crate) fn new(spec: &RouterSpec, routers: &[Profile]) -> Self {
        // Each weight that a record can have, with its probability.
        let mut weights = Vec::new();
        for router in routers {
            let (sampling, share) = (f64::from(router.sampling), 1.0 / routers.len() as f64);
            let most = if router.format == Format::Sflow { 1 } else { spec.packets_most };
            let several = if most > 1 { share / 4.0 } else { 0.0 };
            weights.push((sampling, share - several));
            weights.extend((2..=most).map(|n| (sampling * f64::from(n), several / f64::from(most - 1))));
        }
        let mean = |of: &dyn Fn(f64) -> f64| weights.iter().map(|(weight, p)| p * of(*weight)).sum::<f64>();
        let heaviest = weights.iter().map(|(weight, _)| *weight).fold(1.0, f64::max);
        let bounds = std::array::from_fn(|step| {
            let tilt = 8.0 / heaviest * 0.7f64.powi(step as i32);
            (mean(&|weight| (tilt * weight).exp_m1()) / tilt, RARITY / tilt)
        });
        Self { mean_packets: mean(&|weight| weight), bounds }
    }

    pub(crate) fn fit(&self, records_per_second: f64) -> f64 {
        let peaks = self.bounds.iter().map(|(slope, floor)| slope * UNEVENNESS * records_per_second + floor);
        (peaks.fold(f64::INFINITY, f64::min) / 0.9).max(records_per_second * self.mean_packets / LOAD_MOST)
    }
}
