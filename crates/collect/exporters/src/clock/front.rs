//! What the flows' own ends say of a step back. The *front* is the latest end so far.
//!
//! A step back makes the front late by its length, and makes flows end that far behind the front. Each of the two is
//! therefore a bound on any step that the headers hide. The front also stands still while records keep coming, which a
//! delay does not cause. It does that by chance too, or when a flood ends, so the stream waits to see whether it returns.
//! None of this holds for a cache, whose flows keep no [`Order`].

use super::order::Order;
use super::scale::{Offset, Stamp};
use super::timer::Timer;
use super::{EXACT, HARMLESS, LATE_SIGN, STEADY};
use crate::pace::RecentMax;
use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::usual::Usual;

/// How long the front has to return.
const PATIENCE: Ms = 2_050;
/// How much longer it has while no datagram has come to judge it by.
const GRACE: Ms = 450;
/// Each datagram that moves the front forgives this much of its standing, so that a growing delay adds up to nothing.
pub(super) const CREDIT: Ms = 50;
/// A [`Front::surprise`] that chance often gives, and one that it does not.
pub(super) const LUCK: Ms = 7;
pub(super) const SURE: Ms = 11;
/// The most records that fit in a datagram.
const FULL_DATAGRAM: Ms = 60;
/// A flood needs every record if it has no more than this in a second.
pub(super) const THIN: Ms = 50;
/// Long enough to show the disorder of a few flows.
const ROUND: Ms = 2 * SECOND;
/// A step is decided on within this time.
pub(super) const MEMORY: Ms = 5 * SECOND;

/// No step that whole seconds hide leaves a flow further behind the front than this.
pub(super) const WIDEST: Ms = 2_200;

/// What the believable ends of one datagram's flows say.
#[derive(Clone, Copy)]
pub(super) struct Ends {
    pub(super) latest: Stamp,
    pub(super) earliest: Stamp,
    /// The furthest that one ended behind the front, and ahead of it.
    pub(super) behind: Ms,
    leap: Ms,
    pub(super) records: Ms,
    /// The latest end that is not believable, relative to the header.
    pub(super) unbelievable: Option<Ms>,
}

impl Ends {
    /// Reads ends that are relative to their header. This runs for every record.
    #[inline(always)]
    pub(super) fn read(
        header: Stamp,
        ends: impl Iterator<Item = Ms>,
        believable: Span,
        front: Option<&Front>,
    ) -> Self {
        let (mut latest, mut behind, mut leap, mut records, mut unbelievable) = (LONG_AGO, 0, 0, 0, None);
        let mut earliest = believable.to;
        let mut front = front.map_or(LONG_AGO, |front| front.stamp - header);
        for end in ends {
            if (believable.from..believable.to).contains(&end) {
                (behind, leap) = (behind.max(front - end), leap.max(end - front));
                (front, latest, records) = (front.max(end), latest.max(end), records + 1);
                earliest = earliest.min(end);
            } else {
                unbelievable = unbelievable.max(Some(end));
            }
        }
        Self { latest: header + latest, earliest: header + earliest, behind, leap, records, unbelievable }
    }

    pub(super) fn latest(&self) -> Option<Stamp> {
        (self.records > 0).then_some(self.latest)
    }
}

/// The front has stood still, and has not returned.
#[derive(Clone, Copy)]
pub(super) struct Suspicion {
    pub(super) since: Ms,
    /// The front's distance from arrival before it stood still.
    pub(super) usual: Offset,
    /// The records of the last second of the wait.
    pub(super) records: Ms,
    /// The least that it has been late by in that second.
    pub(super) late: Ms,
    /// By how much the oldest flows have been older than before it stood still.
    pub(super) aged: Ms,
}

/// When a flow last ended much further behind the front than is usual.
#[derive(Clone, Copy)]
pub(super) struct Recession {
    pub(super) at: Ms,
    pub(super) by: Ms,
}

/// A flow that has ended `behind` the front, where `most` is usual, under a header that had kept its time or not.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Fallen {
    behind: Ms,
    most: Ms,
    is_on_time: bool,
    /// Two rounds had shown what is usual. A new cache is still filling in its first.
    is_unusual: bool,
}

