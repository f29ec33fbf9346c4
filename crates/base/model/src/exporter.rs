//! What a collector reports of each router.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExporterState {
    /// In its first five seconds. Its windows are partial.
    WarmingUp,
    Live,
    /// Quiet for much longer than is usual for it. Windows are partial.
    Silent,
    /// Silent for over ten minutes. Windows no longer wait for it.
    Gone,
}

/// One exporter as one collector sees it. Counters run from when that collector first heard from it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExporterHealth {
    pub address: IpAddr,
    /// That of the declared router whose address it is.
    pub name: Option<String>,
    pub state: ExporterState,
    pub formats: Vec<String>,
    pub last_heard_ms_ago: i64,
    pub records_per_second: u64,
    /// The rates being applied, one for each sampler. Empty while unknown.
    pub sampling_rates: Vec<u32>,
    pub sampling_rate_overridden: bool,
    /// How far its clock is ahead of true time. `None` for sFlow, which does not carry the time of day.
    pub clock_error_ms: Option<i64>,
    /// How closely its records can be placed in time.
    pub clock_precision_ms: i64,
    /// The greatest recent doubt about when one of its packets passed. A flood then needs more samples to prove itself.
    pub slack_ms: i64,
    /// The longest recent time from a flow's first packet to the sending of its record.
    pub export_lag_ms: i64,
    /// How long after its end a window waits for this exporter.
    pub wait_ms: i64,
    /// Whether it exports promptly enough for a flood to be blocked within three seconds of starting.
    pub fast_enough: bool,
    /// False if it breaks its format's sequence rule, so that loss cannot be told.
    pub loss_known: bool,
    #[serde(flatten)]
    pub counters: ExporterCounters,
    /// What an operator should look into, in words.
    pub warnings: Vec<String>,
    /// Those of the warnings that mean that its traffic is going uncounted, or could not be blocked.
    pub faults: Vec<String>,
}

impl ExporterHealth {
    pub const NO_TEMPLATE: &str = "sends data whose template has not arrived";
    /// How a warning of a missing sampling rate ends.
    pub const NO_RATE: &str = "its records are not counted until it does, or sampling_rate is set for it";

    /// Whether its collector has the template and the sampling rate of all that it has lately sent. An sFlow agent
    /// gives its rate in each sample, so an idle one has none.
    pub fn is_readable(&self) -> bool {
        let needs_no_rate =
            self.formats == ["sflow"] && self.counters.unknown_rate_records + self.counters.unusable == 0;
        (needs_no_rate || !self.sampling_rates.is_empty())
            && !self.warnings.iter().any(|it| it == Self::NO_TEMPLATE || it.ends_with(Self::NO_RATE))
    }

    /// Its address, after its name if it has one.
    pub fn title(&self) -> String {
        self.name
            .as_ref()
            .map_or_else(|| self.address.to_string(), |name| format!("{name} ({})", self.address))
    }
}

/// What of an exporter's health says whether its collector could stand in for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reception {
    pub state: ExporterState,
    pub is_readable: bool,
    pub records_per_second: u64,
    pub has_had_records: bool,
}

impl Reception {
    /// That of a router which has gone on to another collector.
    pub const MOVED: Self =
        Self { state: ExporterState::Gone, is_readable: false, records_per_second: 0, has_had_records: true };
}

impl From<&ExporterHealth> for Reception {
    fn from(health: &ExporterHealth) -> Self {
        Self {
            state: health.state,
            is_readable: health.is_readable(),
            records_per_second: health.records_per_second,
            has_had_records: health.counters.records > 0,
        }
    }
}

/// Two exports that a replica may be counting wrongly, for all that their records show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Suspicion {
    pub exporter: IpAddr,
    /// It may be the same.
    pub other: IpAddr,
    pub ground: Ground,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ground {
    /// They add up, though they have records in common.
    Alike,
    /// They add up, and are alike in all but their clocks, which are further apart than records are compared.
    FarApart,
    /// They add up, and are one router's sFlow and its flow records.
    TwoSamplers,
    /// Only one counts, since they have shown neither the same records nor different ones.
    Undecided,
    CopiesDiffer,
    PartsMatch,
}

impl Suspicion {
    /// Whether both exports are counted.
    pub fn adds_up(&self) -> bool {
        !matches!(self.ground, Ground::Undecided | Ground::CopiesDiffer)
    }

    /// For the health of `exporter`. It names the setting that settles the matter.
    pub fn warning(&self) -> String {
        let (pair, entry) = match self.other {
            other if other == self.exporter => ("two of its exports".to_owned(), "set"),
            other => (format!("its export and that of {other}"), "list both in one entry with"),
        };
        let remedy =
            format!(r#"if they are copies, {entry} exports = "copies", and if not, exports = "parts""#);
        match self.ground {
            Ground::Alike => format!("{pair} have like records, and add up: {remedy}"),
            Ground::FarApart => format!("{pair} have clocks too far apart to be compared, and add up: {remedy}"),
            Ground::TwoSamplers => r#"its sFlow and its flow records add up: if they sample the same packets, turn one off, and if not, set exports = "parts""#.to_owned(),
            Ground::Undecided => format!("{pair} may have the same records, so only one counts: {remedy}"),
            Ground::CopiesDiffer => {
                format!(r#"{pair} have different records, and only one counts: check exports = "copies""#)
            }
            Ground::PartsMatch => format!(r#"{pair} have the same records, and add up: check exports = "parts""#),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExporterCounters {
    pub datagrams: u64,
    /// Records passed on to be counted.
    pub records: u64,
    pub duplicate_datagrams: u64,
    /// Sequence numbers that never arrived: records for v5 and IPFIX, datagrams for v9 and sFlow.
    pub lost: u64,
    /// Samples that an sFlow agent says it dropped before sending.
    pub agent_drops: u64,
    pub restarts: u64,
    pub clock_steps: u64,
    /// Sets given up on because their template did not come in time.
    pub unknown_templates: u64,
    /// Datagrams, sets or records that were malformed, or carried only running totals.
    pub unusable: u64,
    /// Records given up on because their sampling rate was unknown or absurd.
    pub unknown_rate_records: u64,
    pub sampling_rate_changes: u64,
    /// Records left out for their direction or interface.
    pub filtered_records: u64,
    /// Records with no believable time, placed at the time of sending.
    pub untimed_records: u64,
    /// Records for a window that had already closed.
    pub late_records: u64,
}

impl ExporterCounters {
    /// Each counter with its name, for metrics.
    pub fn named(&self) -> [(&'static str, u64); 14] {
        [
            ("datagrams", self.datagrams),
            ("records", self.records),
            ("duplicate_datagrams", self.duplicate_datagrams),
            ("lost", self.lost),
            ("agent_drops", self.agent_drops),
            ("restarts", self.restarts),
            ("clock_steps", self.clock_steps),
            ("unknown_templates", self.unknown_templates),
            ("unusable", self.unusable),
            ("unknown_rate_records", self.unknown_rate_records),
            ("sampling_rate_changes", self.sampling_rate_changes),
            ("filtered_records", self.filtered_records),
            ("untimed_records", self.untimed_records),
            ("late_records", self.late_records),
        ]
    }
}
