//! The transitions that the controllers' log holds.

use floodwall_model::{Action, ClassSet, Crossing, RuleId, Time, Volume};
use floodwall_wire::delta::Detail;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::Progress;
use crate::policy::Forbidden;

/// A change to the ledger. A decider's commands are harmless when repeated or out of date.
///
/// Logs on disk hold these, so new variants go at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// `Answer` as version 0.1.0 logged it, when hosts shared a cover only within their subnet.
    AnswerWithinSubnets(Vec<Crossing>),
    /// Every enforcer has had this version of the rule set, and had these rules by these times.
    Installed {
        version: u64,
        rules: Vec<(IpNet, Time)>,
    },
    /// Records where floods come from.
    Describe(Vec<(IpNet, Detail)>),
    /// Ends rules and alerts that have been quiet for their hold, each named by its target, id and version.
    Quiet(Vec<(IpNet, RuleId, u64)>),
    Block(Block),
    Withdraw(Withdrawal),
    /// Lets a suppressed target be blocked again.
    Unsuppress(IpNet),
    /// While paused, floods raise alerts. Rules in force stay as they are, and end as usual.
    Pause(bool),
    /// How far the leader's hooks have got.
    Delivered(Progress),
    /// Raises the rule set's version above this one, which edges still have from controllers that lost
    /// their disks.
    Outrank(u64),
    /// What earlier versions logged in place of `Lift`. It ends the rules.
    Unseen(Vec<(IpNet, RuleId, u64)>),
    /// These rules were committed at these times, well after they were proposed.
    Acknowledged(Vec<(IpNet, RuleId, Time)>),
    /// `Answer` as version 0.2.0 logged it, when only adjacent rules shared a cover.
    AnswerAdjacent(Vec<Crossing>),
    /// Takes these rules' filters off the edges. The rules stay in force.
    Lift(Vec<(IpNet, RuleId, u64)>),
    /// Puts lifted filters back, because too much is missing to see their floods.
    Restore(Vec<(IpNet, RuleId, u64)>),
    /// Replaces neighbours with covers until no more than this many rules are left, as far as that can be done.
    Fit(u32),
    /// The edges have dropped this much for these rules in a second, which a controller that restarts must know.
    Peaked(Vec<(IpNet, RuleId, Volume)>),
    /// Starts or widens a rule, or raises an alert, for each.
    Answer(Vec<Crossing>),
}

/// An operator's own rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub target: IpNet,
    pub classes: ClassSet,
    /// `None` follows the customer's row.
    pub action: Option<Action>,
    pub by: String,
    pub comment: String,
}

/// An operator's early end to a rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawal {
    pub id: RuleId,
    /// For how long floods on the target raise only an alert.
    pub suppress_seconds: u32,
    pub by: String,
    pub comment: String,
}

impl Withdrawal {
    /// The suppression for an operator who states none.
    pub const DEFAULT_SUPPRESS_SECONDS: u32 = 300;
}

/// Why an operator's command changed nothing.
#[derive(Clone, Debug, Error, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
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
}
