//! What the collectors sent to the aggregators, by the aggregators' own metrics.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use floodwall_model::Role;
use serde::{Deserialize, Serialize};

use crate::api::{ask_each, metric};
use crate::{Api, Node};

/// Sums over one replica of each shard. Each is `None` for a build without that metric.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lanes {
    counting_bytes: Option<f64>,
    alarm_bytes: Option<f64>,
    signs: Option<f64>,
    sums: Option<f64>,
    /// The targets that were being watched at the end.
    watched: Option<f64>,
}

impl Lanes {
    /// Of each shard it takes the replica that has most, since one that was restarted counts from zero.
    pub(crate) fn read(api: &Api) -> Self {
        let replicas: Vec<&Node> = api.with_role(Role::Aggregator).collect();
        let texts = ask_each(&replicas, |node| api.metrics(node).unwrap_or_default());
        let sum = |name: &str| {
            let mut shards = BTreeMap::<_, f64>::new();
            for (node, text) in replicas.iter().zip(&texts) {
                if let Some(value) = metric(text, &format!("floodwall_aggregator_{name}")) {
                    shards.entry(node.shard).and_modify(|most| *most = most.max(value)).or_insert(value);
                }
            }
            shards.into_values().reduce(|sum, value| sum + value)
        };
        Self {
            counting_bytes: sum("delta_bytes_total"),
            alarm_bytes: sum("alarm_bytes_total"),
            signs: sum("signs_total"),
            sums: sum("sums_total"),
            watched: sum("watched"),
        }
    }

    /// The amounts for each of this many records.
    pub(crate) fn a_record(self, records: u64) -> Self {
        let each = |amount: Option<f64>| amount.map(|amount| amount / records.max(1) as f64);
        Self {
            counting_bytes: each(self.counting_bytes),
            alarm_bytes: each(self.alarm_bytes),
            signs: each(self.signs),
            sums: each(self.sums),
            watched: self.watched,
        }
    }
}

impl Display for Lanes {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let amounts = [
            ("counting bytes", self.counting_bytes),
            ("alarm bytes", self.alarm_bytes),
            ("signs", self.signs),
            ("sums", self.sums),
        ];
        let known = amounts.into_iter().filter_map(|(name, amount)| Some(format!("{:.2} {name}", amount?)));
        write!(f, "{}", known.collect::<Vec<_>>().join(", "))?;
        self.watched.iter().try_for_each(|watched| write!(f, "; {watched} watched"))
    }
}
