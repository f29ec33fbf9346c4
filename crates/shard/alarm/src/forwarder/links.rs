//! Keeps specimens of all that enters by each link, whoever it goes to and whatever their limits are.
//!
//! A record is drawn by its part of its link's speed. It then stands for its flow's rate for as long as that flow had lasted, so
//! each byte counts once, and flows that a cache holds back have the same rate at any moment between two exports.

use std::net::IpAddr;

use floodwall_model::{Plan, Portion, Time, Volume, bits_on_link};
use floodwall_sketch::{Sample, Treatment};
use foldhash::HashMap;

/// A full link gives so many specimens a second.
const PER_SECOND: f32 = 500.0;
/// So many are kept, which is about 12 MiB. Beyond that, all are drawn more rarely.
const MOST_KEPT: usize = 160_000;
/// A question reaches back so far.
pub(super) const KEPT_MS: i64 = 10_000;
/// A longer flow stands for its rate only for this long.
const LONGEST_MS: i64 = 600_000;

pub(super) struct Kept {
    pub(super) portion: Portion,
    pub(super) host: IpAddr,
    pub(super) is_trusted: bool,
    /// Its router's place among `routers`.
    router: u32,
    /// How many ordinary specimens it is as heavy as. It is that much likelier to be kept.
    size: f32,
    arrived: Time,
    length_ms: u32,
}

impl Kept {
    fn until(&self) -> Time {
        self.arrived.plus_ms(LONGEST_MS.min(self.length_ms.into()))
    }

    /// Takes a draw that ordinary specimens pass with this chance.
    fn survives(&mut self, share: f32, random: f32) -> bool {
        let chance = (share * self.size).min(1.0);
        (self.size, self.portion) = ((share * self.size).max(1.0), self.portion.drawn(chance.recip()));
        random < chance
    }
}

pub(super) struct LinkSpecimens {
    /// That of the routers' settings which the rest is from.
    digest: Option<u64>,
    /// By each address of a router that has links, and then by SNMP index, the specimens that a bit gives.
    routers: indexmap::IndexMap<IpAddr, HashMap<u32, f32>, foldhash::fast::FixedState>,
    kept: Vec<Kept>,
    share: f32,
    swept_in: i64,
    random: fastrand::Rng,
}

impl LinkSpecimens {
    pub(super) fn new(plan: &Plan, seed: u64) -> Self {
        let (digest, routers, kept, swept_in) = Default::default();
        let mut new =
            Self { digest, routers, kept, share: 1.0, swept_in, random: fastrand::Rng::with_seed(seed) };
        new.follow(plan);
        new
    }

    pub(super) fn follow(&mut self, plan: &Plan) {
        let routers = &plan.policy.exporters.routers;
        if self.digest.replace(routers.digest()) == Some(routers.digest()) {
            return;
        }
        self.routers.values_mut().for_each(HashMap::clear);
        for router in routers {
            for (link, address) in
                router.links().flat_map(|link| router.addresses().map(move |it| (link, it)))
            {
                self.routers
                    .entry(address)
                    .or_default()
                    .insert(link.id.index, PER_SECOND / link.speed as f32);
            }
        }
    }

    /// Takes the samples of one datagram.
    #[inline]
    pub(super) fn add(&mut self, exporter: IpAddr, samples: &[Sample], arrived: Time) {
        let Some((router, _, links)) = self.routers.get_full(&exporter) else { return };
        for sample in samples {
            let Some(per_bit) = sample.shape.headers().interface.and_then(|it| links.get(&it)) else {
                continue;
            };
            let exported = Volume { packets: sample.packets, bytes: sample.bytes };
            let (rate, random) = (sample.rate as f32, self.random.f32());
            let size = bits_on_link(exported) as f32 * rate * per_bit;
            if random < size * self.share {
                let (samples, amounts) =
                    (sample.packets.clamp(1, u8::MAX.into()) as u8, [sample.packets, sample.bytes]);
                let amounts = amounts.map(|it| it as f32 * rate);
                let mut new = Kept {
                    portion: Portion { shape: sample.shape, class: sample.class, samples, amounts },
                    host: sample.dst,
                    is_trusted: sample.treatment == Treatment::Trusted,
                    router: router as u32,
                    size,
                    arrived,
                    length_ms: sample.end.ms_since(sample.start).clamp(1, u32::MAX.into()) as u32,
                };
                new.survives(self.share, random);
                self.kept.push(new);
            }
        }
        while self.kept.len() > MOST_KEPT {
            self.kept.retain_mut(|it| it.survives(0.5, self.random.f32()));
            self.share /= 2.0;
        }
    }

