//! A siege's records of attacks: every bound holds the true traffic, and no packet counts for two attacks.

use std::collections::BTreeMap;

use floodwall_attacks::{Record, Search, Steps};
use floodwall_model::{Epoch, Role, subnet_of};
use floodwall_rules::{EndedBy, Rule};

use super::Siege;
use super::routers::{LOT, Passage};
use crate::Outcome;
use crate::cluster::Cluster;

/// A sample within 50 ms of a second's end may land next door, and a step is 20 ms.
const NEXT_DOOR: f64 = 0.07;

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

/// The least and the most packets that a second may be said to hold.
fn about(siege: &Siege, epoch: Epoch, is_meant: impl Fn(&Passage) -> bool) -> (u64, u64) {
    let [before, own, after] = [-1, 0, 1].map(|offset| siege.truth.sum(epoch + offset, &is_meant).packets);
    let slack = |packets: u64| (NEXT_DOOR * packets as f64) as u64 + 4 * LOT.packets;
    (own.saturating_sub(slack(before.max(own).max(after))), own + slack(before.max(own).max(after)))
}

pub(super) fn check(siege: &Siege, outcome: &mut Outcome) {
    for rule in siege.rules.values() {
        let record = siege.records.iter().find(|record| record.head.id == *rule.id());
        outcome.require("records: each rule and alert has one", record.is_some(), || rule.id().to_string());
        if let Some(record) = record {
            check_seconds(siege, rule, record, outcome);
            check_totals(siege, rule, record, outcome);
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

fn check_seconds(siege: &Siege, rule: &Rule, Record { head, curve, .. }: &Record, outcome: &mut Outcome) {
    let (target, customers) = (head.target, &siege.script.plan.customers);
    let may_be_own = |it: &Passage| {
        target.contains(&it.host)
            && customers.row_around(it.host.into()).is_some_and(|row| row.customer == head.customer)
    };
    let rivals = Vec::from_iter(siege.rules.values().filter(|other| other.id() != rule.id()));
    let is_own = |it: &Passage| {
        let has_claim = |other: &Rule| {
            other.target().contains(&it.host)
                && (target.contains(&other.target()) || other.filter.stopped().contains(it.class))
        };
        target.contains(&it.host)
            && customers.owner(it.host) == customers.covering(target)
            && !rivals.iter().any(|other| has_claim(other))
    };
    for (&epoch, recorded) in &curve.0 {
        // A rate of drops is that of the busiest span which ends in its second.
        let spanning = |is_meant: &dyn Fn(&Passage) -> bool| {
            about(siege, epoch, is_meant).1.max(about(siege, epoch - 1, is_meant).1)
        };
        let is_counted = |it: &Passage| it.is_counted && it.dropped_by == Some(target) && !rule.is_alert();
        let figures = [
            (
                "records: what was seen is within its bounds",
                recorded.seen,
                about(siege, epoch, |it| it.is_exported && is_own(it)).0,
                about(siege, epoch, |it| it.is_exported && may_be_own(it)).1,
            ),
            (
                "records: what was sent is within its bounds",
                recorded.offered,
                about(siege, epoch, is_own).0,
                spanning(&may_be_own),
            ),
            (
                "records: the rate of drops is within its bounds",
                recorded.dropping,
                about(siege, epoch, is_counted).0,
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
    outcome.require(
        "records: the drops are never too many, and whole or marked",
        dropped <= most && (dropped >= least || !head.is_complete()),
        || format!("{} on {}: {dropped}, and truly {least} to {most}", head.id, head.target),
    );
    if siege.script.troubles.is_empty() && rule.ending.as_ref().is_some_and(|it| it.by == EndedBy::Quiet) {
        // A flood that comes back just as its rule ends goes on beyond the record.
        let is_cut_short = head.totals.flood.is_some_and(|(_, flood_end)| flood_end >= last - 2);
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
