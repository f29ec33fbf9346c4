//! Odd corners of the interface.

use anyhow::Result;
use serde_json::{Value, json};

use crate::api::Api;
use crate::check::Report;
use crate::cluster::output;
use crate::customers::{HOST_LIMIT, net};
use crate::plan::{Format, Plan, TCP, TICKS, UDP};
use crate::run::{Run, Setting};

/// A few records a second, where 0.1% is less than one record. One of the collectors has no exporter.
pub(super) fn tiny_load(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::silent(setting.seed, 26.0, 2, 3);
    plan.routers[0].format = Format::V5;
    plan.routers[1].format = Format::Sflow;
    plan.routers[0].clock_error_ms = -4_321;
    plan.traffic(net("172.16.0.0/22"), TCP, 7.0, 0.0..26.0).inner = true;
    plan.host_flood(14.0, 17.0);
    Run::start(setting, plan)?.finish()
}

/// One IPFIX exporter, with too few datagrams to place its whole-second clock. Its floods are still blocked.
pub(super) fn coarse_exporter(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::silent(setting.seed, 30.0, 1, 1);
    (plan.shards, plan.margin) = (1, 105);
    plan.routers[0].clock_error_ms = 12_620;
    plan.traffic(net("172.16.0.0/22"), TCP, 2.0, 0.0..30.0);
    let (victim, innocent) = (plan.victim(), plan.victim());
    // Ten records a second each, of many packets.
    plan.flood(victim, 10.0, 14.3..30.0).prompt = true;
    plan.last_stream().weight = (HOST_LIMIT * 0.21) as u64;
    plan.traffic(innocent, UDP, 10.0, 0.0..30.0).weight = (HOST_LIMIT * 0.08) as u64;
    Run::start(setting, plan)?.finish()
}

/// Routers whose clocks drift, whose datagrams overtake each other, and which also report egress traffic.
pub(super) fn unruly_routers(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 70.0);
    for (index, router) in plan.routers.iter_mut().enumerate() {
        (router.drift_ppm, router.reorder) = (if index < 4 { 1000 } else { -1000 }, 0.1);
    }
    let outbound = plan.victim();
    let stream = plan.traffic(outbound, UDP, HOST_LIMIT * 5.0, 0.0..70.0);
    // NetFlow v5 has no direction.
    stream.routers = vec![0, 1, 3];
    (stream.table[0].egress, stream.table[0].row) = (true, None);
    plan.host_flood(60.0, 70.0);
    Run::start(setting, plan)?.finish()
}

/// Flow caches with a timeout of one second, whose records straddle the boundaries, and a v5 router that exports
/// on a one-second tick.
pub(super) fn one_second_timeouts(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 32.0);
    plan.routers[6].every = TICKS - 1;
    for router in [0, 1, 2, 6] {
        plan.routers[router].timeout = Some(1);
        let (victim, innocent, from) = (plan.victim(), plan.victim(), plan.phase(12.0));
        for (target, times, during) in [(victim, 2.05, from..25.0), (innocent, 0.85, 2.0..25.0)] {
            let stream = plan.traffic(target, UDP, 10.0, during);
            (stream.routers, stream.weight) = (vec![router], (HOST_LIMIT * times / 10.0) as u64);
            stream.span = if router == 6 { 0 } else { TICKS };
        }
        plan.block(victim, from..25.0);
    }
    Run::start(setting, plan)?.finish()
}

/// With no exporter at all, windows are complete and empty.
pub(super) fn no_exporter(setting: &Setting) -> Result<Report> {
    Run::start(setting, Plan::silent(setting.seed, 18.0, 0, 2))?.finish()
}

/// Tokens, status codes and the shapes of answers.
pub(super) fn api(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 20.0);
    plan.host_flood(7.0, 20.0);
    let mut run = Run::start(setting, plan)?;
    let origin = run.at(13.0).clock.origin;
    for node in run.cluster.nodes.clone() {
        let guarded = match node.role.as_str() {
            "controller" => vec![("/api/v1/rules", 401), ("/api/v1/windows/latest", 401), ("/", 200)],
            "enforcer" => vec![("/api/v1/filters", 401)],
            _ => Vec::new(),
        };
        for (path, wanted) in guarded.into_iter().chain([("/healthz", 200)]) {
            let (code, _) = Api::new("wrong").send("GET", &format!("{}{path}", node.http), None)?;
            run.expect(
                code == wanted,
                "the API needs the token; health and the dashboard do not",
                format!("{} {path}: {code}", node.name),
            );
        }
        let (code, metrics) = run.get(&node.name, "/metrics");
        let is_prometheus = code == 200 && metrics.as_str().is_some_and(|text| text.contains("# TYPE"));
        run.expect(is_prometheus, "every node serves metrics", &node.name);
    }
    let minute = origin / 60 * 60;
    let codes = [
        (format!("windows/{}", origin - 600), 404),
        (format!("windows/{}", origin + 600), 404),
        ("windows/0".into(), 404),
        (format!("minutes/{}", minute - 600), 404),
        (format!("minutes/{}", minute + 600), 404),
        (format!("minutes/{}", minute + 1), 400),
        ("windows/latest?by=colour".into(), 400),
        ("windows/latest?by=host&protocol=ipx".into(), 400),
        ("lookup/203.0.113.1".into(), 404),
        ("lookup/2001:db8:1::5".into(), 200),
    ];
    for name in run.cluster.names("controller") {
        for (path, wanted) in &codes {
            let (code, body) = run.get(&name, &format!("/api/v1/{path}"));
            run.expect(code == *wanted, "status codes are as documented", format!("{path}: {code} {body}"));
        }
        shapes(&mut run, &name);
        narrowed(&mut run, &name);
        read_only(&mut run, &name)?;
    }
    edge_token(&mut run)?;
    run.finish()
}

