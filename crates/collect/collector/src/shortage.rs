//! What a collector gives up when it cannot keep up with its socket.
//!
//! Reading ever further behind would make every block later, and the kernel would then drop datagrams all through each second.
//! That halves a flood. So the collector first stops counting. If that is not enough, it reads one *stretch* from the start of each
//! *period*, and leaves a *hole* after it. Periods go by true time, so all collectors read the same unbroken stretches, and those prove a
//! flood as ever. Even to receive a hole's datagrams would take a fifth of the time, so the socket is closed once it holds all that
//! can be read before the next period.

use std::ops::Range;
use std::time::Duration;

use floodwall_model::Instant;

use crate::intake::Moment;

/// A flood that just misses one stretch is proved a period later, plus the time by which reading falls behind in its first half second.
const PERIOD: Duration = Duration::from_millis(1500);
/// A shorter stretch does not prove twice a limit. So a collector that is slower takes two or four periods as one.
const SHORTEST_STRETCH: Duration = Duration::from_millis(550);
/// A first hole may end at a period that began this long ago.
const LATE_START: Duration = Duration::from_millis(100);
/// A collector is short of time once it is this far behind or its queue overflows, unless it will have caught up soon, as after a pause.
const LONGEST_LAG: Duration = Duration::from_millis(700);
const SOON: Duration = Duration::from_secs(4);
/// Its speed is known after so many reads in a row that did not reach the end, over so long.
const MEASURED: (u32, Duration) = (20, Duration::from_millis(300));
/// It is short of time until it has kept up for this long.
const RECOVERY: Duration = Duration::from_secs(3);
/// It plans no shorter hole than this.
const LEAST_HOLE: Duration = Duration::from_millis(200);

/// A run of reads that did not reach the end.
struct Backlog {
    /// When the first ended, and how far it had come.
    from: (Instant, Instant),
    reads: u32,
    /// The kernel has gone on dropping datagrams since, which it does not after a mere pause.
    has_overflowed: bool,
}

#[derive(Default)]
pub(crate) struct Shortage {
    backlog: Option<Backlog>,
    until: Option<Instant>,
    /// The start of the next period.
    next_period: Instant,
    closed_at: Option<Instant>,
    /// The socket stays closed until it is rid of what has been given up, or a very slow collector would receive nothing else.
    is_clearing: bool,
    /// The length of this period, if its stretch began at the end of a hole.
    period: Option<Duration>,
}

/// The first start of a period of some length after an instant.
fn period_after(instant: Instant, length: Duration, now: Moment) -> Instant {
    instant
        + (length
            - Duration::from_millis(now.time_at(instant).0.rem_euclid(length.as_millis() as i64) as u64))
}

impl Shortage {
    pub(crate) fn is_on(&self) -> bool {
        self.until.is_some()
    }

    /// Whether the datagrams that arrive now may be read.
    pub(crate) fn is_open(&self) -> bool {
        self.closed_at.is_none()
    }

    /// The kernel was dropping datagrams until this time of arrival. A full queue falls no further behind, however slowly it is read.
    pub(crate) fn handle_overflow(&mut self, until: Instant) {
        self.backlog.iter_mut().for_each(|it| it.has_overflowed |= until - it.from.0 >= MEASURED.1);
    }

