//! Bounds the memory that all requests hold together.
//!
//! The HTTP server bounds the number of connections, so a small body or answer needs no account. A larger one is
//! charged to a budget for as long as it is held, and is refused at once if the budget is spent. A body is charged
//! as it arrives, so a client that promises much and sends little takes nothing from the others. A long listing
//! [waits for room](Budgets::make_room) before it is built. Work that makes whole plans takes many times the size of its request, and runs one request at a time.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use futures_util::StreamExt;
use tokio::runtime::{self, RuntimeFlavor};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;

use crate::Error;
use crate::offload::offload;

const MIB: usize = 1 << 20;
/// A body or an answer up to this size is always taken, so a block can be asked for whatever else goes on.
const SMALL: usize = 32 << 10;
/// The largest body: ten thousand IPv6 targets with room to spare.
const BODY_LIMIT: usize = MIB;
/// The same for all of one customer's rows.
const CUSTOMER_LIMIT: usize = 16 * MIB;
/// The same for a request that carries a customer file.
const FILES_LIMIT: usize = 128 * MIB;
/// For all the answers that clients have yet to take, and so the longest answer.
const ANSWERS: usize = 192 * MIB;
/// For those that are being built, each of which takes so many times the size of its text.
const BUILDING: (usize, usize) = (256 * MIB, 4);
const BODY_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a request waits for its turn in a [`Lane`].
const TURN_TIMEOUT: Duration = Duration::from_secs(20);

/// Budgets, in bytes.
#[derive(Clone)]
pub(crate) struct Budgets {
    bodies: Arc<Semaphore>,
    files: Arc<Semaphore>,
    answers: Arc<Semaphore>,
    building: Arc<Semaphore>,
}

impl Default for Budgets {
    fn default() -> Self {
        let [bodies, files, answers, building] =
            [64 * MIB, FILES_LIMIT, ANSWERS, BUILDING.0].map(|it| Semaphore::new(it).into());
        Self { bodies, files, answers, building }
    }
}

/// A share of a budget, which goes back when it is dropped.
pub(crate) struct Room {
    _share: Option<OwnedSemaphorePermit>,
}

impl Budgets {
    /// Waits for room to build an answer of about so many bytes of text. It is refused now if it would be once it is built.
    pub(crate) async fn make_room(&self, bytes: usize) -> Result<Room, Error> {
        if bytes <= SMALL {
            return Ok(Room { _share: None });
        }
        check_length(bytes)?;
        let share = self.building.clone().acquire_many_owned((BUILDING.1 * bytes).min(BUILDING.0) as u32);
        let share = timeout(TURN_TIMEOUT, share).await.ok().and_then(Result::ok);
        let share = share.filter(|_| bytes <= self.answers.available_permits());
        Ok(Room { _share: Some(share.ok_or_else(|| busy("large answers"))?) })
    }

    /// Takes room for what an answer holds while it is sent in pieces.
    pub(crate) fn keep_room(&self, bytes: usize) -> Result<Room, Error> {
        check_length(bytes)?;
        let mut room = Charged((), None);
        room.raise_to(bytes, &self.answers).map(|()| Room { _share: room.1 })
    }

    /// Charges an answer until its last copy has been sent.
    pub(crate) fn keep(&self, answer: Bytes) -> Result<Bytes, Error> {
        let Room { _share } = self.keep_room(answer.len())?;
        Ok(Bytes::from_owner(Charged(answer, _share)))
    }
}

/// Trying again cannot help an answer that is over the whole budget.
fn check_length(bytes: usize) -> Result<(), Error> {
    let why = || format!("the answer would be over {} MiB; ask for less", ANSWERS / MIB);
    (bytes <= ANSWERS).then_some(()).ok_or_else(|| Error::Invalid(why()))
}

/// Bytes that give their share of a budget back when their last copy goes.
struct Charged<T>(T, Option<OwnedSemaphorePermit>);

