//! Handing a window to a sibling, and taking one from it.
//!
//! A copy takes a window's place whole. It names the deltas that it holds, so those that come again are not added.

use std::collections::BTreeSet;

use floodwall_archive::Deltas;
use floodwall_model::{Count, Epoch};
use floodwall_sketch::{Sketch, Snapshot};
use floodwall_wire::query::{Backing, Status};
use floodwall_wire::replica::{Contribution, StreamCopy, WindowCopy};

use super::{Windows, plan_of};
use crate::Now;
use crate::counts::Counts;
use crate::dual::Arbiter;
use crate::streams::{StreamId, Streams};
use crate::window::Lack;
use crate::window::{Copied, Window};

impl Windows {
    /// The deltas that some windows have had, here or at a sibling, from the collectors that they lack something of.
    pub(crate) fn merged_of_the_missing(&self, epochs: std::ops::Range<Epoch>, streams: &Streams) -> Deltas {
        let windows = || self.ledgers.range(epochs.clone()).map(|(_, window)| window);
        let missing = BTreeSet::from_iter(windows().flat_map(|it| &it.lacks).filter_map(Lack::collector));
        let copied = windows().flat_map(|it| &it.copied).flat_map(|it| &it.deltas);
        let copied =
            copied.map(|(stream, merged)| (*stream, merged)).filter(|((id, _), _)| missing.contains(id));
        let mut deltas = Deltas::new();
        for ((_, life), merged) in missing.iter().flat_map(|id| streams.all_merged(*id)).chain(copied) {
            deltas.entry(life).or_default().extend(merged.iter().cloned());
        }
        deltas
    }

    /// The window with the identities of all the deltas that may be in it.
    pub(crate) fn export(
        &mut self,
        epoch: Epoch,
        streams: &Streams,
        arbiter: &Arbiter,
    ) -> Option<(WindowCopy, Snapshot)> {
        let window = self.ledgers.get(&epoch)?;
        let copied_sources = window.copied.iter().flat_map(|copied| copied.sources.iter().copied());
        let sources: BTreeSet<_> = arbiter.counted_in(epoch).chain(copied_sources).collect();
        let copy_stream = |(&stream, contribution): (&StreamId, &Contribution)| {
            let mut included = streams.merged(stream).cloned().unwrap_or_default();
            included.extend(
                window.copied.iter().filter_map(|copied| copied.deltas.get(&stream)).flat_map(Clone::clone),
            );
            let (collector, contribution) = (streams.name(stream.0).clone(), contribution.clone());
            StreamCopy { collector, incarnation: stream.1, included, contribution }
        };
        let copy = WindowCopy {
            complete: window.status == Status::Complete,
            settled: window.status != Status::Open,
            revised: window.revised,
            edition: window.edition,
            streams: window.contributions.iter().map(copy_stream).collect(),
            sources: sources.into_iter().map(|(source, id)| (source, streams.name(id).clone())).collect(),
        };
        Some((copy, self.snapshot(epoch)))
    }

