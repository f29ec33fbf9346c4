use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use floodwall_keys::generation;
use floodwall_model::{Epoch, Lineage, List, Member, NodeName, Place, Plan, Plans, Role, ShardId, Time};
use floodwall_wire::link::Undated;
use serde::{Deserialize, Serialize};

use crate::v080::controller::dating::{Cause, Waiting, weight};
use crate::v080::controller::files::{Base, Draft, Route};
use crate::v080::controller::holding::Holders;
use crate::v080::controller::revisions::{Revision, Revisions, Touched};
use crate::v080::controller::tenure::{Tenure, newcomers_between};
const KEEP_SECONDS: Epoch = 300;
const FORGET_EVERY: Epoch = 60;
const MOST_KEPT_BYTES: usize = 360_000_000;
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reloaded {
    pub(crate) version: u64,
    pub(crate) digest: u64,
    pub(crate) from: Epoch,
    pub(crate) changed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Rejection {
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Found {
    Known,
    Unusable,
    Draft(Box<Draft>),
}

pub(crate) type Retired = BTreeMap<NodeName, u32>;
pub(crate) fn members_after(before: &Plan, plan: &Plan) -> List<Member> {
    let known = BTreeMap::from_iter(before.members.iter().map(|it| (&it.name, it.key_generation)));
    let follow = |it: &Member| Member {
        key_generation: generation::after(known.get(&it.name).copied().unwrap_or(0), it.key_generation),
        ..it.clone()
    };
    plan.members.iter().map(follow).collect()
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Registry {
    pub(crate) plans: Option<Plans>,
    pub(crate) meaning: u64,
    pub(crate) edits: BTreeMap<NodeName, u64>,
    pub(crate) ignored: BTreeSet<NodeName>,
    pub(crate) revisions: Revisions,
    pub(crate) retired: Retired,
    pub(crate) tenure: Tenure,
    #[serde(default, with = "crate::v080::controller::dating::stored")]
    pub(crate) waiting: Vec<Waiting>,
    pub(crate) holders: Holders,
    #[serde(default)]
    pub(crate) weights: VecDeque<(u64, usize)>,
    #[serde(default)]
    pub(crate) held_at: Option<Time>,
}

impl Registry {
    pub(crate) fn newest(&self) -> Option<&Arc<Plan>> {
        self.waiting.last().map(|it| &it.plan).or(self.dated())
    }

    pub(crate) fn dated(&self) -> Option<&Arc<Plan>> {
        self.plans.as_ref().map(Plans::newest)
    }

    pub(crate) fn version(&self) -> u64 {
        let plan = self.newest().map_or(0, |newest| newest.version);
        self.revision().map_or(plan, |revision| revision.version.max(plan))
    }

    pub(crate) fn digest(&self) -> u64 {
        self.revision().map_or(self.meaning, |revision| revision.digest)
    }

    pub(crate) fn revision(&self) -> Option<&Revision> {
        self.revisions.back()
    }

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

    pub(crate) fn holds(&self, meaning: u64) -> bool {
        self.plans.is_some() && self.meaning == meaning
    }

    pub(crate) fn has(&self, draft: &Draft) -> bool {
        self.holds(draft.meaning) && self.revision().is_none_or(|revision| revision.digest == draft.digest)
    }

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

    pub(crate) fn is_unanimous(&mut self, controller: NodeName, digest: u64) -> bool {
        self.edits.insert(controller, digest);
        let mut controllers = self.newest().into_iter().flat_map(|plan| plan.with_role(Role::Controller));
        controllers.all(|member| self.edits.get(&member.name) == Some(&digest))
    }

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

    pub(crate) fn in_force(&self) -> Reloaded {
        let from = self.newest().map_or(0, |newest| newest.from);
        Reloaded { version: self.version(), digest: self.digest(), from, changed: false }
    }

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
        self.holders.give(&names, &mut plan, Some(&before), at);
        plans.push(plan.into());
        plans.forget_before((at.epoch() - KEEP_SECONDS).div_euclid(FORGET_EVERY) * FORGET_EVERY);
        self.weights.retain(|(version, _)| *version > plans.oldest().version);
        names
    }

    pub(crate) fn check_room(&self, plan: &Plan, at: Time) -> Result<(), Rejection> {
        let Some((plans, newest)) = self.plans.as_ref().zip(self.newest()) else { return Ok(()) };
        let oldest = plans.at(at.epoch() - KEEP_SECONDS).version;
        let kept = self.weights.iter().filter(|(version, _)| *version > oldest).map(|(_, bytes)| *bytes);
        let taken: usize = kept.chain(self.waiting.iter().map(|it| it.weight)).sum();
        (taken == 0 || taken + weight(plan, newest) <= MOST_KEPT_BYTES)
            .then_some(())
            .ok_or(Rejection::TooFrequent)
    }
}