    /// Takes how far a read has come. Returns the times of arrival of a hole, if reading is to go on from its end.
    pub(crate) fn handle_read(
        &mut self,
        now: Moment,
        through: Instant,
        is_empty: bool,
    ) -> Option<Range<Instant>> {
        self.until.take_if(|until| *until <= now.instant && self.closed_at.is_none());
        if is_empty && self.is_open() {
            (self.backlog, self.period) = (None, None);
            return None;
        }
        if self.is_clearing {
            let from = self.closed_at.filter(|at| is_empty || *at < through)?;
            return Some(self.reopen(from, now));
        }
        let backlog = self.backlog.get_or_insert(Backlog {
            from: (now.instant, through),
            reads: 0,
            has_overflowed: false,
        });
        backlog.reads += 1;
        let read = self.closed_at.map_or(through, |at| at.min(through));
        let (lag, spent) = (now.instant - through, now.instant - backlog.from.0);
        let speed = (spent >= MEASURED.1).then(|| (read - backlog.from.1).div_duration_f64(spent));
        let is_losing = speed.is_some_and(|speed| SOON.mul_f64((speed - 1.0).max(0.0)) < lag);
        if (lag >= LONGEST_LAG || backlog.has_overflowed)
            && backlog.reads >= MEASURED.0
            && is_losing
            && self.until.replace(now.instant + RECOVERY).is_none()
        {
            self.next_period = period_after(through + lag.saturating_sub(LATE_START), PERIOD, now);
        }
        self.until?;
        let left = self.next_period - now.instant;
        let is_read = is_empty || read < through;
        if left.is_zero() || is_read {
            return self.end_stretch(now, read, speed, is_read);
        }
        let readable = speed.map(|speed| left.mul_f64(speed));
        if readable.is_some_and(|readable| readable <= lag && readable + LEAST_HOLE < lag + left) {
            self.closed_at.get_or_insert(now.instant);
        }
        None
    }

    fn end_stretch(
        &mut self,
        now: Moment,
        read: Instant,
        speed: Option<f64>,
        is_read: bool,
    ) -> Option<Range<Instant>> {
        // The first stretch was counted too, so its speed says little of the next.
        if let Some(speed) = speed.filter(|_| self.period.is_some()) {
            let is_enough = |length: &Duration| length.mul_f64(speed) >= SHORTEST_STRETCH;
            self.period = [PERIOD, 2 * PERIOD].into_iter().find(is_enough).or(Some(4 * PERIOD));
        }
        if self.is_open() && now.instant - read <= LEAST_HOLE {
            self.next_period = period_after(now.instant, PERIOD, now);
            return None;
        }
        if is_read {
            return Some(self.reopen(read, now));
        }
        (self.closed_at, self.is_clearing) = (Some(now.instant), true);
        Some(read..now.instant)
    }

