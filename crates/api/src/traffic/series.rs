//! A breakdown, second by second.

use std::sync::Arc;
use std::time::Duration;

use floodwall_model::{Count, Epoch, Missing, Time};
use floodwall_sketch::By;
use floodwall_wire::query::Status;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::{Aggregators, Breakdown, Period, Row, Traffic, View};
use crate::Error;
use crate::cache::Life;

/// Points held at once: two minutes of some sixty different charts.
pub(super) const POINTS: usize = 8192;
/// Points being loaded at once: one for each chart.
pub(super) const POINT_LOADS: usize = 256;
/// Seconds of one series being loaded at once. It leaves room for other requests' loads.
const AT_ONCE: usize = 3;
const UNSETTLED_LIFE: Life = Life::millis(400, 1200);

#[derive(Debug, Serialize, ToSchema)]
pub struct Series {
    /// The seconds from one point to the next.
    pub step: i64,
    /// Oldest first, with one for every step.
    pub points: Vec<Arc<Point>>,
}

/// One step of a series. Where nothing is known it has no status, count or rows: that is a gap, and not zero.
#[derive(Debug, Serialize, ToSchema)]
pub struct Point {
    pub epoch: i64,
    /// `open`, `complete` or `partial`.
    #[schema(value_type = Option<String>)]
    pub status: Option<Status>,
    #[schema(value_type = Vec<crate::schema::Missing>)]
    pub missing: Vec<Missing>,
    /// All the traffic that the filters let through.
    #[schema(value_type = Option<crate::schema::Count>)]
    pub count: Option<Count>,
    #[schema(value_type = Option<Vec<Row>>)]
    pub rows: Option<Arc<RawValue>>,
}

impl Point {
    pub(super) fn gap(epoch: Epoch) -> Self {
        Self { epoch, status: None, missing: Vec::new(), count: None, rows: None }
    }

    async fn of(view: &View, breakdown: &Breakdown, now: Time) -> Self {
        // Rows by host leave out the light ones, but rows by protocol hold everything.
        let whole =
            view.work_out(&Breakdown { by: By::Protocol, limit: usize::MAX, ..breakdown.clone() }).await;
        let rows = view.work_out(breakdown).await.json.clone();
        let (status, missing) = (Some(view.status(now)), view.missing());
        Self { epoch: view.period.epoch(), status, missing, count: Some(whole.sum), rows: Some(rows) }
    }
}

impl<A: Aggregators> Traffic<A> {
    /// A point for each of `epochs`.
    pub async fn seconds(self: &Arc<Self>, breakdown: &Breakdown, epochs: std::ops::Range<Epoch>) -> Series {
        let points = stream::iter(epochs).map(|epoch| self.point(breakdown, epoch)).buffered(AT_ONCE);
        Series { step: 1, points: points.collect().await }
    }

    /// A second's point, for a caller that decides for itself when to ask again: only a complete one is kept.
    pub(crate) async fn point_once(self: &Arc<Self>, breakdown: &Breakdown, epoch: Epoch) -> Arc<Point> {
        let point = self.point(breakdown, epoch).await;
        if point.status != Some(Status::Complete) {
            self.points.forget(&(breakdown.clone(), epoch));
        }
        point
    }

    async fn point(self: &Arc<Self>, breakdown: &Breakdown, epoch: Epoch) -> Arc<Point> {
        let load = |_| {
            let (traffic, breakdown, period) = (self.clone(), breakdown.clone(), Period::Window(epoch));
            async move {
                let view = traffic.view(period).await;
                let point = match &view {
                    Ok(view) => Point::of(view, &breakdown, traffic.now()).await,
                    Err(_) => Point::gap(epoch),
                };
                // What has stayed unsettled for long is unlikely to change soon.
                let age = Duration::from_millis(traffic.now().ms_since(period.end()).max(0) as u64);
                let life = match (view, point.status) {
                    (_, Some(Status::Complete)) => Life::FOREVER,
                    (Err(Error::Unavailable(_)), _) => UNSETTLED_LIFE,
                    _ => Life {
                        fresh: UNSETTLED_LIFE.fresh.max(age / 2),
                        usable: UNSETTLED_LIFE.usable.max(age),
                    },
                };
                (Arc::new(point), life)
            }
        };
        self.points.get(&(breakdown.clone(), epoch), load).await
    }
}
