//! Changes some rows of a customer file, and leaves the rest of its text as the operator wrote it.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use csv::{StringRecord, Terminator, WriterBuilder};
use ipnet::IpNet;

use super::header::{Column, Header};
use super::sync::retire_comments;
use super::write::{as_text_cell, from_text_cell, name_cell};
use super::{RowKey, is_filler, name_of, parse_communities, parse_flag};
use crate::limits::LimitName;
use crate::{Error, SourceFile, hold, rate};

/// A row's cells, by heading. Settings go by their usual names, however the file spells them.
pub type Cells = BTreeMap<String, String>;

/// For each row, the cells to write, or `None` to remove it. A row that is not there is added.
pub type RowEdits = BTreeMap<RowKey, Option<Cells>>;

/// The cells that are not empty in each of a customer's rows, apart from its name.
pub fn rows_of(source: &SourceFile, customer: &str) -> Result<Vec<Cells>, Error> {
    let (header, records) = Header::find(source)?;
    let (names, mut rows) = (header.names(), Vec::new());
    for record in records {
        let (_, record) = record?;
        let name = name_of(&record, &header);
        if name.is_some_and(|name| name == customer) && !is_filler(&record, &header) {
            rows.push(filled_cells(&names, &record).filter(|(name, _)| name != "customer").collect());
        }
    }
    Ok(rows)
}

/// Who has each row, and what each customer's `*` row says.
#[derive(Debug, Default)]
pub struct Holdings {
    pub owners: BTreeMap<IpNet, String>,
    /// The headings are in lower case, with underscores between their words.
    pub defaults: BTreeMap<String, Cells>,
}

impl Holdings {
    pub fn read(source: &SourceFile) -> Result<Self, Error> {
        let (header, records) = Header::find(source)?;
        let (names, mut all) = (header.plain_names(), Self::default());
        for record in records {
            let (_, record) = record?;
            match RowKey::of(&record, &header) {
                Some(RowKey::Prefix(prefix)) => {
                    all.owners.extend(name_of(&record, &header).map(|it| (prefix, it)))
                }
                Some(RowKey::Defaults(name)) => {
                    _ = all.defaults.insert(name, filled_cells(&names, &record).collect())
                }
                None => {}
            }
        }
        Ok(all)
    }
}

/// Which of a file's rows are worth reading, since making the cells of all takes seconds for a large one.
#[derive(Clone, Copy)]
pub(crate) enum Only<'a> {
    /// Those with these keys.
    Named(&'a BTreeSet<&'a str>),
    /// Those that this other file does not have word for word, under the same header.
    Unlike(&'a SourceFile),
}

/// The cells that are not empty in some rows, apart from their prefixes, each in its [`plain_form`].
pub(crate) fn cells_by_prefix(source: &SourceFile, only: Only<'_>) -> Result<BTreeMap<String, Cells>, Error> {
    let (header, records) = Header::find(source)?;
    let (names, mut rows, mut alike) = (header.names(), BTreeMap::new(), HashSet::new());
    if let Only::Unlike(other) = only
        && let (its_header, its_records) = Header::find(other)?
        && other.text[its_header.span] == source.text[header.span.clone()]
    {
        alike = its_records.map(|it| it.map(|(span, _)| &other.text[span])).collect::<Result<_, _>>()?;
    }
    for record in records {
        let (span, record) = record?;
        let key = (!alike.contains(&source.text[span])).then(|| RowKey::of(&record, &header)).flatten();
        let is_wanted = |key: &String| !matches!(only, Only::Named(keys) if !keys.contains(key.as_str()));
        let Some(key) = key.map(|it| it.to_string()).filter(is_wanted) else { continue };
        let mut cells: Cells = filled_cells(&names, &record).collect();
        cells.iter_mut().for_each(|(name, cell)| *cell = plain_form(name, cell, header.decimal));
        cells.remove("prefix");
        rows.insert(key, cells);
    }
    Ok(rows)
}

