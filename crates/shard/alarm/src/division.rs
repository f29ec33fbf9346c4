//! Divides a shard's rows among its three replicas, for when those are too short of processor time to all do the same work.

use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Customers, Limits, Row, customer_mark};
use floodwall_wire::alarm::{Alarm, OF_CUSTOMER, Places, Signs};
use ipnet::IpNet;

use crate::{bits_of, is_host};

fn place_of_key(key: u128) -> usize {
    let mixed = (key as u64 ^ (key >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((u128::from(mixed) * 3) >> 64) as usize
}

/// The place of the replica that answers for a row. The rows under a customer's total are judged together.
pub(crate) fn place_of(row: &Row) -> usize {
    place_of_parts(row.prefix, &row.customer, &row.limits)
}

fn place_of_parts(prefix: IpNet, customer: &str, limits: &Limits) -> usize {
    place_of_key(match limits.total() {
        Some(_) => customer_mark(customer).into(),
        None => bits_of(prefix.addr()),
    })
}

/// See [`crate::Forwarder::without_rows`]. `place_at` gives [`place_of`] the row that owns an address.
pub(crate) fn without_rows(
    mut alarm: Alarm,
    (is_rationed, left): (bool, Places),
    rows: &Customers,
    place_at: impl Fn(IpAddr) -> Option<usize>,
) -> Alarm {
    let has_host = |host: IpAddr| place_at(host).is_some_and(|place| !left[place]);
    // A whole `Row` would stay in memory, and in time every row would have one.
    let has_target = |target: IpNet| match is_host(target) {
        true => has_host(target.addr()),
        false => rows
            .covering(target)
            .map(|id| rows.rows().entry(id))
            .is_some_and(|row| !left[place_of_parts(row.prefix, row.customer(), &row.cells().limits)]),
    };
    for signs in [&mut alarm.signs, &mut alarm.spare_signs] {
        let terms = (is_rationed, left);
        **signs = (kept_signs(&signs.0, terms, has_host), kept_signs(&signs.1, terms, has_host));
    }
    alarm.runs.retain_mut(|run| {
        run.sums.v4.retain(|sum| has_host(sum.host.into()));
        run.sums.v6.retain(|sum| has_host(sum.host.into()));
        !run.sums.is_empty()
    });
    alarm.totals.retain(|total| has_target(total.target));
    if let Some(looks) = &mut alarm.looks {
        Arc::make_mut(looks).descriptions.retain(|it| has_target(it.target));
    }
    alarm.lacks.places = left;
    alarm
}

fn kept_signs<const N: usize>(
    signs: &Signs<N>,
    (is_rationed, left): (bool, Places),
    has_host: impl Fn(IpAddr) -> bool,
) -> Signs<N>
where
    IpAddr: From<[u8; N]>,
{
    signs.only(|sign| match sign.row_length {
        _ if is_rationed && sign.quarter % 2 != 0 => false,
        OF_CUSTOMER => !left[place_of_key(bits_of(sign.host.into()))],
        _ => has_host(sign.host.into()),
    })
}
