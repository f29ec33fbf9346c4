//! Keeps a router that exports the same records twice from counting twice.
//!
//! Either copy is a lower bound on a target's traffic. So both are kept, and whenever a log is read, the
//! copy that has the most in it counts. Nothing waits for the other copy, and a collector's death loses nothing.
//! The past does not say where its traffic came from, so no copy may stay or come once its rival has been folded.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Range, RangeInclusive};

use floodwall_model::Time;
use floodwall_model::routers::ExportKind;
use floodwall_wire::alarm::SLICE_MS;
use floodwall_wire::dual::{COPIES, PARTS, Source};
use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;

use super::CollectorId;
use super::log::Log;
use super::outline::Weights;
use super::series::{Piece, Slice};
use crate::SECOND;

/// More than two collectors' estimates of one time of sending differ by, unless one is known to be behind.
const GUARD: Slice = SECOND / 2;
/// How many calls of [`Copies::age`] a feed is remembered for.
const MEMORY: u8 = 240;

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
    /// The first is new, and may yet prove a copy of the second. It counts alone, or all such older feeds do. This holds
    /// in one order only.
    Newcomer,
}

/// The pairs of feeds of which more is known than is presumed.
pub type Relations = BTreeMap<(Feed, Feed), Relation>;

#[derive(Clone, Default)]
struct Heard {
    /// Its newest time of sending: now, at the last ageing and at the one before.
    sent: [Option<Slice>; 3],
    idle: u8,
    is_spare: bool,
}

/// How a feed stands to the others.
#[derive(Clone, Default)]
struct Standing {
    /// Those that may have the same records, each with how much later than there this one may have them.
    rivals: SmallVec<[(Feed, Slice); 1]>,
    /// Those that may have had the same records, each with the last slice in which this one sent such.
    former: Vec<(Feed, Slice)>,
    /// Those beside which it is a [`Relation::Newcomer`].
    elders: Vec<Feed>,
}

#[derive(Clone, Default)]
pub(super) struct Copies {
    feeds: HashMap<Feed, Heard>,
    /// The same feeds, with kin together.
    in_order: BTreeSet<Feed>,
    /// The feeds that may have a copy. It is kept up as feeds and relations change, since every reading of a log needs it.
    shared: HashMap<Feed, Standing>,
    /// Their collectors.
    sharing: HashSet<CollectorId>,
    relations: Relations,
    /// The slice of each [`Relation::Distinct`] that has a beginning.
    partings: BTreeMap<(Feed, Feed), Slice>,
}

/// The feeds that do not count in a log, each with the last slice of sending for which that holds.
#[derive(Default)]
pub(super) struct LeftOut(HashMap<Feed, Slice>);

impl LeftOut {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn through(&self, feed: Feed) -> Option<Slice> {
        self.0.get(&feed).copied()
    }

    pub(super) fn contains(&self, piece: &Piece) -> bool {
        Some(piece.sent()) <= self.through(feed_of(piece))
    }
}

/// What a folding does with a recent piece.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fate {
    Counts,
    /// It is left out, and may yet count.
    Waits,
    /// It is left out, and it or the copy that counts is about to be folded.
    Goes,
}

pub(super) fn feed_of(piece: &Piece) -> Feed {
    Feed::new(piece.source, piece.collector)
}

/// A copy that its collector doubts is worth less than one that is evidence.
pub(super) fn worth(piece: &Piece) -> f64 {
    f64::from(piece.share.sums[0]) * if piece.share.tag.is_doubted() { 0.5 } else { 1.0 }
}

impl Copies {
    /// Returns whether a newcomer's hold has ended.
    pub(super) fn set_relations(&mut self, relations: Relations, slice: impl Fn(Time) -> Slice) -> bool {
        if relations == self.relations {
            return false;
        }
        let is_released = (self.relations.iter())
            .any(|(pair, was)| *was == Relation::Newcomer && relations.get(pair) != Some(was));
        let parting = |(pair, relation): (&_, &_)| match *relation {
            Relation::Distinct { since } => Some((*pair, slice(since?))),
            _ => None,
        };
        self.partings = relations.iter().filter_map(parting).collect();
        self.relations = relations;
        self.review_all();
        is_released
    }

    fn review_all(&mut self) {
        self.shared.clear();
        self.sharing.clear();
        let feeds: HashSet<_> =
            self.feeds.keys().chain(self.relations.keys().map(|(feed, _)| feed)).copied().collect();
        feeds.into_iter().for_each(|feed| self.review(feed));
    }

