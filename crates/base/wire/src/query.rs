//! From a controller to a replica, and back. The controller adds the shards' answers up.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;

use floodwall_model::{
    BySubject, Count, CustomerId, Epoch, LinkId, Missing, RowsPrint, Shape, ShardId, Time, Volume,
};
use floodwall_sketch::{Findings, Question};
use ipnet::IpNet;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::draw::{Draw, Drawn};
use crate::routing::Routing;

/// The most minutes that one `Holdings`, `Series` or `Peaks` request may span.
pub const MAX_MINUTES: i64 = 1440;

/// The minutes that start in `epochs`, oldest first.
pub fn minutes_in(epochs: Range<Epoch>) -> impl Iterator<Item = Epoch> {
    (epochs.start.saturating_add(59).div_euclid(60).saturating_mul(60)..epochs.end).step_by(60)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    pub id: u64,
    pub request: Request,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// The newest ended second for which the replica has heard from a collector.
    Latest,
    /// The same, once that is this second or a later one. No answer need come otherwise.
    Second(Epoch),
    /// A window's status and total. It costs a replica nothing.
    Standing(Epoch),
    /// The same, after telling the replica that the window is [`Backing::Replicated`] in this edition.
    MarkReplicated(Epoch, Edition),
    Window(Epoch, Question),
    /// How far a minute is on its way to being saved.
    Saving(Epoch),
    /// The same for each minute that starts in `from..to`.
    Holdings {
        from: Epoch,
        to: Epoch,
    },
    Minute(Epoch, Question),
    /// A subject's traffic in each of the replica's saved minutes that starts in `from..to`.
    Series {
        subject: Subject,
        from: Epoch,
        to: Epoch,
    },
    /// Every customer's traffic in each of the saved minutes that start in `from..to`.
    Customers {
        from: Epoch,
        to: Epoch,
    },
    /// Each row's busiest seconds over the saved minutes that start in `from..to`.
    Peaks {
        from: Epoch,
        to: Epoch,
    },
    /// What the traffic to a prefix inside one row looks like. It goes to the shard that judges that prefix.
    Shapes(IpNet),
    /// The same for a target's own traffic: around the end of the span that proved its flood, or else now.
    Glimpse(IpNet, Option<Time>),
    /// The only one that goes to a collector.
    Draw(Box<Draw>),
}

/// Whose traffic a series shows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    Carrier,
    Customer(String),
    /// One row of the customer file.
    Row {
        customer: String,
        prefix: IpNet,
    },
    /// A network's addresses, in whatever rows they were.
    Network(IpNet),
    /// A shard that did not count it throughout a minute gives [`Precision::Unknown`].
    Link(LinkId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub id: u64,
    pub reply: Reply,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Latest(Epoch),
    Standing(Standing),
    Saving(Saving),
    Holdings(Holdings),
    Part(Part),
    /// Oldest first. A minute that is not saved has no point.
    Series(Vec<Point>),
    /// Each with the carrier's point, oldest first.
    Customers(Vec<(Point, Vec<(String, Volume)>)>),
    /// The minutes that they are of, oldest first, and the peaks.
    Peaks(Vec<Epoch>, Box<Peaks>),
    /// It no longer exists, or never did.
    NotFound,
    /// The window is past its time. Replicas do not forget it at the same moment, so another may still have it.
    Expired,
    /// The window exists, and this replica has yet to copy it.
    Elsewhere(Backing, Edition),
    /// This replica cannot answer rightly, and why. Another may.
    Unavailable(String),
    /// `None` while the collectors are being asked, which takes a few tenths of a second. Ask the same replica again.
    Shapes(Option<Shapes>),
    /// `None` as for `Shapes`. Nobody is asked about a time that has passed, so for that it is final.
    Glimpse(Option<Glimpse>),
    Drawn(Drawn),
}

/// A random draw from a target's traffic, less what narrower rules match. It is weighted to stand for a second.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Glimpse {
    pub rates: Vec<ShapeRate>,
    /// No router or collector is missing from it.
    pub is_whole: bool,
    /// As in [`Shapes`]. An onset has none.
    pub usual: Option<Vec<ShapeRate>>,
}

