//! `floodwall token`: prints an API token.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use floodwall_config::Config;
use floodwall_model::Role;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The cluster's folder
    dir: PathBuf,
    /// Print the token that can look but change nothing
    #[arg(long)]
    read_only: bool,
    /// Print the token with which to post drops to this enforcer. No other node takes it
    #[arg(long, value_name = "ENFORCER", conflicts_with_all = ["read_only", "renew"])]
    edge: Option<String>,
    /// Replace both tokens first. Controllers and enforcers take them when they restart
    #[arg(long)]
    renew: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let config = Config::load(&args.dir)?;
    let secrets = config.secrets();
    if args.renew {
        secrets.renew_tokens()?;
        if let Some(bundles) = config.refresh_bundles()? {
            eprintln!("Copy the folders in {} to their hosts again.", bundles.display());
        }
        eprintln!("Restart the controllers and enforcers in turn. Until then each goes by the old tokens.");
    }
    let token = match args.edge {
        Some(name) => {
            let node = config.node(&name)?;
            ensure!(node.role == Role::Enforcer, "{name} is not an enforcer");
            secrets.edge_token(node)?
        }
        None if args.read_only => secrets.read_only_token()?,
        None => secrets.operator_token()?,
    };
    println!("{token}");
    Ok(())
}
