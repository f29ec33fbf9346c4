//! Sends events to a syslog server, over UDP (RFC 5426), TCP (RFC 6587) or TLS (RFC 5425).
//!
//! Syslog acknowledges nothing, so [`stream`] and [`datagrams`] each look for what other sign there is that a batch has arrived.

mod datagrams;
mod line;
mod stream;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use floodwall_config::{HookEvent, Transport};
use floodwall_controller::Entry;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use self::datagrams::Datagrams;
use self::stream::Streams;
use crate::Failure;
use crate::reconciler::Call;

/// The most messages that are sent at a time.
pub(crate) const BATCH: usize = 512;

/// What is kept from one batch to the next.
#[derive(Default)]
struct Way {
    /// A slow server gets each batch in parts, of its size halved so many times.
    halvings: u32,
    /// The server's address that took the last batch, or else the one after those that have failed.
    first: Option<SocketAddr>,
    datagrams: Datagrams,
    streams: Streams,
}

pub(crate) struct Syslog {
    settings: floodwall_config::Syslog,
    /// Messages name the controller as their host.
    host: String,
    way: Mutex<Way>,
}

impl Syslog {
    pub(crate) fn new(settings: floodwall_config::Syslog, host: &str) -> Self {
        Self { settings, host: host.into(), way: Mutex::default() }
    }

    pub(crate) fn takes(&self, kind: HookEvent) -> bool {
        self.settings.events.contains(&kind)
    }

    pub(crate) async fn deliver(&self, call: &Call) -> Result<(), Failure> {
        let lines = match call {
            Call::Events(events) => {
                let kind = |is_alert| if is_alert { HookEvent::Alert } else { HookEvent::Rule };
                let wanted = events.iter().filter(|it| self.takes(kind(it.rule.is_alert())));
                wanted.map(|event| line::of_event(&self.host, event)).collect()
            }
            Call::Sync(gap) if self.takes(HookEvent::Rule) || self.takes(HookEvent::Alert) => {
                vec![line::of_gap(&self.host, gap)]
            }
            Call::Sync(_) | Call::Switch(_) => Vec::new(),
        };
        self.send(lines).await
    }

    pub(crate) async fn deliver_entries(&self, entries: &[Arc<Entry>]) -> Result<(), Failure> {
        self.send(entries.iter().map(|entry| line::of_entry(&self.host, entry)).collect()).await
    }

    async fn send(&self, lines: Vec<String>) -> Result<(), Failure> {
        if lines.is_empty() {
            return Ok(());
        }
        let (mut way, mut left) = (self.way.lock().await, &lines[..]);
        while !left.is_empty() {
            let (most, began) = (BATCH >> way.halvings, Instant::now());
            let (part, rest) = left.split_at(most.min(left.len()));
            let sent = self.send_by(&mut way, part).await;
            if began.elapsed() > self.settings.timeout / 2 {
                way.halvings = BATCH.ilog2() - part.len().ilog2().saturating_sub(2);
            } else if sent.is_ok() && part.len() == most && began.elapsed() < self.settings.timeout / 8 {
                way.halvings = way.halvings.saturating_sub(1);
            }
            sent.map_err(|error| Failure::Undelivered(error.to_string()))?;
            left = rest;
        }
        Ok(())
    }

    /// The server's name is looked up for each batch, and its addresses are tried in turn.
    async fn send_by(&self, way: &mut Way, lines: &[String]) -> io::Result<()> {
        let floodwall_config::Syslog { transport, host, port, timeout, .. } = &self.settings;
        let (deadline, mut outcome) =
            (Instant::now() + *timeout, Err(io::ErrorKind::AddrNotAvailable.into()));
        let mut addresses =
            Vec::from_iter(timeout_at(deadline, tokio::net::lookup_host((&**host, *port))).await??);
        let first = addresses.iter().position(|it| Some(*it) == way.first).unwrap_or(0);
        addresses.rotate_left(first);
        for (tried, &to) in addresses.iter().enumerate() {
            let send = async {
                match transport {
                    Transport::Udp => way.datagrams.send(to, lines).await,
                    _ => way.streams.send(to, (*transport == Transport::Tls).then_some(host), lines).await,
                }
            };
            let late = |_| {
                Err(io::Error::new(io::ErrorKind::TimedOut, "the server has not read its messages in time"))
            };
            outcome = timeout_at(deadline, send).await.unwrap_or_else(late);
            way.first = if outcome.is_ok() {
                Some(to)
            } else {
                addresses.get(tried + 1).or(addresses.first()).copied()
            };
            if outcome.is_ok() || Instant::now() >= deadline {
                break;
            }
        }
        outcome
    }
}
