//! How long after their traffic a stream's records are sent, which is how long windows must wait for them.

use floodwall_flow::Timeouts;
use floodwall_model::routers::Router;

use crate::pace::RecentMax;
use crate::span::{LONG_AGO, Ms, SECOND};

/// No window waits longer than this for any exporter.
pub(crate) const LONGEST_LAG: Ms = 150 * SECOND;
/// A lag is remembered for between one and two of these: long enough for the longest flows to recur.
const LAG_MEMORY: Ms = 150 * SECOND;
/// Long enough for the windows that a backlog concerns to close.
const DELAY_MEMORY: Ms = 5 * SECOND;
/// A lag this much over the longest so far is believed only when a second datagram shows it too.
const ODD: Ms = 10 * SECOND;

pub(crate) struct Lags {
    pub(crate) announced: Timeouts,
    /// The longest time from a flow's start to the sending of its record: over minutes, and over a second or two.
    seen: RecentMax,
    present: RecentMax,
    /// The same over minutes, outside disturbances.
    calm: RecentMax,
    /// The same as `calm`, with the lag that was inherited and the lengths of the flows in disturbances.
    held: RecentMax,
    /// The longest time from a flow's end to the sending of its record, in the last few seconds.
    delay: RecentMax,
    /// A lag that only one datagram has shown, and when.
    odd: (Ms, Ms),
    /// When records last kept coming later than any window waits.
    too_long_at: Ms,
}

impl Lags {
    pub(crate) fn new(now: Ms) -> Self {
        Self {
            announced: Timeouts::default(),
            seen: RecentMax::new(LAG_MEMORY, now),
            present: RecentMax::new(SECOND, now),
            calm: RecentMax::new(LAG_MEMORY, now),
            held: RecentMax::new(LAG_MEMORY, now),
            delay: RecentMax::new(DELAY_MEMORY, now),
            odd: (0, LONG_AGO),
            too_long_at: LONG_AGO,
        }
    }

    /// Starts from the lag that the exporter had before the collector restarted.
    pub(crate) fn inherit(&mut self, lag: Ms, now: Ms) {
        self.seen.observe(lag.min(LONGEST_LAG), now);
        self.held.observe(lag.min(LONGEST_LAG), now);
    }

    /// Takes in how long before a datagram was sent its earliest flow started, and its earliest flow ended.
    pub(crate) fn observe(&mut self, lag: Ms, delay: Ms, is_calm: bool, now: Ms) {
        let lag = if lag > (self.seen.get() + ODD).min(LONGEST_LAG) { self.confirm(lag, now) } else { lag };
        self.seen.observe(lag, now);
        self.present.observe(lag, now);
        self.calm.observe(if is_calm { lag } else { 0 }, now);
        self.held.observe(if is_calm { lag } else { lag - delay.clamp(0, lag.max(0)) }, now);
        self.delay.observe(delay.min(lag), now);
    }

    /// The part of an odd lag to wait for. Waiting gains nothing where the lag is longer than any wait.
    #[cold]
    fn confirm(&mut self, lag: Ms, now: Ms) -> Ms {
        let (earlier, at) = std::mem::replace(&mut self.odd, (lag, now));
        if now - at > LAG_MEMORY {
            (self.seen.get() + SECOND).min(LONGEST_LAG)
        } else if lag.min(earlier) > LONGEST_LAG {
            self.too_long_at = now;
            0
        } else {
            lag.min(earlier)
        }
    }

    pub(crate) fn active_timeout(&self, router: &Router) -> Option<Ms> {
        let seconds = router.active_timeout_s.map(u32::from).or(self.announced.active_s)?;
        Some(Ms::from(seconds) * SECOND)
    }

    /// The longest that it has shown lately, whatever it declares.
    pub(crate) fn seen(&self) -> Ms {
        self.seen.get()
    }

    /// The same, less what stalls have added.
    pub(crate) fn usual(&self) -> Ms {
        self.held.get()
    }

    pub(crate) fn present(&self) -> Ms {
        self.present.get()
    }

    /// How old the traffic can be that it has yet to send. A backlog that has drained says nothing of that.
    pub(crate) fn unsent(&self, router: &Router) -> Ms {
        self.at_least(self.calm.get().max(self.present.get()), router)
    }

    /// The same, whatever its stamps have said in a disturbance.
    pub(crate) fn undisturbed(&self, router: &Router) -> Ms {
        self.at_least(self.held.get(), router)
    }

    /// The longest declared or recently seen. A flow that runs into the active timeout is then exported as late
    /// as the others are, although no such flow may have come yet.
    pub(crate) fn longest(&self, router: &Router) -> Ms {
        self.at_least(self.seen.get(), router)
    }

    fn at_least(&self, seen: Ms, router: &Router) -> Ms {
        let active = self.active_timeout(router).map(|timeout| timeout + self.delay.get().min(SECOND));
        let idle = self.announced.idle_s.filter(|_| router.active_timeout_s.is_none());
        let declared = active.max(idle.map(|seconds| Ms::from(seconds) * SECOND));
        declared.unwrap_or(0).max(seen).min(LONGEST_LAG)
    }

    /// How old the traffic in a lost datagram may have been.
    pub(crate) fn of_the_lost(&self, router: &Router) -> Ms {
        self.longest(router).max(self.delayed_timeout(router))
    }

    /// For how long it may be holding a flow. Windows wait longer after a stall, but a router that is past one is prompt again.
    pub(crate) fn held(&self, router: &Router) -> Ms {
        self.at_least(self.held.get().max(self.present.get()), router).max(self.delayed_timeout(router))
    }

    fn delayed_timeout(&self, router: &Router) -> Ms {
        self.active_timeout(router).map_or(0, |timeout| timeout + self.delay.get()).min(LONGEST_LAG)
    }

    /// Whether it may hold flows for longer than a window waits.
    pub(crate) fn is_too_long(&self, router: &Router, now: Ms) -> bool {
        self.longest(router) >= LONGEST_LAG || now - self.too_long_at < LAG_MEMORY
    }
}
