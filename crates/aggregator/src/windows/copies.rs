//! Handing a window to a sibling, and taking one from it.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{Count, Epoch};
use floodwall_sketch::{Frozen, Snapshot};
use floodwall_wire::delta::Delta;
use floodwall_wire::query::{Backing, Status};
use floodwall_wire::replica::{StreamCopy, WindowCopy};

use super::{Origin, Windows, count, has_strays};
use crate::Now;
use crate::dual::Arbiter;
use crate::streams::{CollectorId, StreamId, Streams};
use crate::window::Counts;

impl Windows {
    /// The window with the identities of all the deltas that may be in it.
    pub(crate) fn export(
        &mut self,
        epoch: Epoch,
        streams: &Streams,
        arbiter: &Arbiter,
    ) -> Option<(WindowCopy, Snapshot)> {
        let window = self.ledgers.get(&epoch)?;
        let sources: BTreeSet<_> = arbiter.counted_in(epoch).chain(window.copied_sources.clone()).collect();
        let copy_stream = |(&stream, contribution): (&StreamId, &_)| {
            let mut included = streams.merged(stream).cloned().unwrap_or_default();
            if let Some(copied) = window.copied(stream) {
                included.extend(copied.iter().cloned());
            }
            let collector = streams.name(stream.0).clone();
            StreamCopy {
                collector,
                incarnation: stream.1,
                included,
                contribution: Clone::clone(contribution),
            }
        };
        let copy = WindowCopy {
            complete: window.status == Status::Complete,
            revised: window.revised,
            streams: window.contributions.iter().map(copy_stream).collect(),
            sources: sources.into_iter().map(|(source, id)| (source, streams.name(id).clone())).collect(),
        };
        Some((copy, self.snapshot(epoch)))
    }

    /// Replaces a window with a sibling's, then adds those of the `recent` deltas that the sibling lacked.
    /// Returns false if the copy was not used.
    pub(crate) fn adopt<'a>(
        &mut self,
        epoch: Epoch,
        (copy, counts): (WindowCopy, Frozen),
        recent: impl Iterator<Item = (CollectorId, &'a Delta)>,
        streams: &mut Streams,
        now: Now,
    ) -> bool {
        let total: Count = copy.streams.iter().map(|stream| stream.contribution.merged).sum();
        let strayed = copy.streams.iter().any(|stream| has_strays(&self.routes, epoch, &stream.contribution));
        if (strayed && !copy.complete) || !self.open(epoch, now) {
            return false;
        }
        let window = self.ledgers.get_mut(&epoch).expect("opened above");
        let was_complete = window.status == Status::Complete;
        let has_more = total != window.total && window.total.within(total);
        if was_complete && !(copy.complete && has_more) {
            return false;
        }
        self.apart.restore(epoch, counts);
        let own = std::mem::take(&mut window.contributions);
        let mut copied = BTreeMap::new();
        for stream in copy.streams {
            let id = (streams.id(&stream.collector), stream.incarnation);
            copied.insert(id, stream.included);
            window.contributions.insert(id, stream.contribution);
        }
        (window.counts, window.copied_whole) = (Counts::Copied(copied), copy.complete);
        window.copied_sources =
            copy.sources.iter().map(|(source, name)| (*source, streams.id(name))).collect();
        window.total = total;
        window.revised = copy.revised || was_complete;
        if copy.complete {
            window.status = Status::Complete;
            window.back(Backing::Seconded);
        }
        if window.status != Status::Open {
            self.live.settle(epoch);
            self.apart.settle(epoch);
        }
        for (stream, (sequence, close)) in own.into_iter().filter_map(|(id, own)| Some((id, own.close?))) {
            window.add_close(stream, sequence, close, now.instant);
        }
        for (collector, delta) in recent {
            for block in delta.blocks.iter().filter(|block| block.epoch == epoch && !block.is_echo()) {
                let stray = self.routes.is_stray(epoch, block.plan);
                count(window, &mut self.apart, Origin::of(collector, delta), block, stray, now.instant);
            }
        }
        window.touch(now.instant);
        true
    }
}
