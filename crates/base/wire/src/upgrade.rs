//! How the nodes of one release agree on the moment at which they all change to the next.

use std::fmt;

use floodwall_model::Time;
use serde::{Deserialize, Serialize};

/// What a program is. Releases say this to one another as JSON, so its fields never change.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    pub version: semver::Version,
    /// Its [`VERSION`](crate::VERSION).
    pub protocol: u32,
}

impl Release {
    pub fn own() -> Self {
        let version = env!("CARGO_PKG_VERSION").parse().expect("Cargo takes no other kind of version");
        Self { version, protocol: crate::VERSION }
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (protocol {})", self.version, self.protocol)
    }
}

/// A committed upgrade. A greater one replaces it. Its JSON passes between releases too.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Order {
    pub release: Release,
    pub at: Time,
}

/// What a node runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Running {
    pub release: Release,
    /// The moment of the last order that asks nothing more of it.
    pub followed: Option<Time>,
}

/// What a node has found at the path from which it was started.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Installed {
    pub release: Release,
    /// A hash of the file, which tells two builds of one release apart.
    pub build: u64,
    /// It is not the file that the node runs.
    pub is_new: bool,
}

/// An error says why the node could not change to the installed program.
pub type Verdict = Result<Installed, String>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Upgrade {
    /// To each controller, on connecting and whenever it changes.
    Running(Running),
    /// From a controller: have the installed program try your files. The verdict carries the same number.
    Try(u64),
    Verdict(u64, Verdict),
    /// From each controller, on connecting and whenever it changes.
    Order(Order),
}
