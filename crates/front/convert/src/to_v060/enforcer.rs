//! An enforcer's saved rules.

use std::net::SocketAddr;

use crate::v060::model::Time;
use crate::v060::wire::veto::Vetoes;
use redb::{ReadableTable, WriteTransaction};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::ledger;
use crate::frozen;
use crate::tables::{Result, decode, encode, open, rewrite};

pub(crate) fn convert(transaction: &WriteTransaction) -> Result {
    rewrite::<()>(transaction, "rules", |bytes| {
        let (version, filters): (u64, Vec<(frozen::Filter, Option<Time>)>) = decode(bytes)?;
        let filters = filters.iter().map(|(filter, installed_at)| (ledger::filter(filter), installed_at));
        // A version's high bits told of the last change that could forbid a block, which may have been a pause.
        let vetoes = Vetoes { paused_in: Some(version & !0xffff), ..Vetoes::default() };
        Ok(encode(&(version, Vec::from_iter(filters), vetoes)))
    })?;
    bind(transaction)
}

#[derive(Deserialize)]
enum Device {
    Nftables,
    Gobgp(#[expect(dead_code)] SocketAddr),
}

/// Binds the enforcer to the edge that it drove. In the middle of a move it has two, and its files decide. So they do
/// where a GoBGP's settings were not saved, as before 0.5.0.
fn bind(transaction: &WriteTransaction) -> Result {
    fn list<T: DeserializeOwned>(transaction: &WriteTransaction, table: &str) -> Result<Vec<T>> {
        open::<()>(transaction, table)?.get(())?.map_or(Ok(Vec::new()), |bytes| decode(bytes.value()))
    }
    let settings = match (&list(transaction, "devices")?[..], &list::<String>(transaction, "speakers")?[..]) {
        ([Device::Nftables], []) => r#"{"kind":"nftables"}"#.into(),
        ([Device::Gobgp(_)], [json]) => json.replacen('{', r#"{"kind":"bgp","#, 1),
        _ => return Ok(()),
    };
    open::<()>(transaction, "binding")?.insert((), &*encode(&settings))?;
    Ok(())
}
