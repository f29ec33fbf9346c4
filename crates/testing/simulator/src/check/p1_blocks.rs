//! P1: floods are stopped in time, and nothing else is ever blocked.
//!
//! Bursts from routers with wrong clocks and late export are F1. Subnets, carpets and sprays are F2. That a
//! rule has exactly its flood's target is F3, and that repeated data blocks nothing is F4.

use floodwall_model::chance::{ENOUGH_WORTH, seconds_to_prove};
use floodwall_model::{Fingerprint, NodeName, Plan, Role, Selector, Time};
use floodwall_traffic::{Course, Flood};

use crate::Outcome;
use crate::clients::spare_targets;
use crate::disturbances::{self, STEP_FOLLOWED_MS};
use crate::fault::Fault;
use crate::record::{Matched, Record, Span, seconds};
use crate::routers::text_of;
use crate::script::Script;

const BLOCK_MS: i64 = 3000;
const PROMPT_MS: i64 = 1000;
/// Routers repeat their templates every five seconds, and a collector that has lost them must wait.
const TEMPLATES_MS: i64 = 5000;
/// The worth from which a burst must be blocked, and a flood detected within a second.
const HIGH_WORTH: f64 = 100.0;
/// Export must be less late than this for detection within a second.
const PROMPT_EXPORT_MS: u32 = 400;
/// A record may be placed a little off, so the ideal detector proves this multiple of the limit.
const PLACEMENT: f64 = 1.02;
/// The most slack under which twice the limit is owed a block in three seconds, at a low worth and at a high one.
const OWED_SLACK_MS: [i64; 2] = [300, 1300];
/// The same for a burst.
const BURST_SLACK_MS: i64 = 50;
/// A crossing counts for this long after it arrives.
const CROSSING_MS: i64 = 10_000;

pub(super) fn check(script: &Script, record: &Record, outcome: &mut Outcome) {
    nothing_innocent_is_blocked(script, record, outcome);
    filters_fit_their_floods(script, record, outcome);
    for (number, flood) in script.attacks() {
        let Some(course) = record.truth.course(number) else { continue };
        let case = Case { script, record, flood, course };
        case.twice_the_limit(outcome);
        case.burst(outcome);
        case.lasting(outcome);
        case.second_vector(outcome);
    }
}

fn nothing_innocent_is_blocked(script: &Script, record: &Record, outcome: &mut Outcome) {
    let changes = record.edges.values().flatten();
    let at_edges =
        changes.flat_map(|(at, filters)| filters.iter().flatten().map(|(target, _)| (*at, *target)));
    let listed =
        record.rules().flat_map(|(span, rules)| rules.iter().map(move |rule| (span.to, rule.target())));
    let spare = spare_targets(script);
    for (at, target) in at_edges.chain(listed).filter(|(_, target)| !spare.contains(target)) {
        let flood = script.flood_on(target).filter(|flood| script.span_of(flood).from <= at);
        // Between 0.75 and 0.9 times the limit, only traffic from steady routers is safe.
        let may_be_blocked = |flood: &Flood| {
            let evidence = script.span_of(flood);
            let evidence = Span { to: evidence.to.min(at), ..evidence };
            !flood.is_innocent()
                || (flood.times_limit + flood.own > 0.75 && disturbances::any_in(script, record, evidence))
        };
        outcome.require(
            "P1: every block has exactly a flood's target",
            flood.is_some_and(may_be_blocked),
            || {
                let rule = record.rules().flat_map(|(_, rules)| rules).find(|rule| rule.target() == target);
                format!("{target} was blocked at {} for {:?}", seconds(at), rule.map(|rule| &rule.evidence))
            },
        );
    }
    for flood in script.traffic.floods().iter().filter(|flood| flood.is_innocent()) {
        outcome.count(match (flood.is_sampled_at_random(), flood.times_limit > 0.75) {
            (false, false) => "P1: even traffic at 0.75 times its limit",
            (false, true) => "P1: even traffic at nearly 0.9 times its limit",
            (true, false) => "P1: randomly sampled traffic at 0.75 times its limit",
            (true, true) => "P1: randomly sampled traffic at 0.9 times its limit",
        });
    }
}

fn filters_fit_their_floods(script: &Script, record: &Record, outcome: &mut Outcome) {
    for Matched { at, enforcer, target, now, before } in &record.matches {
        let about = || {
            let (before, now) = (before.as_ref().map(|it| text_of(&it.matches)), text_of(&now.matches));
            format!("{target} went from {before:?} to {now:?} at {enforcer} at {}", seconds(*at))
        };
        let has_narrowed = before.as_ref().is_some_and(|it| !it.classes.without(now.classes).is_empty());
        outcome.require(
            "P1: the classes that a filter answers never narrow by themselves",
            !has_narrowed,
            about,
        );
        let Some(flood) = script.flood_on(*target) else { continue };
        outcome.require(
            "P1: a filter has at most eight matches",
            now.matches.len() <= Fingerprint::MOST_SELECTORS,
            about,
        );
        let span = script.span_of(flood);
        let stops = |matches| flood.is_stopped_by(matches, at.ms_since(span.from));
        if *at < span.to && before.as_ref().is_some_and(|it| stops(&it.matches)) {
            outcome.require("P1: new matches never let a stopped flood through", stops(&now.matches), about);
        }
        let fits = now.matches.iter().all(|it| flood.carries(it.protocol));
        outcome.require("P1: a filter matches only protocols that carry its flood", fits, about);
    }
}

