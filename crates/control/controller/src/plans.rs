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

use floodwall_config::{keeps_changes, split_download};
use floodwall_keys::generation;
use floodwall_model::{Epoch, Lineage, List, Member, NodeName, Place, Plan, Plans, Role, ShardId, Time};
use floodwall_wire::link::Undated;
use serde::{Deserialize, Serialize};

use crate::dating::{Cause, Waiting, weight};
use crate::files::{Base, Draft, PackedTexts, Route};
use crate::holding::Holders;
use crate::revisions::{Revision, Revisions, Touched};
use crate::tenure::{Tenure, newcomers_between};

/// The newest revision after a reload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reloaded {
    pub version: u64,
    pub digest: u64,
    /// The first window counted under it.
    pub from: Epoch,
    /// False if the cluster already had these files.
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
    #[error("operators have {0} rules of their own in force, which is over that budget; withdraw some first")]
    BudgetTooLow(usize),
    #[error(
        "{0} was retired, which revoked its key; retire it in these files too, or give it a new key with `floodwall replace`"
    )]
    Retired(NodeName),
    #[error(
        "{0} rules are in force, which is over that budget, and none can share a cover in a pause; resume first"
    )]
    BudgetTooLowInPause(usize),
    #[error("other changes kept coming first; try again")]
    Overtaken,
    #[error("there would be no customers below the header")]
    NoRows,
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

