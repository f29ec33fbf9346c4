//! Measures the sketches of `journal/sketch.md`, the structures of `journal/counting.md` and the tiers of
//! `journal/topology.md` on one load.

mod counting;
mod load;
mod nominate;
mod streaming;
mod textbook;
mod tiers;

use clap::{Parser, ValueEnum};

#[derive(Clone, Copy, ValueEnum)]
enum Experiment {
    /// One second in count-min sketches and heavy-hitter lists.
    Textbook,
    /// floodwall's lists with floors, tick by tick.
    Floors,
    /// Every key listed at once.
    Exact,
    /// Nominate, then report exactly.
    Nominate,
    /// Ways to sum one tick's records by host.
    Counting,
    /// Deltas straight to the shards, or through a tier that adds them up.
    Tiers,
}

#[derive(Parser)]
struct Arguments {
    experiment: Experiment,
    /// An ordinary host's limit, in records a second.
    #[arg(long, default_value_t = 100)]
    limit: u64,
    #[arg(long, default_value_t = 1.0)]
    skew: f64,
    /// The floods' rate, as a multiple of the limit.
    #[arg(long, default_value_t = 2)]
    multiple: u64,
    /// The round trip between a collector and an aggregator, which only a nomination waits for.
    #[arg(long, default_value_t = 0)]
    round_trip_ms: i64,
    /// How many carriers the load is. Only `tiers` takes more than one.
    #[arg(long, default_value_t = 1)]
    times: usize,
}

fn main() {
    let Arguments { experiment, limit, skew, multiple, round_trip_ms, times } = Arguments::parse();
    assert!(times == 1 || matches!(experiment, Experiment::Tiers), "only `tiers` takes --times");
    let load = load::Load::new(limit, skew, multiple, times);
    match experiment {
        Experiment::Textbook => textbook::run(load),
        Experiment::Floors => streaming::run(load, floodwall_sketch::Sketcher::new, None),
        Experiment::Exact => streaming::run(load, floodwall_sketch::Sketcher::exact, None),
        Experiment::Nominate => {
            let nominations = nominate::Nominations::new(&load, round_trip_ms);
            streaming::run(load, floodwall_sketch::Sketcher::exact, Some(nominations));
        }
        Experiment::Counting => counting::run(load),
        Experiment::Tiers => tiers::run(load, times),
    }
}
