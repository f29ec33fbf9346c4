//! Logs that an earlier release wrote, and whose ends differ.

use std::time::Duration;

use floodwall_node::seam::Converter;
use redb::{ReadableTable, TableDefinition};
use tokio::time::timeout;

use crate::cluster::Cluster;

/// What the converter adds to each number.
const CONVERTED: u64 = 10_000;

pub(crate) const CONVERTER: Converter = Converter {
    step_for: |_, _| None,
    replay: |snapshot, commands| {
        let (_, mut list): (u8, Vec<u64>) =
            snapshot.map(|it| postcard::from_bytes(it).unwrap()).unwrap_or_default();
        list.extend(commands.iter().map(|command| postcard::from_bytes::<u64>(command).unwrap()));
        Ok(postcard::to_stdvec(&Vec::from_iter(list.iter().map(|number| number + CONVERTED))).unwrap())
    },
};

async fn upgrade(cluster: &mut Cluster) {
    cluster.stop_all();
    cluster.world.heal();
    for name in cluster.controllers.clone() {
        let database = cluster.world.env(name).disk.open("raft", 5).await.unwrap();
        let transaction = database.begin_write().unwrap();
        let mut log = transaction.open_table(TableDefinition::<u64, &[u8]>::new("log")).unwrap();
        for bytes in Vec::from_iter(log.iter().unwrap().map(|row| row.unwrap().1.value().to_vec())) {
            if let Ok((head @ [_, _, index, 1], false, command)) =
                postcard::from_bytes::<([u64; 4], bool, &[u8])>(&bytes)
            {
                let body = postcard::to_stdvec(&(head, true, command)).unwrap();
                log.insert(index, &*[&body, &xxhash_rust::xxh3::xxh3_64(&body).to_le_bytes()[..]].concat())
                    .unwrap();
            }
        }
        drop(log);
        floodwall_consensus::inherit_snapshot(&transaction).unwrap();
        transaction.commit().unwrap();
    }
    cluster.start_all().await;
}

#[tokio::test(start_paused = true)]
async fn every_member_inherits_what_was_acknowledged_and_none_what_a_deposed_leader_appended() {
    for count in [1, 495, 700] {
        let mut cluster = Cluster::running(3).await;
        let [deposed, other, _] = cluster.roles().await;
        for number in 0..count {
            cluster.push(deposed, number).await.unwrap();
        }
        cluster.world.isolate(deposed);
        for _ in 0..5 {
            assert!(timeout(Duration::from_millis(20), cluster.push(deposed, 999)).await.is_err());
        }
        cluster.kill(deposed);
        cluster.push(cluster.leader().await, count).await.unwrap();
        upgrade(&mut cluster).await;

        let mut expected = Vec::from_iter(CONVERTED..=CONVERTED + count);
        for own in [7, 8] {
            for name in cluster.controllers.clone() {
                assert_eq!(cluster.read_soon(name).await, expected, "{name}");
            }
            cluster.start_from(other, Default::default()).await;
            assert_eq!(cluster.read_soon(other).await, expected);
            assert_eq!(cluster.members[other].tentative_state().await.unwrap().0, expected);
            cluster.push(other, own).await.unwrap();
            expected.push(own);
        }
    }
}
