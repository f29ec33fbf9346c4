//! A carrier's routine, against real processes: prefixes that change, and planned work.

mod commands;
mod drain;
mod sync;

use floodwall_testkit::{Cluster, eventually};

const BINARY: &str = env!("CARGO_BIN_EXE_floodwall");

fn leader(cluster: &Cluster, asked: &str) -> String {
    let leader = || Some(cluster.get(asked, "/api/v1/status").1["leader"].as_str()?.into());
    eventually("a leader", leader)
}

/// The exit code and the complaint of a command that fails.
fn refusal(cluster: &Cluster, words: &[&str]) -> (Option<i32>, String) {
    let output = cluster.command(words);
    (output.status.code(), String::from_utf8(output.stderr).unwrap())
}
