//! Finds the header of the customer file, and with it the delimiter.

use std::collections::HashMap;
use std::net::IpAddr;
use std::ops::Range;

use csv::StringRecord;

use super::records::{Record, records};
use crate::limits::LimitName;
use crate::rate::Unit;
use crate::warn::WarnKey;
use crate::{Error, SourceFile};

pub(super) const DELIMITERS: [u8; 4] = *b",;\t|";
/// How many rows of titles and notes may stand above the header.
pub(super) const MOST_TITLE_ROWS: usize = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Column {
    Customer,
    Prefix,
    Limit(LimitName),
    Action,
    AlertOnly,
    Filter,
    Hold,
    Warn(WarnKey),
    Communities,
    /// Whether the customer accepts a step, or with a unit, from which size.
    Divert(Option<Unit>),
    Blackhole(Option<Unit>),
    /// The operator's own notes, which are not read.
    Remark,
    /// No heading. Spreadsheets leave such columns, and they must be empty.
    Blank,
}

const NAMED: [(&str, Column); 16] = [
    ("customer", Column::Customer),
    ("prefix", Column::Prefix),
    ("action", Column::Action),
    ("alert_only", Column::AlertOnly),
    ("filter", Column::Filter),
    ("hold", Column::Hold),
    (WarnKey::NAMED[0].0, Column::Warn(WarnKey::NAMED[0].1)),
    (WarnKey::NAMED[1].0, Column::Warn(WarnKey::NAMED[1].1)),
    (WarnKey::NAMED[2].0, Column::Warn(WarnKey::NAMED[2].1)),
    ("communities", Column::Communities),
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

/// The words that end a word in the heading of a column of prefixes' lengths.
const LENGTH_WORDS: [&str; 6] = ["length", "len", "mask", "cidr", "bits", "size"];

/// Refuses a bare address beside a column that may give its length or mask, unless that column is marked with `#`.
pub(super) fn check_length(
    prefix: &str,
    headings: &StringRecord,
    record: &StringRecord,
) -> Result<(), String> {
    if prefix.parse::<IpAddr>().is_err() {
        return Ok(());
    }
    let is_length = |heading: &str| {
        !heading.starts_with('#')
            && plain(heading).split('_').any(|word| LENGTH_WORDS.iter().any(|it| word.ends_with(it)))
    };
    let could_be =
        |cell: &str| cell.trim_start_matches('/').parse::<u8>().is_ok() || cell.parse::<IpAddr>().is_ok();
    let mut cells = headings.iter().zip(record).map(|(heading, cell)| (heading.trim(), cell.trim()));
    cells.find(|(heading, cell)| could_be(cell) && is_length(heading)).map_or(Ok(()), |(heading, _)| {
        Err(format!(
            "{prefix:?} has no length, and the column {heading:?} is not read; write it as ADDRESS/LENGTH"
        ))
    })
}

/// A heading in lower case, with underscores between its words.
pub(super) fn plain(heading: &str) -> String {
    let heading = heading.to_lowercase();
    heading
        .split(|c: char| !c.is_alphanumeric())
        .filter(|word| !word.is_empty())
        .collect::<Vec<_>>()
        .join("_")
}

fn is_misspelt(known: &str, name: &str) -> bool {
    let is_within = |edits| name.len() < 2 * known.len() && strsim::osa_distance(known, name) <= edits;
    // Notes have headings such as "Sold" and "Customer ID", which are as near to these as a slip is to the others.
    match known {
        "hold" => {
            let rest = name.strip_prefix("hold").unwrap_or_default().trim_start_matches('_');
            name.starts_with('h') && is_within(1) || ["s", "sec", "secs", "seconds", "time"].contains(&rest)
        }
        "customer_pps" | "customer_bps" | "outbound_pps" | "outbound_bps" => {
            is_within(1) && !name.ends_with("_ips")
        }
        _ => is_within(known.len() / 4),
    }
}

impl Column {
    /// The column that is read under this heading, if one is.
    pub(super) fn known(heading: &str) -> Option<Self> {
        let name = (!heading.trim().starts_with('#')).then(|| plain(heading))?;
        let known = NAMED.into_iter().find(|(known, _)| *known == name).map(|(_, column)| column);
        known.or(LimitName::parse(&name).map(Self::Limit))
    }

    /// The usual heading of a column that is read.
    pub(super) fn name(self) -> Option<String> {
        match self {
            Self::Limit(name) => Some(name.to_string()),
            _ => NAMED.into_iter().find(|(_, column)| *column == self).map(|(name, _)| name.into()),
        }
    }

    /// `None` for a heading that is unknown but looks like a setting's. Ignoring a misspelt limit would
    /// silently give every row the default.
    fn named(heading: &str) -> Option<Self> {
        if heading.trim().starts_with('#') {
            return Some(Self::Remark);
        }
        Self::known(heading).or_else(|| {
            let name = plain(heading);
            let misspelt = |known: &str| is_misspelt(known, &name);
            let suspect = NAMED.iter().any(|(known, _)| misspelt(known))
                || LimitName::all().any(|known| misspelt(&known))
                || name.split('_').any(|word| {
                    SETTING_WORDS.contains(&word) || word.ends_with("pps") || word.ends_with("bps")
                });
            (!suspect).then_some(if name.is_empty() { Self::Blank } else { Self::Remark })
        })
    }
}

pub(super) struct Header {
    pub(super) columns: Vec<Column>,
    pub(super) headings: StringRecord,
    pub(super) span: Range<usize>,
    pub(super) delimiter: u8,
    /// Spreadsheets separate with semicolons where the comma is the decimal mark.
    pub(super) decimal: char,
}

impl Header {
    /// Returns the header, and the records below it.
    pub(super) fn find(
        source: &SourceFile,
    ) -> Result<(Self, impl Iterator<Item = Result<Record, Error>>), Error> {
        let mut failure =
            source.error(0, "no header was found; it must name the columns `customer` and `prefix`");
        for delimiter in DELIMITERS {
            let mut records = records(source, delimiter);
            let is_header = |(_, record): &Record| {
                let has = |column| record.iter().any(|cell| Column::known(cell) == Some(column));
                has(Column::Customer) && has(Column::Prefix)
            };
            match records
                .by_ref()
                .take(MOST_TITLE_ROWS)
                .find(|record| record.as_ref().map_or(true, is_header))
            {
                Some(Ok((span, headings))) => {
                    let columns = columns(&headings).map_err(|cause| source.error(span.start, cause))?;
                    let decimal = if delimiter == b';' { ',' } else { '.' };
                    return Ok((Self { columns, headings, span, delimiter, decimal }, records));
                }
                Some(Err(error)) => failure = error,
                None => {}
            }
        }
        Err(failure)
    }

    /// The place of the customer's column or of the prefix's.
    pub(super) fn place(&self, wanted: Column) -> usize {
        self.columns.iter().position(|column| *column == wanted).expect("every header has both")
    }

    /// Each column's usual heading, or the file's own for a column that is not read. A repeat of one is numbered.
    pub(super) fn names(&self) -> Vec<String> {
        let columns = self.columns.iter().zip(&self.headings);
        let mut seen = HashMap::<_, usize>::new();
        let number =
            |name: String| match *seen.entry(name.clone()).and_modify(|count| *count += 1).or_insert(1) {
                1 => name,
                count => format!("{name} ({count})"),
            };
        columns
            .map(|(column, heading)| column.name().unwrap_or_else(|| heading.trim().into()))
            .map(number)
            .collect()
    }

    /// The same in lower case, with underscores between their words.
    pub(super) fn plain_names(&self) -> Vec<String> {
        self.names().into_iter().map(|name| if name.starts_with('#') { name } else { plain(&name) }).collect()
    }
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
        if matches!(column, Column::Limit(name) if name.is_unlisted()) {
            return Err(format!(
                "{heading:?} is for addresses that are in no row; set it under [limits] in floodwall.toml"
            ));
        }
        columns.push(column);
    }
    Ok(columns)
}
