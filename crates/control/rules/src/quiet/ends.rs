//! What a decider makes of the counts: ends, looks, steps, and what the ledger should remember.
//!
//! The counts are a few seconds behind the traffic. A proof that a flood is back reaches the decider at once, so it has the
//! last word.

use std::ops::Range;

use floodwall_model::{ClassSet, Epoch, RuleId, Volume};
use floodwall_wire::evidence::Evidence;
use ipnet::IpNet;

use super::{Counted, Held, Standing, misses};
use crate::ledger::HOLD_SECONDS;
use crate::{Command, Context, Decider, Decision, Decisions, Ledger, Rule, StepTo};

/// The most rules in one entry of the log.
const CALLED_AT_ONCE: usize = 4096;

fn count_after(seconds: &Range<Epoch>, last: Epoch) -> u32 {
    u32::try_from(seconds.end - seconds.start.max(last + 1)).unwrap_or(0)
}

impl Standing {
    fn quiet_after(&self, proved_in: Epoch) -> u32 {
        count_after(&self.quiet, proved_in)
    }

    fn seconds_to_look(&self, proved_in: Epoch) -> u32 {
        self.long_hold.saturating_sub(count_after(&self.signless, proved_in))
    }

    /// The classes whose limits have been the only doubt for a whole hold, and still are.
    fn only_doubt(&self, rule: &Rule, proved_in: Epoch) -> Option<ClassSet> {
        let (seconds, doubted) = &self.siftable;
        let is_due = count_after(seconds, proved_in) >= rule.hold_seconds.unwrap_or(HOLD_SECONDS);
        (is_due && self.quiet.is_empty() && !doubted.is_empty()).then_some(*doubted)
    }

    fn may_call_for_command(&self, rule: &Rule) -> bool {
        self.quiet.end - self.quiet.start >= rule.hold_seconds.unwrap_or(HOLD_SECONDS).into()
            || self.seconds_to_look(Epoch::MIN) == 0
            || self.only_doubt(rule, Epoch::MIN).is_some()
            || self.is_blind
            || !self.missed.is_empty()
            || self.step.is_some()
            || !self.peak.within(rule.peak)
    }
}

impl Decider {
    pub fn handle_counted(&mut self, counted: Counted, context: Context<'_>) {
        for (target, standing) in counted.rules {
            let rule = context.ledger.rule(target).filter(|rule| rule.first_version <= standing.version);
            if let Some((rule, watch)) = rule.zip(self.watches.get_mut(&target)) {
                self.called.extend(standing.may_call_for_command(rule).then_some(target));
                watch.standing = standing;
            }
        }
        for (target, over_in, quiet) in counted.alerts {
            self.alert_ends.handle_flood(target, over_in.min(context.now.epoch()));
            self.alert_ends.handle_quiet(target, quiet);
        }
        for target in counted.unseen {
            self.hearings.entry(target).and_modify(|hearing| hearing.is_unseen = true);
        }
        let mut crossings = counted.relapses;
        crossings.retain(|it| {
            context.ledger.rule(it.target).is_none() && !self.pending.will_block(it.target, context)
        });
        if !crossings.is_empty() {
            let rules_version = context.ledger.version();
            self.handle_evidence(Evidence::Crossings { rules_version, crossings, calm_ms: 0 }, context);
        }
        if let Some(heard) = counted.cluster {
            self.heard = heard;
        }
    }

    pub(crate) fn quiet_seconds(&self, rule: &Rule, context: Context<'_>) -> u32 {
        if rule.is_alert() {
            let ends = if rule.sighting.is_some() { &self.sightings.ends } else { &self.alert_ends };
            ends.quiet_seconds(rule.target(), &self.heard, context.plan, context.now.epoch())
        } else {
            self.watch_of(rule).map_or(0, |watch| watch.standing.quiet_after(watch.proved_in))
        }
    }

    /// Why a rule's count of quiet seconds is not running.
    pub(crate) fn held(&self, rule: &Rule) -> Option<Held> {
        let (standing, proved_in) = match self.watch_of(rule) {
            _ if rule.hold_seconds.is_none() => return Some(Held::Operator),
            Some(watch) => (&watch.standing, watch.proved_in),
            None => return Some(Held::Flood),
        };
        let mut held = standing.held.clone().unwrap_or(Held::Flood);
        if let Held::Uncounted { seconds_left, .. }
        | Held::Neighbours { seconds_left }
        | Held::InPart { seconds_left }
        | Held::OtherClass { seconds_left } = &mut held
        {
            *seconds_left = standing.seconds_to_look(proved_in);
        }
        (standing.quiet_after(proved_in) == 0).then_some(held)
    }

