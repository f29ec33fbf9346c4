//! The hardest cases of placing a router's records in time. Each has targets just under what may never be blocked.

use std::ops::Range;

use anyhow::Result;
use rand::Rng;

use super::routers::dual;
use crate::check::Report;
use crate::cluster::Disk;
use crate::customers::{DISTURBED, HOST_LIMIT, net, seconds_to_prove};
use crate::plan::{Format, Plan, Router, TICKS, UDP};
use crate::routers::address;
use crate::run::{Run, Setting};

/// Routers of the given formats with everyday traffic, and a target each at `load` times its limit.
fn with_innocents(seed: u64, seconds: f64, formats: &[Format], rate: f64, load: f64) -> Plan {
    let mut plan = Plan::silent(seed, seconds, formats.len(), 4);
    for (router, &format) in plan.routers.iter_mut().zip(formats) {
        router.format = format;
    }
    plan.background(rate, 40);
    for router in 0..formats.len() {
        let innocent = plan.victim();
        plan.traffic(innocent, UDP, HOST_LIMIT * load, 0.0..seconds).routers = vec![router];
    }
    plan
}

/// Delays of 0.2 to 1 s end, after they were there from the first datagram or stayed level for over 20 s.
pub(super) fn ending_delays(setting: &Setting) -> Result<Report> {
    let formats = [Format::Ipfix, Format::V9, Format::V5, Format::Sflow].repeat(6);
    let mut plan = with_innocents(setting.seed, 56.0, &formats, 24_000.0, DISTURBED);
    for index in 0..formats.len() {
        let (until, router) = (plan.phase(36.0), &mut plan.routers[index]);
        router.delay = [0.2, 0.35, 1.0][index / 4 % 3];
        router.queued = if index < 12 { -9.0 } else { 8.0 }..until;
    }
    // No count is promised to be in its own second while no datagram comes within 20 ms.
    (plan.margin, plan.slow_exporters) = (TICKS + 5, true);
    plan.host_flood(46.0, 56.0);
    let mut run = Run::start(setting, plan)?;
    run.record.disturbed.push(0.0..44.0);
    run.finish()
}

/// The export of each format is delayed by 1 to 2 s, rising and falling, for 35 s. Windows stay exact.
pub(super) fn wandering_delays(setting: &Setting) -> Result<Report> {
    let formats = [Format::Ipfix, Format::V9, Format::V5, Format::Sflow].repeat(2);
    let mut plan = with_innocents(setting.seed, 60.0, &formats, 16_000.0, DISTURBED);
    for index in 0..formats.len() {
        let (from, router) = (plan.phase(12.0), &mut plan.routers[index]);
        (router.queued, router.delay, router.wander) = (from..from + 35.0, 1.5, 0.45);
    }
    plan.slow_exporters = true;
    Run::start(setting, plan)?.finish()
}

/// sFlow agents stall, restamp their backlogs, and send them at only 1.2 to 3 times their usual rate.
pub(super) fn slow_backlogs(setting: &Setting) -> Result<Report> {
    let mut plan = with_innocents(setting.seed, 44.0, &[Format::Sflow; 12], 12_000.0, DISTURBED);
    let usual = (1000.0 + 100.0 + HOST_LIMIT * DISTURBED) / TICKS as f64;
    for index in 0..12 {
        let (from, router) = (plan.phase(12.0), &mut plan.routers[index]);
        (router.stall, router.restamps) = (from..from + [0.3, 1.0, 2.0][index / 4], true);
        router.most_at_once = (usual * [1.2, 1.5, 2.0, 3.0][index % 4]).ceil() as usize;
    }
    plan.margin = 2 * TICKS + 5;
    plan.host_flood(34.0, 44.0);
    let mut run = Run::start(setting, plan)?;
    run.record.disturbed.push(11.0..32.0);
    run.finish()
}

/// sFlow agents that send every 100 to 500 ms miss some turns, and restamp what they held.
pub(super) fn rare_backlogs(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::silent(setting.seed, 32.0, 12, 4);
    for index in 0..12 {
        let (from, innocent) = (plan.phase(14.0), plan.victim());
        plan.traffic(innocent, UDP, HOST_LIMIT * DISTURBED, 0.0..32.0).routers = vec![index];
        let router = &mut plan.routers[index];
        (router.format, router.every) = (Format::Sflow, [10, 20, 25, 50][index % 4]);
        (router.stall, router.restamps) = (from..from + [0.5, 1.0, 2.0][index / 4], true);
    }
    plan.margin = 55;
    let victim = plan.victim();
    plan.flood(victim, HOST_LIMIT * 2.05, 24.0..32.0);
    let mut run = Run::start(setting, plan)?;
    run.record.disturbed.push(13.0..22.0);
    run.finish()
}

