//! The addresses that get background traffic, and how busy each is.

use std::net::IpAddr;

use crate::random::Dice;
use crate::zipf::Zipf;

/// The most addresses that have a rank of their own. The others are not listed, and are all as busy as their mean.
const LISTED_MOST: u32 = 1 << 22;
/// A prime over any number of addresses, so that its multiples visit each of them once.
const STRIDE: u64 = 2_654_435_761;

/// One address family's background destinations.
pub(crate) struct Hosts<A> {
    /// The most popular first.
    listed: Vec<A>,
    zipf: Zipf,
    tail: Option<Tail<A>>,
}

/// The share of the traffic that goes evenly to all addresses.
struct Tail<A> {
    /// A draw is the tail's if its 32 bits are at least this.
    from_bits: u32,
    count: u32,
    address_of: Box<dyn Fn(u32) -> A + Send + Sync>,
}

impl<A: Copy + Into<IpAddr>> Hosts<A> {
    pub(crate) fn new(mut listed: Vec<A>, exponent: f64, dice: Dice) -> Self {
        dice.shuffle(&mut listed);
        Self { zipf: Zipf::new(listed.len(), exponent), listed, tail: None }
    }

    /// Addresses that are numbered from zero, however many.
    pub(crate) fn numbered(
        count: u32,
        address_of: impl Fn(u32) -> A + Send + Sync + 'static,
        exponent: f64,
        dice: Dice,
    ) -> Self {
        if count <= LISTED_MOST {
            return Self::new((0..count).map(address_of).collect(), exponent, dice);
        }
        let listed = (0..u64::from(LISTED_MOST)).map(|n| address_of((n * STRIDE % u64::from(count)) as u32));
        let head = Self::new(listed.collect(), exponent, dice);
        let from_bits = (head.zipf.share_among(count) * f64::from(u32::MAX)) as u32;
        Self { tail: Some(Tail { from_bits, count, address_of: Box::new(address_of) }), ..head }
    }

    #[inline]
    pub(crate) fn draw(&self, bits: u32) -> IpAddr {
        let stretched = |bits: u32, from: u64, to: u64| (u64::from(bits) * to / from) as u32;
        let listed = |bits| self.listed[self.zipf.rank(bits)];
        match &self.tail {
            None => listed(bits),
            Some(Tail { from_bits, .. }) if bits < *from_bits => {
                listed(stretched(bits, (*from_bits).into(), 1 << 32))
            }
            Some(Tail { from_bits, count, address_of }) => {
                address_of(stretched(bits - from_bits, (1 << 32) - u64::from(*from_bits), (*count).into()))
            }
        }
        .into()
    }

    /// The share of the traffic that [`rates`](Self::rates) leaves out.
    pub(crate) fn tail_share(&self) -> f64 {
        self.tail.as_ref().map_or(0.0, |tail| 1.0 - f64::from(tail.from_bits) / f64::from(u32::MAX))
    }

    /// Each listed address with its mean records a second.
    pub(crate) fn rates(&self, records_per_second: f64) -> impl Iterator<Item = (IpAddr, f64)> {
        let all = records_per_second * (1.0 - self.tail_share());
        let rate = move |rank| self.zipf.share(rank) * all;
        self.listed.iter().enumerate().map(move |(rank, address)| ((*address).into(), rate(rank)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn a_hundred_million_addresses_keep_their_ranks_and_are_all_reached() {
        const DRAWS: u64 = 1_000_000;
        let hosts = Hosts::numbered(100_000_000, Ipv4Addr::from, 1.0, Dice::new(1));
        let mut drawn = HashMap::<IpAddr, u32>::new();
        (0..DRAWS).for_each(|n| *drawn.entry(hosts.draw(Dice::new(2).bits(n) as u32)).or_default() += 1);
        // The sum of 1/n up to a hundred million is 19.0.
        let (busiest, rate) = hosts.rates(DRAWS as f64).next().unwrap();
        assert!((rate * 19.0 / DRAWS as f64 - 1.0).abs() < 0.01, "{rate}");
        assert!((f64::from(drawn[&busiest]) / rate - 1.0).abs() < 0.02);
        hosts.listed.iter().for_each(|address| _ = drawn.remove(&(*address).into()));
        assert!((drawn.len() as f64 / DRAWS as f64 / hosts.tail_share() - 0.96).abs() < 0.02);
        assert!(drawn.keys().max().unwrap() > &Ipv4Addr::from(99_990_000));
    }
}
