//! Changes a customer's lines in a large file, without reading the others'.
//!
//! The file stays as it was loaded, and the lines that have changed since are kept beside it as [`Revisions`]. A change is
//! made on an [`Excerpt`], which is a small file of its own: the header, and the lines that bear on the change. So it is
//! edited and judged by the same code as a whole file is.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use csv::StringRecord;
use floodwall_model::{Changes, Paged};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::edit::line_end;
use super::header::{Column, Header};
use super::spelling::bare;
use super::sync::{retirements, unmarked};
use super::{RowEdits, RowKey, edit_rows, name_of};
use crate::{Error, SourceFile, parse_network};

/// Stands for a customer's name. Those that could be taken for one another are neighbours.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NameKey {
    pub spelling: u64,
    name: u64,
}

impl NameKey {
    pub fn of(name: &str) -> Self {
        Self { spelling: xxh3_64(bare(name).as_bytes()), name: xxh3_64(name.as_bytes()) }
    }
}

/// Tells a line from every other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct LineKey {
    customer: NameKey,
    /// Where a comment stands in which a sync has kept a row. Zero for a row.
    comment: u32,
    /// `None` for a `*` row.
    prefix: Option<IpNet>,
}

/// What has become of a line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Line {
    /// `None` if it is gone.
    text: Option<Arc<str>>,
    gives_total: bool,
    /// The lines that the file did not have follow it in this order.
    turn: u64,
}

/// All that has changed in a file since it was loaded.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Revisions {
    /// With the columns that it has gained.
    header: Option<Arc<str>>,
    lines: Paged<LineKey, Line>,
    turns: u64,
}

/// One change to [`Revisions`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LineChanges {
    header: Option<Option<Arc<str>>>,
    lines: Changes<LineKey, Line>,
}

impl LineChanges {
    pub fn len(&self) -> usize {
        self.lines.len() + usize::from(self.has_header())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn has_header(&self) -> bool {
        self.header.is_some()
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.lines.iter().any(|(key, _)| other.lines.binary_search_by_key(&key, |(its, _)| its).is_ok())
    }
}

impl Revisions {
    pub fn len(&self) -> usize {
        self.lines.len() + usize::from(self.header.is_some())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Makes a change, and returns the one that [undoes](Self::undo) it.
    pub fn apply(&mut self, mut changes: LineChanges) -> LineChanges {
        for line in
            changes.lines.iter_mut().filter_map(|(_, line)| line.as_mut()).filter(|it| it.turn == NEXT)
        {
            self.turns += 1;
            line.turn = self.turns;
        }
        self.undo(changes)
    }

    pub fn undo(&mut self, LineChanges { header, lines }: LineChanges) -> LineChanges {
        let set = |(key, line)| match line {
            Some(line) => (key, self.lines.insert(key, line)),
            None => (key, self.lines.remove(&key)),
        };
        let lines = lines.into_iter().map(set).collect();
        LineChanges { header: header.map(|new| std::mem::replace(&mut self.header, new)), lines }
    }
}

/// The turn of a line that has yet to be added.
const NEXT: u64 = u64::MAX;

struct Place {
    key: LineKey,
    span: Range<u32>,
    gives_total: bool,
}

/// A customer file, and where each customer's lines are.
pub struct Sheet {
    source: SourceFile,
    line_end: &'static str,
    /// The header, and each repeat of it.
    headers: Vec<Range<usize>>,
    /// In order of key.
    places: Vec<Place>,
}

fn gives_total(record: &StringRecord, header: &Header) -> bool {
    let is_total = |column: &Column| matches!(column, Column::Limit(name) if name.of_total().is_some());
    header.columns.iter().zip(record).any(|(column, cell)| is_total(column) && !cell.trim().is_empty())
}

/// Which of a customer's lines an excerpt is to have.
#[derive(Clone, Copy)]
pub enum Scope {
    All,
    /// Enough to change the row with this prefix, if that gives no total before or after.
    Row(IpNet),
}

impl Sheet {
    /// It reads the whole file.
    pub fn new(source: SourceFile) -> Result<Self, Error> {
        let (header, records) = Header::find(&source)?;
        let (mut headers, mut places, mut names) = (vec![header.span.clone()], Vec::new(), HashMap::new());
        for record in records {
            let (span, record) = record?;
            headers.extend((record == header.headings).then(|| span.clone()));
            let (comment, record, prefix) = match (RowKey::of(&record, &header), unmarked(&record, &header)) {
                (Some(key), _) => (0, record, key.prefix()),
                (None, Some(kept)) => {
                    let prefix =
                        kept.get(header.place(Column::Prefix)).and_then(|it| parse_network(it.trim()).ok());
                    (span.start as u32, kept, prefix)
                }
                (None, None) => continue,
            };
            let Some(name) = name_of(&record, &header) else { continue };
            let key = LineKey {
                customer: *names.entry(name).or_insert_with_key(|it| NameKey::of(it)),
                comment,
                prefix,
            };
            let gives_total = comment == 0 && gives_total(&record, &header);
            places.push(Place { key, span: span.start as u32..span.end as u32, gives_total });
        }
        places.sort_unstable_by_key(|place| place.key);
        places.shrink_to_fit();
        Ok(Self { line_end: line_end(&source.text), source, headers, places })
    }

