//! A flood that is split between a wide rule and a rule inside it.
//!
//! Each filter has its own counter, and both may be under the limit while the inner target is over it. Such a second is not
//! quiet for the inner rule, nor for a cover. Any other wide rule is free to go, and the inner one then sees it all. One that is loud for either by itself leaves the other free to go: what that lets through is
//! under the limit, and the rule that stays sees it.

use std::sync::Arc;

use floodwall_model::Epoch;
use ipnet::IpNet;

use super::Tally;
use crate::account::{Openings, is_under};
use crate::{Ledger, Rule};

impl Ledger {
    /// The narrowest cover or other automatic rule that drops a part of an automatic rule's traffic.
    pub(crate) fn rule_around(&self, rule: &Rule) -> Option<&Rule> {
        let target = rule.target();
        let first = target.supernet().filter(|_| rule.is_automatic());
        let around = std::iter::successors(first, IpNet::supernet).filter_map(|wider| self.rule(wider));
        around.map(Arc::as_ref).find(|around| {
            around.is_automatic() && !around.filter.except.iter().any(|spared| spared.contains(&target))
        })
    }
}

/// The last second in which only the two together may have hidden a flood. A tally has no seconds that were loud.
pub(crate) fn last_split_flood(
    [(inner, tally), (cover, around)]: [(&Rule, &Tally); 2],
    openings: &Openings,
) -> Option<Epoch> {
    let hidden = |rule, tally: &Tally, epoch: Epoch| {
        let second = tally.seconds.get(usize::try_from(epoch - tally.banked_until).ok()?)?;
        second.loud_drops?;
        Some(second.drops.hidden(second.shown_drops, openings.open_edge(epoch, rule).is_some()))
    };
    tally.seconds.iter().enumerate().rev().find_map(|(place, second)| {
        let epoch = tally.banked_until + place as Epoch;
        let together = hidden(inner, tally, epoch)? + hidden(cover, around, epoch)?;
        (!is_under(together, second.shared_room?)).then_some(epoch)
    })
}
