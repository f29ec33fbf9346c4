//! Converts the deltas that release 0.3.0 left in the spool.

use std::net::IpAddr;

use floodwall_model::{Count, Epoch, Time};
use floodwall_node::Frame;
use floodwall_sketch::{OldBlock, Sketch};
use floodwall_wire::Message;
use floodwall_wire::delta::{Close, Delta};
use floodwall_wire::dual::{Exports, Folded, Parcel, Source, Stretch};
use floodwall_wire::gap::{Gap, Reason};
use serde::Deserialize;

/// Its attributions follow, and are not read.
#[derive(Deserialize)]
struct OldDelta {
    _kind_of_message: u32,
    incarnation: u64,
    sequence: u64,
    read_at: Time,
    first_window: Epoch,
    seen_through: Time,
    blocks: Vec<OldBlock>,
    folded: Option<(Vec<Source>, Stretch)>,
    parcels: Vec<OldParcel>,
    closes: Vec<OldClose>,
}

#[derive(Deserialize)]
struct OldParcel(Source, IpAddr, Time, Stretch, Vec<u32>, Vec<OldBlock>);

#[derive(Deserialize)]
struct OldClose(Epoch, u64, Count, Vec<(Option<IpAddr>, String, f32)>);

/// `None` if it is damaged.
pub(crate) fn convert(frame: &[u8]) -> Option<Frame> {
    let old: OldDelta = postcard::from_bytes(frame).ok()?;
    let sketches = |blocks: &[OldBlock]| blocks.iter().filter_map(OldBlock::convert).collect::<Vec<Sketch>>();
    let folded = old
        .folded
        .into_iter()
        .flat_map(|(all, sent)| all.into_iter().map(move |source| Folded { source, sent }));
    let parcels = old.parcels.into_iter().map(|OldParcel(source, exporter, since, sent, prints, blocks)| {
        Parcel { source, exporter, since, sent, prints, sketches: sketches(&blocks) }
    });
    let closed_through = old.closes.iter().map(|close| close.0).max().unwrap_or(Epoch::MIN);
    let closes = old.closes.into_iter().map(|OldClose(epoch, plan, total, gaps)| {
        let gaps =
            gaps.into_iter().map(|(exporter, _, part)| Gap { exporter, reason: Reason::BeforeUpgrade, part });
        Close { epoch, plan, total, gaps: gaps.collect(), is_never_whole: false }
    });
    Some(Frame::new(&Message::Delta(Delta {
        incarnation: old.incarnation,
        sequence: old.sequence,
        read_at: old.read_at,
        first_window: old.first_window,
        seen_through: old.seen_through,
        sketched_through: old.read_at.epoch() - 1,
        closed_through,
        sketches: sketches(&old.blocks),
        exports: Exports { folded: folded.collect(), parcels: parcels.collect() },
        outlook: Vec::new(),
        closes: closes.collect(),
        attributions: Vec::new(),
    })))
}
