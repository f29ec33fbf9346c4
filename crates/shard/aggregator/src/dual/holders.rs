//! The feeds that have had clues, and whether two that have had the same one had it at the same time.

use std::mem::discriminant;
use std::net::IpAddr;

use floodwall_alarm::Feed;
use floodwall_wire::dual::{Clues, Stamp};
use foldhash::HashMap;

use super::landmarks::Periods;
use super::naps::Nap;
use super::sightings::{FeedId, Sighting};
use super::strangers::Unbroken;

/// One machine sends a record to all of its destinations within this time.
pub(super) const SAME_TURN_MS: u32 = 1_000;
/// Two times of one moment differ by no more, if neither is in whole seconds.
const ROUNDING_MS: i32 = 1;

/// All that the search keeps of one feed by itself, so that its clues cost one look-up.
pub(super) struct Trace {
    pub(super) id: FeedId,
    exporter: IpAddr,
    pub(super) unbroken: Unbroken,
    pub(super) periods: Periods,
    /// What its single records and their repeats have cost so far.
    pub(super) cost: u64,
    pub(super) repeats: u64,
    pub(super) nap: Nap,
}

#[derive(Default)]
pub(super) struct Traces {
    all: HashMap<Feed, Trace>,
    names: HashMap<FeedId, (Feed, IpAddr)>,
    next: FeedId,
}

impl Traces {
    pub(super) fn hear(&mut self, feed: Feed, clues: &Clues) -> &mut Trace {
        let (exporter, id) = (clues.exporter, self.next);
        let trace = self.all.entry(feed).or_insert_with(|| {
            self.next = id.wrapping_add(1) % FeedId::MAX;
            self.names.insert(id, (feed, exporter));
            Trace {
                id,
                exporter,
                unbroken: Unbroken::default(),
                periods: Periods::default(),
                cost: 0,
                repeats: 0,
                nap: Nap::default(),
            }
        });
        if std::mem::replace(&mut trace.exporter, exporter) != exporter {
            self.names.insert(trace.id, (feed, exporter));
        }
        trace
    }

    pub(super) fn get(&self, feed: Feed) -> Option<&Trace> {
        self.all.get(&feed)
    }

    pub(super) fn len(&self) -> usize {
        self.all.len()
    }

    pub(super) fn wake(&mut self, feed: Feed) {
        self.all.entry(feed).and_modify(|it| it.nap.put_off());
    }

    /// Wakes two feeds, of which the first has had a record so much later than the second.
    pub(super) fn handle_match(&mut self, (feed, other): (Feed, Feed), clues: &Clues, lag_ms: i32) {
        [feed, other].into_iter().for_each(|it| self.wake(it));
        let sent = (clues.sent.to.0 as u32).wrapping_add_signed(lag_ms.wrapping_neg());
        self.all.entry(other).and_modify(|it| it.nap.want_from(sent));
    }

    /// `None` if its feed is forgotten.
    pub(super) fn holder(&self, Sighting { by, stamp, sent }: Sighting) -> Option<Holder> {
        self.names.get(&by).map(|&(feed, exporter)| Holder { feed, exporter, stamp, sent })
    }

    pub(super) fn retain(&mut self, keep: impl Fn(Feed) -> bool) {
        self.all.extract_if(|feed, _| !keep(*feed)).for_each(|(_, it)| _ = self.names.remove(&it.id));
    }
}

#[derive(Clone, Copy)]
pub(super) struct Holder {
    pub(super) feed: Feed,
    exporter: IpAddr,
    pub(super) stamp: Option<Stamp>,
    /// See [`Sighting::sent`].
    pub(super) sent: u32,
}

impl Holder {
    pub(super) fn new(feed: Feed, clues: &Clues, stamp: Option<Stamp>) -> Self {
        Self { feed, exporter: clues.exporter, stamp, sent: clues.sent.to.0 as u32 }
    }

    pub(super) fn sighting(&self, by: FeedId) -> Sighting {
        Sighting { by, stamp: self.stamp, sent: self.sent }
    }

    pub(super) fn sent_after(&self, other: &Self) -> i32 {
        self.sent.wrapping_sub(other.sent).cast_signed()
    }

    /// Whether both come from one address, or from one sFlow agent.
    pub(super) fn is_beside(&self, other: &Self) -> bool {
        let agents = self.stamp.zip(other.stamp);
        self.exporter == other.exporter
            || matches!(agents, Some((Stamp::Agent(one, _), Stamp::Agent(another, _))) if one == another)
    }

    /// Whether the two have the same time. Some formats' times cannot be compared, and then it is `None` unless the exporter
    /// is the same. So it is for two that differ by less than a header's rounding, since a router's formats may,
    /// and for an agent that gives each destination another address, or for headers that are a second apart.
    pub(super) fn agrees_with(&self, other: &Self) -> Option<bool> {
        let Some(stamps) = self.stamp.zip(other.stamp) else { return Some(true) };
        match stamps {
            (Stamp::Uptime(one, _), Stamp::Uptime(another, _)) => Some(one == another),
            (Stamp::Agent(one, _), Stamp::Agent(another, _)) if one == another => Some(true),
            (Stamp::Agent(_, one), Stamp::Agent(_, another)) => {
                (one.abs_diff(another) > SAME_TURN_MS).then_some(false)
            }
            (Stamp::Header(one), Stamp::Header(another)) if one.abs_diff(another) == 1 => None,
            (one, another) if discriminant(&one) == discriminant(&another) => Some(one == another),
            _ if self.exporter == other.exporter => Some(true),
            (Stamp::Uptime(_, Some((earliest, doubt))), Stamp::Unix(unix))
            | (Stamp::Unix(unix), Stamp::Uptime(_, Some((earliest, doubt)))) => {
                let later = unix.wrapping_sub(earliest).cast_signed();
                let is_within = |ms: i32| (-ms..=i32::from(doubt) + ms).contains(&later);
                Some(is_within(ROUNDING_MS)).filter(|agrees| *agrees || doubt == 0 || !is_within(1000))
            }
            _ => None,
        }
    }
}
