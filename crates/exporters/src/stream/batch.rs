//! Hands the records of one datagram to the count.
//!
//! None is left out for doubt about its time. What has no place is counted near where it seems to belong, in windows
//! that are still open and will be partial, and is no evidence of a flood.

use floodwall_flow::{Datagram, Record};
use floodwall_model::Time;

use super::Context;
use crate::chart::{Place, Thinner};
use crate::gaps::{Marks, Reason};
use crate::margin::Margin;
use crate::placer::Placed;
use crate::span::{Ms, Span};
use crate::{Flows, Sending};

pub(super) struct Batch<'a> {
    pub(super) datagram: &'a Datagram,
    pub(super) sending: Sending,
    pub(super) sent: Span,
    /// How far back from `sent` a mark reaches.
    pub(super) lag: Ms,
    pub(super) margin: Margin,
    pub(super) marks: &'a mut Marks,
    pub(super) thinner: &'a mut Thinner,
}

/// The earliest start and end of the records that had a place, and whether any was for a window that had closed as
/// complete.
pub(super) struct Oldest {
    pub(super) start: Ms,
    pub(super) end: Ms,
    pub(super) was_late: bool,
}

impl Batch<'_> {
    /// Records with the same times have the same place, unless they are a backlog, which is judged by address.
    #[inline(always)]
    pub(super) fn emit<F: FnMut(&Flows<'_>)>(
        mut self,
        is_backlog: bool,
        mut place: impl FnMut(&Record) -> Placed,
        cx: &mut Context<'_, '_, F>,
    ) -> Oldest {
        let (datagram, sending, sent, shift) =
            (self.datagram, self.sending, self.sent, cx.outlet.windows.shift());
        let (stream, sending) = (&datagram.header.stream, &sending);
        let (mut oldest, mut is_loose) = (Span::at(sent.to), false);
        let (mut counted, mut untimed, mut late) = (0, 0, 0);
        let may_have_changed =
            datagram.rate_from_options && !cx.rate_changes.is_empty() && cx.router.sampling_rate.is_none();
        let are_alike = |a: &Record, b: &Record| {
            (a.times, a.sampling_rate, a.is_suspect) == (b.times, b.sampling_rate, b.is_suspect)
        };
        for records in datagram.records.chunk_by(|a, b| !is_backlog && are_alike(a, b)) {
            let Some(mut rate) = records[0].sampling_rate else { continue };
            let Placed { place: Place { span, kept }, is_timed, is_evidence } = place(&records[0]);
            if may_have_changed && let Some(lowest) = cx.rate_changes.lowest(rate, span.from) {
                self.marks.add(Reason::RateChange, span, 1.0);
                rate = lowest;
            }
            let (start, end, first) = (Time(span.from + shift), Time(span.to + shift), counted == 0);
            let is_evidence = is_evidence && !records[0].is_suspect;
            let (rate, count) = (rate.get(), records.len() as u64);
            let flows =
                Flows { stream, sending, first, records, start, end, rate, is_evidence, is_rest: false };
            counted += count;
            untimed += count * u64::from(!is_timed || kept < 1.0);
            late += if kept < 1.0 {
                self.divide(&flows, kept, cx)
            } else {
                count * u64::from(cx.outlet.emit(&flows))
            };
            if kept > 0.0 {
                is_loose |= self.margin.is_overstepped(span, shift);
                oldest = Span { from: oldest.from.min(span.from), to: oldest.to.min(span.to) };
            }
        }
        if is_loose {
            self.marks.add(Reason::LooseClock, Span { from: sent.from - self.margin.late(), ..sent }, 0.0);
        }
        cx.counters.records += counted;
        cx.counters.untimed_records += untimed;
        cx.counters.late_records += late;
        Oldest { start: oldest.from, end: oldest.to, was_late: late > 0 }
    }

    /// Counts flows of which only the part `kept` has a place. Returns how many of those parts were late.
    #[cold]
    fn divide<F: FnMut(&Flows<'_>)>(
        &mut self,
        flows: &Flows<'_>,
        kept: f32,
        cx: &mut Context<'_, '_, F>,
    ) -> u64 {
        let (sent, shift) = (self.sent, cx.outlet.windows.shift());
        let earliest = (sent.from - self.lag).max(cx.outlet.windows.next().from);
        let [from, to] = [flows.start, flows.end].map(|time| (time.0 - shift).min(sent.to).max(earliest));
        self.marks.add(Reason::ClockStep, Span { to: to.max(sent.to), ..sent }, 1.0);
        let doubtful =
            Flows { start: Time(from + shift), end: Time(to + shift), is_evidence: false, ..*flows };
        let (mut first, mut late) = (flows.first, 0);
        for record in flows.records {
            let (part, rest) = self.thinner.divide(record, kept);
            if let Some(part) = part {
                let first = std::mem::take(&mut first);
                late += u64::from(cx.outlet.emit(&Flows { first, records: &[part], ..*flows }));
            }
            if let Some(rest) = rest {
                let (first, is_rest) = (std::mem::take(&mut first), part.is_some());
                cx.outlet.emit(&Flows { first, records: &[rest], is_rest, ..doubtful });
            }
        }
        late
    }
}
