//! Making room when the budget is spent.
//!
//! Two neighbouring automatic rules of one row are replaced by the narrowest prefix that holds both. Of all
//! such pairs, the new flood included, the one whose cover has the fewest addresses is taken. A cover goes
//! up one level at most: hosts share a rule only within their subnet, and subnets within their row.

use floodwall_model::{Plan, subnet_of};
use ipnet::IpNet;

use crate::{Ledger, Origin, policy};

/// The prefix that frees a place for a rule on `target`, or answers that flood itself.
pub(crate) fn cover(
    ledger: &Ledger,
    plan: &Plan,
    target: IpNet,
    allowed: impl Fn(IpNet) -> bool,
) -> Option<IpNet> {
    let mut targets: Vec<_> =
        ledger.rules().filter(|rule| is_automatic(&rule.origin)).map(|rule| rule.target()).collect();
    targets.insert(targets.partition_point(|other| *other < target), target);

    let mut pairs: Vec<_> = targets
        .windows(2)
        .filter_map(|pair| Some((enclosing(pair[0], pair[1])?, pair[0], pair[1])))
        .collect();
    pairs.sort_by_key(|(cover, ..)| (cover.max_prefix_len() - cover.prefix_len(), !cover.contains(&target)));
    pairs.into_iter().find_map(|(cover, left, right)| {
        let row = plan.customers.covering(cover);
        let fits = [left, right].iter().all(|member| plan.customers.covering(*member) == row)
            && ledger.rule(cover).is_none_or(|rule| is_automatic(&rule.origin))
            && policy::permit(plan, cover).is_ok()
            && allowed(cover);
        fits.then_some(cover)
    })
}

pub(crate) fn is_automatic(origin: &Origin) -> bool {
    matches!(origin, Origin::Automatic | Origin::Cover)
}

/// The narrowest prefix that holds two targets, `left` sorting first, if they may share a rule.
fn enclosing(left: IpNet, right: IpNet) -> Option<IpNet> {
    let within_subnet = |net: IpNet| net.prefix_len() > subnet_of(net.addr()).prefix_len();
    let needs_one_subnet = !left.contains(&right) && (within_subnet(left) || within_subnet(right));
    if needs_one_subnet && subnet_of(left.addr()) != subnet_of(right.addr()) {
        return None;
    }
    std::iter::successors(Some(left), IpNet::supernet).find(|net| net.contains(&right))
}
