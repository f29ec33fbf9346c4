//! Tells whether two nodes' plans make the same evidence of the same export.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::Plan;

/// The settings by which a collector sifts and scales its samples: the trusted sources and the routers' corrections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sieve {
    /// The version of the plan that they are from.
    pub plan: u64,
    digest: u32,
}

impl Sieve {
    pub fn of(plan: &Plan) -> Self {
        let mut hasher = Xxh3Default::new();
        (&plan.policy.trusted, &plan.policy.exporters).hash(&mut hasher);
        Self { plan: plan.version, digest: hasher.finish() as u32 }
    }

    /// Whether `other` is from a later plan, and has other settings.
    #[inline]
    pub fn is_outdated_by(self, other: Self) -> bool {
        (self.plan < other.plan) & (self.digest != other.digest)
    }
}
