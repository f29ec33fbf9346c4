//! Puts the alarms' sums and totals in their logs, and tells the tracks of them.
//!
//! Nearly all of the cost is in waiting for memory, and a storm brings millions a second. So each step is taken for a whole
//! batch before the next, and a large one is sorted, so that a node is fetched once for all collectors' pieces.

use floodwall_model::Time;
use floodwall_wire::alarm::TOTAL_SLICES;
use ipnet::IpNet;

use super::Detector;
use super::series::Piece;
use super::track::{Test, Track};
use super::tree::{Node, wider};
use crate::crew::{SUMS, each_of, spread};
use crate::is_wide;

/// The end of a log is fetched so many pieces ahead.
const AHEAD: usize = 6;
/// A batch of so many pieces is sorted onto so many shelves, each of whose nodes fit the processor's cache.
const LARGE_BATCH: usize = 4096;
const SHELVES: usize = 128;
/// Its memory is kept for this long.
const KEPT_MS: i64 = 5000;

/// What a piece's alarm says of it.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    /// The version of the rule set by which it is marked.
    pub(super) marked_by: u64,
    /// It has waited so long that it is not logged if its flood is proved already.
    pub(super) is_stale: bool,
    pub(super) is_spare: bool,
    /// Its collector's totals may hold another's records too.
    pub(super) is_doubled: bool,
}

/// A piece on its way to a log.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub(super) piece: Piece,
    pub(super) is_backfill: bool,
    pub(super) terms: Terms,
    /// That of its host's prefix, or of a total's target.
    length: u8,
    /// That of its node, once it is settled.
    place: u32,
    is_logged: bool,
}

impl Arrival {
    pub(super) fn new(piece: Piece, to: IpNet, is_backfill: bool, terms: Terms) -> Self {
        Self { piece, is_backfill, terms, length: to.prefix_len(), place: 0, is_logged: true }
    }

    fn is_total(&self) -> bool {
        self.piece.is_total()
    }

    /// Whether it may be of the seconds after an excerpt. A stale alarm does not mark those as lacking, so it must be logged.
    fn may_follow_excerpt(&self, track: &Track) -> bool {
        let is_past =
            if self.is_total() { i64::from(self.piece.lag) > TOTAL_SLICES + 1 } else { self.is_backfill };
        is_past && track.excerpt.is_some() && !self.terms.is_doubled
    }

    /// Returns when a track must be judged, and whether the piece is no part of any wider target's traffic.
    #[inline]
    fn note(&self, track: &mut Track, now: Time) -> (Option<Time>, bool) {
        let due = track.add(&self.piece.share, self.is_backfill, now);
        let is_covered = self.piece.share.tag.is_answered_by(track.covered(Test::Chosen));
        (due.filter(|due| track.due.is_none_or(|planned| *due < planned)), is_covered)
    }
}

/// Some nodes, and what is for them.
struct Shelf<'n, 'a> {
    first: usize,
    nodes: &'n mut indexmap::map::Slice<IpNet, Node>,
    arrivals: &'a [Arrival],
    /// The tracks that have become due, and when.
    due: Vec<(Time, IpNet)>,
    /// The arrivals that wider targets must hear of.
    rest: Vec<&'a Arrival>,
}

impl Shelf<'_, '_> {
    fn file(&mut self, now: Time) {
        for (nth, arrival) in self.arrivals.iter().enumerate() {
            if let Some(later) = self.arrivals.get(nth + AHEAD) {
                self.nodes[later.place as usize - self.first].log.prefetch_end();
            }
            let place = self.nodes.get_index_mut(arrival.place as usize - self.first);
            let (prefix, node) = place.expect("it is for this shelf");
            if arrival.is_logged || node.track.as_ref().is_some_and(|it| arrival.may_follow_excerpt(it)) {
                node.log.push(arrival.piece);
            }
            let (due, is_covered) = node.track.as_mut().map_or((None, false), |it| arrival.note(it, now));
            let goes_on = node.has_wider && !is_covered && !arrival.is_total();
            self.rest.extend(goes_on.then_some(arrival));
            if let Some((track, due)) = node.track.as_mut().zip(due) {
                track.due = Some(due);
                self.due.push((due, *prefix));
            }
        }
    }
}

/// Room for a large batch, which is kept while those come.
#[derive(Default)]
pub(super) struct Sorter {
    sorted: Vec<Arrival>,
    used_at: Time,
}

impl Sorter {
    /// Each shelf's arrivals, in the order of their coming. A shelf has two to the power of `bits` nodes.
    fn sort(&mut self, arrivals: &[Arrival], bits: u32) -> Vec<&[Arrival]> {
        let (shelf_of, mut counts) = (|it: &Arrival| it.place as usize >> bits, [0; SHELVES]);
        arrivals.iter().for_each(|it| counts[shelf_of(it)] += 1);
        let mut sum = 0;
        let mut next = counts.map(|count| {
            sum += count;
            sum - count
        });
        self.sorted.extend_from_slice(arrivals.get(self.sorted.len()..).unwrap_or_default());
        for arrival in arrivals {
            self.sorted[next[shelf_of(arrival)]] = *arrival;
            next[shelf_of(arrival)] += 1;
        }
        next.into_iter().zip(counts).map(|(end, count)| &self.sorted[end - count..end]).collect()
    }
}

