//! Takes each hook through the ledger's events in order, and commits how far they have got.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use floodwall_controller::Handle;
use floodwall_rules::{Command, Event, EventKind, HookNews, Ledger, Progress, UNCOMMITTED_EVENTS};
use tokio::time::{Instant, sleep};

use crate::metrics::Metrics;
use crate::{Failure, Receiver, Sender, banning};

pub(crate) const LOOK_EVERY: Duration = Duration::from_millis(50);
/// What was delivered in this long before a failover may be delivered again.
const COMMIT_EVERY: Duration = Duration::from_millis(250);
const FIRST_RETRY: Duration = Duration::from_millis(500);
const LONGEST_RETRY: Duration = Duration::from_secs(30);
/// The longest wait that a receiver can ask for.
const LONGEST_DEFERRAL: Duration = Duration::from_secs(3600);
/// A call that is given up counts as trouble for this long.
const GIVEN_UP_FOR: Duration = Duration::from_secs(600);

pub(crate) struct Courier {
    pub(crate) name: String,
    receiver: Receiver,
    metrics: Metrics,
    sender: Arc<Sender>,
    /// The last event that this process has dealt with, committed or not.
    place: AtomicU64,
    trouble: Mutex<Trouble>,
}

#[derive(Default)]
struct Trouble {
    /// Why the call that is being repeated fails.
    failing: Option<String>,
    given_up: Option<(String, Instant)>,
}

pub(crate) async fn run(controller: Handle, couriers: Vec<Arc<Courier>>) {
    for courier in &couriers {
        tokio::spawn(courier.clone().run(controller.clone()));
    }
    loop {
        sleep(COMMIT_EVERY).await;
        for news in controller.peek(|ledger| news(ledger, &controller, &couriers)) {
            if let Err(error) = controller.command(news).await {
                tracing::debug!(%error, "the hooks' progress is not committed yet");
            }
        }
    }
}

/// What the ledger lacks of this controller's hooks, and if it leads, of their positions and their trouble.
fn news(ledger: &Ledger, controller: &Handle, couriers: &[Arc<Courier>]) -> Vec<Command> {
    let (mut hooks, mut trouble) = (BTreeMap::new(), BTreeMap::new());
    for courier in couriers {
        let position = courier.position(ledger);
        courier.metrics.backlog.set(ledger.events_after(position).len() as i64);
        hooks.insert(courier.name.clone(), position);
        trouble.extend(courier.trouble().map(|why| (courier.name.clone(), why)));
    }
    let (me, mut news) = (controller.name(), Vec::new());
    let names: BTreeSet<_> = hooks.keys().cloned().collect();
    if controller.leader().is_some() && ledger.hooks().configured.get(me) != Some(&names) {
        news.push(Command::Hooked(HookNews::Configured(me.clone(), names)));
    }
    if !leads(controller) {
        return news;
    }
    if ledger.hooks().trouble != trouble {
        news.push(Command::Hooked(HookNews::Trouble(trouble)));
    }
    news.extend(progress(ledger, hooks).map(Command::Delivered));
    news
}

/// The hooks' positions, unless the ledger has them already.
pub(crate) fn progress(ledger: &Ledger, hooks: BTreeMap<String, u64>) -> Option<Progress> {
    // A hook that is added later begins here, however far behind the present ones are.
    let (others, known) = (ledger.last_event(), ledger.progress());
    let is_news =
        others > known.others || hooks.iter().any(|(name, position)| known.hooks.get(name) != Some(position));
    is_news.then_some(Progress { hooks, others })
}

pub(crate) fn leads(controller: &Handle) -> bool {
    controller.leader().as_ref() == Some(controller.name())
}

impl Courier {
    pub(crate) fn new(name: &str, receiver: Receiver, sender: Arc<Sender>, metrics: Metrics) -> Arc<Self> {
        let (place, trouble) = Default::default();
        Arc::new(Self { name: name.into(), receiver, metrics, sender, place, trouble })
    }

    /// The last event that this or another leader has dealt with.
    pub(crate) fn position(&self, ledger: &Ledger) -> u64 {
        self.place.load(Ordering::Relaxed).max(ledger.progress().of(&self.name))
    }

    pub(crate) fn advance_to(&self, sequence: u64) {
        self.place.fetch_max(sequence, Ordering::Relaxed);
    }