/// One text for all the ways of writing a setting's value, as `200G` and a spreadsheet's `2E+11`.
pub(crate) fn plain_form(heading: &str, cell: &str, decimal: char) -> String {
    let value = match Column::known(heading) {
        Some(Column::Limit(name)) => name.read(cell, decimal).map(rate::format),
        Some(Column::Divert(Some(unit)) | Column::Blackhole(Some(unit))) => {
            rate::parse(cell, unit, decimal).map(rate::format)
        }
        Some(Column::AlertOnly | Column::Divert(None) | Column::Blackhole(None)) => {
            parse_flag(cell).map(|it| it.to_string())
        }
        Some(Column::Hold) => hold::parse(cell, decimal).map(|seconds| seconds.to_string()),
        Some(Column::Warn(key)) => {
            let mut terms = Default::default();
            key.read(cell, decimal, &mut terms).map(|()| key.written(terms).unwrap_or("off".into()))
        }
        Some(Column::Communities) => parse_communities(cell).map(|it| it.to_string()),
        _ => return cell.into(),
    };
    value.unwrap_or_else(|_| cell.into())
}

pub(super) fn filled_cells(
    names: &[String],
    record: &StringRecord,
) -> impl Iterator<Item = (String, String)> {
    let cells = names.iter().zip(record.iter().map(str::trim)).filter(|(_, cell)| !cell.is_empty());
    cells.map(|(name, cell)| (name.clone(), from_text_cell(cell).into()))
}

/// Whether a heading is that of a setting, and not of the operator's notes.
pub fn is_setting(heading: &str) -> bool {
    Column::known(heading).is_some()
}

/// A record's text, with no line end.
pub(super) fn line(header: &Header, cells: &[String]) -> String {
    let mut builder = WriterBuilder::new();
    let builder = builder.delimiter(header.delimiter).terminator(Terminator::CRLF).buffer_capacity(256);
    let mut csv = builder.from_writer(Vec::new());
    csv.write_record(cells).expect("a vector has room");
    let line = String::from_utf8(csv.into_inner().expect("a vector has room")).expect("cells are text");
    line.trim_end_matches("\r\n").to_owned()
}

pub(super) fn line_end(text: &str) -> &'static str {
    ["\r\n", "\n", "\r"].into_iter().find(|end| text.contains(end)).unwrap_or("\n")
}

