//! Simulated routers at one end, a block at the other, and real processes between.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

fn floodwall(temporary: &tempfile::TempDir) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_floodwall"));
    command.env("TMPDIR", temporary.path());
    command
}

#[test]
fn the_demo_blocks_its_first_flood_and_leaves_nothing_behind() {
    let temporary = tempfile::tempdir().unwrap();
    let mut demo =
        floodwall(&temporary).args(["demo", "--seconds", "40"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut word_after = |marker: &str| {
        let rest = lines.find_map(|line| Some(line.split_once(marker)?.1.to_owned())).expect(marker);
        rest.split_whitespace().next().unwrap().to_owned()
    };
    let dashboard = word_after("Dashboard: ");
    let address = dashboard.split('/').nth(2).unwrap();
    assert!(std::net::TcpStream::connect(address).is_ok());
    assert_eq!(word_after("  flood "), word_after("  blocked "));

    kill(Pid::from_raw(demo.id() as i32), Signal::SIGINT).unwrap();
    assert!(demo.wait().unwrap().success());
    assert_eq!(temporary.path().read_dir().unwrap().count(), 0);
}

#[test]
fn floods_in_all_four_formats_are_blocked_exactly_and_every_count_keeps_its_bound() {
    let temporary = tempfile::tempdir().unwrap();
    let (scenario, result) = (temporary.path().join("scenario.toml"), temporary.path().join("result.json"));
    let text = "
        seconds = 16
        routers = { count = 8, records_per_second = 10_000, clock_error_ms = 300, duplicate_share = 0.05 }
        flood = [{ count = 8, start_within = 2 }, { shape = 'subnet' }, { count = 3, times_limit = 0.5 }]";
    std::fs::write(&scenario, text).unwrap();
    let output = floodwall(&temporary)
        .arg("bench")
        .arg("--scenario")
        .arg(&scenario)
        .arg("--json")
        .arg(&result)
        .output()
        .unwrap();
    let said = [output.stdout, output.stderr].concat();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&said));

    let result: Value = serde_json::from_slice(&std::fs::read(result).unwrap()).unwrap();
    assert_eq!(
        (result["blocks"]["blocked"].as_u64(), result["blocks"]["spared"].as_u64()),
        (Some(9), Some(3))
    );
    assert!(result["counts"]["checked"].as_u64().unwrap() > 1000);
}
