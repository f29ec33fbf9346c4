//! What the controllers keep besides rules, through their faults: tokens, the audit log and attacks' records.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow};
use ipnet::IpNet;
use serde_json::{Value, json};

use crate::api::Api;
use crate::check::{Kind, Report};
use crate::cluster::Disk;
use crate::customers::net;
use crate::plan::{Plan, SCALE, UDP};
use crate::record::{Clock, Period};
use crate::run::{Run, Setting};

/// What came of one named token: it is added, blocks an address of its own, and is revoked if its number is odd.
#[derive(Default)]
struct Life {
    token: Option<String>,
    blocked: bool,
    /// `None` if the revocation got no answer, and so may or may not have happened.
    revoked: Option<bool>,
}

fn target(nth: usize) -> IpNet {
    net(&format!("172.16.{}.{}", nth / 250, 1 + nth % 250))
}

/// Takes tokens through their lives until `until`, at each controller in turn.
fn use_tokens(operator: &Api, urls: &[String], clock: Clock, until: f64) -> Vec<Life> {
    let mut lives = Vec::new();
    while clock.now() < until {
        let (nth, began) = (lives.len(), clock.now());
        let send = |api: &Api, turn: usize, method, path: &str, body: Option<Value>| {
            let url = format!("{}/api/v1/{path}", urls[(nth + turn) % urls.len()]);
            let (code, text) = api.clone().waiting(0.7).send(method, &url, body.as_ref()).ok()?;
            serde_json::from_str::<Value>(&text).ok().filter(|_| (200..300).contains(&code))
        };
        let added = send(
            operator,
            0,
            "POST",
            "tokens",
            Some(json!({ "name": format!("t{nth}"), "role": "responder" })),
        );
        let mut life =
            Life { token: added.and_then(|it| Some(it["token"].as_str()?.to_owned())), ..Life::default() };
        if let Some(own) = life.token.as_deref().map(Api::new) {
            life.blocked = send(&own, 1, "POST", "rules", Some(json!({ "target": target(nth) }))).is_some();
            life.revoked = Some(false);
            if nth % 2 == 1 {
                life.revoked = send(operator, 2, "DELETE", &format!("tokens/t{nth}"), None).map(|_| true);
            }
            // Whatever is answered, no rule may come of this.
            for turn in (0..urls.len()).filter(|_| life.revoked == Some(true)) {
                send(&own, turn, "POST", "rules", Some(json!({ "target": "172.20.0.1" })));
            }
        }
        lives.push(life);
        clock.sleep_until(began + 0.1);
    }
    lives
}

/// Tokens are added, used and revoked without pause, while leaders fail and disks are lost.
pub(super) fn tokens_and_audit(setting: &Setting) -> Result<Report> {
    const LAST_CHANGE: f64 = 76.0;
    let mut plan = Plan::usual(setting.seed, 92.0);
    plan.exempt = Some(net("172.16.0.0/16"));
    let mut run = Run::start(setting, plan)?;
    let names = run.cluster.names("controller");
    let urls: Vec<String> = names.iter().map(|name| run.cluster.node(name).http.clone()).collect();
    let (operator, clock) = (run.at(3.0).api.clone(), run.clock);
    let user = std::thread::spawn(move || use_tokens(&operator, &urls, clock, LAST_CHANGE));
    names.iter().try_for_each(|name| run.at(6.0).cluster.copy_disk(name))?;
    for (time, disk) in [(10.0, Disk::Empty), (22.0, Disk::Old)] {
        let [leader, ..] = run.at(time).controllers::<3>()?;
        run.kill(&leader)?;
        run.at(time + 4.0).restart(&leader, disk)?;
        run.comes_back(&leader);
    }
    let [leader, ..] = run.at(34.0).controllers::<3>()?;
    run.isolate(&leader)?;
    run.at(42.0).heal(&leader)?;
    let [leader, ..] = run.at(50.0).controllers::<3>()?;
    run.pause(&leader)?;
    run.at(55.0).resume(&leader)?;
    names.iter().try_for_each(|name| run.at(64.0).kill(name))?;
    names.iter().try_for_each(|name| run.at(66.0).restart(name, Disk::Own))?;
    run.record.outages.push(64.0..66.0);

    let lives = user.join().map_err(|_| anyhow!("the user of the tokens panicked"))?;
    let logs: Vec<Value> =
        names.iter().map(|name| run.at(LAST_CHANGE + 6.0).get(name, "/api/v1/audit?limit=0").1).collect();
    run.expect(
        logs.iter().all(|log| *log == logs[0]),
        "every controller has the same audit log",
        "they differ",
    );
    check_audit(&mut run, &lives, logs[0]["entries"].as_array().context("no audit log")?);
    for (nth, life) in lives.iter().enumerate() {
        let Some((token, revoked)) = life.token.as_ref().zip(life.revoked) else { continue };
        for name in &names {
            let url = format!("{}/api/v1/whoami", run.cluster.node(name).http);
            let (code, _) = Api::new(token).send("GET", &url, None)?;
            let promise = "an acknowledged token or revocation is never lost";
            run.expect(
                code == if revoked { 401 } else { 200 },
                promise,
                format!("t{nth} gets {code} from {name}"),
            );
        }
    }
    check_roles(&mut run)?;
    let revoked = lives.iter().filter(|life| life.revoked == Some(true)).count();
    run.report.figure(format!("{} tokens, {revoked} revoked", lives.len()));
    if revoked < 20 {
        run.report.add(Kind::Vacuous, "tokens are revoked", revoked.to_string());
    }
    run.finish()
}

