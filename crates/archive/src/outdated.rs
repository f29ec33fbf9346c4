//! Which plans a minute went by, so that it can be held against one that reaches its replicas only later.
//!
//! The plans themselves are soon forgotten, and so is all else in a restart.

use std::sync::Arc;

use floodwall_model::{Epoch, Plan, Plans};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Serialize, Deserialize)]
pub(crate) struct Basis(Vec<Stretch>);

/// Seconds in a row that went by one plan.
#[derive(Serialize, Deserialize)]
struct Stretch {
    last: Epoch,
    version: u64,
    counting: u64,
}

fn counting(plan: &Plan) -> u64 {
    xxh3_64(&postcard::to_stdvec(&plan.counting()).expect("writing to memory cannot fail"))
}

impl Basis {
    /// There is a plan for each second from `start` on.
    pub(crate) fn of(start: Epoch, plans: &[Arc<Plan>]) -> Self {
        let mut last = start - 1;
        let stretches = plans.chunk_by(|a, b| a.version == b.version).map(|run| {
            last += run.len() as Epoch;
            Stretch { last, version: run[0].version, counting: counting(&run[0]) }
        });
        Self(stretches.collect())
    }

    fn missed<'a>(&'a self, plans: &'a Plans) -> impl Iterator<Item = (&'a Stretch, &'a Arc<Plan>)> {
        let pairs = self.0.iter().flat_map(|stretch| plans.iter().map(move |plan| (stretch, plan)));
        pairs.filter(|(stretch, plan)| plan.version > stretch.version && plan.from <= stretch.last)
    }

    /// Whether some second went by a plan that had been replaced.
    pub(crate) fn is_behind(&self, plans: &Plans) -> bool {
        self.missed(plans).next().is_some()
    }

    /// Whether the plan that replaced it counts otherwise.
    pub(crate) fn is_outdated(&self, plans: &Plans) -> bool {
        self.missed(plans).any(|(stretch, plan)| stretch.counting != counting(plan))
    }
}
