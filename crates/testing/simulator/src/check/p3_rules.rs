//! P3: one rule for a target, never lost, renamed or withdrawn early, and no orphans at the edges (F5).

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{Member, Role, RuleId, Time};
use floodwall_rules::Rule;
use floodwall_traffic::Flood;
use ipnet::IpNet;

use super::p2_counts::exporting;
use crate::Outcome;
use crate::fault::Fault;
use crate::record::{Record, Span, seconds};
use crate::script::Script;

const HOLD_MS: i64 = 60_000;
/// A flood's last, broken second may be quiet.
const LAST_SECOND_MS: i64 = 1000;
/// Sixty-five quiet seconds, after the last broken one and the routers' lag.
const LONGEST_HOLD_MS: i64 = 67_000;
/// Longer than any message takes.
const DELIVERY_MS: i64 = 1000;
const ELECTION_MS: i64 = 2000;
const RECONCILE_MS: i64 = 10_000;
/// A router is never silent for so many seconds, so no datagram carries more.
const LONGEST_PAUSE: f64 = 0.1;

/// An acknowledged rule.
struct Life {
    target: IpNet,
    known_at: Time,
    /// It must be in force until then.
    safe_until: Time,
    /// When a listing was first answered without it.
    gone_at: Option<Time>,
}

pub(super) fn check(script: &Script, record: &Record, outcome: &mut Outcome) {
    let lives = lives(script, record);
    listings_keep_rules(record, &lives, outcome);
    rules_end(script, record, &lives, outcome);
    edges_keep_filters(record, &lives, outcome);
    edges_match_listings(record, outcome);
}

/// The last moment at which a flood is surely over its limit on the wire.
fn last_sign(script: &Script, target: IpNet) -> Option<Time> {
    let flood = script.flood_on(target)?;
    let span = script.span_of(flood);
    if flood.times_limit <= 1.0 {
        return Some(span.from);
    }
    // By chance its last seconds may all be quiet, but not so many that their sum is five standard deviations low.
    let variance = if flood.is_sampled_at_random() { flood.times_limit / flood.worth } else { 0.0 };
    let quiet_seconds = (25.0 * variance / (flood.times_limit - 1.0).powi(2)) as i64;
    Some(span.to.plus_ms(-1000 * quiet_seconds).max(span.from))
}

fn lives(script: &Script, record: &Record) -> BTreeMap<RuleId, Life> {
    let listed = record.rules().flat_map(|(span, rules)| rules.iter().map(move |rule| (span.to, rule)));
    let mut lives = BTreeMap::new();
    for (known_at, rule) in record.blocks.iter().map(|call| (call.span.to, &call.answer)).chain(listed) {
        lives.entry(rule.id().clone()).or_insert_with(|| {
            let safe_until = match last_sign(script, rule.target()) {
                Some(at) => at.plus_ms(HOLD_MS - LAST_SECOND_MS),
                None => record.withdrawals_asked.get(rule.id()).copied().unwrap_or(Time(i64::MAX)),
            };
            let mut later = record.rules().filter(|(span, _)| span.from > known_at);
            let gone = later.find(|(_, rules)| rules.iter().all(|other| other.id() != rule.id()));
            Life { target: rule.target(), known_at, safe_until, gone_at: gone.map(|(span, _)| span.to) }
        });
    }
    lives
}

fn listings_keep_rules(record: &Record, lives: &BTreeMap<RuleId, Life>, outcome: &mut Outcome) {
    for call in &record.listings {
        // A read outlasts one election, and not two in a row.
        let drops_out = |member: &&Member| {
            let mut faults = record.faults.iter().filter(|(_, fault)| fault.disables(&member.name));
            faults.any(|(span, _)| call.span.widened(ELECTION_MS, 0).overlaps(Span::at(span.from)))
        };
        if record.has_controllers(call.span)
            && record.with_role(Role::Controller).filter(drops_out).count() < 2
            && record.is_reachable(&call.controller, call.span)
            && record.has_every_shard(call.span)
        {
            outcome.require("P3: a majority of controllers lists the rules", call.answer.is_some(), || {
                format!("{} failed at {}", call.controller, call.span)
            });
        }
    }
    for (span, rules) in record.rules() {
        let targets: BTreeSet<_> = rules.iter().map(|rule| rule.target()).collect();
        outcome.require("P3: a target has one rule", targets.len() == rules.len(), || format!("at {span}"));
        for rule in rules {
            let (id, life) = (rule.id(), &lives[rule.id()]);
            let mut withdrawals = record.withdrawals.iter().filter(|call| call.answer == *id);
            let ended_at = withdrawals.next().map(|call| call.span.to).or(life.gone_at);
            let holds = life.target == rule.target() && ended_at.is_none_or(|at| at >= span.from);
            outcome.require("P3: a rule keeps its target, and never comes back", holds, || {
                format!("{id} for {} is listed at {span}", rule.target())
            });
        }
    }
    for (id, life) in lives {
        let check = "P3: an acknowledged rule stays for 60 quiet seconds, or until an operator ends it";
        outcome.require(check, life.gone_at.is_none_or(|at| at >= life.safe_until), || {
            let (gone_at, safe_until) = (life.gone_at.map(seconds), seconds(life.safe_until));
            format!("{id} for {} was gone at {gone_at:?}, before {safe_until}", life.target)
        });
    }
}

