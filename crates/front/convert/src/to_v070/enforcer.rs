//! The rules that an enforcer of 0.6.0 saved.

use redb::WriteTransaction;

use crate::enforcer::Saved;
use crate::tables::{Result, decode, encode, rewrite};
use crate::unchanged::same;
use crate::v060::wire::veto::Vetoes;
use crate::{v060, v070};

pub(crate) fn convert(transaction: &WriteTransaction) -> Result {
    rewrite::<()>(transaction, "rules", |bytes| {
        let old: Saved<v060::model::Filter, Vetoes> = decode(bytes)?;
        Ok(encode(&same::<Saved<v070::model::Filter, Vetoes>>(&old)))
    })
}
