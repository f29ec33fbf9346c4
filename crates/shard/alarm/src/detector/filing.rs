//! Puts an alarm's sums and totals in their logs, and tells the tracks of them.
//!
//! Nearly all of the cost is in waiting for memory, and a storm brings millions a second. So each step is taken for the whole
//! alarm before the next, and a large one is divided among threads: first by piece, and then by node.

use floodwall_model::Time;
use floodwall_wire::dual::Source;
use ipnet::IpNet;

use super::Detector;
use super::series::Piece;
use super::track::{Test, Track};
use super::tree::{Node, wider};
use crate::crew::{SUMS, parts, spread};
use crate::is_wide;

/// A piece on its way to a log.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub(super) piece: Piece,
    pub(super) is_backfill: bool,
    /// Its host, or a total's target.
    to: IpNet,
    /// That of its node.
    place: Option<usize>,
    is_logged: bool,
}

impl Arrival {
    pub(super) fn new(piece: Piece, to: IpNet, is_backfill: bool) -> Self {
        Self { piece, is_backfill, to, place: None, is_logged: true }
    }

    fn is_total(&self) -> bool {
        self.piece.source == Piece::TOTAL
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
    first: usize,
    nodes: &'a mut indexmap::map::Slice<IpNet, Node>,
    arrivals: Vec<&'a Arrival>,
    /// The arrivals after which their node is due, or that wider targets must hear of.
    rest: Vec<(&'a Arrival, Option<Time>, bool)>,
}

impl Shelf<'_> {
    fn file(&mut self, now: Time) {
        for arrival in &self.arrivals {
            let node = &mut self.nodes[arrival.place.expect("it is for this shelf") - self.first];
            if arrival.is_logged {
                node.log.push(arrival.piece);
            }
            let (due, is_covered) = node.track.as_mut().map_or((None, false), |it| arrival.note(it, now));
            let goes_on = node.has_wider && !is_covered && !arrival.is_total();
            self.rest.extend((due.is_some() || goes_on).then_some((*arrival, due, goes_on)));
        }
    }
}

impl Detector {
    /// `is_doubled` if their collector's totals may hold another's records too.
    pub(super) fn file(&mut self, arrivals: &mut [Arrival], spare: &[Source], is_doubled: bool) {
        spread(arrivals, SUMS, |arrival| {
            self.tree.find(arrival.to).into_iter().for_each(|place| self.direct(arrival, place));
        });
        for arrival in arrivals.iter_mut() {
            self.settle_place(arrival, spare.contains(&arrival.piece.source), is_doubled);
        }
        let (now, each) = (self.now, self.tree.nodes.len().div_ceil(parts(arrivals.len(), SUMS)).max(1));
        let (mut shelves, mut nodes) = (Vec::new(), self.tree.nodes.as_mut_slice());
        while !nodes.is_empty() {
            let (first, own) = (shelves.len() * each, each.min(nodes.len()));
            let (own, others) = nodes.split_at_mut(own);
            shelves.push(Shelf { first, nodes: own, arrivals: Vec::new(), rest: Vec::new() });
            nodes = others;
        }
        for (arrival, place) in arrivals.iter().filter_map(|it| Some((it, it.place?))) {
            shelves[place / each].arrivals.push(arrival);
        }
        spread(&mut shelves, 1, |shelf| shelf.file(now));
        let rest = Vec::from_iter(
            shelves.iter().flat_map(|shelf| &shelf.rest).map(|(it, due, on)| (**it, *due, *on)),
        );
        rest.iter().for_each(|(arrival, due, goes_on)| self.follow_up(arrival, *due, *goes_on));
    }

    #[inline]
    fn direct(&self, arrival: &mut Arrival, place: usize) {
        let (is_total, tag) = (arrival.is_total(), &mut arrival.piece.share.tag);
        // What has got past a rule's earlier matches need not get past its present ones.
        if !is_total && self.marked_by < self.tree.nodes[place].marked_from {
            *tag = tag.marked(false, tag.is_hit());
        }
        // A replica that is behind logs nothing of the floods that it has proved.
        arrival.is_logged = !self.is_skipping || !(is_total || self.tree.is_covered(place, *tag));
        arrival.place = Some(place);
    }

    /// Finds a node for a host that has none, and takes out what may be a copy.
    #[inline]
    fn settle_place(&mut self, arrival: &mut Arrival, is_spare: bool, is_doubled: bool) {
        let (host, customers) = (arrival.piece.host, &self.plan.customers);
        if arrival.place.is_none()
            && !arrival.is_total()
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

    fn follow_up(&mut self, arrival: &Arrival, due: Option<Time>, goes_on: bool) {
        let Some((prefix, node)) = arrival.place.and_then(|place| self.tree.nodes.get_index_mut(place))
        else {
            return;
        };
        if let Some((track, due)) = node.track.as_mut().zip(due) {
            self.agenda.add(*prefix, track, due);
        }
        _ = goes_on
            && wider(*prefix, node.row).any(|target| {
                self.tree.track(target).is_some_and(|track| {
                    let (due, is_covered) = arrival.note(track, self.now);
                    due.into_iter().for_each(|due| self.agenda.add(target, track, due));
                    is_covered
                })
            });
    }
}
