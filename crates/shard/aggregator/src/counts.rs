//! One window's counts: a sum, and the sketches that have yet to be added to it.
//!
//! Taking a sketch costs a pointer. They are added up in batches on another thread, when somebody asks or the
//! replica has time, so counting never stands in the way of an alarm.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

use floodwall_model::{Count, Epoch, Plan};
use floodwall_sketch::{Sketch, Snapshot};
use floodwall_wire::dual::Source;

use crate::streams::StreamId;
use crate::windows::Fit;

/// A sketch, and where it came from.
pub(crate) struct Delivered {
    pub(crate) stream: StreamId,
    /// Its delta's.
    pub(crate) sequence: u64,
    /// A replica that has a parcel's delta need not have counted the parcel.
    pub(crate) is_parcel: bool,
    /// Those that may be summed in it.
    pub(crate) sources: Vec<Source>,
    pub(crate) sketch: Sketch,
    /// Set if that is what one window takes of a sketch under another plan.
    pub(crate) translated: Option<Translated>,
}

#[derive(Clone, Copy)]
pub(crate) struct Translated {
    /// The version of the window's plan. `None` if that is forgotten, and nothing is left.
    pub(crate) plan: Option<u64>,
    pub(crate) left_out: Count,
    pub(crate) fit: Fit,
}

/// What keeping a sketch costs beside its entries.
const OVERHEAD_BYTES: usize = 256;

/// Some sketches that have the same windows and plan, and their sum once it has been needed.
struct SketchBatch {
    parts: Vec<Arc<Delivered>>,
    sum: OnceLock<Sketch>,
}

impl SketchBatch {
    fn sum(&self) -> &Sketch {
        self.sum.get_or_init(|| Sketch::sum(&Vec::from_iter(self.parts.iter().map(|it| &it.sketch))))
    }
}

type BatchKey = (Epoch, Epoch, u64);

/// The collectors' rates over the same seconds are added up once, and not once for each of those windows. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Batches(Arc<Mutex<BTreeMap<BatchKey, Arc<SketchBatch>>>>);

impl Batches {
    /// Returns the sketches that are in no batch too.
    fn of<'a>(&self, waiting: &'a [Arc<Delivered>]) -> (Vec<Arc<SketchBatch>>, Vec<&'a Sketch>) {
        let (mut alike, mut single) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for delivered in waiting {
            let sketch @ Sketch { epochs, plan, .. } = &delivered.sketch;
            match epochs.clone().nth(1) {
                Some(_) => alike.entry((epochs.start, epochs.end, *plan)).or_default().push(delivered),
                None => single.push(sketch),
            }
        }
        single.extend(alike.extract_if(.., |_, parts| parts.len() == 1).map(|(_, parts)| &parts[0].sketch));
        let mut known = self.0.lock().expect("nothing panics while it holds them");
        // No window waits for these any more.
        known.retain(|_, batch| Arc::strong_count(&batch.parts[0]) > 1);
        let batch = |(key, parts): (_, Vec<&Arc<Delivered>>)| {
            let is_same = |it: &Arc<SketchBatch>| {
                it.parts.iter().map(Arc::as_ptr).eq(parts.iter().copied().map(Arc::as_ptr))
            };
            if !known.get(&key).is_some_and(is_same) {
                known.insert(
                    key,
                    Arc::new(SketchBatch {
                        parts: parts.into_iter().cloned().collect(),
                        sum: OnceLock::new(),
                    }),
                );
            }
            known[&key].clone()
        };
        (alike.into_iter().map(batch).collect(), single)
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

    /// The sum of everything so far. Taking it reads no sketch.
    pub(crate) fn snapshot(&mut self, plan: Arc<Plan>, batches: &Batches) -> Snapshot {
        self.read_under(plan.clone());
        if !self.waiting.is_empty() {
            let (earlier, waiting, batches) =
                (self.sum.clone(), std::mem::take(&mut self.waiting), batches.clone());
            let sum = Snapshot::new(move || {
                let (batches, mut sketches) = batches.of(&waiting);
                sketches.extend(batches.iter().map(|batch| batch.sum()));
                earlier.plus(&sketches)
            });
            *self = Self { sum: sum.under(plan), ..Self::default() };
        }
        self.sum.clone()
    }
}
