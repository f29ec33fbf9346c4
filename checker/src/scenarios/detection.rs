//! Which traffic is blocked, and by which rule: F1, F2 and F3.

use std::ops::Range;

use anyhow::Result;

use crate::check::{Kind, Report, percentiles};
use crate::customers::{DISTURBED, HOST_LIMIT, PREFIX_LIMIT, SUBNET_LIMIT, net, seconds_to_prove};
use crate::plan::{Format, Plan, TCP, TICKS, UDP};
use crate::run::{Run, Setting};

/// One-second bursts at 1.5 times the limit in twenty phases, beside steady traffic at 0.85 times.
fn bursts(plan: &mut Plan, lag: f64) {
    for phase in 0..20 {
        let (victim, from) = (plan.victim(), 8.0 + f64::from(phase) * 0.55);
        plan.flood(victim, HOST_LIMIT * 1.5, from..from + 1.0).due = Some(from + 1.0 + lag + 3.0);
    }
    let innocent = plan.victim();
    plan.traffic(innocent, UDP, HOST_LIMIT * 0.85, 0.0..plan.seconds);
    for (index, router) in plan.routers.iter_mut().enumerate() {
        router.clock_error_ms = if index % 3 == 0 { 300 } else { -300 };
    }
    plan.skews =
        vec![("collector-0", 300), ("collector-1", -300), ("collector-2", -300), ("collector-3", 300)];
}

pub(super) fn skewed_bursts(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 26.0);
    bursts(&mut plan, 0.0);
    Run::start(setting, plan)?.finish()
}

pub(super) fn late_bursts(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 26.0);
    bursts(&mut plan, 0.7);
    for router in plan.routers.iter_mut().take(6).filter(|router| router.format != Format::Sflow) {
        router.lag = 0.7;
    }
    Run::start(setting, plan)?.finish()
}

/// Each router in turn stalls for 3 s and catches up, while it alone carries a target at 0.75 times the limit.
pub(super) fn stalled_exporter(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 36.0);
    plan.slow_exporters = true;
    for router in 0..4 {
        let (innocent, from) = (plan.victim(), plan.phase(10.0 + router as f64 * 3.0));
        plan.routers[router].stall = from..from + 3.0;
        plan.traffic(innocent, UDP, HOST_LIMIT * DISTURBED, 0.0..36.0).routers = vec![router];
    }
    plan.host_flood(26.0, 36.0);
    let mut run = Run::start(setting, plan)?;
    run.record.disturbed.push(9.0..24.0);
    run.finish()
}

/// Flow records of 60 s from routers that announce that timeout: 0.8 times is spared, and 2 times is blocked.
pub(super) fn long_flows(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 140.0);
    plan.slow_exporters = true;
    for router in 0..2 {
        plan.routers[router].timeout = Some(60);
        for times in [0.8, 2.0] {
            let (victim, from) = (plan.victim(), plan.phase(68.0));
            // Ten flows that end together, and again a minute later.
            for end in [from, from + 60.0] {
                let stream = plan.traffic(victim, UDP, 1000.0, end..end + 0.01);
                (stream.routers, stream.span) = (vec![router], 60 * TICKS);
                stream.weight = (HOST_LIMIT * times * 6.0) as u64;
            }
            if times > 1.0 {
                plan.block(victim, from..from + 60.0);
            }
        }
    }
    Run::start(setting, plan)?.finish()
}

/// Both sides of each limit: packets and bits, each level, both families, and spans of few samples.
pub(super) fn thresholds(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 26.0);
    plan.customers.add("six", net("3fff:1::/32"), None);
    plan.customers.add("row", net("198.19.16.0/20"), Some([HOST_LIMIT, SUBNET_LIMIT, 4000.0]));
    for index in 0..5 {
        let from = plan.phase(8.0 + f64::from(index) * 2.0);
        let levels = [
            (plan.victim(), plan.victim(), HOST_LIMIT),
            (net(&format!("3fff:1:{index}::1")), net(&format!("3fff:1:{index}::2")), HOST_LIMIT),
            (net(&format!("172.20.{index}.0/24")), net(&format!("172.21.{index}.0/24")), SUBNET_LIMIT),
            (net(&format!("3fff:1:a{index}::/48")), net(&format!("3fff:1:b{index}::/48")), SUBNET_LIMIT),
        ];
        for (over, under, limit) in levels {
            if index % 2 == 0 {
                plan.flood(over, limit * 1.5, from..from + 1.0).due = Some(from + 4.0);
            } else {
                plan.flood(over, limit * 1.25, from..26.0).due =
                    Some(from + seconds_to_prove(1.25, limit) + 1.0);
            }
            plan.traffic(under, UDP, limit * 0.89, from..26.0);
        }
    }
    plan.flood(net("198.19.16.0/20"), 4000.0 * 1.5, 9.5..10.5).due = Some(13.5);
    // Under the limit in packets, and at 2.08 and 0.88 times it in bits.
    let (over, under) = (plan.victim(), plan.victim());
    plan.flood(over, 160.0, 9.3..11.3);
    plan.last_stream().table[0].size = 3250;
    plan.traffic(under, UDP, 100.0, 9.3..26.0).table[0].size = 2200;
    // A worth of 20 is enough for twice the limit in two seconds. At 10 and at 3 a lasting flood takes longer.
    for (nth, worth) in [20.0, 10.0, 3.0].into_iter().enumerate() {
        plan.customers.add("small", net(&format!("198.19.{nth}.0/24")), Some([worth, 1000.0, 1000.0]));
        let (until, took) = if nth == 0 { (10.4, 3.0) } else { (26.0, seconds_to_prove(2.0, worth) + 1.0) };
        plan.flood(net(&format!("198.19.{nth}.1")), worth * 2.0, 8.4..until).due = Some(8.4 + took);
        plan.traffic(net(&format!("198.19.{nth}.2")), UDP, worth * 0.89, 0.0..26.0);
    }
    Run::start(setting, plan)?.finish()
}

