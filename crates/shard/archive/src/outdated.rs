//! Which plans a minute went by, so that it can be held against one that reaches its replicas only later.
//!
//! The plans themselves are soon forgotten, and so is all else in a restart.

use std::sync::Arc;

use floodwall_model::{Epoch, Plan, RowsPrint};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Serialize, Deserialize)]
pub(crate) struct Basis(Vec<Stretch>);

/// Seconds in a row that went by one plan.
#[derive(Serialize, Deserialize)]
struct Stretch {
    last: Epoch,
    version: u64,
    from: Epoch,
    counting: u64,
    rows: RowsPrint,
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
            let plan = &run[0];
            Stretch {
                last,
                version: plan.version,
                from: plan.from,
                counting: counting(plan),
                rows: RowsPrint::of(plan),
            }
        });
        Self(stretches.collect())
    }

    pub(crate) fn rows(&self) -> Vec<RowsPrint> {
        self.0.iter().map(|stretch| stretch.rows).collect()
    }

    /// A restored plan has a new number but its old first second, and replaces nothing that was counted before the restore.
    fn missed<'a>(&'a self, plans: &'a [Arc<Plan>]) -> impl Iterator<Item = (&'a Stretch, &'a Arc<Plan>)> {
        let pairs = self.0.iter().flat_map(|stretch| plans.iter().map(move |plan| (stretch, plan)));
        pairs.filter(|(stretch, plan)| {
            plan.version > stretch.version && (stretch.from..=stretch.last).contains(&plan.from)
        })
    }

    /// Whether some second went by a plan that had been replaced.
    pub(crate) fn is_behind(&self, plans: &[Arc<Plan>]) -> bool {
        self.missed(plans).any(|(stretch, plan)| plan.from > stretch.from) || self.is_outdated(plans)
    }

    /// Whether the plan that replaced it counts otherwise.
    pub(crate) fn is_outdated(&self, plans: &[Arc<Plan>]) -> bool {
        self.missed(plans).any(|(stretch, plan)| stretch.counting != counting(plan))
    }
}
