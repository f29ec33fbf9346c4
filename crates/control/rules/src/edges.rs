//! What one controller has heard from each enforcer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use floodwall_account::KEPT_SECONDS;
use floodwall_model::{Abilities, Epoch, Instant, NodeName, Plan, Role, Time, Volume};
use floodwall_wire::edge::{EdgeReport, INSTALLATIONS, Lacks};
use ipnet::IpNet;

use crate::ahead::Ahead;
use crate::summed::Summed;
use crate::{Context, Ledger, Rule};

/// An enforcer reports every second; after this long it is taken to be out of reach.
const REACH: Duration = Duration::from_secs(3);
/// An edge that is behind is only catching up if it has installed something in this time.
const STALL_MS: i64 = 10_000;

#[derive(Debug, Default)]
pub(crate) struct Edge {
    installed: VecDeque<(u64, Time)>,
    ahead: Ahead,
    /// The filters of its version that are not in effect.
    lacks: Lacks,
    /// The filters that it lacked for a while, and since when it has had each.
    made_good: BTreeMap<IpNet, Time>,
    /// When it last worked again, after it lacked every filter.
    recovered_at: Time,
    heard: Option<Instant>,
    /// The recent seconds for which it reported its drops.
    reported: BTreeSet<Epoch>,
    /// The drops in its last report for targets that had no rule yet.
    pub(crate) dropped_ahead: BTreeMap<IpNet, Volume>,
    /// The same, while its drops go through a replica.
    pub(crate) summed: Option<Summed>,
    pub(crate) trouble: Option<String>,
    room_for: Option<u32>,
    pub(crate) parts: Vec<floodwall_wire::edge::Part>,
    pub(crate) coarse: Vec<IpNet>,
    free_routes: Option<u32>,
    routes_per_second: Option<u32>,
    pub(crate) abilities: Option<Abilities>,
    has_overdue_filters: bool,
}

impl Edge {
    pub(crate) fn handle_report(&mut self, report: &EdgeReport, context: Context<'_>) {
        self.heard = Some(context.instant);
        self.follow_lacks(&report.lacks, context);
        self.trouble.clone_from(&report.trouble);
        self.parts.clone_from(&report.parts);
        self.coarse.clone_from(&report.coarse);
        (self.room_for, self.free_routes) = (report.room_for, report.free_routes);
        self.routes_per_second = report.routes_per_second;
        self.abilities = Some(report.abilities);
        self.has_overdue_filters = report.has_overdue_filters;
        for &(version, at) in &report.installed {
            // An enforcer that lost its disk starts again from a lower version.
            self.installed.retain(|(known, _)| *known <= version);
            if self.version() != Some(version) {
                self.installed.push_back((version, at));
            }
        }
        self.installed.drain(..self.installed.len().saturating_sub(INSTALLATIONS));
        self.ahead.handle_report(report.queued.as_ref(), context.now);
        if let Some(drops) = &report.drops {
            self.summed.take_if(|_| !report.are_drops_shared);
            self.reported.insert(drops.epoch);
            let kept = drops.epoch.saturating_sub(KEPT_SECONDS)..=drops.epoch;
            while self.reported.first().is_some_and(|epoch| !kept.contains(epoch)) {
                self.reported.pop_first();
            }
        }
    }

    /// What it last dropped in a second for a target that had no rule yet.
    pub(crate) fn dropped_ahead(&self, target: IpNet) -> Option<Volume> {
        self.dropped_ahead.get(&target).copied().or_else(|| self.summed.as_ref()?.dropped_ahead(target))
    }

    fn follow_lacks(&mut self, lacks: &Lacks, Context { ledger, now, .. }: Context<'_>) {
        if self.lacks == *lacks {
            return;
        }
        match std::mem::replace(&mut self.lacks, lacks.clone()) {
            Lacks::All => self.recovered_at = now,
            Lacks::Only(lacked) => self.made_good.extend(lacked.into_iter().map(|target| (target, now))),
        }
        self.made_good.retain(|target, _| ledger.rule(*target).is_some());
    }

    /// Whether a rule's filter, as it now is, was in effect when the edge last reported. `None` if it has not said.
    pub(crate) fn has(&self, rule: &Rule) -> Option<bool> {
        if self.lacks.contains(rule.target()) {
            return Some(false);
        }
        self.version()
            .map(|version| version >= rule.version || self.ahead.since(rule.target(), rule.version).is_some())
    }

    /// How many rules it has said are not wholly in effect.
    pub(crate) fn lacking(&self, ledger: &Ledger) -> usize {
        match &self.lacks {
            Lacks::All => ledger.rules().len(),
            Lacks::Only(targets) => targets.len().min(ledger.rules().len()),
        }
    }

    /// Whether it had any part of a rule in effect when it last reported. The ledger speaks for one that has not.
    pub(crate) fn carries(&self, rule: &Rule) -> bool {
        self.has(rule).unwrap_or(rule.installed_at.is_some())
            || self.parts.binary_search_by_key(&rule.target(), |part| part.target).is_ok()
    }

    /// Since when it has had a rule in effect.
    pub(crate) fn has_since(&self, rule: &Rule) -> Option<Time> {
        self.in_effect_since(rule.target(), rule.first_version)
    }

