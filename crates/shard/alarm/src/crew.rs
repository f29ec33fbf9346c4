//! Spreads a batch of independent work over the cores.
//!
//! A replica's state belongs to one thread. When that has many targets to judge, fold or read, it lends each one's own
//! state to a helper, which may read all the rest. The results do not depend on how many helpers there are.

use std::sync::{Arc, LazyLock, Mutex};

use rayon_core::{ThreadPool, ThreadPoolBuilder};

/// Beyond this many threads, the work that only one can do is the limit.
const MOST_THREADS: usize = 12;
/// Helpers are started only for a batch that has work for this many threads, which ordinary loads seldom have. While they
/// last, they take part in smaller ones too.
const FEWEST_THREADS: usize = 5;
/// The helpers end once [`tend_helpers`] has been called this often since their last batch.
const IDLE_CALLS: u32 = 20;

/// So many items are worth waking a helper for, if each is a target's whole log, or one sum.
pub const TARGETS: usize = 32;
pub(crate) const SUMS: usize = 4096;

static HELPERS: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS) - 1);
static CREW: Mutex<Crew> = Mutex::new(Crew { pool: None, idle_calls: 0, is_rationed: false });

struct Crew {
    pool: Option<Arc<ThreadPool>>,
    idle_calls: u32,
    is_rationed: bool,
}

/// Call it ten times a second. Where the whole process is rationed, more threads would only share what one has.
pub fn tend_helpers(is_rationed: bool) {
    let mut crew = CREW.lock().unwrap();
    (crew.idle_calls, crew.is_rationed) = (crew.idle_calls.saturating_add(1), is_rationed);
    if is_rationed || crew.idle_calls > IDLE_CALLS {
        crew.pool = None;
    }
}

fn helpers(threads: usize) -> Option<Arc<ThreadPool>> {
    let mut crew = CREW.lock().unwrap();
    if threads >= FEWEST_THREADS {
        crew.idle_calls = 0;
        if crew.pool.is_none() && !crew.is_rationed && *HELPERS > 0 {
            let builder = ThreadPoolBuilder::new().num_threads(*HELPERS).thread_name(|_| "detect".into());
            crew.pool = Some(builder.build().expect("threads can be started").into());
        }
    }
    crew.pool.clone()
}

/// How many of some items are worth a thread, if they have so much work together, and so much work is.
pub(crate) fn each_of(items: usize, work: usize, work_a_thread: usize) -> usize {
    (items * work_a_thread / work.max(1)).max(1)
}

/// Calls `work` once for each item, in any order, and returns when all are done.
pub fn spread<T: Send>(items: &mut [T], items_a_thread: usize, work: impl Fn(&mut T) + Sync) {
    let threads = (items.len() / items_a_thread).min(MOST_THREADS);
    let Some(helpers) = (threads > 1).then(|| helpers(threads)).flatten() else {
        return items.iter_mut().for_each(work);
    };
    let handfuls = Mutex::new(items.chunks_mut(items_a_thread.div_ceil(8)));
    let take_part = || std::iter::from_fn(|| handfuls.lock().unwrap().next()).flatten().for_each(&work);
    helpers.in_place_scope(|scope| {
        (1..threads.min(*HELPERS + 1)).for_each(|_| scope.spawn(|_| take_part()));
        take_part();
    });
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Condvar;

    use super::*;

    #[test]
    fn a_large_batch_is_shared_with_another_thread_and_each_item_is_done_once() {
        let wanted = 1 + usize::from(*HELPERS > 0);
        let (threads, joined, mut items) = (Mutex::new(HashSet::new()), Condvar::new(), [0; 1000]);
        spread(&mut items, TARGETS, |item| {
            let mut seen = threads.lock().unwrap();
            seen.insert(std::thread::current().id());
            joined.notify_all();
            drop(joined.wait_while(seen, |seen| seen.len() < wanted));
            *item += 1;
        });
        assert_eq!(items, [1; 1000]);
    }
}
