//! Each attack has one record, whose figures hold the truth between their ends, in the right incident.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ipnet::IpNet;

use super::{Soak, judged};
use crate::check::matches::limit;
use crate::check::rules::wanted;
use crate::check::{Kind, Report};
use crate::dealings::{Attack, Volume};
use crate::plan::{Block, Plan, TICKS};
use crate::truth::total;

/// Attacks that are so many milliseconds apart share an incident. Which moment begins one is open by `BEGINNING`.
const FIVE_MINUTES: f64 = 300_000.0;
const BEGINNING: f64 = 15_000.0;

pub(super) fn check(soak: &Soak, report: &mut Report) {
    let (attacks, wanted) = (&soak.dealings.attacks, wanted(soak.plan, soak.record));
    let rules = soak.record.rules.iter().flat_map(|it| &it.sightings).map(|it| (&it.rule.id, it.rule.target));
    for (id, target) in rules.collect::<BTreeSet<_>>() {
        let ids: Vec<_> = attacks.iter().filter(|it| it.target == target).map(|it| &it.id).collect();
        if ids != [id] {
            report.add(Kind::Wrong, "every rule has one record", format!("{id} on {target} has {ids:?}"));
        }
    }
    for attack in attacks.iter().filter(|it| !wanted.contains(&it.target)) {
        report.add(Kind::Wrong, "innocent traffic is no attack", format!("{attack:?}"));
    }
    let blocks: BTreeMap<_, _> = soak.plan.blocks.iter().map(|block| (block.target, block)).collect();
    let flooded = attacks.iter().filter_map(|attack| Some((attack, *blocks.get(&attack.target)?)));
    let points = flooded.clone().map(|(attack, block)| curve(soak, block, attack, report)).sum();
    judged(report, points, "complete points of attacks' curves");
    let bounded = flooded.filter(|(attack, block)| figures(soak.plan, block, attack, report)).count();
    judged(report, bounded, &format!("records with upper ends, among {}", attacks.len()));
    drops(soak, report);
    incidents(attacks.iter().filter(|it| blocks.contains_key(&it.target)), report);
}

/// Gives a target's packets that may be in some seconds, with so many ticks more at each end, or must be, with fewer.
fn sent_to(plan: &Plan, target: IpNet) -> impl Fn(Range<i64>, i64) -> u64 {
    let streams: Vec<_> = plan.streams.iter().filter(|it| target.contains(&it.table[0].to)).collect();
    // Only the agent with slack is not evenly paced. Its samples may have passed that long before they were sent.
    let slack =
        if streams.iter().any(|it| it.drawn.is_some()) { plan.slack_ms as i64 * TICKS / 1000 } else { 0 };
    move |seconds, more| {
        let (from, until) = (seconds.start * TICKS - more, seconds.end * TICKS + more);
        let (from, until) = if more < 0 { (from + slack, until) } else { (from, until + slack) };
        streams.iter().map(|it| (it.before(until) - it.before(from)) * it.packets()).sum()
    }
}

/// How many packets above the truth a count may be in one of a flood's seconds.
fn bound(plan: &Plan, block: &Block) -> u64 {
    let first = block.during.start as i64;
    total(plan, first..first + 1).most[1] / 1000
}

/// Returns how many complete points have traffic.
fn curve(Soak { plan, record, .. }: &Soak, block: &Block, attack: &Attack, report: &mut Report) -> usize {
    let (sent, doubt, bound) = (sent_to(plan, attack.target), plan.margin + 1, bound(plan, block));
    let mut whole = 0;
    for point in &attack.curve {
        let first = point.epoch - record.origin;
        let busiest = |more| (first..first + attack.step).map(|it| sent(it..it + 1, more)).max().unwrap_or(0);
        let (least, most) = (if point.complete { busiest(-doubt) } else { 0 }, busiest(doubt) + bound);
        if !(least..=most).contains(&point.seen.map_or(0, |it| it.packets)) {
            let evidence = format!(
                "{} at {first}, step {}: {point:?}, truth {least} to {most}",
                attack.target, attack.step
            );
            report.add(Kind::Wrong, "an attack's curve is right, or marked", evidence);
        }
        whole += usize::from(least > 0);
    }
    whole
}

