//! What a filter's matches do to a flood and to its victim's own traffic, on the wire.

use floodwall_model::Selector;
use serde::Serialize;

use crate::Flood;

/// A filter has so long to meet a new vector, before the share that it drops counts.
const SETTLING_MS: i64 = 2000;

/// A stretch in which more than the limit passed, in milliseconds from the flood's start.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Leak {
    pub from_ms: i64,
    pub to_ms: i64,
    /// A change of the filter began it, and not the flood.
    pub is_relapse: bool,
}

/// Shares are means over time, and are from 0 to 1.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Score {
    /// The share of the victim's own packets that was dropped, from the first filter on.
    pub collateral: f64,
    /// The same for its SYNs and SYN-ACKs alone.
    pub openings: f64,
    /// The flood's share that was dropped, from two seconds into each vector. `None` if none lasted so long.
    pub dropped: Option<f64>,
    pub leaks: Vec<Leak>,
    /// The most at any moment.
    pub matches: usize,
    /// The same in a router's table, where a range takes an entry for each aligned block, and fields multiply.
    pub entries: u64,
    /// The first filter is one.
    pub changes: usize,
}

impl Flood {
    /// Whether some matches leave less than the limit, `age_ms` into the flood.
    pub fn is_stopped_by(&self, matches: &[Selector], age_ms: i64) -> bool {
        self.load_left(matches, age_ms) < 1.0
    }

    /// The share of its packets that some matches hit at that age.
    pub fn share_hit(&self, matches: &[Selector], age_ms: i64) -> f64 {
        let playing = self.playing(age_ms);
        let passing = playing.iter().map(|mix| mix.passing(matches, self.target.addr().is_ipv4()).packets);
        1.0 - passing.sum::<f64>() / playing.len() as f64
    }

    /// The multiple of the limit that passes, in packets or in bits.
    pub fn load_left(&self, matches: &[Selector], age_ms: i64) -> f64 {
        let (is_v4, playing) = (self.target.addr().is_ipv4(), self.playing(age_ms));
        let each_pps = self.times_limit * self.limit_pps as f64 / playing.len() as f64;
        let streams = playing.iter().map(|mix| (each_pps, mix)).chain([(self.own_pps, &self.service)]);
        let (mut packets, mut bytes) = (0.0, 0.0);
        for (pps, mix) in streams {
            let part = mix.passing(matches, is_v4);
            (packets, bytes) = (packets + pps * part.packets, bytes + pps * part.bytes);
        }
        (packets / self.limit.pps as f64).max(8.0 * bytes / self.limit.bps as f64)
    }

    /// Judges the flood's first `until_ms`. `history` has each filter in turn, with the flood's age when it came.
    pub fn score(&self, history: &[(i64, &[Selector])], until_ms: i64) -> Score {
        let (is_v4, until_ms) = (self.target.addr().is_ipv4(), until_ms.min(self.duration_ms));
        let turns = (0..until_ms).step_by(self.turn_ms as usize).flat_map(|ms| [ms, ms + SETTLING_MS]);
        let mut moments: Vec<i64> = turns.chain(history.iter().map(|(ms, _)| *ms)).collect();
        moments.retain(|ms| (0..until_ms).contains(ms));
        moments.push(until_ms);
        moments.sort_unstable();
        moments.dedup();

        let matches_at =
            |ms: i64| history.iter().rfind(|(since, _)| *since <= ms).map(|(_, matches)| *matches);
        let (mut leaks, mut means) = (Vec::<Leak>::new(), [Mean::default(); 3]);
        let [collateral, openings, dropped] = &mut means;
        for (from_ms, to_ms) in moments.iter().copied().zip(moments.iter().copied().skip(1)) {
            let (filter, ms) = (matches_at(from_ms), to_ms - from_ms);
            let matches = filter.unwrap_or_default();
            if filter.is_some() {
                collateral.add(1.0 - self.service.passing(matches, is_v4).packets, ms);
                openings.add(self.service.openings_hit(matches, is_v4), ms);
            }
            if from_ms % self.turn_ms >= SETTLING_MS {
                dropped.add(self.share_hit(matches, from_ms), ms);
            }
            match leaks.last_mut() {
                _ if self.is_stopped_by(matches, from_ms) => {}
                Some(leak) if leak.to_ms == from_ms => leak.to_ms = to_ms,
                _ => {
                    let is_relapse = self.is_stopped_by(matches_at(from_ms - 1).unwrap_or_default(), from_ms);
                    leaks.push(Leak { from_ms, to_ms, is_relapse });
                }
            }
        }
        let filters = || history.iter().map(|(_, matches)| *matches);
        Score {
            collateral: collateral.value().unwrap_or(0.0),
            openings: openings.value().unwrap_or(0.0),
            dropped: dropped.value(),
            leaks,
            matches: filters().map(<[_]>::len).max().unwrap_or(0),
            entries: filters().map(|matches| matches.iter().map(entries).sum()).max().unwrap_or(0),
            changes: history.len(),
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Mean {
    sum: f64,
    ms: i64,
}

impl Mean {
    fn add(&mut self, value: f64, ms: i64) {
        (self.sum, self.ms) = (self.sum + value * ms as f64, self.ms + ms);
    }

    fn value(&self) -> Option<f64> {
        (self.ms > 0).then(|| self.sum / self.ms as f64)
    }
}

fn entries(it: &Selector) -> u64 {
    let blocks = |(first, last): (u16, u16)| {
        ipnet::Ipv4Subnets::new(u32::from(first).into(), u32::from(last).into(), 0).count() as u64
    };
    let ranges = [it.src_port, it.dst_port, it.length].into_iter().flatten();
    ranges.map(blocks).product::<u64>() * (1 + u64::from(it.fragment))
}