    fn place(&self, key: &LineKey) -> Option<&Place> {
        self.places.binary_search_by_key(key, |place| place.key).ok().map(|at| &self.places[at])
    }

    /// The whole file as it is now.
    pub fn text(&self, revisions: &Revisions) -> String {
        let headers = revisions
            .header
            .iter()
            .flat_map(|new| self.headers.iter().map(move |at| (at.clone(), Some(&**new))));
        let (mut replaced, mut added) = (Vec::from_iter(headers), Vec::new());
        for (key, line) in revisions.lines.iter() {
            match self.place(key) {
                Some(Place { span, .. }) => {
                    replaced.push((span.start as usize..span.end as usize, line.text.as_deref()))
                }
                None => added.extend(line.text.as_deref().map(|text| (line.turn, text))),
            }
        }
        replaced.sort_unstable_by_key(|(span, _)| span.start);
        added.sort_unstable();
        let old = &self.source.text;
        let (mut text, mut copied) = (String::with_capacity(old.len()), 0);
        for (span, line) in replaced {
            text.extend([&old[copied..span.start], line.unwrap_or_default()]);
            copied = span.end;
            if line.is_none() && old[copied..].starts_with(self.line_end) {
                copied += self.line_end.len();
            }
        }
        text.push_str(&old[copied..]);
        for (_, line) in added {
            text.extend([if text.ends_with(['\r', '\n']) { "" } else { self.line_end }, line, self.line_end]);
        }
        text
    }

