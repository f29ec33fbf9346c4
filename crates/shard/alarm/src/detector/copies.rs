//! Keeps a router that exports the same records twice from counting twice.
//!
//! Either copy is a lower bound on a target's traffic. So both are kept, and whenever a log is read, the copy that has the
//! most in it [counts](super::weighing). Nothing waits for the other copy, and a collector's death loses nothing.
//! The past does not say where its traffic came from, so no copy may stay or come once its rival has been folded.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwall_model::Time;
use floodwall_wire::alarm::SLICE_MS;
use foldhash::HashMap;
use itertools::Itertools;
use smallvec::SmallVec;

use super::CollectorId;
use super::feeds::{Feed, FeedId, FeedSet, Relation, Relations};
use super::series::{Piece, Slice};
use crate::SECOND;

/// More than two collectors' estimates of one time of sending differ by, unless one is known to be behind.
pub(super) const GUARD: Slice = SECOND / 2;
/// How many calls of [`Copies::age`] a feed is remembered for. No piece stays recent for nearly as long.
const MEMORY: u8 = 240;

#[derive(Clone)]
struct Known {
    feed: Feed,
    /// Its newest time of sending: now, at the last ageing and at the one before.
    sent: [Option<Slice>; 3],
    idle: u8,
    is_spare: bool,
    /// Those that may have the same records, each with how much later than there this one may have them.
    rivals: SmallVec<[(FeedId, Slice); 2]>,
    /// Those that may have had the same records, each with the last slice in which this one sent such.
    former: Box<[(FeedId, Slice)]>,
}

impl Known {
    fn new(feed: Feed) -> Self {
        let (sent, idle, is_spare, rivals, former) = Default::default();
        Self { feed, sent, idle, is_spare, rivals, former }
    }
}

#[derive(Clone, Default)]
pub(super) struct Copies {
    ids: HashMap<Feed, FeedId>,
    /// By their numbers.
    known: Vec<Known>,
    free: Vec<FeedId>,
    /// The feeds that have sent sums, with kin together.
    heard: BTreeSet<Feed>,
    relations: Arc<Relations>,
    /// The slice of each [`Relation::Distinct`] that has a beginning.
    partings: BTreeMap<(Feed, Feed), Slice>,
    /// [`Relations::elders`] by number.
    elders: BTreeMap<Feed, (FeedId, FeedSet)>,
    /// The feeds that have rivals, or have had.
    contested: FeedSet,
    /// Those that may have a copy or be one, and their collectors.
    shared: FeedSet,
    sharing: Vec<bool>,
    version: u64,
}

impl Copies {
    /// Only the feeds whose relations differ are looked at. Returns whether a newcomer's hold has ended.
    pub(super) fn set_relations(&mut self, relations: Relations, slice: impl Fn(Time) -> Slice) -> bool {
        if relations == *self.relations {
            return false;
        }
        let (old, new) = (std::mem::replace(&mut self.relations, relations.into()), self.relations.clone());
        let mut changed = Vec::new();
        for (pair, relation) in changes(&old.pairs, &new.pairs) {
            match relation {
                Some(Relation::Distinct { since: Some(since) }) => self.partings.insert(pair, slice(*since)),
                _ => self.partings.remove(&pair),
            };
            changed.push(pair.0);
        }
        changed.into_iter().dedup().for_each(|feed| self.review(feed));
        let mut is_released = false;
        for (feed, _) in changes(&old.elders, &new.elders) {
            let mut released = self.review_elders(feed).map(|(_, held)| held).unwrap_or_default();
            self.elders.get(&feed).into_iter().for_each(|(_, held)| released.remove_all(held));
            is_released |= !released.is_empty();
        }
        self.find_shared();
        is_released
    }

    /// A feed's number. It is given one if it has none.
    fn number(&mut self, feed: Feed) -> FeedId {
        *self.ids.entry(feed).or_insert_with(|| {
            let id = self.free.pop().unwrap_or(FeedId(self.known.len() as u32));
            match self.known.get_mut(id.place()) {
                Some(unused) => *unused = Known::new(feed),
                None => self.known.push(Known::new(feed)),
            }
            id
        })
    }

