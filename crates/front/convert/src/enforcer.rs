//! The rules that an enforcer of 0.7.0 saved.

use floodwall_model::Filter;
use floodwall_wire::veto::Vetoes;
use redb::WriteTransaction;

use crate::tables::{Result, decode, encode, rewrite};
use crate::unchanged::same;
use crate::v070::{self, model::Time};

pub(crate) type Saved<Filter, Vetoes> = (u64, Vec<(Filter, Option<Time>)>, Vetoes);

pub(crate) fn convert(transaction: &WriteTransaction) -> Result {
    rewrite::<()>(transaction, "rules", |bytes| {
        let old: Saved<v070::model::Filter, v070::wire::veto::Vetoes> = decode(bytes)?;
        Ok(encode(&same::<Saved<Filter, Vetoes>>(&old)))
    })
}