pub(super) struct Front {
    stamp: Stamp,
    pub(super) arrived: Ms,
    moved_at: Ms,
    on_time_at: Ms,
    /// By how much a burst may come sooner than the usual pause.
    usual_sooner: Usual,
    soon_at: Ms,
    timer: Timer,
    /// By how much the pause before one burst differs from the next.
    unevenness: Usual,
    most_uneven: RecentMax,
    /// By how much the last datagram left it later than usual.
    pub(super) deviation: Ms,
    /// By how much that datagram's oldest flow was older than usual.
    aged: Ms,
    /// When it last left a long stretch of stamps unused, as a step ahead makes it do.
    leapt_at: Ms,
    /// How far behind it the last datagram's oldest flow ended.
    spread: Ms,
    /// The records of the present round, and those in a second of the last two.
    records: Ms,
    rates: [Ms; 2],
    /// For how long it may stand still. A slow timer shows a step whole, and makes each wait a long one.
    patience: Ms,
    usual_pause: Ms,
    /// For how long records have come without moving it.
    pub(super) standing: Ms,
    usual_standing: Usual,
    /// How far behind it flows have lately ended, and how far apart.
    disorder: RecentMax,
    gap: Usual,
    /// The greatest disorder of the present round, and that of earlier ones. A step or two hardly raise the latter.
    round: (Ms, Ms),
    usual_disorder: Option<RecentMax>,
    /// That of a middling second, which no fault raises.
    lasting_disorder: Usual,
    pub(super) receded: Recession,
    fallen: Option<Fallen>,
    /// When one last fell so far, or it stood still for so long, that a step could do harm.
    pub(super) fell_at: Ms,
    /// Its least distance from arrival in this round, and in the one before.
    nearest: [Offset; 2],
    pub(super) order: Order,
    /// Its distance from arrival after the last burst, unless the stream has stalled since.
    rested: Option<Offset>,
    pub(super) suspicion: Option<Suspicion>,
}

impl Front {
    pub(super) fn new(stamp: Stamp, arrived: Ms) -> Self {
        Self {
            stamp,
            arrived,
            moved_at: arrived,
            on_time_at: arrived,
            deviation: 0,
            aged: 0,
            soon_at: LONG_AGO,
            timer: Timer::default(),
            unevenness: Usual::new(arrived),
            most_uneven: RecentMax::new(6 * MEMORY, arrived),
            usual_sooner: Usual::new(arrived),
            leapt_at: LONG_AGO,
            spread: 0,
            records: 0,
            rates: [0; 2],
            patience: HARMLESS,
            usual_pause: SECOND,
            standing: 0,
            usual_standing: Usual::new(arrived),
            disorder: RecentMax::new(MEMORY, arrived),
            gap: Usual::new(arrived),
            round: (arrived, 0),
            usual_disorder: None,
            lasting_disorder: Usual::new(arrived),
            fallen: None,
            fell_at: LONG_AGO,
            receded: Recession { at: LONG_AGO, by: 0 },
            nearest: [Offset::between(stamp, arrived); 2],
            order: Order::new(Offset::between(stamp, arrived), arrived),
            rested: None,
            suspicion: None,
        }
    }

    /// Takes the ends of a datagram's flows, of which there are some, and its stream's usual pause. Its header is so
    /// `late`, unless the offset has only just jumped.
    pub(super) fn observe(
        &mut self,
        ends: Ends,
        arrived: Ms,
        usual_pause: Ms,
        late: Option<Ms>,
        is_troubled: bool,
    ) {
        let (Ends { latest, earliest, behind, leap, records, .. }, before) = (ends, self.stamp);
        let (pause, advance) = ((arrived - self.arrived).max(0), (latest - before).max(0));
        if 4 * pause > usual_pause {
            let last = self.timer.last_pause();
            self.timer.observe(pause);
            self.unevenness.observe((pause - last).abs().min(last), arrived);
            self.most_uneven.observe(self.unevenness.get(), arrived);
            self.end_burst(pause <= usual_pause + STEADY, self.rate() * usual_pause > 2 * SURE * SECOND);
        }
        let gap = if latest.0 % SECOND == 0 { advance } else { advance / records.max(1) };
        self.gap.observe(gap.min(SECOND), arrived);
        let expected = pause.min(usual_pause.max(self.gap.get()));
        self.standing =
            (self.standing + expected - advance - (advance / 2).min(arrived - self.moved_at).min(CREDIT))
                .max(0);
        self.moved_at = if advance > 0 { arrived } else { self.moved_at };
        self.patience = HARMLESS + if usual_pause > STEADY { CREDIT } else { 0 };
        self.usual_pause = usual_pause;
        self.records += records;
        (self.stamp, self.arrived) = (before + advance, arrived);
        self.spread = self.stamp - earliest;
        if leap > SECOND / 2 && leap.min(SECOND) * self.rate() > SURE * SECOND {
            self.leapt_at = arrived;
        }
        self.observe_deviation(if pause > EXACT { usual_pause - pause } else { 0 }, usual_pause);
        if let Some(late) = late {
            self.observe_order(ends, late, usual_pause, is_troubled && self.is_ordered());
        }
        self.observe_disorder(behind, late == Some(0), arrived);
        if !self.is_ordered() {
            (self.suspicion, self.standing, self.deviation) = (None, 0, 0);
        }
        let distance = self.distance();
        self.nearest[0] = self.nearest[0].min(distance);
        let aged = self.order.aged(Offset::between(earliest, arrived));
        self.aged = aged;
        if let Some(suspicion) = &mut self.suspicion {
            suspicion.aged = suspicion.aged.max(aged);
            if arrived - suspicion.since > PATIENCE - SECOND {
                suspicion.records += records;
                suspicion.late = suspicion.late.min(distance - suspicion.usual);
            }
            if advance > 0 && distance - suspicion.usual <= HARMLESS + CREDIT {
                (self.suspicion, self.standing) = (None, 0);
            }
        }
    }

