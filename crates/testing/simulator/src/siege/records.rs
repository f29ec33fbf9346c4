//! A siege's records of attacks: every bound holds the true traffic, and no packet counts for two attacks.

use std::collections::BTreeMap;

use floodwall_attacks::{Record, Search, Steps};
use floodwall_model::{ClassLimit, ClassSet, Epoch, Role, Volume, subnet_of};
use floodwall_rules::{EndedBy, Rule};
use ipnet::IpNet;

use super::Siege;
use super::routers::{LOT, Passage};
use crate::Outcome;
use crate::cluster::Cluster;

/// A sample within 50 ms of a second's end may land next door, and a step is 20 ms.
const NEXT_DOOR: f64 = 0.07;

type IsMeant<'a> = &'a dyn Fn(&Passage) -> bool;

/// What the controllers answer together, with each whole curve.
pub(super) async fn read(cluster: &Cluster) -> Vec<Record> {
    let names = cluster.names(|member| member.role == Role::Controller);
    let attacks = &names.iter().find_map(|name| cluster.api(name)).expect("every trouble is over").attacks;
    let found =
        attacks.search(Search { limit: 1000, ..Search::default() }).await.expect("every disk is sound");
    let mut records = Vec::new();
    for listed in found.value {
        let whole = attacks.get(&listed.head.id, |epochs| Steps { epochs, step: 1 }).await;
        records.extend(whole.ok().and_then(|it| it.value).map(|(record, _)| record));
    }
    records
}

fn slack(packets: u64) -> u64 {
    (NEXT_DOOR * packets as f64) as u64 + 4 * LOT.packets
}

/// The least and the most packets that a second may be said to hold.
fn about(siege: &Siege, epoch: Epoch, is_meant: impl Fn(&Passage) -> bool) -> (u64, u64) {
    let [before, own, after] = [-1, 0, 1].map(|offset| siege.truth.sum(epoch + offset, &is_meant).packets);
    (own.saturating_sub(slack(before.max(own).max(after))), own + slack(before.max(own).max(after)))
}

pub(super) fn check(siege: &Siege, outcome: &mut Outcome) {
    for rule in siege.rules.values() {
        let is_of_rule = |record: &&Record| record.head.id.split('.').next() == Some(&**rule.id());
        let mut records = Vec::from_iter(siege.records.iter().filter(is_of_rule));
        records.sort_by_key(|record| record.head.id.clone());
        check_owners(siege, rule, &records, outcome);
        for record in records {
            check_seconds(siege, rule, record, outcome);
            check_duration(siege, rule, record, outcome);
            check_totals(siege, rule, record, outcome);
            check_figures(siege, rule, record, outcome);
        }
    }
    let mut by_scene = BTreeMap::<_, u64>::new();
    for Record { head, curve, .. } in &siege.records {
        for (epoch, second) in &curve.0 {
            *by_scene.entry((subnet_of(head.target.addr()), *epoch)).or_default() +=
                second.seen.least.packets;
        }
    }
    for ((scene, epoch), seen) in by_scene {
        let (_, most) = about(siege, epoch, |it| it.is_exported && scene.contains(&it.host));
        outcome.require("records: no packet is seen by two", seen <= most, || {
            format!("{scene} in second {}: {seen} of at most {most}", second(epoch))
        });
    }
}

fn second(epoch: Epoch) -> Epoch {
    epoch - floodwall_fakes::World::START.epoch()
}

fn owner(siege: &Siege, target: IpNet, epoch: Epoch) -> &str {
    &siege.plans.at(epoch).customers.row_around(target).expect("every scene is in a row").customer
}

/// A rule has a record for each customer who had its target, from the second that proved its flood to its end.
fn check_owners(siege: &Siege, rule: &Rule, records: &[&Record], outcome: &mut Outcome) {
    let proved_at = rule.evidence.as_ref().map(|proof| proof.span_end.plus_ms(-1));
    let first = proved_at.map_or(rule.detected_at, |at| at.min(rule.detected_at));
    let last = rule.ending.as_ref().map_or(siege.script.end, |ending| ending.at);
    let mut owners = Vec::from_iter([first, last].map(|at| owner(siege, rule.target(), at.epoch())));
    owners.dedup();
    let recorded = Vec::from_iter(records.iter().map(|record| &*record.head.customer));
    outcome.require("records: each rule and alert has one for each owner", recorded == owners, || {
        format!("{} on {}: {recorded:?}, and truly {owners:?}", rule.id(), rule.target())
    });
    if owners.len() > 1 {
        outcome.count("records: changes of hands");
    }
    for Record { head, curve, .. } in records {
        let foreign = curve.0.keys().find(|epoch| owner(siege, head.target, **epoch) != head.customer);
        outcome.require("records: none has another owner's second", foreign.is_none(), || {
            format!("{} on {} has second {:?}", head.id, head.target, foreign.copied().map(second))
        });
    }
}

