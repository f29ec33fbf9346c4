//! The log's entries and snapshots.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use serde::Deserialize;

use super::*;

#[derive(Deserialize)]
pub(crate) struct Proposal {
    pub(crate) at: Time,
    pub(crate) change: Transition,
}

#[derive(Deserialize)]
pub(crate) enum Transition {
    Rules(Vec<Command>),
    Unused,
    ReleasedStart(NodeName, Option<Box<v030::Draft>>),
    OutrankPlan(u64),
    ReleasedReload(Box<v030::Draft>),
    Started040(NodeName, Found<v040::Draft>),
    Asked(Deed, Request),
    MoveRows(u64, Vec<Place>),
    Started(NodeName, Found),
    Revoke(Vec<Revocation>),
}

#[derive(Deserialize)]
pub(crate) enum Revocation {
    Token(String),
    Keys(NodeName, u32),
}

#[derive(Deserialize)]
pub(crate) enum Request {
    Rules(Command),
    Reload040(Box<v040::Draft>),
    AddToken(Token),
    RevokeToken(String),
    Reload(Box<Draft>),
}

#[derive(Default, Deserialize)]
#[serde(from = "Snapshot")]
pub(crate) struct State {
    pub(crate) registry: Registry,
    pub(crate) ledger: Ledger,
    pub(crate) access: Access,
    released: v030::PlanSource,
}

/// 0.3.0's began with `Option<Plans>`, whose two tags are the first two here.
#[derive(Deserialize)]
enum Snapshot {
    ReleasedEmpty(StoredLedger, v030::Tail),
    Released(Plans, StoredLedger, v030::Tail),
    Released040(Registry, Ledger, Access, v030::PlanSource),
    Released050(
        Registry,
        Ledger,
        Access,
        v030::PlanSource,
        Retired,
        Tenure,
        BTreeSet<String>,
        VecDeque<Page>,
    ),
}

impl From<Snapshot> for State {
    fn from(snapshot: Snapshot) -> Self {
        let (plans, ledger, tail) = match snapshot {
            Snapshot::ReleasedEmpty(ledger, tail) => (None, ledger, tail),
            Snapshot::Released(plans, ledger, tail) => (Some(plans), ledger, tail),
            Snapshot::Released050(
                registry,
                ledger,
                mut access,
                released,
                retired,
                tenure,
                revoked,
                pages,
            ) => {
                (access.revoked, access.log.pages) = (revoked, pages);
                return Self { registry: Registry { retired, tenure, ..registry }, ledger, access, released };
            }
            Snapshot::Released040(registry, ledger, access, released) => {
                let registry = Registry { tenure: Tenure::since(registry.newest()), ..registry };
                return Self { registry, ledger, access, released };
            }
        };
        Self {
            released: tail.source,
            registry: tail.into_registry(plans),
            ledger: ledger.into(),
            access: Access::default(),
        }
    }
}

impl State {
    pub(crate) fn apply(&mut self, Proposal { at, change }: Proposal) {
        let before = self.registry.meaning;
        match change {
            Transition::Rules(commands) => {
                commands.iter().for_each(|command| drop(self.command(command, at)))
            }
            Transition::Asked(deed, request) => self.answer(deed, request, at),
            Transition::Started(controller, found) => {
                let found = match found {
                    Found::Draft(draft) if !self.has_budget(&draft.plan, at) => Found::Unusable,
                    found => found,
                };
                self.handle_start(controller, at, |registry, name| registry.handle_start(name, found, at));
            }
            Transition::Started040(controller, found) => {
                self.handle_start(controller, at, |registry, name| v040::start(registry, name, found, at));
            }
            Transition::MoveRows(version, places) => self.registry.move_rows(version, places, at),
            Transition::OutrankPlan(held) => self.registry.outrank(held),
            Transition::ReleasedStart(controller, draft) => {
                self.released.start(&mut self.registry, controller, draft.map(|draft| *draft), at);
            }
            Transition::ReleasedReload(draft) => self.released.reload(&mut self.registry, *draft, false, at),
            Transition::Revoke(revocations) => self.revoke(revocations, at),
            Transition::Unused => {}
        }
        if let Some(plan) = self.registry.newest().filter(|_| self.registry.meaning != before) {
            self.ledger.apply_plan(plan, at);
        }
    }

    /// `None` if it is refused, and else the rule that came of an operator's command.
    fn command(&mut self, command: &Command, at: Time) -> Option<Option<Arc<Rule>>> {
        self.ledger.apply(command, at, self.registry.newest()?)
    }

    fn has_budget(&self, plan: &Plan, at: Time) -> bool {
        self.registry.newest().is_none_or(|newest| newest.policy.budget <= plan.policy.budget) || {
            let mut ledger = self.ledger.clone();
            ledger.apply_plan(plan, at);
            ledger.rules().filter(|rule| matches!(rule.origin, Origin::Operator { .. })).count()
                <= plan.policy.budget as usize
        }
    }

    /// Only what succeeds enters the audit log.
    fn answer(&mut self, mut deed: Deed, request: Request, at: Time) {
        if deed.by.digest.as_ref().is_some_and(|digest| !self.access.tokens.contains_key(digest)) {
            return;
        }
        let plan = |changed: bool, registry: &Registry| {
            changed.then(|| Some(format!("plan {}", registry.version())))
        };
        let done = match request {
            Request::Rules(command) => self
                .command(&command, at)
                .map(|rule| rule.map(|rule| format!("{} {}", rule.target(), rule.id()))),
            Request::Reload(draft) => plan(
                self.has_budget(&draft.plan, at) && self.registry.reload(*draft, &deed.by.name, at),
                &self.registry,
            ),
            Request::Reload040(draft) => {
                plan(v040::reload(&mut self.registry, *draft, &deed.by.name, at), &self.registry)
            }
            Request::AddToken(token) => self.access.add(token).then_some(None),
            Request::RevokeToken(name) => self.access.revoke(&name).then_some(None),
        };
        match done {
            None => return,
            Some(Some(result)) if deed.subject.is_empty() => deed.subject = result,
            Some(Some(result)) => deed.subject = format!("{result}: {}", deed.subject),
            Some(None) => {}
        }
        self.access.log.record(deed, at);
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
        subjects
            .iter()
            .for_each(|subject| self.access.log.record(Deed::new(&by, "revoke-again", subject), at));
    }

    fn handle_start(&mut self, controller: NodeName, at: Time, start: impl FnOnce(&mut Registry, NodeName)) {
        let before = self.registry.version();
        start(&mut self.registry, controller.clone());
        if self.registry.version() != before {
            let by = Actor { name: format!("{controller} (files)"), digest: None };
            self.access.log.record(Deed::new(&by, "start", format!("plan {}", self.registry.version())), at);
        }
    }
}
