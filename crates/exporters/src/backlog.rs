//! The backlog of a stream whose records have no time but their datagram's, as in sFlow.
//!
//! An agent that stalls stamps its backlog with the time of catching up, and a flood after a real silence sends the
//! same bytes. But whatever the agent does, a destination cannot have received less than it has been sent: its mean rate
//! since the silence began is a rate that it really had. So until the backlog is over, a sample is evidence only where
//! it keeps its destination to that mean, at its stamp or spread over the silence. The rest are counted at their stamps.

use std::net::IpAddr;

use crate::clock::STEADY;
use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::surplus::{LEAST, Surplus};
use crate::usual::{Rate, Usual};

/// A pause that is less than this longer than usual cannot lift three quarters of a limit over it, and begins no stall.
const HARMLESS: Ms = 130;
/// A pause is a silence only if this many samples were due in it.
const LEAST_DEBT: f32 = 10.0;
/// Evidence may come this much faster than the mean. A stream that is no faster has no backlog that matters.
const PACE: f32 = 1.15;
/// A stream that is no faster than this times its usual rate is sending no backlog.
const USUAL: f32 = 1.1;
/// A backlog that takes this many times its silence is too slow to matter.
const SLOWEST: Ms = 5;
/// After a silence that is less than this longer than the usual pause, samples are counted at their stamps, and their
/// windows are complete.
const SHORT: Ms = 200;
/// No backlog is waited for longer, and silences that recur for as long are the stream's habit.
const LONGEST: Ms = 30 * SECOND;
/// A clock that steps, or a delay that ends, can hide this much of a silence.
const LONGEST_HIDDEN: Ms = 5 * SECOND;
/// A stream is thin while it sends less than this part of its usual rate.
const THIN: f32 = 0.5;
/// Destinations are judged in this many groups.
const GROUPS: usize = 256;

/// One datagram's times and counts.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    /// Where its samples are placed, by which clock's reading, and when it arrived.
    pub(crate) at: Ms,
    pub(crate) reading: Ms,
    pub(crate) arrived: Ms,
    pub(crate) sequence: u32,
    /// The sequence numbers that it uses.
    pub(crate) numbers: u32,
    pub(crate) records: usize,
}

/// The samples of some destinations since the silence began.
#[derive(Clone, Copy, Default)]
struct Group {
    samples: f32,
    /// How many have been spread over the last silence, and how many more may stay at their stamps.
    spread: f32,
    allowed: f32,
    /// When `allowed` was last brought up to date, from the start of the stall.
    at: f32,
}

/// The samples from some moment on.
#[derive(Clone, Copy)]
struct Look {
    from: Ms,
    samples: f32,
}

/// A pause that is too short to begin a stall. What it owes is harmless at the usual rate, but takes longer to send if
/// the stream becomes thin.
struct Lull {
    length: Ms,
    until: Ms,
    look: Look,
}

impl Lull {
    /// Takes a datagram, and returns whether the stream has been thin.
    fn is_thin(&mut self, now: Ms, records: usize, usual: f32) -> bool {
        let due = usual * (now - self.look.from) as f32;
        let is_due = now - self.look.from >= STEADY / 2 && due >= 2.0 * LEAST_DEBT;
        let is_thin = is_due && self.look.samples < THIN * due;
        self.look = if is_due { Look { from: now, samples: 0.0 } } else { self.look };
        self.look.samples += records as f32;
        is_thin
    }
}

pub(crate) struct Stall {
    /// When the first silence began, less what clocks have hidden of it. All its samples were taken since.
    began: Ms,
    /// The last silence, and the length of them all.
    silence: Span,
    silent: Ms,
    /// For how long the stream has been thin since. A throttled agent pays off next to nothing then.
    thin: Ms,
    /// They have been long enough to move samples by more than [`SHORT`].
    is_long: bool,
    now: Ms,
    usual_pause: Ms,
    all: Group,
    groups: [Group; GROUPS],
    /// The samples that came at once when it ended.
    at_once: f32,
    /// The first silence, and whether more has come since than is usual. If not, traffic may only have paused.
    pub(crate) first: Span,
    pub(crate) is_backlog: bool,
    /// Since when the pace has kept to the mean.
    calm_since: Ms,
    /// One for each tenth of a second since the last long silence, oldest first.
    looks: Vec<Look>,
}

