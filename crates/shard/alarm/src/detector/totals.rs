//! Chooses the proved floods that travel as totals, so that they cannot crowd out a new one.
//!
//! A total of a host or a subnet is as good as its sums, but one of a whole row hides its hosts. A replica that has been behind
//! asks for those too. That flood is then *muted*: its readings are lower bounds, and none of them is quiet.

use std::ops::Range;

use floodwall_model::{ClassSet, Epoch, Time, subnet_of};
use ipnet::IpNet;

use super::Detector;
use super::aside::inside;
use super::series::Slice;
use super::track::{Test, Track};
use super::tree::Node;
use crate::{SECOND, is_wide};

/// With more unanswered proofs than this, a proved flood goes as totals until its proof is stale, and is then proved anew.
/// So does one whose watch is plain or began with an excerpt, or whose replica is behind.
const STORM: usize = 2000;
/// A flood with this many recent sums goes as totals at once, even if they are to be refused.
const HEAVY: usize = 5000;
/// The collectors have stopped a total this long after it was given up.
const ANSWERED: Slice = SECOND / 2;
/// For how long floods stay muted once the replica has caught up.
const MUTED_MS: i64 = 60_000;

impl Detector {
    /// Takes totals of what a rule matches, unless its flood is looked out for or a total could hold other traffic: a
    /// nested row's, or that of a range which is set aside.
    pub(super) fn choose_totals(&mut self, target: IpNet) {
        let is_plain = |prefix: IpNet| prefix == subnet_of(prefix.addr()) || prefix == prefix.addr().into();
        let is_row = || self.plan.customers.row_around(target).is_some_and(|row| row.prefix == target);
        let has_totals = is_plain(target) || (is_wide(target) && is_row());
        let is_carpet = !is_plain(target) && self.mutes_until.is_none();
        let holds_no_other = || {
            [&self.plan, self.plans.newest()]
                .iter()
                .all(|plan| plan.customers.inside(target).all(|row| row.prefix == target))
                && inside(&self.tree.spared, target).next().is_none()
                && inside(&self.tree.rules, target).all(|(ruled, _)| is_plain(ruled))
        };
        let have_begun = self.tree.nodes.get(&target).is_some_and(|node| node.totalled.1 == Slice::MAX);
        let is_heavy = self.tree.nodes.get(&target).is_some_and(|node| node.log.recent().len() >= HEAVY);
        let is_storm = self.agenda.unanswered() > STORM
            || self.is_taking_in_storm()
            || self.ration.is_on
            || self.is_behind;
        let is_allowed =
            is_heavy || self.mutes_until.is_some() || self.spares.allow_totals(have_begun, self.now);
        let may = has_totals && is_allowed && (target == target.addr().into() || holds_no_other());
        let track = self.tree.track(target).filter(|track| may && !track.is_quiet);
        let classes = |track: &mut Track| {
            if is_storm || track.excerpt.is_some() { track.covered(Test::Chosen) } else { track.matched }
        };
        let (classes, present) = (track.map_or(ClassSet::NONE, classes), self.slice(self.now));
        self.watchlist.total(target, if is_carpet { ClassSet::NONE } else { classes });
        if self.tree.track(target).is_some_and(|track| !track.covered(Test::Chosen).is_empty()) {
            self.resume(target, classes);
        }
        if let Some(node) = self.tree.nodes.get_mut(&target) {
            if is_heavy || (self.ration.is_on && !is_plain(target)) {
                self.watchlist.hurry(target);
            }
            let (asked, until) = &mut node.totalled;
            node.is_carpet = is_carpet;
            (*asked, *until) = match classes.is_empty() {
                true => (*asked, (present + ANSWERED).min(*until)),
                false => (classes, Slice::MAX),
            };
        }
    }

    /// Whether a host's new rule is taken to answer a flood that a sibling has proved. Collectors send totals only once every
    /// replica asks, so one that is behind must not wait for a proof of its own.
    pub(super) fn takes_rule_on_trust(&self, target: IpNet) -> bool {
        self.leaves(target)
            || ((self.is_behind || self.watchlist.is_scarce)
                && target.prefix_len() == target.max_prefix_len())
    }

    pub(super) fn review_muting(&mut self) {
        let until = if self.is_behind { Some(self.now.plus_ms(MUTED_MS)) } else { self.mutes_until };
        let was = std::mem::replace(&mut self.mutes_until, until.filter(|until| self.now < *until));
        if was.is_some() != self.mutes_until.is_some() {
            let wide = Vec::from_iter(self.read.iter().copied().filter(|target| is_wide(*target)));
            wide.into_iter().for_each(|target| self.choose_totals(target));
        }
    }

    /// Whether a second of a target may lack some traffic that came only in a muted flood's totals, or that lay beyond its excerpt.
    pub fn is_muted(&self, target: IpNet, epoch: Epoch) -> bool {
        let start = self.slice(Time::start_of(epoch));
        let overlaps = |muted: &Range<Slice>| muted.start < start + SECOND && start < muted.end;
        let is_lacking = self.spares.lacking.overlaps(&(start..start + SECOND));
        let is_muted = |node: &Node| overlaps(&node.muted) || (is_lacking && start < node.totalled.1);
        let track = self.tree.nodes.get(&target).and_then(|node| node.track.as_ref());
        track.is_some_and(|track| self.lacks_rest(track))
            || ((is_lacking || start < self.tree.muted_until) && self.tree.inside(target).any(is_muted))
    }
}
