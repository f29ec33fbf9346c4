//! A controller's records of attacks. Each keeps the totals that it had, and gains a checksum.
//!
//! A value that cannot be read is left as it is. The controller then finds it damaged, and copies it from another.

use std::collections::BTreeMap;

use floodwall_attacks::packing::{decompress, pack, seal, unseal};
use rangemap::RangeSet;
use redb::{ReadableTable, WriteTransaction};
use serde::de::DeserializeOwned;

use super::head_060;
use crate::attacks::{Key, Table, rewrite};
use crate::frozen::attacks as old;
use crate::tables::{self, Result};
use crate::unchanged::same;
use crate::v070::attacks::{Bounds, Curve, CurveSecond, Doubt, Gist, Head, Sums, Totals};
use crate::v070::model::{Class, ClassSet, Epoch, Protocol, RuleId, Time, Volume};

/// An attack that begins within this of its customer's last joins that incident.
const GAP_MS: i64 = 300_000;
/// A vector is one of an attack's main ones from this share of the largest.
const MAIN_SHARE: f64 = 0.1;
/// The releases did not vouch for so many seconds before a rule's end, since they could lose its last drops.
const UNREAD_SECONDS: Epoch = 6;

pub(crate) fn convert(transaction: &WriteTransaction) -> Result {
    let open = |name| tables::open::<Key<'static>>(transaction, name);
    let (mut heads, mut details, mut curves) = (open("heads")?, open("details")?, open("curves")?);
    let mut incidents = Incidents::default();
    rewrite(&mut heads, |key, bytes| {
        let old::Details { story, vectors, .. } = stored(&details, key).unwrap_or_default();
        let story: serde_json::Value = serde_json::from_str(&story).unwrap_or_default();
        let mut head = head(read(key, bytes)?, &story, &curves);
        head.gist.vectors = main_vectors(&vectors, &head);
        head.gist.incident = head.gist.was_proved.then(|| incidents.of(&head, story["origin"] == "operator"));
        Some(seal(key, &head))
    })?;
    rewrite(&mut details, |key, bytes| Some(pack(key, &unpack::<old::Details>(key, bytes)?)))?;
    rewrite(&mut curves, |key, bytes| {
        let seconds =
            unpack::<old::Minute>(key, bytes)?.into_iter().map(|(epoch, old)| (epoch, second(&old)));
        Some(pack(key, &Curve::from_iter(seconds)))
    })
}

/// The step from 0.6.0, whose heads lack some fields.
pub(crate) fn convert_heads(transaction: &WriteTransaction) -> Result {
    rewrite(&mut tables::open(transaction, "heads")?, |key, bytes| {
        let old: head_060::Head = unseal(key, bytes).ok()?;
        Some(seal(key, &same::<Head>(&old)))
    })
}

/// Groups the attacks, which come in the order of their beginnings.
#[derive(Default)]
struct Incidents {
    /// Each customer's latest, with the end of its last attack.
    latest: BTreeMap<String, (RuleId, Time)>,
    last_number: i64,
}

impl Incidents {
    fn of(&mut self, head: &Head, is_operators: bool) -> RuleId {
        let open =
            self.latest.remove(&head.customer).filter(|(_, end)| head.began_at.plus_ms(-GAP_MS) < *end);
        let (id, end) = open.unwrap_or_else(|| {
            self.last_number = head.began_at.0.max(self.last_number + 1);
            (format!("i{}", self.last_number).into(), head.began_at)
        });
        // A rule that an operator has taken over holds its incident no longer than its flood does.
        let flood_end = head.totals.flood.filter(|_| is_operators).map(|(_, last)| Time::start_of(last + 60));
        let own_end = head.ended_at.into_iter().chain(flood_end).min().unwrap_or(Time(i64::MAX));
        self.latest.insert(head.customer.clone(), (id.clone(), end.max(own_end)));
        id
    }
}

fn gist(story: &serde_json::Value) -> Gist {
    let protocols: Vec<Protocol> = serde_json::from_value(story["protocols"].clone()).unwrap_or_default();
    let is_alert = story["origin"] == "alert";
    Gist {
        is_alert,
        is_answered: !is_alert,
        was_proved: !story["measured"].is_null(),
        installed_at: story["installed_at"].as_i64().map(Time),
        flooded: protocols.into_iter().flat_map(|protocol| protocol.classes().iter()).collect(),
        ..Gist::default()
    }
}

fn read<T: DeserializeOwned>(key: Key<'_>, bytes: &[u8]) -> Option<T> {
    match postcard::take_from_bytes(bytes).ok()? {
        (value, []) => Some(value),
        _ => unseal(key, bytes).ok(),
    }
}

