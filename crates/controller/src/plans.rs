//! The replicated plans: which one is in force, which came before it, and which files may replace it.
//!
//! Every set of files names the plan that it was edited from. It is adopted only while that plan is still the
//! newest, so a stale copy cannot undo somebody else's change. The check is made as the log is applied, because a
//! proposal that a paused controller held back can follow a newer one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use floodwall_model::{Epoch, NodeName, Place, Plan, Plans, Role, ShardId, Time};
use serde::{Deserialize, Serialize};

use crate::files::{Base, Draft, PackedTexts, Route};

/// A reload takes effect this many seconds after it is proposed, so that every node has it in time even if it is
/// the next leader that commits it.
const RELOAD_LEAD_SECONDS: Epoch = 6;
/// The same for the files that the controllers start with. They do not serve meanwhile.
const START_LEAD_SECONDS: Epoch = 3;
/// And a second later for each this many customer rows.
const ROWS_A_SECOND: usize = 20_000;
/// A plan is kept while a window this recent was counted under it.
const KEEP_SECONDS: Epoch = 300;
/// Every node holds the kept plans in memory. Beyond two plans, they may take this many bytes together.
const MOST_KEPT_BYTES: usize = 360_000_000;
/// A small plan counts as this many bytes, which bounds the number of kept plans too.
const LEAST_BYTES: usize = 1_200_000;
const MOST_REVISIONS: usize = 1000;
/// The files of earlier plans are kept, newest first, up to this many compressed bytes.
const MOST_TEXT_BYTES: usize = 16 << 20;

/// The record of one plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revision {
    pub version: u64,
    pub digest: u64,
    pub at: Time,
    /// The token's name. Empty for the files that the controllers started with.
    pub by: String,
    pub route: Route,
    pub rows: usize,
    /// `None` once they have made room for newer plans' files.
    pub texts: Option<PackedTexts>,
}

/// The newest plan after a reload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reloaded {
    pub version: u64,
    pub digest: u64,
    /// The first window counted under it.
    pub from: Epoch,
    /// False if the cluster already had these customers, members and policy.
    pub changed: bool,
}

/// Why files did not become the plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("this change is not based on plan {0}, which is in force, and could undo what was changed since")]
    Stale(u64),
    #[error("the cluster has {0} shards, and none can be removed, since each holds saved minutes")]
    ShardsMustStay(ShardId),
    #[error("too many plans have taken effect in five minutes; wait, or make the changes in one reload")]
    TooFrequent,
}