    /// Finds a feed's rivals anew.
    fn review(&mut self, feed: Feed) {
        let pairs = &self.relations.pairs;
        let presumed = (self.heard.range(feed.family()))
            .filter(|other| feed.is_presumed_copy_of(**other) && !pairs.contains_key(&(feed, **other)));
        let told = pairs.range(feed.pairs()).filter_map(|((_, other), relation)| match relation {
            Relation::Distinct { .. } => None,
            Relation::Rival { behind_ms } => Some((*other, GUARD + (behind_ms / SLICE_MS) as Slice)),
        });
        let rivals = presumed.map(|other| (*other, GUARD)).chain(told).collect_vec();
        let former =
            self.partings.range(feed.pairs()).map(|((_, other), last)| (*other, *last)).collect_vec();
        let id = self.number(feed);
        self.version += 1;
        self.contested.set(id, !rivals.is_empty() || !former.is_empty());
        self.known[id.place()].rivals =
            rivals.into_iter().map(|(it, guard)| (self.number(it), guard)).collect();
        self.known[id.place()].former =
            former.into_iter().map(|(it, last)| (self.number(it), last)).collect();
    }

    /// The same for its elders. Returns those that it had.
    fn review_elders(&mut self, feed: Feed) -> Option<(FeedId, FeedSet)> {
        self.version += 1;
        match self.relations.clone().elders.get(&feed).filter(|elders| !elders.is_empty()) {
            Some(elders) => {
                let numbered = (self.number(feed), elders.iter().map(|elder| self.number(*elder)).collect());
                self.elders.insert(feed, numbered)
            }
            None => self.elders.remove(&feed),
        }
    }

    fn find_shared(&mut self) {
        (self.shared, self.sharing) = Default::default();
        let mut elders = FeedSet::default();
        self.elders.values().for_each(|(_, own)| elders.add_all(own));
        let newcomers = self.elders.values().map(|(id, _)| *id).collect_vec();
        elders.iter().chain(newcomers).for_each(|id| self.share(id));
        self.contested.clone().iter().for_each(|id| self.share_with_rivals(id));
    }

    fn share_with_rivals(&mut self, id: FeedId) {
        self.share(id);
        (0..self.rivals(id).len()).for_each(|nth| self.share(self.rivals(id)[nth].0));
    }

    fn share(&mut self, id: FeedId) {
        let collector = usize::from(self.feed(id).collector);
        self.sharing.resize(self.sharing.len().max(collector + 1), false);
        self.sharing[collector] = true;
        self.shared.set(id, true);
    }

    /// It rises whenever other copies may count among the same pieces.
    pub(super) fn version(&self) -> u64 {
        self.version
    }

    /// No feed has this number, or a higher one.
    pub(super) fn count(&self) -> usize {
        self.known.len()
    }

    pub(super) fn feed(&self, id: FeedId) -> Feed {
        self.known[id.place()].feed
    }

    /// A total has none.
    #[inline]
    pub(super) fn rivals(&self, id: FeedId) -> &[(FeedId, Slice)] {
        self.known.get(id.place()).map_or(&[], |it| &it.rivals)
    }

    #[inline]
    pub(super) fn former(&self, id: FeedId) -> &[(FeedId, Slice)] {
        &self.known[id.place()].former
    }

    pub(super) fn contested(&self) -> &FeedSet {
        &self.contested
    }

    /// Each with its elders, in an order that all replicas share.
    pub(super) fn newcomers(&self) -> impl Iterator<Item = &(FeedId, FeedSet)> {
        self.elders.values()
    }

    /// Whether any feed may have a copy.
    pub(super) fn has_any(&self) -> bool {
        !self.sharing.is_empty()
    }