    /// Some of a customer's lines as they are now, and one of each other customer whose name is nearly the same.
    pub fn excerpt(&self, revisions: &Revisions, customer: &str, scope: Scope) -> Excerpt {
        let customer = NameKey::of(customer);
        let first = LineKey { customer: NameKey { name: 0, ..customer }, comment: 0, prefix: None };
        let is_near = |key: &LineKey| key.customer.spelling == customer.spelling;
        let is_wanted = |key: &LineKey, gives_total: bool| match (scope, key.prefix) {
            _ if key.customer != customer => key.comment == 0,
            (Scope::Row(row), Some(prefix)) => gives_total || prefix.contains(&row),
            _ => true,
        };
        let places = self.places[self.places.partition_point(|it| it.key < first)..].iter();
        let places = places.take_while(|it| is_near(&it.key)).filter(|it| is_wanted(&it.key, it.gives_total));
        let text = |span: &Range<u32>| &self.source.text[span.start as usize..span.end as usize];
        let mut lines = BTreeMap::from_iter(places.map(|it| (it.key, text(&it.span))));
        for (key, line) in revisions.lines.from_key(&first).take_while(|(key, _)| is_near(key)) {
            match line.text.as_deref().filter(|_| is_wanted(key, line.gives_total)) {
                Some(text) => lines.insert(*key, text),
                None => lines.remove(key),
            };
        }
        let mut lines = Vec::from_iter(lines);
        lines.dedup_by(|later, earlier| {
            later.0.customer == earlier.0.customer && later.0.customer != customer
        });
        let turn = |key: &LineKey| revisions.lines.get(key).map_or(0, |line| line.turn);
        lines.sort_by_cached_key(|(key, _)| self.place(key).map(|it| it.span.start).ok_or_else(|| turn(key)));

        let header = revisions.header.as_deref().unwrap_or(&self.source.text[self.headers[0].clone()]);
        let (mut text, mut known) = ([header, self.line_end].concat(), BTreeMap::new());
        for (key, line) in lines {
            let (is_loaded, span) = (self.place(&key).is_some(), text.len()..text.len() + line.len());
            known.insert(key, Known { span, is_loaded, turn: turn(&key) });
            text.extend([line, self.line_end]);
        }
        Excerpt {
            source: SourceFile { path: self.source.path.clone(), text },
            customer,
            header: header.len(),
            known,
        }
    }
}

struct Known {
    span: Range<usize>,
    /// The file had such a line as it was loaded.
    is_loaded: bool,
    turn: u64,
}

pub struct Excerpt {
    pub source: SourceFile,
    customer: NameKey,
    /// The length of the first line.
    header: usize,
    known: BTreeMap<LineKey, Known>,
}

impl Excerpt {
    /// The excerpt after some edits of its customer's rows, which is not validated, and what those change in the file.
    pub fn edit(&self, edits: RowEdits) -> Result<(SourceFile, LineChanges), Error> {
        let mut new = BTreeMap::from_iter(edits.keys().map(|it| (self.key(it), None)));
        if edits.values().any(Option::is_none) {
            let comments =
                HashMap::<_, _>::from_iter(self.known.iter().map(|(key, it)| (it.span.start, *key)));
            let retired = retirements(&self.source)?.into_iter();
            let line = |text: String| {
                Some((text.trim_end_matches(['\r', '\n']).into(), false)).filter(|_| !text.is_empty())
            };
            new.extend(retired.filter_map(|(span, text)| Some((*comments.get(&span.start)?, line(text)))));
        }
        let edited = SourceFile { path: self.source.path.clone(), text: edit_rows(&self.source, edits)? };
        let (header, records) = Header::find(&edited)?;
        for record in records {
            let (span, record) = record?;
            let is_own =
                name_of(&record, &header).is_some_and(|name| xxh3_64(name.as_bytes()) == self.customer.name);
            if let Some(line) =
                RowKey::of(&record, &header).filter(|_| is_own).and_then(|key| new.get_mut(&self.key(&key)))
            {
                line.get_or_insert((Arc::<str>::from(&edited.text[span]), gives_total(&record, &header)));
            }
        }
        let change = |(key, new): (LineKey, Option<(Arc<str>, bool)>)| {
            let (known, (text, gives_total)) = (self.known.get(&key), new.unzip());
            let (is_loaded, turn) = known.map_or((false, NEXT), |it| (it.is_loaded, it.turn));
            let differs = known.map(|it| &self.source.text[it.span.clone()]) != text.as_deref();
            let line = Line { text, gives_total: gives_total == Some(true), turn };
            differs.then(|| (key, Some(line).filter(|it| is_loaded || it.text.is_some())))
        };
        let first = &edited.text[..header.span.end];
        let header = (first != &self.source.text[..self.header]).then(|| Some(first.into()));
        let changes = LineChanges { header, lines: new.into_iter().filter_map(change).collect() };
        Ok((edited, changes))
    }

