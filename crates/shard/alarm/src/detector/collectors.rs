//! What a replica has heard from each collector in the alarm lane, and what it has asked them to watch.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use floodwall_model::{ClassSet, Time};
use floodwall_wire::alarm::{Alarm, Watch};
use ipnet::{IpNet, Ipv4Net, Ipv6Net};

use super::CollectorId;
use super::repeat::FRESH_MS;
use super::warmth::LATENESS_MS;

/// A replica that gives old alarms up keeps those of this long, whose floods can still be blocked in time.
const KEPT_MS: i64 = 3000;
/// One that is rationed would never catch up, so it gives them up when they are this old, and keeps so much.
const RATIONED_MS: (i64, i64) = (1500, 100);
/// A collector that has been heard this lately is waited for to answer a watch.
const PRESENT_MS: i64 = 500;
/// A collector whose reading jumps this far was held up, and its socket may have overflowed meanwhile.
const HOLE_MS: i64 = 1000;
/// How long a break in a collector's alarms is remembered, and how many are.
const BREAKS: (i64, usize) = (180_000, 16);
/// With more targets than this, a list costs the collectors more than it saves, and everything is watched.
const MOST_TARGETS: usize = 1 << 17;
/// The least time between two requests, by a replica's place in its shard. A request wakes every collector, and what any
/// replica asks for is sent to all, so only one of them needs to be quick, and none is while it is rationed.
const BETWEEN_WATCHES_MS: [i64; 3] = [40, 120, 200];
/// The longest that the end of a watch waits for a request.
const UNHURRIED_MS: i64 = 1000;
/// New totals wait as long, unless they are this many.
const MANY_TOTALS: usize = 200;

/// A watch from this time gets the last few seconds, as every watch does.
const USUAL_BACKFILL: Time = Time(i64::MAX);

#[derive(Default)]
pub(super) struct AlarmStream {
    sequence: Option<u32>,
    pub(super) read_at: Time,
    pub(super) heard_at: Time,
    pub(super) answered: u32,
    /// The time of arrival back to which its backfills have been able to reach.
    pub(super) kept_from: Time,
    /// The times of reading before its alarms began, or of their last break or hole.
    pub(super) gap: Range<Time>,
    /// The times of reading whose alarms never came.
    breaks: VecDeque<Range<Time>>,
    /// The same for the alarms that were taken in only in part.
    skipped: VecDeque<Range<Time>>,
    /// A replica that is behind takes in nothing that was read before this.
    given_up_until: Time,
}

fn note_break(breaks: &mut VecDeque<Range<Time>>, new: Range<Time>, now: Time) {
    breaks.retain(|earlier| now.ms_since(earlier.end) < BREAKS.0);
    let is_full = breaks.len() >= BREAKS.1;
    let joined = breaks.pop_back_if(|last| is_full || last.end == new.start);
    breaks.push_back(joined.map_or(new.start, |earlier| earlier.start.min(new.start))..new.end);
}

pub(super) struct Collectors {
    streams: Vec<AlarmStream>,
    /// The start of slice zero.
    pub(super) origin: Time,
    /// Since this time of reading, no collector's alarms have begun or had a break.
    pub(super) whole_from: Time,
}

impl Collectors {
    pub(super) fn new(now: Time) -> Self {
        Self { streams: Vec::new(), origin: Time::start_of(now.epoch()), whole_from: now }
    }

    /// `answered` is the number of this replica's last watch that the alarm answers.
    pub(super) fn handle(
        &mut self,
        id: CollectorId,
        alarm: &Alarm,
        answered: Option<u32>,
        is_skipped: bool,
        now: Time,
    ) {
        if self.streams.len() <= id.into() {
            self.streams.resize_with(usize::from(id) + 1, AlarmStream::default);
        }
        let stream = &mut self.streams[usize::from(id)];
        let has_break = stream.sequence.replace(alarm.sequence) != Some(alarm.sequence.wrapping_sub(1));
        if has_break {
            note_break(&mut stream.breaks, stream.read_at..alarm.read_at, now);
        }
        if has_break || alarm.read_at.ms_since(stream.read_at) > HOLE_MS {
            stream.gap = stream.read_at..alarm.read_at.min(now);
            self.whole_from = self.whole_from.max(stream.gap.end);
        }
        if is_skipped {
            note_break(&mut stream.skipped, stream.read_at..alarm.read_at, now);
        }
        (stream.read_at, stream.heard_at) = (alarm.read_at, now);
        stream.kept_from = alarm.read_at.plus_ms(-1000 * i64::from(alarm.kept_seconds));
        stream.answered = answered.unwrap_or(stream.answered);
    }