    /// Takes the oldest flow of a datagram that was overtaken.
    pub(super) fn observe_rear(&mut self, ends: Ends, is_calm: bool, arrived: Ms) {
        let oldest = Offset::between(ends.earliest, arrived);
        self.aged = self.order.aged(oldest);
        if is_calm {
            self.order.observe(oldest);
        }
    }

    /// Takes a disorder that it has not seen itself.
    pub(super) fn note_disorder(&mut self, behind: Ms) {
        self.disorder.observe(behind.min(WIDEST), self.arrived);
    }

    /// A path that is catching up brings a timer's bursts `sooner`, and can so hide the front's standing still. A flood
    /// brings full datagrams sooner too, so only bursts of several datagrams count.
    fn observe_deviation(&mut self, sooner: Ms, usual_pause: Ms) {
        let is_timer = self.timer.is_shown() && self.rate() * usual_pause > FULL_DATAGRAM * SECOND;
        if is_timer && sooner > self.usual_sooner.get() + HARMLESS + self.leeway() {
            self.soon_at = self.arrived;
        }
        self.usual_sooner.observe(sooner, self.arrived);
        self.deviation = self.distance() - self.usual_distance();
        self.on_time_at = if self.deviation <= CREDIT { self.arrived } else { self.on_time_at };
    }

    /// Whether it stands still, but was on time after the burst that `arrived` then.
    pub(super) fn has_stood_only_since(&self, arrived: Ms) -> bool {
        arrived <= self.on_time_at
            && self.suspicion.is_some_and(|suspicion| suspicion.since - arrived > HARMLESS)
    }

    /// Whether it has leapt since then, and the flows that followed have not stayed behind as a cache's do.
    pub(super) fn has_leapt_whole(&self, since: Ms) -> bool {
        self.leapt_at >= since && self.spread.min(self.reach()) <= SECOND / 2
    }

    /// Whether flows in order have become older than a steady router or chance allows.
    pub(super) fn has_aged(&self) -> bool {
        self.aged > 2 * HARMLESS + self.leeway() && self.is_ordered() && self.odds(self.aged) > LUCK
    }

    /// Whether the last burst beat its timer.
    pub(super) fn is_hurried(&self) -> bool {
        self.arrived - self.soon_at <= EXACT
    }

    /// Whether it is nearer than in the last round, by more than a steady router or chance allows.
    pub(super) fn has_gained(&self) -> bool {
        let gain = (self.nearest[1] - self.distance()).min(MEMORY);
        // It would have had to be that late after each of that round's bursts.
        let tries = (ROUND / self.usual_pause.max(gain).max(1)).max(1);
        gain > HARMLESS + CREDIT && tries * self.odds(gain) > 2 * LUCK
    }

    /// The [`Self::surprise`] of a move of the front or the rear, beyond what a steady router's may be.
    fn odds(&self, moved: Ms) -> Ms {
        let beyond = moved.min(MEMORY) - STEADY;
        self.surprise(beyond, self.rate()).min(self.rate() * beyond / SECOND)
    }

