//! Checks a floodwall binary against its promises, from outside. See `README.md`.

mod api;
mod check;
mod cluster;
mod customers;
mod dealings;
mod encode;
mod fleet;
mod flowspec;
mod matches;
mod packet;
mod plan;
mod record;
mod routers;
mod run;
mod scenarios;
mod truth;
mod untidy;
mod watch;

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result};
use clap::Parser;

use crate::run::Setting;
use crate::scenarios::{SCRIPTED, soak};

/// How many pieces of evidence are printed for each broken promise.
const SHOWN: usize = 6;

/// Runs floodwall clusters under load and faults, and checks their answers. Needs root, `ip` and `nft`.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
struct Options {
    #[command(subcommand)]
    fleet: Option<fleet::Step>,
    /// The floodwall binary.
    #[arg(required = true)]
    floodwall: Option<PathBuf>,
    /// Scenarios by name. The default is all but those that take many minutes.
    scenarios: Vec<String>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many scenarios run at once.
    #[arg(long, default_value_t = 4)]
    jobs: usize,
    /// Where each run gets a folder. A failed one keeps its logs, data and record.
    #[arg(long, default_value = "target/checker")]
    out: PathBuf,
    /// Report missed deadlines but fail only on wrong answers, for a busy machine.
    #[arg(long)]
    no_deadlines: bool,
    /// The binary of the last release, for `upgrade`.
    #[arg(long)]
    previous: Option<PathBuf>,
    #[command(flatten)]
    soak: soak::Options,
    /// Set for the child that runs one scenario, inside its namespaces.
    #[arg(long, hide = true)]
    inside: Option<String>,
}

impl Options {
    fn binary(&self) -> Result<PathBuf> {
        let path = self.floodwall.as_ref().context("no floodwall binary is named")?;
        path.canonicalize().with_context(|| format!("{} is no file", path.display()))
    }

    fn folder(&self, scenario: &str) -> Result<PathBuf> {
        Ok(std::path::absolute(self.out.join(format!("{scenario}-{}", self.seed)))?)
    }
}

fn main() -> Result<ExitCode> {
    let options = Options::parse();
    let passed = match (&options.fleet, &options.inside) {
        (Some(step), _) => step.run()?,
        (None, Some(name)) => one(&options, name)?,
        (None, None) => suite(&options)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn one(options: &Options, name: &str) -> Result<bool> {
    let (binary, folder) = (options.binary()?, options.folder(name)?);
    let (seed, soak, previous) = (options.seed, options.soak, options.previous.clone());
    let setting = Setting { binary, previous, folder, seed, soak };
    let report = scenarios::find(name)?(&setting)?;
    fs::write(setting.folder.join("findings.txt"), report.text(usize::MAX))?;
    eprintln!("{}", report.text(SHOWN));
    Ok(report.passes(!options.no_deadlines))
}

fn suite(options: &Options) -> Result<bool> {
    options.binary()?;
    let mut names: Vec<&str> = options.scenarios.iter().map(String::as_str).collect();
    if names.is_empty() {
        names.extend(SCRIPTED.iter().map(|(name, _)| name));
    }
    for name in &names {
        scenarios::find(name)?;
    }
    let (queue, passes) = (Mutex::new(names.iter()), AtomicUsize::new(0));
    let next = || queue.lock().ok()?.next();
    std::thread::scope(|scope| {
        for _ in 0..options.jobs {
            scope.spawn(|| {
                while let Some(name) = next() {
                    match isolated(options, name) {
                        Ok(passed) => _ = passes.fetch_add(usize::from(passed), Ordering::Relaxed),
                        Err(error) => println!("FAIL {name}: {error:#}"),
                    }
                }
            });
        }
    });
    let passes = passes.into_inner();
    println!("{passes} of {} passed", names.len());
    Ok(passes == names.len())
}

/// Runs a scenario in namespaces of its own, so that nothing it starts, mounts or cuts outlives it.
fn isolated(options: &Options, name: &str) -> Result<bool> {
    let folder = options.folder(name)?;
    if folder.exists() {
        fs::remove_dir_all(&folder)?;
    }
    fs::create_dir_all(&folder)?;
    let mut command = Command::new("unshare");
    command.args(["--net", "--mount", "--pid", "--mount-proc", "--kill-child"]).arg(std::env::current_exe()?);
    command.args(["--inside", name]).args(std::env::args_os().skip(1));
    let output =
        command.stdout(File::create(folder.join("timeline.txt"))?).output().context("cannot run unshare")?;
    let (report, seed) = (String::from_utf8_lossy(&output.stderr), options.seed);
    if output.status.success() {
        print!("PASS {name}, seed {seed}: {report}");
        fs::remove_dir_all(&folder)?;
    } else {
        println!("FAIL {name}, seed {seed}: {report}  kept in {}", folder.display());
        fs::write(folder.join("report.txt"), &*report)?;
    }
    Ok(output.status.success())
}
