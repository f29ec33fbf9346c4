//! `floodwall restore`: declares that the whole cluster goes on from a backup.
//!
//! It changes only the folder. The controllers take the backup over when they start with the new bundles.

use std::path::PathBuf;

use anyhow::{Result, bail};
use floodwall_config::Config;
use floodwall_model::Role;

use crate::{client, output};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The folder that `init` wrote, or its backup
    dir: PathBuf,
    /// The controller that will have the backup as its data folder [default: the one with the newest data, or the
    /// folder's files if none has any]
    #[arg(long, value_name = "CONTROLLER")]
    from: Option<String>,
}

pub(crate) fn run(Args { dir, from }: Args) -> Result<()> {
    let (config, _turn) = Config::load_to_change(&dir)?;
    let agent = client::agent(&config, client::PROBE_TIMEOUT)?;
    let mut controllers = config.members().into_iter().filter(|node| node.role == Role::Controller);
    if let Some(serving) = controllers.find(|node| client::is_healthy(&agent, node)) {
        bail!(
            "{} is serving, and a restore replaces every key and token; stop the controllers first",
            serving.name
        );
    }
    let lineage = config.restore(from.as_deref())?;
    output::line(format!(
        "Began lineage {lineage}, with a new certificate authority, new keys and new tokens."
    ))?;
    if let Some(bundles) = config.refresh_bundles()? {
        output::line(format!("Copy the folders in {} to their hosts again.", bundles.display()))?;
    }
    output::line(match from {
        Some(name) => format!(
            "Move {name}'s data folder aside, and put its backup in its place. The cluster goes on from that, with no drains.\n\
             If the old folder has an attacks.redb, move that into the new one as attacks-newer.redb.\n\
             If an earlier try has done both, leave the folder as it is."
        ),
        None => "The cluster goes on from the newest data that any controller has, or from its files if none has any.".into(),
    })?;
    for hook in config.file.hooks.iter().filter(|hook| hook.bans()) {
        output::line(format!(
            "Remove the bans that the hook {:?} has made. It will be called for each restored rule.",
            hook.name
        ))?;
    }
    output::line(
        "Then restart every node, and add the named tokens again. The edges keep their filters meanwhile.",
    )
}
