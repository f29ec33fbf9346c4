//! The collectors that cannot have shown their shares of a flood, and so may carry all of it.
//!
//! That is one which has been missing since before the flood was last proved, or any missing one if nobody saw a proof.
//! The doubt ends when it returns, or has been missing for ten minutes. So does the doubt about an exporter's share.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use floodwall_model::{Epoch, Instant, NodeName};
use floodwall_wire::gap::{Gap, Reason};

use crate::streams::{CollectorId, Streams, Unclosed};
use crate::window::Lack;

pub(crate) const BENEFIT_OF_DOUBT: Duration = Duration::from_secs(600);
const DOUBTED_SECONDS: Epoch = BENEFIT_OF_DOUBT.as_secs() as Epoch;
/// An exporter has returned once it has had no gap for this long. One that only comes and goes must not hold a rule for ever.
const RETURNED_SECONDS: Epoch = 60;
/// A second is read this many after its start at most, so a collector that is silent then has missed those too.
const READ_WITHIN: Epoch = 4;

#[derive(Default)]
pub(crate) struct Absences {
    /// The end of the second in which this replica proved the flood, or the latest of a cover's floods.
    proved_at: Option<Instant>,
    /// Those that a sibling has named.
    told: Option<BTreeSet<CollectorId>>,
    /// The last second that is in doubt for each.
    doubted_through: BTreeMap<CollectorId, Epoch>,
    /// The latest run of seconds that each exporter has lacked wholly, for each reason.
    gaps: BTreeMap<(CollectorId, Option<IpAddr>, Reason), Range<Epoch>>,
}

impl Absences {
    pub(crate) fn is_informed(&self) -> bool {
        self.proved_at.is_some() || self.told.is_some()
    }

    pub(crate) fn handle_proof(&mut self, at: Instant) {
        self.proved_at = self.proved_at.max(Some(at));
    }

    /// Takes what a second lacks as it is read. `started_at` is when this replica began to listen.
    pub(crate) fn handle_lacks(
        &mut self,
        epoch: Epoch,
        lacks: &[Lack],
        streams: &Streams,
        [started_at, now]: [Instant; 2],
    ) {
        for lack in lacks {
            if let Lack::Unclosed(collector, Unclosed::Silent) = *lack
                && self.is_absent(collector, streams)
                && now - streams.heard_at(collector).unwrap_or(started_at) < BENEFIT_OF_DOUBT
            {
                let through = self.doubted_through.entry(collector).or_insert(epoch);
                *through = (epoch + READ_WITHIN).max(*through);
            }
        }
    }

    pub(crate) fn handle_gaps(&mut self, epoch: Epoch, lacks: &[Lack]) {
        for lack in lacks {
            if let Lack::Gap(collector, gap) = lack
                && gap.part >= 1.0
            {
                let run = self.gaps.entry((*collector, gap.exporter, gap.reason)).or_insert(epoch..epoch);
                // Earlier seconds are read again, but only a step of true time brings a much earlier one.
                let goes_on = (run.start - DOUBTED_SECONDS..run.end + RETURNED_SECONDS).contains(&epoch);
                *run = if goes_on { run.start..run.end.max(epoch + 1) } else { epoch..epoch + 1 };
            }
        }
    }

    pub(crate) fn has_outlasted_doubt(&self, collector: CollectorId, gap: &Gap, epoch: Epoch) -> bool {
        let run = self.gaps.get(&(collector, gap.exporter, gap.reason));
        run.is_some_and(|run| (run.start + DOUBTED_SECONDS..run.end).contains(&epoch))
    }

    fn is_absent(&self, collector: CollectorId, streams: &Streams) -> bool {
        let heard_at = streams.heard_at(collector);
        !self.is_informed()
            || heard_at < self.proved_at
            || (heard_at.is_none() && self.told.as_ref().is_some_and(|told| told.contains(&collector)))
    }

    pub(crate) fn doubts(&self, collector: CollectorId, epoch: Epoch) -> bool {
        self.doubted_through.get(&collector).is_some_and(|through| epoch <= *through)
    }

    pub(crate) fn export(&self, streams: &Streams) -> Option<Vec<NodeName>> {
        let known = self.doubted_through.keys().chain(self.told.iter().flatten());
        let absent = known.filter(|collector| self.is_absent(**collector, streams));
        self.is_informed().then(|| absent.map(|collector| streams.name(*collector).clone()).collect())
    }

    pub(crate) fn absorb(&mut self, theirs: Option<Vec<NodeName>>, streams: &mut Streams) {
        if let Some(names) = theirs {
            self.told.get_or_insert_default().extend(names.iter().map(|name| streams.id(name)));
        }
    }

    pub(crate) fn inherit(&mut self, earlier: &Self) {
        self.proved_at = self.proved_at.max(earlier.proved_at);
        if let Some(told) = &earlier.told {
            self.told.get_or_insert_default().extend(told);
        }
    }
}