/// No second is said to be flooded unless its row's traffic was near a limit, and a whole record leaves out none that was
/// plainly over one.
fn check_duration(siege: &Siege, rule: &Rule, Record { head, curve, .. }: &Record, outcome: &mut Outcome) {
    let load = |epoch: Epoch, amount: &dyn Fn(IsMeant) -> Volume| {
        let customers = &siege.plans.at(epoch).customers;
        let row = customers.row_around(head.target).expect("every scene is in a row");
        let by_class = row.limits.by_class.iter().copied().filter(|_| head.target.prefix_len() == 32);
        let limits = by_class.chain([ClassLimit { classes: ClassSet::ALL, limit: row.limit(head.target) }]);
        let is_judged = |it: &Passage| {
            head.target.contains(&it.host) && customers.owner(it.host) == customers.covering(head.target)
        };
        limits
            .map(|on| on.limit.load(amount(&|it| is_judged(it) && on.classes.contains(it.class))))
            .fold(0.0, f64::max)
    };
    let Some((first, last)) = head.totals.flood else { return };
    for epoch in [first, last] {
        let most = load(epoch, &|is_meant| siege.truth.busiest_span(epoch, is_meant));
        outcome.require("records: a flood's first and last second were over a limit", most > 0.85, || {
            format!("{} on {} in second {}: truly {most:.2} times", head.id, head.target, second(epoch))
        });
    }
    let longest = head.totals.flood_seconds_at_most().map_or(last, |seconds| first + seconds as Epoch);
    let is_its_own = |it: &Passage| it.is_counted && it.dropped_by == Some(head.target) && !rule.is_alert();
    let missed = curve.0.keys().filter(|epoch| **epoch > longest + 1 && head.is_complete()).find(|epoch| {
        load(**epoch, &|is_meant| siege.truth.sum(**epoch, |it| is_meant(it) && is_its_own(it))) > 1.15
    });
    outcome.require("records: a whole one lasts as long as its flood was dropped", missed.is_none(), || {
        format!("{} on {} leaves out second {:?}", head.id, head.target, missed.copied().map(second))
    });
}

fn check_seconds(siege: &Siege, rule: &Rule, Record { head, curve, .. }: &Record, outcome: &mut Outcome) {
    let target = head.target;
    let may_be_own = |it: &Passage| {
        target.contains(&it.host) && owner(siege, it.host.into(), it.epoch) == owner(siege, target, it.epoch)
    };
    let rivals = Vec::from_iter(siege.rules.values().filter(|other| other.id() != rule.id()));
    let is_own = |it: &Passage| {
        let has_claim = |other: &Rule| {
            other.target().contains(&it.host)
                && (target.contains(&other.target()) || other.filter.stopped().contains(it.class))
        };
        let customers = &siege.plans.at(it.epoch).customers;
        target.contains(&it.host)
            && customers.owner(it.host) == customers.covering(target)
            && !rivals.iter().any(|other| has_claim(other))
    };
    for (&epoch, recorded) in &curve.0 {
        // A rate of drops is that of the busiest span which ends in its second.
        let spanning = |is_meant: IsMeant| {
            let most = siege.truth.busiest_span(epoch, is_meant).packets;
            about(siege, epoch, is_meant).1.max(most + slack(most))
        };
        let is_counted = |it: &Passage| it.is_counted && it.dropped_by == Some(target) && !rule.is_alert();
        // Counters that are posted once a second bring the rest of a second's drops only in the next.
        let is_prompt = u64::from(siege.script.posted_at_ms.is_none());
        let has_next = u64::from(curve.0.contains_key(&(epoch + 1)) && epoch > head.began_at.epoch());
        let figures = [
            (
                "records: the curve's drops are within their bounds",
                curve.dropped_in(epoch),
                about(siege, epoch, is_counted).0 * has_next,
                if has_next * is_prompt == 1 {
                    about(siege, epoch, is_counted).1
                } else {
                    spanning(&is_counted)
                },
            ),
            (
                "records: what was seen is within its bounds",
                recorded.seen,
                about(siege, epoch, |it| it.is_exported && is_own(it)).0,
                about(siege, epoch, |it| it.is_exported && may_be_own(it)).1,
            ),
            (
                "records: what was sent is within its bounds",
                recorded.offered,
                about(siege, epoch, is_own).0 * is_prompt,
                spanning(&may_be_own),
            ),
            (
                "records: the rate of drops is within its bounds",
                recorded.dropping,
                about(siege, epoch, is_counted).0 * is_prompt,
                spanning(&is_counted),
            ),
        ];
        for (check, bounds, least, most) in figures {
            let holds = bounds.least.packets <= most && bounds.most.is_none_or(|it| it.packets >= least);
            outcome.require(check, holds, || {
                format!(
                    "{} on {target} in second {}: {bounds:?}, and truly {least} to {most}",
                    head.id,
                    second(epoch)
                )
            });
        }
    }
}