    /// The commands that the counts call for. One that is lost comes up again with the next second.
    pub(crate) fn poll_counted(&mut self, context: Context<'_>) -> Vec<Command> {
        let (ledger, mut lists) = (context.ledger, Lists::default());
        if self.calling.is_empty() {
            self.calling = std::mem::take(&mut self.called);
        }
        let targets = Vec::from_iter(std::iter::from_fn(|| self.calling.pop_first()).take(CALLED_AT_ONCE));
        for rule in targets.into_iter().filter_map(|target| ledger.rule(target)) {
            if let Some(watch) = self.watch_of(rule) {
                lists.add_records(rule, &watch.standing);
                if watch.standing.version == rule.version {
                    let is_coarse = || self.edges(rule, context).iter().any(|edge| edge.coarse);
                    lists.add_changes(rule, &watch.standing, watch.proved_in, is_coarse, context);
                    lists.widen.extend(misses::widening(rule, watch.standing.missed, context));
                }
            }
        }
        let alerts = self.alert_ends.poll_ends(&self.heard, Ledger::alert, context).into_iter();
        alerts.for_each(|alert| lists.quiet.push(named(alert)));
        lists.into_commands(ledger.version())
    }
}

type Named = (IpNet, RuleId, u64);

fn named(rule: &Rule) -> Named {
    (rule.target(), rule.id().clone(), rule.version)
}

/// What goes into each kind of command.
#[derive(Default)]
struct Lists {
    peaks: Vec<(IpNet, RuleId, Volume)>,
    widen: Vec<Decision>,
    narrow: Vec<Named>,
    sift: Vec<(IpNet, RuleId, u64, ClassSet)>,
    up: Vec<StepTo>,
    down: Vec<StepTo>,
    quiet: Vec<Named>,
    lift: Vec<Named>,
    restore: Vec<Named>,
}

impl Lists {
    fn add_records(&mut self, rule: &Rule, standing: &Standing) {
        if !standing.peak.within(rule.peak) {
            self.peaks.push((rule.target(), rule.id().clone(), standing.peak));
        }
    }

    fn add_changes(
        &mut self,
        rule: &Rule,
        standing: &Standing,
        proved_in: Epoch,
        is_coarse_somewhere: impl Fn() -> bool,
        Context { ledger, .. }: Context<'_>,
    ) {
        let (target, id, version) = named(rule);
        if let Some((step, size)) = standing.step {
            let next = StepTo { target, id: id.clone(), version, step, size };
            // A step for any cause but size is judged against the one in force.
            let from = if size == Volume::ZERO { rule.filter.step() } else { ledger.earned_step(rule) };
            if step.strength() < from.strength() {
                self.down.push(next);
            } else if !ledger.is_paused() {
                self.up.push(next);
            }
        }
        let is_quiet = standing.quiet_after(proved_in) >= rule.hold_seconds.unwrap_or(HOLD_SECONDS);
        // During a pause, a lifted filter could not come back.
        let may_look =
            standing.seconds_to_look(proved_in) == 0 && standing.quiet.is_empty() && !ledger.is_paused();
        let doubted = standing.only_doubt(rule, proved_in).filter(|_| !ledger.is_paused());
        // Matches that spare the doubted classes cannot be hiding a flood of them, so a look lets none through.
        // It comes when a sifted rule would end.
        let is_late = count_after(&standing.siftable.0, proved_in) >= 2 * HOLD_SECONDS;
        let may_look =
            may_look || (is_late && doubted.is_some_and(|it| rule.spares(it)) && !is_coarse_somewhere());
        if let Some(classes) = doubted.filter(|it| rule.sifted(*it).is_some()) {
            self.sift.push((target, id, version, classes));
        } else if rule.hold_seconds.is_none() {
            // Where an automatic rule would be lifted to look, an operator's is narrowed. A flood that goes on widens it again.
            let is_due = !rule.filter.classes.is_empty() && (is_quiet || may_look);
            self.narrow.extend(is_due.then_some((target, id, version)));
        } else if is_quiet {
            self.quiet.push((target, id, version));
        } else if rule.is_lifted() {
            self.restore.extend(standing.is_blind.then_some((target, id, version)));
        } else if may_look {
            self.lift.push((target, id, version));
        }
    }

    fn into_commands(self, judged: u64) -> Vec<Command> {
        fn of<T>(list: Vec<T>, command: impl FnOnce(Vec<T>) -> Command) -> Option<Command> {
            (!list.is_empty()).then(|| command(list))
        }
        let commands = [
            of(self.peaks, Command::Peaked),
            of(self.widen, |list| Command::Decide(Decisions { judged, list, settles: false })),
            of(self.narrow, Command::Narrow),
            of(self.sift, Command::Sift),
            of(self.up, Command::Escalate),
            of(self.down, Command::StepDown),
            of(self.quiet, Command::Quiet),
            of(self.lift, Command::Lift),
            of(self.restore, Command::Restore),
        ];
        commands.into_iter().flatten().collect()
    }
}
