//! Tells an older copy of a file from an edit of the folder's own, by its contents.
//!
//! `based-on` speaks for the files that were beside it when it was written, and a copy that is saved over one of them
//! would borrow it. So the folder notes what each plan that it pulls has changed. A copy from before such a plan lacks
//! those changes and all later ones, which an edit does not, unless it takes them back on purpose.

mod former;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use self::former::Former;
use crate::customers::{Only, cells_by_prefix, plain_form};
use crate::replace::{PUBLIC, replace_file};
use crate::{Cells, Config, Error, SourceFile};

const MOST_PULLS: usize = 100;
/// Of a larger pull, this many changes are kept, spread evenly over it.
const MOST_CHANGES: usize = 100;
/// The name of a cell that every row has, which stands for the row as a whole.
const ROW: &str = "";
const LISTED: &str = "listed";

/// What a file says, whatever its layout: a customer file's rows by prefix, or a configuration's nodes, routers and tables.
type Rows = BTreeMap<String, Cells>;

/// The changes of each pulled plan, oldest first, to the configuration and to the customer file.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Pulled {
    /// The digest of the last plan that was pulled, in hexadecimal.
    pub(crate) last: Option<String>,
    config: Vec<Vec<Change>>,
    customers: Vec<Vec<Change>>,
    /// What the cells of either have held before, whoever changed them.
    #[serde(default)]
    former: Former,
    /// The folder's own changes, where release 0.6.0 noted them.
    #[serde(default, skip_serializing)]
    own: Vec<Change>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Change {
    row: String,
    cell: String,
    before: String,
    after: String,
    /// The cell had this value before an earlier change, so an older copy can have it too.
    #[serde(default)]
    is_return: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    Config,
    Customers,
}

impl Kind {
    pub(crate) const BOTH: [Self; 2] = [Self::Config, Self::Customers];

    /// At least the rows that are asked for. `None` for a file that cannot be read, which the cluster refuses anyway.
    fn rows(self, source: &SourceFile, only: Only<'_>) -> Option<Rows> {
        let mut rows = match self {
            Self::Config => config_rows(source.toml().ok()?),
            Self::Customers => cells_by_prefix(source, only).ok()?,
        };
        rows.values_mut().for_each(|cells| drop(cells.insert(ROW.into(), LISTED.into())));
        Some(rows)
    }

    fn rows_changed_by(self, text: &str, pulls: &[Vec<Change>]) -> Option<Rows> {
        self.rows(&source_of(text), Only::Named(&pulls.iter().flatten().map(|it| it.row.as_str()).collect()))
    }

    /// Adds to `former` each value that goes, also with its row.
    fn changes(self, old: &str, new: &str, former: &mut Former) -> Vec<Change> {
        let [old, new] = [old, new].map(source_of);
        let rows = (old.text != new.text)
            .then(|| self.rows(&old, Only::Unlike(&new)).zip(self.rows(&new, Only::Unlike(&old))));
        let Some((old, new)) = rows.flatten() else { return Vec::new() };
        let (mut changes, mut gone) = (Vec::new(), Vec::new());
        for row in BTreeSet::from_iter(old.keys().chain(new.keys())) {
            let cells = [&old, &new].into_iter().filter_map(|rows| rows.get(row)).flat_map(Cells::keys);
            for cell in BTreeSet::from_iter(cells) {
                let after = value(&new, row, cell);
                let Some(before) = value(&old, row, cell).filter(|it| Some(*it) != after) else { continue };
                gone.push([row, cell, before]);
                changes.extend(after.map(|after| [row, cell, before, after]));
            }
        }
        let kept = changes.iter().step_by(changes.len().div_ceil(MOST_CHANGES).max(1));
        let kept = Vec::from_iter(kept.map(|&[row, cell, before, after]| {
            // Any cell may have been empty in a row that was once removed.
            let was_empty = after.is_empty() && cell != ROW && former.has([row, ROW, LISTED]);
            let is_return = was_empty || former.has([row, cell, after]);
            Change {
                row: row.into(),
                cell: cell.into(),
                before: before.into(),
                after: after.into(),
                is_return,
            }
        }));
        former.extend(gone);
        kept
    }
}

