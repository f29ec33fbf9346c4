//! Finds the filters that drop far less than the export says they hit.
//!
//! Matches are chosen on the export, which may not show packets as an edge sees them. Where every edge counts, the counters have
//! the last word. An edge that does not count, or has not reported, may have dropped all the rest.

use floodwall_model::{ClassLimit, Epoch, Protocol, Volume};
use ipnet::IpNet;

use crate::{Account, Terms};

/// Sampling and timing do not bring the drops under this part of what the filter should hit.
const FAR_LESS: f64 = 0.75;
/// Nor do they explain a difference of this load.
const LEAST_MISSED: f64 = 0.5;
/// A flow cache may spread a pulse over so many seconds, in most of which nothing was there to drop.
const SPREAD_SECONDS: Epoch = 60;

/// How the edges' drops are known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gauge {
    Read,
    /// Routers take a while to install a route, and to renew their counters.
    Posted,
}

impl Gauge {
    /// For how many seconds in a row the drops must fall short.
    fn patience(self) -> usize {
        if self == Self::Read { 3 } else { 15 }
    }
}

/// One second of the traffic that a limit applies to.
#[derive(Clone, Copy)]
struct Tally {
    gauge: Gauge,
    seen: Volume,
    owed: Volume,
    dropped: Volume,
    /// A kernel counts the segments that it has merged as one packet, so only their bytes are right.
    may_be_merged: bool,
}

/// Whether so little was dropped in some seconds that more than the limit passed.
fn falls_short(seconds: &[Tally], on: ClassLimit) -> bool {
    let sum = |part: fn(&Tally) -> Volume| seconds.iter().map(part).sum::<Volume>();
    let (seen, owed, dropped) = (sum(|it| it.seen), sum(|it| it.owed), sum(|it| it.dropped));
    let of_bytes = if seconds.iter().any(|it| it.may_be_merged) {
        dropped.bytes as f64 / owed.bytes.max(1) as f64
    } else {
        0.0
    };
    let share = of_bytes.max(dropped.packets as f64 / owed.packets.max(1) as f64);
    let load = |volume| on.limit.load(volume) / seconds.len() as f64;
    share < FAR_LESS
        && load(owed.times(1.0 - share)) >= LEAST_MISSED
        && load(seen.less(owed.times(share))) > 1.0
}

impl Account {
    /// Whether the counters up to some second show that a target's present filter lets its flood through. The rules `inside` it
    /// come first at an edge, and may have dropped the same packets.
    pub fn is_missed(
        &self,
        target: IpNet,
        inside: impl Fn() -> Vec<IpNet>,
        last: Epoch,
        terms: &Terms,
    ) -> bool {
        terms.ceilings.iter().filter(|it| it.each.is_none()).map(|it| it.on).any(|on| {
            let tally = |epoch| self.tally(target, epoch, on);
            let Some(newest) = tally(last).filter(|it| falls_short(&[*it], on)) else { return false };
            let inside = inside();
            let seconds = Vec::from_iter((last - SPREAD_SECONDS..=last).rev().map_while(|epoch| {
                let inner = inside.iter().map(|it| self.second(*it, epoch).dropped().least);
                tally(epoch).map(|it| Tally { dropped: it.dropped + inner.sum(), ..it })
            }));
            let latest = seconds.get(..newest.gauge.patience());
            latest.is_some_and(|latest| latest.iter().all(|it| falls_short(&[*it], on)))
                && falls_short(&seconds, on)
        })
    }

    fn tally(&self, target: IpNet, epoch: Epoch, ClassLimit { classes, .. }: ClassLimit) -> Option<Tally> {
        let second = self.second(target, epoch);
        let (gauge, own) =
            (second.gauge.filter(|_| !second.is_uncounted())?, &second.entry.export.as_ref()?.own);
        let hit = second.matched(own, classes);
        Some(Tally {
            gauge,
            seen: own.sum(classes),
            owed: hit.less(second.passed(hit, second.edges)),
            dropped: second.counters_of(classes).map(|it| it.rate).sum(),
            may_be_merged: second.matched(own, classes & Protocol::Tcp.classes()) != Volume::ZERO,
        })
    }
}