/// Each change that was acknowledged has one line, and no change took effect without its line.
fn check_audit(run: &mut Run, lives: &[Life], entries: &[Value]) {
    let mut lines = BTreeMap::<[&str; 3], usize>::new();
    for entry in entries {
        let word =
            |key: &str| entry[key].as_str().and_then(|text| text.split(' ').next()).unwrap_or_default();
        *lines.entry(["by", "action", "subject"].map(word)).or_default() += 1;
    }
    let listed = |path: &str, key: &str| -> Vec<Value> {
        let all = run.get("controller-0", &format!("/api/v1/{path}")).1[path].take();
        all.as_array().into_iter().flatten().map(|item| item[key].clone()).collect()
    };
    let (rules, tokens) = (listed("rules", "target"), listed("tokens", "name"));
    for (nth, life) in lives.iter().enumerate() {
        let (name, target) = (format!("t{nth}"), target(nth).to_string());
        let keys = [
            ["operator", "add-token", &name],
            [&name, "block", &target],
            ["operator", "revoke-token", &name],
        ];
        let [added, blocked, revoked] = keys.map(|key| lines.get(&key).copied().unwrap_or(0));
        let acknowledged = [life.token.is_some(), life.blocked, life.revoked == Some(true)];
        let holds = [added, blocked, revoked]
            .iter()
            .zip(acknowledged)
            .all(|(&lines, is)| (usize::from(is)..=1).contains(&lines))
            && rules.contains(&json!(target)) == (blocked == 1)
            && tokens.contains(&json!(name)) == (added > revoked);
        let evidence =
            format!("{name}: acknowledged {acknowledged:?}, lines {added}, {blocked} and {revoked}");
        run.expect(holds, "a change is committed together with its one line in the audit log", evidence);
    }
}

fn check_roles(run: &mut Run) -> Result<()> {
    for (role, wanted) in [("viewer", [200, 403, 403, 401]), ("responder", [200, 200, 403, 401])] {
        let (_, added) =
            run.call("controller-0", "POST", "/api/v1/tokens", Some(json!({ "name": role, "role": role })));
        let api = Api::new(added["token"].as_str().context("no token was added")?);
        let requests = [
            ("controller-0", "GET", "rules", None),
            ("controller-0", "PUT", "pause", Some(json!({ "paused": false }))),
            ("controller-0", "POST", "tokens", Some(json!({ "name": "more", "role": "admin" }))),
            ("enforcer-0", "GET", "filters", None),
        ];
        let codes = requests.map(|(name, method, path, body)| {
            let url = format!("{}/api/v1/{path}", run.cluster.node(name).http);
            api.send(method, &url, body.as_ref()).unwrap_or_default().0
        });
        run.expect(codes == wanted, "a token may do only what its role allows", format!("{role}: {codes:?}"));
    }
    Ok(())
}

