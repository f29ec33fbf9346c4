//! A controller's question to the collectors about what some traffic is made of, and each one's answer.

use std::net::IpAddr;

use floodwall_model::Portion;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// Which of a collector's specimens are wanted. Each condition that is given must hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draw {
    /// The version of the plan that says whose each address is.
    pub plan: u64,
    /// The traffic goes to one of these, which are in order and apart. With none, it goes anywhere.
    pub networks: Vec<IpNet>,
    pub customer: Option<String>,
    /// It arrived in the last so many seconds, up to ten minutes.
    pub seconds: u16,
    /// The most specimens to send.
    pub most: u16,
}

/// A random draw from what one collector has had, less the exports of which another copy counts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Drawn {
    /// For how much of the time it was listening.
    pub heard_ms: u32,
    /// They are weighted to stand for a mean second of that.
    pub specimens: Vec<Specimen>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Specimen {
    pub portion: Portion,
    pub host: IpAddr,
    /// `None` if the collector no longer hears it.
    pub exporter: Option<IpAddr>,
}
