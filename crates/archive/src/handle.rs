//! Runs the keeper and the queries where they may block, so that no disk ever holds up detection.

use std::collections::BTreeSet;
use std::error::Error as _;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::{Epoch, Member, NodeName, Plan};
use floodwall_node::{Clock, Disk, DiskError, Frame, Monitor, Net};
use floodwall_sketch::Question;
use floodwall_wire::Message;
use floodwall_wire::minutes::{Exchange, Life};
use floodwall_wire::query::{MAX_MINUTES, Part, Reply, Saving, Subject};
use prometheus_client::metrics::gauge::Gauge;
use rangemap::RangeSet;
use serde::Serialize;
use tokio::sync::{Semaphore, mpsc, watch};

use crate::Error;
use crate::keeper::{Input, Keeper, View};
use crate::minute::{Draft, Minute};
use crate::store::{self, Contents, Store};
use crate::sums::{Sums, WindowCounts};

const TICK: Duration = Duration::from_millis(250);
/// The least time between two attempts to open the database.
const REOPEN: Duration = Duration::from_secs(2);
/// The most inputs that wait for a slow disk. Siblings repeat themselves, so theirs are dropped at half of it.
const QUEUE: usize = 1024;
/// The most queries at work at once. More are refused, and go to another replica.
const QUERIES: usize = 16;

/// The archive's part of a health report.
#[derive(Clone, Debug, Serialize)]
pub struct Health {
    /// Since it started, it has fetched the minutes that only one sibling has.
    pub caught_up: bool,
    pub saved_minutes: i64,
    pub unsaved_minutes: i64,
    /// Those that are being fetched from a sibling, or are next.
    pub unfetched_minutes: i64,
    /// Why the last write failed, until a minute is saved again.
    pub failure: Option<String>,
}

/// Where the answer to a query goes.
pub type Respond = Box<dyn FnOnce(Reply) + Send>;

/// A question about a minute.
pub struct Inquiry {
    pub question: Question,
    /// The plan under which the minute was most likely counted.
    pub plan: Arc<Plan>,
    pub respond: Respond,
}

fn part_of(minute: &Minute, question: &Question, plan: &Plan) -> Result<Part, Error> {
    Ok(minute.part(minute.summary()?.find(question, Some(plan))))
}

/// A handle on a replica's archive. No method blocks.
pub struct Archive {
    me: Member,
    inputs: mpsc::Sender<Input>,
    view: watch::Receiver<View>,
    unsettled: BTreeSet<Epoch>,
    disk: Disk,
    queries: Arc<Semaphore>,
    /// Has another holder while a draft is being added up.
    rendering: Arc<()>,
    /// The same, while windows are being added ahead.
    working_ahead: Arc<()>,
    sums: Sums,
}

/// The parts of a node that the archive works with.
pub struct Surroundings {
    pub me: Member,
    pub net: Net,
    pub clock: Clock,
    pub disk: Disk,
    pub monitor: Monitor,
}

fn unavailable(reason: &str) -> Reply {
    Reply::Unavailable(reason.to_owned())
}

impl Archive {
    /// Returns the handle, and the future that does the work for as long as the handle lives.
    pub fn start(life: Life, around: Surroundings, plan: &Plan) -> (Self, impl Future<Output = ()> + use<>) {
        let (inputs, inbox) = mpsc::channel(QUEUE);
        let (publish, view) = watch::channel(View::default());
        let keeper = Keeper::new(around.me.name.clone(), life, around.clock.instant());
        let archive = Self {
            me: around.me.clone(),
            inputs,
            view,
            unsettled: BTreeSet::new(),
            disk: around.disk.clone(),
            queries: Arc::new(Semaphore::new(QUERIES)),
            rendering: Arc::default(),
            working_ahead: Arc::default(),
            sums: keeper.sums.clone(),
        };
        archive.set_plan(plan);
        (archive, keep(keeper, around, inbox, publish))
    }

    fn tell(&self, input: Input) -> bool {
        self.inputs.try_send(input).is_ok()
    }

    pub fn set_plan(&self, plan: &Plan) {
        let replicas = plan.members.iter().filter(|member| member.shard == self.me.shard);
        let replicas = replicas.map(|member| member.name.clone()).collect();
        self.tell(Input::Plan { replicas, retention_days: plan.policy.retention_days });
    }

    /// Says for which minutes a draft is still to come. The archive lets nobody save those yet.
    pub fn set_unsettled(&mut self, minutes: BTreeSet<Epoch>) {
        if minutes != self.unsettled && self.tell(Input::Unsettled(minutes.clone())) {
            self.unsettled = minutes;
        }
    }

