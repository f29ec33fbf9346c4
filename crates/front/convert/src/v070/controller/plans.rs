//! The replicated plans: which one is in force, which came before it, and which files may replace it.
//!
//! Every set of files names the plan that it was edited from. It is adopted only while that plan is still the
//! newest, so a stale copy cannot undo somebody else's change. The check is made as the log is applied, because a
//! proposal that a paused controller held back can follow a newer one.
//!
//! Every change to the files is a revision with a number of its own. One that leaves the plan as it is, such as a note
//! or an edge's settings, is not handed to the nodes, so the numbers of the plans that they hold can have gaps.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::v070::controller::files::{Base, Draft, PackedTexts, Route};
use crate::v070::controller::generation;
use crate::v070::controller::tenure::Tenure;
use crate::v070::model::{Epoch, Lineage, Member, NodeName, Place, Plan, Plans, Role, ShardId, Time};

/// A reload takes effect this many seconds after it is proposed, so that every node has it in time even if it is
/// the next leader that commits it.
pub(crate) const RELOAD_LEAD_SECONDS: Epoch = 6;
/// The same for the files that the controllers start with. They do not serve meanwhile.
const START_LEAD_SECONDS: Epoch = 3;
/// And a second later for each this many customer rows.
const ROWS_A_SECOND: usize = 20_000;
/// A plan that is due later than this was dated by a wrong clock.
const LONGEST_LEAD_SECONDS: Epoch = 60;
/// A plan is kept while a window this recent was counted under it.
const KEEP_SECONDS: Epoch = 300;
/// Every node holds the kept plans in memory. Beyond two plans, they may take this many bytes together.
const MOST_KEPT_BYTES: usize = 360_000_000;
/// A small plan counts as this many bytes, which bounds the number of kept plans too.
const LEAST_BYTES: usize = 1_200_000;
const MOST_REVISIONS: usize = 1000;
/// The files of earlier plans are kept, newest first, up to this many compressed bytes.
const MOST_TEXT_BYTES: usize = 16 << 20;

/// The record of one set of files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Revision {
    pub(crate) version: u64,
    /// Names its files. It is their texts' digest, unless it was inherited.
    pub(crate) digest: u64,
    pub(crate) at: Time,
    /// The token's name. Empty for the files that the controllers started with.
    pub(crate) by: String,
    pub(crate) route: Route,
    pub(crate) rows: usize,
    /// `None` once they have made room for newer plans' files.
    pub(crate) texts: Option<PackedTexts>,
}

/// The newest revision after a reload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reloaded {
    pub(crate) version: u64,
    pub(crate) digest: u64,
    /// The first window counted under it.
    pub(crate) from: Epoch,
    /// False if the cluster already had these files.
    pub(crate) changed: bool,
}

/// Why files did not become the plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Rejection {
    Stale(u64),
    ShardsMustStay(ShardId),
    TooFrequent,
    BudgetTooLow(usize),
    Retired(NodeName),
    BudgetTooLowInPause(usize),
}

/// What a controller found in its files as it started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Found {
    /// The plan in force, or an earlier one.
    Known,
    /// Edits of something other than the plan in force, edits that were taken back, or edits that the cluster cannot move to.
    Unusable,
    Draft(Box<Draft>),
}

/// The generation of each retired node's last key.
pub(crate) type Retired = BTreeMap<NodeName, u32>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Registry {
    /// `None` until the first controller has reported its files.
    pub(crate) plans: Option<Plans>,
    /// The `Draft::meaning` of the newest plan.
    pub(crate) meaning: u64,
    /// The digests of the edited files that controllers have started with since the newest plan.
    pub(crate) edits: BTreeMap<NodeName, u64>,
    pub(crate) ignored: BTreeSet<NodeName>,
    /// Oldest first. An inherited plan may have none until its files are seen again.
    pub(crate) revisions: VecDeque<Revision>,
    pub(crate) retired: Retired,
    pub(crate) tenure: Tenure,
}

impl Registry {
    pub(crate) fn newest(&self) -> Option<&Arc<Plan>> {
        self.plans.as_ref().map(Plans::newest)
    }

    /// The number of the newest revision, or zero.
    pub(crate) fn version(&self) -> u64 {
        let plan = self.newest().map_or(0, |newest| newest.version);
        self.revision().map_or(plan, |revision| revision.version.max(plan))
    }

    /// Its digest.
    pub(crate) fn digest(&self) -> u64 {
        self.revision().map_or(self.meaning, |revision| revision.digest)
    }

    pub(crate) fn tenure(&self) -> &Tenure {
        &self.tenure
    }

    /// The record of the newest plan.
    pub(crate) fn revision(&self) -> Option<&Revision> {
        self.revisions.back()
    }

