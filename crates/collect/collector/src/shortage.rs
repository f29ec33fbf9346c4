//! What a collector gives up when it cannot keep up with its socket.
//!
//! Reading ever further behind would make every block later, and the kernel would then drop datagrams all through each second.
//! That halves a flood. So the collector first stops counting. If that is not enough, it skips to the start of the newest
//! *period*. Periods go by true time, so all collectors read the same unbroken stretches, and those prove a flood as ever.

use std::time::Duration;

use floodwall_model::Instant;

use crate::intake::Moment;

/// At half of its speed, a collector still reads a whole second of each. Any flood of two seconds has half of that.
const PERIOD_MS: i64 = 2000;
/// A collector is short of time once it is this far behind, unless it will have caught up soon, as after a pause.
const LONGEST_LAG: Duration = Duration::from_millis(700);
const SOON: Duration = Duration::from_secs(4);
/// Its speed is known after so many reads in a row that did not reach the end, over so long.
const MEASURED: (u32, Duration) = (20, Duration::from_millis(300));
/// It is short of time until it has kept up for this long.
const RECOVERY: Duration = Duration::from_secs(3);
/// Meanwhile it skips whatever has waited longer than this at a period's start.
const LEAST_SKIP: Duration = Duration::from_millis(200);

/// A run of reads that did not reach the end.
struct Backlog {
    /// When the first ended, and how far it had come.
    from: (Instant, Instant),
    reads: u32,
}

#[derive(Default)]
pub(crate) struct Shortage {
    backlog: Option<Backlog>,
    until: Option<Instant>,
}

impl Shortage {
    pub(crate) fn is_on(&self) -> bool {
        self.until.is_some()
    }

    /// Takes how far a read has come. Returns a later time of arrival, if all before it is to be skipped.
    pub(crate) fn handle_read(&mut self, now: Moment, through: Instant, is_empty: bool) -> Option<Instant> {
        self.until.take_if(|until| *until <= now.instant);
        if is_empty {
            self.backlog = None;
            return None;
        }
        let backlog = self.backlog.get_or_insert(Backlog { from: (now.instant, through), reads: 0 });
        backlog.reads += 1;
        let (lag, spent) = (now.instant - through, now.instant - backlog.from.0);
        if lag >= LONGEST_LAG && backlog.reads >= MEASURED.0 && spent >= MEASURED.1 {
            let gained = (through - backlog.from.1).saturating_sub(spent);
            if gained.mul_f64(SOON.div_duration_f64(spent)) < lag {
                self.until = Some(now.instant + RECOVERY);
            }
        }
        let period = Instant(now.instant.0 - 1000 * now.time.0.rem_euclid(PERIOD_MS));
        (self.is_on() && period - through > LEAST_SKIP).then(|| {
            (self.backlog, self.until) = (None, Some(now.instant + RECOVERY));
            period
        })
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use floodwall_model::Time;

    use super::*;

    /// Reads for 30 s, at a speed that depends on the time. Returns what is skipped, the longest lag and the last shortage.
    fn play(speed: impl Fn(i64) -> Option<f64>) -> (Vec<Range<i64>>, i64, i64) {
        let (mut shortage, mut through, mut skips, mut longest, mut last) =
            (Shortage::default(), 0, Vec::new(), 0, 0);
        for (ms, speed) in (5..30_000).step_by(5).filter_map(|ms| Some((ms, speed(ms)?))) {
            through = (through + (5000.0 * speed) as i64).min(ms * 1000);
            let now = Moment { instant: Instant(ms * 1000), time: Time(ms) };
            longest = longest.max(ms - through / 1000);
            if let Some(Instant(to)) = shortage.handle_read(now, Instant(through), through == ms * 1000) {
                skips.push(std::mem::replace(&mut through, to) / 1000..to / 1000);
            }
            last = if shortage.is_on() { ms } else { last };
        }
        (skips, longest, last)
    }

    #[test]
    fn at_half_speed_it_reads_the_first_second_of_every_two_from_any_start_and_then_recovers() {
        for start in (2000..4000).step_by(100) {
            let (skips, longest, last) =
                play(|ms| Some(if (start..20_000).contains(&ms) { 0.5 } else { 3.0 }));
            assert!(skips.len() >= 8 && skips.iter().all(|skip| skip.end % 2000 == 0), "{skips:?}");
            assert!(skips[2..].iter().all(|skip| skip.end - skip.start <= 1000), "{skips:?}");
            assert!(longest <= 1500 && last < 24_000, "{longest} ms behind, until {last}");
        }
    }

    #[test]
    fn nothing_is_given_up_after_a_pause_or_a_short_surge() {
        let paused = play(|ms| (!(3000..9000).contains(&ms)).then_some(3.0));
        let surged = play(|ms| Some(if (3000..4200).contains(&ms) { 0.5 } else { 1.2 }));
        assert_eq!([paused, surged].map(|(skips, _, last)| (skips.len(), last)), [(0, 0); 2]);
    }

    #[test]
    fn a_backlog_that_would_take_long_to_clear_is_given_up() {
        let (skips, _, last) = play(|ms| (!(3000..9000).contains(&ms)).then_some(1.1));
        assert!(!skips.is_empty() && last < 14_000, "{skips:?} until {last}");
    }
}
