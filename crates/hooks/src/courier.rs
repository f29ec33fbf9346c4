//! Takes each hook through the ledger's events in order, and commits how far they have got.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use floodwall_controller::Handle;
use floodwall_rules::{Command, Event, Ledger, Progress};
use tokio::time::sleep;

use crate::metrics::Metrics;
use crate::{Failure, Receiver, Sender};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// What was delivered in this long before a failover may be delivered again.
const COMMIT_EVERY: Duration = Duration::from_millis(250);
const FIRST_RETRY: Duration = Duration::from_millis(500);
const LONGEST_RETRY: Duration = Duration::from_secs(30);

pub(crate) struct Courier {
    name: String,
    receiver: Receiver,
    metrics: Metrics,
    sender: Arc<Sender>,
    place: Mutex<Position>,
}

/// How far this process has got, committed or not.
#[derive(Default)]
struct Position {
    /// The last event that it has taken from the ledger.
    read: u64,
    /// Those that it has taken and not delivered, by sequence.
    waiting: BTreeMap<u64, Event>,
}

pub(crate) async fn run(controller: Handle, couriers: Vec<Arc<Courier>>) {
    for courier in &couriers {
        tokio::spawn(courier.clone().run(controller.clone()));
    }
    loop {
        sleep(COMMIT_EVERY).await;
        if let Some(progress) = controller.peek(|ledger| news(ledger, &couriers))
            && leads(&controller)
            && let Err(error) = controller.command(Command::Delivered(progress)).await
        {
            tracing::debug!(%error, "the hooks' progress is not committed yet");
        }
    }
}

/// The couriers' positions, unless the ledger has them already.
fn news(ledger: &Ledger, couriers: &[Arc<Courier>]) -> Option<Progress> {
    let mut hooks = BTreeMap::new();
    for courier in couriers {
        let position = courier.position(ledger);
        courier.metrics.backlog.set(ledger.events_after(position).len() as i64);
        hooks.insert(courier.name.clone(), position);
    }
    let others = hooks.values().copied().min().unwrap_or(ledger.last_event());
    let known = ledger.progress();
    let is_news =
        others > known.others || hooks.iter().any(|(name, position)| known.hooks.get(name) != Some(position));
    is_news.then_some(Progress { hooks, others })
}

fn leads(controller: &Handle) -> bool {
    controller.leader().as_ref() == Some(controller.name())
}

impl Courier {
    pub(crate) fn new(name: &str, receiver: Receiver, sender: Arc<Sender>, metrics: Metrics) -> Arc<Self> {
        Arc::new(Self { name: name.into(), receiver, metrics, sender, place: Mutex::default() })
    }

    /// Its place, less what another leader has delivered.
    fn place(&self, ledger: &Ledger) -> MutexGuard<'_, Position> {
        let (mut place, committed) = (self.lock(), ledger.progress().of(&self.name));
        place.read = place.read.max(committed);
        place.waiting = place.waiting.split_off(&(committed + 1));
        place
    }

    fn lock(&self) -> MutexGuard<'_, Position> {
        self.place.lock().expect("a panic ends the process")
    }

    /// The last event up to which all have been dealt with.
    fn position(&self, ledger: &Ledger) -> u64 {
        let place = self.place(ledger);
        place.waiting.first_key_value().map_or(place.read, |(sequence, _)| sequence - 1)
    }

    async fn run(self: Arc<Self>, controller: Handle) {
        let mut wait = FIRST_RETRY;
        loop {
            let Some(event) = self.next(&controller).await else {
                wait = FIRST_RETRY;
                sleep(LOOK_EVERY).await;
                continue;
            };
            let (hook, sequence) = (&self.name, event.sequence);
            match self.receiver.deliver(&event, &self.sender).await {
                Ok(()) => drop(self.metrics.delivered.inc()),
                Err(Failure::Rejected(cause)) => {
                    self.metrics.rejected.inc();
                    tracing::warn!(hook, sequence, cause, "a hook rejected an event");
                }
                Err(Failure::Undelivered(cause)) => {
                    self.metrics.failed.inc();
                    tracing::warn!(hook, sequence, cause, retry_in = ?wait, "a hook failed");
                    sleep(wait).await;
                    wait = LONGEST_RETRY.min(wait * 2);
                    continue;
                }
            }
            self.lock().waiting.remove(&sequence);
            wait = FIRST_RETRY;
        }
    }

    /// The event to deliver now, if there is one and this controller leads.
    async fn next(&self, controller: &Handle) -> Option<Event> {
        if !leads(controller) || controller.peek(|ledger| self.position(ledger) >= ledger.last_event()) {
            return None;
        }
        // A read needs a majority. So a leader that wakes from a pause learns here that it is deposed, and
        // does not announce a start whose end its successor has delivered.
        let next = controller.read(|_, context| leads(controller).then(|| self.advance(context.ledger)));
        next.await.ok()??
    }

    /// The first event that can be delivered now. Moves past those that are lost or not wanted.
    fn advance(&self, ledger: &Ledger) -> Option<Event> {
        let mut place = self.place(ledger);
        let kept = ledger.events_after(0).next().map_or(ledger.last_event() + 1, |event| event.sequence);
        let waiting = place.waiting.split_off(&kept);
        let lost = std::mem::replace(&mut place.waiting, waiting).len() as u64
            + (kept - 1).saturating_sub(place.read);
        if lost > 0 {
            self.metrics.lost.inc_by(lost);
            tracing::error!(
                hook = self.name,
                lost,
                "a hook is so far behind that its oldest events are gone"
            );
        }
        let wanted = ledger.events_after(place.read).filter(|event| self.receiver.wants(event));
        place.waiting.extend(wanted.map(|event| (event.sequence, event.clone())));
        place.read = place.read.max(ledger.last_event());
        self.receiver.first_ready(place.waiting.values()).cloned()
    }
}
