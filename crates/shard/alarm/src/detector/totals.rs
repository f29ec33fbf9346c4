//! Chooses the proved floods that travel as totals, so that they cannot crowd out a new one.
//!
//! A total of a host or a subnet is as good as its sums. But one of a whole row hides its hosts, and under dual export
//! a total may hold a record twice. A replica that has been behind asks for those too, and takes the latter only as a sign that the
//! flood goes on. That flood is then *muted*: its readings are lower bounds, and none of them is quiet.

use std::ops::Range;

use floodwall_model::{ClassSet, Epoch, Time, subnet_of};
use ipnet::IpNet;

use super::Detector;
use super::aside::inside;
use super::series::Slice;
use super::track::{Test, Track};
use crate::{SECOND, is_wide};

/// With more unanswered proofs than this, a proved flood goes as totals until its proof is stale, and is then proved anew.
const STORM: usize = 2000;
/// For how long floods stay muted once the replica has caught up.
const MUTED_MS: i64 = 60_000;

impl Detector {
    /// Takes totals of what a rule matches, unless its flood is looked out for or a total could hold other traffic: a
    /// nested row's, or that of a range which is set aside.
    pub(super) fn choose_totals(&mut self, target: IpNet) {
        let is_plain = |prefix: IpNet| prefix == subnet_of(prefix.addr()) || prefix == prefix.addr().into();
        let is_row = || self.plan.customers.row_around(target).is_some_and(|row| row.prefix == target);
        let has_totals = match self.mutes_until {
            Some(_) => is_plain(target) || (is_wide(target) && is_row()),
            None => is_plain(target) && !self.has_dual_export,
        };
        let holds_no_other = || {
            [&self.plan, self.plans.newest()]
                .iter()
                .all(|plan| plan.customers.inside(target).all(|row| row.prefix == target))
                && inside(&self.tree.spared, target).next().is_none()
                && inside(&self.tree.rules, target).all(|(ruled, _)| is_plain(ruled))
        };
        let may = has_totals && (target == target.addr().into() || holds_no_other());
        let track = self.tree.track(target).filter(|track| may && !track.is_quiet);
        let is_storm = self.repeats.len() > STORM;
        let classes = |track: &mut Track| if is_storm { track.covered(Test::Chosen) } else { track.matched };
        self.watchlist.total(target, track.map_or(ClassSet::NONE, classes));
    }

    pub(super) fn review_muting(&mut self) {
        let until = if self.is_behind { Some(self.now.plus_ms(MUTED_MS)) } else { self.mutes_until };
        let was = std::mem::replace(&mut self.mutes_until, until.filter(|until| self.now < *until));
        if was.is_some() != self.mutes_until.is_some() {
            self.read.clone().into_iter().for_each(|target| self.choose_totals(target));
        }
    }

    /// Whether a second of a target may lack some traffic that came only in a muted flood's totals.
    pub fn is_muted(&self, target: IpNet, epoch: Epoch) -> bool {
        let start = self.slice(Time::start_of(epoch));
        let overlaps = |muted: &Range<Slice>| muted.start < start + SECOND && start < muted.end;
        start < self.tree.muted_until && self.tree.inside(target).any(|node| overlaps(&node.muted))
    }
}
