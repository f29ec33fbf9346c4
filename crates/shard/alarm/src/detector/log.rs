//! The exact sums that have come for one prefix: as they came for a few seconds, and then ever more coarsely.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::hash::{Hash, Hasher};
use std::ops::{BitXor, Range};
use std::sync::{Arc, Mutex};

use floodwall_wire::alarm::Tag;
use foldhash::HashMap;
use ipnet::IpNet;
use itertools::Itertools;
use prefetch_index::prefetch_index;
use rangemap::RangeSet;

use super::copies::Copies;
use super::outline::{Outline, STRIDE};
use super::series::{Age, Amount, Grade, Piece, Series, Share, Slice, extent, second_of, slices_of};
use super::shortfall::Refused;
use super::thin::{self, Thin};
use super::weighing::Fate;
pub(super) use crate::HORIZON;
use crate::combiner::Combiner;
use crate::scale::Scale;
use crate::{SECOND, bits_of};

/// A piece stays recent for this many foldings.
const RECENT_FOLDS: usize = 3;
/// With fewer recent pieces than this, an outline is not worth its memory.
pub(super) const OUTLINED: usize = 8 * STRIDE;
/// The past is kept by this many slices at first, so that a late router's half of a burst still meets the other.
pub(super) const TENTH: Slice = SECOND / 10;
/// That is for this long, and every so many foldings the rest is added up by the second.
const FINE: Slice = 20 * SECOND;
const FOLDS_PER_COARSENING: u8 = 4;

/// All that the past keeps of a piece's time and kind.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Placing {
    start: Slice,
    end: Slice,
    slack: u16,
    margin: u16,
    caution: [u8; 2],
    thin: Thin,
    kind: (Tag, Grade),
}

impl Hash for Placing {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        let (Tag(tag), grade) = self.kind;
        state.write_u64(
            u64::from(self.start as u16) << 48
                | u64::from(self.end as u16) << 32
                | u64::from(self.slack) << 16
                | u64::from(tag) << 8
                | u64::from(self.thin.0),
        );
        grade.hash(state);
    }
}

/// Traffic by the narrower prefix that it is kept under, if any.
type Folded = Combiner<(Option<IpNet>, Placing), Amount>;

thread_local! {
    /// Kept from one folding to the next for its memory.
    static FOLDED: RefCell<Folded> = RefCell::default();
}

/// The past of a log's prefix, or of a narrower one that may have to be set aside.
#[derive(Clone)]
struct Past {
    to: IpNet,
    shares: Vec<Share>,
    /// No share lies in this slice or a later one.
    end: Slice,
}

#[derive(Default)]
pub(super) struct Log {
    /// In the order of their coming.
    recent: VecDeque<Piece>,
    /// How many of them there were at each of the last foldings, the oldest first.
    marks: [usize; RECENT_FOLDS - 1],
    outline: Mutex<Option<Box<Outline>>>,
    /// In the order of their prefixes. A copy of the log shares it until it changes.
    past: Arc<Vec<Past>>,
    folds: u8,
    /// Some of the past before this slice has been forgotten early.
    pub(super) forgot_before: Option<Slice>,
    /// The slices in which the past lacks what only a copy that was left out had.
    pub(super) short: RangeSet<Slice>,
    /// Those in which it has been refused a spare copy's pieces.
    pub(super) refused: Refused,
}

impl Clone for Log {
    fn clone(&self) -> Self {
        Self {
            recent: self.recent.clone(),
            outline: Mutex::default(),
            past: self.past.clone(),
            short: self.short.clone(),
            refused: self.refused.clone(),
            ..*self
        }
    }
}

impl Log {
    /// How many pieces and shares it has.
    pub(super) fn len(&self) -> usize {
        self.recent.len() + self.past.iter().map(|past| past.shares.len()).sum::<usize>()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.recent.is_empty() && self.past.is_empty()
    }

    pub(super) fn recent(&self) -> &VecDeque<Piece> {
        &self.recent
    }

    /// The recent pieces that lie in some slices, if only in part.
    pub(super) fn recent_in(&self, slices: Range<Slice>) -> impl Iterator<Item = &Piece> {
        let start = match self.recent.len() {
            ..OUTLINED => 0,
            _ => self.with_outline(|outline| outline.start(&self.recent, slices.start)),
        };
        self.recent
            .range(start..)
            .filter(move |it| it.share.last >= slices.start && it.share.first() < slices.end)
    }

    pub(super) fn with_outline<T>(&self, read: impl FnOnce(&mut Outline) -> T) -> T {
        match self.recent.len() {
            ..OUTLINED => read(&mut Outline::default()),
            _ => read(self.outline.lock().expect("a panic ends the process").get_or_insert_default()),
        }
    }

    #[inline]
    pub(super) fn push(&mut self, piece: Piece) {
        if self.recent.len() == self.recent.capacity() {
            self.recent.reserve_exact(self.recent.len() / 2 + 4);
        }
        self.recent.push_back(piece);
    }

