//! What the ledger keeps for the hooks, beside their events, so that any leader can go on where the last one stopped.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{NodeName, Plan, Role, Time};
use floodwall_policy as policy;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::Ledger;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hooks {
    /// The hooks in each controller's files.
    pub configured: BTreeMap<NodeName, BTreeSet<String>>,
    /// Why each failing hook fails.
    pub trouble: BTreeMap<String, String>,
    /// For each script that bans, the targets that it has or may have banned.
    pub bans: BTreeMap<String, BTreeMap<IpNet, Ban>>,
}

/// A script's last call for a target.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ban {
    /// It was a `ban`, and not an `unban`.
    pub is_on: bool,
    pub called_at: Time,
    pub has_ended: bool,
    /// The rate that the script was given.
    pub packets: u64,
    /// The earlier calls whose ends nobody saw, and when the last of them began.
    pub stray: Option<(Strays, Time)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Strays {
    Unbans,
    Bans,
    Both,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HookNews {
    Configured(NodeName, BTreeSet<String>),
    Trouble(BTreeMap<String, String>),
    /// A script's calls. `None` forgets a target.
    Calls(String, Vec<(IpNet, Option<Ban>)>),
    /// A restore may have lost a script's last calls for these targets. Whichever call is due for each is then made.
    Doubted(String, Vec<IpNet>),
}

impl Ledger {
    pub fn hooks(&self) -> &Hooks {
        &self.tail.hooks
    }

    /// After a restore, scripts have had calls that the record lacks. So each call in it is made again.
    pub(super) fn doubt_bans(&mut self) {
        self.tail
            .hooks
            .bans
            .values_mut()
            .flat_map(BTreeMap::values_mut)
            .for_each(|ban| ban.has_ended = false);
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
                        // An enforcer named it, and must not get a script called for what no rule could block.
                        bans.insert(*target, forgotten);
                    }
                }
            }
        }
    }
}