    fn review(&mut self, feed: Feed) {
        let presumed = self.in_order.range(feed.family()).copied().filter(|other| {
            feed.is_presumed_copy_of(*other) && !self.relations.contains_key(&(feed, *other))
        });
        let former = self.partings.range(feed.pairs()).map(|((_, other), last)| (*other, *last)).collect();
        let mut standing =
            Standing { rivals: presumed.map(|other| (other, GUARD)).collect(), former, elders: Vec::new() };
        for ((_, other), relation) in self.relations.range(feed.pairs()) {
            match relation {
                Relation::Distinct { .. } => {}
                Relation::Newcomer => standing.elders.push(*other),
                Relation::Rival { behind_ms } => {
                    standing.rivals.push((*other, GUARD + (behind_ms / SLICE_MS) as Slice))
                }
            }
        }
        for other in standing.rivals.iter().map(|(rival, _)| rival).chain(&standing.elders) {
            self.shared.entry(*other).or_default();
            self.sharing.insert(other.collector);
        }
        if !standing.rivals.is_empty() || !standing.former.is_empty() || !standing.elders.is_empty() {
            self.shared.insert(feed, standing);
            self.sharing.insert(feed.collector);
        }
    }

    pub(super) fn rivals(&self, feed: Feed) -> impl Iterator<Item = (Feed, Slice)> {
        self.shared.get(&feed).into_iter().flat_map(|standing| standing.rivals.iter().copied())
    }

    /// Whether it may have a copy, or be one.
    pub(super) fn is_shared(&self, feed: Feed) -> bool {
        self.shared.contains_key(&feed)
    }

    /// Whether its collector left it out of its totals when it last sent sums.
    pub(super) fn is_spare(&self, feed: Feed) -> bool {
        self.feeds.get(&feed).is_some_and(|heard| heard.is_spare)
    }

    pub(super) fn has_any_at(&self, collector: CollectorId) -> bool {
        self.sharing.contains(&collector)
    }

    /// Whether a feed may be the second copy of one that is still heard. Specimens are too few to show which has more.
    pub(super) fn is_second(&self, feed: Feed) -> bool {
        let sent = |feed: Feed| self.feeds.get(&feed).and_then(|heard| heard.sent[0]);
        let is_heard = |rival: Feed| sent(rival).map(|sent| sent + 2 * SECOND) >= sent(feed);
        !self.shared.is_empty() && self.rivals(feed).any(|(rival, _)| rival < feed && is_heard(rival))
    }

    /// How much later than any other feed its own may have a piece's records.
    pub(super) fn longest_guard(&self, piece: &Piece) -> Slice {
        self.rivals(feed_of(piece)).map(|(_, guard)| guard).fold(GUARD, Slice::max)
    }

    /// Notes the newest slice in which a run's sums were sent. Returns the last in which sums were sent that a rival had
    /// seconds ago, and may have been folded.
    pub(super) fn note(&mut self, feed: Feed, is_spare: bool, sent: Slice) -> Option<Slice> {
        let own = self.feeds.entry(feed).or_default();
        let is_new = own.sent[0].is_none();
        (own.sent[0], own.idle, own.is_spare) = (own.sent[0].max(Some(sent)), 0, is_spare);
        if is_new {
            self.in_order.insert(feed);
            let family: Vec<_> = self.in_order.range(feed.family()).copied().collect();
            family.into_iter().for_each(|kin| self.review(kin));
        }
        self.rivals(feed).filter_map(|(rival, guard)| Some(self.feeds.get(&rival)?.sent[2]? + guard)).max()
    }

    /// Call it every second and a half, so that what a rival had two calls ago is not yet folded.
    pub(super) fn age(&mut self) {
        let count = self.feeds.len();
        self.feeds.retain(|_, heard| {
            heard.sent = [heard.sent[0], heard.sent[0], heard.sent[1]];
            heard.idle += 1;
            heard.idle < MEMORY
        });
        if self.feeds.len() < count {
            self.in_order.retain(|feed| self.feeds.contains_key(feed));
            self.review_all();
        }
    }

    /// The copies that do not count among a log's recent pieces.
    pub(super) fn left_out(&self, log: &Log) -> LeftOut {
        if self.shared.is_empty() {
            return LeftOut::default();
        }
        log.with_outline(|outline| self.outweighed(log.recent(), outline.weights(log.recent())))
    }