/// A random draw from a prefix's exported traffic, weighted to stand for all of it. The rows inside it are left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shapes {
    /// That of the last three seconds.
    pub now: Vec<ShapeRate>,
    /// That from before its flood, or if it has none from before `now`. `None` if that is not known.
    pub usual: Option<Vec<ShapeRate>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShapeRate {
    pub shape: Shape,
    /// The router that it came in by. It is not kept for the usual traffic.
    pub exporter: Option<IpAddr>,
    /// In a second.
    pub volume: Volume,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    /// More may arrive.
    Open,
    /// The bound holds.
    Complete,
    Partial,
}

impl Status {
    /// The status of a whole whose parts have these.
    pub fn of_whole(parts: impl IntoIterator<Item = Self>) -> Self {
        let worst = parts.into_iter().max_by_key(|status| match status {
            Self::Complete => 0,
            Self::Open => 1,
            Self::Partial => 2,
        });
        worst.unwrap_or(Self::Partial)
    }
}

/// What a replica knows of the saving of a minute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Saving {
    /// It has had no part in saving it.
    NotBegun,
    /// It has synced a vote, so a sibling may know that the minute is saved.
    Voted,
    Saved,
    /// Saved, and known to lack something.
    Superseded,
}

/// What a replica knows of the saving of some minutes. One that it cannot speak for is in no set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// Here, or on a sibling.
    pub saved: RangeSet<Epoch>,
    /// The saved ones that are known to lack something.
    pub superseded: Box<RangeSet<Epoch>>,
    pub voted: RangeSet<Epoch>,
    pub not_begun: RangeSet<Epoch>,
    /// All three replicas have said that they do not have it, and that its time is past.
    pub never: RangeSet<Epoch>,
}

/// Tells complete copies of a window apart. Two collectors of one router can put a record at a second's edge on different sides,
/// and replicas need not count the same one of them. It is zero if no collector's copy was left out.
pub type Edition = u64;

/// What a replica knows of the others' copies of a window. It can know this without having all of the window itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Backing {
    #[default]
    Unknown,
    /// Two replicas have had all of it, in one edition.
    Replicated,
    /// And two have known that, so any majority includes one that does.
    Confirmed,
}

/// How one shard's part of a window, or of an unsaved minute, stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub status: Status,
    pub backing: Backing,
    /// The edition that is backed.
    pub edition: Edition,
    pub missing: Vec<Missing>,
    pub revised: bool,
    pub shards: ShardId,
    pub routing: Routing,
    pub total: Count,
    /// The greatest slack of its records, once a collector has said.
    pub precision_ms: Option<u16>,
}

impl Standing {
    pub fn into_part(self, findings: Findings) -> Part {
        let Self { status, missing, revised, shards, routing, precision_ms, .. } = self;
        Part {
            status,
            missing,
            revised,
            saved: false,
            superseded: false,
            shards,
            routing,
            precision_ms,
            owner: None,
            findings: findings.into(),
        }
    }
}

/// One shard's part of a window or a minute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub status: Status,
    pub missing: Vec<Missing>,
    /// A record came after the window was complete.
    pub revised: bool,
    /// Minutes only: the same bytes are synced on two replicas.
    pub saved: bool,
    /// Minutes only: data came after it was saved.
    pub superseded: bool,
    /// How many shards the cluster had then. Those added since have no part in it.
    pub shards: ShardId,
    pub routing: Routing,
    /// Windows only: as in [`Standing`].
    pub precision_ms: Option<u16>,
    /// Minutes only: whose the traffic is, if the question is about one customer's name and that has any.
    pub owner: Option<CustomerId>,
    pub findings: Box<Findings>,
}

