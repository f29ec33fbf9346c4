//! The comments in which a sync remembers what it did to a row.

use csv::StringRecord;

use super::super::edit::line;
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

    /// The mark goes on the first cell, and on the prefix too unless the first is the customer.
    pub(super) fn put_on(self, record: &StringRecord, header: &Header) -> String {
        let also = if header.columns[0] == Column::Customer { 0 } else { header.place(Column::Prefix) };
        let mark = |(place, cell)| match place == 0 || place == also {
            true => format!("{UNLISTED}{} {cell}", self.word()),
            false => String::from(cell),
        };
        line(header, &Vec::from_iter(record.iter().enumerate().map(mark)))
    }
}

/// A row in force is newer than its customer's comments on that prefix, so they must not return when it is removed. Those that
/// say the same as the row go, and the others stay to be read. A piece's mark goes once the piece is edited or gone.
pub(in crate::customers) fn retire_comments(source: &SourceFile) -> Result<SourceFile, Error> {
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
    Ok(with_lines(source, lines))
}
