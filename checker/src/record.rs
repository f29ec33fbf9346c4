//! Everything that a run saw: what was sent, what was answered, and when each fault happened.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::dealings::Dealings;
use crate::matches::Match;

/// Seconds from the start of the run, on this machine's clock, which is true time.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    /// The Unix second at which the run starts.
    pub origin: i64,
}

impl Clock {
    pub(crate) fn starting_soon() -> Self {
        Self { origin: Self { origin: 0 }.now() as i64 + 2 }
    }

    pub(crate) fn now(self) -> f64 {
        self.at_unix_ms(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() * 1000.0)
    }

    pub(crate) fn at_unix_ms(self, unix_ms: f64) -> f64 {
        unix_ms / 1000.0 - self.origin as f64
    }

    pub(crate) fn sleep_until(self, time: f64) {
        std::thread::sleep(Duration::from_secs_f64((time - self.now()).max(0.0)));
    }
}

/// What some routers did in one second of the plan.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Played {
    pub second: usize,
    pub records: u64,
    pub lost: Vec<f64>,
    pub lateness: f64,
    pub longest_behind: f64,
}

#[derive(Default, Serialize)]
pub(crate) struct Sent {
    pub records: u64,
    pub each_second: Vec<u64>,
    /// When a datagram was left out on purpose.
    pub lost: Vec<f64>,
    /// For each second, how far the routers fell behind the plan at worst.
    pub lateness: Vec<f64>,
    /// The longest time in which no datagram left within 20 ms of its due time.
    pub longest_behind: f64,
}

impl Sent {
    pub(crate) fn add(&mut self, played: Played) {
        self.records += played.records;
        self.each_second.resize(self.each_second.len().max(played.second + 1), 0);
        self.each_second[played.second] += played.records;
        self.lost.extend(played.lost);
        self.lateness.resize(self.lateness.len().max(played.second + 1), 0.0);
        self.lateness[played.second] = self.lateness[played.second].max(played.lateness);
        self.longest_behind = self.longest_behind.max(played.longest_behind);
    }
}

#[derive(Clone, Copy, PartialEq, Debug, Serialize, Deserialize)]
pub(crate) enum Harm {
    Down,
    Paused,
    Cut,
    FullDisk,
}

/// A fault lasts until the node is started, resumed or reconnected.
#[derive(Debug, Serialize)]
pub(crate) struct Fault {
    pub node: String,
    pub harm: Harm,
    pub during: Range<f64>,
}

#[derive(Clone, Copy, Default, PartialEq, Hash, Debug, Serialize, Deserialize)]
pub(crate) struct Count {
    pub records: u64,
    pub packets: u64,
    pub bytes: u64,
}

impl Count {
    pub(crate) fn units(self) -> [u64; 3] {
        [self.records, self.packets, self.bytes]
    }
}

#[derive(Clone, PartialEq, Hash, Debug, Serialize, Deserialize)]
pub(crate) struct Row {
    pub key: String,
    #[serde(flatten)]
    pub count: Count,
}

#[derive(Clone, PartialEq, Debug, Serialize, Deserialize)]
pub(crate) struct Missing {
    pub kind: String,
    pub name: String,
    pub reason: String,
}

#[derive(Clone, Copy, PartialEq, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Status {
    Open,
    Complete,
    Partial,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Breakdown {
    pub epoch: i64,
    pub status: Status,
    pub missing: Vec<Missing>,
    pub stale: bool,
    pub age_ms: i64,
    pub precision_ms: Option<u64>,
    #[serde(default)]
    pub revised: bool,
    #[serde(default)]
    pub saved: bool,
    #[serde(default)]
    pub superseded: bool,
    pub total: Count,
    pub rows: Vec<Row>,
    /// Stands in for the rows once they have been held against the truth, and dropped to save room.
    #[serde(default)]
    pub audited: Option<u64>,
    /// Whether the audit found it within its bound only with the records of the windows next door.
    #[serde(default)]
    pub spilled: bool,
}

impl Breakdown {
    pub(crate) fn digest_of_rows(&self) -> u64 {
        self.audited.unwrap_or_else(|| foldhash::quality::FixedState::default().hash_one(&self.rows))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Serialize, Deserialize)]
pub(crate) enum By {
    Protocol,
    Customer,
    Prefix,
    Subnet,
    Host,
    /// `POST …/counts`, for `Record::targets`.
    Targets,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Serialize, Deserialize)]
