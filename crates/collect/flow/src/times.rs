//! The many ways in which a template can give a flow's times.

use crate::field::{Number, Offsets, Row, Rows, id};
use crate::{FlowEnd, FlowTimes, Format, Record};

/// Seconds from 1900, where NTP time starts, to 1970.
const NTP_TO_UNIX_S: u32 = 2_208_988_800;

#[derive(Clone, Copy, Debug)]
enum Unit {
    Uptime,
    Milliseconds,
    Ntp,
    /// pmacct gives eight bytes of seconds, and then these of microseconds.
    Timeval([Number; 2]),
    MicrosecondsBeforeExport,
    Seconds,
    /// The record has a duration and nothing else.
    Absent,
}

/// Start and end elements, the most exact first.
const CHOICES: [(Unit, u16, u16); 10] = [
    (Unit::Milliseconds, id::START_MILLISECONDS, id::END_MILLISECONDS),
    (Unit::Ntp, id::START_MICROSECONDS, id::END_MICROSECONDS),
    (Unit::Ntp, id::START_NANOSECONDS, id::END_NANOSECONDS),
    (Unit::MicrosecondsBeforeExport, id::START_BEFORE_EXPORT, id::END_BEFORE_EXPORT),
    (Unit::Uptime, id::START_UPTIME, id::END_UPTIME),
    (Unit::Seconds, id::START_SECONDS, id::END_SECONDS),
    (Unit::Milliseconds, id::OBSERVED_MILLISECONDS, id::OBSERVED_MILLISECONDS),
    (Unit::Ntp, id::OBSERVED_MICROSECONDS, id::OBSERVED_MICROSECONDS),
    (Unit::Ntp, id::OBSERVED_NANOSECONDS, id::OBSERVED_NANOSECONDS),
    (Unit::Seconds, id::OBSERVED_SECONDS, id::OBSERVED_SECONDS),
];
/// The rest give the moment of a single packet.
const FLOW_CHOICES: usize = 6;

#[derive(Clone, Copy, Debug)]
pub(crate) struct TimeFields {
    unit: Unit,
    start: Number,
    end: Number,
    /// Set only where it stands in for one of the two.
    duration: Option<Duration>,
    pub(crate) lacks: Option<FlowEnd>,
}

#[derive(Clone, Copy, Debug)]
struct Duration {
    field: Number,
    units_per_ms: u64,
    from_start: bool,
}

impl TimeFields {
    pub(crate) fn new(format: Format, offsets: &Offsets) -> Option<Self> {
        if let [Some([start, start_us]), Some([end, end_us])] =
            [id::START_MICROSECONDS, id::END_MICROSECONDS].map(|id| offsets.halves(id))
        {
            return Some(Self {
                unit: Unit::Timeval([start_us, end_us]),
                start,
                end,
                duration: None,
                lacks: None,
            });
        }
        // A v9 header has its uptime to the millisecond and its clock only to the second.
        let preferred =
            (format == Format::NetflowV9).then_some((Unit::Uptime, id::START_UPTIME, id::END_UPTIME));
        let choices = (preferred.into_iter().chain(CHOICES))
            .map(|(unit, start, end)| (unit, offsets.number(start), offsets.number(end)));
        // A coarse start and end say more than a fine end alone, which would make a long flow a burst.
        let is_pair = |(_, start, end): &(Unit, Number, Number)| start.is_present() && end.is_present();
        let pair = choices.clone().take(usize::from(preferred.is_some()) + FLOW_CHOICES).find(is_pair);
        let (unit, start, end) = pair
            .or_else(|| choices.clone().find(|(_, start, end)| start.is_present() || end.is_present()))
            .unwrap_or((Unit::Absent, Number::default(), Number::default()));
        let duration = [(id::DURATION_MILLISECONDS, 1), (id::DURATION_MICROSECONDS, 1000)]
            .map(|(element, units_per_ms)| Duration {
                field: offsets.number(element),
                units_per_ms,
                from_start: start.is_present(),
            })
            .into_iter()
            .find(|duration| duration.field.is_present() && !is_pair(&(unit, start, end)));
        let lacks = if end.is_present() { FlowEnd::Start } else { FlowEnd::End };
        (!matches!(unit, Unit::Absent) || duration.is_some()).then_some(Self {
            unit,
            start: start.or(end),
            end: end.or(start),
            duration,
            lacks: (pair.is_none() && duration.is_none()).then_some(lacks),
        })
    }

