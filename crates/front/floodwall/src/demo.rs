//! `floodwall demo`: a small cluster and simulated routers, in a temporary folder.

use std::io::{Write, stdout};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result};
use floodwall_bench::{LocalCluster, Sizes, Traffic};
use floodwall_model::Role;
use floodwall_traffic::{Scenario, World, wall_clock};

use crate::load;
use crate::narrator::Narrator;

/// Time for the routers to open their sockets.
const LEAD_MS: i64 = 300;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Stop after this long [default: on Ctrl-C, or after a day]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    seconds: Option<u32>,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let interrupted = load::interruption()?;
    let is_interrupted = || interrupted.load(Ordering::Relaxed);
    let mut scenario = Scenario::parse(include_str!("../../../../scenarios/demo.toml"))?;
    scenario.seconds = args.seconds.unwrap_or(scenario.seconds);
    let world = Arc::new(World::new(scenario)?);

    let mut cluster = LocalCluster::init(&std::env::current_exe()?, &world, Sizes::fitting(&world))?;
    let api = cluster.api()?;
    let mut out = stdout();
    writeln!(out, "Starting a cluster in {}", cluster.dir().display())?;
    cluster.start(&api, is_interrupted)?;
    let controller = api.with_role(Role::Controller).next().context("the cluster has no controller")?;
    writeln!(out, "ready\n\nDashboard: {}/#token={}\n", controller.http, api.token())?;
    writeln!(out, "In another terminal, try: floodwall top {}", cluster.dir().display())?;
    writeln!(out, "Ctrl-C stops the cluster and removes its folder.\n")?;

    let start = wall_clock().plus_ms(LEAD_MS);
    let mut traffic =
        Traffic::start(&api, &world, start, 0..usize::MAX, None, api.with_role(Role::Enforcer).next())?;
    let mut narrator = Narrator::new(&world, start);
    while !traffic.is_finished() && !is_interrupted() {
        let changes = traffic.step();
        narrator.tell(&mut out, &changes)?;
    }
    Ok(())
}
