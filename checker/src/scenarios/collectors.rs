//! Faults of collectors, routers and clocks: F4.

use anyhow::Result;

use crate::check::Report;
use crate::cluster::{Disk, output};
use crate::customers::{DISTURBED, HOST_LIMIT, net};
use crate::plan::{Plan, Stream, UDP};
use crate::record::{Breakdown, Status};
use crate::routers::address;
use crate::run::{Run, Setting};

fn names(body: &Breakdown, name: &str) -> bool {
    body.status == Status::Partial && body.missing.iter().any(|missing| missing.name == name)
}

/// A collector is killed and comes back on each kind of disk. A target at 0.85 times would show any resending.
pub(super) fn restarts(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 84.0);
    // Collector 0's routers never repeat their templates or sampling rates.
    plan.routers[0].announcing = 0.0..3.0;
    plan.routers[1].announcing = 0.0..3.0;
    for router in 0..8 {
        let innocent = plan.victim();
        plan.traffic(innocent, UDP, HOST_LIMIT * 0.85, 0.0..84.0).routers = vec![router];
    }
    let steps = [(0, Disk::Own, 0.0), (2, Disk::Old, 2.5), (2, Disk::Empty, 0.0), (1, Disk::Own, 2.5)];
    let times: Vec<f64> = (0..4).map(|step| plan.phase(13.0 + f64::from(step) * 17.0)).collect();
    for &time in &times {
        plan.host_flood(time - 1.0, 84.0);
    }
    let mut run = Run::start(setting, plan)?;
    run.at(8.0).cluster.copy_disk("collector-2")?;
    for ((collector, disk, down), time) in steps.into_iter().zip(times) {
        let name = format!("collector-{collector}");
        run.at(time).kill(&name)?;
        run.at(time + down).restart(&name, disk)?;
        if down > 2.0 {
            let lost = time as i64 + 1;
            run.at(time + 8.0)
                .expect_windows(lost..lost + 1, "a dead collector is named", |body| names(body, &name));
        }
    }
    run.finish()
}

/// Collectors are cut off or paused, one of them restarting meanwhile. What they held arrives late, and once.
pub(super) fn cut_off(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 62.0);
    let innocent = plan.victim();
    plan.traffic(innocent, UDP, HOST_LIMIT * 0.85, 0.0..62.0).routers = vec![0, 1];
    // A burst that only the collector sees, whose evidence is over 10 s old when it can be passed on.
    let stale = plan.victim();
    plan.traffic(stale, UDP, HOST_LIMIT * 3.0, 11.0..12.5).routers = vec![0, 1];
    plan.host_flood(12.0, 62.0);
    let mut run = Run::start(setting, plan)?;
    run.at(10.0).isolate("collector-0")?;
    run.at(18.0).expect_windows(11..13, "a cut-off collector is named", |body| names(body, "collector-0"));
    run.at(25.0).heal("collector-0")?;
    let complete = |body: &Breakdown| body.status == Status::Complete;
    run.at(32.0).expect_windows(9..26, "a partial window completes when what it lacked arrives", complete);
    // Its deltas arrive and their acknowledgements do not, and then it restarts.
    run.at(34.0).cut("collector-0", None, Some("aggregator"))?;
    run.at(37.0).kill("collector-0")?;
    run.heal("collector-0")?;
    run.restart("collector-0", Disk::Own)?;
    run.at(45.0).pause("collector-1")?;
    run.at(48.0).resume("collector-1")?;
    run.finish()
}

/// Duplicates from every router, sequence numbers and uptimes that wrap, and a gap in each format.
pub(super) fn bad_datagrams(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 44.0);
    for (index, router) in plan.routers.iter_mut().enumerate() {
        router.duplicate = 0.5;
        if index < 4 {
            let at = 18.5 + index as f64 * 5.0;
            (router.loss, router.lossy) = (1.0, at..at + 0.015);
        } else {
            router.uptime_ms = u32::MAX - 11_500;
            router.sequence = u32::MAX - [16_000, 1200][index % 2];
        }
    }
    let innocent = plan.victim();
    plan.traffic(innocent, UDP, HOST_LIMIT * 0.85, 0.0..44.0);
    plan.host_flood(10.0, 44.0);
    let mut run = Run::start(setting, plan)?;
    for router in 0..4 {
        let (second, name) = (18 + router as i64 * 5, address(router).to_string());
        run.at(40.0)
            .expect_windows(second..second + 1, "a gap names its exporter", |body| names(body, &name));
    }
    run.finish()
}

/// A collector is paused until its socket overflows.
pub(super) fn socket_drops(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 36.0);
    plan.customers.add("big", net("100.64.0.0/24"), Some([1e6; 3]));
    plan.traffic(net("100.64.0.0/24"), UDP, 400_000.0, 10.0..19.0).routers = vec![3];
    let mut run = Run::start(setting, plan)?;
    run.at(11.0).pause("collector-1")?;
    run.at(18.0).resume("collector-1")?;
    run.at(26.0)
        .expect_windows(17..18, "socket drops make a window partial", |body| body.status == Status::Partial);
    run.finish()
}

