//! `floodwall run`: one node, in the foreground.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use floodwall_config::Config;
use floodwall_model::Role;
use nix::sys::signal::Signal;

/// Set to a process id by a launcher whose nodes must not outlive it.
pub(crate) const PARENT: &str = "FLOODWALL_PARENT";

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The cluster's folder, or this host's bundle
    dir: PathBuf,
    /// The node's name, as `floodwall nodes` lists it
    node: String,
}

pub(crate) fn run(args: Args) -> Result<()> {
    die_with_parent()?;
    let config = Config::load(&args.dir)?;
    let node = config.node(&args.node)?;
    match node.role {
        Role::Collector => bail!("this build has no collector"),

        Role::Aggregator => bail!("this build has no aggregator"),

        Role::Controller => bail!("this build has no controller"),

        Role::Enforcer => bail!("this build has no enforcer"),
    }
}

pub(crate) fn die_with_parent() -> Result<()> {
    let Ok(parent) = std::env::var(PARENT) else { return Ok(()) };
    nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
    ensure!(
        nix::unistd::getppid().to_string() == parent,
        "process {parent}, which started this one, has ended"
    );
    Ok(())
}
