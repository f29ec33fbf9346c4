//! The unicast prefixes at which GoBGP may hold a route of ours.
//!
//! Routers can fill its unicast tables with a million routes, so a reading asks only about these prefixes. Routes that an
//! earlier process left are found by one search of the whole tables, for which no reading and no block waits long.

use std::collections::BTreeMap;
use std::time::Duration;

use ipnet::IpNet;
use tokio::task::JoinSet;
use tonic::Status;

use super::gobgp::Gobgp;

/// A reading waits this long for a search that it begins, which is enough unless routers have filled the tables.
const SHORT_SEARCH: Duration = Duration::from_millis(200);
/// An update that has timed out can still be carried out, so a prefix is forgotten only after so many readings without a route.
const EMPTY_READINGS: u8 = 30;

#[derive(Default)]
pub(super) struct Lookups {
    /// Each with the number of readings in a row that have found no route of ours there.
    prefixes: BTreeMap<IpNet, u8>,
    search: JoinSet<Result<Vec<IpNet>, Status>>,
    is_whole: bool,
}

impl Lookups {
    /// Whether no route of ours can be anywhere else.
    pub(super) fn is_whole(&self) -> bool {
        self.is_whole
    }

    pub(super) fn add(&mut self, prefixes: impl IntoIterator<Item = IpNet>) {
        self.prefixes.extend(prefixes.into_iter().map(|it| (it, 0)));
    }

    /// The prefixes that the next reading must ask about. Cancelling it loses nothing.
    pub(super) async fn due(&mut self, gobgp: &Gobgp) -> Result<Vec<IpNet>, Status> {
        let mut ended = self.search.try_join_next();
        if ended.is_none() && !self.is_whole && self.search.is_empty() {
            self.search.spawn(gobgp.another().search_unicast());
            ended = tokio::time::timeout(SHORT_SEARCH, self.search.join_next()).await.unwrap_or(None);
        }
        if let Some(found) = ended {
            self.add(found.expect("a panic ends the process")?);
            self.is_whole = true;
        }
        Ok(self.prefixes.keys().copied().collect())
    }

    pub(super) fn handle_reading(&mut self, has_route: impl Fn(IpNet) -> bool) {
        self.prefixes.retain(|prefix, empty| {
            *empty = if has_route(*prefix) { 0 } else { *empty + 1 };
            *empty < EMPTY_READINGS
        });
    }
}
