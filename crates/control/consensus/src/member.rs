//! A member as its controller sees it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use floodwall_model::{Lineage, NodeName, Role};
use floodwall_node::{Disk, DiskError, Env, Event};
use floodwall_wire::Message;
use floodwall_wire::consensus::{Mark, Note, Position};
use futures_util::future::BoxFuture;
use openraft::ReadPolicy;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::linearizable_read::LinearizerOption;
use rand::Rng;
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::descent::Backup;
use crate::driver::{self, Seat, Stopped};
use crate::link::{Link, Packet, Request, Response};
use crate::outlook::Outlook;
use crate::rejoin::{Account, AdmissionSource};
use crate::store::{Store, command_bytes};
use crate::transfer::Assembly;
use crate::types::{LEADER_SILENCE, LeaderId, Runtime, encode};
use crate::{Calls, Charter, Machine, Trouble};

/// How long a read or a proposal waits for a leader: by then a lost connection has been noticed.
const PATIENCE: Duration = Duration::from_millis(2500);
/// How much longer it waits while most members are connected, and so are about to elect one. A failover between
/// distant sites takes over 2.5 s, and a split vote adds one more.
const ELECTION_PATIENCE: Duration = Duration::from_millis(2500);
/// A leader confirms its majority within two round trips, since a heartbeat may be on its way. A follower's question adds one.
pub(crate) const CONFIRM_TIMEOUT: Duration = Duration::from_millis(1600);
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(25);
/// Requests from other controllers that wait to be served. Further ones time out.
const WAITING_REQUESTS: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    #[error("this controller has not caught up since it started")]
    Rejoining,
    #[error("this controller cannot reach a leader that has a majority")]
    NoLeader,
    #[error("the leader was lost, or could not commit in time, so the change may or may not take effect")]
    Interrupted,
    #[error(transparent)]
    Halted(Trouble),
}

/// One unbroken stretch of this member's leading. Commands decided under it are refused once it has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leadership(pub(crate) LeaderId);

impl Leadership {
    pub fn term(self) -> u64 {
        self.0.term
    }
}

/// How far a member has come since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemberStanding {
    /// Its state has held all that was committed at some moment since it started.
    pub caught_up: bool,
    /// It leads, and has applied all that earlier leaders committed.
    pub leadership: Option<Leadership>,
}

pub(crate) struct Shared<M: Machine> {
    pub(crate) me: NodeName,
    pub(crate) disk: Disk,
    pub(crate) link: Arc<Link>,
    pub(crate) store: Store,
    pub(crate) assembly: Mutex<Assembly>,
    /// The charter that this member's files propose.
    pub(crate) proposed: Charter,
    pub(crate) state: watch::Sender<M>,
    pub(crate) standing: watch::Sender<MemberStanding>,
    pub(crate) floor: watch::Sender<Option<(Mark, AdmissionSource)>>,
    pub(crate) seat: watch::Sender<Option<Arc<Seat<M>>>>,
    /// The join of the marks that have been synced, or were inherited as a floor. `None` until admitted.
    pub(crate) owed: watch::Sender<Option<Mark>>,
    /// The leader that last sent entries or a heartbeat, and when.
    pub(crate) contact: watch::Sender<Option<(NodeName, Instant)>>,
    pub(crate) outlook: watch::Sender<Outlook>,
    pub(crate) lineage: Lineage,
    pub(crate) restored_from: Option<NodeName>,
    /// See [`Account::once_had`].
    pub(crate) once_had: watch::Sender<Option<Position>>,
    /// Why it will not be admitted until an operator acts.
    pub(crate) obstacle: watch::Sender<Option<Trouble>>,
    /// See [`crate::turns`].
    pub(crate) turns: Mutex<()>,
    requests: mpsc::Sender<(NodeName, u64, Request)>,
}

/// A handle on this controller's member of the Raft group.
#[derive(Clone)]
pub struct Consensus<M: Machine>(pub(crate) Arc<Shared<M>>);

