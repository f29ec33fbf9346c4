//! The table of rows, and its index for the longest match.
//!
//! Half a million rows change ten times a second, and thousands of nodes each hold them. So versions share what has not
//! changed, and a change costs in proportion to the rows inside its prefix. The rows that differ only in their prefix share
//! their [`Cells`], and a node makes a whole [`Row`] only of those that it asks for.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::net::IpAddr;
use std::ops::Index;
use std::sync::{Arc, OnceLock};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ranges::{Runs, flatten, number};
use crate::slots::Slots;
use crate::{Changes, EVERYWHERE, Paged, Ranges, Row, RowsPrint, outermost, print_of};

/// Names a row in one plan. It says nothing of the row's position, and differs from node to node.
pub type RowId = u32;

/// The owner of an address that no row covers.
pub const NO_ROW: RowId = RowId::MAX;

/// Beyond this many changed prefixes, it is quicker to index all addresses again.
const MOST_REGIONS: usize = 20_000;

/// The widest of some changed prefixes, or all addresses if those are many.
pub fn regions(changed: impl IntoIterator<Item = IpNet>) -> Vec<IpNet> {
    Some(outermost(changed)).filter(|all| all.len() <= MOST_REGIONS).unwrap_or(EVERYWHERE.into())
}

/// A row without its prefix. Most customers have the same settings as many others.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Cells<S = Row> {
    print: u64,
    pub(crate) customer: Box<str>,
    pub(crate) settings: Arc<S>,
}

impl<S> Cells<S> {
    /// A digest of the row that has them on a prefix.
    pub(crate) fn print_at(&self, prefix: IpNet) -> u64 {
        let seed = self.print ^ u64::from(prefix.prefix_len()) ^ u64::from(prefix.max_prefix_len()) << 8;
        xxh3_64_with_seed(&number(prefix.addr()).to_le_bytes(), seed)
    }
}

impl<S> Hash for Cells<S> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.print.hash(hasher);
    }
}

/// A row as the table holds it.
#[derive(Clone, Debug)]
pub struct Entry {
    pub prefix: IpNet,
    /// The narrowest other row that holds it.
    parent: RowId,
    cells: Arc<Cells>,
    row: OnceLock<Arc<Row>>,
}

impl Entry {
    /// It stays in memory from now on.
    #[inline]
    pub fn row(&self) -> &Row {
        self.row.get_or_init(|| self.to_row().into())
    }

    pub fn to_row(&self) -> Row {
        Row { customer: self.customer().into(), prefix: self.prefix, ..self.cells().clone() }
    }

    /// The row with no customer and no true prefix, which takes no further memory.
    #[inline]
    pub fn cells(&self) -> &Row {
        &self.cells.settings
    }

    pub fn customer(&self) -> &str {
        &self.cells.customer
    }

    /// Its part of a [plan's](crate::Plan::footprint).
    pub fn footprint(&self) -> usize {
        4 * self.customer().len() + self.cells().footprint()
    }

    fn print(&self) -> u64 {
        self.cells.print_at(self.prefix)
    }
}

/// Rows to put and to remove, as they travel and are stored.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RowChanges {
    settings: Vec<Row>,
    /// A customer, and a place in `settings`.
    cells: Vec<(Box<str>, u32)>,
    /// In order of prefix, each with a place in `cells`.
    rows: Changes<IpNet, u32>,
}

