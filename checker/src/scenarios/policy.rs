//! The settings that decide what counts, and what may be blocked.

use anyhow::Result;
use ipnet::IpNet;

use crate::check::Report;
use crate::customers::{HOST_LIMIT, PREFIX_LIMIT, net, seconds_to_prove};
use crate::plan::{ICMP, Look, NewSampling, Plan, Router, TCP, UDP};
use crate::run::{Run, Setting};

/// Limits on a part of a host's traffic block that part at 1.25 times, and not at 0.85, far below the host's own.
pub(super) fn class_limits(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::silent(setting.seed, 28.0, 8, 4);
    plan.traffic(net("192.0.2.0/24"), UDP, 800.0, 0.0..28.0);
    plan.routers.iter_mut().for_each(|router| router.tcp_flags = true);
    // Each is 80 records a second.
    plan.settings.push(("# syn_pps = \"50k\"", "syn_pps = '80k'\nicmp_pps = '80k'\nudp_bps = '256M'"));
    // The worth of a limit in bits is counted in packets of 1,500 bytes.
    for (protocol, look, name, worth) in
        [(TCP, Look::Syn, "tcp", 80.0), (ICMP, Look::Plain, "icmp", 80.0), (UDP, Look::Plain, "udp", 21.3)]
    {
        let (victim, innocent, from) = (plan.victim(), plan.victim(), plan.phase(10.0));
        plan.traffic(victim, protocol, 80.0 * 1.25, from..28.0).looks(look);
        let block = plan.block(victim, from..28.0);
        (block.protocols, block.due) = (vec![name], Some(from + seconds_to_prove(1.25, worth) + 1.0));
        plan.traffic(innocent, protocol, 80.0 * 0.85, 0.0..28.0).looks(look);
        for target in [victim, innocent] {
            plan.traffic(target, TCP, HOST_LIMIT * 0.3, 0.0..28.0);
        }
    }
    Run::start(setting, plan)?.finish()
}

pub(super) fn expect_alert(run: &mut Run, target: IpNet) {
    let (_, listing) = run.get("controller-1", "/api/v1/alerts");
    let mut alerts = listing["alerts"].as_array().into_iter().flatten();
    let holds = alerts.any(|alert| alert["target"] == target.to_string() && !alert["reason"].is_null());
    run.expect(
        holds,
        "a flood that may not be blocked alerts, with the reason",
        format!("{target}: {listing}"),
    );
}

/// An alert-only row, a row wider than `widest_v4` and a suppressed target only alert. Suppressions end.
pub(super) fn alerts(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 32.0);
    plan.settings.push(("widest_v4 = 8", "widest_v4 = 20"));
    let [watched, wide, lapsing, lifted] =
        ["100.64.0.7", "100.65.0.0/16", "100.66.0.1", "100.66.0.2"].map(net);
    plan.customers.add("watched", net("100.64.0.0/24"), None).alert_only = true;
    plan.customers.add("wide", wide, None);
    plan.customers.add("suppressed", net("100.66.0.0/24"), None);
    plan.exempt = Some(net("100.66.0.0/30"));
    plan.traffic(wide, UDP, PREFIX_LIMIT * 2.05, 7.0..32.0);
    for target in [watched, lapsing, lifted] {
        plan.traffic(target, UDP, HOST_LIMIT * 2.05, 7.0..32.0);
    }
    let mut run = Run::start(setting, plan)?;
    for target in [watched, wide] {
        expect_alert(run.at(10.0), target);
        run.expect(run.filter("enforcer-0", target).is_null(), "an alert installs nothing", target);
    }
    let refused = run.operate(&format!("rules add {wide}")).is_err();
    run.expect(refused, "widest_v4 binds operators too", wide);
    run.at(11.0).operate(&format!("rules withdraw {lapsing} --suppress 10s"))?;
    run.operate(&format!("rules withdraw {lifted}"))?;
    for (target, ends) in [(lapsing, 21.0), (lifted, 26.0)] {
        expect_alert(run.at(ends - 0.5), target);
        run.expect(run.filter("enforcer-0", target).is_null(), "a suppressed target is not blocked", target);
        if target == lifted {
            run.at(ends).operate(&format!("rules unsuppress {lifted}"))?;
        }
        run.at(ends).expect_within(3.0, "P1: a flood is blocked once its suppression ends", |run| {
            run.filter("enforcer-0", target).is_object()
        });
    }
    run.finish()
}

/// A stranger's and a retired router's floods count for nothing. Nor does traffic by an internal interface, or ingress
/// at a router that is counted on the way out. A router that announces the wrong rate is corrected.
pub(super) fn corrections(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 24.0);
    // They are copies of the IPFIX router, and the sFlow one for its interfaces.
    for (chassis, like) in [(8, 0), (9, 3), (10, 0), (11, 0), (300, 0)] {
        plan.routers.push(Router { chassis, ..plan.routers[like].clone() });
    }
    let (retired, internal, outward, misstating, stranger) = (8, 9, 10, 11, 12);
    plan.routers[misstating].new_sampling = Some(NewSampling { rate: 250, from: 0.0, announced: 1e6 });
    plan.settings.push((
        "allowed = [\"127.0.0.0/8\"]",
        "allowed = ['127.1.0.0/24']\nrouter = [
            { address = '127.1.0.9', retired = true },
            { address = '127.1.0.10', external_interfaces = [7] },
            { address = '127.1.0.11', count_egress = true },
            { address = '127.1.0.12', sampling_rate = 250 },
        ]",
    ));
    for router in [retired, internal, outward, stranger] {
        let innocent = plan.victim();
        let stream = plan.traffic(innocent, UDP, HOST_LIMIT * 3.0, 0.0..24.0);
        (stream.routers, stream.table[0].row) = (vec![router], None);
    }
    for router in [outward, misstating] {
        let innocent = plan.victim();
        plan.traffic(innocent, UDP, HOST_LIMIT * 0.85, 0.0..24.0);
        plan.host_flood(10.0, 24.0);
        for stream in plan.streams.iter_mut().rev().take(2) {
            (stream.routers, stream.table[0].egress) = (vec![router], router == outward);
        }
    }
    Run::start(setting, plan)?.finish()
}
