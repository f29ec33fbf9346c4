//! Draws from the specimens that are kept anyway, for a person who asks what some traffic is made of.
//!
//! It changes nothing that detection reads, and no replica hears of it.

use std::collections::BTreeMap;
use std::net::IpAddr;

use floodwall_fingerprint::thin;
use floodwall_model::{Customers, Portion, Time, touching};
use floodwall_wire::alarm::{PERIOD_MS, SLICE_MS, Sampled};
use floodwall_wire::draw::{Draw, Drawn, Specimen};
use floodwall_wire::dual::Source;

use super::Forwarder;
use super::address::Address;
use super::specimens::{KEPT, Specimens, mark_groups};
use crate::slice_of;

/// Of more specimens than this, ever fewer are looked at.
const MOST_HELD: usize = 16_384;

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
        let Draw { networks, customer, .. } = self.draw;
        let owner = || self.customers.owner(host).map(|row| &self.customers.row(row).customer);
        if self.random.f32() >= self.share
            || (!networks.is_empty() && touching(networks, host.into()).is_empty())
            || (customer.is_some() && owner() != customer.as_ref())
        {
            return;
        }
        let exporter = match self.sources.get(&source) {
            Some(None) => return,
            known => known.copied().flatten(),
        };
        self.held.push(Specimen { portion, host, exporter });
        if self.held.len() == MOST_HELD {
            self.held.retain(|_| self.random.bool());
            self.share /= 2.0;
        }
    }

    /// Returns how many it has read.
    fn offer_recent<A: Address>(&mut self, kept: &Specimens<A>, times: (i64, i64)) -> usize {
        let mut is_read = [self.draw.networks.is_empty(); _];
        self.draw.networks.iter().for_each(|network| mark_groups::<A>(*network, &mut is_read));
        kept.read(&is_read, times, |_| true, |it| self.offer(it.portion, { it.host }.into(), it.source))
    }

    fn finish(self, heard_ms: i64) -> Drawn {
        let (mut specimens, per_second) = (self.held, 1000.0 / heard_ms.max(1) as f32);
        specimens
            .iter_mut()
            .for_each(|it| it.portion = it.portion.drawn(self.share.recip()).times(per_second));
        thin(&mut specimens, self.draw.most.into(), |it| &mut it.portion);
        Drawn { heard_ms: heard_ms as u32, specimens }
    }
}

impl Forwarder {
    /// The answer, and how many specimens were read for it. `None` if the question's plan is not here. `exporters` names each
    /// source's router.
    pub fn draw(
        &self,
        draw: &Draw,
        exporters: impl Iterator<Item = (Source, IpAddr)>,
        now: Time,
    ) -> Option<(Drawn, usize)> {
        let counted = exporters.map(|(source, exporter)| (source, Some(exporter)));
        let sources = counted.chain(self.spares.sources.iter().map(|source| (*source, None))).collect();
        let mut sifter = Sifter {
            draw,
            customers: &self.plans.version(draw.plan)?.customers,
            sources: &sources,
            held: Vec::new(),
            share: 1.0,
            random: fastrand::Rng::with_seed(self.seed ^ now.0 as u64),
        };
        let asked_ms = 1000 * i64::from(draw.seconds);
        // The period that has yet to end takes up to one of those that are asked for.
        let (known, entries) = self.profile.latest(asked_ms / PERIOD_MS - 1);
        let (heard_ms, read) = if asked_ms > KEPT * SLICE_MS && known * PERIOD_MS > KEPT * SLICE_MS {
            let offer = |Sampled { portion, host, source, .. }| sifter.offer(portion, host, source);
            (known * PERIOD_MS, entries.map(offer).count())
        } else {
            let reach = (asked_ms.min(self.running.as_millis() as i64) / SLICE_MS).clamp(1, KEPT);
            let times = (slice_of(now), reach);
            let read = sifter.offer_recent(&self.v4.specimens, times);
            (reach * SLICE_MS, read + sifter.offer_recent(&self.v6.specimens, times))
        };
        Some((sifter.finish(heard_ms), read))
    }
}