    /// Offers a settled minute to be saved. If a lesser one is saved already, that is marked superseded.
    pub fn handle_draft(&self, draft: Draft) {
        let minute = draft.start;
        if !self.tell(Input::Draft(draft)) {
            tracing::error!(minute, "the disk is too far behind to take a minute");
        }
    }

    /// Offers, by minute, the windows at rest of those that have yet to settle. Call it every second or so.
    pub fn handle_rested(&self, minutes: Vec<(Epoch, Vec<WindowCounts>)>) {
        if Arc::strong_count(&self.working_ahead) == 1 {
            let (working_ahead, sums) = (self.working_ahead.clone(), self.sums.clone());
            drop(self.disk.offload(move || {
                minutes.iter().for_each(|(start, seconds)| sums.work_ahead(*start, seconds));
                drop(working_ahead);
            }));
        }
    }

    /// Says that records came for a minute whose windows are gone.
    pub fn handle_late(&self, minute: Epoch, collector: NodeName, resent: bool) {
        if self.inputs.capacity() > QUEUE / 2 {
            self.tell(Input::Late { minute, collector, resent });
        }
    }

    pub fn handle_sibling(&self, from: NodeName, exchange: Exchange) {
        if self.inputs.capacity() > QUEUE / 2 {
            self.tell(Input::Sibling(from, exchange));
        }
    }

    pub fn health(&self) -> Health {
        health(&self.view.borrow())
    }

    /// How far a minute is on its way to being saved.
    pub fn saving(&self, start: Epoch) -> Reply {
        let view = self.view.borrow();
        if view.inventory.saved.contains(&start) {
            Reply::Saving(Saving::Saved)
        } else if view.saved_elsewhere.contains(&start) {
            unavailable("the replica has yet to fetch that minute")
        } else if view.voted.contains(&start) {
            Reply::Saving(Saving::Voted)
        } else if view.caught_up {
            Reply::Saving(Saving::NotBegun)
        } else {
            unavailable("the replica is catching up")
        }
    }

    /// Answers for a minute, unless that must be done from its windows and the caller has it `in_windows`.
    /// Then the inquiry comes back.
    pub fn minute(&self, start: Epoch, in_windows: bool, inquiry: Inquiry) -> Option<Inquiry> {
        let Inquiry { question, plan, respond } = inquiry;
        let view = self.view.borrow().clone();
        if start.rem_euclid(60) != 0 {
            respond(Reply::NotFound);
        } else if view.inventory.saved.contains(&start) {
            let Some(store) = view.store else {
                respond(unavailable("the replica's disk has failed"));
                return None;
            };
            let (superseded, inputs) = (view.inventory.superseded.contains(&start), self.inputs.clone());
            self.query(respond, move || {
                let read = store.read(start).inspect_err(|_| drop(inputs.try_send(Input::Suspect(start))));
                Ok(Reply::Part(Part { saved: true, superseded, ..part_of(&read?.1, &question, &plan)? }))
            });
        } else if view.saved_elsewhere.contains(&start) {
            respond(unavailable("the replica has yet to fetch that minute"));
        } else if let Some(value) = view.unsaved.get(&start).cloned() {
            self.query(respond, move || {
                part_of(&Minute::decode(start, &value)?, &question, &plan).map(Reply::Part)
            });
        } else if in_windows {
            return Some(Inquiry { question, plan, respond });
        } else if view.unsaved_elsewhere.contains(&start) || view.may_lack(start) {
            respond(unavailable("only another replica can have that minute"));
        } else {
            respond(Reply::NotFound);
        }
        None
    }

    /// Adds up a draft once, and answers all the `inquiries` from it. It takes no other query's place.
    pub fn render(&self, draft: Draft, inquiries: Vec<Inquiry>) {
        let (rendering, sums) = (self.rendering.clone(), self.sums.clone());
        drop(self.disk.offload(move || {
            let (minute, summary) = (Minute::outline(&draft), draft.sum(&sums).summary());
            for Inquiry { question, plan, respond } in inquiries {
                respond(Reply::Part(minute.part(summary.find(&question, Some(&plan)))));
            }
            drop(rendering);
        }));
    }

    pub fn is_rendering(&self) -> bool {
        Arc::strong_count(&self.rendering) > 1
    }

    pub fn series(
        &self,
        subject: Subject,
        starts: Range<Epoch>,
        respond: impl FnOnce(Reply) + Send + 'static,
    ) {
        self.scan(starts, respond, move |store, starts| store.series(&subject, starts).map(Reply::Series));
    }

    pub fn peaks(&self, starts: Range<Epoch>, respond: impl FnOnce(Reply) + Send + 'static) {
        self.scan(starts, respond, |store, starts| store.peaks(starts).map(Reply::Peaks));
    }