    /// Whether files with this base may replace the newest plan.
    pub(crate) fn accepts(&self, base: Base) -> bool {
        self.plans.is_none() && base != Base::Faulty
            || match base {
                Base::Version(version) => {
                    // A number that a restore has abandoned can lie between two that have the same files.
                    let files = self.revisions.iter().rposition(|revision| !revision.route.keeps_files());
                    version == self.version()
                        || self.revisions.range(files.unwrap_or(0)..).any(|it| it.version == version)
                }
                Base::Digest(digest) => digest == self.digest(),
                Base::Any => true,
                Base::Faulty => false,
            }
    }

    /// Whether the newest plan has this meaning.
    pub(crate) fn holds(&self, meaning: u64) -> bool {
        self.plans.is_some() && self.meaning == meaning
    }

    /// Whether these are the files in force. Of a plan with no revision, only the meaning is known.
    pub(crate) fn has(&self, draft: &Draft) -> bool {
        self.holds(draft.meaning) && self.revision().is_none_or(|revision| revision.digest == draft.digest)
    }

    /// Whether a reload may go ahead.
    pub(crate) fn admit(&self, draft: &Draft, at: Time) -> Result<(), Rejection> {
        let Some(plans) = self.plans.as_ref().filter(|_| !self.has(draft)) else { return Ok(()) };
        if !self.accepts(draft.base) {
            return Err(Rejection::Stale(self.version()));
        }
        self.check_members(&draft.plan)?;
        if self.holds(draft.meaning) { Ok(()) } else { check_room(plans, &draft.plan, at) }
    }

    fn check_members(&self, plan: &Plan) -> Result<(), Rejection> {
        self.check_shards(plan)?;
        let is_revoked =
            |it: &&Member| self.retired.get(&it.name).is_some_and(|last| it.key_generation <= *last);
        plan.members.iter().find(is_revoked).map_or(Ok(()), |it| Err(Rejection::Retired(it.name.clone())))
    }

    pub(crate) fn check_shards(&self, plan: &Plan) -> Result<(), Rejection> {
        let more = self.newest().filter(|newest| plan.shards < newest.shards);
        more.map_or(Ok(()), |newest| Err(Rejection::ShardsMustStay(newest.shards)))
    }

    /// Adds a plan in which some rows have new places, unless the plan that they were chosen for has been replaced.
    pub(crate) fn move_rows(
        &mut self,
        version: u64,
        places: Vec<Place>,
        at: Time,
    ) -> Result<Reloaded, Rejection> {
        let stale = Rejection::Stale(self.newest().map_or(0, |newest| newest.version));
        let (revision, next) = (self.revision().cloned(), self.version() + 1);
        let plans = self.plans.as_mut().filter(|plans| plans.newest().version == version);
        let (plans, revision) = plans.zip(revision).ok_or(stale)?;
        let mut plan = Plan::clone(plans.newest());
        check_room(plans, &plan, at)?;
        plan.move_rows(places);
        push(plans, Plan { version: next, ..plan }, RELOAD_LEAD_SECONDS, Queue::Always, at);
        // Only the last of a run of moves stays on record, so that they do not push operators' plans off it.
        self.revisions.pop_back_if(|last| last.route == Route::Balanced);
        self.revisions.push_back(Revision {
            version: next,
            at,
            by: String::new(),
            route: Route::Balanced,
            ..revision
        });
        Ok(Reloaded { changed: true, ..self.in_force() })
    }

    pub(crate) fn reload(&mut self, draft: Draft, by: &str, at: Time) -> Result<Reloaded, Rejection> {
        self.admit(&draft, at)?;
        let changed = !self.has(&draft);
        if changed || self.revision().is_none() {
            self.revise(draft, by, at);
        }
        let newest = self.in_force();
        Ok(Reloaded {
            changed,
            from: if changed { newest.from.max(at.epoch()) } else { newest.from },
            ..newest
        })
    }

