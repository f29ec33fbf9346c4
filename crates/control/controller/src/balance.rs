//! Chooses places for rows so that the shards' loads are even.
//!
//! A move restarts what the replicas know of a row, so this moves as little as it can: a few large rows or pieces from
//! the busiest shards to the idlest, and never one that has a rule.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{Place, Plan, RowId, ShardId, subnet_of};
use ipnet::IpNet;

/// Shards with fewer records a second than this have time to spare, however uneven they are.
const WORTH_RELIEF: f64 = 100_000.0;
/// The following are multiples of a shard's mean load. Rows move once a shard has this much.
const UNEVEN: f64 = 1.15;
/// They move until no shard has more than this.
const EVEN: f64 = 1.03;
/// A change must take this much off the busiest shard.
const LEAST_GAIN: f64 = 0.05;
/// A row with more than this is cut, until no piece has more than the next.
const HEAVY_ROW: f64 = 0.5;
const HEAVY_PIECE: f64 = 0.03;
/// A subnet counts for no more than this. A hot victim is one counter, however many records it has.
const HEAVY_SUBNET: f64 = 0.05;

/// The load of a row's networks.
type Loads = Vec<(IpNet, f64)>;

/// A row that is not cut, or one piece.
struct Unit {
    load: f64,
    row: RowId,
    piece: usize,
}

/// The new places of the rows that should move, given the records of one second by subnet. It is empty if the shards
/// are even enough.
pub fn balance(plan: &Plan, records: &[(IpNet, u64)], ruled: &[IpNet]) -> Vec<Place> {
    let rows = loads(plan, records);
    let mean = rows.values().flatten().map(|(_, load)| load).sum::<f64>() / f64::from(plan.shards);
    let mut places = BTreeMap::new();
    for (id, loads) in &rows {
        let place = plan.place(plan.customers.row(*id));
        let cut = cut_if_heavy(place.clone(), loads, mean);
        // A rule that is wider than the new pieces would move to the row's home.
        let stays = |target: &IpNet| {
            !place.row().contains(target) || cut.shard_of(*target) == place.shard_of(*target)
        };
        places.insert(*id, if cut != place && ruled.iter().all(stays) { cut } else { place });
    }
    let pinned: BTreeSet<(RowId, usize)> = (ruled.iter())
        .filter_map(|target| {
            let id = plan.customers.covering(*target)?;
            let place = places.get(&id).filter(|place| place.piece_len() <= target.prefix_len())?;
            Some((id, place.piece_at(target.addr())))
        })
        .collect();

    let mut shards: Vec<Shard> = (0..plan.shards).map(|_| Shard::default()).collect();
    for (&row, place) in &places {
        for (piece, (load, (_, shard))) in
            by_piece(place, &rows[&row]).into_iter().zip(place.pieces()).enumerate()
        {
            let shard = &mut shards[usize::from(shard)];
            shard.load += load;
            shard.movable.extend((load > 0.0 && !pinned.contains(&(row, piece))).then_some(Unit {
                load,
                row,
                piece,
            }));
        }
    }
    let busiest = |shards: &[Shard]| shards.iter().map(|shard| shard.load).fold(0.0, f64::max);
    let before = busiest(&shards);
    if before < WORTH_RELIEF.max(UNEVEN * mean) {
        return Vec::new();
    }
    let moves = level(&mut shards, mean);
    if before - busiest(&shards) < LEAST_GAIN * mean {
        return Vec::new();
    }
    let moved = |(row, to): (RowId, BTreeMap<usize, ShardId>)| {
        let place = &places[&row];
        let was: Vec<_> = place.pieces().map(|(_, shard)| shard).collect();
        match place.is_cut() {
            true => place.cut(place.bits(), |piece| to.get(&piece).copied().unwrap_or(was[piece])),
            false => Place::whole(place.row(), to[&0]),
        }
    };
    moves.into_iter().map(moved).collect()
}

fn loads(plan: &Plan, records: &[(IpNet, u64)]) -> BTreeMap<RowId, Loads> {
    let total = records.iter().map(|(_, count)| *count as f64).sum::<f64>();
    let mut rows = BTreeMap::<_, Loads>::new();
    for &(net, count) in records {
        // A network that is wider than a subnet stands for a row's many light subnets.
        let is_wide = net.prefix_len() < subnet_of(net.addr()).prefix_len();
        let most = if is_wide { total } else { HEAVY_SUBNET * total / f64::from(plan.shards) };
        if let Some(row) = plan.customers.covering(net).or(plan.customers.owner(net.addr())) {
            rows.entry(row).or_default().push((net, most.min(count as f64)));
        }
    }
    rows
}

fn by_piece(place: &Place, loads: &Loads) -> Vec<f64> {
    let mut pieces = vec![0.0; 1 << place.bits()];
    for (net, load) in loads {
        if place.is_cut() && net.prefix_len() < place.piece_len() {
            let share = load / pieces.len() as f64;
            pieces.iter_mut().for_each(|piece| *piece += share);
        } else {
            pieces[place.piece_at(net.addr())] += load;
        }
    }
    pieces
}

/// Every address stays on its shard.
fn cut_if_heavy(mut place: Place, loads: &Loads, mean: f64) -> Place {
    let is_heavy = loads.iter().map(|(_, load)| load).sum::<f64>() > HEAVY_ROW * mean;
    let has_heavy_piece =
        |place: &Place| by_piece(place, loads).iter().any(|load| *load > HEAVY_PIECE * mean);
    while is_heavy && place.bits() < Place::most_bits(place.row()) && has_heavy_piece(&place) {
        let was: Vec<_> = place.pieces().map(|(_, shard)| shard).collect();
        place = place.cut(place.bits() + 1, |piece| was[piece / 2]);
    }
    place
}

