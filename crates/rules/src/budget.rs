//! Making room when the budget is spent.
//!
//! Two neighbouring automatic rules of one row are replaced by the narrowest prefix that holds both. Of all
//! such pairs, the new flood included, the one whose cover is the smallest is taken. So a cover
//! grows past a subnet only when no subnet has two rules, and never past its row or the widest rule allowed.
//!
//! A FlowSpec edge counts routes against the budget, and a rule may take several. Only the edge knows how many,
//! so when it is full it says how many rules it has room for, and covers are made in the same way.

use floodwall_model::{Plan, Time, subnet_of};
use ipnet::IpNet;

use crate::policy::{self, Permit};
use crate::{Ledger, Origin, Rule};

/// Which rules may be paired. A log entry must have the same effect whenever it is applied, so those of earlier
/// versions keep their reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Span {
    /// As in 0.1.0: adjacent rules, and hosts only within their subnet.
    Subnet,
    /// As in 0.2.0: adjacent rules, so not two with a nested row's rule between them.
    Adjacent,
    Row,
}

/// The prefix that frees a place for a rule on `target`, or answers that flood itself.
pub(crate) fn cover(ledger: &Ledger, plan: &Plan, target: IpNet, span: Span, now: Time) -> Option<IpNet> {
    let (before, after) = (automatic(ledger.rules_in(..target)), automatic(ledger.rules_in(target..)));
    let targets = before.chain([target]).chain(after).collect();
    covers(ledger, plan, targets, Some(target), span, now).next().map(|(cover, _)| cover.target)
}

/// Whether a flood on `target` could share a cover with the nearest rule of its row on either side.
pub(crate) fn has_neighbour(ledger: &Ledger, plan: &Plan, target: IpNet, span: Span, now: Time) -> bool {
    let Some(row) = plan.customers.covering(target) else { return false };
    let prefix = plan.customers.row(row).prefix;
    let nearest = |rules: &mut dyn Iterator<Item = &Rule>| {
        automatic(rules.take_while(|rule| prefix.contains(&rule.target())))
            .find(|other| span != Span::Row || plan.customers.covering(*other) == Some(row))
    };
    let (before, after) =
        (nearest(&mut ledger.rules_in(..target).rev()), nearest(&mut ledger.rules_in(target..)));
    let targets = before.into_iter().chain([target]).chain(after).collect();
    covers(ledger, plan, targets, Some(target), span, now).next().is_some()
}

fn automatic<'a>(rules: impl Iterator<Item = &'a Rule>) -> impl Iterator<Item = IpNet> {
    rules.filter(|rule| is_automatic(&rule.origin)).map(Rule::target)
}

/// The next cover to make, if there are more than `rules`. Each range that a rule spares takes a route, so one
/// that spares more than the pair did would make matters worse.
pub(crate) fn cover_to_fit(ledger: &Ledger, plan: &Plan, rules: u32, now: Time) -> Option<IpNet> {
    if ledger.rules().len() <= rules as usize {
        return None;
    }
    let targets = automatic(ledger.rules_in(..)).collect();
    let spared = |target: &IpNet| ledger.rule(*target).map_or(0, |rule| rule.filter.except.len());
    covers(ledger, plan, targets, None, Span::Row, now)
        .find(|(cover, pair)| cover.except.len() <= pair.iter().map(spared).sum())
        .map(|(cover, _)| cover.target)
}

/// The covers that neighbours among sorted `targets` may share, each with its pair, the smallest first. Of equals,
/// one that holds the new `flood` comes first.
fn covers<'a>(
    ledger: &Ledger,
    plan: &'a Plan,
    mut targets: Vec<IpNet>,
    flood: Option<IpNet>,
    span: Span,
    now: Time,
) -> impl Iterator<Item = (Permit<'a>, [IpNet; 2])> {
    if span == Span::Row {
        targets.sort_by_cached_key(|target| plan.customers.covering(*target));
    }
    let mut pairs: Vec<_> = targets
        .windows(2)
        .filter_map(|pair| Some((enclosing(pair[0], pair[1], span)?, [pair[0], pair[1]])))
        .collect();
    // The number of addresses would put any IPv4 row ahead of an IPv6 subnet.
    let subnets = |cover: &IpNet| subnet_of(cover.addr()).prefix_len().saturating_sub(cover.prefix_len());
    pairs.sort_by_key(|(cover, _)| {
        let subnets = if span == Span::Subnet { 0 } else { subnets(cover) };
        let holds_flood = flood.is_some_and(|flood| cover.contains(&flood));
        (subnets, cover.max_prefix_len() - cover.prefix_len(), !holds_flood)
    });
    pairs.into_iter().filter_map(move |(cover, pair)| {
        let row = plan.customers.covering(cover);
        let fits = pair.iter().all(|member| plan.customers.covering(*member) == row)
            && ledger.rule(cover).is_none_or(|rule| is_automatic(&rule.origin))
            && !ledger.has_suppression_in(cover, now);
        Some((fits.then(|| policy::permit(plan, cover))?.ok()?, pair))
    })
}

pub(crate) fn is_automatic(origin: &Origin) -> bool {
    matches!(origin, Origin::Automatic | Origin::Cover)
}

/// The narrowest prefix that holds two targets, if they may share a rule.
fn enclosing(left: IpNet, right: IpNet, span: Span) -> Option<IpNet> {
    let shared_bits = match (left, right) {
        (IpNet::V4(left), IpNet::V4(right)) => {
            (left.addr().to_bits() ^ right.addr().to_bits()).leading_zeros()
        }
        (IpNet::V6(left), IpNet::V6(right)) => {
            (left.addr().to_bits() ^ right.addr().to_bits()).leading_zeros()
        }
        _ => return None,
    };
    let length = left.prefix_len().min(shared_bits as u8);
    let subnet = subnet_of(left.addr()).prefix_len();
    let leaves_subnet = length < subnet && left.prefix_len().max(right.prefix_len()) > subnet;
    (span != Span::Subnet || length == left.prefix_len() || !leaves_subnet)
        .then(|| IpNet::new_assert(left.addr(), length).trunc())
}
