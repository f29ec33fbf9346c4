//! Widens a rule whose flood, by the edges' own counters, gets past its filter.

use floodwall_account::{Account, DUE_SECONDS, Miss, Terms};
use floodwall_model::{ClassSet, Epoch, Fingerprint, Matching, Protocol};
use ipnet::IpNet;

use crate::verdict::obstacle;
use crate::{Context, Decider, Decision, Floods, Rule};

/// That a flood has lately seemed to get past its filter.
#[derive(Clone, Copy, Debug)]
pub(super) struct Suspicion {
    /// The last second in which it did.
    epoch: Epoch,
    /// When that was found, and when the first such second was.
    found_in: Epoch,
    since: Epoch,
}

impl Suspicion {
    pub(super) fn renewed(old: Option<Self>, epoch: Epoch, now: Epoch) -> Self {
        let new = Self { epoch, found_in: now, since: old.map_or(now, |it| it.since) };
        old.filter(|it| it.epoch > epoch).unwrap_or(new)
    }

    /// The classes in which it is proved, or `None` if it has lapsed. A record holds packets up to the moment of its export, so
    /// the proof waits for the drops of that second.
    pub(super) fn proved(
        self,
        account: &Account,
        rule: &Rule,
        terms: &Terms,
        context: Context<'_>,
    ) -> Option<ClassSet> {
        let is_fresh = context.now.epoch() - self.found_in <= DUE_SECONDS;
        let miss = is_fresh.then(|| miss(account, rule, self.epoch, terms, context))??;
        Some(if miss.counted_through >= self.since { miss.classes } else { ClassSet::NONE })
    }
}

pub(super) fn miss(
    account: &Account,
    rule: &Rule,
    epoch: Epoch,
    terms: &Terms,
    context: Context<'_>,
) -> Option<Miss> {
    let target = rule.target();
    let following = || context.ledger.rules_in(target..).skip(1).map(|it| it.target());
    account.miss(target, || following().take_while(|it| target.contains(it)).collect(), epoch, terms)
}

/// The rule's next wider form, which has the `missed` classes whole, and then their protocols. Its other matches stay. `None` if
/// it has no such form, or may not take it.
pub(super) fn widening(
    rule: &Rule,
    missed: ClassSet,
    Context { ledger, plan, .. }: Context<'_>,
) -> Option<Decision> {
    let filter = &rule.filter;
    let missed = Some((missed & filter.classes).as_matched()).filter(|it| !it.is_empty())?;
    // An exporter may look past an IPv6 extension header, such as AH, that an edge takes for the protocol.
    let outer = rule.target().addr().is_ipv6().then_some(Protocol::Other);
    let protocols = ClassSet::from_iter(missed.protocols().chain(outer).map(Protocol::plain)).as_matched();
    let classes = [missed, protocols].into_iter().find(|it| !it.without(filter.whole()).is_empty())?;
    let next = |it: &Fingerprint| Fingerprint {
        is_separable: it.is_separable,
        ..Fingerprint::coarse(it.generation.saturating_add(1), classes)
    };
    let matching = Matching::new(classes, filter.fingerprint.as_deref().map(|it| next(it).into()));
    (!ledger.is_paused() && obstacle(plan, rule.target()).is_none())
        .then(|| Decision::widen(rule, matching, Floods::default()))
}

impl Decider {
    /// The targets whose floods get past rules that cannot be widened.
    pub fn unstopped(&self, context: Context<'_>) -> Vec<IpNet> {
        let missed = self.watches.iter().filter(|(_, watch)| !watch.standing.missed.is_empty());
        let unstopped = missed.filter_map(|(target, watch)| {
            let rule = context.ledger.rule(*target).filter(|it| it.version == watch.standing.version)?;
            widening(rule, watch.standing.missed, context).is_none().then_some(*target)
        });
        unstopped.collect()
    }
}