    /// Counts an attempt. If it should be made again, waits first, and longer with each of the `failures` in a row.
    pub(crate) async fn handle_outcome(&self, outcome: Result<(), Failure>, failures: &mut u32) {
        let hook = &self.name;
        let (cause, asked) = match outcome {
            Ok(()) => {
                self.metrics.delivered.inc();
                (self.lock().failing, *failures) = (None, 0);
                return;
            }
            Err(Failure::Rejected(cause)) => {
                self.metrics.rejected.inc();
                tracing::warn!(hook, cause, "a hook rejected an event");
                (self.lock().failing, *failures) = (None, 0);
                return self.give_up(cause);
            }
            Err(Failure::Undelivered(cause)) => (cause, Duration::ZERO),
            Err(Failure::Deferred(cause, wait)) => (cause, wait.min(LONGEST_DEFERRAL)),
        };
        let wait = LONGEST_RETRY.min(FIRST_RETRY * 2u32.pow((*failures).min(16))).max(asked);
        self.metrics.failed.inc();
        tracing::warn!(hook, cause, retry_in = ?wait, "a hook failed");
        (self.lock().failing, *failures) = (Some(cause), *failures + 1);
        sleep(wait).await;
    }

    fn give_up(&self, cause: String) {
        self.lock().given_up = Some((format!("a call was given up: {cause}"), Instant::now()));
    }

    fn trouble(&self) -> Option<String> {
        let mut trouble = self.lock();
        trouble.given_up.take_if(|(_, at)| at.elapsed() >= GIVEN_UP_FOR);
        trouble.failing.clone().or_else(|| Some(trouble.given_up.as_ref()?.0.clone()))
    }

    fn lock(&self) -> MutexGuard<'_, Trouble> {
        self.trouble.lock().expect("a panic ends the process")
    }

    async fn run(self: Arc<Self>, controller: Handle) {
        if let Receiver::Script(script) = &self.receiver
            && let Some(takes_cidr) = script.takes_cidr()
        {
            return banning::run(&self, script, takes_cidr, &controller).await;
        }
        let mut failures = 0;
        loop {
            let Some(event) = self.next(&controller).await else {
                (self.lock().failing, failures) = (None, 0);
                sleep(LOOK_EVERY).await;
                continue;
            };
            let outcome = self.receiver.deliver(&event, &self.sender).await;
            if matches!(&self.receiver, Receiver::Webhook(webhook) if webhook.has_incidents()) {
                self.resolve_if_overtaken(&event, &controller).await;
            }
            self.handle_outcome(outcome, &mut failures).await;
            if failures == 0 {
                self.advance_to(event.sequence);
            }
        }
    }

    /// No check can keep a leader from being paused just before it sends, and its message then reopens an incident that
    /// a successor has resolved. So it looks afterwards. A rule that is still in force then has its end yet to come.
    async fn resolve_if_overtaken(&self, event: &Event, controller: &Handle) {
        let is_overtaken = |ledger: &Ledger| {
            let (target, id) = (event.rule.target(), event.rule.id());
            (!leads(controller) || ledger.progress().of(&self.name) >= event.sequence)
                && ledger.rule(target).into_iter().chain(ledger.alert(target)).all(|rule| rule.id() != id)
        };
        let (end, mut failures) = (Event { kind: EventKind::End, ..event.clone() }, 0);
        let mut is_due = event.kind != EventKind::End;
        while is_due {
            match controller.read(|_, context| is_overtaken(context.ledger)).await {
                Ok(true) => {
                    self.handle_outcome(self.receiver.deliver(&end, &self.sender).await, &mut failures).await;
                    is_due = failures > 0;
                }
                Ok(false) => is_due = false,
                Err(_) => sleep(LOOK_EVERY).await,
            }
        }
    }

    /// The event to deliver now, if there is one and this controller leads.
    async fn next(&self, controller: &Handle) -> Option<Event> {
        if !leads(controller) || !controller.peek(|ledger| self.may_go_on(ledger)) {
            return None;
        }
        // A read needs a majority. So a leader that wakes from a pause learns here that it is deposed, and
        // does not announce a start whose end its successor has delivered.
        let next = controller.read(|_, context| leads(controller).then(|| self.first_kept(context.ledger)));
        next.await.ok()??
    }

    /// Whether there is a next event, and the ledger would keep the end of whatever that starts.
    fn may_go_on(&self, ledger: &Ledger) -> bool {
        let (committed, position) = (ledger.progress().of(&self.name), self.position(ledger));
        let uncommitted = ledger.events_after(committed).len() - ledger.events_after(position).len();
        position < ledger.last_event() && uncommitted < UNCOMMITTED_EVENTS
    }

    /// The next event that the ledger still has.
    fn first_kept(&self, ledger: &Ledger) -> Option<Event> {
        let position = self.position(ledger);
        let next = ledger.events_after(position).next().cloned();
        let lost =
            next.as_ref().map_or(ledger.last_event(), |next| next.sequence - 1).saturating_sub(position);
        if lost > 0 {
            self.advance_to(position + lost);
            self.metrics.lost.inc_by(lost);
            tracing::error!(hook = self.name, lost, "a hook is so far behind that it skips what is over");
            self.give_up("it is so far behind that it skips what is over".into());
        }
        next
    }
}
