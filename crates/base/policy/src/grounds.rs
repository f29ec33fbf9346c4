//! What a plan says of one target, as a digest. A flood that was judged by one plan stands under any other that gives its
//! target the same grounds, so a change of plan voids only the filters that it bears on.

use std::hash::{Hash, Hasher};

use floodwall_model::{Plan, Row, Sieve};
use ipnet::IpNet;
use xxhash_rust::xxh3::Xxh3Default;

use crate::Terms;

/// It is zero for a target that is in no row.
pub fn grounds(plan: &Plan, target: IpNet) -> u32 {
    let row = plan.customers.row_around(target);
    row.map_or(0, |row| digest((of_row(of_policy(plan), row), crate::interior(plan, row, target).rows)))
}

pub(crate) fn of_policy(plan: &Plan) -> u32 {
    let mut sieve = Sieve::of(plan);
    sieve.plan = 0;
    digest((sieve, plan.policy.alert_only))
}

pub(crate) fn of_row(policy: u32, row: &Row) -> u32 {
    digest((policy, &row.limits, Terms::of(row)))
}

/// The narrower rows `inside` a target take their traffic away from it.
pub(crate) fn of_target(row: u32, inside: impl Iterator<Item = IpNet>) -> u32 {
    digest((row, of_inner(inside)))
}

pub(crate) fn of_inner(prefixes: impl Iterator<Item = IpNet>) -> u64 {
    let mut hasher = Xxh3Default::new();
    prefixes.for_each(|prefix| prefix.hash(&mut hasher));
    hasher.finish()
}

fn digest(value: impl Hash) -> u32 {
    let mut hasher = Xxh3Default::new();
    value.hash(&mut hasher);
    hasher.finish() as u32
}
