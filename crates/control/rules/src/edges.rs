//! What one controller has heard from each enforcer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use floodwall_model::{Abilities, Epoch, Instant, NodeName, Plan, Role, Time, Volume};
use floodwall_wire::edge::{EdgeReport, INSTALLATIONS, Lacks};
use ipnet::IpNet;

use crate::quiet::REVISABLE_SECONDS;
use crate::{Context, Rule};

/// An enforcer reports every second; after this long it is taken to be out of reach.
const REACH: Duration = Duration::from_secs(3);
/// Contacts this many seconds apart are one stretch, and a report of drops this near to one belongs to it.
const SAME_CONTACT: Epoch = 3;
/// How many stretches are kept for each edge.
const CONTACTS: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct Edge {
    /// Its place in each rule's list of shares. Never used for another edge.
    pub(crate) index: usize,
    /// The second from which it is in the plan, if this controller has known a plan without it.
    pub(crate) added_in: Option<Epoch>,
    installed: VecDeque<(u64, Time)>,
    /// The filters of its version that are not in effect.
    lacks: Lacks,
    /// The filters that it lacked for a while, and since when it has had each.
    made_good: BTreeMap<IpNet, Time>,
    /// When it last worked again, after it lacked every filter.
    recovered_at: Time,
    heard: Option<Instant>,
    /// The recent seconds for which it reported its drops.
    reported: BTreeSet<Epoch>,
    /// The last second of each recent stretch in which some controller was in touch with it.
    contacts: BTreeSet<Epoch>,
    /// The drops in its last report for targets that had no rule yet.
    pub(crate) dropped_ahead: BTreeMap<IpNet, Volume>,
    pub(crate) trouble: Option<String>,
    room_for: Option<u32>,
    pub(crate) parts: Vec<floodwall_wire::edge::Part>,
    free_routes: Option<u32>,
    pub(crate) abilities: Option<Abilities>,
    has_overdue_filters: bool,
}

impl Edge {
    pub(crate) fn handle_report(&mut self, report: &EdgeReport, context: Context<'_>) {
        self.heard = Some(context.instant);
        self.follow_lacks(&report.lacks, context);
        self.trouble.clone_from(&report.trouble);
        self.parts.clone_from(&report.parts);
        (self.room_for, self.free_routes) = (report.room_for, report.free_routes);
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
        if let Some(drops) = &report.drops {
            self.reported.insert(drops.epoch);
            let kept = drops.epoch.saturating_sub(2 * REVISABLE_SECONDS)..=drops.epoch;
            while self.reported.first().is_some_and(|epoch| !kept.contains(epoch)) {
                self.reported.pop_first();
            }
        }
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
        self.version().map(|version| version >= rule.version)
    }

    /// Since when it has had a rule in effect.
    pub(crate) fn has_since(&self, rule: &Rule) -> Option<Time> {
        let given = self.installed_at(rule.first_version).filter(|_| !self.lacks.contains(rule.target()))?;
        Some(given.max(self.recovered_at).max(self.made_good.get(&rule.target()).copied().unwrap_or(given)))
    }

    /// Whether it is known to have lacked one filter in particular at some time from `epoch` on.
    pub(crate) fn has_lacked_since(&self, target: IpNet, epoch: Epoch) -> bool {
        matches!(&self.lacks, Lacks::Only(targets) if targets.contains(&target))
            || self.made_good.get(&target).is_some_and(|at| at.epoch() >= epoch)
    }

    pub(crate) fn handle_contact(&mut self, epoch: Epoch) {
        if self.contacts.range(epoch..=epoch + SAME_CONTACT).next().is_none() {
            self.contacts.retain(|other| !(epoch - SAME_CONTACT..epoch).contains(other));
            self.contacts.insert(epoch);
        }
        if self.contacts.len() > CONTACTS {
            self.contacts.pop_first();
        }
    }

    pub(crate) fn version(&self) -> Option<u64> {
        self.installed.back().map(|(version, _)| *version)
    }

    /// When it first had `version` or a later one.
    pub(crate) fn installed_at(&self, version: u64) -> Option<Time> {
        let index = self.installed.partition_point(|(known, _)| *known < version);
        self.installed.get(index).map(|(_, at)| *at)
    }

    pub(crate) fn is_reachable(&self, now: Instant) -> bool {
        self.heard.is_some_and(|heard| now - heard < REACH)
    }

    pub(crate) fn has_reported(&self, epoch: Epoch) -> bool {
        self.reported.contains(&epoch)
    }

