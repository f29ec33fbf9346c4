//! Routers whose times cannot be trusted, and routers that export to two collectors.

use anyhow::Result;
use rand::Rng;

use crate::check::Report;
use crate::cluster::Disk;
use crate::customers::{DISTURBED, HOST_LIMIT};
use crate::plan::{Format, Plan, Router, TICKS, UDP};
use crate::record::Status;
use crate::run::{Run, Setting};

/// IPFIX clocks step by 0.15 to 3 s, either way, among flows that leave up to 700 ms out of order.
pub(super) fn unordered_steps(setting: &Setting) -> Result<Report> {
    let steps = [-3000, -1000, -800, -500, -300, -150, 150, 300, 500, 800, 1000, 3000];
    let mut plan = Plan::silent(setting.seed, 36.0, steps.len(), 4);
    plan.routers.iter_mut().for_each(|router| router.format = Format::Ipfix);
    plan.background(10_000.0, 40);
    for (router, step) in steps.into_iter().enumerate() {
        plan.routers[router].clock_step = Some((plan.phase(14.0), step));
        let innocent = plan.victim();
        for held in [0, 20, 45, 70] {
            let stream = plan.traffic(innocent, UDP, HOST_LIMIT * DISTURBED / 4.0, 0.0..36.0);
            (stream.routers, stream.held) = (vec![router], held);
        }
    }
    plan.host_flood(24.0, 36.0);
    let mut run = Run::start(setting, plan)?;
    run.record.disturbed.push(11.0..21.0);
    run.at(14.2).kill("aggregator-0-0")?;
    run.finish()
}

/// sFlow agents stall for 0.5 to 3 s, and then send their backlogs under fresh uptimes.
pub(super) fn restamped_backlog(setting: &Setting) -> Result<Report> {
    restamping(setting, [0.5, 1.0, 2.0, 3.0])
}

/// The same for 0.1 to 0.25 s.
pub(super) fn short_stalls(setting: &Setting) -> Result<Report> {
    restamping(setting, [0.1, 0.15, 0.2, 0.25])
}

fn restamping(setting: &Setting, stalls: [f64; 4]) -> Result<Report> {
    let mut plan = Plan::silent(setting.seed, 32.0, stalls.len(), 4);
    plan.routers.iter_mut().for_each(|router| (router.format, router.sampling) = (Format::Sflow, 1000));
    plan.background(10_000.0, 40);
    for (router, stall) in stalls.into_iter().enumerate() {
        let (from, innocent) = (plan.phase(14.0), plan.victim());
        (plan.routers[router].stall, plan.routers[router].restamps) = (from..from + stall, true);
        plan.traffic(innocent, UDP, HOST_LIMIT * DISTURBED, 0.0..32.0).routers = vec![router];
    }
    plan.host_flood(22.0, 32.0);
    let mut run = Run::start(setting, plan)?;
    run.record.disturbed.push(13.0..20.0);
    run.finish()
}

/// The export of each format is delayed by a queue that builds, stays for 5 s and drains.
pub(super) fn slow_path(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 34.0);
    for router in 0..8 {
        let (from, innocent) = (plan.phase(12.0), plan.victim());
        plan.routers[router].queued = from..from + 6.4;
        plan.traffic(innocent, UDP, HOST_LIMIT * DISTURBED, 0.0..34.0).routers = vec![router];
    }
    // The second in which it must be found runs from its records' arrival.
    let (victim, from) = (plan.victim(), plan.phase(14.0));
    let due = from + plan.routers[0].delay + 1.0;
    plan.flood(victim, HOST_LIMIT * 2.05, from..34.0).due = Some(due);
    let mut run = Run::start(setting, plan)?;
    run.record.disturbed.push(11.0..25.0);
    run.finish()
}

/// An IPFIX and a v9 router have two line cards each. The export of one card of each is lost for 30 s.
pub(super) fn line_cards(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 66.0);
    for (chassis, from) in [(0, 10.0), (1, 22.0)] {
        let collectors = plan.routers[chassis].collectors.clone();
        let card = &mut plan.routers[chassis + 4];
        (card.chassis, card.domain, card.collectors) = (chassis, 2, collectors);
        (card.loss, card.lossy) = (1.0, from..from + 30.0);
    }
    plan.host_flood(30.0, 66.0);
    Run::start(setting, plan)?.finish()
}

/// Eight routers that each export to both of two collectors, and have `innocents` targets at 0.85 times the limit.
pub(super) fn dual(seed: u64, seconds: f64, innocents: usize) -> Plan {
    let mut plan = Plan::usual(seed, seconds);
    plan.collectors = 2;
    for router in 0..8 {
        plan.routers[router].collectors = vec![router / 4, 1 - router / 4];
        for _ in 0..innocents {
            let innocent = plan.victim();
            plan.traffic(innocent, UDP, HOST_LIMIT * 0.85, 0.0..seconds).routers = vec![router];
        }
    }
    plan
}

/// Each router in turn loses datagrams of one copy, beside two routers that send no second copy.
pub(super) fn dual_loss(setting: &Setting) -> Result<Report> {
    let mut plan = dual(setting.seed, 60.0, 1);
    for (index, router) in plan.routers.iter_mut().enumerate() {
        let from = 10.0 + 5.0 * index as f64;
        (router.loss, router.lossy, router.loses_one_copy) = (0.05, from..from + 3.0, true);
        router.collectors.truncate(if index % 4 == index / 4 { 1 } else { 2 });
    }
    plan.host_flood(20.0, 60.0);
    Run::start(setting, plan)?.finish()
}

