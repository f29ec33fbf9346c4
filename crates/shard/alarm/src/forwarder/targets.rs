//! One table for all that a record's way depends on: the watches, the rules and the totals around its host.
//!
//! A flood's records mostly find all three in one entry, which is their host's.

use std::slice::from_ref;
use std::time::Duration;

use floodwall_model::{Class, ClassSet, Shape, Time};
use floodwall_wire::alarm::{Tag, Total};
use foldhash::HashMap;
use ipnet::IpNet;
use prefetch_index::prefetch_index;

use super::address::Address;
use super::attributions::{Attributions, Number};
use super::caught::squares_of;
use super::filter::Filter;
use super::record::{DatagramOrigin, Record};
use super::rules::{Marking, Rule};
use super::totals::{Account, Halves};
use crate::is_wide;

/// A target's place in the table, which lasts until the next sweep.
pub(super) type Place = u32;

/// The targets that a record belongs to.
#[derive(Clone, Copy, Default)]
pub(super) struct Finding {
    /// The narrowest that is watched. So a host that is watched is no part of its subnet's total.
    pub(super) watcher: Option<Place>,
    /// The narrowest whose rule answers floods of its class: its number and its length.
    pub(super) ruled: Option<(Number, u8)>,
}

/// What becomes of a watched record.
pub(super) struct Fate {
    /// With the rules' marks.
    pub(super) tag: Tag,
    /// Whether a rule that has settled stops it, if any rule touches its class.
    pub(super) is_settled: Option<bool>,
}

/// A prefix's first address and its length.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key<A>(A, u8);

impl<A: Address> Key<A> {
    fn of(prefix: IpNet) -> Option<Self> {
        Some(Self(A::first_of(prefix)?, prefix.prefix_len()))
    }

    fn prefix(self) -> IpNet {
        IpNet::new_assert(self.0.into(), self.1)
    }
}

/// A record reads only its first two cache lines.
#[repr(C, align(64))]
struct Target<A> {
    key: Key<A>,
    is_watched: bool,
    /// The classes that go as totals.
    totalled: ClassSet,
    /// The classes that are attributed to exporters, and its number for that. They follow its rule at the end of a tick.
    attributed: (ClassSet, Number),
    rule: Option<Rule>,
    account: Account,
}

pub(super) struct Targets<A> {
    all: Vec<Target<A>>,
    places: HashMap<Key<A>, Place>,
    /// Lets through the records that any target holds, and few others.
    pub(super) filter: Filter<A>,
    /// The lengths of those that are wider than a host, the longest first. There are few, however many targets.
    lengths: Vec<u8>,
    halves: Halves,
    /// Those of which some record has come after its total went, and those whose rules may have changed in this tick.
    overdue: Vec<Place>,
    reruled: Vec<Place>,
}

impl<A: Address> Targets<A> {
    pub(super) fn new() -> Self {
        let (all, places, lengths, halves, overdue, reruled) = Default::default();
        Self { all, places, filter: Filter::of([].into_iter()), lengths, halves, overdue, reruled }
    }

    /// Enters a prefix if it is new. `None` if it is of the other family.
    fn enter(&mut self, prefix: IpNet) -> Option<usize> {
        let key = Key::of(prefix)?;
        if let Some(place) = self.places.get(&key) {
            return Some(*place as usize);
        }
        let (totalled, attributed, account) = Default::default();
        self.all.push(Target { key, is_watched: false, totalled, attributed, rule: None, account });
        self.index(self.all.len() - 1);
        self.filter.insert(prefix);
        if self.filter.is_crowded() {
            self.refilter();
        }
        Some(self.all.len() - 1)
    }

    fn index(&mut self, place: usize) {
        let key = self.all[place].key;
        self.places.insert(key, place as Place);
        if key.1 < A::LENGTHS[0]
            && let Err(nth) = self.lengths.binary_search_by(|other| key.1.cmp(other))
        {
            self.lengths.insert(nth, key.1);
        }
    }

    fn refilter(&mut self) {
        self.filter = Filter::of(self.all.iter().map(|target| target.key.prefix()));
    }

    pub(super) fn set_watched(&mut self, prefix: IpNet, is_watched: bool) {
        self.enter(prefix).into_iter().for_each(|place| self.all[place].is_watched = is_watched);
    }

    /// Sets the classes of a host, a subnet or a row that go as totals.
    pub(super) fn set_totalled(&mut self, prefix: IpNet, classes: ClassSet) {
        if is_wide(prefix) || A::LENGTHS.contains(&prefix.prefix_len()) {
            self.enter(prefix).into_iter().for_each(|place| self.all[place].totalled = classes);
        }
    }

    /// A prefix's rule, to be changed. `None` if the prefix is of the other family.
    pub(super) fn rule(&mut self, prefix: IpNet) -> Option<&mut Option<Rule>> {
        let place = self.enter(prefix)?;
        self.reruled.push(place as Place);
        Some(&mut self.all[place].rule)
    }

    pub(super) fn ruled(&self) -> impl Iterator<Item = IpNet> {
        self.all.iter().filter(|target| target.rule.is_some()).map(|target| target.key.prefix())
    }

