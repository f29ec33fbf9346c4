//! The `floodwall` program. Each subcommand has a module of its own.

mod check;
mod client;
mod decode;
mod init;
mod nodes;
mod output;
mod run;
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
}

fn main() -> ExitCode {
    let outcome = match Cli::parse().command {
        Command::Init(args) => init::run(args),
        Command::Check(args) => check::run(args),
        Command::Up(args) => up::run(args),
        Command::Run(args) => run::run(args),
        Command::Nodes(args) => nodes::run(args),
        Command::Token(args) => token::run(args),
        Command::Decode(args) => decode::run(args),
    };
    output::exit_code(outcome)
}
