//! Compares customer files by their rows' cells, and joins two edits of one.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use csv::StringRecord;

use super::edit::filled_cells;
use super::header::{Column, Header};
use super::records::records;
use super::{Cells, RowEdits, RowKey, edit_rows, name_of};
use crate::{Error, SourceFile};

/// A file, by row.
struct Lines<'a> {
    source: &'a SourceFile,
    header: Header,
    names: Vec<String>,
    rows: HashMap<RowKey, Range<usize>>,
    /// Its titles and comments.
    rest: Vec<&'a str>,
}

impl<'a> Lines<'a> {
    fn read(source: &'a SourceFile) -> Result<Self, Error> {
        let (header, records) = Header::find(source)?;
        let (mut rows, mut rest) = (HashMap::new(), Vec::from_iter(source.text[..header.span.start].lines()));
        for record in records {
            let (span, record) = record?;
            match RowKey::of(&record, &header) {
                Some(key) => _ = rows.insert(key, span),
                None => rest.extend((record != header.headings).then(|| &source.text[span])),
            }
        }
        Ok(Self { source, names: header.names(), header, rows, rest })
    }

    fn text(&self, key: &RowKey) -> Option<&str> {
        self.rows.get(key).map(|span| &self.source.text[span.clone()])
    }

    /// A row's cells that are not empty, apart from its prefix.
    fn cells(&self, key: &RowKey) -> Option<Cells> {
        let alone = SourceFile { path: Default::default(), text: self.text(key)?.into() };
        let (_, record): (_, StringRecord) = records(&alone, self.header.delimiter).next()?.ok()?;
        let mut cells: Cells =
            filled_cells(&self.names, &record).filter(|(name, _)| name != "prefix").collect();
        cells.extend(name_of(&record, &self.header).map(|name| ("customer".into(), name)));
        Some(cells)
    }

    /// The rows that differ, with their cells in an earlier file and in this one.
    fn differing(&'a self, earlier: &'a Self) -> impl Iterator<Item = (RowKey, [Option<Cells>; 2])> {
        let is_aligned = self.header.delimiter == earlier.header.delimiter
            && self.names.iter().zip(&earlier.names).all(|(one, other)| one == other);
        let keys = self.rows.keys().chain(earlier.rows.keys().filter(|key| !self.rows.contains_key(key)));
        let doubtful = keys.filter(move |key| !is_aligned || self.text(key) != earlier.text(key));
        doubtful
            .map(|key| (key.clone(), [earlier.cells(key), self.cells(key)]))
            .filter(|(_, [was, is])| was != is)
    }

    /// Whether it is laid out as an earlier file is, but for the settings' columns that it has gained.
    fn keeps_layout_of(&self, earlier: &Self) -> bool {
        let gained = self.header.columns.get(earlier.names.len()..).unwrap_or_default();
        self.rest == earlier.rest
            && self.names.starts_with(&earlier.names)
            && !gained.contains(&Column::Remark)
    }
}

fn owners([was, is]: &[Option<Cells>; 2]) -> impl Iterator<Item = &String> {
    was.iter().chain(is).filter_map(|cells| cells.get("customer"))
}

/// The customers whose cells differ between two files. `None` if there are over `most`, or if a file cannot be read.
pub fn changed_customers(old: &SourceFile, new: &SourceFile, most: usize) -> Option<BTreeSet<String>> {
    let (old, new, mut names) = (Lines::read(old).ok()?, Lines::read(new).ok()?, BTreeSet::new());
    for (_, cells) in new.differing(&old) {
        names.extend(owners(&cells).cloned());
        (names.len() <= most).then_some(())?;
    }
    Some(names)
}

