//! Finds the header of the customer file, and with it the delimiter.

use csv::{ReaderBuilder, StringRecord};

use crate::limits::LimitName;
use crate::rate::Unit;
use crate::{Error, Source};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// How many rows of titles and notes may stand above the header.
const MOST_TITLE_ROWS: usize = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Column {
    Customer,
    Prefix,
    Limit(LimitName),
    Action,
    AlertOnly,
    /// Whether the customer accepts a step, or with a unit, from which size.
    Divert(Option<Unit>),
    Blackhole(Option<Unit>),
    /// The operator's own notes, which are not read.
    Remark,
    /// No heading. Spreadsheets leave such columns, and they must be empty.
    Blank,
}

const NAMED: [(&str, Column); 10] = [
    ("customer", Column::Customer),
    ("prefix", Column::Prefix),
    ("action", Column::Action),
    ("alert_only", Column::AlertOnly),
    ("divert", Column::Divert(None)),
    ("divert_pps", Column::Divert(Some(Unit::Packets))),
    ("divert_bps", Column::Divert(Some(Unit::Bits))),
    ("blackhole", Column::Blackhole(None)),
    ("blackhole_pps", Column::Blackhole(Some(Unit::Packets))),
    ("blackhole_bps", Column::Blackhole(Some(Unit::Bits))),
];

/// Words that only the heading of a setting would have.
const SETTING_WORDS: [&str; 12] = [
    "pps",
    "bps",
    "bits",
    "packets",
    "limit",
    "rate",
    "threshold",
    "host",
    "subnet",
    "alert",
    "block",
    "blackhole",
];

impl Column {
    /// `None` for a heading that is unknown but looks like a setting's. Ignoring a misspelt limit would
    /// silently give every row the default.
    fn named(heading: &str) -> Option<Self> {
        if heading.trim().starts_with('#') {
            return Some(Self::Remark);
        }
        let heading = heading.to_lowercase();
        let words: Vec<_> = heading.split(|c: char| !c.is_alphanumeric()).filter(|w| !w.is_empty()).collect();
        let name = words.join("_");
        let known = NAMED.into_iter().find(|(known, _)| *known == name).map(|(_, column)| column);
        known.or(LimitName::parse(&name).map(Self::Limit)).or_else(|| {
            let misspelt = |known: &str| {
                name.len() < 2 * known.len() && strsim::osa_distance(known, &name) <= known.len() / 4
            };
            let suspect = NAMED.iter().any(|(known, _)| misspelt(known))
                || LimitName::all().any(|known| misspelt(&known))
                || words.iter().any(|word| {
                    SETTING_WORDS.contains(word) || word.ends_with("pps") || word.ends_with("bps")
                });
            (!suspect).then_some(if name.is_empty() { Self::Blank } else { Self::Remark })
        })
    }
}

pub(super) struct Header {
    pub(super) columns: Vec<Column>,
    pub(super) headings: StringRecord,
    /// Spreadsheets separate with semicolons where the comma is the decimal mark.
    pub(super) decimal: char,
}

impl Header {
    /// Returns the header, and the records below it with the offset of each.
    pub(super) fn find(
        source: &Source,
    ) -> Result<(Self, impl Iterator<Item = (usize, StringRecord)>), Error> {
        for delimiter in DELIMITERS {
            let mut records = records(&source.text, delimiter);
            let found = records.by_ref().take(MOST_TITLE_ROWS).find(|(_, record)| {
                let has = |column| record.iter().any(|cell| Column::named(cell) == Some(column));
                has(Column::Customer) && has(Column::Prefix)
            });
            if let Some((offset, headings)) = found {
                let columns = columns(&headings).map_err(|cause| source.error(offset, cause))?;
                let decimal = if delimiter == b';' { ',' } else { '.' };
                return Ok((Self { columns, headings, decimal }, records));
            }
        }
        Err(source.error(0, "no header was found; it must name the columns `customer` and `prefix`"))
    }
}

fn records(text: &str, delimiter: u8) -> impl Iterator<Item = (usize, StringRecord)> {
    let reader = ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes());
    reader.into_records().map(|record| {
        let record = record.expect("UTF-8 in memory with any number of fields is always valid CSV");
        // The reader's position is before the line ends that it skipped to reach the record.
        let after_previous = record.position().map_or(0, |position| position.byte() as usize);
        let skipped = text.as_bytes()[after_previous..].iter().take_while(|byte| b"\r\n".contains(byte));
        (after_previous + skipped.count(), record)
    })
}

fn columns(headings: &StringRecord) -> Result<Vec<Column>, String> {
    let mut columns = Vec::new();
    for heading in headings {
        let column = Column::named(heading).ok_or_else(|| {
            format!(
                "unknown column {heading:?}; expected {}, or {}. To have a column ignored, start its heading with #",
                NAMED.map(|(name, _)| name).join(", "),
                LimitName::choices()
            )
        })?;
        if !matches!(column, Column::Remark | Column::Blank) && columns.contains(&column) {
            return Err(format!("the column {heading:?} appears twice"));
        }
        columns.push(column);
    }
    Ok(columns)
}
