//! Runs the keeper and the queries where they may block, so that no disk ever holds up detection.

use std::collections::BTreeSet;
use std::error::Error as _;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::{Epoch, Member, NodeName, Plan, Plans, Time};
use floodwall_node::{Clock, Disk, DiskError, Frame, Monitor, Net};
use floodwall_sketch::Question;
use floodwall_wire::Message;
use floodwall_wire::minutes::{Exchange, Life};
use floodwall_wire::query::{MAX_MINUTES, Part, Piece, Reply, Saving, Status, Subject, minutes_in};
use prometheus_client::metrics::gauge::Gauge;
use rangemap::RangeSet;
use tokio::sync::{mpsc, watch};

use crate::Error;
use crate::keeper::{Input, Keeper};
use crate::merging::Merge;
use crate::minute::{Draft, Minute};
use crate::queries::Queries;
use crate::salvage::Salvage;
use crate::store::{self, Contents, Store};
use crate::sums::{Sums, WindowCounts};
use crate::view::{Health, View};

const TICK: Duration = Duration::from_millis(250);
/// The least time between two attempts to open the database for writing.
const REOPEN: Duration = Duration::from_secs(2);
/// The most inputs that wait for a slow disk. Siblings repeat themselves, so theirs are dropped at half of it.
const QUEUE: usize = 1024;

/// What a replica's windows mean for the minutes that are not saved yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outlook {
    /// The minutes that still wait for a slow exporter. Nobody may save them as partial yet.
    pub held_open: BTreeSet<Epoch>,
    /// The minutes that may yet get deltas, or have got some since their draft. This replica proposes none of them as partial.
    pub unripe: RangeSet<Epoch>,
    /// No draft will come of an earlier minute, even after a restart.
    pub horizon: Epoch,
}

/// Records that came for a minute of which the replica does not have all the windows.
#[derive(Debug)]
pub struct Late {
    pub minute: Epoch,
    pub collector: NodeName,
    /// When the newest of them was read.
    pub read_at: Time,
    /// The deltas that brought them.
    pub deltas: crate::Deltas,
    /// They are so late that no sibling can have counted them just now.
    pub is_past_keeping: bool,
}

/// Where the answer to a query goes.
pub type Respond = Box<dyn FnOnce(Reply) + Send>;

/// A question about a minute.
pub struct Inquiry {
    pub question: Question,
    pub respond: Respond,
}

fn part_of(minute: &Minute, question: &Question) -> Result<Part, Error> {
    Ok(minute.part(&minute.summary()?, question))
}

/// A handle on a replica's archive. No method blocks.
pub struct Archive {
    me: Member,
    inputs: mpsc::Sender<Input>,
    view: watch::Receiver<View>,
    plan: Arc<Plan>,
    outlook: Option<Outlook>,
    disk: Disk,
    queries: Queries,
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

pub(crate) fn unavailable(reason: &str) -> Reply {
    Reply::Unavailable(reason.to_owned())
}

impl Archive {
    /// Returns the handle, and the future that does the work for as long as the handle lives.
    pub fn start(
        life: Life,
        around: Surroundings,
        plans: &Plans,
    ) -> (Self, impl Future<Output = ()> + use<>) {
        let plan = plans.newest();
        let (inputs, inbox) = mpsc::channel(QUEUE);
        let (publish, view) = watch::channel(View::default());
        let keeper = Keeper::new(around.me.name.clone(), life, plan.clone(), around.clock.instant());
        let queries = Queries::new(around.disk.clone(), view.clone(), inputs.downgrade());
        let mut archive = Self {
            me: around.me.clone(),
            inputs,
            view,
            plan: plan.clone(),
            outlook: None,
            disk: around.disk.clone(),
            queries: queries.clone(),
            rendering: Arc::default(),
            working_ahead: Arc::default(),
            sums: keeper.sums.clone(),
        };
        archive.set_plans(plans);
        (archive, keep(keeper, around, inbox, publish, queries))
    }

    fn tell(&self, input: Input) -> bool {
        self.inputs.try_send(input).is_ok()
    }

    pub fn set_plans(&mut self, plans: &Plans) {
        let plan = plans.newest();
        let replicas = plan.members.iter().filter(|member| member.shard == self.me.shard);
        let replicas = replicas.map(|member| member.name.clone()).collect();
        self.tell(Input::Plans { replicas, plans: plans.clone() });
        self.plan = plan.clone();
    }