    #[inline]
    pub(super) fn prefetch_end(&self) {
        let (front, back) = self.recent.as_slices();
        let last = if back.is_empty() { front } else { back };
        prefetch_index(last, last.len() + 1);
    }

    /// Takes out the recent pieces that `is_wanted` picks by their place and content.
    pub(super) fn take(&mut self, is_wanted: impl Fn(usize, &Piece) -> bool) -> Vec<Piece> {
        let (mut taken, mut place, marks) = (Vec::new(), 0, self.marks);
        self.recent.retain(|piece| {
            let goes = is_wanted(place, piece);
            if goes {
                taken.push(*piece);
                self.marks.iter_mut().zip(marks).for_each(|(mark, was)| *mark -= usize::from(place < was));
            }
            place += 1;
            !goes
        });
        if !taken.is_empty() {
            self.outline = Mutex::default();
        }
        taken
    }

    /// Whether any of the past lies in this slice or a later one.
    pub(super) fn has_past_from(&self, slice: Slice) -> bool {
        self.past.iter().any(|past| slice < past.end)
    }

    /// The slice before which all of the past lies, if there is any.
    pub(super) fn past_end(&self) -> Option<Slice> {
        self.past.iter().map(|past| past.end).max()
    }

    /// The shares of the past that reach `from`, with what each went to.
    pub(super) fn past_from(&self, from: Slice) -> impl Iterator<Item = (IpNet, &Share)> {
        let parts = self.past.iter().filter(move |past| from < past.end);
        let shares = parts.flat_map(|past| past.shares.iter().map(|share| (past.to, share)));
        shares.filter(move |(_, share)| share.last >= from)
    }

    /// Nothing in it is known to get past the rules any longer.
    pub(super) fn unmark(&mut self) {
        let past = Arc::make_mut(&mut self.past).iter_mut().flat_map(|past| &mut past.shares);
        for Share { tag, .. } in self.recent.iter_mut().map(|piece| &mut piece.share).chain(past) {
            *tag = tag.marked(false, tag.is_hit());
        }
    }

    /// Forgets the past of all that lies inside a prefix.
    pub(super) fn forget(&mut self, prefix: IpNet) {
        let forgotten = Arc::make_mut(&mut self.past).extract_if(.., |past| prefix.contains(&past.to));
        self.forgot_before = self.forgot_before.max(forgotten.map(|past| past.end).max());
    }

    /// The prefixes of some length whose recent pieces have at least the load that `least` gives for that of all.
    pub(super) fn heavy(&self, length: u8, scale: &Scale, least: impl Fn(f32) -> f32) -> Vec<IpNet> {
        let load = |Piece { share, .. }: &Piece| scale.load(share.tag.class(), share.sums);
        let cell = |Piece { host, .. }: &Piece| {
            let host_bits = IpNet::from(*host).prefix_len().saturating_sub(length);
            let bits = bits_of(*host).unbounded_shr(host_bits.into());
            (bits as u64 ^ (bits >> 64) as u64).to_le_bytes().into_iter().fold(0, BitXor::bitxor) as usize
        };
        // Few are heavy, and those that share a light cell are not.
        let (mut cells, mut sums) = ([0.0; 256], HashMap::<_, f32>::default());
        self.recent.iter().for_each(|piece| cells[cell(piece)] += load(piece));
        let least = least(cells.iter().sum());
        if cells.iter().any(|sum| *sum >= least) {
            for piece in self.recent.iter().filter(|piece| cells[cell(piece)] >= least) {
                *sums.entry(IpNet::new_assert(piece.host, length).trunc()).or_default() += load(piece);
            }
        }
        sums.into_iter().filter(|(_, sum)| *sum >= least).map(|(prefix, _)| prefix).collect()
    }

    /// Moves the oldest of the recent pieces to the past. Each goes under the log's own prefix, or under the narrower one that
    /// is given for what it went to. Call it every two seconds.
    pub(super) fn fold(
        &mut self,
        copies: &Copies,
        now: Slice,
        part_of: (IpNet, impl Fn(IpNet) -> Option<IpNet>),
    ) {
        if let Some(fates) = copies.fates(self, self.marks[0]) {
            let with = |fate: Fate| {
                self.recent.iter().zip(&fates).filter(move |(_, it)| **it == fate).map(|(piece, _)| piece)
            };
            let short = copies.unmatched(self, with(Fate::Goes).collect(), with(Fate::Counts));
            self.short.extend(short);
            self.take(|place, _| fates[place] == Fate::Goes);
        }
        let due = self.marks[0];
        if let Ok(Some(outline)) = self.outline.get_mut() {
            outline.forget(&self.recent, due);
        }
        FOLDED.with_borrow_mut(|sums| self.move_to_past(due, part_of, sums));
        self.marks = [self.marks[1] - due, self.recent.len()];
        self.folds = (self.folds + 1) % FOLDS_PER_COARSENING;
        if self.folds == 0 {
            let parts = Arc::make_mut(&mut self.past);
            parts.iter_mut().for_each(|past| past.coarsen(now));
            parts.retain(|past| !past.shares.is_empty());
            self.short.remove(Slice::MIN..now - HORIZON);
        }
        if self.recent.len() < self.recent.capacity() / 4 {
            self.recent.shrink_to(2 * self.recent.len());
        }
    }

