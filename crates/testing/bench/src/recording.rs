//! Everything that a run saw. Machines that each played or watched a part save theirs, to be joined.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use floodwall_model::Time;
use floodwall_traffic::{Matches, Pace, Scenario, Truth};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::Sighting;
use crate::lanes::Lanes;
use crate::usage::Usage;
use crate::windows::Answer;
use crate::writers::Changes;

/// Opens the file, and ends in the format's version.
const MAGIC: &[u8] = b"floodwall recording 6\n";

/// One rule, as the controllers and every edge gave it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Rule {
    pub(crate) target: IpNet,
    /// `None` if no controller ever listed it.
    pub(crate) acknowledged_at: Option<Time>,
    pub(crate) detected_at: Option<Time>,
    /// By the enforcer's position among those that were never faulted.
    pub(crate) installed_at: BTreeMap<u32, Time>,
    /// How many more had it, each between two of those on its own machine.
    pub(crate) between: usize,
    /// The different things that those enforcers last listed it as matching.
    pub(crate) matches: Vec<Matches>,
}

/// By their ids.
pub(crate) type Rules = BTreeMap<String, Rule>;

impl Rule {
    pub(crate) fn new(target: IpNet) -> Self {
        let (installed_at, matches) = Default::default();
        Self { target, acknowledged_at: None, detected_at: None, installed_at, between: 0, matches }
    }

    /// How many edges had it.
    pub(crate) fn edges(&self) -> usize {
        self.installed_at.len() + self.between
    }

    /// Keeps only the first edge and the last, so that a long run on thousands of edges fits in a file.
    pub(crate) fn condense(&mut self) {
        let by_time = || self.installed_at.iter().map(|(edge, at)| (*at, *edge));
        let ends = BTreeMap::from_iter(
            by_time().min().into_iter().chain(by_time().max()).map(|(at, edge)| (edge, at)),
        );
        (self.between, self.installed_at) = (self.edges() - ends.len(), ends);
    }

    /// Adds what other edges showed.
    fn join(&mut self, other: Self) {
        self.acknowledged_at = self.acknowledged_at.or(other.acknowledged_at);
        self.detected_at = self.detected_at.or(other.detected_at);
        self.installed_at.extend(other.installed_at);
        self.between += other.between;
        self.matches.retain(|matches| !other.matches.contains(matches));
        self.matches.extend(other.matches);
    }
}

/// What the cluster said.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Observations {
    pub(crate) collectors: usize,
    pub(crate) shards: usize,
    /// Those that were never faulted.
    pub(crate) enforcers: Vec<String>,
    pub(crate) rules: Rules,
    pub(crate) sightings: Vec<Sighting>,
    pub(crate) answers: Vec<Answer>,
    /// Questions about windows that no controller answered, and when that was.
    pub(crate) unanswered: Vec<(Time, String)>,
    pub(crate) dashboard_ms: Vec<f64>,
    pub(crate) dashboard_failures: u64,
    pub(crate) usage: Usage,
    /// How long each breakdown of a random window took, if it came.
    pub(crate) random_breakdown_ms: Vec<Option<f64>>,
    pub(crate) lanes: Lanes,
    pub(crate) changes: Changes,
    /// What was done to which node, and when the floods began that count as near it.
    pub(crate) faults: Vec<(String, Range<Time>)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Recording {
    pub(crate) scenario: Scenario,
    pub(crate) start: Time,
    pub(crate) truth: Truth,
    pub(crate) pace: Pace,
    pub(crate) observations: Option<Observations>,
    /// What its own edges had, until it is joined with the part that watched the cluster.
    pub(crate) swept: Rules,
}

impl Recording {
    /// The part of a process that only played routers.
    pub fn of_routers(scenario: Scenario, start: Time, truth: Truth, pace: Pace) -> Self {
        Self { scenario, start, truth, pace, observations: None, swept: Rules::new() }
    }

    pub fn scenario(&self) -> &Scenario {
        &self.scenario
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let bytes = postcard::to_extend(self, MAGIC.to_vec())?;
        fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(path: &Path) -> Result<Self> {
        let read = || -> Result<Self> {
            let bytes = fs::read(path)?;
            Ok(postcard::from_bytes(
                bytes.strip_prefix(MAGIC).context("it is no recording of this version")?,
            )?)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Adds another machine's part of the same run.
    pub fn join(&mut self, other: Self) -> Result<()> {
        ensure!(
            (&self.scenario, self.start) == (&other.scenario, other.start),
            "the recordings differ in their scenario or start time"
        );
        ensure!(
            self.observations.is_none() || other.observations.is_none(),
            "two recordings watched the cluster"
        );
        self.truth.join(other.truth);
        self.pace.join(other.pace);
        self.observations = self.observations.take().or(other.observations);
        let swept = std::mem::take(&mut self.swept).into_iter().chain(other.swept);
        let rules = self.observations.as_mut().map_or(&mut self.swept, |seen| &mut seen.rules);
        for (id, rule) in swept {
            rules.entry(id).or_insert_with(|| Rule::new(rule.target)).join(rule);
        }
        Ok(())
    }
}
