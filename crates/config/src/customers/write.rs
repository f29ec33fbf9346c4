//! Writes a customer file that reads back as the same rows.

use std::borrow::Cow;

use floodwall_model::{Action, Escalation, Row};

use super::escalation;
use crate::{Error, Source, named_limits, rate};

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

/// The rows as CSV, with every limit that any of them has spelled out, and their notes from the `old` file.
pub fn write_customers(rows: &[Row], old: Option<&Source>) -> Result<String, Error> {
    let remarks = old.map(super::remarks).transpose()?.unwrap_or_default();
    let remark =
        |cell: Option<&String>| as_text_cell(from_text_cell(cell.map_or("", String::as_str))).into_owned();
    let mut subjects = Vec::new();
    for (subject, _) in rows.iter().flat_map(|row| named_limits(&row.limits)) {
        if !subjects.contains(&subject) {
            subjects.push(subject);
        }
    }
    let mut headings = vec!["customer".into(), "prefix".into()];
    headings.extend(subjects.iter().flat_map(|subject| [format!("{subject}_pps"), format!("{subject}_bps")]));
    headings.extend(["action", "alert_only"].map(String::from));
    let has_steps =
        rows.iter().any(|row| !matches!(row.escalation, Escalation::NONE | Escalation::BLACKHOLE));
    headings.extend(escalation::cells(Escalation::NONE, has_steps).into_iter().map(|(heading, _)| heading));
    headings.extend(remarks.headings.iter().map(Some).map(remark));
    let records = rows.iter().map(|row| {
        let notes = (0..remarks.headings.len())
            .map(|place| remark(remarks.by_prefix.get(&row.prefix).map(|cells| &cells[place])));
        let steps = escalation::cells(row.escalation, has_steps).into_iter().map(|(_, cell)| cell);
        cells(row, &subjects).into_iter().chain(steps).chain(notes).collect()
    });

    let mut csv = csv::Writer::from_writer(Vec::new());
    for record in [headings].into_iter().chain(records) {
        csv.write_record(record).expect("every record has a cell for each heading");
    }
    Ok(String::from_utf8(csv.into_inner().expect("a vector has room")).expect("the cells are text"))
}

fn cells(row: &Row, subjects: &[&str]) -> Vec<String> {
    let name = if row.customer.starts_with('#') {
        format!("'{}", row.customer)
    } else {
        as_text_cell(&row.customer).into()
    };
    let mut cells = vec![name, row.prefix.to_string()];
    for subject in subjects {
        let limit = named_limits(&row.limits).find(|(name, _)| name == subject);
        cells.extend(
            limit.map_or([rate::UNLIMITED; 2], |(_, limit)| [limit.pps, limit.bps]).map(rate::format),
        );
    }
    cells.push(match row.action {
        Action::Drop => "drop".into(),
        Action::RateLimit { bps } => format!("rate-limit {}", rate::format(bps)),
    });
    cells.push(if row.alert_only { "yes" } else { "no" }.into());
    cells
}
