//! `floodwall status`: the health of the nodes and routers. It exits with 4 if anything needs attention.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use floodwall_api::routes::cluster::{Exporter, Exporters, Node, Status};
use floodwall_api::routes::rules::Rules;
use floodwall_api::traffic::Report;
use floodwall_model::{ExporterCounters, ExporterHealth, ExporterState};
use serde::Serialize;

use crate::client::{Client, Cluster, Route};
use crate::output::{self, Exit, Table, or_dash};
use crate::units;

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// List every router, in place of the nodes
    #[arg(long)]
    exporters: bool,
}

#[derive(Serialize)]
struct Health {
    #[serde(flatten)]
    status: Status,
    exporters: Vec<Exporter>,
    problems: Vec<String>,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let client = args.cluster.connect()?;
    let status: Status = client.get(Route::new("status"))?;
    let Exporters { exporters, .. } = client.get(Route::new("exporters"))?;
    let rules = status.leader.as_ref().and_then(|_| client.get::<Rules>(Route::new("rules")).ok());
    let problems = problems(&client, &status, &exporters, rules.as_ref());
    let health = Health { status, exporters, problems };
    if args.cluster.json {
        output::json(&health)?;
    } else {
        let Health { status, exporters, .. } = &health;
        if args.exporters { exporter_table(exporters) } else { node_table(&status.nodes) }.print()?;
        output::line(format!(
            "\nLeader: {}. Plan: {}. Routers: {}. Rules: {}. Seen from {}.",
            or_dash(status.leader.as_ref()),
            or_dash(status.plan),
            exporters.iter().map(|one| one.health.address).collect::<BTreeSet<_>>().len(),
            or_dash(rules.map(|rules| format!("{} of {}", rules.rules.len(), rules.budget))),
            status.controller,
        ))?;
        health.problems.iter().try_for_each(|problem| output::line(format!("problem: {problem}")))?;
    }
    ensure!(health.problems.is_empty(), Exit::Degraded(health.problems.len()));
    Ok(())
}

fn problems(client: &Client, status: &Status, exporters: &[Exporter], rules: Option<&Rules>) -> Vec<String> {
    let mut problems = Vec::new();
    match rules {
        None => problems.push("the controllers have no leader, so no rule can change".into()),
        Some(rules) if rules.paused => problems.push("blocking is paused".into()),
        Some(_) => {}
    }
    for node in &status.nodes {
        problems.extend((!node.ready).then(|| format!("{} is {}", node.name, state(node))));
        let trouble = node.detail.as_ref().and_then(|detail| detail["trouble"].as_str());
        problems.extend(trouble.map(|trouble| format!("{}: {trouble}", node.name)));
    }
    for Exporter { collector, health } in exporters {
        if matches!(health.state, ExporterState::Silent | ExporterState::Gone) {
            let seconds = health.last_heard_ms_ago / 1000;
            problems.push(format!("router {} has sent {collector} nothing for {seconds} s", health.address));
        } else if is_uncounted(health) {
            problems.push(format!(
                "router {} is not counted: {}",
                health.address,
                health.warnings.join("; ")
            ));
        }
    }
    match client.get::<Report>(Route::new("windows/latest").with("by", "protocol")) {
        Ok(latest) if latest.stale => {
            problems.push(format!("the latest window is {} s old", latest.age_ms / 1000))
        }
        Ok(_) => {}
        Err(_) => problems.push("the latest window cannot be had; `floodwall top` says why".into()),
    }
    problems
}

/// It sends flows, and none has lately had a sampling rate to be counted by.
fn is_uncounted(health: &ExporterHealth) -> bool {
    let ExporterCounters { unknown_templates, unknown_rate_records, filtered_records, .. } = health.counters;
    health.sampling_rates.is_empty()
        && !health.warnings.is_empty()
        && unknown_templates + unknown_rate_records + filtered_records > 0
}

fn state(node: &Node) -> &'static str {
    match (node.up, node.ready) {
        (true, true) => "up",
        (true, false) => "catching up",
        (false, _) => "down",
    }
}

fn node_table(nodes: &[Node]) -> Table {
    let mut table = Table::new(&["NODE", "ROLE", "SHARD", "STATE", "SINCE", "PLAN", "CLOCK"]);
    for node in nodes {
        table.row([
            node.name.to_string(),
            node.role.to_string(),
            or_dash(node.shard),
            state(node).into(),
            or_dash(node.since.map(units::moment)),
            or_dash(node.plan),
            clock(node.clock_error_ms),
        ]);
    }
    table
}

fn exporter_table(exporters: &[Exporter]) -> Table {
    let mut table = Table::new(&[
        "ROUTER",
        "COLLECTOR",
        "STATE",
        "FORMAT",
        "SAMPLING",
        "RECORDS",
        "CLOCK",
        "LAG",
        "LOST",
        "WARNINGS",
    ]);
    for Exporter { collector, health } in exporters {
        table.row([
            health.address.to_string(),
            collector.to_string(),
            units::name(health.state),
            health.formats.join(" "),
            health.sampling_rates.iter().map(|rate| format!("1:{rate}")).collect::<Vec<_>>().join(" "),
            format!("{}/s", health.records_per_second),
            clock(health.clock_error_ms),
            format!("{} ms", health.export_lag_ms),
            or_dash(health.loss_known.then_some(health.counters.lost)),
            health.warnings.join("; "),
        ]);
    }
    table
}

fn clock(error_ms: Option<i64>) -> String {
    or_dash(error_ms.map(|ms| format!("{ms:+} ms")))
}
