//! Keeps a router's traffic out of the common sketch while another stream may have it too.
//!
//! Sums cannot be deduplicated, so a replica must be able to leave one copy out whole. A new source is
//! therefore sketched apart, in parcels. If the replicas' acknowledgements do not call it shared, it is
//! folded into the common sketch, which is cheaper, and deltas only name it. The aggregator's `dual` module
//! has the other half.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use floodwall_model::{Epoch, Instant, Time};
use floodwall_wire::dual::{Folded, MOST_PRINTS, PRINTS, Parcel, Source, Stretch};

use crate::prints::keep_least;

/// A source is folded once acknowledgements have come for this long without calling it shared.
const UNCONTESTED: Duration = Duration::from_millis(1_500);
/// A longer time between two acknowledgements is an outage, after which a replica may not have heard the other
/// collector yet.
const OUTAGE: Duration = Duration::from_secs(1);
/// A source that has brought no record for this long starts afresh.
const IDLE: Duration = Duration::from_secs(30);
/// A source that has paused for longer was idle or out of reach, and held no record back.
const LONGEST_HOLD_MS: i64 = 10_000;

/// The number of a source that is kept apart. It lasts until the next delta.
pub(crate) type SourceIndex = u32;

struct Tracked {
    exporter: IpAddr,
    since: Time,
    /// When it was first seen, or last called shared.
    contested_at: Instant,
    active_at: Instant,
    folded: bool,
    /// When the folded datagrams were sent whose records the common sketcher may still hold: a stretch for each
    /// time that it has been folded.
    held: Vec<Stretch>,
    /// Whether its next folded datagrams go on from the last of those.
    goes_on: bool,
    /// What it has brought since the last delta.
    sent: Option<Stretch>,
    prints: Vec<u32>,
    most_prints: usize,
    /// Its last sending before those.
    sent_before: Option<Time>,
}

pub(crate) struct Apart {
    /// Bounded by the collector's limit on streams.
    sources: Vec<(Source, Tracked)>,
    index: BTreeMap<Source, usize>,
    /// The place of the source whose records are coming, if it is kept apart.
    current: Option<usize>,
    acknowledged_at: Instant,
    now: Instant,
    /// See [`floodwall_wire::delta::Delta::groups`].
    pub(crate) groups: Vec<(Source, Option<Source>)>,
}

