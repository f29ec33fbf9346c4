//! What has been committed that may forbid a provisional filter.
//!
//! A rule's end forbids only its own target, but a pause or a new plan may forbid any. Versions count both alike. So
//! where as many rules went as the count rose by, there was nothing else. Rules end many times a second, and an edge
//! that alone heard a dying leader's last commit must still take the other controllers' filters.

use std::collections::BTreeMap;

use floodwall_rules::version::{restricted_since, restrictions_between};
use ipnet::IpNet;

/// The most ends that are told apart.
const ENDS: usize = 4096;

#[derive(Debug, Default)]
pub(crate) struct Restrictions {
    /// Up to this version, anything may have been forbidden.
    of_all: u64,
    /// Since then, by which version each target's rule had ended.
    ends: BTreeMap<IpNet, u64>,
}

impl Restrictions {
    /// Takes a step from one committed set, if there was one, to the next, in which these targets' rules `ended`.
    pub(crate) fn handle_step(&mut self, from: Option<u64>, to: u64, ended: Vec<IpNet>) {
        let only_ends = from.is_some_and(|from| restrictions_between(from, to) == ended.len() as u64);
        if only_ends && self.ends.len() < ENDS {
            self.ends.extend(ended.into_iter().map(|target| (target, to)));
        } else {
            *self = Self { of_all: to, ends: BTreeMap::new() };
        }
    }

    /// Whether a filter that was `judged` against that version may have been forbidden since.
    pub(crate) fn may_forbid(&self, target: IpNet, judged: u64) -> bool {
        restricted_since(judged, self.ends.get(&target).copied().unwrap_or(self.of_all))
    }
}
