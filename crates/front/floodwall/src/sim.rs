//! `floodwall sim`: simulated routers that export to a running cluster and obey its edge.

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, ensure};
use floodwall_bench::{Recording, Traffic};
use floodwall_config::Config;
use floodwall_model::Role;
use floodwall_traffic::{Scenario, World};

use crate::load::{self, Load, Part};
use crate::narrator::Narrator;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The folder of a running cluster
    #[arg(required_unless_present = "write_customers")]
    dir: Option<PathBuf>,
    /// Only write the scenario's own customer file, for `floodwall init`
    #[arg(long, value_name = "FILE", conflicts_with = "dir")]
    write_customers: Option<PathBuf>,
    /// The enforcer whose filters the routers obey [default: the first]
    #[arg(long, value_name = "NAME")]
    enforcer: Option<String>,
    #[command(flatten)]
    load: Load,
    #[command(flatten)]
    part: Part,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let scenario = args.load.scenario()?;
    let Some(dir) = args.dir else {
        let path = args.write_customers.context("give a cluster's folder, or --write-customers")?;
        let csv = World::new(scenario)?.customer_csv();
        return std::fs::write(&path, csv).with_context(|| format!("cannot write {}", path.display()));
    };
    let world = Arc::new(if args.part.is_whole() { fit(scenario, &dir)? } else { World::new(scenario)? });
    let api = load::attach(&dir, &args.part)?;
    let enforcer = api
        .with_role(Role::Enforcer)
        .find(|node| args.enforcer.as_ref().is_none_or(|name| *name == node.name));
    ensure!(enforcer.is_some() || args.enforcer.is_none(), "the cluster has no such enforcer");

    let interrupted = load::interruption()?;
    let start = args.part.start();
    let mut traffic = Traffic::start(&api, &world, start, args.part.collectors(), args.part.from, enforcer)?;
    let mut narrator = Narrator::new(&world, start);
    while !traffic.is_finished() && !interrupted.load(Ordering::Relaxed) {
        let changes = traffic.step();
        narrator.tell(&mut stdout(), &changes)?;
    }
    let (truth, pace, _) = traffic.finish();
    let sent = truth.exported();
    let (records, packets, bytes, datagrams) = (sent.records, sent.packets, sent.bytes, pace.datagrams);
    writeln!(
        stdout(),
        "Sent {records} records in {datagrams} datagrams, for {packets} packets and {bytes} bytes."
    )?;
    writeln!(stdout(), "generator: {pace}")?;
    let save =
        |path: PathBuf| Recording::of_routers(world.scenario().clone(), start, truth, pace).save(&path);
    args.part.save.map_or(Ok(()), save)
}

/// The scenario's own world if the cluster has its customer file, or else one over the cluster's customers.
fn fit(scenario: Scenario, dir: &Path) -> Result<World> {
    let customers = Config::load(dir)?.plan()?.customers;
    if let Some(own) = World::new(scenario.clone()).ok().filter(|own| load::is_made_for(own, &customers)) {
        return Ok(own);
    }
    let world = World::with_customers(scenario, customers)?;
    let rate = world.background_rate();
    writeln!(stdout(), "Aiming at the cluster's own customers, with {rate} background records a second.")?;
    Ok(world)
}
