//! Watches the pauses of a stream whose records have no time but their datagram's, as in sFlow.
//!
//! A pause that is longer than usual begins a [`Stall`]. One that only the arrivals show begins a [`Suspicion`].

use crate::buffer::Buffer;
use crate::clock::{EXACT, STEADY};
use crate::pace::RecentMax;
use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::stall::{LEAST, LONGEST, LULL, Late, Pause, Stall};
use crate::suspicion::Suspicion;
use crate::timer::Timer;
use crate::usual::{Rate, Usual};

/// A pause that is less than this longer than usual cannot lift three quarters of a limit over it.
const HARMLESS: Ms = 130;
/// A pause counts only if this many samples were due in it, beyond the usual pause.
const LEAST_DEBT: f32 = 10.0;
/// A clock that steps, or a delay that ends, can hide this much of a silence.
const LONGEST_HIDDEN: Ms = 5 * SECOND;

/// A busy stream sends this many samples a millisecond, and never pauses for this long.
const BUSY: (f32, Ms) = (0.03, 300);
/// How long a stream that is silent when the collector starts is taken to have been so already.
const UNSEEN: Ms = 3 * SECOND;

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
    /// The sampling rate of its first sample, or zero.
    pub(crate) rate: u32,
}

/// What a datagram has shown, and what is to be done with its samples.
pub(crate) struct Judge<'a> {
    pub(crate) late: Option<Late>,
    pub(crate) is_evidence: bool,
    /// It must judge each of them.
    pub(crate) stall: Option<&'a mut Stall>,
}

pub(crate) struct Backlog {
    last: Option<Turn>,
    pause: Usual,
    buffer: Buffer,
    timer: Timer,
    /// It has sent a datagram with no samples, so its pauses may be shorter than its turns.
    sends_counters_alone: bool,
    /// The last datagram, if it had only counters and came when a turn was due.
    possible_turn: Option<Turn>,
    records: Rate,
    numbers: Rate,
    /// The sparsest sampling rate that it has lately used.
    sparsest: RecentMax,
    /// When silences began to recur, and the end of the last one. After [`LONGEST`] they are the stream's habit.
    stalling: Span,
    /// Whether the last datagram that moved the stamps counted towards the rates.
    is_learning: bool,
    /// It was busy before the collector restarted, and has been listened for since then.
    pub(crate) expected_since: Option<Ms>,
    suspicion: Option<Suspicion>,
    stall: Option<Box<Stall>>,
    /// The last long stall, some of whose datagrams may have been overtaken.
    past: Option<Box<Stall>>,
}

impl Backlog {
    pub(crate) fn new(now: Ms) -> Self {
        Self {
            last: None,
            pause: Usual::new(now),
            buffer: Buffer::new(now),
            timer: Timer::NONE,
            sends_counters_alone: false,
            possible_turn: None,
            records: Rate::default(),
            numbers: Rate::default(),
            sparsest: RecentMax::new(LONGEST, now),
            stalling: Span::at(LONG_AGO),
            is_learning: true,
            expected_since: None,
            suspicion: None,
            stall: None,
            past: None,
        }
    }

    /// The start of a silence that samples may yet be spread over.
    pub(crate) fn silent_since(&self) -> Option<Ms> {
        self.stall.as_ref().filter(|stall| stall.is_long).map(|stall| stall.began)
    }

    pub(crate) fn is_busy(&self) -> bool {
        let (rate, pause) = self.habits();
        rate >= BUSY.0 && pause < BUSY.1
    }

    /// Its usual samples in a millisecond, and its usual pause. Until they are known, a busy stream has the least and the longest.
    /// A pause is also usual if it ends when the next turn is due.
    fn habits(&self) -> (f32, Ms) {
        let until_next_turn =
            self.last.filter(|_| self.sends_counters_alone).map_or(0, |last| self.timer.due() - last.at);
        match self.records.get() {
            0.0 if self.expected_since.is_some() => (BUSY.0, BUSY.1 - HARMLESS),
            rate => (rate, self.pause.get().max(until_next_turn)),
        }
    }

