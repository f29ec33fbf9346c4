//! `floodwall bench`: plays a load at a cluster, checks its answers, and prints times and costs.

use std::io::{Write, stdout};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, ensure};
use floodwall_bench::{BenchRun, Fault, FaultKind, LocalCluster, Outage, Recording, Sizes, judge};
use floodwall_config::Config;
use floodwall_model::Role;
use floodwall_traffic::{FloodSpec, Scenario, World};

use crate::load::{self, Load, Part};

/// How long a killed or paused node stays away.
const FAULT_MS: i64 = 5000;
/// The floods that are added around a fault, as a share of the customers, and at most. Many faults share twice as many.
const FAULT_FLOODS: (u32, u32) = (10, 200);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// How many collectors [default: the scenario's, or three to twenty routers]
    #[arg(long, value_name = "N")]
    collectors: Option<u32>,
    /// How many shards [default: the scenario's, or enough for the traffic]
    #[arg(long, value_name = "N")]
    shards: Option<u32>,
    /// How many enforcers [default: the scenario's, or 2]
    #[arg(long, value_name = "N")]
    enforcers: Option<u32>,
    /// How many dashboards are open [default: the scenario's, or none]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(..=1000))]
    dashboards: Option<u32>,
    /// Kill these nodes in turn, among extra floods, and restart each 5 s later: names, roles, or `leader`
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    kill: Vec<String>,
    /// The same, but pause each node and continue it
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    pause: Vec<String>,
    /// For the middle third of the run, hold each aggregator to this part of the CPU that it was using
    #[arg(long, value_name = "PART", conflicts_with_all = ["kill", "pause"])]
    hold_aggregators: Option<f64>,
    /// The same for each collector
    #[arg(long, value_name = "PART", conflicts_with_all = ["kill", "pause", "hold_aggregators"])]
    hold_collectors: Option<f64>,
    /// Set these keys of [limits], such as customer_pps=1G,outbound_pps=500k,unlisted_pps=1M, to see what they cost
    #[arg(long, value_name = "NAME=RATE", value_delimiter = ',', conflicts_with = "attach")]
    limits: Vec<String>,
    /// Run the cluster from another build of floodwall
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Leave the cluster's folder and logs behind
    #[arg(long)]
    keep: bool,
    /// End the nodes with SIGTERM and wait for them, so that an instrumented build writes its profile
    #[arg(long, conflicts_with = "attach")]
    stop_in_order: bool,
    /// Write the whole result, with every flood's times, to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    #[command(flatten)]
    load: Load,
    #[command(flatten)]
    part: Part,
    /// Measure the cluster that is running from this folder, with the scenario's customer file
    #[arg(long, value_name = "DIR", conflicts_with_all = ["collectors", "shards", "enforcers", "kill", "pause", "hold_aggregators", "hold_collectors", "binary", "keep"])]
    attach: Option<PathBuf>,
    /// Report drops to enforcers A up to B only, and list only their filters. The process that has the first watches the cluster
    #[arg(long, value_name = "A..B", value_parser = load::parse_range, requires_all = ["attach", "only"], help_heading = "Several machines")]
    edges: Option<Range<usize>>,
    /// List the edges' filters this many seconds into the run too, such as just before you wipe some
    #[arg(long, value_name = "SECOND", requires = "attach", help_heading = "Several machines")]
    list_at: Option<u32>,
    /// Play nothing: join the files that `--save` wrote on each machine, and judge them
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["attach", "Load", "Part"])]
    judge: Vec<PathBuf>,
    /// A JSON list of the failures that you caused during the run that is judged
    #[arg(long, value_name = "FILE", requires = "judge")]
    outages: Option<PathBuf>,
}

pub(crate) fn run(mut args: Args) -> Result<()> {
    let json = args.json.take();
    if let [first, others @ ..] = &args.judge[..] {
        let mut recording = Recording::load(first)?;
        others.iter().try_for_each(|path| recording.join(Recording::load(path)?))?;
        let outages = args.outages.as_deref().map_or(Ok(Vec::new()), Outage::load)?;
        return conclude(&World::new(recording.scenario().clone())?, &recording, &outages, json.as_deref());
    }
    let (save, is_whole) = (args.part.save.clone(), args.part.is_whole());
    ensure!(is_whole || save.is_some(), "--only needs --save: a part of the truth cannot be judged alone");
    let (world, recording) = record(args)?;
    save.iter().try_for_each(|path| recording.save(path))?;
    if is_whole { conclude(&world, &recording, &[], json.as_deref()) } else { Ok(()) }
}

