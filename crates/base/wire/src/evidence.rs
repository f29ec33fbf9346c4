//! From an aggregator to every controller.

use floodwall_model::{Class, Crossing, Epoch, Level, Missing, Volume};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::delta::Detail;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Evidence {
    /// Sent at once, and again a few times a second until the aggregator sees a rule that answers it or
    /// the evidence is ten seconds old. They take account of the rule set up to `rules_version`.
    Crossings { rules_version: u64, crossings: Vec<Crossing> },
    /// How every ruled target of the shard fared in one second. Sent about two seconds after it ends, and
    /// again if more arrives for it. What they lack is named once for all, or it would be most of the message.
    Readings { epoch: Epoch, missing: Vec<Missing>, readings: Vec<Reading> },
    /// Floods that were proved, have no rule, and may be going on unseen: their collector is missing, or their next long
    /// record is not due yet. Sent each second, even if there are none.
    Unseen(Vec<IpNet>),
}

/// One ruled target in one second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    pub target: IpNet,
    /// The upper end of its traffic, less that of narrower targets that are over their limits or ruled.
    pub seen: Vec<(Class, Volume)>,
    /// The same in the second itself. `seen` is of the busiest span that ends in it.
    pub in_second: Vec<(Class, Volume)>,
    /// The same for the busiest hosts and subnets inside it, by which a cover is judged.
    pub busiest: Vec<(Level, Vec<(Class, Volume)>)>,
    /// `seen` together with the floods inside it that its rule matches, and that have no rule of their own. They hold the
    /// rule, but are no part of its attack. Empty if there are none.
    pub with_unruled: Vec<(Class, Volume)>,
    /// Its traffic in a second just before the flood, if this replica knows of one.
    pub usual: Vec<(Class, Volume)>,
    /// What the missing records could have carried. `None` if this replica cannot tell.
    pub allowance: Option<Volume>,
    /// The part of the flood that came through what is now missing or awaited. A quick block hides a flood's
    /// size from the replicas, so the controllers apply this to what the edges have dropped.
    pub missing_part: f32,
    /// What the allowance is for, as places in the message's `missing`.
    pub missing: Vec<u16>,
    pub detail: Detail,
}

impl Reading {
    /// What the missing records could have carried of a flood that has been this large in a second.
    pub fn allowance_for(&self, flood: Volume) -> Option<Volume> {
        let part = |amount: u64| (amount as f64 * f64::from(self.missing_part)) as u64;
        let hidden = Volume { packets: part(flood.packets), bytes: part(flood.bytes) };
        self.allowance.map(|allowance| allowance.zip(hidden, u64::max))
    }
}