    pub fn set_outlook(&mut self, outlook: Outlook) {
        if self.outlook.as_ref() != Some(&outlook) && self.tell(Input::Outlook(outlook.clone())) {
            self.outlook = Some(outlook);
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

    pub fn handle_late(&self, late: Late) {
        if self.inputs.capacity() > QUEUE / 2 {
            self.tell(Input::Late(late));
        }
    }

    pub fn handle_sibling(&self, from: NodeName, exchange: Exchange) {
        if self.inputs.capacity() > QUEUE / 2 {
            self.tell(Input::Sibling(from, exchange));
        }
    }

    /// The saved minutes from the outlook's horizon on.
    pub fn recently_saved(&self) -> RangeSet<Epoch> {
        let from = self.outlook.as_ref().map_or(Epoch::MAX - 1, |outlook| outlook.horizon);
        self.view.borrow().inventory.saved.overlapping(from..Epoch::MAX).cloned().collect()
    }

    pub fn health(&self) -> Health {
        self.view.borrow().health()
    }

    /// How far a minute is on its way to being saved.
    pub fn saving(&self, start: Epoch) -> Reply {
        let view = self.view.borrow();
        if view.inventory.saved.contains(&start) {
            Reply::Saving(if view.inventory.superseded.contains(&start) {
                Saving::Superseded
            } else {
                Saving::Saved
            })
        } else if view.saved_elsewhere.contains(&start) {
            unavailable("the replica has yet to fetch that minute")
        } else if view.voted.contains(&start) {
            Reply::Saving(Saving::Voted)
        } else if view.is_informed {
            Reply::Saving(Saving::NotBegun)
        } else {
            unavailable("the replica is catching up")
        }
    }

    /// Answers for a minute, unless that must be done from its windows and the caller has it `in_windows`.
    /// Then the inquiry comes back.
    pub fn minute(&self, start: Epoch, in_windows: bool, inquiry: Inquiry) -> Option<Inquiry> {
        let Inquiry { question, respond } = inquiry;
        let view = View { store: None, ..self.view.borrow().clone() };
        if start.rem_euclid(60) != 0 {
            respond(Reply::NotFound);
        } else if view.inventory.saved.contains(&start) {
            let superseded = view.inventory.superseded.contains(&start);
            self.queries.read(respond, move |store, suspect| {
                let (_, minute) = store.read(start).inspect_err(|_| suspect(start))?;
                Ok(Reply::Part(Part { saved: true, superseded, ..part_of(&minute, &question)? }))
            });
        } else if view.saved_elsewhere.contains(&start) {
            respond(unavailable("the replica has yet to fetch that minute"));
        } else if let Some(value) = view.unsaved.get(&start).cloned() {
            self.queries.run(respond, move |respond| {
                let part = Minute::decode(start, &value).and_then(|minute| part_of(&minute, &question));
                respond(part.map_or_else(|error| Reply::Unavailable(error.to_string()), Reply::Part));
            });
        } else if in_windows {
            return Some(Inquiry { question, respond });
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
            let summary = draft.sum(&sums).summary();
            let minute = Minute::outline(&draft, &summary);
            for Inquiry { question, respond } in inquiries {
                respond(Reply::Part(minute.part(&summary, &question)));
            }
            drop(rendering);
        }));
    }

    pub fn is_rendering(&self) -> bool {
        Arc::strong_count(&self.rendering) > 1
    }

    /// What it knows of the saving of each minute that starts in `epochs`.
    pub fn holdings(&self, epochs: Range<Epoch>) -> Reply {
        starts_in(epochs)
            .map_or_else(unavailable, |starts| Reply::Holdings(self.view.borrow().holdings(starts)))
    }

    /// A minute that later data has superseded is partial.
    pub fn series(&self, subject: Subject, epochs: Range<Epoch>, respond: Respond) {
        let superseded = self.view.borrow().inventory.superseded.clone();
        self.scan(epochs, respond, move |store, starts, suspect| {
            let mut points = store.series(&subject, starts, suspect)?;
            for point in points.iter_mut().filter(|point| superseded.contains(&point.epoch)) {
                point.status = Status::Partial;
            }
            Ok(Reply::Series(points))
        });
    }

    pub fn customers(&self, epochs: Range<Epoch>, respond: Respond) {
        self.scan(epochs, respond, |store, starts, suspect| {
            store.customers(starts, suspect).map(Reply::Customers)
        });
    }

    pub fn peaks(&self, epochs: Range<Epoch>, respond: Respond) {
        let (plan, is_long) =
            (self.plan.clone(), epochs.end.saturating_sub(epochs.start) > Piece::DETAILED_WITHIN);
        self.scan(epochs, respond, move |store, starts, suspect| {
            let mut peaks = store.peaks(starts, &plan, suspect)?;
            if is_long {
                peaks.pieces.iter_mut().for_each(|piece| piece.seconds.clear());
            }
            Ok(Reply::Peaks(starts.into(), peaks.into()))
        });
    }