impl<T: AsRef<[u8]>> AsRef<[u8]> for Charged<T> {
    fn as_ref(&self) -> &[u8] {
        self.0.as_ref()
    }
}

impl<T> Charged<T> {
    fn raise_to(&mut self, bytes: usize, budget: &Arc<Semaphore>) -> Result<(), Error> {
        if bytes > SMALL {
            let more = bytes - self.1.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
            let more = budget.clone().try_acquire_many_owned(more.try_into().unwrap_or(u32::MAX));
            let mut more = more.map_err(|_| busy("large requests or answers"))?;
            self.1.take().into_iter().for_each(|held| more.merge(held));
            self.1 = Some(more);
        }
        Ok(())
    }
}

fn busy(with: &str) -> Error {
    Error::Unavailable(format!("this controller is busy with other {with}; try again, or ask for less"))
}

pub(crate) async fn bound(
    State(budgets): State<Budgets>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response, Error> {
    let has_files = ["/reload", "/preview", "/sync"].iter().any(|end| route.as_str().ends_with(end));
    let limit = if route.as_str().ends_with("/customers/{name}") { CUSTOMER_LIMIT } else { BODY_LIMIT };
    let (limit, budget) = if has_files { (FILES_LIMIT, &budgets.files) } else { (limit, &budgets.bodies) };
    let (head, body) = request.into_parts();
    // The answer to a change is small or cannot be withheld, since the change is made.
    let only_reads = head.method == Method::GET || route.as_str().ends_with("/counts");
    let body = timeout(BODY_TIMEOUT, receive(body, limit, budget)).await;
    let body =
        body.map_err(|_| Error::Invalid("the request's body took over a minute to arrive".into()))??;

    let (head, body) = next.run(Request::from_parts(head, body.into())).await.into_parts();
    if body.size_hint().exact().is_none_or(|size| size <= SMALL as u64) {
        return Ok(Response::from_parts(head, body));
    }
    let bytes = axum::body::to_bytes(body, usize::MAX).await.expect("a body of known size is in memory");
    match budgets.keep(bytes.clone()) {
        Err(error) if only_reads || head.status.is_client_error() => Err(error),
        kept => Ok(Response::from_parts(head, kept.unwrap_or(bytes).into())),
    }
}

async fn receive(body: Body, limit: usize, budget: &Arc<Semaphore>) -> Result<Bytes, Error> {
    let most = body.size_hint().upper().map_or(limit, |promised| promised as usize);
    let too_large = || Error::TooLarge(format!("the request's body is over {} MiB", limit / MIB));
    let (mut held, mut chunks) = (Charged(Vec::new(), None), body.into_data_stream());
    while let Some(chunk) = chunks.next().await {
        let chunk = chunk.map_err(|error| Error::Invalid(format!("the request's body: {error}")))?;
        let length = held.0.len() + chunk.len();
        if length > limit || most > 2 * limit {
            return Err(too_large());
        }
        if length > held.0.capacity() {
            let capacity = length.next_power_of_two().min(most).min(limit).max(length);
            held.raise_to(capacity, budget)?;
            held.0.reserve_exact(capacity - held.0.len());
        }
        held.0.extend_from_slice(&chunk);
    }
    Ok(Bytes::from_owner(held))
}

/// Work of which one piece runs at a time, on threads of the lane's own. The allocator keeps what a thread has freed
/// for that thread, so work that moved among the shared threads would leave a plan's worth of memory with each.
#[derive(Clone)]
pub(crate) struct Lane(Arc<Semaphore>, Arc<OnceLock<runtime::Handle>>);

impl Default for Lane {
    fn default() -> Self {
        Self(Semaphore::new(1).into(), Arc::default())
    }
}

impl Lane {
    /// Runs `work` in its turn. If the client leaves, the work ends at its next wait, so that a change which nobody
    /// waits for is not made later. Its thread cannot be stopped, and the next turn does not overlap it.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        let turn =
            timeout(TURN_TIMEOUT, self.0.clone().acquire_owned()).await.map_err(|_| busy("long work"))?;
        let (mut answer, answered) = oneshot::channel();
        self.1.get_or_init(own_threads).spawn(async move {
            let outcome = tokio::select! {
                biased;
                () = answer.closed() => None,
                outcome = work => Some(outcome),
            };
            match outcome {
                Some(outcome) => drop(answer.send(outcome)),
                None => offload(|| ()).await,
            }
            drop(turn);
        });
        answered.await.expect("the work does not panic")
    }
}

