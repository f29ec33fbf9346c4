//! One window's counts: a sum, and the sketches that have yet to be added to it.
//!
//! Taking a sketch costs a pointer. They are added up in batches on another thread, when somebody asks or the
//! replica has time, so counting never stands in the way of an alarm.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use floodwall_model::{Epoch, Plan};
use floodwall_sketch::{Sketch, Snapshot};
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
struct SketchBatch {
    parts: Vec<Arc<Delivered>>,
    sum: OnceLock<Sketch>,
}

impl SketchBatch {
    fn sketches(&self) -> Vec<&Sketch> {
        let parts = self.parts.iter().map(|delivered| &delivered.sketch);
        match &self.parts[..] {
            [first, _, ..] if first.sketch.epochs.clone().nth(1).is_some() => {
                vec![self.sum.get_or_init(|| Sketch::sum(&Vec::from_iter(parts)))]
            }
            _ => parts.collect(),
        }
    }
}

/// The collectors' rates over the same seconds are added up once, and not once for each of those windows.
#[derive(Default)]
pub(crate) struct Batches(BTreeMap<(Epoch, Epoch, u64), Arc<SketchBatch>>);

impl Batches {
    fn of(&mut self, waiting: &[Arc<Delivered>]) -> Vec<Arc<SketchBatch>> {
        let mut alike = BTreeMap::<_, Vec<_>>::new();
        for delivered in waiting {
            let Sketch { epochs, plan, .. } = &delivered.sketch;
            alike.entry((epochs.start, epochs.end, *plan)).or_default().push(delivered.clone());
        }
        let batch = |(key, parts): (_, Vec<_>)| {
            let is_same = |known: &&Arc<SketchBatch>| {
                known.parts.iter().map(Arc::as_ptr).eq(parts.iter().map(Arc::as_ptr))
            };
            let known = self.0.get(&key).filter(is_same).cloned();
            let batch = known.unwrap_or_else(|| Arc::new(SketchBatch { parts, sum: OnceLock::new() }));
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
    sum: Snapshot,
    waiting: Vec<Arc<Delivered>>,
    waiting_bytes: usize,
}

impl Counts {
    pub(crate) fn copied(sum: Sketch) -> Self {
        Self { sum: Snapshot::ready(sum), ..Self::default() }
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
        !self.sum.is_ready()
    }

    pub(crate) fn plan(&self) -> Option<&Arc<Plan>> {
        self.sum.plan()
    }

    pub(crate) fn read_under(&mut self, plan: Arc<Plan>) {
        self.sum = self.sum.clone().under(plan);
    }

    /// The sum of everything so far.
    pub(crate) fn snapshot(&mut self, plan: Arc<Plan>, batches: &mut Batches) -> Snapshot {
        self.read_under(plan.clone());
        if !self.waiting.is_empty() {
            let (earlier, waiting) = (self.sum.clone(), batches.of(&self.waiting));
            let sum = Snapshot::new(move || {
                earlier.plus(&Vec::from_iter(waiting.iter().flat_map(|batch| batch.sketches())))
            });
            *self = Self { sum: sum.under(plan), ..Self::default() };
        }
        self.sum.clone()
    }
}
