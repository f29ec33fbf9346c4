//! Makes the calls that each hook's [`Reconciler`] asks for, and has the ledger note them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use floodwall_config::{Hook, HookEvent, HookFormat};
use floodwall_controller::Handle;
use floodwall_model::Time;
use floodwall_rules::{Command, HookNews, Ledger, Progress, Setbacks};
use futures_util::future::join_all;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::metrics::Metrics;
use crate::pace::{LONGEST_DEFERRAL, Pace};
use crate::reconciler::{Call, Reconciler, Switch};
use crate::syslog::Syslog;
use crate::{Failure, Receiver, Sender, audit};

pub(crate) const LOOK_EVERY: Duration = Duration::from_millis(50);
const READ_EDGES_EVERY: Duration = Duration::from_secs(1);
/// What was delivered in this long before a failover may be delivered again.
const COMMIT_EVERY: Duration = Duration::from_millis(250);
/// A call that is given up counts as trouble for this long.
const GIVEN_UP_MS: i64 = 600_000;
/// A hook is behind while one of its calls has been due for this long.
const BEHIND_MS: i64 = 5000;

pub(crate) struct Courier {
    name: String,
    receiver: Receiver,
    waits_for_sources: bool,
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
    /// This process's own, whether or not the ledger has them.
    setbacks: Setbacks,
    passed_over: Option<String>,
    /// How many pages or bans wait their turn.
    waiting: usize,
    is_behind: bool,
}

pub(crate) async fn run(controller: Handle, couriers: Vec<Arc<Courier>>) {
    for courier in &couriers {
        tokio::spawn(courier.clone().run(controller.clone()));
        tokio::spawn(courier.clone().run_audit(controller.clone()));
    }
    loop {
        sleep(COMMIT_EVERY).await;
        let last_entry = controller.access(|it| it.last_entry());
        for news in controller.peek(|ledger| news(ledger, last_entry, &controller, &couriers)) {
            if let Err(error) = controller.command(news).await {
                tracing::debug!(%error, "the hooks' progress is not committed yet");
            }
        }
    }
}