pub(super) fn carpets(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 24.0);
    for (name, prefix, beside) in
        [("four", "100.64.0.0/16", "100.64.9.9"), ("six", "3fff:2::/32", "3fff:2:9::9")]
    {
        plan.customers.add(name, net(prefix), None);
        let from = plan.phase(9.0);
        plan.flood(net(prefix), PREFIX_LIMIT * 2.05, from..24.0).prompt = true;
        // On another protocol, so that the carpet's rule does not match it.
        plan.traffic(net(beside), TCP, HOST_LIMIT * 2.05, from + 4.0..24.0);
        plan.block(net(beside), from + 4.0..24.0).protocols = vec!["tcp"];
    }
    plan.customers.add("spray", net("3fff:3::/32"), None);
    plan.flood(net("3fff:3::/32"), PREFIX_LIMIT * 2.05, 10.5..24.0);
    plan.flood(net("3fff:3:7::7"), HOST_LIMIT * 2.05, 10.0..24.0).prompt = true;
    let mut run = Run::start(setting, plan)?;
    for name in run.at(22.0).cluster.names("") {
        let (_, mebibytes) = run.cluster.usage(&name)?;
        run.expect(
            mebibytes < 1024.0,
            "F2: a spray takes bounded memory",
            format!("{name} has {mebibytes:.0} MiB"),
        );
    }
    run.finish()
}

/// One victim has 40% of all records.
pub(super) fn hot_victim(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::silent(setting.seed, 32.0, 8, 4);
    plan.shards = 4;
    plan.background(300_000.0, 1000);
    let victim = plan.victim();
    plan.flood(victim, 200_000.0, 8.3..32.0).prompt = true;
    for index in 0..12 {
        plan.host_flood(10.0 + f64::from(index), 32.0);
    }
    for _ in 0..12 {
        plan.host_flood(6.0, 32.0);
    }
    let mut run = Run::start(setting, plan)?;
    let cpu = |run: &Run, shard: usize| -> Result<f64> {
        run.cluster
            .names(&format!("aggregator-{shard}-"))
            .iter()
            .map(|name| Ok(run.cluster.usage(name)?.0))
            .sum()
    };
    run.at(10.0);
    let before = (0..4).map(|shard| cpu(&run, shard)).collect::<Result<Vec<_>>>()?;
    run.at(30.0);
    let used = (0..4).map(|shard| Ok(cpu(&run, shard)? - before[shard])).collect::<Result<Vec<_>>>()?;
    let ratio = used.iter().copied().fold(0.0, f64::max) / (used.iter().sum::<f64>() / 4.0);
    run.report.figure(format!("busiest shard at {ratio:.2} times the mean CPU"));
    if ratio > 1.5 {
        run.report.add(Kind::Late, "F3: no shard uses over 1.5 times the mean CPU", format!("{used:.2?}"));
    }
    let (mut report, blocked) = run.finish_timed()?;
    let median = |onsets: Range<f64>| {
        let floods = blocked.iter().filter(|flood| onsets.contains(&flood.onset));
        percentiles(floods.map(|flood| flood.stated)).map_or(f64::INFINITY, |[median, ..]| median)
    };
    let (before, beside) = (median(6.0..8.0), median(10.0..32.0));
    let evidence = format!("other floods took {before:.3} s before it and {beside:.3} s beside it");
    if beside > before + 0.05 {
        report.add(Kind::Late, "F3: other floods are blocked as fast as ever", evidence.clone());
    }
    report.figure(evidence);
    Ok(report)
}

