//! A node's three clocks: monotonic, the machine's wall clock, and true time.
//!
//! True time is kept as an offset from the monotonic clock, so a step of the local wall clock cannot
//! move it. Nor does a correction make it run back, which would put two stretches of traffic into one: it runs a
//! little slow until it is right. Only a change too large for that, as when the controllers' clocks are set, is a step.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_model::{Instant, Time};
use tokio::time::{Interval, MissedTickBehavior};

/// While it slews, true time loses one part in this many. Traffic at 0.9 times a limit then reads as 0.96 times.
const SLEW: i64 = 16;
/// The largest correction backwards that is slewed, which takes under five seconds.
const LONGEST_SLEW_US: i64 = 300_000;
/// How far a record may be placed from its true time.
const MARGIN_US: i64 = 50_000;

/// The clock seam. All readings are microseconds.
pub trait Oscillator: Send + Sync {
    /// Never steps.
    fn monotonic(&self) -> i64;
    /// Unix time as the machine has it. It may be wrong by any amount, and may step.
    fn wall(&self) -> i64;
    /// The clock with which the kernel stamps the datagrams that it receives.
    fn kernel_wall(&self) -> i64;
    /// The processor time that the calling thread has had. Unless that is known, it has had all the time there was.
    fn worked(&self) -> i64 {
        self.monotonic()
    }
}

/// A handle on a node's clocks.
#[derive(Clone)]
pub struct Clock(Arc<Shared>);

struct Shared {
    oscillator: Arc<dyn Oscillator>,
    offset: Mutex<Offset>,
    synced: AtomicBool,
    doubtful: AtomicBool,
}

/// True time less monotonic time.
#[derive(Clone, Copy)]
struct Offset {
    target_us: i64,
    /// How far above the target it was at the monotonic moment `since`.
    excess_us: i64,
    since: i64,
}

impl Offset {
    fn excess_at(self, instant: i64) -> i64 {
        (self.excess_us - instant.saturating_sub(self.since).max(0) / SLEW).max(0)
    }
}

impl Clock {
    /// Until it hears from the controllers, true time runs on from the wall clock.
    pub fn new(oscillator: Arc<dyn Oscillator>) -> Self {
        let (target_us, since) = (oscillator.wall() - oscillator.monotonic(), oscillator.monotonic());
        let offset = Mutex::new(Offset { target_us, excess_us: 0, since });
        Self(Arc::new(Shared { oscillator, offset, synced: false.into(), doubtful: false.into() }))
    }

    /// Monotonic time, for timers.
    pub fn instant(&self) -> Instant {
        Instant(self.0.oscillator.monotonic())
    }

    /// The processor time that the calling thread has had, from any start.
    pub fn worked(&self) -> Duration {
        Instant(self.0.oscillator.worked()) - Instant(0)
    }

    /// True time.
    pub fn now(&self) -> Time {
        self.time_at(self.instant())
    }

    /// True time at a monotonic moment, as far as is known now.
    pub fn time_at(&self, instant: Instant) -> Time {
        let offset = self.offset();
        Time(
            instant
                .0
                .saturating_add(offset.target_us)
                .saturating_add(offset.excess_at(instant.0))
                .div_euclid(1000),
        )
    }

    fn offset(&self) -> Offset {
        *self.0.offset.lock().unwrap()
    }

    /// Whether [`Self::now`] has been set from the controllers since this process started.
    pub fn is_synced(&self) -> bool {
        self.0.synced.load(Relaxed)
    }

    /// Whether true time may be off by over 50 ms: it is a guess, or a correction is still being slewed.
    pub fn is_doubtful(&self) -> bool {
        self.is_guess() || self.offset().excess_at(self.instant().0) > MARGIN_US
    }

    /// Whether the estimate rests on too few controllers, or was measured only over congested paths.
    pub(crate) fn is_guess(&self) -> bool {
        self.0.doubtful.load(Relaxed)
    }

    pub(crate) fn set_doubtful(&self, doubtful: bool) {
        self.0.doubtful.store(doubtful, Relaxed);
    }

    pub async fn sleep_until(&self, deadline: Instant) {
        tokio::time::sleep(deadline - self.instant()).await;
    }

    /// Ticks at once and then every `period`. After a pause it ticks once, not once for each period missed.
    pub fn ticker(&self, period: Duration) -> Interval {
        let mut ticker = tokio::time::interval(period);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Skip);
        ticker
    }

    /// A converter for the receive timestamps of one socket. Make it before the socket.
    pub fn arrivals(&self) -> Arrivals {
        let (read_at, kernel_offset) = self.read_kernel_offset();
        Arrivals { clock: self.clone(), read_at, kernel_offset, step: None }
    }

    pub(crate) fn wall_us(&self) -> i64 {
        self.0.oscillator.wall()
    }

    /// The best estimate of true time less monotonic time, whether or not it has been slewed to yet.
    pub(crate) fn offset_us(&self) -> i64 {
        self.offset().target_us
    }

    /// Brings true time to monotonic time plus `target_us`.
    pub(crate) fn correct(&self, target_us: i64) {
        let (mut offset, now) = (self.0.offset.lock().unwrap(), self.instant().0);
        if target_us != offset.target_us {
            let excess_us = offset.target_us.saturating_add(offset.excess_at(now)).saturating_sub(target_us);
            let is_slewed = self.is_synced() && (0..=LONGEST_SLEW_US).contains(&excess_us);
            *offset = Offset { target_us, excess_us: if is_slewed { excess_us } else { 0 }, since: now };
        }
        self.0.synced.store(true, Relaxed);
    }

    /// The wall clock less the monotonic one.
    pub(crate) fn wall_offset_us(&self) -> i64 {
        self.read_offset(|oscillator| oscillator.wall()).1
    }

    fn read_kernel_offset(&self) -> (i64, i64) {
        self.read_offset(|oscillator| oscillator.kernel_wall())
    }

    /// Monotonic time, and another clock less it. A reading that the scheduler interrupted would look like
    /// a step, so it is taken again.
    fn read_offset(&self, read: impl Fn(&dyn Oscillator) -> i64) -> (i64, i64) {
        let oscillator = &*self.0.oscillator;
        loop {
            let before = oscillator.monotonic();
            let wall = read(oscillator);
            let after = oscillator.monotonic();
            if after - before < Arrivals::STEP_US / 4 {
                return (after, wall - after);
            }
        }
    }
}

