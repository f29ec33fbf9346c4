//! Exact counts of what enters by each link.
//!
//! They travel inside [`Sketch`]es. So copies, resends, closes, replicas and saved minutes treat them as they treat the rest.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, HashMap};
use std::net::IpAddr;

use bytes::Bytes;
use floodwall_model::{Count, Link, LinkId, Plan, Protocol, bits_on_link};
use serde::{Deserialize, Serialize};

use crate::summary::{heaviest, sums};
use crate::varint::{put, take};
use crate::{Bounds, Breakdown, By, Key, Scope};

/// In the order of `Protocol::ALL`.
pub(crate) type ByProtocol = [Count; 6];

/// In a line's flags, it says that another router's address follows.
const NEW_ROUTER: u8 = 1 << 7;
/// So many standard deviations of the sampling are taken for sure.
const DEVIATIONS: f64 = 4.0;
/// A record counts in its last second only, so packets also tell how many samples there were. No router samples more thinly.
const THINNEST_RATE: u64 = 1 << 16;
/// On a link, the bits of the shortest packet before its padding, and of a full one.
const PACKET_BITS: [f64; 2] = [8.0 * 48.0, 8.0 * 1520.0];

/// The bits that a count took on its link, and by how many chance may have missed them.
pub fn bits_and_margin(count: Count, at_least: f64) -> (f64, f64) {
    let bits = bits_on_link(count.volume()) as f64;
    let samples = count.records.max(count.packets / THINNEST_RATE).max(1) as f64;
    // Samples of unlike sizes vary more, and most if each is either the shortest or a full one.
    let (packets, [short, full]) = (count.packets as f64, PACKET_BITS);
    let unpadded = (8.0 * (count.bytes as f64 + 20.0 * packets)).max(short * packets).max(1.0);
    let weight = ((short + full - short * full * packets / unpadded) * packets).max(bits) / samples;
    (bits, DEVIATIONS * (weight * bits.max(at_least)).sqrt())
}

/// Whether a window's answer needs a link that has had these counts.
fn is_wanted(scope: &Scope, link: &Link<'_>, counts: &ByProtocol) -> bool {
    match scope {
        Scope::Link(only) => *only == link.id,
        Scope::BusyLinks(thousandths, others) => {
            let (count, line) =
                (counts.iter().copied().sum::<Count>(), (link.speed / 1000 * thousandths) as f64);
            let (bits, margin) = bits_and_margin(count, line);
            (count.packets > 0 && bits + margin >= line) || others.binary_search(&link.id).is_ok()
        }
        _ => true,
    }
}

/// A line for each link, in order: a byte with a bit for each protocol that has traffic, the router's address if that has
/// changed, the index, and those protocols' counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkCounts {
    /// Of all its lines.
    pub(crate) total: Count,
    lines: Bytes,
}

/// The links must be in order.
impl FromIterator<(LinkId, ByProtocol)> for LinkCounts {
    fn from_iter<I: IntoIterator<Item = (LinkId, ByProtocol)>>(each: I) -> Self {
        let (mut total, mut lines, mut last) = (Count::ZERO, Vec::new(), None);
        for (LinkId { router, index }, counts) in each {
            let is_new = last.replace(router) != Some(router);
            let present = counts.iter().rev().fold(0, |bits, it| bits << 1 | u8::from(*it != Count::ZERO));
            lines.push(present | if is_new { NEW_ROUTER } else { 0 });
            if is_new {
                lines = postcard::to_extend(&router, lines).expect("a vector has room");
            }
            put(&mut lines, index.into());
            for count in counts.into_iter().filter(|it| *it != Count::ZERO) {
                [count.records, count.packets, count.bytes].into_iter().for_each(|it| put(&mut lines, it));
                total += count;
            }
        }
        Self { total, lines: lines.into() }
    }
}

