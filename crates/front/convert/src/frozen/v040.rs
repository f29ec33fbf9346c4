//! The entries of 0.4.0, which knew files only by the plan that they made.

use serde::Deserialize;

use super::*;

#[derive(Deserialize)]
pub(crate) struct Draft {
    plan: Plan,
    digest: u64,
    base: Base,
    route: Route,
    texts: Option<PackedTexts>,
}

pub(crate) fn start(registry: &mut Registry, controller: NodeName, found: Found<Draft>, at: Time) {
    registry.edits.remove(&controller);
    registry.ignored.remove(&controller);
    match found {
        Found::Known => {}
        Found::Draft(draft) if registry.holds(draft.digest) => {
            if registry.revision().is_none() {
                adopt(registry, *draft, "", at);
            }
        }
        Found::Draft(draft) if registry.accepts(draft.base) => {
            if registry.is_unanimous(controller, draft.digest) {
                adopt(registry, *draft, "", at);
            }
        }
        Found::Draft(_) | Found::Unusable => drop(registry.ignored.insert(controller)),
    }
}

/// Says whether the plan changed.
pub(crate) fn reload(registry: &mut Registry, draft: Draft, by: &str, at: Time) -> bool {
    let is_new = !registry.holds(draft.digest);
    let plans = registry.plans.as_ref().filter(|_| is_new);
    plans.is_none_or(|plans| registry.accepts(draft.base) && has_room(plans, &draft.plan, at))
        && adopt(registry, draft, by, at)
        && is_new
}

/// Says whether the plan is now in force.
fn adopt(registry: &mut Registry, draft: Draft, by: &str, at: Time) -> bool {
    let Draft { plan, digest, base, route, texts } = draft;
    let (rows, is_based) = (plan.customers.rows().len(), registry.accepts(base));
    if !adopt_plan(registry, plan, digest, route == Route::Start, at) {
        return false;
    }
    let version = registry.version();
    match registry.revisions.back_mut().filter(|revision| revision.version == version) {
        Some(revision) if is_based => revision.texts = texts,
        Some(_) => {}
        None => registry.record(Revision { version, digest, at, by: by.into(), route, rows, texts }),
    }
    true
}

/// The same, with no record of the files. 0.3.0 did only this.
pub(crate) fn adopt_plan(registry: &mut Registry, plan: Plan, digest: u64, at_start: bool, at: Time) -> bool {
    if !registry.keeps_shards(&plan) {
        return false;
    }
    registry.edits.clear();
    if !registry.holds(digest) {
        registry.adopt(plan, digest, at_start, Queue::Always, at);
    }
    true
}
