//! Widens a rule whose flood, by the edges' own counters, gets past its filter.

use floodwall_account::{Account, Terms};
use floodwall_model::{ClassSet, Epoch, Fingerprint, Matching, Protocol};
use ipnet::IpNet;

use crate::verdict::obstacle;
use crate::{Context, Decider, Decision, Floods, Rule};

pub(super) fn is_missed(
    account: &Account,
    rule: &Rule,
    epoch: Epoch,
    terms: &Terms,
    context: Context<'_>,
) -> bool {
    let target = rule.target();
    let following = || context.ledger.rules_in(target..).skip(1).map(|it| it.target());
    account.is_missed(target, || following().take_while(|it| target.contains(it)).collect(), epoch, terms)
}

/// The rule's next wider form, which is its classes whole, and then their protocols. `None` if it has none, or may not take it.
pub(super) fn widening(rule: &Rule, Context { ledger, plan, .. }: Context<'_>) -> Option<Decision> {
    let filter = &rule.filter;
    // An exporter may look past an IPv6 extension header, such as AH, that an edge takes for the protocol.
    let outer =
        rule.target().addr().is_ipv6().then_some(Protocol::Other).filter(|_| !filter.classes.is_empty());
    let protocols =
        ClassSet::from_iter(filter.classes.protocols().chain(outer).map(Protocol::plain)).as_matched();
    let classes =
        [filter.classes, protocols].into_iter().find(|it| !it.without(filter.whole()).is_empty())?;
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
        let missed = self.watches.iter().filter(|(_, watch)| watch.standing.is_missed);
        let rules = missed.filter_map(|(target, watch)| {
            context.ledger.rule(*target).filter(|it| it.version == watch.standing.version)
        });
        rules.filter(|rule| widening(rule, context).is_none()).map(|rule| rule.target()).collect()
    }
}
