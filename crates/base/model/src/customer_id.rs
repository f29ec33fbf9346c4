//! Which customer a name stands for.
//!
//! A name can be given out again, and a restore can bring back an earlier holder. So minutes and attack records note the
//! id of the customer whose they are, and a customer's token shows only those with its own.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Customers, Time};

/// It is never given twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CustomerId(u64);

impl CustomerId {
    /// Stands for whoever had the name when a release without ids was upgraded, and for all that such a release stored.
    pub const INHERITED: Self = Self(0);
    /// That of data which cannot be said to be any one customer's.
    pub const NOBODY: Self = Self(1);

    /// For a name that a plan gives out at this time. A counter would not do, since a restore rewinds it.
    pub fn new(name: &str, plan: u64, at: Time) -> Self {
        let salt = xxh3_64_with_seed(&at.0.to_le_bytes(), plan);
        Self(xxh3_64_with_seed(name.as_bytes(), salt).max(2))
    }
}

/// By name. It leaves out those that are inherited.
pub type CustomerIds = BTreeMap<String, CustomerId>;

impl Customers {
    /// The id of a customer that has rows here.
    pub fn id_of(&self, name: &str) -> CustomerId {
        self.ids.get(name).copied().unwrap_or(CustomerId::INHERITED)
    }

    /// Only the controllers give ids, as they date a plan. A file has none.
    pub fn set_id(&mut self, name: &str, id: Option<CustomerId>) {
        match id {
            Some(id) => self.ids.insert(name.into(), id),
            None => self.ids.remove(name),
        };
    }

    /// Takes the ids of another plan's customers.
    pub fn take_ids(&mut self, other: &Self) {
        self.ids = other.ids.clone();
    }
}