impl Stall {
    /// Where a sample is evidence, if anywhere.
    pub(crate) fn judge(&mut self, destination: IpAddr) -> Option<Span> {
        let key = match destination {
            IpAddr::V4(address) => address.to_bits(),
            IpAddr::V6(address) => xxhash_rust::xxh3::xxh3_64(&address.octets()) as u32,
        };
        let group = &mut self.groups[(key.wrapping_mul(0x9e37_79b9) >> 24) as usize];
        let (elapsed, since) = ((self.now - self.began).max(1) as f32, (self.silence.to - self.began) as f32);
        let silence = (self.silence.to - self.silence.from) as f32;
        self.at_once += f32::from(self.now - self.silence.to < 20);
        let mut both = [group, &mut self.all];
        for group in &mut both {
            group.samples += 1.0;
            let pace = PACE * group.samples / elapsed;
            let earned = pace * (elapsed - group.at.max(since)).max(0.0);
            (group.allowed, group.at) =
                ((group.allowed + earned).min(1.0 + pace * self.usual_pause as f32), elapsed);
        }
        if both.iter().all(|group| group.allowed >= 1.0) {
            both.iter_mut().for_each(|group| group.allowed -= 1.0);
            Some(Span::at(self.now))
        } else if self.is_backlog
            && both.iter().all(|group| group.spread + 0.5 <= PACE * group.samples * silence / elapsed)
        {
            both.iter_mut().for_each(|group| group.spread += 1.0);
            Some(self.silence)
        } else {
            None
        }
    }

    fn fall_silent(&mut self, silence: Span, hidden: Ms) {
        (self.began, self.silence, self.at_once) = (self.began - hidden, silence, 0.0);
        self.calm_since = silence.to;
        self.silent += silence.to - silence.from + hidden;
        self.is_long |= silence.to - silence.from + hidden > self.usual_pause + SHORT
            || (self.silent > 2 * SHORT && 2 * self.silent > silence.to - self.began);
        self.groups.iter_mut().chain([&mut self.all]).for_each(|group| group.spread = 0.0);
        let length = silence.to - silence.from;
        if self.looks.is_empty() || length + hidden > self.usual_pause + HARMLESS {
            self.looks = [Look { from: silence.to, samples: self.all.samples }].into();
        } else {
            // A short pause is left out of the pace. If each began the watch afresh, one a second would never let it end.
            self.looks.iter_mut().for_each(|look| look.from += length);
        }
    }

    /// Whether the backlog has been sent, or there is none. `usual` is the stream's rate before it.
    fn is_over(&mut self, now: Ms, usual: f32) -> bool {
        let (samples, elapsed) = (self.all.samples, now - self.began);
        let slowest = SLOWEST * self.silent;
        if elapsed > slowest + self.thin.min(slowest) || now - self.silence.to > LONGEST {
            return true;
        }
        let Some(last) = self.looks.last().copied().filter(|last| now - last.from >= STEADY) else {
            return false;
        };
        self.looks.push(Look { from: now, samples });
        let pace = |look: Look| (samples - look.samples) / (now - look.from) as f32;
        let is_thin = pace(last) < THIN * usual && usual * (now - last.from) as f32 >= 2.0 * LEAST_DEBT;
        self.thin += if is_thin { now - last.from } else { 0 };
        let mean = PACE * samples / elapsed as f32;
        self.calm_since = if pace(last) > mean { now } else { self.calm_since };
        // An agent that sends half of what it owes at once is not throttled. One that is may only seem to be done.
        let is_unthrottled =
            self.thin == 0 && 2.0 * self.at_once >= usual * (self.silence.to - self.began) as f32;
        let is_made_up = samples >= usual * (elapsed - STEADY) as f32;
        // One second says little of a stream whose rate swings.
        let length = if self.thin > 0 { 2 * SECOND } else { SECOND };
        let second = self
            .looks
            .iter()
            .rfind(|look| now - look.from >= length && (is_made_up || samples - look.samples >= LEAST));
        (is_unthrottled && self.calm_since < now)
            || (is_made_up && now - self.calm_since >= SECOND / 2)
            || second.is_some_and(|second| pace(*second) <= mean.max(USUAL * usual))
    }
}

