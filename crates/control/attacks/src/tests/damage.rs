//! Records on a disk that changes under a running controller.

use redb::{ReadableDatabase, ReadableTable, TableDefinition};

use super::copying::{Cluster, NAMES};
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
    store::get(database, "r1", &Steps { epochs: START - 60..START + 80, step: 1 }, None)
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
fn a_head_that_an_earlier_release_wrote_has_no_checksum_and_is_read() {
    let Controller { database, .. } = &throughout();
    let truth = read(database).unwrap();
    let (key, _) = first_of(database, "heads");
    put(database, "heads", &(key, postcard::to_stdvec(&truth.as_ref().unwrap().head).unwrap()));
    assert_eq!(read(database).unwrap(), truth);
}

#[test]
fn a_damaged_value_costs_only_its_own_record() {
    for name in ["heads", "details", "curves"] {
        let mut controller = throughout();
        controller
            .recorder
            .handle_attack(&attack("r2", START + 200, Some(START + 300)), Time::start_of(START + 300));
        controller.save(START + 320);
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

/// Whether a record outlives a bad header on two controllers and the third's lost disk, with its head stored in this form.
async fn outlives_damage_everywhere(form: fn(&[u8]) -> &[u8]) -> bool {
    let mut cluster = Cluster::holding(0).await;
    let sound = ["heads", "details", "curves"].map(|name| (name, first_of(&throughout().database, name)));
    for name in NAMES {
        let sound = sound.clone();
        let write = move |database: &Database| {
            let (transaction, (began_at, id)) = (database.begin_write()?, &sound[0].1.0);
            transaction
                .open_table(TableDefinition::<&str, i64>::new("beginnings"))?
                .insert(&**id, began_at)?;
            transaction.commit()?;
            for (name, (key, value)) in sound {
                put(database, name, &(key, if name == "heads" { form(&value).into() } else { value }));
            }
            store::set_new(database, false)
        };
        cluster.attacks(name).database.lock().await.write(write).await.unwrap();
    }
    assert_eq!(cluster.records(NAMES[1]).await.len(), 1);
    cluster.restart(NAMES[0], |_| None).await;
    for name in &NAMES[1..] {
        cluster.restart(name, |bytes| Some([&[0; 4096], &bytes[4096..]].concat())).await;
    }
    cluster.wait_ready().await;
    !cluster.records(NAMES[0]).await.is_empty()
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is lost")]
async fn known_issue_a_record_that_an_earlier_release_wrote_outlives_bad_pages_on_two_controllers() {
    assert!(outlives_damage_everywhere(|sealed| sealed).await);
    assert!(
        outlives_damage_everywhere(|sealed| sealed.split_last_chunk::<8>().unwrap().0).await,
        "it is lost"
    );
}
