//! The plans, and which files could replace them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::*;

const RELOAD_LEAD_SECONDS: Epoch = 6;
const START_LEAD_SECONDS: Epoch = 3;
const ROWS_A_SECOND: usize = 20_000;
const LONGEST_LEAD_SECONDS: Epoch = 60;
const KEEP_SECONDS: Epoch = 300;
const MOST_KEPT_BYTES: usize = 360_000_000;
const LEAST_BYTES: usize = 1_200_000;
const MOST_REVISIONS: usize = 1000;
const MOST_TEXT_BYTES: usize = 16 << 20;
/// The generations of keys that were drawn at random, and so have no order.
const DRAWN: Range<u32> = 1_000_000..1_000_000_000;

#[derive(Clone, Copy, PartialEq, Deserialize)]
pub(crate) enum Base {
    Version(u64),
    Digest(u64),
    Any,
    Faulty,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Route {
    Start,
    Checked,
    Unchecked,
    Forced,
    Balanced,
    Revoked,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PackedTexts(pub(crate) [Bytes; 2]);

#[derive(Deserialize)]
pub(crate) struct Draft {
    pub(crate) plan: Plan,
    pub(crate) meaning: u64,
    pub(crate) digest: u64,
    pub(crate) base: Base,
    pub(crate) route: Route,
    pub(crate) texts: Option<PackedTexts>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Revision {
    pub(crate) version: u64,
    pub(crate) digest: u64,
    pub(crate) at: Time,
    pub(crate) by: String,
    pub(crate) route: Route,
    pub(crate) rows: usize,
    pub(crate) texts: Option<PackedTexts>,
}

#[derive(Deserialize)]
pub(crate) enum Found<D = Draft> {
    Known,
    Unusable,
    Draft(Box<D>),
}

pub(crate) type Retired = BTreeMap<NodeName, u32>;

#[derive(Default, Deserialize)]
pub(crate) struct Registry {
    pub(crate) plans: Option<Plans>,
    pub(crate) meaning: u64,
    pub(crate) edits: BTreeMap<NodeName, u64>,
    pub(crate) ignored: BTreeSet<NodeName>,
    pub(crate) revisions: VecDeque<Revision>,
    #[serde(skip)]
    pub(crate) retired: Retired,
    #[serde(skip)]
    pub(crate) tenure: Tenure,
}

impl Registry {
    pub(crate) fn newest(&self) -> Option<&Arc<Plan>> {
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
                    let files = self
                        .revisions
                        .iter()
                        .rfind(|revision| !matches!(revision.route, Route::Balanced | Route::Revoked));
                    (files.map_or(self.version(), |it| it.version)..=self.version()).contains(&version)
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

    fn has_valid_members(&self, plan: &Plan) -> bool {
        let is_valid = |it: &Member| self.retired.get(&it.name).is_none_or(|last| it.key_generation > *last);
        self.keeps_shards(plan) && plan.members.iter().all(is_valid)
    }

    pub(crate) fn keeps_shards(&self, plan: &Plan) -> bool {
        self.newest().is_none_or(|newest| plan.shards >= newest.shards)
    }

    /// Says whether the files changed.
    pub(crate) fn reload(&mut self, draft: Draft, by: &str, at: Time) -> bool {
        let is_new = !self.has(&draft);
        let is_admitted = self.plans.as_ref().filter(|_| is_new).is_none_or(|plans| {
            self.accepts(draft.base)
                && self.has_valid_members(&draft.plan)
                && (self.holds(draft.meaning) || has_room(plans, &draft.plan, at))
        });
        if is_admitted && (is_new || self.revision().is_none()) {
            self.revise(draft, by, at);
        }
        is_admitted && is_new
    }

    pub(crate) fn move_rows(&mut self, chosen_for: u64, places: Vec<Place>, at: Time) {
        let (revision, version) = (self.revision().cloned(), self.version() + 1);
        let plans = self
            .plans
            .as_mut()
            .filter(|it| it.newest().version == chosen_for && has_room(it, it.newest(), at));
        let Some((plans, revision)) = plans.zip(revision) else { return };
        let mut plan = Plan { version, ..Plan::clone(plans.newest()) };
        plan.move_rows(places);
        push(plans, plan, RELOAD_LEAD_SECONDS, Queue::Always, at);
        self.revisions.pop_back_if(|last| last.route == Route::Balanced);
        self.revisions.push_back(Revision {
            version,
            at,
            by: String::new(),
            route: Route::Balanced,
            ..revision
        });
    }

    pub(crate) fn revoke_keys(&mut self, mut keys: Retired, at: Time) -> Vec<NodeName> {
        let (revision, version, mut locked_out) = (self.revision().cloned(), self.version() + 1, Vec::new());
        let Some(plans) = &mut self.plans else { return locked_out };
        let mut plan = Plan { version, ..Plan::clone(plans.newest()) };
        for member in &mut plan.members {
            if let Some(last) = keys.remove(&member.name).filter(|last| *last >= member.key_generation) {
                member.key_generation =
                    if DRAWN.contains(&last) { DRAWN.end } else { last.saturating_add(1) };
                locked_out.push(member.name.clone());
            }
        }
        if !locked_out.is_empty() {
            push(plans, plan, RELOAD_LEAD_SECONDS, Queue::IfNear, at);
            let (by, route) = (String::new(), Route::Revoked);
            self.revisions.extend(revision.map(|files| Revision { version, at, by, route, ..files }));
        }
        for (name, last) in keys {
            self.retired.entry(name).and_modify(|known| *known = last.max(*known)).or_insert(last);
        }
        locked_out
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
            Found::Draft(draft) if self.accepts(draft.base) && self.has_valid_members(&draft.plan) => {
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

    pub(crate) fn outrank(&mut self, held: u64) {
        let version = self.version().max(held) + 1;
        if let Some(plans) = self.plans.as_mut().filter(|plans| plans.newest().version < held) {
            *plans = Plans::new(Arc::new(Plan { version, ..Plan::clone(plans.newest()) }));
            self.revisions.back_mut().into_iter().for_each(|revision| revision.version = version);
        }
    }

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
            bytes += revision.texts.as_ref().map_or(0, |texts| texts.0[0].len() + texts.0[1].len());
            revision.texts.take_if(|_| bytes > MOST_TEXT_BYTES);
        }
    }

    pub(crate) fn adopt(&mut self, mut plan: Plan, meaning: u64, at_start: bool, queue: Queue, at: Time) {
        let members = self.newest().into_iter().flat_map(|newest| &newest.members);
        let generations: BTreeMap<_, _> =
            members.map(|member| (&member.name, member.key_generation)).collect();
        for member in &mut plan.members {
            let known = generations.get(&member.name).copied().unwrap_or(0);
            if !DRAWN.contains(&known) || !DRAWN.contains(&member.key_generation) {
                member.key_generation = known.max(member.key_generation);
            }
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

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Queue {
    Always,
    IfNear,
}

pub(crate) fn has_room(plans: &Plans, plan: &Plan, at: Time) -> bool {
    let oldest = plans.at(at.epoch() - KEEP_SECONDS).version;
    let kept = plans.iter().filter(|plan| plan.version >= oldest).map(|plan| &**plan);
    let bytes = kept.chain([plan]).map(|plan| plan.footprint().max(LEAST_BYTES));
    plans.newest().version == oldest || bytes.sum::<usize>() <= MOST_KEPT_BYTES
}

fn push(plans: &mut Plans, plan: Plan, lead: Epoch, queue: Queue, at: Time) {
    let earliest = at.epoch() + lead + (plan.customers.rows().len() / ROWS_A_SECOND) as Epoch;
    let ahead = plans.newest().from;
    let waits = queue == Queue::Always || ahead <= at.epoch() + LONGEST_LEAD_SECONDS;
    plans.push(Arc::new(Plan { from: if waits { earliest.max(ahead) } else { earliest }, ..plan }));
    plans.forget_before(at.epoch() - KEEP_SECONDS);
}
