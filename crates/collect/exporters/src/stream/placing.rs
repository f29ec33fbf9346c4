//! Gives the records of one datagram their places.
//!
//! None is left out for doubt about its time. A doubted record is counted near where it seems to belong, in windows
//! that will be partial, and is no evidence of a flood.

use floodwall_flow::{Datagram, Record};
use floodwall_model::{Slack, Time};

use super::{Context, WARM_UP};
use crate::Place;
use crate::clock::{Doubt, STEADY, Slacks, Slews};
use crate::gaps::{Marks, Reason};
use crate::header_rate::Change;
use crate::lags::LONGEST_LAG;
use crate::lengths::LARGE;
use crate::placer::{GRAIN, Placed, Placer, ReadsTimes, Way};
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// An `f32` adds up fewer packets than this to the same sum in any order.
const EXACTLY_COUNTED: u64 = 1 << f32::MANTISSA_DIGITS;

/// Twice a limit for two seconds is proved with this much slack.
const LONGEST_BORNE: Ms = 1_300;

pub(super) struct Placing<'a> {
    pub(super) datagram: &'a Datagram,
    pub(super) placer: &'a Placer,
    pub(super) slews: &'a Slews,
    pub(super) rate_change: Option<Change>,
    /// How old the traffic in a datagram can be.
    pub(super) lag: Ms,
    /// The same, if its records are to be placed by their arrival.
    pub(super) by_arrival: Option<Ms>,
    pub(super) marks: &'a mut Marks,
    pub(super) steps: &'a mut Marks,
    pub(super) slacks: &'a mut Slacks,
}

/// Where the records of a datagram went.
pub(super) struct Extent {
    /// The earliest start and end that say something of the stream's lag.
    pub(super) oldest: Span,
    pub(super) latest_end: Ms,
    /// How many were for a window that had closed as complete.
    pub(super) late: u64,
    /// The time in which those with slack passed, and the widest of their intervals.
    pub(super) blurred: Option<(Span, Ms)>,
    /// Nothing bounds the length of a [`LARGE`] one.
    pub(super) any_unbounded: bool,
}

impl Extent {
    #[inline(always)]
    fn add(&mut self, span: Span) {
        self.oldest = Span { from: self.oldest.from.min(span.from), to: self.oldest.to.min(span.to) };
        self.latest_end = self.latest_end.max(span.to);
    }

    fn blur(&mut self, span: Span, width: Ms) {
        self.blurred =
            Some(self.blurred.map_or((span, width), |(all, most)| (all.cover(span), most.max(width))));
    }
}

#[inline(always)]
pub(super) fn packets(records: &[Record]) -> f32 {
    records.iter().fold(0, |sum: u64, record| sum.wrapping_add(record.packets)) as u32 as f32
}

/// A record with only so many of its packets, and the rest of it.
fn split(record: &Record, packets: u64) -> [Record; 2] {
    let bytes = (u128::from(record.bytes) * u128::from(packets) / u128::from(record.packets.max(1))) as u64;
    let rest = Record { packets: record.packets - packets, bytes: record.bytes - bytes, ..*record };
    [Record { packets, bytes, ..*record }, rest]
}

