//! Was each flood blocked, in time and exactly, and nothing else?
//!
//! What a flood deserves is read from the truth as well as the scenario. One at twice the limit is owed a
//! block within three seconds of its onset, and any other within three seconds of when an ideal detector
//! would have proved it. None may be blocked before its records pass 0.9 times the limit, and innocent
//! traffic never. A flood is blocked once a filter's matches leave less than the limit, and must stay so.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use floodwall_model::chance::ENOUGH_WORTH;
use floodwall_model::{Fingerprint, Selector, Time};
use floodwall_traffic::{Flood, Leak, Score, Shape, Truth, World};
use ipnet::IpNet;

use super::reach::{Edges, expect_rare};
use crate::recording::{Observations, Rule};
use crate::report::{BlockScore, FloodKind, FloodOutcome};
use crate::wrong::{Kind, Wrong};
use crate::{Outage, Sighting};

pub(super) const BLOCK_WITHIN_MS: i64 = 3000;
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
    wrong: &mut Wrong,
) -> (Vec<FloodOutcome>, BlockScore) {
    let sightings = seen.sightings.iter().rev().map(|sighting| (&*sighting.rule_id, sighting)).collect();
    let end = start.plus_ms(i64::from(world.scenario().seconds) * 1000);
    let mut judge =
        Judge { truth, seen, outages, start, sightings, end, score: BlockScore::default(), wrong };
    let mut rules = BTreeMap::<IpNet, Vec<(&str, &Rule)>>::new();
    seen.rules.iter().for_each(|(id, rule)| rules.entry(rule.target).or_default().push((id, rule)));
    let mut floods = BTreeMap::<IpNet, Vec<&Flood>>::new();
    let (storm, others): (Vec<_>, Vec<_>) =
        world.floods().iter().partition(|flood| flood.shape == Shape::Storm);
    others.into_iter().for_each(|flood| floods.entry(flood.target).or_default().push(flood));
    // Where the budget is short, a storm's victims may get rules of their own, covering ones, or none.
    let row_of = |target| world.customers().covering(target);
    let stormy_rows: BTreeSet<_> = storm.iter().map(|flood| row_of(flood.target)).collect();
    let victims: BTreeSet<IpAddr> = storm.iter().map(|flood| flood.target.addr()).collect();
    let victims_in = |target: IpNet| victims.range(target.network()..=target.broadcast());
    let is_storms =
        |target: IpNet| stormy_rows.contains(&row_of(target)) && victims_in(target).next().is_some();
    let covered = rules.keys().filter(|target| is_storms(**target)).flat_map(|target| victims_in(*target));
    (judge.score.storm_victims, judge.score.storm_covered) =
        (storm.len(), covered.collect::<BTreeSet<_>>().len());
    // The last tenth of the budget is not for them.
    let fits = |budget: u32| world.floods().len() <= (budget - budget / 10) as usize;
    let has_room = world.scenario().cluster.budget.is_some_and(fits) && !storm.iter().any(|it| it.is_pulse);
    for (number, flood) in
        world.floods().iter().enumerate().filter(|(_, it)| has_room && it.shape == Shape::Storm)
    {
        judge.victim(number, flood, rules.get(&flood.target).map_or(&[], Vec::as_slice));
    }
    let storm: BTreeMap<_, _> = storm.into_iter().filter(|_| has_room).map(|it| (it.target, it)).collect();
    for sighting in seen.sightings.iter().filter(|sighting| is_storms(sighting.target)) {
        match storm.get(&sighting.target) {
            Some(flood) => judge.sighting(sighting, &[flood]),
            None if has_room => judge.stray(sighting.target, true),
            None => judge.install_time(sighting),
        }
    }

    let mut targets: Vec<IpNet> =
        rules.keys().copied().chain(seen.sightings.iter().map(|seen| seen.target)).collect();
    targets.sort();
    targets.dedup();
    for target in targets.into_iter().filter(|target| !floods.contains_key(target) && !is_storms(*target)) {
        judge.stray(target, floods.keys().any(|flooded| target.contains(flooded)));
    }
    for (target, rules) in &rules {
        if floods.get(target).is_some_and(|floods| rules.len() > floods.len()) {
            judge.wrong.add(Kind::SecondRule, format!("{target} had {} rules", rules.len()));
        }
    }
    for sighting in seen.sightings.iter().filter(|sighting| !is_storms(sighting.target)) {
        judge.sighting(sighting, floods.get(&sighting.target).map_or(&[], Vec::as_slice));
    }
    let outcomes = world.floods().iter().enumerate().filter_map(|(number, flood)| {
        let is_first = std::ptr::eq(floods.get(&flood.target)?[0], flood);
        let its_rules = rules.get(&flood.target).into_iter().flatten().copied();
        is_first
            .then(|| judge.flood(number, flood, its_rules.min_by_key(|(_, rule)| first_installed(rule))))?
    });
    let outcomes = Vec::from_iter(outcomes);
    let Judge { score, wrong, .. } = judge;
    expect_rare(score.unknown as usize, (score.blocked + score.unknown) as usize, "floods' filters", wrong);
    (outcomes, score)
}

