//! A TCP connection in memory.
//!
//! As on a real one, loss and reordering show only as delay, and a cut holds bytes back until it is healed.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use floodwall_model::NodeName;
use rand::Rng;
use rand::rngs::StdRng;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep};

/// The bytes that may be on their way in one direction: the sockets' buffers.
const WINDOW: usize = 256 << 10;
/// How often a reader looks whether a cut has been healed.
const RETRANSMIT: Duration = Duration::from_millis(200);

/// How the network treats each write.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    /// One way.
    pub delay: Duration,
    /// A random extra of up to this much.
    pub jitter: Duration,
    /// The chance, from 0 to 1, that a write is lost once and so comes 200 ms late.
    pub loss: f64,
}

/// The network between all nodes.
pub(crate) struct Medium {
    pub(crate) rng: StdRng,
    pub(crate) conditions: Conditions,
    /// From and to.
    pub(crate) cuts: BTreeSet<(NodeName, NodeName)>,
}

impl Medium {
    pub(crate) fn draw_delay(&mut self) -> Duration {
        let Conditions { delay, jitter, loss } = self.conditions;
        let resent = if self.rng.random_bool(loss) { RETRANSMIT } else { Duration::ZERO };
        delay + jitter.mul_f64(self.rng.random()) + resent
    }
}

#[derive(Default)]
struct Direction {
    /// Each write, and when it arrives. An empty one is the end of the stream.
    writes: VecDeque<(Instant, VecDeque<u8>)>,
    bytes: usize,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

/// One end of a connection.
pub(crate) struct Pipe {
    medium: Arc<Mutex<Medium>>,
    /// From the other end to this one.
    path: (NodeName, NodeName),
    incoming: Arc<Mutex<Direction>>,
    outgoing: Arc<Mutex<Direction>>,
    timer: Pin<Box<Sleep>>,
}

impl Pipe {
    pub(crate) fn pair(medium: &Arc<Mutex<Medium>>, a: &NodeName, b: &NodeName) -> (Self, Self) {
        let (to_a, to_b) = (Arc::default(), Arc::default());
        let end = |here: &NodeName, there: &NodeName, incoming, outgoing| Self {
            medium: medium.clone(),
            path: (there.clone(), here.clone()),
            incoming: Arc::clone(incoming),
            outgoing: Arc::clone(outgoing),
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
        };
        (end(a, b, &to_a, &to_b), end(b, a, &to_b, &to_a))
    }

    fn push(&self, outgoing: &mut Direction, bytes: &[u8]) {
        let arrival = Instant::now() + self.medium.lock().unwrap().draw_delay();
        outgoing.writes.push_back((arrival, bytes.to_vec().into()));
        outgoing.bytes += bytes.len();
        if let Some(reader) = outgoing.reader.take() {
            reader.wake();
        }
    }
}

impl AsyncRead for Pipe {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let incoming = &mut *this.incoming.lock().unwrap();
        let Some((arrival, bytes)) = incoming.writes.front_mut() else {
            incoming.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        loop {
            if *arrival > Instant::now() {
                this.timer.as_mut().reset(*arrival);
                ready!(this.timer.as_mut().poll(context));
            }
            if !this.medium.lock().unwrap().cuts.contains(&this.path) {
                break;
            }
            *arrival = Instant::now() + RETRANSMIT;
        }
        let length = io::Read::read(bytes, out.initialize_unfilled_to(bytes.len().min(out.remaining())))?;
        out.advance(length);
        incoming.bytes -= length;
        if bytes.is_empty() && length > 0 {
            incoming.writes.pop_front();
        }
        if let Some(writer) = incoming.writer.take() {
            writer.wake();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Pipe {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut outgoing = self.outgoing.lock().unwrap();
        if outgoing.bytes >= WINDOW {
            outgoing.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        if !bytes.is_empty() {
            self.push(&mut outgoing, bytes);
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        self.push(&mut self.outgoing.lock().unwrap(), &[]);
    }
}