    fn move_to_past(
        &mut self,
        due: usize,
        (prefix, part_of): (IpNet, impl Fn(IpNet) -> Option<IpNet>),
        sums: &mut Folded,
    ) {
        let tenth = |slice: Slice| slice.div_euclid(TENTH) * TENTH;
        for piece @ Piece { share, .. } in self.recent.drain(..due) {
            let (start, end) = match share.slack {
                0 => (tenth(share.first()), tenth(share.last) + TENTH),
                _ => (share.first(), share.last + 1),
            };
            let placing = Placing {
                start,
                end,
                slack: share.slack,
                margin: share.margin,
                caution: share.caution,
                thin: share.thin,
                kind: share.kind(),
            };
            *sums.entry((part_of(piece.to(prefix)), placing)) += share.amount();
        }
        let parts = Arc::make_mut(&mut self.past);
        for ((to, Placing { start, end, slack, margin, caution, thin, kind }), amount) in
            sums.entries().iter().copied()
        {
            let to = to.unwrap_or(prefix);
            let place = parts.binary_search_by_key(&to, |past| past.to).unwrap_or_else(|place| {
                parts.reserve_exact(1);
                parts.insert(place, Past { to, shares: Vec::new(), end });
                place
            });
            parts[place].push(Share {
                slack,
                margin,
                caution,
                thin,
                ..Share::new(start..end, kind, Age::Past, amount)
            });
        }
        sums.clear();
    }
}

impl Past {
    /// Adds up by the second whatever began before the fine part of the past, and forgets what is beyond the horizon.
    fn coarsen(&mut self, now: Slice) {
        let oldest = slices_of(second_of(now - HORIZON)).start;
        self.shares.retain(|share| share.last >= oldest);
        let is_due = |share: &Share| share.age == Age::Past && share.first() < now - FINE;
        let loose = self.shares.extract_if(.., |share| is_due(share) && share.slack > 0).collect_vec();
        self.coarsen_loose(&loose, oldest);
        let Some(from) = self.shares.iter().filter(|share| is_due(share)).map(Share::first).min() else {
            return;
        };
        let from = slices_of(second_of(from.max(oldest))).start;
        let mut due: Vec<Share> = self
            .shares
            .extract_if(.., |share| {
                is_due(share) || (share.age == Age::Second && share.slack == 0 && share.last >= from)
            })
            .collect();
        due.sort_by_key(|share| share.kind());
        for (kind, shares) in &due.iter().chunk_by(|share| share.kind()) {
            by_second(&shares.copied().collect_vec(), kind, from).for_each(|second| self.push(second));
        }
        self.shares.shrink_to(2 * self.shares.len());
    }

    /// Adds up samples with slack by the second in which their intervals close, and by their slack in whole seconds.
    fn coarsen_loose(&mut self, shares: &[Share], oldest: Slice) {
        let mut closed = BTreeMap::<_, Vec<Share>>::new();
        for share in shares {
            let alike =
                closed.entry((share.kind(), share.slack.next_multiple_of(SECOND as u16))).or_default();
            alike.extend(share.opened_and_closed(oldest).map(|(_, closed)| closed));
        }
        for ((kind, slack), shares) in closed {
            for second in by_second(&shares, kind, extent(&shares, oldest).start) {
                let length = second.length + slack;
                self.push(Share { length, slack: length, ..second });
            }
        }
    }

    fn push(&mut self, share: Share) {
        self.end = self.end.max(share.last + 1);
        self.shares.push(share);
    }
}

/// What some shares have in each second from that of `from` on, unless that is nothing.
fn by_second(shares: &[Share], kind: (Tag, Grade), from: Slice) -> impl Iterator<Item = Share> + use<> {
    let seconds = second_of(from)..=second_of(shares.iter().map(|share| share.last).fold(from, Slice::max));
    let range = slices_of(*seconds.start()).start..slices_of(*seconds.end()).end;
    let spread = Series::new(range.clone(), shares.iter());
    let readings = thin::readings(shares).map(|read| Series::new(range.clone(), read.iter())).collect_vec();
    seconds.map(slices_of).filter_map(move |slices| {
        let amount = Some(spread.span(slices.end, SECOND)).filter(|it| it.volume() != Default::default())?;
        let least = readings.iter().map(|read| read.span(slices.end, SECOND).0[0].sum).reduce(f64::min);
        let thin = least.map_or(Thin::NO, |least| Thin::of_sums(least, amount.0[0].sum));
        Some(Share { thin, ..Share::new(slices, kind, Age::Second, amount) })
    })
}
