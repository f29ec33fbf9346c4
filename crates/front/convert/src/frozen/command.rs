//! The ledger's commands.

use ipnet::IpNet;
use serde::Deserialize;

use super::*;

#[derive(Deserialize)]
pub(crate) enum Command {
    Decide(Decisions),
    Installed { version: u64, rules: Vec<(IpNet, Time)> },
    Describe(Vec<(IpNet, Detail)>),
    Quiet(Vec<(IpNet, RuleId, u64)>),
    Replace(Block),
    Withdraw(Withdrawal),
    Unsuppress(IpNet),
    Pause(bool),
    Delivered(Progress),
    Outrank(u64),
    Block(Block),
    Acknowledged(Vec<(IpNet, RuleId, Time)>),
    Evict(Vec<(IpNet, RuleId, u64)>),
    Lift(Vec<(IpNet, RuleId, u64)>),
    Restore(Vec<(IpNet, RuleId, u64)>),
    FitV030(u32),
    Peaked(Vec<(IpNet, RuleId, Volume)>),
    AnswerV030(Vec<Crossing>),
    Escalate(Vec<StepTo>),
    Abilities(Abilities),
    SealWith(SealKey),
    StepDown(Vec<StepTo>),
    Shared(Vec<(IpNet, RuleId, u64, Shares)>),
    Narrow(Vec<(IpNet, RuleId, u64, ClassSet)>),
    Answered(Vec<(IpNet, RuleId)>),
    Hooked(HookNews),
    DateAlerts,
}

#[derive(Deserialize)]
pub(crate) struct StepTo {
    pub(crate) target: IpNet,
    pub(crate) id: RuleId,
    pub(crate) version: u64,
    pub(crate) step: Mitigation,
    pub(crate) size: Volume,
}

#[derive(Deserialize)]
pub(crate) struct Decisions {
    pub(crate) judged: u64,
    pub(crate) list: Vec<Decision>,
    pub(crate) settles: bool,
}

#[derive(Deserialize)]
pub(crate) enum Decision {
    Start { filter: Filter, customer: String, evidence: Crossing, hold_seconds: u32, floods: Floods },
    Widen { target: IpNet, id: RuleId, classes: ClassSet, floods: Floods },
    Alert { customer: String, evidence: Crossing, why: Unblocked },
    Covered(Crossing),
}

#[derive(Default, Deserialize)]
pub(crate) struct Floods {
    pub(crate) crossed: Vec<ClassLimit>,
    pub(crate) is_cover: bool,
    pub(crate) rules: Vec<IpNet>,
    pub(crate) alerts: Vec<IpNet>,
}

#[derive(Deserialize)]
pub(crate) struct Block {
    pub(crate) target: IpNet,
    pub(crate) classes: ClassSet,
    pub(crate) action: Option<Action>,
    pub(crate) by: String,
    pub(crate) comment: String,
}

#[derive(Deserialize)]
pub(crate) struct Withdrawal {
    pub(crate) id: RuleId,
    pub(crate) suppress_seconds: u32,
    pub(crate) by: String,
    pub(crate) comment: String,
}