    /// Whether it may have a copy, or be one.
    #[inline]
    pub(super) fn is_shared(&self, id: FeedId) -> bool {
        self.shared.contains(id)
    }

    /// Whether its collector left it out of its totals when it last sent sums.
    #[inline]
    pub(super) fn is_spare(&self, id: FeedId) -> bool {
        self.known[id.place()].is_spare
    }

    pub(super) fn has_any_at(&self, collector: CollectorId) -> bool {
        self.sharing.get(usize::from(collector)) == Some(&true)
    }

    /// Whether a feed may be the second copy of one that is still heard. Specimens are too few to show which has more.
    pub(super) fn is_second(&self, feed: Feed) -> bool {
        let is_second = |own: &Known| {
            let mut rivals = own.rivals.iter().map(|(id, _)| &self.known[id.place()]);
            rivals
                .any(|rival| rival.feed < feed && rival.sent[0].map(|sent| sent + 2 * SECOND) >= own.sent[0])
        };
        self.has_any() && self.ids.get(&feed).is_some_and(|id| is_second(&self.known[id.place()]))
    }

    /// How much later than any other feed its own may have a piece's records.
    pub(super) fn longest_guard(&self, piece: &Piece) -> Slice {
        self.rivals(piece.feed).iter().map(|(_, guard)| *guard).fold(GUARD, Slice::max)
    }

    /// Notes the newest slice in which a run's sums were sent. Returns its feed's number, and the last slice in which sums
    /// were sent that a rival had seconds ago, and may have been folded.
    pub(super) fn note(&mut self, feed: Feed, is_spare: bool, sent: Slice) -> (FeedId, Option<Slice>) {
        let id = self.number(feed);
        let own = &mut self.known[id.place()];
        let is_new = own.sent[0].is_none();
        self.version += u64::from(own.is_spare != is_spare);
        (own.sent[0], own.idle, own.is_spare) = (own.sent[0].max(Some(sent)), 0, is_spare);
        if is_new {
            self.heard.insert(feed);
            for kin in self.heard.range(feed.family()).copied().collect_vec() {
                self.review(kin);
                let id = self.ids[&kin];
                if self.contested.contains(id) {
                    self.share_with_rivals(id);
                }
            }
        }
        let had = |(rival, guard): &(FeedId, Slice)| Some(self.known[rival.place()].sent[2]? + guard);
        (id, self.rivals(id).iter().filter_map(had).max())
    }

    /// Call it every second and a half, so that what a rival had two calls ago is not yet folded.
    pub(super) fn age(&mut self) {
        let count = self.ids.len();
        self.ids.retain(|feed, id| {
            let known = &mut self.known[id.place()];
            known.sent = [known.sent[0], known.sent[0], known.sent[1]];
            known.idle += 1;
            if known.idle == MEMORY {
                self.heard.remove(feed);
                self.free.push(*id);
            }
            known.idle < MEMORY
        });
        if self.ids.len() < count {
            self.free.sort_unstable_by(|one, other| other.cmp(one));
            self.review_all();
        }
    }

    fn review_all(&mut self) {
        let relations = self.relations.clone();
        self.contested = FeedSet::default();
        let feeds = self.ids.keys().chain(relations.pairs.keys().map(|(feed, _)| feed));
        feeds.copied().sorted_unstable().dedup().for_each(|feed| self.review(feed));
        relations.elders.keys().for_each(|feed| _ = self.review_elders(*feed));
        self.find_shared();
    }
}

/// The keys whose values differ, each with its new one.
fn changes<'a, K: Ord + Copy, V: PartialEq>(
    old: &'a BTreeMap<K, V>,
    new: &'a BTreeMap<K, V>,
) -> impl Iterator<Item = (K, Option<&'a V>)> {
    let both = old.iter().merge_join_by(new, |was, is| was.0.cmp(is.0)).map(|it| it.left_and_right());
    both.filter(|(was, is)| was != is).filter_map(|(was, is)| Some((*was.or(is)?.0, is.map(|(_, it)| it))))
}
