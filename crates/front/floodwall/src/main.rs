//! The `floodwall` program. Each subcommand has a module of its own.

mod add_rule;
mod attacks;
mod audit;
mod backup;
mod bench;
mod bundle;
mod check;
mod client;
mod customer;
mod decode;
mod demo;
mod describe;
mod drain;
mod explain;
mod export;
mod https;
mod incidents;
mod init;
mod leftovers;
mod link_order;
mod load;
mod narrator;
mod nodes;
mod output;
mod plan;
mod preview;
mod reload;
mod report;
mod resize;
mod restore;
mod rules;
mod run;
mod sim;
mod status;
mod suggest;
mod sync;
mod token;
mod top;
mod units;
mod up;
mod upgrade;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};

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
    /// Write the machines' bundles again, after an edit of the folder
    Bundle(bundle::Args),
    /// Start every node as its own process, until Ctrl-C or SIGTERM
    Up(up::Args),
    /// Run one node in the foreground
    Run(run::Args),
    /// List the nodes and their addresses
    Nodes(nodes::Args),
    /// Print the operator's API token, or add, list and revoke named ones
    Token(token::Args),
    /// Show what operators have changed
    Audit(audit::Args),
    /// Show the health of the nodes and routers
    Status(status::Args),
    /// Show the busiest customers, prefixes, hosts, protocols or links
    Top(top::Args),
    /// Show what the traffic to an address, a network or a customer is made of
    Describe(describe::Args),
    /// List, add and withdraw rules
    Rules(rules::Args),
    /// Search past and present attacks, show one, or write its report
    Attacks(attacks::Args),
    /// List the incidents that group a customer's attacks, show one, or write its report
    Incidents(incidents::Args),
    /// Sum up a period's attacks, for one customer or for all
    Report(report::Args),
    /// Say who owns an address, and why it is or is not blocked
    Explain(explain::Args),
    /// Apply the edited customers, limits, policy and nodes to the running cluster
    Reload(reload::Args),
    /// Read back the plan in force and earlier ones, or turn blocking on and off
    Plan(plan::Args),
    /// Show, add, change or remove one customer
    Customer(customer::Args),
    /// Replace who owns which prefixes, and keep every limit and note
    Sync(sync::Args),
    /// Write a range of saved minutes as CSV or JSON Lines
    Export(export::Args),
    /// Learn limits from the saved traffic
    Suggest(suggest::Args),
    /// Say what the folder's files would have blocked, and would block now
    Preview(preview::Args),
    /// Add collectors, enforcers or a shard to the configuration
    Add(resize::Add),
    /// Take collectors or enforcers out of the configuration
    Retire(resize::Retire),
    /// Move a machine's nodes to another machine
    Replace(resize::Replace),
    /// Prepare a site, a machine or a node for planned work
    Drain(drain::Args),
    /// Have every node change to the installed program at one moment, with no gap in protection
    Upgrade(upgrade::Args),
    #[command(hide = true)]
    Trial,
    /// Write a backup of the running cluster to one file, or check such a file
    Backup(backup::Args),
    /// Have the whole cluster go on from a backup, with new keys and tokens
    Restore(restore::Args),
    /// Print a shell's completion script
    Completions {
        shell: clap_complete::Shell,
    },
    Decode(decode::Args),
    /// Play simulated routers at a running cluster
    Sim(Box<sim::Args>),
    /// Start a cluster, play a load, check every answer against the truth, and print times and costs
    Bench(Box<bench::Args>),
}

/// With the C library's allocator, a sixth of a busy aggregator's time went to searching its free lists.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// A broken invariant ends the process, whatever thread it is on. Only a damaged database's panic is caught.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !floodwall_node::is_guarded() {
            std::process::abort();
        }
    }));
}

fn main() -> ExitCode {
    abort_on_panic();
    let outcome = match Cli::parse().command {
        Command::Demo(args) => demo::run(args),
        Command::Init(args) => init::run(args),
        Command::Check(args) => check::run(args),
        Command::Bundle(args) => bundle::run(args),
        Command::Up(args) => up::run(args),
        Command::Run(args) => run::run(args),
        Command::Nodes(args) => nodes::run(args),
        Command::Token(args) => token::run(args),
        Command::Status(args) => status::run(args),
        Command::Top(args) => top::run(args),
        Command::Describe(args) => describe::run(args),
        Command::Rules(args) => rules::run(args),
        Command::Attacks(args) => attacks::run(args),
        Command::Incidents(args) => incidents::run(args),
        Command::Report(args) => report::run(args),
        Command::Explain(args) => explain::run(args),
        Command::Reload(args) => reload::run(args),
        Command::Export(args) => export::run(args),
        Command::Suggest(args) => suggest::run(args),
        Command::Preview(args) => preview::run(args),
        Command::Plan(args) => plan::run(args),
        Command::Customer(args) => customer::run(args),
        Command::Sync(args) => sync::run(args),
        Command::Audit(args) => audit::run(args),
        Command::Add(args) => resize::add(args),
        Command::Retire(args) => resize::retire(args),
        Command::Replace(args) => resize::replace(args),
        Command::Drain(args) => drain::run(args),
        Command::Upgrade(args) => upgrade::run(args),
        Command::Trial => upgrade::trial::run(),
        Command::Backup(args) => backup::run(args),
        Command::Restore(args) => restore::run(args),
        Command::Completions { shell } => completions(shell),
        Command::Decode(args) => decode::run(args),
        Command::Sim(args) => sim::run(*args),
        Command::Bench(args) => bench::run(*args),
    };
    output::exit_code(outcome)
}

fn completions(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "floodwall", &mut script);
    output::line(String::from_utf8(script)?)
}