impl Apart {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            sources: Vec::new(),
            index: BTreeMap::new(),
            current: None,
            acknowledged_at: now,
            now,
            groups: Vec::new(),
        }
    }

    /// Notes the print of a record of the datagram that was last begun.
    #[inline(always)]
    pub(crate) fn note(&mut self, print: u32) {
        if let Some(place) = self.current {
            let Tracked { prints, most_prints, .. } = &mut self.sources[place].1;
            keep_least(prints, *most_prints, print);
        }
    }

    /// Says where a datagram's records go if their source is kept apart. Otherwise they belong in the common sketch.
    pub(crate) fn begin(&mut self, exporter: IpAddr, source: Source, sent: Stretch) -> Option<SourceIndex> {
        let place = *self.index.entry(source).or_insert_with(|| {
            let tracked = Tracked {
                exporter,
                since: sent.to,
                contested_at: self.now,
                active_at: self.now,
                folded: false,
                held: Vec::new(),
                goes_on: false,
                sent: None,
                prints: Vec::new(),
                most_prints: PRINTS,
                sent_before: None,
            };
            self.sources.push((source, tracked));
            self.sources.len() - 1
        });
        let tracked = &mut self.sources[place].1;
        tracked.exporter = exporter;
        if let (None, Some(before)) = (tracked.sent, tracked.sent_before) {
            let tenths = (sent.to.ms_since(before) / 100).clamp(1, (MOST_PRINTS / PRINTS) as i64);
            tracked.most_prints = PRINTS * tenths as usize;
        }
        tracked.sent = Some(tracked.sent.map_or(sent, |earlier| earlier.cover(sent)));
        self.current = (!tracked.folded).then_some(place);
        self.current.map(|place| place as SourceIndex)
    }

    /// `shared` lists the sources of which a replica may have another copy.
    pub(crate) fn handle_ack(&mut self, shared: impl IntoIterator<Item = Source>, now: Instant) {
        let silence = now - std::mem::replace(&mut self.acknowledged_at, now);
        if silence > OUTAGE {
            for (_, tracked) in &mut self.sources {
                tracked.contested_at = now.min(tracked.contested_at + silence);
            }
        }
        for place in shared.into_iter().filter_map(|source| self.index.get(&source)) {
            self.sources[*place].1.contested_at = now;
        }
    }

    /// Call it for each delta, before the common sketcher is asked for its sketches. Each parcel comes without its own.
    ///
    /// Returns all that the common sketches may hold. That reaches back past the last delta, as far as the sketcher's
    /// `oldest_held` window.
    pub(crate) fn poll(
        &mut self,
        now: Instant,
        oldest_held: Option<Epoch>,
        mut send: impl FnMut(SourceIndex, Parcel),
    ) -> Vec<Folded> {
        self.now = now;
        // An exporter's sources are folded together. A replica that sees one of them must know of the others,
        // to tell whether a gap was in a copy that it leaves out.
        let all = self.sources.iter().map(|(_, tracked)| tracked);
        let contested = all.filter(|tracked| self.acknowledged_at - tracked.contested_at < UNCONTESTED);
        let contested: BTreeSet<IpAddr> = contested.map(|tracked| tracked.exporter).collect();
        // A record is sent after its window has begun, give or take an error in its router's clock.
        let held_from = oldest_held.map_or(Time(i64::MAX), |epoch| Time::start_of(epoch - 1));
        let mut folded = Vec::new();
        for (place, (source, tracked)) in (0..).zip(&mut self.sources) {
            tracked.held.retain(|sent| sent.to >= held_from);
            tracked.held.iter_mut().for_each(|sent| sent.from = sent.from.max(held_from));
            if let Some(sent) = tracked.sent.take() {
                tracked.active_at = now;
                let before = tracked.sent_before.replace(sent.to);
                if tracked.folded {
                    let earlier = tracked.held.pop_if(|_| tracked.goes_on);
                    tracked.held.push(earlier.map_or(sent, |earlier| earlier.cover(sent)));
                    tracked.goes_on = true;
                } else {
                    // Its records became ready at some time since the sending before.
                    let held = sent.from.plus_ms(-LONGEST_HOLD_MS)..sent.from;
                    let sent =
                        Stretch { from: before.filter(|it| held.contains(it)).unwrap_or(sent.from), ..sent };
                    let (exporter, since, prints) =
                        (tracked.exporter, tracked.since, std::mem::take(&mut tracked.prints));
                    let parcel =
                        Parcel { source: *source, exporter, since, sent, prints, sketches: Vec::new() };
                    send(place, parcel);
                }
            }
            tracked.folded = !contested.contains(&tracked.exporter);
            tracked.goes_on &= tracked.folded;
            folded.extend(tracked.held.iter().map(|sent| Folded { source: *source, sent: *sent }));
        }
        let is_idle = |tracked: &Tracked| now - tracked.active_at >= IDLE && tracked.held.is_empty();
        if self.sources.iter().any(|(_, tracked)| is_idle(tracked)) {
            self.sources.retain(|(_, tracked)| !is_idle(tracked));
            self.index =
                self.sources.iter().enumerate().map(|(place, (source, _))| (*source, place)).collect();
        }
        folded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_source_is_folded_only_if_no_source_of_its_exporter_is_shared() {
        let mut apart = Apart::new(Instant(0));
        let mut in_parcels = Vec::new();
        for second in 0..4 {
            let (now, sent) = (Instant(0) + Duration::from_secs(second), Time::start_of(second as Epoch));
            for (router, source) in [(1, 10), (1, 11), (2, 20)] {
                apart.begin([192, 0, 2, router].into(), source, Stretch { from: sent, to: sent });
            }
            apart.handle_ack([10], now);
            in_parcels.clear();
            apart.poll(now, None, |_, parcel| in_parcels.push(parcel.source));
        }
        assert_eq!(in_parcels, [10, 11]);
    }

    /// A tick in which a replica, which has no other copy, acknowledges. One source may have sent.
    fn tick(apart: &mut Apart, ms: i64, sends: bool) -> Vec<Folded> {
        let (now, sent) = (Instant(ms * 1000), Time(ms));
        if sends {
            apart.begin([192, 0, 2, 1].into(), 7, Stretch { from: sent, to: sent });
        }
        apart.handle_ack([], now);
        apart.poll(now, Some(sent.epoch() - 1), |_, _| {})
    }

    #[test]
    fn folded_records_are_named_in_every_delta_for_as_long_as_the_sketcher_may_hold_them() {
        let mut apart = Apart::new(Instant(0));
        (0..=5_200).step_by(100).for_each(|ms| drop(tick(&mut apart, ms, true)));
        for ms in (5_300..8_000).step_by(100) {
            let sent = Stretch { from: Time::start_of(ms / 1000 - 2), to: Time(5_200) };
            assert_eq!(tick(&mut apart, ms, false), [Folded { source: 7, sent }], "{ms}");
        }
        assert_eq!(tick(&mut apart, 8_000, false), []);
    }

    #[test]
    fn time_without_acknowledgements_does_not_count_towards_folding() {
        let mut apart = Apart::new(Instant(0));
        tick(&mut apart, 0, true);
        let first_folded = (9_000..).step_by(100).find(|ms| !tick(&mut apart, *ms, true).is_empty());
        assert_eq!(first_folded, Some(10_600));
    }
}