    fn scan(
        &self,
        starts: Range<Epoch>,
        respond: impl FnOnce(Reply) + Send + 'static,
        scan: impl FnOnce(&Store, Range<Epoch>) -> Result<Reply, Error> + Send + 'static,
    ) {
        let view = self.view.borrow();
        if starts.is_empty() || starts.end.saturating_sub(starts.start) > MAX_MINUTES * 60 {
            return respond(unavailable("the range is empty or longer than a day"));
        }
        match view.store.clone() {
            Some(store) if view.caught_up && !view.saved_elsewhere.overlaps(&starts) => {
                self.query(respond, move || scan(&store, starts));
            }
            _ => respond(unavailable("the replica has yet to fetch some of those minutes")),
        }
    }

    fn query(
        &self,
        respond: impl FnOnce(Reply) + Send + 'static,
        work: impl FnOnce() -> Result<Reply, Error> + Send + 'static,
    ) {
        let Ok(permit) = self.queries.clone().try_acquire_owned() else {
            return respond(unavailable("the replica is busy with other queries"));
        };
        drop(self.disk.offload(move || {
            respond(work().unwrap_or_else(|error| Reply::Unavailable(error.to_string())));
            drop(permit);
        }));
    }
}

fn health(view: &View) -> Health {
    let count = |minutes: &RangeSet<Epoch>| minutes.iter().map(|range| (range.end - range.start) / 60).sum();
    Health {
        caught_up: view.caught_up,
        saved_minutes: count(&view.inventory.saved),
        unfetched_minutes: if view.fetching { count(&view.saved_elsewhere) } else { 0 },
        unsaved_minutes: view.unsaved.len() as i64,
        failure: view.failure.clone(),
    }
}

async fn reopen(disk: &Disk, corruption: Option<String>) -> Result<(Store, Contents), DiskError> {
    if let Some(damage) = corruption {
        disk.set_aside(store::NAME, &damage).await?;
    }
    disk.load(store::NAME, store::FORMAT, Store::open).await
}

async fn keep(
    mut keeper: Keeper,
    around: Surroundings,
    mut inbox: mpsc::Receiver<Input>,
    publish: watch::Sender<View>,
) {
    let Surroundings { net, clock, disk, monitor, .. } = around;
    let gauge = |name, help| {
        let gauge = Gauge::<i64>::default();
        monitor.register(name, help, gauge.clone());
        gauge
    };
    let saved = gauge("archive_saved_minutes", "Saved minutes on this replica's disk");
    let unsaved = gauge("archive_unsaved_minutes", "Settled minutes that wait to be saved");
    let damaged = gauge("archive_damaged_minutes", "Saved minutes found damaged since the start");
    let failing = gauge("archive_failing", "Whether the last write failed, as on a full disk");
    let mut ticker = clock.ticker(TICK);
    let started = clock.instant();
    let (mut next_open, mut is_dated) = (started, false);
    loop {
        // A guess at true time may be hours off, and is put right once there is better.
        if !is_dated && clock.is_synced() {
            keeper.date_start(clock.time_at(started));
            is_dated = !clock.is_doubtful();
        }
        if keeper.needs_store() && clock.instant() >= next_open {
            next_open = clock.instant() + REOPEN;
            match reopen(&disk, keeper.take_corruption()).await {
                Ok((store, contents)) => keeper.handle_opened(store, contents),
                Err(error) => {
                    keeper.handle_failure(
                        error.source().map_or(error.to_string(), |cause| format!("{error}: {cause}")),
                    );
                }
            }
        }
        let mut batch = Vec::new();
        tokio::select! {
            biased;
            received = inbox.recv_many(&mut batch, QUEUE) => if received == 0 { return },
            _ = ticker.tick() => {}
        }
        let (net, clock, early) = (net.clone(), clock.clone(), publish.clone());
        let view;
        (keeper, view) = disk
            .offload(move || {
                let flush = |keeper: &mut Keeper| {
                    // Queries must know of a vote before a sibling does.
                    early.send_modify(|view| view.voted.extend(keeper.voted()));
                    while let Some((to, exchange)) = keeper.poll_send() {
                        net.send_bulk(&to, &Frame::new(&Message::Minutes(exchange)));
                    }
                };
                for input in batch {
                    keeper.handle(input, clock.instant());
                    flush(&mut keeper);
                }
                keeper.handle_tick(clock.instant(), clock.now());
                flush(&mut keeper);
                let view = keeper.view(clock.now());
                (keeper, view)
            })
            .await;
        let health = health(&view);
        saved.set(health.saved_minutes);
        unsaved.set(health.unsaved_minutes);
        damaged.set(view.damaged as i64);
        failing.set(health.failure.is_some().into());
        // Closing a failed database writes to it, so its last handle is dropped where that may block.
        let old = publish.send_replace(view);
        if keeper.needs_store() {
            disk.offload(move || drop(old)).await;
        }
    }
}
