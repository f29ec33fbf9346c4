//! The command line.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::api::Api;
use crate::check::Report;
use crate::cluster::Cluster;
use crate::plan::Plan;
use crate::run::{Run, Setting};

/// A shard, a collector and an enforcer join under load. No count and no rule may suffer.
pub(super) fn growth(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 40.0);
    for index in 0..40 {
        plan.host_flood(7.0 + f64::from(index) / 2.0, 40.0);
    }
    let mut run = Run::start(setting, plan)?;
    run.at(12.0).add(&["shard", "collector", "enforcer"])?;
    run.record.disturbed.push(14.0..run.clock.now() + 1.0);
    let (_, listing) = run.at(35.0).get("enforcer-2", "/api/v1/filters");
    let filters = listing["filters"].as_array().map(Vec::len);
    run.expect(filters == Some(40), "a new enforcer gets every rule", format!("{filters:?} of 40"));
    run.finish()
}

/// Starts a command, and waits for it to print a line that has `word`.
fn until_printed(command: &mut Command, word: &'static str) -> Result<Child> {
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let lines = BufReader::new(child.stdout.take().context("it is piped")?).lines();
    let (printed, heard) = mpsc::channel();
    std::thread::spawn(move || {
        lines
            .map_while(Result::ok)
            .filter(|line| line.contains(word))
            .for_each(|line| _ = printed.send(line));
    });
    heard
        .recv_timeout(Duration::from_secs(60))
        .with_context(|| format!("{command:?} never printed `{word}`"))?;
    Ok(child)
}

/// Stops a command, and expects it to leave no process behind in this namespace.
fn stop(mut child: Child, signal: Signal) -> Result<()> {
    kill(Pid::from_raw(child.id() as i32), signal)?;
    let status = child.wait()?;
    let processes = fs::read_dir("/proc")?.flatten().filter(|entry| entry.path().join("cmdline").exists());
    let others = processes.filter_map(|entry| entry.file_name().to_str()?.parse::<u32>().ok());
    let left: Vec<u32> = others.filter(|&id| id != std::process::id()).collect();
    ensure!(status.success() && left.is_empty(), "after {signal} it ended with {status} and left {left:?}");
    Ok(())
}

/// `up`, `demo`, and the exit codes of the commands that ask a cluster.
pub(super) fn commands(setting: &Setting) -> Result<Report> {
    let cluster = Cluster::init(&setting.binary, &setting.folder, &Plan::silent(setting.seed, 0.0, 0, 2))?;
    let exits = |words: &[&str], code: i32| -> Result<()> {
        let ended = cluster.command(words[0]).args(&words[1..]).output()?;
        ensure!(ended.status.code() == Some(code), "{words:?} should exit with {code}: {ended:?}");
        Ok(())
    };
    exits(&["check"], 0)?;
    exits(&["status"], 3)?;
    exits(&["run", "nobody"], 1)?;
    for signal in [Signal::SIGTERM, Signal::SIGINT] {
        let up = until_printed(&mut cluster.command("up"), "ready")?;
        for node in &cluster.nodes {
            let (code, _) = Api::new("").send("GET", &format!("{}/healthz", node.http), None)?;
            ensure!(code == 200, "after `ready`, {} answers {code}", node.name);
            ensure!(
                node.data_dir.starts_with(setting.folder.join("cluster")),
                "{} stores elsewhere",
                node.name
            );
        }
        exits(&["rules", "add", "172.16.0.1"], 0)?;
        exits(&["rules", "add", "203.0.113.1"], 1)?;
        exits(&["rules", "show", "172.16.0.1"], 0)?;
        exits(&["rules", "withdraw", "172.16.0.1"], 0)?;
        exits(&["explain", "203.0.113.1"], 5)?;
        std::thread::sleep(Duration::from_secs(3));
        exits(&["top", "--json"], 0)?;
        exits(&["status"], 0)?;
        stop(up, signal)?;
    }
    stop(until_printed(Command::new(&setting.binary).arg("demo"), "http://")?, Signal::SIGINT)?;
    let mut report = Report::default();
    report.figure("up and demo start, serve and stop".into());
    Ok(report)
}
