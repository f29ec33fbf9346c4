//! `floodwall top`: a breakdown of the newest settled second, redrawn each second on a terminal.

use std::io::{IsTerminal, stdout};
use std::time::Duration;

use anyhow::Result;
use clap::builder::ArgPredicate;
use floodwall_api::traffic::Report;
use floodwall_config::parse_network;
use floodwall_model::{Epoch, Protocol, Time};
use ipnet::IpNet;

use crate::client::{Client, Cluster, Route};
use crate::output::{self, Table};
use crate::units::{self, scaled};

/// How long windows are kept.
const KEPT_SECONDS: i64 = 120;
/// With prompt routers, a second settles within this many more.
const PROMPT_SECONDS: i64 = 3;
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    filters: Filters,
    /// The most rows, or 0 for all
    #[arg(long, short = 'n', value_name = "N", default_value_t = 20)]
    limit: usize,
    /// Show this second of the last two minutes: a Unix second, or how long ago (10s)
    #[arg(long, value_name = "TIME", value_parser = units::parse_moment)]
    at: Option<Epoch>,
    /// Print once, even on a terminal
    #[arg(long)]
    once: bool,
}

/// Which traffic to break down, and how.
#[derive(clap::Args)]
pub(crate) struct Filters {
    /// What the rows are
    #[arg(long, default_value = "customer", value_parser = ["customer", "prefix", "subnet", "host", "protocol", "interface"], default_value_if("link", ArgPredicate::IsPresent, "protocol"))]
    pub(crate) by: String,
    /// Only this protocol: tcp, udp, icmp, gre, esp or other
    #[arg(long, value_parser = units::parse_name::<Protocol>)]
    protocol: Option<Protocol>,
    /// Only this customer
    #[arg(long, value_name = "NAME")]
    pub(crate) customer: Option<String>,
    /// Only the traffic to this network or address
    #[arg(long, value_name = "NETWORK", value_parser = parse_network, conflicts_with = "customer")]
    pub(crate) within: Option<IpNet>,
    /// Only what enters by this link, by protocol
    #[arg(long, value_name = "NAME", conflicts_with_all = ["customer", "within"])]
    link: Option<String>,
}

impl Filters {
    pub(crate) fn route(&self, path: String, limit: usize) -> Route {
        self.narrow(Route::new(path).with("by", &self.by).with("limit", limit))
    }

    pub(crate) fn narrow(&self, route: Route) -> Route {
        route
            .maybe("protocol", self.protocol)
            .maybe("customer", self.customer.as_ref())
            .maybe("within", self.within)
            .maybe("link", self.link.as_ref())
    }
}

pub(crate) fn run(args: Args) -> Result<()> {
    let client = args.cluster.connect()?;
    let first = fetch(&client, &args)?;
    if args.cluster.json {
        return output::json(&first[0]);
    }
    if args.once || args.at.is_some() || !stdout().is_terminal() {
        return show_all(&first, &args);
    }
    let mut report = Ok(first);
    loop {
        print!("{CLEAR_SCREEN}");
        match report {
            Ok(reports) => show_all(&reports, &args)?,
            Err(error) => output::line(format!("STALE: {error:#}"))?,
        }
        std::thread::sleep(Duration::from_secs(1));
        report = fetch(&client, &args);
    }
}

/// Behind late routers, a settled second is followed by what the prompt ones have exported of a recent one.
fn fetch(client: &Client, args: &Args) -> Result<Vec<Report>> {
    let window =
        |epoch: String| client.get::<Report>(args.filters.route(format!("windows/{epoch}"), args.limit));
    let latest = window(args.at.map_or("latest".into(), |epoch| epoch.to_string()))?;
    if args.at.is_some() || args.cluster.json {
        return Ok(vec![latest]);
    }
    let recent = latest.epoch - 1;
    let settled = settled(latest, |epoch| window(epoch.to_string()).ok());
    let recent = (settled.epoch < recent - PROMPT_SECONDS).then(|| window(recent.to_string()).ok());
    Ok([Some(settled), recent.flatten()].into_iter().flatten().collect())
}

