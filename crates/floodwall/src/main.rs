//! The `floodwall` program. Each subcommand has a module of its own.

mod decode;

use clap::{Parser, Subcommand};

/// Turns routers' sampled flow export into per-second breakdowns and blocks floods at the edge.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Decode(decode::Args),
}

fn main() -> anyhow::Result<()> {
    match Cli::parse().command {
        Command::Decode(args) => decode::run(args),
    }
}