impl RowChanges {
    /// They must be in order. `unpack` undoes what [`Self::into_rows`] has made of their settings.
    pub(crate) fn of<'a, S: Eq + Hash + 'a>(
        rows: impl Iterator<Item = (IpNet, Option<&'a Arc<Cells<S>>>)>,
        unpack: impl Fn(&S) -> Row,
    ) -> Self {
        let (mut settings, mut cells) = (Numbers::new(), Numbers::new());
        let rows = rows.map(|(prefix, its)| (prefix, its.map(|it| cells.of(it)))).collect();
        let cells = cells.into_values().map(|it| (it.customer.clone(), settings.of(&*it.settings))).collect();
        Self { settings: settings.into_values().map(unpack).collect(), cells, rows }
    }

    /// In order, and each prefix once.
    pub(crate) fn into_rows<S>(
        self,
        mut pack: impl FnMut(Row) -> S,
    ) -> impl Iterator<Item = (IpNet, Option<Arc<Cells<S>>>)> {
        let Self { settings, cells, mut rows } = self;
        // Those of a damaged plan need not be as they were written.
        rows.iter_mut().for_each(|(prefix, _)| *prefix = prefix.trunc());
        rows.sort_unstable_by_key(|(prefix, _)| *prefix);
        rows.dedup_by_key(|(prefix, _)| *prefix);
        let settings = Vec::from_iter(settings.into_iter().map(|row| (print_of(&row), Arc::new(pack(row)))));
        let cells = Vec::from_iter(cells.into_iter().map(|(customer, at)| {
            let (print, settings) = settings.get(at as usize)?.clone();
            Some(Arc::new(Cells { print: xxh3_64_with_seed(customer.as_bytes(), print), customer, settings }))
        }));
        rows.into_iter().map(move |(prefix, at)| (prefix, at.and_then(|at| cells.get(at as usize)?.clone())))
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Each prefix, with the customer that it is to have.
    pub fn owners(&self) -> impl Iterator<Item = (IpNet, Option<&str>)> {
        self.rows
            .iter()
            .map(|(prefix, at)| (*prefix, at.and_then(|at| Some(&*self.cells.get(at as usize)?.0))))
    }
}

/// Numbers distinct values from zero, in the order in which they come.
struct Numbers<T>(foldhash::HashMap<T, u32>);

impl<T: Eq + Hash> Numbers<T> {
    fn new() -> Self {
        Self(Default::default())
    }

    fn of(&mut self, value: T) -> u32 {
        let next = self.0.len() as u32;
        *self.0.entry(value).or_insert(next)
    }

    fn into_values(self) -> impl Iterator<Item = T> {
        let mut all = Vec::from_iter(self.0);
        all.sort_unstable_by_key(|(_, number)| *number);
        all.into_iter().map(|(value, _)| value)
    }
}

impl FromIterator<(IpNet, Option<Row>)> for RowChanges {
    fn from_iter<I: IntoIterator<Item = (IpNet, Option<Row>)>>(changes: I) -> Self {
        let (mut settings, mut cells) = (Numbers::new(), Numbers::new());
        let mut place = |mut row: Row| {
            let customer = std::mem::take(&mut row.customer).into();
            cells.of((customer, settings.of(Row { prefix: IpNet::default(), ..row })))
        };
        let mut rows =
            Vec::from_iter(changes.into_iter().map(|(prefix, row)| (prefix.trunc(), row.map(&mut place))));
        rows.sort_by_key(|(prefix, _)| *prefix);
        Self { settings: settings.into_values().collect(), cells: cells.into_values().collect(), rows }
    }
}

/// In order of prefix.
#[derive(Clone)]
pub struct Rows {
    /// A row's page is copied whenever the row changes, so a page that two versions share has the same rows in both.
    order: Paged<IpNet, RowId>,
    slots: Slots<Entry>,
    owners: Ranges<RowId>,
    /// How many rows each customer has.
    names: Paged<Arc<str>, usize>,
    /// The sum of the entries' prints.
    print: u64,
    pub(crate) ownership: RowsPrint,
}

impl Default for Rows {
    fn default() -> Self {
        let (order, slots, names, print, ownership) = Default::default();
        Self { order, slots, owners: Ranges::new(NO_ROW), names, print, ownership }
    }
}

impl Rows {
    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// It keeps every row in memory. [`Self::entries`] does not.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Row> + Clone {
        self.entries().map(Entry::row)
    }

    pub fn with_ids(&self) -> impl DoubleEndedIterator<Item = (&Row, RowId)> + Clone {
        self.order.values().map(|id| (self.entry(*id).row(), *id))
    }

    pub fn entries(&self) -> impl DoubleEndedIterator<Item = &Entry> + Clone {
        self.order.values().map(|id| self.entry(*id))
    }

    pub fn to_vec(&self) -> Vec<Row> {
        self.entries().map(Entry::to_row).collect()
    }

    #[inline]
    pub fn entry(&self, id: RowId) -> &Entry {
        self.slots.get(id)
    }

    /// The row with just this prefix.
    pub fn get(&self, prefix: IpNet) -> Option<&Entry> {
        self.around(prefix).filter(|it| it.prefix == prefix)
    }

    #[inline]
    pub(crate) fn owner(&self, address: IpAddr) -> Option<RowId> {
        Some(self.owners.get(address)).filter(|row| *row != NO_ROW)
    }

    #[inline]
    pub(crate) fn covering(&self, target: IpNet) -> Option<RowId> {
        let parent = |id: &RowId| Some(self.entry(*id).parent).filter(|it| *it != NO_ROW);
        std::iter::successors(self.owner(target.network()), parent)
            .find(|id| self.entry(*id).prefix.prefix_len() <= target.prefix_len())
    }

    /// The narrowest row that holds the whole of a target.
    #[inline]
    pub fn around(&self, target: IpNet) -> Option<&Entry> {
        self.covering(target).map(|id| self.entry(id))
    }

    fn ids_inside(&self, target: IpNet) -> impl Iterator<Item = (IpNet, RowId)> + Clone {
        let target = target.trunc();
        self.order.from_key(&target).copied().take_while(move |(prefix, _)| target.contains(prefix))
    }

    /// The rows whose prefixes lie inside a target or equal it, each before those nested in it.
    pub fn inside(&self, target: IpNet) -> impl Iterator<Item = &Entry> + Clone {
        self.ids_inside(target).map(|(_, id)| self.entry(id))
    }

    /// Who owns each address of a region.
    pub(crate) fn runs(&self, region: IpNet) -> Runs<RowId> {
        flatten(region, self.ids_inside(region), self.covering(region).unwrap_or(NO_ROW))
    }

    /// The names that have rows, in order.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.names.iter().map(|(name, _)| &**name)
    }