    fn key(&self, row: &RowKey) -> LineKey {
        LineKey { customer: self.customer, comment: 0, prefix: row.prefix() }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::{Cells, LimitTable, parse_customers, rows_of};

    const FILE: &str = "January;;\r\nPrefix;Customer;Host PPS;Notes\r\n10.0.0.0/16;acme;300k;\"call\r\nfirst\"\r\n\r\n# kept\r\n\
                        *;bolt;5k;\r\n# unlisted: 10.0.1.0/24;acme;host_pps=7k;\r\n10.1.0.0/16;bolt;;\r\nPrefix;Customer;Host PPS;Notes\r\n10.3.0.0/16;Cole";

    fn source(text: String) -> SourceFile {
        SourceFile { path: "customers.csv".into(), text }
    }

    fn sorted(text: &str) -> Vec<&str> {
        let mut lines = Vec::from_iter(text.lines());
        lines.sort_unstable();
        lines
    }

    #[test]
    fn edits_of_excerpts_are_judged_and_written_as_edits_of_the_whole_file_are_and_can_be_undone() {
        let read = |file: &SourceFile| parse_customers(file, &LimitTable::default());
        let (mut made, mut refused) = (0, 0);
        for seed in 0..100 {
            let (mut rng, sheet) = (SmallRng::seed_from_u64(seed), Sheet::new(source(FILE.into())).unwrap());
            let (mut revisions, mut past) = (Revisions::default(), Vec::new());
            for _ in 0..30 {
                let whole = source(sheet.text(&revisions));
                let (name, third) =
                    *[("acme", 0), ("bolt", 1), ("BOLT", 2), ("Acme", 4)].choose(&mut rng).unwrap();
                let prefix = [
                    "*".into(),
                    format!("10.{third}.0.0/16"),
                    format!("10.{third}.1.0/24"),
                    format!("10.{third}.2.0/24"),
                ];
                let key = RowKey::parse(name, prefix.choose(&mut rng).unwrap()).unwrap();
                let cell = [
                    ("host_pps", "9k"),
                    ("host_pps", "lots"),
                    ("Notes", "a;b"),
                    ("hold", "90s"),
                    ("customer_pps", "1M"),
                    ("customer_pps", "2M"),
                ];
                let (heading, value) = *cell.choose(&mut rng).unwrap();
                let cells = Cells::from([("customer".into(), name.into()), (heading.into(), value.into())]);
                let edits = RowEdits::from([(key.clone(), Some(cells).filter(|_| rng.random_bool(0.7)))]);
                let has_total = whole.text.contains("customer_pps") || heading == "customer_pps";
                let scope = key.prefix().filter(|_| !has_total).map_or(Scope::All, Scope::Row);
                let (excerpt, changes) = sheet.excerpt(&revisions, name, scope).edit(edits.clone()).unwrap();
                let due = source(edit_rows(&whole, edits).unwrap());
                let part = super::super::parse_any(&excerpt, &LimitTable::default(), usize::MAX);
                assert_eq!(part.is_ok(), read(&due).is_ok(), "{}\n{}", excerpt.text, due.text);
                let (Ok(part), Ok(all)) = (part, read(&due)) else {
                    refused += 1;
                    continue;
                };
                assert!(
                    part.rows()
                        .iter()
                        .filter(|it| it.customer == name)
                        .all(|it| all.row_around(it.prefix) == Some(it))
                );
                past.push((revisions.apply(changes), whole.text));
                let now = source(sheet.text(&revisions));
                // A line that the file was loaded with returns to its place, and other rows' comments are retired later.
                let [own, whole] =
                    [&now, &due].map(|it| super::super::sync::retire_comments(it).unwrap().text);
                assert_eq!(sorted(&own), sorted(&whole));
                assert_eq!(
                    rows_of(&sheet.excerpt(&revisions, name, Scope::All).source, name).unwrap(),
                    rows_of(&now, name).unwrap()
                );
                made += 1;
            }
            for (undo, text) in past.into_iter().rev() {
                revisions.undo(undo);
                assert_eq!(sheet.text(&revisions), text);
            }
            assert!(revisions.is_empty());
        }
        assert!(made > 1000 && refused > 300, "{made} {refused}");
    }
}
