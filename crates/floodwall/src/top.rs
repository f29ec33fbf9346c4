//! `floodwall top`: a breakdown of the latest second, redrawn each second on a terminal.

use std::io::{IsTerminal, stdout};
use std::time::Duration;

use anyhow::Result;
use floodwall_api::traffic::Report;
use floodwall_config::parse_network;
use floodwall_model::{Epoch, Protocol, Time};
use ipnet::IpNet;

use crate::client::{Client, Cluster, Route};
use crate::output::{self, Table};
use crate::units::{self, scaled};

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
    #[arg(long, default_value = "customer", value_parser = ["customer", "prefix", "subnet", "host", "protocol"])]
    pub(crate) by: String,
    /// Only this protocol: tcp, udp, icmp, gre, esp or other
    #[arg(long, value_parser = units::parse_name::<Protocol>)]
    protocol: Option<Protocol>,
    /// Only this customer
    #[arg(long, value_name = "NAME")]
    customer: Option<String>,
    /// Only the traffic to this network or address
    #[arg(long, value_name = "NETWORK", value_parser = parse_network, conflicts_with = "customer")]
    within: Option<IpNet>,
}

impl Filters {
    pub(crate) fn route(&self, path: String, limit: usize) -> Route {
        (Route::new(path).with("by", &self.by).with("limit", limit))
            .maybe("protocol", self.protocol)
            .maybe("customer", self.customer.as_ref())
            .maybe("within", self.within)
    }
}

pub(crate) fn run(args: Args) -> Result<()> {
    let client = args.cluster.connect()?;
    let first = fetch(&client, &args)?;
    if args.cluster.json {
        return output::json(&first);
    }
    if args.once || args.at.is_some() || !stdout().is_terminal() {
        return show(&first, &args.filters.by);
    }
    let mut report = Ok(first);
    loop {
        print!("{CLEAR_SCREEN}");
        match report {
            Ok(report) => show(&report, &args.filters.by)?,
            Err(error) => output::line(format!("STALE: {error:#}"))?,
        }
        std::thread::sleep(Duration::from_secs(1));
        report = fetch(&client, &args);
    }
}

fn fetch(client: &Client, args: &Args) -> Result<Report> {
    let epoch = args.at.map_or("latest".into(), |epoch| epoch.to_string());
    client.get(args.filters.route(format!("windows/{epoch}"), args.limit))
}

fn show(report: &Report, by: &str) -> Result<()> {
    output::line(format!(
        "{}  {}{}  {:.1} s old{}  total {}",
        units::moment(Time::start_of(report.epoch)),
        units::name(report.status),
        if report.revised { ", revised" } else { "" },
        report.age_ms as f64 / 1000.0,
        if report.stale { ", STALE" } else { "" },
        units::traffic(report.total.volume()),
    ))?;
    for missing in &report.missing {
        output::line(format!("missing {} {}: {}", units::name(missing.kind), missing.name, missing.reason))?;
    }
    let mut table = Table::new(&[&by.to_uppercase(), "PACKETS", "BITS", "SHARE", "RECORDS"]);
    for row in report.rows.iter().cloned() {
        table.row([
            row.key,
            scaled(row.packets as f64, "pps"),
            scaled(row.bytes as f64 * 8.0, "bps"),
            format!("{:.1}%", 100.0 * row.packets as f64 / report.total.packets.max(1) as f64),
            row.records.to_string(),
        ]);
    }
    table.print()
}
