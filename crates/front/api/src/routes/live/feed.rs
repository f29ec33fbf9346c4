//! Feeds: each is worked out by one task, however many viewers it has.
//!
//! A feed is a small table of events, already encoded, each stamped with the table's version when it last
//! changed. A viewer remembers only the version that it has sent. So a new viewer gets the whole table, a
//! slow one skips what was overwritten meanwhile, and none has a queue.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use axum::body::Bytes;
use floodwall_model::Time;
use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt, stream};
use serde::Serialize;
use tokio::sync::watch;

use crate::Error;

/// The most different feeds at once.
const FEEDS: usize = 256;
/// The most viewers of one feed. It leaves most of the server's connections to other clients.
const VIEWERS: usize = 500;
/// One customer's part of the feeds, and the most viewers that those have together.
const CUSTOMERS_FEEDS: usize = 32;
const CUSTOMERS_VIEWERS: usize = 200;

#[derive(Default)]
struct Table {
    version: u64,
    events: BTreeMap<i64, (u64, Bytes)>,
}

/// The writing end of a feed.
#[derive(Clone, Default)]
pub(super) struct Feed(watch::Sender<Table>);

impl Feed {
    /// Puts an event in place of any other with this key.
    pub(super) fn put(&self, key: i64, event: Bytes) {
        self.0.send_modify(|table| {
            table.version += 1;
            table.events.insert(key, (table.version, event));
        });
    }

    pub(super) fn forget_before(&self, key: i64) {
        self.0.send_if_modified(|table| {
            table.events = table.events.split_off(&key);
            false
        });
    }
}

/// A server-sent event whose data is `{"at", "value"}` or `{"at", "error"}`.
pub(super) fn event(name: &str, at: Time, outcome: Result<impl Serialize, Error>) -> Bytes {
    #[derive(Serialize)]
    struct Data<T> {
        at: Time,
        #[serde(skip_serializing_if = "Option::is_none")]
        value: Option<T>,
        #[serde(skip_serializing_if = "Option::is_none")]
        error: Option<String>,
    }

    let error = outcome.as_ref().err().map(Error::to_string);
    let data = serde_json::to_string(&Data { at, value: outcome.ok(), error }).expect("it has a JSON form");
    format!("event: {name}\ndata: {data}\n\n").into()
}

/// The feeds that have viewers, by customer and topic.
pub(super) struct Feeds<T>(Arc<Mutex<BTreeMap<Key<T>, Feed>>>);

type Key<T> = (Option<String>, T);

impl<T> Default for Feeds<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Ord + Clone + Send + 'static> Feeds<T> {
    /// A topic's events. The first viewer starts `produce`, and it is dropped when the last one leaves.
    pub(super) fn watch<F: Future<Output = ()> + Send + 'static>(
        &self,
        customer: Option<&str>,
        topic: T,
        produce: impl FnOnce(Feed) -> F,
    ) -> Result<BoxStream<'static, Bytes>, Error> {
        let mut feeds = self.0.lock().unwrap();
        let topic = (customer.map(String::from), topic);
        let own = feeds.iter().filter(|((whose, _), _)| customer.is_some() && *whose == topic.0);
        if own.clone().filter(|(key, _)| **key != topic).count() >= CUSTOMERS_FEEDS
            || own.map(|(_, feed)| feed.0.receiver_count()).sum::<usize>() >= CUSTOMERS_VIEWERS
        {
            return Err(Error::Unavailable("this customer has too many viewers".into()));
        }
        let table = match feeds.get(&topic) {
            Some(feed) if feed.0.receiver_count() < VIEWERS => feed.0.subscribe(),
            None if feeds.len() < FEEDS => {
                let feed = Feed::default();
                let table = feed.0.subscribe();
                feeds.insert(topic.clone(), feed.clone());
                let (work, deserted) = (produce(feed.clone()), Self(self.0.clone()).retire(topic, feed));
                tokio::spawn(async {
                    tokio::select! { biased; () = deserted => {} () = work => {} }
                });
                table
            }
            _ => return Err(Error::Unavailable("this controller has too many viewers; use another".into())),
        };
        Ok(changes(table).boxed())
    }

    async fn retire(self, topic: Key<T>, feed: Feed) {
        loop {
            feed.0.closed().await;
            // Viewers join under this lock, so none can join a feed that is ending.
            let mut feeds = self.0.lock().unwrap();
            if feed.0.is_closed() {
                feeds.remove(&topic);
                return;
            }
        }
    }
}

