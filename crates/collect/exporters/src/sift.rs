//! Which of an exporter's records count, and at what sampling rate.

mod scaling;

use std::num::NonZeroU32;

use floodwall_flow::{Datagram, Direction, Record, Skip};

use crate::span::{LONG_AGO, Ms, SECOND};
use floodwall_model::routers::{MAX_SAMPLING_RATE, Router, Sampling};
use scaling::Scaling;

/// The shortest IP packet, and the longest with its link headers.
const PACKET_BYTES: [u64; 2] = [20, 65_792];
const MAX_RATES: usize = 16;
/// How long a rate or a doubt about one stays in an exporter's health.
const SHOWN: Ms = 60 * SECOND;

/// The sampling rates that an exporter has used.
pub(crate) struct Rates {
    /// Each with when it was last used.
    used: Vec<(NonZeroU32, Ms)>,
    changed_at: Ms,
    absurd: (u32, Ms),
    unknown_at: Ms,
    /// The higher reading of a v5 header's rate, and when it was last in doubt.
    ambiguous: (u16, Ms),
    scaling: Scaling,
    /// When a record last stood for flows that were not exported.
    sampled_flows_at: Ms,
}

#[derive(Default)]
pub(crate) struct Sifted {
    pub(crate) filtered: usize,
    pub(crate) unrated: usize,
    pub(crate) new_rates: u64,
    /// Records that were removed for their counters, and those that stay although their lengths are suspect.
    pub(crate) impossible: usize,
    pub(crate) is_rate_ambiguous: bool,
}

/// Whether no packets can have these counters. If `lacks_one`, a zero may be a counter that is not exported.
#[inline]
fn is_impossible(record: &Record, lacks_one: bool) -> bool {
    let [least, most] = PACKET_BYTES.map(|bytes| record.packets.saturating_mul(bytes));
    !((least..=most).contains(&record.bytes) || (lacks_one && record.packets.min(record.bytes) == 0))
}

impl Rates {
    pub(crate) fn new() -> Self {
        Self {
            used: Vec::new(),
            changed_at: LONG_AGO,
            absurd: (0, LONG_AGO),
            unknown_at: LONG_AGO,
            ambiguous: (0, LONG_AGO),
            scaling: Scaling::default(),
            sampled_flows_at: LONG_AGO,
        }
    }

    /// Removes the records that must not count, and leaves each of the others with the rate to apply, or
    /// with none.
    pub(crate) fn sift(&mut self, datagram: &mut Datagram, router: &Router, now: Ms) -> Sifted {
        let may_be_swapped = datagram.rate_in_field_34 && router.sampling_rate.is_none();
        let lacks_one = datagram.skips.get(Skip::NoCounters) > 0;
        // Their template is probably not the one that they were written by, so any counter may be wild.
        for misfit in datagram.misfits.drain(..).rev() {
            datagram.records.drain(misfit);
        }
        let is_scaled = self.scaling.note(datagram, router);
        let records = &mut datagram.records;
        let unwanted = if router.count_egress { Direction::Ingress } else { Direction::Egress };
        let external = &router.external_interfaces[..];
        let (mut sifted, mut last) = (Sifted::default(), None);
        if let Some(higher) = datagram.higher_rate.filter(|_| router.sampling_rate.is_none()) {
            (self.ambiguous, sifted.is_rate_ambiguous) = ((higher, now), true);
        }
        // Nearly every datagram has one rate and nothing to leave out, so these branches are never taken.
        let rate = records.first().and_then(|record| record.sampling_rate);
        let is_odd = |record: &Record| {
            let (packets, [least, most]) = (record.packets, PACKET_BYTES);
            record.sampling_rate != rate
                || record.direction == unwanted
                || record.is_suspect
                || record.is_sampled_whole
                || packets >= 1 << 32
                || record.bytes.wrapping_sub(packets * least) > packets * (most - least)
        };
        if external.is_empty()
            && router.sampling_rate.is_none()
            && router.sampling.is_none()
            && !records.iter().any(is_odd)
            && rate.is_some_and(|rate| self.admit(rate, may_be_swapped, now, &mut sifted))
        {
            return sifted;
        }
        records.retain_mut(|record| {
            if record.direction == unwanted || !(external.is_empty() || external.contains(&record.input)) {
                sifted.filtered += 1;
                return false;
            }
            if is_impossible(record, lacks_one) {
                sifted.impossible += 1;
                return false;
            }
            sifted.impossible += usize::from(record.is_suspect);
            record.sampling_rate = router.sampling_rate.or(record.sampling_rate);
            if is_scaled {
                self.scaling.undo(record);
            }
            record.is_sampled_whole =
                router.sampling.map_or(record.is_sampled_whole, |it| it == Sampling::Flows)
                    && record.sampling_rate != Some(NonZeroU32::MIN);
            if record.is_sampled_whole {
                self.sampled_flows_at = now;
            }
            if record.sampling_rate != last || last.is_none() {
                record.sampling_rate =
                    record.sampling_rate.filter(|rate| self.admit(*rate, may_be_swapped, now, &mut sifted));
                last = record.sampling_rate;
                sifted.unrated += usize::from(last.is_none());
            }
            true
        });
        if sifted.unrated > 0 {
            self.unknown_at = now;
        }
        sifted
    }

