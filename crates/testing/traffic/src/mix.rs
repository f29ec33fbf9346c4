//! Traffic of several kinds in fixed shares: a victim's service, or one vector of a flood.

use std::net::IpAddr;

use floodwall_model::{Protocol, Selector};

use crate::packet::Packet;
use crate::pattern::{Part, Pattern};
use crate::random::Dice;
use crate::scenario::ScenarioError;

/// Shares are rounded to so many parts, so that a draw is one lookup and has no branch to mispredict.
const PARTS: usize = 1024;
const PATTERNS_MOST: usize = 256;

#[derive(Debug)]
pub(crate) struct Mix {
    /// Each with its share.
    patterns: Box<[(f64, Pattern)]>,
    /// The pattern of each part. It is empty if there is only one.
    table: Box<[u8]>,
}

impl Mix {
    /// The weights must be above zero.
    pub(crate) fn new(weighted: &[(f64, Pattern)]) -> Self {
        if let [(_, only)] = weighted {
            return Self { patterns: [(1.0, *only)].into(), table: [].into() };
        }
        let (all, mut sum, mut table) =
            (weighted.iter().map(|(weight, _)| weight).sum::<f64>(), 0.0, Vec::new());
        let patterns = weighted.iter().zip(0..=u8::MAX).map(|((weight, pattern), place)| {
            sum += weight;
            let before = table.len();
            table.resize((sum / all * PARTS as f64).round() as usize, place);
            ((table.len() - before) as f64 / PARTS as f64, *pattern)
        });
        Self { patterns: patterns.collect(), table: table.into() }
    }

    /// Reads matches with semicolons between them, each of which may begin with a weight.
    pub(crate) fn parse(text: &str) -> Result<Self, ScenarioError> {
        let read = |part: &str| {
            let weighted =
                part.trim().split_once(' ').and_then(|(first, rest)| Some((first.parse().ok()?, rest)));
            let (weight, like): (f64, _) = weighted.unwrap_or((1.0, part));
            if !weight.is_normal() || !(0.0..1e9).contains(&weight) {
                return Err("a weight must be above 0 and under a billion".to_owned());
            }
            Ok((weight, Pattern::new(like.parse::<Selector>().map_err(|error| error.to_string())?)?))
        };
        let weighted: Result<Vec<_>, String> = text.split(';').map(read).collect();
        match weighted {
            Ok(weighted) if weighted.len() <= PATTERNS_MOST => Ok(Self::new(&weighted)),
            Ok(_) => Err(ScenarioError::Invalid("traffic has at most 256 kinds of packet".to_owned())),
            Err(cause) => Err(ScenarioError::Invalid(format!("the traffic \"{text}\": {cause}"))),
        }
    }

    pub(crate) fn patterns(&self) -> &[(f64, Pattern)] {
        &self.patterns
    }

    pub(crate) fn has(&self, protocol: Protocol) -> bool {
        self.patterns.iter().any(|(_, pattern)| pattern.protocol == protocol)
    }

    #[inline]
    pub(crate) fn draw(&self, dst: IpAddr, noise: u64) -> Packet {
        let (pattern, more) = self.choose(noise);
        pattern.draw(dst, noise, more)
    }

    /// A pattern, and more random bits for it.
    #[inline]
    fn choose(&self, noise: u64) -> (&Pattern, u64) {
        let more = (noise ^ noise >> 29).wrapping_mul(0xd6e8_feb8_6659_fd93);
        let place = self.table.get((more >> 30) as usize % PARTS).copied().unwrap_or(0);
        (&self.patterns[usize::from(place)].1, more)
    }

    /// The same traffic as a few lasting flows, one for each weight. Past the most patterns, they repeat.
    pub(crate) fn in_flows(&self, dst: IpAddr, weights: impl Iterator<Item = f64>, dice: Dice) -> Self {
        let mut flows: Vec<(f64, Pattern)> = Vec::new();
        for (place, weight) in weights.enumerate() {
            match flows.get_mut(place % PATTERNS_MOST) {
                Some((sum, _)) => *sum += weight,
                None => {
                    let noise = dice.bits(place as u64);
                    flows.push((weight, self.choose(noise).0.only(&self.draw(dst, noise))));
                }
            }
        }
        Self::new(&flows)
    }

    /// A packet of one of those flows.
    pub(crate) fn of_flow(&self, dst: IpAddr, place: usize) -> Packet {
        self.patterns[place % PATTERNS_MOST].1.draw(dst, 0, 0)
    }

    /// The part of it that none of `matches` hits.
    pub(crate) fn passing(&self, matches: &[Selector], is_v4: bool) -> Part {
        self.patterns.iter().fold(Part::default(), |sum, (share, pattern)| {
            let Part { packets, bytes } = pattern.passing(matches, is_v4);
            Part { packets: sum.packets + share * packets, bytes: sum.bytes + share * bytes }
        })
    }

    /// The share of its SYNs and SYN-ACKs that `matches` hit, or zero if it has none.
    pub(crate) fn openings_hit(&self, matches: &[Selector], is_v4: bool) -> f64 {
        let openings = || self.patterns.iter().filter(|(_, pattern)| pattern.is_opening());
        let hit = openings().map(|(share, pattern)| share * (1.0 - pattern.passing(matches, is_v4).packets));
        hit.sum::<f64>() / openings().map(|(share, _)| share).sum::<f64>().max(f64::MIN_POSITIVE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_share_that_passes_is_that_of_the_packets_that_are_drawn() {
        let text = "3 udp src-port 1000-1999 dst-port 1-65535 length 28-700; tcp flags syn length 40-80; \
                    2 udp fragment; udp src 172.16.0.0/12 src-port 53; icmp";
        let mix = Mix::parse(text).unwrap();
        for (dst, network) in [("10.0.0.1", "172.16.0.0/14"), ("2001:db9::1", "2001:db8:ac10::/46")] {
            let dst: IpAddr = dst.parse().unwrap();
            for matches in [
                format!("udp src {network}; tcp flags syn,!ack length 0-64"),
                "udp src-port 1500-3000 length 100-299; udp dst-port 0-9999; udp length 200-499".to_owned(),
                "udp fragment length 1000-1500; udp src-port 0-53; tcp flags ack; icmp".to_owned(),
            ] {
                let matches: Vec<Selector> = matches.split(';').map(|it| it.parse().unwrap()).collect();
                let drawn = (0..200_000).map(|n| mix.draw(dst, Dice::new(1).bits(n)).headers());
                let passed: Vec<_> =
                    drawn.filter(|packet| !matches.iter().any(|it| it.hits(packet))).collect();
                let bytes = passed.iter().map(|packet| f64::from(packet.length)).sum::<f64>();
                let due = mix.passing(&matches, dst.is_ipv4());
                assert!(
                    (passed.len() as f64 / 200_000.0 - due.packets).abs() < 0.004,
                    "{matches:?}: {due:?}"
                );
                assert!((bytes / 200_000.0 / due.bytes - 1.0).abs() < 0.015, "{matches:?}: {due:?}");
            }
        }
    }
}