/// The file with the edits that each of two has made in `base`, or else why they cannot be joined.
pub fn merge_customers(
    base: &SourceFile,
    own: &SourceFile,
    theirs: &SourceFile,
) -> Result<Result<String, String>, Error> {
    let [base, own, theirs] = [Lines::read(base)?, Lines::read(own)?, Lines::read(theirs)?];
    let [own_edits, their_edits] =
        [&own, &theirs].map(|file| HashMap::<_, _>::from_iter(file.differing(&base)));
    let touched = BTreeSet::from_iter(their_edits.values().flat_map(owners));
    // An edit that both have made is made.
    let mut news =
        Vec::from_iter(own_edits.iter().filter(|(key, cells)| their_edits.get(key) != Some(cells)));
    news.sort();
    for (key, cells) in news {
        if let Some(name) = owners(cells).find(|name| touched.contains(name)) {
            return Ok(Err(format!("the customer {name:?} has been changed in both")));
        } else if their_edits.contains_key(key) {
            return Ok(Err(format!("{key} has been changed in both")));
        }
    }
    let (onto, from, edits) = match (own.keeps_layout_of(&base), theirs.keeps_layout_of(&base)) {
        (_, true) => (&own, &theirs, their_edits),
        (true, false) => (&theirs, &own, own_edits),
        (false, false) if own.keeps_layout_of(&theirs) => (&own, &theirs, their_edits),
        (false, false) => return Ok(Err("the comments or the columns have been changed in both".into())),
    };
    if !edits.is_empty() && onto.header.decimal != from.header.decimal {
        return Ok(Err("one of them has got another decimal mark".into()));
    }
    let edit = |(key, [_, is]): (RowKey, [Option<Cells>; 2])| {
        let emptied = onto.cells(&key).into_iter().flatten().map(|(heading, _)| (heading, String::new()));
        (key, is.map(|cells| emptied.chain(cells).collect()))
    };
    edit_rows(onto.source, edits.into_iter().map(edit).collect::<RowEdits>()).map(Ok)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE: &str =
        "customer,prefix,host_pps,Notes\nacme,10.0.0.0/16,1k,call\n# old\nbolt,10.1.0.0/16,2k,\n";

    fn file(changes: &[(&str, &str)]) -> SourceFile {
        let text = changes.iter().fold(BASE.into(), |text: String, (old, new)| text.replace(old, new));
        SourceFile { path: "customers.csv".into(), text }
    }

    fn merged(own: &[(&str, &str)], theirs: &[(&str, &str)]) -> Result<String, String> {
        merge_customers(&file(&[]), &file(own), &file(theirs)).unwrap()
    }

    #[test]
    fn edits_of_different_customers_and_either_ones_comments_are_all_kept() {
        let (acme, bolt, comment) =
            (("1k,call", ",ring"), ("2k,\n", "3k,\ncole,10.2.0.0/16,,\n"), ("# old", "# new"));
        for (own, theirs) in [
            (&[acme, comment][..], &[bolt][..]),
            (&[acme], &[bolt, comment]),
            (&[acme, bolt, comment], &[bolt, comment]),
        ] {
            assert_eq!(merged(own, theirs), Ok(file(&[acme, bolt, comment]).text));
        }
    }

    #[test]
    fn two_edits_of_one_customer_one_prefix_or_the_comments_are_not_joined() {
        for (own, theirs, cause) in [
            (("1k", "5k"), ("# old", "# old\nacme,10.5.0.0/16,,"), "\"acme\""),
            (("# old", "# old\ncole,10.5.0.0/16,,"), ("# old", "# old\ndale,10.5.0.0/16,,"), "10.5.0.0/16"),
            (("# old", "# mine"), ("# old", "# yours"), "comments"),
        ] {
            assert!(merged(&[own], &[theirs]).unwrap_err().contains(cause));
        }
    }

    #[test]
    fn a_file_whose_columns_have_moved_changes_only_the_customers_whose_cells_differ() {
        let moved = SourceFile {
            text: "prefix;customer;Notes;host_pps\n10.1.0.0/16;bolt;x;2k\n10.0.0.0/16;acme;call;1k".into(),
            ..file(&[])
        };
        assert_eq!(changed_customers(&file(&[]), &moved, 1), Some(["bolt".into()].into()));
        assert_eq!(changed_customers(&file(&[]), &moved, 0), None);
    }
}
