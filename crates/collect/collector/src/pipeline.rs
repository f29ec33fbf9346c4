//! Spreads a heavy load over the cores, as a line of stages with a thread for each.
//!
//! ```text
//! receiving (`ahead`) -> exporters (the caller) -> packing -> alarm lane
//!                                                         \-> counting lane
//! ```
//!
//! Each stage gets everything in its order, so the results are those of one thread, and a single router can use all the cores. The
//! line is empty again before [`Pipeline::run`] returns, so nothing else in the collector knows of threads.
//!
//! On a crowded machine a thread can take milliseconds to wake. So the caller never waits for one that has not begun: it does the
//! work of any stage that has fallen behind itself.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};
use std::thread::Thread;

use floodwall_alarm::Forwarder;
use floodwall_exporters::{Batch, Place, Sending, StreamSlot};
use floodwall_flow::Record;
use floodwall_model::{Instant, Plan, Time};
use replace_with::replace_with_or_abort_and_return;

use crate::counting::Counting;
use crate::intake::Sink;
use crate::reading::TakesBatches;
use crate::samples::Samples;

/// So many records go on together. Fewer would wake the next stage too often, and more would leave the processor's own cache.
const CART: usize = 2_048;
/// A stage for which more of those wait has fallen behind.
const WAITING: usize = 8;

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

/// Buffers that later stages may still be reading, oldest first.
#[derive(Default)]
struct Lent<T>(VecDeque<Arc<T>>);

impl<T: Default> Lent<T> {
    /// Shares a full buffer, and leaves in its place one that nothing reads any more.
    fn lend(&mut self, buffer: &mut T) -> Arc<T> {
        let free = self.0.pop_front_if(|oldest| Arc::strong_count(oldest) == 1).and_then(Arc::into_inner);
        if self.0.len() > 3 * WAITING {
            self.0.pop_front();
        }
        self.0.push_back_mut(Arc::new(std::mem::replace(buffer, free.unwrap_or_default()))).clone()
    }
}

/// Some state, and the items that wait for it. Whichever thread has the state's lock takes the next item.
struct Stage<S, I> {
    /// It is here only during a run.
    state: Mutex<Option<S>>,
    waiting: Mutex<VecDeque<Arc<I>>>,
    work: fn(&mut S, &I),
    thread: Thread,
}

impl<S: Send + 'static, I: Send + Sync + 'static> Stage<S, I> {
    /// Its thread ends when it is dropped.
    fn start(name: &str, work: fn(&mut S, &I)) -> Option<Arc<Self>> {
        let (send, own) = std::sync::mpsc::channel::<Weak<Self>>();
        let help = move || {
            let Ok(own) = own.recv() else { return };
            while own.upgrade().inspect(|stage| while stage.try_next() {}).is_some() {
                std::thread::park();
            }
        };
        let thread = std::thread::Builder::new().name(name.into()).spawn(help).ok()?.thread().clone();
        let stage = Arc::new(Self { state: Mutex::default(), waiting: Mutex::default(), work, thread });
        send.send(Arc::downgrade(&stage)).ok().map(|()| stage)
    }

    fn begin(&self, state: S) {
        *self.state.lock().unwrap() = Some(state);
    }

    fn push(&self, item: Arc<I>) {
        self.waiting.lock().unwrap().push_back(item);
        self.thread.unpark();
    }

    /// Returns whether there was an item.
    fn next(&self, state: &mut Option<S>) -> bool {
        let item = self.waiting.lock().unwrap().pop_front();
        item.zip(state.as_mut()).map(|(item, state)| (self.work)(state, &item)).is_some()
    }

    /// The same, unless another thread is at work here.
    fn try_next(&self) -> bool {
        self.state.try_lock().is_ok_and(|mut state| self.next(&mut state))
    }

    fn catch_up(&self) {
        while self.waiting.lock().unwrap().len() > WAITING && self.try_next() {}
    }

    fn finish(&self) -> S {
        let mut state = self.state.lock().unwrap();
        while self.next(&mut state) {}
        state.take().expect("a run has begun")
    }
}

impl<S, I> Drop for Stage<S, I> {
    fn drop(&mut self) {
        self.thread.unpark();
    }
}

struct Lanes {
    alarm: Arc<Stage<Forwarder, Samples>>,
    /// With the time that is not counted.
    counting: Arc<Stage<(Counting, Range<Time>), Samples>>,
}

struct Packing {
    sink: Sink,
    lent: Lent<Samples>,
    lanes: Arc<Lanes>,
}

impl Packing {
    fn pack(&mut self, cart: &Cart) {
        cart.unload(&mut self.sink);
        let samples = self.lent.lend(&mut self.sink.samples);
        self.sink.samples.clear(2 * CART);
        self.lanes.alarm.push(samples.clone());
        self.lanes.counting.push(samples);
    }
}

/// Its threads and buffers last until it is dropped.
pub(crate) struct Pipeline {
    open: Cart,
    carts: Lent<Cart>,
    /// Those of packing, between two runs.
    samples: Lent<Samples>,
    packing: Arc<Stage<Packing, Cart>>,
    lanes: Arc<Lanes>,
}

impl Pipeline {
    /// Fails if the system has no more threads to give.
    pub(crate) fn start() -> Option<Self> {
        let lanes = Arc::new(Lanes {
            alarm: Stage::start("alarm", |forwarder, samples: &Samples| samples.forward(forwarder))?,
            counting: Stage::start("count", |(counting, uncounted), samples: &Samples| {
                samples.count(counting, uncounted)
            })?,
        });
        let (open, carts, samples) = Default::default();
        Some(Self { open, carts, samples, packing: Stage::start("pack", Packing::pack)?, lanes })
    }

    /// Takes the batches that `read` gives through `sink` to both lanes, after the samples that the sink has already.
    pub(crate) fn run<T>(
        &mut self,
        read: impl FnOnce(&mut dyn TakesBatches) -> T,
        (sink, forwarder, counting): (&mut Sink, &mut Forwarder, &mut Counting),
        uncounted: Range<Time>,
    ) -> T {
        // The threads outlive the run, so they need to own what they work on.
        replace_with_or_abort_and_return(forwarder, |forwarder| {
            self.lanes.alarm.begin(forwarder);
            let result = replace_with_or_abort_and_return(counting, |counting| {
                self.lanes.counting.begin((counting, uncounted));
                let result = replace_with_or_abort_and_return(sink, |sink| self.pack(read, sink));
                (result, self.lanes.counting.finish().0)
            });
            (result, self.lanes.alarm.finish())
        })
    }

    fn pack<T>(&mut self, read: impl FnOnce(&mut dyn TakesBatches) -> T, sink: Sink) -> (T, Sink) {
        self.packing.begin(Packing {
            sink,
            lent: std::mem::take(&mut self.samples),
            lanes: self.lanes.clone(),
        });
        let result = read(self);
        self.send();
        let Packing { sink, lent, .. } = self.packing.finish();
        self.samples = lent;
        (result, sink)
    }

    fn send(&mut self) {
        self.packing.push(self.carts.lend(&mut self.open));
        self.open.clear();
        self.packing.catch_up();
        self.lanes.alarm.catch_up();
        self.lanes.counting.catch_up();
    }
}

impl TakesBatches for Pipeline {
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