impl<M: Machine> Consensus<M> {
    /// Reads the log. The member runs for as long as the returned future is polled.
    ///
    /// `proposed` is used only if no controller has run before.
    pub async fn open(
        env: &mut Env,
        proposed: Charter,
    ) -> Result<(Self, BoxFuture<'static, Stopped>), DiskError> {
        let (store, writer) = Store::open(env.disk.clone()).await?;
        let (requests, waiting) = mpsc::channel(WAITING_REQUESTS);
        let link = Link {
            net: env.net.clone(),
            controllers: Calls::new(env.rng.random()),
            witnesses: Calls::new(env.rng.random()),
            gives_way: AtomicBool::new(false),
        };
        let member = Self(Arc::new(Shared {
            me: env.me.name.clone(),
            disk: env.disk.clone(),
            link: Arc::new(link),
            store,
            assembly: Mutex::default(),
            proposed,
            state: watch::Sender::default(),
            standing: watch::Sender::default(),
            floor: watch::Sender::default(),
            seat: watch::Sender::default(),
            owed: watch::Sender::default(),
            contact: watch::Sender::default(),
            outlook: watch::Sender::default(),
            lineage: env.lineage,
            restored_from: env.restored_from.clone(),
            once_had: watch::Sender::default(),
            obstacle: watch::Sender::default(),
            turns: Mutex::default(),
            requests,
        }));
        let run = Runtime::scope(env.rng.random(), driver::run(member.clone(), writer, waiting));
        Ok((member, Box::pin(run)))
    }

    /// Takes what concerns consensus from a network event. It never waits.
    pub fn handle_event(&self, event: &Event) {
        let link = &self.0.link;
        match event {
            Event::Up(peer) if peer.role == Role::Aggregator => {
                // It may have restarted, and can testify again once it has a current mark.
                if let mark @ Some(_) = *self.0.owed.borrow() {
                    link.net.send(&peer.name, &Message::Note(Note { id: 0, mark }));
                }
            }
            Event::Down(peer) => {
                link.controllers.handle_down(&peer.name);
                link.witnesses.handle_down(&peer.name);
            }
            Event::Message(peer, message) => _ = self.handle_message(&peer.name, message),
            Event::Up(_) => {}
        }
    }

    /// The same for a message, on any thread. Returns whether it was for consensus.
    pub fn handle_message(&self, from: &NodeName, message: &Message) -> bool {
        let link = &self.0.link;
        match message {
            Message::Testimony(testimony) => link.witnesses.handle_answer(from, testimony.id, testimony.mark),
            Message::Consensus(bytes) => match postcard::from_bytes(bytes) {
                Ok(Packet::Request(id, request)) => {
                    drop(self.0.requests.try_send((from.clone(), id, request)))
                }
                Ok(Packet::Response(id, response)) => link.controllers.handle_answer(from, id, response),
                Err(error) => tracing::warn!(%from, %error, "malformed consensus packet"),
            },
            _ => return false,
        }
        true
    }

    /// The committed state as far as this member has applied it. It may be old; see [`Self::barrier`].
    pub fn state(&self) -> watch::Receiver<M> {
        self.0.state.subscribe()
    }

    pub fn standing(&self) -> watch::Receiver<MemberStanding> {
        self.0.standing.subscribe()
    }

    /// The cluster's charter, once this member has been admitted.
    pub fn charter(&self) -> Option<Charter> {
        self.seat().map(|seat| seat.charter.clone())
    }

    /// Whether its disk has a charter, which an empty one has not.
    pub fn is_chartered(&self) -> bool {
        self.0.store.contents().charter.is_some()
    }

    /// The size of the commands that no snapshot has replaced yet.
    pub fn log_bytes(&self) -> usize {
        self.0.store.contents().log.values().map(command_bytes).sum()
    }

    /// The leader, if it has lately been heard from or, being this member, has lately heard a majority.
    pub fn leader(&self) -> Option<NodeName> {
        let seat = self.seat()?;
        if seat.raft.is_leader() {
            let acknowledged = seat.raft.metrics().borrow_watched().last_quorum_acked?;
            return (openraft::Instant::elapsed(&*acknowledged) < LEADER_SILENCE).then(|| self.0.me.clone());
        }
        let (leader, at) = self.0.contact.borrow().clone()?;
        (at.elapsed() < LEADER_SILENCE && self.0.link.net.backlog(&leader).is_some()).then_some(leader)
    }

    /// Whether it has a leader and is connected to a majority. Of five members, one can be cut off together with
    /// a deposed leader, and go on hearing from it.
    pub fn is_current(&self) -> bool {
        self.leader().is_some() && self.reaches_majority()
    }

    /// Returns once [`Self::state`] holds all that was committed before the call.
    pub async fn barrier(&self) -> Result<(), Unavailable> {
        let catch_up = async {
            let (seat, index) = loop {
                if let Some(Response::Confirmed { index, .. }) =
                    self.ask_leader(Request::Confirm, CONFIRM_TIMEOUT).await
                    && let Some(seat) = self.seat()
                {
                    break (seat, index);
                }
                sleep(RETRY_AFTER).await;
            };
            seat.raft.wait(None).applied_index_at_least(Some(index), "read").await.is_ok()
        };
        let give_up = async {
            sleep(PATIENCE).await;
            if self.reaches_majority() {
                sleep(ELECTION_PATIENCE).await;
            }
        };
        let caught_up = tokio::select! {
            biased;
            caught_up = catch_up => caught_up,
            () = give_up => false,
        };
        if !caught_up {
            return Err(if self.0.standing.borrow().caught_up {
                Unavailable::NoLeader
            } else {
                self.0.obstacle.borrow().map_or(Unavailable::Rejoining, Unavailable::Halted)
            });
        }
        self.0.standing.send_if_modified(|standing| !std::mem::replace(&mut standing.caught_up, true));
        Ok(())
    }