#[derive(Default)]
struct Shard {
    load: f64,
    movable: Vec<Unit>,
}

/// Moves units off each shard that has too much. Returns the new shard of each, by row and piece.
fn level(shards: &mut [Shard], mean: f64) -> BTreeMap<RowId, BTreeMap<usize, ShardId>> {
    let mut moves = BTreeMap::<_, BTreeMap<_, _>>::new();
    shards.iter_mut().for_each(|shard| shard.movable.sort_by(|a, b| b.load.total_cmp(&a.load)));
    // What fits nowhere under the first ceiling may still be better off elsewhere.
    for ceiling in [EVEN * mean, UNEVEN * mean, f64::INFINITY] {
        for from in 0..shards.len() {
            for unit in std::mem::take(&mut shards[from].movable) {
                let idlest = (0..shards.len()).min_by(|a, b| shards[*a].load.total_cmp(&shards[*b].load));
                let (to, load) = (idlest.unwrap_or(from), shards[from].load);
                if load > ceiling.min(UNEVEN * mean) && shards[to].load + unit.load < ceiling.min(load) {
                    shards[from].load -= unit.load;
                    shards[to].load += unit.load;
                    moves.entry(unit.row).or_default().insert(unit.piece, to as ShardId);
                } else {
                    shards[from].movable.push(unit);
                }
            }
        }
    }
    moves
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr};

    use floodwall_model::{Action, Limits, Policy, Row};

    use super::*;

    fn net(text: &str) -> IpNet {
        text.parse().unwrap()
    }

    /// A wide row beside 1,000 rows of a /24, whose loads fall off with their rank.
    fn carrier(wide: &str, shards: ShardId) -> (Plan, Vec<(IpNet, u64)>) {
        let small = |rank: u32| IpNet::new_assert(Ipv4Addr::from_bits(0xc600_0000 + (rank << 8)).into(), 24);
        let records: Vec<_> =
            (0..1000).map(|rank| (small(rank), 2_000_000 / u64::from(rank + 200))).collect();
        let row = |prefix| Row {
            customer: "a".into(),
            prefix,
            limits: Limits::NONE,
            action: Action::Drop,
            alert_only: false,
            by_protocol: false,
            escalation: Default::default(),
        };
        let rows: Vec<_> = records.iter().map(|(prefix, _)| *prefix).chain([net(wide)]).map(row).collect();
        let policy = Policy::default();
        (
            Plan { version: 1, from: 0, customers: rows.into(), shards, members: Default::default(), policy },
            records,
        )
    }

    /// Gives a third of all records to the subnets of `pool`.
    fn with_pool(mut records: Vec<(IpNet, u64)>, pool: &str) -> Vec<(IpNet, u64)> {
        let subnets: Vec<_> = net(pool).subnets(subnet_of(net(pool).addr()).prefix_len()).unwrap().collect();
        let each = records.iter().map(|(_, count)| count).sum::<u64>() / 2 / subnets.len() as u64;
        records.extend(subnets.into_iter().map(|subnet| (subnet, each)));
        records
    }

    fn busiest_over_mean(plan: &Plan, records: &[(IpNet, u64)]) -> f64 {
        let mut shards = vec![0; plan.shards.into()];
        records.iter().for_each(|(net, count)| shards[usize::from(plan.shard_for(*net).unwrap())] += count);
        *shards.iter().max().unwrap() as f64 * shards.len() as f64 / shards.iter().sum::<u64>() as f64
    }

    #[test]
    fn a_row_with_a_third_of_all_records_is_spread_wherever_in_it_they_are() {
        let rows = [
            ("10.0.0.0/11", "10.0.0.0/11"),
            ("10.0.0.0/11", "10.5.0.0/16"),
            ("10.0.0.0/16", "10.0.0.0/16"),
            ("3fff::/32", "3fff:0:4000::/38"),
        ];
        for (wide, pool) in rows {
            for shards in [4, 12, 40] {
                let (mut plan, records) = carrier(wide, shards);
                let records = with_pool(records, pool);
                plan.move_rows(balance(&plan, &records, &[]));
                let ratio = busiest_over_mean(&plan, &records);
                assert!(ratio < 1.3, "{ratio} for {pool} on {shards} shards");
                assert_eq!(balance(&plan, &records, &[]), [], "{pool} on {shards} shards");
            }
        }
    }

    #[test]
    fn nothing_that_has_a_rule_moves() {
        let (before, records) = carrier("10.0.0.0/16", 8);
        let records = with_pool(records, "10.0.0.0/16");
        let hosts = records.iter().step_by(7).map(|(subnet, _)| subnet.addr().into());
        let ruled: Vec<IpNet> = hosts.chain([net("10.0.0.0/16"), net("10.0.128.0/17")]).collect();
        let mut after = before.clone();
        after.move_rows(balance(&before, &records, &ruled));
        assert!(!after.keeps_routes_of(&before));
        assert!(ruled.iter().all(|target| after.shard_for(*target) == before.shard_for(*target)));
    }

    #[test]
    fn neither_a_hot_victim_nor_an_idle_cluster_moves_a_row() {
        let (mut plan, mut records) = carrier("10.0.0.0/16", 4);
        let idle = with_pool(records.clone(), "10.0.0.0/16");
        assert_eq!(
            balance(&plan, &Vec::from_iter(idle.iter().map(|(net, count)| (*net, count / 50))), &[]),
            []
        );
        plan.move_rows(balance(&plan, &records, &[]));
        records.push((subnet_of(IpAddr::from([10, 0, 0, 1])), 2_600_000));
        assert_eq!(balance(&plan, &records, &[]), []);
    }
}
