use std::collections::BTreeSet;
use std::sync::Arc;

use crate::v080::rules::{Command, Ledger, Origin, Refusal, Rule};
use bytes::Bytes;
use floodwall_consensus::Machine;
use floodwall_model::{EVERYWHERE, Epoch, Lineage, NodeName, Place, Plan, Time};
use floodwall_wire::link::{FolderTokens, Undated};
use floodwall_wire::upgrade::Order;
use serde::{Deserialize, Serialize};

use crate::v080::controller::access::{Access, Actor, Deed, Denial, Token};
use crate::v080::controller::amendment::Amendment;
use crate::v080::controller::dating::Cause;
use crate::v080::controller::drains::{Drain, Drains};
use crate::v080::controller::files::{Base, Draft};
use crate::v080::controller::hearing::{Hearing, News, collectors_of};
use crate::v080::controller::orders;
use crate::v080::controller::plans::{Found, Registry, Rejection, Reloaded};
use crate::v080::controller::repeats::Repeats;
use crate::v080::controller::uploads::{Pieces, Uploads};
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub(crate) at: Time,
    pub(crate) change: Change,
}

#[derive(Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "each is encoded as soon as it is made")]
pub(crate) enum Change {
    Rules(Vec<Command>),
    Begin(Lineage, bool),
    Asked(Deed, Request),
    MoveRows(u64, Vec<Place>),
    Started(NodeName, Found),
    Tokens(NodeName, FolderTokens),
    Date(Undated),
    ConfirmUpgrade,
    Heard(News),
    Piece(Pieces, Bytes),
    Uploaded(Pieces, #[serde(skip)] Option<Box<Change>>),
    Gather(Undated),
    Hold(bool),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Rules(Command),
    AddToken(Box<Token>),
    RevokeToken(String),
    Reload(Box<Draft>),
    BeginDrain(Drain, u64),
    EndDrain(String),
    Upgrade(Order),
    NoteBackup(Time),
    Amend(Box<Amendment>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Rules(Result<Option<Arc<Rule>>, Refusal>),
    Reloaded(Result<Reloaded, Rejection>),
    Denied(Denial),
    Nothing,
    Drained(Vec<NodeName>, Time),
    Incomplete,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub(crate) registry: Registry,
    pub(crate) ledger: Ledger,
    pub(crate) access: Access,
    pub(crate) lineage: Lineage,
    first_plan: u64,
    pub(crate) restored_at: Option<Time>,
    pub(crate) drains: Drains,
    repeats: Repeats,
    pub(crate) hearing: Hearing,
    pub(crate) upgrade: Option<Order>,
    pub(crate) backed_up_at: Option<Time>,
    #[serde(default)]
    uploads: Uploads,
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
            self.ledger.apply_plan_in(plan, &alike.map_or(EVERYWHERE.into(), |it| plan.differs_in(it)), at);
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

    pub(crate) fn retired_by(&self, plan: &Plan) -> BTreeSet<NodeName> {
        self.registry.newest().map(|newest| &collectors_of(newest) - &collectors_of(plan)).unwrap_or_default()
    }

    fn check_hearing(&self, nodes: &BTreeSet<NodeName>, at: Time) -> Result<(), Denial> {
        let leaving = self.registry.newest().map(|newest| &collectors_of(newest) & nodes).unwrap_or_default();
        let unheard = self.hearing.unheard(&leaving, |name| self.drains.until(name, at).is_some());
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
        for token in self.access.revoke_all() {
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
                    self.check_hearing(&self.retired_by(&draft.plan), at)?;
                }
                let fits = self.check_budget(&draft, at);
                reloaded(fits.and_then(|()| self.registry.reload(*draft, &deed.by.name, at)))
            }
            Request::Amend(amendment) => reloaded(self.registry.amend(*amendment, &deed.by.name, at)),
            Request::BeginDrain(drain, judged) => {
                self.check_hearing(&drain.nodes, at)?;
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

fn reloaded(outcome: Result<Reloaded, Rejection>) -> (Outcome, Option<String>) {
    let plan = outcome.as_ref().ok().filter(|done| done.changed).map(|done| format!("plan {}", done.version));
    (Outcome::Reloaded(outcome), plan)
}
