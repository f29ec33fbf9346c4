//! `floodwall upgrade`: has every node change to the installed program at one moment, and waits until all serve again.

pub(crate) mod follow;
pub(crate) mod program;
pub(crate) mod trial;

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use floodwall_api::routes::upgrade::{LastUpgrade, NewUpgrade, Upgrade};
use ureq::http::Method;

use crate::client::{Cluster, Route};
use crate::output::{self, Exit};
use crate::units;

const PATIENCE: Duration = Duration::from_secs(120);
const ASK_EVERY: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// Only have the new program try each node's files
    #[arg(long)]
    dry_run: bool,
    /// Go ahead though these nodes are down or cannot change yet. Each takes no part until it has the new program
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    without: Vec<String>,
}

pub(crate) fn run(Args { cluster, dry_run, without }: Args) -> Result<()> {
    let route = Route::new("upgrade").with("dry_run", dry_run);
    let body = NewUpgrade { without };
    let upgrade: Upgrade = cluster.connect()?.patient().send(Method::POST, route, &body)?;
    let Upgrade { version, nodes, at } = &upgrade;
    let (words, is_ordered) = (in_words(version, *nodes, at.map(units::moment)), at.is_some());
    output::print(cluster.json, upgrade, |_| output::line(words))?;
    if !is_ordered {
        return Ok(());
    }
    let (client, began) = (cluster.connect()?, Instant::now());
    loop {
        std::thread::sleep(ASK_EVERY);
        let waiting = client.get(Route::new("upgrade")).map(|LastUpgrade { mut waiting_for, .. }| {
            waiting_for.retain(|node| body.without.iter().all(|name| **name != **node));
            waiting_for
        });
        match waiting {
            Ok(nodes) if nodes.is_empty() && cluster.json => return Ok(()),
            Ok(nodes) if nodes.is_empty() => return output::line("They have changed, and serve again."),
            waiting if began.elapsed() > PATIENCE => {
                let nodes = waiting?;
                eprintln!("problem: these nodes have not changed, or do not serve: {}", nodes.join(", "));
                bail!(Exit::Degraded(nodes.len()));
            }
            _ => {}
        }
    }
}

fn in_words(version: &str, nodes: usize, moment: Option<String>) -> String {
    match moment {
        Some(moment) => format!("{nodes} nodes change to {version} at {moment}."),
        None if nodes == 0 => {
            format!("The nodes run {version}, and no other program is installed on their machines.")
        }
        None => format!("{version} has accepted the files of {nodes} nodes. Nothing was changed."),
    }
}