/// The file's text after the edits. It gains a column for each setting that it lacked, and is not validated.
pub fn edit_rows(source: &SourceFile, mut edits: RowEdits) -> Result<String, Error> {
    let retired = edits.values().any(Option::is_none).then(|| retire_comments(source)).transpose()?;
    let source = retired.as_ref().unwrap_or(source);
    let (header, records) = Header::find(source)?;
    let mut names = header.names();
    let cells = edits.values().flatten().flatten();
    let lacking = cells.filter(|(name, _)| !names.contains(name));
    if let Some(name) = lacking
        .clone()
        .map(|(name, _)| name)
        .find(|name| Column::known(name).and_then(Column::name).as_ref() != Some(name))
    {
        return Err(Error::in_file(
            &source.path,
            format!("{name:?} is not a setting, or a column of this file"),
        ));
    }
    let used: BTreeSet<_> =
        lacking.filter(|(_, cell)| !cell.is_empty()).map(|(name, _)| name.clone()).collect();
    let mut added = Vec::from_iter(used);
    added.sort_by_cached_key(|name| LimitName::all().position(|limit| limit == *name).unwrap_or(usize::MAX));
    names.extend(added.iter().cloned());

    let text = &source.text;
    let line_end = line_end(text);
    let line = |cells: &[String]| line(&header, cells);
    let filled = |old: &StringRecord, new: &Cells| {
        let cell = |(place, name): (usize, &String)| match (new.get(name), old.get(place).unwrap_or_default())
        {
            (None, old) => Ok(old.into()),
            (Some(cell), old) if name != "customer" && cell == from_text_cell(old.trim()) => Ok(old.into()),
            (Some(cell), _) if cell.contains(char::is_control) => {
                Err(Error::in_file(&source.path, format!("{name:?} holds a control character")))
            }
            (Some(cell), _) if name == "customer" => Ok(name_cell(cell)),
            (Some(cell), _) => Ok(as_text_cell(cell).into()),
        };
        names.iter().enumerate().map(cell).collect::<Result<Vec<_>, _>>().map(|cells| line(&cells))
    };

    let (mut edited, mut copied) = (String::with_capacity(text.len()), 0);
    for record in [Ok((header.span.clone(), header.headings.clone()))].into_iter().chain(records) {
        let (span, record) = record?;
        let new = match RowKey::of(&record, &header).and_then(|it| edits.remove(&it)) {
            Some(cells) => cells.map(|cells| filled(&record, &cells)).transpose()?,
            None if record == header.headings && !added.is_empty() => {
                Some(line(&record.iter().map(String::from).chain(added.clone()).collect::<Vec<_>>()))
            }
            None => continue,
        };
        edited.push_str(&text[copied..span.start]);
        copied = span.end;
        match new {
            Some(new) => edited.push_str(&new),
            None if text[copied..].starts_with(line_end) => copied += line_end.len(),
            None => {}
        }
    }
    edited.push_str(&text[copied..]);
    for (key, mut cells) in edits.into_iter().filter_map(|(key, cells)| Some((key, cells?))) {
        if !edited.ends_with(['\r', '\n']) {
            edited.push_str(line_end);
        }
        cells.insert("prefix".into(), key.cell());
        if let RowKey::Defaults(customer) = key {
            cells.insert("customer".into(), customer);
        }
        edited.extend([&filled(&StringRecord::new(), &cells)?, line_end]);
    }
    Ok(edited)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAVED: &str = "January;;\r\nPrefix;Customer;Host PPS;Notes\r\n10.0.0.0/16;acme;300.000;call first\r\n\r\n\
                         # 10.2.0.0/16;old\r\n10.1.0.0/16;\"bolt\"\r\n10.3.0.0/16;acme";

    fn saved() -> SourceFile {
        SourceFile { path: "customers.csv".into(), text: SAVED.into() }
    }

    fn cells(cells: &[(&str, &str)]) -> Cells {
        cells.iter().map(|(name, cell)| (name.to_string(), cell.to_string())).collect()
    }

    fn edit(edits: &[(&str, Option<Cells>)]) -> Result<String, Error> {
        edit_rows(
            &saved(),
            edits.iter().map(|(at, new)| (RowKey::parse("acme", at).unwrap(), new.clone())).collect(),
        )
    }

    #[test]
    fn an_edit_touches_only_its_rows_and_adds_the_columns_that_it_needs() {
        let edited = edit(&[
            ("10.0.0.0/16", Some(cells(&[("host_bps", "5G")]))),
            ("10.1.0.0/16", None),
            ("10.2.0.0/16", Some(cells(&[("customer", "=a;b"), ("Notes", "+1 555")]))),
        ]);
        assert_eq!(
            edited.unwrap(),
            "January;;\r\nPrefix;Customer;Host PPS;Notes;host_bps\r\n10.0.0.0/16;acme;300.000;call first;5G\r\n\r\n\
             # 10.2.0.0/16;old\r\n10.3.0.0/16;acme\r\n10.2.0.0/16;\"'=a;b\";;'+1 555;\r\n"
        );
        assert_eq!(edit(&[]).unwrap(), SAVED);
    }

    #[test]
    fn notes_that_are_put_back_stay_as_they_were() {
        let text = "customer,prefix,host_pps,Contact,Contact,Notes\nacme,10.0.0.0/16,5k,noc,billing,\"call\nthen mail\"\n";
        let source = SourceFile { text: text.into(), ..saved() };
        let mut row = rows_of(&source, "acme").unwrap().remove(0);
        row.insert("host_pps".into(), "9k".into());
        let edited = edit_rows(&source, [(RowKey::Prefix("10.0.0.0/16".parse().unwrap()), Some(row))].into());
        assert_eq!(edited.unwrap(), text.replace("5k", "9k"));
    }

    #[test]
    fn a_misspelt_setting_and_a_line_break_are_refused() {
        for cell in [("host_ppps", "5"), ("Host PPS", "5"), ("Host PPS", ""), ("Notes", "a\nb")] {
            assert!(edit(&[("10.0.0.0/16", Some(cells(&[cell])))]).is_err(), "{cell:?}");
        }
    }

    #[test]
    fn a_customers_rows_are_read_under_the_settings_usual_names() {
        let first = cells(&[("prefix", "10.0.0.0/16"), ("host_pps", "300.000"), ("Notes", "call first")]);
        assert_eq!(rows_of(&saved(), "acme").unwrap(), [first, cells(&[("prefix", "10.3.0.0/16")])]);
        assert!(rows_of(&saved(), "old").unwrap().is_empty());
    }
}
