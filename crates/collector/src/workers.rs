//! The threads that count for the dealer.

use std::sync::mpsc::{SyncSender, sync_channel};

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::counter::Counter;
use crate::dealer::{Order, Report, Task};

/// A worker may be this many tasks behind, which is 4 MiB and a few milliseconds. Then the collector waits
/// for it, and the backlog goes to the socket, where a loss is accounted for.
const TASKS: usize = 16;

pub(crate) struct Workers {
    tasks: Vec<SyncSender<Task>>,
    /// Bounded by the tasks given, since the driver takes all reports between two batches of datagrams.
    reporter: UnboundedSender<Report>,
    reports: UnboundedReceiver<Report>,
}

impl Workers {
    pub(crate) fn new() -> Self {
        let (reporter, reports) = unbounded_channel();
        Self { tasks: Vec::new(), reporter, reports }
    }

    /// How many to hire on a machine with so many cores. More than three would wait for the decoding.
    pub(crate) fn worth_hiring(cores: usize) -> usize {
        if cores > 1 { cores.min(3) } else { 0 }
    }

    pub(crate) fn handle_order(&mut self, order: Order) {
        match order {
            Order::Hire(counters) => {
                tracing::info!(workers = counters.len(), "the load is heavy, so counting moves to workers");
                self.tasks = counters.into_iter().map(|counter| self.start(counter)).collect();
            }
            Order::Give(worker, task) => {
                self.tasks[worker].send(task).expect("a worker runs until dismissed")
            }
            Order::Dismiss => {
                tracing::info!("the load is light again");
                self.tasks.clear();
            }
        }
    }

    fn start(&self, mut counter: Counter) -> SyncSender<Task> {
        let ((sender, tasks), reporter) = (sync_channel::<Task>(TASKS), self.reporter.clone());
        let work = move || {
            let mut reports = tasks.into_iter().filter_map(|task| task.run(&mut counter));
            reports.try_for_each(|report| reporter.send(report).ok())
        };
        std::thread::Builder::new().name("count".into()).spawn(work).expect("a thread can be started");
        sender
    }

    pub(crate) fn try_report(&mut self) -> Option<Report> {
        self.reports.try_recv().ok()
    }

    pub(crate) async fn report(&mut self) -> Report {
        self.reports.recv().await.expect("this holds a sender too")
    }
}