    /// Whether a replica that is behind leaves out a collector's newest alarm. Once they are too old to start a rule, it
    /// leaves out all but the last few seconds, since only an unbroken stretch proves a flood.
    pub(super) fn gives_up(&mut self, id: CollectorId, is_rationed: bool, now: Time) -> bool {
        let (stream, (oldest_ms, kept_ms)) =
            (&mut self.streams[usize::from(id)], if is_rationed { RATIONED_MS } else { (FRESH_MS, KEPT_MS) });
        if stream.read_at >= stream.given_up_until && now.ms_since(stream.read_at) > oldest_ms {
            stream.given_up_until = now.plus_ms(-kept_ms);
        }
        let gives_up = stream.read_at < stream.given_up_until;
        if gives_up {
            stream.gap = stream.read_at..stream.read_at;
            self.whole_from = self.whole_from.max(stream.read_at);
        }
        gives_up
    }

    /// By collector.
    pub(super) fn each(&self) -> impl Iterator<Item = &AlarmStream> {
        self.streams.iter()
    }

    /// Whether every collector that is in touch has carried out a watch.
    pub(super) fn have_answered(&self, number: u32, now: Time) -> bool {
        self.streams
            .iter()
            .all(|stream| stream.answered >= number || now.ms_since(stream.heard_at) > PRESENT_MS)
    }

    /// Whether all that a collector read in some stretch of time has come. `None` if the rest may yet.
    pub(super) fn has_all(&self, id: CollectorId, stretch: Range<Time>) -> Option<bool> {
        let stream = self.streams.get(usize::from(id))?;
        let is_lost = stream
            .breaks
            .iter()
            .chain(&stream.skipped)
            .any(|lost| lost.start < stretch.end && stretch.start < lost.end);
        (is_lost || stream.read_at >= stretch.end).then_some(!is_lost)
    }
}

/// The prefixes that this replica wants watched, and what the collectors have yet to be told.
#[derive(Default)]
pub(super) struct Watchlist {
    /// How many reasons there are for each.
    wanted: BTreeMap<IpNet, u8>,
    /// Those that were added or removed since the last request, with the time from which their sums are wanted.
    changed: BTreeMap<IpNet, Time>,
    totalled: BTreeMap<IpNet, ClassSet>,
    retotalled: BTreeSet<IpNet>,
    undescribed: Vec<IpNet>,
    /// This replica's, among those of its shard.
    pub(super) place: usize,
    pub(super) is_rationed: bool,
    is_urgent: bool,
    /// A flood that is to go as totals is sending very many sums.
    is_heavy: bool,
    is_everything: bool,
    /// How late records have come, in this stretch of time and in the one before, and when this one began.
    late_seconds: ([u8; 2], Time),
    number: u32,
    asked_at: Time,
}

impl Watchlist {
    pub(super) fn add(&mut self, prefix: IpNet) {
        let reasons = self.wanted.entry(prefix).or_default();
        *reasons += 1;
        if *reasons == 1 {
            self.ask(prefix, USUAL_BACKFILL);
        }
    }

    /// Asks for the sums of a wanted prefix from some time on.
    pub(super) fn ask(&mut self, prefix: IpNet, since: Time) {
        if !self.is_everything {
            self.changed.entry(prefix).and_modify(|asked| *asked = since.min(*asked)).or_insert(since);
            self.is_urgent = true;
        }
    }

    /// Asks for one description of a prefix's last seconds.
    pub(super) fn describe(&mut self, prefix: IpNet) {
        self.undescribed.push(prefix);
        self.is_urgent = true;
    }

    /// The number of the watch by which the collectors will have been asked all that is wanted so far.
    pub(super) fn number(&self) -> u32 {
        self.number + u32::from(self.is_urgent)
    }

