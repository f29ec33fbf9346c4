//! Tables for people, and JSON for scripts.

use std::fmt::Display;
use std::io::{self, Write, stdout};
use std::process::ExitCode;

use anyhow::Result;
use comfy_table::presets::NOTHING;
use serde::Serialize;

pub(crate) fn json(value: &impl Serialize) -> Result<()> {
    line(serde_json::to_string_pretty(value)?)
}

/// Like `println!`, but a closed pipe is an error and not a panic.
pub(crate) fn line(text: impl Display) -> Result<()> {
    Ok(writeln!(stdout(), "{text}")?)
}

pub(crate) struct Table(comfy_table::Table);

impl Table {
    pub(crate) fn new(headings: &[&str]) -> Self {
        let mut table = comfy_table::Table::new();
        table.load_preset(NOTHING).set_header(headings);
        table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
        Self(table)
    }

    /// Control characters are replaced, so that no text can command the terminal.
    pub(crate) fn row(&mut self, cells: impl IntoIterator<Item = String>) {
        self.0.add_row(cells.into_iter().map(|cell| cell.replace(char::is_control, " ")).collect::<Vec<_>>());
    }

    pub(crate) fn print(&self) -> Result<()> {
        line(self.0.trim_fmt())
    }
}

pub(crate) fn or_dash(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

/// The failures that have exit codes of their own. Any other is 1, and wrong usage is 2.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Exit {
    #[error("no controller could answer:{0}")]
    Unavailable(String),
    #[error("the cluster has {0} problem(s)")]
    Degraded(usize),
    #[error("{0}")]
    NotFound(String),
}

/// Reports a failure. A reader that closed the pipe, as `head` does, has all that it wanted.
pub(crate) fn exit_code(outcome: Result<()>) -> ExitCode {
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
        return ExitCode::SUCCESS;
    }
    eprintln!("error: {error:#}");
    ExitCode::from(match error.downcast_ref() {
        None => 1,
        Some(Exit::Unavailable(_)) => 3,
        Some(Exit::Degraded(_)) => 4,
        Some(Exit::NotFound(_)) => 5,
    })
}

pub(crate) fn print<T: Serialize>(
    json: bool,
    answer: T,
    for_people: impl FnOnce(T) -> Result<()>,
) -> Result<()> {
    if json { self::json(&answer) } else { for_people(answer) }
}

pub(crate) fn section(headings: &[&str], rows: impl ExactSizeIterator<Item = Vec<String>>) -> Result<()> {
    if rows.len() == 0 {
        return Ok(());
    }
    let mut table = Table::new(headings);
    rows.for_each(|row| table.row(row));
    line("")?;
    table.print()
}
