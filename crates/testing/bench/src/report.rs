//! A run's result: all of it as JSON, and a short summary for people.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use floodwall_model::Time;
use floodwall_traffic::{Pace, Scenario, Score};
use ipnet::IpNet;
use serde::Serialize;

use crate::lanes::Lanes;
use crate::wrong::Wrong;

const EXAMPLES_MAX: usize = 3;
const EXAMPLE_CHARACTERS_MAX: usize = 120;

/// Percentiles by nearest rank.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(crate) struct Spread {
    count: usize,
    p50: f64,
    pub(crate) p99: f64,
    max: f64,
}

impl Spread {
    pub(crate) fn of(values: impl Iterator<Item = f64>) -> Option<Self> {
        let mut values: Vec<f64> = values.collect();
        values.sort_by(f64::total_cmp);
        let (count, max) = (values.len(), *values.last()?);
        let percentile = |percent: usize| values[(count * percent).div_ceil(100) - 1];
        Some(Self { count, p50: percentile(50), p99: percentile(99), max })
    }
}

impl Display for Spread {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{:.0} / {:.0} / {:.0} ({})", self.p50, self.p99, self.max, self.count)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum FloodKind {
    Host,
    Subnet,
    /// Several protocols at once, on any target.
    Mix,
    Carpet,
}

impl FloodKind {
    pub(crate) const ALL: [Self; 4] = [Self::Host, Self::Subnet, Self::Mix, Self::Carpet];

    fn label(self) -> &'static str {
        ["hosts", "/24s", "mixed protocols", "carpets"][self as usize]
    }
}

/// One flood's times, in milliseconds from its onset.
#[derive(Debug, Serialize)]
pub(crate) struct FloodOutcome {
    pub(crate) target: IpNet,
    pub(crate) name: Option<String>,
    /// The target's own traffic, if it has any.
    pub(crate) service: Option<String>,
    pub(crate) vectors: Vec<String>,
    /// No match can tell it from that traffic.
    pub(crate) imitates: bool,
    pub(crate) kind: FloodKind,
    pub(crate) times_limit: f64,
    pub(crate) worth: f64,
    pub(crate) onset: Time,
    /// When an ideal detector would have proved it.
    pub(crate) ideal_ms: Option<i64>,
    pub(crate) detect_ms: Option<i64>,
    /// When the last edge's filter stopped it.
    pub(crate) block_ms: Option<i64>,
    /// What its filter did at the edge that the routers obey.
    pub(crate) filter: Option<Score>,
}

/// The floods' filters together. Shares are means over the floods.
#[derive(Debug, Serialize)]
pub(crate) struct FilterScore {
    /// Of victims that have traffic of their own, and whose floods do not imitate it.
    pub(crate) collateral: Option<f64>,
    pub(crate) collateral_of_mimics: Option<f64>,
    pub(crate) dropped: Option<f64>,
    /// The sum of each filter's most matches.
    pub(crate) routes: usize,
    pub(crate) changes: Option<Spread>,
    /// For how long a flood that had been stopped got through again.
    pub(crate) leak_ms: Option<Spread>,
}

impl FilterScore {
    pub(crate) fn of(floods: &[FloodOutcome]) -> Self {
        let scored = || floods.iter().filter_map(|flood| Some((flood, flood.filter.as_ref()?)));
        let mean = |all: Vec<f64>| (!all.is_empty()).then(|| all.iter().sum::<f64>() / all.len() as f64);
        let collateral = |imitates: bool| {
            let victims = scored().filter(|(flood, _)| flood.service.is_some() && flood.imitates == imitates);
            mean(victims.map(|(_, score)| score.collateral).collect())
        };
        let leaks = scored().flat_map(|(_, score)| &score.leaks).filter(|leak| leak.from_ms > 0);
        Self {
            collateral: collateral(false),
            collateral_of_mimics: collateral(true),
            dropped: mean(scored().filter_map(|(_, score)| score.dropped).collect()),
            routes: scored().map(|(_, score)| score.matches).sum(),
            changes: Spread::of(scored().map(|(_, score)| score.changes as f64)),
            leak_ms: Spread::of(leaks.map(|leak| (leak.to_ms - leak.from_ms) as f64)),
        }
    }
}

