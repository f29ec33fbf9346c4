//! Picks the fewest rows whose matched traffic takes enough off a link.
//!
//! The rows' sizes are estimates from samples, and the heaviest estimates are mostly too high. So one half of the samples
//! ranks the rows, and the other half says how much the first ones come to.

use std::cmp::Reverse;

use floodwall_model::{Volume, bits_on_link};
use floodwall_wire::draw::RowDraw;
use ipnet::IpNet;

/// The rows take off so many standard deviations more than is needed.
const DEVIATIONS: f64 = 2.0;

#[derive(Debug, PartialEq)]
pub struct Relief {
    /// Each with a second of its matched traffic. If even all of them are too few, these are all.
    pub rows: Vec<(IpNet, Volume)>,
    /// The bits a second that they take off.
    pub bits: u64,
}

/// What some rows take off, of those that were `drawn`, which are in order.
pub fn of(rows: impl Iterator<Item = IpNet>, drawn: &[RowDraw]) -> Relief {
    let traffic =
        |row| drawn.binary_search_by_key(&row, |it| it.row).map_or(Volume::ZERO, |at| drawn[at].volume());
    let mut rows = Vec::from_iter(rows.map(|row| (row, traffic(row))));
    rows.sort_by_key(|(_, it)| Reverse(bits_on_link(*it)));
    Relief { bits: rows.iter().map(|(_, it)| bits_on_link(*it)).sum(), rows }
}

/// Rows that `is_ordered` already cost nothing more, so they come first.
pub fn pick(mut rows: Vec<RowDraw>, excess_bits: u64, is_ordered: impl Fn(IpNet) -> bool) -> Relief {
    rows.sort_by_cached_key(|it| (!is_ordered(it.row), Reverse(bits_on_link(it.halves[0].0)), it.row));
    let (mut bits, mut variance, mut count) = (0.0, 0.0_f64, 0);
    for RowDraw { halves: [_, (half, samples)], .. } in &rows {
        if bits - DEVIATIONS * variance.sqrt() >= excess_bits as f64 {
            break;
        }
        let own = 2.0 * bits_on_link(*half) as f64;
        (bits, variance, count) =
            (bits + own, variance + own * own / f64::from(*samples).max(1.0), count + 1);
    }
    Relief { rows: rows[..count].iter().map(|it| (it.row, it.volume())).collect(), bits: bits as u64 }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// A sample stands for 10 Mbit/s.
    fn draw(megabits: &[u32], random: &mut StdRng) -> Vec<RowDraw> {
        let row = |(number, megabits): (u32, &u32)| {
            let halves = [(); 2].map(|()| {
                let samples = (0..*megabits).filter(|_| random.random_bool(0.05)).count() as u64;
                (Volume { packets: 1000 * samples, bytes: 1_230_000 * samples }, samples as u32)
            });
            RowDraw { row: IpNet::new_assert((number << 8).to_be_bytes().into(), 24), halves }
        };
        (0..).zip(megabits).map(row).collect()
    }

    #[test]
    fn equal_rows_are_not_too_few_because_the_luckiest_were_picked_and_are_hardly_too_many() {
        let random = &mut StdRng::seed_from_u64(1);
        let mut pick = || pick(draw(&[1200; 100], random), 30_000_000_000, |_| false).rows.len();
        let counts = Vec::from_iter((0..200).map(|_| pick()));
        assert!(counts.iter().filter(|count| **count < 25).count() <= 2, "{counts:?}");
        assert!(counts.iter().all(|count| *count <= 29), "{counts:?}");
    }

    #[test]
    fn the_heaviest_go_first_after_those_that_are_ordered_and_a_link_with_room_needs_none() {
        let rows = draw(&[1000, 50_000, 2000, 30_000], &mut StdRng::seed_from_u64(1));
        let picked = |excess, ordered: Option<usize>| {
            let relief = pick(rows.clone(), excess, |row| ordered.is_some_and(|at| rows[at].row == row));
            Vec::from_iter(
                relief.rows.iter().filter_map(|(row, _)| rows.iter().position(|it| it.row == *row)),
            )
        };
        assert_eq!(picked(20_000_000_000, None), [1]);
        assert_eq!(picked(20_000_000_000, Some(3)), [3]);
        assert_eq!(picked(70_000_000_000, None), [1, 3]);
        assert_eq!((picked(0, None).len(), picked(u64::MAX, None).len()), (0, 4));
    }
}
