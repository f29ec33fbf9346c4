//! The life of a block rule, from evidence to withdrawal. Nothing here does I/O.
//!
//! The [`Ledger`] is the state that the controllers replicate; it changes only by a [`Command`]. Each
//! controller also has a [`Decider`] of its own, which hears the aggregators and the edges and its
//! [`Counts`] of quiet seconds, and says which commands the leader should propose. [`policy`] says what may be blocked at all,
//! and the enforcers consult it again.

mod ahead;
mod attack;
mod budget;
mod command;
mod covered;
mod decider;
mod description;
mod edges;
mod escalation;
mod expiry;
mod flood;
mod installations;
mod journal;
mod late_ends;
mod ledger;
mod order;
mod orphans;
mod packed;
mod pending;
mod picks;
mod prefix;
mod proposals;
mod quiet;
mod reprieve;
mod rule;
mod sight;
mod sightings;
mod spans;
mod storm;
mod summed;
mod turns;
mod verdict;
mod view;
mod warnings;
mod warrant;

pub use attack::{Answer, Attack, LaterFlood};
pub use command::{Block, Command, Decision, Decisions, Floods, Refusal, StepTo, Withdrawal};
pub use decider::{Context, Decider};
pub use description::{Description, Facet, Part, Parts};
pub use flood::PROPOSE_WITHIN;
pub use floodwall_policy as policy;
use floodwall_policy::is_fresh;
pub use journal::{Event, EventKind, Progress};
pub use ledger::notes::Covered;
pub use ledger::{
    Attacks, Gravity, HookNews, Hooks, Incident, Ledger, MOST_ORDERS, Setbacks, Strays, Subject, Told,
};
pub use order::{Measure, Order};
pub use packed::Packed;
pub use pending::ASSENT_HOLDS;
pub use quiet::{Counted, Counts, Held};
pub use rule::{Change, EndedBy, Ending, Lifting, Origin, Rule, Step, Unblocked};
pub use sight::{Override, Sight, wider_rules};
pub use sightings::Sighting;
pub use view::{EdgeState, EdgeView, RuleView, State};
pub use warnings::{Concern, Finding, Warning, WarningNews, Warnings};
pub use warrant::SealKey;
