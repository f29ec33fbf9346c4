//! `floodwall describe`: what the traffic to an address, a network or a customer is made of.

use anyhow::Result;
use floodwall_api::routes::describe::Portrait;

use crate::client::{Cluster, Route};
use crate::output::{self, print};
use crate::{rules, units};

/// With fewer samples than this, the margin is over ten points.
const FEW_SAMPLES: u32 = 100;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// An address, a network or a customer's name [default: every customer]
    target: Option<String>,
    /// What enters by this link, in place of a target
    #[arg(long, value_name = "NAME", conflicts_with = "target")]
    link: Option<String>,
    /// The last ten seconds, or the last ten minutes
    #[arg(long, value_parser = ["now", "10m"], default_value = "now")]
    over: String,
}

pub(crate) fn run(Args { cluster, target, link, over }: Args) -> Result<()> {
    let route = Route::new("describe").maybe("target", target).maybe("link", link).with("over", &over);
    print(cluster.json, cluster.connect()?.get(route)?, |Portrait { seconds, makeup, complete }| {
        match &makeup.described {
            Some(it) => {
                output::line(format!("About {} over the last {seconds} s.", units::traffic(it.traffic)))
            }
            None if seconds == 0 => {
                return output::line("Its addresses have just changed hands. Ask again in a minute.");
            }
            None => output::line(format!(
                "No sample of it was kept in the last {seconds} s, so it is light or idle."
            )),
        }?;
        rules::tables(&makeup)?;
        let samples = makeup.described.as_ref().map_or(0, |it| it.samples);
        let notes = [
            makeup.described.map(|it| format!("Shares are of the packets, {}.", it.precision())),
            (!complete).then(|| "Some routers' traffic may be missing.".into()),
            (samples < FEW_SAMPLES && over == "now").then(|| "`--over 10m` has more samples.".into()),
        ];
        let notes = Vec::from_iter(notes.into_iter().flatten());
        if notes.is_empty() { Ok(()) } else { output::line(format!("\n{}", notes.join(" "))) }
    })
}
