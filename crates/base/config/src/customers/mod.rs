//! The customer file: CSV, as typed or as a spreadsheet saved it.

mod bgp;
mod defaults;
mod edit;
mod escalation;
mod header;
mod key;
mod merge;
mod owners;
mod records;
mod sheet;
mod spelling;
mod sync;
#[cfg(test)]
mod tests;
mod unread;
mod write;

use std::collections::HashMap;

use csv::StringRecord;
use floodwall_model::{Action, Communities, Community, Customers};

pub use self::bgp::{RouteTag, idle_route_tags, route_tags};
pub use self::defaults::idle_defaults;
use self::defaults::{Settings, Totals};
pub use self::edit::{Cells, Holdings, RowEdits, edit_rows, is_setting, rows_of};
pub(crate) use self::edit::{Only, cells_by_prefix, plain_form};
use self::escalation::StepCells;
use self::header::{Column, Header, check_length};
use self::key::ANY_PREFIX;
pub use self::key::RowKey;
pub use self::merge::{changed_customers, merge_customers};
pub use self::owners::Owners;
pub use self::sheet::{Excerpt, LineChanges, NameKey, Revisions, Scope, Sheet};
use self::spelling::Spellings;
pub use self::sync::{Synced, is_total, sync_rows};
pub use self::write::{as_text_cell, name_cell, settings_of, write_customers};
use crate::rate::{self, UNLIMITED, Unit};
use crate::{Error, LimitTable, SourceFile, parse_network};

/// Reading stops after this many bad rows.
const MOST_PROBLEMS: usize = 10;
const LONGEST_NAME: usize = 256;
/// What a sync writes to make a comment of a row.
const UNLISTED: &str = "# unlisted:";

/// Reads a customer file. A limit that is absent or empty takes its value from the customer's `*` row, or else
/// from `defaults`.
pub fn parse_customers(source: &SourceFile, defaults: &LimitTable) -> Result<Customers, Error> {
    parse_at_most(source, defaults, usize::MAX)
}

pub(crate) fn parse_at_most(
    source: &SourceFile,
    defaults: &LimitTable,
    most_rows: usize,
) -> Result<Customers, Error> {
    let customers = Some(parse_any(source, defaults, most_rows)?).filter(|it| !it.rows().is_empty());
    customers.ok_or_else(|| Error::in_file(&source.path, "there are no customers below the header"))
}

/// The same for a file that may have no rows.
pub(crate) fn parse_any(
    source: &SourceFile,
    defaults: &LimitTable,
    most_rows: usize,
) -> Result<Customers, Error> {
    let (header, records) = Header::find(source)?;
    unread::check_titles(source, &header)?;
    let (mut rows, mut problems, mut offsets) = (Vec::new(), Vec::new(), HashMap::new());
    let general = Settings { limits: *defaults, ..Settings::default() };
    let (by_customer, mut totals) = (defaults::by_customer(source, general.clone()), Totals::default());
    let with_defaults = Spellings::of(by_customer.keys().map(String::as_str));
    for record in records {
        let (span, record) = record?;
        let offset = span.start;
        if is_filler(&record, &header) {
            unread::check_quotes(source, &header, span, &record)?;
            continue;
        }
        if offsets.len() == most_rows {
            return Err(source.error(offset, format!("a running cluster takes at most {most_rows} rows")));
        }
        let name = (!by_customer.is_empty()).then(|| name_of(&record, &header)).flatten();
        let settings = name.and_then(|name| by_customer.get(&name)).unwrap_or(&general);
        let row = parse_line(&record, &header, settings.clone()).and_then(
            |Line { customer, key, settings, total }| {
                if let Some(first) = offsets.insert(key.clone(), offset) {
                    return Err(format!("{key} is already on line {}", source.line(first)));
                }
                if !by_customer.is_empty() && !by_customer.contains_key(&customer) {
                    with_defaults.check(&customer)?;
                }
                totals.note(source, offset, &customer, total)?;
                match key {
                    RowKey::Prefix(prefix) => settings.row(customer, prefix).map(Some),
                    RowKey::Defaults(_) => {
                        escalation::read(settings.divert, settings.blackhole).map(|_| None)
                    }
                }
            },
        );
        match row {
            Ok(row) => {
                unread::check_quotes(source, &header, span, &record)?;
                rows.extend(row);
            }
            Err(cause) => problems.push((source.line(offset), cause)),
        }
        if problems.len() == MOST_PROBLEMS {
            break;
        }
    }
    if !problems.is_empty() {
        return Err(Error::on_lines(&source.path, problems));
    }
    totals.spread(&mut rows);
    let mut customers = Customers::from(rows);
    customers.rowless = by_customer.into_keys().filter(|name| !customers.has_customer(name)).collect();
    Ok(customers)
}

