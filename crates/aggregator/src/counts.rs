//! One window's counts: a summary, and the sketches that have yet to be added to it.
//!
//! Taking a sketch costs a pointer. They are added up in batches on another thread, when somebody asks or the
//! replica has time, so counting never stands in the way of an alarm.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use floodwall_model::{Count, Epoch, Plan};
use floodwall_sketch::{Frozen, Sketch, Snapshot, Summary};
use floodwall_wire::dual::Source;

use crate::streams::StreamId;

/// A sketch, and where it came from.
pub(crate) struct Delivered {
    pub(crate) stream: StreamId,
    /// Its delta's. `None` for a parcel's sketch, which a replica that has the delta need not have counted.
    pub(crate) sequence: Option<u64>,
    /// Those that may be summed in it, unless it is a parcel's.
    pub(crate) sources: Vec<Source>,
    pub(crate) sketch: Sketch,
}

/// What keeping a sketch costs beside its entries.
const OVERHEAD_BYTES: usize = 256;

/// Some sketches that have the same windows and plan, and their sum once it has been needed.
struct Batch {
    parts: Vec<Arc<Delivered>>,
    sum: OnceLock<Option<Sketch>>,
}

impl Batch {
    fn sketches(&self) -> Vec<&Sketch> {
        let parts = self.parts.iter().map(|delivered| &delivered.sketch);
        match &self.parts[..] {
            [first, _, ..] if first.sketch.epochs.clone().nth(1).is_some() => {
                self.sum.get_or_init(|| Sketch::sum(parts)).iter().collect()
            }
            _ => parts.collect(),
        }
    }
}

/// The collectors' rates over the same seconds are added up once, and not once for each of those windows.
#[derive(Default)]
pub(crate) struct Batches(BTreeMap<(Epoch, Epoch, u64), Arc<Batch>>);

impl Batches {
    fn of(&mut self, waiting: &[Arc<Delivered>]) -> Vec<Arc<Batch>> {
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for delivered in waiting {
            let Sketch { epochs, plan, .. } = &delivered.sketch;
            alike.entry((epochs.start, epochs.end, *plan)).or_default().push(delivered.clone());
        }
        let batch = |(key, parts): (_, Vec<_>)| {
            let is_same =
                |known: &&Arc<Batch>| known.parts.iter().map(Arc::as_ptr).eq(parts.iter().map(Arc::as_ptr));
            let known = self.0.get(&key).filter(is_same).cloned();
            let batch = known.unwrap_or_else(|| Arc::new(Batch { parts, sum: OnceLock::new() }));
            self.0.insert(key, batch.clone());
            batch
        };
        alike.into_iter().map(batch).collect()
    }

    /// Forgets those that no window waits for.
    pub(crate) fn tidy(&mut self) {
        self.0.retain(|_, batch| Arc::strong_count(&batch.parts[0]) > 1);
    }
}

#[derive(Default)]
pub(crate) struct Counts {
    summary: Snapshot,
    waiting: Vec<Arc<Delivered>>,
    waiting_bytes: usize,
}

impl Counts {
    pub(crate) fn copied(summary: Frozen) -> Self {
        Self { summary: Snapshot::ready(summary), ..Self::default() }
    }

    pub(crate) fn push(&mut self, delivered: Arc<Delivered>) {
        let Sketch { epochs, .. } = &delivered.sketch;
        let shared_by = usize::try_from(epochs.end.saturating_sub(epochs.start)).unwrap_or(1).max(1);
        self.waiting_bytes +=
            size_of_val(&delivered) + (OVERHEAD_BYTES + delivered.sketch.size()) / shared_by;
        self.waiting.push(delivered);
    }

    pub(crate) fn waiting(&self) -> &[Arc<Delivered>] {
        &self.waiting
    }

    /// This window's share of the memory that its waiting sketches take.
    pub(crate) fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    /// Whether a snapshot has been taken that nobody has needed yet. It holds on to its sketches until it is made.
    pub(crate) fn is_unmade(&self) -> bool {
        !self.summary.is_ready()
    }

    /// Whether a waiting sketch was counted under a newer plan than this one. It may name rows that are unknown here.
    pub(crate) fn awaits_plan_after(&self, plan: &Plan) -> bool {
        self.waiting.iter().any(|delivered| delivered.sketch.plan > plan.version)
    }

    /// The summary of everything so far. `plan` is the window's, and `newest` the newest that this replica has.
    pub(crate) fn snapshot(&mut self, plan: &Arc<Plan>, newest: &Plan, batches: &mut Batches) -> Snapshot {
        if self.waiting.is_empty() {
            return self.summary.clone();
        }
        let (earlier, waiting, plan) = (self.summary.clone(), batches.of(&self.waiting), plan.clone());
        let snapshot = Snapshot::new(move || {
            let new = Summary::of_sketches(&plan, waiting.iter().flat_map(|batch| batch.sketches()));
            if earlier.frozen().total() == Count::ZERO {
                return Frozen::new(&new);
            }
            let mut summary = earlier.frozen().thaw();
            summary.add(&new);
            Frozen::new(&summary)
        });
        if !self.awaits_plan_after(newest) {
            *self = Self { summary: snapshot.clone(), ..Self::default() };
        }
        snapshot
    }
}
