//! Decides which of an exporter's streams a datagram belongs to, before it is decoded.
//!
//! A source is only a hint. NAT moves a router to another port, and a replicator sends many routers' datagrams from
//! one socket. What a router keeps is its sequence and its boot time, so each stream has a *track* of those, and a
//! datagram goes to the track that it fits. One that fits none begins a stream, with no templates and no rates.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};

use floodwall_flow::{Format, Header, StreamId};

use crate::Map;
use crate::reading::{Reading, ahead, later};
use crate::span::{LONG_AGO, Ms, SECOND};
use crate::twins::Twins;

/// Routers that are told apart behind one socket, in one domain. Any more join the nearest.
const MAX_SENDERS: usize = 128;
/// Whole-second headers make a boot time wander by a second, and a clock may step by a little unnoticed.
const SAME_CLOCK: Ms = 3 * SECOND;
/// How long after a move or a step the datagrams from before it can still arrive.
const STRAGGLING: Ms = 10 * SECOND;
/// The most records in a message of ordinary size.
const LONGEST_MESSAGE: i64 = 64;
const LANDMARKS: Ms = 2 * SECOND;
const REMEMBERED_STEPS: usize = 4;
/// A piece is known though so many datagrams have overtaken it.
const RECENT: usize = 16;
/// A stream is followed to another source only if it was heard for this long, and this lately. Routers that were
/// started together have like numbers, and by then all of them have been heard.
const FOLLOWED: [Ms; 2] = [2 * SECOND, 60 * SECOND];

/// The streams that could be mistaken for one another: those of one format, domain and sFlow agent.
type Kind = (Format, u32, Option<IpAddr>);

fn kind(id: &StreamId) -> Kind {
    (id.format, id.domain, id.agent)
}

/// The boot time until a clock stepped, and the first number and the last uptime that can belong after and before it.
struct Step {
    boot: u32,
    sequence: u32,
    uptime_limit: u32,
}

struct Track {
    id: StreamId,
    source: SocketAddr,
    /// Where it came from before, and when it moved.
    former: Option<(SocketAddr, Ms)>,
    /// The header with the highest number so far, and when that arrived.
    newest: Reading,
    heard: Ms,
    /// The number that should follow, if the records of the newest datagram could be counted.
    next: Option<u32>,
    /// The last two datagrams had the same number.
    is_stuck: bool,
    began: Ms,
    /// Numbers used since it began.
    used: i64,
    steps: VecDeque<Step>,
    /// Datagrams in a row that had the number that was due.
    in_turn: u8,
    /// Two headers that came in their turn, the older first, and when the newer arrived.
    landmarks: ([Reading; 2], Ms),
    /// Recent headers, each in the place of its number.
    recent: [Reading; RECENT],
    twins: Twins,
}

fn is_same_boot(one: Option<u32>, other: Option<u32>) -> bool {
    one.zip(other).is_none_or(|(one, other)| ahead(one, other).abs() <= SAME_CLOCK)
}

impl Track {
    fn counts_records(&self) -> bool {
        matches!(self.id.format, Format::NetflowV5 | Format::Ipfix)
    }

    /// How many numbers these many datagrams take, together with this long at the stream's mean speed.
    fn numbers(&self, datagrams: i64, time: Ms) -> i64 {
        let each = if self.counts_records() { 16 } else { 1 };
        datagrams * each + time.max(0).saturating_mul(self.used) / (self.heard - self.began).max(SECOND)
    }

    /// Whether a datagram has the very header of a recent one, as when a replicator has cut that up. Where numbers count
    /// datagrams, such pieces would pass for counters that take turns. Whole seconds recur too often to show a late piece.
    #[inline]
    fn is_piece(&self, header: &Reading) -> bool {
        let is_fine = || header.uptime_ms.is_some_and(|uptime| uptime % 1_000 != 0);
        let gap = ahead(header.sequence, self.newest.sequence);
        (gap == 0 || (gap < 0 && is_fine()))
            && !self.counts_records()
            && self.recent[header.sequence as usize % RECENT] == *header
    }

    /// Whether a datagram is just what this track was waiting for.
    #[inline]
    fn expects(&self, from: SocketAddr, header: &Reading) -> bool {
        (self.source, self.next) == (from, Some(header.sequence))
            && is_same_boot(header.boot, self.newest.boot)
            && !self.twins.take_turns()
    }

    /// Whether a datagram's number comes soon after the newest.
    fn is_followed_by(&self, header: &Reading, arrived: Ms) -> bool {
        let gap = ahead(header.sequence, self.newest.sequence);
        Some(header.sequence) == self.next
            || (i64::from(!self.is_stuck)..=self.numbers(16, SECOND + 2 * (arrived - self.heard)))
                .contains(&gap)
    }

