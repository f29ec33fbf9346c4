//! What the controllers replicate: the plans, the ledger of rules, the named tokens and the audit log.

use std::sync::Arc;

use floodwall_consensus::Machine;
use floodwall_model::{NodeName, Place, Plans, Role, Time};
use floodwall_rules::{Command, Ledger, Origin, Refusal, Rule};
use floodwall_wire::rules::Reached;
use serde::{Deserialize, Serialize};

use crate::Revocation;
use crate::access::{Access, Actor, Deed, Denial, Token};
use crate::files::Draft;
use crate::plans::{Found, Registry, Rejection, Reloaded, Retired};

/// One entry of the log.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    /// True time at the controller that proposed it.
    pub(crate) at: Time,
    pub(crate) change: Change,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Rules(Vec<Command>),
    /// A node holds this version of the plan, from controllers that have since lost every disk.
    OutrankPlan(u64),
    /// An operator's request. If it succeeds, it enters the audit log in the same step.
    Asked(Deed, Request),
    /// New places for some rows of the plan with this version.
    MoveRows(u64, Vec<Place>),
    /// A controller has started.
    Started(NodeName, Found),
    /// Revocations that were made outside this log: in a folder, or before a restore.
    Revoke(Vec<Revocation>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Rules(Command),
    AddToken(Token),
    RevokeToken(String),
    Reload(Box<Draft>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// That of the last command.
    Rules(Result<Option<Arc<Rule>>, Refusal>),
    Reloaded(Result<Reloaded, Rejection>),
    Denied(Denial),
    Nothing,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub(crate) registry: Registry,
    pub(crate) ledger: Ledger,
    pub(crate) access: Access,
}

impl Machine for State {
    type Command = Proposal;
    type Outcome = Outcome;

    fn apply(&mut self, Proposal { at, change }: Proposal) -> Outcome {
        let before = self.registry.meaning;
        let room = self.registry.newest().map(|plan| (plan.policy.budget, plan.policy.trusted.len()));
        let mut outcome = Outcome::Nothing;
        match change {
            Change::Rules(commands) => outcome = self.command(&commands, at),
            Change::Asked(deed, request) => {
                outcome = self.answer(deed, request, at).unwrap_or_else(Outcome::Denied);
            }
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
            Change::OutrankPlan(held) => self.registry.outrank(held),
            Change::Revoke(revocations) => self.revoke(revocations, at),
        }
        if let Some(plan) = self.registry.newest().filter(|_| self.registry.meaning != before) {
            self.ledger.apply_plan(plan, at);
            if room.is_some_and(|(budget, trusted)| {
                plan.policy.budget < budget || plan.policy.trusted.len() > trusted
            }) {
                self.ledger.favour_large_floods(at);
            }
        }
        if let Some(plans) = &self.registry.plans {
            self.ledger.follow_plans(plans, self.registry.meaning != before, at);
        }
        outcome
    }
}

impl State {
    /// `None` until the first controller has reported its files.
    pub(crate) fn plans(&self) -> Option<&Plans> {
        self.registry.plans.as_ref()
    }

    pub(crate) fn reached(&self) -> Reached {
        Reached { rules: self.ledger.version(), plan: self.registry.version() }
    }

    /// How many other controllers make a majority with one.
    pub(crate) fn others_needed(&self) -> Option<usize> {
        Some(self.registry.newest()?.with_role(Role::Controller).count() / 2)
    }

    pub(crate) fn revocations(&self) -> impl Iterator<Item = Revocation> {
        let keys = self.registry.revoked_keys().map(|(name, last)| Revocation::Keys(name.clone(), last));
        keys.chain(self.access.revoked().cloned().map(Revocation::Token))
    }

    /// Changes when there is a new revocation.
    pub(crate) fn revocations_mark(&self) -> (u64, usize) {
        (self.registry.version(), self.registry.retired.len() + self.access.revoked.len())
    }

    pub(crate) fn has_revoked(&self, revocation: &Revocation) -> bool {
        match revocation {
            Revocation::Token(digest) => self.access.revoked.contains(digest),
            Revocation::Keys(name, last) => self.registry.has_revoked(name, *last),
        }
    }

    fn revoke(&mut self, revocations: Vec<Revocation>, at: Time) {
        let (mut keys, mut subjects) = (Retired::new(), Vec::new());
        for revocation in revocations {
            match revocation {
                Revocation::Token(digest) => subjects
                    .extend(self.access.revoke_digest(digest).map(|it| format!("the token {}", it.name))),
                Revocation::Keys(name, last) => {
                    keys.entry(name).and_modify(|it| *it = last.max(*it)).or_insert(last);
                }
            }
        }
        subjects.extend(self.registry.revoke_keys(keys, at).iter().map(|name| format!("the key of {name}")));
        let by = Actor { name: "the controllers".into(), digest: None };
        subjects.iter().for_each(|subject| self.access.record(Deed::new(&by, "revoke-again", subject), at));
    }

    fn command(&mut self, commands: &[Command], at: Time) -> Outcome {
        let Some(plans) = &self.registry.plans else { return Outcome::Nothing };
        let outcomes = commands.iter().map(|command| self.ledger.apply(command, at, plans.newest()));
        outcomes.fold(Outcome::Nothing, |_, outcome| Outcome::Rules(outcome))
    }

    fn handle_start(&mut self, controller: NodeName, at: Time, start: impl FnOnce(&mut Registry, NodeName)) {
        let before = self.registry.version();
        start(&mut self.registry, controller.clone());
        if self.registry.version() != before {
            let by = Actor { name: format!("{controller} (files)"), digest: None };
            self.access.record(Deed::new(&by, "start", format!("plan {}", self.registry.version())), at);
        }
    }

    /// Nothing evicts an operator's rule, so a plan may not lower the budget below those that it would leave in force.
    fn check_budget(&self, Draft { plan, .. }: &Draft, at: Time) -> Result<(), Rejection> {
        if self.registry.newest().is_none_or(|newest| newest.policy.budget <= plan.policy.budget) {
            return Ok(());
        }
        let mut ledger = self.ledger.clone();
        ledger.apply_plan(plan, at);
        let own = ledger.rules().filter(|rule| matches!(rule.origin, Origin::Operator { .. })).count();
        if own > plan.policy.budget as usize { Err(Rejection::BudgetTooLow(own)) } else { Ok(()) }
    }

    fn answer(&mut self, mut deed: Deed, request: Request, at: Time) -> Result<Outcome, Denial> {
        self.access.admit(&deed.by)?;
        let (outcome, result) = match request {
            Request::Rules(command) => match self.command(&[command], at) {
                Outcome::Rules(Ok(rule)) => {
                    let result = rule.as_ref().map(|rule| format!("{} {}", rule.target(), rule.id()));
                    (Outcome::Rules(Ok(rule)), result)
                }
                refused => return Ok(refused),
            },
            Request::Reload(draft) => {
                let fits = self.check_budget(&draft, at);
                reloaded(fits.and_then(|()| self.registry.reload(*draft, &deed.by.name, at)))
            }
            Request::AddToken(token) => self.access.add(token).map(|()| (Outcome::Nothing, None))?,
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

/// A reload's outcome, and the plan that came of it, if one did.
fn reloaded(outcome: Result<Reloaded, Rejection>) -> (Outcome, Option<String>) {
    let plan = outcome.as_ref().ok().filter(|done| done.changed).map(|done| format!("plan {}", done.version));
    (Outcome::Reloaded(outcome), plan)
}
