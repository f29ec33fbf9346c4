//! What every node stands on.
//!
//! A role runs on an [`Env`], which holds its only ways to the outside: network, clock, disk and
//! randomness.

pub mod certs;
mod clock;
mod disk;
mod downlink;
pub mod http;
mod monitor;
mod net;
mod plans;
mod reporter;
mod rules;
mod time;
mod uplink;

use floodwall_model::Member;
use rand::rngs::StdRng;

pub use clock::{Arrivals, Clock, Oscillator};
pub use disk::{Disk, DiskError, Job, Offloaded, Storage};
pub use downlink::{Downlink, NodeHealth, Roster};
pub use monitor::Monitor;
pub use net::{Event, Frame, Inbox, Lane, Net, Peer, Transport};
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
