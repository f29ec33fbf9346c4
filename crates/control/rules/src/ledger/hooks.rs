//! What the ledger keeps for the hooks, beside their events, so that any leader can go on where the last one stopped.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{Lineage, NodeName, Plan, Role, RuleId, Time};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{Event, Ledger, Progress, Rule};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hooks {
    /// The hooks in each controller's files.
    pub configured: BTreeMap<NodeName, BTreeSet<String>>,
    /// Why each failing hook fails.
    pub trouble: BTreeMap<String, String>,
    /// For each hook whose receiver keeps a state, the subjects that it has or may have on.
    pub told: BTreeMap<String, BTreeMap<Subject, Told>>,
    /// Rises whenever a call is put in doubt behind the leader's back, or a rule goes to another incident.
    pub doubts: u64,
    #[serde(default)]
    pub setbacks: BTreeMap<String, Setbacks>,
    /// The last entry of the audit log that each hook which takes those has had.
    #[serde(default)]
    pub audited: BTreeMap<String, u64>,
}

/// What a hook's failed calls mean for later. Each has the time until which it counts, and its cause.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setbacks {
    pub given_up: Option<(Time, String)>,
    /// The receiver has asked not to be called.
    pub deferred: Option<(Time, String)>,
}

impl Setbacks {
    pub fn join(self, other: Self) -> Self {
        Self { given_up: self.given_up.max(other.given_up), deferred: self.deferred.max(other.deferred) }
    }
}

/// What a hook can switch on and off.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    /// A script's ban.
    Target(IpNet),
    /// The page for a rule that is in no incident, by its target, id and time of detection.
    Lone(IpNet, RuleId, Time),
    /// The page for an incident.
    Incident(RuleId),
}

impl Subject {
    /// The page that tells of a rule or an alert.
    pub fn page(rule: &Rule) -> Self {
        let lone = || Self::Lone(rule.target(), rule.id().clone(), rule.detected_at);
        rule.incident.clone().map_or_else(lone, Self::Incident)
    }
}

impl std::fmt::Display for Subject {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Target(target) | Self::Lone(target, ..) => target.fmt(f),
            Self::Incident(id) => id.fmt(f),
        }
    }
}

/// A hook's last call for a subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Told {
    /// It was a `ban` or a `trigger`, and not an `unban` or a `resolve`.
    pub is_on: bool,
    pub called_at: Time,
    pub has_ended: bool,
    /// The rate that a script was given.
    pub packets: u64,
    /// The earlier calls whose ends nobody saw, and when the last of them began.
    pub stray: Option<(Strays, Time)>,
    /// A digest of the rule in the last call that is known to have switched it on.
    pub heard: Option<u64>,
    /// It is kept until the hook has passed this event, or the rule's end would look like that of one unheard of.
    pub kept_through: u64,
}

impl Told {
    fn is_spent(&self, position: u64) -> bool {
        !self.is_on && self.has_ended && self.stray.is_none() && self.kept_through <= position
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Strays {
    Offs,
    Ons,
    Both,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HookNews {
    Configured(NodeName, BTreeSet<String>),
    Trouble(BTreeMap<String, String>),
    /// A hook's calls are about to begin.
    Calls(String, Vec<(Subject, Told)>),
    /// They have ended, perhaps on a controller that no longer leads.
    Ends(String, Vec<(Subject, Told)>),
    Setbacks(String, Setbacks),
    Audited(String, u64),
}

impl Ledger {
    pub fn hooks(&self) -> &Hooks {
        &self.tail.hooks
    }

    pub fn count_events_after(&self, sequence: u64) -> usize {
        self.journal.count_after(sequence)
    }

    /// Those of [`Self::events_after`] that are cheap to read.
    pub fn recent_events_after(&self, sequence: u64) -> impl Iterator<Item = &Event> {
        self.journal.recent_after(sequence)
    }

    /// Whether those are all that there have been.
    pub fn has_recent_events_after(&self, sequence: u64) -> bool {
        sequence + self.journal.recent_after(sequence).len() as u64 == self.journal.sequence
    }

    /// The last event that was dropped before every hook had had it, or zero.
    pub fn last_dropped_event(&self) -> u64 {
        self.journal.dropped
    }

    /// After a restore, hooks have had events and calls that the ledger lacks. So the sequence gets a gap, and goes on with
    /// numbers that none of those had, and each call on record is made again.
    pub(super) fn restore_hooks(&mut self, at: Time) {
        self.journal.sequence = Lineage::first_number(self.journal.sequence, at) - 1;
        self.tail
            .hooks
            .told
            .values_mut()
            .flat_map(BTreeMap::values_mut)
            .for_each(|told| told.has_ended = false);
    }

    pub(super) fn delivered(&mut self, news: &Progress) {
        let before = self.journal.progress.clone();
        self.journal.delivered(news);
        for (hook, told) in &mut self.tail.hooks.told {
            let position = self.journal.progress.of(hook);
            if position != before.of(hook)
                && matches!(told.last_key_value(), Some((Subject::Lone(..) | Subject::Incident(_), _)))
            {
                told.retain(|_, call| !call.is_spent(position));
            }
        }
    }

    pub(super) fn hooked(&mut self, news: &HookNews, plan: &Plan) {
        let hooks = &mut self.tail.hooks;
        match news {
            HookNews::Configured(controller, names) => {
                hooks.configured.insert(controller.clone(), names.clone());
                // A hook that every controller has dropped loses its place, so one that is put back starts afresh.
                let each =
                    || plan.with_role(Role::Controller).map(|member| hooks.configured.get(&member.name));
                let may_be_configured =
                    |hook: &String| each().any(|names| names.is_none_or(|names| names.contains(hook)));
                self.journal.progress.hooks.retain(|hook, _| may_be_configured(hook));
                hooks.setbacks.retain(|hook, _| may_be_configured(hook));
                hooks.audited.retain(|hook, _| may_be_configured(hook));
            }
            HookNews::Audited(hook, number) => {
                let known = hooks.audited.entry(hook.clone()).or_default();
                *known = (*known).max(*number);
            }
            HookNews::Setbacks(hook, new) => {
                let known = hooks.setbacks.remove(hook).unwrap_or_default();
                hooks.setbacks.insert(hook.clone(), known.join(new.clone()));
            }
            HookNews::Trouble(trouble) => hooks.trouble.clone_from(trouble),
            HookNews::Calls(hook, calls) => {
                hooks.told.entry(hook.clone()).or_default().extend(calls.iter().cloned())
            }
            HookNews::Ends(hook, ends) => {
                let (told, position) =
                    (hooks.told.entry(hook.clone()).or_default(), self.journal.progress.of(hook));
                for (subject, end) in ends {
                    let last = told.entry(subject.clone()).or_insert(Told { is_on: false, ..*end });
                    if last.is_on != end.is_on {
                        // It has overtaken the opposite call.
                        (last.has_ended, hooks.doubts) = (false, hooks.doubts + 1);
                    } else if last.called_at == end.called_at {
                        *last = *end;
                    }
                    if last.is_spent(position) {
                        told.remove(subject);
                    }
                }
            }
        }
    }
}
