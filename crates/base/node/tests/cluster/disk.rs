use floodwall_fakes::World;
use floodwall_node::seam::{Converter, Step};
use floodwall_node::{DiskError, ReopeningDatabase};
use redb::{Database, Durability, ReadableDatabase, ReadableTable, TableDefinition};

const KEYS: TableDefinition<u32, ()> = TableDefinition::new("keys");

fn insert(database: &Database, key: u32, durability: Durability) {
    let mut transaction = database.begin_write().unwrap();
    transaction.set_durability(durability).unwrap();
    transaction.open_table(KEYS).unwrap().insert(key, ()).unwrap();
    transaction.commit().unwrap();
}

async fn keys_after_restart(world: &World) -> Vec<u32> {
    let database = world.env("edge-1").disk.open("test", 1).await.unwrap();
    let table = database.begin_read().unwrap().open_table(KEYS).unwrap();
    table.iter().unwrap().map(|entry| entry.unwrap().0.value()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_crash_keeps_what_was_synced_and_an_old_image_takes_the_disk_back() {
    let world = World::new(1, crate::members());
    let database = world.env("edge-1").disk.open("test", 1).await.unwrap();
    insert(&database, 1, Durability::Immediate);
    let old = world.disk_image("edge-1");
    insert(&database, 2, Durability::Immediate);
    insert(&database, 3, Durability::None);
    world.crash("edge-1");
    insert(&database, 4, Durability::Immediate);
    assert_eq!(keys_after_restart(&world).await, [1, 2]);
    world.restore_disk("edge-1", old);
    assert_eq!(keys_after_restart(&world).await, [1]);
}

#[tokio::test(start_paused = true)]
async fn a_database_of_another_format_is_refused_and_left_whole() {
    let world = World::new(1, crate::members());
    insert(&world.env("edge-1").disk.open("test", 1).await.unwrap(), 1, Durability::Immediate);
    let refusal = world.env("edge-1").disk.open("test", 2).await;
    assert!(matches!(refusal, Err(DiskError::Format { found: 1, expected: 2, .. })));
    assert_eq!(keys_after_restart(&world).await, [1]);
}

#[tokio::test(start_paused = true)]
async fn an_older_format_that_opens_is_refused_by_its_own_version_afterwards() {
    let disk = World::new(1, crate::members()).env("edge-1").disk;
    insert(&disk.open("test", 1).await.unwrap(), 1, Durability::Immediate);
    let converter =
        Converter { step_for: |_, stamp| (stamp == 1).then_some(|_| Ok(())), replay: |_, _| unreachable!() };
    let disk = disk.with_converter(converter);
    let database = disk.open("test", 2).await.unwrap();
    assert!(database.begin_read().unwrap().open_table(KEYS).unwrap().get(1).unwrap().is_some());
    drop(database);
    assert!(matches!(disk.open("test", 1).await, Err(DiskError::Format { found: 2, expected: 1, .. })));
}

#[tokio::test(start_paused = true)]
async fn a_panic_in_a_write_a_read_or_a_conversion_costs_a_sound_database_nothing() {
    let world = World::new(1, crate::members());
    let disk = world.env("edge-1").disk;
    insert(&disk.open("test", 1).await.unwrap(), 1, Durability::Immediate);
    let database = ReopeningDatabase::new(disk.clone(), "test", 1);
    assert!(!database.write(|_| panic!("a bug")).await.unwrap_err().is_damage());
    database.write(|_| Ok(())).await.unwrap();
    drop(database);
    assert!(!disk.load::<()>("test", 1, |_| panic!("a bug")).await.unwrap_err().is_damage());
    let steps: [fn(&str, u32) -> Option<Step>; 2] =
        [|_, _| Some(|_| panic!("a bug")), |_, _| Some(|_| Err(redb::Error::Corrupted("a bug".into())))];
    for step_for in steps {
        let disk = disk.clone().with_converter(Converter { step_for, replay: |_, _| unreachable!() });
        assert!(matches!(disk.load("test", 2, |_| Ok(())).await, Err(DiskError::Conversion { .. })));
    }
    assert!(!disk.set_aside_if_damaged("test").await.unwrap());
    assert_eq!(keys_after_restart(&world).await, [1]);
}

#[tokio::test(start_paused = true)]
async fn a_database_whose_format_table_has_other_types_is_set_aside() {
    let world = World::new(1, crate::members());
    let disk = world.env("edge-1").disk;
    let database = disk.open("test", 1).await.unwrap();
    let (transaction, retyped) = (database.begin_write().unwrap(), TableDefinition::<(), i32>::new("format"));
    transaction.delete_table(retyped).unwrap();
    transaction.open_table(retyped).unwrap();
    transaction.commit().unwrap();
    drop(database);
    assert!(disk.load("test", 1, |_| Ok(())).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_conversion_that_fails_halfway_leaves_the_database_as_it_was() {
    let world = World::new(1, crate::members());
    insert(&world.env("edge-1").disk.open("test", 1).await.unwrap(), 1, Durability::Immediate);
    fn step(transaction: &redb::WriteTransaction) -> Result<(), redb::Error> {
        transaction.open_table(KEYS)?.remove(1)?;
        Err(std::io::Error::from(std::io::ErrorKind::StorageFull).into())
    }
    let converter = Converter { step_for: |_, _| Some(step), replay: |_, _| unreachable!() };
    let failure = world.env("edge-1").disk.with_converter(converter).load("test", 2, |_| Ok(())).await;
    assert!(matches!(failure, Err(DiskError::Conversion { .. })));
    assert_eq!(keys_after_restart(&world).await, [1]);
}
