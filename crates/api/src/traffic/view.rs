//! One window or minute, with all its shards added up.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::{Count, Epoch, Missing, MissingKind, Plan, Protocol, ShardId, Time};
use floodwall_sketch::{By, MalformedSummary, Scope, Summary};
use floodwall_wire::query::{Part, Status};
use futures_util::future::try_join_all;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::JoinSet;
use tokio::time::Instant;
use utoipa::ToSchema;

use crate::Error;
use crate::cache::{Cache, Life};

/// Past this age an answer is flagged as stale.
const STALE_AFTER_MS: i64 = 5000;
/// No period is shown as complete or saved sooner than this after its end.
const COMPLETE_FROM_MS: i64 = 2000;
/// How far two controllers' true times may differ.
const CLOCK_DOUBT_MS: i64 = 200;
/// How many different breakdowns of one view are kept.
const BREAKDOWNS: usize = 32;
const BREAKDOWNS_AT_ONCE: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Period {
    Window(Epoch),
    Minute(Epoch),
}

impl Period {
    pub fn epoch(self) -> Epoch {
        let (Self::Window(epoch) | Self::Minute(epoch)) = self;
        epoch
    }

    pub(super) fn is_too_young_to_be_final(self, now: Time) -> bool {
        self.is_younger_than(COMPLETE_FROM_MS - CLOCK_DOUBT_MS, now)
    }

    /// A period that exists, and has not begun by this clock, may be of any age.
    fn is_younger_than(self, ms: i64, now: Time) -> bool {
        self.epoch() <= now.epoch() && now.ms_since(self.end()) < ms
    }

    pub(super) fn end(self) -> Time {
        Time::start_of(self.epoch().saturating_add(if matches!(self, Self::Window(_)) { 1 } else { 60 }))
    }
}

impl fmt::Display for Period {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Window(epoch) => write!(f, "window {epoch}"),
            Self::Minute(epoch) => write!(f, "minute {epoch}"),
        }
    }
}

/// Which rows of a view are wanted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Breakdown {
    pub by: By,
    pub protocol: Option<Protocol>,
    pub scope: Scope,
    /// The most rows to give.
    pub limit: usize,
}

/// One key's traffic. Counts are upper ends, within 0.1% of the total.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Row {
    pub key: String,
    pub records: u64,
    pub packets: u64,
    pub bytes: u64,
}

impl From<(String, Count)> for Row {
    fn from((key, Count { records, packets, bytes }): (String, Count)) -> Self {
        Self { key, records, packets, bytes }
    }
}

/// A breakdown's rows, already written as JSON.
#[derive(Debug)]
pub struct Rows {
    pub json: Arc<RawValue>,
    /// The sum of its rows, those past the limit included.
    pub sum: Count,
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
    /// `age_ms` is over 5,000.
    pub stale: bool,
    /// The time since its end.
    pub age_ms: i64,
    /// All traffic to customers, whatever the filters. It is exact.
    #[schema(value_type = crate::schema::Count)]
    pub total: Count,
    #[schema(value_type = Vec<Row>)]
    pub rows: Arc<RawValue>,
}

/// The counts of a view, which a later view shares if they have not changed.
struct Counts {
    summary: Summary,
    /// The total of each shard's summary.
    totals: Vec<Option<Count>>,
    made_at: Instant,
    breakdowns: Cache<Breakdown, Arc<Rows>>,
}

impl Counts {
    /// Decoding is most of the work, so each shard's part is decoded on a thread of its own.
    async fn add_up(encoded: Vec<Option<Bytes>>, made_at: Instant) -> Result<Self, MalformedSummary> {
        let decode =
            |bytes: Option<Bytes>| offload(move || bytes.as_deref().map(Summary::decode).transpose());
        let decoded = try_join_all(encoded.into_iter().map(decode)).await?;
        let totals = decoded.iter().map(|summary| summary.as_ref().map(Summary::total)).collect();
        let summary = match <[_; 1]>::try_from(decoded) {
            Ok([only]) => only.unwrap_or_default(),
            Err(several) => offload(|| Summary::sum(several.into_iter().flatten())).await,
        };
        Ok(Self { summary, totals, made_at, breakdowns: Cache::new(BREAKDOWNS, BREAKDOWNS_AT_ONCE) })
    }
}

