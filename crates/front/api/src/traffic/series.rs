//! A breakdown, second by second.

use std::sync::Arc;

use floodwall_model::{Count, Epoch, LinkId, Missing};
use floodwall_sketch::{Question, Scope};
use floodwall_wire::query::Status;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use utoipa::ToSchema;

use super::{Breakdown, Period, Row, Traffic, View};

/// Seconds of one series being asked about at once. It leaves room for other requests.
const AT_ONCE: usize = 4;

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
    /// False if `count` is only an upper end, as a light address's is.
    pub exact: bool,
    pub rows: Option<Vec<Row>>,
    /// Why there is no count, if the shards have answered and no fault is the cause.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uncounted: Option<&'static str>,
}

impl Point {
    fn gap(epoch: Epoch, uncounted: Option<&'static str>) -> Self {
        Self { epoch, status: None, missing: Vec::new(), count: None, exact: false, rows: None, uncounted }
    }

    fn of(View { period, status, missing, answer, .. }: View) -> Self {
        if !answer.keeps_bound(&answer.covered) {
            let why =
                "This part of a subnet cannot be told from its neighbours. Ask for its hosts or its subnet.";
            return Self::gap(period.epoch(), Some(why));
        }
        Self {
            epoch: period.epoch(),
            status: Some(status),
            missing,
            count: Some(answer.covered.upper),
            exact: answer.covered.is_exact(),
            rows: Some(answer.rows.into_iter().map(Row::from).collect()),
            uncounted: None,
        }
    }
}

impl Traffic {
    /// Why a scope's traffic was not counted in a second, if no row had it.
    pub(crate) fn uncounted(&self, scope: &Scope, epoch: Epoch) -> Option<&'static str> {
        let plans = self.reader.replicas.aggregators.0.plans_or_files();
        let customers = &plans.at(epoch).customers;
        match scope {
            Scope::All | Scope::BusyLinks(..) => None,
            Scope::Link(link) => {
                plans.at(epoch).policy.exporters.link_finder()(*link).is_none().then_some("It is no link.")
            }
            Scope::Customer(name) => (!customers.has_customer(name)).then_some("There is no such customer."),
            Scope::Part(name, network) => {
                let mut rows = customers.row_around(*network).into_iter().chain(customers.inside(*network));
                rows.all(|row| row.customer != *name).then_some("It is not this customer's.")
            }
            Scope::Network(network) => (!customers.overlaps(*network))
                .then_some("It is no customer's, so its traffic is not counted."),
        }
    }

    /// A second that was not counted is a gap.
    pub(crate) fn point(&self, scope: &Scope, epoch: Epoch, view: Option<View>) -> Point {
        let uncounted = || self.uncounted(scope, epoch);
        match view {
            None => Point::gap(epoch, None),
            Some(view) if view.answer.covered.upper == Count::ZERO && uncounted().is_some() => {
                Point::gap(epoch, uncounted())
            }
            Some(view) => {
                let mut point = Point::of(view);
                self.name_links(point.rows.as_deref_mut().unwrap_or_default(), epoch..epoch + 1);
                point
            }
        }
    }

    /// Gives the rows that are links their labels and loads over some seconds, by the oldest plan that is kept since then.
    pub(crate) fn name_links(&self, rows: &mut [Row], seconds: std::ops::Range<Epoch>) {
        if rows.first().is_none_or(|it| it.key.parse::<LinkId>().is_err()) {
            return;
        }
        let plans = self.reader.replicas.aggregators.0.plans_or_files();
        let find = plans.at(seconds.start).policy.exporters.link_finder();
        for row in rows {
            let Some(link) = row.key.parse().ok().and_then(&find) else { continue };
            let load = link.load(row.count().volume()) / (seconds.end - seconds.start) as f64;
            (row.label, row.load) = (Some(link.label()), Some((1000.0 * load).round() / 1000.0));
        }
    }

    /// A point for each of `epochs`.
    pub async fn seconds(&self, breakdown: &Breakdown, epochs: std::ops::Range<Epoch>) -> Series {
        let question = &Question::rows(breakdown.clone());
        let point = |epoch| async move {
            let view = self.ask(Period::Window(epoch), question).await.ok();
            Arc::new(self.point(&breakdown.scope, epoch, view))
        };
        Series { step: 1, points: stream::iter(epochs).map(point).buffered(AT_ONCE).collect().await }
    }
}