/// The headings of the columns that are not read, apart from those marked with `#`.
pub fn ignored_columns(source: &SourceFile) -> Result<Vec<String>, Error> {
    let (Header { columns, headings, .. }, _) = Header::find(source)?;
    let remarks = columns.into_iter().zip(&headings).filter(|(column, _)| *column == Column::Remark);
    Ok(remarks
        .map(|(_, heading)| heading.trim().to_owned())
        .filter(|heading| !heading.starts_with('#') && !bgp::HEADINGS.contains(&&*header::plain(heading)))
        .collect())
}

/// A blank row, a comment, or the header again.
fn is_filler(record: &StringRecord, header: &Header) -> bool {
    let cells = || record.iter().map(str::trim);
    let comment = cells().next().and_then(|first| first.strip_prefix('#')).is_some_and(|rest| {
        let has_network = cells().skip(1).any(|cell| parse_network(cell).is_ok())
            || cells().nth(header.place(Column::Prefix)) == Some(ANY_PREFIX);
        let has_prefix = cells().nth(header.place(Column::Prefix)).is_some_and(|cell| !cell.is_empty());
        match header.columns[0] {
            Column::Remark if has_network => {
                cells().nth(header.place(Column::Prefix)).is_some_and(is_struck_out)
            }
            Column::Remark | Column::Customer if rest.starts_with(|c: char| c.is_ascii_digit()) => {
                !has_prefix
            }
            Column::Remark | Column::Customer if has_prefix && is_formula_error(record[0].trim()) => {
                cells().nth(header.place(Column::Prefix)).is_some_and(is_struck_out)
            }
            Column::Prefix if rest.starts_with(char::is_alphabetic) && parse_network(rest).is_err() => {
                cells().nth(header.place(Column::Customer)).is_none_or(str::is_empty)
            }
            _ => rest.chars().next().is_none_or(|next| next == '#' || next.is_whitespace()) || !has_network,
        }
    });
    comment || is_unlisted(record, header) || cells().all(str::is_empty) || *record == header.headings
}

/// Whether a cell has the shape of a spreadsheet's `#N/A` or `#REF!`.
fn is_formula_error(cell: &str) -> bool {
    cell.strip_prefix('#').is_some_and(|rest| {
        rest.trim_start_matches(['¡', '¿']).starts_with(char::is_uppercase)
            && !rest.contains(|c: char| c.is_lowercase() || c.is_whitespace())
            && (rest.ends_with(['!', '?']) || rest.contains('/') || rest == "NV")
    })
}

/// Whether a cell is a prefix behind a `#`.
fn is_struck_out(cell: &str) -> bool {
    cell.strip_prefix('#')
        .map(str::trim)
        .is_some_and(|rest| rest == ANY_PREFIX || parse_network(rest).is_ok())
}

/// The mark is on one of the two cells that every row has, so it holds however the columns are moved later.
fn is_unlisted(record: &StringRecord, header: &Header) -> bool {
    let cells = [Column::Customer, Column::Prefix].map(|column| record.get(header.place(column)));
    cells.into_iter().flatten().any(|cell| cell.trim_start().starts_with(UNLISTED))
}

/// Whether a row starts with a `#` that may be meant to take it out. `#1 Hosting` is a name, and `#12` a note.
fn may_be_comment(record: &StringRecord, header: &Header) -> bool {
    record[0].trim().strip_prefix('#').is_some_and(|rest| {
        let after_number = rest.trim_start_matches(|c: char| c.is_ascii_digit());
        after_number == rest || (after_number.is_empty() && header.columns[0] == Column::Customer)
    })
}

fn comment_or_note(first: &str) -> String {
    format!(
        "{first:?} could be a comment or a note; put a # before the prefix too for a comment, or ' before the note"
    )
}

/// A row as it is written.
struct Line {
    customer: String,
    key: RowKey,
    settings: Settings,
    /// What its own cells give as the customer's total, in each [`Unit`].
    total: [Option<u64>; 2],
}

