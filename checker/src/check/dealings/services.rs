//! Automatic matches are few, spare the usual traffic where that can be done, and say how much of it they hit.

use super::{Soak, judged, matches_of};
use crate::check::{Kind, Report};
use crate::matches::hit;
use crate::packet::Packet;
use crate::plan::{Block, Plan};
use crate::record::Sighting;

const MOST_MATCHES: usize = 8;
/// The most of a service that may be dropped during a flood, for each flood and for all on average.
const MOST_OF_ONE: f64 = 0.2;
const MOST_ON_AVERAGE: f64 = 0.04;
/// How far `collateral`, which is an estimate from samples, may be from the truth.
const ESTIMATING: f64 = 0.2;
const SPARES: &str = "an automatic rule spares what it can of the usual traffic";

pub(super) fn check(soak: &Soak, report: &mut Report) {
    let mut losses = Vec::new();
    for block in &soak.plan.blocks {
        let orders = soak.dealings.orders.iter().filter(|it| it.order.target == block.target);
        let most = MOST_MATCHES + orders.map(|it| it.order.matches.len()).sum::<usize>();
        let mut streams = soak.plan.streams.iter().filter(|it| block.target.contains(&it.table[0].to));
        let was_idle = streams.all(|it| it.during.start > block.during.start - 1.0) && block.prompt;
        for sighting in soak.nodes.values().flat_map(|node| node.sightings(block.target)) {
            let rule = &sighting.rule;
            if matches_of(sighting).len() > most {
                report.add(Kind::Wrong, "a rule has at most eight automatic matches", format!("{rule:?}"));
            }
            if let Some(stated) = rule.collateral.filter(|_| was_idle || !block.service.is_empty()) {
                let truth = collateral(soak.plan, block, sighting);
                if (stated - truth).abs() > ESTIMATING {
                    report.add(
                        Kind::Wrong,
                        "a rule's collateral is true",
                        format!("{stated:.2} for {truth:.2} in {rule:?}"),
                    );
                }
            }
        }
        if !block.service.is_empty() {
            let lost = lost(soak, block);
            if lost > MOST_OF_ONE {
                report.add(
                    Kind::Late,
                    SPARES,
                    format!("{} lost {lost:.2} in {:.2?}", block.target, block.during),
                );
            }
            losses.push(lost);
        }
    }
    let mean = losses.iter().sum::<f64>() / losses.len() as f64;
    if mean > MOST_ON_AVERAGE {
        report.add(Kind::Late, SPARES, format!("the services lost {mean:.3} on average"));
    }
    judged(report, losses.len(), &format!("flooded services, which lost {:.1}% on average", mean * 100.0));
}

/// The share of a service's packets that a filter hits.
fn collateral(plan: &Plan, block: &Block, sighting: &Sighting) -> f64 {
    let (mut hits, mut all) = (0.0, 0.0);
    for stream in &plan.streams[block.service.clone()] {
        let packets = Packet::all_of(plan, stream).take(stream.table.len());
        hits += stream.rate * packets.filter(|it| hit(matches_of(sighting), it)).count() as f64
            / stream.table.len() as f64;
        all += stream.rate;
    }
    if all > 0.0 { hits / all } else { 0.0 }
}

/// The share of a service's packets that was dropped during its flood, if it came through all edges alike.
fn lost(soak: &Soak, block: &Block) -> f64 {
    let mut seconds = 0.0;
    for edge in &soak.record.filters {
        let time = |poll: usize| edge.polls.get(poll).map_or(f64::INFINITY, |it| it.end);
        for sighting in soak.nodes[edge.node.as_str()].sightings(block.target) {
            let [from, until] =
                [sighting.polls.start, sighting.polls.end].map(|poll| time(poll).min(block.during.end));
            seconds += (until - from) * collateral(soak.plan, block, sighting);
        }
    }
    seconds / (block.during.end - block.during.start) / soak.record.filters.len() as f64
}
