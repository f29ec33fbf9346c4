//! How long rules stay: P3, and the operator's own rules.

use anyhow::Result;
use ipnet::IpNet;
use serde_json::json;

use crate::check::Report;
use crate::cluster::{Disk, output};
use crate::customers::{HOST_LIMIT, net};
use crate::plan::{PROTOCOLS, Plan, Router, UDP};
use crate::record::Status;
use crate::run::{Run, Setting};

/// Rules go on time after a flood, a pulse, traffic under the limit, and floods seen only as the edges' drops.
pub(super) fn withdrawal(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 104.0);
    for until in [11.0, 12.3, 13.8] {
        plan.host_flood(7.0, until);
    }
    let [pulsed, busy, dropped, both, manual] = [(); 5].map(|()| plan.victim());
    plan.flood(pulsed, HOST_LIMIT * 2.05, 8.0..11.0).during.end = 31.0;
    plan.traffic(pulsed, UDP, HOST_LIMIT * 2.05, 30.0..31.0);
    plan.flood(busy, HOST_LIMIT * 2.05, 8.0..12.0);
    plan.traffic(busy, UDP, HOST_LIMIT * 0.8, 12.0..104.0);
    plan.flood(dropped, HOST_LIMIT * 2.05, 8.0..11.0).during.end = 30.0;
    // 0.7 times the limit, both exported and dropped, is quiet.
    plan.flood(both, HOST_LIMIT * 2.05, 8.0..12.0);
    plan.traffic(both, UDP, HOST_LIMIT * 0.7, 12.0..104.0);
    plan.block(manual, 8.0..f64::INFINITY).protocols = PROTOCOLS.to_vec();
    let mut run = Run::start(setting, plan)?;
    run.at(8.0).call("controller-0", "POST", "/api/v1/rules", Some(json!({ "target": manual })));
    for quarter in 12 * 4..103 * 4 {
        let now = f64::from(quarter) / 4.0;
        // Each edge alone drops less than the limit.
        let share = |target: IpNet, times: f64| {
            let packets = (HOST_LIMIT * 1000.0 * times / 8.0) as u64;
            json!({ "target": target, "packets": packets, "bytes": packets * 400 })
        };
        let mut drops = vec![share(both, 0.7), share(net("203.0.113.1"), 9.0)];
        drops.extend((now <= 30.0).then(|| share(dropped, 1.6)));
        for edge in ["enforcer-0", "enforcer-1"] {
            let (code, body) =
                run.at(now).call(edge, "POST", "/api/v1/drops", Some(json!({ "drops": drops })));
            run.expect((200..300).contains(&code), "an edge takes reports of drops", body);
        }
    }
    run.finish()
}

/// A dead collector holds the rule of the flood that it carried, and no other.
pub(super) fn dead_collector(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 92.0);
    for (routers, until) in [(vec![0, 1], 92.0), (vec![2, 3, 4], 18.0)] {
        plan.host_flood(7.0, until);
        plan.last_stream().routers = routers;
    }
    let mut run = Run::start(setting, plan)?;
    run.at(15.0).kill("collector-0")?;
    run.finish()
}

/// Floods have ended, and six of twenty collectors die one after another. No count restarts for a flood that they did not
/// carry. One that they did, however little of it, is held no longer than they are away.
pub(super) fn minor_collectors(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::silent(setting.seed, 146.0, 40, 20);
    plan.background(40_000.0, 40);
    for _ in 0..8 {
        plan.host_flood(7.0, 14.0);
    }
    let deaths: Vec<f64> = (0..6).map(|turn| plan.phase(24.0 + 8.0 * f64::from(turn))).collect();
    // The last is back after 4 s, and has measured its routers' clocks after 6 s more.
    plan.blocks.iter_mut().for_each(|block| block.leeway = deaths[5] + 10.0 - block.during.end);
    for _ in 0..8 {
        plan.host_flood(7.0, 14.0);
        plan.last_stream().routers = (12..40).collect();
    }
    let mut run = Run::start(setting, plan)?;
    for (turn, time) in deaths.into_iter().enumerate() {
        let (collector, replica) = (format!("collector-{turn}"), format!("aggregator-0-{}", turn % 3));
        // Its last deltas reach only some of the replicas.
        run.at(time).cut(&collector, Some(&replica), None)?;
        run.at(time + 0.2).kill(&collector)?;
        run.heal(&collector)?;
        run.at(time + 4.0).restart(&collector, if turn % 2 == 0 { Disk::Own } else { Disk::Empty })?;
    }
    run.finish()
}

