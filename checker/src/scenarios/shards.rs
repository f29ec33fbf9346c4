//! Faults of aggregators and of disks: P4.

use anyhow::{Context, Result};

use crate::check::Report;
use crate::cluster::Disk;
use crate::plan::Plan;
use crate::record::{Period, Status};
use crate::run::{Run, Setting};

/// One replica of each shard fails in each way, as floods start. No window and no block may suffer.
pub(super) fn replica_faults(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 80.0);
    plan.shards = 1;
    let times = [10.0, 21.0, 32.0, 43.0, 54.0, 65.0];
    for time in times {
        for offset in [-1.0, 0.0, 5.0] {
            plan.host_flood(time + offset, 80.0);
        }
    }
    let mut run = Run::start(setting, plan)?;
    run.at(5.0).cluster.copy_disk("aggregator-0-2")?;
    for (step, time) in times.into_iter().enumerate() {
        let name = format!("aggregator-0-{}", step % 3);
        match (step, run.at(time)) {
            (0 | 5, run) => run.kill(&name)?,
            (1, run) => run.pause(&name)?,
            (2, run) => run.isolate(&name)?,
            (3, run) => run.cut(&name, None, Some("collector-1"))?,
            (_, run) => run.cut(&name, Some(""), None)?,
        }
        match (step, run.at(time + 6.0)) {
            (0, run) => run.restart(&name, Disk::Empty)?,
            (5, run) => run.restart(&name, Disk::Old)?,
            (1, run) => run.resume(&name)?,
            (_, run) => run.heal(&name)?,
        }
        run.comes_back(&name);
    }
    run.finish()
}

/// A shard loses two replicas and later all three, and then the controllers lose their majority.
pub(super) fn outage(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 78.0);
    let victim = plan.host_flood(7.0, 78.0);
    for (from, due) in [(13.0, 32.0), (33.0, 48.0), (54.0, 70.0)] {
        for _ in 0..4 {
            plan.host_flood(from, 78.0);
            plan.blocks.last_mut().context("a flood has a block")?.due = Some(due);
        }
    }
    let mut run = Run::start(setting, plan)?;
    let replicas = run.at(11.0).replicas(victim)?;
    replicas[..2].iter().try_for_each(|name| run.kill(name))?;
    for second in 13..17 {
        let body = run.at(21.0).ask("controller-0", Period::Window(second));
        let honest = |body: &crate::record::Breakdown| {
            body.status == Status::Partial && body.missing.iter().any(|missing| missing.kind == "shard")
        };
        run.expect(
            body.as_ref().is_none_or(honest),
            "a shard with no majority is named",
            format!("{body:?}"),
        );
    }
    replicas[..2].iter().try_for_each(|name| run.at(22.0).restart(name, Disk::Own))?;
    replicas.iter().try_for_each(|name| run.at(31.0).pause(name))?;
    replicas.iter().try_for_each(|name| run.at(38.0).resume(name))?;
    let [leader, follower, _] = run.at(52.0).controllers()?;
    run.isolate(&leader)?;
    run.isolate(&follower)?;
    run.at(60.0).heal(&leader)?;
    run.heal(&follower)?;
    run.record.outages.extend([11.0..22.0, 31.0..38.0, 52.0..60.0]);
    run.finish()
}

/// The start of the minute that `time` is in.
pub(super) fn minute_at(run: &Run, time: i64) -> i64 {
    time - (run.clock.origin + time) % 60
}

fn is_saved(run: &mut Run, controller: &str, minute: i64) -> bool {
    run.ask(controller, Period::Minute(minute)).is_some_and(|body| body.saved)
}

pub(super) fn expect_saved(run: &mut Run, minute: i64, seconds: f64, promise: &'static str) {
    let saved = run.wait(seconds, |run| is_saved(run, "controller-0", minute).then_some(()));
    run.expect(saved.is_some(), promise, format!("minute {minute} is not served as saved"));
}

/// A whole minute is saved. Then each replica's disk is lost in turn, and in the end one replica and one
/// controller serve it alone.
pub(super) fn saved_minutes(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 170.0);
    plan.shards = 1;
    plan.host_flood(70.0, 170.0);
    let mut run = Run::start(setting, plan)?;
    run.at(3.0).cluster.copy_disk("aggregator-0-1")?;
    let minute = minute_at(&run, 66);
    expect_saved(run.at(minute as f64 + 60.0), minute, 25.0, "a minute is saved");
    for (name, disk) in
        [("aggregator-0-0", Disk::Empty), ("aggregator-0-1", Disk::Old), ("aggregator-0-2", Disk::Empty)]
    {
        run.kill(name)?;
        run.restart(name, disk)?;
        run.comes_back(name);
        expect_saved(&mut run, minute, 5.0, "P4: a saved minute survives the loss of a disk");
    }
    run.record.outages.push(run.clock.now()..f64::INFINITY);
    for name in ["aggregator-0-0", "aggregator-0-1", "aggregator-0-2", "controller-1", "controller-2"] {
        run.kill(name)?;
    }
    run.restart("aggregator-0-2", Disk::Own)?;
    run.at(run.clock.now() + 3.0);
    expect_saved(&mut run, minute, 10.0, "any running controller serves a saved minute from any replica");
    run.finish()
}

