//! The alarm lane, and the detection of floods in it.
//!
//! Nearly all traffic goes to targets that are far from their limits, and sending it to three replicas would be most of
//! the cluster's work. So the lane has two grades. A collector's [`Forwarder`] sends a few random *signs* of every
//! target's traffic, a hundred or more for each limit's worth. When they show that a target is warm, a replica's [`Detector`]
//! asks the collectors to *watch* it. They then send exact sums of its traffic, from two seconds before the request on.
//!
//! Only exact sums prove a flood, and each record is in at most one of them. So whatever is lost, late or not yet
//! watched leaves the evidence under the truth. `journal/alarm-lane.md` compares this with sending everything.

mod detector;
mod forwarder;
mod scale;

use std::net::IpAddr;

pub use detector::{CollectorId, Detector, Seen};
use floodwall_model::Time;
use floodwall_wire::alarm::SLICE_MS;
pub use forwarder::Forwarder;

/// The slices in a second.
const SECOND: i32 = (1000 / SLICE_MS) as i32;

/// The number of the slice that holds a moment, counted from 1970.
#[inline]
fn slice_of(time: Time) -> i64 {
    time.0.div_euclid(SLICE_MS)
}

/// The number of the half second that holds a slice.
#[inline]
fn half_of(slice: i64) -> i64 {
    slice.div_euclid(i64::from(SECOND / 2))
}

#[inline]
fn bits_of(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}
