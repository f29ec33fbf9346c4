//! A bounded cache in which many readers share one load, and seldom wait for it.
//!
//! A value is served as it is while fresh. After that it is still served for a short while, during which one
//! background task loads its successor. Only a value older than that makes its readers wait, and they all
//! wait for the same load. Loads run as tasks of their own, so a reader who hangs up cancels nothing.
//!
//! Only so many run at once, and it is the readers who wait for a turn. So those who give up leave no backlog.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// How long a value serves, counted from the end of its load.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Life {
    /// It is not loaded again before this.
    pub(crate) fresh: Duration,
    /// It is not served after this.
    pub(crate) usable: Duration,
}

impl Life {
    pub(crate) const fn millis(fresh: u64, usable: u64) -> Self {
        Self { fresh: Duration::from_millis(fresh), usable: Duration::from_millis(usable) }
    }
}

pub(crate) struct Cache<K, V> {
    capacity: usize,
    turns: Arc<Semaphore>,
    slots: Mutex<BTreeMap<K, Arc<Mutex<Slot<V>>>>>,
}

struct Slot<V> {
    loaded: Option<(V, Life, Instant)>,
    loading: Option<Shared<BoxFuture<'static, V>>>,
    /// How many loads have begun.
    loads: u64,
    read_at: Instant,
}

impl<K: Ord + Clone, V: Clone + Send + Sync + 'static> Cache<K, V> {
    pub(crate) fn new(capacity: usize, loads_at_once: usize) -> Self {
        Self { capacity, turns: Semaphore::new(loads_at_once).into(), slots: Mutex::default() }
    }

    /// The value for `key`. `load` is given the value that it replaces.
    pub(crate) async fn get<F>(&self, key: &K, load: impl Fn(Option<V>) -> F) -> V
    where
        F: Future<Output = (V, Life)> + Send + 'static,
    {
        self.get_checked(key, |_| true, load).await
    }

    /// The same, but a value that fails `may_reuse` is returned only from a load that began after this call.
    pub(crate) async fn get_checked<F>(
        &self,
        key: &K,
        may_reuse: impl Fn(&V) -> bool,
        load: impl Fn(Option<V>) -> F,
    ) -> V
    where
        F: Future<Output = (V, Life)> + Send + 'static,
    {
        let shared = self.slot(key);
        let begun_before = shared.lock().unwrap().loads;
        let mut turn = None;
        loop {
            let loading = {
                let mut slot = shared.lock().unwrap();
                slot.read_at = Instant::now();
                let held = slot.loaded.clone();
                let within = |span: fn(Life) -> Duration| {
                    let (value, life, at) = held.clone()?;
                    (at.elapsed() < span(life) && may_reuse(&value)).then_some(value)
                };
                if let Some(value) = within(|life| life.fresh) {
                    return value;
                }
                let (previous, turn) = (held.clone().map(|(value, ..)| value), turn.take());
                if slot.loading.is_none() {
                    if let Some(value) = previous.clone().filter(|_| slot.loads > begun_before) {
                        return value;
                    }
                    if let Some(turn) = turn.or_else(|| self.turns.clone().try_acquire_owned().ok()) {
                        slot.loads += 1;
                        slot.loading = Some(start(shared.clone(), load(previous), turn));
                    }
                }
                if let Some(value) = within(|life| life.usable) {
                    return value;
                }
                slot.loading.clone().map(|loading| (loading, slot.loads))
            };
            let Some((loading, number)) = loading else {
                turn = self.turns.clone().acquire_owned().await.ok();
                continue;
            };
            let value = loading.await;
            if number > begun_before || may_reuse(&value) {
                return value;
            }
        }
    }

    /// When the cache is full, the quarter that was read longest ago goes, so eviction is cheap on average.
    fn slot(&self, key: &K) -> Arc<Mutex<Slot<V>>> {
        // Freeing a large value takes a while, so these outlive the lock.
        let mut evicted = Vec::new();
        let mut slots = self.slots.lock().unwrap();
        if let Some(slot) = slots.get(key) {
            return slot.clone();
        }
        if slots.len() >= self.capacity {
            let mut ages: Vec<_> =
                slots.iter().map(|(key, slot)| (slot.lock().unwrap().read_at, key.clone())).collect();
            ages.sort();
            evicted.extend(ages.iter().take(self.capacity.div_ceil(4)).map(|(_, key)| slots.remove(key)));
        }
        let slot = Slot { loaded: None, loading: None, loads: 0, read_at: Instant::now() };
        slots.entry(key.clone()).or_insert(Arc::new(Mutex::new(slot))).clone()
    }
}

fn start<V: Clone + Send + Sync + 'static>(
    slot: Arc<Mutex<Slot<V>>>,
    load: impl Future<Output = (V, Life)> + Send + 'static,
    turn: OwnedSemaphorePermit,
) -> Shared<BoxFuture<'static, V>> {
    let loading = async move {
        let (value, life) = load.await;
        drop(turn);
        let mut slot = slot.lock().unwrap();
        (slot.loaded, slot.loading) = (Some((value.clone(), life, Instant::now())), None);
        value
    };
    let loading = loading.boxed().shared();
    tokio::spawn(loading.clone());
    loading
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Counts its own loads, each of which takes 10 ms.
    async fn read(cache: &Cache<u32, u32>, key: u32) -> u32 {
        let load = |previous: Option<u32>| async move {
            sleep(Duration::from_millis(10)).await;
            (previous.unwrap_or(0) + 1, Life::millis(100, 200))
        };
        cache.get(&key, load).await
    }

    #[tokio::test(start_paused = true)]
    async fn readers_share_a_load_and_wait_only_when_the_value_is_too_old() {
        let cache = Cache::new(4, 1);
        assert_eq!(join_all((0..50).map(|_| read(&cache, 0))).await, [1; 50]);
        sleep(Duration::from_millis(150)).await;
        assert_eq!(read(&cache, 0).await, 1);
        sleep(Duration::from_millis(20)).await;
        assert_eq!(read(&cache, 0).await, 2);
        sleep(Duration::from_millis(200)).await;
        assert_eq!(read(&cache, 0).await, 3);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_cache_keeps_what_is_being_read() {
        let cache = Cache::new(4, 1);
        for key in 1..20 {
            read(&cache, 0).await;
            read(&cache, key).await;
        }
        assert!(read(&cache, 0).await > 1);
        assert!(cache.slots.lock().unwrap().len() <= 4);
    }
}
