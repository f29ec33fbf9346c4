//! The rest of a soak's record: what its operators, its customer and its edges sent and got back.

use std::collections::BTreeSet;
use std::ops::Range;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::matches::Match;
use crate::packet::Packet;

pub(crate) const KERNEL_EDGE: &str = "enforcer-0";
pub(crate) const BGP_EDGE: &str = "enforcer-1";
pub(crate) const SIMULATED_EDGE: &str = "enforcer-2";

#[derive(Default, Serialize)]
pub(crate) struct Dealings {
    pub orders: Vec<Ordered>,
    pub changes: Vec<Changed>,
    pub probes: Vec<Probe>,
    pub tables: Vec<Table>,
    pub posts: Vec<Post>,
    /// Whose token took the glimpses.
    pub customer: String,
    pub glimpses: Vec<Glimpse>,
    /// When the attacks and the events began to be read.
    pub closing: f64,
    pub attacks: Vec<Attack>,
    pub events: Vec<Event>,
}

/// An operator's matches.
#[derive(Serialize)]
pub(crate) struct Order {
    pub target: IpNet,
    pub matches: Vec<Match>,
    pub at: f64,
    pub lasts: u32,
    /// Packets to the target, of which the matches hit some and just miss others.
    pub witnesses: Vec<Packet>,
}

#[derive(Serialize)]
pub(crate) struct Ordered {
    pub order: Order,
    pub during: Range<f64>,
    pub code: u16,
}

/// A change of one customer's rows, which was asked for until it was acknowledged.
#[derive(Debug, Serialize)]
pub(crate) struct Changed {
    pub customer: String,
    pub rows: Value,
    pub during: Range<f64>,
    /// The second from which the cluster said that it holds.
    pub from: Option<i64>,
    /// The rows as each controller gave them in the end.
    pub kept: Vec<Value>,
}

/// Packets of one stream that were tried on a real edge, and whether each got through.
#[derive(Serialize)]
pub(crate) struct Probe {
    pub edge: &'static str,
    pub target: IpNet,
    pub during: Range<f64>,
    /// Whether they are of a flood that was going on.
    pub flood: bool,
    pub packets: Vec<(Packet, bool)>,
}

/// The destinations of the routes that the BGP edge's router had.
#[derive(Serialize)]
pub(crate) struct Table {
    pub during: Range<f64>,
    pub destinations: BTreeSet<IpNet>,
}

/// A report of dropped packets to the simulated edge.
#[derive(Serialize)]
pub(crate) struct Post {
    pub during: Range<f64>,
    pub taken: bool,
    pub drops: Vec<(IpNet, u64)>,
}

/// The customers that an answer to a customer's token named.
#[derive(Debug, Serialize)]
pub(crate) struct Glimpse {
    pub at: f64,
    pub path: &'static str,
    pub allowed: bool,
    pub code: u16,
    pub customers: BTreeSet<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Attack {
    pub id: String,
    pub target: IpNet,
    pub customer: String,
    pub incident: Option<String>,
    pub detected_at: f64,
    pub ended_at: Option<f64>,
    pub totals: Totals,
    pub edges: Vec<EdgeDrops>,
    pub edges_complete: bool,
    /// A point of the curve holds the busiest of so many seconds.
    pub step: i64,
    pub curve: Vec<Point>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Point {
    pub epoch: i64,
    pub seen: Option<Volume>,
    pub complete: bool,
}

#[derive(Clone, Default, Debug, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub complete: bool,
    pub peak: Option<Volume>,
    pub peak_at_most: Option<Volume>,
    pub volume: Option<Volume>,
    pub volume_at_most: Option<Volume>,
    pub flood_seconds: Option<u64>,
    pub flood_seconds_at_most: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Volume {
    pub packets: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct EdgeDrops {
    pub name: String,
    pub dropped: Volume,
}

/// What a hook was told.
#[derive(Serialize)]
pub(crate) struct Event {
    pub sequence: u64,
    pub event: String,
    pub rule: String,
}

/// Packets that an edge dropped, or was told that it had.
pub(crate) struct Dropped<'a> {
    pub edge: &'a str,
    pub target: IpNet,
    pub during: &'a Range<f64>,
    pub packets: u64,
    /// False for a report that got no answer.
    pub sure: bool,
}

impl Dealings {
    pub(crate) fn drops(&self) -> impl Iterator<Item = Dropped<'_>> {
        let real = self.probes.iter().filter(|probe| probe.edge == KERNEL_EDGE).map(|probe| {
            let packets = probe.packets.iter().filter(|(_, passed)| !passed).count() as u64;
            Dropped { edge: KERNEL_EDGE, target: probe.target, during: &probe.during, packets, sure: true }
        });
        let posted = self.posts.iter().flat_map(|Post { during, taken, drops }| {
            drops.iter().map(|&(target, packets)| Dropped {
                edge: SIMULATED_EDGE,
                target,
                during,
                packets,
                sure: *taken,
            })
        });
        real.chain(posted).filter(|it| it.packets > 0)
    }
}