/// One shard's part of one minute of a series.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    pub epoch: Epoch,
    pub status: Status,
    /// How many shards the cluster had then. The minute is whole only with a point from each.
    pub shards: ShardId,
    pub routing: Routing,
    /// The rows that the customer file had in it. Empty if an earlier release saved it.
    pub rows: Vec<RowsPrint>,
    /// As in [`Part`].
    pub owner: Option<CustomerId>,
    /// In the order of `Protocol::ALL`.
    pub by_protocol: [Count; 6],
    pub precision: Precision,
}

/// How near the truth a point's counts are. Only a part of a subnet that was no row of its own can be inexact.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Precision {
    #[default]
    Exact,
    /// They may be too high, within the bound on every count.
    UpperBound,
    /// They may hold more of the neighbours' traffic than that bound allows.
    Unknown,
}

/// The most that one second has brought to any host of a row, to any of its subnets, and to all of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peak {
    pub customer: String,
    pub row: IpNet,
    pub host: Volume,
    pub subnet: Volume,
    pub prefix: Volume,
}

impl Peak {
    pub fn levels(&self) -> [Volume; 3] {
        [self.host, self.subnet, self.prefix]
    }

    /// Takes in another peak of the same row, unit by unit.
    pub fn raise(&mut self, other: &Self) {
        self.host = self.host.zip(other.host, u64::max);
        self.subnet = self.subnet.zip(other.subnet, u64::max);
        self.prefix = self.prefix.zip(other.prefix, u64::max);
    }
}

/// One shard's peaks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peaks {
    pub rows: Vec<Peak>,
    pub pieces: Vec<Piece>,
    pub by_subject: SubjectPeaks,
    pub held: HeldPeaks,
}

/// By row, the most that its busiest host, its busiest subnet and all of it have held for over ten seconds of one minute.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldPeaks(pub BTreeMap<IpNet, [Volume; 3]>);

impl HeldPeaks {
    /// Each row's highest peaks under any of its names. What was saved with only those may have held them.
    pub fn at_most(peaks: &[Peak]) -> Self {
        let mut held = Self::default();
        peaks.iter().for_each(|peak| held.raise(peak.row, peak.levels()));
        held
    }

    pub fn raise(&mut self, row: IpNet, levels: [Volume; 3]) {
        let own = self.0.entry(row).or_default();
        *own = std::array::from_fn(|level| own[level].larger(levels[level]));
    }

    /// Takes in another shard's. It has other hosts and subnets of a row that is cut.
    pub fn add_shard(&mut self, other: Self) {
        for (row, [host, subnet, prefix]) in other.0 {
            let before = self.0.get(&row).map_or(Volume::ZERO, |levels| levels[2]);
            self.raise(row, [host, subnet, before + prefix]);
        }
    }
}

/// By row, the most that one second has brought to any host in each set of classes that can have a limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubjectPeaks {
    pub rows: BTreeMap<IpNet, BySubject>,
    /// Some of the minutes were saved without them.
    pub is_lacking: bool,
}

impl SubjectPeaks {
    pub fn unknown() -> Self {
        Self { is_lacking: true, ..Self::default() }
    }

    pub fn raise(&mut self, other: &Self) {
        other.rows.iter().for_each(|(row, theirs)| self.rows.entry(*row).or_default().raise(theirs));
        self.is_lacking |= other.is_lacking;
    }
}

/// The most that one second of a minute has brought to a shard's part of a row that was cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub customer: String,
    pub row: IpNet,
    pub minute: Epoch,
    /// Tells the plans of one minute apart, and means nothing beyond it.
    pub plan: u64,
    pub peak: Volume,
    /// What each second of the minute brought. Empty if that is not known, or if the question was too long for it.
    pub seconds: Vec<Volume>,
}

impl Piece {
    /// Only an answer over at most so many seconds has them one by one.
    pub const DETAILED_WITHIN: Epoch = 3600;

    pub fn of(peak: &Peak, minute: Epoch, plan: u64) -> Self {
        Self {
            customer: peak.customer.clone(),
            row: peak.row,
            minute,
            plan,
            peak: peak.prefix,
            seconds: Vec::new(),
        }
    }
}
