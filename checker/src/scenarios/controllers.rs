//! Faults of controllers and enforcers: F5, and coming back.

use anyhow::{Context, Result};
use serde_json::json;

use crate::check::Report;
use crate::cluster::Disk;
use crate::customers::{HOST_LIMIT, net};
use crate::plan::{PROTOCOLS, Plan, TCP};
use crate::run::{Run, Setting};

/// The leader is killed, paused, cut off, and cut off in each one direction, each time as floods start.
pub(super) fn leader_faults(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 86.0);
    let times = [10.0, 22.0, 34.0, 46.0, 58.0, 70.0];
    for time in times {
        for offset in [-2.0, -1.0, -0.5, 0.0, 1.0, 5.0] {
            plan.host_flood(time + offset, 86.0);
        }
    }
    let mut run = Run::start(setting, plan)?;
    for (step, time) in times.into_iter().enumerate() {
        let [leader, ..] = run.at(time - 0.2).controllers::<3>()?;
        match (step, run.at(time)) {
            (0, run) => run.kill(&leader)?,
            (1, run) => run.pause(&leader)?,
            (2, run) => run.isolate(&leader)?,
            (3, run) => run.cut(&leader, Some("controller"), Some("controller"))?,
            (4, run) => run.cut(&leader, Some(""), None)?,
            (_, run) => run.cut(&leader, None, Some(""))?,
        }
        match (step, run.at(time + 6.0)) {
            (0, run) => run.restart(&leader, Disk::Empty)?,
            (1, run) => run.resume(&leader)?,
            (_, run) => run.heal(&leader)?,
        }
        run.comes_back(&leader);
    }
    run.finish()
}

/// A restart beside a dead controller needs no wait. One on a disk that forgot a rule must wait.
pub(super) fn coming_back(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 72.0);
    for from in [8.0, 23.0, 30.0, 50.0, 66.0] {
        plan.host_flood(from, 72.0);
    }
    let mut run = Run::start(setting, plan)?;
    let [first, second, third] = run.at(12.0).controllers()?;
    run.kill(&third)?;
    run.at(14.0).kill(&first)?;
    run.restart(&first, Disk::Own)?;
    run.comes_back(&first);
    run.record.outages.push(14.0..run.clock.now());
    run.at(21.0).restart(&third, Disk::Own)?;
    for (time, disk) in [(28.0, Disk::Old), (48.0, Disk::Empty)] {
        // Only `first` and `second` get the next rule. Then one forgets it, while the other is down.
        run.at(time).cluster.copy_disk(&first)?;
        run.kill(&third)?;
        run.at(time + 7.0).kill(&first)?;
        run.kill(&second)?;
        run.restart(&first, disk)?;
        run.restart(&third, Disk::Own)?;
        let served = run.wait(6.0, |run| run.serves(&first).then_some(()));
        run.expect(
            served.is_none(),
            "a controller that forgot a rule waits",
            format!("{first} serves on {disk:?}"),
        );
        run.restart(&second, Disk::Own)?;
        [&first, &second, &third].into_iter().for_each(|name| run.comes_back(name));
        run.record.outages.push(time + 7.0..run.clock.now());
    }
    run.finish()
}

/// Enforcers miss new rules and withdrawals, and every controller goes down.
pub(super) fn edges(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 66.0);
    plan.enforcers = 4;
    for from in [7.0, 14.0, 58.0] {
        plan.host_flood(from, 66.0);
    }
    let orphan = net("172.20.0.9");
    let block = plan.block(orphan, 8.0..66.0);
    (block.protocols, block.ended) = (PROTOCOLS.to_vec(), Some(14.0));
    let mut run = Run::start(setting, plan)?;
    let (_, rule) =
        run.at(8.0).call("controller-1", "POST", "/api/v1/rules", Some(json!({ "target": orphan })));
    let id = rule["id"].as_str().with_context(|| format!("a new rule has no id: {rule}"))?;
    run.at(12.0).kill("enforcer-0")?;
    run.kill("enforcer-1")?;
    run.isolate("enforcer-2")?;
    run.at(14.0).call("controller-2", "DELETE", &format!("/api/v1/rules/{id}"), None);
    run.at(19.0).restart("enforcer-0", Disk::Own)?;
    run.restart("enforcer-1", Disk::Empty)?;
    run.heal("enforcer-2")?;
    for name in run.at(32.0).cluster.names("controller") {
        run.kill(&name)?;
    }
    run.at(34.0).kill("enforcer-3")?;
    run.restart("enforcer-3", Disk::Own)?;
    for name in run.at(48.0).cluster.names("controller") {
        run.restart(&name, Disk::Own)?;
    }
    run.record.outages.push(32.0..48.0);
    run.finish()
}

