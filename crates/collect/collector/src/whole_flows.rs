//! What a record proves where a router samples whole flows.
//!
//! A flow of one packet is a packet sample like any other. A longer one is a single draw, however many packets and records
//! it has, and the detector's test of chance cannot know that. So a flow that stands for `w` times a limit proves only
//! `ln(1 + DRAWS w) / DRAWS` times it. Light flows prove nearly all that they stand for, and heavy ones must be many.
//!
//! For any mix of flows that is `x` times the limit on the wire, what they prove then reaches it with a chance of at most
//! `exp(-DRAWS (1 - x))`. `journal/what-is-a-sample.md` derives that.

use floodwall_model::{Customers, Limit, Volume};
use floodwall_sketch::{Sample, Treatment};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// This makes nine tenths of a limit as unlikely to cross it as the test of chance asks.
const DRAWS: f64 = floodwall_model::chance::THRESHOLD / 0.1;

/// Splits a sample into the part that is evidence, and the rest, which goes at the end.
#[cold]
pub(crate) fn doubt(samples: &mut Vec<Sample>, place: usize, customers: &Customers) {
    let sample = samples[place];
    if sample.treatment != Treatment::Evidence || sample.packets <= 1 {
        return;
    }
    let limit = customers.owner(sample.dst).map(|row| {
        let limits = &customers.row(row).limits;
        limits.tightest_for_host().tighter(limits.subnet).tighter(limits.prefix)
    });
    let (own, ms) =
        (Volume { packets: sample.packets, bytes: sample.bytes }, sample.end.ms_since(sample.start));
    // Rates are whole numbers. Always rounding down would halve the evidence at 1 in 2.
    let rounding = f64::from(xxh3_64_with_seed(&sample.end.0.to_le_bytes(), place as u64) as u8) / 256.0;
    let rate = limit.map_or(1, |limit| (proved_rate(own, ms, sample.rate, limit) + rounding) as u32);
    if rate < sample.rate {
        samples[place].rate = rate;
        samples.push(Sample {
            treatment: Treatment::Doubted,
            is_rest: true,
            rate: sample.rate - rate,
            ..sample
        });
    }
}

/// How many times its `own` traffic a flow of `ms` proves. That is once at least, since it has passed itself.
fn proved_rate(own: Volume, ms: i64, rate: u32, limit: Limit) -> f64 {
    let draws = (DRAWS * limit.load(own) * 1000.0 / ms.max(1000) as f64).max(f64::MIN_POSITIVE);
    ((draws * f64::from(rate)).ln_1p() / draws).max(1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Limit = Limit { pps: 1_000_000, bps: u64::MAX };

    /// What one exported flow of so many packets a second proves, as a multiple of the limit.
    fn proved(packets: u64, rate: u32) -> f64 {
        let own = Volume { packets: 10 * packets, bytes: 1000 * packets };
        packets as f64 * proved_rate(own, 10_000, rate, LIMIT) / LIMIT.pps as f64
    }

    #[test]
    fn a_flood_needs_fewer_flows_the_larger_it_is() {
        for (times, flows) in [(2, 170), (10, 60), (100, 35)] {
            let all = |flows: u64| flows as f64 * proved(times * LIMIT.pps / flows / 200, 200);
            assert!(all(flows) > 1.0 && all(flows / 2) < 1.0, "{times} times");
        }
        assert!(proved(LIMIT.pps + 1, 200) > 1.0);
    }

    #[test]
    fn nine_tenths_of_a_limit_in_flows_of_any_size_cross_it_less_often_than_chance_may() {
        for packets in (0..16).map(|doublings| 2 << doublings) {
            let (mean, enough) = (0.9 * LIMIT.pps as f64 / (packets * 20) as f64, 1.0 / proved(packets, 20));
            let surprise = enough * (enough / mean).ln() - enough + mean;
            assert!(surprise >= 20.0, "{surprise} with flows of {packets}");
        }
    }
}