    /// Begins the next stretch, and returns the hole before it.
    fn reopen(&mut self, from: Instant, now: Moment) -> Range<Instant> {
        let period = *self.period.get_or_insert(PERIOD);
        self.next_period = period_after(now.instant.max(self.next_period) + LATE_START, period, now);
        (self.closed_at, self.is_clearing, self.backlog, self.until) =
            (None, false, None, Some(now.instant + RECOVERY));
        from..now.instant
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use floodwall_model::Time;

    use super::*;

    /// Receiving a datagram takes this part of the time that handling it does.
    const RECEIVING: f64 = 0.2;

    /// Reads for 30 s, at a speed that depends on the time. Returns what is skipped, the longest lag and the last shortage.
    fn play(receiving: f64, speed: impl Fn(i64) -> Option<f64>) -> (Vec<Range<i64>>, i64, i64) {
        let (mut shortage, mut through, mut skips, mut longest, mut last) =
            (Shortage::default(), 0, Vec::new(), 0, 0);
        let mut owed = 0;
        for (ms, speed) in (5..30_000).step_by(5).filter_map(|ms| Some((ms, speed(ms)?))) {
            let (queued, work) = (shortage.closed_at.map_or(ms * 1000, |at| at.0), (5000.0 * speed) as i64);
            (through, owed) = ((through + (work - owed).max(0)).min(queued), (owed - work).max(0));
            let now = Moment { instant: Instant(ms * 1000), time: Time(ms) };
            longest = longest.max(ms - through / 1000);
            if let Some(hole) = shortage.handle_read(now, Instant(through), through == queued && owed == 0) {
                owed += ((hole.end.0.min(queued) - through) as f64 * receiving) as i64;
                through = hole.end.0;
                let joined = skips.pop_if(|last: &mut Range<i64>| last.end == hole.start.0 / 1000);
                skips.push(joined.map_or(hole.start.0 / 1000, |it| it.start)..through / 1000);
            }
            last = if shortage.is_on() { ms } else { last };
        }
        assert!(shortage.is_open());
        (skips, longest, last)
    }

    #[test]
    fn at_half_speed_it_reads_the_first_half_of_every_period_from_any_start_and_then_recovers() {
        for start in (2000..4000).step_by(100) {
            let (skips, longest, last) =
                play(RECEIVING, |ms| Some(if (start..20_000).contains(&ms) { 0.5 } else { 3.0 }));
            let is_in_step = |skip: &Range<i64>| (skip.end + 150) % 1500 <= 165;
            assert!(skips.len() >= 9 && skips[1..].iter().all(is_in_step), "{skips:?}");
            assert!(skips[2..].iter().all(|skip| skip.end - skip.start <= 780), "{skips:?}");
            assert!(longest <= 1500 && last < 24_000, "{longest} ms behind, until {last}");
        }
    }

    #[test]
    fn from_half_speed_down_to_an_eighth_its_stretches_prove_twice_a_limit() {
        for (speed, within_ms) in [(0.5, 2650), (0.45, 2800), (0.3, 4600), (0.125, 10_800)] {
            let (skips, ..) = play(RECEIVING, |ms| Some(if ms < 28_000 { speed } else { 5.0 }));
            assert!(skips.len() >= 5, "{skips:?}");
            for pair in skips[2..skips.len() - 1].windows(2) {
                let proved_after = 550 + pair[0].end - pair[0].start + (550.0 / speed) as i64;
                assert!(
                    pair[1].start - pair[0].end >= 650 && proved_after <= within_ms,
                    "{speed}: {skips:?}"
                );
            }
        }
    }

    /// The milliseconds of arrival that are read at half speed, from a queue with room for so many.
    fn read_through_queue(room: usize) -> Vec<i64> {
        let (mut shortage, mut queue, mut read) = (Shortage::default(), VecDeque::new(), vec![0]);
        let mut through = Instant(0);
        for ms in 1..20_000 {
            let now = Moment { instant: Instant(ms * 1000), time: Time(ms) };
            queue.extend((shortage.is_open() && queue.len() < room).then_some(ms));
            if let Some(arrived) = queue.pop_front_if(|_| ms % 2 == 0) {
                if Instant(arrived * 1000) - through > Duration::from_millis(1) {
                    shortage.handle_overflow(Instant(arrived * 1000));
                }
                through = Instant(arrived * 1000);
                read.push(arrived);
            }
            if let Some(hole) = shortage.handle_read(now, through, queue.is_empty()) {
                (through, queue) = (hole.end, VecDeque::new());
            }
        }
        read
    }

    #[test]
    fn a_surge_that_fills_the_queue_still_leaves_more_than_half_of_some_second_in_any_two() {
        for room in [250, 300, 340] {
            let read = read_through_queue(room);
            let before = |ms: i64| read.partition_point(|arrived| *arrived < ms);
            for onset in (3000..16_000).step_by(50) {
                let most = (onset..=onset + 1000).map(|from| before(from + 1000) - before(from)).max();
                assert!(
                    most >= Some(SHORTEST_STRETCH.as_millis() as usize),
                    "{most:?} ms from {onset}, with room for {room}"
                );
            }
        }
    }

    #[test]
    fn nothing_is_given_up_after_a_pause_or_a_short_surge() {
        let paused = play(0.0, |ms| (!(3000..9000).contains(&ms)).then_some(3.0));
        let surged = play(0.0, |ms| Some(if (3000..4200).contains(&ms) { 0.5 } else { 1.2 }));
        assert_eq!([paused, surged].map(|(skips, _, last)| (skips.len(), last)), [(0, 0); 2]);
    }

    #[test]
    fn a_backlog_that_would_take_long_to_clear_is_given_up() {
        let (skips, _, last) = play(0.0, |ms| (!(3000..9000).contains(&ms)).then_some(1.1));
        assert!(!skips.is_empty() && last < 14_000, "{skips:?} until {last}");
    }
}