/// Every node is killed at once, and all start together, one controller on an empty disk.
pub(super) fn power_cut(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 62.0);
    for from in [8.0, 10.0, 28.0, 52.0] {
        plan.host_flood(from, 62.0);
    }
    let mut run = Run::start(setting, plan)?;
    let names = run.cluster.names("");
    for (time, disk) in [(15.0, Disk::Own), (38.0, Disk::Empty)] {
        let [leader, ..] = run.at(time).controllers::<3>()?;
        names.iter().try_for_each(|name| run.kill(name))?;
        run.at(time + 2.0);
        names
            .iter()
            .try_for_each(|name| run.restart(name, if *name == leader { disk } else { Disk::Own }))?;
        names.iter().for_each(|name| run.comes_back(name));
        run.record.outages.push(time..run.clock.now());
    }
    run.finish()
}

/// Of five controllers, the leader and one more fail together. One comes back on an empty disk while the other is dead.
pub(super) fn five_controllers(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 56.0);
    plan.controllers = 5;
    for from in [8.0, 11.0, 12.0, 13.0, 20.0, 37.0, 38.0, 39.0] {
        plan.host_flood(from, 56.0);
    }
    let mut run = Run::start(setting, plan)?;
    let [leader, second, ..] = run.at(12.0).controllers::<5>()?;
    run.kill(&leader)?;
    run.kill(&second)?;
    for (time, name, disk) in [(18.0, &leader, Disk::Empty), (26.0, &second, Disk::Own)] {
        run.at(time).restart(name, disk)?;
        run.comes_back(name);
    }
    let [leader, second, ..] = run.at(38.0).controllers::<5>()?;
    run.isolate(&leader)?;
    run.pause(&second)?;
    run.at(46.0).heal(&leader)?;
    run.resume(&second)?;
    run.finish()
}

/// Floods add a protocol as the leader is killed, and then as the next is paused. Their rules widen within a second.
pub(super) fn widening(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 36.0);
    let switches = [14.0, 28.0].map(|time| (time, plan.victim()));
    for (time, victim) in switches {
        plan.flood(victim, HOST_LIMIT * 2.05, 8.0..36.0).protocols = vec!["tcp", "udp"];
        plan.traffic(victim, TCP, HOST_LIMIT * 2.05, time..36.0);
    }
    let mut run = Run::start(setting, plan)?;
    for (turn, (time, victim)) in switches.into_iter().enumerate() {
        let [leader, ..] = run.at(time - 0.2).controllers::<3>()?;
        if turn == 0 {
            run.at(time + 0.3).kill(&leader)?
        } else {
            run.at(time + 0.3).pause(&leader)?
        }
        run.at(time + 1.5).expect_widened(victim);
        if turn == 0 {
            run.at(time + 4.0).restart(&leader, Disk::Own)?
        } else {
            run.at(time + 4.0).resume(&leader)?
        }
    }
    run.finish()
}

/// The leader is killed or cut off at some moment in the first 50 ms of a reload. Whether or not that takes effect,
/// every node follows the same plan.
pub(super) fn reload_failover(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 82.0);
    let moments = [10.0, 28.0, 46.0, 64.0].map(|time| (time, plan.phase(0.0) / 20.0));
    for (time, _) in moments {
        plan.host_flood(time + 5.0, 82.0);
    }
    let mut run = Run::start(setting, plan)?;
    for (turn, (time, delay)) in moments.into_iter().enumerate() {
        let [leader, ..] = run.at(time - 1.0).controllers::<3>()?;
        run.cluster.edit_settings("never_block = [", &format!("never_block = ['172.23.255.{turn}', "))?;
        let mut reload = run.at(time).cluster.command("reload").spawn()?;
        run.at(time + delay);
        if turn % 2 == 0 {
            run.kill(&leader)?;
            run.at(time + 10.0).restart(&leader, Disk::Own)?;
        } else {
            run.isolate(&leader)?;
            run.at(time + 10.0).heal(&leader)?;
        }
        run.comes_back(&leader);
        reload.wait()?;
    }
    run.finish()
}
