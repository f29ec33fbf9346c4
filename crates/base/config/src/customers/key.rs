//! What tells one row of the customer file from every other.

use std::fmt;

use csv::StringRecord;
use ipnet::IpNet;

use super::header::{Column, Header};
use super::{is_filler, name_of};
use crate::parse_network;

/// What stands for the prefix in a row that gives a customer's defaults.
pub(super) const ANY_PREFIX: &str = "*";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RowKey {
    /// This customer's row whose prefix is `*`.
    Defaults(String),
    Prefix(IpNet),
}

impl RowKey {
    /// Reads the prefix's cell in one of a customer's rows.
    pub fn parse(customer: &str, prefix: &str) -> Result<Self, String> {
        match prefix.trim() {
            ANY_PREFIX => Ok(Self::Defaults(customer.into())),
            prefix => parse_network(prefix).map(Self::Prefix),
        }
    }

    /// `None` for a comment, and for a row that cannot be read.
    pub(super) fn of(record: &StringRecord, header: &Header) -> Option<Self> {
        let key = match record.get(header.place(Column::Prefix))?.trim() {
            ANY_PREFIX => Self::Defaults(name_of(record, header)?),
            prefix => Self::Prefix(parse_network(prefix).ok()?),
        };
        (!is_filler(record, header)).then_some(key)
    }

    /// What its row has under `prefix`.
    pub fn cell(&self) -> String {
        self.prefix().map_or(ANY_PREFIX.into(), |prefix| prefix.to_string())
    }

    pub fn prefix(&self) -> Option<IpNet> {
        match self {
            Self::Defaults(_) => None,
            Self::Prefix(prefix) => Some(*prefix),
        }
    }
}

impl From<IpNet> for RowKey {
    fn from(prefix: IpNet) -> Self {
        Self::Prefix(prefix)
    }
}

impl fmt::Display for RowKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Defaults(customer) => write!(f, "the {ANY_PREFIX} row of {customer}"),
            Self::Prefix(prefix) => prefix.fmt(f),
        }
    }
}