/// An edge hides a flood from the export, and its collector dies. When the drops stop, the flood may only have
/// changed its protocol, so the rule stays.
pub(super) fn hidden_flood(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 100.0);
    let victim = plan.victim();
    plan.flood(victim, HOST_LIMIT * 4.0, 8.0..9.0).during.end = 100.0;
    plan.last_stream().routers = vec![0, 1];
    let mut run = Run::start(setting, plan)?;
    let packets = (HOST_LIMIT * 1000.0) as u64;
    let drops = json!({ "drops": [{ "target": victim, "packets": packets, "bytes": packets * 400 }] });
    for quarter in 9 * 4..24 * 4 {
        run.at(f64::from(quarter) / 4.0).call("enforcer-0", "POST", "/api/v1/drops", Some(drops.clone()));
        if quarter == 18 * 4 {
            run.kill("collector-0")?;
        }
    }
    run.finish()
}

/// Rules go although 0.1% of the datagrams are lost.
pub(super) fn lossy_withdrawal(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 88.0);
    plan.routers.iter_mut().for_each(|router| router.loss = 0.001);
    plan.host_flood(8.0, 14.0);
    let victim = plan.victim();
    plan.flood(victim, HOST_LIMIT * 20.0, 8.0..15.0);
    Run::start(setting, plan)?.finish()
}

/// An operator adds a rule twice, takes over an automatic one, and ends another while its flood goes on.
pub(super) fn operator(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 32.0);
    let [ended, taken, own] = [(); 3].map(|()| plan.victim());
    plan.flood(ended, HOST_LIMIT * 2.05, 7.0..32.0).ended = Some(16.0);
    plan.flood(taken, HOST_LIMIT * 2.05, 7.0..32.0).protocols = PROTOCOLS.to_vec();
    plan.block(own, 12.0..32.0).protocols = PROTOCOLS.to_vec();
    let mut run = Run::start(setting, plan)?;
    for (name, target) in
        [("controller-0", own.addr()), ("controller-1", own.addr()), ("controller-2", taken.addr())]
    {
        let (code, body) =
            run.at(12.0).call(name, "POST", "/api/v1/rules", Some(json!({ "target": target })));
        run.expect((200..300).contains(&code), "any controller takes an operator's rule", body);
        run.expect(
            run.rule("controller-0", target.into()).is_object(),
            "an acknowledged rule is listed",
            target,
        );
    }
    let rule = run.at(15.5).rule("controller-0", ended);
    let times = ["detected_at", "acknowledged_at", "installed_at"].map(|field| rule[field].as_u64());
    run.expect(
        rule["state"] == "installed" && times.iter().all(Option::is_some),
        "a rule has its times",
        &rule,
    );
    let path = format!("/api/v1/rules/{}", rule["id"].as_str().unwrap_or_default());
    let (code, body) = run.at(16.0).call("controller-1", "DELETE", &path, None);
    run.expect((200..300).contains(&code), "an operator ends a rule", body);
    let (code, body) = run.call("controller-1", "DELETE", "/api/v1/rules/r0000000000000000", None);
    run.expect(code == 404, "an unknown rule is a 404", body);
    // The suppression outlives the leader.
    let [leader, ..] = run.at(21.0).controllers::<3>()?;
    run.kill(&leader)?;
    run.finish()
}

/// A flood only alerts while blocking is paused, and a reload of the never-block list ends a rule.
pub(super) fn policy(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 34.0);
    let [waiting, spared] = [(); 2].map(|()| plan.victim());
    plan.flood(spared, HOST_LIMIT * 2.05, 7.0..34.0).ended = Some(24.0);
    let block = plan.flood(waiting, HOST_LIMIT * 2.05, 12.0..34.0);
    (block.not_before, block.due) = (17.0, Some(20.0));
    let mut run = Run::start(setting, plan)?;
    output(run.at(11.0).cluster.command("rules").arg("pause"))?;
    let (_, alerts) = run.at(16.0).get("controller-1", "/api/v1/alerts");
    run.expect(
        alerts.to_string().contains(&waiting.to_string()),
        "a flood that is not blocked alerts",
        alerts,
    );
    output(run.at(17.0).cluster.command("rules").arg("resume"))?;
    run.cluster.edit_settings("never_block = []", &format!("never_block = [\"{spared}\"]"))?;
    output(&mut run.at(24.0).cluster.command("reload"))?;
    run.finish()
}