    fn admit(&mut self, rate: NonZeroU32, may_be_swapped: bool, now: Ms, sifted: &mut Sifted) -> bool {
        // With its bytes swapped, 1 in 256 reads as 1 in 65,536, and 1 in 4,096 as 1 in 1,048,576.
        if rate.get() > MAX_SAMPLING_RATE || (may_be_swapped && rate.trailing_zeros() >= 16) {
            self.absurd = (rate.get(), now);
            return false;
        }
        if let Some(used) = self.used.iter_mut().find(|(used, _)| *used == rate) {
            used.1 = used.1.max(now);
            return true;
        }
        if !self.used.is_empty() {
            self.changed_at = now;
            sifted.new_rates += 1;
        }
        self.used.sort_by_key(|(_, at)| -at);
        self.used.truncate(MAX_RATES - 1);
        self.used.push((rate, now));
        true
    }

    /// The rates in use up to `now`.
    pub(crate) fn current(&self, now: Ms) -> Vec<u32> {
        let recent = self.used.iter().filter(|(_, at)| now - at < SHOWN);
        let mut rates: Vec<_> = recent.map(|(rate, _)| rate.get()).collect();
        rates.sort_unstable();
        rates
    }

    /// Why its records are not being counted at their true rate, or prove less than they count.
    pub(crate) fn fault(&self, now: Ms) -> Option<String> {
        const REMEDY: &str = floodwall_model::ExporterHealth::NO_RATE;
        const WHOLE_FLOWS: &str = "samples whole flows, so a flood of long flows is blocked only if it exports \
            dozens of them, or those that it exports are over the limit by themselves: have it sample packets, or export every flow";
        let (higher, doubted_at) = self.ambiguous;
        if now - doubted_at < SHOWN / 12 {
            let lower = higher & 0x3fff;
            Some(format!(
                "its v5 header means either 1 in {lower} or 1 in {higher}: set sampling_rate for it"
            ))
        } else if now - self.absurd.1 < SHOWN / 12 {
            Some(format!("announces 1 in {} and no believable sampling rate: {REMEDY}", self.absurd.0))
        } else if now - self.unknown_at < SHOWN / 12 {
            Some(format!("has not announced its sampling rate: {REMEDY}"))
        } else {
            (now - self.sampled_flows_at < SHOWN / 12).then(|| WHOLE_FLOWS.to_owned())
        }
    }

    pub(crate) fn warning(&self, now: Ms) -> Option<String> {
        (now - self.changed_at < SHOWN).then(|| "began to use another sampling rate".to_owned())
    }
}
