//! What the controllers replicate: the plans and the ledger of rules.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwall_consensus::Machine;
use floodwall_model::{Epoch, NodeName, Plan, Plans, Role, ShardId, Time};
use floodwall_rules::{Command, Ledger, Refusal, Rule};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A reload takes effect this many seconds after it is proposed, so that every node has it in time even if it is
/// the next leader that commits it.
const RELOAD_LEAD_SECONDS: Epoch = 6;
/// The same for the files that the controllers start with. They do not serve meanwhile.
const SHORT_LEAD_SECONDS: Epoch = 3;
/// And a second later for each this many customer rows.
const ROWS_A_SECOND: usize = 20_000;
/// A plan is kept while a window this recent was counted under it.
const KEEP_SECONDS: Epoch = 300;

/// A plan that has no version yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Draft {
    plan: Plan,
    pub(crate) source: Source,
}

/// What a plan says, and when an operator last said it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Source {
    digest: u64,
    pub(crate) written_at: Time,
}

impl Draft {
    /// Encodes the plan, which takes a while for a large one.
    pub(crate) fn new(plan: Plan, written_at: Time) -> Self {
        let plan = Plan { version: 0, from: 0, ..plan };
        let digest = xxh3_64(&postcard::to_stdvec(&plan).expect("every plan has a postcard form"));
        Self { plan, source: Source { digest, written_at } }
    }
}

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
    /// A reload in the log of version 0.2.0 or before, which must keep the first window that it had.
    ShortReload(Box<Draft>),
    /// A controller has started with these files, or with none that are news.
    Files(NodeName, Option<Box<Draft>>),
    /// A node holds this version of the plan, from controllers that have since lost every disk.
    OutrankPlan(u64),
    Reload(Box<Draft>),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// That of the last command.
    Rules(Result<Option<Arc<Rule>>, Refusal>),
    Reloaded(Reloaded),
    Nothing,
    /// A reload was refused, because it has fewer shards than this.
    ShardsMustStay(ShardId),
}

/// The newest plan after a reload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reloaded {
    pub version: u64,
    /// The first window counted under it.
    pub from: Epoch,
    /// False if the cluster already had these customers, members and policy.
    pub changed: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct State {
    /// `None` until the first controller has reported its files.
    pub(crate) plans: Option<Plans>,
    pub(crate) ledger: Ledger,
    /// Where the newest plan came from.
    source: Source,
    /// The digests of the edited files that controllers have started with since the newest plan.
    edits: BTreeMap<NodeName, u64>,
}

impl Machine for State {
    type Command = Proposal;
    type Outcome = Outcome;

    fn apply(&mut self, Proposal { at, change }: Proposal) -> Outcome {
        match change {
            Change::Rules(commands) => {
                let Some(plans) = &self.plans else { return Outcome::Nothing };
                let outcomes = commands.iter().map(|command| self.ledger.apply(command, at, plans.newest()));
                return outcomes.fold(Outcome::Nothing, |_, outcome| Outcome::Rules(outcome));
            }
            Change::Reload(draft) => return self.adopt(*draft, at, RELOAD_LEAD_SECONDS),
            Change::ShortReload(draft) => return self.adopt(*draft, at, SHORT_LEAD_SECONDS),
            Change::Files(controller, draft) => self.handle_files(controller, draft, at),
            Change::OutrankPlan(held) => {
                if let Some(plans) = self.plans.as_mut().filter(|plans| plans.newest().version < held) {
                    *plans = Plans::new(Arc::new(Plan { version: held + 1, ..Plan::clone(plans.newest()) }));
                }
            }
        }
        Outcome::Nothing
    }
}

impl State {
    /// Whether files say something other than the newest plan, and were written after it was.
    pub(crate) fn is_news(&self, files: Source) -> bool {
        self.plans.is_none() || self.differs_from(files) && files.written_at > self.source.written_at
    }

    pub(crate) fn differs_from(&self, files: Source) -> bool {
        files.digest != self.source.digest
    }

    pub(crate) fn has_edit_from(&self, controller: &str) -> bool {
        self.edits.contains_key(controller)
    }

    /// Files count once every controller has started with them, as after a stop of the whole cluster. One
    /// machine that comes back with a fresh copy of old files therefore reverts nothing.
    fn handle_files(&mut self, controller: NodeName, draft: Option<Box<Draft>>, at: Time) {
        self.edits.remove(&controller);
        let Some(draft) = draft.filter(|draft| self.is_news(draft.source)) else { return };
        self.edits.insert(controller, draft.source.digest);
        let controllers = self.plans.iter().flat_map(|plans| plans.newest().with_role(Role::Controller));
        if controllers
            .map(|member| self.edits.get(&member.name))
            .all(|edit| edit == Some(&draft.source.digest))
        {
            self.adopt(*draft, at, SHORT_LEAD_SECONDS);
        }
    }

    fn adopt(&mut self, Draft { mut plan, source }: Draft, at: Time, lead: Epoch) -> Outcome {
        // Checked as the log is applied, since a reload that a paused controller held can follow a newer one.
        if let Some(plans) = self.plans.as_ref().filter(|plans| plan.shards < plans.newest().shards) {
            return Outcome::ShardsMustStay(plans.newest().shards);
        }
        // Old files do not bring a revoked key back.
        let members = self.plans.iter().flat_map(|plans| &plans.newest().members);
        let generations: BTreeMap<_, _> =
            members.map(|member| (&member.name, member.key_generation)).collect();
        for member in &mut plan.members {
            member.key_generation =
                member.key_generation.max(generations.get(&member.name).copied().unwrap_or(0));
        }
        let changed = self.differs_from(source);
        self.source = source;
        self.edits.clear();
        let plans = match self.plans.take() {
            None => Plans::new(Arc::new(Plan { version: 1, from: at.epoch(), ..plan })),
            Some(mut plans) if changed => {
                let lead = lead + (plan.customers.rows().len() / ROWS_A_SECOND) as Epoch;
                let (version, from) =
                    (plans.newest().version + 1, plans.newest().from.max(at.epoch() + lead));
                plans.push(Arc::new(Plan { version, from, ..plan }));
                plans.forget_before(at.epoch() - KEEP_SECONDS);
                plans
            }
            Some(plans) => plans,
        };
        let newest = self.plans.insert(plans).newest();
        if changed {
            self.ledger.apply_plan(newest, at);
        }
        Outcome::Reloaded(Reloaded { version: newest.version, from: newest.from, changed })
    }
}