    /// Has attributions follow the rules. Returns the targets that have gained classes, with those.
    pub(super) fn follow_rules(&mut self, attributions: &mut Attributions) -> Vec<(IpNet, Number, ClassSet)> {
        let mut gains = Vec::new();
        for place in self.reruled.drain(..) {
            let Target { key, attributed: (classes, number), rule, .. } = &mut self.all[place as usize];
            let was = std::mem::replace(classes, rule.as_ref().map_or(ClassSet::NONE, |it| it.answered));
            match (was.is_empty(), classes.is_empty()) {
                (true, false) => *number = attributions.open(key.prefix()),
                (false, true) => attributions.close(*number),
                _ => {}
            }
            gains.extend(Some((key.prefix(), *number, classes.without(was))).filter(|it| !it.2.is_empty()));
        }
        gains
    }

    /// Forgets the prefixes that have no use any more. Call it at the end of a tick.
    pub(super) fn sweep(&mut self) {
        let before = self.all.len();
        self.all.retain(|it| {
            it.is_watched || it.rule.is_some() || !it.totalled.is_empty() || !it.account.is_empty()
        });
        if self.all.len() < before {
            self.all.shrink_to(2 * self.all.len());
            (self.places, self.lengths) = Default::default();
            self.places.reserve(self.all.len());
            (0..self.all.len()).for_each(|place| self.index(place));
            self.refilter();
        }
    }

    /// A host's own entry, which it starts to fetch.
    #[inline(always)]
    pub(super) fn find_host(&self, host: A) -> Option<Place> {
        let place = *self.places.get(&Key(host, A::LENGTHS[0]))?;
        let target = &self.all[place as usize];
        prefetch_index(from_ref(target), 0);
        prefetch_index(from_ref(&target.rule), 1);
        Some(place)
    }

    /// The next target around a host, of the lengths that are left.
    #[inline(never)]
    fn find_wider(&self, host: A, lengths: &mut &[u8]) -> Option<Place> {
        let mut each = std::iter::from_fn(|| lengths.split_off_first());
        self.filter.may_be_in_wider(host).then_some(())?;
        each.find_map(|length| self.places.get(&Key(host.truncated(*length), *length))).copied()
    }

    /// `own` is from [`Self::find_host`], and `running` is how long the collector has been running.
    #[inline(always)]
    pub(super) fn find(
        &self,
        own: Option<Place>,
        record: &Record<A>,
        shape: &Shape,
        running: Duration,
    ) -> (Finding, Fate) {
        let (host, mut lengths) = (record.host, &self.lengths[..]);
        let (mut watcher, mut ruled, mut marking) = (None, None, Marking::of(record.tag));
        let mut next = own.or_else(|| self.find_wider(host, &mut lengths));
        while let Some(place) = next {
            let Target { key, is_watched, attributed: (classes, number), rule, .. } =
                &self.all[place as usize];
            watcher = watcher.or(is_watched.then_some(place));
            ruled = ruled.or(classes.contains(record.tag.class()).then_some((*number, key.1)));
            let is_marked = rule.as_ref().is_some_and(|rule| marking.apply(rule, host, shape, running));
            if is_marked & watcher.is_some() & ruled.is_some() {
                break;
            }
            next = self.find_wider(host, &mut lengths);
        }
        let (tag, is_settled) = marking.finish();
        (Finding { watcher, ruled }, Fate { tag, is_settled })
    }

    /// The same as [`Finding::ruled`].
    pub(super) fn find_ruled(&self, host: A, class: Class) -> Option<(Number, u8)> {
        let mut lengths = &self.lengths[..];
        let around = self
            .find_host(host)
            .into_iter()
            .chain(std::iter::from_fn(|| self.find_wider(host, &mut lengths)));
        let mut targets = around.map(|place| &self.all[place as usize]);
        targets.find(|it| it.attributed.0.contains(class)).map(|it| (it.attributed.1, it.key.1))
    }

    /// The length of a watched target, if records with this tag go to its total.
    #[inline(always)]
    pub(super) fn totals(&self, place: Place, tag: Tag) -> Option<u8> {
        let Target { key, totalled, .. } = &self.all[place as usize];
        tag.is_answered_by(*totalled).then_some(key.1)
    }

    /// Starts to fetch the totals of some targets.
    #[inline(always)]
    pub(super) fn prefetch_totals(&self, places: impl Iterator<Item = Place> + Clone) {
        let accounts = places.map(|place| &self.all[place as usize].account);
        accounts
            .clone()
            .for_each(|account| [0, 1].into_iter().for_each(|it| prefetch_index(from_ref(account), it)));
        accounts.for_each(Account::prefetch);
    }

    /// See [`Account::add`].
    #[inline(always)]
    pub(super) fn total(&mut self, place: Place, records: (&Record<A>, f64), origin: &DatagramOrigin) {
        if self.all[place as usize].account.add(records, origin, self.halves) {
            self.overdue.push(place);
        }
    }

    /// Totals a record from before its host was watched, whether or not the host's new ones go as totals.
    pub(super) fn total_past(&mut self, record: &Record<A>, origin: &DatagramOrigin) {
        if let Some(place) = self.enter(record.host.into().into()) {
            self.total(place as Place, (record, squares_of(record)), origin);
        }
    }

    /// Gives out the totals of the half seconds that ended half a second ago or more, which late records have reached.
    pub(super) fn poll_totals(&mut self, read_at: Time, mut send: impl FnMut(Total)) {
        let is_new_half = self.halves.advance(read_at);
        let mut poll = |Target { key, account, .. }: &mut Target<A>| {
            account.poll(|| key.prefix(), (read_at, self.halves), &mut send)
        };
        self.overdue.drain(..).for_each(|place| poll(&mut self.all[place as usize]));
        if is_new_half {
            self.all.iter_mut().for_each(poll);
        }
    }
}
