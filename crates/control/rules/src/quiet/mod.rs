//! Counts each rule's and alert's quiet seconds in the [`Account`].
//!
//! That takes far longer than answering a new flood, so it is done apart from the [`Decider`](crate::Decider), which only
//! hears the results. Every controller counts for itself. One that restarts counts from its start, which can only hold a rule
//! longer.

mod alerts;
mod count;
mod ends;
mod held;
mod misses;
mod relapse;
mod sagged;
mod steps;
mod terms;
mod totals;

use std::collections::{BTreeMap, BTreeSet};

use floodwall_account::{Account, Answer, DUE_SECONDS, Effect, Reader, Verdict};
use floodwall_model::{Crossing, Epoch, Instant, NodeName, Plan, ShardId, Time};
use floodwall_wire::reading::Carriers;
use ipnet::IpNet;
use rangemap::RangeSet;

pub(crate) use self::alerts::Alerts;
use self::count::Count;
pub(crate) use self::count::Standing;
pub use self::held::Held;
use self::sagged::Sagged;
pub(crate) use self::steps::TimeSteps;
pub(crate) use self::terms::{filtered_rows, overall_limit};
use crate::{Context, Rule};

/// Call `handle_time` before anything else at a new moment, and give the decider what `poll` returns a few times a second.
#[derive(Debug, Default)]
pub struct Counts {
    rules: BTreeMap<IpNet, Count>,
    /// Only those that replicas read.
    alerts: BTreeMap<IpNet, Count>,
    totals: totals::Totals,
    /// The ledger's, when it was last followed.
    stamp: Option<u64>,
    time: TimeSteps,
}

/// What the counts have found since the last poll.
#[derive(Debug)]
pub struct Counted {
    /// Nothing more is waiting to be counted.
    pub is_all: bool,
    /// The alerts that no replica reads any more, as after a restart, with their carriers. Their shards should be told.
    pub unread: Vec<(IpNet, Carriers)>,
    /// The targets whose rules wait for totals, and whether each was picked for one, by the shards that should be told.
    pub ruled_for_totals: BTreeMap<ShardId, Vec<(IpNet, bool)>>,
    pub(crate) rules: Vec<(IpNet, Standing)>,
    /// Each alert's last second over a limit, and its quiet ones since.
    pub(crate) alerts: Vec<(IpNet, Epoch, RangeSet<Epoch>)>,
    /// Floods that were proved, have no rule, and may be going on unseen.
    pub(crate) unseen: Vec<IpNet>,
    /// Floods that are back under the filters of rules that have ended.
    pub(crate) relapses: Vec<Crossing>,
    /// Given with the last part.
    pub(crate) cluster: Option<Heard>,
}

/// How much of the cluster the account has been hearing.
#[derive(Debug, Default)]
pub(crate) struct Heard {
    /// As in [`Account::shards`].
    pub(crate) shards: BTreeMap<ShardId, [RangeSet<Epoch>; 2]>,
    /// As in [`Account::silent_edges`].
    pub(crate) silent_edges: Vec<(NodeName, Option<Epoch>)>,
}

impl Counts {
    /// Tells the account of the time. Once a second that takes a pass over every attack, for which it needs no ledger.
    pub fn handle_time(&mut self, account: &mut Account, plan: &Plan, now: Time, instant: Instant) {
        if self.time.has_stepped(now, instant) {
            account.start_over(now.epoch());
            self.rules
                .values_mut()
                .chain(self.alerts.values_mut())
                .for_each(|count| count.start_over(now.epoch()));
        }
        account.handle_time(now.epoch(), plan);
    }

    /// Tells it of the rules that have changed.
    fn follow(&mut self, account: &mut Account, context: Context<'_>) {
        let (ledger, now) = (context.ledger, context.now.epoch());
        let touched: Vec<_> =
            match self.stamp.replace(ledger.stamp()).and_then(|stamp| ledger.touched_since(stamp)) {
                Some(touched) => touched.collect(),
                None => ledger
                    .rules()
                    .chain(ledger.alerts().filter(|it| it.is_for_total()))
                    .map(|it| it.target())
                    .chain(self.rules.keys().chain(self.alerts.keys()).copied())
                    .collect(),
            };
        let is_cover = |target: &IpNet| ledger.rule(*target).is_some_and(|rule| ledger.is_cover(rule));
        let covers = BTreeSet::from_iter(touched.iter().copied().filter(is_cover));
        for target in touched {
            let rule = ledger.rule(target);
            self.totals.follow(target, ledger);
            if self.rules.get(&target).is_some_and(|count| rule.is_none_or(|rule| *rule.id() != count.id)) {
                let version = ledger.past(target).map_or(ledger.version(), |past| past.generation);
                let mut wider = std::iter::successors(target.supernet(), IpNet::supernet);
                wider.find(|it| covers.contains(it)).inspect(|it| account.handle_replacement(target, *it));
                self.rules
                    .remove(&target)
                    .into_iter()
                    .for_each(|count| account.handle_end(target, &count.id, version));
            }
            if let Some(rule) = rule {
                tell(
                    account,
                    rule,
                    self.rules.entry(target).or_insert_with(|| Count::new(rule, now)),
                    context,
                );
            }
            if self
                .alerts
                .get(&target)
                .is_some_and(|count| ledger.alert(target).is_none_or(|it| *it.id() != count.id))
            {
                self.alerts.remove(&target);
            }
        }
    }