    /// Whether loss, reordering or a step of the clock would explain a datagram from this track's source.
    #[inline]
    fn fits(&self, header: &Reading, arrived: Ms) -> bool {
        if is_same_boot(header.boot, self.newest.boot) {
            let gap = ahead(header.sequence, self.newest.sequence);
            let time = if gap >= 0 { arrived - self.heard } else { later(&self.newest, header) };
            return Some(header.sequence) == self.next
                || (gap.abs() <= self.numbers(4_096, 16 * time) && !self.is_out_of_turn(header));
        }
        let is_from_before = |step: &Step| {
            is_same_boot(header.boot, Some(step.boot))
                && ahead(header.sequence, step.sequence) <= 0
                && header.uptime_ms.is_some_and(|uptime| ahead(uptime, step.uptime_limit) <= 0)
        };
        self.is_followed_by(header, arrived) || self.steps.iter().any(is_from_before)
    }

    /// Whether it was sent seconds after a datagram with a higher number, which no reordering explains.
    fn is_out_of_turn(&self, header: &Reading) -> bool {
        let ([older, _], since) = &self.landmarks;
        ahead(header.sequence, older.sequence) < 0
            && self.heard - since < 2 * LANDMARKS
            && later(header, older) >= LANDMARKS
            && later(header, &self.newest).abs() <= SECOND
    }

    fn comes_from(&self, from: SocketAddr, header: &Reading, arrived: Ms) -> bool {
        let is_straggler = |(source, moved): (SocketAddr, Ms)| {
            source == from && arrived - moved < STRAGGLING && ahead(header.sequence, self.newest.sequence) < 0
        };
        self.source == from || self.former.is_some_and(is_straggler)
    }

    /// Whether a datagram from another source is the very next.
    fn is_just_before(&self, header: &Reading) -> bool {
        let gap = ahead(header.sequence, self.newest.sequence);
        // Records cannot be counted without their template, which a router that keeps changing ports never has.
        let is_restless = self.used == 0 || self.former.is_some();
        let is_next = self
            .next
            .map_or(is_restless && (1..=LONGEST_MESSAGE).contains(&gap), |next| header.sequence == next);
        is_next && (self.used > 0 || gap > 0) && is_same_boot(header.boot, self.newest.boot)
    }

    /// Orders the tracks that a datagram could belong to.
    fn distance(&self, header: &Reading, arrived: Ms) -> (bool, bool, i64) {
        // Routers that were started together have like numbers and boot times, but each uptime keeps its own distance.
        let is_fine = [header, &self.newest].iter().all(|it| it.uptime_ms.is_some_and(|ms| ms % 1_000 != 0));
        let is_off = is_fine && (later(header, &self.newest) - (arrived - self.heard)).abs() > SECOND / 2;
        let gap = ahead(header.sequence, self.next.unwrap_or(self.newest.sequence));
        (!is_same_boot(header.boot, self.newest.boot), is_off, gap.abs())
    }

    #[inline]
    fn advance(&mut self, header: &Reading, step: Option<u32>, arrived: Ms) {
        self.recent[header.sequence as usize % RECENT] = *header;
        let gap = ahead(header.sequence, self.newest.sequence);
        // A counter that has restarted near its old value would otherwise never catch up.
        if gap < 0 && arrived - self.heard < STRAGGLING {
            return;
        }
        if let Some(((old, new), uptime)) = self.newest.boot.zip(header.boot).zip(self.newest.uptime_ms)
            && ahead(new, old).abs() > SECOND
        {
            self.steps.truncate(REMEMBERED_STEPS - 1);
            let uptime_limit = uptime.wrapping_add((arrived - self.heard + STRAGGLING) as u32);
            self.steps.push_front(Step { boot: old, sequence: header.sequence, uptime_limit });
        }
        self.in_turn = if self.next == Some(header.sequence) { self.in_turn.saturating_add(1) } else { 0 };
        if arrived - self.landmarks.1 >= LANDMARKS && self.in_turn >= 3 {
            self.landmarks = ([self.landmarks.0[1], *header], arrived);
        }
        self.is_stuck = gap == 0 && self.next != Some(header.sequence) && self.heard != self.began;
        (self.newest, self.heard, self.used) = (*header, arrived, self.used + gap.max(0));
        self.next = step.map(|step| header.sequence.wrapping_add(step));
    }
}

/// What a datagram's header shows of its stream.
pub(crate) enum Identity {
    Known(StreamId),
    /// The stream now comes from this datagram's source.
    Moved(StreamId),
    New(StreamId),
}

#[derive(Default)]
pub(crate) struct Senders(Map<Kind, Vec<Track>>);

