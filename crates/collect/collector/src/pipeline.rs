//! Spreads a heavy load over the cores, as a line of stages with a thread for each.
//!
//! ```text
//! receiving (`ahead`) -> exporters (the caller) -> packing -> alarm lane
//!                                                         \-> counting lane
//! ```
//!
//! Each stage gets everything in its order, so the results are those of one thread, and a single router can use all the cores. The
//! line is empty again before [`Pipeline::run`] returns, so nothing else in the collector knows of threads.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use floodwall_exporters::{Batch, Place, Sending, StreamSlot};
use floodwall_flow::Record;
use floodwall_model::{Instant, Plan};
use rayon_core::{ThreadPool, ThreadPoolBuilder};

use crate::intake::Sink;
use crate::reading::TakesBatches;
use crate::samples::Samples;

/// So many records go on together. Fewer would wake the next stage too often, and more would leave the processor's own cache.
const CART: usize = 2_048;
/// How many of those may wait for each stage.
const WAITING: usize = 16;

/// Batches on their way to packing.
#[derive(Default)]
struct Cart {
    /// The plan that holds from its first batch on, if that is new.
    plan: Option<Arc<Plan>>,
    /// Each batch's slot, sending, arrival and length.
    heads: Vec<(StreamSlot, Sending, Instant, usize)>,
    records: Vec<Record>,
    places: Vec<Place>,
}

impl Cart {
    fn unload(&self, sink: &mut Sink) {
        self.plan.iter().for_each(|plan| sink.set_plan(plan));
        let mut done = 0;
        for &(slot, ref sending, arrived, len) in &self.heads {
            let (records, places) = (&self.records[done..][..len], &self.places[done..][..len]);
            sink.add(&Batch { stream: &sending.header.stream, slot, sending, records, places }, arrived);
            done += len;
        }
    }

    fn clear(&mut self) {
        self.plan = None;
        self.heads.clear();
        self.records.clear();
        self.places.clear();
    }
}

/// Buffers that later stages are reading, oldest first.
#[derive(Default)]
struct Lent<T>(VecDeque<Arc<T>>);

impl<T: Default> Lent<T> {
    /// Shares a full buffer, and leaves in its place one that nothing reads any more.
    fn lend(&mut self, buffer: &mut T) -> Arc<T> {
        let free = self.0.pop_front_if(|oldest| Arc::strong_count(oldest) == 1).and_then(Arc::into_inner);
        self.0.push_back_mut(Arc::new(std::mem::replace(buffer, free.unwrap_or_default()))).clone()
    }
}

/// The head of the line.
struct Loading<'a> {
    open: &'a mut Cart,
    lent: &'a mut Lent<Cart>,
    onward: SyncSender<Arc<Cart>>,
}

impl Loading<'_> {
    fn send(&mut self) {
        self.onward.send(self.lent.lend(self.open)).expect("packing goes on until the line ends");
        self.open.clear();
    }
}

impl TakesBatches for Loading<'_> {
    fn add(&mut self, batch: &Batch, arrived: Instant) {
        self.open.heads.push((batch.slot, *batch.sending, arrived, batch.records.len()));
        self.open.records.extend_from_slice(batch.records);
        self.open.places.extend_from_slice(batch.places);
        if self.open.records.len() >= CART {
            self.send();
        }
    }

    fn set_plan(&mut self, plan: &Arc<Plan>) {
        self.send();
        self.open.plan = Some(plan.clone());
    }
}

/// A lane, as it takes samples.
pub(crate) type Lane<'a> = &'a mut (dyn FnMut(&Samples) + Send);

/// Its threads and buffers last until it is dropped.
pub(crate) struct Pipeline {
    threads: ThreadPool,
    open: Cart,
    carts: Lent<Cart>,
    samples: Lent<Samples>,
}

impl Pipeline {
    /// Fails if the system has no more threads to give.
    pub(crate) fn start() -> Option<Self> {
        let threads = ThreadPoolBuilder::new().num_threads(3).thread_name(|_| "lanes".into()).build().ok()?;
        Some(Self { threads, open: Cart::default(), carts: Lent::default(), samples: Lent::default() })
    }

    /// Takes the batches that `read` gives through `sink` to both `lanes`, after the samples that the sink has already.
    pub(crate) fn run<T>(
        &mut self,
        read: impl FnOnce(&mut dyn TakesBatches) -> T,
        sink: &mut Sink,
        lanes: [Lane; 2],
    ) -> T {
        let Self { threads, open, carts, samples } = self;
        threads.in_place_scope(|scope| {
            let lanes = lanes.map(|lane| {
                let (onward, waiting) = sync_channel::<Arc<Samples>>(WAITING);
                scope.spawn(move |_| waiting.iter().for_each(|samples| lane(&samples)));
                onward
            });
            let (onward, waiting) = sync_channel(WAITING);
            scope.spawn(move |_| pack(&waiting, sink, samples, &lanes));
            let mut loading = Loading { open, lent: carts, onward };
            let result = read(&mut loading);
            loading.send();
            result
        })
    }
}

fn pack(
    carts: &Receiver<Arc<Cart>>,
    sink: &mut Sink,
    lent: &mut Lent<Samples>,
    lanes: &[SyncSender<Arc<Samples>>],
) {
    for full in carts {
        full.unload(sink);
        let samples = lent.lend(&mut sink.samples);
        sink.samples.clear(2 * CART);
        lanes.iter().for_each(|lane| lane.send(samples.clone()).expect("a lane goes on until the line ends"));
    }
}
