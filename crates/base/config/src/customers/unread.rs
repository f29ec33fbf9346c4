//! Finds the lines that could be customers and are not read as such.

use std::net::Ipv6Addr;
use std::ops::Range;

use csv::StringRecord;
use ipnet::IpNet;

use super::header::{Column, DELIMITERS, Header};
use super::records::records;
use super::{ANY_PREFIX, is_filler};
use crate::{Error, SourceFile, parse_network};

/// Fails for a row above the header, where a sort may have put it, or inside the header's quotes.
pub(super) fn check_titles(source: &SourceFile, header: &Header) -> Result<(), Error> {
    let cause = "this could be a customer, but the header is not above it; move it, or start it with \"# \"";
    check_lines(source, header, 0..header.span.end, &header.headings, cause)
}

/// Fails if a record's quotes take in a row.
pub(super) fn check_quotes(
    source: &SourceFile,
    header: &Header,
    span: Range<usize>,
    record: &StringRecord,
) -> Result<(), Error> {
    if !source.text[span.clone()].contains(['\r', '\n']) {
        return Ok(());
    }
    let cause =
        "this could be a customer, but it is inside a cell; is a quote left open on this line or above it?";
    check_lines(source, header, span.clone(), record, cause)?;
    let text = &source.text[span.clone()];
    let followed = SourceFile { path: Default::default(), text: format!("{text}\nnext") };
    if records(&followed, header.delimiter).count() == 1 {
        return Err(source.error(span.start, "a quote is left open, and takes in the rest of the file"));
    }
    Ok(())
}

fn check_lines(
    source: &SourceFile,
    header: &Header,
    span: Range<usize>,
    record: &StringRecord,
    cause: &str,
) -> Result<(), Error> {
    let mut offset = span.start;
    let mut read =
        record.get(header.place(Column::Prefix)).map(str::trim).filter(|_| !is_filler(record, header));
    for line in source.text[span].split_inclusive(['\r', '\n']) {
        let is_lost = match prefix_of(line, header) {
            Some(prefix) => read.take_if(|read| *read == prefix).is_none(),
            None => is_faulty_row(line, header, record),
        };
        if is_lost {
            return Err(source.error(offset, cause));
        }
        offset += line.len();
    }
    Ok(())
}

/// The prefix that a line would have as a row of its own, with its quotes or without them.
fn prefix_of(line: &str, header: &Header) -> Option<String> {
    if !line.contains(char::from(header.delimiter)) {
        return None;
    }
    let alone = SourceFile { path: Default::default(), text: line.into() };
    let (_, quoted) = records(&alone, header.delimiter).next()?.ok()?;
    let plain: StringRecord = line.replace('"', "").split(char::from(header.delimiter)).collect();
    let is_network =
        |cell: &&str| *cell == ANY_PREFIX || parse_network(cell).is_ok() || cell.parse::<IpNet>().is_ok();
    [quoted, plain].iter().filter(|record| !is_filler(record, header)).find_map(|record| {
        record.get(header.place(Column::Prefix)).map(str::trim).filter(is_network).map(String::from)
    })
}

/// Whether a line has a name and something like a prefix, in whatever places, which `record` does not have as a cell.
fn is_faulty_row(line: &str, header: &Header, record: &StringRecord) -> bool {
    let line = line.replace('"', "");
    let cells: StringRecord = line.split(DELIMITERS.map(char::from)).map(str::trim).collect();
    let is_address = |word: &str| {
        let address = word.split('/').next().unwrap_or_default();
        let is_dotted =
            address.split('.').count() > 2 && address.chars().all(|c| c == '.' || c.is_ascii_digit());
        address.parse::<Ipv6Addr>().is_ok()
            || is_dotted && (word.contains('/') || address.split('.').count() > 3)
    };
    let is_name = |cell: &str| !cell.split_whitespace().all(is_address);
    let is_prefix = |(place, cell): (usize, &str)| {
        !cell.is_empty()
            && !is_name(cell)
            && (cell.contains('/') || place == header.place(Column::Prefix))
            && record.iter().all(|read| read.trim() != cell)
    };
    !is_filler(&cells, header) && cells.iter().any(is_name) && cells.iter().enumerate().any(is_prefix)
}
