//! What a plan says of one target, as a digest. A flood that was judged by one plan stands under any other that gives its
//! target the same grounds, so a change of plan voids only the filters that it bears on.

use std::hash::{Hash, Hasher};

use floodwall_model::{Plan, Row, Sieve};
use ipnet::IpNet;
use xxhash_rust::xxh3::Xxh3Default;

use crate::Terms;

/// It is zero for a target that is in no row.
pub fn grounds(plan: &Plan, target: IpNet) -> u32 {
    let is_host = target.prefix_len() == target.max_prefix_len();
    let inside = (!is_host).then(|| plan.customers.inside(target)).into_iter().flatten();
    plan.customers.covering(target).map_or(0, |row| {
        let inside = inside.map(|row| row.prefix).filter(|prefix| *prefix != target);
        of_target(of_row(of_policy(plan), plan.customers.row(row)), inside)
    })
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
    inside.fold(row, |so_far, prefix| digest((so_far, prefix)))
}

fn digest(value: impl Hash) -> u32 {
    let mut hasher = Xxh3Default::new();
    value.hash(&mut hasher);
    hasher.finish() as u32
}
