//! The cells of a `*` row by which a sync finds the customer's routes. To a plan they are notes.

use floodwall_model::Community;

use super::edit::filled_cells;
use super::header::Header;
use super::{Cells, RowKey, listed, parse_community};
use crate::{Error, SourceFile};

pub(super) const HEADINGS: [&str; 2] = ["community", "origin_as"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RouteTag {
    Community(Community),
    Origin(u32),
}

/// Reads each word of those cells. The headings are in their plain form.
pub fn route_tags(cells: &Cells) -> impl Iterator<Item = Result<RouteTag, String>> {
    let [communities, origins] = HEADINGS.map(|it| cells.get(it).into_iter().flat_map(|cell| listed(cell)));
    // Leading zeros are a sign of a time only in three parts.
    let standard = |word: &str| word.parse().ok().filter(|it| matches!(it, Community::Standard(_)));
    let communities = communities.map(move |word| standard(word).map_or_else(|| parse_community(word), Ok));
    communities.map(|it| it.map(RouteTag::Community)).chain(origins.map(parse_origin))
}

fn parse_origin(word: &str) -> Result<RouteTag, String> {
    let number = word.strip_prefix("AS").or(word.strip_prefix("as")).unwrap_or(word);
    number.parse().map(RouteTag::Origin).map_err(|_| format!("`{word}` is not an AS number such as 64500"))
}

/// Warns of such cells that do nothing: each that cannot be read, and each heading's first in a prefix's row.
pub fn idle_route_tags(source: &SourceFile) -> Result<Vec<String>, Error> {
    let (header, records) = Header::find(source)?;
    let names = header.plain_names();
    let mut unnamed = Vec::from(HEADINGS);
    let mut warnings = Vec::new();
    for record in records.take_while(|_| names.iter().any(|it| HEADINGS.contains(&it.as_str()))) {
        let (span, record) = record?;
        let cells = || filled_cells(&names, &record).filter(|it| HEADINGS.contains(&it.0.as_str()));
        match cells().next().and_then(|_| RowKey::of(&record, &header)) {
            Some(RowKey::Defaults(name)) => warnings.extend(
                route_tags(&cells().collect())
                    .filter_map(Result::err)
                    .map(|why| format!("in the * row of {name:?}, {why}")),
            ),
            Some(RowKey::Prefix(_)) => {
                for heading in unnamed.extract_if(.., |heading| cells().any(|it| it.0 == *heading)) {
                    let hint =
                        if heading == "community" { "; a row's routes get its `communities`" } else { "" };
                    let line = source.line(span.start);
                    warnings.push(format!(
                        "the column {heading:?} is read only in * rows, and not on line {line}{hint}"
                    ));
                }
            }
            None => {}
        }
    }
    Ok(warnings)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_may_be_written_as_that_of_communities_is() {
        let cells =
            [("community".into(), "64500:2, 64500:03;1:2:3".into()), ("origin_as".into(), "AS1,2".into())];
        assert_eq!(route_tags(&cells.into()).map(Result::unwrap).count(), 5);
    }

    #[test]
    fn a_cell_that_does_nothing_is_named() {
        let text = "customer,prefix,Community,Origin AS\na,*,64500:20:00,1\na,10.0.0.0/8,1:1,\na,11.0.0.0/8,1:1,\nb,*,1:2,AS-B\n";
        let warnings =
            idle_route_tags(&SourceFile { path: "customers.csv".into(), text: text.into() }).unwrap();
        let said = ["looks like a time", "not on line 3", "`AS-B` is not an AS number"];
        assert!(
            warnings.len() == 3 && warnings.iter().zip(said).all(|(all, part)| all.contains(part)),
            "{warnings:?}"
        );
    }
}
