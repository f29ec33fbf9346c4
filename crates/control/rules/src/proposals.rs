//! What a decider wants committed.

use std::time::Duration;

use floodwall_model::Time;

use crate::budget::{self, Allotment};
use crate::{Command, Context, Decider, Decisions, Rule};

/// A rule is dated from its proposal, unless its commit came more than this much later.
const PROMPT_COMMIT_MS: i64 = 100;
/// For how long after it learns of a rule a controller may correct that date.
const REDATE_FOR_MS: i64 = 10_000;
const SETTLE_EVERY: Duration = Duration::from_secs(1);

impl Decider {
    /// What the leader should propose now.
    pub fn poll_commands(&mut self, context: Context<'_>) -> Vec<Command> {
        let recounted = std::mem::take(&mut self.recounted);
        let mut commands = self.decisions(recounted, context);
        commands.extend(self.dismissals(context));
        if recounted {
            let records = [
                Self::datings,
                Self::installations,
                Self::abilities,
                Self::enlargements,
                Self::answered_alerts,
            ];
            commands.extend(records.into_iter().filter_map(|record| record(self, context)));
            commands
                .extend(context.ledger.attacks().is_handover_due(context.now).then_some(Command::HandOver));
            commands.extend(self.poll_counted(context));
        }
        commands
    }

    fn decisions(&mut self, recounted: bool, context: Context<'_>) -> Vec<Command> {
        let Context { ledger, plan, instant, .. } = context;
        let may_settle = recounted && instant >= self.settle_at && self.edges.has_overdue_filters(instant);
        let free_routes = self.edges.free_routes(instant);
        let (mut allotment, is_whole) = self.pending.decide(may_settle, free_routes, context);
        let is_idle = allotment.decisions.is_empty() && allotment.evicted.is_empty();
        if is_idle && ledger.rules().len() > budget::places(&plan.policy, true) {
            allotment = budget::allot(&[], &[], None, context);
        } else if let Some(room_for) = (is_idle && recounted).then(|| self.edges.room_for(instant)).flatten()
        {
            allotment.decisions = budget::fit(room_for as usize, context);
        }
        let settles = may_settle && is_whole;
        if settles {
            self.settle_at = instant + SETTLE_EVERY;
        }
        let Allotment { decisions: list, evicted, .. } = allotment;
        let decide =
            (settles || !list.is_empty()).then(|| Decisions { judged: ledger.version(), list, settles });
        decide
            .map(Command::Decide)
            .into_iter()
            .chain((!evicted.is_empty()).then_some(Command::Evict(evicted)))
            .collect()
    }

    /// When a new rule was committed, if that was well after its proposal. This controller's own news may have
    /// been slow to come, so an edge that had the rule earlier knows better, and one that was cut off knows nothing.
    pub(crate) fn late_commit(&self, rule: &Rule, now: Time) -> Option<Time> {
        let is_late = |at: &Time| at.ms_since(rule.acknowledged_at) > PROMPT_COMMIT_MS;
        let watch = self.watch_of(rule).filter(|watch| !watch.is_inherited(self.since))?;
        let is_new = rule.installed_at.is_none() && now.ms_since(watch.known_since) < REDATE_FOR_MS;
        let known = Some(watch.known_since).filter(|at| is_new && is_late(at))?;
        if !self.edges.were_heard_throughout(rule.acknowledged_at.epoch() - 1..known.epoch() - 1) {
            return None;
        }
        Some(self.edges.first_installed_at(rule.first_version).map_or(known, |at| at.min(known)))
            .filter(is_late)
    }

    fn datings(&self, context: Context<'_>) -> Option<Command> {
        let late: Vec<_> = (context.ledger.rules())
            .filter_map(|rule| Some((rule.target(), rule.id().clone(), self.late_commit(rule, context.now)?)))
            .collect();
        (!late.is_empty()).then_some(Command::Acknowledged(late))
    }

    fn installations(&self, context: Context<'_>) -> Option<Command> {
        let ledger = context.ledger;
        let version = self.edges.common_version().min(ledger.version());
        let is_news = |rule: &Rule| (ledger.installed_version() + 1..=version).contains(&rule.version);
        let rules: Vec<_> = ledger
            .rules()
            .filter(|rule| rule.installed_at.is_none() && rule.first_version <= version)
            .filter_map(|rule| Some((rule.target(), self.edges.installed_at(rule)?)))
            .collect();
        (!rules.is_empty() || ledger.rules().any(|rule| is_news(rule)))
            .then_some(Command::Installed { version, rules })
    }

    fn abilities(&self, Context { ledger, .. }: Context<'_>) -> Option<Command> {
        let abilities = self.edges.abilities(ledger.abilities());
        (abilities != ledger.abilities()).then_some(Command::Abilities(abilities))
    }

    fn answered_alerts(&self, Context { ledger, .. }: Context<'_>) -> Option<Command> {
        let inside = ledger.rules().flat_map(|rule| ledger.alerts_in(rule.target()));
        let blocked = inside.filter(|alert| ledger.blocking(alert).is_some());
        let alerts: Vec<_> = blocked.map(|alert| (alert.target(), alert.id().clone())).collect();
        (!alerts.is_empty()).then_some(Command::Answered(alerts))
    }
}