fn rules_end(script: &Script, record: &Record, lives: &BTreeMap<RuleId, Life>, outcome: &mut Outcome) {
    for (id, life) in lives {
        let Some(flood) = script.flood_on(life.target).map(|flood| script.span_of(flood)) else { continue };
        let about = || {
            format!("{id} for {}, flooded from {flood}, went at {:?}", life.target, life.gone_at.map(seconds))
        };
        let is_held_by_chance =
            |at: Time| is_at_limit_in(script, record, life.target, Span::at(at).widened(LONGEST_HOLD_MS, 0));
        let has_ended = life.gone_at.is_some() || is_held_by_chance(record.end);
        outcome.require("P3: every automatic rule ends after healing", has_ended, about);
        let awaited_ms = script.flood_on(life.target).map_or(0, |flood| script.timeout_of(flood));
        let over = flood.to.max(life.known_at);
        let hidden = script.flood_on(life.target).and_then(|flood| hidden_until(script, record, flood));
        let quiet = Span::at(hidden.unwrap_or(over).max(over)).widened(0, LONGEST_HOLD_MS + awaited_ms);
        let around = Span { from: over.plus_ms(-RECONCILE_MS), to: quiet.to };
        if !record.faults_in(around).any(|fault| may_hold_rules(record, fault))
            && !script.stalls().any(|stall| stall.overlaps(around))
        {
            let is_listed = |rules: &[std::sync::Arc<Rule>]| rules.iter().any(|rule| rule.id() == id);
            let overdue = record.rules().rfind(|(span, rules)| span.from > quiet.to && is_listed(rules));
            let overdue = overdue.is_some_and(|(span, _)| !is_held_by_chance(span.from));
            outcome.require("P3: with no fault, a rule ends within 65 quiet seconds", !overdue, about);
        }
    }
}

/// Whether random samples of a victim's own traffic reach its limit in one of some seconds, which is then not quiet. A lost datagram
/// adds what it could have carried of the flood.
fn is_at_limit_in(script: &Script, record: &Record, target: IpNet, span: Span) -> bool {
    let flood = script.flood_on(target).expect("it was flooded");
    let own = record.truth.own_samples(&script.traffic, flood);
    let busiest = |samples: &[(Time, f64)], epoch| {
        let load = |end: Time| {
            samples.iter().filter(|it| (0..1000).contains(&end.ms_since(it.0))).map(|it| it.1).sum()
        };
        let ends = samples.iter().map(|it| it.0).filter(|end| end.epoch() == epoch);
        ends.chain([Time::start_of(epoch)]).map(load).fold(0.0, f64::max)
    };
    let lost = |epoch| {
        let is_meant = |(at, router): &&(Time, u32)| {
            flood.routers().contains(router) && exporting(script, epoch).overlaps(Span::at(*at))
        };
        let each = flood.times_limit * LONGEST_PAUSE / flood.routers().len() as f64;
        record.lost.iter().filter(is_meant).count() as f64 * each
    };
    let load = |epoch| own.iter().map(|it| busiest(it, epoch)).sum::<f64>() + lost(epoch);
    flood.own > 0.0 && (span.from.epoch()..=span.to.epoch()).any(|epoch| load(epoch) > 0.999)
}

/// The end of the last second that lost datagrams keep from being quiet.
///
/// One record of a flow cache can hold all of its router's share of a second, so that is what a lost datagram could have
/// carried. A flood that went on would have had another record within one timeout, so later seconds are not excused.
fn hidden_until(script: &Script, record: &Record, flood: &Flood) -> Option<Time> {
    let held_ms = script.timeout_of(flood) + script.traffic.scenario().routers.longest_lag_ms();
    let is_random = flood.is_sampled_at_random();
    let weight = |router: &u32| if is_random { 1.0 } else { f64::from(script.traffic.sampling_of(*router)) };
    let peak_share = |router: &u32| {
        let mean = flood.times_limit * weight(router) / flood.routers().iter().map(weight).sum::<f64>();
        let sample = f64::from(script.traffic.sampling_of(*router)) / flood.limit_pps as f64;
        mean + if is_random { 3.0 * (mean * sample).sqrt() } else { sample }
    };
    let is_hidden = |second: &Span| {
        let sent = second.widened(0, held_ms);
        let has_lost = |router: &&u32| {
            script.holds_flows(**router)
                && record.lost.iter().any(|(at, whose)| whose == *router && sent.overlaps(Span::at(*at)))
        };
        flood.own + flood.routers().iter().filter(has_lost).map(peak_share).sum::<f64>() >= 1.0
    };
    let end = script.span_of(flood).to;
    let seconds = (end.epoch()..=end.plus_ms(held_ms).epoch()).map(Time::start_of);
    seconds.map(|start| Span::at(start).widened(0, 1000)).rfind(is_hidden).map(|second| second.to)
}

