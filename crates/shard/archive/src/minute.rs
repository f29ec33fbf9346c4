//! One shard's minute: made from its windows, and stored as the bytes that the replicas agree on.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use floodwall_model::{Count, Epoch, Missing, Plan, RowsPrint, ShardId, Time};
use floodwall_sketch::{Question, Summary};
use floodwall_wire::delta::Incarnation;
use floodwall_wire::minutes::{Candidate, Merit};
use floodwall_wire::query::{Backing, HeldPeaks, Part, Peak, Peaks, Piece, Standing, Status, SubjectPeaks};
use floodwall_wire::routing::Routing;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::outdated::Basis;
use crate::owners::Owners;
use crate::sealed::{seal_extended, unseal_extended};
use crate::sums::{Sum, Sums, WindowCounts};

/// This level halves a minute. Higher ones gain a tenth more, for over twice the time.
const COMPRESSION: i32 = 3;

/// The sequence numbers of some deltas, by their stream.
pub type Deltas = BTreeMap<Incarnation, RangeSet<u64>>;

/// The windows of a minute, as one replica has them.
#[derive(Clone, Debug)]
pub struct Draft {
    pub start: Epoch,
    /// What the collectors read after this is not in it.
    pub made_at: Time,
    /// How many shards the cluster had, for a minute with no seconds.
    pub shards: ShardId,
    /// The plan that each of its seconds went by, from the first on.
    pub plans: Vec<Arc<Plan>>,
    /// Some were counted under a plan that a restore has undone, so `plans` do not say whose they were.
    pub was_undone: bool,
    /// Some of its windows are open, or still to come.
    pub open: bool,
    pub seconds: Vec<(Standing, WindowCounts)>,
    /// Set if a window that should be among `seconds` is not.
    pub absent: Option<Missing>,
    /// What has been merged from the collectors that it lacks something of.
    pub merged: Deltas,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Minute {
    start: Epoch,
    pub(crate) status: Status,
    /// Each node or exporter once, with the first of its reasons.
    pub(crate) missing: Vec<Missing>,
    revised: bool,
    pub(crate) shards: ShardId,
    pub(crate) merit: Merit,
    pub(crate) peaks: Vec<Peak>,
    /// An encoded summary, compressed.
    summary: Bytes,
    /// Stored as the record's addition.
    #[serde(skip)]
    pub(crate) routing: Routing,
    /// Stored after that. A minute never changes, so an older one has none.
    #[serde(skip)]
    pub(crate) notes: Option<Notes>,
    /// Stored after those. An older one ends before it.
    #[serde(skip)]
    pub(crate) by_subject: SubjectPeaks,
    /// See [`Draft::merged`]. It is stored next, and an older one ends before it.
    #[serde(skip)]
    pub(crate) merged: Deltas,
    /// Stored together with that.
    #[serde(skip)]
    pub(crate) owners: Owners,
    /// Stored last. An older one ends before it, and is taken to have held its peaks.
    #[serde(skip)]
    pub(crate) held: HeldPeaks,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Notes {
    pub(crate) made_at: Time,
    pub(crate) pieces: Vec<Piece>,
    pub(crate) basis: Basis,
}

/// The epochs of the minute that starts at `start`.
pub(crate) fn span(start: Epoch) -> Range<Epoch> {
    start..start + 60
}

impl Draft {
    /// What its minute would be worth, without the work of adding it up.
    pub(crate) fn merit(&self) -> Merit {
        let total: Count = self.seconds.iter().map(|(standing, _)| standing.total).sum();
        let complete =
            self.seconds.iter().filter(|(standing, _)| standing.status == Status::Complete).count();
        Merit {
            complete: !self.open && complete == self.seconds.len() && self.absent.is_none(),
            packets: total.packets,
            records: total.records,
            complete_seconds: complete as u8,
        }
    }

    pub(crate) fn sum(&self, sums: &Sums) -> Sum {
        sums.of(self.start, self.seconds.iter().map(|(_, second)| second))
    }
}

impl Minute {
    pub(crate) fn render(draft: &Draft, sums: &Sums) -> Self {
        let sum = draft.sum(sums);
        let Peaks { rows: peaks, pieces, by_subject, held } = sum.peaks(draft.start);
        let notes =
            Some(Notes { made_at: draft.made_at, pieces, basis: Basis::of(draft.start, &draft.plans) });
        let summary = sum.summary();
        Self { peaks, notes, by_subject, held, ..Self::outline(draft, &summary).with_summary(&summary) }
    }

    pub(crate) fn with_summary(self, summary: &Summary) -> Self {
        let packed =
            zstd::encode_all(&*summary.encode(), COMPRESSION).expect("writing to memory cannot fail");
        Self { summary: packed.into(), ..self }
    }

    /// All but its counts and its peaks.
    pub(crate) fn outline(draft: &Draft, summary: &Summary) -> Self {
        let seconds = || draft.seconds.iter().map(|(standing, _)| standing);
        let mut missing: Vec<_> = seconds().flat_map(|part| &part.missing).chain(&draft.absent).collect();
        missing.sort_by_key(|missing| (missing.kind, &missing.name));
        missing.dedup_by_key(|missing| (missing.kind, &missing.name));
        let (merit, mut routing) = (draft.merit(), Routing::default());
        seconds().for_each(|standing| routing.extend(&standing.routing));
        let status = match (draft.open, merit.complete) {
            (true, _) => Status::Open,
            (false, true) => Status::Complete,
            (false, false) => Status::Partial,
        };
        Self {
            start: draft.start,
            status,
            missing: missing.into_iter().cloned().collect(),
            revised: seconds().any(|part| part.revised),
            shards: seconds().map(|part| part.shards).max().unwrap_or(draft.shards),
            merit,
            peaks: Vec::new(),
            summary: Bytes::new(),
            routing,
            notes: None,
            by_subject: SubjectPeaks::default(),
            held: HeldPeaks::default(),
            merged: draft.merged.clone(),
            owners: Owners::of(summary, if draft.was_undone { &[] } else { &draft.plans }),
        }
    }

    pub(crate) fn into_candidate(self) -> Candidate {
        Candidate {
            merit: self.merit,
            value: seal_extended(
                &self,
                &(&self.routing, &self.notes, &self.by_subject, &self.merged, &self.owners, &self.held),
            ),
            routing: self.routing,
        }
    }

    /// Checks that `value` is whole, and is the minute that starts at `start`.
    pub(crate) fn decode(start: Epoch, value: &[u8]) -> Result<Self, Error> {
        let without_notes = |_| unseal_extended(value).map(|(minute, routing)| (minute, (routing, None)));
        let without_subjects = |_| {
            let (minute, addition) = unseal_extended(value).or_else(without_notes)?;
            Ok::<_, Error>((minute, (addition, SubjectPeaks::unknown())))
        };
        let without_deltas = |_| {
            let (minute, addition) = unseal_extended(value).or_else(without_subjects)?;
            Ok::<_, Error>((minute, (addition, Default::default())))
        };
        let without_held = |_| {
            let (minute, addition): (Self, _) = unseal_extended(value).or_else(without_deltas)?;
            let held = HeldPeaks::at_most(&minute.peaks);
            Ok::<_, Error>((minute, (addition, held)))
        };
        let (minute, ((((routing, notes), by_subject), (merged, owners)), held)): (Self, _) =
            unseal_extended(value).or_else(without_held)?;
        if minute.start == start {
            Ok(Self { routing, notes, by_subject, merged, owners, held, ..minute })
        } else {
            Err(Error::Damaged)
        }
    }

    /// Which rows the customer file had, if that was noted.
    pub(crate) fn rows(&self) -> Vec<RowsPrint> {
        self.notes.as_ref().map(|notes| notes.basis.rows()).unwrap_or_default()
    }

    pub(crate) fn summary(&self) -> Result<Summary, Error> {
        let encoded = zstd::decode_all(&*self.summary).map_err(|_| Error::Damaged)?;
        Summary::decode(&encoded).map_err(|_| Error::Damaged)
    }

    /// Its part in an answer, as an unsaved minute.
    pub(crate) fn part(&self, summary: &Summary, question: &Question) -> Part {
        let findings = summary.find(question, None);
        let owner = question.customer().and_then(|name| self.owners.find(name, summary));
        let (missing, routing) = (self.missing.clone(), self.routing.clone());
        let Self { status, revised, shards, .. } = *self;
        let (backing, total) = (Backing::Unknown, findings.total);
        let standing = Standing {
            status,
            backing,
            edition: 0,
            missing,
            revised,
            shards,
            routing,
            total,
            precision_ms: None,
        };
        Part { owner, ..standing.into_part(findings) }
    }
}