impl Pulled {
    pub(crate) fn read(dir: &Path) -> Self {
        let text = fs::read_to_string(path(dir)).ok();
        let mut pulled: Self = text.and_then(|text| toml::from_str(&text).ok()).unwrap_or_default();
        // Releases up to 0.6.0 noted cells as they were typed.
        for Change { cell, before, after, .. } in pulled.customers.iter_mut().flatten() {
            [*before, *after] = [&*before, &*after].map(|text| plain_form(cell, text, '.'));
        }
        // They noted a whole router as one cell, which no file has now.
        for changes in &mut pulled.config {
            changes.retain(|it| !(it.row == "[exporters]" && it.cell.starts_with("router ")));
        }
        // They did not keep former values apart.
        let changes = pulled.config.iter().chain(&pulled.customers).flatten().chain(&pulled.own);
        pulled.former.extend(changes.map(|it| [&*it.row, &it.cell, &it.before]));
        pulled
    }

    pub(crate) fn write(&self, dir: &Path) -> Result<(), Error> {
        let text = toml::to_string(self).map_err(|error| Error::in_file(&path(dir), error))?;
        replace_file(&path(dir), &text, PUBLIC)
    }

    /// Notes an edit of the folder's own that came into force.
    pub(crate) fn note_own(&mut self, kind: Kind, old: &str, new: &str) {
        kind.changes(old, new, &mut self.former);
    }

    /// Notes that a pull takes a file from one plan's text to the next one's.
    pub(crate) fn note(&mut self, kind: Kind, old: &str, new: &str) {
        let changes = kind.changes(old, new, &mut self.former);
        let pulls = self.pulls(kind);
        if !changes.is_empty() && pulls.last() != Some(&changes) {
            pulls.push(changes);
            pulls.drain(..pulls.len().saturating_sub(MOST_PULLS));
        }
    }

    /// If a text is from before some pull: a row that the text would put back.
    pub(crate) fn missed_by(&mut self, kind: Kind, text: &str) -> Option<String> {
        let pulls = Some(self.pulls(kind)).filter(|pulls| !pulls.is_empty())?;
        let (rows, mut missed) = (kind.rows_changed_by(text, pulls)?, None);
        for changes in pulls.iter().rev() {
            let now = |change: &Change| value(&rows, &change.row, &change.cell);
            let lacks: Vec<_> = changes.iter().filter(|it| now(it) == Some(&it.before)).collect();
            let has: Vec<_> = changes.iter().filter(|it| now(it) == Some(&it.after)).collect();
            if lacks.len() >= has.len().max(1) {
                missed = Some(lacks[0].row.clone());
            } else if has.iter().any(|it| !it.is_return) {
                break;
            }
        }
        missed
    }

    /// This text is in force, so the changes that it takes back were taken back on purpose.
    pub(crate) fn forget_undone(&mut self, kind: Kind, text: &str, dir: &Path) -> Result<(), Error> {
        let pulls = Some(self.pulls(kind)).filter(|pulls| !pulls.is_empty());
        let Some(rows) = pulls.and_then(|pulls| kind.rows_changed_by(text, pulls)) else { return Ok(()) };
        self.forget(kind, dir, |change| value(&rows, &change.row, &change.cell) == Some(&change.before))
    }

    fn forget(&mut self, kind: Kind, dir: &Path, is_void: impl Fn(&Change) -> bool) -> Result<(), Error> {
        let pulls = self.pulls(kind);
        if !pulls.iter().flatten().any(&is_void) {
            return Ok(());
        }
        pulls.iter_mut().for_each(|changes| changes.retain(|change| !is_void(change)));
        pulls.retain(|changes| !changes.is_empty());
        self.write(dir)
    }

    fn pulls(&mut self, kind: Kind) -> &mut Vec<Vec<Change>> {
        match kind {
            Kind::Config => &mut self.config,
            Kind::Customers => &mut self.customers,
        }
    }
}