    /// Judges the new and revised seconds of up to so many targets.
    pub fn poll(&mut self, account: &mut Account, most: usize, context: Context<'_>) -> Counted {
        self.follow(account, context);
        let (ledger, changes) = (context.ledger, account.take_changes(Reader::Rules, most));
        let is_all = changes.len() < most;
        let cluster =
            is_all.then(|| Heard { shards: account.shards().clone(), silent_edges: account.silent_edges() });
        let (unread, rules, alerts, unseen, relapses) = Default::default();
        let mut ruled_for_totals = BTreeMap::new();
        if self.totals.take_due(context.now.epoch()) {
            let Sagged { all, needed } = Sagged::find(&self.rules, account, context);
            for (target, epoch) in needed {
                self.rules.entry(target).and_modify(|it| it.note(epoch, Verdict::Flood, context.now.epoch()));
            }
            ruled_for_totals = self.totals.named(&all, context);
        }
        let mut counted =
            Counted { ruled_for_totals, is_all, unread, rules, alerts, unseen, relapses, cluster };
        for (target, epochs) in changes {
            if let Some(rule) = ledger.rule(target) {
                let left = self.totals.take(target, &epochs, context);
                if !left.is_empty() || epochs.is_empty() {
                    let seconds = left.iter().map(|epoch| (*epoch, None));
                    counted
                        .rules
                        .extend(self.count_rule(account, rule, seconds, context).map(|it| (target, it)));
                }
            } else {
                let is_unseen = account.second(target, context.now.epoch() - DUE_SECONDS).may_hide_flood();
                counted.unseen.extend(is_unseen.then_some(target));
                counted.relapses.extend(relapse::proof(account, target, &epochs, context));
            }
            if let Some(alert) = ledger.alert(target) {
                self.totals.take(target, &epochs, context);
                let count =
                    self.alerts.entry(target).or_insert_with(|| Count::new(alert, alert.detected_at.epoch()));
                epochs.iter().for_each(|epoch| {
                    let terms = terms::terms(alert, &Default::default(), terms::plan_in(*epoch, context));
                    count.note(*epoch, account.judge(target, *epoch, &terms), context.now.epoch())
                });
                let due = context.now.epoch() - DUE_SECONDS;
                if epochs.contains(&due)
                    && due > alert.detected_at.epoch()
                    && !account.second(target, due).is_read()
                {
                    counted
                        .unread
                        .extend(account.carriers(target).map(|carriers| (target, carriers.clone())));
                }
                counted.alerts.push((target, count.last_over(), count.quiet.clone()));
            }
        }
        // A count that never comes to its end still judges the totals once a second.
        let is_due = is_all || !counted.ruled_for_totals.is_empty();
        let judged = if is_due { self.totals.judge(account, context) } else { Vec::new() };
        for (rules, verdicts) in judged {
            for rule in rules {
                let seconds = verdicts.iter().map(|(epoch, verdict)| (*epoch, Some(verdict)));
                counted
                    .rules
                    .extend(self.count_rule(account, rule, seconds, context).map(|it| (rule.target(), it)));
            }
        }
        counted
    }

    /// Each of the `seconds` comes with the verdict on the rule's total, if it has one.
    fn count_rule<'a>(
        &mut self,
        account: &mut Account,
        rule: &Rule,
        seconds: impl Iterator<Item = (Epoch, Option<&'a Verdict>)>,
        context: Context<'_>,
    ) -> Option<Standing> {
        let (target, now) = (rule.target(), context.now.epoch());
        let terms = terms::terms(rule, context.ledger.notes(target), context.plan);
        let count = self.rules.get_mut(&target)?;
        if count.told != (context.plan.version, rule.installed_at.is_some()) {
            tell(account, rule, count, context);
        }
        let mut split = Vec::new();
        // Earlier seconds may be those of the target's last rule.
        let first = rule.detected_at.epoch().min(count.last_over());
        for (epoch, total) in seconds.filter(|(epoch, _)| *epoch >= first) {
            let earlier = (epoch < context.plan.from)
                .then(|| terms::terms(rule, context.ledger.notes(target), terms::plan_in(epoch, context)));
            let verdict = totals::join(
                count.judge(account, (target, epoch), earlier.as_ref().unwrap_or(&terms)),
                total,
            );
            if total.is_some_and(|total| *total != Verdict::Quiet) {
                count.siftable.remove(epoch..epoch + 1);
            }
            if let Verdict::UnderWider(wider) = verdict {
                split.push((wider, epoch));
            }
            if verdict == Verdict::Flood && misses::miss(account, rule, epoch, &terms, context).is_some() {
                count.suspicion = Some(misses::Suspicion::renewed(count.suspicion, epoch, now));
            }
            count.note(epoch, verdict, now);
        }
        let standing = count.standing(account, rule, &terms, context);
        // A cover stands for the hosts inside it. Any other wide rule is free to go, and the inner one then sees it all.
        for (wider, epoch) in split {
            if context.ledger.rule(wider).is_some_and(|it| context.ledger.is_cover(it)) {
                self.rules.entry(wider).and_modify(|cover| cover.note(epoch, Verdict::Flood, now));
            }
        }
        Some(standing)
    }
}

fn tell(account: &mut Account, rule: &Rule, count: &mut Count, Context { ledger, plan, .. }: Context<'_>) {
    let answer = Answer {
        version: rule.version,
        began: ledger.notes(rule.target()).began_at(rule).epoch(),
        anywhere_from: if count.was_out_of_touch {
            Some(Epoch::MIN)
        } else {
            rule.installed_at.map(Time::epoch)
        },
        effect: if rule.is_lifted() { Effect::default() } else { Effect::of(&rule.filter) },
    };
    let wide = terms::wide(rule, ledger.notes(rule.target()), plan);
    count.told = (plan.version, rule.installed_at.is_some());
    count.surely_flooded = wide.as_ref().map(|wide| terms::with_inner_rows(rule, wide, plan));
    account.handle_rule(rule.target(), answer, wide);
}
