//! Estimates how often steady, randomly sampled traffic beats the test of chance, by importance sampling.
//!
//! Each draw is a minute of traffic and two seconds more, slice by slice. In it one span that ends with the minute is
//! sampled at a rate that just passes. The draw's weight is its true likelihood over that under the mixture of all such
//! tilts, shared among the slices within two seconds in which some span passes too. No crossing is asked for, and a lucky
//! stretch of over four seconds counts more than once, so the result is an upper bound. It holds at any slack too,
//! since it tries all the spans that slack adds and takes no sample out of any.
//!
//! ```sh
//! cargo run --release -p floodwall-alarm --example false_blocks
//! ```

use floodwall_model::chance::{Samples, THRESHOLD, close_spans_ms};
use floodwall_wire::alarm::SLICE_MS;
use rand::prelude::*;
use rand_distr::Poisson;

const DRAWS: usize = 20_000;
const MINUTE: usize = 60_000 / SLICE_MS as usize;
const NEAR: usize = 2000 / SLICE_MS as usize;
const SLICE_SECONDS: f64 = SLICE_MS as f64 / 1000.0;
const YEAR_MS: f64 = 365.25 * 86_400_000.0;

/// Samples of one size at one sampling rate, and how many of them come in a second.
#[derive(Clone, Copy)]
struct Stream {
    one: Samples,
    per_second: f64,
}

/// Traffic at `load` times a limit of this worth, in equal parts at each rate. `sizes` makes it a limit in bits.
fn streams(load: f64, worth: f64, rates: &[f64], sizes: &[f64]) -> (Vec<Stream>, f64) {
    let mean_rate = rates.iter().sum::<f64>() / rates.len() as f64;
    let limit = worth * mean_rate * if sizes.is_empty() { 1.0 } else { 1500.0 };
    let kinds = |rate: &f64| match sizes {
        [] => vec![Samples::of_packets(1.0, *rate)],
        sizes => sizes.iter().map(|size| Samples::of_bytes(*size, 1.0, *rate)).collect(),
    };
    let kinds: Vec<_> = rates.iter().flat_map(kinds).collect();
    let each = load * limit / kinds.len() as f64;
    (kinds.into_iter().map(|one| Stream { one, per_second: each / one.sum }).collect(), limit)
}

/// The exponential tilt under which a span's mean traffic just passes.
fn tilt(streams: &[Stream], limit: f64, seconds: f64) -> f64 {
    let passes = |tilt: f64| {
        let tilted = streams.iter().map(|it| it.one * (it.per_second * seconds * (tilt * it.one.sum).exp()));
        tilted.fold(Samples::default(), |sum, more| sum + more).beat_chance(limit, seconds)
    };
    let heaviest = streams.iter().map(|stream| stream.one.sum).fold(0.0, f64::max);
    let halve = |(low, high): (f64, f64), _| {
        let middle = (low + high) / 2.0;
        if passes(middle) { (low, middle) } else { (middle, high) }
    };
    (0..50).fold((0.0, 20.0 / heaviest), halve).1
}

/// The false blocks in a year, and the standard error of that.
fn blocks_a_year(streams: &[Stream], limit: f64, random: &mut StdRng) -> (f64, f64) {
    let spans: Vec<_> = close_spans_ms()
        .map(|ms| ms as f64 / 1000.0)
        .map(|span| (span, tilt(streams, limit, span)))
        .collect();
    let excess =
        |tilt: f64| streams.iter().map(|it| it.per_second * (tilt * it.one.sum).exp_m1()).sum::<f64>();
    let excesses: Vec<f64> = spans.iter().map(|(_, tilt)| excess(*tilt)).collect();
    let weights = (0..DRAWS).map(|draw| {
        let (tilted_span, tilted_by) = spans[draw % spans.len()];
        let slices = |span: f64| (span / SLICE_SECONDS).round() as usize;
        let (end, mut before) = (MINUTE + NEAR, vec![Samples::default()]);
        let counts = |tilt: f64| {
            let count = |it: &Stream| Poisson::new(it.per_second * SLICE_SECONDS * (tilt * it.one.sum).exp());
            streams
                .iter()
                .map(|stream| (stream.one, count(stream).expect("the mean is positive")))
                .collect::<Vec<_>>()
        };
        let counts = [counts(0.0), counts(tilted_by)];
        for slice in 0..end + NEAR {
            let counts = &counts[usize::from((end - slices(tilted_span)..end).contains(&slice))];
            before.push(
                counts.iter().fold(before[slice], |sum, (one, count)| sum + *one * random.sample(count)),
            );
        }
        let span = |end: usize, seconds: f64| before[end] - before[end - slices(seconds)];
        let passes = |end: &usize| {
            let usual = span(*end, 60.0).usual_worth(limit, 60.0);
            spans
                .iter()
                .any(|(seconds, _)| span(*end, *seconds).evidence_after(usual, limit, *seconds) >= THRESHOLD)
        };
        if !passes(&end) {
            return 0.0;
        }
        let ratios = spans
            .iter()
            .zip(&excesses)
            .map(|((seconds, tilt), excess)| (tilt * span(end, *seconds).sum - excess * seconds).exp());
        let (mixture, sharing) =
            (ratios.sum::<f64>() / spans.len() as f64, (end - NEAR..=end + NEAR).filter(passes).count());
        YEAR_MS / SLICE_MS as f64 / mixture / sharing as f64
    });
    let (sum, squares) =
        weights.fold((0.0, 0.0), |(sum, squares), weight| (sum + weight, squares + weight * weight));
    let mean = sum / DRAWS as f64;
    (mean, ((squares / DRAWS as f64 - mean * mean) / DRAWS as f64).sqrt())
}

fn main() {
    let (even, mixed, far) = (&[1000.0][..], &[500.0, 1000.0, 2000.0, 4096.0][..], &[500.0, 16_384.0][..]);
    let kinds =
        [(even, &[][..]), (mixed, &[]), (far, &[]), (even, &[1500.0]), (mixed, &[64.0, 576.0, 1500.0])];
    let mut random = StdRng::seed_from_u64(1);
    println!(
        "| load | worth | one rate | 500 to 4,096 | 500 and 16,384 | bits, full packets | bits, mixed |"
    );
    let low = [0.5, 1.5, 5.0, 20.0, 50.0, 100.0, 125.0, 150.0, 1000.0].map(|worth| (0.75, worth));
    for (load, worth) in
        low.into_iter().chain([150.0, 170.0, 200.0, 500.0, 10_000.0].map(|worth| (0.9, worth)))
    {
        let cells = kinds.map(|(rates, sizes)| {
            let (streams, limit) = streams(load, worth, rates, sizes);
            let (mean, error) = blocks_a_year(&streams, limit, &mut random);
            format!("{mean:.2} ± {error:.2}")
        });
        println!("| {load} | {worth} | {} |", cells.join(" | "));
    }
}
