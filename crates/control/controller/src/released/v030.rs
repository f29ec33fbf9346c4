//! The entries and snapshots of version 0.3.0.

use std::collections::BTreeMap;

use floodwall_model::{NodeName, Plan, Plans, Time};
use serde::{Deserialize, Serialize};

use crate::plans::Registry;
use crate::tenure::Tenure;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Draft {
    plan: Plan,
    source: PlanSource,
}

/// A plan's digest, and when its files were written. Files that were written later replaced it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PlanSource {
    digest: u64,
    written_at: Time,
}

/// The end of a snapshot.
#[derive(Serialize, Deserialize)]
pub(crate) struct Tail {
    pub(crate) source: PlanSource,
    edits: BTreeMap<NodeName, u64>,
}

impl Tail {
    pub(crate) fn into_registry(self, plans: Option<Plans>) -> Registry {
        let tenure = plans.as_ref().map(Tenure::over).unwrap_or_default();
        Registry { plans, tenure, meaning: self.source.digest, edits: self.edits, ..Registry::default() }
    }
}

impl PlanSource {
    pub(crate) fn reload(&mut self, registry: &mut Registry, draft: Draft, at_start: bool, at: Time) {
        if super::v040::adopt_plan(registry, draft.plan, draft.source.digest, at_start, at).is_ok() {
            *self = draft.source;
        }
    }

    pub(crate) fn start(&mut self, registry: &mut Registry, by: NodeName, draft: Option<Draft>, at: Time) {
        registry.edits.remove(&by);
        let is_news = |Draft { source, .. }: &Draft| {
            registry.plans.is_none() || source.digest != self.digest && source.written_at > self.written_at
        };
        if let Some(draft) = draft.filter(is_news)
            && registry.is_unanimous(by, draft.source.digest)
        {
            self.reload(registry, draft, true, at);
        }
    }
}
