//! A list of who owns which prefixes, as an address database or `bgpq4 -j` writes it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use csv::StringRecord;
use ipnet::IpNet;
use serde::Deserialize;

use super::header::{Column, DELIMITERS, MOST_TITLE_ROWS, check_length, plain};
use super::records::records;
use super::{ANY_PREFIX, is_formula_error, is_struck_out, parse_name};
use crate::{Error, SourceFile, parse_network};

/// What `bgpq4` calls a list that was given no name.
const UNNAMED: &str = "NN";

#[derive(Debug, Default)]
pub struct Owners {
    pub(super) path: PathBuf,
    pub(super) by_prefix: BTreeMap<IpNet, String>,
    /// It includes those whose lists are empty.
    pub(super) named: BTreeSet<String>,
    /// What was in the file and is not used.
    pub(super) notes: Vec<String>,
    /// Its last line has no end.
    pub(super) may_be_cut: bool,
    /// The list is a difference. These rows go, and all others stay unless it gives them away.
    pub(super) gone: Option<BTreeSet<IpNet>>,
    /// For each of bgpq4's lists of a customer, whether it has a prefix of IPv4 and one of IPv6.
    answers: BTreeMap<String, Vec<[bool; 2]>>,
}

impl Owners {
    pub fn parse(source: &SourceFile) -> Result<Self, Error> {
        Self::parse_with(source, None)
    }

    /// With the rows that are `gone`, the list need only have what is new, which may be nothing.
    pub fn parse_with(source: &SourceFile, gone: Option<BTreeSet<IpNet>>) -> Result<Self, Error> {
        let mut owners = Self { path: source.path.clone(), gone, ..Self::default() };
        match source.text.trim_start_matches('\u{feff}') {
            text if text.trim_start().starts_with('{') => owners.read_json(source, text)?,
            text if text.trim().is_empty() => {}
            _ => owners.read_csv(source)?,
        }
        if owners.by_prefix.is_empty() && owners.gone.is_none() {
            return Err(Error::in_file(&source.path, "it gives no prefix an owner"));
        }
        Ok(owners)
    }

    /// Whether a prefix may be missing only because a query failed. bgpq4 is asked once for each family, and then prints an
    /// empty list, which does not say what it was for.
    pub(super) fn may_lack(&self, customer: &str, prefix: IpNet) -> bool {
        self.answers.get(customer).is_some_and(|lists| {
            let answered = lists.iter().filter(|has| has[usize::from(prefix.addr().is_ipv6())]).count();
            lists.contains(&[false; 2]) && answered < lists.len().div_ceil(2)
        })
    }

    fn add(&mut self, customer: String, prefix: &str) -> Result<(), String> {
        let prefix = parse_network(prefix)?;
        if prefix.prefix_len() == 0 {
            return Err(format!("{prefix} is a default route, which would give {customer:?} every address"));
        }
        let first = self.by_prefix.entry(prefix).or_insert_with(|| customer.clone());
        if *first != customer {
            return Err(format!("{prefix} is given to both {first:?} and {customer:?}"));
        }
        self.named.insert(customer);
        Ok(())
    }

    /// Reads any number of objects, each with lists under their customers' names.
    fn read_json(&mut self, source: &SourceFile, text: &str) -> Result<(), Error> {
        #[derive(Deserialize)]
        #[serde(expecting = "an object with a `prefix`")]
        struct Entry {
            prefix: String,
        }
        let failure = |cause: String| Error::in_file(&source.path, cause);
        for lists in serde_json::Deserializer::from_str(text).into_iter::<BTreeMap<String, Vec<Entry>>>() {
            let lists = lists
                .map_err(|error| failure(format!("it is not the whole output of `bgpq4 -j`: {error}")))?;
            for (name, entries) in lists {
                if ["", UNNAMED].contains(&name.trim()) {
                    return Err(failure("a list has no name; give bgpq4 its customer's with -l".into()));
                }
                let customer = parse_name(name.trim()).map_err(failure)?;
                entries.iter().try_for_each(|it| self.add(customer.clone(), &it.prefix)).map_err(failure)?;
                let has =
                    [false, true].map(|is_v6| entries.iter().any(|it| it.prefix.contains(':') == is_v6));
                self.answers.entry(customer.clone()).or_default().push(has);
                self.named.insert(customer);
            }
        }
        Ok(())
    }