/// IPFIX clocks step in routers that send in bursts 100 ms to 1 s apart.
pub(super) fn bursty_steps(setting: &Setting) -> Result<Report> {
    let mut plan = with_innocents(setting.seed, 46.0, &[Format::Ipfix; 24], 6_000.0, DISTURBED);
    for index in 0..24 {
        let (at, router) = (plan.phase(24.0), &mut plan.routers[index]);
        router.clock_step = Some((at, [-1000, -400, -150, 150, 400, 1000][index / 4]));
        router.every = [10, 25, 34, 97][index % 4];
    }
    // They send too few datagrams for counts to be promised in their own second.
    plan.margin = TICKS + 5;
    let victim = plan.victim();
    plan.flood(victim, HOST_LIMIT * 2.05, 36.0..46.0);
    let mut run = Run::start(setting, plan)?;
    run.record.disturbed.push(21.0..33.0);
    run.finish()
}

/// Floods come through one router just as its backlog drains, its clock steps or its delay ends. Half of them are on
/// targets that were busy already. Doubt about their times must not hide them.
pub(super) fn floods_in_doubt(setting: &Setting) -> Result<Report> {
    const SECONDS: f64 = 36.0;
    let formats = [[Format::Sflow; 8], [Format::Ipfix; 8], [Format::Ipfix; 8]].concat();
    let mut plan = with_innocents(setting.seed, SECONDS, &formats, 24_000.0, DISTURBED);
    for index in 0..formats.len() {
        let (at, victim) = (plan.phase(18.0), plan.victim());
        let (router, variant) = (&mut plan.routers[index], index / 2 % 4);
        let (usual, proved) = (HOST_LIMIT * 0.5 * (index % 2) as f64, seconds_to_prove(2.05, HOST_LIMIT));
        let allowed = match index / 8 {
            // A disturbance may add its own length: here the stall, and the time that its backlog takes to drain.
            0 => {
                let held = [0.3, 1.0, 1.0, 2.0][variant];
                (router.stall, router.restamps) = (at - held..at, true);
                router.most_at_once = [22, 22, 40, 1000][variant];
                let others = 1000.0 + 100.0 + HOST_LIMIT * DISTURBED;
                let spare = (router.most_at_once as i64 * TICKS) as f64 - others - HOST_LIMIT * 2.05;
                proved + 1.0 + held + held * (others + usual) / spare
            }
            1 => {
                router.clock_step = Some((at, [-3000, -800, -300, 800][variant]));
                proved + 1.0 + 5.0
            }
            // Its records keep their own times, so the flood is due 3 s after they arrive.
            _ => {
                let held = [0.2, 0.35, 0.7, 1.0][variant];
                (router.delay, router.queued) = (held, -9.0..at + 2.0 * held);
                held + 3.0
            }
        };
        plan.traffic(victim, UDP, usual, 0.0..SECONDS).routers = vec![index];
        plan.flood(victim, HOST_LIMIT * 2.05 - usual, at..SECONDS).due = Some(at + allowed);
        plan.last_stream().routers = vec![index];
    }
    (plan.margin, plan.slow_exporters) = (3 * TICKS + 5, true);
    let mut run = Run::start(setting, plan)?;
    run.record.disturbed.push(0.0..SECONDS);
    run.finish()
}

/// IPFIX routers send on timers of 100 to 340 ms, and even their latest flows lag. Windows are complete after the
/// first seconds, and as exact as those pauses allow.
pub(super) fn lagging_timers(setting: &Setting) -> Result<Report> {
    let mut plan = with_innocents(setting.seed, 46.0, &[Format::Ipfix; 8], 20_000.0, 0.89);
    for (index, router) in plan.routers.iter_mut().enumerate() {
        (router.every, router.lag) = ([10, 17, 23, 34][index / 2], [0.1, 0.4][index % 2]);
        router.clock_error_ms = plan.random.random_range(-2000..2000) * (index % 2) as i64;
    }
    plan.margin += 34;
    let mut run = Run::start(setting, plan)?;
    expect_precision(run.at(7.0), 0..8, 51..u64::MAX);
    expect_precision(run.at(44.0), 0..8, 0..391);
    run.finish()
}

/// Expects the health of each of `routers` to state a precision within `wanted_ms`.
fn expect_precision(run: &mut Run, routers: Range<usize>, wanted_ms: Range<u64>) {
    let (_, health) = run.get("controller-0", "/api/v1/exporters");
    for name in routers.map(|router| address(router).to_string()) {
        let found = health["exporters"].as_array().into_iter().flatten().find(|it| it["address"] == name);
        let holds =
            found.and_then(|it| it["clock_precision_ms"].as_u64()).is_some_and(|ms| wanted_ms.contains(&ms));
        run.expect(holds, "a coarse exporter's health says how exact it is", format!("{name}: {found:?}"));
    }
}

