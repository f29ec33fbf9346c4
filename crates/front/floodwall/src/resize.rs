//! `floodwall add`, `retire` and `replace`: change the nodes in a cluster's folder.
//!
//! They only edit files; `floodwall reload` applies them. That leaves the operator time to start a new
//! collector before the windows begin to wait for it.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use floodwall_config::{Config, Machine, Placement};
use floodwall_model::Role;

use crate::client::{Client, Route};
use crate::{output, reload};

#[derive(clap::Args)]
pub(crate) struct Add {
    /// The folder that `init` wrote
    dir: PathBuf,
    what: Addition,
    /// A machine, as HOST or HOST@SITE: once for each collector or enforcer, and three times for each shard
    /// [default: loopback, if the cluster is on loopback]
    #[arg(long = "on", value_name = "HOST", value_parser = parse_machine)]
    machines: Vec<Machine>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Addition {
    Collector,
    Enforcer,
    Shard,
}

#[derive(clap::Args)]
pub(crate) struct Retire {
    /// The folder that `init` wrote
    dir: PathBuf,
    /// Their names
    #[arg(required = true)]
    nodes: Vec<String>,
}

#[derive(clap::Args)]
pub(crate) struct Replace {
    /// The folder that `init` wrote
    dir: PathBuf,
    /// The machine that is gone, as `floodwall nodes` lists it
    old: String,
    /// The one that takes its place, as HOST or HOST@SITE
    #[arg(value_parser = parse_machine)]
    new: Machine,
}

fn parse_machine(text: &str) -> Result<Machine, std::convert::Infallible> {
    let (host, site) = text.split_once('@').map_or((text, None), |(host, site)| (host, Some(site.into())));
    Ok(Machine { host: host.into(), site })
}

pub(crate) fn add(Add { dir, what, mut machines }: Add) -> Result<()> {
    let (before, _turn) = Config::load_to_change(&dir)?;
    let plans = if before.has_bundles() {
        reload::check_based(&before)?
    } else {
        Client::new(&before).and_then(|client| client.get(Route::new("plans"))).ok()
    };
    let (role, together) = match what {
        Addition::Collector => (Role::Collector, 1),
        Addition::Enforcer => (Role::Enforcer, 1),
        Addition::Shard => (Role::Aggregator, 3),
    };
    if machines.is_empty() {
        ensure!(
            before.nodes().all(|node| node.host == Machine::loopback().host),
            "say with --on where to put it"
        );
        machines = vec![Machine::loopback(); together];
    } else {
        let spread =
            |group: &[Machine]| group.iter().map(|one| &one.host).collect::<BTreeSet<_>>().len() == together;
        ensure!(machines.chunks(together).all(spread), "each shard needs three different machines");
    }
    let mut nodes = Vec::new();
    for (group, shard) in machines.chunks(together).zip(before.shards()..) {
        let shard = (role == Role::Aggregator).then_some(shard);
        nodes.extend(group.iter().map(|machine| Placement {
            role,
            shard,
            machine: with_site(&before, machine),
        }));
    }
    let after = before.add(&nodes, plans.map(|it| it.retired_keys).unwrap_or_default())?;
    for node in after.nodes().skip(before.nodes().count()) {
        let flows = node.flows().map(|flows| format!(", taking flows at {flows}"));
        output::line(format!("Added {} on {}{}.", node.name, node.host, flows.unwrap_or_default()))?;
    }
    finish(&after, "Start the new nodes with `floodwall run`, then apply the change with `floodwall reload`.")
}

pub(crate) fn retire(Retire { dir, nodes }: Retire) -> Result<()> {
    let (before, _turn) = Config::load_to_change(&dir)?;
    reload::check_based(&before)?;
    let after = before.retire(&nodes)?;
    finish(&after, "Point their routers elsewhere, apply the change with `floodwall reload`, then stop them.")
}

pub(crate) fn replace(Replace { dir, old, new }: Replace) -> Result<()> {
    let (before, _turn) = Config::load_to_change(&dir)?;
    reload::check_based(&before)?;
    let after = before.replace_host(&old, &with_site(&before, &new))?;
    for (was, is) in before.nodes().zip(after.nodes()).filter_map(|(was, is)| was.flows().zip(is.flows())) {
        if was != is {
            output::line(format!("Point the routers that export to {was} at {is}."))?;
        }
    }
    finish(
        &after,
        "Apply the change with `floodwall reload`, which revokes the old keys, then enable the new machine's units floodwall@NODE.",
    )
}

/// A machine that the cluster knows keeps its site.
fn with_site(config: &Config, machine: &Machine) -> Machine {
    let known = || config.nodes().find(|node| node.host == machine.host)?.site.clone();
    Machine { host: machine.host.clone(), site: machine.site.clone().or_else(known) }
}

fn finish(config: &Config, next_steps: &str) -> Result<()> {
    config.site_risks().iter().for_each(|risk| eprintln!("warning: {risk}"));
    if let Some(bundles) =
        config.refresh_bundles().context("floodwall.toml is changed, but not the bundles")?
    {
        output::line(format!("Copy the folders in {} to their hosts again.", bundles.display()))?;
    }
    output::line(next_steps)
}
