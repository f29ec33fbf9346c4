//! Estimates how often steady, randomly sampled traffic beats the test of chance, by importance sampling.
//!
//! Each draw is a minute of traffic and two seconds more, slice by slice. In it one span that ends with the minute is
//! sampled at a rate that just passes, and the likelier spans are chosen more often. The draw's weight is its true likelihood over that under the mixture of all such
//! tilts, shared among the slices within two seconds in which some span passes too. No crossing is asked for, and a lucky
//! stretch of over four seconds counts more than once, so the result is an upper bound. It holds at any slack too,
//! since it tries all the spans that slack adds and takes no sample out of any.
//!
//! ```sh
//! cargo test --release -p floodwall-alarm false_blocks::table -- --ignored --nocapture
//! ```

use floodwall_model::chance::{Samples, THRESHOLD, close_spans_ms};
use floodwall_wire::alarm::SLICE_MS;
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;
use rand_distr::Poisson;

const MINUTE: usize = 60_000 / SLICE_MS as usize;
const NEAR: usize = 2000 / SLICE_MS as usize;
const SLICE_SECONDS: f64 = SLICE_MS as f64 / 1000.0;
const YEAR_MS: f64 = 365.25 * 86_400_000.0;

/// The promised loads, the least worth of each, and how many blocks a year it allows.
const PROMISES: [(f64, f64, f64); 4] =
    [(0.75, 0.5, 1.0), (0.85, 100.0, 12.0), (0.9, 150.0, 1.0), (0.95, 400.0, 1.0)];
const MIXED: &[f64] = &[500.0, 1000.0, 2000.0, 4096.0];
/// Sampling rates and sizes of packets.
const KINDS: [(&[f64], &[f64]); 5] = [
    (&[1000.0], &[]),
    (MIXED, &[]),
    (&[500.0, 16_384.0], &[]),
    (&[1000.0], &[1500.0]),
    (MIXED, &[64.0, 576.0, 1500.0]),
];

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
fn blocks_a_year(streams: &[Stream], limit: f64, draws: usize) -> (f64, f64) {
    let mut random = SmallRng::seed_from_u64(1);
    let spans: Vec<_> = close_spans_ms()
        .map(|ms| ms as f64 / 1000.0)
        .map(|span| (span, tilt(streams, limit, span)))
        .collect();
    let excess =
        |tilt: f64| streams.iter().map(|it| it.per_second * (tilt * it.one.sum).exp_m1()).sum::<f64>();
    let excesses: Vec<f64> = spans.iter().map(|(_, tilt)| excess(*tilt)).collect();
    let mean = |tilt: f64| {
        streams.iter().map(|it| it.per_second * it.one.sum * (tilt * it.one.sum).exp()).sum::<f64>()
    };
    // Chernoff's bound for each span.
    let odds = spans
        .iter()
        .zip(&excesses)
        .map(|((span, tilt), excess)| ((excess - tilt * mean(*tilt)) * span).exp());
    let (odds, total): (Vec<f64>, f64) = (odds.clone().collect(), odds.sum());
    let choice = WeightedIndex::new(&odds).expect("some span can pass");
    let weights = (0..draws).map(|_| {
        let (tilted_span, tilted_by) = spans[random.sample(&choice)];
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
            spans.iter().any(|(seconds, _)| {
                span(*end, *seconds).evidence_after(usual, limit, *seconds, || 0.0) >= THRESHOLD
            })
        };
        if !passes(&end) {
            return 0.0;
        }
        let ratios = spans.iter().zip(&excesses).zip(&odds).map(|(((seconds, tilt), excess), odds)| {
            odds * (tilt * span(end, *seconds).sum - excess * seconds).exp()
        });
        let (mixture, sharing) =
            (ratios.sum::<f64>() / total, (end - NEAR..=end + NEAR).filter(passes).count());
        YEAR_MS / SLICE_MS as f64 / mixture / sharing as f64
    });
    let (sum, squares) =
        weights.fold((0.0, 0.0), |(sum, squares), weight| (sum + weight, squares + weight * weight));
    let mean = sum / draws as f64;
    (mean, ((squares / draws as f64 - mean * mean) / draws as f64).sqrt())
}

/// One sampling rate is the worst case, and the least worth of a promise is its weakest point.
#[test]
fn steady_traffic_passes_no_more_often_than_promised() {
    let at_one_rate = PROMISES.into_iter().chain([(0.75, 50.0, 1.0)]).map(|promise| (promise, KINDS[0]));
    for ((load, worth, allowed), (rates, sizes)) in at_one_rate.chain(PROMISES.map(|it| (it, KINDS[2]))) {
        let (streams, limit) = streams(load, worth, rates, sizes);
        let (mean, error) = blocks_a_year(&streams, limit, 3000);
        assert!(mean + 2.0 * error < allowed, "{load} at {worth} and {rates:?}: {mean} ± {error}");
        assert!(rates.len() > 1 || mean > allowed / 100.0, "{load} at {worth}: the draws miss the luck");
    }
}

/// The estimate against plain counting, at a load which passes often enough for that.
#[test]
fn importance_sampling_agrees_with_plain_counting() {
    const HOURS: usize = 20;
    let (load, worth, slices) = (1.0, 100.0, HOURS * 60 * MINUTE);
    let (streams, limit) = streams(load, worth, &[1000.0], &[]);
    let (count, one) = (Poisson::new(load * worth * SLICE_SECONDS).unwrap(), streams[0].one);
    let counts = SmallRng::seed_from_u64(2).sample_iter(count).take(slices);
    let before =
        Vec::from_iter(counts.scan(0.0, |sum, count: f64| Some(std::mem::replace(sum, *sum + count))));
    let least = Vec::from_iter(close_spans_ms().map(|ms| {
        let passes = |count: &f64| (one * *count).beat_chance(limit, ms as f64 / 1000.0);
        ((ms / SLICE_MS) as usize, (0..).map(f64::from).find(passes).unwrap())
    }));
    let passes =
        |end: &usize| least.iter().any(|(length, count)| before[*end] - before[end - length] >= *count);
    let passed = Vec::from_iter((MINUTE..slices).filter(passes));
    let sharing = |end: &usize| {
        passed.partition_point(|it| *it <= end + NEAR) - passed.partition_point(|it| *it < end - NEAR)
    };
    let counted: f64 = passed.iter().map(|end| 1.0 / sharing(end) as f64).sum();
    let estimated = blocks_a_year(&streams, limit, 3000).0 * HOURS as f64 * 3_600_000.0 / YEAR_MS;
    assert!(counted > 200.0 && (0.8..1.25).contains(&(estimated / counted)), "{estimated} for {counted}");
}

#[test]
#[ignore = "prints a table, and takes minutes"]
fn table() {
    println!(
        "| load | worth | one rate | 500 to 4,096 | 500 and 16,384 | bits, full packets | bits, mixed |"
    );
    for (load, least, allowed) in PROMISES {
        let worths = [0.5, 5.0, 20.0, 50.0, 90.0, 100.0, 105.0, 125.0, 150.0, 170.0, 400.0, 500.0, 10_000.0];
        for worth in worths.into_iter().filter(|it| *it >= least).take(if least < 1.0 { 6 } else { 3 }) {
            let cells = KINDS.map(|(rates, sizes)| {
                let (streams, limit) = streams(load, worth, rates, sizes);
                let (mean, error) = blocks_a_year(&streams, limit, 20_000);
                format!("{mean:.2} ± {error:.2}{}", if mean < allowed { "" } else { " is too many" })
            });
            println!("| {load} | {worth} | {} |", cells.join(" | "));
        }
    }
}
