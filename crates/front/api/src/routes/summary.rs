//! What many attacks come to. A figure that is not exact keeps both of its ends.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};

use floodwall_attacks::Head;
use floodwall_model::{Bounds, Class, ClassSet, RuleId, Time, Volume};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::rule::Totals;
use crate::schema;

/// Each band of peaks, with the bits a second at which it begins.
const SIZES: [(&str, u64); 5] = [
    ("under 100 Mbit/s", 0),
    ("100 Mbit/s to 1 Gbit/s", 100_000_000),
    ("1 to 10 Gbit/s", 1_000_000_000),
    ("10 to 100 Gbit/s", 10_000_000_000),
    ("100 Gbit/s or more", 100_000_000_000),
];

/// The truth lies between the two ends, which are equal if it is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Figure {
    #[schema(value_type = schema::Volume)]
    pub at_least: Volume,
    /// Null if a router or an edge was missing, or an attack goes on.
    #[schema(value_type = Option<schema::Volume>)]
    pub at_most: Option<Volume>,
}

impl Default for Figure {
    fn default() -> Self {
        Self { at_least: Volume::ZERO, at_most: Some(Volume::ZERO) }
    }
}

impl Figure {
    fn join(&mut self, Bounds { least, most }: Bounds, by: fn(u64, u64) -> u64) {
        self.at_least = self.at_least.zip(least, by);
        self.at_most = self.at_most.zip(most).map(|(own, theirs)| own.zip(theirs, by));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// Every edge confirmed its rule.
    Blocked,
    /// The same, but every edge was simulated.
    Simulated,
    /// It had a rule that not every edge confirmed.
    Unconfirmed,
    /// It was an alert that another rule matched for some of the time.
    UnderWiderRule,
    NotBlocked,
    /// The customer sent it, so it is no attack on the customer.
    Outbound,
}

/// One attack in brief. `/attacks/{id}` has the rest.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Brief {
    #[schema(value_type = String)]
    pub id: RuleId,
    #[schema(value_type = String)]
    pub target: IpNet,
    pub customer: String,
    #[schema(value_type = Option<String>)]
    pub incident: Option<RuleId>,
    /// The start of its first second over a limit.
    #[schema(value_type = i64)]
    pub began_at: Time,
    #[schema(value_type = Option<i64>)]
    pub ended_at: Option<Time>,
    pub outcome: Fate,
    /// The kinds of its flood that had over a tenth as much as the largest.
    #[schema(value_type = Vec<String>)]
    pub vectors: Vec<Class>,
    pub totals: Totals,
    /// The two ends of its peak so far.
    #[serde(default)]
    pub peak: Figure,
    /// From its detection until every edge had its rule. The time from its onset is no less.
    pub time_to_block_ms: Option<i64>,
    /// The same from the start of the last second under its limits. Null if that second is not known.
    pub time_to_block_ms_at_most: Option<i64>,
}

impl Brief {
    pub(super) fn new(head: Head) -> Self {
        let (gist, times) = (&head.gist, head.time_to_block());
        let mut brief = Self {
            peak: Figure::default(),
            began_at: Time::start_of(head.onset()),
            outcome: match gist.blocked_at() {
                _ if gist.is_outbound => Fate::Outbound,
                _ if gist.is_alert && gist.is_answered => Fate::UnderWiderRule,
                _ if gist.is_alert => Fate::NotBlocked,
                Some(_) if gist.is_simulated => Fate::Simulated,
                Some(_) => Fate::Blocked,
                None => Fate::Unconfirmed,
            },
            vectors: gist.vectors.iter().collect(),
            totals: Totals::new(&head),
            time_to_block_ms: times.map(|(least, _)| least),
            time_to_block_ms_at_most: times.and_then(|(_, most)| most),
            id: head.id,
            target: head.target,
            customer: head.customer,
            incident: head.gist.incident,
            ended_at: head.ended_at,
        };
        let [peak, ..] = brief.figures();
        brief.peak.join(peak, u64::max);
        brief
    }

    /// Its peak, its volume and its drops. They can still grow while it goes on.
    pub(crate) fn figures(&self) -> [Bounds; 3] {
        let bounds = |least: Option<Volume>, most: Option<Volume>, is_whole: bool| Bounds {
            least: least.unwrap_or_default(),
            most: most.or(least).filter(|_| is_whole && self.ended_at.is_some()),
        };
        let it = &self.totals;
        let dropped = match self.outcome {
            Fate::UnderWiderRule | Fate::NotBlocked => Bounds::exactly(Volume::ZERO),
            _ => bounds(it.dropped, None, it.dropped_complete),
        };
        [
            bounds(it.peak, it.peak_at_most, it.has_all()),
            bounds(it.volume, it.volume_at_most, it.has_all()),
            dropped,
        ]
    }