/// Its empty cells leave `settings` as they are.
fn parse_line(record: &StringRecord, header: &Header, mut settings: Settings) -> Result<Line, String> {
    if may_be_comment(record, header) {
        let first = record[0].trim();
        return Err(match header.columns[0] {
            Column::Remark => comment_or_note(first),
            _ => format!(
                "{first:?} could be a comment or a name; put a space after the # for a comment, or ' before it"
            ),
        });
    }
    if let Some(name) =
        record.get(header.place(Column::Customer)).map(str::trim).filter(|it| it.starts_with("# "))
    {
        return Err(format!(
            "{name:?} could be a comment or a name; put a # before the line and its prefix for a comment, or ' before the name"
        ));
    }
    // An unquoted `1,500` or `2,5G` shifts the cells after it, and each half would pass for a limit.
    let is_half = |cell: &str| cell.len() <= 3 && cell.parse::<u16>().is_ok();
    if record.len() > header.columns.len() && record.iter().skip(2).map(str::trim).any(is_half) {
        let (cells, columns) = (record.len(), header.columns.len());
        return Err(format!(
            "{cells} cells are under {columns} headings; a number with a comma needs quotes"
        ));
    }
    check_numbers(record, header)?;
    check_length(
        record.get(header.place(Column::Prefix)).unwrap_or_default().trim(),
        &header.headings,
        record,
    )?;
    let (mut customer, mut prefix, mut total) = (None, None, [None; 2]);
    let (mut divert, mut blackhole) = (StepCells::default(), StepCells::default());
    for (index, cell) in record.iter().map(str::trim).enumerate().filter(|(_, cell)| !cell.is_empty()) {
        let read = match header.columns.get(index).unwrap_or(&Column::Blank) {
            Column::Customer => parse_name(cell).map(|name| customer = Some(name)),
            Column::Prefix => (cell != ANY_PREFIX)
                .then(|| parse_network(cell))
                .transpose()
                .map(|network| prefix = Some(network)),
            Column::Limit(name) => name.read(cell, header.decimal).map(|to| {
                settings.limits.set(*name, to);
                if let Some(unit) = name.of_total() {
                    total[unit as usize] = Some(to);
                }
            }),
            Column::Hold => settings.limits.read_hold(cell, header.decimal),
            Column::Warn(key) => key.read(cell, header.decimal, &mut settings.limits.warn),
            Column::Communities => parse_communities(cell).map(|to| settings.communities = to),
            Column::Action => parse_action(cell, header.decimal).map(|to| settings.action = to),
            Column::AlertOnly => parse_flag(cell).map(|to| settings.alert_only = to),
            Column::Filter => parse_filter(cell).map(|to| settings.by_protocol = to),
            Column::Divert(None) => parse_flag(cell).map(|to| divert.accepted = Some(to)),
            Column::Divert(Some(unit)) => divert.read_size(cell, *unit, header.decimal),
            Column::Blackhole(None) => parse_flag(cell).map(|to| blackhole.accepted = Some(to)),
            Column::Blackhole(Some(unit)) => blackhole.read_size(cell, *unit, header.decimal),
            Column::Remark => Ok(()),
            Column::Blank => {
                let hint = "a value that holds the separator needs quotes";
                return Err(format!("{cell:?} is in column {}, which has no heading; {hint}", index + 1));
            }
        };
        read.map_err(|cause| format!("{}: {cause}", header.headings[index].trim()))?;
    }
    let customer: String = customer.ok_or("the customer is empty")?;
    let key = prefix
        .ok_or("the prefix is empty")?
        .map_or_else(|| RowKey::Defaults(customer.clone()), RowKey::Prefix);
    (settings.divert, settings.blackhole) = (divert.or(settings.divert), blackhole.or(settings.blackhole));
    Ok(Line { customer, key, settings, total })
}