/// Turns the kernel's receive timestamps into true time.
///
/// The kernel stamps with the wall clock, which may step while datagrams wait in the socket. So the gap
/// between that clock and the monotonic one is read after each batch. When it has changed, a stamp has
/// two readings, and the one that falls on its own side of the step is right.
pub struct Arrivals {
    clock: Clock,
    read_at: i64,
    kernel_offset: i64,
    step: Option<Step>,
}

/// The last step of the kernel's clock, which came between two monotonic moments.
struct Step {
    after: i64,
    before: i64,
    earlier_offset: i64,
}

impl Arrivals {
    /// A smaller change is the noise of reading two clocks.
    const STEP_US: i64 = 2000;

    /// Call after each read from the socket, before converting what it returned.
    pub fn refresh(&mut self) {
        let (read_at, offset) = self.clock.read_kernel_offset();
        if (offset - self.kernel_offset).abs() > Self::STEP_US {
            self.step =
                Some(Step { after: self.read_at, before: read_at, earlier_offset: self.kernel_offset });
        }
        (self.read_at, self.kernel_offset) = (read_at, offset);
    }

    /// When a datagram arrived, given the kernel's stamp in Unix microseconds.
    pub fn instant(&self, stamp_us: i64) -> Instant {
        let mut monotonic = stamp_us.saturating_sub(self.kernel_offset);
        if let Some(step) = &self.step
            && !(step.after - Self::STEP_US..=self.read_at + Self::STEP_US).contains(&monotonic)
        {
            monotonic = stamp_us.saturating_sub(step.earlier_offset).min(step.before);
        }
        Instant(monotonic.min(self.read_at))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicI64;

    use super::*;

    #[derive(Default)]
    struct Manual {
        monotonic: AtomicI64,
        wall_offset: AtomicI64,
    }

    impl Manual {
        fn advance_ms(&self, ms: i64) {
            self.monotonic.fetch_add(ms * 1000, Relaxed);
        }
    }

    impl Oscillator for Manual {
        fn monotonic(&self) -> i64 {
            self.monotonic.load(Relaxed)
        }
        fn wall(&self) -> i64 {
            self.monotonic() + self.wall_offset.load(Relaxed)
        }
        fn kernel_wall(&self) -> i64 {
            self.wall()
        }
    }

    fn synced_at(true_ms: i64) -> (Arc<Manual>, Clock) {
        let manual = Arc::new(Manual::default());
        let clock = Clock::new(manual.clone());
        clock.correct(true_ms * 1000);
        (manual, clock)
    }

    #[test]
    fn stamps_on_both_sides_of_a_wall_clock_step_keep_their_true_times() {
        for step_ms in [-3_600_000, -300, 300, 3_600_000] {
            let (manual, clock) = synced_at(50_000);
            let mut arrivals = clock.arrivals();
            manual.advance_ms(5);
            let before = manual.wall();
            manual.wall_offset.store(step_ms * 1000, Relaxed);
            manual.advance_ms(10);
            let after = manual.wall();
            manual.advance_ms(5);
            arrivals.refresh();
            assert_eq!(clock.time_at(arrivals.instant(before)), Time(50_005), "step {step_ms}");
            assert_eq!(clock.time_at(arrivals.instant(after)), Time(50_015), "step {step_ms}");

            let later = manual.wall();
            manual.advance_ms(30_000);
            arrivals.refresh();
            assert_eq!(
                clock.time_at(arrivals.instant(later)),
                Time(50_020),
                "step {step_ms}, read after a pause"
            );
        }
    }

    #[test]
    fn a_correction_backwards_is_slewed_within_five_seconds_and_time_never_runs_back() {
        for (back_ms, is_doubtful) in [(5, false), (40, false), (290, true)] {
            let (manual, clock) = synced_at(50_000);
            clock.correct((50_000 - back_ms) * 1000);
            assert_eq!((clock.now(), clock.is_doubtful()), (Time(50_000), is_doubtful));
            for round in 0..50 {
                let before = clock.now();
                manual.advance_ms(100);
                clock.correct((50_000 - back_ms) * 1000 - round % 2);
                assert!((93..=101).contains(&clock.now().ms_since(before)));
            }
            assert!((0..=1).contains(&Time(55_000 - back_ms).ms_since(clock.now())) && !clock.is_doubtful());
        }
    }

    #[test]
    fn a_correction_forwards_or_far_back_is_a_step() {
        let (_, clock) = synced_at(50_000);
        for true_ms in [50_100, 40_000] {
            clock.correct(true_ms * 1000);
            assert_eq!(clock.now(), Time(true_ms));
        }
    }
}
