//! Was each victim of a storm's pulse stopped in time, by its own rule or by a cover, and did it stay so?

use std::collections::HashMap;
use std::ops::Range;

use floodwall_model::Time;
use floodwall_traffic::{Flood, Truth, World};
use ipnet::IpNet;

use super::blocks::BLOCK_WITHIN_MS;
use super::reach::{Edges, Reach, expect_rare};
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
    let is_due = |(_, flood): &(usize, &Flood)| flood.is_pulse && start.plus_ms(flood.start_ms) < end;
    let pulses = Vec::from_iter(world.floods().iter().enumerate().filter(is_due));
    for (number, flood) in &pulses {
        let Some(onset) = truth.course(*number).map(|course| course.onset()) else {
            score.storm_unknown += 1;
            continue;
        };
        let (target, until) = (flood.target, start.plus_ms(flood.start_ms + flood.duration_ms).min(end));
        let around = std::iter::successors(Some(target), IpNet::supernet);
        let stops = around.filter_map(|it| by_target.get(&it)).flatten().flat_map(|it| stops(flood, it));
        let stop = |(during, sighting)| Stop {
            during,
            reach: Edges { seen, outages }.reach(sighting, onset.plus_ms(BLOCK_WITHIN_MS)),
        };
        let mut stops = Vec::from_iter(stops.filter(|(it, _)| onset < it.end && it.start < until).map(stop));
        stops.sort_by_key(|stop| stop.during.start);
        let (took_ms, verdicts) = verdicts(&stops, onset..until);
        score.storm_ms.extend(took_ms);
        score.storm_unknown += usize::from(verdicts.iter().any(|(kind, _)| *kind == Kind::Unknown));
        for (kind, what) in verdicts.into_iter().filter(|(kind, _)| *kind != Kind::Unknown) {
            wrong.add(kind, format!("the storm's flood on {target} {what}"));
        }
    }
    expect_rare(score.storm_unknown, pulses.len(), "storm's floods' filters", wrong);
}

/// A time in which a filter at the polled edge stopped a flood.
struct Stop {
    during: Range<Time>,
    reach: Reach,
}

/// How soon a flood was surely stopped at every edge, and what was wrong or unknown. The stops are in order.
fn verdicts(stops: &[Stop], flood: Range<Time>) -> (Option<i64>, Vec<(Kind, String)>) {
    let Some(first) = stops.first() else {
        return (None, vec![(Kind::StormMissed, "was not stopped".into())]);
    };
    let polled_ms = |stop: &Stop| stop.during.start.ms_since(flood.start);
    let everywhere_ms = |stop: &Stop| match stop.reach {
        Reach::Everywhere(later_ms) => Some((polled_ms(stop) + later_ms).max(0)),
        Reach::Lacking | Reach::Unknown => None,
    };
    let took_ms = stops.iter().filter_map(everywhere_ms).min();
    let may_be_in_time = |stop: &Stop| stop.reach == Reach::Unknown && polled_ms(stop) <= BLOCK_WITHIN_MS;
    let unknown = (Kind::Unknown, String::new());
    let not_everywhere = (Kind::NotEverywhere, "was not stopped at every edge".to_owned());
    let mut verdicts = Vec::from_iter(match took_ms {
        Some(..=BLOCK_WITHIN_MS) => None,
        _ if stops.iter().any(may_be_in_time) => Some(unknown.clone()),
        Some(ms) => Some((Kind::StormLate, format!("was stopped after {ms} ms"))),
        None if polled_ms(first) > BLOCK_WITHIN_MS => {
            Some((Kind::StormLate, format!("was stopped after {} ms or more", polled_ms(first))))
        }
        None => Some(not_everywhere.clone()),
    });
    let unbroken =
        |to: Time, Stop { during, .. }: &Stop| if during.start <= to { to.max(during.end) } else { to };
    let early_ms = flood.end.ms_since(stops.iter().fold(first.during.end, unbroken));
    let last = || stops.iter().filter(|stop| stop.during.end >= flood.end).map(|stop| stop.reach);
    if early_ms > 0 {
        verdicts.push((Kind::Lapsed, format!("lost its filter {early_ms} ms before its end")));
    } else if last().all(|reach| reach == Reach::Lacking) {
        verdicts.push(not_everywhere);
    } else if !last().any(|reach| matches!(reach, Reach::Everywhere(_))) {
        verdicts.push(unknown);
    }
    verdicts.dedup();
    (took_ms, verdicts)
}

/// The times in which a filter at the polled edge stopped a flood.
fn stops<'a>(flood: &'a Flood, sighting: &'a Sighting) -> impl Iterator<Item = (Range<Time>, &'a Sighting)> {
    let ends = sighting.matched.iter().skip(1).map(|(at, _)| *at);
    let spans = sighting.matched.iter().zip(ends.chain([sighting.removed_at.unwrap_or(Time(i64::MAX))]));
    spans
        .filter(|((_, matches), _)| flood.is_stopped_by(matches, 0))
        .map(move |((from, _), to)| (*from..to, sighting))
}
