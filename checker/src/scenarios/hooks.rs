//! Webhooks and scripts.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;

use anyhow::Result;
use ipnet::IpNet;
use serde_json::Value;

use crate::check::Report;
use crate::cluster::{Disk, ip};
use crate::plan::Plan;
use crate::run::{Run, Setting};

/// A webhook, one that never answers, and a script of each kind. Scripts run in the cluster's folder.
const HOOKS: &str = r#"
[[hook]]
name = "web"
url = "http://127.0.0.1:9001/"
[[hook]]
name = "stuck"
url = "http://127.0.0.1:9002/"
[[hook]]
name = "script"
command = ["/bin/sh", "-c", "cat >> events"]
[[hook]]
name = "legacy"
command = ["/bin/sh", "-c", "echo $1 $2 $4 >> bans", "legacy"]
format = "fastnetmon"

[[node]]"#;

/// Takes one request, and answers it with `code`. Returns its `Idempotency-Key` and its body.
fn answer(stream: TcpStream, code: u16) -> Result<(String, String)> {
    let (mut reader, mut headers) = (BufReader::new(&stream), BTreeMap::new());
    for line in reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()) {
        headers.extend(line.split_once(": ").map(|(name, value)| (name.to_lowercase(), value.to_owned())));
    }
    let mut body = vec![0; headers.remove("content-length").unwrap_or_default().parse()?];
    reader.read_exact(&mut body)?;
    write!(&stream, "HTTP/1.1 {code} -\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")?;
    Ok((headers.remove("idempotency-key").unwrap_or_default(), String::from_utf8(body)?))
}

/// Every start and end reaches each hook in order, through two failovers and a webhook's outage. A hook that hangs
/// delays no other, and no block.
pub(super) fn hooks(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 50.0);
    plan.settings.push(("\n[[node]]", HOOKS));
    let victims: Vec<IpNet> =
        (0..40).map(|index| plan.host_flood(7.0 + f64::from(index) / 2.0, 50.0)).collect();
    plan.blocks[0].ended = Some(38.0);
    ip("link set lo up")?;
    let (web, _stuck) = (TcpListener::bind("127.0.0.1:9001")?, TcpListener::bind("127.0.0.1:9002")?);
    let mut run = Run::start(setting, plan)?;
    let (clock, (sender, taken)) = (run.clock, mpsc::channel());
    std::thread::spawn(move || {
        for stream in web.incoming().flatten() {
            let code = if (18.0..24.0).contains(&clock.now()) { 500 } else { 200 };
            if let (Ok(request), 200) = (answer(stream, code), code) {
                _ = sender.send(request);
            }
        }
    });
    for time in [12.0, 22.0] {
        let [leader, ..] = run.at(time).controllers::<3>()?;
        run.kill(&leader)?;
        run.at(time + 4.0).restart(&leader, Disk::Own)?;
    }
    run.at(38.0).operate(&format!("rules withdraw {}", victims[0]))?;

    let mut bodies = Vec::new();
    run.at(46.0);
    for (key, body) in taken.try_iter() {
        let event: Value = serde_json::from_str(&body)?;
        run.expect(event["id"] == key, "Idempotency-Key is the event's id", &body);
        bodies.push(body);
    }
    let written = |name: &str| fs::read_to_string(setting.folder.join("cluster").join(name));
    expect_events(&mut run, "web", &bodies, &victims)?;
    expect_events(
        &mut run,
        "script",
        &written("events")?.lines().map(String::from).collect::<Vec<_>>(),
        &victims,
    )?;
    let (bans, calls) = (written("bans")?, victims.iter().map(|victim| (victim, "ban")));
    for (victim, verb) in calls.chain([(&victims[0], "unban")]) {
        let call = format!("{} incoming {verb}", victim.addr());
        run.expect(bans.lines().any(|line| line == call), "a FastNetMon script is called", call);
    }
    run.finish()
}

fn expect_events(run: &mut Run, hook: &str, bodies: &[String], victims: &[IpNet]) -> Result<()> {
    let (mut first, mut told) = (BTreeMap::new(), Vec::new());
    for body in bodies {
        let event: Value = serde_json::from_str(body)?;
        let sequence = event["sequence"].as_u64().unwrap_or_default();
        if let Some(before) = first.get(&sequence) {
            run.expect(*before == body, "a repeated event has the same bytes", format!("{hook}: {body}"));
            continue;
        }
        let follows = first.last_key_value().is_none_or(|(last, _)| sequence == last + 1);
        run.expect(follows, "events come in order, with no gap", format!("{hook}: {body}"));
        first.insert(sequence, body);
        told.push(format!("{} {}", event["event"], event["rule"]["target"]));
    }
    let starts = victims.iter().map(|victim| format!("\"rule.start\" \"{victim}\""));
    // The flood of the withdrawn rule goes on.
    let withdrawal = ["rule.end", "alert.start"].map(|event| format!("\"{event}\" \"{}\"", victims[0]));
    let mut wanted: Vec<String> = starts.chain(withdrawal).collect();
    wanted.sort();
    told.sort();
    run.expect(
        told == wanted,
        "a hook hears of each start and end, and no more",
        format!("{hook}: {told:?}"),
    );
    Ok(())
}