    pub fn count_of(&self, customer: &str) -> usize {
        self.names.get(customer).copied().unwrap_or(0)
    }

    /// A digest of all that the rows say.
    pub fn print(&self) -> u64 {
        self.print
    }

    /// The rows that differ, in order, as an earlier table has them and as this one does. It is quick if one of the two was
    /// made from the other by changes, and otherwise goes through both.
    pub fn differing<'a>(
        &'a self,
        earlier: &'a Self,
    ) -> impl Iterator<Item = (IpNet, [Option<&'a Entry>; 2])> {
        let pairs = self.order.unshared(&earlier.order);
        let pairs = pairs.map(|(prefix, [was, is])| {
            (*prefix, [was.map(|id| earlier.entry(*id)), is.map(|id| self.entry(*id))])
        });
        pairs.filter(|(_, [was, is])| was.map(|it| &it.cells) != is.map(|it| &it.cells))
    }

    /// Equal tables give equal bytes, however they were made.
    pub fn changes_since(&self, earlier: &Self) -> RowChanges {
        RowChanges::of(
            self.differing(earlier).map(|(prefix, [_, is])| (prefix, is.map(|it| &it.cells))),
            Row::clone,
        )
    }

    pub(crate) fn apply(&mut self, changes: RowChanges) {
        let rows = changes.into_rows(|row| row).map(|(prefix, cells)| {
            (prefix, cells.map(|cells| Entry { prefix, parent: NO_ROW, cells, row: OnceLock::new() }))
        });
        if self.is_empty() {
            return self.fill(rows.filter_map(|(_, entry)| entry));
        }
        let reshaped =
            Vec::from_iter(rows.filter_map(|(prefix, entry)| self.put(prefix, entry).then_some(prefix)));
        regions(reshaped).into_iter().for_each(|region| self.reindex(region));
    }

    fn fill(&mut self, sorted: impl Iterator<Item = Entry>) {
        *self = Self::default();
        let ids = sorted.map(|entry| (entry.prefix, self.slots.add(entry)));
        self.order = Paged::from_sorted(ids);
        let mut names = foldhash::HashMap::<&str, usize>::default();
        for entry in self.order.values().map(|id| self.slots.get(*id)) {
            *names.entry(entry.customer()).or_default() += 1;
            self.print = self.print.wrapping_add(entry.print());
            self.ownership = self.ownership.toggled(entry.customer(), entry.prefix);
        }
        self.names = Paged::from_sorted(
            BTreeMap::from_iter(names).into_iter().map(|(name, rows)| (name.into(), rows)),
        );
        EVERYWHERE.into_iter().for_each(|region| self.reindex(region));
    }

    /// Says whether the prefix has come or gone. Its addresses must then be indexed.
    fn put(&mut self, prefix: IpNet, new: Option<Entry>) -> bool {
        let id = self.order.get(&prefix).copied();
        let old = id.map(|id| self.entry(id).clone());
        for (entry, step) in old.iter().map(|it| (it, -1)).chain(new.iter().map(|it| (it, 1))) {
            self.print = self.print.wrapping_add(entry.print().wrapping_mul(step as u64));
            if old.as_ref().map(Entry::customer) != new.as_ref().map(Entry::customer) {
                self.ownership = self.ownership.toggled(entry.customer(), prefix);
                match self.count_of(entry.customer()).saturating_add_signed(step) {
                    0 => self.names.remove(entry.customer()),
                    rows => self.names.insert(entry.customer().into(), rows),
                };
            }
        }
        let is_reshaped = old.is_some() != new.is_some();
        match (id.zip(old), new) {
            (Some((id, Entry { parent, .. })), Some(new)) => {
                *self.slots.get_mut(id) = Entry { parent, ..new };
                self.order.insert(prefix, id);
            }
            (Some((id, _)), None) => {
                self.slots.remove(id);
                self.order.remove(&prefix);
            }
            (None, Some(new)) => _ = self.order.insert(prefix, self.slots.add(new)),
            (None, None) => {}
        }
        is_reshaped
    }

    /// Finds the owners of a region's addresses and the parents of its rows. It does not read the index, which is outdated.
    fn reindex(&mut self, region: IpNet) {
        let mut wider = std::iter::successors(region.supernet(), IpNet::supernet);
        let around = wider.find_map(|prefix| self.order.get(&prefix).copied()).unwrap_or(NO_ROW);
        let (inside, mut enclosing) = (Vec::from_iter(self.ids_inside(region)), Vec::<(IpNet, RowId)>::new());
        for &(prefix, id) in &inside {
            while enclosing.pop_if(|(wider, _)| !wider.contains(&prefix)).is_some() {}
            let parent = enclosing.last().map_or(around, |(_, id)| *id);
            if self.entry(id).parent != parent {
                self.slots.get_mut(id).parent = parent;
            }
            enclosing.push((prefix, id));
        }
        self.owners.paint(region, &flatten(region, inside.into_iter(), around));
    }
}

/// By position, which takes a step for each page before it.
impl Index<usize> for Rows {
    type Output = Row;

    fn index(&self, position: usize) -> &Row {
        self.entry(self.order.iter().nth(position).expect("there are so many rows").1).row()
    }
}

impl<'a> IntoIterator for &'a Rows {
    type Item = &'a Row;
    type IntoIter = Box<dyn Iterator<Item = &'a Row> + Send + 'a>;

    fn into_iter(self) -> Self::IntoIter {
        Box::new(self.iter())
    }
}

impl PartialEq for Rows {
    fn eq(&self, other: &Self) -> bool {
        self.print == other.print && self.differing(other).next().is_none()
    }
}

impl Eq for Rows {}

impl fmt::Debug for Rows {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.entries().map(Entry::to_row)).finish()
    }
}