/// What a controller found in its files as it started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Found {
    /// The plan in force, or an earlier one.
    Known,
    /// Edits of something other than the plan in force, or edits that the cluster cannot move to.
    Unusable,
    Draft(Box<Draft>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Registry {
    /// `None` until the first controller has reported its files.
    pub(crate) plans: Option<Plans>,
    /// The digest of the newest plan's files.
    pub(crate) digest: u64,
    /// The digests of the edited files that controllers have started with since the newest plan.
    pub(crate) edits: BTreeMap<NodeName, u64>,
    pub(crate) ignored: BTreeSet<NodeName>,
    /// Oldest first. A plan that version 0.3.0 adopted has none until its files are seen again.
    pub(crate) revisions: VecDeque<Revision>,
}

impl Registry {
    pub fn newest(&self) -> Option<&Arc<Plan>> {
        self.plans.as_ref().map(Plans::newest)
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// The plans on record, oldest first.
    pub fn revisions(&self) -> impl DoubleEndedIterator<Item = &Revision> {
        self.revisions.iter()
    }

    /// The record of the newest plan.
    pub fn revision(&self) -> Option<&Revision> {
        self.revisions.back().filter(|revision| revision.digest == self.digest)
    }

    /// The record of the plan with which the files in force came.
    pub fn files_revision(&self) -> Option<&Revision> {
        self.revision().and(self.revisions.iter().rfind(|revision| revision.route != Route::Balanced))
    }

    /// The controllers that last started with edited files which were not used.
    pub fn ignored(&self) -> impl Iterator<Item = &NodeName> {
        self.ignored.iter()
    }

    /// Whether files with this base may replace the newest plan.
    pub fn accepts(&self, base: Base) -> bool {
        self.newest().is_none_or(|newest| match base {
            Base::Version(version) => {
                let same_files_since =
                    self.files_revision().map_or(newest.version, |revision| revision.version);
                (same_files_since..=newest.version).contains(&version)
            }
            Base::Digest(digest) => digest == self.digest,
            Base::Any => true,
        })
    }

    pub(crate) fn holds(&self, digest: u64) -> bool {
        self.plans.is_some() && self.digest == digest
    }

    /// Whether a reload may go ahead.
    pub(crate) fn admit(&self, draft: &Draft, at: Time) -> Result<(), Rejection> {
        let Some(plans) = self.plans.as_ref().filter(|_| !self.holds(draft.digest)) else { return Ok(()) };
        if !self.accepts(draft.base) {
            return Err(Rejection::Stale(plans.newest().version));
        }
        check_room(plans, &draft.plan, at)
    }

    /// Adds a plan in which some rows have new places, unless the plan that they were chosen for has been replaced.
    pub(crate) fn move_rows(
        &mut self,
        version: u64,
        places: Vec<Place>,
        at: Time,
    ) -> Result<Reloaded, Rejection> {
        let stale = Rejection::Stale(self.newest().map_or(0, |newest| newest.version));
        let revision = self.revision().cloned();
        let plans = self.plans.as_mut().filter(|plans| plans.newest().version == version);
        let (plans, revision) = plans.zip(revision).ok_or(stale)?;
        let mut plan = Plan::clone(plans.newest());
        check_room(plans, &plan, at)?;
        plan.move_rows(places);
        push(plans, plan, RELOAD_LEAD_SECONDS, at);
        let &Plan { version, from, .. } = &**plans.newest();
        // Only the last of a run of moves stays on record, so that they do not push operators' plans off it.
        self.revisions.pop_back_if(|last| last.route == Route::Balanced);
        self.revisions.push_back(Revision {
            version,
            at,
            by: String::new(),
            route: Route::Balanced,
            ..revision
        });
        Ok(Reloaded { version, digest: self.digest, from, changed: true })
    }

    pub(crate) fn reload(&mut self, draft: Draft, by: &str, at: Time) -> Result<Reloaded, Rejection> {
        self.admit(&draft, at)?;
        self.adopt_and_record(draft, by, at)
    }

    /// Edited files count once every controller has started with them, as after a stop of the whole cluster.
    pub(crate) fn handle_start(&mut self, controller: NodeName, found: Found, at: Time) {
        self.edits.remove(&controller);
        self.ignored.remove(&controller);
        match found {
            Found::Known => {}
            Found::Draft(draft) if self.holds(draft.digest) => {
                if self.revision().is_none() {
                    _ = self.adopt_and_record(*draft, "", at);
                }
            }
            Found::Draft(draft) if self.accepts(draft.base) => {
                if self.is_unanimous(controller, draft.digest) {
                    _ = self.adopt_and_record(*draft, "", at);
                }
            }
            Found::Draft(_) | Found::Unusable => drop(self.ignored.insert(controller)),
        }
    }

    /// Notes that a controller has started with edited files, and says whether all of them have.
    pub(crate) fn is_unanimous(&mut self, controller: NodeName, digest: u64) -> bool {
        self.edits.insert(controller, digest);
        let mut controllers = self.newest().into_iter().flat_map(|plan| plan.with_role(Role::Controller));
        controllers.all(|member| self.edits.get(&member.name) == Some(&digest))
    }

    /// Renumbers the newest plan above one that a node holds from controllers that have since lost every disk.
    pub(crate) fn outrank(&mut self, held: u64) {
        if let Some(plans) = self.plans.as_mut().filter(|plans| plans.newest().version < held) {
            *plans = Plans::new(Arc::new(Plan { version: held + 1, ..Plan::clone(plans.newest()) }));
            self.revisions.back_mut().into_iter().for_each(|revision| revision.version = held + 1);
        }
    }

    fn adopt_and_record(&mut self, draft: Draft, by: &str, at: Time) -> Result<Reloaded, Rejection> {
        let Draft { plan, digest, base, route, texts } = draft;
        let (rows, is_based) = (plan.customers.rows().len(), self.accepts(base));
        let reloaded = self.adopt(plan, digest, route == Route::Start, at)?;
        match self.revisions.back_mut().filter(|revision| revision.version == reloaded.version) {
            // Only comments, notes or hooks differ.
            Some(revision) if is_based => revision.texts = texts,
            Some(_) => {}
            None => {
                let version = reloaded.version;
                self.revisions.push_back(Revision { version, digest, at, by: by.into(), route, rows, texts });
                self.ignored.clear();
            }
        }
        self.revisions.drain(..self.revisions.len().saturating_sub(MOST_REVISIONS));
        let mut bytes = 0;
        for revision in self.revisions.iter_mut().rev().skip(1) {
            bytes += revision.texts.as_ref().map_or(0, PackedTexts::size);
            revision.texts.take_if(|_| bytes > MOST_TEXT_BYTES);
        }
        Ok(reloaded)
    }

    pub(crate) fn adopt(
        &mut self,
        mut plan: Plan,
        digest: u64,
        at_start: bool,
        at: Time,
    ) -> Result<Reloaded, Rejection> {
        if let Some(newest) = self.newest().filter(|newest| plan.shards < newest.shards) {
            return Err(Rejection::ShardsMustStay(newest.shards));
        }
        // Forced old files do not bring a revoked key back.
        let members = self.newest().into_iter().flat_map(|newest| &newest.members);
        let generations: BTreeMap<_, _> =
            members.map(|member| (&member.name, member.key_generation)).collect();
        for member in &mut plan.members {
            member.key_generation =
                member.key_generation.max(generations.get(&member.name).copied().unwrap_or(0));
        }
        let changed = !self.holds(digest);
        self.digest = digest;
        self.edits.clear();
        let plans = match self.plans.take() {
            None => Plans::new(Arc::new(Plan { version: 1, from: at.epoch(), ..plan })),
            Some(mut plans) if changed => {
                plan.inherit_places(plans.newest());
                push(&mut plans, plan, if at_start { START_LEAD_SECONDS } else { RELOAD_LEAD_SECONDS }, at);
                plans
            }
            Some(plans) => plans,
        };
        let newest = self.plans.insert(plans).newest();
        Ok(Reloaded { version: newest.version, digest, from: newest.from, changed })
    }
}

/// Fails if the kept plans would take too much memory with one more.
fn check_room(plans: &Plans, plan: &Plan, at: Time) -> Result<(), Rejection> {
    let oldest = plans.at(at.epoch() - KEEP_SECONDS).version;
    let kept = plans.iter().filter(|plan| plan.version >= oldest).map(|plan| &**plan);
    let bytes = kept.chain([plan]).map(|plan| plan.footprint().max(LEAST_BYTES));
    let has_room = plans.newest().version == oldest || bytes.sum::<usize>() <= MOST_KEPT_BYTES;
    has_room.then_some(()).ok_or(Rejection::TooFrequent)
}

/// Numbers a plan, and has it take effect at least `lead` seconds from now.
fn push(plans: &mut Plans, plan: Plan, lead: Epoch, at: Time) {
    let lead = lead + (plan.customers.rows().len() / ROWS_A_SECOND) as Epoch;
    let (version, from) = (plans.newest().version + 1, plans.newest().from.max(at.epoch() + lead));
    plans.push(Arc::new(Plan { version, from, ..plan }));
    plans.forget_before(at.epoch() - KEEP_SECONDS);
}