fn first_installed(rule: &Rule) -> Time {
    rule.installed_at.values().copied().min().unwrap_or(Time(i64::MAX))
}

fn kind_of(flood: &Flood) -> FloodKind {
    match flood.shape {
        _ if flood.is_mix => FloodKind::Mix,
        Shape::Host | Shape::Storm => FloodKind::Host,
        Shape::Subnet => FloodKind::Subnet,
        Shape::Carpet | Shape::DenseCarpet | Shape::Spray => FloodKind::Carpet,
    }
}

/// The moment from which a flood's three seconds run, if it is owed a block.
fn owed_from(flood: &Flood, onset: Time, proved: Option<Time>) -> Option<Time> {
    if flood.times_limit >= 2.0 && flood.duration_ms >= 2000 && flood.worth >= ENOUGH_WORTH {
        return Some(onset);
    }
    let is_burst = flood.times_limit >= 1.5 && flood.worth >= 100.0 && !flood.is_sampled_at_random();
    let lasts = |proved: &Time| proved.ms_since(onset) + 1000 <= flood.duration_ms;
    proved.filter(|proved| (is_burst && flood.duration_ms >= 1000) || lasts(proved))
}

struct Judge<'a> {
    truth: &'a Truth,
    seen: &'a Observations,
    outages: &'a [Outage],
    /// By rule.
    sightings: BTreeMap<&'a str, &'a Sighting>,
    start: Time,
    /// When the routers stopped.
    end: Time,
    score: BlockScore,
    wrong: &'a mut Wrong,
}