pub(crate) struct Query {
    pub by: By,
    /// An IP protocol number, which stands for its class.
    pub protocol: Option<u8>,
}

/// A period, by its first second.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug, Serialize, Deserialize)]
pub(crate) enum Period {
    Latest,
    Window(i64),
    Minute(i64),
}

/// One request for a breakdown.
#[derive(Serialize, Deserialize)]
pub(crate) struct Answer {
    pub node: String,
    pub during: Range<f64>,
    pub period: Period,
    pub query: Query,
    /// The HTTP status, or `NO_ANSWER`.
    pub code: u16,
    /// The breakdown, or the text that came in its place.
    pub body: Result<Breakdown, String>,
}

pub(crate) const NO_ANSWER: u16 = 0;

impl Answer {
    pub(crate) fn is_unavailable(&self) -> bool {
        matches!(self.code, NO_ANSWER | 503)
    }
}

/// A controller's rule or an enforcer's filter.
#[derive(Clone, PartialEq, Debug, Serialize, Deserialize)]
pub(crate) struct Rule {
    #[serde(alias = "rule_id")]
    pub id: String,
    pub target: IpNet,
    pub protocols: Vec<String>,
    /// A build that lists none drops its protocols whole, or their signatures.
    pub matches: Option<Vec<Match>>,
    pub except: Vec<IpNet>,
    pub detected_at: Option<f64>,
    pub installed_at: Option<f64>,
    /// Only controllers give these.
    pub acknowledged_at: Option<f64>,
    pub state: Option<String>,
    pub collateral: Option<f64>,
}

/// An unbroken run of listings that held a rule unchanged.
#[derive(Debug, Serialize)]
pub(crate) struct Sighting {
    pub rule: Rule,
    /// Indexes into `Listings::polls`.
    pub polls: Range<usize>,
}

/// What one node listed over time.
#[derive(Default, Serialize)]
pub(crate) struct Listings {
    pub node: String,
    /// When each successful listing was asked for and answered.
    pub polls: Vec<Range<f64>>,
    pub sightings: Vec<Sighting>,
    /// Listings that could not be read, or had a target or an id twice.
    pub malformed: Vec<String>,
    /// The sighting of each id that the last listing had.
    #[serde(skip)]
    pub current: BTreeMap<String, usize>,
}

/// One listing, as its difference from the one before.
#[derive(Serialize, Deserialize)]
pub(crate) struct Change {
    pub during: Range<f64>,
    /// Rules that are new or have changed.
    pub listed: Vec<Rule>,
    pub gone: Vec<String>,
    pub malformed: Vec<String>,
}

impl Listings {
    pub(crate) fn of(node: &str) -> Self {
        Self { node: node.into(), ..Self::default() }
    }

    pub(crate) fn by_target(&self) -> BTreeMap<IpNet, Vec<&Sighting>> {
        let mut targets = BTreeMap::<_, Vec<_>>::new();
        for sighting in &self.sightings {
            targets.entry(sighting.rule.target).or_default().push(sighting);
        }
        targets
    }

    pub(crate) fn apply(&mut self, change: Change) {
        let poll = self.polls.len();
        self.polls.push(change.during);
        self.malformed.extend(change.malformed);
        for id in change.gone {
            self.current.remove(&id);
        }
        for rule in change.listed {
            self.current.insert(rule.id.clone(), self.sightings.len());
            self.sightings.push(Sighting { rule, polls: poll..poll });
        }
        for &index in self.current.values() {
            self.sightings[index].polls.end += 1;
        }
    }
}

#[derive(Default, Serialize)]
pub(crate) struct Record {
    pub origin: i64,
    pub sent: Sent,
    pub faults: Vec<Fault>,
    /// Times in which the scenario gives windows a reason to be partial, beside collectors' faults.
    pub disturbed: Vec<Range<f64>>,
    /// Times in which a shard or the controllers lacked a majority.
    pub outages: Vec<Range<f64>>,
    pub targets: Vec<IpNet>,
    pub answers: Vec<Answer>,
    pub rules: Vec<Listings>,
    pub filters: Vec<Listings>,
    pub dealings: Option<Dealings>,
}

pub(crate) fn overlap(a: &Range<f64>, b: &Range<f64>) -> bool {
    a.start <= b.end && b.start <= a.end
}
