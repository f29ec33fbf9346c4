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
}

pub(crate) fn run(args: Args) -> Result<()> {
    let secrets = Config::load(&args.dir)?.secrets();
    println!("{}", if args.read_only { secrets.read_only_token()? } else { secrets.operator_token()? });
    Ok(())
}
