//! The `floodwall` program. Each subcommand has a module of its own.

use clap::Parser;

/// Turns routers' sampled flow export into per-second breakdowns and blocks floods at the edge.
#[derive(Parser)]
#[command(version)]
struct Cli {}

fn main() {
    Cli::parse();
}
