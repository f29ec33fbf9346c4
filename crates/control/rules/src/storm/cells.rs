//! Which prefixes to cover, so that a storm's victims take fewer places.
//!
//! A *cell* is the narrowest prefix that holds two neighbours, with its length rounded down to a multiple of four bits within
//! their row. The smallest cells are taken first, and of one size those with the most victims, since they save the most places
//! for the innocent addresses that they filter.

use std::cmp::Reverse;

use floodwall_model::Plan;
use ipnet::IpNet;
use itertools::Itertools;

use crate::prefix::{enclosing, size};

const GRAIN_BITS: u8 = 4;
/// A host that is on course may never be a flood, so it counts as half of one. A zone needs two.
const LEAST_HALVES: usize = 4;

/// Something that takes a place, or soon will.
#[derive(Clone, Copy, Debug)]
pub(super) struct Member {
    pub(super) row: IpNet,
    pub(super) target: IpNet,
    pub(super) is_proved: bool,
}

fn cell(left: &Member, right: &Member, plan: &Plan) -> Option<IpNet> {
    let tight = enclosing(left.target, right.target)?;
    let widest = if tight.addr().is_ipv4() { plan.policy.widest_v4 } else { plan.policy.widest_v6 };
    let length = (tight.prefix_len() / GRAIN_BITS * GRAIN_BITS).max(left.row.prefix_len()).max(widest);
    (left.row == right.row && length <= tight.prefix_len())
        .then(|| IpNet::new_assert(tight.addr(), length).trunc())
}

/// How many places are left to sorted members if each row has one cover.
pub(super) fn fewest(members: &[Member]) -> usize {
    members.chunk_by(|left, right| left.row == right.row).count()
}

/// The cells that save `excess` places among members that are sorted by row and target, the widest first. `price` gives the places
/// that a cover takes, if it is allowed.
///
/// More victims are likely to come. So cells that are nearly as good as the last one needed are taken too, up to twice the saving.
pub(super) fn choose(
    members: &[Member],
    excess: usize,
    plan: &Plan,
    price: impl Fn(IpNet) -> Option<usize>,
) -> Vec<IpNet> {
    let pairs = members.windows(2).filter_map(|pair| Some((pair[0].row, cell(&pair[0], &pair[1], plan)?)));
    let cells = pairs.sorted_unstable().dedup_with_count().map(|(pairs, (row, cell))| {
        let from = &members[members.partition_point(|it| (it.row, it.target) < (row, cell))..];
        (cell, pairs, &from[..from.partition_point(|it| it.row == row && cell.contains(&it.target))])
    });
    let (mut chosen, mut saved, mut last_needed) = (Vec::new(), 0, None);
    for (cell, pairs, inside) in cells.sorted_by_key(|(cell, _, inside)| (size(*cell), Reverse(inside.len())))
    {
        let is_as_good = |(last, victims)| size(cell) == size(last) && 3 * inside.len() > victims;
        if saved >= 2 * excess || (saved >= excess && !last_needed.is_some_and(is_as_good)) {
            break;
        }
        let Some(saves) = price(cell).and_then(|price| pairs.checked_sub(price)).map(|it| it + 1) else {
            continue;
        };
        if saved < excess {
            last_needed = Some((cell, inside.len()));
        }
        saved += saves;
        let halves: usize = inside.iter().map(|it| 1 + usize::from(it.is_proved)).sum();
        chosen.extend((halves >= LEAST_HALVES).then_some(cell));
    }
    chosen.reverse();
    chosen
}