    /// What a burst shows is known only once all of it has come.
    fn end_burst(&mut self, is_next_on_time: bool, is_large: bool) {
        self.rested = is_next_on_time.then(|| self.distance());
        if is_large {
            self.order.forget_shared_gain();
        }
        if !self.is_behind() {
            self.order.learn(self.arrived);
        }
    }

    /// Looks for the marks of a cache: flows far apart, less so in uneven scans, or one that leaves early while the others
    /// stay as old as ever. Once it has shown, any flow that leaves over a second out of order shows it again.
    fn observe_order(
        &mut self,
        Ends { earliest, behind, leap, .. }: Ends,
        late: Ms,
        usual_pause: Ms,
        may_mislead: bool,
    ) {
        let pause = usual_pause.min(SECOND);
        let before =
            self.rested.filter(|rested| late == 0 && *rested - self.usual_distance() <= SECOND + STEADY);
        // A backlog or a drain brings the front on by degrees. Only a slow scan's early flows can do the same.
        let has_leapt = leap > 2 * HARMLESS || !self.is_ordered();
        let before = before.filter(|_| has_leapt).unwrap_or(self.usual_distance()).max(self.usual_distance());
        if !may_mislead && self.rate() > 0 && (has_leapt || pause > SECOND / 2) {
            self.order.note_gain((leap.min(MEMORY) - pause).max(before - self.distance()), self.arrived);
        }
        let oldest = Offset::between(earliest, self.arrived);
        let is_no_luck = |gain| behind > self.most_disorder() || self.surprise(gain, self.rate()) > 2 * LUCK;
        if behind > WIDEST + pause + late
            || (behind > SECOND && late == 0 && !self.is_ordered())
            || (self.lasting_disorder.get() > SECOND && self.unevenness.get() > HARMLESS)
            || (!may_mislead && self.order.lone_gain(oldest, late, self.arrived).is_some_and(is_no_luck))
        {
            self.order.note_cache(self.arrived);
        }
        if late == 0 {
            self.order.observe(oldest);
        }
    }

    fn most_disorder(&self) -> Ms {
        self.usual_disorder.as_ref().map_or(Ms::MAX, |usual| usual.get() * 3 / 2 + CREDIT)
    }

    fn observe_disorder(&mut self, behind: Ms, is_on_time: bool, now: Ms) {
        self.disorder.observe(behind, now);
        self.lasting_disorder.observe(behind, now);
        let most = if self.is_ordered() { self.most_disorder() } else { Ms::MAX };
        if behind > most {
            self.fallen =
                self.fallen.max(Some(Fallen { behind, most, is_on_time, is_unusual: self.rate() > 0 }));
            self.fell_at = if behind > 2 * HARMLESS { now } else { self.fell_at };
        }
        self.round.1 = self.round.1.max(behind);
        if now - self.round.0 >= ROUND {
            let seen = (self.round.1 + self.gap.get()).min(most);
            self.usual_disorder.get_or_insert(RecentMax::new(4 * MEMORY, now)).observe(seen, now);
            self.rates = [std::mem::take(&mut self.records) * SECOND / (now - self.round.0), self.rates[0]];
            (self.round, self.nearest) = ((now, 0), [self.distance(), self.nearest[0]]);
        }
    }

    /// Judges the flows that have fallen far behind. If a step back is all but sure, returns its least length.
    pub(super) fn take_recession(&mut self, is_disturbed: bool) -> Option<Ms> {
        let Fallen { behind, most, is_on_time, is_unusual } =
            self.fallen.take().filter(|_| self.is_ordered())?;
        // Few flows show less disorder than there is.
        let is_sure = behind > HARMLESS && behind - most > if self.rate() > THIN { CREDIT } else { SECOND };
        let on_time = if is_sure { CREDIT } else { HARMLESS + CREDIT };
        // A step back leaves the front late, unless the delay has changed too. So does a flow that has just left early, but no
        // later than it was before that.
        let usual = self.usual_distance().max(self.earlier_distance());
        if is_on_time && !is_disturbed && self.distance() - usual <= on_time {
            return None;
        }
        if is_unusual {
            self.receded = Recession { at: self.arrived, by: self.disorder.get() };
        }
        is_sure.then_some(behind - most)
    }