/// The true peak, volume and duration of a host's only attack lie between the two ends that its whole record gives.
fn check_figures(siege: &Siege, rule: &Rule, Record { head, curve, .. }: &Record, outcome: &mut Outcome) {
    let (host, totals) = (head.target.addr(), &head.totals);
    let row = siege.script.plan.customers.row_around(head.target).expect("every scene is in a row");
    let is_alone =
        siege.rules.values().all(|other| other.id() == rule.id() || !other.target().contains(&host));
    if !(head.is_complete() && is_alone && head.target.prefix_len() == 32 && row.limits.by_class.is_empty()) {
        return;
    }
    outcome.count("records: figures judged");
    let (limit, sent) =
        (row.limit(head.target), |epoch: &Epoch| siege.truth.sum(*epoch, |it| it.host == host));
    let over = |load: f64| Vec::from_iter(curve.0.keys().copied().filter(|it| limit.load(sent(it)) > load));
    let (surely, possibly) = (over(1.15), over(0.85));
    let length = |seconds: &[Epoch]| seconds.last().map_or(0, |last| last.abs_diff(seconds[0]) + 1);
    let volume = |seconds: &[Epoch]| seconds.iter().map(|it| sent(it).packets).sum::<u64>();
    let peak = |of: &dyn Fn(&Epoch) -> Volume| curve.0.keys().map(|it| of(it).packets).max().unwrap_or(0);
    let peaks = [peak(&sent), peak(&|epoch| siege.truth.busiest_span(*epoch, |it| it.host == host))];
    // A span that is over the limit can reach into the seconds next to those.
    let touched = Vec::from_iter(
        curve.0.keys().copied().filter(|it| possibly.iter().any(|over| over.abs_diff(*it) <= 1)),
    );
    let seconds = totals.flood_seconds().unwrap_or(0);
    for (check, said, truly) in [
        (
            "records: the peak lies between its ends",
            [totals.peak.packets, totals.peak_at_most.packets],
            [peaks[0].saturating_sub(slack(peaks[0])), peaks[1] + slack(peaks[1])],
        ),
        (
            "records: the volume lies between its ends",
            [totals.flood.map_or(0, |_| totals.volume().packets), totals.volume_at_most().packets],
            [volume(&surely).saturating_sub(slack(peaks[0])), volume(&touched)],
        ),
        (
            "records: the duration lies between its ends",
            [seconds, totals.flood_seconds_at_most().unwrap_or(seconds)],
            [length(&surely), length(&possibly)],
        ),
    ] {
        outcome.require(check, said[0] <= truly[1] && truly[0] <= said[1], || {
            format!("{} on {}: {said:?}, and truly {truly:?}", head.id, head.target)
        });
    }
}

fn check_totals(siege: &Siege, rule: &Rule, Record { head, curve, .. }: &Record, outcome: &mut Outcome) {
    let last = head.ended_at.unwrap_or(siege.script.end).epoch();
    let is_counted = |it: &Passage| it.is_counted && it.dropped_by == Some(head.target) && !rule.is_alert();
    let through =
        |last| (head.began_at.epoch()..=last).map(|it| siege.truth.sum(it, is_counted).packets).sum::<u64>();
    let (dropped, least, most) = (
        head.totals.dropped.packets,
        through(last - if head.ended_at.is_some() { 0 } else { 6 }),
        through(last + 1),
    );
    // The drops at a change of hands may land next door.
    let is_handed_over = head.ended_at != rule.ending.as_ref().map(|ending| ending.at);
    let at_change = |epoch: Epoch| slack(siege.truth.busiest_span(epoch, is_counted).packets);
    let (least, most) = match (is_handed_over, head.id != *rule.id()) {
        (true, _) => (least.saturating_sub(at_change(last + 1)), through(last) + at_change(last + 1)),
        (_, true) => {
            let slack = at_change(head.began_at.epoch());
            (least.saturating_sub(slack), most + slack)
        }
        _ => (least, most),
    };
    outcome.require(
        "records: the drops are never too many, and whole or marked",
        dropped <= most && (dropped >= least || !head.is_complete()),
        || format!("{} on {}: {dropped}, and truly {least} to {most}", head.id, head.target),
    );
    if siege.script.troubles.is_empty() && rule.ending.as_ref().is_some_and(|it| it.by == EndedBy::Quiet) {
        // A flood that comes back just as its rule ends goes on beyond the record.
        let is_cut_short = head.totals.flood.is_some_and(|(_, flood_end)| flood_end >= last - 2);
        // So does a reading across a change of hands.
        let is_cut_short = is_cut_short
            || (siege.script.posted_at_ms.is_some() && (is_handed_over || head.id != *rule.id()));
        let is_whole = head.is_complete() || is_cut_short && curve.0.values().all(|it| it.is_complete());
        outcome.require("records: without faults, each is complete", is_whole, || {
            let lacking = curve.0.iter().filter(|(_, it)| !it.is_complete()).map(|(epoch, _)| second(*epoch));
            let flood = head.totals.flood.map(|(first, last)| second(first)..=second(last));
            format!(
                "{} on {} over {flood:?}, to {}, lacks {:?}",
                head.id,
                head.target,
                second(last),
                Vec::from_iter(lacking)
            )
        });
    }
}
