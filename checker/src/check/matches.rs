//! A filter's `protocols` say what it ought to stop. Its `matches` must really leave less than the limit of that.

use std::collections::BTreeSet;

use super::rules::RECONCILING;
use super::{Kind, Report};
use crate::customers::{HOST_LIMIT, PREFIX_LIMIT, SUBNET_LIMIT};
use crate::matches::{Match, hit};
use crate::packet::Packet;
use crate::plan::{Block, Look, Plan, SCALE, Sample, Stream, protocol_name};
use crate::record::{Listings, Record, Rule, Sighting};

/// A filter has so long to follow traffic that begins after its flood did.
const FOLLOWING: f64 = 3.0;
/// Of a stream's table, so many samples stand for it.
const SAMPLES: usize = 256;

/// Checks each node's sightings of one block's target.
pub(super) fn check<'a>(
    plan: &Plan,
    record: &Record,
    block: &Block,
    seen: impl Iterator<Item = (&'a Listings, &'a Sighting)>,
    report: &mut Report,
) {
    let inner =
        plan.blocks.iter().map(|it| it.target).filter(|it| *it != block.target && block.target.contains(it));
    let others: Vec<_> = inner.chain(block.except.iter().copied()).collect();
    let counts = |sample: &Sample| {
        let is_its = block.target.contains(&sample.to) && !others.iter().any(|net| net.contains(&sample.to));
        is_its && sample.row.is_some() && !sample.egress && sample.look != Look::Trusted
    };
    let streams: Vec<_> = plan.streams.iter().filter(|it| block.target.contains(&it.table[0].to)).collect();
    let mut judged = Vec::new();
    for (of, Sighting { rule, polls }) in seen {
        let Some(matches) = &rule.matches else { continue };
        let evidence = || format!("{} has {rule:?}", of.node);
        let named: BTreeSet<_> = matches.iter().map(|it| &it.protocol).collect();
        if named != rule.protocols.iter().collect() {
            report.add(Kind::Wrong, "protocols lists exactly the matches' protocols", evidence());
        }
        let at = of.polls[polls.end - 1].start.min(block.during.end - 0.01);
        let begun = (in_reach_until(record, &of.node, at) - FOLLOWING).max(block.during.start);
        let is_owed = |it: &&Stream| it.during.start <= begun && at < it.during.end;
        let owed: Vec<_> = streams.iter().copied().map(|it| is_owed(&it)).collect();
        if judged.contains(&(matches, owed.clone())) {
            continue;
        }
        let left = streams.iter().copied().filter(is_owed).map(|it| passing(plan, it, rule, matches, counts));
        let load = left.sum::<f64>() / limit(plan, block);
        if load >= 1.0 {
            let evidence = format!(
                "{load:.2} times the limit passed at {at:.2}, {:.2} s into the flood: {}",
                at - block.during.start,
                evidence()
            );
            report.add(Kind::Wrong, "a filter's matches leave less than the limit", evidence);
        }
        judged.push((matches, owed));
    }
}

/// The last time up to `at` by which a node must have heard of a change. Only an edge can be behind and still answer.
fn in_reach_until(record: &Record, node: &str, at: f64) -> f64 {
    let faults = record.faults.iter().rev().filter(|it| it.node == node && node.starts_with("enforcer"));
    faults.fold(at, |at, it| if at < it.during.end + RECONCILING { at.min(it.during.start) } else { at })
}

/// The packets a second of a stream that are in a rule's protocols and slip past its matches.
fn passing(
    plan: &Plan,
    stream: &Stream,
    rule: &Rule,
    matches: &[Match],
    counts: impl Fn(&Sample) -> bool,
) -> f64 {
    let samples = stream.table.iter().cycle().zip(stream.routers.iter().cycle()).take(SAMPLES);
    let passed = samples.filter(|(sample, router)| {
        counts(sample)
            && rule.protocols.iter().any(|name| name == protocol_name(sample.protocol))
            && !hit(matches, &Packet::of(sample, plan.routers[**router].format))
    });
    stream.rate * stream.packets() as f64 * passed.count() as f64 / SAMPLES as f64
}

/// In packets a second.
pub(super) fn limit(plan: &Plan, Block { target, .. }: &Block) -> f64 {
    let row = plan.customers.owner(target.addr()).map(|row| &plan.customers.rows[row]);
    let [host, subnet, prefix] =
        row.and_then(|row| row.limits).unwrap_or([HOST_LIMIT, SUBNET_LIMIT, PREFIX_LIMIT]);
    SCALE as f64
        * match (target.max_prefix_len(), target.prefix_len()) {
            (32, 32) | (128, 128) => host,
            (32, 24..) | (128, 48..) => subnet,
            _ => prefix,
        }
}