    /// Takes in an earlier record of the same flood.
    pub(super) fn prepend(&mut self, earlier: Self) {
        self.peak.join(Bounds::at_least(earlier.peak.at_least), u64::max);
        self.totals.prepend(&earlier.totals);
        self.vectors = ClassSet::from_iter(self.vectors.drain(..).chain(earlier.vectors)).iter().collect();
        (self.began_at, self.incident) = (earlier.began_at, earlier.incident);
        (self.time_to_block_ms, self.time_to_block_ms_at_most) = (None, None);
    }

    /// The largest attack on the customer sorts first.
    pub(super) fn rank(&self) -> (bool, Reverse<u64>, Time, RuleId) {
        let size = Reverse(self.totals.peak.unwrap_or_default().bytes);
        (self.outcome == Fate::Outbound, size, self.began_at, self.id.clone())
    }
}

/// Some attacks, added up.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Sum {
    pub attacks: u64,
    /// Those that have not ended.
    pub going_on: u64,
    /// Those that only raised an alert.
    pub not_blocked: u64,
    /// The floods that customers sent. They are in no other figure.
    pub outbound: u64,
    /// The highest peak of any one attack, in packets and in bytes apart.
    pub peak: Figure,
    pub volume: Figure,
    pub dropped: Figure,
}

impl Sum {
    pub(super) fn add(&mut self, attack: &Brief) {
        if attack.outcome == Fate::Outbound {
            self.outbound += 1;
            return;
        }
        let [peak, volume, dropped] = attack.figures();
        self.attacks += 1;
        self.going_on += u64::from(attack.ended_at.is_none());
        self.not_blocked += u64::from(attack.outcome == Fate::NotBlocked);
        self.peak.join(peak, u64::max);
        self.volume.join(volume, u64::saturating_add);
        self.add_drops([dropped]);
    }