    /// Forgets those that are too old, or that a step of time has put ahead.
    pub(super) fn end_tick(&mut self, now: Time) {
        if std::mem::replace(&mut self.swept_in, now.epoch()) != now.epoch() {
            self.kept.retain(|it| now.ms_since(it.until()) < KEPT_MS && it.arrived.ms_since(now) < KEPT_MS);
            if self.kept.len() < MOST_KEPT / 2 {
                self.share = (self.share.max(f32::EPSILON) * 1.1).min(1.0);
            }
        }
    }

    /// Visits a link's specimens, each with its router and with its part of the last so many milliseconds. Returns how many it has read.
    pub(super) fn read(
        &self,
        (addresses, index): &(Vec<IpAddr>, u32),
        (now, reach_ms): (Time, i64),
        mut each: impl FnMut(&Kept, IpAddr, f32),
    ) -> usize {
        let routers =
            Vec::from_iter(addresses.iter().filter_map(|it| Some((self.routers.get_index_of(it)?, *it))));
        for kept in &self.kept {
            let Some((_, exporter)) = routers.iter().find(|(it, _)| *it == kept.router as usize) else {
                continue;
            };
            let within_ms = kept.until().min(now).ms_since(kept.arrived.max(now.plus_ms(-reach_ms)));
            if within_ms > 0 && kept.portion.shape.headers().interface == Some(*index) {
                each(kept, *exporter, within_ms as f32 / kept.length_ms as f32);
            }
        }
        self.kept.len()
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::routers::Router;
    use floodwall_model::{Class, Headers, Interface, Policy, Slack};

    use super::*;

    const ROUTER: [u8; 4] = [10, 0, 0, 1];

    /// It has so many packets of 10,000 bits on the link, each of which stands for 1,000.
    fn sample(class: Class, packets: u64, [start, end]: [Time; 2]) -> Sample {
        Sample {
            dst: [192, 0, 2, 1].into(),
            class,
            shape: Headers { interface: Some(1), ..Headers::default() }.into(),
            treatment: Treatment::Evidence,
            protocol_unknown: false,
            is_rest: false,
            print: Default::default(),
            start,
            end,
            slack: Slack::NONE,
            packets,
            bytes: 1230 * packets,
            rate: 1000,
        }
    }

    #[test]
    fn long_flows_that_are_exported_together_have_their_rate_at_any_moment_beside_short_ones() {
        let interfaces =
            [(1, Interface { name: "x".into(), speed: Some(10_000_000_000) })].into_iter().collect();
        let mut policy = Policy::default();
        policy.exporters.routers = vec![Router { interfaces, ..Router::new(ROUTER.into()) }].into();
        let (customers, members) = Default::default();
        let mut links =
            LinkSpecimens::new(&Plan { version: 1, from: 0, customers, shards: 1, members, policy }, 1);
        for ms in (0..100_000).step_by(2) {
            let now = Time(ms);
            let long = (ms % 30_000 == 0).then(|| sample(Class::Ntp, 27_000, [now.plus_ms(-30_000), now]));
            links.add(
                ROUTER.into(),
                &Vec::from_iter(long.into_iter().chain([sample(Class::Tcp, 1, [now; 2])])),
                now,
            );
            links.end_tick(now);
            if ms > 4000 && ms % 1000 == 500 {
                let mut thousands = [0.0; 2];
                links.read(&(vec![ROUTER.into()], 1), (now, 4000), |it, _, part| {
                    thousands[usize::from(it.portion.class == Class::Ntp)] +=
                        it.portion.amounts[0] * part / 4000.0;
                });
                assert!(
                    (thousands[0] - 500.0).abs() < 50.0 && (thousands[1] - 900.0).abs() < 1.0,
                    "{thousands:?} at {ms}"
                );
            }
        }
        assert!(links.kept.len() < 3000);
    }
}
