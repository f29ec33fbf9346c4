//! Was each flood blocked, in time and exactly, and nothing else?
//!
//! What a flood deserves is read from the truth, not from the scenario: it must be blocked if its exported
//! records passed 1.25 times the limit in some second, and must not be until they have passed 0.9 times.

use std::collections::BTreeMap;

use floodwall_model::Time;
use floodwall_traffic::{Flood, Truth, World};
use ipnet::IpNet;

use crate::recording::{Observations, Rule};
use crate::report::{BlockScore, FloodOutcome};
use crate::{Outage, Sighting};

const BLOCK_WITHIN_MS: i64 = 3000;
/// Sixty quiet seconds, of which the first may hold the flood's faint end.
const HOLD_MS: i64 = 59_000;
/// How far the cluster's true time may be from our clock.
const CLOCK_TOLERANCE_MS: i64 = 10;

pub(super) fn judge(
    world: &World,
    start: Time,
    truth: &Truth,
    seen: &Observations,
    outages: &[Outage],
    wrong: &mut Vec<String>,
) -> (Vec<FloodOutcome>, BlockScore) {
    let mut judge = Judge { truth, seen, outages, start, score: BlockScore::default(), wrong };
    let mut rules = BTreeMap::<IpNet, Vec<&Rule>>::new();
    seen.rules.values().for_each(|rule| rules.entry(rule.target).or_default().push(rule));
    let mut floods = BTreeMap::<IpNet, Vec<&Flood>>::new();
    world.floods().iter().for_each(|flood| floods.entry(flood.target).or_default().push(flood));

    let mut targets: Vec<IpNet> =
        rules.keys().copied().chain(seen.sightings.iter().map(|seen| seen.target)).collect();
    targets.sort();
    targets.dedup();
    for target in targets.into_iter().filter(|target| !floods.contains_key(target)) {
        judge.stray(target, floods.keys().any(|flooded| target.contains(flooded)));
    }
    for (target, rules) in &rules {
        if floods.get(target).is_some_and(|floods| rules.len() > floods.len()) {
            judge.wrong.push(format!("{target} had {} rules", rules.len()));
        }
    }
    for sighting in &seen.sightings {
        judge.sighting(sighting, floods.get(&sighting.target).map_or(&[], Vec::as_slice));
    }
    let outcomes = world.floods().iter().enumerate().filter_map(|(number, flood)| {
        let is_first = std::ptr::eq(floods[&flood.target][0], flood);
        let its_rules = rules.get(&flood.target).into_iter().flatten().copied();
        is_first.then(|| judge.flood(number, flood, its_rules.min_by_key(|rule| first_installed(rule))))?
    });
    (outcomes.collect(), judge.score)
}

fn first_installed(rule: &Rule) -> Time {
    rule.installed_at.values().copied().min().unwrap_or(Time(i64::MAX))
}

struct Judge<'a> {
    truth: &'a Truth,
    seen: &'a Observations,
    outages: &'a [Outage],
    start: Time,
    score: BlockScore,
    wrong: &'a mut Vec<String>,
}