    /// Edited files count once every controller has started with them, as after a stop of the whole cluster.
    pub(crate) fn handle_start(&mut self, controller: NodeName, found: Found, at: Time) {
        self.edits.remove(&controller);
        self.ignored.remove(&controller);
        match found {
            Found::Known => {}
            Found::Draft(draft) if self.has(&draft) => {
                if self.revision().is_none() {
                    self.revise(*draft, "", at);
                }
            }
            Found::Draft(draft) if self.accepts(draft.base) && self.check_members(&draft.plan).is_ok() => {
                // Copies that were edited one by one need only agree on the new plan.
                let edit = if self.holds(draft.meaning) { draft.digest } else { draft.meaning };
                if self.is_unanimous(controller, edit) {
                    self.revise(*draft, "", at);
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

    /// Makes the newest plan the first of a new lineage, under a number that no earlier one has used.
    pub(crate) fn begin_lineage(&mut self, at: Time) {
        let (version, revision) = (Lineage::first_number(self.version(), at), self.revision().cloned());
        let Some(plans) = &mut self.plans else { return };
        *plans = Plans::new(Arc::new(plans.newest().restored(version, at.epoch())));
        self.edits.clear();
        if let Some(files) = revision {
            self.record(Revision { version, at, by: String::new(), route: Route::Restored, ..files });
        }
    }

    /// The answer to a reload that changes nothing.
    pub(crate) fn in_force(&self) -> Reloaded {
        let from = self.newest().map_or(0, |newest| newest.from);
        Reloaded { version: self.version(), digest: self.digest(), from, changed: false }
    }

    /// Makes the files the newest revision, and their plan the newest if it is another.
    fn revise(&mut self, draft: Draft, by: &str, at: Time) {
        let version = self.version() + u64::from(!self.has(&draft));
        let Draft { plan, meaning, digest, route, texts, .. } = draft;
        let rows = plan.customers.rows().len();
        if !self.holds(meaning) {
            let staying: BTreeSet<_> = plan.members.iter().map(|member| &member.name).collect();
            let members = self.plans.iter().flat_map(|plans| &plans.newest().members);
            let leaving = members.filter(|member| !staying.contains(&member.name));
            self.retired.extend(leaving.map(|member| (member.name.clone(), member.key_generation)));
            self.retired.retain(|name, _| !staying.contains(name));
            self.adopt(plan, meaning, route == Route::Start, Queue::IfNear, at);
        }
        self.edits.clear();
        self.record(Revision { version, digest, at, by: by.into(), route, rows, texts });
    }

    pub(crate) fn record(&mut self, revision: Revision) {
        self.revisions.push_back(revision);
        self.ignored.clear();
        self.revisions.drain(..self.revisions.len().saturating_sub(MOST_REVISIONS));
        let mut bytes = 0;
        for revision in self.revisions.iter_mut().rev().skip(1) {
            bytes += revision.texts.as_ref().map_or(0, PackedTexts::size);
            revision.texts.take_if(|_| bytes > MOST_TEXT_BYTES);
        }
    }

    /// Adds a plan under the next number.
    pub(crate) fn adopt(&mut self, mut plan: Plan, meaning: u64, at_start: bool, queue: Queue, at: Time) {
        // Forced old files do not bring a revoked key back.
        let members = self.newest().into_iter().flat_map(|newest| &newest.members);
        let generations: BTreeMap<_, _> =
            members.map(|member| (&member.name, member.key_generation)).collect();
        for member in &mut plan.members {
            member.key_generation =
                generation::after(generations.get(&member.name).copied().unwrap_or(0), member.key_generation);
        }
        (plan.version, self.meaning) = (self.version() + 1, meaning);
        match &mut self.plans {
            None => {
                self.plans = Some(Plans::new(Arc::new(Plan { from: at.epoch(), ..plan })));
                self.tenure.begin(at.epoch());
            }
            Some(plans) => {
                let before = plans.newest().clone();
                plan.inherit_places(&before);
                push(plans, plan, if at_start { START_LEAD_SECONDS } else { RELOAD_LEAD_SECONDS }, queue, at);
                self.tenure.note(&before, plans.newest());
            }
        }
    }
}

/// Whether a plan waits for an earlier one that is not yet in effect.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Queue {
    Always,
    /// Unless that one was dated by a wrong clock.
    IfNear,
}

/// Fails if the kept plans would take too much memory with one more.
pub(crate) fn check_room(plans: &Plans, plan: &Plan, at: Time) -> Result<(), Rejection> {
    let oldest = plans.at(at.epoch() - KEEP_SECONDS).version;
    let kept = plans.iter().filter(|plan| plan.version >= oldest).map(|plan| &**plan);
    let bytes = kept.chain([plan]).map(|plan| plan.footprint().max(LEAST_BYTES));
    let has_room = plans.newest().version == oldest || bytes.sum::<usize>() <= MOST_KEPT_BYTES;
    has_room.then_some(()).ok_or(Rejection::TooFrequent)
}

/// The seconds from a plan's commit until it takes effect.
pub(crate) fn lead(plan: &Plan, least: Epoch) -> Epoch {
    least + (plan.customers.rows().len() / ROWS_A_SECOND) as Epoch
}

/// Has a plan take effect no sooner than `least` seconds from now.
fn push(plans: &mut Plans, plan: Plan, least: Epoch, queue: Queue, at: Time) {
    let earliest = at.epoch() + lead(&plan, least);
    let ahead = plans.newest().from;
    let waits = queue == Queue::Always || ahead <= at.epoch() + LONGEST_LEAD_SECONDS;
    let plan = Plan { from: if waits { earliest.max(ahead) } else { earliest }, ..plan };
    plans.push(Arc::new(plan.following(plans.newest())));
    plans.forget_before(at.epoch() - KEEP_SECONDS);
}
