//! What people write: customer files, lists for `sync`, `floodwall.toml` and matches.
//!
//! The first character says which, and a `|` stands between a file and the one that goes with it.
#![no_main]

use floodwall_config::{Config, Owners, SourceFile, parse_customers, sync_rows, write_customers};
use floodwall_model::Selector;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((kind, Ok(text))) = input.split_first().map(|(kind, rest)| (kind, str::from_utf8(rest))) else {
        return;
    };
    let (first, second) = text.split_once('|').unwrap_or((text, ""));
    _ = match kind % 4 {
        0 => customers(text),
        1 => sync(first, second),
        2 => Config::parse(file(first)).and_then(|config| config.plan_with(&file(second))).ok().map(drop),
        _ => text.parse().ok().map(|it: Selector| assert_eq!(it.to_string().parse().ok(), Some(it))),
    };
});

fn file(text: &str) -> SourceFile {
    SourceFile { path: "fuzzed".into(), text: text.into() }
}

/// Rows that are written out read back the same.
fn customers(text: &str) -> Option<()> {
    let read = |text: &str| parse_customers(&file(text), &Default::default());
    let first = read(text).ok()?;
    assert_eq!(read(&write_customers(first.rows())).unwrap().rows(), first.rows());
    Some(())
}

/// A second sync with the same list changes no row.
fn sync(rows: &str, list: &str) -> Option<()> {
    let read = |text: &str| parse_customers(&file(text), &Default::default()).ok();
    let sync = |rows: &str| Some(sync_rows(&file(rows), Owners::parse(&file(list)).ok()?, false).ok()?.text);
    read(rows)?;
    let once = sync(rows)?;
    assert_eq!(read(&once)?.rows(), read(&sync(&once).unwrap()).unwrap().rows());
    Some(())
}
