//! Records on a disk that changes under a running controller.

use redb::{ReadableDatabase, ReadableTable, TableDefinition};

use super::*;

type Entry = ((i64, String), Vec<u8>);

fn table(name: &str) -> TableDefinition<'_, (i64, &'static str), &'static [u8]> {
    TableDefinition::new(name)
}

fn first_of(database: &Database, name: &str) -> Entry {
    let table = database.begin_read().unwrap().open_table(table(name)).unwrap();
    let (key, value) = table.first().unwrap().unwrap();
    ((key.value().0, key.value().1.into()), value.value().into())
}

fn put(database: &Database, name: &str, ((at, id), value): &Entry) {
    let mut transaction = database.begin_write().unwrap();
    transaction.set_durability(redb::Durability::None).unwrap();
    transaction.open_table(table(name)).unwrap().insert((*at, &**id), &**value).unwrap();
    transaction.commit().unwrap();
}

fn read(database: &Database) -> Result<Option<Record>, redb::Error> {
    store::get(database, "r1", &Steps { epochs: START - 60..START + 81, step: 1 }, None)
}

#[test]
fn no_flipped_bit_changes_a_record_unnoticed() {
    let Controller { database, .. } = &throughout();
    let truth = read(database).unwrap();
    for name in ["heads", "details", "curves"] {
        let sound = first_of(database, name);
        for bit in 0..8 * sound.1.len() {
            let mut flipped = sound.clone();
            flipped.1[bit / 8] ^= 1 << (bit % 8);
            put(database, name, &flipped);
            match read(database) {
                Ok(record) => assert!(record == truth, "bit {bit} of {name}"),
                Err(error) => assert!(matches!(error, redb::Error::Corrupted(_))),
            }
        }
        put(database, name, &sound);
    }
}

#[test]
fn a_value_under_another_key_is_damaged() {
    let Controller { database, .. } = &throughout();
    let ((minute, id), curve) = first_of(database, "curves");
    put(database, "curves", &((minute + 60, id), curve));
    assert!(matches!(read(database), Err(redb::Error::Corrupted(_))));
}

#[test]
fn a_damaged_value_costs_only_its_own_record() {
    for name in ["heads", "details", "curves"] {
        let mut controller = throughout();
        controller.add("r2", START + 200..START + 300);
        let (database, truth) = (&controller.database, read(&controller.database).unwrap());
        store::set_new(database, false).unwrap();
        let mut flipped = first_of(database, name);
        *flipped.1.last_mut().unwrap() ^= 1;
        put(database, name, &flipped);
        assert!(store::mending(database, read).unwrap().is_none() && store::is_new(database).unwrap());
        assert_eq!(controller.ids(Search::default()), ["r2"]);
        store::merge(database, Vec::from_iter(truth.clone())).unwrap();
        assert_eq!(read(database).unwrap(), truth);
    }
}

#[test]
fn a_database_that_was_made_without_its_tables_gets_them_and_counts_as_new() {
    let folder = tempfile::tempdir().unwrap();
    let database = Database::create(folder.path().join("attacks")).unwrap();
    assert_eq!(store::mending(&database, store::is_new).unwrap(), Some(true));
    assert_eq!(read(&database).unwrap(), None);
}
