//! Keeps a block from resting on records that two exports share, however small a part of either they are.
//!
//! Exports that are mostly the same are [copies](super::copies). Any others add up. So before a proof is sent, its target's own
//! pieces are compared by their prints. What two feeds share is taken out of the logs, and the target is judged again. The prints
//! come with the sums, so a flood that two real routers carry waits for nothing.
//!
//! Two feeds in one flood share records by chance too. But chance puts a record twice into one feed about as often as once into
//! each, and it takes few senders to do much.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use floodwall_model::{Plan, Print, Time};
use foldhash::{HashMap, HashSet};
use ipnet::IpNet;
use itertools::Itertools;

use super::feeds::FeedId;
use super::series::{Piece, Slice};
use super::tree::Tree;
use crate::SECOND;

/// So many senders must have a record once in each feed, beyond so many for each record that one feed has twice.
const SENDERS: (usize, usize) = (10, 4);
/// And at least this part of the lighter feed must be in the other. Less adds under a seventh to their sum.
const PART: f32 = 0.25;
/// Two collectors put one record no further apart than this.
const APART: Slice = 2 * SECOND;
/// A record that more feeds have is a common sender's.
const MOST_FEEDS: usize = 4;
/// For this long after two feeds have overlapped, one sender will do.
const KNOWN_MS: i64 = 60_000;

type Pair = [FeedId; 2];

/// When each pair of feeds last overlapped.
pub(super) type Overlapping = BTreeMap<Pair, Time>;

/// What two feeds have in common.
#[derive(Default)]
struct Common {
    records: Vec<u32>,
    /// Of the records that each has just once.
    senders: Vec<u16>,
    /// In each feed, the packets of those pieces, and their last slices.
    packets: [f32; 2],
    ends: [Vec<Slice>; 2],
}

/// The pieces that count twice.
#[derive(Clone, Default)]
pub(super) struct Overlap {
    pairs: Vec<Pair>,
    records: HashSet<(FeedId, u32)>,
    /// Two collectors add up different records, so any piece of several may hold shared ones in these slices.
    blends: HashMap<FeedId, RangeInclusive<Slice>>,
}

impl Overlap {
    /// Takes all of a target's recent pieces that count.
    pub(super) fn among(mut pieces: Vec<&Piece>, tree: &Tree, now: Time) -> Option<Self> {
        pieces.retain(|it| it.print != Print::NONE && !it.share.tag.is_doubted());
        pieces.sort_unstable_by_key(|it| (it.print.record(), it.feed));
        let (common, repeats) = compare(&pieces);
        if common.is_empty() {
            return None;
        }
        let by_feed = pieces.into_iter().into_group_map_by(|it| it.feed);
        // A target that many routers carry has few records at each. So the evidence of all kin goes together.
        let mut cases = BTreeMap::<Option<Pair>, Vec<_>>::new();
        for (pair, common) in &common {
            let span =
                |side: usize| common.ends[side].iter().copied().minmax().into_option().map(|it| it.0..=it.1);
            let [Some(one), Some(other)] = [0, 1].map(span) else { continue };
            let spans = [one, other];
            let packets = [0, 1].map(|side| {
                let own = by_feed[&pair[side]].iter().filter(|it| spans[side].contains(&it.share.last));
                own.map(|it| it.share.sums[0]).sum::<f32>()
            });
            let lighter = usize::from(packets[1] <= packets[0]);
            if common.packets[lighter] >= PART * packets[lighter] {
                let [one, other] = pair.map(|id| tree.copies.feed(id).kin);
                let case = cases.entry((one != other).then_some(*pair)).or_default();
                case.push((*pair, common, pair[lighter], spans[lighter].clone()));
            }
        }
        let mut found = Self::default();
        for (strangers, case) in cases {
            let senders = BTreeSet::from_iter(case.iter().flat_map(|(_, common, ..)| &common.senders)).len();
            let repeats = repeats.iter().filter(|(feed, _)| strangers.is_none_or(|pair| pair.contains(feed)));
            let by_chance = SENDERS.1 * repeats.map(|(_, count)| count).sum::<usize>();
            for (pair, common, lighter, span) in case {
                let is_known = tree.overlapping.get(&pair).is_some_and(|at| now.ms_since(*at) < KNOWN_MS);
                // Of three that share records, two may not each give way to the other.
                let is_free = pair.iter().all(|feed| !found.blends.contains_key(feed));
                if is_free && senders >= by_chance + if is_known { 1 } else { SENDERS.0 } {
                    found.pairs.push(pair);
                    found.records.extend(common.records.iter().map(|record| (lighter, *record)));
                    found.blends.insert(lighter, span);
                }
            }
        }
        (!found.pairs.is_empty()).then_some(found)
    }

    fn contains(&self, piece: &Piece) -> bool {
        let is_blended = || self.blends.get(&piece.feed).is_some_and(|span| span.contains(&piece.share.last));
        self.records.contains(&(piece.feed, piece.print.record()))
            || (piece.print.is_of_several() && is_blended())
    }

    /// Takes it out of some targets' logs. Their past goes too, since that does not say where its traffic came from.
    pub(super) fn take_out(&self, tree: &mut Tree, targets: &[IpNet], plan: &Plan, now: Time) {
        tree.overlapping.retain(|_, at| now.ms_since(*at) < KNOWN_MS);
        tree.overlapping.extend(self.pairs.iter().map(|pair| (*pair, now)));
        for (target, row) in targets.iter().filter_map(|it| Some((*it, plan.customers.row_around(*it)?))) {
            for prefix in tree.logs(target, row).map(|(prefix, _)| prefix).collect_vec() {
                tree.nodes[&prefix].log.take(|_, piece| target.contains(&piece.host) && self.contains(piece));
            }
            tree.forget_past(target, row);
        }
    }
}

/// Takes pieces in the order of their records and feeds. Returns what each pair shares, and how many records each feed alone has twice.
fn compare(pieces: &[&Piece]) -> (BTreeMap<Pair, Common>, HashMap<FeedId, usize>) {
    let (mut common, mut repeats) = (BTreeMap::<Pair, Common>::new(), HashMap::default());
    for alike in
        pieces.chunk_by(|one, next| one.print.record() == next.print.record()).filter(|it| it.len() > 1)
    {
        let feeds = alike.chunk_by(|one, next| one.feed == next.feed).take(MOST_FEEDS + 1).collect_vec();
        if let [[first, _]] = feeds[..] {
            *repeats.entry(first.feed).or_default() += 1;
        }
        for both in feeds.iter().array_combinations::<2>().filter(|_| feeds.len() <= MOST_FEEDS) {
            let is_lone = both.iter().all(|own| own.len() == 1);
            if is_lone && (both[0][0].share.last - both[1][0].share.last).abs() > APART {
                continue;
            }
            let (common, print) = (common.entry(both.map(|own| own[0].feed)).or_default(), alike[0].print);
            common.records.push(print.record());
            common.senders.extend(is_lone.then(|| print.sender()));
            for (side, own) in both.into_iter().enumerate() {
                common.packets[side] += own.iter().map(|it| it.share.sums[0]).sum::<f32>();
                common.ends[side].extend(own.iter().map(|it| it.share.last));
            }
        }
    }
    (common, repeats)
}
