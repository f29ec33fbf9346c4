//! Divides a shard's rows among its three replicas, for when those are too short of processor time to all do the same work.

use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::{Customers, Row, customer_mark};
use floodwall_wire::alarm::{Alarm, OF_CUSTOMER, Places, Signs};

use crate::bits_of;

fn place_of_key(key: u128) -> usize {
    let mixed = (key as u64 ^ (key >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((u128::from(mixed) * 3) >> 64) as usize
}

/// The place of the replica that answers for a row. The rows under a customer's total are judged together.
pub(crate) fn place_of(row: &Row) -> usize {
    place_of_key(match row.limits.total() {
        Some(_) => customer_mark(&row.customer).into(),
        None => bits_of(row.prefix.addr()),
    })
}

/// An alarm for a replica that leaves the rows of some places to its siblings.
///
/// While it `is_rationed`, it gets the signs of only every other quarter second. One quarter shows a flood of twice the limit, but steady
/// traffic under the limit seldom gets a watch that way.
pub fn without_rows(mut alarm: Alarm, (is_rationed, left): (bool, Places), rows: &Customers) -> Alarm {
    let is_kept = |row: Option<&Row>| row.is_some_and(|row| !left[place_of(row)]);
    let has_host = |host: IpAddr| is_kept(rows.owner(host).map(|id| rows.row(id)));
    for signs in [&mut alarm.signs, &mut alarm.spare_signs] {
        if is_rationed {
            **signs = (signs.0.only(|it| it.quarter % 2 == 0), signs.1.only(|it| it.quarter % 2 == 0));
        }
        **signs = (kept_signs(&signs.0, left, has_host), kept_signs(&signs.1, left, has_host));
    }
    alarm.runs.retain_mut(|run| {
        run.sums.v4.retain(|sum| has_host(sum.host.into()));
        run.sums.v6.retain(|sum| has_host(sum.host.into()));
        !run.sums.is_empty()
    });
    alarm.totals.retain(|total| is_kept(rows.row_around(total.target)));
    alarm
        .looks
        .iter_mut()
        .for_each(|looks| Arc::make_mut(looks).descriptions.retain(|it| is_kept(rows.row_around(it.target))));
    alarm.lacks.places = left;
    alarm
}

fn kept_signs<const N: usize>(signs: &Signs<N>, left: Places, has_host: impl Fn(IpAddr) -> bool) -> Signs<N>
where
    IpAddr: From<[u8; N]>,
{
    signs.only(|sign| match sign.row_length {
        OF_CUSTOMER => !left[place_of_key(bits_of(sign.host.into()))],
        _ => has_host(sign.host.into()),
    })
}