/// Rows inside rows, a /24 with two owners, and a never-block range.
pub(super) fn nesting(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 24.0);
    plan.settings.push(("never_block = []", r#"never_block = ["198.18.5.16/28"]"#));
    plan.customers.add("landlord", net("198.18.0.0/16"), None);
    for tenant in ["198.18.1.128/25", "198.18.2.128/25", "198.18.3.128/25"] {
        plan.customers.add("tenant", net(tenant), None);
    }
    // A host flood that lifts its /24 and its row over their limits, and two that do so only together.
    plan.flood(net("198.18.0.7"), PREFIX_LIMIT * 1.5, 8.2..24.0);
    for host in 1..=4 {
        plan.flood(net(&format!("198.18.9.{host}")), HOST_LIMIT * 2.05, 9.4..24.0);
    }
    // A shared /24: the landlord's half flooded, the tenant's half flooded, and both at 0.8 times.
    plan.traffic(net("198.18.1.0/25"), UDP, SUBNET_LIMIT * 2.05, 9.1..24.0);
    plan.block(net("198.18.1.0/24"), 9.1..24.0).except = vec![net("198.18.1.128/25")];
    plan.flood(net("198.18.2.128/25"), SUBNET_LIMIT * 2.05, 9.6..24.0);
    plan.traffic(net("198.18.3.0/24"), UDP, SUBNET_LIMIT * 1.6, 8.0..24.0);
    plan.flood(net("198.18.5.0/24"), SUBNET_LIMIT * 2.2, 10.3..24.0).except = vec![net("198.18.5.16/28")];
    plan.traffic(net("198.18.5.17"), UDP, HOST_LIMIT * 3.0, 8.0..24.0);
    // A host rule, and later a carpet on its /24: the rules nest.
    plan.flood(net("198.18.7.7"), HOST_LIMIT * 2.05, 8.7..24.0);
    plan.flood(net("198.18.7.0/24"), SUBNET_LIMIT * 2.05, 13.2..24.0);
    // Nobody's address.
    plan.traffic(net("203.0.113.77"), UDP, HOST_LIMIT * 10.0, 8.0..24.0);
    Run::start(setting, plan)?.finish()
}

/// A rule matches what carries the flood and no more, and widens within a second.
pub(super) fn protocols(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 24.0);
    for (number, name) in [(TCP, "tcp"), (1, "icmp"), (47, "gre"), (50, "esp"), (132, "other")] {
        let victim = plan.victim();
        plan.traffic(victim, UDP, HOST_LIMIT * 0.2, 0.0..24.0);
        plan.traffic(victim, number, HOST_LIMIT * 2.05, 9.2..24.0);
        plan.block(victim, 9.2..24.0).protocols = vec![name];
    }
    let (both, shifting) = (plan.victim(), plan.victim());
    for (victim, from) in [(both, 9.5), (shifting, 15.0)] {
        plan.flood(victim, HOST_LIMIT * 2.05, 9.5..24.0).protocols = vec!["tcp", "udp"];
        plan.traffic(victim, TCP, HOST_LIMIT * 2.05, from..24.0);
    }
    let mut run = Run::start(setting, plan)?;
    // What the rule leaves is over the limit from 15.5.
    run.at(16.5).expect_widened(shifting);
    run.finish()
}

/// Floods that start with their routers' first datagrams, from clocks that are hours off.
pub(super) fn cold_start(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 20.0);
    for router in 0..8 {
        plan.routers[router].clock_error_ms = [7_200_450, -86_400_730][router % 2];
        let (victim, innocent) = (plan.victim(), plan.victim());
        plan.flood(victim, HOST_LIMIT * 2.05, 0.0..20.0);
        plan.last_stream().routers = vec![router];
        plan.traffic(innocent, UDP, HOST_LIMIT * 0.85, 0.0..20.0).routers = vec![router];
    }
    Run::start(setting, plan)?.finish()
}

/// A thousand floods start within one second.
pub(super) fn thousand_floods(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 22.0);
    for _ in 0..1000 {
        plan.host_flood(8.0, 14.0);
    }
    Run::start(setting, plan)?.finish()
}

/// Targets that are already busy rise to 1.5 times their limit for one second, or to twice it for good.
pub(super) fn rising_floods(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 26.0);
    for usual in [0.75, 0.8, 0.85, 0.89] {
        for second in 12..18 {
            let (brief, lasting, from) = (plan.victim(), plan.victim(), plan.phase(second.into()));
            for target in [brief, lasting] {
                plan.traffic(target, UDP, HOST_LIMIT * usual, 0.0..26.0);
            }
            plan.flood(brief, HOST_LIMIT * (1.5 - usual), from..from + 1.0).due = Some(from + 4.0);
            plan.flood(lasting, HOST_LIMIT * (2.05 - usual), from..26.0).prompt = true;
        }
    }
    Run::start(setting, plan)?.finish()
}