pub struct View {
    pub period: Period,
    /// That of its last second.
    plan: Arc<Plan>,
    /// By shard. A minute has no part from a shard that was down throughout.
    parts: Vec<Option<Part>>,
    counts: Arc<Counts>,
    /// What clients have asked of this period, which they are likely to ask of the next too.
    asked: Arc<Mutex<BTreeSet<Breakdown>>>,
}

impl View {
    pub(super) async fn new(
        period: Period,
        plan: Arc<Plan>,
        parts: Vec<Option<Part>>,
        previous: Option<&Self>,
    ) -> Result<Self, Error> {
        let encoded = |parts| counted(parts).map(|part| Some(part?.summary.clone())).collect();
        let (summaries, now): (Vec<_>, _) = (encoded(&parts), Instant::now());
        let counts = match previous.filter(|previous| encoded(&previous.parts) == summaries) {
            Some(previous) => previous.counts.clone(),
            None => {
                let counts = Counts::add_up(summaries, now).await;
                counts.map_err(|error| Error::Unavailable(format!("{period}: {error}")))?.into()
            }
        };
        Ok(Self {
            period,
            plan,
            parts,
            counts,
            asked: previous.map(|view| view.asked.clone()).unwrap_or_default(),
        })
    }

    pub(super) fn part(&self, shard: ShardId) -> Option<&Part> {
        self.parts.get(usize::from(shard))?.as_ref()
    }

    pub(super) fn total_of(&self, shard: ShardId) -> Option<Count> {
        *self.counts.totals.get(usize::from(shard))?
    }

    /// The time since its counts were fetched.
    pub(super) fn counted_ago(&self) -> Duration {
        self.counts.made_at.elapsed()
    }

    pub fn status(&self, now: Time) -> Status {
        match combined(counted(&self.parts).map(|part| part.map_or(Status::Partial, |part| part.status))) {
            Status::Complete if self.period.is_younger_than(COMPLETE_FROM_MS, now) => Status::Open,
            status => status,
        }
    }

    /// Whether no controller can have given a more final answer than this one.
    pub(super) fn cannot_be_outdone(&self, now: Time) -> bool {
        self.period.is_too_young_to_be_final(now)
            || match self.period {
                Period::Window(_) => self.status(now) == Status::Complete,
                Period::Minute(_) => self.is_saved(now),
            }
    }

