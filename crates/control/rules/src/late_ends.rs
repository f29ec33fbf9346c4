//! Dates the ends of rules that were committed long after they were proposed, since their filters stood until then.
//!
//! This controller's own news of a commit may be old. So an end is late only if no edge had heard of it from another by then,
//! or if this controller committed it itself.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use floodwall_model::{NodeName, Role, Time};

use crate::edges::{Edge, Edges};
use crate::{Command, Context, Decider, Ending, Ledger, Rule};

/// Edges that were not heard at a commit have this long to say what they had then.
const ANSWER_MS: i64 = 2000;
/// Hooks wait no longer than this for an end's date.
const HOLD_MS: i64 = 2 * ANSWER_MS;
/// A doubt that is this old is given up, since the account no longer has the seconds in question.
const GIVE_UP_MS: i64 = 1000 * floodwall_account::KEPT_SECONDS;

/// Some versions of the rule set, which no edge is known to have had when this controller learned of them.
#[derive(Debug)]
struct Unheard {
    versions: RangeInclusive<u64>,
    known_at: Time,
    /// The edges that have yet to say.
    awaited: BTreeSet<NodeName>,
    /// From when enough edges have said.
    vouched_at: Option<Time>,
    /// The controller had just started, and would take a single edge that was cut off for them all.
    needs_all: bool,
    /// It has led without a break since before they were committed.
    is_own: bool,
}

impl Unheard {
    fn misdates(&self, rule: &Rule) -> bool {
        let is_late = |it: &Ending| {
            self.versions.contains(&it.version) && self.known_at.ms_since(it.at) > Ending::PROMPT_MS
        };
        rule.ending.as_ref().is_some_and(is_late) && !rule.is_alert() && !rule.is_lifted()
    }

    /// The rules that ended in them, and that the ledger dates too early.
    fn misdated<'a>(&self, ledger: &'a Ledger) -> impl Iterator<Item = &'a Rule> {
        (ledger.history().map(|rule| &**rule))
            .take_while(|rule| rule.ending.as_ref().is_none_or(|it| it.version >= *self.versions.start()))
            .filter(|rule| self.misdates(rule))
    }

    fn is_sure(&self, now: Time) -> bool {
        self.vouched_at.is_some_and(|at| at <= now)
            || (self.is_own && now.ms_since(self.known_at) >= ANSWER_MS)
    }
}

#[derive(Debug, Default)]
pub(crate) struct LateEnds {
    /// The version of the rule set whose ends have been looked at.
    version: Option<u64>,
    leads: bool,
    unheard: Vec<Unheard>,
}

impl LateEnds {
    /// Call it before the edges are told of a commit.
    pub(crate) fn handle_commit(&mut self, edges: &Edges, context: Context<'_>) {
        let Context { ledger, now, .. } = context;
        if context.is_tentative {
            return;
        }
        self.unheard.retain(|it| {
            (it.is_sure(now) || now.ms_since(it.known_at).abs() < GIVE_UP_MS)
                && it.misdated(ledger).next().is_some()
        });
        let (before, all) = (self.version.replace(ledger.version()), || edges.by_name.values());
        if before >= Some(ledger.version()) {
            return;
        }
        let mut new = Unheard {
            versions: all().filter_map(Edge::version).chain(before).max().unwrap_or(0) + 1..=ledger.version(),
            known_at: now,
            awaited: BTreeSet::new(),
            vouched_at: None,
            needs_all: before.is_none(),
            is_own: self.leads && before.is_some(),
        };
        if new.misdated(ledger).next().is_none() {
            return;
        }
        let has_said = |edge: &Edge| {
            let is_heard = if before.is_some() {
                edge.has_reported(now.epoch() - 2)
            } else {
                edge.is_reachable(context.instant)
            };
            is_heard && edge.version().is_some()
        };
        let names = context.plan.with_role(Role::Enforcer).map(|it| it.name.clone());
        new.awaited.extend(names.filter(|name| !edges.by_name.get(name).is_some_and(has_said)));
        new.vouched_at = (all().any(has_said) && (!new.needs_all || new.awaited.is_empty())).then_some(now);
        self.unheard.push(new);
    }

    /// Takes an edge's latest versions and their times, which it repeats to a controller that was away.
    pub(crate) fn handle_installed(&mut self, edge: &NodeName, installed: &[(u64, Time)], now: Time) {
        let Some(oldest) = installed.first() else { return };
        for it in &mut self.unheard {
            if it.awaited.remove(edge) {
                // It may have had any version up to the oldest that it names.
                let (had, _) = installed.iter().rfind(|(_, at)| *at < it.known_at).unwrap_or(oldest);
                it.versions = had.saturating_add(1).max(*it.versions.start())..=*it.versions.end();
                let by_some = (!it.needs_all).then(|| now.plus_ms(ANSWER_MS));
                it.vouched_at = it.awaited.is_empty().then_some(now).or(it.vouched_at).or(by_some);
            }
        }
    }

    pub(crate) fn commands(&self, Context { ledger, now, .. }: Context<'_>) -> impl Iterator<Item = Command> {
        self.unheard.iter().filter(move |it| it.is_sure(now)).filter_map(|it| {
            let late = Vec::from_iter(it.misdated(ledger).map(|rule| rule.id().clone()));
            (!late.is_empty()).then_some(Command::StoodUntil(late, it.known_at))
        })
    }
}

impl Decider {
    /// A stretch of this controller's leading has begun or ended.
    pub fn handle_lead(&mut self, leads: bool, context: Context<'_>) {
        self.late_ends.handle_commit(&self.edges, context);
        self.late_ends.unheard.iter_mut().for_each(|it| it.is_own = false);
        self.late_ends.leads = leads;
    }

    /// The first version of the rule set whose ends may be about to get later dates, so that hooks should not hear of them yet.
    pub fn undated_from(&self, now: Time) -> u64 {
        let recent =
            self.late_ends.unheard.iter().filter(|it| (0..HOLD_MS).contains(&now.ms_since(it.known_at)));
        recent.map(|it| *it.versions.start()).fold(self.late_ends.version.map_or(0, |it| it + 1), u64::min)
    }
}
