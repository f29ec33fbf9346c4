//! Today's spooled deltas, from those of 0.7.0. What a collector has learned of its exporters has not changed.

use floodwall_node::Frame;
use floodwall_wire::Message;
use redb::WriteTransaction;

use crate::tables::{Result, decode, rewrite};
use crate::unchanged::same;
use crate::v070::wire::delta as old;

/// Shard, incarnation and sequence number.
pub(crate) type DeltaId = (u16, u64, u64);

pub(crate) fn convert(transaction: &WriteTransaction) -> Result {
    // An empty frame is given up like any other that is damaged.
    rewrite::<DeltaId>(transaction, "sketch_spool", |bytes| Ok(decode(bytes).map(frame).unwrap_or_default()))
}

fn frame((_, delta): old::Frame) -> Vec<u8> {
    Frame::new(&Message::Delta(same(&delta))).0.into()
}
