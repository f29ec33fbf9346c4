//! What one datagram held.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{RateSubject, Record};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Format {
    NetflowV5,
    NetflowV9,
    Ipfix,
    Sflow,
}

impl Format {
    pub const fn name(self) -> &'static str {
        ["netflow_v5", "netflow_v9", "ipfix", "sflow"][self as usize]
    }
}

/// One sequence of datagrams, with its own counter and uptime.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId {
    /// The datagram's source. An IPv4 address is never in its IPv6-mapped form.
    pub source: SocketAddr,
    pub format: Format,
    /// v5: the engine's type and ID. v9: the source ID. IPFIX: the observation domain. sFlow: the sub-agent.
    pub domain: u32,
    /// The address by which an sFlow agent calls itself. Anyone can claim any.
    pub agent: Option<IpAddr>,
    /// Tells apart the routers that are alike in all the rest, as behind a replicator. No header has it.
    pub sender: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub stream: StreamId,
    pub sequence: u32,
    /// The exporter's clock. v5 has milliseconds (or zeros in their place), v9 and IPFIX whole seconds.
    /// sFlow has none.
    pub unix_ms: Option<i64>,
    /// IPFIX has none.
    pub uptime_ms: Option<u32>,
}

/// A decoded datagram. One value is reused for every datagram, so decoding does not allocate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    pub header: Header,
    /// The records that describe IP traffic.
    pub records: Vec<Record>,
    /// The records of each set that had bytes left over which are no padding.
    pub misfits: Vec<Range<usize>>,
    /// Some records have their rate in this field, whose bytes some routers swap.
    pub rate_in_field_34: bool,
    /// Some flows gave their times as distances back from the header (IPFIX fields 158 and 159).
    pub times_count_back: bool,
    /// If not, no record's times are uptimes.
    pub may_have_uptimes: bool,
    /// The other way to read its v5 sampling field, where that is as likely. The records have the lower rate.
    pub higher_rate: Option<u16>,
    /// Some records have no rate of their own, and depend on options.
    pub rate_from_options: bool,
    /// Some of those may have another rate by now: see [`Decoder::set_rivals`](crate::Decoder::set_rivals).
    pub has_rival_rate: bool,
    /// The rates that its options announced.
    pub rates: Vec<(RateSubject, NonZeroU32)>,
    /// The announced rates that its options replaced.
    pub rate_changes: Vec<RateChange>,
    /// Every flow record or flow sample in the datagram, skipped ones too.
    pub flow_records: u32,
    pub options_records: u32,
    /// Template and options template records.
    pub template_records: u32,
    /// What gave no record, or a record with no counters, and why.
    pub skips: Skips,
    /// When the exporter booted by its own clock, if it has ever said (IPFIX field 160).
    pub boot_unix_ms: Option<i64>,
    /// The flow cache's timeouts, if the exporter has ever announced them.
    pub timeouts: Timeouts,
    /// An entry for each sFlow flow sample, in order.
    pub sample_sources: Vec<SampleSource>,
}

impl Datagram {
    /// Empties it for a new datagram, keeping its buffers.
    #[inline]
    pub(crate) fn begin(&mut self, header: Header) {
        self.header = header;
        self.records.clear();
        self.misfits.clear();
        (self.rate_in_field_34, self.rate_from_options, self.times_count_back) = (false, false, false);
        (self.higher_rate, self.has_rival_rate) = (None, false);
        self.may_have_uptimes = header.stream.format == Format::NetflowV5;
        self.rates.clear();
        self.rate_changes.clear();
        self.sample_sources.clear();
        (self.flow_records, self.options_records, self.template_records) = (0, 0, 0);
        self.skips = Skips::default();
        self.boot_unix_ms = None;
        self.timeouts = Timeouts::default();
    }

    /// How far the next datagram's sequence number should be past this one's, by the format's rule.
    /// `None` if the rule counts records and some could not be counted.
    #[inline]
    pub fn sequence_step(&self) -> Option<u32> {
        match self.header.stream.format {
            Format::NetflowV5 => Some(self.flow_records),
            Format::NetflowV9 | Format::Sflow => Some(1),
            Format::Ipfix => self.is_counted().then_some(self.flow_records + self.options_records),
        }
    }

    /// Whether every record in it could at least be counted.
    #[inline]
    pub fn is_counted(&self) -> bool {
        self.skips.get(Skip::UnknownTemplate) + self.skips.get(Skip::Malformed) == 0
    }
}