fn record(args: Args) -> Result<(Arc<World>, Recording)> {
    let mut scenario = args.load.scenario()?;
    let held = [(Role::Aggregator, args.hold_aggregators), (Role::Collector, args.hold_collectors)];
    let held = held.into_iter().find_map(|(role, part)| Some((role, part?)));
    if let Some((role, part)) = held {
        ensure!((0.01..=1.0).contains(&part), "--hold-{role}s must be 0.01 to 1");
    }
    let kinds =
        args.kill.into_iter().map(FaultKind::Kill).chain(args.pause.into_iter().map(FaultKind::Pause));
    let mut faults = plan_faults(&mut scenario, kinds.collect())?;
    let third_ms = i64::from(scenario.seconds) * 1000 / 3;
    let held = held.map(|(role, part)| FaultKind::Hold(role, part));
    faults.extend(held.map(|kind| Fault { kind, during: third_ms..2 * third_ms }));
    let dashboards = args.dashboards.unwrap_or(scenario.cluster.dashboards);
    let world = Arc::new(World::new(scenario)?);
    let interrupted = &*load::interruption()?;

    let mut cluster = None;
    let mut api = if let Some(dir) = &args.attach {
        let api = load::attach(dir, &args.part)?;
        // The machines that only play routers need not have the customer file.
        if args.edges.as_ref().is_none_or(|edges| edges.start == 0) {
            ensure!(
                load::is_made_for(&world, &Config::load(dir)?.plan()?.customers),
                "{} does not have this load's customer file; `floodwall sim --write-customers` writes it, given the same options",
                dir.display()
            );
        }
        api
    } else {
        let fitting = Sizes::fitting(&world);
        let sizes = Sizes {
            collectors: args.collectors.unwrap_or(fitting.collectors),
            shards: args.shards.unwrap_or(fitting.shards),
            enforcers: args.enforcers.unwrap_or(fitting.enforcers),
        };
        let cluster = cluster.insert(LocalCluster::init(
            &args.binary.map_or_else(std::env::current_exe, Ok)?,
            &world,
            sizes,
        )?);
        for limit in &args.limits {
            let (name, rate) = limit.split_once('=').context("--limits takes NAME=RATE")?;
            cluster.set_limit(name, rate)?;
        }
        if args.keep {
            eprintln!("The cluster's folder and logs are in {}", cluster.keep_folder().display());
        }
        let api = cluster.api()?;
        let took = cluster.start(&api, || interrupted.load(Ordering::Relaxed))?.as_secs_f64();
        eprintln!("The cluster serves {} prefixes after {took:.1} s.", world.customers().rows().len());
        api
    };
    api.allow_for(world.customers().rows().len());
    eprintln!("Playing {} floods over {} s.", world.floods().len(), world.scenario().seconds);
    let (start, collectors) = (args.part.start(), args.part.collectors());
    let run = BenchRun {
        api: &api,
        world: &world,
        start,
        collectors,
        edges: args.edges.unwrap_or(0..usize::MAX),
        list_at: args.list_at.map(|second| start.plus_ms(i64::from(second) * 1000)),
        from: args.part.from,
        dashboards,
        faults,
        interrupted,
    };
    let recording = run.record(cluster.as_mut())?;
    cluster.as_mut().filter(|_| args.stop_in_order).map_or(Ok(()), LocalCluster::stop)?;
    Ok((world, recording))
}

/// Spreads nodes' faults evenly over the run, with more floods like the first that start within a second of each.
fn plan_faults(scenario: &mut Scenario, kinds: Vec<FaultKind>) -> Result<Vec<Fault>> {
    let (faults, like) = (kinds.len() as u32, scenario.floods.first().cloned().unwrap_or_default());
    let between_ms = i64::from(scenario.seconds) * 1000 / i64::from(faults + 1);
    let least = FAULT_MS / 1000 + 2;
    ensure!(
        faults < 2 || between_ms >= least * 1000,
        "{faults} faults need --seconds {}",
        least * i64::from(faults + 1)
    );
    let plan = |(kind, turn): (FaultKind, i64)| {
        let count =
            (scenario.network.customers / FAULT_FLOODS.0).min(FAULT_FLOODS.1).div_ceil(faults.div_ceil(2));
        let (at_ms, like) = (turn * between_ms, like.clone());
        let start = (at_ms as f64 / 1000.0 - 1.0).max(0.0);
        scenario.floods.push(FloodSpec { count, target: None, start, start_within: 2.0, ..like });
        Fault { kind, during: at_ms..at_ms + FAULT_MS }
    };
    Ok(kinds.into_iter().zip(1..).map(plan).collect())
}

fn conclude(world: &World, recording: &Recording, outages: &[Outage], json: Option<&Path>) -> Result<()> {
    let report = judge(world, recording, outages)?;
    writeln!(stdout(), "{report}")?;
    if let Some(path) = json {
        std::fs::write(path, serde_json::to_vec(&report)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    ensure!(report.passed(), "the cluster gave wrong answers");
    Ok(())
}
