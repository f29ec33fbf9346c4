//! Which [copies](super::copies) of an export count in one log.
//!
//! Every reading of a log asks, and a target may have samples from thousands of routers. So feeds go by their numbers, and
//! nothing here hashes or searches for each of them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;

use foldhash::HashMap;
use itertools::Itertools;
use smallvec::SmallVec;

use super::copies::{Copies, GUARD};
use super::feeds::{FeedId, FeedSet};
use super::log::{Log, OUTLINED};
use super::series::{Piece, Slice};
use crate::SECOND;

thread_local! {
    /// Empty, and kept from one weighing to the next for its memory.
    static SCALES: RefCell<Weights> = RefCell::default();
}

/// A copy that its collector doubts is worth less than one that is evidence.
#[inline]
fn worth(piece: &Piece) -> f64 {
    f64::from(piece.share.sums[0]) * if piece.share.tag.is_doubted() { 0.5 } else { 1.0 }
}

/// What each feed has among some pieces. Totals are no feed's.
#[derive(Default)]
pub(super) struct Weights {
    /// By feed: how many pieces, and their worth.
    sums: Vec<(u32, f64)>,
    present: FeedSet,
}

impl Weights {
    #[inline]
    pub(super) fn add<'a>(&mut self, pieces: impl Iterator<Item = &'a Piece>) {
        pieces.filter(|piece| !piece.is_total()).for_each(|piece| {
            if self.sums.len() <= piece.feed.place() {
                self.sums.resize(piece.feed.place() + 1, (0, 0.0));
            }
            let (count, sum) = &mut self.sums[piece.feed.place()];
            (*count, *sum) = (*count + 1, *sum + worth(piece));
            self.present.set(piece.feed, true);
        });
    }

    pub(super) fn remove<'a>(&mut self, pieces: impl Iterator<Item = &'a Piece>) {
        for piece in pieces.filter(|piece| !piece.is_total()) {
            let (count, sum) = &mut self.sums[piece.feed.place()];
            (*count, *sum) = (*count - 1, if *count > 1 { *sum - worth(piece) } else { 0.0 });
            self.present.set(piece.feed, *count > 0);
        }
    }

    fn clear(&mut self) {
        self.present.iter().for_each(|id| self.sums[id.place()] = (0, 0.0));
        self.present.clear();
    }

    #[inline]
    pub(super) fn of(&self, id: FeedId) -> Option<f64> {
        self.sums.get(id.place()).filter(|(count, _)| *count > 0).map(|(_, sum)| *sum)
    }
}

/// The feeds that do not count in a log.
#[derive(Clone, Default)]
pub(super) struct LeftOut {
    wholly: FeedSet,
    /// In the order of their numbers, each with the last slice of sending for which that holds.
    through: Vec<(FeedId, Slice)>,
}

impl LeftOut {
    pub(super) fn is_empty(&self) -> bool {
        self.wholly.is_empty() && self.through.is_empty()
    }