fn unpack<T: DeserializeOwned>(key: Key<'_>, bytes: &[u8]) -> Option<T> {
    read(key, &decompress(bytes).ok()?)
}

fn stored<T: DeserializeOwned>(table: &Table<'_>, key: Key<'_>) -> Option<T> {
    unpack(key, table.get(key).ok()??.value())
}

fn second(old: &old::Second) -> CurveSecond {
    let [seen, dropping] = [old.seen, old.dropped].map(|figure| {
        let least = figure.volume.unwrap_or_default();
        Bounds { least, most: figure.is_complete.then_some(least) }
    });
    let least = seen.least.larger(dropping.least);
    let offered = Bounds { least, most: sum_at_most(seen, dropping).and(Some(least)) };
    // The seconds have only rates of drops. Their sum is in the head, and so is what they may add to the export.
    CurveSecond {
        seen,
        dropping,
        offered,
        hidden: dropping.most.and(Some(Volume::ZERO)),
        is_flood: old.is_flood,
        is_reached: old.is_flood,
        ..CurveSecond::default()
    }
}

fn head(old: old::Head, story: &serde_json::Value, curves: &Table<'_>) -> Head {
    let mut steps = story["timeline"].as_array().into_iter().flatten();
    let was_limited =
        !story["rate_limit_bps"].is_null() || steps.any(|step| step["may_change_action"] == true);

    let (mut seen_before, mut peak_at_most) = (Volume::ZERO, old.peak);
    let minutes =
        old.flood.iter().flat_map(|(first, last)| (first - first.rem_euclid(60)..=*last).step_by(60));
    for (epoch, it) in minutes.filter_map(|minute| stored::<old::Minute>(curves, (minute, &old.id))).flatten()
    {
        let CurveSecond { seen, dropping, is_flood, .. } = second(&it);
        seen_before += if is_flood && epoch < old.began_at.epoch() { seen.least } else { Volume::ZERO };
        peak_at_most = peak_at_most.larger(sum_at_most(seen, dropping).unwrap_or_default());
    }
    // The releases vouched for a flood's onset by calling the second after its detection complete.
    let (judged_from, mut complete) = (old.began_at.epoch() + 1, RangeSet::from_iter(old.complete));
    let onset = old.flood.map(|(first, _)| first - 1..judged_from);
    complete.extend(onset.filter(|it| !it.is_empty() && complete.contains(&judged_from)));
    let ends = old.ended_at.zip(old.flood);
    let lacks_its_end = ends.is_some_and(|(at, (_, flood_end))| flood_end > at.epoch() - UNREAD_SECONDS);
    // The releases gave two ends only behind a rate limit.
    let (has_dropped, seen_after) = (old.dropped != Volume::ZERO, old.seen.less(seen_before));
    let (peak_at_most, volume_at_most) = if was_limited && has_dropped {
        (peak_at_most, old.seen + old.dropped)
    } else {
        (old.peak, Volume::ZERO)
    };
    let totals = Totals {
        peak: old.peak,
        peak_at_most,
        dropped: old.dropped,
        flood: old.flood,
        reached: old.flood.map(|(_, last)| last),
        hidden: if old.dropped.within(seen_after) { Volume::ZERO } else { old.peak },
        counted_together: if has_dropped { ClassSet::ALL } else { ClassSet::NONE },
        lacks_its_end,
        converted_volume: [seen_before + seen_after.larger(old.dropped), volume_at_most],
        sums: Sums {
            seen_before,
            seen_after,
            doubt: Doubt { most: old.seen, fringe: Volume::ZERO },
            complete,
            ..Sums::default()
        },
        ..Totals::default()
    };
    Head {
        counts_from: if old.id.contains('.') { old.began_at.epoch() } else { Epoch::MIN },
        id: old.id.into(),
        target: old.target,
        customer: old.customer,
        began_at: old.began_at,
        ended_at: old.ended_at,
        postponed_ms: 0,
        gave_way: false,
        updated_at: old.updated_at,
        totals,
        is_abandoned: false,
        gist: gist(story),
    }
}

/// An attack's main vectors, by the peak of each.
fn main_vectors(peaks: &BTreeMap<Class, Volume>, Head { gist, totals, .. }: &Head) -> ClassSet {
    let together = totals.counted_together & gist.flooded;
    let own = || peaks.iter().filter(|(class, _)| gist.flooded.contains(**class));
    let largest = own().fold(Volume::ZERO, |most, (_, peak)| most.larger(*peak));
    let unnamed =
        if together.is_empty() { Volume::ZERO } else { totals.peak.less(peaks.values().copied().sum()) };
    let is_main = |peak: Volume, beside: Volume| !peak.within(largest.larger(beside).times(MAIN_SHARE));
    let beside = |class| if together.contains(class) { Volume::ZERO } else { unnamed };
    let named: ClassSet =
        own().filter(|(class, peak)| is_main(**peak, beside(**class))).map(|(class, _)| *class).collect();
    match Vec::from_iter(together.protocols())[..] {
        [protocol] if (named & together).is_empty() && is_main(unnamed, Volume::ZERO) => {
            named | protocol.plain().into()
        }
        _ => named,
    }
}

