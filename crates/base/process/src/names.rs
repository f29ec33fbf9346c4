//! Looking peers' names up.
//!
//! A lookup cannot be cancelled, and takes tens of seconds while a name server is down. So each name has at most one
//! under way, on a thread of its own, and the last answer is used meanwhile.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::sync::watch;

/// An answer, or a failure, is not asked for again sooner than this.
const FRESH_FOR: Duration = Duration::from_secs(1);

type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

pub(crate) struct Names {
    look_up: Arc<LookUp>,
    known: Mutex<HashMap<String, watch::Sender<Name>>>,
}

#[derive(Default)]
struct Name {
    /// The last good answer, or else the last failure.
    answer: Option<Result<Vec<SocketAddr>, String>>,
    is_asking: bool,
    answered_at: Option<Instant>,
}

impl Default for Names {
    fn default() -> Self {
        let look_up = Arc::new(|address: &str| Ok(address.to_socket_addrs()?.collect()));
        Self { look_up, known: Mutex::default() }
    }
}

impl Names {
    /// Resolves `HOST:PORT`. Dropping the future loses no answer.
    pub(crate) async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = address.parse() {
            return Ok(vec![address]);
        }
        let name = self.known.lock().unwrap().entry(address.to_owned()).or_default().clone();
        let is_due = name.send_if_modified(|name| {
            name.answered_at.is_none_or(|at| at.elapsed() >= FRESH_FOR)
                && !std::mem::replace(&mut name.is_asking, true)
        });
        if is_due {
            let (asked, look_up, address) = (name.clone(), self.look_up.clone(), address.to_owned());
            let thread = std::thread::Builder::new().name("lookup".into());
            if let Err(error) = thread.spawn(move || note(&asked, look_up(&address))) {
                note(&name, Err(error));
            }
        }
        let mut name = name.subscribe();
        loop {
            if let Some(answer) = name.borrow_and_update().answer.clone() {
                return answer.map_err(io::Error::other);
            }
            name.changed().await.map_err(io::Error::other)?;
        }
    }
}

fn note(name: &watch::Sender<Name>, answer: io::Result<Vec<SocketAddr>>) {
    name.send_modify(|name| {
        (name.is_asking, name.answered_at) = (false, Some(Instant::now()));
        if answer.is_ok() || !matches!(name.answer, Some(Ok(_))) {
            name.answer = Some(answer.map_err(|error| error.to_string()));
        }
    });
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test]
    async fn a_slow_lookup_is_made_once_and_its_answer_outlasts_an_outage() {
        let (answers, asked) = mpsc::sync_channel(0);
        let asked = Mutex::new(asked);
        let look_up: Arc<LookUp> =
            Arc::new(move |_| asked.lock().unwrap().recv().map_err(io::Error::other)?);
        let names = Names { look_up, ..Names::default() };
        for _ in 0..50 {
            assert!(timeout(Duration::from_millis(1), names.resolve("peer:1")).await.is_err());
        }
        assert_eq!(Arc::strong_count(&names.look_up), 2, "lookups under way, and one");

        let [old, new] = ["192.0.2.1:1", "192.0.2.2:1"].map(|address| vec![address.parse().unwrap()]);
        answers.send(Ok(old.clone())).unwrap();
        for answer in [Err(io::Error::other("no name server answers")), Ok(new.clone())] {
            sleep(FRESH_FOR).await;
            while names.known.lock().unwrap()["peer:1"]
                .borrow()
                .answered_at
                .is_none_or(|at| at.elapsed() < FRESH_FOR)
            {
                sleep(FRESH_FOR / 10).await;
            }
            assert_eq!(names.resolve("peer:1").await.unwrap(), old);
            answers.send(answer).unwrap();
        }
        while names.resolve("peer:1").await.unwrap() != new {
            sleep(FRESH_FOR / 10).await;
        }
    }
}