    /// See [`Order`]. Slow bursts that keep no timer are a cache's scans, also while they hold only single packets.
    pub(super) fn is_ordered(&self) -> bool {
        let is_scanned = self.usual_pause > SECOND / 2
            && (self.timer.is_absent() || (self.unevenness() > EXACT && !self.timer.is_shown()));
        !is_scanned && self.order.is_kept(self.arrived)
    }

    /// By how much its pauses usually differ, beyond a path's jitter.
    pub(super) fn unevenness(&self) -> Ms {
        (self.most_uneven.get() - EXACT).max(0)
    }

    /// By how much a burst may be early or late with no fault, short of a silence. A cache is scanned when its router has
    /// time. That shows in pauses which keep no timer, or in flows that leave over a second out of order, as the shortest timeouts make them.
    pub(super) fn leeway(&self) -> Ms {
        if self.lasting_disorder.get() > SECOND || !self.is_ordered() {
            SECOND + self.usual_pause
        } else if !self.timer.is_shown() {
            self.usual_pause
        } else {
            (8 * self.unevenness()).min(self.usual_pause)
        }
    }

    /// How far behind it flows have lately ended.
    pub(super) fn disorder(&self) -> Ms {
        self.disorder.get()
    }

    /// The longest stretch of stamps that a step back can lately have crowded.
    pub(super) fn reach(&self) -> Ms {
        self.disorder.get().max(self.gap.get())
    }

    /// Whether it is late enough to pass for a step, if no more of its burst comes.
    pub(super) fn falls_short(&self) -> bool {
        self.deviation > if self.fallen.is_some() { CREDIT } else { HARMLESS }
    }

    /// Whether it has stood still for longer than is usual, and has not returned.
    pub(super) fn is_behind(&self) -> bool {
        self.suspicion.is_some() || self.standing > self.patience.max(self.usual_standing.get() * 5 / 4)
    }

    /// Its distance from arrival, and the least of the last few seconds.
    pub(super) fn distance(&self) -> Offset {
        Offset::between(self.stamp, self.arrived)
    }

    pub(super) fn usual_distance(&self) -> Offset {
        self.suspicion.map_or(self.nearest[0].min(self.nearest[1]), |suspicion| suspicion.usual)
    }

    /// The least of the last round that has ended.
    pub(super) fn earlier_distance(&self) -> Offset {
        self.nearest[1]
    }

    /// A step back has been followed, and explains that much of its distance.
    pub(super) fn follow(&mut self, back: Ms) {
        (self.nearest, self.suspicion, self.standing) = (self.nearest.map(|nearest| nearest + back), None, 0);
        self.order.follow(back);
    }

    /// Its flows in a second, before any rise of the last second or two.
    pub(super) fn rate(&self) -> Ms {
        self.rates[0].min(self.rates[1])
    }

    /// Whether it has few flows at present.
    pub(super) fn is_thin(&self) -> bool {
        self.rates[0].max(self.records * SECOND / ROUND) <= THIN
    }

    /// How unlikely it is that flows in no order leave the front this late by chance, as a negative logarithm. `rate` is
    /// their number in a second, and none of the last `late` milliseconds' worth may have left.
    pub(super) fn surprise(&self, late: Ms, rate: Ms) -> Ms {
        let (late, disorder) = (late.clamp(0, MEMORY), self.disorder.get().clamp(1, SECOND));
        rate * late * late / (2 * SECOND * disorder)
    }

    /// Gives the wait that ends now without the front's return, if there is one.
    pub(super) fn handle_time(&mut self, now: Ms, is_heard: bool) -> Option<Suspicion> {
        if self.suspicion.is_none() && self.is_behind() {
            self.suspicion = Some(Suspicion {
                since: now,
                usual: self.usual_distance(),
                records: 0,
                late: MEMORY,
                aged: 0,
            });
        }
        if now - self.arrived < HARMLESS && self.suspicion.is_none_or(|suspicion| suspicion.since == now) {
            self.usual_standing.observe(self.standing, now);
        }
        // Among flows in no order it returns within a burst or two, which the end of a delay can bring about.
        if self.is_behind()
            && self.disorder.get() > LATE_SIGN.0
            && self.surprise(self.standing, self.rate()) >= LUCK
        {
            self.fell_at = now;
        }
        let patience = PATIENCE + if is_heard { 0 } else { GRACE };
        let wait = self.suspicion.take_if(|suspicion| now - suspicion.since >= patience)?;
        self.standing = 0;
        self.order.follow(0);
        Some(wait)
    }
}
