//! The figures that a scenario asks of its cluster, beyond what is promised for every load.

use floodwall_model::Time;
use floodwall_traffic::ClusterSpec;

use crate::Outage;
use crate::report::{FloodOutcome, Spread};
use crate::writers::Changes;
use crate::wrong::{Kind, Wrong};

const NEAR_OUTAGE_MS: i64 = 2000;
const IN_FORCE_WITHIN_MS: f64 = 10_000.0;

/// Returns the times to block of the floods at twice their limit in the export that was left: those that
/// began near an outage's start, and the others.
pub(super) fn blocks(
    cluster: &ClusterSpec,
    floods: &[FloodOutcome],
    outages: &[Outage],
    wrong: &mut Wrong,
) -> [Option<Spread>; 2] {
    let is_near = |outage: &Outage, onset: Time| onset.ms_since(outage.from).abs() <= NEAR_OUTAGE_MS;
    let is_twice = |flood: &&FloodOutcome| {
        let met = outages.iter().filter(|outage| outage.touches(flood.onset));
        flood.times_limit * met.filter_map(|outage| outage.export_left).product::<f64>() >= 2.0
    };
    let goals = [
        (true, cluster.block_near_outage_ms_most, "near an outage"),
        (false, cluster.block_ms_most, "at p99"),
    ];
    goals.map(|(near, most, when)| {
        let its =
            floods.iter().filter(is_twice).filter(|it| outages.iter().any(|o| is_near(o, it.onset)) == near);
        let (most, spread) = (most?, Spread::of(its.filter_map(|flood| Some(flood.block_ms? as f64)))?);
        if spread.p99 > most.into() {
            wrong.add(Kind::MissedGoal, format!("blocks took {} ms {when}, and may take {most}", spread.p99));
        }
        Some(spread)
    })
}

/// Returns how long the changes took to come into force, which is for ever if one was not accepted.
pub(super) fn changes(cluster: &ClusterSpec, changes: &Changes, wrong: &mut Wrong) -> Option<Spread> {
    if cluster.changes_per_second > 0 && changes.in_force.is_empty() {
        wrong.add(Kind::Unknown, "the scenario asks for changes of rows, and none was tried".to_owned());
    }
    for fault in &changes.lost {
        wrong.add(Kind::LostChange, format!("after an acknowledged change, {fault}"));
    }
    let took =
        |(due, from): &(Time, Option<Time>)| from.map_or(f64::INFINITY, |from| from.ms_since(*due) as f64);
    let spread = Spread::of(changes.in_force.iter().map(took))?;
    if spread.p99 > IN_FORCE_WITHIN_MS {
        wrong.add(Kind::MissedGoal, format!("changes took {} ms at p99 to come into force", spread.p99));
    }
    Some(spread)
}
