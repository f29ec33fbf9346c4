//! A running cluster of the last release is upgraded. Nothing is lost, and the edges keep their filters.

use anyhow::{Context, Result};
use serde_json::json;

use super::edges::{NFTABLES, tcp_reaches};
use super::shards::{expect_saved, minute_at};
use crate::check::Report;
use crate::cluster::{Disk, ip};
use crate::customers::net;
use crate::plan::{PROTOCOLS, Plan};
use crate::run::{Run, Setting};

const STOPPING: f64 = 140.0;
const SECONDS: f64 = 250.0;

/// Every node is stopped, and started with the new binary on the same files. The usual checks hold the rules' ids and
/// the saved minutes' rows to what the old version answered.
pub(super) fn upgrade(setting: &Setting) -> Result<Report> {
    let previous =
        setting.previous.as_ref().context("name the last release with --previous")?.canonicalize()?;
    let mut plan = Plan::usual(setting.seed, SECONDS);
    plan.settings.push(NFTABLES);
    plan.customers.add("own", net("100.64.0.0/24"), None);
    let (own, ended) = (net("100.64.0.9"), plan.host_flood(7.0, 10.0));
    plan.block(own, 8.0..f64::INFINITY).protocols = PROTOCOLS.to_vec();
    let floods =
        [(7.0, SECONDS), (100.0, 135.0), (130.0, 160.0)].map(|(from, until)| plan.host_flood(from, until));
    plan.host_flood(STOPPING + 16.0, SECONDS);
    let mut run = Run::start(&Setting { binary: previous, ..setting.clone() }, plan)?;
    ip("route add local 100.64.0.0/24 dev lo")?;
    run.at(8.0).call("controller-0", "POST", "/api/v1/rules", Some(json!({ "target": own })));
    let minute = minute_at(&run, 66);
    expect_saved(run.at(minute as f64 + 60.0), minute, 14.0, "a minute is saved");

    run.cluster.binary = setting.binary.clone();
    run.operate("check")?;
    let names = run.at(STOPPING).cluster.names("");
    names.iter().try_for_each(|name| run.kill(name))?;
    let (edges, others): (Vec<_>, Vec<_>) = names.iter().partition(|name| name.starts_with("enforcer"));
    edges.iter().try_for_each(|name| run.restart(name, Disk::Own))?;
    run.expect_within(2.0, "an upgraded edge has its filters before any controller runs", |run| {
        floods.iter().chain([&own]).all(|&target| run.filter("enforcer-1", target).is_object())
    });
    others.iter().try_for_each(|name| run.restart(name, Disk::Own))?;
    while run.clock.now() < STOPPING + 12.0 {
        run.expect(!tcp_reaches(own.addr())?, "the kernel keeps its filters through an upgrade", own);
    }
    names.iter().for_each(|name| run.comes_back(name));
    run.record.outages.push(STOPPING..STOPPING + 3.0);
    expect_saved(&mut run, minute, 5.0, "P4: a saved minute survives an upgrade");
    let (_, history) = run.get("controller-1", "/api/v1/rules/history");
    run.expect(history.to_string().contains(&ended.to_string()), "the history survives an upgrade", history);
    run.operate("reload")?;
    run.operate("status")?;
    run.cluster.edit_settings("never_block = []", "never_block = ['172.23.255.255']")?;
    run.operate("reload")?;
    run.finish()
}
