//! `floodwall token`: prints an API token.

use std::path::PathBuf;

use anyhow::Result;
use floodwall_config::Config;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The cluster's folder
    dir: PathBuf,
    /// Print the token that can look but change nothing
    #[arg(long)]
    read_only: bool,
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
    println!("{}", if args.read_only { secrets.read_only_token()? } else { secrets.operator_token()? });
    Ok(())
}
