//! The comments in which a sync remembers what it did to a row.

use std::ops::Range;

use csv::StringRecord;

use super::super::edit::{is_setting, line};
use super::super::header::{Column, Header};
use super::super::{UNLISTED, is_unlisted};
use super::{Row, Rows, with_lines};
use crate::{Error, SourceFile};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Mark {
    /// A row that its customer lost, and may get back.
    Lost,
    /// One that had no cells, nor any around it. It keeps the prefix whole if that comes back in pieces.
    Empty,
    /// The same for one that had another customer's row inside it, and so may return around such rows.
    EmptyAround,
    /// One that its customer has had again since. It never returns.
    Replaced,
    /// The row in force on this prefix is not the operator's: a sync cut it from a wider one.
    Piece,
}

impl Mark {
    /// What follows [`UNLISTED`], with no space between.
    fn word(self) -> &'static str {
        match self {
            Self::Lost => "",
            Self::Empty => "(empty)",
            Self::EmptyAround => "(around)",
            Self::Replaced => "(replaced)",
            Self::Piece => "(piece)",
        }
    }

    fn split(cell: &str) -> Option<(Self, &str)> {
        let rest = cell.trim_start().strip_prefix(UNLISTED)?;
        let mut marks = [Self::Empty, Self::EmptyAround, Self::Replaced, Self::Piece, Self::Lost].into_iter();
        marks.find_map(|mark| Some((mark, rest.strip_prefix(mark.word())?.trim_start())))
    }

    /// Takes a record's mark off, if it has one.
    pub(super) fn take(record: &mut StringRecord, header: &Header) -> Option<Self> {
        if !record[0].starts_with(UNLISTED) && !is_unlisted(record, header) {
            return None;
        }
        let (mark, _) = record.iter().find_map(Self::split)?;
        *record = record.iter().map(|cell| Self::split(cell).map_or(cell, |(_, rest)| rest)).collect();
        Some(mark)
    }

    /// The mark goes on the first cell, and on the prefix too unless the first is the customer. Each setting and note is
    /// written as `COLUMN=VALUE`, since a text editor's change to the columns is seldom made in comments too.
    pub(super) fn put_on(self, record: &StringRecord, header: &Header) -> String {
        let also = if header.columns[0] == Column::Customer { 0 } else { header.place(Column::Prefix) };
        let names = header.names();
        let mark = |(place, cell): (usize, &str)| {
            let name = names.get(place).filter(|_| is_detail(place, cell, header));
            let cell = name.map_or(cell.into(), |name| format!("{name}={cell}"));
            if place == 0 || place == also { format!("{UNLISTED}{} {cell}", self.word()) } else { cell }
        };
        line(header, &Vec::from_iter(record.iter().enumerate().map(mark)))
    }
}

/// Whether a cell holds a setting or a note.
fn is_detail(place: usize, cell: &str, header: &Header) -> bool {
    !cell.trim().is_empty() && !matches!(header.columns.get(place), Some(Column::Customer | Column::Prefix))
}

/// Puts each cell of a comment under the heading that it names. One that names none, as an earlier release or an operator
/// wrote it, stays where it is, provided that the comment has a cell for each heading.
pub(super) fn fit_comment(
    record: &mut StringRecord,
    header: &Header,
    names: &[String],
) -> Result<(), String> {
    let (count, columns) = (record.len(), names.len());
    let misfit = |cell: &str| {
        format!(
            "this comment has {count} cells under {columns} headings, and its row would return; delete {cell:?} if its \
             column is gone, or write it as COLUMN=VALUE"
        )
    };
    let (mut cells, mut named) = (Vec::from_iter(record.iter()), Vec::new());
    for (_, cell) in cells.iter_mut().enumerate().filter(|(place, cell)| is_detail(*place, cell, header)) {
        let text: &str = cell;
        let value = |(at, name): (usize, &String)| Some((at, text.strip_prefix(name)?.strip_prefix('=')?));
        let names_a_setting = text.split_once('=').is_some_and(|(name, _)| is_setting(name));
        match names.iter().enumerate().filter_map(value).find(|(at, _)| is_detail(*at, text, header)) {
            Some(found) => named.push(found),
            None if count == columns && !names_a_setting => continue,
            None => return Err(misfit(text)),
        }
        *cell = "";
    }
    cells.truncate(columns);
    for (at, value) in named {
        cells.resize(cells.len().max(at + 1), "");
        let taken = std::mem::replace(&mut cells[at], value);
        if !taken.trim().is_empty() {
            return Err(misfit(taken));
        }
    }
    *record = cells.into_iter().collect();
    Ok(())
}

/// A row in force is newer than its customer's comments on that prefix, so they must not return when it is removed. Those that
/// say the same as the row go, and the others stay to be read. A piece's mark goes once the piece is edited or gone.
pub(in crate::customers) fn retire_comments(source: &SourceFile) -> Result<SourceFile, Error> {
    Ok(with_lines(source, retirements(source)?))
}

/// The row that a comment holds, if it is one of these.
pub(in crate::customers) fn unmarked(record: &StringRecord, header: &Header) -> Option<StringRecord> {
    let mut row = (record[0].starts_with(UNLISTED) || is_unlisted(record, header)).then(|| record.clone())?;
    Mark::take(&mut row, header).map(|_| row)
}

/// The comments that [`retire_comments`] replaces, each with its new text.
pub(in crate::customers) fn retirements(source: &SourceFile) -> Result<Vec<(Range<usize>, String)>, Error> {
    let mut lines = Vec::new();
    if source.text.contains(UNLISTED) {
        let file = Rows::read(source)?;
        let holds = |at: &_, mark: &Row| {
            file.live.get(at).is_some_and(|live| live.customer == mark.customer && file.is_piece(*at, live))
        };
        let void = file.piece_marks.iter().filter(|(at, mark)| !holds(at, mark));
        let void = void.map(|(_, mark)| mark).chain(&file.void);
        lines.extend(void.map(|mark| (mark.span.clone(), String::new())));
        for (live, comments) in file.unlisted.iter().filter_map(|(at, all)| Some((file.live.get(at)?, all))) {
            for old in comments.iter().filter(|it| it.customer == live.customer) {
                let differs = file.cells(old) != file.cells(live);
                let kept = differs.then(|| Mark::Replaced.put_on(&old.record, &file.header));
                lines.push((old.span.clone(), kept.unwrap_or_default()));
            }
        }
    }
    Ok(lines)
}
