//! The alarm lane, and the detection of floods in it.
//!
//! Nearly all traffic goes to targets that are far from their limits, and sending it to three replicas would be most of
//! the cluster's work. So the lane has two grades. A collector's [`Forwarder`] sends a few random *signs* of every
//! target's traffic, 128 or more for each limit's worth, and keeps its records for as long as they can be part of a
//! crossing. A replica's [`Detector`] counts the signs by the time at which their traffic passed, however late they come.
//! When they show that a target was warm, it asks the collectors to *watch* it. They then send exact sums of its traffic,
//! from before that time on.
//!
//! Only exact sums prove a flood, and each record is in at most one of them. So whatever is lost, late or not yet
//! watched leaves the evidence under the truth. `journal/alarm-lane.md` compares this with sending everything.
//!
//! Beside the sums, collectors send *specimens* of a watched target's records, with their ports, lengths, flags and sources.
//! Those only choose which part of a proved flood's classes its rule matches.

mod combiner;
mod crew;
mod detector;
mod division;
mod forwarder;
mod lookouts;
mod ruling;
mod scale;
mod sieves;

use std::net::IpAddr;

pub use crew::{TARGETS, spread, tend_helpers};
pub use detector::{
    CollectorId, Detector, Dossier, Feed, Outcome, Relation, Relations, Sampled, Seen, Shapes,
};
use floodwall_model::{Time, subnet_of};
use floodwall_wire::alarm::SLICE_MS;
pub use forwarder::{Blocks, Forwarder, Heirloom, SavedPeriod};
use ipnet::IpNet;
pub use lookouts::Lookouts;

/// The slices in a second.
const SECOND: i32 = (1000 / SLICE_MS) as i32;

/// The number of the slice that holds a moment, counted from 1970.
#[inline]
fn slice_of(time: Time) -> i64 {
    time.0.div_euclid(SLICE_MS)
}

/// The slices in a quarter second, by which signs are counted.
const QUARTER: i64 = SECOND as i64 / 4;

/// How far back traffic counts. It covers the longest span that is tested, behind a flow cache's timeouts, and a flood
/// behind the slowest router that a window waits for.
const HORIZON: i32 = 160 * SECOND;

/// Replicas that ask for a target's description within this time all get the one answer.
const SAME_MS: i64 = 1000;

/// A flow is *thin* if it has so many packets, over more than so many slices. Spreading the first and last packets of any
/// other cannot lift nine tenths of a limit over it.
const THIN_PACKETS: std::ops::RangeInclusive<u8> = 2..=20;
const THIN_SLICES: i64 = 7;

/// More traffic of any time may yet come. So a collector keeps its records, and a replica its signs, up to the horizon
/// while they fit in this many bytes. That is four million IPv4 records.
const KEPT_BYTES: usize = 64 << 20;
/// They can be counted on for this many seconds.
const LEAST_KEPT: u8 = 11;

/// Where traffic with some slack is taken to lie wherever a rate is wanted, and no proof: in the middle of its interval, over
/// the longer of its own `length` and its slack. An agent's turns then follow each other with no gap, and so do a flow's records.
/// Returns how many slices later that ends than the traffic's own place, and how many it has before its last.
#[inline]
fn likely_place(length: u16, [early, late]: [u16; 2]) -> (i32, u16) {
    let slack = early.saturating_add(late);
    (i32::from(late) - i32::from(length.min(slack) / 2), length.max(slack))
}

#[inline]
fn is_host(prefix: IpNet) -> bool {
    prefix.prefix_len() == prefix.max_prefix_len()
}

/// Whether a prefix is wider than a subnet.
fn is_wide(prefix: IpNet) -> bool {
    prefix.prefix_len() < subnet_of(prefix.addr()).prefix_len()
}

/// How far back every new watch reaches, for narrow prefixes and for wide ones. That time shows what a flood's protocols
/// carried before it. A wide prefix has many more samples, so less time shows as much and more would cost too much.
const BACKFILL_MS: [i64; 2] = [4000, 2000];

/// How far back a replica can count on a new watch to reach, from its request or its answer.
fn backfill_ms(prefix: IpNet) -> i64 {
    BACKFILL_MS[usize::from(is_wide(prefix))] - 150
}

#[inline]
fn bits_of(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}
