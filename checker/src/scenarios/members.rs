//! Nodes that leave for good.

use std::process::{Command, Stdio};

use anyhow::Result;

use super::routers::dual;
use crate::api::Api;
use crate::check::Report;
use crate::cluster::{Disk, output};
use crate::customers::HOST_LIMIT;
use crate::plan::Plan;
use crate::record::Status;
use crate::run::{Run, Setting};

const COMPLETE: &str = "windows are complete without a node that has left";

/// A running collector is retired as documented. So are a dead collector, which held a rule, and a dead enforcer.
pub(super) fn retire(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 116.0);
    for router in &mut plan.routers[4..] {
        // Collector 2 is dead before its routers turn away.
        router.moves = Some(if router.collectors == [3] { (10.0, 0) } else { (32.0, 1) });
    }
    let (held, pending) = (plan.victim(), plan.host_flood(31.0, 116.0));
    plan.flood(held, HOST_LIMIT * 2.05, 22.0..31.0).during.end = 41.0;
    plan.last_stream().routers = vec![4, 5];
    for from in [9.0, 13.0, 38.0, 41.0] {
        plan.host_flood(from, 116.0);
    }
    let mut run = Run::start(setting, plan)?;
    run.at(12.0).operate("retire collector-3")?;
    run.operate("reload")?;
    run.cluster.kill("collector-3")?;
    run.record.disturbed.push(8.0..run.clock.now() + 1.0);
    run.at(29.0).expect_windows(19..25, COMPLETE, |body| body.status == Status::Complete);
    run.at(30.0).cluster.kill("collector-2")?;
    run.kill("enforcer-1")?;
    let rule = run.at(35.0).rule("controller-0", pending);
    run.expect(rule["state"] == "pending", "a rule is pending while an enforcer is down", rule);
    run.at(35.5).operate("retire collector-2")?;
    run.operate("retire enforcer-1")?;
    run.operate("reload")?;
    run.record.disturbed.push(26.0..run.clock.now() + 1.0);
    run.expect_within(3.0, "no rule waits for a retired enforcer", |run| {
        run.rule("controller-0", pending)["state"] == "installed"
    });
    let (_, status) = run.at(52.0).get("controller-0", "/api/v1/status");
    let is_listed = |name| status["nodes"].as_array().into_iter().flatten().any(|node| node["name"] == name);
    let holds =
        is_listed("collector-0") && !["collector-2", "collector-3", "enforcer-1"].into_iter().any(is_listed);
    run.expect(holds, "a retired node is no member", &status);
    run.finish()
}

/// A machine dies and is replaced. The new one makes a majority with either of the others, and the old keys are refused.
pub(super) fn replace(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 62.0);
    let host = |(last, collectors)| {
        format!(
            "[[host]]\naddress = '127.0.0.{last}'\ncontroller = true\naggregators = 1\ncollectors = {collectors}\n\
             enforcers = 1\n"
        )
    };
    plan.inventory =
        Some(format!("exporters = ['127.0.0.0/8']\n{}", [(11, 2), (12, 2), (13, 0)].map(host).concat()));
    for second in 7..50 {
        plan.host_flood(second.into(), 62.0);
    }
    let floods = plan.blocks.len();
    let mut run = Run::start(setting, plan)?;
    let old_bundle = setting.folder.join("old");
    output(
        Command::new("cp").arg("-a").arg(setting.folder.join("cluster/hosts/127.0.0.13")).arg(&old_bundle),
    )?;
    let (moved, old_edge) =
        (["controller-2", "aggregator-0-2", "enforcer-2"], run.cluster.node("enforcer-2").http.clone());
    moved.iter().try_for_each(|name| run.at(12.0).kill(name))?;
    run.at(15.0).operate("replace 127.0.0.13 127.0.0.14")?;
    run.operate("reload")?;
    run.cluster.read_nodes()?;
    // Their faults stay open, since the clients go on asking the old address.
    for name in moved {
        run.cluster.change_disk(name, Disk::Empty)?;
        run.cluster.start(name)?;
    }
    moved.iter().for_each(|name| run.comes_back(name));
    for name in ["controller-1", "aggregator-0-1"] {
        run.at(34.0).kill(name)?;
    }
    let mut command = Command::new(&setting.binary);
    let mut old = command
        .arg("run")
        .arg(old_bundle)
        .arg("enforcer-2")
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()?;
    let (_, listing) = run.at(54.0).get("enforcer-2", "/api/v1/filters");
    let filters = listing["filters"].as_array().map(Vec::len);
    run.expect(
        filters == Some(floods),
        "a replaced enforcer gets every rule",
        format!("{filters:?} of {floods}"),
    );
    let (code, listing) =
        Api::new(&run.cluster.token).send("GET", &format!("{old_edge}/api/v1/filters"), None)?;
    run.expect(
        !listing.contains("rule_id"),
        "a replaced machine's keys are refused",
        format!("{code} {listing}"),
    );
    old.kill()?;
    old.wait()?;
    run.finish()
}

/// A drained leader hands over, and drained nodes stop with no problem. No drain may take a majority or a router's
/// last collector. Floods are blocked throughout.
pub(super) fn drains(setting: &Setting) -> Result<Report> {
    let mut plan = dual(setting.seed, 44.0, 1);
    for second in 8..36 {
        plan.host_flood(second.into(), 44.0);
    }
    let mut run = Run::start(setting, plan)?;
    let [leader, follower, _] = run.at(10.0).controllers::<3>()?;
    let drained = [&leader, "aggregator-0-0", "collector-0"];
    for (first, second) in drained.into_iter().zip([&follower, "aggregator-0-1", "collector-1"]) {
        run.expect_within(3.0, "a drain that leaves enough is taken", |run| {
            run.operate(&format!("drain {first} --for 1h")).is_ok()
        });
        let is_refused = run.operate(&format!("drain {second} --for 1h")).is_err();
        run.expect(is_refused, "a drain leaves every majority, and a collector for each router", second);
    }
    run.expect_within(5.0, "a drained leader hands over", |run| {
        run.controllers::<3>().is_ok_and(|[now, ..]| now != leader)
    });
    drained.iter().try_for_each(|name| run.at(20.0).kill(name))?;
    run.at(32.0)
        .expect_within(0.0, "a drained node that is down is no problem", |run| run.operate("status").is_ok());
    let (_, listing) = run.get(&follower, "/api/v1/drains");
    run.expect(listing["drains"].as_array().map(Vec::len) == Some(3), "a drain outlives its leader", listing);
    run.operate("drain aggregator-0-0 --end")?;
    run.expect_within(3.0, "a node that is down is a problem once its drain ends", |run| {
        run.operate("status").is_err()
    });
    run.finish()
}