impl Placing<'_> {
    /// Records with the same times have the same place.
    #[inline(always)]
    pub(super) fn place(mut self, cx: &mut Context<'_, '_>) -> Extent {
        let (datagram, placer, shift) = (self.datagram, self.placer, cx.outlet.windows.shift());
        let mut extent = Extent {
            oldest: Span::at(placer.sent.to),
            latest_end: LONG_AGO,
            late: 0,
            blurred: None,
            any_unbounded: false,
        };
        let may_have_changed =
            datagram.rate_from_options && !cx.rate_changes.is_empty() && cx.router.sampling_rate.is_none();
        let (doubt, is_usual) = (placer.doubt(), !may_have_changed && self.rate_change.is_none());
        let is_done =
            match placer.dating.only_way(placer.kind, datagram).filter(|_| is_usual && doubt.most <= 0) {
                Some(Way::Uptime(way)) => self.place_steady(way, &mut extent, cx),
                Some(Way::Unix(way)) => self.place_steady(way, &mut extent, cx),
                None => false,
            };
        if is_done {
            return extent;
        }
        let are_alike = |a: &Record, b: &Record| {
            a.times == b.times
                && a.sampling_rate == b.sampling_rate
                && (a.is_suspect, a.lacks) == (b.is_suspect, b.lacks)
        };
        let mut counted = 0;
        for records in datagram.records.chunk_by(are_alike) {
            let record = &records[0];
            let Some(rate) = record.sampling_rate.map(u32::from) else { continue };
            let (is_evidence, count) = (!record.is_suspect, records.len() as u64);
            let place = |span: Span| {
                let (start, end) = (Time(span.from + shift), Time(span.to + shift));
                Place { start, end, slack: Slack::NONE, rate, is_evidence, is_rest: false }
            };
            counted += count;
            let usual = placer.place_usual(record.times).filter(|_| is_usual && record.lacks.is_none());
            let is_young = |lag: &Ms| *lag <= LONGEST_BORNE && placer.has_lasted_at_most(record.times, *lag);
            if let Some(lag) =
                self.by_arrival.filter(|lag| is_usual && record.lacks.is_none() && is_young(lag))
            {
                let (span, mut place) = (Span::at(placer.arrived), place(Span::at(placer.arrived)));
                self.add_lag(&mut place, lag, packets(records), doubt);
                extent.late += count * u64::from(cx.outlet.add(&datagram.records, records, place));
                extent.add(span);
            } else if let Some(span) = usual.map(|span| self.slews.undo(span)) {
                let mut place = place(span);
                self.add_doubt(&mut place, span, packets(records), doubt);
                extent.late += count * u64::from(cx.outlet.add(&datagram.records, records, place));
                extent.add(span);
            } else {
                self.place_unusual(records, place(Span::at(0)), may_have_changed, &mut extent, cx);
            }
        }
        cx.counters.records += counted;
        cx.counters.late_records += extent.late;
        extent
    }

    /// Places all the flows just as they are stamped, and then makes one check that none needed more. If one did, it leaves no
    /// trace and returns `false`.
    #[inline(never)]
    fn place_steady(&mut self, way: impl ReadsTimes, extent: &mut Extent, cx: &mut Context<'_, '_>) -> bool {
        let (records, placer, windows) = (&self.datagram.records, self.placer, &*cx.outlet.windows);
        let Some(rate) = records[0].sampling_rate.filter(|_| placer.main.unshown.is_none()) else {
            return false;
        };
        let (places, shift) = (&mut cx.outlet.memory.places, windows.shift());
        let header = Time(placer.main.header + shift);
        let plain = Place {
            start: header,
            end: header,
            slack: Slack::NONE,
            rate: rate.get(),
            is_evidence: true,
            is_rest: false,
        };
        places.resize(records.len(), plain);
        let (mut from, mut ends, mut packets) = (Ms::MAX, Span { from: Ms::MAX, to: Ms::MIN }, 0u64);
        for (record, place) in records.iter().zip(&mut *places) {
            let is_plain = |flow: &Span| {
                flow.from <= flow.to
                    && !record.is_suspect
                    && record.lacks.is_none()
                    && record.sampling_rate == Some(rate)
            };
            let Some(flow) = way.read(record.times).filter(is_plain) else {
                places.clear();
                return false;
            };
            (place.start, place.end) = (Time(header.0 + flow.from), Time(header.0 + flow.to));
            (from, ends) = (from.min(flow.from), ends.cover(Span::at(flow.to)));
            packets += u64::from(record.packets as u32);
        }
        let [from, first_end, last_end] = [from, ends.from, ends.to].map(|it| placer.main.header + it);
        let ends = Span { from: first_end, to: last_end };
        let is_steady = packets < EXACTLY_COUNTED
            && placer.are_usual(from, ends)
            && self.slews.leaves_alone(from)
            && self.slacks.has_faded(ends.from)
            && windows.takes_evidence_from(Time(from + shift))
            && windows.is_open_from(Time(from + shift));
        if !is_steady {
            places.clear();
            return false;
        }
        if !self.slacks.note_together(from, ends, packets as f32) {
            for (record, place) in records.iter().zip(places) {
                let span = Span { from: place.start.0 - shift, to: place.end.0 - shift };
                self.slacks.note(span, record.packets as u32 as f32);
            }
        }
        extent.add(Span { from, to: ends.from });
        extent.latest_end = ends.to;
        cx.counters.records += records.len() as u64;
        true
    }

    /// Gives flows that are placed at their arrival the slack of their router's `lag`. What a second fault could do is caution.
    #[cold]
    fn add_lag(&mut self, place: &mut Place, lag: Ms, packets: f32, doubt: Doubt) {
        let arrived = self.placer.arrived;
        let [_, caution] = self.slacks.slack(Span::at(arrived), packets, Doubt { least: 0, ..doubt });
        place.slack =
            Slack { early_ms: (lag - GRAIN).max(0) as u16, ..Slack::NONE }.with_caution([0, caution]);
    }

    /// Adds the slack that a step back may call for.
    #[inline(always)]
    fn add_doubt(&mut self, place: &mut Place, stamped: Span, packets: f32, doubt: Doubt) {
        if place.is_evidence {
            let (own, [more, most]) =
                (Ms::from(place.slack.late_ms), self.slacks.slack(stamped, packets, doubt));
            // The slack of whole seconds leaves room for a step of a third of the span that holds the flow.
            let has_room =
                |more: Ms| own > 0 && more.max(SECOND) <= (stamped.to - stamped.from + SECOND) / 3 + GRAIN;
            let late = own + if has_room(more) { 0 } else { more };
            (place.slack.late_ms, place.is_evidence) =
                u16::try_from(late).map_or((0, false), |late| (late, true));
            if most > more && !has_room(most) {
                place.slack = place.slack.with_caution([0, own + most - late]);
            }
            if let Some(caution) = self.placer.main.caution(stamped, self.placer.arrived) {
                place.slack = place.slack.with_caution([0, caution - place.slack.cautious().ms()]);
            }
        }
    }

    /// Gives their times to flows that have none of their own, or whose clock or sampling rate is in doubt.
    #[inline(never)]
    fn place_unusual(
        &mut self,
        records: &[Record],
        mut place: Place,
        may_have_changed: bool,
        extent: &mut Extent,
        cx: &mut Context<'_, '_>,
    ) {
        let (record, count, shift) = (&records[0], records.len() as u64, cx.outlet.windows.shift());
        let mut placed = self.placer.place(record.times);
        let length = placed.span.to - placed.span.from;
        let is_unbounded = record.lacks.is_some() && length == 0;
        if record.lacks.is_some() {
            placed.span.from = placed.span.to;
            placed.slack = placed.slack.and_then(|slack| {
                let early_ms = u16::try_from(Ms::from(slack.early_ms) + (length - GRAIN).max(0)).ok()?;
                Some(Slack { early_ms, ..slack })
            });
        }
        if !placed.is_untimed {
            placed.span = self.slews.undo(placed.span);
        }
        let stamped = placed.span;
        (place.slack, place.is_evidence) =
            (placed.slack.unwrap_or_default(), place.is_evidence && placed.slack.is_some());
        if place.slack != Slack::NONE {
            let (early, late) = (Ms::from(place.slack.early_ms), Ms::from(place.slack.late_ms));
            place.is_evidence &= stamped.to - early + STEADY > placed.fence.through;
            extent.blur(Span { from: stamped.from - early, to: stamped.to + late }, early + late + GRAIN);
        }
        let sooner = placed.sooner.min(stamped.from - placed.fence.through - 1).max(0);
        placed.span = Span { from: stamped.from - sooner, to: stamped.to - sooner };
        if let Some(Slack { early_ms, late_ms, caution_ms }) = placed.slack {
            place.slack = Slack {
                early_ms: early_ms - sooner as u16,
                late_ms: late_ms.saturating_add(sooner as u16),
                caution_ms,
            };
        }
        if let Some(lowest) = record
            .sampling_rate
            .filter(|_| may_have_changed)
            .and_then(|rate| cx.rate_changes.lowest(rate, placed.span.from))
        {
            self.marks.add(Reason::RateChange, placed.span, 1.0);
            place.rate = lowest.get();
        }
        if let Some(change) = self.rate_change.filter(|change| stamped.from < change.at) {
            placed.proved *= (f64::from(change.old.get()) / f64::from(place.rate)).min(1.0);
            // A router that sends within a second is believed.
            if change.at - stamped.from > SECOND {
                self.marks.add(Reason::RateChange, stamped, 1.0);
            }
        }
        (place.start, place.end) = (Time(placed.span.from + shift), Time(placed.span.to + shift));
        let beyond = (stamped.to - placed.fence.through) as f32 / (stamped.to - stamped.from + 1) as f32;
        if beyond > 0.0 && !placed.is_astray {
            let packets = packets(records) * beyond.min(1.0);
            self.add_doubt(&mut place, stamped, packets, self.placer.doubt());
        }
        let is_fenced = placed.span.from <= placed.fence.through || placed.is_astray;
        cx.counters.untimed_records += count * u64::from(placed.is_untimed || is_fenced);
        if is_fenced {
            extent.late += self.divide(records, place, &placed, cx);
            extent.latest_end = extent.latest_end.max(stamped.to);
        } else if place.is_evidence && is_unbounded {
            // Only its last packet has a time.
            extent.late += self.discount(records, place, |_| 1, cx);
            extent.add(stamped);
            extent.any_unbounded |= records.iter().any(|record| record.packets >= LARGE);
        } else if place.is_evidence && placed.proved < 1.0 {
            extent.late +=
                self.discount(records, place, |all| (all as f64 * placed.proved).round() as u64, cx);
            extent.add(stamped);
        } else {
            extent.late += count * u64::from(cx.outlet.add(&self.datagram.records, records, place));
            extent.add(stamped);
        }
    }

    /// Counts flows that reach behind the fence. The part beyond it is evidence, at the least rate that the flow can
    /// have had. Returns how many were late.
    #[cold]
    fn divide(&mut self, records: &[Record], place: Place, placed: &Placed, cx: &mut Context<'_, '_>) -> u64 {
        let &Placed { span, fence, is_astray, .. } = placed;
        let beyond = if is_astray || !place.is_evidence { 0 } else { (span.to - fence.through).max(0) };
        let part = placed.proved * beyond as f64 / (span.to - span.from + 1 + fence.shortened) as f64;
        // Steps may have made the flow older than any that windows wait for, and headers show only their sum.
        let earliest = fence.earliest.max(cx.outlet.windows.next().from);
        let moved = |time: Ms| {
            let is_old =
                !is_astray && (earliest - LONGEST_LAG..earliest - WARM_UP).contains(&(time + fence.aged));
            if is_old { time + fence.aged } else { time.max(earliest) }
        };
        let to = if beyond > 0 { span.to } else { moved(span.to).min(self.placer.arrived) };
        let from = moved(span.from).min(to);
        if is_astray {
            self.steps.add(Reason::ClockStep, Span { from: from.min(to - self.lag), to }, 1.0);
        } else if from > span.from {
            self.steps.add(Reason::ClockStep, Span::between(from, to.min(fence.through)), 1.0);
        }
        let shift = cx.outlet.windows.shift();
        let doubted = Place { start: Time(from + shift), end: Time(to + shift), is_evidence: false, ..place };
        let (all, mut late) = (&self.datagram.records, 0);
        for record in records {
            let due = record.packets as f64 * part;
            let packets = (due as u64).min(record.packets);
            late += u64::from(if packets > 0 {
                let [proved, rest] = split(record, packets);
                // The cut lies at a whole packet, so that both parts keep the flow's rate.
                let cut = fence.through + (beyond as f64 * (1.0 - packets as f64 / due)).round() as Ms;
                cx.outlet.add(all, &[proved], Place { start: Time(cut + 1 + shift), ..place });
                cx.outlet.add(
                    all,
                    &[rest],
                    Place { is_rest: true, end: Time(cut.max(from) + shift), ..doubted },
                )
            } else {
                cx.outlet.add(all, std::slice::from_ref(record), doubted)
            });
        }
        late
    }

    /// Counts flows of which only some `packets` are evidence. Returns how many were late.
    #[cold]
    fn discount(
        &self,
        records: &[Record],
        place: Place,
        packets: impl Fn(u64) -> u64,
        cx: &mut Context<'_, '_>,
    ) -> u64 {
        let (all, mut late) = (&self.datagram.records, 0);
        for record in records {
            let [proved, rest] = split(record, packets(record.packets).min(record.packets));
            late += u64::from(cx.outlet.add(all, &[proved], place));
            if rest.packets > 0 || rest.bytes > 0 {
                cx.outlet.add(all, &[rest], Place { is_evidence: false, is_rest: true, ..place });
            }
        }
        late
    }
}
