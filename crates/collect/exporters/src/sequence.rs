//! Follows one stream's sequence numbers to find what never arrived.
//!
//! A jump forwards leaves a *hole*, which a reordered datagram may still fill. Windows close a second or
//! more later, so a hole that is still open by then is a loss. A jump backwards is a restart.
//!
//! A jump forwards is a loss however often it happens, unless [`Numbering`] finds a way of counting that explains it.
//! Numbers that keep going back fit no way. They cannot show loss, so windows are partial until they make sense again
//! or the operator says that the router keeps no sequence.
//!
//! A replicator that filters cuts datagrams into *pieces*, which keep their header. They are one step together. What it leaves
//! out looks like loss, so a hole among pieces makes windows partial, but stands for no traffic.

use std::collections::VecDeque;

use floodwall_wire::tally::Loss;

use crate::gaps::{Lack, Reason};
use crate::numbering::{Numbering, Numbers};
use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::tallies::Tallies;

/// Steps in a row that prove the rule.
const PROOF: u32 = 24;
/// A stream's way of counting may still be learned in its first steps, so their holes are not yet counted as lost.
const TRIAL: u32 = 16;
/// This many restarts, each within `PROOF` steps of the last, are not restarts.
const STRIKES: u32 = 3;
/// A longer jump forwards is a restart at a random number.
const LONGEST_LOSS: u32 = 1 << 24;
/// A restarted counter is still below this when it is first heard.
const FRESH_COUNTER: u32 = 64;
/// How far, and for how long, a datagram may be overtaken by the first one heard.
const BEFORE_FIRST: (u32, Ms) = (4_096, 3 * SECOND);
/// A hole counts as lost in an exporter's health once it is this old.
pub(crate) const REORDERING: Ms = 2 * SECOND;
const MAX_HOLES: usize = 256;
/// A stream is taken to be filtered for this long after a piece, since many of its datagrams may need no cutting.
const FILTERED: Ms = 600 * SECOND;

/// Where a datagram stands among those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Order {
    Next,
    Late,
    Restart,
    /// The stream breaks its sequence rule.
    Unknown,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Rule {
    Unproved,
    Kept,
    Broken,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Lost,
    /// It follows a datagram whose records could not be counted, which may explain it.
    Uncounted,
    /// Whatever was sent just before a restart cannot be checked.
    Restart,
    /// The numbers fitted no way of counting.
    Senseless,
    /// A filter may have left it out.
    Filtered,
}

#[derive(Clone, Copy)]
struct Hole {
    kind: Kind,
    first: u32,
    /// Zero once nothing can fill it.
    missing: u32,
    /// Numbers not yet counted as lost in health.
    unreported: u32,
    sent: Span,
    part: f32,
}

impl Hole {
    fn holds(&self, number: u32) -> bool {
        number.wrapping_sub(self.first) < self.missing
    }

    fn piece(self, first: u32, missing: u32, sent: Span) -> Self {
        let part = self.part * missing as f32 / self.missing as f32;
        Self { first, missing, unreported: self.unreported.min(missing), sent, part, ..self }
    }
}

pub(crate) struct Sequence {
    rule: Rule,
    numbering: Numbering,
    /// The operator says that its numbers mean nothing.
    is_ignored: bool,
    steps: u32,
    /// A datagram has been lost since the last one with templates.
    may_lack_template: bool,
    first: (u32, Ms),
    last: Option<Numbers>,
    next: u32,
    /// How many numbers it has jumped over, whether or not they came later. It wraps.
    skipped: u32,
    run: u32,
    strikes: u32,
    /// When the newest in-order datagram arrived and was sent.
    last_arrived: Ms,
    last_sent: Ms,
    /// When a piece last arrived.
    cut_at: Ms,
    holes: VecDeque<Hole>,
    pub(crate) tallies: Tallies,
    /// How many numbers it has lately received in a second.
    per_second: f32,
    /// The earliest sending time whose lack has changed since it was last asked for.
    changed_from: Option<Ms>,
}

impl Sequence {
    pub(crate) fn new(first: u32, arrived: Ms) -> Self {
        Self {
            rule: Rule::Unproved,
            numbering: Numbering::default(),
            is_ignored: false,
            steps: 0,
            may_lack_template: false,
            first: (first, arrived),
            last: None,
            next: first,
            skipped: 0,
            run: 0,
            strikes: 0,
            last_arrived: arrived,
            last_sent: LONG_AGO,
            cut_at: LONG_AGO,
            holes: VecDeque::new(),
            tallies: Tallies::default(),
            per_second: 1.0,
            changed_from: None,
        }
    }

