//! A member's life: it asks until it has a floor, takes its seat, catches up, and then follows Raft.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::{Lineage, NodeName};
use floodwall_node::DiskError;
use floodwall_wire::consensus::{Mark, Position};
use futures_util::future::BoxFuture;
use futures_util::stream::{self, FuturesUnordered};
use futures_util::{FutureExt, StreamExt};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{AppendError, VoteRequest};
use openraft::{EntryPayload, Membership, Raft, ServerState};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::database::{Change, Contents};
use crate::descent::Descent;
use crate::link::{Packet, Request, Response};
use crate::machine::{Applier, Snapshot};
use crate::network::Network;
use crate::rejoin::{Account, Admission, AdmissionSource, Rejoin, wait_before_asking_a_leader};
use crate::store::Writer;
use crate::transfer::Progress;
use crate::types::{self, Entry, LeaderId, LogId, Types, Vote, position};
use crate::{Charter, Consensus, Leadership, Machine, campaigns, witness};

/// Requests from other controllers that are served at once, and the longest that one may take.
const SERVED_AT_ONCE: usize = 1024;
const SERVE_TIMEOUT: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_millis(50);
/// A starting member waits this long for its witnesses, even if it has heard from every controller.
const WITNESSES_ANSWER_WITHIN: Duration = Duration::from_millis(600);
const ASK_TIMEOUT: Duration = Duration::from_secs(1);
/// A longer log is compacted.
const LOG_BYTES: usize = 16 << 20;
const COMPACT_EVERY: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);

/// The name of the note in which a member that stops gives the next program in its process a [`Mark`] that covers all its promises.
const PROMISED: &str = "promised";

/// A member that has been admitted.
pub(crate) struct Seat<M: Machine> {
    pub(crate) raft: Raft<Types, Applier<M>>,
    pub(crate) charter: Charter,
}

/// Why a member stopped.
#[derive(Debug, thiserror::Error)]
pub enum Stopped {
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error("{0} is not one of the controllers that this cluster was first started with")]
    Stranger(NodeName),
    #[error(
        "this bundle is from before a restore that the data folder has been through; copy the newest bundle, or run \
         `floodwall restore` if the cluster's folder is from a backup"
    )]
    StaleBundle,
    #[error("Raft stopped: {0}")]
    Raft(String),
}

fn fatal(error: impl std::error::Error) -> Stopped {
    Stopped::Raft(error.to_string())
}

pub(crate) async fn run<M: Machine>(
    member: Consensus<M>,
    writer: Writer,
    mut requests: mpsc::Receiver<(NodeName, u64, Request)>,
) -> Stopped {
    let member = Vacate(member);
    let member = &member.0;
    let serve = stream::poll_fn(|context| requests.poll_recv(context)).for_each_concurrent(
        SERVED_AT_ONCE,
        |(from, id, request)| async move {
            let serve = async {
                match request {
                    Request::Propose(command) => member.commit_in_turn(command, Some((&from, id))).await,
                    request => member.serve(from.clone(), request).await,
                }
            };
            if let Ok(response) = timeout(SERVE_TIMEOUT, serve).await {
                member.0.link.send(&from, &Packet::Response(id, response));
            }
        },
    );
    tokio::select! {
        biased;
        Err(stopped) = member.live() => stopped,
        never = member.keep_outlook() => match never {},
        () = serve => unreachable!("the member holds the queue of requests open"),
        () = writer.run(|mark| member.attest(mark)) => unreachable!("the member holds the store open"),
    }
}

/// Stops Raft's tasks when the driver is dropped, though handles may live on.
struct Vacate<M: Machine>(Consensus<M>);

impl<M: Machine> Drop for Vacate<M> {
    fn drop(&mut self) {
        self.0.0.seat.send_replace(None);
        self.0.0.link.net.upgrades().leave(PROMISED, *self.0.0.owed.borrow());
    }
}

enum Answer {
    Account { account: Account, leads: bool },
    Testimony(Mark),
}

/// The questions that a starting member has out, one to a node, and the answers so far.
struct Inquiry<'a> {
    rejoin: Rejoin,
    began: Instant,
    asked: BTreeSet<NodeName>,
    answers: FuturesUnordered<BoxFuture<'a, (NodeName, Option<Answer>)>>,
}

