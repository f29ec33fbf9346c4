//! `floodwall reload`: sends the folder's files to the running cluster, and waits until they are in effect.

use std::time::Duration;

use anyhow::Result;
use floodwall_api::routes::cluster::{Files, Reloaded, Status};
use floodwall_config::Config;
use floodwall_model::Time;
use ureq::http::Method;

use crate::client::{Client, Cluster, Route};
use crate::{check, output, units};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let config = Config::load(&args.cluster.dir)?;
    let customers = config.customers_source()?;
    // The controller checks them too, but its errors could not name these files.
    config.plan_with(&customers)?;
    check::warn_of_unread_columns(&customers)?;
    let client = Client::new(&config)?;
    let files = Files { config: config.source().text.clone(), customers: customers.text };
    let reloaded: Reloaded = client.send(Method::POST, Route::new("reload"), &files)?;
    config.refresh_bundles()?;

    let from = Time::start_of(reloaded.from);
    let wait_ms = from.ms_since(client.get::<Status>(Route::new("status"))?.now);
    std::thread::sleep(Duration::from_millis(wait_ms.try_into().unwrap_or(0)));
    match reloaded {
        _ if args.cluster.json => output::json(&reloaded),
        Reloaded { changed: true, version, .. } => {
            output::line(format!("Plan {version} is in effect since {}.", units::moment(from)))
        }
        Reloaded { version, .. } => {
            output::line(format!("Nothing changed: the cluster has these files as plan {version}."))
        }
    }
}
