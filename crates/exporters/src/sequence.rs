//! Follows one stream's sequence numbers to find what never arrived.
//!
//! A jump forwards leaves a *hole*, which a reordered datagram may still fill. Windows close a second or
//! more later, so a hole that is still open by then is a loss. A jump backwards is a restart.
//!
//! Many software exporters do not keep their format's rule, and would show loss for ever. So the rule is
//! on trial until it has held for a run of datagrams. A stream that fails the trial has its holes forgiven,
//! and its health says that loss is unknown. One that has passed is believed however much it then loses.

use std::collections::VecDeque;

use crate::gaps::{Lack, Reason};
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// Steps in a row that prove the rule.
const PROOF: u32 = 24;
/// Steps after which a stream on trial fails, if seven in eight left holes.
const TRIAL: u32 = 16;
/// Steps after which half will do. Over fewer, a fifth lost at random can look like that.
const LONG_TRIAL: u32 = 64;
/// After this many steps that only the format's rule fits, a step that fits the other one is a loss.
const FORMAT_PROOF: u8 = 4;
/// This many restarts, each within `PROOF` steps of the last, are not restarts.
const STRIKES: u32 = 3;
/// A longer jump forwards is a restart at a random number.
const LONGEST_LOSS: u32 = 1 << 24;
/// A restarted counter is still below this when it is first heard.
const FRESH_COUNTER: u32 = 64;
/// How far, and for how long, a datagram may be overtaken by the first one heard.
const BEFORE_FIRST: (u32, Ms) = (4_096, 3 * SECOND);
/// A hole counts as lost in an exporter's health once it is this old.
const REORDERING: Ms = 2 * SECOND;
const MAX_HOLES: usize = 256;

/// Where a datagram stands among those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Order {
    Next,
    Late,
    Restart,
    /// The stream breaks its sequence rule.
    Unknown,
}

/// A datagram's numbers.
#[derive(Clone, Copy)]
pub(crate) struct Numbers {
    pub(crate) sequence: u32,
    /// What the next number should be above this one, or `None` if some records could not be counted.
    pub(crate) step: Option<u32>,
    /// The step by the commonest other rule, where the number includes the datagram's own flow records.
    pub(crate) own_records: Option<u32>,
    pub(crate) templates: u32,
    /// Its header is older than the newest, by no more than a network could explain.
    pub(crate) overtaken: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Rule {
    OnTrial { steps: u32, holes: u32 },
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
    includes_own: bool,
    own_votes: u8,
    /// Steps since its last restart that fitted the format's rule and not the other.
    format_votes: u8,
    /// It has shown that templates take up no numbers. Some exporters count them.
    skips_templates: bool,
    /// The first hole that templates would explain. One may be a loss, and a second shows that neither was.
    template_hole: Option<u32>,
    first: (u32, Ms),
    last: Option<Numbers>,
    next: u32,
    run: u32,
    strikes: u32,
    /// When the newest in-order datagram arrived and was sent.
    last_arrived: Ms,
    last_sent: Ms,
    holes: VecDeque<Hole>,
    /// The earliest sending time whose lack has changed since it was last asked for.
    changed_from: Option<Ms>,
}

impl Sequence {
    pub(crate) fn new(first: u32, arrived: Ms) -> Self {
        Self {
            rule: Rule::OnTrial { steps: 0, holes: 0 },
            includes_own: false,
            own_votes: 0,
            format_votes: 0,
            skips_templates: false,
            template_hole: None,
            first: (first, arrived),
            last: None,
            next: first,
            run: 0,
            strikes: 0,
            last_arrived: arrived,
            last_sent: LONG_AGO,
            holes: VecDeque::new(),
            changed_from: None,
        }
    }

    pub(crate) fn is_broken(&self) -> bool {
        self.rule == Rule::Broken
    }

    /// Whether a datagram from another port carries on this sequence.
    pub(crate) fn expects(&self, numbers: &Numbers) -> bool {
        !self.is_broken() && self.next != self.first.0 && self.range(numbers).0 == self.next
    }

    /// Whether a datagram would leave a hole.
    pub(crate) fn skips(&self, numbers: &Numbers) -> bool {
        !self.is_broken() && (1..LONGEST_LOSS).contains(&self.range(numbers).0.wrapping_sub(self.next))
    }

