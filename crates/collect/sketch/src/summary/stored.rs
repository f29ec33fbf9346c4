//! One cell of an encoded summary.
//!
//! It starts with its subnet and its row's prefix length in postcard, and goes on in [`crate::varint`]s: its
//! customer's number above `listed_whole`, a unit, its floor, the number of lines, and the lines. Packets and bytes
//! are in that unit, which is the sampling rate where all the traffic had the same.
//!
//! A line starts with its class, a bit that is not read, and two flags. One says that its host follows, as the bits in which that differs
//! from the subnet's address; otherwise it has the host of the line before, or none. The other says that a number
//! which is not read and the packets follow the records; otherwise the packets equal the records. Bytes come last.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use floodwall_model::{Class, Count};
use ipnet::IpNet;

use super::{Cell, Line};
use crate::varint::{gcd, put, take};

const NEW_HOST: u8 = 1 << 5;
const IN_FULL: u8 = 1 << 6;

pub(super) fn write(cell: &Cell, customer: u32, out: &mut Vec<u8>) {
    let counts = cell.lines.iter().map(|line| line.count).chain([cell.floor]);
    let unit = counts.fold(0, |unit, count| gcd(count.bytes, gcd(count.packets, unit))).max(1);
    *out =
        postcard::to_extend(&(cell.subnet, cell.prefix_len), std::mem::take(out)).expect("a vector has room");
    let Count { records, packets, bytes } = cell.floor;
    let owner = u64::from(customer) << 1 | u64::from(cell.listed_whole);
    for number in [owner, unit, records, packets / unit, bytes / unit, cell.lines.len() as u64] {
        put(out, number);
    }
    let mut last = None;
    for &Line { host, class, count } in &cell.lines {
        let new_host = host.filter(|_| std::mem::replace(&mut last, host) != host);
        let in_full = count.packets / unit != count.records;
        out.push(class as u8 | (u8::from(new_host.is_some()) * NEW_HOST) | (u8::from(in_full) * IN_FULL));
        if let Some(host) = new_host {
            let differing = bits(host) ^ bits(cell.subnet.addr());
            put(out, differing as u64);
            if host.is_ipv6() {
                put(out, (differing >> 64) as u64);
            }
        }
        put(out, count.records);
        if in_full {
            put(out, 0);
            put(out, count.packets / unit);
        }
        put(out, count.bytes / unit);
    }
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
        let packets =
            if head & IN_FULL != 0 { take(input).and(scaled(input))? } else { records.checked_mul(unit)? };
        let class = Class::ALL[usize::from(head) % Class::ALL.len()];
        lines.push(Line { host, class, count: Count { records, packets, bytes: scaled(input)? } });
    }
    let customer = customer(usize::try_from(owner >> 1).ok()?)?;
    Some(Cell { customer, subnet, prefix_len, floor, listed_whole: owner & 1 == 1, lines })
}

fn bits(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}
