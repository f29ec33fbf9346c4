//! One cell of an encoded summary.
//!
//! It starts with its subnet and its row's prefix length in postcard, and goes on in [`crate::varint`]s: its
//! customer's number above `listed_whole`, a unit, its floor, the number of lines, and the lines. Packets and bytes
//! are in that unit, which is the sampling rate where all the traffic had the same.
//!
//! A line starts with its kind and two flags. One says that its host follows, as the bits in which that differs
//! from the subnet's address; otherwise it has the host of the line before, or none. The other says that samples
//! and packets follow the records; otherwise all three are equal. Bytes come last.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use floodwall_model::Count;
use ipnet::IpNet;

use super::{Cell, Line};
use crate::varint::{put, take};
use crate::{Kind, Tally};

const NEW_HOST: u8 = 1 << 5;
const IN_FULL: u8 = 1 << 6;

pub(super) fn write(cell: &Cell, customer: u32, out: &mut Vec<u8>) {
    let counts = cell.lines.iter().map(|line| line.tally.count).chain([cell.floor]);
    let unit = counts.fold(0, |unit, count| gcd(count.bytes, gcd(count.packets, unit))).max(1);
    *out =
        postcard::to_extend(&(cell.subnet, cell.prefix_len), std::mem::take(out)).expect("a vector has room");
    let Count { records, packets, bytes } = cell.floor;
    let owner = u64::from(customer) << 1 | u64::from(cell.listed_whole);
    for number in [owner, unit, records, packets / unit, bytes / unit, cell.lines.len() as u64] {
        put(out, number);
    }
    let mut last = None;
    for &Line { host, kind, tally: Tally { count, samples } } in &cell.lines {
        let new_host = host.filter(|_| std::mem::replace(&mut last, host) != host);
        let in_full = samples != count.records || count.packets / unit != count.records;
        out.push(
            kind.index() as u8 | (u8::from(new_host.is_some()) * NEW_HOST) | (u8::from(in_full) * IN_FULL),
        );
        if let Some(host) = new_host {
            let differing = bits(host) ^ bits(cell.subnet.addr());
            put(out, differing as u64);
            if host.is_ipv6() {
                put(out, (differing >> 64) as u64);
            }
        }
        put(out, count.records);
        if in_full {
            put(out, samples);
            put(out, count.packets / unit);
        }
        put(out, count.bytes / unit);
    }
}

/// A cell's subnet, and the number of its customer.
pub(super) fn peek(input: &[u8]) -> Option<(IpNet, usize)> {
    let ((subnet, _), mut rest) = postcard::take_from_bytes::<(IpNet, u8)>(input).ok()?;
    Some((subnet, usize::try_from(take(&mut rest)? >> 1).ok()?))
}

/// `customer` gives the name that a number stands for.
pub(super) fn read(input: &mut &[u8], customer: impl Fn(usize) -> Option<Arc<str>>) -> Option<Cell> {
    let (subnet, prefix_len): (IpNet, u8);
    ((subnet, prefix_len), *input) = postcard::take_from_bytes(input).ok()?;
    let (owner, unit) = (take(input)?, take(input)?);
    let scaled = |input: &mut &[u8]| take(input)?.checked_mul(unit);
    let floor = Count { records: take(input)?, packets: scaled(input)?, bytes: scaled(input)? };
    let count = usize::try_from(take(input)?).ok().filter(|count| *count <= input.len())?;
    let (mut lines, mut host) = (Vec::with_capacity(count), None);
    for _ in 0..count {
        let head = *input.split_off_first()?;
        if head & NEW_HOST != 0 {
            let bits = bits(subnet.addr()) ^ u128::from(take(input)?);
            host = Some(match subnet {
                IpNet::V4(_) => Ipv4Addr::from_bits(bits as u32).into(),
                IpNet::V6(_) => Ipv6Addr::from_bits(bits ^ u128::from(take(input)?) << 64).into(),
            });
        }
        let records = take(input)?;
        let (samples, packets) = if head & IN_FULL != 0 {
            (take(input)?, scaled(input)?)
        } else {
            (records, records.checked_mul(unit)?)
        };
        let tally = Tally { count: Count { records, packets, bytes: scaled(input)? }, samples };
        lines.push(Line { host, kind: Kind::from_index(head.into()), tally });
    }
    let customer = customer(usize::try_from(owner >> 1).ok()?)?;
    Some(Cell { customer, subnet, prefix_len, floor, listed_whole: owner & 1 == 1, lines })
}

/// A cell of format 1, which saved minutes may have. It is postcard throughout.
pub(super) fn read_first_format(
    input: &mut &[u8],
    customer: impl Fn(usize) -> Option<Arc<str>>,
) -> Option<Cell> {
    let (subnet, prefix_len, number, floor, listed_whole, lines): (_, _, u32, _, _, _);
    ((subnet, prefix_len, number, floor, listed_whole, lines), *input) =
        postcard::take_from_bytes(input).ok()?;
    Some(Cell { customer: customer(number as usize)?, subnet, prefix_len, floor, listed_whole, lines })
}

fn bits(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}

fn gcd(mut a: u64, mut b: u64) -> u64 {
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}
