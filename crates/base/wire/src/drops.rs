//! What an edge has dropped, second by second.
//!
//! A controller takes each second of each edge once, and asks for those that it lacks, so a report that is lost, late or
//! repeated changes no sum. Every amount is a plain sum over edges, so a replica can add many edges' reports up: see [`crate::sum`].

use std::collections::BTreeSet;

use floodwall_model::{ClassSet, Epoch, Filter, Selector, Volume};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::edge::Counting;

/// For how many seconds both sides keep a second. A window waits up to 150 s for flow records, and is then read.
pub const KEPT_SECONDS: Epoch = 170;
/// A filter's counters are taken for this many seconds after it has gone, since they are read or posted late.
pub const LINGER_SECONDS: Epoch = 2;

/// One edge's second. A filter in neither `filters` nor `uncounted` dropped nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drops {
    pub epoch: Epoch,
    /// The counters were read throughout the second. Otherwise the edge may have dropped more.
    pub is_whole: bool,
    /// The versions of the rule set that the edge held as the second began and as it ended.
    pub versions: [u64; 2],
    /// Every filter of those was in effect.
    pub has_every_filter: bool,
    /// The targets that are left out of that claim, since the edge lacked their filters or wider ones.
    pub lacking: BTreeSet<IpNet>,
    pub counting: Counting,
    /// The counters are those of real packets, so what they lack has not been dropped.
    pub is_measured: bool,
    /// The edge's kernel has lately merged TCP segments, of any traffic.
    pub merges: bool,
    /// The pollers that the enforcer waits for, and the second in which it started. One that has lost its disk knows too few.
    pub pollers: (Headcount, Epoch),
    pub can_blackhole: bool,
    pub filters: Vec<Dropped>,
    /// The targets of filters that may have dropped any amount, unseen by counters and by flow export.
    pub uncounted: Vec<IpNet>,
    /// The targets whose fingerprints it had no room for, so that their counters hold whole protocols and signatures.
    pub coarse: Vec<IpNet>,
}

impl Drops {
    /// Whether the counters are a kernel's own. They then hold IP packets, of which one may be many merged segments.
    pub fn is_kernels(&self) -> bool {
        self.is_measured && self.counting == Counting::Device
    }

    /// The same with no list that can name every filter.
    pub fn head(&self) -> Self {
        let (filters, uncounted, coarse) = Default::default();
        Self { filters, uncounted, coarse, lacking: self.lacking.clone(), ..*self }
    }

    /// The part that bears on filters which no commit has followed yet.
    pub fn provisional(&self) -> Self {
        let filters = self.filters.iter().filter(|dropped| dropped.is_provisional).cloned().collect();
        let (uncounted, lacking, coarse) =
            (self.uncounted.clone(), self.lacking.clone(), self.coarse.clone());
        Self { filters, uncounted, lacking, coarse, ..*self }
    }
}

/// A number of pollers, in hundredths. Those that have no name are counted by their posts, so it need not be whole.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Headcount(u32);

impl Headcount {
    const ONE: u32 = 100;

    pub fn of(pollers: f64) -> Self {
        Self((pollers * f64::from(Self::ONE)).round() as u32)
    }

    pub fn pollers(self) -> f64 {
        f64::from(self.0) / f64::from(Self::ONE)
    }

    pub fn lacks_one_of(self, expected: Self) -> bool {
        expected.0.saturating_sub(self.0) >= Self::ONE / 2
    }

    pub fn is_about(self, other: Self) -> bool {
        self.0.abs_diff(other.0) <= Self::ONE / 10
    }
}

/// One filter's second.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dropped {
    pub target: IpNet,
    pub is_provisional: bool,
    pub total: Total,
    pub counters: SmallVec<[Counter; 1]>,
}

impl Dropped {
    /// The most that it can have dropped in a one-second span.
    pub fn rate(&self) -> Volume {
        self.counters.iter().map(|counter| counter.rate).sum()
    }

    /// The part of that which is no backlog.
    pub fn sure_rate(&self) -> Volume {
        self.counters.iter().map(|counter| counter.rate.less(counter.backlog)).sum()
    }
}

/// All that a filter has dropped since its counters began. It is right even if some seconds never arrive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Total {
    /// The [`rule_mark`] of the filter's rule.
    pub rule: u16,
    /// The second in which the counters began. They begin again with each life of the enforcer.
    pub since: Epoch,
    pub volume: Volume,
    /// The most that it has surely dropped in a second.
    pub peak: Volume,
}

impl Total {
    /// In a large cluster most lines only name their rule, and the totals take turns.
    pub fn withheld(rule: u16) -> Self {
        Self { rule, ..Self::default() }
    }
}

/// Tells apart the rules that follow one another on a target.
pub fn rule_mark(id: &str) -> u16 {
    xxhash_rust::xxh3::xxh3_64(id.as_bytes()) as u16
}

/// Tells apart the counters of a filter's ending orders. It changes with the filter's automatic matches, since a new one may
/// have taken an order's packets over.
pub fn order_mark(filter: &Filter, order: Selector) -> u32 {
    let selectors = Vec::from_iter(filter.matching().selectors().chain([order]));
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(&selectors).expect("selectors are plain data")) as u32
}

/// The packets that a counter can hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Scope {
    pub classes: ClassSet,
    /// A prefix in the filter's target, less the narrower filters and rows inside it. `None` if the counter covers the whole
    /// target, and a wider prefix if it holds other addresses' packets too.
    pub cell: Option<IpNet>,
    /// The [`order_mark`] of an order that hits them and is about to run out, if no match that stays answers them.
    pub ending: Option<u32>,
}

impl Scope {
    /// That of a counter which is posted for a target.
    pub const WHOLE: Self = Self { classes: ClassSet::ALL, cell: None, ending: None };

    /// That of a counter of which any part, or none, was going to a target.
    pub fn shared(target: IpNet) -> Self {
        Self { cell: target.supernet(), ..Self::WHOLE }
    }

    pub fn is_shared(self, target: IpNet) -> bool {
        self.cell.is_some_and(|cell| cell.prefix_len() < target.prefix_len())
    }
}

/// One counter's second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counter {
    pub scope: Scope,
    /// By how much it rose.
    pub added: Volume,
    /// The part of that which its first reading in the second brought, and which may have been dropped before the second began.
    pub early: Volume,
    /// The most that can have been dropped in a one-second span that ended in this second.
    pub rate: Volume,
    /// The part of `rate` that may belong to earlier seconds, in which the counter was not read.
    pub backlog: Volume,
    /// By how much the rest of `rate` is above that of the second before.
    pub risen: Volume,
}
