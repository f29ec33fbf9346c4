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

#[cfg(test)]
mod tests {
    use floodwall_model::Policy;

    use super::*;

    #[test]
    fn each_new_plan_is_replayed_under_the_next_number_and_new_texts_under_the_same() {
        let mut registry = Registry::default();
        for (budget, base, note) in [(1, 1, "first"), (2, 1, "second"), (2, 2, "edited"), (3, 2, "third")] {
            let (customers, policy) = (Vec::new().into(), Policy { budget, ..Policy::default() });
            let plan = Plan { version: 0, from: 0, customers, shards: 1, members: Vec::new(), policy };
            let (base, texts) = (Base::Version(base), Some(PackedTexts::new("", note)));
            let draft = Draft { plan, digest: budget.into(), base, route: Route::Checked, texts };
            reload(&mut registry, draft, "ana", Time(0)).unwrap();
            let newest = registry.newest().unwrap();
            assert_eq!((newest.version, newest.policy.budget), (budget.into(), budget));
            assert_eq!((registry.version(), registry.digest()), (budget.into(), budget.into()));
        }
        let notes = registry.revisions().map(|it| it.texts.as_ref().unwrap().unpack()[1].clone());
        assert_eq!(Vec::from_iter(notes), ["first", "edited", "third"]);
    }
}
