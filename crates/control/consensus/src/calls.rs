//! Requests that wait for an answer from another node.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use floodwall_model::NodeName;
use tokio::sync::oneshot;

/// Matches answers to requests. It holds one entry for each call that is being awaited.
pub struct Calls<T>(Mutex<Waiting<T>>);

struct Waiting<T> {
    next_id: u64,
    calls: BTreeMap<u64, (NodeName, oneshot::Sender<T>)>,
}

impl<T> Calls<T> {
    /// `first_id` must be random, so that an answer to an earlier process matches nothing.
    pub fn new(first_id: u64) -> Self {
        Self(Mutex::new(Waiting { next_id: first_id, calls: BTreeMap::new() }))
    }

    /// Has `send` send a request under a fresh id, and waits for the answer. `None` if `send` returns false,
    /// the connection ends or the time runs out. Dropping the future cancels the call.
    pub async fn call(&self, to: &NodeName, timeout: Duration, send: impl FnOnce(u64) -> bool) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        let id = {
            let mut waiting = self.lock();
            waiting.next_id = waiting.next_id.wrapping_add(1);
            let id = waiting.next_id;
            waiting.calls.insert(id, (to.clone(), sender));
            id
        };
        let _forget = Forget(self, id);
        if !send(id) {
            return None;
        }
        tokio::time::timeout(timeout, receiver).await.ok()?.ok()
    }

    pub fn handle_answer(&self, from: &str, id: u64, answer: T) {
        let mut waiting = self.lock();
        if waiting.calls.get(&id).is_some_and(|(to, _)| **to == *from)
            && let Some((_, sender)) = waiting.calls.remove(&id)
        {
            let _ = sender.send(answer);
        }
    }

    pub(crate) fn awaits(&self, id: u64) -> bool {
        self.lock().calls.contains_key(&id)
    }

    /// Fails the calls to a node whose connection has ended.
    pub fn handle_down(&self, node: &str) {
        self.lock().calls.retain(|_, (to, _)| **to != *node);
    }

    fn lock(&self) -> MutexGuard<'_, Waiting<T>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

struct Forget<'a, T>(&'a Calls<T>, u64);

impl<T> Drop for Forget<'_, T> {
    fn drop(&mut self) {
        self.0.lock().calls.remove(&self.1);
    }
}
