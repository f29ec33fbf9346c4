//! Whether drops that could be a flood of one kind look just like the target's traffic from before its flood.
//!
//! A counter for a whole target cannot tell a host's usual TCP from SYNs of the same rate and size. Neither ends the rule. But
//! where nothing points to a flood, the customer waits only a short while for the look that settles it.

use floodwall_account::{Account, Second, Terms};
use floodwall_model::{ClassSet, Epoch};

use crate::Rule;

/// Replicas read from this many seconds before a flood.
const BEFORE_PROOF: Epoch = 3;
/// Drops are like the usual traffic if they are within this part of it, in packets and in bytes.
const ALIKE: f64 = 1.0 / 3.0;
/// A kind of traffic has risen if it is this many times its usual load, and this much of its limit more.
const RISE: (f64, f64) = (1.5, 0.1);

#[derive(Debug, Default)]
pub(super) struct Usual {
    before: Option<Box<Second>>,
    /// Some kind of traffic that has a limit of its own has been seen to rise.
    has_risen: bool,
    /// The last second whose drops were unlike it.
    unlike_in: Epoch,
}

impl Usual {
    /// Takes a second of a rule's.
    pub(super) fn note(&mut self, account: &Account, rule: &Rule, epoch: Epoch, terms: &Terms) {
        let mut kinds =
            terms.ceilings.iter().map(|it| it.on).filter(|on| on.classes != ClassSet::ALL).peekable();
        let Some(proof) = rule.evidence.as_ref().filter(|_| kinds.peek().is_some()) else { return };
        let read = |epoch| account.second(rule.target(), epoch);
        if self.before.is_none() {
            let before = read(proof.span_end.plus_ms(-1).epoch() - BEFORE_PROOF);
            self.before = before.is_read().then(|| before.into());
        }
        let (nothing, second) = (Second::default(), read(epoch));
        let before = self.before.as_deref().unwrap_or(&nothing);
        self.has_risen |= kinds.any(|on| {
            let proved =
                proof.traffic.iter().filter(|(class, _)| on.classes.contains(*class)).map(|(_, it)| *it);
            let seen = second.seen(on.classes).least.larger(proved.sum());
            second.is_read()
                && on.limit.load(seen) > RISE.0 * on.limit.load(before.seen(on.classes).least) + RISE.1
        });
        let (usual, dropped) = (before.seen(rule.filter.stopped()).least, second.dropping());
        let is_alike = dropped.least.within(usual.times(1.0 + ALIKE))
            && dropped.most.is_none_or(|most| usual.times(1.0 - ALIKE).within(most));
        if !is_alike {
            self.unlike_in = self.unlike_in.max(epoch);
        }
    }

    /// The second after which the drops have been like the usual traffic, unless something points to a flood.
    pub(super) fn alike_after(&self) -> Option<Epoch> {
        (self.before.is_some() && !self.has_risen).then_some(self.unlike_in)
    }
}
