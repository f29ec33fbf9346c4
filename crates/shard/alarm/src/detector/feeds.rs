//! Routers' exports as a replica gets them, how they stand to each other, and the numbers that its logs know them by.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use floodwall_model::Time;
use floodwall_model::routers::ExportKind;
use floodwall_wire::dual::{COPIES, PARTS, Source};
use smallvec::SmallVec;

use super::CollectorId;

/// A source at one collector. Kin are next to each other in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Feed {
    pub kin: u32,
    pub collector: CollectorId,
    /// Its number among its kin at that collector.
    pub nth: u32,
}

impl Feed {
    /// Every feed.
    pub const ALL: RangeInclusive<Self> = Self::new(0, 0)..=Self::new(Source::MAX, CollectorId::MAX);

    pub const fn new(source: Source, collector: CollectorId) -> Self {
        Self { kin: source as u32, collector, nth: (source >> 32) as u32 }
    }

    pub fn source(self) -> Source {
        Source::from(self.nth) << 32 | Source::from(self.kin)
    }

    /// Its kin at all collectors, and itself.
    pub fn family(self) -> RangeInclusive<Self> {
        Self { kin: self.kin, ..*Self::ALL.start() }..=Self { kin: self.kin, ..*Self::ALL.end() }
    }

    /// The pairs that it is the first of.
    pub fn pairs(self) -> RangeInclusive<(Self, Self)> {
        (self, *Self::ALL.start())..=(self, *Self::ALL.end())
    }

    /// Whether it is an export of a router whose exports are declared.
    pub fn is_declared(self) -> bool {
        self.source() & (COPIES | PARTS) != 0
    }

    /// What the operator has said of the two, if they are one router's.
    pub fn declared_with(self, other: Self) -> Option<ExportKind> {
        match self.source() & other.source() & (COPIES | PARTS) {
            _ if self.kin != other.kin => None,
            COPIES => Some(ExportKind::Copies),
            PARTS => Some(ExportKind::Parts),
            _ => None,
        }
    }

    /// Unless they are declared, kin at different collectors are taken for copies until they differ. All others add up until
    /// they match.
    pub fn is_presumed_copy_of(self, other: Self) -> bool {
        match self.declared_with(other) {
            Some(kind) => kind == ExportKind::Copies && self != other,
            None => self.kin == other.kin && self.collector != other.collector,
        }
    }
}

/// How one feed stands to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    /// They have different records, as behind a load balancer. If they were copies before, that holds only for what the
    /// first has sent `since` then.
    Distinct { since: Option<Time> },
    /// They may have the same, and the first takes them to have been sent this much later.
    Rival { behind_ms: i64 },
}

/// What is known of the feeds beyond what is presumed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Relations {
    pub pairs: BTreeMap<(Feed, Feed), Relation>,
    /// Each new feed, with the older ones that it may yet prove a copy of. It counts alone, or all of those do.
    pub elders: BTreeMap<Feed, Vec<Feed>>,
}

/// A feed's number in one detector. They are kept low, so that a table by feed is a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct FeedId(pub(super) u32);

impl FeedId {
    #[inline]
    pub(super) fn place(self) -> usize {
        self.0 as usize
    }
}

/// A set of feeds, with a bit for each.
#[derive(Clone, Debug, Default)]
pub(super) struct FeedSet(SmallVec<[u64; 2]>);

impl FeedSet {
    pub(super) fn is_empty(&self) -> bool {
        self.0.iter().all(|word| *word == 0)
    }

    #[inline]
    pub(super) fn contains(&self, id: FeedId) -> bool {
        self.0.get(id.place() / 64).is_some_and(|word| word >> (id.0 % 64) & 1 == 1)
    }

    #[inline]
    pub(super) fn set(&mut self, id: FeedId, is_member: bool) {
        if self.0.len() <= id.place() / 64 {
            self.0.resize(id.place() / 64 + 1, 0);
        }
        let word = &mut self.0[id.place() / 64];
        *word = *word & !(1 << (id.0 % 64)) | u64::from(is_member) << (id.0 % 64);
    }

    pub(super) fn clear(&mut self) {
        self.0.fill(0);
    }

    pub(super) fn add_all(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(own, theirs)| *own |= theirs);
    }

    pub(super) fn remove_all(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(own, theirs)| *own &= !theirs);
    }

    pub(super) fn and(&self, other: &Self) -> Self {
        Self(self.0.iter().zip(&other.0).map(|(own, theirs)| own & theirs).collect())
    }

    /// In the order of their numbers.
    pub(super) fn iter(&self) -> impl Iterator<Item = FeedId> {
        (0..).step_by(64).zip(&self.0).flat_map(|(first, word): (u32, _)| {
            let rests = std::iter::successors(Some(*word), |rest| Some(rest & rest.wrapping_sub(1)));
            rests.take_while(|rest| *rest != 0).map(move |rest| FeedId(first + rest.trailing_zeros()))
        })
    }
}

impl FromIterator<FeedId> for FeedSet {
    fn from_iter<I: IntoIterator<Item = FeedId>>(ids: I) -> Self {
        let mut set = Self::default();
        ids.into_iter().for_each(|id| set.set(id, true));
        set
    }
}