    pub(super) fn add_drops(&mut self, drops: impl IntoIterator<Item = Bounds>) {
        drops.into_iter().for_each(|it| self.dropped.join(it, u64::saturating_add));
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Digest {
    #[serde(flatten)]
    pub sum: Sum,
    pub incidents: usize,
    /// How many attacks had each outcome.
    #[schema(value_type = BTreeMap<String, u64>)]
    pub outcomes: BTreeMap<Fate, u64>,
    /// By the least that their peaks were, from the smallest.
    pub sizes: Vec<SizeBand>,
    /// The commonest first. An attack can have several.
    pub vectors: Vec<VectorCount>,
    /// Of the floods whose rules every edge confirmed. It is empty if there were none.
    pub time_to_block: Vec<BlockTime>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SizeBand {
    pub key: String,
    pub attacks: u64,
    /// How many of those may belong in a higher band.
    pub may_be_larger: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VectorCount {
    #[schema(value_type = String)]
    pub key: Class,
    pub attacks: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BlockTime {
    /// `median`, `95th percentile`, `99th percentile` or `slowest`.
    pub key: String,
    /// From detection, which is the least that the time from onset can be.
    pub ms: i64,
    /// The most that it can be. Null if too many onsets are not known.
    pub ms_at_most: Option<i64>,
}

/// A digest in the making.
#[derive(Default)]
pub(super) struct Digester {
    sum: Sum,
    incidents: HashSet<RuleId>,
    outcomes: BTreeMap<Fate, u64>,
    sizes: [(u64, u64); SIZES.len()],
    vectors: BTreeMap<Class, u64>,
    /// The lower ends, and the upper ones. An unknown one is the greatest number.
    times_ms: [Vec<i64>; 2],
}

impl Digester {
    pub(super) fn add(&mut self, attack: &Brief) {
        self.sum.add(attack);
        self.incidents.extend(attack.incident.clone());
        if attack.outcome == Fate::Outbound {
            return;
        }
        *self.outcomes.entry(attack.outcome).or_default() += 1;
        attack.vectors.iter().for_each(|class| *self.vectors.entry(*class).or_default() += 1);
        let band =
            |peak: Volume| SIZES.partition_point(|(_, from)| *from <= peak.bytes.saturating_mul(8)) - 1;
        let [peak, ..] = attack.figures();
        let (count, doubted) = &mut self.sizes[band(peak.least)];
        *count += 1;
        *doubted += u64::from(peak.most.map_or(SIZES.len() - 1, band) > band(peak.least));
        if let Some(least) = attack.time_to_block_ms {
            self.times_ms[0].push(least);
            self.times_ms[1].push(attack.time_to_block_ms_at_most.unwrap_or(i64::MAX));
        }
    }

    pub(super) fn finish(mut self) -> Digest {
        self.times_ms.iter_mut().for_each(|times| times.sort_unstable());
        let ranks = [("median", 50), ("95th percentile", 95), ("99th percentile", 99), ("slowest", 100)];
        let times = ranks.into_iter().filter_map(|(key, percent)| {
            let [least, most] = &self.times_ms;
            let place = (least.len() * percent).div_ceil(100).checked_sub(1)?;
            Some(BlockTime {
                key: key.into(),
                ms: least[place],
                ms_at_most: Some(most[place]).filter(|ms| *ms < i64::MAX),
            })
        });
        let sizes = SIZES.iter().zip(self.sizes).map(|((key, _), (attacks, may_be_larger))| SizeBand {
            key: key.to_string(),
            attacks,
            may_be_larger,
        });
        let mut vectors =
            Vec::from_iter(self.vectors.into_iter().map(|(key, attacks)| VectorCount { key, attacks }));
        vectors.sort_by_key(|it| Reverse(it.attacks));
        Digest {
            sum: self.sum,
            incidents: self.incidents.len(),
            outcomes: self.outcomes,
            sizes: sizes.collect(),
            vectors,
            time_to_block: times.collect(),
        }
    }
}

/// Adds an entry to a map that keeps only its first so many.
pub(super) fn keep_first<K: Ord, V>(kept: &mut BTreeMap<K, V>, most: usize, key: K, value: V) {
    kept.insert(key, value);
    if kept.len() > most {
        kept.pop_last();
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn megabytes(count: u64) -> Volume {
        Volume { packets: count, bytes: count * 1_000_000 }
    }

    /// Each attack has the two ends of its peak and volume, and of its time to block.
    fn digest(attacks: &[(u64, Option<u64>, i64, Option<i64>)]) -> Digest {
        let mut digester = Digester::default();
        for &(least, most, ms, ms_at_most) in attacks {
            let (is_exact, upper) = (most == Some(least), most.filter(|most| *most > least).map(megabytes));
            let attack: Value = json!({
                "id": "r", "target": "198.18.0.7/32", "customer": "acme", "incident": "i1", "began_at": 0, "ended_at": 1,
                "outcome": "blocked", "vectors": ["ntp"], "time_to_block_ms": ms, "time_to_block_ms_at_most": ms_at_most,
                "totals": {
                    "peak": megabytes(least), "peak_at_most": upper, "volume": megabytes(least), "volume_at_most": upper,
                    "complete": is_exact, "dropped_complete": false,
                },
            });
            digester.add(&serde_json::from_value(attack).unwrap());
        }
        digester.finish()
    }

    #[test]
    fn a_flood_that_the_customer_sent_is_never_the_largest_attack_on_it() {
        let rank = |outcome, peak| {
            let attack = json!({
                "id": "r", "target": "198.18.0.7/32", "customer": "acme", "began_at": 0, "outcome": outcome, "vectors": [],
                "totals": { "peak": megabytes(peak), "complete": true, "dropped_complete": true },
            });
            serde_json::from_value::<Brief>(attack).unwrap().rank()
        };
        assert!([rank("blocked", 240), rank("not_blocked", 9), rank("outbound", 490)].is_sorted());
    }

    #[test]
    fn both_ends_add_up_and_one_unknown_end_leaves_only_a_lower_bound() {
        let attacks = [(20, Some(20), 10, Some(900)), (100, Some(200), 30, Some(1500)), (5, None, 20, None)];
        let ends = |it: Figure| (it.at_least.packets, it.at_most.map(|most| most.packets));
        let known = digest(&attacks[..2]).sum;
        assert_eq!(
            [known.peak, known.volume, known.dropped].map(ends),
            [(100, Some(200)), (120, Some(220)), (0, None)]
        );
        let all = digest(&attacks);
        assert_eq!([all.sum.peak, all.sum.volume].map(ends), [(100, None), (125, None)]);
        assert!(all.sizes.iter().map(|it| (it.attacks, it.may_be_larger)).eq([
            (1, 1),
            (2, 1),
            (0, 0),
            (0, 0),
            (0, 0)
        ]));
        let times = Vec::from_iter(all.time_to_block.iter().map(|it| (it.ms, it.ms_at_most)));
        assert_eq!(times, [(20, Some(1500)), (30, None), (30, None), (30, None)]);
        assert_eq!((all.incidents, digest(&[]).time_to_block.len()), (1, 0));
    }
}
