//! Who owns an address.

use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::v060::model::{Action, Escalation, Level, Limit, Limits, Place, Recount};

/// A row's position in one version of the customer file, sorted by prefix.
pub(crate) type RowId = u32;

/// A row of the customer file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Row {
    pub(crate) customer: String,
    pub(crate) prefix: IpNet,
    pub(crate) limits: Limits,
    /// What a rule does to the traffic that it matches.
    pub(crate) action: Action,
    /// Floods are reported and not blocked.
    pub(crate) alert_only: bool,
    /// Automatic rules match whole protocols and signatures, and nothing finer.
    pub(crate) by_protocol: bool,
    /// The floods for which the customer accepts a diversion, or a blackhole route.
    pub(crate) escalation: Escalation,
}

impl Row {
    /// The target at `level` that holds `address`. It is never wider than the row.
    pub(crate) fn target(&self, level: Level, address: IpAddr) -> IpNet {
        match level {
            Level::Host | Level::Outbound => address.into(),
            Level::Subnet if subnet_of(address).prefix_len() > self.prefix.prefix_len() => subnet_of(address),
            Level::Subnet | Level::Prefix | Level::Customer | Level::Unlisted => self.prefix,
        }
    }

    /// The same, from only the limits that somebody chose. Only traffic over this limit may be blocked.
    pub(crate) fn chosen_limit(&self, target: IpNet) -> Limit {
        self.tightest(target, Limits::chosen)
    }

    fn tightest(&self, target: IpNet, limit: fn(&Limits, Level) -> Limit) -> Limit {
        (Level::ALL.into_iter())
            .filter(|level| self.target(*level, target.addr()) == target)
            .map(|level| limit(&self.limits, level))
            .reduce(Limit::tighter)
            .unwrap_or_else(|| limit(&self.limits, Level::Prefix))
    }
}

/// The /24 or /48 that holds an address.
pub(crate) fn subnet_of(address: IpAddr) -> IpNet {
    IpNet::new_assert(address, if address.is_ipv4() { 24 } else { 48 }).trunc()
}

/// The customer file. Two are equal if their rows are.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Customers {
    rows: Vec<Row>,
    /// The places that were chosen by load, in order of row.
    pub(crate) places: Vec<Place>,
    pub(crate) recounts: Arc<Vec<Recount>>,
    pub(crate) eras: Arc<Vec<crate::v060::model::Era>>,
}

impl Customers {
    pub(crate) fn rows(&self) -> &[Row] {
        &self.rows
    }

    pub(crate) fn row(&self, id: RowId) -> &Row {
        &self.rows[id as usize]
    }

    /// The narrowest row that holds the whole of `target`.
    pub(crate) fn covering(&self, target: IpNet) -> Option<RowId> {
        let mut around = std::iter::successors(Some(target.trunc()), IpNet::supernet);
        around
            .find_map(|net| self.rows.binary_search_by_key(&net, |row| row.prefix).ok())
            .map(|at| at as RowId)
    }

    /// The row that [`Self::covering`] names.
    pub(crate) fn row_around(&self, target: IpNet) -> Option<&Row> {
        self.covering(target).map(|id| self.row(id))
    }

    pub(crate) fn chosen_place(&self, row: IpNet) -> Option<&Place> {
        self.places.binary_search_by_key(&row, Place::row).ok().map(|at| &self.places[at])
    }

    /// The rows whose prefixes lie inside `target` or equal it, each before those nested in it.
    pub(crate) fn inside(&self, target: IpNet) -> impl Iterator<Item = &Row> {
        let target = target.trunc();
        let first = self.rows.partition_point(|row| row.prefix < target);
        self.rows[first..].iter().take_while(move |row| target.contains(&row.prefix))
    }
}

impl PartialEq for Customers {
    fn eq(&self, other: &Self) -> bool {
        self.rows == other.rows
    }
}

impl Eq for Customers {}

impl From<Vec<Row>> for Customers {
    /// The rows' prefixes must be distinct. Their host bits are cleared.
    fn from(mut rows: Vec<Row>) -> Self {
        rows.shrink_to_fit();
        rows.iter_mut().for_each(|row| row.prefix = row.prefix.trunc());
        rows.sort_unstable_by_key(|row| row.prefix);
        Self { rows, places: Vec::new(), recounts: Arc::default(), eras: Arc::default() }
    }
}