    /// Reads the minutes that it has. The controller knows whether those are all.
    fn scan(
        &self,
        epochs: Range<Epoch>,
        respond: Respond,
        scan: impl Fn(&Store, &[Epoch], store::Suspect<'_>) -> Result<Reply, Error> + Send + 'static,
    ) {
        match starts_in(epochs) {
            Ok(starts) => {
                let saved = self.view.borrow().inventory.saved.clone();
                let starts: Vec<_> = starts.filter(|start| saved.contains(start)).collect();
                self.queries.read(respond, move |store, suspect| scan(store, &starts, suspect));
            }
            Err(why) => respond(unavailable(why)),
        }
    }
}

fn starts_in(epochs: Range<Epoch>) -> Result<impl Iterator<Item = Epoch>, &'static str> {
    let is_short = epochs.end.saturating_sub(epochs.start) <= MAX_MINUTES * 60;
    let epochs = epochs.start..epochs.end.min(Epoch::MAX - 60);
    if is_short { Ok(minutes_in(epochs)) } else { Err("the range is longer than a day") }
}

async fn reopen(disk: &Disk, is_suspect: bool) -> Result<(Store, Contents), DiskError> {
    if is_suspect {
        disk.set_aside_if_damaged(store::NAME).await?;
    }
    disk.load(store::NAME, store::FORMAT, Store::open).await
}

/// Opens the store for writing if it may try that, and failing that for reading.
async fn open(keeper: &mut Keeper, disk: &Disk, may_write: bool) {
    let is_suspect = keeper.take_suspicion();
    if may_write || is_suspect {
        match reopen(disk, is_suspect).await {
            Ok((store, contents)) => return keeper.handle_opened(store, contents, true),
            Err(error) => {
                keeper.handle_failure(
                    error.source().map_or(error.to_string(), |cause| format!("{error}: {cause}")),
                );
            }
        }
    }
    match disk.peek(store::NAME, store::FORMAT, Store::open).await {
        Ok((store, contents)) => keeper.handle_opened(store, contents, false),
        Err(_) => keeper.handle_unreadable(),
    }
}

async fn keep(
    mut keeper: Keeper,
    around: Surroundings,
    mut inbox: mpsc::Receiver<Input>,
    publish: watch::Sender<View>,
    queries: Queries,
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
    let failing =
        gauge("archive_failing", "Whether the last write failed, as on a full disk, or a minute is overdue");
    let mut ticker = clock.ticker(TICK);
    let started = clock.instant();
    let (mut next_open, mut is_dated) = (started, false);
    loop {
        // A guess at true time may be hours off, and is put right once there is better.
        if !is_dated && clock.is_synced() {
            keeper.date_start(clock.time_at(started));
            is_dated = !clock.is_doubtful();
        }
        let may_write = !keeper.is_writable() && clock.instant() >= next_open;
        if may_write || (keeper.is_closed() && !publish.borrow().is_unreadable) {
            // Closing a database writes to it, so its last handle is dropped where that may block.
            keeper.close();
            let old = publish.send_replace(keeper.view(clock.now()));
            if old.store.is_some() {
                disk.offload(move || drop(old)).await;
            }
            queries.finish().await;
            open(&mut keeper, &disk, may_write).await;
            if keeper.is_new() {
                let damaged = disk.peek_aside(store::NAME).await;
                keeper.salvage = damaged.map(|file| Salvage::new(file, clock.now()));
            }
            let offers = disk.offers(store::NAME, store::FORMAT).await;
            keeper.merges = Vec::from_iter(offers.into_iter().map(|it| Merge::new(it, clock.now())));
            if may_write {
                next_open = clock.instant() + REOPEN;
            }
            publish.send_replace(keeper.view(clock.now()));
            queries.resume();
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
                    while let Some((to, exchange)) = keeper.poll_send(clock.instant()) {
                        // Queries must know of a vote before a sibling does.
                        early.send_modify(|view| view.voted.extend(keeper.voted()));
                        net.send_bulk(&to, &Frame::new(&Message::Minutes(exchange)));
                    }
                };
                if may_write {
                    keeper.delete_expired(clock.now());
                }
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
        let health = view.health();
        saved.set(health.saved_minutes);
        unsaved.set(health.unsaved_minutes);
        damaged.set(view.damaged as i64);
        failing.set(health.failure.is_some().into());
        if !keeper.is_closed() || view.is_unreadable {
            publish.send_replace(view);
            queries.resume();
        }
    }
}
