//! Compares what the cluster said with what the routers sent.

mod blocks;
mod counts;
mod goals;
mod pulses;
mod reach;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result};
use floodwall_model::{Epoch, Role, Time};
use floodwall_traffic::{Bounds, World};

use crate::recording::Observations;
use crate::report::{Cost, FilterScore, FloodKind, Report, RoleCost, Spread};
use crate::usage::Usage;
use crate::windows::Question;
use crate::wrong::{Kind, Wrong};
use crate::{Outage, Recording};

/// `world` is that of the recording's scenario.
pub fn judge(world: &World, recording: &Recording, outages: &[Outage]) -> Result<Report> {
    let Recording { scenario, start, truth, pace, observations, .. } = recording;
    let seen = observations.as_ref().context("none of the recordings is from `floodwall bench`")?;
    let mut wrong = Wrong::default();
    let (floods, mut blocks) = blocks::judge(world, *start, truth, seen, outages, &mut wrong);
    pulses::judge((world, *start, truth), seen, outages, &mut blocks, &mut wrong);
    let [twice_near_outage_ms, twice_ms] = goals::blocks(&scenario.cluster, &floods, outages, &mut wrong);
    let totals = truth.totals(world);
    let counts = counts::judge(world, recording, &totals, seen, outages, &mut wrong);

    let blocked = || floods.iter().filter_map(|flood| Some((flood, flood.block_ms? as f64)));
    let near = |faults: &[(String, Range<Time>)]| {
        let is_near = |onset: Time| faults.iter().any(|(_, near)| near.contains(&onset));
        Spread::of(blocked().filter(|(flood, _)| is_near(flood.onset)).map(|(_, ms)| ms))
    };
    let took_ms = |counts: bool| {
        let answers =
            seen.answers.iter().filter(|answer| matches!(answer.question, Question::Counts(_)) == counts);
        Spread::of(answers.map(|answer| answer.took_ms))
    };
    let records = truth.exported().records;
    let of_kind =
        |kind| (kind, Spread::of(blocked().filter(|(flood, _)| flood.kind == kind).map(|(_, ms)| ms)));
    let during = |outage: &Outage| {
        let times = blocked().filter(|(flood, _)| outage.touches(flood.onset)).map(|(_, ms)| ms);
        (outage.what.clone(), Spread::of(times))
    };
    let cost = cost(&totals, seen);
    let controllers = cost.as_ref().and_then(|cost| cost.roles.get(&Role::Controller.to_string()));
    if let Some((used, most)) =
        controllers.map(|it| it.largest_node_mib).zip(scenario.cluster.controller_mib_most)
        && used > most.into()
    {
        wrong.add(Kind::Memory, format!("a controller took {used:.0} MiB, and may take {most}"));
    }
    Ok(Report {
        scenario: scenario.clone(),
        collectors: seen.collectors,
        shards: seen.shards,
        enforcers: seen.enforcers.len(),
        records,
        pace: *pace,
        faults: seen.faults.chunks(1).map(|fault| (fault[0].0.clone(), near(fault))).collect(),
        detect_ms: Spread::of(floods.iter().filter_map(|flood| Some(flood.detect_ms? as f64))),
        block_ms: Spread::of(blocked().map(|(_, ms)| ms)),
        block_by_kind_ms: FloodKind::ALL.map(of_kind).into(),
        ideal_ms: Spread::of(floods.iter().filter_map(|flood| Some(flood.ideal_ms? as f64))),
        lag_ms: Spread::of(blocked().filter_map(|(flood, ms)| Some(ms - flood.ideal_ms? as f64))),
        block_near_fault_ms: near(&seen.faults),
        block_in_outages_ms: outages.iter().map(during).collect(),
        twice_ms,
        twice_near_outage_ms,
        change_ms: goals::changes(&scenario.cluster, &seen.changes, &mut wrong),
        dashboard_ms: Spread::of(seen.dashboard_ms.iter().copied()),
        dashboard_failures: seen.dashboard_failures,
        breakdown_ms: took_ms(false),
        random_breakdown_ms: Spread::of(seen.random_breakdown_ms.iter().flatten().copied()),
        random_breakdown_failures: seen.random_breakdown_ms.iter().filter(|ms| ms.is_none()).count(),
        counts_ms: took_ms(true),
        cost,
        lanes: seen.lanes.a_record(records),
        filters: FilterScore::of(&floods),
        blocks,
        counts,
        floods,
        wrong,
    })
}

fn cost(totals: &BTreeMap<Epoch, Bounds>, seen: &Observations) -> Option<Cost> {
    let (from, to) = seen.usage.period.filter(|(from, to)| from.epoch() < to.epoch())?;
    let seconds = to.ms_since(from) as f64 / 1000.0;
    // A record near a window's edge is in the upper bound of two windows, and the lower bound of none.
    let doubled: u64 =
        totals.range(from.epoch()..to.epoch()).map(|(_, total)| total.low.records + total.high.records).sum();
    let records_per_second = doubled as f64 / 2.0 / (to.epoch() - from.epoch()) as f64;
    let mebibytes = |bytes: u64| bytes as f64 / f64::from(1 << 20);
    let mut roles = BTreeMap::<String, RoleCost>::new();
    for node in seen.usage.nodes.values() {
        let role = roles.entry(node.role.to_string()).or_default();
        role.nodes += 1;
        role.cores += node.spent.cpu_seconds / seconds;
        role.sent_messages_per_second += node.spent.sent_messages / seconds;
        role.sent_bytes_per_second += node.spent.sent_bytes / seconds;
        role.most_connections = role.most_connections.max(node.most_connections);
        role.busiest_node_cores = role.busiest_node_cores.max(node.spent.cpu_seconds / seconds);
        role.largest_node_mib = role.largest_node_mib.max(mebibytes(node.peak_bytes));
    }
    let cores = roles.values().map(|role| role.cores).sum();
    let resident_mib = seen.usage.resident.values().map(|bytes| mebibytes(*bytes).round()).collect();
    Some(Cost {
        records_per_second,
        cores,
        records_per_cpu_second: records_per_second / cores,
        roles,
        own_cores: seen.usage.own_cpu_seconds.map(|(first, last)| (last - first) / seconds),
        shard_cores: shard_cores(&seen.usage, seconds),
        resident_mib,
        proportional_mib: seen.usage.proportional_bytes.map(mebibytes),
    })
}

/// The replicas of a shard are named alike up to their last hyphen.
fn shard_cores(usage: &Usage, seconds: f64) -> Vec<f64> {
    let mut shards = BTreeMap::<&str, f64>::new();
    for (name, node) in usage.nodes.iter().filter(|(_, node)| node.role == Role::Aggregator) {
        let shard = name.rsplit_once('-').map_or(&**name, |(shard, _)| shard);
        *shards.entry(shard).or_default() += node.spent.cpu_seconds / seconds;
    }
    let mut cores: Vec<f64> = shards.into_values().collect();
    cores.sort_by(|a, b| b.total_cmp(a));
    cores
}