    /// Since when it has had a target's filter in effect as it was in `version` or later.
    fn in_effect_since(&self, target: IpNet, version: u64) -> Option<Time> {
        let given = self.installed_at(version).into_iter().chain(self.ahead.since(target, version)).min();
        let given = given.filter(|_| !self.lacks.contains(target))?;
        Some(given.max(self.recovered_at).max(self.made_good.get(&target).copied().unwrap_or(given)))
    }

    pub(crate) fn version(&self) -> Option<u64> {
        self.installed.back().map(|(version, _)| *version)
    }

    /// When it first had `version` or a later one.
    pub(crate) fn installed_at(&self, version: u64) -> Option<Time> {
        let index = self.installed.partition_point(|(known, _)| *known < version);
        self.installed.get(index).map(|(_, at)| *at)
    }

    /// Whether it has no filter in effect, or lacks `version` and is getting no nearer to it.
    pub(crate) fn is_stalled(&self, version: u64, now: Time) -> bool {
        let (held, since) = self.installed.back().copied().unwrap_or_default();
        self.lacks == Lacks::All || (held < version && now.ms_since(since) > STALL_MS)
    }

    pub(crate) fn is_failing(&self) -> bool {
        self.lacks == Lacks::All && self.trouble.is_some()
    }

    pub(crate) fn is_reachable(&self, now: Instant) -> bool {
        self.heard.is_some_and(|heard| now - heard < REACH)
    }

    pub(crate) fn has_reported(&self, epoch: Epoch) -> bool {
        self.reported.contains(&epoch)
    }
}

/// The enforcers of the newest plan.
#[derive(Debug, Default)]
pub(crate) struct Edges {
    plan_version: Option<u64>,
    pub(crate) by_name: BTreeMap<NodeName, Edge>,
}

impl Edges {
    pub(crate) fn follow(&mut self, plan: &Plan) {
        if self.plan_version.replace(plan.version) != Some(plan.version) {
            let mut known = std::mem::take(&mut self.by_name);
            for member in plan.with_role(Role::Enforcer) {
                let edge = known.remove(&member.name).unwrap_or_default();
                self.by_name.insert(member.name.clone(), edge);
            }
        }
    }

    /// How many rules the fullest edge has room for, if one in reach is full.
    pub(crate) fn room_for(&self, now: Instant) -> Option<u32> {
        self.by_name.values().filter(|edge| edge.is_reachable(now)).filter_map(|edge| edge.room_for).min()
    }

    /// How many more routes the fullest edge in reach has for ordinary floods, if any edge counts routes.
    pub(crate) fn free_routes(&self, now: Instant) -> Option<u32> {
        self.by_name.values().filter(|edge| edge.is_reachable(now)).filter_map(|edge| edge.free_routes).min()
    }

    /// The pace of the slowest edge in reach that states one.
    pub(crate) fn routes_per_second(&self, now: Instant) -> Option<u32> {
        let in_reach = self.by_name.values().filter(|edge| edge.is_reachable(now));
        in_reach.filter_map(|edge| edge.routes_per_second).min()
    }

    /// Whether an edge in reach has held a provisional filter for longer than a commit should take.
    pub(crate) fn has_overdue_filters(&self, now: Instant) -> bool {
        self.by_name.values().any(|edge| edge.has_overdue_filters && edge.is_reachable(now))
    }

    /// What some edge can do beyond filtering. One that has not been heard may be behind any of what was `known`.
    pub(crate) fn abilities(&self, known: Abilities) -> Abilities {
        let each = self.by_name.values().map(|edge| edge.abilities.unwrap_or(known));
        each.fold(Abilities::NONE, Abilities::union)
    }

    /// What the edges in reach last dropped in a second for a target that has no rule.
    pub(crate) fn dropped_ahead(&self, target: IpNet, now: Instant) -> Volume {
        let in_reach = self.by_name.values().filter(|edge| edge.is_reachable(now));
        in_reach.filter_map(|edge| edge.dropped_ahead(target)).sum()
    }

    /// The version that every edge has. With no edges, that is none.
    pub(crate) fn common_version(&self) -> u64 {
        self.by_name.values().map(|edge| edge.version().unwrap_or(0)).min().unwrap_or(0)
    }

    /// The version of which every edge may have some filters.
    pub(crate) fn commonly_known_version(&self) -> u64 {
        self.by_name
            .values()
            .map(|edge| edge.version().max(edge.ahead.version()).unwrap_or(0))
            .min()
            .unwrap_or(0)
    }

    /// When the last edge had a target's filter of some version in effect, if all have.
    pub(crate) fn installed_at(&self, target: IpNet, version: u64) -> Option<Time> {
        let each: Option<Vec<_>> =
            self.by_name.values().map(|edge| edge.in_effect_since(target, version)).collect();
        each?.into_iter().max()
    }

    /// When the first edge had `version`, as far as is known.
    pub(crate) fn first_installed_at(&self, version: u64) -> Option<Time> {
        self.by_name.values().filter_map(|edge| edge.installed_at(version)).min()
    }

    /// Whether some edge was heard in every one of `epochs`, or there are none to hear.
    pub(crate) fn were_heard_throughout(&self, epochs: Range<Epoch>) -> bool {
        let was_heard = |edge: &Edge| epochs.clone().all(|epoch| edge.has_reported(epoch));
        self.by_name.is_empty() || self.by_name.values().any(was_heard)
    }

    pub(crate) fn forget_seconds(&mut self) {
        self.by_name.values_mut().for_each(|edge| (edge.reported, edge.summed) = Default::default());
    }
}