/// One flood, and what each line of the contract owes it.
struct Case<'a> {
    script: &'a Script,
    record: &'a Record,
    flood: &'a Flood,
    course: &'a Course,
}

impl Case<'_> {
    /// Twice the limit for two seconds is blocked within 3 s of its records arriving, stalled or not.
    fn twice_the_limit(&self, outcome: &mut Outcome) {
        let Self { script, record, flood, .. } = *self;
        let onset = self.course.onset();
        let lasts = Span::at(onset).widened(0, 2000);
        let stalls = script.stalls().filter(|stall| stall.overlaps(lasts));
        let arrives = stalls.map(|stall| stall.to).fold(onset, Time::max);
        let span = Span { from: onset, to: arrives.plus_ms(BLOCK_MS) };
        // By chance, twice a limit of low worth may take longer. Only its samples then say what it is owed.
        let least = if flood.is_sampled_at_random() && flood.worth < HIGH_WORTH { 4.0 } else { 2.0 };
        let slack_ms = OWED_SLACK_MS[usize::from(flood.worth >= HIGH_WORTH)];
        if flood.duration_ms < 2000 || flood.worth < ENOUGH_WORTH || self.seen(span, slack_ms) < least {
            return;
        }
        let check = match flood.target {
            _ if flood.flow_ms > 0 => "P1: a flood in long records is blocked within 3 s of their arrival",
            _ if flood.is_mix => "P1: a flood of five protocols is stopped within 3 s",
            _ if arrives > onset => "P1: a stalled flood is blocked within 3 s of its arrival",
            target if target.prefix_len() < target.max_prefix_len() => {
                "P1: a wide flood is blocked within 3 s"
            }
            _ if record.faults_in(span).count() > 0 => {
                "P1: a host flood is blocked within 3 s during a fault"
            }
            _ => "P1: a host flood is blocked within 3 s",
        };
        self.is_stopped(check, span, 0, outcome);

        let is_prompt = script.traffic.scenario().routers.export_lag_ms < PROMPT_EXPORT_MS;
        if is_prompt && flood.worth >= HIGH_WORTH && self.is_calm(span) {
            let rule = record.rules().flat_map(|(_, rules)| rules).find(|rule| rule.target() == flood.target);
            let took_ms = rule.map(|rule| rule.detected_at.ms_since(onset));
            let about = || {
                format!("{} began at {}, and was detected after {took_ms:?} ms", flood.target, seconds(onset))
            };
            outcome.require(
                "P1: with no fault, detection takes under 1 s",
                took_ms.is_some_and(|ms| ms <= PROMPT_MS),
                about,
            );
        }
    }

    /// One and a half times the limit for one second, from steady routers, is blocked even if it has ended.
    fn burst(&self, outcome: &mut Outcome) {
        let Self { script, record, flood, .. } = *self;
        let lag_ms = script.traffic.scenario().routers.longest_lag_ms();
        let arrives = script.span_of(flood).from.plus_ms(1000 + lag_ms);
        let span = Span { from: self.course.onset(), to: arrives.plus_ms(BLOCK_MS) };
        let is_burst = !flood.is_sampled_at_random() && flood.flow_ms == 0 && flood.duration_ms >= 1000;
        let sent = Span { from: script.span_of(flood).from, to: arrives };
        if is_burst
            && flood.worth >= HIGH_WORTH
            && !disturbances::any_in(script, record, sent.widened(STEP_FOLLOWED_MS, 0))
            && self.seen(span, BURST_SLACK_MS) >= 1.5
        {
            self.is_stopped("P1: a burst of one second is blocked within 3 s", span, 0, outcome);
        }
    }

    /// A lasting flood is blocked within a second of its samples passing the test of chance. A disturbance may
    /// add its own length, and a failure that leaves majorities may take it to three seconds.
    fn lasting(&self, outcome: &mut Outcome) {
        let Self { script, record, flood, .. } = *self;
        let Some(proved) = self.course.proved((flood.limit_pps as f64 * PLACEMENT) as u64) else { return };
        let onset = self.course.onset();
        let mut due = proved.plus_ms(PROMPT_MS);
        let (check, more_ms) = match self.is_calm(Span { from: onset, to: due }) {
            true => ("P1: a lasting flood is blocked within 1 s of its proof", 0),
            false => ("P1: a lasting flood is blocked despite faults and disturbances", BLOCK_MS - PROMPT_MS),
        };
        due = due.plus_ms(more_ms);
        for disturbance in disturbances::all(script, record) {
            if disturbance.overlaps(Span { from: onset, to: due }) {
                due = due.plus_ms(disturbance.to.ms_since(disturbance.from));
            }
        }
        let span = Span { from: onset, to: due };
        if due <= script.span_of(flood).to && self.seen(span, i64::MAX) >= flood.times_limit {
            self.is_stopped(check, span, 0, outcome);
        }
    }

    /// A rule widens within a second of its flood showing in a vector that it lets through.
    fn second_vector(&self, outcome: &mut Outcome) {
        let Self { script, flood, .. } = *self;
        let (whole, age_ms) = (script.span_of(flood), flood.duration_ms / 2);
        let Some(proof) = seconds_to_prove(flood.times_limit, flood.worth) else { return };
        let shows_ms = script.traffic.scenario().routers.longest_lag_ms() + (proof * 1000.0) as i64;
        let span = Span::at(whole.from.plus_ms(age_ms)).widened(0, shows_ms + PROMPT_MS);
        let is_sure = !flood.is_sampled_at_random() || flood.times_limit >= 4.0;
        if flood.vectors.len() == 2 && is_sure && span.to <= whole.to && self.is_calm(span) {
            self.is_stopped("P1: a rule widens within 1 s", span, age_ms + 1, outcome);
        }
    }

    /// Whether no node failed and every router was steady, then and while earlier evidence counts.
    fn is_calm(&self, span: Span) -> bool {
        let around = span.widened(CROSSING_MS, 0);
        self.record.faults_in(around).count() == 0
            && !self.record.lost.iter().any(|(at, _)| span.overlaps(Span::at(*at)))
            && !self.script.stalls().any(|stall| stall.overlaps(span.widened(STEP_FOLLOWED_MS, 0)))
    }

    /// The multiple of the limit that reached running collectors with at most so much slack. It is zero unless the
    /// flood's shard and the controllers had majorities.
    fn seen(&self, span: Span, most_slack_ms: i64) -> f64 {
        let Self { script, record, flood, .. } = *self;
        let collectors: Vec<&NodeName> =
            record.with_role(Role::Collector).map(|member| &member.name).collect();
        let is_heard = |router: &&u32| {
            let mut receivers = script.traffic.collectors_of(**router, collectors.len());
            receivers.any(|collector| {
                let learning = span.widened(TEMPLATES_MS, 0);
                let has_restarted =
                    record.unready[collectors[collector]].iter().any(|gap| gap.overlaps(learning));
                record.is_in_touch(collectors[collector], span) && !has_restarted
            })
        };
        let traffic_at = |router: &u32| match flood.is_sampled_at_random() {
            true => 1.0,
            false => f64::from(script.traffic.sampling_of(*router)),
        };
        let routers = flood.routers().iter();
        let is_exact = |router: &&u32| script.slack_ms(**router, span) <= most_slack_ms;
        let heard = routers.clone().filter(is_heard).filter(is_exact).map(traffic_at).sum::<f64>()
            / routers.map(traffic_at).sum::<f64>();
        let losses = record
            .faults_in(span)
            .map(|fault| if let Fault::Datagrams(faults) = fault { faults.loss } else { 0.0 });
        // One datagram carries all that a router has of a long flow.
        let may_be_lost = flood.flow_ms > 0 && record.lost.iter().any(|(at, _)| span.overlaps(Span::at(*at)));

        let shard = |plan: &Plan| plan.shard_for(flood.target).expect("floods are aimed at customers");
        let has_majorities = record.has_controllers_in_touch(span)
            && record
                .plans_in(span)
                .all(|plan| record.has_majority(shard(plan), |name| record.is_in_touch(name, span)));
        match has_majorities && !may_be_lost {
            true => flood.times_limit * heard * (1.0 - losses.fold(0.0, f64::max)),
            false => 0.0,
        }
    }

    /// Requires of each edge in reach a filter, by the end of `span`, that stops the flood as it is at `age_ms`
    /// or as it is when the filter comes.
    fn is_stopped(&self, check: &'static str, span: Span, age_ms: i64, outcome: &mut Outcome) {
        let Self { script, record, flood, .. } = *self;
        let stops = |matches: &[Selector], at: Time| {
            let then_ms = at.ms_since(script.span_of(flood).from).max(age_ms);
            flood.is_stopped_by(matches, age_ms) || flood.is_stopped_by(matches, then_ms)
        };
        for enforcer in record.edges.keys().filter(|name| record.is_in_touch(name, span)) {
            let mut matches =
                record.matches.iter().filter(|it| it.enforcer == *enforcer && it.target == flood.target);
            let first = matches.find(|matched| stops(&matched.now.matches, matched.at));
            outcome.require(check, first.is_some_and(|matched| matched.at <= span.to), || {
                let at = first.map(|matched| seconds(matched.at));
                format!("{} was due at {enforcer} from {span}, and was stopped at {at:?}", flood.target)
            });
        }
    }
}
