//! Traffic as a carrier's routers export it: several sampling rates, drawn at random, some late and some long.

use std::ops::Range;

use ipnet::IpNet;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::plan::{Format, Plan, SCALE, Sample, Stream};

pub(crate) const RATES: [u32; 4] = [500, 1000, 2048, 4096];
/// For each rate, the ticks that a long flow lasts.
const SPANS: [i64; 4] = [100, 70, 40, 10];
/// The shares of the flow records that are long, and that have `SEVERAL` packets.
const LONG_SHARE: f64 = 0.1;
const SEVERAL_SHARE: f64 = 0.1;
const SEVERAL: u64 = 3;
/// The most that a row's everyday traffic weighs here, against the same records at `SCALE`.
const HEAVIER: f64 = 2.5;

/// How the records of some traffic are spaced.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Pace {
    Random,
    /// Both keep clear of the boundaries between seconds, so that each record has one right window.
    RandomInner,
    EvenInner,
}

impl Plan {
    /// Gives the routers `formats` in turn and each format every rate, and makes a tenth of them 100 to 400 ms late.
    /// Those are flow routers: an sFlow agent that is always late is a wrong clock.
    pub(crate) fn untidy_routers(&mut self, formats: &[Format]) {
        for (index, router) in self.routers.iter_mut().enumerate() {
            router.format = formats[index % formats.len()];
            router.sampling = RATES[index / formats.len() % RATES.len()];
            if router.format != Format::Sflow && self.random.random_bool(0.15) {
                router.lag = f64::from(self.random.random_range(10..40)) / 100.0;
            }
        }
    }

    /// Deals the streams so far out by sampling rate. Of the flow records, some get several packets and some a span.
    pub(crate) fn untidy_streams(&mut self) {
        for row in &mut self.customers.rows {
            row.limits = row.limits.map(|limits| limits.map(|limit| limit * HEAVIER));
        }
        for whole in std::mem::take(&mut self.streams) {
            let mut dealt = 0;
            for (rate, span) in RATES.into_iter().zip(SPANS) {
                let kinds = [
                    (true, 1.0, 1, 0),
                    (false, 1.0 - LONG_SHARE - SEVERAL_SHARE, 1, 0),
                    (false, SEVERAL_SHARE, SEVERAL, 0),
                    (false, LONG_SHARE, 1, span),
                ];
                for (is_sflow, share, weight, span) in kinds {
                    let mut routers = self.sampling_at(rate, &whole.routers);
                    routers.retain(|&router| (self.routers[router].format == Format::Sflow) == is_sflow);
                    let share = share * routers.len() as f64 / whole.routers.len() as f64;
                    let length = (whole.table.len() as f64 * share).ceil() as usize;
                    let table = whole.table.iter().cycle().skip(dealt).take(length).copied().collect();
                    dealt += length;
                    // No flow begins before the run does.
                    let during = whole.during.start + if span > 0 { 2.0 } else { 0.0 }..whole.during.end;
                    let (inner, scale, rate) = (whole.inner, rate.into(), whole.rate * share);
                    if length > 0 {
                        let (held, drawn) = (0, None);
                        self.streams.push(Stream {
                            table,
                            rate,
                            during,
                            routers,
                            inner,
                            weight,
                            scale,
                            span,
                            held,
                            drawn,
                        });
                    }
                }
            }
        }
    }

    fn sampling_at(&self, rate: u32, routers: &[usize]) -> Vec<usize> {
        routers.iter().copied().filter(|&router| self.routers[router].sampling == rate).collect()
    }

    /// Traffic of `thousands` packets a second on the wire, through all routers that sample at one of `rates`, with an
    /// equal part for each rate. Its `protocols` take turns.
    pub(crate) fn wire(
        &mut self,
        to: IpNet,
        protocols: &[u8],
        thousands: f64,
        during: Range<f64>,
        rates: &[u32],
        pace: Pace,
    ) {
        self.traffic(to, protocols[0], 0.0, during.clone());
        let mut table = self.streams.pop().expect("just added").table.repeat(protocols.len());
        for (sample, &protocol) in table.iter_mut().zip(protocols.iter().cycle()) {
            sample.protocol = protocol;
        }
        self.wire_table(table, thousands, during, rates, pace);
    }

    /// The same for the samples of `table`, in turn.
    pub(crate) fn wire_table(
        &mut self,
        table: Vec<Sample>,
        thousands: f64,
        during: Range<f64>,
        rates: &[u32],
        pace: Pace,
    ) {
        let mut random = StdRng::from_rng(&mut self.random);
        self.stream(table, 0.0, during);
        let mut whole = self.streams.pop().expect("just added");
        whole.inner = pace != Pace::Random;
        for &rate in rates {
            let mut stream = Stream { routers: self.sampling_at(rate, &whole.routers), ..whole.clone() };
            stream.routers.shuffle(&mut random);
            stream.scale = rate.into();
            stream.rate = thousands * SCALE as f64 / f64::from(rate) / rates.len() as f64;
            if pace != Pace::EvenInner {
                stream.table.shuffle(&mut random);
                stream.sample_at_random(&mut random);
            }
            self.streams.push(stream);
        }
    }
}