/// Lagging routers join whose timers divide a second, and so never pin their clocks. The same holds.
pub(super) fn unpinned_timers(setting: &Setting) -> Result<Report> {
    const SECONDS: f64 = 40.0;
    let mut plan = Plan::usual(setting.seed, SECONDS);
    for (every, lag, wrong) in [(25, 0.12, 0), (25, 0.4, 1), (50, 0.3, 0), (50, 0.7, 1)] {
        let (chassis, clock_error_ms) = (plan.routers.len(), plan.random.random_range(-2000..2000) * wrong);
        plan.routers.push(Router { chassis, every, lag, clock_error_ms, ..plan.routers[0].clone() });
        plan.traffic(net("192.0.2.0/24"), UDP, TICKS as f64, 14.0..SECONDS).routers = vec![chassis];
        let stream = plan.traffic(net("172.16.0.0/16"), UDP, 2500.0, 14.0..SECONDS);
        (stream.routers, stream.inner) = (vec![chassis], true);
    }
    (plan.warm, plan.margin) = (21, plan.margin + 50);
    let mut run = Run::start(setting, plan)?;
    run.record.disturbed.push(12.0..20.5);
    expect_precision(run.at(22.0), 8..12, 51..551);
    run.finish()
}

/// Floods come as single records of 10 s, just as the collector whose copy was counted dies.
pub(super) fn dual_long_flows(setting: &Setting) -> Result<Report> {
    const DEATH: f64 = 24.0;
    let mut plan = dual(setting.seed, 44.0, 0);
    plan.slow_exporters = true;
    plan.routers.iter_mut().for_each(|router| router.timeout = Some(10));
    for router in [0, 1, 4, 5] {
        for offset in [-0.1, -0.02, 0.05, 0.15, 0.3] {
            let (victim, sent) = (plan.victim(), DEATH + offset);
            let stream = plan.traffic(victim, UDP, 100.0, sent..sent + 0.01);
            (stream.routers, stream.span) = (vec![router], 10 * TICKS);
            stream.weight = (HOST_LIMIT * 2.05 * 10.0) as u64;
            plan.block(victim, sent - 10.0..sent).due = Some(sent + 3.0);
        }
    }
    let mut run = Run::start(setting, plan)?;
    // The collector that has had a router longest is counted.
    run.at(2.0).kill("collector-1")?;
    run.at(4.0).restart("collector-1", Disk::Own)?;
    run.record.disturbed.push(0.0..44.0);
    run.at(DEATH).kill("collector-0")?;
    run.at(DEATH + 4.0).restart("collector-0", Disk::Own)?;
    run.finish()
}

/// Long records at 0.89 times the limit come from routers with two collectors, while each of those is killed, cut
/// off and paused. No copy of one may be added to the other.
pub(super) fn dual_long_innocents(setting: &Setting) -> Result<Report> {
    let mut plan = dual(setting.seed, 72.0, 0);
    plan.slow_exporters = true;
    plan.routers.iter_mut().for_each(|router| router.timeout = Some(2));
    // A record for each target every 2 s, so that one leaves in every 50 ms.
    for index in 0..160 {
        let (innocent, from) = (plan.victim(), 4.0 + f64::from(index / 4) * 0.05);
        let stream = plan.traffic(innocent, UDP, 0.5, from..72.0);
        (stream.routers, stream.span) = (vec![[0, 1, 4, 5][index as usize % 4]], 2 * TICKS);
        stream.weight = (HOST_LIMIT * 0.89 * 2.0) as u64;
    }
    let times = [14.0, 22.0, 32.0, 40.0, 50.0, 58.0].map(|time| plan.phase(time));
    let mut run = Run::start(setting, plan)?;
    for (round, time) in times.into_iter().enumerate() {
        let name = format!("collector-{}", round % 2);
        match round / 2 {
            0 => run.at(time).kill(&name).and_then(|()| run.at(time + 1.0).restart(&name, Disk::Own))?,
            1 => run.at(time).isolate(&name).and_then(|()| run.at(time + 3.0).heal(&name))?,
            _ => run.at(time).pause(&name).and_then(|()| run.at(time + 1.5).resume(&name))?,
        }
    }
    run.record.disturbed.push(0.0..66.0);
    run.finish()
}

/// Collectors restart again and again under routers whose clocks are up to 2 s wrong. While they measure those, no
/// window is above the truth.
pub(super) fn warming_collectors(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::silent(setting.seed, 70.0, 16, 2);
    // Over 200,000 records a second at each collector wait for the tick of a whole-second clock.
    for (_, router) in plan.routers.iter_mut().enumerate().filter(|(index, _)| index % 8 > 3) {
        router.format = Format::Ipfix;
    }
    plan.background(700_000.0, 200);
    for router in &mut plan.routers {
        (router.clock_error_ms, router.duplicate) = (plan.random.random_range(-2000..2000), 0.01);
    }
    let times: Vec<f64> = (0..10).map(|round| plan.phase(12.0 + 5.0 * f64::from(round))).collect();
    let mut run = Run::start(setting, plan)?;
    for (round, time) in times.into_iter().enumerate() {
        let name = format!("collector-{}", round % 2);
        run.at(time).kill(&name)?;
        run.at(time + 0.3 * (round % 3) as f64).restart(&name, [Disk::Own, Disk::Empty][round / 4 % 2])?;
    }
    run.finish()
}
