//! What an operator does takes effect whole, and undoes nothing unasked.

use std::fs;

use anyhow::Result;
use serde_json::{Value, json};

use super::policy::expect_alert;
use crate::check::Report;
use crate::cluster::Disk;
use crate::customers::{HOST_LIMIT, net};
use crate::plan::{Plan, UDP};
use crate::run::{Run, Setting};

/// An operator's rule for TCP follows one for UDP, and an automatic one. Refused or not, it unblocks nothing.
pub(super) fn second_rule(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 24.0);
    plan.exempt = Some(net("172.16.0.0/24"));
    let [own, flooded] = ["172.16.0.1", "172.16.0.2"].map(net);
    plan.traffic(flooded, UDP, HOST_LIMIT * 2.05, 7.0..24.0);
    let mut run = Run::start(setting, plan)?;
    let add = |run: &Run, name: &str, rule| {
        (200..300).contains(&run.call(name, "POST", "/api/v1/rules", Some(rule)).0)
    };
    let is_taken = add(run.at(8.0), "controller-0", json!({ "target": own, "protocols": ["udp"] }));
    run.expect(is_taken, "any controller takes an operator's rule", own);
    for target in [own, flooded] {
        let before = run.at(12.0).filter("enforcer-0", target);
        let is_taken = add(&run, "controller-1", json!({ "target": target, "protocols": ["tcp"] }));
        let wanted = if is_taken { json!(["tcp", "udp"]) } else { json!(["udp"]) };
        let after = run.at(run.clock.now() + 2.0).filter("enforcer-0", target);
        let holds = after["protocols"] == wanted && after["rule_id"] == before["rule_id"];
        run.expect(holds, "a second rule on a target unblocks nothing", format!("{before}, then {after}"));
    }
    run.finish()
}

/// One reload raises the limits and turns blocking on, while the leader fails. Only what is over the new limits is blocked.
pub(super) fn go_live(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 36.0);
    plan.settings.push(("alert_only = false", "alert_only = true"));
    // Some have been over the old limit for long, and others cross it at each moment around the change.
    for nth in 0..60 {
        let (innocent, from) = (plan.victim(), if nth < 10 { 0.0 } else { 10.0 + f64::from(nth) / 5.0 });
        plan.traffic(innocent, UDP, HOST_LIMIT * 3.0, from..36.0);
    }
    let victim = plan.victim();
    let block = plan.flood(victim, HOST_LIMIT * 8.2, 8.0..36.0);
    (block.not_before, block.due) = (18.0, Some(22.0));
    let mut run = Run::start(setting, plan)?;
    run.cluster.edit_settings("alert_only = true", "alert_only = false")?;
    run.cluster.edit_settings("host_pps = \"200k\"", "host_pps = \"800k\"")?;
    let [leader, ..] = run.at(11.0).controllers::<3>()?;
    let mut reload = run.at(12.0).cluster.command("reload").spawn()?;
    run.at(14.0).kill(&leader)?;
    run.at(17.5).restart(&leader, Disk::Own)?;
    reload.wait()?;
    run.finish()
}