impl Config {
    /// Says why, if the configuration or this customer file lacks what a pull has brought into the folder.
    pub fn older_copy(&self, customers: &SourceFile) -> Option<String> {
        let mut pulled = Pulled::read(&self.dir);
        Kind::BOTH.into_iter().zip([&self.source, customers]).find_map(|(kind, file)| {
            let row = pulled.missed_by(kind, &file.text)?;
            let path = file.path.display();
            Some(format!(
                "{path} may be an older copy: it takes back a change to {row} that was made elsewhere"
            ))
        })
    }

    /// The digest of the last plan that was pulled into the folder.
    pub fn last_pulled(&self) -> Option<u64> {
        u64::from_str_radix(&Pulled::read(&self.dir).last?, 16).ok()
    }

    /// For nodes that are added or removed on purpose, which takes back any pull that did the opposite.
    pub(crate) fn forget_pulled_nodes(&self, names: &[String]) -> Result<(), Error> {
        Pulled::read(&self.dir).forget(Kind::Config, &self.dir, |change| names.contains(&change.row))
    }

    /// For a machine whose nodes are moved on purpose, perhaps back to where a pull found them.
    pub(crate) fn forget_pulled_moves(&self, host: &str) -> Result<(), Error> {
        let is_moved = |name: &str| self.nodes().any(|node| node.name == name && node.host == host);
        Pulled::read(&self.dir).forget(Kind::Config, &self.dir, |change| {
            is_moved(&change.row) && ["host", "site", "listen"].contains(&&*change.cell)
        })
    }

    /// For when the folder's files have come into force.
    pub(crate) fn forget_undone_pulls(&self) -> Result<(), Error> {
        let (mut pulled, Ok(customers)) = (Pulled::read(&self.dir), self.customers_source()) else {
            return Ok(());
        };
        pulled.forget_undone(Kind::Config, &self.source.text, &self.dir)?;
        pulled.forget_undone(Kind::Customers, &customers.text, &self.dir)
    }
}

fn source_of(text: &str) -> SourceFile {
    SourceFile { path: PathBuf::new(), text: text.into() }
}

fn path(dir: &Path) -> PathBuf {
    dir.join("pulled")
}

/// Empty for an empty cell. The cells of a row that is not there say nothing.
fn value<'a>(rows: &'a Rows, row: &str, cell: &str) -> Option<&'a str> {
    match rows.get(row) {
        Some(cells) => Some(cells.get(cell).map_or("", String::as_str)),
        None => (cell == ROW).then_some(""),
    }
}

