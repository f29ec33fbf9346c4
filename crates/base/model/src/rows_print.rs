//! Tells one set of customers' rows from another, without holding either.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Plan;

/// It is stored with minutes, so it must stay the same from release to release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowsPrint(u64);

impl RowsPrint {
    pub fn of(plan: &Plan) -> Self {
        plan.customers.rows().ownership
    }

    /// With a row that it lacked, or without one that it had.
    pub fn toggled(self, customer: &str, prefix: IpNet) -> Self {
        let address = match prefix {
            IpNet::V4(prefix) => xxh3_64(&prefix.addr().octets()),
            IpNet::V6(prefix) => xxh3_64(&prefix.addr().octets()),
        };
        Self(self.0 ^ xxh3_64_with_seed(customer.as_bytes(), address ^ u64::from(prefix.prefix_len())))
    }
}
