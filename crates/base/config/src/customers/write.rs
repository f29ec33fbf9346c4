//! Writes a customer file that reads back as the same rows.

use std::borrow::Cow;
use std::collections::HashMap;

use floodwall_model::{Action, Level, Row, Unit};

use super::escalation;
use crate::{named_limits, rate};

/// What a spreadsheet takes as the start of a formula.
const FORMULA_STARTS: [char; 4] = ['=', '+', '-', '@'];

/// Marks a cell as text, with an apostrophe, if a spreadsheet would otherwise run it as a formula.
pub fn as_text_cell(text: &str) -> Cow<'_, str> {
    if looks_like_formula(text) { format!("'{text}").into() } else { text.into() }
}

/// Undoes [`as_text_cell`].
pub(super) fn from_text_cell(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|text| looks_like_formula(text)).unwrap_or(cell)
}

fn looks_like_formula(text: &str) -> bool {
    text.trim_start_matches('\'').starts_with(FORMULA_STARTS)
}

pub fn name_cell(name: &str) -> String {
    if name.starts_with('#') { format!("'{name}") } else { as_text_cell(name).into() }
}

/// Each of a row's settings under its heading, as a cell that reads back the same. A limit that nobody chose is empty.
pub fn settings_of(row: &Row) -> Vec<(String, String)> {
    let mut cells = Vec::new();
    for (index, (subject, limit)) in named_limits(&row.limits).enumerate() {
        for (unit, rate) in Unit::ALL.into_iter().zip([limit.pps, limit.bps]) {
            let is_built_in = Level::ALL.get(index).is_some_and(|at| row.limits.built_in.contains(*at, unit));
            let cell = if is_built_in { String::new() } else { rate::format(rate) };
            cells.push((format!("{subject}_{}", unit.name()), cell));
        }
    }
    let action = match row.action {
        Action::Drop => "drop".into(),
        Action::RateLimit { bps } => format!("rate-limit {}", rate::format(bps)),
    };
    cells.push(("action".into(), action));
    cells.push(("alert_only".into(), if row.alert_only { "yes" } else { "no" }.into()));
    cells.push(("filter".into(), if row.by_protocol { "protocol" } else { "matches" }.into()));
    cells.extend(row.limits.hold_s().map(|seconds| ("hold".into(), format!("{seconds}s"))));
    cells.extend(crate::warn_settings(row.limits.warn()));
    cells.extend(row.limits.communities().map(|it| ("communities".into(), it.to_string())));
    cells.extend(escalation::cells(row.escalation));
    cells
}

/// The rows as CSV, with every limit that somebody chose spelled out.
pub fn write_customers<'a>(rows: impl IntoIterator<Item = &'a Row> + Copy) -> String {
    let mut headings = vec!["customer".to_owned(), "prefix".into()];
    for (heading, cell) in rows.into_iter().flat_map(settings_of) {
        if !cell.is_empty() && !headings.contains(&heading) {
            headings.push(heading);
        }
    }
    let records = rows.into_iter().map(|row| {
        let mut settings = HashMap::<_, _>::from_iter(settings_of(row));
        let cells = headings[2..].iter().map(|heading| settings.remove(heading).unwrap_or_default());
        [name_cell(&row.customer), row.prefix.to_string()].into_iter().chain(cells).collect()
    });
    let mut csv = csv::Writer::from_writer(Vec::new());
    for record in [headings.clone()].into_iter().chain(records) {
        csv.write_record(record).expect("every record has a cell for each heading");
    }
    String::from_utf8(csv.into_inner().expect("a vector has room")).expect("the cells are text")
}