    /// What stands in for the datagram before a stream's first.
    fn before(&self, first: Turn) -> Turn {
        let silence = self.expected_since.map(|since| first.arrived - since).filter(|pause| *pause > BUSY.1);
        silence.map_or(first, |silence| Turn {
            at: first.at - silence,
            reading: first.reading - silence - UNSEEN,
            arrived: first.arrived - silence,
            ..first
        })
    }

    /// How many sequence numbers lie between the last datagram and one with this number.
    pub(crate) fn missing_before(&self, sequence: u32) -> i32 {
        self.last
            .map_or(0, |last| sequence.wrapping_sub(last.sequence.wrapping_add(last.numbers)).cast_signed())
    }

    /// Takes a datagram, and returns the turns that must now be observed. One with only counters is no turn until the
    /// next is overdue. If it came when that was due, it then proves to have been a turn with no samples.
    pub(crate) fn sift(&mut self, turn: Turn) -> [Option<Turn>; 2] {
        self.sends_counters_alone |= turn.records == 0;
        let early = self.timer.due() - turn.at;
        let is_overdue = early < -STEADY;
        let is_no_turn = turn.records == 0 && !is_overdue && self.missing_before(turn.sequence) == 0;
        let Some(last) = self.last.as_mut().filter(|_| is_no_turn) else {
            return [self.possible_turn.take().filter(|_| is_overdue), Some(turn)];
        };
        (last.sequence, last.numbers) = (turn.sequence, turn.numbers);
        self.numbers.observe(turn.numbers as usize, 0);
        self.possible_turn = (early <= EXACT).then_some(turn);
        [None; 2]
    }

    pub(crate) fn observe(&mut self, turn: Turn) -> Judge<'_> {
        let last = self.last.unwrap_or_else(|| self.before(turn));
        if turn.sequence.wrapping_sub(last.sequence).cast_signed() < 0 && turn.at <= last.at {
            // It was overtaken.
            let mut stalls = [&mut self.stall, &mut self.past].into_iter().flatten();
            let stall = stalls.find(|stall| stall.covers(turn.at)).map(Box::as_mut);
            return Judge { late: None, is_evidence: true, stall };
        }
        self.follow_traffic(&turn);
        let mut pause = self.measure(&last, &turn);
        let is_evidence = self.suspect(&turn, pause);
        self.buffer.observe(pause.placed.to, turn.records);

        // A short pause is harmless unless the stream then becomes thin, and a throttled agent falls further behind.
        let (usual, usual_pause) = self.habits();
        // Both clocks must show it, though a delay that is ending shortens it by ours.
        let [stamped, waited] =
            [turn.reading - last.reading, turn.arrived - last.arrived].map(|it| it - pause.lost);
        let is_lull = stamped >= LULL
            && stamped.min(waited) >= usual_pause + STEADY / 4
            && usual * stamped as f32 >= LEAST_DEBT;
        if self.stall.is_none() && (pause.is_silence || is_lull) {
            // If the agent is still behind from a silence that only the arrivals showed, this stall goes on from that one.
            pause.hidden += self.suspicion.as_ref().map_or(0, |suspicion| suspicion.silence);
            self.stall =
                Some(Box::new(Stall::new(pause.placed.from, usual, usual_pause, self.buffer.habit())));
        }
        let ended = self.stall.take_if(|stall| stall.wait(pause));
        if let Some(stall) = &mut self.stall {
            stall.send(turn.records, pause);
            stall.check_turn(&self.buffer, stamped.max(waited));
        }
        let late = ended.as_ref().or(self.stall.as_ref()).and_then(|stall| stall.late());
        self.past = ended.filter(|stall| stall.is_long).or(self.past.take());

