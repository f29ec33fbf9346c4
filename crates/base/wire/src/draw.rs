//! A controller's question to the collectors about what some traffic is made of, and each one's answer.

use std::net::IpAddr;

use floodwall_model::{Link, Portion, Selector, Volume};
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
    /// It came in at one of these addresses of a router, by this SNMP index.
    pub link: Option<(Vec<IpAddr>, u32)>,
    /// It arrived in the last so many seconds, up to ten minutes.
    pub seconds: u16,
    /// The most specimens to send.
    pub most: u16,
    /// Asks for each row's traffic too: what these hit of it, or all of it if there are none.
    pub by_row: Option<Vec<Selector>>,
}

impl Draw {
    pub fn of_link(link: &Link<'_>, hit_by: Vec<Selector>, seconds: u16) -> Self {
        let link = Some((link.router.addresses().collect(), link.id.index));
        Self { link, by_row: Some(hit_by), seconds, ..Self::default() }
    }
}

/// A random draw from what one collector has had, less the exports of which another copy counts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Drawn {
    /// For how much of the time it was listening.
    pub heard_ms: u32,
    /// They are weighted to stand for a mean second of that.
    pub specimens: Vec<Specimen>,
    /// They rest on more specimens than those.
    pub rows: Vec<RowDraw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowDraw {
    pub row: IpNet,
    /// Its specimens are dealt out at random. Each half has its part of a second, and how many specimens that rests on.
    pub halves: [(Volume, u32); 2],
}

impl RowDraw {
    pub fn volume(&self) -> Volume {
        self.halves[0].0 + self.halves[1].0
    }

    /// One for each row, in order.
    pub fn sums(each: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut rows = Vec::from_iter(each);
        rows.sort_unstable_by_key(|it| it.row);
        rows.dedup_by(|later, earlier| {
            let add = |half: usize| {
                (earlier.halves[half].0 + later.halves[half].0, earlier.halves[half].1 + later.halves[half].1)
            };
            (later.row == earlier.row).then(|| [0, 1].map(add)).map(|sums| earlier.halves = sums).is_some()
        });
        rows
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Specimen {
    pub portion: Portion,
    pub host: IpAddr,
    /// `None` if the collector no longer hears it.
    pub exporter: Option<IpAddr>,
}
