//! The ledger of rules, and its commands.

mod attack;
mod command;
mod description;
mod escalation;
pub(crate) mod flood;
mod journal;
mod ledger;
mod order;
mod packed;
pub(crate) mod prefix;
mod rule;
mod sightings;
mod verdict;
mod warrant;

pub(crate) use crate::v060::policy;
pub(crate) use attack::Attack;
pub(crate) use command::{Block, Command, Decision, Decisions, Floods, Refusal, StepTo, Withdrawal};
pub(crate) use description::Description;
pub(crate) use description::{Facet, Part, Parts};
pub(crate) use journal::{Event, EventKind, Progress};
pub(crate) use ledger::{Attacks, Strays, Subject, Told};
pub(crate) use ledger::{HookNews, Hooks, Ledger};
pub(crate) use order::{Measure, Order};
pub(crate) use packed::Packed;
pub(crate) use rule::{Change, EndedBy, Ending, Origin, Rule, Unblocked};
pub(crate) use sightings::Sighting;
pub(crate) use warrant::SealKey;