fn shapes(run: &mut Run, name: &str) {
    let window = format!("/api/v1/windows/{}", run.clock.origin + 8);
    let (_, three) = run.get(name, &format!("{window}?by=customer&limit=3"));
    run.expect(three["rows"].as_array().is_some_and(|rows| rows.len() == 3), "limit cuts the rows", &three);
    for (count, served) in [(0, true), (10_000, true), (10_001, false)] {
        let targets: Vec<String> =
            (0..count).map(|index| format!("10.0.{}.{}", index / 256, index % 256)).collect();
        let (code, body) =
            run.call(name, "POST", &format!("{window}/counts"), Some(json!({ "targets": targets })));
        let rows = body["rows"].as_array().map(Vec::len);
        let holds = if served { rows == Some(count) } else { (400..500).contains(&code) };
        run.expect(
            holds,
            "counts takes up to 10,000 targets",
            format!("{count} targets: {code}, {rows:?} rows"),
        );
    }
    let (_, status) = run.get(name, "/api/v1/status");
    let up = status["nodes"].as_array().into_iter().flatten().filter(|node| node["up"] == true).count();
    run.expect(
        status["leader"].is_string() && up == run.cluster.nodes.len(),
        "status shows every node",
        &status,
    );
    let (_, found) = run.get(name, "/api/v1/lookup/172.16.3.9");
    let replicas = found["replicas"].as_array().map(Vec::len);
    run.expect(
        found["customer"] == "victim-3" && replicas == Some(3),
        "lookup names owner and replicas",
        &found,
    );
}

/// A breakdown for one customer or network has those rows of the whole one, under the same total.
fn narrowed(run: &mut Run, name: &str) {
    let window = format!("/api/v1/windows/{}?by=subnet&limit=0", run.clock.origin + 8);
    let (_, whole) = run.get(name, &window);
    for (filter, networks) in [
        ("customer=customer-1", vec![net("10.0.2.0/23"), net("2001:db8:1::/48")]),
        ("within=10.0.0.0/21", vec![net("10.0.0.0/21")]),
    ] {
        let (_, part) = run.get(name, &format!("{window}&{filter}"));
        let is_inside =
            |row: &&Value| networks.iter().any(|it| it.contains(&net(row["key"].as_str().unwrap_or("::/0"))));
        let wanted: Vec<&Value> = whole["rows"].as_array().into_iter().flatten().filter(is_inside).collect();
        let holds = !wanted.is_empty() && part["rows"] == json!(wanted) && part["total"] == whole["total"];
        run.expect(holds, "a filter keeps its own rows and the whole total", format!("{filter}: {part}"));
    }
}

fn read_only(run: &mut Run, name: &str) -> Result<()> {
    let api = Api::new(output(run.cluster.command("token").arg("--read-only"))?.trim());
    for (method, path, body, wanted) in [
        ("GET", "rules", None, 200),
        ("POST", "windows/latest/counts", Some(json!({ "targets": ["10.0.0.1"] })), 200),
        ("POST", "rules", Some(json!({ "target": "10.0.0.1" })), 403),
        ("PUT", "pause", Some(json!({ "paused": true })), 403),
    ] {
        let (code, _) =
            api.send(method, &format!("{}/api/v1/{path}", run.cluster.node(name).http), body.as_ref())?;
        run.expect(code == wanted, "the read-only token only reads", format!("{method} {path}: {code}"));
    }
    Ok(())
}

fn edge_token(run: &mut Run) -> Result<()> {
    let api = Api::new(run.operate("token --edge enforcer-0")?.trim());
    let (drops, rule) = (json!({ "drops": [] }), json!({ "target": "10.0.0.1" }));
    for (name, path, body, allowed) in [
        ("enforcer-0", "drops", &drops, true),
        ("enforcer-1", "drops", &drops, false),
        ("controller-0", "rules", &rule, false),
    ] {
        let (code, _) =
            api.send("POST", &format!("{}/api/v1/{path}", run.cluster.node(name).http), Some(body))?;
        let holds = if allowed { (200..300).contains(&code) } else { matches!(code, 401 | 403) };
        run.expect(holds, "an edge's token posts its own drops and no more", format!("{name}: {code}"));
    }
    Ok(())
}