/// Two replicas' disks fill, with those of a controller, a collector and an enforcer.
pub(super) fn full_disks(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::silent(setting.seed, 175.0, 8, 4);
    // Enough rows that a minute cannot fit in room that a file already has.
    plan.background(20_000.0, 5000);
    plan.shards = 1;
    let full = ["aggregator-0-0", "aggregator-0-1", "controller-1", "collector-0", "enforcer-0"];
    plan.small_disks = full.to_vec();
    for from in [10.0, 40.0, 80.0, 120.0, 160.0] {
        plan.host_flood(from, 175.0);
    }
    let mut run = Run::start(setting, plan)?;
    full.iter().try_for_each(|name| run.at(5.0).fill_disk(name))?;
    let minute = minute_at(&run, 66);
    if is_saved(run.at(minute as f64 + 80.0), "controller-0", minute) {
        // Then two disks hold it, so it must outlive the third.
        run.kill("aggregator-0-2")?;
        for name in &full[..2] {
            run.kill(name)?;
            run.restart(name, Disk::Own)?;
        }
        run.restart("aggregator-0-2", Disk::Empty)?;
        run.record.outages.push(minute as f64 + 80.0..run.clock.now());
        run.report.figure("saved on full disks".into());
    } else {
        let (_, metrics) = run.get(full[0], "/metrics");
        let alerts = metrics.as_str().is_some_and(|text| text.contains("floodwall_archive_failing 1"));
        run.expect(alerts, "a full disk alerts", "floodwall_archive_failing is not 1");
    }
    full.iter().try_for_each(|name| run.free_disk(name))?;
    expect_saved(&mut run, minute, 20.0, "saving resumes once there is room");
    run.finish()
}

/// Floods start every half second while clients ask for minutes of 10,000 rows that have only just ended.
pub(super) fn busy_minutes(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::silent(setting.seed, 85.0, 8, 4);
    plan.background(100_000.0, 5000);
    plan.shards = 1;
    for index in 0..140 {
        let from = 8.0 + f64::from(index) / 2.0;
        plan.host_flood(from, from + 4.0);
    }
    Run::start(setting, plan)?.finish()
}

/// One replica of each shard is paused again and again, for longer than its peers wait.
pub(super) fn pauses(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 76.0);
    plan.shards = 4;
    let times: Vec<(f64, f64)> = (0..8)
        .map(|round| 8.0 + f64::from(round) * 8.0)
        .map(|at| (plan.phase(at), plan.phase(at + 4.5)))
        .collect();
    for second in 8..70 {
        plan.host_flood(second.into(), f64::from(second) + 5.0);
    }
    let mut run = Run::start(setting, plan)?;
    for (round, (from, until)) in times.into_iter().enumerate() {
        let names: Vec<String> = (0..4).map(|shard| format!("aggregator-{shard}-{}", round % 3)).collect();
        names.iter().try_for_each(|name| run.at(from).pause(name))?;
        names.iter().try_for_each(|name| run.at(until).resume(name))?;
        names.iter().for_each(|name| run.comes_back(name));
    }
    run.finish()
}

/// A node of each role starts on files that hold rubbish. It sets them aside, and comes back as from an empty disk.
pub(super) fn damaged_disks(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 125.0);
    plan.shards = 1;
    for from in (7..120).step_by(4) {
        plan.host_flood(from.into(), 125.0);
    }
    let mut run = Run::start(setting, plan)?;
    let minute = minute_at(&run, 59);
    expect_saved(run.at(minute as f64 + 60.0), minute, 19.0, "a minute is saved");
    let replicas = ["aggregator-0-0", "aggregator-0-1", "aggregator-0-2"];
    for name in ["controller-1", "enforcer-0", "collector-0"].into_iter().chain(replicas) {
        run.kill(name)?;
        run.restart(name, Disk::Damaged)?;
        run.comes_back(name);
        let mut files = std::fs::read_dir(&run.cluster.node(name).data_dir)?.flatten();
        let is_kept = files.any(|file| file.file_name().to_string_lossy().contains(".damaged"));
        run.expect(is_kept, "a damaged file is kept", name);
        expect_saved(&mut run, minute, 5.0, "P4: a saved minute survives the loss of a disk");
    }
    run.finish()
}