/// An open second reads low, so this is the newest that has settled or is known to lack something, if any is kept.
fn settled(latest: Report, window: impl Fn(Epoch) -> Option<Report>) -> Report {
    let is_filling = |report: &Report| units::name(report.status) == "open" && report.missing.is_empty();
    if !is_filling(&latest) || latest.stale {
        return latest;
    }
    let epochs = Vec::from_iter((latest.epoch - KEPT_SECONDS..latest.epoch).rev());
    let filling = epochs.partition_point(|epoch| window(*epoch).is_some_and(|it| is_filling(&it)));
    let settled = epochs.get(filling).and_then(|epoch| window(*epoch));
    // Its age is that of the routers' export, and not a sign that the cluster has stopped.
    settled.map_or(latest, |settled| Report { stale: false, ..settled })
}

fn show_all(reports: &[Report], args: &Args) -> Result<()> {
    show(&reports[0], args)?;
    reports[1..].iter().try_for_each(|recent| {
        output::line("\nSome routers export late. The others have exported this of a newer second:")?;
        show(recent, args)
    })
}

/// An open second is still filling, so only a complete one's figures are more than lower bounds.
fn show(
    report: &Report,
    &Args { filters: Filters { ref by, ref link, .. }, limit, at, .. }: &Args,
) -> Result<()> {
    if let Some(why) = &report.uncounted {
        return output::line(format!(
            "Not counted at {}. {why}",
            units::moment(Time::start_of(report.epoch))
        ));
    }
    let is_complete = units::name(report.status) == "complete";
    output::line(format!(
        "{}  {}{}  {:.1} s old{}  total {}",
        units::moment(Time::start_of(report.epoch)),
        units::name(report.status),
        if report.revised { ", revised" } else { "" },
        report.age_ms as f64 / 1000.0,
        if report.stale && at.is_none() { ", STALE" } else { "" },
        units::bounded(Some(report.total.volume()), is_complete, units::traffic),
    ))?;
    for missing in &report.missing {
        output::line(format!("missing {} {}: {}", units::name(missing.kind), missing.name, missing.reason))?;
    }
    let whole = report.covered.filter(|_| link.is_some()).unwrap_or(report.total);
    let share = if by == "interface" { "OF SPEED" } else { "SHARE" };
    let mut table = Table::new(&[&by.to_uppercase(), "PACKETS", "BITS", share, "RECORDS"]);
    let about = if is_complete { "" } else { "≈ " };
    for row in report.rows.iter().cloned() {
        let sign = match (is_complete, row.exact) {
            (true, true) => "",
            (true, false) => "≤ ",
            (false, true) => "≥ ",
            (false, false) => "≈ ",
        };
        table.row([
            row.label.map_or(row.key.clone(), |label| format!("{} ({label})", row.key)),
            format!("{sign}{}", scaled(row.packets as f64, "pps")),
            format!("{sign}{}", scaled(row.bytes as f64 * 8.0, "bps")),
            format!(
                "{about}{:.1}%",
                100.0 * row.load.unwrap_or(row.packets as f64 / whole.packets.max(1) as f64)
            ),
            row.records.to_string(),
        ]);
    }
    table.print()?;
    if report.rows.len() == limit && limit > 0 {
        output::line(format!("These are the {limit} heaviest; `--limit 0` shows all."))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn the_newest_settled_second_is_shown_however_late_the_routers_export() {
        for (lag, kept, expected) in
            [(0, 120, 1000), (2, 120, 998), (6, 20, 994), (65, 120, 935), (150, 120, 1000)]
        {
            let window = |epoch: Epoch| {
                let status = if epoch > 1000 - lag { "open" } else { "complete" };
                let report = json!({
                    "epoch": epoch, "status": status, "missing": [], "revised": false, "stale": epoch < 995,
                    "age_ms": 0, "total": { "records": 0, "packets": 0, "bytes": 0 }, "rows": [],
                });
                (epoch > 1000 - kept).then(|| serde_json::from_value(report).unwrap())
            };
            let shown = settled(window(1000).unwrap(), window);
            assert_eq!((shown.epoch, shown.stale), (expected, false), "{lag} s late");
        }
    }
}