/// Returns whether the record gives its figures an upper end.
fn figures(plan: &Plan, block: &Block, Attack { totals, target, .. }: &Attack, report: &mut Report) -> bool {
    let sent = sent_to(plan, *target);
    let (doubt, limit) = (plan.margin + 1, limit(plan, block) as u64);
    let seconds = block.during.start as i64..block.during.end.ceil() as i64;
    let over: Vec<i64> = seconds.clone().filter(|&it| sent(it..it + 1, -doubt) > limit).collect();
    let (length, bound) = ((seconds.end - seconds.start) as u64, bound(plan, block));
    let peak = |more| seconds.clone().map(|it| sent(it..it + 1, more)).max().unwrap_or(0);
    let volume = over.first().zip(over.last()).map_or(0, |(first, last)| sent(*first..last + 1, -doubt));
    let packets = |volume: Option<Volume>| volume.map(|it| it.packets);
    let mut is_bounded = false;
    for (name, least, at_most, truth) in [
        ("peak", packets(totals.peak), packets(totals.peak_at_most), peak(-doubt)..=peak(doubt) + bound),
        (
            "volume",
            packets(totals.volume),
            packets(totals.volume_at_most),
            volume..=sent(seconds.clone(), doubt) + bound * length,
        ),
        ("duration", totals.flood_seconds, totals.flood_seconds_at_most, over.len() as u64..=length),
    ] {
        let most = at_most.or(totals.complete.then(|| least.unwrap_or(0)));
        // The export of a flood that an edge hides is only a part of it.
        let is_high = least > Some(*truth.end()) && block.leeway == 0.0;
        if is_high || most.is_some_and(|most| most < *truth.start()) {
            let evidence = format!(
                "{target}, flooded {:.2?}: {name} {least:?} to {most:?}, truth {truth:?}",
                block.during
            );
            report.add(Kind::Wrong, "an attack's figures hold the truth between their ends", evidence);
        }
        is_bounded |= most.is_some();
    }
    is_bounded
}

fn drops(soak: &Soak, report: &mut Report) {
    let mut truths = BTreeMap::<_, [u64; 2]>::new();
    for dropped in soak.dealings.drops() {
        let [least, most] = truths.entry((dropped.target, dropped.edge)).or_default();
        let had_filter =
            soak.nodes[dropped.edge].steady(dropped.target, dropped.during).is_some_and(|it| !it.is_empty());
        *least += if dropped.sure && had_filter { dropped.packets } else { 0 };
        *most += dropped.packets;
    }
    let mut whole = 0;
    for attack in &soak.dealings.attacks {
        for edge in soak.record.filters.iter().map(|it| it.node.as_str()) {
            let stated = attack.edges.iter().find(|it| it.name == edge).map_or(0, |it| it.dropped.packets);
            let [least, most] = truths.get(&(attack.target, edge)).copied().unwrap_or_default();
            let is_whole = attack.edges_complete && attack.ended_at.is_some();
            whole += usize::from(is_whole && least > 0);
            if stated > most || is_whole && stated < least {
                let evidence = format!("{} at {edge}: {stated}, truth {least} to {most}", attack.target);
                report.add(Kind::Wrong, "an edge's drops count once, and are whole or marked", evidence);
            }
        }
    }
    judged(report, truths.len(), &format!("counts of an edge's drops, of which {whole} are called whole"));
}

fn incidents<'a>(attacks: impl Iterator<Item = &'a Attack>, report: &mut Report) {
    let mut attacks: Vec<_> = attacks.collect();
    attacks.sort_by(|a, b| a.detected_at.total_cmp(&b.detected_at));
    let (mut known, mut last) = (BTreeSet::new(), BTreeMap::new());
    for Attack { target, customer, incident, detected_at, ended_at, .. } in attacks {
        let (before, until) = last.get(customer).copied().unwrap_or((&None, f64::NEG_INFINITY));
        let (gap, is_new) = (detected_at - until, known.insert(incident));
        let is_right = if is_new {
            gap > FIVE_MINUTES - BEGINNING
        } else {
            incident == before && gap < FIVE_MINUTES + BEGINNING
        };
        if incident.is_none() || !is_right {
            let evidence = format!("{target} of {customer} is in {incident:?}, {gap} ms after {before:?}");
            report.add(
                Kind::Wrong,
                "a customer's attacks within five minutes share an incident, and no others",
                evidence,
            );
        }
        last.insert(customer, (incident, until.max(ended_at.unwrap_or(f64::INFINITY))));
    }
    judged(report, known.len(), "incidents");
}