    /// Its silences among `epochs`, in order.
    fn silences<'a>(&'a self, name: &'a NodeName, epochs: Range<Epoch>) -> impl Iterator<Item = Silence<'a>> {
        let (mut last_report, mut last_whole) = (None, None);
        self.reported.iter().copied().map(Some).chain([None]).filter_map(move |next_report| {
            let from = last_report.map_or(epochs.start, |last: Epoch| epochs.start.max(last + 1));
            let seconds = from..next_report.map_or(epochs.end, |next| epochs.end.min(next));
            let silence = (!seconds.is_empty())
                .then(|| self.silence(name, seconds, [last_report, last_whole, next_report], epochs.end));
            if last_report.is_some_and(|last| Some(last + 1) == next_report) {
                last_whole = next_report;
            }
            last_report = next_report;
            silence
        })
    }

    /// The silence that it is in, or that would begin now.
    fn silence_from<'a>(&'a self, name: &'a NodeName, now: Epoch) -> Silence<'a> {
        let last_whole = self.reported.iter().copied().rfind(|epoch| self.has_reported(epoch - 1));
        self.silence(name, now..now + 1, [self.reported.last().copied(), last_whole, None], now)
    }

    fn silence<'a>(
        &'a self,
        name: &'a NodeName,
        seconds: Range<Epoch>,
        [last_report, last_whole, next_report]: [Option<Epoch>; 3],
        now: Epoch,
    ) -> Silence<'a> {
        let met = self.contacts.range(..=next_report.unwrap_or(now) - SAME_CONTACT).next_back().copied();
        let last_word =
            met.filter(|met| last_report.is_none_or(|last| last + SAME_CONTACT <= *met)).or(last_report);
        Silence { name, edge: self, seconds, last_report, last_word, last_whole, next_report }
    }
}

/// Seconds in a row for which an edge has not said what it dropped.
pub(crate) struct Silence<'a> {
    pub(crate) name: &'a NodeName,
    pub(crate) edge: &'a Edge,
    pub(crate) seconds: Range<Epoch>,
    pub(crate) last_report: Option<Epoch>,
    /// The same, unless it was in touch with a controller later, and left again without a report.
    pub(crate) last_word: Option<Epoch>,
    /// The last second that it reported whole. The first after a silence may be only a part.
    pub(crate) last_whole: Option<Epoch>,
    pub(crate) next_report: Option<Epoch>,
}

/// The enforcers of the newest plan.
#[derive(Debug, Default)]
pub(crate) struct Edges {
    plan_version: Option<u64>,
    indexes_used: usize,
    pub(crate) by_name: BTreeMap<NodeName, Edge>,
}

impl Edges {
    pub(crate) fn follow(&mut self, plan: &Plan) {
        let added_in = self.plan_version.map(|_| plan.from);
        if self.plan_version.replace(plan.version) != Some(plan.version) {
            let mut known = std::mem::take(&mut self.by_name);
            for member in plan.with_role(Role::Enforcer) {
                let edge = known.remove(&member.name).unwrap_or_else(|| {
                    self.indexes_used += 1;
                    Edge { index: self.indexes_used - 1, added_in, ..Edge::default() }
                });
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
        in_reach.filter_map(|edge| edge.dropped_ahead.get(&target).copied()).sum()
    }

    /// The version that every edge has. With no edges, that is none.
    pub(crate) fn common_version(&self) -> u64 {
        self.by_name.values().map(|edge| edge.version().unwrap_or(0)).min().unwrap_or(0)
    }

    /// When the last edge had a rule in effect, if all have.
    pub(crate) fn installed_at(&self, rule: &Rule) -> Option<Time> {
        let each: Option<Vec<_>> = self.by_name.values().map(|edge| edge.has_since(rule)).collect();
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

    /// Every edge's silences among `epochs`, by their first seconds.
    pub(crate) fn silences(&self, epochs: Range<Epoch>) -> Vec<Silence<'_>> {
        let each = self.by_name.iter().flat_map(|(name, edge)| edge.silences(name, epochs.clone()));
        let mut silences: Vec<_> = each.collect();
        silences.sort_by_key(|silence| silence.seconds.start);
        silences
    }

    /// How every edge would stand if nothing more were heard of it, by name.
    pub(crate) fn silences_from(&self, now: Epoch) -> Vec<Silence<'_>> {
        self.by_name.iter().map(|(name, edge)| edge.silence_from(name, now)).collect()
    }

    pub(crate) fn forget_seconds(&mut self) {
        self.by_name.values_mut().for_each(|edge| (edge.reported, edge.contacts) = Default::default());
    }
}