impl Display for FilterScore {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Some(changes) = self.changes else { return Ok(()) };
        write!(f, "filters: {} routes, changes {changes}", self.routes)?;
        let shares = [
            ("floods dropped", self.dropped),
            ("collateral", self.collateral),
            ("under mimics", self.collateral_of_mimics),
        ];
        for (name, share) in shares {
            share.iter().try_for_each(|share| write!(f, ", {name} {:.1}%", 100.0 * share))?;
        }
        writeln!(f)
    }
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct BlockScore {
    pub(crate) blocked: u32,
    /// Floods too small to be owed a block, which got none.
    pub(crate) spared: u32,
    pub(crate) withdrawn: u32,
    pub(crate) missed: u32,
    pub(crate) late: u32,
    /// Blocked in time at the edges that still showed when. Their times to block may be too low.
    pub(crate) unknown: u32,
    pub(crate) false_blocks: u32,
    pub(crate) over_wide: u32,
    pub(crate) storm_victims: usize,
    /// Those of them that were inside some rule.
    pub(crate) storm_covered: usize,
    /// Those of a pulse whose filters no sweep showed to be at every edge in time, or to lack at one.
    pub(crate) storm_unknown: usize,
    /// Their times to block, where each is owed a rule. For a pulse, that is the first filter seen at every edge.
    #[serde(skip)]
    pub(crate) storm_ms: Vec<i64>,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct CountScore {
    pub(crate) checked: u64,
    pub(crate) violations: u64,
    /// Windows for which every question of an audit was answered.
    pub(crate) audited: usize,
    /// Those of them that were complete, and so held to both ends of the bound.
    pub(crate) audited_complete: usize,
    /// Windows after the warm-up.
    pub(crate) windows: u64,
    /// Those of them that were complete four seconds after their end.
    pub(crate) complete_windows: u64,
    /// Those that were not, but were complete when asked about again.
    pub(crate) completed_later: u64,
    /// What each incomplete window lacked first.
    pub(crate) incomplete: Vec<String>,
    pub(crate) unanswered: Vec<String>,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct RoleCost {
    pub(crate) nodes: u32,
    pub(crate) cores: f64,
    pub(crate) busiest_node_cores: f64,
    pub(crate) largest_node_mib: f64,
    /// These three are known only of an attached cluster.
    pub(crate) sent_messages_per_second: f64,
    pub(crate) sent_bytes_per_second: f64,
    pub(crate) most_connections: u32,
}

/// What the nodes used after the warm-up.
#[derive(Debug, Serialize)]
pub(crate) struct Cost {
    pub(crate) records_per_second: f64,
    pub(crate) cores: f64,
    pub(crate) records_per_cpu_second: f64,
    pub(crate) roles: BTreeMap<String, RoleCost>,
    /// What the benchmark itself took, which is nearly all for playing the routers. It is no part of `cores`.
    pub(crate) own_cores: Option<f64>,
    /// The cores of each shard's three replicas together, the busiest first.
    pub(crate) shard_cores: Vec<f64>,
    /// All nodes together, second by second.
    pub(crate) resident_mib: Vec<f64>,
    /// The same at the end, with each shared page counted once.
    pub(crate) proportional_mib: Option<f64>,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub(crate) scenario: Scenario,
    pub(crate) collectors: usize,
    pub(crate) shards: usize,
    pub(crate) enforcers: usize,
    pub(crate) records: u64,
    pub(crate) pace: Pace,
    /// What was done to which node, with the time to block of the floods near it.
    pub(crate) faults: Vec<(String, Option<Spread>)>,
    pub(crate) detect_ms: Option<Spread>,
    pub(crate) block_ms: Option<Spread>,
    pub(crate) block_by_kind_ms: BTreeMap<FloodKind, Option<Spread>>,
    pub(crate) ideal_ms: Option<Spread>,
    /// How long after the ideal detector each flood was stopped.
    pub(crate) lag_ms: Option<Spread>,
    pub(crate) block_near_fault_ms: Option<Spread>,
    pub(crate) block_in_outages_ms: Vec<(String, Option<Spread>)>,
    /// Where the scenario has goals for them: floods at twice their limit in the export that was left.
    pub(crate) twice_ms: Option<Spread>,
    pub(crate) twice_near_outage_ms: Option<Spread>,
    /// Until each change of a row was in force.
    pub(crate) change_ms: Option<Spread>,
    pub(crate) dashboard_ms: Option<Spread>,
    pub(crate) dashboard_failures: u64,
    pub(crate) breakdown_ms: Option<Spread>,
    pub(crate) random_breakdown_ms: Option<Spread>,
    pub(crate) random_breakdown_failures: usize,
    pub(crate) counts_ms: Option<Spread>,
    pub(crate) cost: Option<Cost>,
    /// For each record.
    pub(crate) lanes: Lanes,
    pub(crate) blocks: BlockScore,
    pub(crate) filters: FilterScore,
    pub(crate) counts: CountScore,
    pub(crate) floods: Vec<FloodOutcome>,
    #[serde(flatten)]
    pub(crate) wrong: Wrong,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.wrong.all.is_empty()
    }

    fn write_load(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { scenario, collectors, shards, enforcers, pace, .. } = self;
        let (seconds, routers) = (scenario.seconds, scenario.routers.count);
        let rate = self.records as f64 / f64::from(seconds) / 1e6;
        write!(f, "load: {rate:.2} M records/s for {seconds} s; ")?;
        writeln!(f, "{routers} routers, {collectors} collectors, {shards} shards, {enforcers} enforcers")?;
        let own = self.cost.as_ref().and_then(|cost| cost.own_cores);
        writeln!(f, "generator: {pace}{}", own.map_or(String::new(), |cores| format!(", {cores:.2} cores")))?;
        self.faults.iter().try_for_each(|(fault, near)| match near.filter(|_| self.faults.len() > 1) {
            Some(near) => writeln!(f, "fault: {fault}, {near}"),
            None => writeln!(f, "fault: {fault}"),
        })
    }

    fn write_answers(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "milliseconds, p50 / p99 / longest (of how many):")?;
        let kinds =
            self.block_by_kind_ms.iter().map(|(kind, spread)| (format!("  {}", kind.label()), *spread));
        let others = [
            ("  near the fault", self.block_near_fault_ms),
            ("  at twice the limit", self.twice_ms),
            ("  the same near an outage", self.twice_near_outage_ms),
            ("change in force", self.change_ms),
            ("storm's victims", Spread::of(self.blocks.storm_ms.iter().map(|ms| *ms as f64))),
            ("leak at a new vector", self.filters.leak_ms),
            ("time to detect", self.detect_ms),
            ("ideal detector", self.ideal_ms),
            ("lag behind ideal", self.lag_ms),
            ("dashboard data age", self.dashboard_ms),
            ("random breakdown", self.random_breakdown_ms),
            ("counts request", self.counts_ms),
        ];
        let others = others.map(|(name, spread)| (name.to_owned(), spread));
        for (name, spread) in
            [("time to block".to_owned(), self.block_ms)].into_iter().chain(kinds).chain(others)
        {
            spread.iter().try_for_each(|spread| writeln!(f, "{name}: {spread}"))?;
        }
        for (what, spread) in &self.block_in_outages_ms {
            spread.iter().try_for_each(|spread| writeln!(f, "block during {what}: {spread}"))?;
        }
        if self.dashboard_failures > 0 {
            writeln!(f, "dashboard connections lost: {}", self.dashboard_failures)?;
        }
        if self.random_breakdown_failures > 0 {
            writeln!(f, "random breakdowns unanswered: {}", self.random_breakdown_failures)?;
        }
        let BlockScore { blocked, spared, withdrawn, missed, late, false_blocks, over_wide, .. } =
            self.blocks;
        write!(f, "floods: {blocked} blocked, {spared} rightly spared, {withdrawn} withdrawn; ")?;
        writeln!(f, "{missed} missed, {late} late, {false_blocks} false, {over_wide} over-wide")?;
        self.filters.fmt(f)?;
        if self.blocks.storm_victims > 0 {
            writeln!(
                f,
                "storm: {} of {} victims covered",
                self.blocks.storm_covered, self.blocks.storm_victims
            )?;
        }
        let BlockScore { unknown, storm_unknown, .. } = self.blocks;
        if unknown > 0 || storm_unknown > 0 {
            writeln!(f, "not seen at every edge in time: {unknown} floods, {storm_unknown} storm's victims")?;
        }
        let CountScore {
            audited,
            audited_complete,
            checked,
            violations,
            windows,
            complete_windows,
            completed_later,
            incomplete,
            unanswered,
        } = &self.counts;
        writeln!(
            f,
            "counts: {checked} checked, {violations} out of bound, {} requests unanswered",
            unanswered.len()
        )?;
        writeln!(f, "audited windows: {audited}, of which {audited_complete} complete")?;
        writeln!(f, "complete windows: {complete_windows} of {windows}, and {completed_later} more later")?;
        incomplete.first().into_iter().chain(unanswered.first()).try_for_each(|note| write_example(f, note))
    }

    fn write_cost(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if let Some(Cost {
            records_per_second,
            cores,
            records_per_cpu_second,
            roles,
            own_cores: _,
            shard_cores,
            resident_mib,
            proportional_mib,
        }) = &self.cost
        {
            for (role, cost @ RoleCost { nodes, cores, largest_node_mib, .. }) in roles {
                let efficiency = records_per_second / cores.max(0.001) / 1e6;
                write!(f, "{role} x{nodes}: {cores:.2} cores, {efficiency:.1} M records/CPU-s, ")?;
                writeln!(f, "largest {largest_node_mib:.0} MiB")?;
                if cost.most_connections > 0 {
                    let (messages, megabytes) =
                        (cost.sent_messages_per_second, cost.sent_bytes_per_second / 1e6);
                    let (busiest, connections) = (cost.busiest_node_cores, cost.most_connections);
                    write!(f, "  sends {messages:.0} messages/s, {megabytes:.1} MB/s; ")?;
                    writeln!(f, "one node at most {busiest:.2} cores, {connections} connections")?;
                }
            }
            if let [busiest, _, ..] = shard_cores[..] {
                let mean = shard_cores.iter().sum::<f64>() / shard_cores.len() as f64;
                writeln!(
                    f,
                    "busiest shard: {busiest:.2} cores, {:.2} times the mean",
                    busiest / mean.max(0.001)
                )?;
            }
            let (efficiency, peak) =
                (records_per_cpu_second / 1e6, resident_mib.iter().copied().fold(0.0, f64::max));
            let shared_once = proportional_mib.map_or(String::new(), |mib| format!(", PSS {mib:.0} MiB"));
            writeln!(
                f,
                "cluster: {cores:.2} cores, {efficiency:.2} M records/CPU-s, peak RSS {peak:.0} MiB{shared_once}"
            )?;
        }
        writeln!(f, "a record to each replica: {}", self.lanes)
    }
}

fn write_example(f: &mut Formatter<'_>, text: &str) -> fmt::Result {
    writeln!(f, "  {:.EXAMPLE_CHARACTERS_MAX$}", text.replace(char::is_control, " "))
}

/// With the verdict last. For a cluster of our own, it is under 2,000 characters.
impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_load(f)?;
        self.write_answers(f)?;
        self.write_cost(f)?;
        self.wrong.examples().take(EXAMPLES_MAX).try_for_each(|wrong| write_example(f, wrong))?;
        let kinds = Vec::from_iter(self.wrong.counts.iter().map(|(kind, count)| format!("{count} {kind:?}")));
        match self.wrong.all.len() {
            0 => write!(f, "PASS"),
            wrong => write!(f, "FAIL: {wrong} wrong answers: {}", kinds.join(", ")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_by_nearest_rank() {
        let spread = Spread::of((1..=200).rev().map(f64::from));
        assert_eq!(spread, Some(Spread { count: 200, p50: 100.0, p99: 198.0, max: 200.0 }));
        assert_eq!(Spread::of(std::iter::empty()), None);
    }
}
