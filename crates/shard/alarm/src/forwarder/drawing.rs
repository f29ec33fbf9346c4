//! Draws from the specimens that are kept anyway, for a person who asks what some traffic is made of.
//!
//! It changes nothing that detection reads, and no replica hears of it.

use std::collections::BTreeMap;
use std::net::IpAddr;

use floodwall_fingerprint::thin;
use floodwall_model::{Customers, Plan, Portion, Time, Volume, touching};
use floodwall_wire::alarm::{PERIOD_MS, SLICE_MS, Sampled};
use floodwall_wire::draw::{Draw, Drawn, RowDraw, Specimen};
use floodwall_wire::dual::Source;

use super::Forwarder;
use super::address::Address;
use super::chains::Groups;
use super::links::{self, LinkSpecimens};
use super::specimens::{KEPT, Kept, Specimens};
use crate::slice_of;

/// Of more specimens than this, ever fewer are looked at.
const MOST_HELD: usize = 16_384;
/// One that is held takes as much work as reading so many.
const HELD_COSTS: usize = 8;

/// A fair part of the specimens that a question is about.
struct Sifter<'a> {
    draw: &'a Draw,
    customers: &'a Customers,
    /// By source: its router, or `None` if another copy counts.
    sources: &'a BTreeMap<Source, Option<IpAddr>>,
    held: Vec<Specimen>,
    /// The chance that the next is held.
    share: f32,
    random: fastrand::Rng,
}

impl Sifter<'_> {
    #[inline]
    fn offer(&mut self, portion: Portion, host: IpAddr, source: Source) {
        let Draw { networks, customer, link, .. } = self.draw;
        let owner = || self.customers.owner(host).map(|row| &self.customers.row(row).customer);
        if link.as_ref().is_some_and(|(_, index)| portion.shape.headers().interface != Some(*index))
            || (!networks.is_empty() && touching(networks, host.into()).is_empty())
            || (customer.is_some() && owner() != customer.as_ref())
        {
            return;
        }
        let exporter = match self.sources.get(&source) {
            Some(None) => return,
            known => known.copied().flatten(),
        };
        if link.as_ref().is_some_and(|(addresses, _)| exporter.is_none_or(|it| !addresses.contains(&it))) {
            return;
        }
        self.hold(Specimen { portion, host, exporter });
    }

    fn hold(&mut self, specimen: Specimen) {
        self.held.extend((self.random.f32() < self.share).then_some(specimen));
        if self.held.len() == MOST_HELD {
            self.held.retain(|_| self.random.bool());
            self.share /= 2.0;
        }
    }

    /// Returns how many it has read.
    fn offer_recent<A: Address>(&mut self, kept: &Specimens<A>, times: (i64, i64)) -> usize {
        let networks = &self.draw.networks;
        let groups =
            if networks.is_empty() { Groups::ALL } else { Groups::of::<A>(networks.iter().copied()) };
        let since = self.draw.since.map(slice_of);
        let offer = |it: Kept<A>| {
            if since.is_none_or(|since| it.first_slice(times.0) > since) {
                self.offer(it.portion, { it.host }.into(), it.source);
            }
        };
        kept.read(&groups, times, |_| true, offer)
    }

    /// An order's question leaves out what no rule would drop.
    fn offer_link(&mut self, kept: &LinkSpecimens, plan: &Plan, times: (Time, i64)) -> usize {
        let Some(link) = &self.draw.link else { return 0 };
        let is_for_order = self.draw.by_row.as_ref().is_some_and(|it| !it.is_empty());
        kept.read(link, times, |it, exporter, part| {
            let is_spared = || it.is_trusted || !plan.policy.never_block.touching(it.host.into()).is_empty();
            if !(is_for_order && is_spared()) {
                self.hold(Specimen {
                    portion: it.portion.times(part),
                    host: it.host,
                    exporter: Some(exporter),
                });
            }
        })
    }

    fn finish(mut self, heard_ms: i64) -> Drawn {
        let (mut specimens, per_second) = (self.held, 1000.0 / heard_ms.max(1) as f32);
        specimens
            .iter_mut()
            .for_each(|it| it.portion = it.portion.drawn(self.share.recip()).times(per_second));
        let rows = self.draw.by_row.iter().flat_map(|selectors| {
            let is_hit = |it: &&Specimen| {
                selectors.is_empty()
                    || selectors.iter().any(|selector| it.portion.shape.headers().seem_hit_by(selector))
            };
            specimens.iter().filter(is_hit)
        });
        let rows = RowDraw::sums(rows.filter_map(|it| {
            // A record of several sampled packets has some in each half.
            let (samples, first) = (it.portion.samples.max(1), u8::from(self.random.bool()));
            let halves = [first, 1 - first].map(|odd| {
                let own = samples / 2 + samples % 2 * odd;
                let [packets, bytes] =
                    it.portion.amounts.map(|it| (it * f32::from(own) / f32::from(samples)).round() as u64);
                (Volume { packets, bytes }, own.into())
            });
            Some(RowDraw { row: self.customers.row_around(it.host.into())?.prefix, halves })
        }));
        thin(&mut specimens, self.draw.most.into(), |it| &mut it.portion);
        Drawn { heard_ms: heard_ms as u32, specimens, rows }
    }
}

impl Forwarder {
    /// The answer, and its work in specimens read. `None` if the question's plan is not here. `exporters` names each
    /// source's router.
    pub fn draw(
        &self,
        draw: &Draw,
        exporters: impl Iterator<Item = (Source, IpAddr)>,
        now: Time,
    ) -> Option<(Drawn, usize)> {
        let counted = exporters.map(|(source, exporter)| (source, Some(exporter)));
        let sources: BTreeMap<_, _> =
            counted.chain(self.spares.sources.iter().map(|source| (*source, None))).collect();
        let hears = |addresses: &[IpAddr]| sources.values().flatten().any(|it| addresses.contains(it));
        if draw.link.as_ref().is_some_and(|(addresses, _)| !hears(addresses)) {
            return Some((Drawn::default(), 0));
        }
        let plan = self.plans.version(draw.plan)?;
        let mut sifter = Sifter {
            draw,
            customers: &plan.customers,
            sources: &sources,
            held: Vec::new(),
            share: 1.0,
            random: fastrand::Rng::with_seed(self.seed ^ now.0 as u64),
        };
        let asked_ms = 1000 * i64::from(draw.seconds);
        // The period that has yet to end takes up to one of those that are asked for.
        let (known, entries) = self.profile.latest(asked_ms / PERIOD_MS - 1);
        let (heard_ms, read) = if draw.since.is_none() && asked_ms.min(known * PERIOD_MS) > KEPT * SLICE_MS {
            let offer = |Sampled { portion, host, source, .. }| sifter.offer(portion, host, source);
            (known * PERIOD_MS, entries.map(offer).count())
        } else if draw.link.is_some() {
            let reach_ms = asked_ms.min(self.running.as_millis() as i64).clamp(SLICE_MS, links::KEPT_MS);
            (reach_ms, sifter.offer_link(&self.links, plan, (now, reach_ms)))
        } else {
            let reach = (asked_ms.min(self.running.as_millis() as i64) / SLICE_MS).clamp(1, KEPT);
            let times = (slice_of(now), reach);
            let read = sifter.offer_recent(&self.v4.specimens, times);
            (reach * SLICE_MS, read + sifter.offer_recent(&self.v6.specimens, times))
        };
        let work = read + HELD_COSTS * sifter.held.len();
        Some((sifter.finish(heard_ms), work))
    }
}
