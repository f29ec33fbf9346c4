//! Splits a customer file into records, none of which can take much memory.

use std::io::Read;
use std::ops::Range;

use csv::{ReaderBuilder, StringRecord};

use crate::{Error, SourceFile};

const LONGEST_RECORD: u64 = 1 << 20;
/// As many as a spreadsheet has.
const MOST_CELLS: usize = 16_384;

/// A record, and where its text is, without its line end.
pub(super) type Record = (Range<usize>, StringRecord);

pub(super) fn records(source: &SourceFile, delimiter: u8) -> impl Iterator<Item = Result<Record, Error>> {
    let text = source.text.as_bytes();
    let mut reader =
        ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.take(0));
    let mut record = csv::ByteRecord::new();
    std::iter::from_fn(move || {
        let after_previous = reader.position().byte() as usize;
        reader.get_mut().set_limit(LONGEST_RECORD);
        let found = reader.read_byte_record(&mut record).expect("text in memory is always valid CSV");
        let is_line_end = |byte: &&u8| b"\r\n".contains(byte);
        let whole = &text[after_previous..reader.position().byte() as usize];
        let start = after_previous + whole.iter().take_while(is_line_end).count();
        if reader.get_ref().limit() == 0 || record.len() > MOST_CELLS {
            let cause =
                format!("the row has over {MOST_CELLS} cells or 1 MiB of text; is a quote left open?");
            return Some(Err(source.error(start, cause)));
        }
        let end = after_previous + whole.len() - whole.iter().rev().take_while(is_line_end).count();
        found.then(|| Ok((start..end, StringRecord::from_byte_record_lossy(record.clone()))))
    })
}