/// A collector and a whole shard miss the reload that adds a shard, and go on counting under the old plan.
pub(super) fn dual_old_shard(setting: &Setting) -> Result<Report> {
    let mut plan = dual(setting.seed, 110.0, 4);
    for from in [7.0, 46.0] {
        plan.host_flood(from, 110.0);
    }
    let mut run = Run::start(setting, plan)?;
    let mut behind = run.at(12.0).cluster.names("aggregator-0-");
    behind.push("collector-0".into());
    behind.iter().try_for_each(|name| run.cut(name, Some("controller"), Some("controller")))?;
    run.add(&["shard"])?;
    run.at(32.0);
    behind.iter().try_for_each(|name| run.heal(name))?;
    run.record.outages.push(12.0..run.clock.now());
    run.finish()
}

/// Records of each flow format come 8 s later than their routers have ever been.
pub(super) fn late_records(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 44.0);
    plan.slow_exporters = true;
    let innocent = plan.victim();
    let stream = plan.traffic(innocent, UDP, HOST_LIMIT * 0.5, 12.0..13.0);
    (stream.routers, stream.inner, stream.held) = (vec![0, 1, 2], true, 8 * TICKS);
    let mut run = Run::start(setting, plan)?;
    run.at(17.0).expect_windows(12..13, "an undisturbed window is complete", |body| {
        body.status == Status::Complete && !body.revised
    });
    run.at(24.0).expect_windows(12..13, "a late record revises its window", |body| body.revised);
    run.expect_windows(13..16, "only a late record revises a window", |body| !body.revised);
    let (_, health) = run.get("controller-0", "/api/v1/exporters");
    let exporters = health["exporters"].as_array().into_iter().flatten();
    let late =
        exporters.filter(|it| it["late_records"].as_u64() > Some(0) && it["wait_ms"].as_u64() >= Some(8000));
    run.expect(late.count() == 3, "a late exporter's metric rises and its wait grows", &health);
    run.finish()
}

/// IPFIX and v9 routers, whose headers have whole seconds, send in bursts 100 to 340 ms apart.
pub(super) fn bursty_exporters(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::silent(setting.seed, 40.0, 8, 4);
    for (index, router) in plan.routers.iter_mut().enumerate() {
        router.format = if index % 2 == 0 { Format::Ipfix } else { Format::V9 };
        router.every = [10, 17, 25, 34][index / 2];
        router.clock_error_ms = plan.random.random_range(-2000..2000);
    }
    // Over 50 datagrams a second from each, at which the bound on counts is promised.
    plan.background(20_000.0, 40);
    plan.host_flood(20.0, 40.0);
    Run::start(setting, plan)?.finish()
}

/// Routers export to two collectors. A shard is added while one of those is cut off and misses the new plan.
pub(super) fn dual_growth(setting: &Setting) -> Result<Report> {
    let mut plan = dual(setting.seed, 56.0, 4);
    for from in [8.0, 20.0, 26.0, 34.0] {
        plan.host_flood(from, 56.0);
    }
    let mut run = Run::start(setting, plan)?;
    run.at(12.0).cut("collector-0", Some("controller"), Some("controller"))?;
    run.add(&["shard"])?;
    run.at(24.0).isolate("collector-0")?;
    run.at(32.0).heal("collector-0")?;
    run.finish()
}

/// Every router exports to two collectors, and each of those fails in turn. Nothing may count twice.
pub(super) fn dual_export(setting: &Setting) -> Result<Report> {
    let mut plan = dual(setting.seed, 62.0, 1);
    for from in [8.0, 15.0, 30.0, 44.0] {
        plan.host_flood(from, 62.0);
    }
    let mut run = Run::start(setting, plan)?;
    run.at(15.5).kill("collector-0")?;
    run.at(19.0).restart("collector-0", Disk::Own)?;
    run.at(30.5).isolate("collector-1")?;
    run.at(35.0).heal("collector-1")?;
    run.at(44.5).pause("collector-0")?;
    run.at(47.5).resume("collector-0")?;
    run.finish()
}

/// One router sends copies from two addresses, which its one sender cannot show, and another sends halves to two
/// collectors. Both are declared, so 0.85 times is spared, twice is blocked, and the counts are exact.
pub(super) fn declared(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 40.0);
    for (chassis, collector, sequence) in [(8, 0, 100), (9, 1, 900_000), (10, 2, 100), (10, 3, 900_000)] {
        plan.routers.push(Router {
            chassis,
            sequence,
            collectors: vec![collector],
            ..plan.routers[0].clone()
        });
    }
    plan.settings.push((
        "allowed = [\"127.0.0.0/8\"]",
        "allowed = ['127.0.0.0/8']\nrouter = [
            { address = '127.1.0.9', other_addresses = ['127.1.0.10'], exports = 'copies' },
            { address = '127.1.0.11', exports = 'parts' },
        ]",
    ));
    for (load, from) in [(0.85, 0.0), (2.05, 10.0), (2.05, 21.0)] {
        let [copied, halved] = [(); 2].map(|()| plan.victim());
        plan.traffic(copied, UDP, HOST_LIMIT * load, from..40.0).routers = vec![8];
        let copy = plan.traffic(copied, UDP, HOST_LIMIT * load, from..40.0);
        (copy.routers, copy.table[0].row) = (vec![9], None);
        plan.traffic(halved, UDP, HOST_LIMIT * load, from..40.0).routers = vec![10, 11];
        for target in [copied, halved].into_iter().filter(|_| load > 1.0) {
            plan.block(target, from..40.0).prompt = true;
        }
    }
    let mut run = Run::start(setting, plan)?;
    run.at(20.5).kill("collector-0")?;
    run.at(25.0).restart("collector-0", Disk::Empty)?;
    run.finish()
}