impl Detector {
    pub(super) fn file(&mut self) {
        let (mut arrivals, mut sorter) = (std::mem::take(&mut self.pieces), std::mem::take(&mut self.sorter));
        let answered = self.collectors.answered_by_all(self.now);
        arrivals.retain_mut(|arrival| self.settle_place(arrival, answered));
        let (now, mut each) = (self.now, self.tree.nodes.len());
        let by_shelf = if arrivals.len() < LARGE_BATCH {
            vec![&arrivals[..]]
        } else {
            (each, sorter.used_at) = (each.div_ceil(SHELVES).next_power_of_two(), now);
            sorter.sort(&arrivals, each.ilog2())
        };
        let (mut shelves, mut nodes) = (Vec::new(), self.tree.nodes.as_mut_slice());
        for (nth, arrivals) in by_shelf.into_iter().enumerate() {
            let (own, others) = nodes.split_at_mut(each.min(nodes.len()));
            let shelf = Shelf { first: nth * each, nodes: own, arrivals, due: Vec::new(), rest: Vec::new() };
            shelves.extend((!arrivals.is_empty()).then_some(shelf));
            nodes = others;
        }
        let shelves_a_thread = each_of(shelves.len(), arrivals.len(), SUMS);
        spread(&mut shelves, shelves_a_thread, |shelf| shelf.file(now));
        let (due, rest): (Vec<_>, Vec<_>) = shelves.into_iter().map(|shelf| (shelf.due, shelf.rest)).unzip();
        due.into_iter().flatten().for_each(|(due, target)| self.agenda.enter(target, due));
        rest.into_iter().flatten().for_each(|arrival| self.tell_wider(arrival));
        arrivals.clear();
        if sorter.sorted.is_empty() || now.ms_since(sorter.used_at) < KEPT_MS {
            (self.pieces, self.sorter) = (arrivals, sorter);
        }
        self.file_descriptions();
    }

    #[inline]
    fn direct(&self, arrival: &mut Arrival, place: usize) {
        let (is_total, tag) = (arrival.is_total(), &mut arrival.piece.share.tag);
        // What has got past a rule's earlier matches need not get past its present ones.
        if !is_total && tag.passes() && arrival.terms.marked_by < self.tree.nodes[place].marked_from {
            *tag = tag.marked(false, tag.is_hit());
        }
        // A replica that is behind logs nothing of the floods that it has proved, but for the totals of those that have no rule yet.
        let is_unanswered = |track: &Track| track.proved[Test::Chosen as usize].is_some();
        arrival.is_logged = match is_total {
            _ if !arrival.terms.is_stale => true,
            true => self.tree.nodes[place].track.as_ref().is_some_and(is_unanswered),
            false => !self.tree.is_covered(place, *tag),
        };
        arrival.place = place as u32;
    }

    /// Finds a piece's node, and makes one for a host that has none. False if there is none, or the piece may be a copy.
    #[inline]
    fn settle_place(&mut self, arrival: &mut Arrival, answered: u32) -> bool {
        let Terms { is_spare, is_doubled, .. } = arrival.terms;
        let (host, customers) = (arrival.piece.host, &self.plan.customers);
        let to = IpNet::new_assert(host, arrival.length);
        let place = self.tree.find(to).or_else(|| {
            let id = customers.owner(host).filter(|_| !arrival.is_total())?;
            Some(self.tree.place_around(host, customers.row(id)))
        });
        let Some(place) = place else { return false };
        self.direct(arrival, place);
        let piece = &arrival.piece;
        if arrival.is_total() {
            arrival.is_logged &= !is_doubled;
            if is_doubled || is_wide(to) {
                self.tree.mute(place, &piece.share);
            }
            return true;
        }
        let totalled =
            (is_spare || is_doubled).then(|| self.totalled_copy(piece, place, is_spare, answered)).flatten();
        if let Some(totalled) = totalled.filter(|_| !is_spare) {
            self.tree.mute(totalled, &piece.share);
        }
        if is_spare && totalled.is_some() {
            self.tree.nodes[place].log.refused.note(piece);
        }
        totalled.is_none()
    }

    fn tell_wider(&mut self, arrival: &Arrival) {
        let Some((prefix, node)) = self.tree.nodes.get_index(arrival.place as usize) else {
            return;
        };
        _ = wider(*prefix, node.row).any(|target| {
            self.tree.track(target).is_some_and(|track| {
                let (due, is_covered) = arrival.note(track, self.now);
                due.into_iter().for_each(|due| self.agenda.add(target, track, due));
                is_covered
            })
        });
    }
}