impl Default for Datagram {
    fn default() -> Self {
        let source = SocketAddr::new(Ipv4Addr::UNSPECIFIED.into(), 0);
        let stream = StreamId { source, format: Format::Ipfix, domain: 0, agent: None, sender: 0 };
        Self {
            header: Header { stream, sequence: 0, unix_ms: None, uptime_ms: None },
            records: Vec::new(),
            misfits: Vec::new(),
            rate_in_field_34: false,
            times_count_back: false,
            may_have_uptimes: false,
            higher_rate: None,
            rate_from_options: false,
            has_rival_rate: false,
            rates: Vec::new(),
            rate_changes: Vec::new(),
            flow_records: 0,
            options_records: 0,
            template_records: 0,
            skips: Skips::default(),
            boot_unix_ms: None,
            timeouts: Timeouts::default(),
            sample_sources: Vec::new(),
        }
    }
}

/// One sampler or scope has been given another sampling rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RateChange {
    pub old: NonZeroU32,
    pub new: NonZeroU32,
    /// The old one had been announced several times in a row.
    pub had_stood: bool,
}

/// Fields 36 and 37, in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeouts {
    pub active_s: Option<u32>,
    pub idle_s: Option<u32>,
}

/// The data source that took an sFlow sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SampleSource {
    /// The source's type in the high half and its index in the low.
    pub id: u64,
    /// Samples that the agent has lost since it started. It wraps.
    pub drops: u32,
    /// The source's count of samples taken, and of the packets that it took them from. Both wrap.
    pub sequence: u32,
    pub pool: u32,
    pub rate: u32,
    /// Its sample is one of the datagram's records.
    pub has_record: bool,
}

/// Why part of a datagram adds no traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Skip {
    /// A set whose template has not arrived.
    UnknownTemplate,
    /// A set, sample or record that is cut short or contradicts its own length.
    Malformed,
    /// A template that cannot describe a record, or for which there is no room.
    RefusedTemplate,
    /// A record or sample that is not of routed IP traffic, such as ARP, a pseudowire or a layer 2 flow.
    NotIp,
    /// A record or sample that may be of IP traffic, but whose destination cannot be found.
    Unreadable,
    /// A record with only running totals (fields 85 and 86), or only a firewall's counters for each side of a
    /// connection (231 and 298). Neither can be summed. It is kept, with zero counters.
    TotalsOnly,
    /// A flow record that lacks a packet count, a byte count or both. It is kept too.
    NoCounters,
    /// A NAT or firewall event, which has no counters because it is not traffic. It is kept too.
    Event,
    /// An sFlow sample that is not a flow sample: interface counters, or a vendor's own kind.
    NotAFlowSample,
}

impl Skip {
    pub const ALL: [Self; 9] = [
        Self::UnknownTemplate,
        Self::Malformed,
        Self::RefusedTemplate,
        Self::NotIp,
        Self::Unreadable,
        Self::TotalsOnly,
        Self::NoCounters,
        Self::Event,
        Self::NotAFlowSample,
    ];

    /// Its label in metrics.
    pub const fn name(self) -> &'static str {
        match self {
            Self::UnknownTemplate => "unknown_template",
            Self::Malformed => "malformed",
            Self::RefusedTemplate => "refused_template",
            Self::NotIp => "not_ip",
            Self::Unreadable => "unreadable",
            Self::Event => "event",
            Self::TotalsOnly => "totals_only",
            Self::NoCounters => "no_counters",
            Self::NotAFlowSample => "not_a_flow_sample",
        }
    }

    /// Whether customers' traffic may have gone uncounted, so that a window is not whole.
    pub const fn hides_traffic(self) -> bool {
        matches!(
            self,
            Self::UnknownTemplate | Self::Malformed | Self::Unreadable | Self::TotalsOnly | Self::NoCounters
        )
    }
}

/// A count for each [`Skip`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Skips([u32; Skip::ALL.len()]);

impl Skips {
    pub fn add(&mut self, reason: Skip, count: u32) {
        self.0[reason as usize] += count;
    }

    pub fn get(&self, reason: Skip) -> u32 {
        self.0[reason as usize]
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.iter().fold(0, |any, count| any | count) == 0
    }

    /// The reasons that occurred, with their counts.
    pub fn iter(&self) -> impl Iterator<Item = (Skip, u32)> {
        Skip::ALL.into_iter().zip(self.0).filter(|(_, count)| *count > 0)
    }
}