    pub(super) fn remove(&mut self, prefix: IpNet) {
        if let Some(reasons) = self.wanted.remove(&prefix).filter(|reasons| *reasons > 1) {
            self.wanted.insert(prefix, reasons - 1);
        } else if !self.is_everything {
            self.changed.insert(prefix, USUAL_BACKFILL);
        }
    }

    /// Sets the classes of a target for which totals will do.
    pub(super) fn total(&mut self, target: IpNet, classes: ClassSet) {
        let was = if classes.is_empty() {
            self.totalled.remove(&target)
        } else {
            self.totalled.insert(target, classes)
        };
        if was.unwrap_or_default() != classes {
            self.retotalled.insert(target);
            self.is_urgent |= !was.unwrap_or_default().without(classes).is_empty();
        }
    }

    /// Sends a change in a target's totals soon, if there is one.
    pub(super) fn hurry(&mut self, target: IpNet) {
        self.is_heavy |= self.retotalled.contains(&target);
    }

    pub(super) fn handle_lateness(&mut self, seconds: u8, now: Time) {
        let (before, (late, since)) = (self.late_seconds(), &mut self.late_seconds);
        if now.ms_since(*since).abs() >= LATENESS_MS {
            (*late, *since) = ([0, late[0]], now);
        }
        late[0] = late[0].max(seconds);
        self.is_urgent |= self.late_seconds() != before;
    }

    fn late_seconds(&self) -> u8 {
        self.late_seconds.0[0].max(self.late_seconds.0[1])
    }

    pub(super) fn clear(&mut self) {
        self.retotalled.extend(std::mem::take(&mut self.totalled).into_keys());
        self.changed.extend(std::mem::take(&mut self.wanted).into_keys().map(|it| (it, USUAL_BACKFILL)));
    }

    pub(super) fn len(&self) -> usize {
        self.wanted.len()
    }

    /// For a collector that has just connected.
    pub(super) fn whole(&self) -> Watch {
        let start: Vec<IpNet> = match self.is_everything {
            true => vec![Ipv4Net::default().into(), Ipv6Net::default().into()],
            false => self.wanted.keys().copied().collect(),
        };
        Watch {
            number: self.number,
            replaces: true,
            start: start.into_iter().map(|prefix| (prefix, USUAL_BACKFILL)).collect(),
            stop: Vec::new(),
            describe: Vec::new(),
            totalled: self.totalled.clone().into_iter().collect(),
            late_seconds: self.late_seconds(),
        }
    }

    /// When the next request is due.
    pub(super) fn due(&self) -> Option<Time> {
        let is_pressing = self.is_urgent || self.retotalled.len() >= MANY_TOTALS || self.is_heavy;
        let pace = self.place.clamp(self.is_rationed.into(), 2);
        let wait_ms = if is_pressing { BETWEEN_WATCHES_MS[pace] } else { UNHURRIED_MS };
        (self.is_urgent || !self.changed.is_empty() || !self.retotalled.is_empty())
            .then(|| self.asked_at.plus_ms(wait_ms))
    }

    /// For every collector.
    pub(super) fn poll(&mut self, now: Time) -> Option<Watch> {
        let is_everything = self.wanted.len() > MOST_TARGETS >> usize::from(self.is_everything);
        let switches = std::mem::replace(&mut self.is_everything, is_everything) != is_everything;
        if !switches && self.due().is_none_or(|due| (self.asked_at..due).contains(&now)) {
            return None;
        }
        (self.number, self.asked_at, self.is_urgent) = (self.number + 1, now, false);
        self.is_heavy = false;
        let (start, stop): (_, Vec<_>) = std::mem::take(&mut self.changed)
            .into_iter()
            .partition(|(prefix, _)| self.wanted.contains_key(prefix));
        let stop = stop.into_iter().map(|(prefix, _)| prefix).collect();
        let totalled = std::mem::take(&mut self.retotalled).into_iter();
        let totalled = totalled
            .map(|target| (target, self.totalled.get(&target).copied().unwrap_or_default()))
            .collect();
        Some(if switches {
            self.whole()
        } else {
            let describe = std::mem::take(&mut self.undescribed);
            Watch {
                number: self.number,
                replaces: false,
                start,
                stop,
                totalled,
                describe,
                late_seconds: self.late_seconds(),
            }
        })
    }
}