    fn read_csv(&mut self, source: &SourceFile) -> Result<(), Error> {
        let missing = "no header was found; it must name the columns `prefix` and either `customer` or `tenant`, \
                       unless the file is the output of `bgpq4 -j`";
        let layout = Layout::find(source).ok_or_else(|| source.error(0, missing))?;
        for read in [layout.owner, layout.prefix].map(|at| &layout.headings[at]) {
            let column = |heading| Column::known(heading).or(is_tenant(heading).then_some(Column::Customer));
            let mut named = layout.headings.iter().filter(|it| column(it) == column(read));
            if let (Some(first), Some(second)) = (named.next(), named.next()) {
                return Err(source.error(
                    layout.offset,
                    format!(
                        "{first:?} and {second:?} head the same column; rename the one that is not to be read"
                    ),
                ));
            }
        }
        self.may_be_cut = !source.text.ends_with(['\r', '\n']);
        let (mut unowned, mut tenants, mut width) = (0, BTreeMap::new(), None);
        for record in records(source, layout.delimiter) {
            let (span, record) = record?;
            let (text, failure) =
                (&source.text[span.clone()], |cause: String| source.error(span.start, cause));
            let [customer, prefix] =
                [layout.owner, layout.prefix].map(|at| record.get(at).unwrap_or_default().trim());
            let prefix = without_depth(prefix);
            let is_title = span.start < layout.offset && parse_network(prefix).is_err();
            let is_comment = record[0]
                .trim()
                .strip_prefix('#')
                .is_some_and(|rest| rest.starts_with(' ') || prefix.is_empty() || is_struck_out(prefix));
            let starts_with_notes = layout.owner != 0 && layout.prefix != 0;
            let is_blank = record.iter().all(|cell| cell.trim().is_empty());
            if text.contains(['\r', '\n']) && layout.hides_a_row(text, prefix) {
                return Err(failure("a quote is left open, and takes in the lines below".into()));
            } else if is_comment && starts_with_notes && parse_network(prefix).is_ok() {
                return Err(failure(super::comment_or_note(record[0].trim())));
            } else if is_title || is_comment || is_blank || prefix == ANY_PREFIX || record == layout.headings
            {
                continue;
            } else if record.len() > layout.headings.len() {
                let (cells, columns) = (record.len(), layout.headings.len());
                return Err(failure(format!(
                    "{cells} cells are under {columns} headings; a value that holds the separator needs quotes"
                )));
            } else if is_formula_error(customer) {
                return Err(failure(format!(
                    "{customer:?} may be a formula's error; write ' before it if it is a name"
                )));
            } else if let Err(cause) = check_length(prefix, &layout.headings, &record) {
                return Err(failure(cause));
            } else if let Err(cause) = layout.check_width(&record, &mut width) {
                return Err(failure(cause));
            } else if !customer.is_empty() {
                let tenant = Vec::from_iter(
                    layout
                        .tenant_marks
                        .iter()
                        .map(|at| record.get(*at).unwrap_or_default().trim().to_owned()),
                );
                if *tenants.entry(customer.to_owned()).or_insert_with(|| tenant.clone()) != tenant {
                    return Err(failure(format!(
                        "two tenants are named {customer:?}, and would be one customer; rename one"
                    )));
                }
                parse_name(customer).and_then(|name| self.add(name, prefix)).map_err(failure)?;
            } else if layout.has_tenants {
                let is_cut = self.may_be_cut && span.end >= source.text.len();
                if !prefix.is_empty() && !is_cut {
                    parse_network(prefix).map_err(failure)?;
                }
                unowned += 1;
            } else {
                return Err(failure("the customer is empty".into()));
            }
        }
        let settings = layout
            .headings
            .iter()
            .filter_map(Column::known)
            .filter(|it| !matches!(it, Column::Customer | Column::Prefix));
        self.notes.extend(
            settings.filter_map(Column::name).map(|name| format!("the list's column {name} is not read")),
        );
        self.notes
            .extend((unowned > 0).then(|| format!("prefixes that have no tenant are left out ({unowned})")));
        Ok(())
    }
}

fn is_tenant(heading: &str) -> bool {
    heading.trim().eq_ignore_ascii_case("tenant")
}

/// Some versions of NetBox show a prefix's depth with bullets.
fn without_depth(prefix: &str) -> &str {
    prefix.trim_matches(|c: char| c == '•' || c.is_whitespace())
}

/// Where a table has its owners and its prefixes.
struct Layout {
    delimiter: u8,
    offset: usize,
    headings: StringRecord,
    owner: usize,
    prefix: usize,
    /// It is NetBox's, where a prefix need have no owner.
    has_tenants: bool,
    /// The columns that tell two tenants of one name apart.
    tenant_marks: Vec<usize>,
}

impl Layout {
    fn find(source: &SourceFile) -> Option<Self> {
        DELIMITERS.into_iter().find_map(|delimiter| {
            records(source, delimiter).take(MOST_TITLE_ROWS).map_while(Result::ok).find_map(
                |(span, headings)| {
                    let place = |column| headings.iter().position(|it| Column::known(it) == Some(column));
                    let tenant = headings.iter().position(is_tenant);
                    let (customer, prefix) = (place(Column::Customer), place(Column::Prefix)?);
                    let (owner, has_tenants) = (customer.or(tenant)?, customer.is_none());
                    let is_mark = |at: &usize| {
                        has_tenants && ["tenant_group", "tenant_id"].contains(&&*plain(&headings[*at]))
                    };
                    let tenant_marks = (0..headings.len()).filter(is_mark).collect();
                    Some(Self {
                        delimiter,
                        offset: span.start,
                        headings,
                        owner,
                        prefix,
                        has_tenants,
                        tenant_marks,
                    })
                },
            )
        })
    }

    /// A separator that lacks its quotes moves the cells after it. If that moves the prefix, or makes too many cells, it shows.
    /// Otherwise it shows only in a line that is wider than the others, whose `width` this notes.
    fn check_width(&self, record: &StringRecord, width: &mut Option<usize>) -> Result<(), String> {
        let may_hide = self.prefix < self.owner && self.owner + 1 < self.headings.len();
        match *width.get_or_insert(record.len()) {
            first if may_hide && first != record.len() => Err(format!(
                "this line has {} cells and the first has {first}; give every line all of its cells, and quote a value \
                 that holds the separator",
                record.len()
            )),
            _ => Ok(()),
        }
    }

    /// Whether the quotes of a record with this prefix are left open, or hold a line that has another prefix in that column.
    fn hides_a_row(&self, text: &str, prefix: &str) -> bool {
        let unquoted = text.replace('"', "");
        let cells = unquoted.split(['\r', '\n']).filter_map(|line| {
            line.split(char::from(self.delimiter)).nth(self.prefix).filter(|cell| *cell != line)
        });
        text.matches('"').count() % 2 == 1
            || cells.map(without_depth).any(|cell| cell != prefix && parse_network(cell).is_ok())
    }
}
