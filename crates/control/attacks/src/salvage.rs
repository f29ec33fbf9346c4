//! Takes over what is still sound in a file that has been set aside, since the other controllers' may be lost too.
//!
//! A page that was no longer in use holds an earlier state of a record, which merges into a later one like any other.

use floodwall_model::Time;
use floodwall_node::Pages;
use redb::{Database, Error};

use crate::curve::Curve;
use crate::packing::{unpack, unseal};
use crate::record::{Details, Head, Record};
use crate::store::{self, Writer};

/// How many pages are read for one write.
const BATCH: usize = 4096;

pub(crate) fn take_over(database: &Database, mut pages: Pages) -> Result<(), Error> {
    // The other parts are of no use without their heads.
    for take in [take_head, take_part] {
        pages.rewind();
        while !pages.is_done() {
            store::write(database, |writer| {
                for _ in 0..BATCH {
                    let Some(leaf) = pages.read_page() else { continue };
                    for (key, place) in leaf.entries(None) {
                        if let Some(key) = parse(key)
                            && let Some(value) = pages.read(place)
                        {
                            take(writer, key, &value)?;
                        }
                    }
                }
                Ok(())
            })?;
        }
    }
    Ok(())
}

fn parse(key: &[u8]) -> Option<(i64, &str)> {
    let (at, id) = key.split_first_chunk()?;
    Some((i64::from_le_bytes(*at), str::from_utf8(id).ok()?))
}

fn take_head(writer: &mut Writer<'_>, key: (i64, &str), value: &[u8]) -> Result<(), Error> {
    let Ok(mut head) = unseal::<Head>(key, value) else { return Ok(()) };
    head.mark_as_part();
    writer.merge(Record { head, details: None, curve: Curve::default() })
}

fn take_part(writer: &mut Writer<'_>, key @ (at, id): (i64, &str), value: &[u8]) -> Result<(), Error> {
    let Some(mut record) = writer.without_curve(id)? else { return Ok(()) };
    let held = record.details.take();
    if Time(at) == record.head.began_at {
        let Ok(mut details) = unpack::<Details>(key, value) else { return Ok(()) };
        // A story grows as its attack goes on.
        if let Some(held) = held.filter(|held| held.story.len() > details.story.len()) {
            details.story = held.story;
        }
        record.details = Some(details);
    } else {
        let Ok(curve) = unpack(key, value) else { return Ok(()) };
        record.curve = curve;
    }
    writer.merge(record)
}
