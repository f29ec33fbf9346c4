//! Turns a scenario's groups of floods into floods, each with its routers, its rate and its packets.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwall_model::{Customers, Limit};
use ipnet::IpNet;

use crate::Matches;
use crate::catalog::Catalog;
use crate::flood::Flood;
use crate::mix::Mix;
use crate::profile::Profile;
use crate::random::Dice;
use crate::scenario::{FloodSpec, Format, Pacing, Scenario, ScenarioError, VectorUse, require};
use crate::world::{each_flood, mean};

/// The floods, in the order in which they start.
pub(crate) fn floods(
    scenario: &Scenario,
    targets: &[IpNet],
    customers: &Customers,
    routers: &[Profile],
) -> Result<Vec<Flood>, ScenarioError> {
    // Floods that have the same routers share one list of them.
    let (mut lists, mut catalog) = (BTreeMap::new(), Catalog::default());
    let floods = each_flood(scenario).zip(targets).map(|((spec, dice), target)| {
        let key = (target.addr().is_ipv4(), spec.flow_seconds, spec.packets, spec.routers);
        let carriers = lists.entry(key).or_insert_with(|| carriers(spec, *target, routers)).clone();
        flood(scenario, spec, (*target, limit_of(*target, customers)?), routers, carriers, &mut catalog, dice)
    });
    let mut floods = floods.collect::<Result<Vec<_>, _>>()?;
    floods.sort_by_key(|flood| flood.start_ms);
    Ok(floods)
}

fn carriers(spec: &FloodSpec, target: IpNet, routers: &[Profile]) -> Arc<[u32]> {
    let can_carry = |router: &u32| match routers[*router as usize].format {
        Format::V5 => target.addr().is_ipv4(),
        Format::Sflow => spec.flow_seconds == 0 && spec.packets == 1,
        Format::V9 | Format::Ipfix => true,
    };
    let most = spec.routers.map_or(usize::MAX, |count| count as usize);
    (0..routers.len() as u32).filter(can_carry).take(most).collect()
}

fn limit_of(target: IpNet, customers: &Customers) -> Result<Limit, ScenarioError> {
    let row = customers.covering(target).map(|row| customers.row(row).limit(target));
    row.ok_or_else(|| ScenarioError::Invalid(format!("flood.target {target} is no customer's")))
}

fn answer(spec: &FloodSpec) -> Result<Option<Matches>, ScenarioError> {
    let matches =
        spec.answer.iter().map(|text| text.parse().map_err(|error| format!("flood.answer: {error}")));
    (!spec.answer.is_empty())
        .then(|| matches.collect::<Result<_, _>>())
        .transpose()
        .map_err(ScenarioError::Invalid)
}

fn flood(
    scenario: &Scenario,
    spec: &FloodSpec,
    (target, limit): (IpNet, Limit),
    routers: &[Profile],
    carriers: Arc<[u32]>,
    catalog: &mut Catalog,
    dice: Dice,
) -> Result<Flood, ScenarioError> {
    require(!carriers.is_empty(), "a flood has no router: v5 cannot carry IPv6, nor sFlow long flows")?;
    let mut vectors = spec.vectors.clone();
    if spec.vector_use == VectorUse::One {
        dice.fork(4).shuffle(&mut vectors);
        vectors.truncate(1);
    }
    let service_name = spec.services[dice.fork(6).below(0, spec.services.len() as u64) as usize].clone();
    let service = catalog.service(&service_name)?;
    let mixes =
        vectors.iter().zip(0..).map(|(name, turn)| catalog.vector(name, &service, dice.fork(7).fork(turn)));
    let mut mixes = mixes.collect::<Result<Vec<_>, _>>()?;
    mixes.extend(mixes.is_empty().then(|| service.clone()));
    if spec.new_flows {
        mixes = vec![mixes[0].clone(); (spec.seconds / f64::from(spec.flow_seconds)) as usize + 1];
    }
    let is_mix = spec.vector_use == VectorUse::Together && !spec.new_flows;
    // A router reports all that it has of such a flood in one record, so that is one flow.
    for (mix, turn) in mixes.iter_mut().zip(0..).filter(|_| spec.flow_seconds > 0) {
        let weights = carriers.iter().map(|router| f64::from(routers[*router as usize].sampling));
        *mix = mix.in_flows(target.addr(), weights, dice.fork(8).fork(turn)).into();
    }
    let pps_at_limit = |mix: &Mix| {
        limit.pps.min((limit.bps as f64 / 8.0 / mix.passing(&[], target.addr().is_ipv4()).bytes) as u64)
    };
    let limit_pps = mixes.iter().map(|mix| pps_at_limit(mix)).fold(limit.pps, u64::min).max(1);
    let own = spec.own_least + (spec.own_most - spec.own_least) * (1.0 - dice.fork(5).unit(0));
    let duration_ms = (spec.seconds * 1000.0) as i64;
    let turns = if is_mix { 1 } else { mixes.len() as u64 };
    let turn_seconds = if spec.new_flows { Some(spec.flow_seconds.into()) } else { spec.turn_seconds };
    let turn_ms = turn_seconds.filter(|_| turns > 1).map(|seconds| (seconds * 1000.0) as i64);
    let mean = |of: fn(f64) -> f64| mean(carriers.iter().map(|router| &routers[*router as usize]), of);
    // A randomly sampled flood has equal traffic at each of its routers, and a paced one equal samples.
    let (samples_a_packet, sampling_of_traffic) = if spec.pacing == Pacing::Random && spec.flow_seconds == 0 {
        (mean(f64::recip), mean(|sampling| sampling))
    } else {
        (1.0 / mean(|sampling| sampling), mean(|sampling| sampling * sampling) / mean(|sampling| sampling))
    };
    let samples_a_limit = limit_pps as f64 * samples_a_packet;
    let records = spec
        .record_share
        .map(|share| share * scenario.routers.records_per_second as f64 / f64::from(spec.count));
    let times_limit = records.map_or(spec.times_limit, |records| (records / samples_a_limit).max(0.01));
    let samples_per_ms = samples_a_limit * times_limit / 1000.0;
    require(samples_per_ms <= 1e5, "a flood is over 100 million records a second: is its limit off?")?;
    Ok(Flood {
        target,
        shape: spec.shape,
        is_pulse: spec.rows.is_some(),
        on_top: spec.on_top,
        limit_pps,
        times_limit,
        own,
        own_pps: own * pps_at_limit(&service) as f64,
        worth: limit_pps as f64 / sampling_of_traffic,
        start_ms: ((spec.start + spec.start_within * dice.fork(3).unit(0)) * 1000.0) as i64,
        duration_ms,
        pacing: spec.pacing,
        is_mix,
        turn_ms: turn_ms.unwrap_or((duration_ms.max(1) as u64).div_ceil(turns) as i64),
        service_name,
        name: spec.name.clone(),
        limit,
        mixes,
        service,
        answer: answer(spec)?,
        vectors,
        flow_ms: i64::from(spec.flow_seconds) * 1000,
        samples_per_ms,
        packets: spec.packets,
        routers: carriers,
        dice,
    })
}
