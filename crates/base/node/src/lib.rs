//! What every node stands on.
//!
//! A role runs on an [`Env`], which holds its only ways to the outside: network, clock, disk and
//! randomness. The `process` crate makes one from sockets and files, and `fakes` makes a cluster of them in memory
//! for tests. On top of it a controller runs a [`Downlink`], and every other node an [`Uplink`].

mod clock;
mod disk;
mod downlink;
pub mod http;
mod monitor;
mod net;
mod pages;
mod plans;
mod reporter;
mod rules;
mod scratch;
pub mod stamp;
mod time;
mod tokens;
mod upgrades;
mod uplink;

use floodwall_model::{Lineage, Member, NodeName};
use rand::rngs::StdRng;

pub use clock::{Arrivals, Clock};
pub use disk::{
    ARCHIVE, Disk, DiskError, Image, OFFER, Offer, Offloaded, ReopeningDatabase, guarded, is_guarded,
    is_panic,
};
pub use downlink::{Downlink, NodeHealth, Roster};
pub use monitor::Monitor;
pub use net::{Doorman, Event, Frame, Inbox, Net, Peer, Stranger};
pub use pages::{Leaf, Pages};
pub use plans::AwaitedPlans;
pub use rules::{RuleChanges, RuleFeed, RuleSet};
pub use tokens::Tokens;
pub use upgrades::{Notes, Upgrades};
pub use uplink::{Input, Uplink};

/// What the maker of an [`Env`] implements. Roles have no use for it.
pub mod seam {
    pub use crate::clock::Oscillator;
    pub use crate::disk::{Converter, Job, Replay, Step, Storage};
    pub use crate::net::{Admitted, Dial, Dialling, Lobby, Mesh, Proof, Task, Verified};
    pub use crate::plans::{Steps, encode as encode_plan};
}

/// Everything that a role may touch outside itself.
pub struct Env {
    pub me: Member,
    /// From the node's bundle. Every node that it can connect to has the same.
    pub lineage: Lineage,
    /// The controller whose data the lineage goes on from, if a restore named one.
    pub restored_from: Option<NodeName>,
    /// The controllers that the configuration names. Plans have the last word.
    pub controllers: Vec<Member>,
    pub net: Net,
    pub inbox: Inbox,
    pub clock: Clock,
    pub disk: Disk,
    /// Seeded by the operating system in a process, and from the run's seed in a simulation.
    pub rng: StdRng,
    /// Made from the node's key, so that it outlives a restart and the loss of the disk.
    pub secret: [u8; 32],
    pub monitor: Monitor,
    pub tokens: Tokens,
}