    pub fn missing(&self) -> Vec<Missing> {
        let of_shard = |(shard, part): (usize, &Option<Part>)| {
            let reason = match part {
                Some(part) if is_outdated(part, &self.parts) => "counted under another configuration",
                Some(part) => return part.missing.clone(),
                None => "none of its replicas has any of it",
            };
            vec![Missing { kind: MissingKind::Shard, name: shard.to_string(), reason: reason.into() }]
        };
        self.parts.iter().enumerate().flat_map(of_shard).collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub(super) fn is_saved(&self, now: Time) -> bool {
        !self.period.is_younger_than(COMPLETE_FROM_MS, now)
            && self.parts.iter().all(|part| part.as_ref().is_some_and(|part| part.saved))
    }

    pub fn report(&self, rows: Arc<RawValue>, now: Time) -> Report {
        let any = |flag: fn(&Part) -> bool| self.parts.iter().flatten().any(flag);
        let is_minute = matches!(self.period, Period::Minute(_));
        let age_ms = now.ms_since(self.period.end()).max(0);
        Report {
            epoch: self.period.epoch(),
            status: self.status(now),
            missing: self.missing(),
            revised: any(|part| part.revised),
            saved: is_minute.then(|| self.is_saved(now)),
            superseded: is_minute.then(|| any(|part| part.superseded)),
            stale: age_ms > STALE_AFTER_MS,
            age_ms,
            total: self.counts.summary.total(),
            rows,
        }
    }

    pub async fn rows(&self, breakdown: &Breakdown) -> Arc<Rows> {
        {
            let mut asked = self.asked.lock().unwrap();
            if asked.len() < BREAKDOWNS / 2 && !asked.contains(breakdown) {
                asked.insert(breakdown.clone());
            }
        }
        self.work_out(breakdown).await
    }

    /// Works out ahead of time what clients asked of an earlier view.
    pub(super) async fn prepare_like(&self, earlier: &Self) {
        let asked = earlier.asked.lock().unwrap().clone();
        futures_util::future::join_all(asked.iter().map(|breakdown| self.work_out(breakdown))).await;
    }

    pub(super) async fn work_out(&self, breakdown: &Breakdown) -> Arc<Rows> {
        let load = |_| {
            let (counts, Breakdown { by, protocol, scope, limit }) = (self.counts.clone(), breakdown.clone());
            offload(move || {
                let (shown, sum) = counts.summary.breakdown(by, protocol, &scope, limit);
                (Arc::new(Rows { json: as_json(shown.into_iter()), sum }), Life::FOREVER)
            })
        };
        self.counts.breakdowns.get(breakdown, load).await
    }

    /// One target's count. It fails for a part of a subnet whose hosts were too light to be listed.
    pub fn count(&self, target: IpNet, protocol: Option<Protocol>) -> Result<Count, Error> {
        self.counts.summary.count_under(&self.plan, target, protocol).ok_or_else(|| {
            Error::Unavailable(format!(
                "{target} cannot be counted within the bound; ask for its hosts or its subnet"
            ))
        })
    }

    /// A row for each target, in order.
    pub async fn counts(
        self: Arc<Self>,
        targets: Vec<IpNet>,
        protocol: Option<Protocol>,
    ) -> Result<Arc<RawValue>, Error> {
        offload(move || {
            let rows = targets.into_iter().map(|target| Ok((key(target), self.count(target, protocol)?)));
            Ok(as_json(rows.collect::<Result<Vec<_>, Error>>()?.into_iter()))
        })
        .await
    }
}

/// Whether a shard had missed a plan that moved rows, so that another may have counted the same records.
fn is_outdated(part: &Part, all: &[Option<Part>]) -> bool {
    part.routing.is_outdated_among(all.iter().flatten().map(|part| &part.routing))
}

/// By shard, the parts that can be added up.
fn counted(parts: &[Option<Part>]) -> impl Iterator<Item = Option<&Part>> {
    parts.iter().map(|part| part.as_ref().filter(|part| !is_outdated(part, parts)))
}

/// The status of a whole whose parts have these.
pub(super) fn combined(parts: impl Iterator<Item = Status>) -> Status {
    let worst = parts.max_by_key(|status| match status {
        Status::Complete => 0,
        Status::Open => 1,
        Status::Partial => 2,
    });
    worst.unwrap_or(Status::Partial)
}

fn key(target: IpNet) -> String {
    if target.prefix_len() == target.max_prefix_len() {
        target.addr().to_string()
    } else {
        target.to_string()
    }
}

pub(super) fn as_json(rows: impl Iterator<Item = (String, Count)>) -> Arc<RawValue> {
    to_raw_value(&rows.map(Row::from).collect::<Vec<_>>()).expect("rows have a JSON form").into()
}

/// Runs work that is too long for an async thread, unless the future is dropped before it begins. A runtime of one
/// thread is a simulation's, whose seed would not replay with a second.
pub(crate) async fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
        return work();
    }
    let mut task = JoinSet::new();
    task.spawn_blocking(work);
    task.join_next()
        .await
        .and_then(Result::ok)
        .expect("the work does not panic, and the runtime outlives its tasks")
}
