//! A controller's records of attacks. Each keeps the totals that it had, and gains a checksum.
//!
//! A value that cannot be read is left as it is. The controller then finds it damaged, and copies it from another.

use std::ops::Bound;

use floodwall_attacks::packing::{decompress, pack, seal, unseal};
use floodwall_attacks::{Curve, CurveSecond, Head};
use floodwall_model::{Bounds, ClassSet, Epoch, Volume};
use rangemap::RangeSet;
use redb::{ReadableTable, WriteTransaction};
use serde::de::DeserializeOwned;

use crate::frozen::attacks as old;
use crate::tables::{self, Result};

type Key<'a> = (i64, &'a str);
type Table<'t> = redb::Table<'t, Key<'static>, &'static [u8]>;

/// The tables can outgrow the memory, so they are read this many values at a time.
const BATCH: usize = 1000;
/// The releases did not vouch for so many seconds before a rule's end, since they could lose its last drops.
const UNREAD_SECONDS: Epoch = 6;

pub(crate) fn convert(transaction: &WriteTransaction) -> Result {
    let open = |name| tables::open::<Key<'static>>(transaction, name);
    let (mut heads, mut details, mut curves) = (open("heads")?, open("details")?, open("curves")?);
    rewrite(&mut heads, |key, bytes| {
        let story = stored::<old::Details>(&details, key).unwrap_or_default().story;
        Some(seal(key, &head(read(key, bytes)?, &story, &curves)))
    })?;
    rewrite(&mut details, |key, bytes| Some(pack(key, &unpack::<old::Details>(key, bytes)?)))?;
    rewrite(&mut curves, |key, bytes| {
        let seconds =
            unpack::<old::Minute>(key, bytes)?.into_iter().map(|(epoch, old)| (epoch, second(&old)));
        Some(pack(key, &Curve(seconds.collect())))
    })
}

fn rewrite(table: &mut Table<'_>, convert: impl Fn(Key<'_>, &[u8]) -> Option<Vec<u8>>) -> Result {
    let mut last = None::<(i64, String)>;
    loop {
        let (after, mut rows) = (last.as_ref().map(|(at, id)| (*at, &**id)), Vec::new());
        for row in
            table.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))?.take(BATCH)
        {
            let (key, value) = row?;
            let key @ (at, id) = key.value();
            rows.push(((at, id.to_owned()), convert(key, value.value())));
        }
        for ((at, id), value) in &rows {
            value.as_deref().map(|value| table.insert((*at, &**id), value).map(drop)).transpose()?;
        }
        let Some((key, _)) = rows.pop() else { return Ok(()) };
        last = Some(key);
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
    let offered = Bounds { least, most: (seen + dropping).most.and(Some(least)) };
    // The seconds have only rates of drops. Their sum is in the head, and so is what they may add to the export.
    CurveSecond {
        seen,
        dropping,
        offered,
        hidden: dropping.most.and(Some(Volume::ZERO)),
        is_flood: old.is_flood,
        is_reached: old.is_flood,
        ..CurveSecond::UNKNOWN
    }
}

fn head(old: old::Head, story: &str, curves: &Table<'_>) -> Head {
    let story: serde_json::Value = serde_json::from_str(story).unwrap_or_default();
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
        peak_at_most = peak_at_most.larger((seen + dropping).most.unwrap_or_default());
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
    assemble! {
        id: &old.id,
        target: old.target,
        customer: &old.customer,
        began_at: old.began_at,
        ended_at: old.ended_at,
        counts_from: if old.id.contains('.') { old.began_at.epoch() } else { Epoch::MIN },
        updated_at: old.updated_at,
        totals: fields! {
            peak: old.peak,
            peak_at_most: peak_at_most,
            dropped: old.dropped,
            flood: old.flood,
            reached: old.flood.map(|(_, last)| last),
            may_begin_in: None::<Epoch>,
            may_last_to: None::<Epoch>,
            hidden: if old.dropped.within(seen_after) { Volume::ZERO } else { old.peak },
            counted_together: if has_dropped { ClassSet::ALL } else { ClassSet::NONE },
            was_uncounted: false,
            lacks_drops: false,
            lacks_its_end: lacks_its_end,
            converted_volume: [seen_before + seen_after.larger(old.dropped), volume_at_most],
            sums: fields! {
                seen_before: seen_before,
                seen_after: seen_after,
                dropped: Volume::ZERO,
                dropped_in_flood: Volume::ZERO,
                doubt: fields! { most: old.seen, fringe: Volume::ZERO, },
                complete: complete,
            },
        },
        is_abandoned: false,
    }
}

#[cfg(test)]
mod tests {
    use redb::{Database, ReadableTableMetadata, StorageBackend};
    use serde_json::{Value, json};

    use super::*;

    /// A controller's file after a filtered flood, a rate-limited one and an alert, and the totals that its API gave.
    const KEPT: [(&[u8], &str); 2] = [
        (include_bytes!("tests/attacks-0.4.0.zst"), include_str!("tests/attacks-0.4.0.json")),
        (include_bytes!("tests/attacks-0.5.0.zst"), include_str!("tests/attacks-0.5.0.json")),
    ];

    #[test]
    fn a_record_whose_rule_was_withdrawn_just_after_its_flood_does_not_become_complete() {
        let database =
            Database::builder().create_with_backend(redb::backends::InMemoryBackend::new()).unwrap();
        let transaction = database.begin_write().unwrap();
        let curves = tables::open::<Key<'static>>(&transaction, "curves").unwrap();
        let is_complete = |quiet_seconds: Epoch| {
            let ended_at = floodwall_model::Time::start_of(110 + quiet_seconds);
            let old = old::Head {
                id: "r".into(),
                target: "192.0.2.1/32".parse().unwrap(),
                customer: "acme".into(),
                began_at: floodwall_model::Time::start_of(100),
                ended_at: Some(ended_at),
                updated_at: ended_at,
                peak: Volume::ZERO,
                seen: Volume::ZERO,
                dropped: Volume::ZERO,
                flood: Some((100, 110)),
                complete: Vec::from_iter(Some(90..200)),
            };
            head(old, "", &curves).is_complete()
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
            convert(&transaction).unwrap();
            let [heads, details, curves] = ["heads", "details", "curves"]
                .map(|name| tables::open::<Key<'static>>(&transaction, name).unwrap());
            assert_eq!((heads.len().unwrap(), details.len().unwrap()), (3, 3));
            for (key, value) in heads.iter().unwrap().map(|row| row.unwrap()) {
                let head: Head = unseal(key.value(), value.value()).unwrap();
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
                let packed = details.get(key.value()).unwrap().unwrap();
                floodwall_attacks::packing::unpack::<floodwall_attacks::Details>(key.value(), packed.value())
                    .unwrap();
            }
            let minutes = curves.iter().unwrap().map(|row| row.unwrap());
            let seconds = minutes.flat_map(|(key, value)| {
                floodwall_attacks::packing::unpack::<Curve>(key.value(), value.value()).unwrap().0
            });
            assert_eq!(seconds.filter(|(_, it)| it.is_flood).count(), 3 * 6);
        }
    }
}