/// Hooks and the customer file's name are each folder's own, and are left out.
fn config_rows(mut file: toml::Table) -> Rows {
    let named = |list: Option<toml::Value>, key: &'static str| {
        let list = list.and_then(|list| list.try_into::<Vec<toml::Value>>().ok());
        list.into_iter().flatten().filter_map(move |it| Some((it.get(key)?.as_str()?.to_owned(), it)))
    };
    let nodes = named(file.remove("node"), "name");
    let routers = file.get_mut("exporters").and_then(|it| it.as_table_mut()?.remove("router"));
    let routers = named(routers, "address").map(|(address, it)| (format!("router {address}"), it));
    let empty = || toml::Table::new().into();
    let tables = ["limits", "policy", "exporters"]
        .map(|it| (format!("[{it}]"), file.remove(it).unwrap_or_else(empty)));
    let cells = |table: toml::Value| {
        let mut cells = Cells::new();
        for (key, value) in table.as_table().into_iter().flatten() {
            match value.as_array() {
                Some(list) => cells.extend(list.iter().map(|item| (format!("{key} {item}"), LISTED.into()))),
                None => drop(cells.insert(key.clone(), value.to_string())),
            }
        }
        cells
    };
    nodes.chain(routers).chain(tables).map(|(name, table)| (name, cells(table))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(rows: &str) -> String {
        format!("customer,prefix,host_pps,host_bps\n{}", rows.replace(' ', "\n"))
    }

    fn come_into_force(pulled: &mut Pulled, rows: &str) {
        pulled.forget_undone(Kind::Customers, &file(rows), tempfile::tempdir().unwrap().path()).unwrap();
    }

    fn pull_each(versions: &[&str]) -> Pulled {
        let mut pulled = Pulled::default();
        for pair in versions.windows(2) {
            pulled.note(Kind::Customers, &file(pair[0]), &file(pair[1]));
            come_into_force(&mut pulled, pair[1]);
            pulled = toml::from_str(&toml::to_string(&pulled).unwrap()).unwrap();
        }
        pulled
    }

    fn after_pulls(versions: &[&str]) -> impl FnMut(&str) -> bool + use<> {
        let mut pulled = pull_each(versions);
        move |rows| pulled.missed_by(Kind::Customers, &file(rows)).is_some()
    }

    #[test]
    fn a_copy_from_before_any_pull_is_known_however_it_was_edited() {
        let mut is_older = after_pulls(&["a,10.0.0.1,1k,", "a,10.0.0.1,2k,", "a,10.0.0.1,3k,"]);
        for rows in ["a,10.0.0.1,1k,", "a,10.0.0.1,2k,", "a,10.0.0.1,1k,9G", "b,10.0.0.2,, a,10.0.0.1,1k,"] {
            assert!(is_older(rows), "{rows}");
        }
        assert!(after_pulls(&["a,10.0.0.1 b,10.0.0.2", "a,10.0.0.1"])("a,10.0.0.1,5k b,10.0.0.2"));
    }

    #[test]
    fn a_copy_is_known_however_a_spreadsheet_has_spelt_its_values() {
        assert!(after_pulls(&["a,10.0.0.1,,200G", "a,10.0.0.1,,9G"])("a,10.0.0.1,,2E+11"));
        let [old, new, saved] =
            ["true", "false", "TRUE"].map(|it| format!("customer,prefix,alert_only\na,10.0.0.1,{it}"));
        let mut pulled = Pulled::default();
        pulled.note(Kind::Customers, &old, &new);
        assert!(pulled.missed_by(Kind::Customers, &saved).is_some());
    }

    #[test]
    fn an_edit_of_the_newest_file_is_not_taken_for_a_copy() {
        let mut is_older = after_pulls(&["a,10.0.0.1", "a,10.0.0.1 b,10.0.0.2", "a,10.0.0.1,3k b,10.0.0.2"]);
        for rows in ["a,10.0.0.1,3k b,10.0.0.2", "a,10.0.0.1,4k b,10.0.0.2", "a,10.0.0.1,3k", "b,10.0.0.2"] {
            assert!(!is_older(rows), "{rows}");
        }
    }

    #[test]
    fn a_change_that_the_plan_in_force_lacks_too_is_not_missed() {
        let mut pulled = pull_each(&["a,10.0.0.1", "a,10.0.0.1 b,10.0.0.2", "a,10.0.0.1,3k b,10.0.0.2"]);
        come_into_force(&mut pulled, "a,10.0.0.1,3k");
        assert_eq!(pulled.missed_by(Kind::Customers, &file("a,10.0.0.1,9k")), None);
        assert!(pulled.missed_by(Kind::Customers, &file("a,10.0.0.1")).is_some());
    }

    #[test]
    fn a_value_that_was_put_back_does_not_vouch_for_an_older_copy() {
        let [low, high] = ["a,10.0.0.1,1k b,10.0.0.2", "a,10.0.0.1,9k b,10.0.0.2"];
        let mut is_older = after_pulls(&["a,10.0.0.1,1k", low, high, low]);
        assert!(is_older("a,10.0.0.1,1k c,10.0.0.3") && is_older(high));
        assert!(!is_older(low) && !is_older("a,10.0.0.1,2k b,10.0.0.2"));
    }

    #[test]
    fn an_older_copy_is_known_after_the_folders_own_edit_is_put_back() {
        let [old, low, high] = ["a,10.0.0.1,1k", "a,10.0.0.1,1k b,10.0.0.2", "a,10.0.0.1,9k b,10.0.0.2"];
        let mut pulled = pull_each(&[old, low]);
        come_into_force(&mut pulled, high);
        pulled.note_own(Kind::Customers, &file(low), &file(high));
        pulled.note(Kind::Customers, &file(high), &file(low));
        come_into_force(&mut pulled, low);
        assert!(pulled.missed_by(Kind::Customers, &file(old)).is_some(), "the copy lacks b");
    }

    #[test]
    fn taking_back_either_end_of_a_large_pull_does_not_vouch_for_an_older_copy() {
        let with = |new: std::ops::Range<u32>| {
            new.fold("a,::1".to_owned(), |rows, it| format!("{rows} b,10.0.1.{it}"))
        };
        for left in [100..249, 200..250] {
            let mut is_older = after_pulls(&["a,::1", &with(100..250), &with(left.clone())]);
            assert!(is_older("a,::1,5k"));
            assert!(!is_older(&with(left.start + 2..left.end)));
        }
    }

    #[test]
    fn a_row_that_is_added_again_and_given_its_former_cell_does_not_vouch_for_an_older_copy() {
        for (former, between) in [("5k", ""), ("", "5k")] {
            let with = |cell| format!("a,::1 c,::3 b,::2,{cell}");
            let old = format!("a,::1 b,::2,{former}");
            let mut is_older =
                after_pulls(&[&old, &with(former), "a,::1 c,::3", &with(between), &with(former)]);
            assert!(is_older(&old) && !is_older(&with(former)) && !is_older(&with("7k")));
        }
    }

    #[test]
    fn a_copy_is_known_though_half_of_the_latest_change_has_been_typed_into_it() {
        let mut is_older = after_pulls(&["a,10.0.0.1,1k,1G", "a,10.0.0.1,9k,9G"]);
        assert!(is_older("a,10.0.0.1,9k,1G") && !is_older("a,10.0.0.1,9k,5G"));
        let mut is_older = after_pulls(&["a,::1 b,::2", "a,::1 c,::3"]);
        assert!(is_older("a,::1") && !is_older("a,::1 c,::3,5k"));
    }

    #[test]
    fn an_edit_of_a_router_is_told_from_an_older_copy_of_it() {
        let old = "[[exporters.router]]\naddress = '192.0.2.1'\nname = 'ams'\n";
        let (new, mut pulled) = (format!("{old}sampling_rate = 500\n"), Pulled::default());
        pulled.note(Kind::Config, old, &new);
        let mut renamed = |text: &str| pulled.missed_by(Kind::Config, &text.replace("ams", "ams-1"));
        assert_eq!((renamed(old), renamed(&new)), (Some("router 192.0.2.1".into()), None));
    }

    #[test]
    fn a_router_that_an_earlier_release_noted_as_one_cell_refuses_no_file() {
        let dir = tempfile::tempdir().unwrap();
        let change = r#"row = "[exporters]", cell = 'router { address = "192.0.2.1" }', before = "", after = "listed""#;
        fs::write(path(dir.path()), format!("customers = []\nconfig = [[{{ {change} }}]]\n")).unwrap();
        let (mut pulled, text) = (Pulled::read(dir.path()), "[[exporters.router]]\naddress = '192.0.2.1'\n");
        assert_eq!((pulled.config.len(), pulled.missed_by(Kind::Config, text)), (1, None));
    }

    #[test]
    fn an_older_configuration_is_known_too() {
        let [old, new] = ["[]", "['10.0.0.53']"].map(|list| format!("[policy]\nnever_block = {list}\n"));
        let mut pulled = Pulled::default();
        pulled.note(Kind::Config, &old, &new);
        assert_eq!(pulled.missed_by(Kind::Config, &(old + "budget = 9")), Some("[policy]".into()));
        assert_eq!(pulled.missed_by(Kind::Config, &(new + "budget = 9")), None);
    }
}