    /// Whether its numbers show neither order nor loss.
    pub(crate) fn is_broken(&self) -> bool {
        self.rule == Rule::Broken || self.is_ignored || self.numbering.is_constant()
    }

    /// Whether its datagrams are being cut up.
    pub(crate) fn is_cut(&self) -> bool {
        self.last_arrived - self.cut_at < FILTERED
    }

    /// See [`Numbers::joined`].
    #[inline]
    fn joined(&self, numbers: &Numbers) -> Option<Numbers> {
        self.last.as_ref().filter(|_| !self.is_broken())?.joined(numbers)
    }

    /// Another stream has shown at its socket, whose numbers may have been taken for its own.
    pub(crate) fn reopen_numbering(&mut self) {
        self.numbering.handle_restart();
        self.cut_at = LONG_AGO;
    }

    /// The next number, and how many it has jumped over.
    pub(crate) fn progress(&self) -> (u32, u32) {
        (self.next, self.skipped)
    }

    pub(crate) fn may_lack_template(&self) -> bool {
        self.may_lack_template
    }

    pub(crate) fn set_ignored(&mut self, is_ignored: bool) {
        self.is_ignored = is_ignored;
    }

    /// The first number that a datagram takes up, and how many.
    fn range(&self, numbers: &Numbers) -> (u32, Option<u32>) {
        self.numbering.range(numbers)
    }

    /// Whether an overtaken datagram's number has been seen before.
    pub(crate) fn repeats(&self, numbers: &Numbers, arrived: Ms) -> bool {
        self.rule == Rule::Kept
            && self.order(numbers, arrived) == Order::Late
            && !self.holes.iter().any(|hole| hole.holds(self.range(numbers).0))
    }

    #[inline]
    pub(crate) fn order(&self, numbers: &Numbers, arrived: Ms) -> Order {
        if self.is_broken() {
            return Order::Unknown;
        }
        if self.joined(numbers).is_some() {
            return Order::Next;
        }
        let (number, step) = self.range(numbers);
        let Some(last) = self.last.as_ref().filter(|_| number.wrapping_sub(self.next) >= LONGEST_LOSS) else {
            return Order::Next;
        };
        let before_first = (1..=BEFORE_FIRST.0).contains(&self.first.0.wrapping_sub(number))
            && arrived - self.first.1 < BEFORE_FIRST.1;
        let may_be_a_piece = self.is_cut() && self.next.wrapping_sub(number) <= BEFORE_FIRST.0;
        let straggles = (numbers.overtaken || may_be_a_piece)
            && number > FRESH_COUNTER
            && arrived - self.last_arrived < SECOND;
        // A message with only templates takes up no number, so it is in no hole.
        let takes_none = step == Some(0) && self.next.wrapping_sub(number) < LONGEST_LOSS;
        if before_first || straggles || takes_none || self.holes.iter().any(|hole| hole.holds(number)) {
            Order::Late
        } else if self.numbering.may_explain(last, numbers) {
            Order::Next
        } else {
            Order::Restart
        }
    }

    /// Whether this number is the next, in a sequence that can be trusted.
    pub(crate) fn expects(&self, number: u32) -> bool {
        !self.is_broken() && number == self.next
    }

    /// Takes in a datagram. `per_second` is how many numbers this stream uses in a second.
    #[inline]
    pub(crate) fn observe(
        &mut self,
        numbers: &Numbers,
        order: Order,
        arrived: Ms,
        sent: Span,
        per_second: f32,
    ) {
        if order == Order::Late {
            self.fill(numbers, sent);
            return;
        }
        if order == Order::Next && self.observe_in_step(numbers, arrived, sent) {
            self.per_second = per_second;
            return;
        }
        let (between, whole) = (Span::between(self.last_sent, sent.to), self.joined(numbers));
        match order {
            Order::Next if whole.is_some() => {}
            Order::Next => self.tally(numbers, sent),
            _ => self.tallies = Tallies::default(),
        }
        match (self.last, whole) {
            (Some(last), None) => self.step(&last, numbers, order, between, per_second),
            (Some(last), Some(_)) if last.has_flows() && numbers.has_flows() => self.cut_at = arrived,
            _ => {}
        }
        let numbers = whole.as_ref().unwrap_or(numbers);
        let (number, step) = self.range(numbers);
        let has_skipped = whole.is_none() && number != self.next;
        self.may_lack_template = !numbers.has_templates && (self.may_lack_template || has_skipped);
        self.next = number.wrapping_add(step.unwrap_or(0));
        (self.last, self.last_arrived, self.last_sent) = (Some(*numbers), arrived, sent.from);
        self.per_second = per_second;
    }

