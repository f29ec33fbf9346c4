//! A machine's processor, which can stop for a while as under SIGSTOP.

use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};

/// Runs futures, except while it is paused. Their timers and input pile up meanwhile.
#[derive(Clone, Debug, Default)]
pub struct Processor(Arc<Mutex<Option<Vec<Waker>>>>);

impl Processor {
    pub fn set_paused(&self, paused: bool) {
        let mut waiting = self.0.lock().unwrap();
        if paused {
            waiting.get_or_insert_default();
        } else {
            waiting.take().into_iter().flatten().for_each(Waker::wake);
        }
    }

    pub fn is_paused(&self) -> bool {
        self.0.lock().unwrap().is_some()
    }

    /// Tasks that `future` spawns are not paused with it.
    pub fn run<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        let (processor, mut future) = (self.clone(), Box::pin(future));
        poll_fn(move |context| {
            if let Some(waiting) = &mut *processor.0.lock().unwrap() {
                if !waiting.iter().any(|waker| waker.will_wake(context.waker())) {
                    waiting.push(context.waker().clone());
                }
                return Poll::Pending;
            }
            future.as_mut().poll(context)
        })
    }
}