    fn outweighed(&self, pieces: &VecDeque<Piece>, packets: &Weights) -> LeftOut {
        let (mut through, mut newcomers) = (HashMap::default(), Vec::new());
        for (feed, (_, own)) in packets {
            let Some(Standing { rivals, former, elders }) = self.shared.get(feed) else { continue };
            let rank = |feed: &Feed| (self.is_spare(*feed), *feed);
            let outweighs = |(rival, _): &(Feed, Slice)| {
                packets
                    .get(rival)
                    .is_some_and(|(_, theirs)| theirs > own || (theirs == own && rank(rival) < rank(feed)))
            };
            if rivals.iter().any(outweighs) {
                through.insert(*feed, Slice::MAX);
            } else if let Some(last) = former.iter().filter(|it| outweighs(it)).map(|(_, last)| *last).max() {
                through.insert(*feed, last);
            }
            let elders: Vec<Feed> = elders.iter().copied().filter(|it| packets.contains_key(it)).collect();
            newcomers.extend((!elders.is_empty()).then_some((*feed, *own, elders)));
        }
        if newcomers.is_empty() {
            return LeftOut(through);
        }
        // When a cluster starts, there are hundreds of them. The pieces are gone through once for all.
        let involved = newcomers.iter().flat_map(|(feed, _, elders)| elders.iter().chain([feed]));
        let mut arrivals: HashMap<Feed, SmallVec<[(Slice, f64); 2]>> =
            involved.map(|feed| (*feed, SmallVec::new())).collect();
        for piece in pieces {
            if let Some(own) = arrivals.get_mut(&feed_of(piece)) {
                own.push((piece.arrived(), worth(piece)));
            }
        }
        newcomers.sort_unstable_by_key(|(feed, ..)| *feed);
        for (feed, own, mut elders) in newcomers {
            elders.retain(|it| through.get(it) != Some(&Slice::MAX));
            if elders.is_empty() {
                continue;
            }
            // What the elders had long before it must not outweigh its flood.
            let began = arrivals[&feed].first().map(|(arrived, _)| *arrived);
            let theirs = elders.iter().flat_map(|elder| &arrivals[elder]);
            let lately = theirs.filter(|(arrived, _)| Some(arrived + SECOND) >= began);
            if lately.map(|(_, worth)| worth).sum::<f64>() >= own {
                through.insert(feed, Slice::MAX);
            } else if through.get(&feed) != Some(&Slice::MAX) {
                through.extend(elders.into_iter().map(|elder| (elder, Slice::MAX)));
            }
        }
        LeftOut(through)
    }

    /// The recent pieces that count, and lie in some slices.
    pub(super) fn once<'a>(
        &self,
        log: &'a Log,
        slices: Range<Slice>,
    ) -> impl Iterator<Item = &'a Piece> + use<'a> {
        // A feed's pieces come in runs.
        let (left_out, mut last) = (self.left_out(log), None);
        log.recent_in(slices).filter(move |piece| {
            left_out.is_empty() || {
                last.take_if(|(feed, _)| *feed != feed_of(piece));
                last.get_or_insert_with(|| (feed_of(piece), left_out.through(feed_of(piece)))).1
                    < Some(piece.sent())
            }
        })
    }

    /// That of each recent piece if the first `due` are folded, unless all count. All other copies of those must go.
    pub(super) fn fates(&self, log: &Log, due: usize) -> Option<Vec<Fate>> {
        let left_out = Some(self.left_out(log)).filter(|left_out| !left_out.is_empty())?;
        let (mut fates, mut folded) =
            (Vec::with_capacity(log.recent().len()), HashMap::<Feed, Slice>::default());
        for piece in log.recent().range(..due) {
            if left_out.contains(piece) {
                fates.push(Fate::Goes);
            } else {
                let newest = folded.entry(feed_of(piece)).or_insert(piece.sent());
                *newest = piece.sent().max(*newest);
                fates.push(Fate::Counts);
            }
        }
        let near = |feed: Feed| {
            let former =
                self.shared.get(&feed).into_iter().flat_map(|it| &it.former).map(|(it, _)| (*it, GUARD));
            self.rivals(feed)
                .chain(former)
                .filter_map(|(rival, guard)| Some(folded.get(&rival)? + guard))
                .max()
        };
        let bounds: HashMap<Feed, (Slice, Option<Slice>)> =
            left_out.0.iter().map(|(feed, through)| (*feed, (*through, near(*feed)))).collect();
        fates.extend(log.recent().range(due..).map(|piece| {
            match bounds.get(&feed_of(piece)).filter(|(through, _)| piece.sent() <= *through) {
                None => Fate::Counts,
                Some((_, near)) if Some(piece.sent()) <= *near => Fate::Goes,
                Some(_) => Fate::Waits,
            }
        }));
        Some(fates)
    }
}
