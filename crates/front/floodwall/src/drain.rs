//! `floodwall drain`: begins, lists and ends planned work.

use anyhow::Result;
use floodwall_api::routes::drains::{Drain, Drained, Drains, NewDrain};
use jiff::SignedDuration;
use ureq::http::Method;

use crate::client::{Cluster, Route};
use crate::output::{self, Table};
use crate::units;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("change").requires("target")))]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// A site, a machine's host or a node. Without it, the drains in force are listed
    #[arg(requires = "change")]
    target: Option<String>,
    /// How long the work may take, such as 2h
    #[arg(long = "for", value_name = "TIME", value_parser = units::parse_duration, group = "change")]
    length: Option<SignedDuration>,
    /// End its drain now
    #[arg(long, group = "change")]
    end: bool,
    /// Why, for the audit log
    #[arg(long, requires = "length")]
    comment: Option<String>,
}

pub(crate) fn run(Args { cluster, target, length, comment, .. }: Args) -> Result<()> {
    let (client, route) = (cluster.connect()?, Route::new("drains"));
    match (target, length) {
        (None, _) => output::print(cluster.json, client.get(route)?, list),
        (Some(target), None) => {
            output::print(cluster.json, client.delete(route.item(&target))?, |ended: Drain| {
                output::line(format!("The drain of {} has ended.", ended.target))
            })
        }
        (Some(target), Some(length)) => {
            let expires_in_s = length.as_secs().try_into().unwrap_or(u32::MAX);
            let drained = client.send(Method::POST, route, &NewDrain { target, expires_in_s, comment })?;
            output::print(cluster.json, drained, |Drained { drain, warnings }| {
                warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
                output::line(format!("{}. You may stop {}.", in_words(&drain), drain.nodes.join(", ")))
            })
        }
    }
}

pub(crate) fn in_words(drain: &Drain) -> String {
    format!("{} is drained until {}", drain.target, units::moment(drain.until))
}

fn list(Drains { drains }: Drains) -> Result<()> {
    let mut table = Table::new(&["DRAINED", "UNTIL", "BY", "NODES", "COMMENT"]);
    for Drain { target, nodes, until, by, comment } in drains {
        table.row([target, units::moment(until), by, nodes.join(" "), comment]);
    }
    table.print()
}
