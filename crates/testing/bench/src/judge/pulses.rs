//! Was each victim of a storm's pulse stopped in time, by its own rule or by a cover, and did it stay so?

use std::collections::HashMap;
use std::ops::Range;

use floodwall_model::Time;
use floodwall_traffic::{Flood, Truth, World};
use ipnet::IpNet;

use super::blocks::{BLOCK_WITHIN_MS, reached_all_reachable};
use crate::recording::Observations;
use crate::report::BlockScore;
use crate::wrong::{Kind, Wrong};
use crate::{Outage, Sighting};

pub(super) fn judge(
    (world, start, truth): (&World, Time, &Truth),
    seen: &Observations,
    outages: &[Outage],
    score: &mut BlockScore,
    wrong: &mut Wrong,
) {
    let mut by_target = HashMap::<IpNet, Vec<&Sighting>>::new();
    seen.sightings.iter().for_each(|sighting| by_target.entry(sighting.target).or_default().push(sighting));
    let end = start.plus_ms(i64::from(world.scenario().seconds) * 1000);
    for (number, flood) in world.floods().iter().enumerate().filter(|(_, flood)| flood.is_pulse) {
        let Some(onset) = truth.course(number).map(|course| course.onset()) else { continue };
        let (target, until) = (flood.target, start.plus_ms(flood.start_ms + flood.duration_ms).min(end));
        let around = std::iter::successors(Some(target), IpNet::supernet);
        let mut stops = Vec::from_iter(
            around.filter_map(|it| by_target.get(&it)).flatten().flat_map(|sighting| stops(flood, sighting)),
        );
        stops.retain(|(during, _)| onset < during.end && during.start < until);
        stops.sort_by_key(|(during, _)| during.start);
        let Some((first, sighting)) = stops.first() else {
            wrong.add(Kind::StormMissed, format!("the storm's flood on {target} was not stopped"));
            continue;
        };
        // Only one edge is polled. A filter that went before any sweep is taken to have reached the others as soon.
        let due = onset.plus_ms(BLOCK_WITHIN_MS);
        let last =
            seen.rules.get(&sighting.rule_id).and_then(|it| reached_all_reachable(it, due, seen, outages));
        let took_ms =
            first.start.ms_since(onset) + last.map_or(0, |at| at.ms_since(sighting.installed_at).max(0));
        score.storm_ms.push(took_ms.max(0));
        if took_ms > BLOCK_WITHIN_MS {
            wrong.add(
                Kind::StormLate,
                format!("the storm's flood on {target} was stopped after {took_ms} ms"),
            );
        }
        let unbroken = |to: Time, (during, _): &(Range<Time>, _)| {
            if during.start <= to { to.max(during.end) } else { to }
        };
        let stopped_until = stops.iter().fold(first.end, unbroken);
        if stopped_until < until {
            let early = until.ms_since(stopped_until);
            wrong.add(
                Kind::Lapsed,
                format!("the storm's flood on {target} lost its filter {early} ms before its end"),
            );
        }
        let is_everywhere = |(during, sighting): &(Range<Time>, &Sighting)| {
            let rule = seen.rules.get(&sighting.rule_id).filter(|rule| rule.edges() > 0);
            during.end >= until
                && rule
                    .is_none_or(|rule| rule.edges() == seen.enforcers.len() || sighting.removed_at.is_some())
        };
        if stopped_until >= until && !stops.iter().any(is_everywhere) {
            wrong.add(
                Kind::NotEverywhere,
                format!("the storm's flood on {target} was not stopped at every edge"),
            );
        }
    }
}

/// The times in which a filter at the polled edge stopped a flood.
fn stops<'a>(flood: &'a Flood, sighting: &'a Sighting) -> impl Iterator<Item = (Range<Time>, &'a Sighting)> {
    let ends = sighting.matched.iter().skip(1).map(|(at, _)| *at);
    let spans = sighting.matched.iter().zip(ends.chain([sighting.removed_at.unwrap_or(Time(i64::MAX))]));
    spans
        .filter(|((_, matches), _)| flood.is_stopped_by(matches, 0))
        .map(move |((from, _), to)| (*from..to, sighting))
}