impl<M: Machine> Consensus<M> {
    async fn live(&self) -> Result<Infallible, Stopped> {
        if self.0.store.contents().descent.earlier.contains(&self.0.lineage) {
            return Err(Stopped::StaleBundle);
        }
        let mut inquiry = Inquiry {
            rejoin: Rejoin::new(self.0.me.clone(), self.0.restored_from.clone(), self.account()),
            began: Instant::now(),
            asked: BTreeSet::new(),
            answers: FuturesUnordered::new(),
        };
        inquiry.rejoin.promised = self.0.link.net.upgrades().inherited(PROMISED);
        let mut complain_at = inquiry.began + COMPLAIN_EVERY;
        let witnesses_due = inquiry.began + WITNESSES_ANSWER_WITHIN;
        let mut clear_at = inquiry.began;
        let admission = loop {
            match inquiry.rejoin.poll_admission() {
                Some(admission) if admission.source == AdmissionSource::Witnesses => break admission,
                Some(admission) if Instant::now() >= witnesses_due => break admission,
                Some(_) => drop(timeout_at(witnesses_due, self.inquire(&mut inquiry)).await),
                None => self.inquire(&mut inquiry).await,
            }
            // Answers come at different moments, so one can seem to stand for an instant.
            let obstacle = inquiry.rejoin.obstacle();
            if obstacle.is_none() {
                clear_at = Instant::now();
            }
            self.0.obstacle.send_replace(obstacle.filter(|_| clear_at.elapsed() >= ASK_TIMEOUT));
            if Instant::now() >= complain_at {
                complain_at = Instant::now() + COMPLAIN_EVERY;
                if let Some(obstacle) = obstacle {
                    tracing::error!("not voting: {obstacle}");
                    continue;
                }
                tracing::warn!(
                    waiting_for = inquiry.rejoin.unheard().join(", "),
                    "not voting yet: nothing proves that this disk is current, and some controllers are \
                     silent or have files that name other members"
                );
            }
        };
        let (term, entry) = (admission.floor.ballot.term, admission.floor.log.index);
        tracing::info!(on_the_word_of = ?admission.source, term, entry, "rejoining the controllers");
        self.0.obstacle.send_replace(None);
        let seat = self.take_seat(admission).await?;
        let catch_up = async {
            self.reach_floor(inquiry).await;
            let place = seat.charter.id_of(&self.0.me).unwrap_or_default() as u32;
            let catch_up = async { while self.barrier().await.is_err() {} };
            Ok(futures_util::future::join(campaigns::allow(&seat, place), catch_up).await.0)
        };
        tokio::select! {
            biased;
            stopped = self.follow(&seat) => Err(stopped),
            never = catch_up => never,
            Err(stopped) = self.compact(&seat) => Err(stopped),
        }
    }

