//! A shard's replicas are named in the order of their machines. So a shard that a restore has undone, and that is added
//! again, may find each machine's saved minutes under the name of another of its replicas.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use floodwall_config::{Config, Node};

/// Gives a replica that has no data folder the one that another replica of its shard has left on its machine.
pub(crate) fn take_over(config: &Config, node: &Node) -> Result<()> {
    let local = config.local_nodes()?;
    let is_elsewhere = |other: &&Node| local.iter().all(|it| it.name != other.name);
    let siblings = config.nodes().filter(|it| node.shard.is_some() && it.shard == node.shard);
    take_one(&config.data_dir(&node.name), siblings.filter(is_elsewhere).map(|it| config.data_dir(&it.name)))
}

fn take_one(own: &Path, others: impl Iterator<Item = PathBuf>) -> Result<()> {
    // A node holds a lock on its folder while it runs.
    let is_unused = |path: &PathBuf| File::open(path).is_ok_and(|folder| folder.try_lock().is_ok());
    if let Some(left) = others.filter(|_| !own.exists()).find(is_unused) {
        tracing::warn!("taking over {}, whose replica now runs on another machine", left.display());
        std::fs::rename(&left, own).with_context(|| format!("cannot move {}", left.display()))?;
    }
    Ok(())
}

#[test]
fn only_a_replica_with_no_folder_takes_one_and_only_one_that_is_not_in_use() {
    let data = tempfile::tempdir().unwrap();
    let [own, running, left, other] = ["own", "running", "left", "other"].map(|it| data.path().join(it));
    [&running, &left, &other].into_iter().for_each(|it| std::fs::create_dir(it).unwrap());
    let lock = File::open(&running).unwrap();
    lock.lock().unwrap();
    for _ in 0..2 {
        take_one(&own, [&running, &left, &other].into_iter().cloned()).unwrap();
        assert_eq!([&own, &running, &left, &other].map(|it| it.exists()), [true, true, false, true]);
    }
}
