//! The rules that an enforcer of 0.6.0 saved.

use floodwall_model::{Filter, Time};
use floodwall_wire::veto::Vetoes;
use redb::WriteTransaction;

use crate::tables::{Result, decode, encode, rewrite};
use crate::unchanged::same;
use crate::v060;

type Saved<Filter, Vetoes> = (u64, Vec<(Filter, Option<Time>)>, Vetoes);

pub(crate) fn convert(transaction: &WriteTransaction) -> Result {
    rewrite::<()>(transaction, "rules", |bytes| {
        let old: Saved<v060::model::Filter, v060::wire::veto::Vetoes> = decode(bytes)?;
        Ok(encode(&same::<Saved<Filter, Vetoes>>(&old)))
    })
}