/// The controllers restart with files from before the last plans, which an operator has edited to add a hook.
pub(super) fn stale_files(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 70.0);
    let spared = plan.victim();
    plan.traffic(spared, UDP, HOST_LIMIT * 3.0, 16.0..70.0);
    plan.host_flood(60.0, 70.0);
    let mut run = Run::start(setting, plan)?;
    let paths =
        ["floodwall.toml", "customers.csv", "based-on"].map(|name| setting.folder.join("cluster").join(name));
    let old = paths.each_ref().map(|path| fs::read_to_string(path).ok());
    run.cluster.edit_settings("never_block = []", &format!("never_block = ['{spared}']"))?;
    fs::write(&paths[1], fs::read_to_string(&paths[1])? + "by-file,100.64.0.0/24,,,,,,,,,\n")?;
    run.at(7.0).operate("reload")?;
    let version = run.get("controller-0", "/api/v1/plans").1["version"].clone();
    let rows = json!({ "based_on": version, "rows": [{ "prefix": "100.64.1.0/24" }] });
    let (code, body) = run.call("controller-1", "PUT", "/api/v1/customers/by-api", Some(rows));
    run.expect(code == 200, "the API adds a customer", body);
    let is_refused = run.at(23.0).operate("reload").is_err();
    run.expect(is_refused, "a reload from a folder that lacks the last plan is refused", "it was taken");
    for (path, text) in paths.iter().zip(old) {
        text.map_or_else(|| fs::remove_file(path), |text| fs::write(path, text))?;
    }
    fs::write(
        &paths[0],
        fs::read_to_string(&paths[0])? + "\n[[hook]]\nname = 'new'\ncommand = ['/bin/true']\n",
    )?;
    for (name, time) in run.cluster.names("controller").iter().zip([26.0, 32.0, 38.0]) {
        run.at(time).kill(name)?;
        run.restart(name, Disk::Own)?;
        run.comes_back(name);
    }
    let is_refused = run.at(46.0).operate("reload").is_err();
    run.expect(is_refused, "a reload from a folder that lacks the last plan is refused", "it was taken");
    for name in run.at(58.0).cluster.names("controller") {
        for (address, customer) in [("100.64.0.1", "by-file"), ("100.64.1.1", "by-api")] {
            let (_, found) = run.get(&name, &format!("/api/v1/lookup/{address}"));
            run.expect(found["customer"] == customer, "stale files never replace the plan", found);
        }
    }
    run.finish()
}

/// With the defaults unset, a flood over a built-in limit only alerts. One over a limit in the file is blocked.
pub(super) fn unchosen_limits(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 20.0);
    plan.settings.extend([("\nhost_pps =", "\n# host_pps ="), ("\nhost_bps =", "\n# host_bps =")]);
    let unchosen = plan.victim();
    plan.traffic(unchosen, UDP, HOST_LIMIT * 3.0, 7.0..20.0);
    plan.customers.add("chosen", net("100.64.0.0/24"), Some([HOST_LIMIT; 3]));
    plan.flood(net("100.64.0.1"), HOST_LIMIT * 2.05, 7.0..20.0).prompt = true;
    let mut run = Run::start(setting, plan)?;
    expect_alert(run.at(11.0), unchosen);
    run.finish()
}

/// The manual's first week: a flood only alerts, `preview` lists it alone, a stale folder is pulled, and blocking begins.
pub(super) fn first_week(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 50.0);
    plan.settings.push(("alert_only = false", "alert_only = true"));
    let [victim, innocent] = [plan.victim(), plan.victim()];
    plan.traffic(innocent, UDP, HOST_LIMIT * 0.85, 0.0..50.0);
    let block = plan.flood(victim, HOST_LIMIT * 2.05, 6.0..50.0);
    (block.not_before, block.due) = (34.0, Some(45.0));
    let mut run = Run::start(setting, plan)?;
    let preview: Value = serde_json::from_str(&run.at(14.0).operate("preview --from 1m --json")?)?;
    let findings = preview["now"]["findings"].as_array().into_iter().flatten();
    let holds = findings.map(|finding| &finding["target"]).eq([&json!(victim)]);
    run.expect(holds, "a preview lists what would be blocked now, and nothing else", &preview);
    let version = run.get("controller-0", "/api/v1/plans").1["version"].clone();
    let codes = [(1, "by-controller-1"), (2, "by-controller-1"), (0, "another")].map(|(nth, customer)| {
        let rows = json!({ "based_on": version, "rows": [{ "prefix": format!("100.64.{nth}.0/24") }] });
        run.call(&format!("controller-{nth}"), "PUT", &format!("/api/v1/customers/{customer}"), Some(rows)).0
    });
    run.expect(
        codes == [200, 409, 200],
        "of changes based on one plan, only a second of the same customer is refused",
        format!("{codes:?}"),
    );
    run.at(23.0).operate("plan pull")?;
    run.operate("reload")?;
    run.at(34.0).operate("plan go-live")?;
    let (_, found) = run.at(46.0).get("controller-0", "/api/v1/lookup/100.64.1.1");
    run.expect(found["customer"] == "by-controller-1", "a pulled folder keeps others' changes", found);
    run.finish()
}
