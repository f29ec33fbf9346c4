use floodwall_model::{
    Abilities, ClassLimit, ClassSet, Crossing, Filter, Matching, Mitigation, RuleId, Time, Volume,
};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::v080::rules::ledger::MOST_ORDERS;
use crate::v080::rules::policy::Forbidden;
use crate::v080::rules::{Description, HookNews, Measure, Progress, SealKey, Sighting, Unblocked};
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Command {
    Decide(Decisions),
    Installed { version: u64, rules: Vec<(IpNet, Time)> },
    Describe(Vec<(IpNet, RuleId, Description)>),
    Quiet(Vec<(IpNet, RuleId, u64)>),
    Replace(Block),
    Withdraw(Withdrawal),
    Unsuppress(IpNet),
    Pause(bool),
    Delivered(Progress),
    Block(Block),
    Acknowledged(Vec<(IpNet, RuleId, Time)>),
    Evict(Vec<(IpNet, RuleId, u64)>),
    Lift(Vec<(IpNet, RuleId, u64)>),
    Restore(Vec<(IpNet, RuleId, u64)>),
    Peaked(Vec<(IpNet, RuleId, Volume)>),
    Enlarge(Vec<(IpNet, RuleId)>),
    Escalate(Vec<StepTo>),
    Abilities(Abilities),
    SealWith(SealKey),
    StepDown(Vec<StepTo>),
    Narrow(Vec<(IpNet, RuleId, u64)>),
    Sift(Vec<(IpNet, RuleId, u64, ClassSet)>),
    Expire,
    Answered(Vec<(IpNet, RuleId)>),
    HandOver,
    Renew(Vec<(IpNet, RuleId)>),
    Hooked(HookNews),
    Dismiss(Vec<(IpNet, Time)>),
    Sight(Vec<Sighting>),
    Inherit(Vec<(IpNet, RuleId, u64, Matching)>),
    Notice(Vec<(IpNet, Time)>),
    StoodUntil(Vec<RuleId>, Time),
    Matched(Vec<(IpNet, RuleId, Time)>),
    PauseHolds(u64),
    Warn(Vec<crate::v080::rules::WarningNews>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StepTo {
    pub(crate) target: IpNet,
    pub(crate) id: RuleId,
    pub(crate) version: u64,
    pub(crate) step: Mitigation,
    pub(crate) size: Volume,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Decisions {
    pub(crate) judged: u64,
    pub(crate) list: Vec<Decision>,
    pub(crate) settles: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most decisions are starts")]
pub(crate) enum Decision {
    Start { filter: Filter, customer: String, evidence: Crossing, hold_seconds: u32, floods: Floods },
    Widen { target: IpNet, id: RuleId, matching: Matching, floods: Floods },
    Alert { customer: String, evidence: Crossing, why: Unblocked },
    Covered(Crossing),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Floods {
    pub(crate) crossed: Vec<ClassLimit>,
    pub(crate) is_cover: bool,
    pub(crate) rules: Vec<IpNet>,
    pub(crate) alerts: Vec<IpNet>,
    #[serde(default)]
    pub(crate) is_of_large_total: bool,
    #[serde(default)]
    pub(crate) proof: Option<Box<Crossing>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Block {
    pub(crate) target: IpNet,
    pub(crate) measures: Vec<Measure>,
    pub(crate) lasts_seconds: Option<u32>,
    pub(crate) revision: Option<u64>,
    pub(crate) by: String,
    pub(crate) comment: String,
    pub(crate) communities: floodwall_model::Communities,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Withdrawal {
    pub(crate) id: RuleId,
    pub(crate) suppress_seconds: u32,
    pub(crate) revision: Option<u64>,
    pub(crate) by: String,
    pub(crate) comment: String,
}

#[derive(Clone, Debug, Error, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Refusal {
    #[error("{0} cannot be blocked: {1}")]
    Forbidden(IpNet, Forbidden),
    #[error("a rule must match at least one protocol")]
    MatchesNothing,
    #[error("all {0} rules of the budget are in force; withdraw one or raise the budget")]
    Budget(u32),
    #[error("no rule {0} is in force")]
    NoSuchRule(RuleId),
    #[error("{0} is not suppressed")]
    NotSuppressed(IpNet),
    #[error(
        "{target} has rule {id} by {by}, which already stops all of this, and more or for longer; \
         to let traffic through, ask to replace it"
    )]
    WouldUnblock { target: IpNet, id: RuleId, by: String },
    #[error("{by} has changed rule {id} since you looked at it; look at it again")]
    Revised { id: RuleId, by: String },
    #[error("the rule that you looked at on {0} has since been withdrawn, ended or changed; look again")]
    Outdated(IpNet),
    #[error(
        "an order by {by} stops more of `{selector}`, so this one would have no effect; leave that match out, or ask to \
         replace the rule's orders"
    )]
    Outweighed { selector: String, by: String },
    #[error("a rule takes at most {MOST_ORDERS} of operators' matches")]
    TooManyMatches,
    #[error("a match's source is not of the same address family as {0}")]
    OtherFamily(IpNet),
    #[error("the customer's row does not accept `{0}`, so only an admin's token can order it")]
    NoConsent(Mitigation),
    #[error("no edge is set up for `{0}`")]
    NoEdgeCan(Mitigation),
    #[error(
        "since you looked at {0}, its rule, its owner, its row's action, its suppression or a wider rule has changed; look again"
    )]
    Unreviewed(IpNet),
}
