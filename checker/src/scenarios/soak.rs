//! Random floods and random faults, for as long and at as high a load as is asked.
//!
//! Faults come in rounds. A round harms at most one controller, one replica of each shard, one collector and
//! one enforcer, so every majority stands and every deadline holds throughout.

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::check::Report;
use crate::cluster::Disk;
use crate::customers::HOST_LIMIT;
use crate::plan::{Plan, UDP};
use crate::run::{Run, Setting};

/// The last part of the run, which has no faults, so that the rules can be seen to go.
pub(crate) const CALM: f64 = 85.0;

#[derive(Clone, Copy, clap::Args)]
#[group(id = "soak")]
#[command(next_help_heading = "Soak")]
pub(crate) struct Options {
    #[command(flatten)]
    pub load: Load,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(4..))]
    collectors: u16,
    #[arg(long, default_value_t = 3)]
    enforcers: u16,
}

#[derive(Clone, Copy, clap::Args, Serialize, Deserialize)]
pub(crate) struct Load {
    /// How long floods and faults go on. 85 calm seconds follow.
    #[arg(long, default_value_t = 120)]
    pub seconds: u32,
    /// Everyday records a second.
    #[arg(long, default_value_t = 50_000)]
    pub rate: u32,
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(8..))]
    pub routers: u16,
    #[arg(long, default_value_t = 2)]
    pub shards: u16,
    /// Customers of 400 addresses each.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u16).range(1..=32_768))]
    pub customers: u16,
    /// New floods a minute.
    #[arg(long, default_value_t = 60)]
    pub floods: u32,
    /// On several machines, the second from which one victim has 40% of the records, for a minute.
    #[arg(long)]
    pub hot_victim: Option<u32>,
}

#[derive(Clone, Copy, PartialEq, Debug)]
pub(crate) enum Trouble {
    Restart(Disk),
    Pause,
    Cut { sending: bool, receiving: bool },
    ClockStep(i64),
}

pub(super) fn soak(setting: &Setting) -> Result<Report> {
    let end = 10.0 + f64::from(setting.soak.load.seconds);
    let mut run = Run::start(setting, plan(setting, end))?;
    let mut random = StdRng::seed_from_u64(!setting.seed);
    let shards = (0..setting.soak.load.shards).map(|shard| format!("aggregator-{shard}-"));
    let roles = ["controller", "collector", "enforcer"].map(String::from);
    let groups: Vec<Vec<String>> = shards.chain(roles).map(|prefix| run.cluster.names(&prefix)).collect();
    for name in run.at(3.0).cluster.names("") {
        run.cluster.copy_disk(&name)?;
    }
    let mut time = 10.0;
    while time + 10.0 < end {
        let mut round = Vec::new();
        for group in &groups {
            if random.random_bool(0.5) {
                round.extend(group.choose(&mut random).map(|name| (name, trouble(&mut random))));
            }
        }
        for &(name, trouble) in &round {
            time += random.random_range(0.0..0.5);
            begin(run.at(time), name, trouble)?;
        }
        time += random.random_range(0.0..7.0);
        for &(name, trouble) in &round {
            time += random.random_range(0.0..0.5);
            undo(run.at(time), name, trouble)?;
        }
        round.iter().for_each(|(name, _)| run.comes_back(name));
        time = run.clock.now().max(time) + random.random_range(4.0..12.0);
    }
    run.report.figure(format!("{} faults", run.record.faults.len()));
    run.finish()
}

fn plan(setting: &Setting, end: f64) -> Plan {
    let (options, load) = (setting.soak, setting.soak.load);
    let mut plan = Plan::silent(setting.seed, end + CALM, load.routers.into(), options.collectors.into());
    (plan.shards, plan.enforcers) = (load.shards.into(), options.enforcers.into());
    plan.background(load.rate.into(), load.customers.into());
    for router in &mut plan.routers {
        router.clock_error_ms = plan.random.random_range(-2000..2000);
        router.duplicate = 0.01;
    }
    for index in 0..load.floods * load.seconds / 60 {
        let from = plan.random.random_range(8..end as u32 - 3).into();
        let until = end.min(from + f64::from(plan.random.random_range(4..60)));
        plan.host_flood(from, until);
        if index % 10 == 0 {
            let innocent = plan.victim();
            plan.traffic(innocent, UDP, HOST_LIMIT * 0.85, from..until);
        }
    }
    plan
}

pub(crate) fn trouble(random: &mut StdRng) -> Trouble {
    match random.random_range(0..8) {
        0 => Trouble::Restart(Disk::Own),
        1 => Trouble::Restart(Disk::Old),
        2 => Trouble::Restart(Disk::Empty),
        3 => Trouble::Pause,
        4 => Trouble::Cut { sending: true, receiving: true },
        5 => Trouble::Cut { sending: true, receiving: false },
        6 => Trouble::Cut { sending: false, receiving: true },
        _ => Trouble::ClockStep(random.random_range(-100_000..100_000)),
    }
}

fn begin(run: &mut Run, name: &str, trouble: Trouble) -> Result<()> {
    match trouble {
        Trouble::Restart(_) => run.kill(name),
        Trouble::Pause => run.pause(name),
        Trouble::Cut { sending, receiving } => run.cut(name, sending.then_some(""), receiving.then_some("")),
        Trouble::ClockStep(error_ms) => {
            println!("{:8.2} {name}: its clock steps by {error_ms} ms", run.clock.now());
            run.cluster.skew(name, error_ms)
        }
    }
}

fn undo(run: &mut Run, name: &str, trouble: Trouble) -> Result<()> {
    match trouble {
        Trouble::Restart(disk) => run.restart(name, disk),
        Trouble::Pause => run.resume(name),
        Trouble::Cut { .. } => run.heal(name),
        Trouble::ClockStep(_) => run.cluster.skew(name, 0),
    }
}