    pub(crate) fn count_back(&self) -> bool {
        matches!(self.unit, Unit::MicrosecondsBeforeExport)
    }

    pub(crate) fn are_uptimes(&self) -> bool {
        matches!(self.unit, Unit::Uptime)
    }

    /// Whether it is a plain pair of uptimes or of Unix milliseconds, as nearly all are.
    pub(crate) fn is_plain(&self) -> bool {
        self.duration.is_none()
            && self.lacks.is_none()
            && matches!(self.unit, Unit::Uptime | Unit::Milliseconds)
    }

    /// A shorter way to [`Self::read`] the times of all records, if [`Self::is_plain`].
    #[inline(always)]
    pub(crate) fn read_plain(&self, rows: &Rows, records: &mut [Record]) {
        let (start, end, are_uptimes) = (self.start, self.end, self.are_uptimes());
        for (record, fields) in records.iter_mut().zip(rows.iter()) {
            match [signed(start.read(fields)), signed(end.read(fields))] {
                [0, 0] => record.times = FlowTimes::Unknown,
                [start, end] if are_uptimes => {
                    record.times = FlowTimes::Uptime { start_ms: start as u32, end_ms: end as u32 }
                }
                [start_ms, end_ms] => record.times = FlowTimes::Unix { start_ms, end_ms },
            }
        }
    }

    #[inline]
    pub(crate) fn read(&self, record: &Row, header_unix_ms: i64) -> FlowTimes {
        let raw = [self.start.read(record), self.end.read(record)];
        let [mut start_ms, mut end_ms] = match self.unit {
            Unit::Absent => [0, 0],
            Unit::MicrosecondsBeforeExport => raw.map(|ago| header_unix_ms - signed(ago) / 1000),
            _ if raw == [0, 0] => return FlowTimes::Unknown,
            Unit::Uptime | Unit::Milliseconds => raw.map(signed),
            Unit::Seconds => raw.map(|seconds| signed(seconds.saturating_mul(1000))),
            Unit::Ntp => raw.map(ntp_to_unix_ms),
            Unit::Timeval(micros) => [0, 1].map(|end| {
                signed(raw[end].saturating_mul(1000).saturating_add(micros[end].read(record) / 1000))
            }),
        };
        if let Some(duration) = self.duration {
            let ms = signed(duration.field.read(record) / duration.units_per_ms);
            if duration.from_start { end_ms += ms } else { start_ms -= ms }
        }
        match self.unit {
            Unit::Uptime => FlowTimes::Uptime { start_ms: start_ms as u32, end_ms: end_ms as u32 },
            Unit::Absent => FlowTimes::Lasting { ms: u32::try_from(-start_ms).unwrap_or(u32::MAX) },
            _ => FlowTimes::Unix { start_ms, end_ms },
        }
    }
}

/// Cut to 48 bits, which last until the year 10889, so that no arithmetic on a time can overflow.
#[inline(always)]
fn signed(value: u64) -> i64 {
    value.min(1 << 48) as i64
}

/// The subtraction wraps, which carries NTP's seconds past their overflow in 2036.
fn ntp_to_unix_ms(stamp: u64) -> i64 {
    let seconds = ((stamp >> 32) as u32).wrapping_sub(NTP_TO_UNIX_S);
    let fraction_ms = ((stamp & 0xffff_ffff) * 1000 + (1 << 31)) >> 32;
    i64::from(seconds) * 1000 + fraction_ms as i64
}