/// A silence that shows on only one of the two clocks. It may be a queue or a step, or a stall that a step or the end
/// of a delay hides.
struct Suspicion {
    surplus: Surplus,
    until: Ms,
    /// The arrival of the datagram that ended it, less its reading. A queue shows itself by draining.
    queued: Option<Ms>,
}

/// Whether a datagram's samples may be evidence, and the stall that judges each of them.
pub(crate) struct Judge<'a> {
    pub(crate) is_evidence: bool,
    pub(crate) stall: Option<&'a mut Stall>,
}

pub(crate) struct Backlog {
    last: Option<Turn>,
    pause: Usual,
    records: Rate,
    numbers: Rate,
    /// When silences began to recur, and the end of the last one.
    stalling: Span,
    /// Whether the last datagram that moved the stamps counted towards the rates.
    is_learning: bool,
    lull: Option<Lull>,
    suspicion: Option<Suspicion>,
    stall: Option<Box<Stall>>,
}

impl Backlog {
    pub(crate) fn new(now: Ms) -> Self {
        let (records, numbers, stalling) = (Rate::default(), Rate::default(), Span::at(LONG_AGO));
        Self {
            last: None,
            pause: Usual::new(now),
            records,
            numbers,
            stalling,
            is_learning: true,
            lull: None,
            suspicion: None,
            stall: None,
        }
    }

    /// The start of a silence that samples may yet be spread over.
    pub(crate) fn silent_since(&self) -> Option<Ms> {
        self.stall.as_ref().filter(|stall| stall.is_long).map(|stall| stall.first.from)
    }

    /// How many sequence numbers lie between the last datagram and one with this number.
    pub(crate) fn missing_before(&self, sequence: u32) -> i32 {
        self.last
            .map_or(0, |last| sequence.wrapping_sub(last.sequence.wrapping_add(last.numbers)).cast_signed())
    }

    fn is_silence(&self, length: Ms) -> bool {
        let usual = self.pause.get();
        let longest = if self.stall.is_some() {
            STEADY.max(usual * 5 / 4 + 35)
        } else {
            usual + HARMLESS.max(usual / 4)
        };
        length > longest && self.records.get() * length as f32 >= LEAST_DEBT
    }

    pub(crate) fn observe(&mut self, turn: Turn) -> Judge<'_> {
        let last = *self.last.get_or_insert(turn);
        let missing = self.missing_before(turn.sequence);
        if turn.sequence.wrapping_sub(last.sequence).cast_signed() < 0 && turn.at <= last.at {
            // It was overtaken.
            return Judge {
                is_evidence: true,
                stall: self.stall.as_deref_mut().filter(|stall| turn.at > stall.first.from),
            };
        }
        let now = turn.at.max(last.at);
        self.last = Some(Turn { at: now, ..turn });
        let (pause, lost) = (now - last.at, (1.25 * missing.max(0) as f32 / self.numbers.get()) as Ms);
        let (waited, stamped) = (turn.arrived - last.arrived, turn.reading - last.reading);
        let longest = waited.max(if stamped - waited < LONGEST_HIDDEN { stamped } else { 0 });
        let hidden = (longest - pause).clamp(0, LONGEST_HIDDEN);
        // A rise of the offset moves the samples on, although neither clock has paused.
        // Nor is a small step ahead a pause.
        let paused = if longest - waited <= STEADY { waited } else { longest };
        let silence = Span { from: now - pause.min(paused.max(0)), to: now };
        let length = silence.to - silence.from;

