//! How long a window waits for a stream, and what it lacks if it closes before the stream has moved past it.

use floodwall_model::routers::Router;

use super::{Stream, WARM_UP};
use crate::gaps::{Lack, Reason};
use crate::lags::LONGEST_LAG;
use crate::span::{Ms, SECOND, Span};
use crate::windows::SHORTEST_WAIT;

/// How much longer than its exporter's lag a window waits.
const SLACK: Ms = SECOND;
/// A window that a prompt exporter has not moved past closes as partial this long after its end.
const PATIENCE: Ms = 3_500;
/// The longest that a window waits for the next datagram of a router that sends seldom.
const LONGEST_PAUSE: Ms = 7 * SECOND;
/// How far a record may be placed from its true time.
const MARGIN: Ms = 50;

impl Stream {
    pub(crate) fn active_timeout(&self, router: &Router) -> Option<Ms> {
        self.lags.active_timeout(router)
    }

    /// What a flow that claims far more than the active timeout is cut to. If a step has lengthened it, it may really
    /// have lasted until the scan after its timeout.
    pub(crate) fn longest_flow(&self, router: &Router) -> Option<Ms> {
        self.active_timeout(router)
            .map(|timeout| timeout + if self.timeline.has_jumped() { SECOND } else { 0 })
    }

    /// How long after traffic passes its record may be sent.
    pub(crate) fn lag(&self, router: &Router) -> Ms {
        self.lags.longest(router)
    }

    pub(crate) fn wait(&self, router: &Router) -> Ms {
        (self.lag(router) + SLACK).max(SHORTEST_WAIT)
    }

    pub(crate) fn is_silent(&self, now: Ms) -> bool {
        self.pace.is_silence(now - self.pace.last_heard)
    }

    /// Whether it is silent, and windows still wait for it.
    pub(crate) fn is_missed(&self, now: Ms) -> bool {
        self.expected_until > now && self.is_silent(now)
    }

    /// When the datagrams that carry a window's traffic were sent.
    pub(crate) fn carrying(&self, window: Span, router: &Router) -> Span {
        Span { from: window.from - MARGIN, to: window.to + self.lag(router) + MARGIN }
    }

    /// Up to when it has sent its datagrams, and they have been counted.
    fn counted_through(&self) -> Ms {
        let doubts = self
            .timeline
            .doubted_since()
            .into_iter()
            .chain(self.queue.unsent_since().filter(|_| !self.timeline.has_stamps()))
            .chain(self.waiting.front().map(|first| first.arrived));
        doubts.fold(self.sent_through, Ms::min)
    }

    /// From when it may still hold traffic, and for how long it holds flows. `None` if it is no longer expected.
    pub(crate) fn unreported(&self, now: Ms, router: &Router) -> Option<(Ms, Ms)> {
        let lag = self.lags.held(router).max(self.active_timeout(router).unwrap_or(0));
        (self.carries_flows && now < self.expected_until)
            .then(|| (self.counted_through() - lag - MARGIN, lag))
    }

    /// Whether it has shown that nothing more of a window is to come.
    fn has_passed(&self, window: Span, router: &Router) -> bool {
        let carrying = self.carrying(window, router);
        self.counted_through() > carrying.to
            || carrying.to < self.pace.first_heard
            || window.from >= self.expected_until
    }

    /// Whether a window has waited long enough for this stream.
    pub(crate) fn lets_close(&self, window: Span, now: Ms, router: &Router) -> bool {
        let waited = now - window.to;
        if window.from >= self.expected_until {
            return true;
        }
        if waited < self.wait(router) || (!self.waiting.is_empty() && waited < PATIENCE) {
            return false;
        }
        let next_datagram = if self.is_silent(now) { 0 } else { self.pace.usual_pause() * 5 / 4 + SLACK / 2 };
        self.has_passed(window, router)
            || waited
                >= PATIENCE
                    .max((self.lag(router) + next_datagram.min(LONGEST_PAUSE)).min(LONGEST_LAG + SLACK))
    }

    /// Adds what a window lacks for want of this stream's datagrams, as opposed to faults in them.
    pub(crate) fn lack_of_progress(&self, window: Span, now: Ms, router: &Router, lack: &mut Lack) {
        let warm_up = Span { from: self.pace.first_heard, to: self.pace.first_heard + WARM_UP - SECOND };
        if warm_up.overlaps(Span { from: window.from, ..self.carrying(window, router) }) {
            lack.add(Reason::WarmingUp, 1.0);
        }
        self.steps.lack(window, lack);
        if self.lags.is_too_long(router, now) && window.from < self.expected_until {
            lack.add(Reason::TooSlow, 0.0);
        }
        // A standby router that sends only its templates would keep every window partial until the next.
        let stands_by =
            !self.carries_flows && self.pace.usual_pause() > LONGEST_PAUSE && !self.is_silent(now);
        if !self.has_passed(window, router) && !stands_by {
            lack.add(if self.is_silent(now) { Reason::Silent } else { Reason::Delayed }, 1.0);
        }
    }
}
