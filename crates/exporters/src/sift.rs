//! Which of an exporter's records count, and at what sampling rate.

use std::num::NonZeroU32;

use floodwall_flow::{Datagram, Direction};

use crate::span::{LONG_AGO, Ms, SECOND};
use floodwall_model::routers::{MAX_SAMPLING_RATE, Router};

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
}

#[derive(Default)]
pub(crate) struct Sifted {
    pub(crate) filtered: usize,
    pub(crate) unrated: usize,
    pub(crate) new_rates: u64,
}

impl Rates {
    pub(crate) fn new() -> Self {
        Self { used: Vec::new(), changed_at: LONG_AGO, absurd: (0, LONG_AGO), unknown_at: LONG_AGO }
    }

    /// Removes the records that must not count, and leaves each of the others with the rate to apply, or
    /// with none.
    pub(crate) fn sift(&mut self, datagram: &mut Datagram, router: &Router, now: Ms) -> Sifted {
        let may_be_swapped = datagram.rate_in_field_34 && router.sampling_rate.is_none();
        let records = &mut datagram.records;
        // Their template is probably not the one that they were written by, so any counter may be wild.
        for misfit in datagram.misfits.drain(..).rev() {
            records.drain(misfit);
        }
        let unwanted = if router.count_egress { Direction::Ingress } else { Direction::Egress };
        let external = &router.external_interfaces[..];
        let (before, mut sifted, mut last) = (records.len(), Sifted::default(), None);
        records.retain_mut(|record| {
            if record.direction == unwanted || !(external.is_empty() || external.contains(&record.input)) {
                return false;
            }
            record.sampling_rate = router.sampling_rate.or(record.sampling_rate);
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
        Sifted { filtered: before - records.len(), ..sifted }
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

    pub(crate) fn warning(&self, now: Ms) -> Option<String> {
        const REMEDY: &str = "its records are not counted until it does, or sampling_rate is set for it";
        if now - self.absurd.1 < SHOWN {
            Some(format!("announces 1 in {} and no believable sampling rate: {REMEDY}", self.absurd.0))
        } else if now - self.unknown_at < SHOWN / 12 {
            Some(format!("has not announced its sampling rate: {REMEDY}"))
        } else {
            (now - self.changed_at < SHOWN).then(|| "began to use another sampling rate".to_owned())
        }
    }
}
