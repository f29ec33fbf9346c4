//! What every node stands on.
//!
//! A role runs on an [`Env`], which holds its only ways to the outside: network, clock, disk and
//! randomness. [`process`] makes one from sockets and files, and [`memory`] makes a cluster of them for tests
//! and simulations. On top of it a controller runs a [`Downlink`], and every other node an [`Uplink`].

mod clock;
mod disk;
mod downlink;
pub mod http;
pub mod memory;
mod monitor;
mod net;
mod plans;
pub mod process;
mod reporter;
mod rules;
mod time;
mod uplink;

use floodwall_model::Member;
use rand::rngs::StdRng;

pub use clock::{Arrivals, Clock};
pub use disk::{ARCHIVE, Disk, DiskError, Offloaded, Shelf};
pub use downlink::{Downlink, NodeHealth, Roster};
pub use monitor::Monitor;
pub use net::{Event, Frame, Inbox, Net, Peer};
pub use rules::RuleSet;
pub use uplink::{Input, Uplink};

/// Everything that a role may touch outside itself.
pub struct Env {
    pub me: Member,
    /// The controllers that the configuration names. Plans have the last word.
    pub controllers: Vec<Member>,
    pub net: Net,
    pub inbox: Inbox,
    pub clock: Clock,
    pub disk: Disk,
    /// Seeded by the operating system in a process, and from the run's seed in a simulation.
    pub rng: StdRng,
    pub monitor: Monitor,
}