/// What the ledger lacks of this controller's hooks, and if it leads, of their positions and their trouble.
fn news(ledger: &Ledger, last_entry: u64, controller: &Handle, couriers: &[Arc<Courier>]) -> Vec<Command> {
    let (mut hooks, mut trouble) = (BTreeMap::new(), BTreeMap::new());
    for courier in couriers {
        let position = courier.position(ledger);
        // A page or a ban that waits or fails stands for events that the hook's place has passed.
        let owed = usize::from(courier.failing(ledger).is_some()).max(courier.lock().waiting);
        let unaudited = ledger.hooks().audited.get(&courier.name).filter(|_| courier.audited().is_some());
        let unaudited = unaudited.map_or(0, |place| last_entry.saturating_sub(*place) as usize);
        courier.metrics.backlog.set((ledger.count_events_after(position) + unaudited).max(owed) as i64);
        hooks.insert(courier.name.clone(), position);
        trouble.extend(courier.trouble(ledger).map(|why| (courier.name.clone(), why)));
    }
    let (me, mut news) = (controller.name(), Vec::new());
    let names: BTreeSet<_> = hooks.keys().cloned().collect();
    if controller.leader().is_some() && ledger.hooks().configured.get(me) != Some(&names) {
        news.push(Command::Hooked(HookNews::Configured(me.clone(), names)));
    }
    for courier in couriers.iter().filter(|_| controller.leader().is_some()) {
        let setbacks = courier.setbacks(ledger);
        if *ledger.hooks().setbacks.get(&courier.name).unwrap_or(&Setbacks::default()) != setbacks {
            news.push(Command::Hooked(HookNews::Setbacks(courier.name.clone(), setbacks)));
        }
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
    controller.leader().as_ref() == Some(controller.name()) && controller.plans().is_some()
}

impl Courier {
    pub(crate) fn new(hook: &Hook, receiver: Receiver, sender: Arc<Sender>, metrics: Metrics) -> Arc<Self> {
        let (place, trouble) = Default::default();
        Arc::new(Self {
            name: hook.name.clone(),
            waits_for_sources: hook.waits_for_sources,
            receiver,
            metrics,
            sender,
            place,
            trouble,
        })
    }

    /// The last event that this or another leader has dealt with.
    fn position(&self, ledger: &Ledger) -> u64 {
        self.place.load(Ordering::Relaxed).max(ledger.progress().of(&self.name))
    }

    /// Counts an attempt, and says whether the call is done with.
    fn handle_outcome(&self, outcome: Result<(), Failure>, pace: &mut Pace) -> bool {
        let (hook, now) = (&self.name, Instant::now());
        let failure = match outcome {
            Ok(()) => {
                self.metrics.delivered.inc();
                None
            }
            Err(Failure::Rejected(cause)) => {
                self.metrics.rejected.inc();
                tracing::warn!(hook, cause, "a hook rejected an event");
                self.give_up(cause);
                None
            }
            Err(Failure::Undelivered(cause)) => Some((cause, Duration::ZERO)),
            Err(Failure::Deferred(cause, wait)) => Some((cause, wait)),
        };
        self.lock().failing = failure.as_ref().map(|(cause, _)| cause.clone());
        let Some((cause, asked)) = failure else {
            pace.handle_answer(now);
            return true;
        };
        let wait = pace.handle_failure(asked, now);
        if !asked.is_zero() {
            let until = self.sender.controller.now().plus_ms(wait.as_millis() as i64);
            self.lock().setbacks.deferred = Some((until, cause.clone()));
        }
        self.metrics.failed.inc();
        tracing::warn!(hook, cause, retry_in = ?wait, "a hook failed");
        false
    }

    fn give_up(&self, cause: String) {
        let until = self.sender.controller.now().plus_ms(GIVEN_UP_MS);
        self.lock().setbacks.given_up = Some((until, format!("a call was given up: {cause}")));
    }

    /// Those under any leader.
    fn setbacks(&self, ledger: &Ledger) -> Setbacks {
        ledger
            .hooks()
            .setbacks
            .get(&self.name)
            .cloned()
            .unwrap_or_default()
            .join(self.lock().setbacks.clone())
    }

    /// A setback's cause, while it counts. One that a wrong clock has dated far ahead does not.
    fn lasting(&self, setback: Option<(Time, String)>) -> Option<String> {
        let (until, cause) = setback?;
        (1..=2 * LONGEST_DEFERRAL.as_millis() as i64)
            .contains(&until.ms_since(self.sender.controller.now()))
            .then_some(cause)
    }

    fn deferral(&self, ledger: &Ledger) -> Option<String> {
        self.lasting(self.setbacks(ledger).deferred)
    }

    fn failing(&self, ledger: &Ledger) -> Option<String> {
        self.deferral(ledger).or_else(|| self.lock().failing.clone())
    }

    fn trouble(&self, ledger: &Ledger) -> Option<String> {
        self.failing(ledger)
            .or_else(|| self.lock().passed_over.clone())
            .or_else(|| self.lasting(self.setbacks(ledger).given_up))
            .or_else(|| self.lock().is_behind.then(|| "it is behind, so its calls wait their turn".into()))
    }

    fn lock(&self) -> MutexGuard<'_, Trouble> {
        self.trouble.lock().expect("a panic ends the process")
    }

    async fn run(self: Arc<Self>, controller: Handle) {
        let mut reconciler = Reconciler::new(&self.name, self.receiver.style());
        let mut pace = Pace::of(self.receiver.format(), Instant::now());
        let (mut running, mut done) = (JoinSet::<(Vec<Call>, _)>::new(), Vec::new());
        let mut edges_read_at = Instant::now();
        loop {
            let mut joined = tokio::select! {
                Some(joined) = running.join_next() => Some(joined),
                () = sleep(LOOK_EVERY) => None,
            };
            while let Some(Ok((calls, outcome))) = joined.take().or_else(|| running.try_join_next()) {
                if self.handle_outcome(outcome, &mut pace) {
                    done.extend(calls);
                } else {
                    calls.iter().for_each(|call| reconciler.handle_settled(call));
                }
            }
            if self.record_ends(&done, &mut reconciler, &controller).await {
                done.drain(..).for_each(|call| reconciler.handle_settled(&call));
            }
            self.note_progress(&mut reconciler, &controller);
            if reconciler.pages() && edges_read_at.elapsed() >= READ_EDGES_EVERY {
                let uncarried = controller.glance(|decider, context| decider.uncarried_rules(context));
                reconciler.handle_uncarried(uncarried.unwrap_or_default(), controller.now());
                edges_read_at = Instant::now();
            }
            if !leads(&controller) {
                self.lock().failing = None;
                *self.sender.followed_at() = Instant::now();
                reconciler.handle_deposed();
            } else if pace.allows(Instant::now()) && controller.peek(|ledger| self.deferral(ledger)).is_none()
            {
                let mut due =
                    self.due_calls(&mut reconciler, &mut pace, &controller).await.unwrap_or_default();
                due.iter().for_each(|call| reconciler.handle_begun(call));
                while !due.is_empty() {
                    let together = if self.receiver.format() == HookFormat::Slack { due.len() } else { 1 };
                    let (courier, calls) = (self.clone(), Vec::from_iter(due.drain(..together)));
                    running.spawn(async move {
                        let calls = join_all(calls.into_iter().map(|call| courier.with_sources(call))).await;
                        let outcome = courier.deliver(&calls).await;
                        (calls, outcome)
                    });
                }
            }
        }
    }

    /// Its receiver, if that takes the audit log.
    fn audited(&self) -> Option<&Syslog> {
        let Receiver::Syslog(syslog) = &self.receiver else { return None };
        syslog.takes(HookEvent::Audit).then_some(syslog)
    }

    async fn run_audit(self: Arc<Self>, controller: Handle) {
        let mut pace = Pace::of(self.receiver.format(), Instant::now());
        let settle = |outcome| (!self.handle_outcome(outcome, &mut pace)).then(|| pace.wait(Instant::now()));
        if let Some(syslog) = self.audited() {
            audit::deliver(&self.name, syslog, &controller, settle).await;
        }
    }

    async fn with_sources(&self, call: Call) -> Call {
        match call {
            Call::Events(events) if self.waits_for_sources => {
                Call::Events(join_all(events.into_iter().map(|it| self.sender.with_description(it))).await)
            }
            other => other,
        }
    }

    async fn deliver(&self, calls: &[Call]) -> Result<(), Failure> {
        if self.waits_for_sources {
            self.sender.check_lead().await?;
        }
        self.receiver.deliver(calls, &self.sender).await
    }

    /// The calls to make now, once the ledger has noted them.
    async fn due_calls(
        &self,
        reconciler: &mut Reconciler,
        pace: &mut Pace,
        controller: &Handle,
    ) -> Option<Vec<Call>> {
        let undated_from = controller.glance(|decider, context| decider.undated_from(context.now))?;
        let mut poll = |ledger: &Ledger| {
            let mut calls = reconciler.poll_calls(ledger, controller.now());
            reconciler.hold_back(&mut calls, undated_from);
            calls
        };
        controller.peek(&mut poll).first()?;
        if let Err(failure) = self.receiver.check() {
            self.handle_outcome(Err(failure), pace);
            return None;
        }
        // A read needs a majority. So a leader that wakes from a pause learns here that it is deposed, and
        // does not announce a start whose end its successor has delivered.
        controller.catch_up().await.ok()?;
        let calls = leads(controller).then(|| controller.peek(poll))?;
        let records = Vec::from_iter(calls.iter().filter_map(|call| match call {
            Call::Switch(Switch { subject, record, .. }) => Some((subject.clone(), *record)),
            _ => None,
        }));
        if !records.is_empty() {
            controller.command(Command::Hooked(HookNews::Calls(self.name.clone(), records))).await.ok()?;
        }
        Some(calls)
    }

    /// Says whether the ledger has all that it should of these calls.
    async fn record_ends(&self, calls: &[Call], reconciler: &mut Reconciler, controller: &Handle) -> bool {
        let ends =
            Vec::from_iter(calls.iter().filter_map(|call| match (reconciler.handle_done(call), call) {
                (Some(record), Call::Switch(switch)) => Some((switch.subject.clone(), record)),
                _ => None,
            }));
        ends.is_empty()
            || controller.command(Command::Hooked(HookNews::Ends(self.name.clone(), ends))).await.is_ok()
    }

    fn note_progress(&self, reconciler: &mut Reconciler, controller: &Handle) {
        self.place.fetch_max(reconciler.place(), Ordering::Relaxed);
        self.lock().waiting = reconciler.queue().len();
        self.lock().is_behind = reconciler.queue().longest_wait_ms(controller.now()) >= BEHIND_MS;
        if let lost @ 1.. = reconciler.poll_lost() {
            self.metrics.lost.inc_by(lost);
            tracing::error!(hook = self.name, lost, "a hook is so far behind that it has missed events");
            self.give_up("it is so far behind that it has missed events".into());
        }
        if !self.sender.has_real_edge {
            self.lock().passed_over = controller.peek(|ledger| reconciler.passed_over(ledger));
        }
    }
}
