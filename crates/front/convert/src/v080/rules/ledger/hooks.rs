use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{Lineage, NodeName, Plan, Role, RuleId, Time};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::v080::rules::{Ledger, Progress};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hooks {
    pub(crate) configured: BTreeMap<NodeName, BTreeSet<String>>,
    pub(crate) trouble: BTreeMap<String, String>,
    pub(crate) told: BTreeMap<String, BTreeMap<Subject, Told>>,
    pub(crate) doubts: u64,
    #[serde(default)]
    pub(crate) setbacks: BTreeMap<String, Setbacks>,
    #[serde(default)]
    pub(crate) audited: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Setbacks {
    pub(crate) given_up: Option<(Time, String)>,
    pub(crate) deferred: Option<(Time, String)>,
}

impl Setbacks {
    pub(crate) fn join(self, other: Self) -> Self {
        Self { given_up: self.given_up.max(other.given_up), deferred: self.deferred.max(other.deferred) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Subject {
    Target(IpNet),
    Lone(IpNet, RuleId, Time),
    Incident(RuleId),
}

impl std::fmt::Display for Subject {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Target(target) | Self::Lone(target, ..) => target.fmt(f),
            Self::Incident(id) => id.fmt(f),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Told {
    pub(crate) is_on: bool,
    pub(crate) called_at: Time,
    pub(crate) has_ended: bool,
    pub(crate) packets: u64,
    pub(crate) stray: Option<(Strays, Time)>,
    pub(crate) heard: Option<u64>,
    pub(crate) kept_through: u64,
}

impl Told {
    fn is_spent(&self, position: u64) -> bool {
        !self.is_on && self.has_ended && self.stray.is_none() && self.kept_through <= position
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Strays {
    Offs,
    Ons,
    Both,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum HookNews {
    Configured(NodeName, BTreeSet<String>),
    Trouble(BTreeMap<String, String>),
    Calls(String, Vec<(Subject, Told)>),
    Ends(String, Vec<(Subject, Told)>),
    Setbacks(String, Setbacks),
    Audited(String, u64),
}

impl Ledger {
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
