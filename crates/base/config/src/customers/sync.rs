//! Brings a customer file into line with a list of owners, and loses nothing that an operator wrote in it.
//!
//! Afterwards each address has the owner that the list gives it. Rows change no further than that needs, since a row is
//! also where limits are set: an operator's narrower row stays, and a customer's narrower prefix makes none. A row that its
//! customer loses becomes a comment, and holds again for whichever of its addresses they get back. An empty one says only that
//! its limits are for all of its addresses together, so it returns only when the list has that very prefix, whole or in pieces.
//! The pieces that it leaves in force meanwhile go when it returns, unless they have been edited.

mod comments;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::ops::Range;

use csv::StringRecord;
use ipnet::IpNet;

use self::comments::{Mark, fit_comment};
pub(super) use self::comments::{retire_comments, retirements, unmarked};
use super::edit::{filled_cells, is_setting, line, line_end};
use super::header::{Column, Header};
use super::spelling::Spellings;
use super::write::name_cell;
use super::{Cells, Owners, RowEdits, RowKey, edit_rows, name_of};
use crate::{Error, SourceFile};

const LIMITS_ARE_KEPT: &str =
    "rows that change hands keep their own limits and notes, but no diversion or blackhole";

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
    let source = &retire_comments(source)?;
    let file = Rows::read(source)?;
    let known = file.customers();
    let mut spellings = Spellings::of(known.iter().copied());
    // These customers' settings would not return under another spelling.
    let lost = file.comments().filter(|(_, row)| row.mark == Some(Mark::Lost));
    let away = BTreeSet::from_iter(lost.map(|(_, row)| row.customer.as_str()));
    let former = Spellings::of(away.iter().copied());
    for new in owners.named.iter().filter(|name| !known.contains(name.as_str())) {
        let as_before = if away.contains(new.as_str()) { Ok(()) } else { former.check(new) };
        spellings.add(new).and(as_before).map_err(|cause| Error::in_file(&owners.path, cause))?;
    }
    let donors = hand_over_in_pieces(&file, &mut owners);
    let others = file.live.iter().filter(|(prefix, row)| {
        let is_other = || keeps_others && !owners.named.contains(&row.customer);
        owners.gone.as_ref().map_or_else(is_other, |gone| !gone.contains(prefix))
            && !file.is_given_away(**prefix, &owners)
    });
    let kept = Vec::from_iter(others.map(|(prefix, row)| (*prefix, row.customer.clone())));
    owners.by_prefix.extend(kept);
    for (prefix, row) in &file.live {
        if is_listed_in_pieces(*prefix, &row.customer, file.holes(*prefix, &row.customer), &owners) {
            owners.by_prefix.insert(*prefix, row.customer.clone());
        }
    }
    // A row that returns may fill a wider one.
    let mut comments = Vec::from_iter(file.comments());
    comments.sort_by_key(|(prefix, _)| Reverse(prefix.prefix_len()));
    for (prefix, row) in comments {
        if owners.named.contains(&row.customer) && returns_in_pieces(*prefix, row, &file, &owners) {
            owners.by_prefix.insert(*prefix, row.customer.clone());
        }
    }
    file.check_comments(source, &owners)?;
    let mut changes = Changes::default();
    file.live.iter().for_each(|(prefix, row)| changes.review(*prefix, row, &file, &owners));
    changes.add_rows(&file, &owners, &donors);
    let doubt = changes.doubt(&file, &owners);

    let mut edited = with_lines(source, changes.lines);
    for mark in &changes.new_marks {
        let gap = if edited.text.ends_with(['\r', '\n']) { "" } else { file.line_end };
        edited.text.extend([gap, mark, file.line_end]);
    }
    edited.text = edit_rows(&edited, changes.edits)?;
    let text = retire_comments(&edited)?.text;
    let counted = changes.counts.into_iter().map(|(note, count)| format!("{note} ({count})"));
    Ok(Synced { text, notes: owners.notes.iter().cloned().chain(counted).collect(), doubt })
}

/// A file with new text for some of its lines. An empty text removes the line.
fn with_lines(source: &SourceFile, mut lines: Vec<(Range<usize>, String)>) -> SourceFile {
    let (mut text, mut copied) = (String::with_capacity(source.text.len()), 0);
    lines.sort_by_key(|(span, _)| span.start);
    for (span, line) in &lines {
        text.extend([&source.text[copied..span.start], line]);
        let line_end = ["\r\n", "\n", "\r"].into_iter().find(|end| source.text[span.end..].starts_with(end));
        copied = span.end + line_end.filter(|_| line.is_empty()).map_or(0, str::len);
    }
    text.push_str(&source.text[copied..]);
    SourceFile { path: source.path.clone(), text }
}