/// The highest keys go first, so that a new viewer has the present before the past.
fn changes(table: watch::Receiver<Table>) -> impl Stream<Item = Bytes> {
    let batches = stream::unfold((table, 0), |(mut receiver, sent)| async move {
        let (version, events) = {
            let table = receiver.wait_for(|table| table.version > sent).await.ok()?;
            let news = table.events.values().rev().filter(|(version, _)| *version > sent);
            (table.version, news.map(|(_, event)| event.clone()).collect::<Vec<_>>())
        };
        Some((stream::iter(events), (receiver, version)))
    });
    batches.flatten()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    use std::time::Duration;

    use futures_util::FutureExt;
    use tokio::time::sleep;

    use super::*;

    /// Counts the seconds under one key, and its own work in `done`.
    async fn count(feed: Feed, done: Arc<AtomicU32>) {
        loop {
            feed.put(0, (done.fetch_add(1, Relaxed) + 1).to_string().into());
            sleep(Duration::from_secs(1)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn fifty_viewers_share_one_computation_which_ends_with_the_last() {
        let (feeds, done) = (Feeds::default(), Arc::new(AtomicU32::new(0)));
        let view = || feeds.watch(None, "topic", |feed| count(feed, done.clone())).unwrap();
        let mut viewers: Vec<_> = (0..50).map(|_| view()).collect();
        for second in ["1", "2", "3"] {
            for viewer in &mut viewers {
                assert_eq!(viewer.next().await.unwrap(), second);
            }
        }
        drop(viewers);
        sleep(Duration::from_secs(10)).await;
        assert_eq!(done.load(Relaxed), 3);
        assert_eq!(view().next().await.unwrap(), "4");
    }

    #[tokio::test(start_paused = true)]
    async fn a_viewer_that_stalls_gets_the_present_and_no_backlog() {
        let feeds = Feeds::default();
        let mut viewer = feeds.watch(None, "topic", |feed| count(feed, Arc::default())).unwrap();
        sleep(Duration::from_millis(99_500)).await;
        assert_eq!(viewer.next().await.unwrap(), "100");
        assert_eq!(viewer.next().now_or_never(), None);
    }

    #[tokio::test]
    async fn a_new_viewer_gets_what_is_kept_with_the_newest_first() {
        let feed = Feed::default();
        [2, 3, 1].into_iter().for_each(|key| feed.put(key, key.to_string().into()));
        feed.forget_before(2);
        assert_eq!(changes(feed.0.subscribe()).take(2).collect::<Vec<_>>().await, ["3", "2"]);
    }

    #[tokio::test]
    async fn one_customer_cannot_use_up_the_feeds_or_the_connections() {
        let feeds = Feeds::default();
        let view = |name, topic| feeds.watch(Some(name), topic, |_| std::future::pending());
        let topics = Vec::from_iter((0..FEEDS).flat_map(|topic| view("acme", topic)));
        let viewers = Vec::from_iter((0..VIEWERS).flat_map(|_| view("bolt", 0)));
        assert_eq!((topics.len(), viewers.len()), (CUSTOMERS_FEEDS, CUSTOMERS_VIEWERS));
        assert!(view("cirrus", 0).is_ok() && view("acme", 0).is_ok());
    }

    #[tokio::test]
    async fn past_the_bound_a_new_topic_is_refused_and_a_known_one_is_not() {
        let feeds = Feeds::default();
        let view = |topic| feeds.watch(None, topic, |_| std::future::pending());
        let _viewers: Vec<_> = (0..FEEDS).map(|topic| view(topic).unwrap()).collect();
        assert!(view(FEEDS).is_err());
        assert!(view(0).is_ok());
    }
}
