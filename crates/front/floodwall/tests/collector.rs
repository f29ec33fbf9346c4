//! A collector as a real process.

use floodwall_testkit::{Cluster, Spec};

#[test]
fn a_damaged_database_is_set_aside_and_the_collector_serves() {
    let mut cluster = Cluster::start(env!("CARGO_BIN_EXE_floodwall"), Spec::default());
    let folder = cluster.node("collector-0").data_dir.clone();
    let junk = vec![0x55; 1 << 16];
    cluster.kill("collector-0");
    std::fs::write(folder.join("collector.redb"), &junk).unwrap();

    cluster.restart("collector-0");
    cluster.wait_healthy("collector-0");
    assert!(std::fs::read(folder.join("collector.damaged")).unwrap() == junk);
    assert!(folder.join("collector.redb").exists());
}