impl Judge<'_> {
    fn stray(&mut self, target: IpNet, covers_a_flood: bool) {
        if covers_a_flood {
            self.score.over_wide += 1;
            self.wrong
                .add(Kind::OverWide, format!("the block of {target} is wider than the flood inside it"));
        } else {
            self.score.false_blocks += 1;
            self.wrong.add(Kind::FalseBlock, format!("{target} was blocked, and is no flood's target"));
        }
    }

    fn install_time(&mut self, Sighting { target, installed_at, appeared, .. }: &Sighting) {
        let error_ms = appeared.start.ms_since(*installed_at).max(installed_at.ms_since(appeared.end));
        if error_ms > CLOCK_TOLERANCE_MS {
            self.wrong.add(
                Kind::InstallTime,
                format!("the installed_at of {target} is {error_ms} ms from when polling saw it come"),
            );
        }
    }

    /// Checks what polling one edge showed: the filter's protocols, its stated time, and how long it stayed.
    fn sighting(&mut self, sighting: &Sighting, floods: &[&Flood]) {
        let Sighting { rule_id, target, matched, removed_at, .. } = sighting;
        self.install_time(sighting);
        let carries = |protocol| floods.iter().any(|flood| flood.carries(protocol));
        let mut protocols = matched.iter().flat_map(|(_, matches)| matches.iter().map(|it| it.protocol));
        if let Some(idle) = protocols.find(|protocol| !floods.is_empty() && !carries(*protocol)) {
            self.score.over_wide += 1;
            self.wrong.add(
                Kind::OverWide,
                format!("the block of {target} matches {idle}, which carries none of its flood"),
            );
        }
        if matched.iter().any(|(_, matches)| matches.len() > Fingerprint::MOST_SELECTORS) {
            self.wrong.add(Kind::ManyMatches, format!("the block of {target} has too many matches"));
        }
        let Some(removed_at) = removed_at else { return };
        // A filter that is not acknowledged in time is meant to go, but its flood then gets through.
        let acknowledged_at = self.seen.rules.get(rule_id).and_then(|rule| rule.acknowledged_at);
        if acknowledged_at.is_none_or(|since| since >= *removed_at) {
            return self
                .wrong
                .add(Kind::Lapsed, format!("the block of {target} lapsed before it was acknowledged"));
        }
        self.score.withdrawn += 1;
        // A flood keeps its rule only while it is over the limit, which a faint or brief one need not be.
        let holds_until =
            |flood: &&&Flood| self.start.plus_ms(flood.start_ms + flood.duration_ms + HOLD_MS - 1000);
        let begun = floods.iter().filter(|flood| {
            flood.times_limit >= 1.25 && self.start.plus_ms(flood.start_ms + 2000) < *removed_at
        });
        if let Some(due) = begun.map(|flood| holds_until(&flood)).max().filter(|due| removed_at < due) {
            self.wrong.add(
                Kind::EndedEarly,
                format!("the block of {target} was withdrawn {} ms early", due.ms_since(*removed_at)),
            );
        }
    }

    /// Judges a storm's flood for which the budget has room. It is owed one rule, at every edge.
    fn victim(&mut self, number: usize, flood: &Flood, rules: &[(&str, &Rule)]) {
        let target = flood.target;
        let onset = self.truth.course(number).map_or(self.start.plus_ms(flood.start_ms), |it| it.onset());
        let everywhere =
            |rule: &Rule| rule.acknowledged_at.is_some() && rule.edges() == self.seen.enforcers.len();
        let took_ms = match rules {
            [(id, rule)] if everywhere(rule) => {
                let installed = rule.installed_at.values().max().zip(self.widening_ms(flood, id, rule));
                installed.map(|(at, widening_ms)| at.ms_since(onset) + widening_ms)
            }
            _ => None,
        };
        self.score.storm_ms.extend(took_ms);
        match took_ms {
            Some(..=BLOCK_WITHIN_MS) => {}
            Some(ms) => self
                .wrong
                .add(Kind::StormLate, format!("the storm's flood on {target} was blocked after {ms} ms")),
            None => self.wrong.add(
                Kind::StormMissed,
                format!("the storm's flood on {target} was not stopped by one rule at every edge"),
            ),
        }
    }

    /// How much longer than its installation a rule took to stop its flood. `None` if some edge's never did.
    ///
    /// Only one edge is polled. A widening is taken to reach the others as the installation did.
    fn widening_ms(&self, flood: &Flood, id: &str, rule: &Rule) -> Option<i64> {
        let sighting = self.sightings.get(id)?;
        let age_at = |at: Time| at.ms_since(self.start) - flood.start_ms;
        let stops =
            |matches: &[Selector], ages: &[i64]| ages.iter().any(|age| flood.is_stopped_by(matches, *age));
        let (at, _) = sighting.matched.iter().find(|(at, matches)| stops(matches, &[0, age_at(*at)]))?;
        // The other edges are seen only now and then, when a flood that changes may have had any of its vectors.
        let turns = (0..flood.vectors.len().max(1) as i64).map(|turn| turn * flood.turn_ms);
        let ages: Vec<i64> = turns.filter(|age| *age <= age_at(self.end)).collect();
        rule.matches.iter().all(|matches| stops(matches, &ages)).then(|| at.ms_since(sighting.installed_at))
    }

    /// Scores the polled edge's filter, and checks that a flood which it had stopped stayed stopped.
    fn filter(&mut self, flood: &Flood, id: &str, is_owed: bool) -> Option<Score> {
        let (sighting, began) = (self.sightings.get(id)?, self.start.plus_ms(flood.start_ms));
        let history = Vec::from_iter(sighting.matched.iter().map(|(at, it)| (at.ms_since(began), &**it)));
        let score = flood.score(&history, self.end.ms_since(began));
        let name = flood.name.clone().unwrap_or_else(|| flood.target.to_string());
        for Leak { from_ms, to_ms, is_relapse } in score.leaks.iter().filter(|leak| leak.from_ms > 0) {
            let is_excused = || self.outages.iter().any(|outage| outage.touches(began.plus_ms(*to_ms)));
            if *is_relapse {
                self.wrong.add(
                    Kind::Relapse,
                    format!("a new filter let the flood on {name} through for {} ms", to_ms - from_ms),
                );
            } else if is_owed && to_ms - from_ms > BLOCK_WITHIN_MS && !is_excused() {
                self.wrong.add(
                    Kind::LongLeak,
                    format!("the flood on {name} changed, and got through for {} ms", to_ms - from_ms),
                );
            }
        }
        for miss in flood.misses(&score) {
            self.wrong.add(Kind::MissedGoal, format!("the filter for {name} {miss}"));
        }
        Some(score)
    }

    /// Judges the first flood on a target by that target's first rule. `None` if it was never played.
    fn flood(&mut self, number: usize, flood: &Flood, rule: Option<(&str, &Rule)>) -> Option<FloodOutcome> {
        let (target, course) = (flood.target, self.truth.course(number)?);
        let (onset, proved) = (course.onset(), course.proved(flood.limit_pps));
        let owed_from = owed_from(flood, onset, proved);
        let due = owed_from.map_or(Time(i64::MAX), |from| from.plus_ms(BLOCK_WITHIN_MS));
        let widening_ms = rule.and_then(|(id, rule)| self.widening_ms(flood, id, rule));
        let filter = rule.and_then(|(id, _)| self.filter(flood, id, owed_from == Some(onset)));
        let rule = rule.map(|(_, rule)| rule);
        let everywhere =
            rule.filter(|rule| rule.acknowledged_at.is_some() && rule.edges() == self.seen.enforcers.len());
        let edges = Edges { seen: self.seen, outages: self.outages };
        let installed_at = everywhere.and_then(|rule| edges.last_reached(rule, due));
        let blocked_at = installed_at.zip(widening_ms).map(|(at, ms)| at.plus_ms(ms));
        let is_early = |rule: &Rule| {
            // The truth follows a randomly sampled flood only at first, and later it may well have crossed.
            // That time runs from when it was due, since stalled routers skip what they should have sent.
            let unfollowed = flood
                .is_sampled_at_random()
                .then(|| self.start.plus_ms(flood.start_ms + flood.followed_ms()));
            let neared = course.exceeded((flood.limit_pps as f64 * 0.89) as u64).or(unfollowed);
            neared.is_none_or(|at| at > first_installed(rule).plus_ms(CLOCK_TOLERANCE_MS))
        };
        match (rule, blocked_at, owed_from) {
            (Some(rule), ..) if flood.is_innocent() || is_early(rule) => {
                self.score.false_blocks += 1;
                self.wrong
                    .add(Kind::FalseBlock, format!("{target} was blocked while under 0.9 times its limit"));
            }
            (_, None, _) if installed_at.is_some() => {
                self.score.missed += 1;
                self.wrong.add(
                    Kind::NotStopped,
                    format!("the rule for {target} never stopped its flood at every edge"),
                );
            }
            (Some(rule), None, _) => {
                self.score.missed += 1;
                let (edges, listed) =
                    (rule.edges(), if rule.acknowledged_at.is_some() { "listed" } else { "never listed" });
                self.wrong.add(
                    Kind::NotEverywhere,
                    format!("the rule for {target} was {listed}, and reached {edges} edges"),
                );
            }
            (None, _, Some(_)) => {
                self.score.missed += 1;
                self.wrong.add(Kind::Missed, format!("the flood on {target} was not blocked"));
            }
            (_, Some(at), Some(from)) if at.ms_since(from) > BLOCK_WITHIN_MS => {
                self.score.late += 1;
                self.wrong.add(
                    Kind::Late,
                    format!("the flood on {target} was blocked after {} ms", at.ms_since(from)),
                );
            }
            (Some(rule), Some(_), _) if edges.have_forgotten(rule, due) => self.score.unknown += 1,
            (_, Some(_), _) => self.score.blocked += 1,
            (None, None, None) => self.score.spared += 1,
        }
        let since_onset = |at: Time| at.ms_since(onset);
        Some(FloodOutcome {
            target,
            name: flood.name.clone(),
            service: (flood.own > 0.0).then(|| flood.service_name.clone()),
            vectors: flood.vectors.clone(),
            imitates: flood.imitates(),
            filter,
            kind: kind_of(flood),
            times_limit: flood.times_limit,
            worth: flood.worth,
            onset,
            ideal_ms: proved.map(since_onset),
            detect_ms: rule
                .filter(|_| !flood.is_innocent())
                .and_then(|rule| rule.detected_at)
                .map(since_onset),
            block_ms: blocked_at.filter(|_| !flood.is_innocent()).map(since_onset),
        })
    }
}
