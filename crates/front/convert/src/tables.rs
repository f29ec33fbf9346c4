//! Reading and writing the values of a database that is being converted.

use redb::{Key, ReadableTable, TableDefinition, WriteTransaction};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) type Result<T = ()> = std::result::Result<T, redb::Error>;

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("stored types have a postcard form")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| redb::Error::Corrupted(error.to_string()))
}

pub(crate) fn open<'t, K: Key>(
    transaction: &'t WriteTransaction,
    name: &str,
) -> Result<redb::Table<'t, K, &'static [u8]>> {
    Ok(transaction.open_table(TableDefinition::new(name))?)
}

/// Replaces each value of a table.
pub(crate) fn rewrite<K>(
    transaction: &WriteTransaction,
    name: &str,
    convert: impl Fn(&[u8]) -> Result<Vec<u8>>,
) -> Result
where
    K: Key + 'static,
{
    let (mut table, mut rows) = (open::<K>(transaction, name)?, Vec::new());
    for row in table.iter()? {
        let (key, value) = row?;
        rows.push((K::as_bytes(&key.value()).as_ref().to_vec(), convert(value.value())?));
    }
    rows.iter().try_for_each(|(key, value)| Ok(table.insert(K::from_bytes(key), &**value).map(drop)?))
}
