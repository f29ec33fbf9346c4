//! What is kept of the past, and for how long.

use std::process::Command;

use anyhow::{Context, Result};
use serde_json::Value;

use super::shards::{expect_saved, minute_at};
use crate::check::Report;
use crate::cluster::output;
use crate::customers::net;
use crate::plan::{Plan, UDP};
use crate::record::Period;
use crate::run::{Run, Setting};

fn points(series: &Value) -> &[Value] {
    series["points"].as_array().map_or(&[], Vec::as_slice)
}

fn packets(count: &Value) -> u64 {
    count["packets"].as_u64().unwrap_or_default()
}

/// A series of minutes has its protocols in a fixed order.
fn agrees(point: &Value, period: &Value) -> bool {
    let rows = |of: &Value| {
        let mut rows: Vec<String> =
            of["rows"].as_array().into_iter().flatten().map(Value::to_string).collect();
        rows.sort();
        rows
    };
    point["count"] == period["total"]
        && rows(point) == rows(period)
        && ["epoch", "status"].iter().all(|key| point[key] == period[key])
}

/// Series, peaks, the history of rules and `export` agree with the windows and minutes, which are held to the truth.
pub(super) fn reports(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 140.0);
    let ended = plan.host_flood(7.0, 10.0);
    let mut run = Run::start(setting, plan)?;
    let (origin, minute) = (run.clock.origin, minute_at(&run, 66));
    expect_saved(run.at(minute as f64 + 60.0), minute, 19.0, "a minute is saved");
    let (from, to) = (origin + minute, origin + minute + 60);
    let ask = |run: &Run, path: String| run.get("controller-1", &format!("/api/v1/{path}")).1;
    let mut busiest = 0;
    let seconds = ask(&run, format!("series/seconds?from={from}&to={to}&by=prefix&limit=100"));
    for (second, point) in (minute..minute + 60).zip(points(&seconds)) {
        let window = ask(&run, format!("windows/{}?by=prefix&limit=100", origin + second));
        run.expect(agrees(point, &window), "a series has its windows' counts", point);
        busiest = busiest.max(packets(&window["rows"][0]));
    }
    let (minutes, saved) = (
        ask(&run, format!("series/minutes?from={from}&to={to}")),
        ask(&run, format!("minutes/{from}?by=protocol")),
    );
    let holds = points(&seconds).len() == 60 && matches!(points(&minutes), [point] if agrees(point, &saved));
    run.expect(holds, "a series has a point for each period", &minutes);

    let peaks = ask(&run, format!("peaks?from={from}&to={to}"));
    let highest = peaks["peaks"].as_array().into_iter().flatten().map(|peak| packets(&peak["prefix"])).max();
    run.expect(
        highest == Some(busiest),
        "a peak is its row's busiest second",
        format!("{highest:?}, not {busiest}"),
    );

    let exported = run.operate(&format!("export --from {from} --to {to} --json"))?;
    let lines = exported.lines().map(serde_json::from_str).collect::<Result<Vec<Value>, _>>()?;
    let sum: u64 = lines.iter().filter(|line| line["epoch"] == from).map(packets).sum();
    run.expect(sum == packets(&saved["total"]), "export has all of a saved minute", format!("{sum} packets"));

    let history = ask(run.at(80.0), "rules/history".into());
    let holds = history["rules"][0]["target"] == ended.to_string() && history["rules"][1].is_null();
    run.expect(holds, "the history has each rule that ended", history);
    run.finish()
}

/// With a retention of one day, true time steps 40 days on and then back. It is followed, and deletes nothing.
pub(super) fn retention(setting: &Setting) -> Result<Report> {
    const STEP: i64 = 40 * 86_400;
    let mut plan = Plan::usual(setting.seed, 70.0);
    plan.settings.push(("retention_days = 30", "retention_days = 1"));
    let mut run = Run::start(setting, plan)?;
    let minute = minute_at(&run, 59);
    expect_saved(run.at(minute as f64 + 60.0), minute, 19.0, "a minute is saved");
    let saved = run.ask("controller-0", Period::Minute(minute)).context("the minute is not served")?;
    // The clients have finished, so none of them takes the checker's clock for true time any more.
    for (at, error) in [(75.0, STEP), (145.0, 0)] {
        for name in run.at(at).cluster.names("controller") {
            run.cluster.skew(&name, error * 1000)?;
        }
        if error > 0 {
            run.expect_within(3.0, "a step of true time is followed", |run| {
                let (_, latest) = run.get("controller-0", "/api/v1/windows/latest");
                latest["epoch"].as_i64() > Some(run.clock.origin + error)
            });
        }
    }
    let kept = run.at(150.0).ask("controller-0", Period::Minute(minute));
    let holds = kept
        .as_ref()
        .is_some_and(|kept| kept.saved && (kept.total, &kept.rows) == (saved.total, &saved.rows));
    run.expect(holds, "a wrong clock deletes nothing early", format!("{kept:?}"));
    for crash in run.cluster.stop() {
        run.expect(false, "no node crashes", crash);
    }
    run.report.figure("a saved minute outlived a step of 40 days".into());
    Ok(run.report)
}

/// `suggest` proposes three times a row's peak, and at least 50 samples. It leaves alone the rows that were idle or
/// flooded. Its file is taken, and blocks none of the traffic that it was made from.
pub(super) fn suggest(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 155.0);
    let [busy, faint, idle] = [(); 3].map(|()| plan.victim());
    plan.traffic(busy, UDP, 100.0, 0.0..155.0).inner = true;
    plan.traffic(faint, UDP, 2.0, 0.0..155.0).inner = true;
    let flooded = plan.host_flood(7.0, 155.0);
    let mut run = Run::start(setting, plan)?;
    let minute = minute_at(&run, 66);
    expect_saved(run.at(minute as f64 + 60.0), minute, 19.0, "a minute is saved");
    let path = setting.folder.join("cluster/customers.csv");
    std::fs::write(&path, run.operate(&format!("suggest --from {} --csv", run.clock.origin + minute))?)?;
    let read = output(Command::new(&setting.binary).arg("check").arg(path).arg("--json"))?;
    let read: Value = serde_json::from_str(&read)?;
    // A proposal may be rounded up. None falls below the limit in force.
    for (host, wanted) in
        [(busy, 300e3..=375e3), (faint, 200e3..=200e3), (idle, 200e3..=200e3), (flooded, 200e3..=200e3)]
    {
        let mut rows = read["rows"].as_array().into_iter().flatten();
        let row = rows.find(|row| row["prefix"].as_str().is_some_and(|prefix| net(prefix).contains(&host)));
        let limit = row.and_then(|row| row["limits"]["host"]["pps"].as_f64());
        let evidence = format!("{host} should get {wanted:?}, and got {limit:?}");
        run.expect(limit.is_some_and(|limit| wanted.contains(&limit)), "suggest follows the peaks", evidence);
    }
    run.operate("reload")?;
    run.finish()
}
