//! Finds the filters that drop far less than the export says they hit.
//!
//! Matches are chosen on the export, which may not show packets as an edge sees them. Where every edge counts, the counters have
//! the last word. A miss costs a service its traffic, so it must be proved: the least that the filter owed is compared with the
//! most that was dropped of the same packets. An edge that does not count, or has not reported, may have dropped all the rest.

use floodwall_model::{Class, ClassLimit, ClassSet, Epoch, MOST_LINK_BYTES, Protocol, Volume};
use ipnet::IpNet;

use crate::units::{SHORTEST_PACKET, Units};
use crate::{Account, REPORTED_SECONDS, Second, Terms};

/// Sampling and timing do not bring the drops under this part of what the filter should hit.
const FAR_LESS: f64 = 0.75;
/// Nor do they explain a difference of this load.
const LEAST_MISSED: f64 = 0.5;
/// A flow cache may spread a pulse over so many seconds, in most of which nothing was there to drop.
const SPREAD_SECONDS: Epoch = 60;

/// The proof that a flood gets past its filter.
#[derive(Clone, Copy, Debug)]
pub struct Miss {
    /// The fewest classes that account for it.
    pub classes: ClassSet,
    /// It holds if the exported packets had all come by the end of this second.
    pub counted_through: Epoch,
}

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

/// What a filter owed and dropped of some classes in one second.
#[derive(Clone, Copy)]
struct Tally {
    /// The traffic under the limit, less what the filter hit in other classes.
    seen: Volume,
    /// As the export counts it, and the least bytes that an edge counts for that.
    owed: Volume,
    least_bytes: u64,
    dropped: Volume,
    /// A kernel counts the segments that it has merged as one packet, and a rate limit may drop the longest packets. Then only
    /// the bytes are sure.
    may_count_fewer: bool,
}

/// One second of a target, and of the rules inside it.
struct Gauged {
    own: Second,
    inner: Vec<Second>,
}

impl Gauged {
    fn tally(&self, classes: ClassSet, on: ClassLimit) -> Tally {
        let second = &self.own;
        let matched =
            |of| second.entry.export.as_ref().map_or(Volume::ZERO, |it| second.matched(&it.own, of));
        let hit = matched(classes);
        // The export may count frames, and an edge counts and limits the packets in them.
        let unframed = hit.bytes.saturating_sub(hit.packets.saturating_mul(MOST_LINK_BYTES.into()));
        let least = Volume { bytes: unframed.max(hit.packets.saturating_mul(SHORTEST_PACKET)), ..hit };
        let over = least.less(second.passed(least, second.edges));
        let inner =
            self.inner.iter().flat_map(Second::counters).filter(|it| !(it.classes & classes).is_empty());
        Tally {
            seen: second.exported(on.classes).less(matched(on.classes.without(classes))),
            owed: hit.times(over.packets as f64 / hit.packets.max(1) as f64),
            least_bytes: over.bytes,
            dropped: second.counters_of(classes).chain(inner).map(|it| it.rate.larger(it.added)).sum(),
            may_count_fewer: second.rate_limit.is_some()
                || matched(classes & Class::Tcp.into()) != Volume::ZERO,
        }
    }
}

/// The most that was dropped of what some seconds owed, if the `later` drops were of their packets too.
fn share(seconds: &[Tally], later: Volume) -> f64 {
    let dropped = seconds.iter().map(|it| it.dropped).sum::<Volume>() + later;
    let of = |part: fn(&Tally) -> u64| seconds.iter().map(|it| part(it) as f64).sum::<f64>().max(1.0);
    let bytes = if seconds.iter().any(|it| it.may_count_fewer) { dropped.bytes } else { 0 };
    (bytes as f64 / of(|it| it.least_bytes)).max(dropped.packets as f64 / of(|it| it.owed.packets))
}

/// Whether that is so little that more than the limit passed.
fn falls_short(seconds: &[Tally], later: Volume, on: ClassLimit) -> bool {
    let sum = |part: fn(&Tally) -> Volume| seconds.iter().map(part).sum::<Volume>();
    let (seen, owed, share) = (sum(|it| it.seen), sum(|it| it.owed), share(seconds, later));
    let load = |volume| on.limit.load(volume) / seconds.len() as f64;
    share < FAR_LESS
        && load(owed.times(1.0 - share)) >= LEAST_MISSED
        && load(seen.less(owed.times(share))) > 1.0
}

fn with_and_without_tcp(on: ClassLimit) -> [ClassSet; 2] {
    [on.classes, on.classes.without(Protocol::Tcp.classes())]
}

/// The seconds in a row in which every edge had a filter and counted.
struct Run {
    on: ClassLimit,
    patience: usize,
    /// The one that is judged and those before it, the newest first.
    past: Vec<Gauged>,
    /// How many of those owe drops. A record of the others may hold packets from before the run, spread over them.
    owing: usize,
    /// Those since, the oldest first.
    since: Vec<Gauged>,
}

impl Run {
    /// A record is spread evenly over its flow's seconds, so what was dropped later beyond the export may have been exported for
    /// earlier ones. The records of the last second that was read reach into the unread ones at the same rate.
    fn dropped_later(&self, classes: ClassSet) -> Volume {
        let mut read = self.past[0].tally(classes, self.on);
        let beyond = self.since.iter().map(|second| {
            let tally = second.tally(classes, self.on);
            if second.own.is_read() {
                read = tally;
            }
            tally.dropped.less(Volume { bytes: read.least_bytes, ..read.owed })
        });
        beyond.sum()
    }