    /// The first number that a datagram takes up, and how many.
    fn range(&self, numbers: &Numbers) -> (u32, Option<u32>) {
        match numbers.own_records {
            Some(own) if self.includes_own => (numbers.sequence.wrapping_sub(own), numbers.step.map(|_| own)),
            _ => (numbers.sequence, numbers.step),
        }
    }

    /// Whether an overtaken datagram's number has been seen before.
    pub(crate) fn repeats(&self, numbers: &Numbers, arrived: Ms) -> bool {
        self.rule == Rule::Kept
            && self.order(numbers, arrived) == Order::Late
            && !self.holes.iter().any(|hole| hole.holds(self.range(numbers).0))
    }

    pub(crate) fn order(&self, numbers: &Numbers, arrived: Ms) -> Order {
        if self.is_broken() {
            return Order::Unknown;
        }
        let (number, step) = self.range(numbers);
        if self.last.is_none() || number.wrapping_sub(self.next) < LONGEST_LOSS || self.votes_own(numbers) {
            return Order::Next;
        }
        let before_first = (1..=BEFORE_FIRST.0).contains(&self.first.0.wrapping_sub(number))
            && arrived - self.first.1 < BEFORE_FIRST.1;
        let straggles = numbers.overtaken && number > FRESH_COUNTER && arrived - self.last_arrived < SECOND;
        // A message with only templates takes up no number, so it is in no hole.
        let takes_none = step == Some(0) && self.next.wrapping_sub(number) < LONGEST_LOSS;
        if before_first || straggles || takes_none || self.holes.iter().any(|hole| hole.holds(number)) {
            Order::Late
        } else {
            Order::Restart
        }
    }

    /// Whether this step fits a number that includes its own records, and not the format's rule.
    fn votes_own(&self, numbers: &Numbers) -> bool {
        let step = self.last.map(|last| numbers.sequence.wrapping_sub(last.sequence));
        !self.includes_own
            && self.format_votes < FORMAT_PROOF
            && numbers.sequence != self.next
            && numbers.step.is_some()
            && self.last.is_some_and(|last| last.step.is_some())
            && step.is_some_and(|step| step > 0 && Some(step) == numbers.own_records)
    }