impl Senders {
    /// If `by_source_alone`, the numbers are not believed and only the source counts.
    #[inline]
    pub(crate) fn identify(&mut self, header: &Header, arrived: Ms, by_source_alone: bool) -> Identity {
        let Some(tracks) = self.0.get_mut(&kind(&header.stream)) else { return Identity::New(header.stream) };
        let (stream, source, header) = (&header.stream, header.stream.source, &Reading::of(header));
        if let [track] = &tracks[..]
            && track.expects(source, header)
        {
            return Identity::Known(track.id);
        }
        let fitting = tracks.iter_mut().filter(|track| {
            track.comes_from(source, header, arrived) && (by_source_alone || track.fits(header, arrived))
        });
        if let Some(track) = fitting.min_by_key(|track| {
            if by_source_alone { (false, false, -track.began) } else { track.distance(header, arrived) }
        }) && (by_source_alone || track.is_piece(header) || !track.twins.part_with(header))
        {
            return Identity::Known(track.id);
        }
        // Routers that were started together have like numbers, but four in a row are one behind a proxy.
        let before = |header: &Reading| tracks.iter().rfind(|track| track.is_just_before(header));
        let is_run = before(header)
            .and_then(|second| before(&second.newest))
            .and_then(|first| before(&first.newest))
            .is_some();
        let expects = |track: &&mut Track| (track.used > 0 || is_run) && track.is_just_before(header);
        if let Some(track) = tracks.iter_mut().rfind(|track| !by_source_alone && expects(track)) {
            track.former = Some((std::mem::replace(&mut track.source, source), arrived));
            return Identity::Moved(track.id);
        }
        let neighbours = || tracks.iter().filter(|track| track.id.source == source);
        let free = (0..MAX_SENDERS as u8).find(|sender| neighbours().all(|track| track.id.sender != *sender));
        match (free, neighbours().min_by_key(|track| track.distance(header, arrived))) {
            (None, Some(nearest)) => Identity::Known(nearest.id),
            _ => Identity::New(StreamId { sender: free.unwrap_or(0), ..*stream }),
        }
    }

    /// Takes in a header that names its stream, and by how much its datagram should raise the next number. If it may be of
    /// a second export that has yet to be told from this one, returns how many numbers lie unused between the two.
    #[inline]
    pub(crate) fn observe(&mut self, header: &Header, step: Option<u32>, arrived: Ms) -> Option<i64> {
        let (id, header) = (&header.stream, &Reading::of(header));
        let tracks = match self.0.get_mut(&kind(id)) {
            Some(tracks) => tracks,
            None => self.0.entry(kind(id)).or_default(),
        };
        match tracks.iter_mut().find(|track| track.id == *id) {
            Some(track) if track.is_piece(header) => track.heard = arrived,
            Some(track) => {
                track.advance(header, step, arrived);
                return track.twins.observe(header, step);
            }
            None => tracks.push(Track {
                id: *id,
                source: id.source,
                former: None,
                newest: *header,
                heard: arrived,
                next: step.map(|step| header.sequence.wrapping_add(step)),
                is_stuck: false,
                began: arrived,
                used: 0,
                steps: VecDeque::new(),
                landmarks: ([*header; 2], LONG_AGO),
                in_turn: 0,
                recent: [*header; RECENT],
                twins: Twins::default(),
            }),
        }
        None
    }

    /// The streams whose numbers and clock a new stream's first header carries on.
    pub(crate) fn carried_on_by(&self, header: &Header, arrived: Ms) -> impl Iterator<Item = StreamId> {
        let tracks = self.0.get(&kind(&header.stream)).into_iter().flatten();
        let header = Reading::of(header);
        let carried_on = move |track: &&Track| {
            let pause = arrived - track.heard;
            track.heard - track.began >= FOLLOWED[0]
                && pause <= FOLLOWED[1]
                && (later(&header, &track.newest) - pause).abs() <= SAME_CLOCK
                && track.used > 0
                && track.is_followed_by(&header, arrived)
        };
        tracks.filter(carried_on).map(|track| track.id)
    }

    /// Whether `new`, from the same socket as `old`, is that router after a restart of itself or of its export.
    pub(crate) fn is_restart(&self, old: &StreamId, new: &StreamId) -> bool {
        let track = |id: &StreamId| self.0.get(&kind(id))?.iter().find(|track| track.id == *id);
        track(old).zip(track(new)).is_some_and(|(old, new)| {
            let first = new.newest.sequence.wrapping_sub(new.used as u32);
            let has_booted = |uptime: u32| Ms::from(uptime) < new.heard - old.heard + STRAGGLING;
            let is_one_machine = new.newest.uptime_ms.is_none_or(|uptime| {
                has_booted(uptime)
                    || (later(&new.newest, &old.newest) - (new.heard - old.heard)).abs() <= SAME_CLOCK
            });
            old.source == new.source
                && old.heard <= new.began + SECOND
                && i64::from(first) <= new.numbers(64, 0)
                && is_one_machine
        })
    }

    pub(crate) fn retain(&mut self, keep: impl Fn(&StreamId) -> bool) {
        self.0.retain(|_, tracks| {
            tracks.retain(|track| keep(&track.id));
            !tracks.is_empty()
        });
    }
}