/// A runtime of one thread is a simulation's, whose seed would not replay with more.
fn own_threads() -> runtime::Handle {
    if runtime::Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
        return runtime::Handle::current();
    }
    let mut builder = runtime::Builder::new_multi_thread();
    builder
        .thread_name("lane")
        .worker_threads(1)
        .max_blocking_threads(1)
        .thread_keep_alive(Duration::from_secs(86_400));
    Box::leak(Box::new(builder.enable_all().build().expect("the system allows a thread"))).handle().clone()
}

#[cfg(test)]
mod tests {
    use futures_util::stream;

    use super::*;

    fn stalling_after(bytes: usize) -> Body {
        Body::from_stream(stream::iter([Ok::<_, Error>(vec![0; bytes])]).chain(stream::pending()))
    }

    #[tokio::test(start_paused = true)]
    async fn work_whose_client_has_left_goes_no_further() {
        let (lane, (commit, committed)) = (Lane::default(), oneshot::channel());
        let work = async move {
            tokio::time::sleep(Duration::from_secs(2)).await;
            Ok(commit.send(()))
        };
        assert!(timeout(Duration::from_secs(1), lane.run(work)).await.is_err());
        assert!(committed.await.is_err());
        assert_eq!(lane.run(async { Ok(7) }).await, Ok(7));
    }

    #[tokio::test(start_paused = true)]
    async fn long_answers_are_built_in_turn_and_none_is_built_that_could_not_be_kept() {
        let budgets = Budgets::default();
        let first = budgets.make_room(100 * MIB).await.unwrap();
        assert!(timeout(Duration::from_secs(5), budgets.make_room(MIB)).await.is_err());
        assert!(budgets.make_room(SMALL).await.is_ok());
        drop(first);
        let unread = budgets.keep_room(100 * MIB).unwrap();
        assert!(matches!(budgets.make_room(100 * MIB).await, Err(Error::Unavailable(_))));
        drop(unread);
        assert!(budgets.make_room(100 * MIB).await.is_ok());
        assert!(matches!(budgets.make_room(ANSWERS + 1).await, Err(Error::Invalid(_))));
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_bodies_share_one_budget_and_keep_no_small_one_out() {
        let budget = Arc::new(Semaphore::new(2 * MIB));
        let stalled = [MIB, MIB].map(|bytes| {
            let budget = budget.clone();
            tokio::spawn(async move { receive(stalling_after(bytes), BODY_LIMIT, &budget).await })
        });
        tokio::task::yield_now().await;
        let large = || receive(vec![0; SMALL + 1].into(), BODY_LIMIT, &budget);
        assert!(matches!(large().await, Err(Error::Unavailable(_))));
        assert!(receive(vec![0; SMALL].into(), BODY_LIMIT, &budget).await.is_ok());

        stalled.iter().for_each(|task| task.abort());
        tokio::task::yield_now().await;
        let held = large().await.unwrap();
        assert_eq!(budget.available_permits(), 2 * MIB - held.len());
        drop(held);
        assert_eq!(budget.available_permits(), 2 * MIB);
        assert!(matches!(
            receive(stalling_after(MIB + 1), BODY_LIMIT, &budget).await,
            Err(Error::TooLarge(_))
        ));
    }
}
