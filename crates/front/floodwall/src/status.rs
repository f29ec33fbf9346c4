//! `floodwall status`: the health of the nodes and routers. It exits with 4 if anything needs attention.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use floodwall_api::routes::cluster::{Exporter, Exporters, Node, Status};
use floodwall_api::routes::problems::{Problem, Problems};
use floodwall_api::routes::rules::Rules;
use floodwall_api::traffic::Report;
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
    notes: Vec<String>,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let client = args.cluster.connect()?;
    let status: Status = client.get(Route::new("status"))?;
    let Exporters { exporters, unheard } = client.get(Route::new("exporters"))?;
    let rules = status.leader.as_ref().and_then(|_| client.get::<Rules>(Route::new("rules")).ok());
    let Problems { problems: listed, mut notes } = client.get(Route::new("problems"))?;
    notes.extend(status.drains.iter().map(crate::drain::in_words));
    let problems = problems(&client, &listed, &status, rules.as_ref());
    let health = Health { status, exporters, problems, notes };
    if args.cluster.json {
        output::json(&health)?;
    } else {
        let Health { status, exporters, .. } = &health;
        if args.exporters { exporter_table(exporters) } else { node_table(&status.nodes) }.print()?;
        output::line(format!(
            "\nLeader: {}. Plan: {}. Routers: {}{}. Rules: {}. Seen from {}.",
            or_dash(status.leader.as_ref()),
            or_dash(status.plan),
            if unheard.is_empty() { "" } else { "≥ " },
            exporters
                .iter()
                .map(|one| one.health.name.as_ref().ok_or(one.health.address))
                .collect::<BTreeSet<_>>()
                .len(),
            or_dash(rules.map(|rules| format!("{} of {}", rules.rules.len(), or_dash(rules.budget)))),
            status.controller,
        ))?;
        health.notes.iter().try_for_each(|note| output::line(format!("note: {note}")))?;
        health.problems.iter().try_for_each(|problem| output::line(format!("problem: {problem}")))?;
    }
    ensure!(health.problems.is_empty(), Exit::Degraded(health.problems.len()));
    Ok(())
}

fn problems(client: &Client, listed: &[Problem], status: &Status, rules: Option<&Rules>) -> Vec<String> {
    let lines = listed.iter().flat_map(|Problem { faults, consequence, .. }| {
        faults.iter().map(move |fault| format!("{fault}: {consequence}"))
    });
    let mut problems: Vec<_> = lines.collect();
    match rules {
        None if status.leader.is_some() => {
            problems.push("the rules cannot be read; `floodwall rules` says why".into())
        }
        Some(rules) if rules.paused => problems.push("blocking is paused".into()),
        _ => {}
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

fn state(node: &Node) -> &'static str {
    match (node.up, node.ready) {
        (true, true) => "up",
        (true, false) => "catching up",
        (false, _) => "down",
    }
}

fn node_table(nodes: &[Node]) -> Table {
    let mut table =
        Table::new(&["NODE", "ROLE", "SHARD", "STATE", "SINCE", "PLAN", "CLOCK", "EDGE", "VERSION"]);
    for node in nodes {
        table.row([
            node.name.to_string(),
            node.role.to_string(),
            or_dash(node.shard),
            [state(node), node.drained_until.map_or("", |_| ", drained")].concat(),
            or_dash(node.since.map(units::moment)),
            or_dash(node.plan),
            clock(node.clock_error_ms),
            or_dash(node.detail.as_ref().and_then(|detail| detail["edge"].as_str())),
            or_dash(node.version.as_ref()),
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
        "SLACK",
        "LOST",
        "WARNINGS",
    ]);
    for Exporter { collector, only_collector, health } in exporters {
        table.row([
            health.title(),
            if *only_collector { format!("{collector} only") } else { collector.to_string() },
            units::name(health.state),
            health.formats.join(" "),
            health.sampling_rates.iter().map(|rate| format!("1:{rate}")).collect::<Vec<_>>().join(" "),
            format!("{}/s", health.records_per_second),
            clock(health.clock_error_ms),
            format!("{} ms", health.export_lag_ms),
            format!("{} ms", health.slack_ms),
            or_dash(health.loss_known.then_some(health.counters.lost)),
            health.warnings.join("; "),
        ]);
    }
    table
}

fn clock(error_ms: Option<i64>) -> String {
    or_dash(error_ms.map(|ms| format!("{ms:+} ms")))
}
