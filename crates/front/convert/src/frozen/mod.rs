//! What releases 0.3.0, 0.4.0 and 0.5.0 stored, and as much of their state machine as replays their logs.
//!
//! **What this code does must never change.** One controller may replay an entry that another has only in a snapshot which
//! the release itself made, and both must come to the same state. So it uses no other crate of this workspace.
//!
//! `Deserialize` reads what was stored, by position. `Serialize` exists only for [`crate::unchanged::same`].

mod access;
pub(crate) mod attacks;
mod automatic;
mod command;
mod hooks;
mod journal;
mod ledger;
mod notes;
mod operator;
mod plan;
mod policy;
mod registry;
mod rule;
mod state;
mod tenure;
mod v030;
mod v040;
mod values;

pub(crate) use v030::StoredLedger;
pub(crate) use {access::*, command::*, hooks::*, journal::*, ledger::*, notes::*, plan::*, policy::*};
pub(crate) use {registry::*, rule::*, state::*, tenure::*, values::*};
