//! The stamp by which a store says which lineage wrote it. One that has none is of the first.

use floodwall_model::Lineage;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError, WriteTransaction};

const LINEAGE: TableDefinition<(), u64> = TableDefinition::new("lineage");

pub fn read(database: &Database) -> Result<Lineage, redb::Error> {
    match database.begin_read()?.open_table(LINEAGE) {
        Err(TableError::TableDoesNotExist(_)) => Ok(Lineage::FIRST),
        table => Ok(ReadableTable::get(&table?, ())?.map_or(Lineage::FIRST, |stamp| Lineage(stamp.value()))),
    }
}

/// It belongs in the transaction that replaces what another lineage wrote.
pub fn write(transaction: &WriteTransaction, lineage: Lineage) -> Result<(), redb::Error> {
    transaction.open_table(LINEAGE)?.insert((), lineage.0)?;
    Ok(())
}
