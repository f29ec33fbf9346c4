//! Finds the lines that could be customers and are not read as such.

use std::ops::Range;

use csv::StringRecord;
use ipnet::IpNet;

use super::header::{Column, Header};
use super::is_filler;
use super::records::records;
use crate::{Error, SourceFile, parse_network};

/// Fails for a row above the header, where a sort may have put it, or inside the header's quotes.
pub(super) fn check_titles(source: &SourceFile, header: &Header) -> Result<(), Error> {
    let cause = "this could be a customer, but the header is not above it; move it, or start it with \"# \"";
    check_lines(source, header, 0..header.span.end, None, cause)
}

/// Fails if a record's quotes take in a row. `read` is the prefix of the row that the record is, if it is one.
pub(super) fn check_quotes(
    source: &SourceFile,
    header: &Header,
    span: Range<usize>,
    read: Option<&str>,
) -> Result<(), Error> {
    if !source.text[span.clone()].contains(['\r', '\n']) {
        return Ok(());
    }
    let cause =
        "this could be a customer, but it is inside a cell; is a quote left open on this line or above it?";
    check_lines(source, header, span, read, cause)
}

fn check_lines(
    source: &SourceFile,
    header: &Header,
    span: Range<usize>,
    mut read: Option<&str>,
    cause: &str,
) -> Result<(), Error> {
    let mut offset = span.start;
    for line in source.text[span].split_inclusive(['\r', '\n']) {
        if let Some(prefix) = prefix_of(line, header)
            && read.take_if(|read| *read == prefix).is_none()
        {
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
    let is_network = |cell: &&str| parse_network(cell).is_ok() || cell.parse::<IpNet>().is_ok();
    [quoted, plain].iter().filter(|record| !is_filler(record, header)).find_map(|record| {
        record.get(header.place(Column::Prefix)).map(str::trim).filter(is_network).map(String::from)
    })
}
