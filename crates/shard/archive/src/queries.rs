//! Runs queries where they may block.
//!
//! A failed write closes the database for readers too. It is opened again at once, and queries wait for that.

use std::sync::{Arc, Mutex};

use floodwall_node::Disk;
use floodwall_wire::query::Reply;
use tokio::sync::{Semaphore, mpsc, watch};

use crate::Error;
use crate::handle::{Respond, unavailable};
use crate::keeper::Input;
use crate::store::{Store, Suspect};
use crate::view::View;

/// The most queries at work at once, and the most that wait. More are refused, and go to another replica.
const AT_ONCE: usize = 16;

type Reading = Box<dyn Fn(&Store, Suspect<'_>) -> Result<Reply, Error> + Send>;

struct Query {
    respond: Respond,
    read: Reading,
    is_retry: bool,
}

#[derive(Clone)]
pub(crate) struct Queries {
    disk: Disk,
    view: watch::Receiver<View>,
    inputs: mpsc::WeakSender<Input>,
    turns: Arc<Semaphore>,
    waiting: Arc<Mutex<Vec<Query>>>,
}

impl Queries {
    pub(crate) fn new(disk: Disk, view: watch::Receiver<View>, inputs: mpsc::WeakSender<Input>) -> Self {
        Self { disk, view, inputs, turns: Arc::new(Semaphore::new(AT_ONCE)), waiting: Arc::default() }
    }

    /// Gives `work` a turn, and the way to respond.
    pub(crate) fn run(&self, respond: Respond, work: impl FnOnce(Respond) + Send + 'static) {
        let Ok(turn) = self.turns.clone().try_acquire_owned() else { return refuse(respond) };
        drop(self.disk.offload(move || {
            work(respond);
            drop(turn);
        }));
    }

    pub(crate) fn read(
        &self,
        respond: Respond,
        read: impl Fn(&Store, Suspect<'_>) -> Result<Reply, Error> + Send + 'static,
    ) {
        self.start(Query { respond, read: Box::new(read), is_retry: false });
    }

    fn start(&self, query: Query) {
        let view = self.view.borrow();
        let Some(store) = view.store.clone() else {
            return if view.is_unreadable {
                (query.respond)(unavailable("the replica's disk has failed"))
            } else {
                self.put_off(query)
            };
        };
        let (queries, Query { respond, read, is_retry }) = (self.clone(), query);
        self.run(respond, move |respond| {
            let mut last_suspect = None;
            let reply = read(&store, &mut |start| last_suspect = Some(start));
            if let Some((start, inputs)) = last_suspect.zip(queries.inputs.upgrade()) {
                _ = inputs.try_send(Input::Suspect(start));
            }
            match reply {
                Err(Error::Disk(_)) if !is_retry => queries.put_off(Query { respond, read, is_retry: true }),
                reply => respond(reply.unwrap_or_else(|error| Reply::Unavailable(error.to_string()))),
            }
        });
    }

    fn put_off(&self, query: Query) {
        let mut waiting = self.waiting.lock().unwrap();
        if waiting.len() < AT_ONCE { waiting.push(query) } else { refuse(query.respond) }
    }

    /// Call it after each new view.
    pub(crate) fn resume(&self) {
        let waiting = std::mem::take(&mut *self.waiting.lock().unwrap());
        waiting.into_iter().for_each(|query| self.start(query));
    }

    /// Returns once no query is at work, and so none holds a store that has been closed.
    pub(crate) async fn finish(&self) {
        drop(self.turns.acquire_many(AT_ONCE as u32).await);
    }
}

fn refuse(respond: Respond) {
    respond(unavailable("the replica is busy with other queries"));
}