    /// A short way to the same, if the datagram has the very number that a proved rule expects, and says nothing of other rules.
    #[inline]
    fn observe_in_step(&mut self, numbers: &Numbers, arrived: Ms, sent: Span) -> bool {
        let Some(last) = self.last.as_ref().filter(|last| last.sequence != numbers.sequence) else {
            return false;
        };
        let (number, Some(step)) = self.range(numbers) else { return false };
        let is_proved =
            self.rule == Rule::Kept && self.run >= PROOF && self.steps >= TRIAL && !self.is_ignored;
        if !is_proved || number != self.next || self.numbering.is_news(last, numbers) {
            return false;
        }
        self.tallies.add(numbers.clock_ms(), (number, step), sent);
        self.may_lack_template &= !numbers.has_templates;
        self.next = number.wrapping_add(step);
        (self.last, self.last_arrived, self.last_sent) = (Some(*numbers), arrived, sent.from);
        true
    }

    fn tally(&mut self, numbers: &Numbers, sent: Span) {
        let (number, step) = self.range(numbers);
        self.tallies.add(numbers.clock_ms(), (number, step.unwrap_or(0)), sent);
    }

    /// Takes a replica's word on how many numbers no collector has received.
    pub(crate) fn handle_loss(&mut self, loss: Loss) {
        self.changed_from = self.changed_from.into_iter().chain(self.tallies.handle_loss(loss)).min();
    }

    fn step(&mut self, last: &Numbers, numbers: &Numbers, order: Order, sent: Span, per_second: f32) {
        self.steps = self.steps.saturating_add(1);
        if self.is_ignored {
            return;
        }
        if let Some(since) = self.numbering.observe(last, numbers, sent.to) {
            self.holes.retain(|hole| hole.sent.to < since);
            (self.rule, self.strikes, self.changed_from) = (Rule::Unproved, 0, Some(LONG_AGO));
            return;
        }
        let (first, missing) = (self.next, self.range(numbers).0.wrapping_sub(self.next));
        let hole = |kind, missing: u32, part| Hole { kind, first, missing, unreported: missing, sent, part };
        let last_len = self.range(last).1;
        if missing == 0 {
            self.run =
                self.run.saturating_add(u32::from(last_len != Some(0) || self.numbering.is_constant()));
            if self.run >= PROOF {
                (self.rule, self.strikes) = (Rule::Kept, 0);
            }
        } else if self.is_broken() {
            (self.rule, self.run) = (Rule::Broken, 0);
        } else if order == Order::Restart {
            self.holes.iter_mut().for_each(|hole| hole.missing = 0);
            self.push(hole(Kind::Restart, 0, 1.0));
            self.numbering.handle_restart();
            (self.run, self.strikes) = (0, self.strikes + 1);
            if self.strikes >= STRIKES {
                self.rule = Rule::Broken;
            }
        } else if missing < LONGEST_LOSS {
            let is_uncounted = last_len.is_none();
            let kind = if is_uncounted { Kind::Uncounted } else { self.kind_of_loss() };
            self.push(hole(kind, missing, missing as f32 / per_second));
            self.skipped = self.skipped.wrapping_add(missing);
            self.run = if is_uncounted { self.run } else { 0 };
        }
        if self.rule == Rule::Broken {
            match self
                .holes
                .back_mut()
                .filter(|hole| hole.kind == Kind::Senseless && hole.sent.to >= sent.from)
            {
                Some(hole) => hole.sent = hole.sent.cover(sent),
                None => self.push(hole(Kind::Senseless, 0, 0.0)),
            }
        }
    }

    fn kind_of_loss(&self) -> Kind {
        if self.is_cut() { Kind::Filtered } else { Kind::Lost }
    }