    /// Takes in a datagram. `per_second` is how many numbers this stream uses in a second.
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
            if let Rule::OnTrial { holes, .. } = &mut self.rule {
                *holes = holes.saturating_sub(1);
            }
            return;
        }
        let between = Span::between(self.last_sent, sent.to);
        if let Some(last) = self.last {
            self.step(&last, numbers, order, between, per_second);
        }
        let (number, step) = self.range(numbers);
        self.next = number.wrapping_add(step.unwrap_or(0));
        (self.last, self.last_arrived, self.last_sent) = (Some(*numbers), arrived, sent.from);
    }

    fn step(&mut self, last: &Numbers, numbers: &Numbers, order: Order, sent: Span, per_second: f32) {
        if self.votes_own(numbers) {
            self.own_votes += 1;
            if self.own_votes == 2 {
                self.includes_own = true;
                self.forgive(|hole| hole.unreported > 0);
                return;
            }
        } else if numbers.sequence == self.next && numbers.own_records != last.step {
            (self.own_votes, self.format_votes) = (0, self.format_votes.saturating_add(1));
        } else if order == Order::Restart {
            self.format_votes = 0;
        }
        let (first, missing) = (self.next, self.range(numbers).0.wrapping_sub(self.next));
        self.skips_templates |= missing == 0 && last.templates > 0;
        let fits_templates = missing > 0
            && missing == last.templates
            && numbers.own_records.is_some()
            && !self.skips_templates;
        let earlier = fits_templates.then(|| *self.template_hole.get_or_insert(first));
        let excused = earlier.is_some_and(|earlier| earlier != first);
        if excused && self.holes.iter().any(|hole| Some(hole.first) == earlier) {
            self.forgive(|hole| Some(hole.first) == earlier);
        }
        let hole = |kind, missing: u32, part| Hole { kind, first, missing, unreported: missing, sent, part };
        if missing == 0 || excused {
            self.keep_rule(last.step != Some(0));
        } else if self.is_broken() {
            self.run = 0;
        } else if order == Order::Restart {
            self.holes.iter_mut().for_each(|hole| hole.missing = 0);
            self.push(hole(Kind::Restart, 0, 1.0));
            self.strike();
        } else if missing < LONGEST_LOSS {
            let kind = if last.step.is_none() { Kind::Uncounted } else { Kind::Lost };
            self.push(hole(kind, missing, missing as f32 / per_second));
            if kind == Kind::Lost {
                self.break_rule();
            }
        }
    }

    fn keep_rule(&mut self, advanced: bool) {
        self.run = self.run.saturating_add(advanced.into());
        if let Rule::OnTrial { steps, .. } = &mut self.rule {
            *steps += u32::from(advanced);
        }
        if self.run >= PROOF {
            (self.rule, self.strikes) = (Rule::Kept, 0);
        }
    }

    fn break_rule(&mut self) {
        self.run = 0;
        if let Rule::OnTrial { steps, holes } = &mut self.rule {
            (*steps, *holes) = (steps.saturating_add(1), holes.saturating_add(1));
            if (*steps >= TRIAL && *holes >= *steps - *steps / 8)
                || (*steps >= LONG_TRIAL && *holes >= *steps / 2)
            {
                self.give_up();
            }
        }
    }

    fn strike(&mut self) {
        (self.run, self.strikes) = (0, self.strikes + 1);
        if self.strikes >= STRIKES {
            self.give_up();
        }
    }

    fn give_up(&mut self) {
        let proved = self.rule == Rule::Kept;
        self.forgive(|hole| !proved || hole.unreported > 0);
        self.rule = Rule::Broken;
    }

    fn forgive(&mut self, forgiven: impl Fn(&Hole) -> bool) {
        self.holes.retain(|hole| !forgiven(hole));
        self.changed_from = Some(LONG_AGO);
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
        self.changed_from = Some(self.changed_from.map_or(hole.sent.from, |from| from.min(hole.sent.from)));
        let before = number.wrapping_sub(hole.first);
        let filled = step.unwrap_or(0);
        let after = (hole.missing - before).saturating_sub(filled);
        let kind = if step.is_some() { Kind::Lost } else { Kind::Uncounted };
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
        if matches!(self.rule, Rule::OnTrial { steps, .. } if steps < TRIAL) {
            return 0;
        }
        let ripe = |hole: &&mut Hole| hole.kind == Kind::Lost && now - hole.sent.to >= REORDERING;
        let lost = self.holes.iter_mut().filter(ripe).map(|hole| std::mem::take(&mut hole.unreported));
        let lost = lost.map(u64::from).sum();
        self.holes.retain(|hole| hole.sent.to >= keep_from);
        lost
    }

    pub(crate) fn take_changed_from(&mut self) -> Option<Ms> {
        self.changed_from.take()
    }

    /// Adds what is missing of the datagrams sent in `sent`.
    pub(crate) fn lack(&self, sent: Span, lack: &mut Lack) {
        for hole in self.holes.iter().filter(|hole| hole.sent.overlaps(sent)) {
            match hole.kind {
                Kind::Lost => lack.add(Reason::SequenceGap, hole.part),
                Kind::Restart => lack.add(Reason::Restart, hole.part),
                Kind::Uncounted => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hole_that_templates_would_explain_is_a_loss_until_a_second_one_comes() {
        let mut sequence = Sequence::new(0, 0);
        let mut lacks_after = |number, templates| {
            let numbers = Numbers {
                sequence: number,
                step: Some(9),
                own_records: Some(9),
                templates,
                overtaken: false,
            };
            sequence.observe(&numbers, Order::Next, number.into(), Span::at(number.into()), 100.0);
            let mut lack = Lack::default();
            sequence.lack(Span { from: 0, to: SECOND }, &mut lack);
            !lack.is_empty()
        };
        let datagrams = [(0, 3), (12, 0), (21, 3), (33, 0)];
        assert_eq!(
            datagrams.map(|(number, templates)| lacks_after(number, templates)),
            [false, true, true, false]
        );
    }
}
