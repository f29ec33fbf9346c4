//! What a node that is starved or cut off costs in time.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use nix::sys::signal::Signal;

use crate::check::{Kind, Report, percentiles};
use crate::customers::HOST_LIMIT;
use crate::plan::Plan;
use crate::record::Status;
use crate::run::{Run, Setting};

/// How long starved replicas run at a time.
const SLICE: Duration = Duration::from_millis(4);

/// When the replicas' need of processor time has been measured, and their ration begins.
const RATIONED: f64 = 16.0;

/// One shard with so much traffic that its replicas' time goes into merging it.
fn busy_shard(seed: u64, seconds: f64) -> Plan {
    let mut plan = Plan::silent(seed, seconds, 16, 8);
    plan.shards = 1;
    plan.background(600_000.0, 5000);
    plan
}

fn cpu(run: &Run, name: &str) -> Result<f64> {
    Ok(run.cluster.usage(name)?.0)
}

/// The cores that a replica uses when nothing is wrong.
fn measure_need(run: &mut Run) -> Result<f64> {
    let before = cpu(run.at(RATIONED - 8.0), "aggregator-0-0")?;
    let need = (cpu(run.at(RATIONED), "aggregator-0-0")? - before) / 8.0;
    run.report.figure(format!("a replica needs {need:.2} cores"));
    Ok(need)
}

/// Holds the replicas to so many cores each, by stopping them all whenever the first has had more.
fn ration(run: &Run, cores: f64, until: f64) -> Result<()> {
    let replicas = run.cluster.names("aggregator");
    let signal = |signal| replicas.iter().try_for_each(|name| run.cluster.signal(name, signal));
    let (from, start) = (run.clock.now(), cpu(run, &replicas[0])?);
    while run.clock.now() < until {
        signal(Signal::SIGSTOP)?;
        while cpu(run, &replicas[0])? - start > (run.clock.now() - from) * cores {
            sleep(SLICE);
        }
        signal(Signal::SIGCONT)?;
        sleep(SLICE);
    }
    Ok(())
}

/// All replicas of a shard get half the processor time that they need, for 20 s. Floods are blocked meanwhile, and
/// afterwards new windows are complete at once and the old ones are mended.
pub(super) fn starved_replicas(setting: &Setting) -> Result<Report> {
    const FED: f64 = RATIONED + 20.0;
    let mut plan = busy_shard(setting.seed, 80.0);
    for index in 0..60 {
        let (victim, onset) = (plan.victim(), plan.phase(12.0 + f64::from(index) / 2.0));
        plan.flood(victim, HOST_LIMIT * 2.05, onset..onset + 2.0 + f64::from(index % 3) * 4.0);
    }
    let mut run = Run::start(setting, plan)?;
    let need = measure_need(&mut run)?;
    ration(&run, need / 2.0, FED)?;
    run.record.outages.push(RATIONED..FED);
    let mended = "windows are complete once replicas have time again";
    run.at(FED + 25.0)
        .expect_windows(RATIONED as i64..FED as i64 + 10, mended, |body| body.status == Status::Complete);
    run.finish()
}

/// After 6 s at half their need, replicas have only a third more than it. Overload must not keep itself going.
pub(super) fn tight_recovery(setting: &Setting) -> Result<Report> {
    const FED: f64 = RATIONED + 6.0;
    let mut run = Run::start(setting, busy_shard(setting.seed, 80.0))?;
    let need = measure_need(&mut run)?;
    ration(&run, need / 2.0, FED)?;
    ration(&run, need * 4.0 / 3.0, 79.0)?;
    run.record.outages.push(RATIONED..FED + 10.0);
    run.finish()
}

/// A node of each kind is cut off in turn, with floods starting from just before until its peers have given it up.
pub(super) fn one_node_cut(setting: &Setting) -> Result<Report> {
    let kinds = [
        "leader",
        "follower",
        "aggregator-0-0",
        "aggregator-0-1",
        "aggregator-0-2",
        "collector-1",
        "enforcer-0",
    ];
    let times = || (0..kinds.len()).map(|round| 10.0 + 14.0 * round as f64);
    let mut plan = Plan::usual(setting.seed, 108.0);
    plan.shards = 1;
    for time in times() {
        (0..40).for_each(|index| _ = plan.host_flood(time - 1.0 + f64::from(index / 8), time + 8.0));
    }
    let mut run = Run::start(setting, plan)?;
    for (kind, time) in kinds.into_iter().zip(times()) {
        let [leader, follower, _] = run.at(time - 0.5).controllers()?;
        let name = match kind {
            "leader" => &leader,
            "follower" => &follower,
            name => name,
        };
        run.at(time).isolate(name)?;
        run.at(time + 7.0).heal(name)?;
        run.comes_back(name);
    }
    let (mut report, blocked) = run.finish_timed()?;
    for (kind, time) in kinds.into_iter().zip(times()) {
        let floods = blocked.iter().filter(|flood| (time - 1.0..time + 5.0).contains(&flood.onset));
        let [median, _, longest] =
            percentiles(floods.map(|flood| flood.stated)).unwrap_or([f64::INFINITY; 3]);
        let text = format!("{kind} cut off: blocked in {median:.3} s at the median, {longest:.3} s at most");
        if longest > 2.0 {
            report.add(Kind::Late, "through one failure, time to block is 2 s at most", text.clone());
        }
        report.line(text);
    }
    Ok(report)
}