fn sum_at_most(one: Bounds, other: Bounds) -> Option<Volume> {
    Some(one.most? + other.most?)
}

#[cfg(test)]
mod tests {
    use redb::{Database, ReadableTableMetadata, StorageBackend};
    use serde_json::{Value, json};

    use super::*;

    /// A controller's file after a filtered flood, a rate-limited one and an alert, and the totals that its API gave.
    const KEPT: [(&[u8], &str); 2] = [
        (include_bytes!("../tests/attacks-0.4.0.zst"), include_str!("../tests/attacks-0.4.0.json")),
        (include_bytes!("../tests/attacks-0.5.0.zst"), include_str!("../tests/attacks-0.5.0.json")),
    ];

    #[test]
    fn a_record_whose_rule_was_withdrawn_just_after_its_flood_does_not_become_complete() {
        let database =
            Database::builder().create_with_backend(redb::backends::InMemoryBackend::new()).unwrap();
        let transaction = database.begin_write().unwrap();
        let curves = tables::open::<Key<'static>>(&transaction, "curves").unwrap();
        let is_complete = |quiet_seconds: Epoch| {
            let ended_at = Time::start_of(110 + quiet_seconds);
            let old = old::Head {
                id: "r".into(),
                target: "192.0.2.1/32".parse().unwrap(),
                customer: "acme".into(),
                began_at: Time::start_of(100),
                ended_at: Some(ended_at),
                updated_at: ended_at,
                peak: Volume::ZERO,
                seen: Volume::ZERO,
                dropped: Volume::ZERO,
                flood: Some((100, 110)),
                complete: Vec::from_iter(Some(90..200)),
            };
            crate::attacks::head(&head(old, &Value::Null, &curves)).is_complete()
        };
        assert_eq!([1, 3, 5, 6, 60].map(is_complete), [false, false, false, true, true]);
    }

    #[test]
    fn a_record_that_an_earlier_release_wrote_keeps_its_totals_and_has_a_checksum_on_every_value() {
        for (file, said) in KEPT {
            let (bytes, memory) = (zstd::decode_all(file).unwrap(), redb::backends::InMemoryBackend::new());
            memory.set_len(bytes.len() as u64).and_then(|()| memory.write(0, &bytes)).unwrap();
            let database = Database::builder().create_with_backend(memory).unwrap();
            let (transaction, said) = (database.begin_write().unwrap(), said.parse::<Value>().unwrap());
            convert(&transaction).and_then(|()| crate::attacks::convert(&transaction)).unwrap();
            let [heads, details, curves] = ["heads", "details", "curves"]
                .map(|name| tables::open::<Key<'static>>(&transaction, name).unwrap());
            assert_eq!((heads.len().unwrap(), details.len().unwrap()), (3, 3));
            for (key, value) in heads.iter().unwrap().map(|row| row.unwrap()) {
                let head: floodwall_attacks::Head = unseal(key.value(), value.value()).unwrap();
                let (totals, said) = (&head.totals, &said[&*head.id]);
                assert_eq!(
                    json!([totals.peak, totals.volume(), totals.flood_seconds()]),
                    json!([said["peak"], said["volume"], said["flood_seconds"]])
                );
                assert_eq!(totals.dropped.packets, said["dropped"]["packets"].as_u64().unwrap_or(0));
                assert_eq!(
                    (head.is_complete(), totals.volume_at_most() != totals.volume()),
                    (true, head.customer == "bolt"),
                    "{head:?}"
                );
                let gist = &head.gist;
                assert!(gist.incident.is_some() && gist.vectors.iter().count() == 1, "{head:?}");
                assert_eq!(head.time_to_block().is_none(), gist.is_alert);
                assert_eq!(gist.is_alert, said["dropped"].is_null());
                let packed = details.get(key.value()).unwrap().unwrap();
                floodwall_attacks::packing::unpack::<floodwall_attacks::Details>(key.value(), packed.value())
                    .unwrap();
            }
            let minutes = curves.iter().unwrap().map(|row| row.unwrap());
            let seconds = minutes.flat_map(|(key, value)| {
                floodwall_attacks::packing::unpack::<floodwall_attacks::Curve>(key.value(), value.value())
                    .unwrap()
                    .0
            });
            assert_eq!(seconds.filter(|(_, it)| it.is_flood).count(), 3 * 6);
        }
    }
}