/// A rule and an alert are recorded while the leader loses its disk and a collector restarts. When they have ended,
/// each controller loses its disk in turn.
pub(super) fn attack_records(setting: &Setting) -> Result<Report> {
    const FLOOD: std::ops::Range<f64> = 10.0..44.0;
    const RATE: f64 = 890.0;
    /// A count may be 0.1% of its window's packets above the truth.
    const SLACK: u64 = 11_780;
    const DROPPED: u64 = 50_000;
    let mut plan = Plan::usual(setting.seed, 170.0);
    plan.customers.add("watched", net("100.64.0.0/24"), None).alert_only = true;
    let [blocked, alerted] = [plan.victim(), net("100.64.0.1")];
    for target in [blocked, alerted] {
        plan.traffic(target, UDP, RATE, FLOOD).inner = true;
    }
    plan.block(blocked, FLOOD);
    let mut run = Run::start(setting, plan)?;
    let [leader, ..] = run.at(12.0).controllers::<3>()?;
    let id = run.at(13.0).rule(&leader, blocked)["id"].clone();
    for second in 14..44 {
        let drops = json!({ "drops": [{ "target": blocked, "packets": DROPPED, "bytes": DROPPED * 400 }] });
        run.at(f64::from(second) + 0.5).call("enforcer-0", "POST", "/api/v1/drops", Some(drops));
        match second {
            18 => run.kill(&leader)?,
            22 => run.restart(&leader, Disk::Empty)?,
            28 => run.kill("collector-1")?,
            30 => run.restart("collector-1", Disk::Own)?,
            _ => {}
        }
    }
    let (origin, each_second) = (run.clock.origin, RATE as u64 * SCALE);
    let check = |run: &mut Run, name: &str, target: IpNet| {
        let (_, found) = run.get(name, &format!("/api/v1/attacks?within={target}"));
        let all = found["attacks"].as_array().map_or(&[][..], |all| all);
        let holds =
            matches!(all, [one] if one["ended_at"].is_number() && (target == alerted || one["id"] == id));
        run.expect(
            holds,
            "every rule and alert has one record, on every controller",
            format!("{name}: {found}"),
        );
        let Some(id) = all.first().and_then(|attack| attack["id"].as_str()) else { return };
        let (_, record) = run.get(name, &format!("/api/v1/attacks/{id}"));
        let mut whole = 0;
        for point in record["curve"].as_array().into_iter().flatten() {
            let is_flood = FLOOD.contains(&((point["epoch"].as_i64().unwrap_or(0) - origin) as f64));
            let (truth, seen) = (each_second * u64::from(is_flood), point["seen"]["packets"].as_u64());
            let holds = seen <= Some(truth + SLACK) && (point["complete"] == false || seen >= Some(truth));
            run.expect(holds, "an attack's curve is right, or marked", format!("{name}, {target}: {point}"));
            whole += usize::from(is_flood && seen >= Some(truth));
        }
        let totals = &record["totals"];
        let [peak, volume, dropped] =
            ["peak", "volume", "dropped"].map(|key| totals[key]["packets"].as_u64());
        let holds = whole >= 22
            && (Some(each_second)..=Some(each_second + SLACK)).contains(&peak)
            && (Some(each_second * 22)..Some(each_second * 34)).contains(&volume)
            && totals["complete"] == false
            && dropped == (target == blocked).then_some(DROPPED * 30);
        let evidence = format!("{name}, {target}: {whole} seconds are whole; {totals}");
        run.expect(holds, "an attack keeps its peak, volume and drops", evidence);
    };
    let names = run.cluster.names("controller");
    for (wiped, time) in names.iter().zip([120.0, 135.0, 150.0]) {
        run.at(time).kill(wiped)?;
        run.restart(wiped, Disk::Empty)?;
        run.at(time + 13.0);
        [blocked, alerted].into_iter().for_each(|target| check(&mut run, wiped, target));
    }
    run.finish()
}

/// The manual's restore of a whole cluster, from copies of one controller and of one replica of each shard.
pub(super) fn restore(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 135.0);
    plan.exempt = Some(net("172.16.0.0/24"));
    plan.host_flood(126.0, 135.0);
    let [old, new] = ["172.16.0.1", "172.16.0.2"].map(net);
    let mut run = Run::start(setting, plan)?;
    run.at(8.0).operate(&format!("rules add {old}"))?;
    let token = run.operate("token add ana --role viewer")?;
    // The first minute is saved 19 s after its end, and the second not before the restore.
    let minute = -(run.clock.origin % 60);
    let copied = (minute as f64 + 80.0).max(25.0);
    let saved = run.at(copied).ask("controller-0", Period::Minute(minute)).filter(|body| body.saved);
    let saved = saved.context("the first minute is not saved")?;
    let (names, is_copied) = (run.cluster.names(""), |name: &str| {
        name == "controller-1" || name.starts_with("aggregator") && name.ends_with("-1")
    });
    names.iter().filter(|name| is_copied(name)).try_for_each(|name| run.cluster.copy_disk(name))?;
    run.at(copied + 2.0).operate(&format!("rules add {new}"))?;
    names.iter().try_for_each(|name| run.at(copied + 5.0).kill(name))?;
    run.operate("restore --from controller-1")?;
    run.cluster.token = run.operate("token")?.trim().into();
    run.api.set_token(&run.cluster.token);
    for name in &names {
        let is_edge = name.starts_with("enforcer");
        run.restart(
            name,
            if is_copied(name) {
                Disk::Old
            } else if is_edge {
                Disk::Own
            } else {
                Disk::Empty
            },
        )?;
    }
    names.iter().for_each(|name| run.comes_back(name));
    run.record.outages.push(copied + 5.0..run.clock.now());
    run.expect_within(10.0, "after a restore the edges have the backup's rules, and no newer one", |run| {
        run.filter("enforcer-0", old).is_object() && run.filter("enforcer-0", new).is_null()
    });
    for name in run.cluster.names("controller") {
        let kept = run.wait(10.0, |run| run.ask(&name, Period::Minute(minute)));
        let holds = kept
            .is_some_and(|kept| kept.saved && (kept.total, kept.rows) == (saved.total, saved.rows.clone()));
        run.expect(holds, "a restore brings the saved minutes back", &name);
        let url = format!("{}/api/v1/whoami", run.cluster.node(&name).http);
        let (code, _) = Api::new(token.trim()).send("GET", &url, None)?;
        run.expect(code == 401, "no token from before a restore is taken", format!("{name}: {code}"));
    }
    run.finish()
}