/// Twelve floods in one /24 against a budget of four rules: all are covered, and none by more than the /24.
pub(super) fn budget(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 26.0);
    plan.settings.push(("budget = 3000", "budget = 4"));
    plan.budget = 4;
    plan.customers.add("crowded", net("198.18.0.0/16"), None);
    plan.exempt = Some(net("198.18.4.0/24"));
    let victims: Vec<IpNet> =
        (0..12).map(|index| net(&format!("198.18.4.{}", 1 + index * 77 % 250))).collect();
    for (index, &victim) in victims.iter().enumerate() {
        plan.traffic(victim, UDP, HOST_LIMIT * 2.05, 7.0 + index as f64..26.0);
    }
    let mut run = Run::start(setting, plan)?;
    for (index, time) in (10..22).enumerate() {
        let (_, listing) = run.at(time.into()).get("enforcer-0", "/api/v1/filters");
        let filters = listing["filters"].as_array().into_iter().flatten();
        let targets: Vec<IpNet> = filters.filter_map(|filter| filter["target"].as_str()).map(net).collect();
        let covered =
            victims[..=index].iter().all(|victim| targets.iter().any(|target| target.contains(victim)));
        run.expect(
            covered && targets.len() <= 4,
            "covers keep every flood blocked within the budget",
            format!("{targets:?}"),
        );
    }
    run.finish()
}

/// A bad reload changes nothing. A good one lowers the default limit under steady traffic, which is then blocked.
pub(super) fn new_limits(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 34.0);
    let [over, under] = [(); 2].map(|()| plan.victim());
    let block = plan.flood(over, HOST_LIMIT * 0.8, 0.0..34.0);
    // A plan takes effect six seconds after it is given, at a boundary.
    (block.not_before, block.due) = (21.0, Some(25.0));
    plan.traffic(under, UDP, HOST_LIMIT * 0.4, 0.0..34.0);
    let mut run = Run::start(setting, plan)?;
    run.cluster.edit_settings("host_pps = \"200k\"", "host_pps = \"100k\"\nhost_ppps = 1")?;
    let reloaded = output(&mut run.at(10.0).cluster.command("reload"));
    run.expect(reloaded.is_err(), "a bad file is refused", "host_ppps was taken");
    run.cluster.edit_settings("host_ppps = 1", "")?;
    output(&mut run.at(15.0).cluster.command("reload"))?;
    run.finish()
}

/// A flood that returns soon after its withdrawal is held twice as long. A router that falls silent for good makes
/// windows partial for ten minutes.
pub(super) fn ten_minutes(setting: &Setting) -> Result<Report> {
    const SILENT: f64 = 240.0;
    let mut plan = Plan::usual(setting.seed, SILENT + 630.0);
    let returning = plan.victim();
    plan.exempt = Some(returning);
    plan.routers.push(Router { chassis: 8, ..plan.routers[0].clone() });
    plan.traffic(net("172.16.0.0/24"), UDP, 100.0, 0.0..SILENT).routers = vec![8];
    for during in [8.0..12.0, 90.0..94.0] {
        plan.traffic(returning, UDP, HOST_LIMIT * 2.05, during);
    }
    let mut run = Run::start(setting, plan)?;
    for (time, listed) in [(70.0, true), (80.0, false), (212.0, true), (222.0, false)] {
        let rule = run.at(time).rule("controller-0", returning);
        run.expect(rule.is_object() == listed, "a flood that returns is held for 120 s", rule);
    }
    let awaited = SILENT as i64 + 590..SILENT as i64 + 595;
    run.at(SILENT + 600.0).expect_windows(awaited, "a silent router is awaited for ten minutes", |body| {
        body.status == Status::Partial
    });
    run.record.disturbed.push(SILENT - 1.0..SILENT + 603.0);
    run.finish()
}