    /// Returns once the disk has all that [`Self::state`] holds, which the other members' disks may have had first.
    pub async fn flush(&self) -> Result<(), Unavailable> {
        let flushed = timeout(COMMIT_TIMEOUT, self.0.store.write(|_| Vec::new())).await;
        flushed.ok().and_then(Result::ok).ok_or(Unavailable::Rejoining)
    }

    /// Commits a command through whichever member leads. It takes effect at most once, and never after one that was
    /// proposed once this call had ended.
    ///
    /// The command is made only when a leader has just been confirmed. A cut-off leader would otherwise
    /// log it, and commit it when the others return, long after its caller was told that it had failed.
    pub async fn propose(&self, command: impl FnOnce() -> M::Command) -> Result<M::Outcome, Unavailable> {
        self.barrier().await?;
        let response = self.ask_leader(Request::Propose(encode(&command())), COMMIT_TIMEOUT).await;
        outcome::<M>(response.unwrap_or(Response::Interrupted))
    }

    /// The same for a command that was decided under `leadership`. It fails if that has ended.
    pub async fn propose_as(
        &self,
        leadership: Leadership,
        command: impl FnOnce() -> M::Command,
    ) -> Result<M::Outcome, Unavailable> {
        match timeout(CONFIRM_TIMEOUT, self.serve_here(Request::Confirm)).await {
            Ok(Response::Confirmed { .. }) => {
                outcome::<M>(self.commit(leadership, encode(&command()), ()).await)
            }
            _ => Err(Unavailable::NoLeader),
        }
    }

    fn reaches_majority(&self) -> bool {
        self.seat().is_some_and(|seat| self.0.link.reaches_majority(&seat.charter))
    }

    async fn ask_leader(&self, request: Request, patience: Duration) -> Option<Response> {
        match self.leader() {
            None => Some(Response::Refused),
            Some(leader) if leader == self.0.me => timeout(patience, self.serve_here(request)).await.ok(),
            Some(leader) => self.0.link.call(&leader, request, patience).await,
        }
    }

    /// Boxed, so that openraft's deeply nested futures stay out of every caller's type.
    fn serve_here(&self, request: Request) -> BoxFuture<'_, Response> {
        Box::pin(self.serve(self.0.me.clone(), request))
    }

    pub(crate) async fn confirm(&self, seat: &Seat<M>) -> Response {
        match seat
            .raft
            .get_read_log_id(LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(CONFIRM_TIMEOUT))
            .await
        {
            Ok((read, _)) => Response::Confirmed { index: read.index(), account: self.account() },
            Err(_) => Response::Refused,
        }
    }

    pub(crate) fn seat(&self) -> Option<Arc<Seat<M>>> {
        self.0.seat.borrow().clone()
    }

    pub(crate) fn account(&self) -> Account {
        let contents = self.0.store.contents();
        let is_own = contents.descent.lineage == self.0.lineage;
        let empty = Account {
            charter: self.0.proposed.clone(),
            chartered: false,
            backup: None,
            earlier: contents.descent.before(self.0.lineage),
            is_founding: false,
            once_had: *self.0.once_had.borrow(),
            mark: Mark::default(),
            noted: if is_own { contents.noted.clone() } else { Default::default() },
        };
        let (Some(charter), mark) = (contents.charter.clone(), contents.mark()) else { return empty };
        if !is_own {
            let backup = Backup {
                lineage: contents.descent.lineage,
                earlier: contents.descent.earlier.clone(),
                mark,
                charter,
            };
            return Account { backup: (mark.log.index > 0).then(|| backup.into()), ..empty };
        }
        let is_founding = contents.descent.taken_at == Some(mark.log);
        Account { charter, chartered: true, is_founding, mark, ..empty }
    }
}

fn outcome<M: Machine>(response: Response) -> Result<M::Outcome, Unavailable> {
    match response {
        Response::Committed(outcome) => postcard::from_bytes(&outcome).map_err(|_| Unavailable::Interrupted),
        Response::Refused => Err(Unavailable::NoLeader),
        _ => Err(Unavailable::Interrupted),
    }
}
