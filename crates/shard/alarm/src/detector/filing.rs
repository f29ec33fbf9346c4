//! Puts the alarms' sums and totals in their logs, and tells the tracks of them.
//!
//! Nearly all of the cost is in waiting for memory, and a storm brings millions a second. So each step is taken for a whole
//! batch before the next, and a large one is divided among threads by node.

use floodwall_model::Time;
use floodwall_wire::alarm::TOTAL_SLICES;
use ipnet::IpNet;
use prefetch_index::prefetch_index;

use super::Detector;
use super::series::Piece;
use super::track::{Test, Track};
use super::tree::{Node, wider};
use crate::crew::{SUMS, parts, spread};
use crate::is_wide;

/// The end of a log is fetched so many pieces ahead, and its node twice as many.
const AHEAD: usize = 6;
/// The nodes are cut into this many shelves for each thread, since a storm's new ones lie side by side.
const SHELVES: usize = 16;

/// What a piece's alarm says of it.
#[derive(Clone, Copy, Default)]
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
    /// Its host, or a total's target.
    to: IpNet,
    /// That of its node.
    place: Option<usize>,
    is_logged: bool,
}

impl Arrival {
    pub(super) fn new(piece: Piece, to: IpNet, is_backfill: bool) -> Self {
        Self { piece, is_backfill, terms: Terms::default(), to, place: None, is_logged: true }
    }

    fn is_total(&self) -> bool {
        self.piece.source == Piece::TOTAL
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
struct Shelf<'a> {
    nodes: &'a mut indexmap::map::Slice<IpNet, Node>,
    /// Each with the place of its node among those.
    arrivals: Vec<(usize, &'a Arrival)>,
    /// The tracks that have become due, and when.
    due: Vec<(Time, IpNet)>,
    /// The arrivals that wider targets must hear of.
    rest: Vec<&'a Arrival>,
}

impl Shelf<'_> {
    #[inline]
    fn prefetch_after(&self, nth: usize) {
        if let Some(&(place, arrival)) = self.arrivals.get(nth + 2 * AHEAD) {
            (0..2).for_each(|end| prefetch_index(std::slice::from_ref(arrival), end));
            prefetch_index(std::slice::from_ref(&self.nodes[place].log), 0);
            prefetch_index(std::slice::from_ref(&self.nodes[place].has_wider), 0);
            self.nodes[place].track.iter().for_each(Track::prefetch);
        }
        if let Some((place, _)) = self.arrivals.get(nth + AHEAD) {
            self.nodes[*place].log.prefetch_end();
        }
    }

    fn file(&mut self, now: Time) {
        for (nth, (place, arrival)) in self.arrivals.iter().enumerate() {
            self.prefetch_after(nth);
            let (prefix, node) = self.nodes.get_index_mut(*place).expect("it is for this shelf");
            if arrival.is_logged || node.track.as_ref().is_some_and(|it| arrival.may_follow_excerpt(it)) {
                node.log.push(arrival.piece);
            }
            let (due, is_covered) = node.track.as_mut().map_or((None, false), |it| arrival.note(it, now));
            let goes_on = node.has_wider && !is_covered && !arrival.is_total();
            self.rest.extend(goes_on.then_some(*arrival));
            if let Some((track, due)) = node.track.as_mut().zip(due) {
                track.due = Some(due);
                self.due.push((due, *prefix));
            }
        }
    }
}

fn shelves_for(pieces: usize) -> usize {
    Some(parts(pieces, SUMS)).filter(|threads| *threads > 1).map_or(1, |threads| SHELVES * threads)
}

impl Detector {
    pub(super) fn file(&mut self) {
        let mut arrivals = std::mem::take(&mut self.pieces);
        arrivals.iter_mut().for_each(|arrival| self.settle_place(arrival));
        let (now, each) = (self.now, self.tree.nodes.len().div_ceil(shelves_for(arrivals.len())).max(1));
        let (mut shelves, mut nodes) = (Vec::new(), self.tree.nodes.as_mut_slice());
        while !nodes.is_empty() {
            let (own, others) = nodes.split_at_mut(each.min(nodes.len()));
            shelves.push(Shelf { nodes: own, arrivals: Vec::new(), due: Vec::new(), rest: Vec::new() });
            nodes = others;
        }
        for (arrival, place) in arrivals.iter().filter_map(|it| Some((it, it.place?))) {
            shelves[place / each].arrivals.push((place % each, arrival));
        }
        spread(&mut shelves, SHELVES, |shelf| shelf.file(now));
        shelves
            .iter()
            .flat_map(|shelf| &shelf.due)
            .for_each(|(due, target)| self.agenda.enter(*target, *due));
        let rest = Vec::from_iter(shelves.iter().flat_map(|shelf| &shelf.rest).map(|arrival| **arrival));
        rest.iter().for_each(|arrival| self.tell_wider(arrival));
        arrivals.clear();
        self.pieces = arrivals;
    }

    #[inline]
    fn direct(&self, arrival: &mut Arrival, place: usize) {
        let (is_total, tag) = (arrival.is_total(), &mut arrival.piece.share.tag);
        // What has got past a rule's earlier matches need not get past its present ones.
        if !is_total && tag.passes() && arrival.terms.marked_by < self.tree.nodes[place].marked_from {
            *tag = tag.marked(false, tag.is_hit());
        }
        // A replica that is behind logs nothing of the floods that it has proved.
        arrival.is_logged = !arrival.terms.is_stale || !(is_total || self.tree.is_covered(place, *tag));
        arrival.place = Some(place);
    }

    /// Finds a piece's node, makes one for a host that has none, and takes out what may be a copy.
    #[inline]
    fn settle_place(&mut self, arrival: &mut Arrival) {
        let Terms { is_spare, is_doubled, .. } = arrival.terms;
        let (host, customers) = (arrival.piece.host, &self.plan.customers);
        if let Some(place) = self.tree.find(arrival.to) {
            self.direct(arrival, place);
        } else if !arrival.is_total()
            && let Some(id) = customers.owner(host)
        {
            let place = self.tree.place_around(host, customers.row(id));
            self.direct(arrival, place);
        }
        let (Some(place), piece) = (arrival.place, &arrival.piece) else { return };
        if arrival.is_total() {
            arrival.is_logged &= !is_doubled;
            if is_doubled || is_wide(arrival.to) {
                self.tree.mute(place, &piece.share);
            }
        } else if let Some(totalled) =
            (is_spare || is_doubled).then(|| self.totalled_copy(piece, place, is_spare)).flatten()
        {
            if !is_spare {
                self.tree.mute(totalled, &piece.share);
            }
            arrival.place = None;
        }
    }

    fn tell_wider(&mut self, arrival: &Arrival) {
        let Some((prefix, node)) = arrival.place.and_then(|place| self.tree.nodes.get_index(place)) else {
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
