//! Samples that an sFlow agent lost before it sent them, which no datagram's number shows.

use std::collections::BTreeMap;

use floodwall_flow::Datagram;

use crate::gaps::{Marks, Reason};
use crate::sequence::Order;
use crate::span::{Ms, Span};

/// Data sources that are watched, in one stream.
const MAX_SOURCES: usize = 1_024;

#[derive(Default)]
pub(crate) struct SampleLoss(BTreeMap<u64, (u32, Ms)>);

impl SampleLoss {
    /// Marks the losses that a datagram shows, and returns how many samples they were.
    pub(crate) fn observe(
        &mut self,
        datagram: &Datagram,
        order: Order,
        sent: Span,
        per_second: f32,
        marks: &mut Marks,
    ) -> u64 {
        let mut lost = 0;
        if order == Order::Late {
            return 0;
        }
        // A source's last sample in a datagram has its newest count.
        for source in datagram.sample_sources.chunk_by(|a, b| a.id == b.id).filter_map(<[_]>::last) {
            let room = self.0.len() < MAX_SOURCES;
            if let Some(last) = self.0.get_mut(&source.id) {
                let dropped = source.drops.wrapping_sub(last.0) as i32;
                if dropped > 0 {
                    let part = dropped as f32 / per_second.max(1.0);
                    marks.add(Reason::AgentDrops, Span::between(last.1, sent.to), part);
                    lost += dropped as u64;
                }
                *last = (source.drops, sent.from);
            } else if room {
                self.0.insert(source.id, (source.drops, sent.from));
            }
        }
        lost
    }
}
