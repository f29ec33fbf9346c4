//! The controller: evidence in, committed rules and plans out.
//!
//! The decisions are made in [`floodwall_rules`] and agreed in [`floodwall_consensus`]. This crate holds
//! the replicated state that joins rules to plans, the loop that drives it, and the [`Handle`] through
//! which the HTTP API reads and commands.

mod access;
mod accounting;
mod amendment;
mod audit;
mod authority;
mod backlog;
mod backups;
mod balance;
mod balancing;
mod dating;
mod drains;
mod driver;
mod files;
mod handle;
mod hearing;
mod holding;
mod keeping;
mod metrics;
mod missed;
mod operating;
mod orders;
mod pace;
mod peers;
mod plans;
mod publisher;
mod relay;
mod repeats;
mod restore;
mod revisions;
mod shards;
mod startup;
mod state;
mod strangers;
mod tenure;
mod upgrades;
mod uploads;

use std::sync::Arc;

use floodwall_consensus::{Charter, Consensus};
pub use floodwall_consensus::{Stopped, Unavailable};
use floodwall_node::{DiskError, Downlink, Env};
pub use floodwall_wire::link::FolderTokens;

pub use access::{Access, Actor, Deed, Denial, Terms, Token};
pub use amendment::Amendment;
pub use audit::{Entry, ROW_ACTIONS};
pub use balance::balance;
pub use balancing::keep_balanced;
pub use drains::{Drain, Drains};
pub use files::{Base, Draft, Files, PackedTexts, Route, shared_lines};
pub use handle::{Error, Handle};
pub use hearing::Unheard;
pub use holding::{Holder, Holding};
pub use orders::upset_orders;
pub use peers::Peers;
pub use plans::{Registry, Rejection, Reloaded, members_after};
pub use revisions::{MOST_TOUCHED, Revision, Revisions, Touched};
pub use shards::Shards;
pub use tenure::Tenure;
pub use upgrades::Survey;

/// Opens a controller's log. The controller runs for as long as the returned future is polled.
pub async fn start(
    mut env: Env,
    files: Files,
) -> Result<(Handle, impl Future<Output = Stopped> + Send), DiskError> {
    let (consensus, member) = Consensus::open(&mut env, Charter::of(&files.plan)).await?;
    let mut downlink = Downlink::new(env);
    let handle = Handle::new(&mut downlink, consensus, Arc::new(files.plan));
    downlink.env.net.set_doorman(Arc::<handle::Shared>::downgrade(&handle.0));
    Ok((handle.clone(), driver::run(handle, downlink, member, files.base, files.texts)))
}

/// The types that only the converter needs to name.
pub mod stored {
    pub use crate::hearing::Hearing;
    pub use crate::state::{Outcome, State};
}
