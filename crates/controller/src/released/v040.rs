//! The entries of version 0.4.0, which knew files only by the plan that they made.

use floodwall_model::{NodeName, Plan, Time};
use serde::{Deserialize, Serialize};

use crate::files::{Base, PackedTexts, Route};
use crate::plans::{Found, Queue, Registry, Rejection, Reloaded, Revision, check_room};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Draft {
    plan: Plan,
    digest: u64,
    base: Base,
    route: Route,
    texts: Option<PackedTexts>,
}

pub(crate) fn reload(
    registry: &mut Registry,
    draft: Draft,
    by: &str,
    at: Time,
) -> Result<Reloaded, Rejection> {
    if let Some(plans) = registry.plans.as_ref().filter(|_| !registry.holds(draft.digest)) {
        if !registry.accepts(draft.base) {
            return Err(Rejection::Stale(plans.newest().version));
        }
        check_room(plans, &draft.plan, at)?;
    }
    adopt(registry, draft, by, at)
}

pub(crate) fn start(registry: &mut Registry, controller: NodeName, found: Found<Draft>, at: Time) {
    registry.edits.remove(&controller);
    registry.ignored.remove(&controller);
    match found {
        Found::Known => {}
        Found::Draft(draft) if registry.holds(draft.digest) => {
            if registry.revision().is_none() {
                _ = adopt(registry, *draft, "", at);
            }
        }
        Found::Draft(draft) if registry.accepts(draft.base) => {
            if registry.is_unanimous(controller, draft.digest) {
                _ = adopt(registry, *draft, "", at);
            }
        }
        Found::Draft(_) | Found::Unusable => drop(registry.ignored.insert(controller)),
    }
}

fn adopt(registry: &mut Registry, draft: Draft, by: &str, at: Time) -> Result<Reloaded, Rejection> {
    let Draft { plan, digest, base, route, texts } = draft;
    let (rows, is_based) = (plan.customers.rows().len(), registry.accepts(base));
    let reloaded = adopt_plan(registry, plan, digest, route == Route::Start, at)?;
    let version = reloaded.version;
    match registry.revisions.back_mut().filter(|revision| revision.version == version) {
        Some(revision) if is_based => revision.texts = texts,
        Some(_) => {}
        None => registry.record(Revision { version, digest, at, by: by.into(), route, rows, texts }),
    }
    Ok(reloaded)
}

/// Version 0.3.0 did the same.
pub(super) fn adopt_plan(
    registry: &mut Registry,
    plan: Plan,
    digest: u64,
    at_start: bool,
    at: Time,
) -> Result<Reloaded, Rejection> {
    registry.check_shards(&plan)?;
    let changed = !registry.holds(digest);
    registry.edits.clear();
    if changed {
        registry.adopt(plan, digest, at_start, Queue::Always, at);
    }
    Ok(Reloaded { changed, ..registry.in_force() })
}
