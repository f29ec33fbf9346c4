//! `floodwall sync`: replaces who owns which prefixes. It prints nothing if nothing changes, which suits cron.

mod absences;
mod bgp;
mod claims;
mod difference;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use floodwall_api::routes::plans::sync::{OwnerList, Synced};
use floodwall_config::{Config, Owners, SourceFile};
use jiff::SignedDuration;
use ureq::http::Method;

use crate::client::{Client, Cluster, Route};
use crate::{output, plan, reload, units};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// CSV with the columns prefix and either customer or tenant, or the output of `bgpq4 -j -l CUSTOMER`
    #[arg(required_unless_present = "from_gobgp", conflicts_with_all = ["from_gobgp", "follow", "keep_missing"])]
    file: Option<PathBuf>,
    /// Take the prefixes from this GoBGP's API instead, by the `community` or `origin_as` of customers' `*` rows
    #[arg(long, value_name = "ADDRESS")]
    from_gobgp: Option<SocketAddr>,
    /// Go on following GoBGP
    #[arg(long, conflicts_with = "dry_run")]
    follow: bool,
    /// Remove a row once it has been missing from BGP for this long
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = units::parse_duration)]
    keep_missing: SignedDuration,
    /// Only show what would change
    #[arg(long)]
    dry_run: bool,
    /// Leave alone the customers that the file does not name
    #[arg(long)]
    keep_others: bool,
    /// Confirm a file that ends a rule, revokes a token, removes many rows, or looks as if it were cut short
    #[arg(long)]
    allow_removal: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let Some(file) = &args.file else {
        ensure!(args.keep_missing.is_positive(), "--keep-missing must be over zero");
        return bgp::run(&args, args.from_gobgp.expect("one of the two is required"));
    };
    let list = SourceFile::read(file)?;
    // The controller checks it too, but its errors could not name this file.
    Owners::parse(&list)?;
    send(&args, &OwnerList { owners: list.text, based_on: None, gone: None })
}

fn send(
    &Args { ref cluster, dry_run, keep_others, allow_removal, .. }: &Args,
    list: &OwnerList,
) -> Result<()> {
    let config = Config::load(&cluster.dir)?;
    let client = Client::new(&config)?.patient();
    let route = Route::new("sync")
        .with("dry_run", dry_run)
        .with("keep_others", keep_others)
        .with("allow_removal", allow_removal)
        .with("limit", 0);
    let synced: Synced = client.send(Method::POST, route, list)?;
    let Synced { plan, notes } = &synced;
    if plan.changed
        && let Err(error) = plan::pull(&config, &client)
    {
        reload::warn_of_stale_folder(error);
    }
    if cluster.json {
        if plan.changed {
            reload::await_effect(&client, plan);
        }
        return output::json(&synced);
    } else if plan.changed {
        reload::report(cluster, &client, plan)?;
    } else if dry_run {
        reload::print_differences(&plan.differences)?;
        output::line(format!("Against plan {}: {}.", plan.version, plan.differences))?;
        plan.removal
            .iter()
            .try_for_each(|why| output::line(format!("A sync needs --allow-removal: {why}.")))?;
    } else {
        return Ok(());
    }
    notes.iter().try_for_each(|note| output::line(format!("note: {note}")))
}
