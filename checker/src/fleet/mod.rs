//! A soak on several machines.
//!
//! No machine tells another what to do. `prepare` writes a folder that is copied to all of them, and from its seed
//! each works out the same traffic and the same faults. Each host's `play` runs that host's nodes, their routers
//! and their share of the faults. One `observe` asks and listens. All write what happens to files as they go, and
//! `judge` reads those. The machines' own clocks must agree within 10 ms: they are the truth.

mod events;
mod goals;
mod host;
mod judge;
mod observer;
mod stages;
mod workload;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use ureq::tls::Certificate;

pub(crate) use self::judge::judge;
pub(crate) use self::stages::Stages;
use crate::api::Api;
use crate::cluster::{self, Node, output};
use crate::scenarios::soak::Load;

#[derive(clap::Subcommand)]
pub(crate) enum Step {
    /// Write the folder for a soak on several machines. Copy it to each.
    Prepare {
        floodwall: PathBuf,
        dir: PathBuf,
        /// The hosts, as for `floodwall init`. Its `exporters` must take in 127.0.0.0/8.
        #[arg(long)]
        inventory: PathBuf,
        #[arg(long, default_value_t = 1)]
        seed: u64,
        /// The second at which the seeded faults begin. Harm from outside belongs before it.
        #[arg(long, default_value_t = 10)]
        faults_from: u32,
        #[command(flatten)]
        load: Load,
        #[command(flatten)]
        stages: Stages,
    },
    /// Run one host's nodes, routers and faults. After a power cut, run it again with the same arguments.
    Play(host::Options),
    /// Ask the controllers and one enforcer of each host, until the run ends.
    Observe {
        dir: PathBuf,
        /// The Unix second at which traffic starts.
        #[arg(long)]
        start: i64,
        /// The folder for its record.
        #[arg(long)]
        out: PathBuf,
    },
    /// Check the records of every `play` and of `observe` against the promises.
    Judge {
        dir: PathBuf,
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// The harm that was done from outside.
        #[arg(long)]
        timeline: Option<PathBuf>,
        /// The nanoseconds a record that the judge printed for the carrier's load on like machines.
        #[arg(long)]
        carrier_ns: Option<f64>,
        /// How many pieces of evidence to print for each broken promise.
        #[arg(long, default_value_t = crate::SHOWN)]
        shown: usize,
    },
}

impl Step {
    pub(crate) fn run(&self) -> Result<bool> {
        match self {
            Self::Prepare { floodwall, dir, inventory, seed, faults_from, load, stages } => {
                prepare(floodwall, dir, inventory, *seed, *faults_from, *load, stages.clone())?;
            }
            Self::Play(options) => host::play(options)?,
            Self::Observe { dir, start, out } => observer::observe(&Setup::read(dir)?, *start, out)?,
            Self::Judge { dir, records, timeline, carrier_ns, shown } => {
                let report = judge(dir, records, timeline.as_deref(), *carrier_ns)?;
                println!("{}", report.text(*shown));
                return Ok(report.passes(true));
            }
        }
        Ok(true)
    }
}

/// All that the machines share.
#[derive(Serialize, Deserialize)]
struct Setup {
    seed: u64,
    faults_from: u32,
    load: Load,
    stages: Stages,
    nodes: Vec<Node>,
    token: String,
    authority: String,
}

impl Setup {
    fn read(dir: &Path) -> Result<Self> {
        let path = dir.join("setup.json");
        Ok(serde_json::from_slice(
            &fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?,
        )?)
    }

    fn api(&self) -> Result<Api> {
        Ok(Api::trusting(&self.token, &[Certificate::from_pem(self.authority.as_bytes())?]))
    }

    fn role(&self, role: &str) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    fn is_spared(&self, node: &Node) -> bool {
        self.stages.spared_site.as_ref() == Some(&node.place.site)
    }

    /// The enforcers that are listened to, and harmed: the first of each host.
    fn edges(&self) -> Vec<&Node> {
        let mut hosts = BTreeSet::new();
        self.role("enforcer").filter(|node| hosts.insert(&node.place.host)).collect()
    }
}

pub(crate) fn prepare(
    floodwall: &Path,
    dir: &Path,
    inventory: &Path,
    seed: u64,
    faults_from: u32,
    load: Load,
    stages: Stages,
) -> Result<()> {
    fs::create_dir_all(dir)?;
    let (cluster, customers) = (dir.join("cluster"), dir.join("customers.csv"));
    // The customers do not depend on the number of collectors, which only `init` works out.
    let plan = workload::plan(seed, load, &stages, &[false]);
    let addresses: foldhash::HashSet<_> = plan.streams.iter().flat_map(|s| &s.table).map(|s| s.to).collect();
    println!("{} rows, and traffic to {} addresses", plan.customers.rows.len(), addresses.len());
    fs::write(&customers, stages::first_customers(&plan))?;
    let mut init = Command::new(floodwall);
    init.arg("init").arg(&cluster).arg("--customers").arg(customers).arg("--inventory").arg(inventory);
    output(init.arg(format!("--shards={}", load.shards)))?;
    for bundle in fs::read_dir(cluster.join("hosts"))? {
        cluster::edit_settings(&bundle?.path(), "budget = 3000", &format!("budget = {}", workload::BUDGET))?;
    }
    let setup = Setup {
        seed,
        faults_from,
        load,
        stages,
        nodes: cluster::nodes(floodwall, &cluster)?,
        token: output(Command::new(floodwall).arg("token").arg(&cluster))?.trim().into(),
        authority: fs::read_to_string(cluster.join("secrets/authority.crt"))?,
    };
    ensure!(
        setup.role("collector").count() >= 4,
        "one collector of under four would hide too much of a flood"
    );
    ensure!(
        setup.stages.spared_site.is_none() || setup.role("collector").any(|node| setup.is_spared(node)),
        "the spared site has no collector"
    );
    Ok(fs::write(dir.join("setup.json"), serde_json::to_vec(&setup)?)?)
}
