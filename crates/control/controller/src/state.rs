//! What the controllers replicate: the plans, the ledger of rules, the named tokens and the audit log.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use floodwall_consensus::Machine;
use floodwall_model::{EVERYWHERE, Epoch, Lineage, NodeName, Place, Plan, Plans, Role, Time, touching};
use floodwall_rules::{Command, Ledger, Origin, Refusal, Rule};
use floodwall_wire::link::{FolderTokens, Seen, Undated};
use floodwall_wire::rules::Reached;
use floodwall_wire::upgrade::Order;
use serde::{Deserialize, Serialize};

use crate::access::{Access, Actor, Deed, Denial, Token};
use crate::amendment::Amendment;
use crate::dating::Cause;
use crate::drains::{Drain, Drains};
use crate::files::{Base, Draft, PackedTexts};
use crate::hearing::{Departures, Hearing, News, collectors_of};
use crate::orders;
use crate::plans::{Found, Registry, Rejection, Reloaded};
use crate::repeats::Repeats;
use crate::uploads::{PIECE_BYTES, Pieces, Uploads};

/// One entry of the log.
#[derive(Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// True time at the controller that proposed it.
    pub(crate) at: Time,
    pub(crate) change: Change,
}

#[derive(Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "each is encoded as soon as it is made")]
pub(crate) enum Change {
    Rules(Vec<Command>),
    /// The first change after a restore, and whether that named a backup.
    Begin(Lineage, bool),
    /// An operator's request. If it succeeds, it enters the audit log in the same step.
    Asked(Deed, Request),
    /// New places for some rows of the plan with this version.
    MoveRows(u64, Vec<Place>),
    /// A controller has started.
    Started(NodeName, Found),
    /// A controller has started with these.
    Tokens(NodeName, FolderTokens),
    /// Dates a waiting plan. The replicas complete no window without it from that second on.
    Date(Undated),
    /// The replicas have seen no change that the state of an earlier release lacked, so that was no old backup.
    ConfirmUpgrade,
    /// The leader has found changes in who hears each router.
    Heard(News),
    /// The next piece of a large change.
    Piece(Pieces, Bytes),
    /// The change that these pieces make up, which each controller works out for itself.
    Uploaded(Pieces, #[serde(skip)] Option<Box<Change>>),
    /// Dates the waiting amendments and those of the next second. A [`Self::Date`] hands them out.
    Gather(Undated),
    /// Amendments are to wait for whole files, or no longer.
    Hold(bool),
    /// No shard needs the plans of the seconds before this one.
    ForgetPlans(Epoch),
}

impl Change {
    /// Whether it may be too long for one entry.
    pub(crate) fn is_large(&self) -> bool {
        if let Self::Asked(_, Request::Amend(amendment)) = self {
            return 200 * (amendment.lines.len() + amendment.rows.len()) > PIECE_BYTES;
        }
        let (Self::Asked(_, Request::Reload(draft)) | Self::Started(_, Found::Draft(draft))) = self else {
            return false;
        };
        draft.plan.footprint() + draft.texts.as_ref().map_or(0, PackedTexts::size) > PIECE_BYTES
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Rules(Command),
    AddToken(Box<Token>),
    RevokeToken(String),
    Reload(Box<Draft>),
    /// With the count of drains against which it was judged.
    BeginDrain(Drain, u64),
    EndDrain(String),
    Upgrade(Order),
    NoteBackup(Time),
    Amend(Box<Amendment>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Outcome {
    /// That of the last command.
    Rules(Result<Option<Arc<Rule>>, Refusal>),
    Reloaded(Result<Reloaded, Rejection>),
    Denied(Denial),
    Nothing,
    /// A drain's nodes and its end.
    Drained(Vec<NodeName>, Time),
    /// Some of a large change's pieces had been forgotten, so it was not made.
    Incomplete,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    pub(crate) registry: Registry,
    pub(crate) ledger: Ledger,
    pub(crate) access: Access,
    pub(crate) lineage: Lineage,
    /// The number of its first plan, or zero if no restore began it.
    first_plan: u64,
    /// When a restore began it.
    pub(crate) restored_at: Option<Time>,
    pub(crate) drains: Drains,
    repeats: Repeats,
    pub(crate) hearing: Hearing,
    pub(crate) upgrade: Option<Order>,
    /// When the last sound backup began.
    pub(crate) backed_up_at: Option<Time>,
    #[serde(default)]
    uploads: Uploads,
    /// What [`Self::decided_plans`] has worked out since the last entry.
    #[serde(skip)]
    overdue: OnceLock<Option<Plans>>,
}

impl Machine for State {
    type Command = Proposal;
    type Outcome = Outcome;

    fn prepare(&self, proposal: &mut Proposal) {
        if let Change::Uploaded(pieces, change) = &mut proposal.change {
            *change = self.uploads.assemble(*pieces).map(Box::new);
        }
    }

    fn apply(&mut self, Proposal { at, change }: Proposal) -> Outcome {
        self.uploads.forget_old(at);
        self.overdue.take();
        self.registry.plans.iter().for_each(|plans| self.ledger.follow_due_plans(plans, at));
        let earlier = self.registry.dated().cloned();
        let first_edit =
            self.registry.waiting.iter().find(|it| it.cause != Cause::Move).map(|it| it.plan.version);
        let room = earlier.as_ref().map(|plan| (plan.policy.budget, plan.policy.trusted.len()));
        let (meaning, newest) = (self.registry.meaning, self.registry.newest().cloned());
        let mut outcome = Outcome::Nothing;
        match change {
            Change::Rules(commands) => outcome = self.command(&commands, at),
            Change::Asked(deed, request) => outcome = self.answer_once(deed, request, at),
            Change::Started(controller, found) => {
                let found = match found {
                    Found::Draft(draft) if self.check_budget(&draft, at).is_err() => Found::Unusable,
                    found => found,
                };
                self.handle_start(controller, at, |registry, name| registry.handle_start(name, found, at));
            }
            Change::MoveRows(version, places) => {
                outcome = Outcome::Reloaded(self.registry.move_rows(version, places, at));
            }
            Change::Date(promised) => self.date(promised, at),
            Change::Gather(promised) => self.registry.gather(promised, at),
            Change::Hold(holds) => self.registry.hold(holds, at),
            Change::ForgetPlans(before) => self.registry.forget_plans(before, at),
            Change::ConfirmUpgrade => self.registry.holders.unconfirmed_from = None,
            Change::Heard(news) => self.hearing.apply(news),
            Change::Piece(before, piece) => self.uploads.add(before, piece, at),
            Change::Uploaded(pieces, change) => {
                self.uploads.remove(pieces);
                return change.map_or(Outcome::Incomplete, |it| self.apply(Proposal { at, change: *it }));
            }
            Change::Begin(lineage, is_backup) => self.begin(lineage, is_backup, at),
            Change::Tokens(controller, tokens) => {
                if self.access.list(tokens) {
                    self.access
                        .record(Deed::new(&files_of(&controller), "renew-tokens", "operator, read-only"), at);
                }
            }
        }
        let has_same_settings =
            |one: &Plan, other: &Plan| one.members == other.members && one.policy == other.policy;
        let are_settled =
            newest.as_ref().zip(self.registry.newest()).is_some_and(|(was, is)| has_same_settings(was, is));
        if self.registry.meaning != meaning && !are_settled {
            self.follow_members(newest.as_deref(), at);
        }
        let is_new = earlier.is_none()
            || first_edit.zip(self.registry.dated()).is_some_and(|(edit, dated)| edit <= dated.version);
        if let Some(plan) = self.registry.dated().filter(|_| is_new) {
            let alike = earlier.as_ref().filter(|earlier| has_same_settings(earlier, plan));
            let changed = alike.map_or(EVERYWHERE.into(), |it| plan.differs_in(it));
            let touched = self.ledger.rules().filter(|it| !touching(&changed, it.target()).is_empty());
            for (action, order) in orders::upset_orders(touched.map(|it| &**it), plan) {
                let subject = format!("{order} (plan {})", plan.version);
                self.access.record(Deed::new(&Actor::controllers(), action, subject), at);
            }
            match alike {
                Some(_) => self.ledger.apply_plan_in(plan, &changed, at),
                None => self.ledger.apply_plan(plan, at),
            }
            if room.is_some_and(|(budget, trusted)| {
                plan.policy.budget < budget || plan.policy.trusted.len() > trusted
            }) {
                self.ledger.favour_large_floods(at);
            }
        }
        if let Some(plans) = &self.registry.plans {
            self.ledger.follow_plans(plans, is_new, at);
        }
        outcome
    }
}

impl State {
    /// `None` until the first controller has reported its files.
    pub(crate) fn plans(&self) -> Option<&Plans> {
        self.registry.plans.as_ref()
    }

    /// Those, and the gathered plan if its second is so near that it cannot wait to be closed. Its writers have their answers.
    pub(crate) fn decided_plans(&self, now: Time) -> Option<&Plans> {
        let hand_out = || self.registry.with_gathered(self.restored_at.map_or(0, Time::epoch));
        if self.registry.is_overdue(now) { self.overdue.get_or_init(hand_out).as_ref() } else { self.plans() }
    }

    pub(crate) fn reached(&self, now: Time) -> Reached {
        // Amendments count once they are handed out, or the controllers would seldom be level while they keep coming.
        let whole = self.registry.waiting.iter().rfind(|it| it.cause != Cause::Amendment).map(|it| &it.plan);
        let version = |plan: Option<&Arc<Plan>>| plan.map_or(0, |it| it.version);
        Reached {
            rules: self.ledger.version(),
            plan: version(whole.or(self.decided_plans(now).map(Plans::newest))),
            dated: version(self.registry.gathered().or(self.registry.dated())),
        }
    }

    /// How many other controllers make a majority with one.
    pub(crate) fn others_needed(&self) -> Option<usize> {
        Some(self.registry.newest()?.with_role(Role::Controller).count() / 2)
    }

    /// Says whether a node has seen what this state lacks. An earlier plan than the first shows that the lineage has begun twice.
    pub(crate) fn lacks(&self) -> impl Fn(Seen) -> bool + use<> {
        let (rules, plan, first) = (self.ledger.version(), self.registry.version(), self.first_plan);
        let changes = self.access.log.count() + self.ledger.last_event();
        move |seen| {
            seen.plan > plan
                || (1..first).contains(&seen.first_plan)
                || seen.rules > rules
                || seen.changes > changes
        }
    }

    /// Dates a plan, and parts its new customers from any who had their names before.
    fn date(&mut self, promised: Undated, at: Time) {
        let names = self.registry.date(promised, self.restored_at.map_or(0, Time::epoch), at);
        names.iter().for_each(|(name, since)| self.ledger.give_name(name, *since));
        self.access.give_names(&names, at);
    }

    fn follow_members(&mut self, earlier: Option<&Plan>, at: Time) {
        let Some(plan) = self.registry.newest() else { return };
        // A new cluster's collectors have heard nobody yet, which is not so after a restore with no backup.
        let collectors = earlier.map(collectors_of).or((self.lineage == Lineage::FIRST).then(BTreeSet::new));
        self.hearing.follow_plan(collectors.as_ref(), plan);
        for target in earlier.map(|earlier| self.drains.follow_plan(earlier, plan, at)).unwrap_or_default() {
            self.access.record(Deed::new(&Actor::controllers(), "end-drain", target), at);
        }
    }

    /// Whether every router is still heard after a change to the newest plan. It decides drains and retirements alike.
    fn check_hearing(&self, change: impl FnOnce(&Plan) -> Departures, at: Time) -> Result<(), Denial> {
        let departures = self.registry.newest().map(|newest| change(newest)).unwrap_or_default();
        let unheard = self.hearing.unheard(&departures, |name| self.drains.until(name, at).is_some());
        unheard.is_empty().then_some(()).ok_or(Denial::Unheard)
    }

    fn begin_plans(&mut self, at: Time) {
        self.registry.begin_lineage(at);
        self.first_plan = self.registry.version();
    }

    fn begin(&mut self, lineage: Lineage, is_backup: bool, at: Time) {
        if std::mem::replace(&mut self.lineage, lineage) == lineage {
            return;
        }
        let by = Actor::controllers();
        let subject = match self.registry.version() {
            0 => format!("lineage {lineage}, with no backup"),
            version => format!("lineage {lineage}, from a backup of plan {version}"),
        };
        self.access.record(Deed::new(&by, "restore", subject), at);
        for token in self.access.revoke_all(at) {
            self.access.record(Deed::new(&by, "revoke-token", token), at);
        }
        while !self.registry.waiting.is_empty() {
            self.date(Undated { version: u64::MAX, from: Epoch::MIN }, at);
        }
        self.begin_plans(at);
        self.ledger.begin_lineage(lineage, at, self.registry.newest().map(|plan| &**plan));
        (self.restored_at, self.upgrade) = (Some(at), None);
        // A backup's drains may have been ended since, and would quiet alerts.
        if is_backup {
            self.hearing.forget_routers();
            for drain in std::mem::take(&mut self.drains).in_force(at) {
                self.access.record(Deed::new(&by, "end-drain", &drain.target), at);
            }
        }
    }

    fn command(&mut self, commands: &[Command], at: Time) -> Outcome {
        let (Some(dated), Some(newest)) = (self.registry.dated(), self.registry.newest()) else {
            return Outcome::Nothing;
        };
        let outcomes = commands.iter().map(|command| match command {
            // Nothing evicts an operator's rule, so none may take a place that a waiting plan has given up.
            Command::Block(block) | Command::Replace(block)
                if newest.policy.budget < dated.policy.budget
                    && self.ledger.rule(block.target.trunc()).is_none()
                    && self.ledger.rules().len() >= newest.policy.budget as usize =>
            {
                Err(Refusal::Budget(newest.policy.budget))
            }
            _ => self.ledger.apply(command, at, dated),
        });
        outcomes.fold(Outcome::Nothing, |_, outcome| Outcome::Rules(outcome))
    }

    fn handle_start(&mut self, controller: NodeName, at: Time, start: impl FnOnce(&mut Registry, NodeName)) {
        let before = self.registry.version();
        start(&mut self.registry, controller.clone());
        if before == 0 && self.lineage != Lineage::FIRST {
            self.begin_plans(at);
            self.registry.revisions.forget_first();
        }
        if self.registry.version() != before {
            let by = files_of(&controller);
            self.access.record(Deed::new(&by, "start", format!("plan {}", self.registry.version())), at);
        }
    }

    /// Nothing evicts an operator's rule, so a plan may not lower the budget below those that it would leave in force.
    /// In a pause that goes for every rule, since none can give way to a cover.
    fn check_budget(&self, Draft { plan, .. }: &Draft, at: Time) -> Result<(), Rejection> {
        if self.registry.newest().is_none_or(|newest| newest.policy.budget <= plan.policy.budget) {
            return Ok(());
        }
        let mut ledger = self.ledger.clone();
        ledger.apply_plan(plan, at);
        let own = ledger.rules().filter(|rule| matches!(rule.origin, Origin::Operator { .. })).count();
        let (all, budget) = (ledger.rules().len(), plan.policy.budget as usize);
        if own > budget {
            Err(Rejection::BudgetTooLow(own))
        } else if all > budget && ledger.is_paused() {
            Err(Rejection::BudgetTooLowInPause(all))
        } else {
            Ok(())
        }
    }

    pub(crate) fn has_answered(&self, key: u64) -> bool {
        self.repeats.outcome(key).is_some()
    }

    /// A refusal is kept too, or a try that arrives after it could still make the change. Files for a version that has passed
    /// can never be taken, so theirs is not, and a sync can start again under its key.
    fn answer_once(&mut self, deed: Deed, request: Request, at: Time) -> Outcome {
        let key = deed.by.key;
        let names_version =
            matches!(&request, Request::Reload(draft) if matches!(draft.base, Base::Version(_)));
        match key.and_then(|key| self.repeats.outcome(key)) {
            // Each try draws its own token.
            Some(Outcome::Nothing) if matches!(request, Request::AddToken(_)) => {
                Outcome::Denied(Denial::TokenMade)
            }
            Some(Outcome::Nothing) if matches!(&request, Request::EndDrain(target) if self.drains.in_force(at).any(|it| it.target == *target)) => {
                Outcome::Denied(Denial::OtherDrain)
            }
            Some(outcome) => outcome,
            None => {
                let outcome = self.answer(deed, request, at).unwrap_or_else(Outcome::Denied);
                let is_overtaken = match outcome {
                    Outcome::Reloaded(Err(Rejection::Stale(_))) => names_version,
                    _ => matches!(outcome, Outcome::Reloaded(Err(Rejection::Overtaken))),
                };
                if let Some(key) = key.filter(|_| !is_overtaken) {
                    self.repeats.note(key, &outcome, at);
                }
                outcome
            }
        }
    }

    fn answer(&mut self, mut deed: Deed, request: Request, at: Time) -> Result<Outcome, Denial> {
        self.access.admit(&deed.by, at)?;
        let (outcome, result) = match request {
            Request::Rules(command) => {
                let block = match &command {
                    Command::Block(block) => Some((block, false)),
                    Command::Replace(block) => Some((block, true)),
                    _ => None,
                };
                let old = block.and_then(|(block, _)| self.ledger.rule(block.target.trunc()).cloned());
                let rule = match self.command(std::slice::from_ref(&command), at) {
                    Outcome::Rules(Ok(rule)) => rule,
                    refused => return Ok(refused),
                };
                if let Some(((block, replaces), new)) = block.zip(rule.as_ref()) {
                    deed.subject = orders::told(block, replaces, old.as_deref(), new, at);
                }
                let result = rule.as_ref().map(|rule| format!("{} {}", rule.target(), rule.id()));
                (Outcome::Rules(Ok(rule)), result)
            }
            Request::Reload(draft) => {
                if !draft.allows_removal && self.registry.accepts(draft.base) {
                    self.check_hearing(|newest| Departures::between(newest, &draft.plan), at)?;
                }
                let fits = self.check_budget(&draft, at);
                reloaded(fits.and_then(|()| self.registry.reload(*draft, &deed.by.name, at)))
            }
            Request::Amend(amendment) => reloaded(self.registry.amend(*amendment, &deed.by.name, at)),
            Request::BeginDrain(drain, judged) => {
                self.check_hearing(|newest| Departures::of_nodes(newest, &drain.nodes), at)?;
                let begun = Outcome::Drained(drain.nodes.iter().cloned().collect(), drain.until);
                self.drains.begin(drain, judged, at).map(|()| (begun, None))?
            }
            Request::EndDrain(target) => {
                self.drains.end(&target);
                (Outcome::Nothing, None)
            }
            Request::Upgrade(order) => {
                self.upgrade = self.upgrade.take().max(Some(order));
                (Outcome::Nothing, None)
            }
            Request::NoteBackup(taken_at) => {
                self.backed_up_at = Some(taken_at.min(at));
                (Outcome::Nothing, None)
            }
            Request::AddToken(token) => self.access.add(*token).map(|()| (Outcome::Nothing, None))?,
            Request::RevokeToken(name) => self.access.revoke(name).map(|()| (Outcome::Nothing, None))?,
        };
        if matches!(outcome, Outcome::Reloaded(_)) && result.is_none() {
            return Ok(outcome);
        }
        deed.subject = match result {
            Some(result) if deed.subject.is_empty() => result,
            Some(result) => format!("{result}: {}", deed.subject),
            None => deed.subject,
        };
        self.access.record(deed, at);
        Ok(outcome)
    }
}

fn files_of(controller: &str) -> Actor {
    Actor { name: format!("{controller} (files)"), digest: None, key: None }
}

/// A reload's outcome, and the plan that came of it, if one did.
fn reloaded(outcome: Result<Reloaded, Rejection>) -> (Outcome, Option<String>) {
    let plan = outcome.as_ref().ok().filter(|done| done.changed).map(|done| format!("plan {}", done.version));
    (Outcome::Reloaded(outcome), plan)
}