    fn push(&mut self, hole: Hole) {
        if let Some(last) = self.holes.back_mut()
            && (last.kind, hole.kind) == (Kind::Uncounted, Kind::Uncounted)
            && last.first.wrapping_add(last.missing) == hole.first
            && last.missing < LONGEST_LOSS
        {
            let missing = last.missing + hole.missing;
            *last = Hole {
                missing,
                unreported: missing,
                sent: last.sent.cover(hole.sent),
                part: last.part + hole.part,
                ..*last
            };
            return;
        }
        if self.holes.len() >= MAX_HOLES
            && let Some(oldest) = self.holes.pop_front()
        {
            let next = &mut self.holes[0];
            next.unreported = next.unreported.saturating_add(oldest.unreported);
            next.missing = 0;
            if next.kind == Kind::Uncounted {
                (next.kind, next.unreported) = (oldest.kind, oldest.unreported);
            }
            (next.sent, next.part) = (next.sent.cover(oldest.sent), next.part.max(oldest.part));
        }
        self.holes.push_back(hole);
    }

    /// Takes a datagram's numbers out of the hole that holds them. Also for a datagram whose records could
    /// not be counted when it came: whatever is then left of the hole after it was lost.
    pub(crate) fn fill(&mut self, numbers: &Numbers, sent: Span) {
        let (number, step) = self.range(numbers);
        let Some(index) = self.holes.iter().rposition(|hole| hole.holds(number)) else { return };
        let Some(hole) = self.holes.remove(index) else { return };
        self.tally(numbers, sent);
        self.changed_from = Some(self.changed_from.map_or(hole.sent.from, |from| from.min(hole.sent.from)));
        let before = number.wrapping_sub(hole.first);
        let filled = step.unwrap_or(0);
        let after = (hole.missing - before).saturating_sub(filled);
        let kind = if step.is_some() { self.kind_of_loss() } else { Kind::Uncounted };
        let Span { from, to } = hole.sent;
        let earlier = hole.piece(hole.first, before, Span { from, to: sent.to.clamp(from, to) });
        let later =
            hole.piece(number.wrapping_add(filled), after, Span { from: sent.from.clamp(from, to), to });
        let pieces = [Hole { kind, ..later }, earlier];
        for piece in pieces.into_iter().filter(|piece| piece.missing > 0) {
            if self.holes.len() < 2 * MAX_HOLES {
                self.holes.insert(index, piece);
            } else {
                self.push(piece);
            }
        }
    }

    /// Forgets holes from before `keep_from`, and returns how many numbers have newly proved lost.
    pub(crate) fn take_lost(&mut self, now: Ms, keep_from: Ms) -> u64 {
        // A young stream's holes may yet be forgiven.
        if self.steps < TRIAL {
            return 0;
        }
        let ripe = |hole: &&mut Hole| hole.kind == Kind::Lost && now - hole.sent.to >= REORDERING;
        let lost = self.holes.iter_mut().filter(ripe).map(|hole| std::mem::take(&mut hole.unreported));
        let lost = lost.map(u64::from).sum();
        self.holes.retain(|hole| hole.sent.to >= keep_from);
        self.tallies.take_lost(now, keep_from).unwrap_or(lost)
    }

    pub(crate) fn take_changed_from(&mut self) -> Option<Ms> {
        self.changed_from.take()
    }

    /// Adds what is missing of the datagrams sent in `sent`.
    pub(crate) fn lack(&self, sent: Span, lack: &mut Lack) {
        let mut lost = None;
        for hole in self.holes.iter().filter(|hole| hole.sent.overlaps(sent)) {
            match hole.kind {
                Kind::Lost => *lost.get_or_insert(0.0) += hole.part,
                Kind::Restart => lack.add(Reason::Restart, hole.part),
                Kind::Senseless => lack.add(Reason::NoSequence, hole.part),
                Kind::Filtered => lack.add(Reason::NoSequence, 0.0),
                Kind::Uncounted => {}
            }
        }
        match lost.map(|part| (part, self.tallies.lost_in(sent))) {
            None | Some((_, Some(0))) => {}
            Some((_, Some(numbers))) => lack.add(Reason::SequenceGap, numbers as f32 / self.per_second),
            Some((part, None)) => lack.add(Reason::SequenceGap, part),
        }
    }
}