    /// Replaces a window with a sibling's, and returns whether it did. A replica that `has_restarted` since the window
    /// began takes any copy. Otherwise one that is not complete must lack nothing that this replica has acknowledged,
    /// since no resend would bring that back. A complete window gives way to another edition only if it `is_outvoted`.
    pub(crate) fn adopt(
        &mut self,
        epoch: Epoch,
        (copy, sum): (WindowCopy, Sketch),
        (has_restarted, is_outvoted): (bool, bool),
        streams: &mut Streams,
        now: Now,
    ) -> bool {
        if self.open(epoch, now).is_none() {
            return false;
        }
        let own = self.ledgers.get_mut(&epoch).expect("opened above");
        let mut theirs = Window::new(own.ends_at, now.instant);
        let mut copied = Copied::default();
        copied.sources.extend(copy.sources.iter().map(|(source, name)| (*source, streams.id(name))));
        for StreamCopy { collector, incarnation, included, contribution } in copy.streams {
            let stream = (streams.id(&collector), incarnation);
            *theirs.contributions.open(stream) = contribution;
            copied.deltas.insert(stream, included);
        }
        theirs.total = sum.total;
        (theirs.counts, theirs.copied, theirs.revised) = (Counts::copied(sum), Some(copied), copy.revised);
        if copy.complete {
            theirs.status = Status::Complete;
        }
        // What came while the copy was on its way has not been added up yet.
        for delivered in own.counts.waiting() {
            theirs.add(delivered, now.instant);
        }
        for (stream, contribution) in own.contributions.iter() {
            if let Some((sequence, close)) = contribution.close.clone() {
                theirs.add_close(*stream, sequence, close, now.instant);
            }
        }
        let is_revision = own.status == Status::Complete && own.edition == copy.edition;
        let is_better = match own.status {
            Status::Complete if !is_revision => copy.complete && is_outvoted,
            Status::Complete => copy.complete && own.total != theirs.total && own.total.within(theirs.total),
            // This replica has changed copies in it. To second a sibling's could join two copies with no partial window between.
            _ if copy.complete && !has_restarted && own.backing == Backing::Unknown && is_doubted(own) => {
                false
            }
            _ if copy.complete || has_restarted => true,
            // A window that has been copied takes no more parcels, so one that has all of the copy's counts takes only its closes.
            _ if lacks_nothing_of(own, &theirs) => {
                for (stream, contribution) in theirs.contributions.iter() {
                    if let Some((sequence, close)) = contribution.close.clone() {
                        own.note_sent_under(close.plan);
                        own.add_close(*stream, sequence, close, now.instant);
                    }
                }
                false
            }
            _ => lacks_nothing_of(&theirs, own),
        };
        if is_better {
            own.revised = theirs.revised || is_revision;
            (own.contributions, own.counts) = (theirs.contributions, theirs.counts);
            (own.copied, own.total) = (theirs.copied, theirs.total);
            if copy.complete {
                (own.status, own.edition) = (Status::Complete, copy.edition);
                own.lacks.clear();
                own.back((Backing::Replicated, copy.edition));
            } else if copy.settled && has_restarted {
                // Its earlier life may have shown it so.
                own.status = Status::Partial;
            }
            own.is_renamed |= theirs.is_renamed;
            own.touch(now.instant);
        }
        self.conform(epoch, now.instant);
        let own = self.ledgers.get_mut(&epoch).expect("opened above");
        own.counts.read_under(plan_of(&self.translator.plans, epoch, own));
        is_better
    }
}

fn is_doubted(window: &Window) -> bool {
    window.contributions.values().any(|it| !it.doubted.is_empty())
}

fn lacks_nothing_of(copy: &Window, own: &Window) -> bool {
    let had = |window: &Window, stream| {
        window
            .contributions
            .get(stream)
            .map_or(Count::ZERO, |held| held.merged + held.of_links + held.left_out)
    };
    own.contributions.iter().all(|(stream, _)| had(own, stream).within(had(copy, stream)))
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Instant, Plan, Plans, Policy, Time};

    use super::*;

    #[test]
    fn a_window_lacks_nothing_from_the_moment_that_a_complete_copy_takes_its_place() {
        let (customers, members) = (Vec::new().into(), Vec::new().into());
        let plan = Plan { version: 1, from: 0, customers, shards: 1, members, policy: Policy::default() };
        let now = Now { instant: Instant(0), time: Time::start_of(1_000) };
        let mut windows = Windows::new(&Plans::new(plan.into()), 0, now);
        windows.open(990, now).unwrap().lacks.push(Lack::Short(0));
        let (streams, sources) = Default::default();
        let copy = WindowCopy { complete: true, settled: true, revised: false, edition: 0, streams, sources };
        assert!(windows.adopt(990, (copy, Sketch::default()), (false, false), &mut Streams::default(), now));
        assert_eq!(windows.ledgers[&990].shown_lacks(Status::Complete), []);
    }
}