impl LinkCounts {
    pub(crate) fn size(&self) -> usize {
        self.lines.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (LinkId, ByProtocol)> {
        let (mut input, mut router) = (&self.lines[..], None::<IpAddr>);
        std::iter::from_fn(move || {
            let flags = *input.split_off_first()?;
            if flags & NEW_ROUTER != 0 {
                let (address, rest) = postcard::take_from_bytes(input).ok()?;
                (router, input) = (Some(address), rest);
            }
            let (index, mut counts) = (take(&mut input)?.try_into().ok()?, ByProtocol::default());
            for (_, count) in counts.iter_mut().enumerate().filter(|(bit, _)| flags >> bit & 1 == 1) {
                *count = Count {
                    records: take(&mut input)?,
                    packets: take(&mut input)?,
                    bytes: take(&mut input)?,
                };
            }
            Some((LinkId { router: router?, index }, counts))
        })
    }

    /// `None` if there are no parts.
    pub(crate) fn sum<'a>(parts: impl Iterator<Item = &'a Self>) -> Option<Self> {
        let mut parts = Vec::from_iter(parts.map(|part| part.iter().peekable()));
        let mut next: BinaryHeap<_> =
            (parts.iter_mut().enumerate()).filter_map(|(at, it)| Some(Reverse((it.peek()?.0, at)))).collect();
        next.peek()?;
        let merged = std::iter::from_fn(|| {
            let (link, mut sum) = (next.peek()?.0.0, ByProtocol::default());
            // A router's lines mostly come from one part, which then stays on top.
            while let Some(mut top) = next.peek_mut().filter(|it| it.0.0 == link) {
                let part = &mut parts[top.0.1];
                sum.iter_mut().zip(part.next()?.1).for_each(|(sum, count)| *sum += count);
                match part.peek() {
                    Some((link, _)) => top.0.0 = *link,
                    None => _ = PeekMut::pop(top),
                }
            }
            Some((link, sum))
        });
        Some(merged.collect())
    }

    /// Its routers' links in a scope that all the plans have, the idle ones too. One that some lack was not counted throughout.
    pub(crate) fn declared_in(&self, plans: &[&Plan], scope: &Scope) -> Self {
        let Some((first, others)) = plans.split_first() else { return Self::default() };
        let [first, others] =
            [std::slice::from_ref(first), others].map(|it| it.iter().map(|it| &it.policy.exporters));
        let routers = HashMap::<_, _>::from_iter(
            first.flat_map(|it| &it.routers).map(|it| (it.address.to_canonical(), it)),
        );
        let digest = plans[0].policy.exporters.routers.digest();
        let others =
            Vec::from_iter(others.filter(|it| it.routers.digest() != digest).map(|it| it.link_finder()));
        let lines = Vec::from_iter(self.iter());
        let of_router = lines.chunk_by(|one, next| one.0.router == next.0.router).flat_map(|own| {
            let declared = routers.get(&own[0].0.router).into_iter().flat_map(|it| it.links());
            let lasting = declared.filter(|link| others.iter().all(|find| find(link.id).is_some()));
            let counts =
                |id| own.binary_search_by_key(&id, |it| it.0).map(|at| own[at].1).unwrap_or_default();
            let counted = lasting.map(move |link| (counts(link.id), link));
            own.first().copied().filter(|it| it.0.index == 0).into_iter().chain(
                counted
                    .filter(|(counts, link)| is_wanted(scope, link, counts))
                    .map(|(counts, link)| (link.id, counts)),
            )
        });
        of_router.collect()
    }

    /// The rows of a breakdown that [is of links](Breakdown::is_of_links), and all that it covers. What names no interface may have
    /// come by any of its router's links.
    pub(crate) fn find(
        &self,
        Breakdown { by, protocol, scope, limit }: &Breakdown,
    ) -> (Vec<(Key, Bounds)>, Bounds) {
        let (mut rows, mut covered, mut unknown) = (Vec::new(), Bounds::default(), None);
        let wanted = Protocol::ALL.into_iter().filter(|each| protocol.is_none_or(|only| only == *each));
        for (link, counts) in self.iter() {
            if link.index == 0 {
                unknown = Some((link, counts));
            } else if matches!(scope, Scope::All | Scope::BusyLinks(..)) || *scope == Scope::Link(link) {
                let doubts = unknown.filter(|it| it.0 == link.unknown()).map(|it| it.1).unwrap_or_default();
                let each = wanted.clone().map(|it| {
                    let doubt = doubts[it as usize];
                    (Key::Protocol(it), Bounds { upper: counts[it as usize] + doubt, doubt })
                });
                let all = each.clone().map(|(_, bounds)| bounds).sum();
                if *by == By::Interface {
                    rows.push((Key::Link(link), all))
                } else {
                    rows.extend(each)
                }
                covered = covered + all;
            }
        }
        (heaviest(sums(rows.into_iter()), *limit), covered)
    }
}