    fn tallies(&self, classes: ClassSet) -> Vec<Tally> {
        self.past.iter().map(|it| it.tally(classes, self.on)).collect()
    }

    fn proves(&self, classes: ClassSet) -> bool {
        self.is_proved_by(&self.tallies(classes), classes)
    }

    fn is_proved_by(&self, past: &[Tally], classes: ClassSet) -> bool {
        let (owing, earlier) = past.split_at(self.owing);
        let beside = earlier.iter().map(|it| it.dropped).sum::<Volume>() + self.dropped_later(classes);
        let is_short = |it: &Tally| falls_short(&[*it], Volume::ZERO, self.on);
        owing.get(..self.patience).is_some_and(|latest| latest.iter().all(is_short))
            && falls_short(owing, beside, self.on)
    }

    /// The classes that prove a miss together. Merged segments can explain a lack of packets only in TCP.
    fn short_classes(&self) -> Option<ClassSet> {
        let [all, others] = with_and_without_tcp(self.on);
        let by_packets =
            || Vec::from_iter(self.tallies(all).iter().map(|it| Tally { may_count_fewer: false, ..*it }));
        if self.proves(all) {
            return Some(all);
        }
        (self.proves(others) && self.is_proved_by(&by_packets(), all)).then_some(others)
    }

    /// An edge may count a packet in another class than the export does, so only all classes together prove a miss. It is put down
    /// to each class that proves one by itself, or else to the fewest of those that lack the most drops.
    fn missed(&self) -> Option<ClassSet> {
        let short = self.short_classes()?;
        let owed = |class: Class| self.past[0].tally(class.into(), self.on).owed;
        let mut hit = Vec::from_iter((short & self.past[0].own.stopped).iter());
        let alone = ClassSet::from_iter(hit.iter().copied().filter(|it| self.proves((*it).into())));
        if !alone.is_empty() {
            return Some(alone);
        }
        hit.sort_by_cached_key(|class| {
            let counters = self.past[0].own.counters_of((*class).into());
            let together = counters.fold(ClassSet::from(*class), |all, it| all | it.classes);
            let share = share(&self.tallies(together), Volume::ZERO).min(1.0);
            (owed(*class).times(1.0 - share).packets, self.past[0].own.seen((*class).into()).least.packets)
        });
        let mut most_lacking =
            (0..hit.len()).rev().map(|from| ClassSet::from_iter(hit[from..].iter().copied()));
        most_lacking.find(|it| self.proves(*it))
    }
}

impl Account {
    /// Whether the counters show that a target's present filter let its flood through, up to some second. The rules `inside` it
    /// come first at an edge, and may have dropped the same packets.
    pub fn miss(
        &self,
        target: IpNet,
        inside: impl Fn() -> Vec<IpNet>,
        last: Epoch,
        terms: &Terms,
    ) -> Option<Miss> {
        let newest = self.gauged(target, &[], last)?;
        let patience = newest.own.gauge?.patience();
        let limits = terms.ceilings.iter().filter(|it| it.each.is_none()).map(|it| it.on);
        let doubted = limits.filter(|on| {
            with_and_without_tcp(*on)
                .iter()
                .any(|it| falls_short(&[newest.tally(*it, *on)], Volume::ZERO, *on))
        });
        let each = doubted.filter_map(|on| {
            let inside = inside();
            let gauged = |epoch| self.gauged(target, &inside, epoch);
            let since = Vec::from_iter((last + 1..=self.now).map_while(gauged));
            let counted_through =
                Some(last + since.len() as Epoch).filter(|it| *it >= self.now - REPORTED_SECONDS)?;
            let past = Vec::from_iter((last - SPREAD_SECONDS..=last).rev().map_while(gauged));
            let owing = past.len().saturating_sub(self.reach(target, last - past.len() as Epoch));
            Some(Miss { classes: Run { on, patience, past, owing, since }.missed()?, counted_through })
        });
        each.reduce(|all, it| Miss { classes: all.classes | it.classes, ..all })
    }

    /// Over how many later seconds a flow cache may have spread the packets of one in which the filter owed nothing. A record
    /// ends before it arrives. One that came on time is too short to fake a miss.
    fn reach(&self, target: IpNet, epoch: Epoch) -> usize {
        let unowing =
            (epoch - SPREAD_SECONDS..=epoch).rev().find(|it| self.gauged(target, &[], *it).is_none());
        let Some(unowing) = unowing else { return 0 };
        let late = Some(self.second(target, unowing).entry.rose_for)
            .filter(|it| *it > Gauge::Read.patience() as Epoch);
        late.map_or(0, |it| (unowing + it - epoch).max(0) as usize)
    }

    /// `None` unless the drops have an upper bound.
    fn gauged(&self, target: IpNet, inside: &[IpNet], epoch: Epoch) -> Option<Gauged> {
        // A conversion rests on what the flood was once like, and no miss may.
        let counted = |target: &IpNet| {
            let mut second = self.second(*target, epoch);
            second.convert(Units::default());
            (!second.is_uncounted()).then_some(second)
        };
        let own = counted(&target).filter(|it| it.gauge.is_some())?;
        Some(Gauged { own, inner: inside.iter().map(counted).collect::<Option<_>>()? })
    }
}
