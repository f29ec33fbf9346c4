//! Which plans a minute went by, so that it can be held against one that reaches its replicas only later.
//!
//! The plans themselves are soon forgotten, and so is all else in a restart.

use std::sync::Arc;

use floodwall_model::{Epoch, Plan, RowsPrint};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(crate) struct Basis(Vec<Stretch>);

/// Seconds in a row that went by one plan.
#[derive(Serialize, Deserialize)]
struct Stretch {
    last: Epoch,
    version: u64,
    from: Epoch,
    /// Saved minutes have a number here that nothing reads.
    unused: u64,
    rows: RowsPrint,
}

impl Basis {
    /// There is a plan for each second from `start` on.
    pub(crate) fn of(start: Epoch, plans: &[Arc<Plan>]) -> Self {
        let mut last = start - 1;
        let stretches = plans.chunk_by(|a, b| a.version == b.version).map(|run| {
            last += run.len() as Epoch;
            let plan = &run[0];
            Stretch { last, version: plan.version, from: plan.from, unused: 0, rows: RowsPrint::of(plan) }
        });
        Self(stretches.collect())
    }

    pub(crate) fn rows(&self) -> Vec<RowsPrint> {
        self.0.iter().map(|stretch| stretch.rows).collect()
    }

    /// Whether some second went by a plan that had been replaced by one which counts otherwise.
    pub(crate) fn is_outdated(&self, newest: &Plan) -> bool {
        self.0.iter().any(|it| newest.outdates(it.version, it.from).is_some_and(|from| from <= it.last))
    }
}
