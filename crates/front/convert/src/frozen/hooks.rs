//! What the ledger kept for the hooks.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::*;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Hooks {
    pub(crate) configured: BTreeMap<NodeName, BTreeSet<String>>,
    pub(crate) trouble: BTreeMap<String, String>,
    pub(crate) bans: BTreeMap<String, BTreeMap<IpNet, Ban>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Ban {
    pub(crate) is_on: bool,
    pub(crate) called_at: Time,
    pub(crate) has_ended: bool,
    pub(crate) packets: u64,
    pub(crate) stray: Option<(Strays, Time)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Strays {
    Unbans,
    Bans,
    Both,
}

#[derive(Clone, Deserialize)]
pub(crate) enum HookNews {
    Configured(NodeName, BTreeSet<String>),
    Trouble(BTreeMap<String, String>),
    Calls(String, Vec<(IpNet, Option<Ban>)>),
    Doubted(String, Vec<IpNet>),
}

impl Ledger {
    pub(crate) fn doubt_bans(&mut self) {
        self.tail
            .hooks
            .bans
            .values_mut()
            .flat_map(BTreeMap::values_mut)
            .for_each(|ban| ban.has_ended = false);
    }

    pub(crate) fn hooked(&mut self, news: &HookNews, plan: &Plan) {
        let hooks = &mut self.tail.hooks;
        match news {
            HookNews::Configured(controller, names) => {
                hooks.configured.insert(controller.clone(), names.clone());
                let each =
                    || plan.with_role(Role::Controller).map(|member| hooks.configured.get(&member.name));
                let may_be_configured =
                    |hook: &String| each().any(|names| names.is_none_or(|names| names.contains(hook)));
                self.journal.progress.hooks.retain(|hook, _| may_be_configured(hook));
            }
            HookNews::Trouble(trouble) => hooks.trouble.clone_from(trouble),
            HookNews::Calls(hook, calls) => {
                let bans = hooks.bans.entry(hook.clone()).or_default();
                for (target, ban) in calls {
                    match ban {
                        Some(ban) => bans.insert(*target, *ban),
                        None => bans.remove(target),
                    };
                }
            }
            HookNews::Doubted(hook, targets) => {
                let bans = hooks.bans.entry(hook.clone()).or_default();
                let forgotten = Ban {
                    is_on: true,
                    called_at: Time::default(),
                    has_ended: false,
                    packets: 0,
                    stray: None,
                };
                for target in targets {
                    if let Some(ban) = bans.get_mut(target) {
                        ban.has_ended = false;
                    } else if policy::permit(plan, *target).is_ok() {
                        bans.insert(*target, forgotten);
                    }
                }
            }
        }
    }
}
