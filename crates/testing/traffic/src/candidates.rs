//! The floods, and the victims' own traffic, that a router may sample in one second.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock, Weak};

use crate::flood::Flood;
use crate::sample::SampleOrigin;

/// Routers that carry the same floods share one, so that it stays in the processor's caches.
pub(crate) struct Candidates {
    /// Each with the least random bits that select a later one.
    origins: Vec<(u64, SampleOrigin)>,
    /// The search for an origin starts from this table, which is indexed by so many of its random bits.
    guide: Vec<u32>,
    guide_bits: u32,
    /// What they have together on the wire at one router, in packets a second.
    pub(crate) pps: f64,
}

impl Candidates {
    fn of<'a>(floods: impl Iterator<Item = (u32, &'a Flood)>, second: i64) -> Self {
        let (mut sums, mut pps) = (Vec::new(), 0.0);
        for (number, flood) in floods {
            let is_due = flood.is_sampled_at_random()
                && flood.start_ms < (second + 1) * 1000
                && second * 1000 < flood.start_ms + flood.duration_ms;
            let flood_pps = flood.times_limit / f64::from(flood.packets) * flood.limit_pps as f64;
            for (origin, its_pps) in [
                (SampleOrigin::Flood(number), if is_due { flood_pps } else { 0.0 }),
                (SampleOrigin::Victim(number), flood.own_pps),
            ] {
                if its_pps > 0.0 {
                    pps += its_pps / flood.routers.len() as f64;
                    sums.push((pps, origin));
                }
            }
        }
        let origins: Vec<_> = sums
            .into_iter()
            .map(|(sum, origin)| ((sum / pps * 2f64.powi(32)).ceil() as u64, origin))
            .collect();
        let guide_bits = origins.len().next_power_of_two().ilog2() + 1;
        let first = |top: u64| origins.partition_point(|(end, _)| *end <= top << (32 - guide_bits)) as u32;
        Self { guide: (0..1 << guide_bits).map(first).collect(), guide_bits, origins, pps }
    }

    /// The origin that 32 random bits select, each in proportion to its rate.
    #[inline]
    pub(crate) fn pick(&self, bits: u32) -> SampleOrigin {
        let from = &self.origins[self.guide[(bits >> (32 - self.guide_bits)) as usize] as usize..];
        from.iter().find(|(end, _)| u64::from(bits) < *end).expect("the last ends with the bits").1
    }
}

/// A second, and those of a router's floods that not all routers carry.
type Key = (i64, Vec<u32>);

/// The candidates that some router is using.
#[derive(Default)]
pub(crate) struct Shared {
    in_use: Mutex<HashMap<Key, Weak<Candidates>>>,
    /// The floods that not all routers carry.
    partial: OnceLock<Vec<u32>>,
}

impl Shared {
    /// `routers` is how many there are in all.
    pub(crate) fn get(
        &self,
        floods: &[Flood],
        (router, routers): (u32, usize),
        second: i64,
    ) -> Arc<Candidates> {
        let is_partial = |flood: &Flood| flood.routers.len() < routers;
        let carries = |flood: &Flood| !is_partial(flood) || flood.routers.binary_search(&router).is_ok();
        let carried = (0..).zip(floods).filter(|(_, flood)| carries(flood));
        let partial =
            || (0..).zip(floods).filter(|(_, it)| is_partial(it)).map(|(number, _)| number).collect();
        let partial = self.partial.get_or_init(partial).iter().copied();
        let key = (second, partial.filter(|number| carries(&floods[*number as usize])).collect());
        let lock = || self.in_use.lock().expect("nothing panics while it holds the candidates");
        let known = lock().get(&key).and_then(Weak::upgrade);
        // The lock is not held meanwhile, or one thread that lost its core would hold up every router.
        known.unwrap_or_else(|| {
            let (new, mut all) = (Arc::new(Candidates::of(carried, second)), lock());
            all.retain(|_, candidates| candidates.strong_count() > 0);
            all.insert(key, Arc::downgrade(&new));
            new
        })
    }
}
