//! Brings a customer file into line with a list of owners, and loses nothing that an operator wrote in it.
//!
//! Afterwards each address has the owner that the list gives it. Rows change no further than that needs, since a row is
//! also where limits are set: an operator's narrower row stays, and a customer's narrower prefix makes none. A row that its
//! customer loses becomes a comment if it says anything, and holds again for whichever of its addresses they get back.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::ops::Range;

use csv::StringRecord;
use ipnet::IpNet;

use super::edit::{filled_cells, is_setting, line, line_end};
use super::header::{Column, Header};
use super::spelling::Spellings;
use super::{Cells, Owners, RowEdits, RowKey, UNLISTED, edit_rows, is_unlisted, name_of};
use crate::{Error, SourceFile};

#[derive(Debug)]
pub struct Synced {
    /// The customer file's new text, which is not validated.
    pub text: String,
    pub notes: Vec<String>,
    /// Why the list may not be what its maker meant.
    pub doubt: Option<String>,
}

/// With `keeps_others`, the customers that the list does not name keep the prefixes that it gives to nobody else.
pub fn sync_rows(source: &SourceFile, mut owners: Owners, keeps_others: bool) -> Result<Synced, Error> {
    let file = Rows::read(source)?;
    let known = file.customers();
    let mut spellings = Spellings::of(known.iter().copied());
    for new in owners.named.iter().filter(|name| !known.contains(name.as_str())) {
        spellings.add(new).map_err(|cause| Error::in_file(&owners.path, cause))?;
    }
    let others = file.live.iter().filter(|(prefix, row)| {
        keeps_others && !owners.named.contains(&row.customer) && !file.is_given_away(**prefix, &owners)
    });
    let kept = Vec::from_iter(others.map(|(prefix, row)| (*prefix, row.customer.clone())));
    owners.by_prefix.extend(kept);
    for (prefix, row) in &file.live {
        if is_listed_in_pieces(*prefix, &row.customer, &file, &owners) {
            owners.by_prefix.insert(*prefix, row.customer.clone());
        }
    }
    let mut changes = Changes::default();
    file.live.iter().for_each(|(prefix, row)| changes.review(*prefix, row, &file, &owners));
    changes.add_rows(&file, &owners);
    let doubt = changes.doubt(&file, &owners);

    let (mut text, mut copied) = (String::with_capacity(source.text.len()), 0);
    changes.lines.sort_by_key(|(span, _)| span.start);
    for (span, line) in &changes.lines {
        text.extend([&source.text[copied..span.start], line]);
        let line_end = ["\r\n", "\n", "\r"].into_iter().find(|end| source.text[span.end..].starts_with(end));
        copied = span.end + line_end.filter(|_| line.is_empty()).map_or(0, str::len);
    }
    text.push_str(&source.text[copied..]);
    let text = edit_rows(&SourceFile { path: source.path.clone(), text }, changes.edits)?;
    let counted = changes.counts.into_iter().map(|(note, count)| format!("{note} ({count})"));
    Ok(Synced { text, notes: owners.notes.iter().cloned().chain(counted).collect(), doubt })
}

struct Row {
    customer: String,
    span: Range<usize>,
    record: StringRecord,
}

struct Rows {
    header: Header,
    headings: Vec<String>,
    live: BTreeMap<IpNet, Row>,
    /// Those that have been made comments.
    unlisted: BTreeMap<IpNet, Vec<Row>>,
    /// The customers that have a `*` row.
    with_defaults: BTreeSet<String>,
    line_end: &'static str,
}

