//! No folder, bundle or request undoes an acknowledged change or brings a revoked secret back, against real processes.

mod machines;
mod plans;
mod restoring;
mod rows;
mod secrets;

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use std::process::{Command, Output};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use floodwall_testkit::{Cluster, Spec, eventually};
use serde_json::{Value, json};
use tempfile::TempDir;

const BINARY: &str = env!("CARGO_BIN_EXE_floodwall");
const OTHER_HOST: &str = "127.0.0.2";

fn read(folder: &Path, name: &str) -> String {
    fs::read_to_string(folder.join(name)).unwrap()
}

fn append(folder: &Path, name: &str, text: &str) {
    fs::write(folder.join(name), read(folder, name) + text).unwrap();
}

/// Overwrites files and deletes none, as the manual's `rsync -a` does.
fn copy_over(from: &Path, to: &Path) {
    for entry in fs::read_dir(from).unwrap().flatten().filter(|entry| entry.file_name() != "data") {
        assert!(Command::new("cp").arg("-a").arg(entry.path()).arg(to).status().unwrap().success());
    }
}

fn copy_of(folder: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    copy_over(folder, copy.path());
    copy
}

fn run_in(folder: &Path, words: &[&str]) -> Output {
    Command::new(BINARY).arg(words[0]).arg(folder).args(&words[1..]).output().unwrap()
}

#[track_caller]
fn succeed_in(folder: &Path, words: &[&str]) {
    let output = run_in(folder, words);
    assert!(output.status.success(), "{words:?}: {}", String::from_utf8_lossy(&output.stderr));
}

#[track_caller]
fn fail_in(folder: &Path, words: &[&str], why: &str) {
    let output = run_in(folder, words);
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(why), "{words:?}: {said}");
}

fn ask(cluster: &Cluster, method: &str, path: &str, body: Value) -> (u16, Value) {
    let answer = || cluster.request(method, "controller-1", &format!("/api/v1/{path}"), &body);
    eventually("an answer", || Some(answer()).filter(|it| it.0 != 503))
}

fn in_force(cluster: &Cluster, part: &str) -> String {
    ask(cluster, "GET", "plans/current", Value::Null).1[part].as_str().unwrap().into()
}

fn add_customer(cluster: &Cluster, name: &str, prefix: &str) {
    let based_on = &ask(cluster, "GET", "plans", Value::Null).1["version"];
    let body = json!({ "based_on": based_on, "rows": [{ "prefix": prefix }] });
    assert_eq!(ask(cluster, "PUT", &format!("customers/{name}"), body).0, 200);
}

/// A folder that has bundles, since one enforcer is on another address.
fn on_two_hosts() -> Cluster {
    let cluster = Cluster::init(BINARY, Spec::default());
    cluster.succeed(&["add", "enforcer", "--on", OTHER_HOST]);
    cluster
}

fn key_generation(folder: &Path) -> u32 {
    let text = read(folder, "floodwall.toml");
    text.lines().find_map(|line| line.strip_prefix("key_generation = ")).unwrap().parse().unwrap()
}