/// Clocks of every role but a majority of controllers step, and so do routers'.
pub(super) fn clock_steps(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 52.0);
    plan.skews = vec![("controller-1", -3_600_000), ("aggregator-0-0", 90_000), ("enforcer-0", -90_000)];
    for (router, step) in [(0, 5_400), (1, -2_300), (2, 3_600_000), (4, -700)] {
        plan.routers[router].clock_step = Some((32.4, step));
        let innocent = plan.victim();
        plan.traffic(innocent, UDP, HOST_LIMIT * DISTURBED, 0.0..52.0).routers = vec![router];
    }
    for from in [9.0, 13.0, 17.0, 21.0, 32.0, 42.0] {
        plan.host_flood(from, 52.0);
    }
    let mut run = Run::start(setting, plan)?;
    run.record.disturbed.push(30.0..38.0);
    run.at(9.5).cluster.skew("collector-0", 45_000)?;
    run.at(13.5).cluster.skew("collector-1", -700)?;
    run.at(15.0).cluster.skew("controller-1", 0)?;
    let [leader, ..] = run.at(17.5).controllers::<3>()?;
    run.cluster.skew(&leader, 120_000)?;
    run.at(21.5).cluster.skew("aggregator-1-1", -120_000)?;
    run.at(24.0).cluster.skew("collector-0", 0)?;
    run.finish()
}

/// A router starts late, and another falls silent and returns.
pub(super) fn come_and_go(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 50.0);
    for stream in &mut plan.streams {
        stream.routers.retain(|&router| router > 1);
    }
    for (router, during) in [(0, 10.4..50.0), (1, 0.0..22.0), (1, 32.0..50.0)] {
        plan.traffic(net("172.20.0.0/24"), UDP, 200.0, during).routers = vec![router];
    }
    let victim = plan.victim();
    plan.flood(victim, HOST_LIMIT * 2.05, 10.4..50.0);
    plan.last_stream().routers = vec![0];
    let mut run = Run::start(setting, plan)?;
    run.record.disturbed.extend([9.0..16.0, 20.0..38.0]);
    let name = address(1).to_string();
    run.at(31.5).expect_windows(24..27, "a silent exporter makes windows partial", |body| names(body, &name));
    run.finish()
}

/// Two routers send data for 20 s before their templates and sampling rates.
pub(super) fn late_templates(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 38.0);
    for router in 0..2 {
        plan.routers[router].announcing.start = 20.0;
        let innocent = plan.victim();
        plan.traffic(innocent, UDP, HOST_LIMIT * 0.85, 0.0..38.0).routers = vec![router];
    }
    plan.host_flood(10.0, 38.0);
    let mut run = Run::start(setting, plan)?;
    run.record.disturbed.push(0.0..25.0);
    let both = |body: &Breakdown| (0..2).all(|router| names(body, &address(router).to_string()));
    run.at(19.0).expect_windows(7..15, "an unknown template names its exporter", both);
    run.finish()
}

/// One collector goes from 0.2 to 2.7 M records a second and back, is paused until it drops, and gets a reload.
pub(super) fn surges(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::silent(setting.seed, 64.0, 24, 1);
    plan.background(2_700_000.0, 1000);
    for family in 0..2 {
        let rate = plan.streams[family].rate;
        let surge = |from: f64| Stream {
            rate: rate * 25.0 / 27.0,
            during: from..from + 6.0,
            ..plan.streams[family].clone()
        };
        let surges = [10.0, 32.0, 48.0].map(surge);
        plan.streams[family].rate *= 2.0 / 27.0;
        plan.streams.extend(surges);
    }
    plan.customers.add("large", net("198.18.0.0/24"), Some([10_000.0, 100_000.0, 100_000.0]));
    plan.traffic(net("198.18.0.1"), UDP, 8_500.0, 0.0..64.0).inner = true;
    plan.flood(net("198.18.0.2"), 20_500.0, 12.3..15.0).prompt = true;
    for from in [9.0, 10.0, 13.0, 15.0, 25.0, 32.0, 35.0, 53.0] {
        plan.host_flood(from, 64.0);
        let innocent = plan.victim();
        plan.traffic(innocent, UDP, HOST_LIMIT * 0.85, 0.0..64.0);
    }
    let mut run = Run::start(setting, plan)?;
    run.cluster.edit_settings("never_block = []", r#"never_block = ["172.23.255.255/32"]"#)?;
    output(&mut run.at(27.0).cluster.command("reload"))?;
    run.at(49.0).pause("collector-0")?;
    run.at(50.5).resume("collector-0")?;
    run.finish()
}
