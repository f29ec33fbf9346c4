mod fingerprint;
mod newcomers;
mod rule;

pub(crate) use fingerprint::Matching;
pub(crate) use newcomers::newcomers;
pub(crate) use rule::{Crossing, Filter, Manual, ManualMatch};

pub(crate) use crate::v060::model::*;

impl Plan {
    /// Itself as a restore numbers it.
    pub(crate) fn restored(&self, version: u64, from: Epoch) -> Self {
        let mut restored = Self { version, from, ..self.clone() };
        restored.customers.eras = Vec::from_iter(self.eras()).into();
        restored
    }
}

impl Volume {
    pub(crate) fn less(self, part: Self) -> Self {
        self.zip(part, u64::saturating_sub)
    }
}