/// The members that a plan has once it follows another. Forced old files do not bring a revoked key back.
pub fn members_after(before: &Plan, plan: &Plan) -> List<Member> {
    let known = BTreeMap::from_iter(before.members.iter().map(|it| (&it.name, it.key_generation)));
    let follow = |it: &Member| Member {
        key_generation: generation::after(known.get(&it.name).copied().unwrap_or(0), it.key_generation),
        ..it.clone()
    };
    plan.members.iter().map(follow).collect()
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Registry {
    /// `None` until the first controller has reported its files.
    pub(crate) plans: Option<Plans>,
    /// The [`Draft::meaning`] of the newest plan.
    pub(crate) meaning: u64,
    /// The digests of the edited files that controllers have started with since the newest plan.
    pub(crate) edits: BTreeMap<NodeName, u64>,
    pub(crate) ignored: BTreeSet<NodeName>,
    pub(crate) revisions: Revisions,
    pub(crate) retired: Retired,
    pub(crate) tenure: Tenure,
    /// The plans that follow `plans` and have no date yet, oldest first.
    #[serde(default, with = "crate::dating::stored")]
    pub(crate) waiting: Vec<Waiting>,
    pub(crate) holders: Holders,
    /// What each kept plan but the oldest adds to the nodes' memory, by version.
    #[serde(default)]
    pub(crate) weights: VecDeque<(u64, usize)>,
    /// Since when amendments have been waiting for whole files.
    #[serde(default)]
    pub(crate) held_at: Option<Time>,
}

impl Registry {
    /// The plan of the newest revision, against which a change is judged. It may have no date yet.
    pub fn newest(&self) -> Option<&Arc<Plan>> {
        self.waiting.last().map(|it| &it.plan).or(self.dated())
    }

    /// The newest plan that has its date, and so is handed to the nodes.
    pub fn dated(&self) -> Option<&Arc<Plan>> {
        self.plans.as_ref().map(Plans::newest)
    }

    pub(crate) fn has_dated(&self, version: u64) -> bool {
        self.version() >= version && self.waiting.first().is_none_or(|it| it.plan.version > version)
    }

    /// When a revision takes effect, once that is settled. Its own plan may have given way to a later one.
    pub(crate) fn date_of(&self, version: u64) -> Option<Epoch> {
        let (plans, gathered) = (self.plans.as_ref().filter(|_| self.version() >= version)?, self.gathered());
        let mut undated = self.waiting.iter().skip(gathered.iter().len());
        undated.next().is_none_or(|it| it.plan.version > version).then_some(())?;
        let mut all = plans.iter().chain(gathered);
        Some(all.find(|it| it.version >= version).or(gathered).unwrap_or(plans.newest()).from)
    }

    /// The number of the newest revision, or zero.
    pub fn version(&self) -> u64 {
        let plan = self.newest().map_or(0, |newest| newest.version);
        self.revision().map_or(plan, |revision| revision.version.max(plan))
    }

    /// Its digest.
    pub fn digest(&self) -> u64 {
        self.revision().map_or(self.meaning, |revision| revision.digest)
    }

    /// The plans on record, oldest first.
    pub fn revisions(&self) -> impl DoubleEndedIterator<Item = &Revision> {
        self.revisions.iter()
    }

    pub fn record_of_revisions(&self) -> &Revisions {
        &self.revisions
    }

    pub fn tenure(&self) -> &Tenure {
        &self.tenure
    }

    /// The record of the newest plan.
    pub fn revision(&self) -> Option<&Revision> {
        self.revisions.back()
    }

    /// The names that are no members and have had keys, each with the generation of the last that is revoked.
    pub fn retired(&self) -> &BTreeMap<NodeName, u32> {
        &self.retired
    }

    /// The controllers that last started with edited files which were not used.
    pub fn ignored(&self) -> impl Iterator<Item = &NodeName> {
        self.ignored.iter()
    }

    /// Whether files with this base may replace the newest plan.
    pub fn accepts(&self, base: Base) -> bool {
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
    pub fn holds(&self, meaning: u64) -> bool {
        self.plans.is_some() && self.meaning == meaning
    }

    /// Whether these are the files in force. Of a plan with no revision, only the meaning is known.
    pub fn has(&self, draft: &Draft) -> bool {
        self.holds(draft.meaning) && self.revision().is_none_or(|revision| revision.digest == draft.digest)
    }

    /// Gives files the name of the revision in force, if they are its files. It takes a while for large ones.
    ///
    /// A plan with no revision does not know its edges, so files that agree with it in all else are based on it. A download
    /// is based on the plan that it names, in whichever folder it lies.
    pub fn recognize(&self, mut draft: Draft) -> Draft {
        let is_bare = self.plans.is_some() && self.revision().is_none();
        if is_bare && draft.base != Base::Faulty && self.holds(draft.meaning_with_default_edges()) {
            draft.base = Base::Digest(self.digest());
        }
        let same = self.revision().filter(|it| self.holds(draft.meaning) && it.has_files(draft.digest));
        draft.digest = same.map_or(draft.digest, |revision| revision.digest);
        if let Some(version) = self.outdated_download(&draft) {
            draft.base = Base::Version(version);
        }
        draft
    }

    /// The earlier plan that a customer file says it was downloaded from, if the files would otherwise be accepted.
    fn outdated_download(&self, draft: &Draft) -> Option<u64> {
        let customers = |texts: Option<&PackedTexts>| {
            let [_, text] = texts.map(PackedTexts::unpack).unwrap_or_default();
            text
        };
        let new = customers(draft.texts.as_ref());
        let (version, _) = split_download(&new)?;
        if self.accepts(Base::Version(version)) || !self.accepts(draft.base) {
            return None;
        }
        // The plan in force may have come with that line, which its edits then keep. So does a second download.
        let in_force = customers(self.revision()?.texts.as_ref());
        let named = self.revisions.texts_of(version);
        let is_edit = split_download(&in_force).is_some_and(|(kept, _)| kept == version)
            && (matches!(draft.base, Base::Version(_))
                || keeps_changes(&customers(named.as_ref()), &in_force, &new));
        (!is_edit).then_some(version)
    }

    /// Whether these files may be left over from an edit that has been made already. Its base can be in force again, because
    /// somebody took the edit back. None is left over if every controller has since started with the files in force.
    pub(crate) fn has_made(&self, draft: &Draft) -> bool {
        let mut since = self.revisions().skip_while(|it| Base::Digest(it.digest) != draft.base);
        let in_force = self.revisions().rfind(|it| !it.route.keeps_files());
        in_force.is_some_and(|it| it.route != Route::Start) && since.any(|it| it.digest == draft.digest)
    }

    /// Whether a reload may go ahead.
    pub(crate) fn admit(&self, draft: &Draft, at: Time) -> Result<(), Rejection> {
        if self.plans.is_none() || self.has(draft) {
            return Ok(());
        }
        if !self.accepts(draft.base) {
            return Err(Rejection::Stale(self.version()));
        }
        self.check_members(&draft.plan)?;
        if self.holds(draft.meaning) { Ok(()) } else { self.check_room(&draft.plan, at) }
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

    /// Adds a plan in which some rows have new places, unless the plan that they were chosen for has been replaced, and not
    /// just amended.
    pub(crate) fn move_rows(
        &mut self,
        version: u64,
        places: Vec<Place>,
        at: Time,
    ) -> Result<Reloaded, Rejection> {
        let stale = Rejection::Stale(self.newest().map_or(0, |newest| newest.version));
        let (revision, next) = (self.revision().cloned(), self.version() + 1);
        let is_amended =
            self.revisions.since(version).is_some_and(|mut later| later.all(|it| it.amended.is_some()));
        let newest = self
            .newest()
            .filter(|newest| newest.version == version || is_amended && newest.version > version);
        let (newest, revision) = newest.zip(revision).ok_or(stale)?;
        let mut plan = Plan::clone(newest);
        self.check_room(&plan, at)?;
        plan.move_rows(places.into_iter().filter(|it| newest.customers.rows().get(it.row()).is_some()));
        self.waiting.push(Waiting::new(Plan { version: next, ..plan }, newest, Cause::Move, at));
        self.revisions.record(revision.again(next, Route::Balanced, at));
        Ok(Reloaded { changed: true, ..self.in_force() })
    }

    pub(crate) fn reload(&mut self, draft: Draft, by: &str, at: Time) -> Result<Reloaded, Rejection> {
        self.held_at = None;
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
        let mut plan = plans.newest().restored(version, at.epoch());
        self.holders.restore(&mut plan, at);
        *plans = Plans::new(plan.into());
        self.edits.clear();
        self.weights.clear();
        if let Some(files) = revision {
            self.record(files.again(version, Route::Restored, at));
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
        let Draft { plan, meaning, digest, route, texts, rowless, touched, .. } = draft;
        let is_of_these = |(since, _): &(u64, Touched)| self.accepts(Base::Version(*since));
        let touched = touched.filter(is_of_these).map(|(_, touched)| touched).unwrap_or_default();
        let before = self.newest().cloned();
        let rested = self.holders.rest(rowless, before.as_deref());
        let rows = plan.customers.rows().len();
        if !self.holds(meaning) {
            let staying: BTreeSet<_> = plan.members.iter().map(|member| &member.name).collect();
            let members = self.newest().into_iter().flat_map(|newest| &newest.members);
            let leaving = members.filter(|member| !staying.contains(&member.name));
            let leaving = Vec::from_iter(leaving.map(|member| (member.name.clone(), member.key_generation)));
            self.retired.extend(leaving);
            self.retired.retain(|name, _| !staying.contains(name));
            self.adopt(plan, meaning, if route == Route::Start { Cause::Start } else { Cause::Reload }, at);
            if let Some((waiting, before)) = self.waiting.last_mut().zip(before) {
                waiting.newcomers = &newcomers_between(&before, &waiting.plan) - &rested;
            }
        }
        self.edits.clear();
        self.record(Revision {
            version,
            digest,
            at,
            by: by.into(),
            route,
            rows,
            texts,
            amended: None,
            touched,
        });
    }

    pub(crate) fn record(&mut self, revision: Revision) {
        self.revisions.record(revision);
        self.ignored.clear();
    }

    /// Adds a plan under the next number. Only the first needs no date, since nothing was counted before it.
    pub(crate) fn adopt(&mut self, mut plan: Plan, meaning: u64, cause: Cause, at: Time) {
        (plan.version, self.meaning) = (self.version() + 1, meaning);
        if let Some(before) = self.newest() {
            plan.members = members_after(before, &plan);
            plan.inherit_places(before);
            plan.customers.take_ids(&before.customers);
            self.waiting.push(Waiting::new(plan.sharing(before), before, cause, at));
        } else {
            let names = plan.customers.names().into_iter().map(|name| (name.into(), 0)).collect();
            self.holders.give(&names, &mut plan, None, at);
            self.plans = Some(Plans::new(Arc::new(Plan { from: at.epoch(), ..plan })));
            self.tenure.begin(at.epoch());
        }
    }

    /// Dates the last waiting plan up to a version, no sooner than the replicas have promised. Earlier ones give way to it.
    ///
    /// Returns the names that it gives to new customers, each with the second from which it has been nobody else's. That is
    /// never before the last restore, which forgot who had them.
    pub(crate) fn date(
        &mut self,
        promised: Undated,
        restored_in: Epoch,
        at: Time,
    ) -> BTreeMap<String, Epoch> {
        let Some(last) = self.take_due(promised, at) else { return BTreeMap::new() };
        let Some(plans) = &mut self.plans else { return BTreeMap::new() };
        let (before, from) = (plans.newest().clone(), last.plan.from);
        let mut plan = Arc::unwrap_or_clone(last.plan).following(&before);
        self.weights.push_back((plan.version, weight(&plan, &before)));
        self.tenure.note(&before, &plan);
        let mut names = self.tenure.free_since(last.newcomers.into_iter());
        // A name that was taken away and given again in one batch has never left the rows.
        for (name, since) in &mut names {
            *since = restored_in.max(if before.customers.has_customer(name) { from } else { *since });
        }
        // A gathered plan may have been handed out already, and must get the same ids again.
        let given_at = if last.gathers.is_some() { Time::start_of(from) } else { at };
        self.holders.give(&names, &mut plan, Some(&before), given_at);
        plans.push(plan.into());
        names
    }

    /// The customers that these files would part from their names, now or when a name is next used.
    pub fn ended_by(&self, draft: &Draft) -> BTreeSet<String> {
        let Some(before) = self.newest() else { return BTreeSet::new() };
        let (resting, after) = (self.holders.resting(), draft.plan.customers.names());
        let present = before.customers.names().into_iter().chain(resting.iter().map(String::as_str));
        let renewed = newcomers_between(before, &draft.plan);
        let ends = |name: &&str| match after.contains(name) {
            true => renewed.contains(*name) && !resting.contains(*name),
            false => !draft.rowless.contains(*name),
        };
        present.filter(ends).map(String::from).collect()
    }
}
