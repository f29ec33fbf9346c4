//! Spreads a batch of independent work over the cores.
//!
//! A replica's state belongs to one thread. When that has many targets to judge, fold or read, it lends each one's own
//! state to a helper, which may read all the rest. The results do not depend on how many helpers there are.

use std::sync::{LazyLock, Mutex};

use rayon_core::{ThreadPool, ThreadPoolBuilder};

/// Beyond this many threads, the work that only one can do is the limit.
const MOST_THREADS: usize = 12;
/// Waking a helper costs about as much as a few items, so each gets this many at least.
const ITEMS_A_THREAD: usize = 24;
/// Threads take this many items at a time.
const HANDFUL: usize = 4;

/// They start with the first large batch. There are none on a single core.
static HELPERS: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let helpers = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS) - 1;
    let builder = ThreadPoolBuilder::new().num_threads(helpers).thread_name(|_| "detect".into());
    (helpers > 0).then(|| builder.build().expect("threads can be started"))
});

/// Calls `work` once for each item, in any order, and returns when all are done.
pub fn spread<T: Send>(items: &mut [T], work: impl Fn(&mut T) + Sync) {
    let wanted = (items.len() / ITEMS_A_THREAD).saturating_sub(1);
    let Some(helpers) = (wanted > 0).then(|| HELPERS.as_ref()).flatten() else {
        return items.iter_mut().for_each(work);
    };
    let handfuls = Mutex::new(items.chunks_mut(HANDFUL));
    let take_part = || std::iter::from_fn(|| handfuls.lock().unwrap().next()).flatten().for_each(&work);
    helpers.in_place_scope(|scope| {
        (0..wanted.min(helpers.current_num_threads())).for_each(|_| scope.spawn(|_| take_part()));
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
        let wanted = 1 + usize::from(HELPERS.is_some());
        let (threads, joined, mut items) = (Mutex::new(HashSet::new()), Condvar::new(), [0; 1000]);
        spread(&mut items, |item| {
            let mut seen = threads.lock().unwrap();
            seen.insert(std::thread::current().id());
            joined.notify_all();
            drop(joined.wait_while(seen, |seen| seen.len() < wanted));
            *item += 1;
        });
        assert_eq!(items, [1; 1000]);
    }
}
