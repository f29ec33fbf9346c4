//! Today's records of attacks, from those of 0.7.0.
//!
//! A value that cannot be read is left as it is. The controller then finds it damaged, and copies it from another.

use std::ops::Bound;

use floodwall_attacks::Head;
use floodwall_attacks::packing::{seal, unseal};
use redb::{ReadableTable, WriteTransaction};

use crate::tables::{Result, open};
use crate::unchanged::same;
use crate::v070::attacks as old;

pub(crate) type Key<'a> = (i64, &'a str);
pub(crate) type Table<'t> = redb::Table<'t, Key<'static>, &'static [u8]>;

/// The tables can outgrow the memory, so they are read this many values at a time.
const BATCH: usize = 1000;

/// The details and the curves, which are most of the file, have not changed.
pub(crate) fn convert(transaction: &WriteTransaction) -> Result {
    rewrite(&mut open(transaction, "heads")?, |key, bytes| Some(seal(key, &head(&unseal(key, bytes).ok()?))))
}

pub(crate) fn head(old: &old::Head) -> Head {
    same(old)
}

/// Replaces the values for which `convert` gives one.
pub(crate) fn rewrite(
    table: &mut Table<'_>,
    mut convert: impl FnMut(Key<'_>, &[u8]) -> Option<Vec<u8>>,
) -> Result {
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