    #[inline]
    pub(super) fn contains(&self, piece: &Piece) -> bool {
        let place = || self.through.binary_search_by_key(&piece.feed, |(id, _)| *id);
        self.wholly.contains(piece.feed) || place().is_ok_and(|place| piece.sent() <= self.through[place].1)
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

impl Copies {
    /// The copies that do not count among a log's recent pieces.
    pub(super) fn left_out(&self, log: &Log) -> LeftOut {
        let pieces = log.recent();
        if !self.has_any() || pieces.is_empty() {
            return LeftOut::default();
        }
        if pieces.len() < OUTLINED {
            return self.weigh_afresh(pieces);
        }
        log.with_outline(|outline| {
            let basis = (pieces.len(), self.version());
            let known = outline.left_out.take().filter(|(then, _)| *then == basis).map(|(_, it)| it);
            // A log keeps its weights only if they take far less room than its pieces.
            let left_out = known.unwrap_or_else(|| match pieces.len() >= self.count() {
                true => self.outweighed(pieces, outline.weights(pieces)),
                false => self.weigh_afresh(pieces),
            });
            outline.left_out.insert((basis, left_out)).1.clone()
        })
    }

    fn weigh_afresh(&self, pieces: &VecDeque<Piece>) -> LeftOut {
        SCALES.with_borrow_mut(|weights| {
            weights.add(pieces.iter());
            let left_out = self.outweighed(pieces, weights);
            weights.clear();
            left_out
        })
    }

    fn outweighed(&self, pieces: &VecDeque<Piece>, weights: &Weights) -> LeftOut {
        let (mut left_out, rank) = (LeftOut::default(), |id: FeedId| (self.is_spare(id), self.feed(id)));
        weights.present.and(self.contested()).iter().for_each(|id| {
            let own = weights.of(id);
            let outweighs = |(rival, _): &&(FeedId, Slice)| {
                let theirs = weights.of(*rival);
                theirs > own || (theirs == own && rank(*rival) < rank(id))
            };
            if self.rivals(id).iter().any(|it| outweighs(&it)) {
                left_out.wholly.set(id, true);
            } else if let Some(last) = self.former(id).iter().filter(outweighs).map(|(_, last)| *last).max() {
                left_out.through.push((id, last));
            }
        });
        self.weigh_newcomers(pieces, weights, &mut left_out.wholly);
        left_out
    }

    /// Leaves out each newcomer or else its elders. When a site returns, there are hundreds of both.
    fn weigh_newcomers(&self, pieces: &VecDeque<Piece>, weights: &Weights, left_out: &mut FeedSet) {
        let newcomers = self.newcomers().filter_map(|(id, elders)| Some((*id, weights.of(*id)?, elders)));
        let newcomers = newcomers.collect_vec();
        if newcomers.is_empty() {
            return;
        }
        let mut involved = FeedSet::from_iter(newcomers.iter().map(|(id, ..)| *id));
        newcomers.iter().for_each(|(.., elders)| involved.add_all(elders));
        let mut arrivals = HashMap::<FeedId, SmallVec<[(Slice, f64); 2]>>::default();
        for piece in pieces.iter().filter(|piece| involved.contains(piece.feed)) {
            arrivals.entry(piece.feed).or_default().push((piece.arrived(), worth(piece)));
        }
        for (id, own, elders) in newcomers {
            let mut elders = elders.and(&weights.present);
            elders.remove_all(left_out);
            if elders.is_empty() {
                continue;
            }
            // What the elders had long before it must not outweigh its flood.
            let (began, mut lately) = (arrivals[&id][0].0, 0.0);
            let mut theirs = elders.iter().flat_map(|elder| &arrivals[&elder]);
            let is_outweighed = theirs.any(|(arrived, worth)| {
                lately += if arrived + SECOND >= began { *worth } else { 0.0 };
                lately >= own
            });
            if is_outweighed {
                left_out.set(id, true);
            } else if !left_out.contains(id) {
                left_out.add_all(&elders);
            }
        }
    }

    /// The recent pieces that count, and lie in some slices.
    pub(super) fn once<'a>(
        &self,
        log: &'a Log,
        slices: Range<Slice>,
    ) -> impl Iterator<Item = &'a Piece> + use<'a> {
        let left_out = self.left_out(log);
        log.recent_in(slices).filter(move |piece| !left_out.contains(piece))
    }

    /// That of each recent piece if the first `due` are folded, unless all count. All other copies of those must go.
    pub(super) fn fates(&self, log: &Log, due: usize) -> Option<Vec<Fate>> {
        let left_out = Some(self.left_out(log)).filter(|left_out| !left_out.is_empty())?;
        let (mut fates, mut folded) =
            (Vec::with_capacity(log.recent().len()), HashMap::<FeedId, Slice>::default());
        for piece in log.recent().range(..due) {
            if left_out.contains(piece) {
                fates.push(Fate::Goes);
            } else {
                let newest = folded.entry(piece.feed).or_insert(piece.sent());
                *newest = piece.sent().max(*newest);
                fates.push(Fate::Counts);
            }
        }
        let near = |id: FeedId| {
            let rivals =
                self.rivals(id).iter().copied().chain(self.former(id).iter().map(|it| (it.0, GUARD)));
            rivals.filter_map(|(rival, guard)| Some(folded.get(&rival)? + guard)).max()
        };
        fates.extend(log.recent().range(due..).map(|piece| match left_out.contains(piece) {
            false => Fate::Counts,
            true if Some(piece.sent()) <= near(piece.feed) => Fate::Goes,
            true => Fate::Waits,
        }));
        Some(fates)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use floodwall_model::Time;
    use floodwall_wire::alarm::Tag;

    use super::super::feeds::{Feed, Relation, Relations};
    use super::super::series::{Age, Share};
    use super::*;

    /// Whether each piece counts, straight from the rules. No feed is spare, and a time is its own slice.
    fn counts(pieces: &[(Feed, Piece)], relations: &Relations) -> Vec<bool> {
        let mut weights = BTreeMap::<Feed, f64>::new();
        pieces.iter().for_each(|(feed, piece)| *weights.entry(*feed).or_default() += worth(piece));
        let through = |feed: Feed| {
            let own = weights[&feed];
            let heavier = weights.iter().filter(|(it, theirs)| (**theirs, feed) > (own, **it));
            let each = heavier.map(|(other, _)| match relations.pairs.get(&(feed, *other)) {
                Some(Relation::Distinct { since }) => since.map(|it| it.0 as Slice),
                Some(Relation::Rival { .. }) => Some(Slice::MAX),
                None => feed.is_presumed_copy_of(*other).then_some(Slice::MAX),
            });
            each.max().flatten()
        };
        let mut through = BTreeMap::from_iter(weights.keys().map(|feed| (*feed, through(*feed))));
        for (new, elders) in relations.elders.iter().filter(|(new, _)| weights.contains_key(new)) {
            let began = pieces.iter().find(|(feed, _)| feed == new).unwrap().1.arrived();
            let is_in = |elder: &&Feed| through.get(elder).is_some_and(|it| *it != Some(Slice::MAX));
            let elders = BTreeSet::from_iter(elders.iter().filter(is_in));
            let lately =
                pieces.iter().filter(|(feed, it)| elders.contains(feed) && it.arrived() + SECOND >= began);
            if lately.map(|(_, it)| worth(it)).sum::<f64>() >= weights[new] {
                through.insert(*new, Some(Slice::MAX));
            } else if through[new] != Some(Slice::MAX) {
                through.extend(elders.into_iter().map(|elder| (*elder, Some(Slice::MAX))));
            }
        }
        pieces.iter().map(|(feed, piece)| through[feed] < Some(piece.sent())).collect()
    }

    #[test]
    fn the_same_pieces_count_as_by_the_rules_while_relations_change_and_numbers_are_given_out_again() {
        let (mut copies, mut relations) = (Copies::default(), Relations::default());
        let (mut random, mut left_out) = (fastrand::Rng::with_seed(1), 0);
        for round in 0..1500 {
            let draw = |random: &mut fastrand::Rng| Feed::new(round / 10 + random.u64(..40), random.u16(..3));
            let [one, other] = [(); 2].map(|()| draw(&mut random));
            let since = random.bool().then(|| Time(random.i64(0..200)));
            let relation =
                [Relation::Distinct { since }, Relation::Rival { behind_ms: 0 }][random.usize(..2)];
            relations.pairs.extend((one != other).then_some(((one, other), relation)));
            relations.pairs.retain(|_, _| random.u8(..100) > 0);
            let elders = (0..random.u8(..20)).map(|_| draw(&mut random)).filter(|it| *it != one);
            relations.elders.insert(one, elders.sorted().dedup().collect());
            relations.elders.retain(|_, _| random.u8(..10) > 0);
            copies.set_relations(relations.clone(), |time| time.0 as Slice);
            copies.age();
            let (mut log, mut pieces) = (Log::default(), Vec::new());
            for _ in 0..[3, 60, 700][random.usize(..3)] {
                let (feed, last) = (draw(&mut random), random.i32(0..200));
                let share =
                    Share::new(last..last + 1, (Tag(0), Default::default()), Age::Recent, Default::default());
                let (share, host) = (Share { sums: [random.u8(1..4).into(); 2], ..share }, [0; 4].into());
                let id = copies.note(feed, false, last).0;
                let piece = Piece {
                    share,
                    host,
                    collector: feed.collector,
                    feed: id,
                    lag: 0,
                    delay: 0,
                    print: Default::default(),
                };
                log.push(piece);
                pieces.push((feed, piece));
            }
            let found = copies.left_out(&log);
            let found = Vec::from_iter(pieces.iter().map(|(_, piece)| !found.contains(piece)));
            assert_eq!(found, counts(&pieces, &relations), "round {round}");
            left_out += found.iter().filter(|counts| !**counts).count();
        }
        assert!(left_out > 100_000 && copies.count() < 250, "{left_out}, {}", copies.count());
    }
}
