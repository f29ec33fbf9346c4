//! How long a window waits for a router, and what it lacks of that router's traffic.

use floodwall_wire::gap::Gap;

use super::Exporter;
use crate::gaps::{Lack, Reason};
use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::stream::Stream;

impl Exporter {
    /// The streams that windows wait for. One that sends only options may send them rarely.
    pub(crate) fn awaited(&self) -> impl Iterator<Item = &Stream> {
        let any_flows = self.streams.values().any(|stream| stream.carries_flows);
        self.streams.values().filter(move |stream| stream.carries_flows || !any_flows)
    }

    pub(crate) fn lag(&self) -> Ms {
        self.awaited().map(|stream| stream.lag(&self.router)).max().unwrap_or(0)
    }

    pub(crate) fn lag_of_the_lost(&self) -> Ms {
        self.awaited().map(|stream| stream.lags.of_the_lost(&self.router)).max().unwrap_or(0)
    }

    /// The longest lag that it has shown lately, whatever it declares, less what stalls have added.
    pub(crate) fn seen_lag(&self) -> Ms {
        self.awaited().map(|stream| stream.lags.usual()).max().unwrap_or(self.inherited_lag)
    }

    pub(crate) fn lets_close(&self, window: Span, now: Ms) -> bool {
        self.awaited().all(|stream| stream.lets_close(window, self.local(now), &self.router))
    }

    /// From when it may still hold traffic, and for how long it holds flows.
    pub(crate) fn unreported(&self, now: Ms) -> Option<(Ms, Ms)> {
        let each = self.awaited().filter_map(|stream| stream.unreported(self.local(now), &self.router));
        let absent = (now < self.lacking_until()).then_some((LONG_AGO, self.inherited_lag));
        each.chain(absent).reduce(|(from, lag), other| (from.min(other.0), lag.max(other.1)))
    }

    pub(crate) fn lack(&self, window: Span, now: Ms) -> Lack {
        let mut lack = Lack::default();
        if window.from < self.lacking_until() {
            lack.add(Reason::Absent, 1.0);
        }
        for stream in self.awaited() {
            stream.lack_of_progress(window, self.local(now), &self.router, &mut lack);
        }
        for stream in self.streams.values() {
            let carrying = stream.carrying(window, &self.router);
            let lost =
                Span { to: carrying.to.max(window.to + stream.lags.of_the_lost(&self.router)), ..carrying };
            let mut holes = Lack::default();
            stream.sequence.lack(lost, &mut holes);
            for Gap { reason, part, .. } in holes.gaps(None) {
                let is_idle = reason == Reason::SequenceGap && stream.pace.last_record < window.from;
                lack.add(if is_idle { Reason::IdleSequenceGap } else { reason }, part);
            }
            stream.marks.lack(carrying, &mut lack);
        }
        // The lag of records that could not be read is not known.
        let carrying = Span { from: window.from, to: window.to + self.lag().max(SECOND) };
        self.held.lack(carrying, &mut lack);
        self.marks.lack(carrying, &mut lack);
        lack
    }

    /// What is wrong with the datagrams that were sent in a stretch of time.
    pub(crate) fn lack_lately(&self, sent: Span) -> Lack {
        let mut lack = Lack::default();
        for stream in self.streams.values() {
            stream.sequence.lack(sent, &mut lack);
            stream.marks.lack(sent, &mut lack);
        }
        self.held.lack(sent, &mut lack);
        self.marks.lack(sent, &mut lack);
        lack
    }

    /// The earliest traffic for which a lack may have been made good since this was last asked.
    pub(crate) fn take_changed_from(&mut self) -> Option<Ms> {
        let streams = self.streams.values_mut().filter_map(|stream| stream.sequence.take_changed_from());
        let sent = streams.chain(self.changed_from.take()).min()?;
        Some(sent - self.lag_of_the_lost() - 2 * SECOND)
    }
}
