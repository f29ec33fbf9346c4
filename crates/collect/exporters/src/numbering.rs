//! The ways in which exporters count their sequence numbers, and learning which one a stream keeps.
//!
//! Only a way that predicts every number exactly can be learned. Loss makes numbers jump at random, so it never
//! becomes a habit.

use floodwall_flow::{Datagram, Format};

use crate::span::Ms;

/// After this many steps that fit the stream's way and not another, a step that fits only the other is a loss.
const REFUTED: u8 = 4;
/// How many steps in a row must fit only another way before it is adopted.
const WINS: u8 = 2;
/// The same where losing a few datagrams gives such a step: from counting datagrams to counting records.
const WINS_OVER_LOSS: u8 = 8;

/// A datagram's numbers.
#[derive(Clone, Copy)]
pub(crate) struct Numbers {
    pub(crate) sequence: u32,
    /// What the next number should be above this one by the format's rule, or `None` if some records could not be
    /// counted.
    pub(crate) step: Option<u32>,
    /// Its header is older than the newest, by no more than a network could explain.
    pub(crate) overtaken: bool,
    pub(crate) has_templates: bool,
    format: Format,
    /// Its header's time of day and uptime.
    times: (Option<i64>, Option<u32>),
    /// Its flow, options and template records, if all could be counted.
    records: Option<[u32; 3]>,
}

impl Numbers {
    /// Its header's finest clock.
    pub(crate) fn clock_ms(&self) -> u32 {
        self.times.1.unwrap_or(self.times.0.unwrap_or(0) as u32)
    }

    #[inline]
    pub(crate) fn of(datagram: &Datagram, overtaken: bool) -> Self {
        let records = [datagram.flow_records, datagram.options_records, datagram.template_records];
        let (sequence, format) = (datagram.header.sequence, datagram.header.stream.format);
        Self {
            sequence,
            step: datagram.sequence_step(),
            overtaken,
            has_templates: datagram.template_records > 0,
            format,
            times: (datagram.header.unix_ms, datagram.header.uptime_ms),
            records: datagram.is_counted().then_some(records),
        }
    }

    /// The numbers of the whole, if this datagram and the `next` have one header, and so are pieces of one.
    #[inline]
    pub(crate) fn joined(&self, next: &Self) -> Option<Self> {
        if (self.sequence, self.times) != (next.sequence, next.times) || self.step == Some(0) {
            return None;
        }
        let step = match self.format {
            Format::NetflowV9 | Format::Sflow => self.step,
            Format::NetflowV5 | Format::Ipfix => self.step.zip(next.step).map(|(a, b)| a.saturating_add(b)),
        };
        let sum = |(a, b): ([u32; 3], [u32; 3])| std::array::from_fn(|kind| (a[kind] + b[kind]).min(1 << 24));
        let (records, has_templates) = (self.records.zip(next.records).map(sum), self.has_templates);
        Some(Self { step, records, has_templates: has_templates || next.has_templates, ..*self })
    }

