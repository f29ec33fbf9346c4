//! `floodwall upgrade` from this build to a copy of itself. `regressions/soak/upgrades.py` goes to another release, under load.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use floodwall_testkit::{Cluster, Spec, eventually};
use serde_json::{Value, json};

const BINARY: &str = env!("CARGO_BIN_EXE_floodwall");

/// Installs a program as a package manager does, with no moment at which there is none.
fn install(program: impl AsRef<Path>, at: &Path) {
    symlink(program, at.with_extension("new")).unwrap();
    fs::rename(at.with_extension("new"), at).unwrap();
}

fn upgrade(cluster: &Cluster, query: &str, body: Value) -> (u16, Value) {
    eventually("an answer", || {
        let answer = cluster.request("POST", "controller-0", &format!("/api/v1/upgrade{query}"), &body);
        (![0, 503].contains(&answer.0)).then_some(answer)
    })
}

#[test]
fn nodes_change_only_to_a_program_that_accepts_their_files_and_commit_without_a_controller_that_is_down() {
    let folder = tempfile::tempdir().unwrap();
    let [installed, refusing, copy] = ["floodwall", "refusing", "copy"].map(|it| folder.path().join(it));
    fs::write(
        &refusing,
        "#!/bin/sh\necho '{\"version\":\"99.0.0\",\"protocol\":1}'\necho no way >&2\nexit 1\n",
    )
    .unwrap();
    fs::set_permissions(&refusing, fs::Permissions::from_mode(0o755)).unwrap();
    fs::copy(BINARY, &copy).unwrap();
    install(BINARY, &installed);
    let mut cluster = Cluster::start(&installed, Spec::default());
    let block = |cluster: &Cluster, target: &str| {
        eventually("a rule", || cluster.command(&["rules", "add", target]).status.success().then_some(()));
    };
    block(&cluster, "198.18.0.7");
    eventually("nothing to do", || (upgrade(&cluster, "", json!({})).1["nodes"] == 0).then_some(()));

    install(&refusing, &installed);
    let (status, refusal) = upgrade(&cluster, "", json!({}));
    assert!(status == 422 && refusal["error"].as_str().unwrap().contains("no way"), "{refusal}");

    install(&copy, &installed);
    cluster.kill("controller-2");
    let (status, refusal) = upgrade(&cluster, "", json!({}));
    assert!(status == 422 && refusal["error"].as_str().unwrap().contains("controller-2"), "{refusal}");
    let is_unordered = || (cluster.get("controller-0", "/api/v1/upgrade").0 == 404).then_some(());
    eventually("word that nothing was ordered", is_unordered);

    let words = ["upgrade", "--without=controller-2"];
    eventually("an upgrade", || cluster.command(&words).status.success().then_some(()));
    for node in
        ["collector-0", "aggregator-0-0", "aggregator-0-2", "controller-0", "controller-1", "enforcer-0"]
    {
        assert_eq!(fs::read_link(format!("/proc/{}/exe", cluster.pid(node))).unwrap(), copy, "{node}");
    }
    block(&cluster, "198.18.0.8");
    eventually("both filters", || {
        (cluster.get("enforcer-0", "/api/v1/filters").1["filters"].as_array()?.len() == 2).then_some(())
    });
    cluster.restart("controller-2");
    eventually("the last node", || {
        (cluster.get("controller-0", "/api/v1/upgrade").1["waiting_for"] == json!([])).then_some(())
    });
}
