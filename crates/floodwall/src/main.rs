//! The `floodwall` program. Each subcommand has a module of its own.

mod bench;
mod check;
mod client;
mod decode;
mod demo;
mod init;
mod load;
mod nodes;
mod output;
mod run;
mod sim;
mod token;
mod up;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Turns routers' sampled flow export into per-second breakdowns and blocks floods at the edge.
#[derive(Parser)]
#[command(name = "floodwall", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a small cluster and simulated routers in a temporary folder, and play floods
    Demo(demo::Args),
    /// Write a cluster's configuration and secrets
    Init(init::Args),
    /// Validate the configuration and the customer file
    Check(check::Args),
    /// Start every node as its own process, until Ctrl-C or SIGTERM
    Up(up::Args),
    /// Run one node in the foreground
    Run(run::Args),
    /// List the nodes and their addresses
    Nodes(nodes::Args),
    /// Print the operator's API token
    Token(token::Args),
    Decode(decode::Args),
    /// Play simulated routers at a running cluster
    Sim(sim::Args),
    /// Start a cluster, play a load, check every answer against the truth, and print times and costs
    Bench(bench::Args),
}

fn main() -> ExitCode {
    let outcome = match Cli::parse().command {
        Command::Demo(args) => demo::run(args),
        Command::Init(args) => init::run(args),
        Command::Check(args) => check::run(args),
        Command::Up(args) => up::run(args),
        Command::Run(args) => run::run(args),
        Command::Nodes(args) => nodes::run(args),
        Command::Token(args) => token::run(args),
        Command::Decode(args) => decode::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Bench(args) => bench::run(args),
    };
    output::exit_code(outcome)
}
