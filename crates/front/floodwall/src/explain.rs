//! `floodwall explain`: who owns an address, and why it is or is not blocked.

use std::net::IpAddr;

use anyhow::Result;
use floodwall_api::routes::explain::Explanation;
use floodwall_model::Level;

use crate::client::{Cluster, Route};
use crate::output::{self, Table, or_dash};
use crate::{rules, units};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// The destination address
    address: IpAddr,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let answer: Explanation = args.cluster.connect()?.get(Route::new(format!("explain/{}", args.address)))?;
    if args.cluster.json {
        return output::json(&answer);
    }
    let Explanation { address, verdict, owner, .. } = &answer;
    output::line(format!("{address} is {verdict}."))?;
    output::line(format!(
        "It belongs to {} by {}, and is counted on shard {} ({}).\n",
        owner.customer,
        owner.prefix,
        owner.shard,
        owner.replicas.join(", "),
    ))?;
    let mut table = Table::new(&["LIMIT ON", "TARGET", "LIMIT", "TRAFFIC", "OF LIMIT"]);
    for target in &answer.targets {
        table.row([
            target.name.clone(),
            if target.level == Level::Customer { owner.customer.clone() } else { target.target.to_string() },
            units::limit(target.limit),
            match target.at_most {
                Some(at_most) => format!("≤ {}", units::traffic(at_most)),
                None => or_dash(
                    target
                        .seen
                        .filter(|seen| seen.packets > 0)
                        .map(|seen| format!("{} so far", units::traffic(seen))),
                ),
            },
            or_dash(target.load.map(|load| format!("≤ {:.0}%", (load * 100.0).ceil()))),
        ]);
    }
    table.print()?;
    answer.notes.iter().try_for_each(output::line)?;
    if !answer.rules.is_empty() {
        output::line("")?;
        rules::table(&answer.rules)?;
    }
    Ok(())
}
