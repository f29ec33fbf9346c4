//! How a filter's seniority follows its changes.
//!
//! An edge has a route for each piece of a target and each kind of traffic, and ranks it by the oldest grant that it
//! touches. Every change here keeps one thing true: no old grant comes to stand for more routes than it did. So whatever
//! a change adds goes to the back of the queue, and displaces nothing.

use floodwall_model::{ClassSet, Filter, Grant};
use ipnet::IpNet;

use crate::remainder;

/// Gives a filter the seniority of the one that it replaces. What it adds dates from `version`.
pub fn succeed(new: &mut Filter, old: &Filter, version: u64) {
    new.seniority = old.seniority.clone();
    if new.except != old.except {
        // A piece that is cut up leaves its place to the widest of its parts.
        let pieces = remainder(old.target, &old.except).into_iter().filter_map(|piece| {
            Some((piece, remainder(piece, &new.except).into_iter().min_by_key(IpNet::prefix_len)?))
        });
        new.seniority.grants.clear();
        for (piece, range) in pieces {
            let of_piece = old
                .seniority
                .grants
                .iter()
                .filter(|it| it.range.contains(&piece) || piece.contains(&it.range));
            new.seniority.grants.extend(of_piece.map(|grant| Grant { range, ..*grant }));
        }
        new.seniority.grants.sort_by_key(|grant| grant.version);
    }
    if old.classes == ClassSet::ALL && new.classes != ClassSet::ALL {
        // All protocols took one route.
        let first = new.classes.iter().take(1).collect();
        new.seniority.grants.iter_mut().for_each(|grant| grant.classes = first);
    }
    begin(new, [], version, false);
}

/// Dates from `version` whatever of a filter has no seniority. The pieces that hold its `floods` come first.
/// A flood that has become large keeps its turn, and gets another for the last tenth of the budget.
pub fn begin(filter: &mut Filter, floods: impl IntoIterator<Item = IpNet>, version: u64, is_large: bool) {
    let is_large = is_large || filter.seniority.is_large();
    for range in floods.into_iter().chain([filter.target]) {
        let range = piece_around(range, filter);
        filter.seniority.grant(Grant { version, range, classes: filter.classes, is_large });
    }
}

/// Gives a cover the places of a filter that it replaces.
pub fn inherit(cover: &mut Filter, member: &Filter) {
    for grant in &member.seniority.grants {
        let range = piece_around(grant.range, cover);
        cover.seniority.grant(Grant { range, ..*grant });
    }
    cover.seniority.favoured_before = cover.seniority.favoured_before.max(member.seniority.favoured_before);
}

/// The piece of a filter's target that holds a range, or else the range.
fn piece_around(range: IpNet, filter: &Filter) -> IpNet {
    let is_whole = |wider: &IpNet| {
        filter.target.contains(wider) && !filter.except.iter().any(|hole| wider.contains(hole))
    };
    std::iter::successors(range.supernet(), IpNet::supernet).take_while(is_whole).last().unwrap_or(range)
}