    pub(crate) fn has_flows(&self) -> bool {
        self.records.is_none_or(|[flows, ..]| flows > 0)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Way {
    #[default]
    Standard,
    /// Flow records sent before this datagram, and no options.
    Flows,
    /// Flow records sent up to and including this datagram.
    OwnFlows,
    /// The same with options.
    OwnRecords,
    /// Records of every kind sent before this datagram, templates too.
    WithTemplates,
    Datagrams,
    /// The number never changes, and says nothing.
    Constant,
}

const WAYS: [Way; 7] = [
    Way::Standard,
    Way::Flows,
    Way::OwnFlows,
    Way::OwnRecords,
    Way::WithTemplates,
    Way::Datagrams,
    Way::Constant,
];

impl Way {
    /// The first number that a datagram takes up, and how many.
    #[inline(always)]
    fn range(self, numbers: &Numbers) -> (u32, Option<u32>) {
        let kinds = |kinds: usize| numbers.records.map(|records| records[..kinds].iter().sum::<u32>());
        let own = |len: Option<u32>| (numbers.sequence.wrapping_sub(len.unwrap_or(0)), len);
        match self {
            Self::Standard => (numbers.sequence, numbers.step),
            Self::Flows => (numbers.sequence, kinds(1)),
            Self::OwnFlows => own(kinds(1)),
            Self::OwnRecords => own(kinds(2)),
            Self::WithTemplates => (numbers.sequence, kinds(3)),
            Self::Datagrams => (numbers.sequence, Some(1)),
            Self::Constant => (numbers.sequence, Some(0)),
        }
    }

    /// Whether one datagram directly follows another. `None` if their records could not be counted.
    #[inline(always)]
    fn fits(self, last: &Numbers, numbers: &Numbers) -> Option<bool> {
        let ((before, len), (first, own)) = (self.range(last), self.range(numbers));
        let is_known = own.is_some() || !matches!(self, Self::OwnFlows | Self::OwnRecords);
        // A message with only templates shares its number with the next, and may be overtaken by it.
        let is_moot = self == Self::Constant && numbers.step == Some(0);
        len.filter(|_| is_known && !is_moot).map(|len| before.wrapping_add(len) == first)
    }
}

/// The case for one way against the stream's.
#[derive(Clone, Copy, Default)]
struct Case {
    /// Steps that fitted only this way, since one last did not fit it; when the first was sent; and its size.
    wins: u8,
    since: Ms,
    first_step: u32,
    has_varied: bool,
    losses: u8,
}

#[derive(Default)]
pub(crate) struct Numbering {
    way: Way,
    cases: [Case; WAYS.len()],
}

impl Numbering {
    #[inline]
    pub(crate) fn range(&self, numbers: &Numbers) -> (u32, Option<u32>) {
        self.way.range(numbers)
    }

    pub(crate) fn is_constant(&self) -> bool {
        self.way == Way::Constant
    }

    /// Whether a way that is still in question explains a step.
    pub(crate) fn may_explain(&self, last: &Numbers, numbers: &Numbers) -> bool {
        WAYS.iter()
            .zip(&self.cases)
            .any(|(way, case)| case.losses < REFUTED && way.fits(last, numbers) == Some(true))
    }

    /// Whether some way that is in question does not fit a step. If all do, there is nothing to [`Self::observe`].
    #[inline]
    pub(crate) fn is_news(&self, last: &Numbers, numbers: &Numbers) -> bool {
        let mut is_news = false;
        for (way, case) in WAYS.iter().zip(&self.cases) {
            is_news |= case.losses < REFUTED && way.fits(last, numbers) == Some(false);
        }
        is_news
    }

    /// Weighs the step from one datagram to the next. If that proves another way, returns since when it has held.
    pub(crate) fn observe(&mut self, last: &Numbers, numbers: &Numbers, sent: Ms) -> Option<Ms> {
        let holds = self.way.fits(last, numbers)?;
        let step = numbers.sequence.wrapping_sub(last.sequence);
        for (way, case) in WAYS.into_iter().zip(&mut self.cases).filter(|(_, case)| case.losses < REFUTED) {
            match way.fits(last, numbers) {
                Some(false) => *case = Case { losses: case.losses + u8::from(holds), ..Case::default() },
                Some(true) if !holds => {
                    if case.wins == 0 {
                        (case.since, case.first_step) = (sent, step);
                    }
                    (case.wins, case.has_varied) =
                        (case.wins.saturating_add(1), case.has_varied || step != case.first_step);
                    let mimics_loss =
                        matches!(numbers.format, Format::NetflowV9 | Format::Sflow) && way != Way::Constant;
                    if if mimics_loss {
                        case.wins >= WINS_OVER_LOSS && case.has_varied
                    } else {
                        case.wins >= WINS
                    } {
                        let since = case.since;
                        *self = Self { way, ..Self::default() };
                        return Some(since);
                    }
                }
                _ => {}
            }
        }
        None
    }

    /// A router that restarts may run other software.
    pub(crate) fn handle_restart(&mut self) {
        self.cases.iter_mut().for_each(|case| case.losses = 0);
    }
}