/// Whether a fault can cause a failover, hand a target to new replicas, or leave records or drops missing.
fn may_hold_rules(record: &Record, fault: &Fault) -> bool {
    match fault {
        Fault::ClockDrift(..) | Fault::Reload { add_shard: false } => false,
        Fault::ClockJump(name, _) => record.is(Role::Collector, name),
        Fault::FullDisk(name) | Fault::SlowDisk(name, _) => record.is(Role::Controller, name),
        Fault::Datagrams(faults) => faults.loss > 0.0 || faults.reordering > 0.0,
        _ => true,
    }
}

/// A running enforcer lets go only of a rule that has ended, or of a filter that a leader has decided not to list.
fn edges_keep_filters(record: &Record, lives: &BTreeMap<RuleId, Life>, outcome: &mut Outcome) {
    for (enforcer, changes) in &record.edges {
        let mut since = BTreeMap::<&RuleId, Time>::new();
        for (at, filters) in changes {
            let Some(filters) = filters else {
                since.clear();
                continue;
            };
            let removed = since.extract_if(.., |id, _| filters.values().all(|held| held != *id));
            for (id, from) in removed {
                let held = Span { from, to: *at };
                let about = || format!("{enforcer} held {id} only from {held}");
                if let Some(life) = lives.get(id) {
                    outcome.require(
                        "P3: an edge keeps a filter while its rule must stand",
                        *at >= life.safe_until,
                        about,
                    );
                    continue;
                }
                // The word to remove it may have waited while the enforcer was paused or cut off.
                let is_away = |span: Span| record.faults_in(span).any(|fault| fault.disables(enforcer));
                let mut moments = (from.0..=at.0).rev().step_by(100).map(|time| Span::at(Time(time)));
                let sent = moments.by_ref().take_while(|moment| {
                    at.ms_since(moment.from) <= DELIVERY_MS || is_away(moment.widened(0, DELIVERY_MS))
                });
                let can_commit =
                    |moment: Span| record.most_controllers(|name| !record.has_crashed(name, moment));
                let was_decided = sent.into_iter().any(can_commit);
                outcome.require(
                    "P3: a filter does not lapse while nothing can be committed",
                    was_decided,
                    about,
                );
            }
            filters.values().for_each(|id| _ = since.entry(id).or_insert(*at));
        }
    }
}

/// Over any ten seconds in reach, an edge has what was listed throughout, and nothing that never was.
fn edges_match_listings(record: &Record, outcome: &mut Outcome) {
    let listings: Vec<_> = record.rules().collect();
    for (index, (last, _)) in listings.iter().enumerate().step_by(4) {
        let Some(first) = listings[..index].iter().rposition(|(span, _)| last.from.ms_since(span.to) >= 7000)
        else {
            continue;
        };
        // `is_reachable` adds the other three seconds.
        let span = Span { from: listings[first].0.from, to: last.to };
        if !record.has_controllers(span) {
            continue;
        }
        let times_listed = |id: &RuleId| {
            listings[first..=index]
                .iter()
                .filter(|(_, rules)| rules.iter().any(|rule| rule.id() == id))
                .count()
        };
        for (enforcer, changes) in record.edges.iter().filter(|(name, _)| record.is_reachable(name, span)) {
            let held_at = |time: Time| {
                let change = changes.iter().rfind(|(at, _)| *at <= time);
                change
                    .and_then(|(_, filters)| filters.as_ref())
                    .into_iter()
                    .flat_map(BTreeMap::values)
                    .collect::<Vec<_>>()
            };
            let (since, until) = (last.from.plus_ms(-RECONCILE_MS), last.from.plus_ms(-1));
            let moments = changes.iter().map(|(at, _)| *at).filter(|at| (since..until).contains(at));
            let stayed = |id| moments.clone().chain([since]).all(|time| held_at(time).contains(id));
            let held = held_at(until);
            let orphan =
                held.iter().find(|id| times_listed(id) == 0 && stayed(id) && record.has_witnesses(span));
            outcome.require("P3: orphans go within 10 s", orphan.is_none(), || {
                format!("{enforcer} held {orphan:?} from {span}")
            });
            let mut throughout =
                listings[index].1.iter().map(|rule| rule.id()).filter(|id| times_listed(id) > index - first);
            let lacking = throughout.find(|id| !held.contains(id));
            outcome.require("P3: missing filters come back within 10 s", lacking.is_none(), || {
                format!("{enforcer} lacked {lacking:?}, listed from {span}")
            });
        }
    }
}