struct Row {
    customer: String,
    span: Range<usize>,
    record: StringRecord,
    mark: Option<Mark>,
    /// Why a comment's cells cannot be put under today's headings.
    fit: Result<(), String>,
}

struct Rows {
    header: Header,
    headings: Vec<String>,
    live: BTreeMap<IpNet, Row>,
    /// Those that have been made comments.
    unlisted: BTreeMap<IpNet, Vec<Row>>,
    /// The comments that name the rows which a sync cut from wider ones, in order of prefix and customer.
    piece_marks: Vec<(IpNet, Row)>,
    /// The comments of empty rows whose customer has a row there again, or has written something that they would hide.
    void: Vec<Row>,
    /// The customers that have a `*` row.
    with_defaults: BTreeSet<String>,
    line_end: &'static str,
}

impl Rows {
    fn read(source: &SourceFile) -> Result<Self, Error> {
        let (header, records) = Header::find(source)?;
        let (mut live, mut unlisted, mut with_defaults) =
            (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        let (headings, mut piece_marks, mut empties) = (header.names(), Vec::new(), Vec::new());
        for record in records {
            let (span, mut record) = record?;
            let mark = Mark::take(&mut record, &header);
            let Some((key, customer)) = RowKey::of(&record, &header).zip(name_of(&record, &header)) else {
                continue;
            };
            if mark.is_none() {
                // A row's cells beyond the headings are empty, and its comment must not keep them.
                record.truncate(header.columns.len());
            }
            let fit = mark.map_or(Ok(()), |_| fit_comment(&mut record, &header, &headings));
            let row = Row { customer, span, record, mark, fit };
            match (key.prefix(), mark) {
                (None, _) => _ = with_defaults.insert(row.customer),
                (Some(prefix), None) => _ = live.insert(prefix, row),
                (Some(prefix), Some(Mark::Empty | Mark::EmptyAround)) => empties.push((prefix, row)),
                (Some(prefix), Some(Mark::Lost)) => unlisted.entry(prefix).or_default().push(row),
                (Some(prefix), Some(Mark::Piece)) => piece_marks.push((prefix, row)),
                (_, Some(Mark::Replaced)) => {}
            }
        }
        piece_marks.sort_by(|a, b| (a.0, &a.1.customer).cmp(&(b.0, &b.1.customer)));
        let mut file = Self {
            headings,
            header,
            live,
            unlisted,
            piece_marks,
            void: Vec::new(),
            with_defaults,
            line_end: line_end(&source.text),
        };
        for (prefix, row) in empties {
            let is_back = file.live.get(&prefix).is_some_and(|it| it.customer == row.customer);
            match is_back || file.has_written(&row.customer, prefix) {
                true => file.void.push(row),
                false => file.unlisted.entry(prefix).or_default().push(row),
            }
        }
        Ok(file)
    }

    /// No row returns from a comment that has missed a change to the columns.
    fn check_comments(&self, source: &SourceFile, owners: &Owners) -> Result<(), Error> {
        let mut used = self.comments().filter(|(prefix, row)| {
            let mut listed = inside(&owners.by_prefix, **prefix).chain(holding(&owners.by_prefix, **prefix));
            row.mark == Some(Mark::Lost) && listed.any(|(_, owner)| *owner == row.customer)
        });
        used.try_for_each(|(_, row)| row.fit.clone().map_err(|cause| source.error(row.span.start, cause)))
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

    /// The rows that have been made comments, with the latest first of those on one prefix.
    fn comments(&self) -> impl Iterator<Item = (&IpNet, &Row)> {
        self.unlisted.iter().flat_map(|(prefix, rows)| rows.iter().rev().map(move |row| (prefix, row)))
    }

    /// Other customers' rows inside a prefix.
    fn holes(&self, prefix: IpNet, customer: &str) -> impl Iterator<Item = IpNet> {
        inside(&self.live, prefix)
            .filter(move |(at, it)| **at != prefix && it.customer != customer)
            .map(|(at, _)| *at)
    }

    /// Whose a listed prefix was. If no row held all of it, that is told by the widest one around a row in it.
    fn former_owner(&self, listed: IpNet, row: IpNet) -> Option<&String> {
        let widest = || around(row).filter_map(|net| self.live.get(&net)).last();
        holding(&self.live, listed).map(|(_, it)| it).or_else(widest).map(|it| &it.customer)
    }

    /// Whether a sync cut a row from a wider one, and the two still say the same.
    fn is_piece(&self, prefix: IpNet, row: &Row) -> bool {
        let wider = || self.own_rows(&row.customer, prefix.supernet()?).next();
        self.piece_marks
            .binary_search_by_key(&(prefix, &row.customer), |(at, it)| (*at, &it.customer))
            .is_ok()
            && wider().is_some_and(|wider| self.cells_for_piece(wider) == self.cells(row))
    }

    fn cells_for_piece(&self, wider: &Row) -> Cells {
        let cells = self.cells(wider).into_iter().filter(|(heading, _)| !is_total(heading));
        cells.map(|(heading, cell)| (heading, cell.replace(char::is_control, " "))).collect()
    }

    /// A row's settings and notes.
    fn cells(&self, row: &Row) -> Cells {
        filled_cells(&self.headings, &row.record)
            .filter(|(name, _)| name != "customer" && name != "prefix")
            .collect()
    }

    fn piece_mark(&self, customer: &str, prefix: IpNet) -> String {
        let cells = self.header.columns.iter().map(|column| match column {
            Column::Customer => name_cell(customer),
            Column::Prefix => prefix.to_string(),
            _ => String::new(),
        });
        Mark::Piece.put_on(&cells.collect(), &self.header)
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
fn is_listed_in_pieces(
    row: IpNet,
    customer: &str,
    holes: impl Iterator<Item = IpNet>,
    owners: &Owners,
) -> bool {
    let pieces = || inside(&owners.by_prefix, row);
    let own = || pieces().filter(|(_, owner)| *owner == customer).map(|(prefix, _)| *prefix);
    !owners.by_prefix.contains_key(&row)
        && own().next().is_some()
        && IpNet::aggregate(&pieces().map(|(prefix, _)| *prefix).collect()) == [row]
        && IpNet::aggregate(&own().chain(holes).collect()) == [row]
}

/// The same for a row that is a comment. One that was split because a part changed hands stays so, until its customer gets
/// something back or the list fills a gap in it.
fn returns_in_pieces(row: IpNet, comment: &Row, file: &Rows, owners: &Owners) -> bool {
    let customer = &comment.customer;
    if comment.mark == Some(Mark::Empty) {
        let is_all_theirs = inside(&owners.by_prefix, row).all(|(_, owner)| owner == customer);
        return is_all_theirs && is_listed_in_pieces(row, customer, std::iter::empty(), owners);
    }
    let pieces = || inside(&owners.by_prefix, row);
    let moved = || {
        pieces().filter(|(at, owner)| holding(&file.live, **at).is_none_or(|(_, it)| it.customer != **owner))
    };
    let fills_a_gap =
        moved().any(|(piece, _)| holding(&file.live, *piece).is_none_or(|(at, _)| !row.contains(at)));
    let gains = moved().any(|(_, owner)| owner == customer);
    let holes = file.holes(row, customer).filter(|_| gains);
    is_listed_in_pieces(
        row,
        customer,
        holes.chain(pieces().map(|(at, _)| *at).filter(|_| fills_a_gap)),
        owners,
    )
}

/// A row with settings that the list gives away in pieces changes hands as if it were listed itself. If the pieces have several
/// owners, each is returned with the row whose limits it keeps.
fn hand_over_in_pieces<'a>(file: &'a Rows, owners: &mut Owners) -> BTreeMap<IpNet, &'a Row> {
    let mut donors = BTreeMap::new();
    for (prefix, row) in &file.live {
        if owners.by_prefix.contains_key(prefix) {
            continue;
        }
        let mut pieces = Vec::from_iter(inside(&owners.by_prefix, *prefix));
        pieces.dedup_by(|inner, outer| outer.0.contains(inner.0));
        let is_filled = IpNet::aggregate(&pieces.iter().map(|(at, _)| **at).collect()) == [*prefix];
        let sole = pieces.first().map(|it| it.1).filter(|heir| pieces.iter().all(|it| it.1 == *heir));
        pieces.retain(|(at, _)| holding(&file.live, **at).is_some_and(|(it, _)| it == prefix));
        let is_given = !pieces.is_empty() && pieces.iter().all(|it| *it.1 != row.customer);
        if !(is_filled && is_given && file.has_settings(&row.customer, *prefix)) {
            continue;
        }
        match sole.filter(|heir| !file.has_settings(heir, *prefix)) {
            Some(heir) => _ = owners.by_prefix.insert(*prefix, heir.clone()),
            None => donors.extend(pieces.iter().map(|(at, _)| (**at, row))),
        }
    }
    donors
}

fn inside<T>(all: &BTreeMap<IpNet, T>, outer: IpNet) -> impl Iterator<Item = (&IpNet, &T)> {
    all.range(outer..).take_while(move |(prefix, _)| outer.contains(*prefix))
}

/// Whether a heading is that of a limit for all of a customer's rows together.
pub fn is_total(heading: &str) -> bool {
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
    /// A comment for each new piece.
    new_marks: Vec<String>,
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
        let is_theirs =
            |net| holding(&owners.by_prefix, net).is_some_and(|(_, owner)| *owner == row.customer);
        let is_piece = file.is_piece(prefix, row);
        if is_theirs(prefix) {
            if is_piece && prefix.supernet().is_some_and(is_theirs) {
                self.gone.insert(prefix);
                self.lines.push((row.span.clone(), String::new()));
            }
            return;
        }
        let heir = listed.filter(|(around, _)| file.former_owner(**around, prefix) == Some(&row.customer));
        let cells = file.cells(row);
        self.losses.push((&row.customer, prefix, heir.map(|(_, owner)| &**owner)));
        for (heading, total) in cells.iter().filter(|(heading, _)| is_total(heading)) {
            let defaults = self.edits.entry(RowKey::Defaults(row.customer.clone())).or_default();
            defaults.get_or_insert_default().insert(heading.clone(), total.clone());
        }
        // Even an empty row says something inside one with settings, or if it leaves pieces: its limits are for all of them.
        let is_split = || inside(&owners.by_prefix, prefix).any(|(_, owner)| *owner == row.customer);
        let has_written = file.has_written(&row.customer, prefix);
        let comment =
            (!is_piece && (has_written || is_split())).then(|| Mark::Lost.put_on(&row.record, &file.header));
        if comment.is_some() {
            self.count("rows that a customer loses stay in the customer file as comments, with their settings and notes");
        }
        let may_return = !is_piece && prefix.prefix_len() < prefix.max_prefix_len();
        let mark = || file.holes(prefix, &row.customer).next().map_or(Mark::Empty, |_| Mark::EmptyAround);
        let comment = comment.or_else(|| may_return.then(|| mark().put_on(&row.record, &file.header)));
        // An empty row that a list made by mistake must not split the row that it was cut from.
        let has_own = |owner: &str| {
            file.has_settings(owner, prefix)
                || (!has_written && file.own_rows(owner, prefix).next().is_some())
        };
        if let Some((_, owner)) = heir.filter(|(_, owner)| !has_own(owner)) {
            let live = line(&file.header, &Vec::from_iter(row.record.iter().map(String::from)));
            self.lines.extend(comment.map(|comment| (row.span.clone(), comment + file.line_end + &live)));
            let personal =
                cells.keys().filter(|it| is_total(it) || is_opt_in(it)).map(|it| (it.clone(), String::new()));
            self.edits
                .insert(prefix.into(), Some(personal.chain([("customer".into(), owner.clone())]).collect()));
            if !cells.is_empty() {
                self.count(LIMITS_ARE_KEPT);
            }
            return;
        }
        self.gone.insert(prefix);
        self.lines.push((row.span.clone(), comment.unwrap_or_default()));
    }

    fn add_rows(&mut self, file: &Rows, owners: &Owners, donors: &BTreeMap<IpNet, &Row>) {
        let owner_of = |prefix| holding(&owners.by_prefix, prefix).map(|(_, owner)| owner);
        let mut present = BTreeSet::from_iter(file.live.keys().filter(|it| !self.gone.contains(it)));
        for (prefix, row) in file.comments() {
            let is_due = row.mark == Some(Mark::Lost) || owners.by_prefix.contains_key(prefix);
            if is_due && owner_of(*prefix) == Some(&row.customer) && present.insert(prefix) {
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
            let wider = file.own_rows(owner, *prefix).next();
            let cells = match donors.get(prefix).filter(|_| !file.has_settings(owner, *prefix)) {
                Some(donor) => {
                    self.count(LIMITS_ARE_KEPT);
                    file.cells_for_piece(donor).into_iter().filter(|(it, _)| !is_opt_in(it)).collect()
                }
                None => {
                    self.new_marks.extend(wider.map(|_| file.piece_mark(owner, *prefix)));
                    wider.map(|row| file.cells_for_piece(row)).unwrap_or_default()
                }
            }
            .into_iter();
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