impl Rows {
    fn read(source: &SourceFile) -> Result<Self, Error> {
        let (header, records) = Header::find(source)?;
        let (mut live, mut unlisted, mut with_defaults) =
            (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for record in records {
            let (span, mut record) = record?;
            let is_unlisted = record[0].starts_with(UNLISTED) || is_unlisted(&record, &header);
            if is_unlisted {
                record = record
                    .iter()
                    .map(|cell| cell.trim_start().strip_prefix(UNLISTED).map_or(cell, str::trim_start))
                    .collect();
            }
            match RowKey::of(&record, &header).zip(name_of(&record, &header)) {
                Some((RowKey::Prefix(prefix), customer)) if is_unlisted => {
                    unlisted.entry(prefix).or_default().push(Row { customer, span, record })
                }
                Some((RowKey::Prefix(prefix), customer)) => {
                    _ = live.insert(prefix, Row { customer, span, record })
                }
                Some((RowKey::Defaults(_), customer)) => _ = with_defaults.insert(customer),
                None => {}
            }
        }
        Ok(Self {
            headings: header.names(),
            header,
            live,
            unlisted,
            with_defaults,
            line_end: line_end(&source.text),
        })
    }

    fn customers(&self) -> BTreeSet<&str> {
        self.live.values().map(|row| &row.customer).chain(&self.with_defaults).map(String::as_str).collect()
    }

    /// Whether the list has a row's prefix, or a wider one that was its customer's all the way down to it.
    fn is_given_away(&self, prefix: IpNet, owners: &Owners) -> bool {
        let is_theirs = |net: &IpNet| {
            holding(&self.live, *net).is_some_and(|(_, it)| it.customer == self.live[&prefix].customer)
        };
        holding(&owners.by_prefix, prefix)
            .is_some_and(|(listed, _)| around(prefix).take_while(is_theirs).any(|net| net == *listed))
    }

    /// A customer's rows that hold a prefix, with those that have been made comments. The narrowest is first.
    fn own_rows(&self, customer: &str, prefix: IpNet) -> impl Iterator<Item = &Row> {
        let at =
            |net| self.live.get(&net).into_iter().chain(self.unlisted.get(&net).into_iter().flatten().rev());
        around(prefix).flat_map(at).filter(move |row| row.customer == customer)
    }

    /// Whether anything is written for a customer on a prefix or around it.
    fn has_written(&self, customer: &str, prefix: IpNet) -> bool {
        self.own_rows(customer, prefix).any(|row| !self.cells(row).is_empty())
    }

    /// Whether any of that is a setting for those addresses, which a note or a customer's total is not.
    fn has_settings(&self, customer: &str, prefix: IpNet) -> bool {
        let mut cells = self.own_rows(customer, prefix).flat_map(|row| self.cells(row));
        cells.any(|(heading, _)| is_setting(&heading) && !is_total(&heading))
    }

    /// Whether its customer's latest comment on a row's prefix says the same as the row.
    fn has_comment(&self, prefix: IpNet, row: &Row) -> bool {
        let latest = self.unlisted.get(&prefix).into_iter().flatten().rfind(|it| it.customer == row.customer);
        latest.is_some_and(|it| self.cells(it) == self.cells(row))
    }

    /// A row's settings and notes.
    fn cells(&self, row: &Row) -> Cells {
        filled_cells(&self.headings, &row.record)
            .filter(|(name, _)| name != "customer" && name != "prefix")
            .collect()
    }

    /// The mark goes on the first cell, and on the prefix too unless the first is the customer.
    fn as_comment(&self, row: &Row) -> String {
        let also =
            if self.header.columns[0] == Column::Customer { 0 } else { self.header.place(Column::Prefix) };
        let mark = |(place, cell)| {
            if place == 0 || place == also { format!("{UNLISTED} {cell}") } else { String::from(cell) }
        };
        line(&self.header, &Vec::from_iter(row.record.iter().enumerate().map(mark)))
    }
}

/// A prefix, and each wider one.
fn around(prefix: IpNet) -> impl Iterator<Item = IpNet> {
    successors(Some(prefix), IpNet::supernet)
}

/// The narrowest entry that holds a prefix.
fn holding<T>(all: &BTreeMap<IpNet, T>, prefix: IpNet) -> Option<(&IpNet, &T)> {
    around(prefix).find_map(|it| all.get_key_value(&it))
}

/// Whether narrower prefixes fill a row, and give its customer all of it but other customers' rows. The row then stays, with
/// its limits for the whole and its rules.
fn is_listed_in_pieces(row: IpNet, customer: &str, file: &Rows, owners: &Owners) -> bool {
    let pieces = || inside(&owners.by_prefix, row);
    let own = || pieces().filter(|(_, owner)| *owner == customer).map(|(prefix, _)| *prefix);
    let holes = inside(&file.live, row).filter(|(_, it)| it.customer != customer).map(|(prefix, _)| *prefix);
    !owners.by_prefix.contains_key(&row)
        && own().next().is_some()
        && IpNet::aggregate(&pieces().map(|(prefix, _)| *prefix).collect()) == [row]
        && IpNet::aggregate(&own().chain(holes).collect()) == [row]
}

fn inside<T>(all: &BTreeMap<IpNet, T>, outer: IpNet) -> impl Iterator<Item = (&IpNet, &T)> {
    all.range(outer..).take_while(move |(prefix, _)| outer.contains(*prefix))
}

fn is_total(heading: &str) -> bool {
    matches!(Column::known(heading), Some(Column::Limit(name)) if name.of_total().is_some())
}

fn is_opt_in(heading: &str) -> bool {
    matches!(Column::known(heading), Some(Column::Divert(_) | Column::Blackhole(_)))
}

#[derive(Default)]
struct Changes<'a> {
    edits: RowEdits,
    /// The new text of each row that goes or returns.
    lines: Vec<(Range<usize>, String)>,
    gone: BTreeSet<IpNet>,
    /// Each row that a customer loses, and the one that gains it.
    losses: Vec<(&'a str, IpNet, Option<&'a str>)>,
    /// How many rows each note is about.
    counts: BTreeMap<&'static str, usize>,
}