    /// Asks each node that has no question out, and takes in one answer or failure.
    async fn inquire<'a>(&'a self, inquiry: &mut Inquiry<'a>) {
        let charter = inquiry.rejoin.charter();
        let may_ask_leader =
            inquiry.began.elapsed() >= wait_before_asking_a_leader(charter) && self.seat().is_none();
        for node in charter.others(&self.0.me).chain(charter.witnesses()) {
            let again = inquiry.began.elapsed() >= ASK_EVERY;
            if inquiry.asked.insert(node.clone()) {
                let (node, is_controller) = (node.clone(), charter.id_of(node).is_some());
                let ask = async move {
                    let answer = self.ask(&node, is_controller, may_ask_leader).await;
                    (node, answer)
                };
                let pause = if again { ASK_EVERY } else { Duration::from_millis(1) };
                inquiry.answers.push(sleep(pause).then(|()| ask).boxed());
            }
        }
        let Some((node, answer)) = inquiry.answers.next().await else { return sleep(ASK_EVERY).await };
        inquiry.asked.remove(&node);
        match answer {
            Some(Answer::Account { account, leads }) => inquiry.rejoin.handle_account(node, account, leads),
            Some(Answer::Testimony(mark)) => inquiry.rejoin.handle_testimony(node, mark),
            None => {}
        }
        self.0.once_had.send_replace(inquiry.rejoin.once_had());
    }

    async fn ask(&self, node: &NodeName, is_controller: bool, may_ask_leader: bool) -> Option<Answer> {
        let link = &self.0.link;
        if !is_controller {
            return link.note(node, None, ASK_TIMEOUT).await?.map(Answer::Testimony);
        }
        if may_ask_leader
            && let Some(Response::Confirmed { account, .. }) =
                link.call(node, Request::Confirm, ASK_TIMEOUT).await
        {
            return Some(Answer::Account { account, leads: true });
        }
        match link.call(node, Request::Account, ASK_TIMEOUT).await? {
            Response::Account(account) => Some(Answer::Account { account, leads: false }),
            _ => None,
        }
    }

    async fn take_seat(&self, admission: Admission) -> Result<Arc<Seat<M>>, Stopped> {
        let shared = &self.0;
        let charter = admission.charter.clone();
        let id = charter.id_of(&shared.me).ok_or_else(|| Stopped::Stranger(shared.me.clone()))?;
        shared.floor.send_replace(Some((admission.floor, admission.source)));
        // Written and witnessed even if nothing changes: the last life may have ended between the two.
        shared
            .store
            .write(|contents| opening_changes(contents, admission, shared.lineage))
            .await
            .map_err(fatal)?;

        let applier = Applier::new(shared.state.clone(), shared.store.clone(), shared.disk.clone());
        let network = Network::new(shared.link.clone(), charter.clone());
        let (config, applier) = (Arc::new(types::config()), applier.await.map_err(fatal)?);
        let raft = Raft::new(id, config, network, shared.store.clone(), applier).await.map_err(fatal)?;
        let seat = Arc::new(Seat { raft, charter });
        shared.seat.send_replace(Some(seat.clone()));
        Ok(seat)
    }

    /// Returns when the log has reached the floor.
    ///
    /// The floor can name an entry that its only holder then loses in a crash, and nobody could be elected.
    /// So the others are asked again meanwhile: each full set of answers is a floor in its own right.
    async fn reach_floor<'a>(&'a self, mut inquiry: Inquiry<'a>) {
        while !self.has_reached_floor() {
            self.inquire(&mut inquiry).await;
            if let Some(Admission { source: AdmissionSource::Everyone, floor: later, .. }) =
                inquiry.rejoin.poll_admission()
            {
                self.0.floor.send_modify(|floor| {
                    *floor = floor.map(|(first, _)| {
                        (Mark { log: first.log.min(later.log), ..first }, AdmissionSource::Everyone)
                    });
                });
            }
        }
        // From here on its own log speaks for it, even if a leader cuts off an uncommitted end.
        self.0.floor.send_modify(|floor| {
            *floor = floor
                .map(|(floor, _)| (Mark { log: Position::default(), ..floor }, AdmissionSource::Everyone));
        });
    }

    fn has_reached_floor(&self) -> bool {
        self.0.floor.borrow().is_some_and(|(floor, _)| self.0.store.contents().mark().log >= floor.log)
    }

    /// Whether a member may consider a candidate at all. Raft's own conditions come on top.
    ///
    /// One that has heard from everyone need not catch up first, or a cluster that restarts with logs of
    /// different lengths could never elect the longest.
    fn may_vote(&self, request: &VoteRequest<Types>) -> bool {
        self.0.floor.borrow().is_some_and(|(floor, source)| {
            source != AdmissionSource::Leader && position(request.last_log_id.as_ref()) >= floor.log
        })
    }

    /// Publishes changes of leadership until Raft stops.
    async fn follow(&self, seat: &Seat<M>) -> Stopped {
        let mut metrics = seat.raft.metrics();
        loop {
            let leadership = {
                let now = metrics.borrow_watched();
                if let Err(error) = &now.running_state {
                    return fatal(error);
                }
                let applied_own_entry = now.last_applied.is_some_and(|id| id.leader_id == now.vote.leader_id);
                (now.state == ServerState::Leader && applied_own_entry)
                    .then_some(Leadership(now.vote.leader_id))
            };
            self.0.standing.send_if_modified(|standing| {
                standing.caught_up |= leadership.is_some();
                std::mem::replace(&mut standing.leadership, leadership) != leadership
            });
            if let Err(error) = metrics.changed().await {
                return fatal(error);
            }
        }
    }

    /// Raft compacts by the number of entries, which says little when some are whole plans.
    async fn compact(&self, seat: &Seat<M>) -> Result<Infallible, Stopped> {
        loop {
            sleep(COMPACT_EVERY).await;
            if self.log_bytes() > LOG_BYTES {
                let (snapshot, purged) = {
                    let contents = self.0.store.contents();
                    (contents.snapshot_id(), contents.purged)
                };
                match snapshot.filter(|_| snapshot > purged) {
                    Some(snapshot) => seat.raft.trigger().purge_log(snapshot.index).await,
                    None => seat.raft.trigger().snapshot().await,
                }
                .map_err(fatal)?;
            }
        }
    }

    async fn attest(&self, synced: Mark) {
        let floor = self.0.floor.borrow().map(|(floor, _)| floor).unwrap_or_default();
        let mark = self.0.owed.borrow().unwrap_or_default().join(floor).join(synced);
        self.0.owed.send_replace(Some(mark));
        let charter = self.account().charter;
        self.give_way_during(witness::attest(&self.0.link, &charter, &self.0.me, mark)).await;
    }

    pub(crate) async fn serve(&self, from: NodeName, request: Request) -> Response {
        let response = match (request, self.seat()) {
            (Request::Account, _) => Some(Response::Account(self.account())),
            (Request::Note(_), _) if self.0.store.contents().descent.lineage != self.0.lineage => None,
            (Request::Note(mark), _) => self.0.store.note(from, mark).await.ok().map(|()| Response::Noted),
            (_, None) => None,
            (Request::Append(request), Some(seat)) => {
                let result = seat.raft.append_entries(request).await.ok();
                if matches!(result, Some(Ok(_) | Err(AppendError::Conflict { .. }))) {
                    self.0.contact.send_replace(Some((from, Instant::now())));
                }
                result.map(|result| match result {
                    Ok(matching) => Response::Appended(matching),
                    Err(AppendError::Conflict { log_id, hint }) => {
                        Response::Conflict(log_id, hint.map(|hint| hint.log_ids))
                    }
                    Err(AppendError::HigherVote(vote)) => Response::Outvoted(vote),
                })
            }
            (Request::PreVote(request) | Request::Vote(request), _) if !self.may_vote(&request) => None,
            (Request::PreVote(request), Some(seat)) => {
                seat.raft.pre_vote(request).await.ok().map(Response::Voted)
            }
            (Request::Vote(request), Some(seat)) => seat.raft.vote(request).await.ok().map(Response::Voted),
            (Request::Snapshot(vote, meta, piece), Some(seat)) => {
                let progress = self.0.assembly.lock().await.handle_piece(vote, &meta, piece);
                match progress {
                    Progress::Kept => Some(Response::Kept),
                    Progress::Refused => None,
                    Progress::Whole(snapshot) => {
                        let installed =
                            seat.raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await;
                        installed.ok().map(|response| Response::Installed(response.vote))
                    }
                }
            }
            (Request::CanWrite, Some(seat)) => Some(Response::Able(self.can_write(&seat.charter))),
            (Request::CanSucceed, Some(seat)) => {
                Some(Response::Able(self.can_succeed(&from, &seat.charter).await))
            }
            // It would start a campaign even while elections are turned off.
            (Request::HandOver(_), _) if !self.0.standing.borrow().caught_up || !self.has_reached_floor() => {
                None
            }
            (Request::HandOver(request), Some(seat)) => {
                Some(Response::Able(matches!(seat.raft.handle_transfer_leader(request).await, Ok(Ok(())))))
            }
            (Request::Confirm, Some(seat)) => Some(self.confirm(&seat).await),
            (Request::Propose(command), Some(_)) => Some(self.commit_in_turn(command, None).await),
            (Request::Awaits(id), Some(_)) => Some(Response::Able(self.0.link.controllers.awaits(id))),
        };
        response.unwrap_or(Response::Refused)
    }
}

