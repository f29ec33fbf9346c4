//! `floodwall bundle`: writes the machines' bundles again after an edit. It needs no running cluster.

use std::path::PathBuf;

use anyhow::{Context, Result};
use floodwall_config::Config;

use crate::{output, reload};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The folder that `init` wrote
    dir: PathBuf,
}

pub(crate) fn run(Args { dir }: Args) -> Result<()> {
    let (config, _turn) = Config::load_to_change(&dir)?;
    let plans = reload::check_based(&config)?;
    config.check_shippable(&plans.map(|it| it.key_generations).unwrap_or_default())?;
    let bundles =
        config.refresh_bundles()?.context("this folder is itself a bundle, or has every node on loopback")?;
    output::line(format!("Copy the folders in {} to their hosts again.", bundles.display()))
}
