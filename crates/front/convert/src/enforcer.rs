//! An enforcer's saved rules.

use floodwall_model::Time;
use floodwall_wire::veto::Vetoes;
use redb::WriteTransaction;

use crate::tables::{Result, decode, encode, rewrite};
use crate::{frozen, ledger};

pub(crate) fn convert(transaction: &WriteTransaction) -> Result {
    rewrite::<()>(transaction, "rules", |bytes| {
        let (version, filters): (u64, Vec<(frozen::Filter, Option<Time>)>) = decode(bytes)?;
        let filters = filters.iter().map(|(filter, installed_at)| (ledger::filter(filter), installed_at));
        // A version's high bits told of the last change that could forbid a block, which may have been a pause.
        let vetoes = Vetoes { paused_in: Some(version & !0xffff), ..Vetoes::default() };
        Ok(encode(&(version, Vec::from_iter(filters), vetoes)))
    })
}
