//! A collector's spooled deltas, and what it had learned of its exporters.

use std::net::IpAddr;

use ipnet::IpNet;
use redb::{ReadableTable, TableDefinition, WriteTransaction};
use serde::Deserialize;

use crate::collector::DeltaId;
use crate::tables::{Result, decode, encode, open, rewrite};
use crate::unchanged::same;
use crate::v070::model::{Epoch, Time};
use crate::v070::wire::delta::{
    Attribution, Close, Count, Delta, Exports, Folded, Gap, Parcel, Reason, Sketch, Source, Stretch,
};
use crate::{Block, frozen};

pub(crate) fn convert(transaction: &WriteTransaction) -> Result {
    // An empty frame is given up like any other that is damaged.
    rewrite::<DeltaId>(transaction, "sketch_spool", |bytes| {
        Ok(decode(bytes).map(frame).unwrap_or_default())
    })?;
    let (blocks, mut spool) =
        (open::<DeltaId>(transaction, "spool")?, open::<DeltaId>(transaction, "sketch_spool")?);
    for row in blocks.iter()? {
        let (id, bytes) = row?;
        spool.insert(id.value(), &*decode(bytes.value()).map(sketched).map(frame).unwrap_or_default())?;
    }
    transaction.delete_table(blocks)?;
    convert_roster(transaction)
}

/// What was learned ends with the roster, of which every release saved fewer fields. An empty map is one zero byte.
/// No release noted which minutes were saved.
pub(crate) fn convert_roster(transaction: &WriteTransaction) -> Result {
    transaction.open_table(TableDefinition::<(u16, i64), i64>::new("saved_minutes"))?;
    let mut learned = transaction.open_table(TableDefinition::<(), (i64, &[u8])>::new("learned"))?;
    let padded = learned.get(())?.map(|saved| (saved.value().0, [saved.value().1, &[0; 7]].concat()));
    if let Some((saved_at, bytes)) = padded {
        learned.insert((), (saved_at, &*bytes))?;
    }
    Ok(())
}

/// A delta of 0.6.0 lacks the last field, which is a list.
pub(crate) fn convert_from_v060(transaction: &WriteTransaction) -> Result {
    let mut spool = open::<DeltaId>(transaction, "sketch_spool")?;
    let ids = spool.iter()?.map(|row| Ok(row?.0.value())).collect::<Result<Vec<_>>>()?;
    for id in ids {
        let padded = spool.get(id)?.map(|frame| [frame.value(), &[0]].concat());
        spool.insert(id, &*padded.unwrap_or_default())?;
    }
    convert_roster(transaction)
}

#[derive(Deserialize)]
struct Head {
    kind_of_message: u32,
    incarnation: u64,
    sequence: u64,
    read_at: Time,
    first_window: Epoch,
    seen_through: Time,
}

/// A delta of 0.4.0 or 0.5.0.
#[derive(Deserialize)]
struct SketchDelta {
    head: Head,
    sketched_through: Epoch,
    closed_through: Epoch,
    sketches: Vec<Sketch>,
    exports: Exports,
    outlook: Vec<(Epoch, Vec<Gap>)>,
    closes: Vec<(Epoch, u64, Count, Vec<Gap>, bool)>,
    attributions: Vec<(IpNet, Epoch, frozen::Detail)>,
}

fn frame(old: SketchDelta) -> Vec<u8> {
    let close = |(epoch, plan, total, gaps, is_never_whole)| Close {
        epoch,
        plan,
        total,
        gaps,
        is_never_whole,
        // It was not noted. This is the slack of flow times in whole seconds.
        precision_ms: 1000,
    };
    let attribution = |(target, epoch, detail): (_, _, frozen::Detail)| Attribution {
        target,
        epoch,
        exporters: same(&detail.exporters),
    };
    let delta = Delta {
        incarnation: old.head.incarnation,
        sequence: old.head.sequence,
        kept: Default::default(),
        read_at: old.head.read_at,
        first_window: old.head.first_window,
        seen_through: old.head.seen_through,
        sketched_through: old.sketched_through,
        closed_through: old.closed_through,
        sketches: old.sketches,
        exports: old.exports,
        outlook: old.outlook,
        closes: old.closes.into_iter().map(close).collect(),
        attributions: old.attributions.into_iter().map(attribution).collect(),
        groups: Vec::new(),
    };
    encode(&(old.head.kind_of_message, delta))
}

/// A delta of 0.3.0. Its attributions follow, and are not read.
#[derive(Deserialize)]
struct BlockDelta {
    head: Head,
    blocks: Vec<Block>,
    folded: Option<(Vec<Source>, Stretch)>,
    parcels: Vec<BlockParcel>,
    closes: Vec<(Epoch, u64, Count, Vec<Gap<String>>)>,
}

#[derive(Deserialize)]
struct BlockParcel(Source, IpAddr, Time, Stretch, Vec<u32>, Vec<Block>);

fn sketched(BlockDelta { head, blocks, folded, parcels, closes }: BlockDelta) -> SketchDelta {
    let sketches = |blocks: &[Block]| blocks.iter().filter_map(Block::convert).map(|it| same(&it)).collect();
    let folded =
        folded.into_iter().flat_map(|(all, sent)| all.into_iter().map(move |source| Folded { source, sent }));
    let parcels = parcels.into_iter().map(|BlockParcel(source, exporter, since, sent, prints, blocks)| {
        Parcel { source, exporter, since, sent, prints, sketches: sketches(&blocks) }
    });
    let gap = |Gap { exporter, part, .. }| Gap { exporter, reason: Reason::BeforeUpgrade, part };
    SketchDelta {
        sketched_through: head.read_at.epoch() - 1,
        closed_through: closes.iter().map(|close| close.0).max().unwrap_or(Epoch::MIN),
        head,
        sketches: sketches(&blocks),
        exports: Exports { folded: folded.collect(), parcels: parcels.collect() },
        outlook: Vec::new(),
        closes: (closes.into_iter())
            .map(|(epoch, plan, total, gaps)| {
                (epoch, plan, total, gaps.into_iter().map(gap).collect(), false)
            })
            .collect(),
        attributions: Vec::new(),
    }
}