impl Judge<'_> {
    fn stray(&mut self, target: IpNet, covers_a_flood: bool) {
        if covers_a_flood {
            self.score.over_wide += 1;
            self.wrong.push(format!("the block of {target} is wider than the flood inside it"));
        } else {
            self.score.false_blocks += 1;
            self.wrong.push(format!("{target} was blocked, and is no flood's target"));
        }
    }

    /// Checks what polling one edge showed: the filter's protocols, its stated time, and how long it stayed.
    fn sighting(&mut self, sighting: &Sighting, floods: &[&Flood]) {
        let Sighting { rule_id, target, protocols, installed_at, appeared, removed_at } = sighting;
        let error_ms = appeared.start.ms_since(*installed_at).max(installed_at.ms_since(appeared.end));
        if error_ms > CLOCK_TOLERANCE_MS {
            self.wrong
                .push(format!("the installed_at of {target} is {error_ms} ms from when polling saw it come"));
        }
        let carries = |protocol| {
            floods.iter().flat_map(|flood| &flood.vectors).any(|class| class.protocol() == protocol)
        };
        if let Some(idle) = protocols.iter().find(|protocol| !floods.is_empty() && !carries(**protocol)) {
            self.score.over_wide += 1;
            self.wrong.push(format!("the block of {target} matches {idle}, which carries none of its flood"));
        }
        let Some(removed_at) = removed_at else { return };
        // A filter that is not acknowledged in time is meant to go, but its flood then gets through.
        let acknowledged_at = self.seen.rules.get(rule_id).and_then(|rule| rule.acknowledged_at);
        if acknowledged_at.is_none_or(|since| since >= *removed_at) {
            return self.wrong.push(format!("the block of {target} lapsed before it was acknowledged"));
        }
        self.score.withdrawn += 1;
        // A flood keeps its rule only while it is over the limit, which a faint or brief one need not be.
        let holds_until =
            |flood: &&&Flood| self.start.plus_ms(flood.start_ms + flood.duration_ms + HOLD_MS - 1000);
        let begun = floods.iter().filter(|flood| {
            flood.times_limit >= 1.25 && self.start.plus_ms(flood.start_ms + 2000) < *removed_at
        });
        if let Some(due) = begun.map(|flood| holds_until(&flood)).max().filter(|due| removed_at < due) {
            self.wrong
                .push(format!("the block of {target} was withdrawn {} ms early", due.ms_since(*removed_at)));
        }
    }

    /// When the last edge installed a rule, leaving out those that did so as they came back from an outage
    /// which began before the block was `due`.
    fn reached_all_reachable(&self, rule: &Rule, due: Time) -> Option<Time> {
        let was_away = |position: u32, at: Time| {
            let name = &self.seen.enforcers[position as usize];
            self.outages
                .iter()
                .any(|outage| outage.from <= due && outage.touches(at) && outage.enforcers.contains(name))
        };
        rule.installed_at.iter().filter(|(position, at)| !was_away(**position, **at)).map(|(_, at)| *at).max()
    }

    /// Judges the first flood on a target by that target's first rule. `None` if it was never played.
    fn flood(&mut self, number: usize, flood: &Flood, rule: Option<&Rule>) -> Option<FloodOutcome> {
        let (target, onset) = (flood.target, self.truth.onset(number)?);
        let exceeded = |times: f64| self.truth.exceeded(number, (flood.limit_pps as f64 * times) as u64);
        let everywhere = rule.filter(|rule| {
            rule.acknowledged_at.is_some() && rule.installed_at.len() == self.seen.enforcers.len()
        });
        let owed_from = exceeded(1.25).map(|at| if flood.times_limit >= 2.0 { onset } else { at });
        let due = owed_from.map_or(Time(i64::MAX), |from| from.plus_ms(BLOCK_WITHIN_MS));
        let blocked_at = everywhere.and_then(|rule| self.reached_all_reachable(rule, due));
        match (rule, blocked_at, owed_from) {
            (Some(rule), ..)
                if exceeded(0.89).is_none_or(|at| at > first_installed(rule).plus_ms(CLOCK_TOLERANCE_MS)) =>
            {
                self.score.false_blocks += 1;
                self.wrong.push(format!("{target} was blocked while under 0.9 times its limit"));
            }
            (Some(rule), None, _) => {
                self.score.missed += 1;
                let (edges, listed) = (
                    rule.installed_at.len(),
                    if rule.acknowledged_at.is_some() { "listed" } else { "never listed" },
                );
                self.wrong.push(format!("the rule for {target} was {listed}, and reached {edges} edges"));
            }
            (None, _, Some(_)) => {
                self.score.missed += 1;
                self.wrong.push(format!("the flood on {target} was not blocked"));
            }
            (_, Some(at), Some(from)) if at.ms_since(from) > BLOCK_WITHIN_MS => {
                self.score.late += 1;
                self.wrong.push(format!("the flood on {target} was blocked after {} ms", at.ms_since(from)));
            }
            (_, Some(_), _) => self.score.blocked += 1,
            (None, None, None) => self.score.spared += 1,
        }
        let since_onset = |at: Time| at.ms_since(onset);
        Some(FloodOutcome {
            target,
            times_limit: flood.times_limit,
            onset,
            crossing_ms: exceeded(1.0).map(since_onset),
            detect_ms: rule.and_then(|rule| rule.detected_at).map(since_onset),
            block_ms: blocked_at.map(since_onset),
        })
    }
}