impl<'a> Changes<'a> {
    fn count(&mut self, note: &'static str) {
        *self.counts.entry(note).or_default() += 1;
    }

    /// A row changes hands if the listed prefix that holds it does, unless its new owner has settings of their own there.
    fn review(&mut self, prefix: IpNet, row: &'a Row, file: &Rows, owners: &'a Owners) {
        let listed = holding(&owners.by_prefix, prefix);
        if listed.is_some_and(|(_, owner)| *owner == row.customer) {
            return;
        }
        let heir =
            listed.filter(|(around, _)| file.live.get(around).is_some_and(|it| it.customer == row.customer));
        let cells = file.cells(row);
        self.losses.push((&row.customer, prefix, heir.map(|(_, owner)| &**owner)));
        for (heading, total) in cells.iter().filter(|(heading, _)| is_total(heading)) {
            let defaults = self.edits.entry(RowKey::Defaults(row.customer.clone())).or_default();
            defaults.get_or_insert_default().insert(heading.clone(), total.clone());
        }
        // Inside a row with settings, even an empty one says something.
        let comment = file.has_written(&row.customer, prefix).then(|| file.as_comment(row));
        if comment.is_some() {
            self.count("rows that a customer loses stay in the customer file as comments, with their settings and notes");
        }
        let comment = comment.filter(|_| !file.has_comment(prefix, row));
        if let Some((_, owner)) = heir.filter(|(_, owner)| !file.has_settings(owner, prefix)) {
            let live = line(&file.header, &Vec::from_iter(row.record.iter().map(String::from)));
            self.lines.extend(comment.map(|comment| (row.span.clone(), comment + file.line_end + &live)));
            let personal =
                cells.keys().filter(|it| is_total(it) || is_opt_in(it)).map(|it| (it.clone(), String::new()));
            self.edits
                .insert(prefix.into(), Some(personal.chain([("customer".into(), owner.clone())]).collect()));
            if !cells.is_empty() {
                self.count(
                    "rows that change hands keep their own limits and notes, but no diversion or blackhole",
                );
            }
            return;
        }
        self.gone.insert(prefix);
        self.lines.push((row.span.clone(), comment.unwrap_or_default()));
    }

    fn add_rows(&mut self, file: &Rows, owners: &Owners) {
        let owner_of = |prefix| holding(&owners.by_prefix, prefix).map(|(_, owner)| owner);
        let mut present = BTreeSet::from_iter(file.live.keys().filter(|it| !self.gone.contains(it)));
        for (prefix, row) in
            file.unlisted.iter().flat_map(|(prefix, rows)| rows.iter().rev().map(move |row| (prefix, row)))
        {
            if owner_of(*prefix) == Some(&row.customer) && present.insert(prefix) {
                // Its customer's total went to the `*` row, and may have changed since.
                let cells = file
                    .headings
                    .iter()
                    .zip(&row.record)
                    .map(|(heading, cell)| if is_total(heading) { "" } else { cell });
                self.lines
                    .push((row.span.clone(), line(&file.header, &Vec::from_iter(cells.map(String::from)))));
            }
        }
        for (prefix, owner) in owners.by_prefix.iter().filter(|(prefix, _)| !present.contains(prefix)) {
            if prefix.supernet().and_then(owner_of) == Some(owner) {
                self.count("prefixes inside another of the same customer's need no row");
                continue;
            }
            let inherited = file.own_rows(owner, *prefix).take(1).flat_map(|row| file.cells(row));
            let cells = inherited
                .filter(|(heading, _)| !is_total(heading))
                .map(|(heading, cell)| (heading, cell.replace(char::is_control, " ")));
            self.edits
                .insert((*prefix).into(), Some(cells.chain([("customer".into(), owner.clone())]).collect()));
        }
    }

    fn doubt(&self, file: &Rows, owners: &Owners) -> Option<String> {
        let owning = BTreeSet::from_iter(owners.by_prefix.values().map(String::as_str));
        let known = file.customers();
        self.losses.iter().find_map(|&(loser, prefix, heir)| match heir {
            _ if owners.may_be_cut => Some(format!("the list's last line has no line end, so it may have been cut short, and {loser:?} would lose a prefix")),
            _ if owners.may_lack(loser, prefix) => Some(format!("a list of {loser:?} is empty, as after a failed query, and it would lose {prefix}")),
            _ if owning.contains(loser) => None,
            Some(heir) if file.with_defaults.contains(loser) && !known.contains(heir) => Some(format!(
                "{heir:?} may be a new name for {loser:?}, and would lack its `*` row unless that is renamed first"
            )),
            _ => None,
        })
    }
}

#[cfg(test)]
mod model;
#[cfg(test)]
mod tests;