        self.learn(&last, &turn, pause);
        self.timer.observe(pause.placed.to, turn.records, last.at + usual_pause);
        self.last = Some(Turn { at: pause.placed.to, ..turn });
        Judge { late, is_evidence, stall: self.stall.as_deref_mut().filter(|stall| stall.rations()) }
    }

    /// Samples that have become fewer, with the traffic or with its sampling, are not owed.
    fn follow_traffic(&mut self, turn: &Turn) {
        let (before, rate) = (self.sparsest.get(), Ms::from(turn.rate));
        self.sparsest.observe(rate, turn.arrived);
        if (1..rate).contains(&before) && self.stall.is_none() {
            self.records.scale(before as f32 / rate as f32);
            self.pause.reset((self.pause.get() * rate / before).min(self.pause.get().max(BUSY.1)));
        }
        if let Some((rate, pause)) = self.stall.as_ref().and_then(|stall| stall.new_habits(turn.at)) {
            self.records.scale(rate / self.records.get().max(rate).max(f32::MIN_POSITIVE));
            self.pause.reset(pause);
            self.stall = None;
        }
    }

    fn measure(&self, last: &Turn, turn: &Turn) -> Pause {
        let (waited, stamped) = (turn.arrived - last.arrived, turn.reading - last.reading);
        let longest = if (-STEADY..LONGEST_HIDDEN).contains(&(stamped - waited)) {
            stamped
        } else {
            // Across a step, only arrivals tell the time, and they may have gained as much as they were delayed.
            waited + if (0..waited).contains(&stamped) { 0 } else { (last.arrived - last.at).max(0) }
        };
        // A rise of the offset moves the samples on, although neither clock has paused.
        let (now, length) = (turn.at.max(last.at), (turn.at - last.at).min(longest).max(0));
        let hidden = (longest - length).clamp(0, LONGEST_HIDDEN);

        let numbers = self.missing_before(turn.sequence).max(0) as f32;
        let lost = length.min((1.25 * numbers / self.numbers.get()) as Ms);
        let missing = (numbers * turn.records as f32 / turn.numbers.max(1) as f32)
            .max(self.records.get() * lost as f32 / 1.25);
        let (rate, usual) = self.habits();
        let is_silence = |length: Ms, least: f32| {
            length - lost > usual + HARMLESS.max(usual / 4)
                && (self.silent_since().is_some() || rate * (length - lost - usual) as f32 >= least)
        };
        let is_own_silence = is_silence(length + if stamped > waited { hidden } else { 0 }, LEAST_DEBT);
        Pause {
            placed: Span { from: now - length, to: now },
            hidden,
            passed: if (0..=usual + HARMLESS).contains(&stamped) { stamped } else { length },
            is_silence: is_own_silence,
            may_be_silence: is_own_silence || (hidden > STEADY && is_silence(length + hidden, LEAST)),
            missing,
            lost,
        }
    }

    /// Returns whether a datagram's samples may be evidence, as far as silences go that only the arrivals show.
    fn suspect(&mut self, turn: &Turn, pause: Pause) -> bool {
        let (length, distance) = (pause.placed.to - pause.placed.from, turn.arrived - turn.reading);
        if pause.may_be_silence && !pause.is_silence {
            self.suspicion = Some(Suspicion::new(self.habits().0, length + pause.hidden, distance));
        }
        self.suspicion.take_if(|suspicion| suspicion.is_over(distance));
        self.suspicion.as_mut().is_none_or(|suspicion| suspicion.admits(turn.records, length))
    }

    fn learn(&mut self, last: &Turn, turn: &Turn, pause: Pause) {
        let (now, stamped) = (pause.placed.to, turn.reading - last.reading);
        let is_whole = self.missing_before(turn.sequence) <= 0;
        if pause.is_silence {
            let is_new = pause.placed.from - self.stalling.to > LONGEST_HIDDEN;
            self.stalling = Span { from: if is_new { now } else { self.stalling.from }, to: now };
        }
        let is_habit = self.stalling.to - self.stalling.from > LONGEST;
        if self.silent_since().is_none() || is_habit {
            self.pause.observe(if is_whole { now - last.at } else { 0 }, now);
        }
        // The datagrams of one turn share its time, so the rest of a turn is left out with its first.
        self.is_learning =
            (self.is_learning || stamped > 0) && is_whole && (now - last.at - stamped).abs() < STEADY / 2;
        if self.is_learning && (is_habit || self.stall.as_ref().is_none_or(|stall| !stall.rations())) {
            self.records.observe(turn.records, stamped.max(0));
            self.numbers.observe(turn.numbers as usize, stamped.max(0));
        }
    }
}
