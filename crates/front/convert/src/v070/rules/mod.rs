//! The ledger of rules, and its commands.

mod attack;
mod command;
mod escalation;
mod journal;
mod ledger;
mod order;
mod rule;
mod sightings;
mod verdict;

pub(crate) use attack::{Attack, LaterFlood};
pub(crate) use command::{Block, Command, Decision, Decisions, Floods, Refusal, StepTo, Withdrawal};
pub(crate) use journal::{Event, EventKind};
pub(crate) use ledger::{HookNews, Hooks, Ledger};
pub(crate) use order::{Measure, Order};
pub(crate) use rule::{Change, EndedBy, Ending, Origin, Rule, Unblocked};
pub(crate) use sightings::Sighting;

pub(crate) use crate::v060::rules::{Description, Packed, Progress, SealKey, flood, prefix};
pub(crate) use crate::v070::policy;
