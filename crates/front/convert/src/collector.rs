//! Today's spooled deltas, and rosters of exporters, from those of 0.7.0. Saved templates and rates have not changed.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use floodwall_flow::{Decoder, Format, StreamId};
use floodwall_model::{Epoch, Time};
use floodwall_node::Frame;
use floodwall_wire::Message;
use redb::{ReadableTable, TableDefinition, WriteTransaction};
use serde::{Deserialize, Serialize};

use crate::tables::{Result, decode, encode, rewrite};
use crate::unchanged::same;
use crate::v070::wire::delta as old;

/// Shard, incarnation and sequence number.
pub(crate) type DeltaId = (u16, u64, u64);

pub(crate) fn convert(transaction: &WriteTransaction) -> Result {
    // An empty frame is given up like any other that is damaged.
    rewrite::<DeltaId>(transaction, "sketch_spool", |bytes| {
        Ok(decode(bytes).map(frame).unwrap_or_default())
    })?;
    let mut learned = transaction.open_table(TableDefinition::<(), (i64, &[u8])>::new("learned"))?;
    let Some((saved_at, old)) = learned.get(())?.map(|it| (it.value().0, decode(it.value().1))) else {
        return Ok(());
    };
    // What is damaged stays so.
    if let Ok::<(Decoder, OldRoster), _>((decoder, roster)) = old {
        learned.insert((), (saved_at, &*encode(&(decoder, roster.convert()))))?;
    }
    Ok(())
}

/// A replica's copies, each with when it was sent.
pub(crate) fn convert_copies(transaction: &WriteTransaction) -> Result {
    let convert = |(roster, sent_at): (OldRoster, Option<Time>)| encode(&(roster.convert(), sent_at));
    rewrite::<&str>(transaction, "rosters", |bytes| Ok(decode(bytes).map(convert).unwrap_or_default()))
}

type ByName<T> = BTreeMap<IpAddr, T>;
/// Their names, lags, silences, sources and former names, and the busy agents.
type Exporters =
    (BTreeSet<IpAddr>, ByName<i64>, ByName<Epoch>, ByName<IpAddr>, ByName<IpAddr>, BTreeSet<IpAddr>);
type Domain = (IpAddr, Format, u32);

#[derive(Deserialize)]
struct OldRoster {
    exporters: Exporters,
    _digests: BTreeSet<u64>,
    _dated_digests: BTreeMap<(Domain, u64), (Time, Option<Epoch>)>,
    streams: BTreeMap<StreamId, Option<Epoch>>,
}

impl OldRoster {
    /// Digests do not say when which rate was announced, so each counts as older than any that is announced from now on.
    fn convert(self) -> impl Serialize {
        (self.exporters, self.streams, ByName::<()>::new())
    }
}

fn frame((_, delta): old::Frame) -> Vec<u8> {
    Frame::new(&Message::Delta(same(&delta))).0.into()
}