        if self.is_silence(length.saturating_sub(lost)) {
            self.fall_silent(silence, hidden, now);
        } else if self.is_silence((length + hidden).saturating_sub(lost))
            && hidden > STEADY
            && self.records.get() * (length + hidden) as f32 >= LEAST
        {
            let (surplus, queued) =
                (Surplus::new(self.records.get(), length + hidden), turn.arrived - turn.reading);
            let until = now + SLOWEST * (length + hidden);
            self.suspicion = Some(Suspicion { surplus, until, queued: (waited > stamped).then_some(queued) });
        }
        self.watch_lull(silence, length.saturating_sub(lost), turn.records);
        self.suspicion.take_if(|suspicion| {
            now > suspicion.until
                || suspicion.surplus.is_calm
                || suspicion.queued.is_some_and(|queued| queued - (turn.arrived - turn.reading) > 30)
        });
        if let Some(stall) = &mut self.stall {
            stall.now = now;
        }
        self.stall.take_if(|stall| stall.is_over(now, self.records.get()));
        if let Some(stall) = &mut self.stall {
            let usual = self.records.get()
                * (USUAL * (now - stall.began - stall.silent) as f32
                    + stall.usual_pause.max(STEADY / 2) as f32);
            stall.is_backlog |= stall.is_long && stall.all.samples + turn.records as f32 > usual;
        }

        let is_habit = now - self.stalling.from > LONGEST;
        if self.stall.as_ref().is_none_or(|stall| !stall.is_long) || is_habit {
            self.pause.observe(if missing > 0 { 0 } else { pause }, now);
        }
        // The datagrams of one turn share its time, so the rest of a turn is left out with its first.
        self.is_learning =
            (self.is_learning || stamped > 0) && missing <= 0 && (pause - stamped).abs() < STEADY / 2;
        if (self.stall.is_none() || is_habit) && self.is_learning {
            self.records.observe(turn.records, stamped.max(0));
            self.numbers.observe(turn.numbers as usize, stamped.max(0));
        }
        let is_evidence =
            self.suspicion.as_mut().is_none_or(|suspicion| suspicion.surplus.admits(turn.records, pause));
        Judge { is_evidence, stall: self.stall.as_deref_mut() }
    }

    /// Begins a stall where the stream becomes thin soon after a lull. `length` is the part of a pause that no loss explains.
    fn watch_lull(&mut self, pause: Span, length: Ms, records: usize) {
        let (now, usual) = (pause.to, self.records.get());
        self.lull.take_if(|lull| now > lull.until || self.stall.is_some());
        if length > self.pause.get() + STEADY / 4 && usual * length as f32 >= LEAST_DEBT {
            let look = Look { from: now, samples: records as f32 };
            self.lull = Some(Lull { length, until: now + SLOWEST * length, look });
        } else if let Some(lull) = self.lull.take_if(|lull| lull.is_thin(now, records, usual)) {
            self.fall_silent(Span { from: pause.from.min(now - 1), ..pause }, lull.length, now);
            self.stall.iter_mut().for_each(|stall| stall.thin = STEADY / 2);
        }
    }

    #[cold]
    fn fall_silent(&mut self, silence: Span, hidden: Ms, now: Ms) {
        let from =
            if silence.from - self.stalling.to > SLOWEST * SECOND { silence.to } else { self.stalling.from };
        self.stalling = Span { from, to: silence.to };
        let (all, usual_pause) = (Group::default(), self.pause.get());
        let looks = Vec::new();
        let stall = self.stall.get_or_insert_with(|| {
            Box::new(Stall {
                began: silence.from,
                silence,
                silent: 0,
                thin: 0,
                is_long: false,
                at_once: 0.0,
                first: silence,
                is_backlog: false,
                calm_since: now,
                now,
                usual_pause,
                all,
                groups: [all; GROUPS],
                looks,
            })
        });
        stall.fall_silent(Span { from: silence.from + 1, ..silence }, hidden);
    }
}
