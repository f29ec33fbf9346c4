//! Which customers a route belongs to, by the `community` and `origin_as` of their `*` rows.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, ensure};
use floodwall_config::{BGP_HEADINGS, Cells};
use floodwall_enforcer::Announcement;
use floodwall_model::Community;

/// RFC 7999.
const BLACKHOLE: Community = Community::Standard([65535, 666]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Tag {
    Community(Community),
    Origin(u32),
}

pub(super) struct Claims<'a> {
    by_tag: BTreeMap<Tag, Vec<&'a str>>,
    pub(super) customers: BTreeSet<&'a str>,
}

impl<'a> Claims<'a> {
    pub(super) fn read(defaults: &'a BTreeMap<String, Cells>) -> Result<Self> {
        let mut claims = Self { by_tag: BTreeMap::new(), customers: BTreeSet::new() };
        for (customer, cells) in defaults {
            let [communities, origins] = BGP_HEADINGS
                .map(|heading| cells.get(heading).into_iter().flat_map(|it| it.split_whitespace()));
            for tag in communities.map(|it| it.parse().map(Tag::Community)).chain(origins.map(parse_origin)) {
                let tag = tag.map_err(|why| anyhow!("in the * row of {customer:?}, {why}"))?;
                claims.by_tag.entry(tag).or_default().push(customer);
                claims.customers.insert(customer);
            }
        }
        ensure!(
            !claims.customers.is_empty(),
            "no * row of the plan in force has a `community` or an `origin_as`"
        );
        Ok(claims)
    }

    /// A default route or a blackhole is nobody's.
    pub(super) fn of(&self, route: &Announcement) -> impl Iterator<Item = &'a str> {
        let is_owned = route.prefix.prefix_len() > 0 && !route.communities.contains(&BLACKHOLE);
        let tags =
            route.communities.iter().copied().map(Tag::Community).chain(route.origin_as.map(Tag::Origin));
        tags.filter(move |_| is_owned).filter_map(|tag| self.by_tag.get(&tag)).flatten().copied()
    }
}

fn parse_origin(text: &str) -> Result<Tag, String> {
    let number = text.strip_prefix("AS").or(text.strip_prefix("as")).unwrap_or(text);
    number.parse().map(Tag::Origin).map_err(|_| format!("`{text}` is not an AS number such as 64500"))
}