/// What a member writes before Raft reads its disk.
fn opening_changes(contents: &Contents, admission: Admission, lineage: Lineage) -> Vec<Change> {
    let Admission { floor, charter, is_heir, earlier, mut noted, .. } = admission;
    let is_foreign = contents.descent.lineage != lineage;
    let drops_log = is_foreign && !is_heir;
    let mut changes = Vec::from_iter(drops_log.then_some(Change::Clear));
    if is_foreign {
        changes.push(Change::Descent(Descent { lineage, earlier, taken_at: is_heir.then_some(floor.log) }));
    }
    if drops_log || contents.last_log_id().is_none() {
        // Every member writes the same first entry, so none has to be chosen to found the cluster.
        let voters: BTreeSet<u64> = (0..charter.voters.len() as u64).collect();
        changes.push(Change::Append(vec![Entry {
            log_id: LogId::new(LeaderId { term: 0, node_id: 0 }, 0),
            payload: EntryPayload::Membership(Membership::new_with_defaults(vec![voters], [])),
        }]));
    }
    if is_foreign || contents.vote.is_none() || contents.mark().ballot < floor.ballot {
        changes.push(Change::Vote(Vote::new(floor.ballot.term, floor.ballot.candidate)));
    }
    for (other, mark) in contents.noted.iter().filter(|_| !is_foreign) {
        noted.entry(other.clone()).and_modify(|held| *held = held.join(*mark)).or_insert(*mark);
    }
    changes.extend([Change::Noted(noted), Change::Charter(charter)]);
    changes
}
