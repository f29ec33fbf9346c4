//! The JSON of one window or minute.

use floodwall_model::{Count, Missing, Time};
use floodwall_query::{Period, View};
use floodwall_sketch::{Bounds, Key};
use floodwall_wire::query::Status;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Error;

/// Past this age an answer is flagged as stale.
const STALE_AFTER_MS: i64 = 5000;

/// One key's traffic. Counts are upper ends, within 0.1% of the total.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Row {
    pub key: String,
    pub records: u64,
    pub packets: u64,
    pub bytes: u64,
    /// False if the counts may include traffic of the key's neighbours, as a light address's do. So may a link's, if some of its router's
    /// records name no interface.
    pub exact: bool,
    /// For a link, its router's name and its own.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
    /// For a link, the part of its speed that these counts take with their framing.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub load: Option<f64>,
}

impl Row {
    pub fn count(&self) -> Count {
        Count { records: self.records, packets: self.packets, bytes: self.bytes }
    }
}

impl From<(String, Count)> for Row {
    fn from((key, Count { records, packets, bytes }): (String, Count)) -> Self {
        Self { key, records, packets, bytes, exact: true, label: None, load: None }
    }
}

impl From<(Key, Bounds)> for Row {
    fn from((key, bounds): (Key, Bounds)) -> Self {
        Self { exact: bounds.is_exact(), ..(key.to_string(), bounds.upper).into() }
    }
}

/// A window's or a minute's traffic.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Report {
    /// The Unix second at which it starts.
    pub epoch: i64,
    /// `open` (more may arrive), `complete` (the bound holds) or `partial`.
    #[schema(value_type = String)]
    pub status: Status,
    #[schema(value_type = Vec<crate::schema::Missing>)]
    pub missing: Vec<Missing>,
    /// A record was counted after it was complete.
    pub revised: bool,
    /// Minutes only: it is durable, and will never change.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub saved: Option<bool>,
    /// Minutes only: data that it lacks came after it was saved.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub superseded: Option<bool>,
    /// How far from their true time a window's records may be. It is null for a minute, and until a collector has said.
    pub precision_ms: Option<u16>,
    /// `age_ms` is over 5,000.
    pub stale: bool,
    /// The time since its end.
    pub age_ms: i64,
    /// All traffic to customers, whatever the filters. It is exact. A customer's token gets `covered` here.
    #[schema(value_type = crate::schema::Count)]
    pub total: Count,
    /// All the traffic that the filters let through. Counts of targets have it only for one customer.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<crate::schema::Count>)]
    pub covered: Option<Count>,
    pub rows: Vec<Row>,
    /// Why the customer or the network was not counted then. Its traffic is unknown, though `covered` is zero.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uncounted: Option<String>,
}

impl Report {
    /// As in a series, a minute that later data has superseded is partial.
    pub fn present_status(&self) -> Status {
        if self.superseded == Some(true) { Status::Partial } else { self.status }
    }

    /// With the rows of the view's breakdown.
    pub fn of_rows(view: View, now: Time) -> Self {
        let is_minute = matches!(view.period, Period::Minute(_));
        let age_ms = now.ms_since(view.period.end()).max(0);
        Self {
            epoch: view.period.epoch(),
            status: view.status,
            missing: view.missing,
            revised: view.revised,
            saved: is_minute.then_some(view.saved),
            superseded: is_minute.then_some(view.superseded),
            precision_ms: view.precision_ms,
            stale: age_ms > STALE_AFTER_MS,
            age_ms,
            total: view.answer.total,
            covered: Some(view.answer.covered.upper),
            rows: view.answer.rows.into_iter().map(Row::from).collect(),
            uncounted: None,
        }
    }

    /// With a row for each of the `targets` that were asked about. It fails for a part of a subnet whose hosts were
    /// too light to be listed.
    pub fn of_counts(view: View, targets: &[IpNet], now: Time) -> Result<Self, Error> {
        let rows = targets.iter().zip(&view.answer.counts).map(|(target, bounds)| {
            bounds.map(|bounds| Row::from((Key::of(*target), bounds))).ok_or_else(|| {
                Error::Unavailable(format!(
                    "{target} cannot be counted within the bound; ask for its hosts or its subnet"
                ))
            })
        });
        Ok(Self { rows: rows.collect::<Result<_, _>>()?, ..Self::of_rows(view, now) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_superseded_minute_is_partial() {
        for (superseded, status) in [(false, Status::Complete), (true, Status::Partial)] {
            let minute = serde_json::json!({
                "epoch": 0, "status": "complete", "missing": [], "revised": false, "saved": true, "superseded": superseded,
                "stale": true, "age_ms": 0, "total": Count::ZERO, "rows": [],
            });
            assert_eq!(serde_json::from_value::<Report>(minute).unwrap().present_status(), status);
        }
    }
}
