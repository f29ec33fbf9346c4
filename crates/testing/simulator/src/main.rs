//! The seeded simulator's command line.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::OnceLock;
use std::{fmt, thread};

use clap::Parser;
use tokio::time::Instant;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::prelude::*;

/// Runs a whole cluster under the faults that each seed draws, and checks its promises
#[derive(Parser)]
struct Args {
    /// The first seed
    first: u64,
    /// How many seeds to run
    #[arg(default_value_t = 1)]
    count: u64,
    /// How many to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Show one seed's script, faults and logs, as `info` or `info,floodwall_archive=debug`
    #[arg(long, value_name = "FILTER", conflicts_with = "count")]
    log: Option<Targets>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    if let Some(filter) = args.log {
        let timer: fn(&mut Writer<'_>) -> fmt::Result = simulated_time;
        tracing_subscriber::registry()
            .with(tracing_subscriber::fmt::layer().with_timer(timer))
            .with(filter)
            .init();
    }
    let threads = args.threads.or(thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let batch = floodwall_simulator::run_many(args.first..args.first.saturating_add(args.count), threads);
    println!("{batch}");
    if batch.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// A run's first line is logged as its time begins.
fn simulated_time(out: &mut Writer<'_>) -> fmt::Result {
    static START: OnceLock<Instant> = OnceLock::new();
    write!(out, "{:7.3}", START.get_or_init(Instant::now).elapsed().as_secs_f64())
}
