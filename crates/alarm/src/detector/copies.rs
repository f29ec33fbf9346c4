//! Keeps a router that exports to two collectors from counting twice.
//!
//! Either collector's copy is a lower bound on a target's traffic. So both are kept, and whenever a log is read, the
//! copy that has the most in it counts. Nothing waits for the other copy, and a collector's death loses nothing.
//! The past does not say where its traffic came from, so no copy may stay or come once its rival has been folded.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use floodwall_wire::dual::Source;
use foldhash::{HashMap, HashSet};

use super::CollectorId;
use super::series::{Piece, Slice};
use crate::SECOND;

/// More than two collectors' estimates of one time of sending differ by.
const GUARD: Slice = SECOND / 2;
/// How many calls of [`Copies::age`] a collector is remembered for.
const MEMORY: u8 = 240;

struct Receiver {
    collector: CollectorId,
    /// Its newest time of sending: now, at the last ageing and at the one before.
    sent: [Option<Slice>; 3],
    idle: u8,
}

#[derive(Default)]
pub(super) struct Copies {
    receivers: HashMap<Source, Vec<Receiver>>,
    /// The sources that have several receivers.
    shared: HashSet<Source>,
    /// The pairs of collectors, the lower first, that get different records from one source, as behind a load balancer.
    pub(super) distinct: BTreeSet<(Source, CollectorId, CollectorId)>,
}

impl Copies {
    fn are_rivals(&self, source: Source, one: CollectorId, other: CollectorId) -> bool {
        one != other && !self.distinct.contains(&(source, one.min(other), one.max(other)))
    }

    /// Notes the newest slice in which a run's sums were sent. Returns the last in which sums were sent that a rival had
    /// seconds ago, and may have been folded.
    pub(super) fn note(&mut self, source: Source, collector: CollectorId, sent: Slice) -> Option<Slice> {
        let receivers = self.receivers.entry(source).or_default();
        let place =
            receivers.iter().position(|receiver| receiver.collector == collector).unwrap_or_else(|| {
                receivers.push(Receiver { collector, sent: [None; 3], idle: 0 });
                receivers.len() - 1
            });
        let own = &mut receivers[place];
        (own.sent[0], own.idle) = (own.sent[0].max(Some(sent)), 0);
        if receivers.len() == 1 {
            return None;
        }
        self.shared.insert(source);
        let rivals =
            self.receivers[&source].iter().filter(|it| self.are_rivals(source, collector, it.collector));
        rivals.filter_map(|rival| Some(rival.sent[2]? + GUARD)).max()
    }

    /// Call it every second and a half, so that what a rival had two calls ago is not yet folded.
    pub(super) fn age(&mut self) {
        self.receivers.retain(|_, receivers| {
            receivers.retain_mut(|receiver| {
                receiver.sent = [receiver.sent[0], receiver.sent[0], receiver.sent[1]];
                receiver.idle += 1;
                receiver.idle < MEMORY
            });
            !receivers.is_empty()
        });
        self.shared.retain(|source| self.receivers.get(source).is_some_and(|receivers| receivers.len() > 1));
    }

    /// The copies that do not count among these pieces.
    fn left_out(&self, pieces: &VecDeque<Piece>) -> BTreeSet<(Source, CollectorId)> {
        if self.shared.is_empty() {
            return BTreeSet::new();
        }
        let mut packets = BTreeMap::<_, f32>::new();
        for piece in pieces.iter().filter(|piece| self.shared.contains(&piece.source)) {
            // A copy that its collector doubts is worth less than one that is evidence.
            let weight = if piece.share.tag.is_doubted() { 0.5 } else { 1.0 };
            *packets.entry((piece.source, piece.collector)).or_default() += piece.share.sums[0] * weight;
        }
        let is_beaten = |((source, collector), own): &(&(Source, CollectorId), &f32)| {
            let mut others = packets.range((*source, 0)..=(*source, CollectorId::MAX));
            others.any(|((_, other), theirs)| {
                (theirs, collector) > (own, other) && self.are_rivals(*source, *collector, *other)
            })
        };
        packets.iter().filter(is_beaten).map(|(copy, _)| *copy).collect()
    }

    /// The pieces that count.
    pub(super) fn once<'a>(&self, pieces: &'a VecDeque<Piece>) -> impl Iterator<Item = &'a Piece> + use<'a> {
        let left_out = self.left_out(pieces);
        pieces
            .iter()
            .filter(move |piece| left_out.is_empty() || !left_out.contains(&(piece.source, piece.collector)))
    }

    /// Picks the pieces that must go before the first `due` are folded, if any must: all other copies of those.
    pub(super) fn rivals_of_first(
        &self,
        pieces: &VecDeque<Piece>,
        due: usize,
    ) -> Option<impl Fn(usize, &Piece) -> bool + use<>> {
        let left_out = Some(self.left_out(pieces)).filter(|left_out| !left_out.is_empty())?;
        let is_left_out = move |piece: &Piece| left_out.contains(&(piece.source, piece.collector));
        let mut folded = BTreeMap::<Source, Slice>::new();
        for piece in pieces.range(..due).filter(|piece| !is_left_out(piece)) {
            folded
                .entry(piece.source)
                .and_modify(|sent| *sent = piece.sent().max(*sent))
                .or_insert(piece.sent());
        }
        let is_near =
            move |piece: &Piece| folded.get(&piece.source).is_some_and(|sent| piece.sent() <= sent + GUARD);
        Some(move |place, piece: &Piece| is_left_out(piece) && (place < due || is_near(piece)))
    }
}