/// Refuses a number that a separator may have cut in two, or whose mark may be either kind. Either would make a limit
/// a thousand times too low.
fn check_numbers(record: &StringRecord, header: &Header) -> Result<(), String> {
    let digits = |cell: &str| cell.bytes().take_while(u8::is_ascii_digit).count();
    for (index, (cell, column)) in record.iter().map(str::trim).zip(&header.columns).enumerate() {
        if !matches!(
            column,
            Column::Limit(_) | Column::Action | Column::Divert(Some(_)) | Column::Blackhole(Some(_))
        ) {
            continue;
        }
        let [next, third] = [1, 2].map(|ahead| record.get(index + ahead).unwrap_or_default().trim());
        let number = match column {
            Column::Action => cell.trim_start_matches(|c: char| !c.is_ascii_digit()),
            _ => cell,
        };
        let unit = next[digits(next)..].trim_start();
        let is_scaled = (1..=3).contains(&digits(next)) && unit.starts_with(['k', 'K', 'M', 'G', 'T', 'E']);
        let is_rate = !unit.is_empty()
            && [Unit::Packets, Unit::Bits].iter().any(|it| rate::parse(next, *it, '.').is_ok());
        let goes_on = match header.columns.get(index + 1) {
            Some(Column::Remark) if number.len() > 3 => next == "000",
            Some(Column::Remark) => {
                let is_group = digits(next) == 3
                    || next == "00"
                    || (next.len() == 2 && digits(next) == 2 && digits(third) == 3);
                is_group || is_scaled || (digits(next) > 0 && is_rate)
            }
            _ => number.len() <= 2 && is_scaled,
        };
        // A file that separates its cells with commas has no decimal comma. Of any other, that is only a guess.
        if header.delimiter != b',' && rate::needs_decimal_mark(cell) {
            return Err(format!(
                "{cell:?} could be read in two ways; write it with no separator, or with fewer decimals"
            ));
        } else if header.delimiter == b',' && !number.is_empty() && digits(number) == number.len() && goes_on
        {
            return Err(format!(
                "\"{cell},{next}\" could be one number or two cells; leave its comma out, or write a unit after {cell}"
            ));
        }
    }
    Ok(())
}

fn name_of(record: &StringRecord, header: &Header) -> Option<String> {
    parse_name(record.get(header.place(Column::Customer))?.trim()).ok()
}

fn parse_name(cell: &str) -> Result<String, String> {
    if cell.contains(char::is_control) {
        Err("the name holds a line break or another control character; is a quote left open?".into())
    } else if cell.chars().count() > LONGEST_NAME {
        Err(format!("the name is longer than {LONGEST_NAME} characters"))
    } else {
        Ok(if cell.starts_with("'#") { &cell[1..] } else { write::from_text_cell(cell) }.into())
    }
}

/// Reads `drop`, or `rate-limit` and a rate in bits a second.
fn parse_action(text: &str, decimal: char) -> Result<Action, String> {
    const RATE_LIMIT: &str = "rate-limit";
    let unknown =
        || format!("{text:?} is not an action; write drop, or rate-limit and a rate: rate-limit 100M");
    if text.eq_ignore_ascii_case("drop") {
        return Ok(Action::Drop);
    }
    let (word, rate) = text.split_at_checked(RATE_LIMIT.len()).ok_or_else(unknown)?;
    if !word.replace(['_', ' '], "-").eq_ignore_ascii_case(RATE_LIMIT) {
        return Err(unknown());
    }
    match rate::parse(rate.trim_start_matches([' ', ':', '=']), Unit::Bits, decimal)? {
        UNLIMITED => Err(unknown()),
        bps => Ok(Action::RateLimit { bps }),
    }
}

fn parse_communities(cell: &str) -> Result<Communities, String> {
    Communities::new(listed(cell).map(parse_community).collect::<Result<Vec<_>, _>>()?)
}

/// The words of a cell that has a list, or `none`.
fn listed(cell: &str) -> impl Iterator<Item = &str> {
    let words = cell.trim_start_matches('\'').split(|c: char| c.is_whitespace() || ",;".contains(c));
    words.filter(|word| !word.is_empty() && !cell.eq_ignore_ascii_case("none"))
}

/// A spreadsheet takes `64500:20` for a time and saves `64500:20:00`, which would pass for another community.
fn parse_community(word: &str) -> Result<Community, String> {
    match word.split(':').any(|part| part.len() > 1 && part.starts_with('0')) {
        true => Err(format!("{word:?} looks like a time; have the spreadsheet treat this column as text")),
        false => word.to_ascii_lowercase().parse(),
    }
}

/// Whether automatic rules are to match whole protocols and signatures.
fn parse_filter(cell: &str) -> Result<bool, String> {
    match cell.to_ascii_lowercase().as_str() {
        "protocol" => Ok(true),
        "matches" => Ok(false),
        _ => Err(format!("{cell:?} is neither protocol nor matches")),
    }
}

fn parse_flag(cell: &str) -> Result<bool, String> {
    match cell.to_ascii_lowercase().as_str() {
        "yes" | "y" | "true" | "1" | "on" => Ok(true),
        "no" | "n" | "false" | "0" | "off" => Ok(false),
        _ => Err(format!("{cell:?} is neither yes nor no")),
    }
}
