//! A thread that moves datagrams from the kernel's queue to a longer one of the collector's own.
//!
//! It takes the system calls off the thread that decodes, and rides out stalls that a small kernel queue
//! would not. Order is kept by a turn at the socket: the thread queues what it has read before it gives up
//! the turn. So a collector that has the turn and finds nothing queued may read the socket itself, and learn
//! as ever that it is empty.

use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::{self, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use floodwall_udp::{Datagram, Receiver};

/// A chunk is handed over once it has this many bytes, bookkeeping included.
const CHUNK_BYTES: usize = 128 << 10;
/// About 128 MiB. With all of them queued, the kernel's queue fills and drops. That thins every flood, so nothing here bounds
/// their age: [`crate::shortage`] does, and leaves unbroken stretches.
const CHUNKS: u32 = 768;
/// The thread leaves an empty socket alone for this long, and as long again for each so many chunks that wait. A long queue
/// then has full chunks.
const NAP: (Duration, u32) = (Duration::from_micros(500), 16);

#[derive(Default)]
struct Chunk {
    payloads: Vec<u8>,
    envelopes: Vec<Envelope>,
}

struct Envelope {
    source: SocketAddr,
    len: usize,
    stamp_us: i64,
    drops: u32,
}

/// Datagrams that were read ahead. Dropping them frees their room.
pub(crate) struct Queued {
    chunk: Chunk,
    free: Sender<Chunk>,
}

impl Queued {
    pub(crate) fn datagrams(&self) -> impl Iterator<Item = Datagram<'_>> {
        let mut rest = &self.chunk.payloads[..];
        self.chunk.envelopes.iter().map(move |&Envelope { source, len, stamp_us, drops }| {
            let payload;
            (payload, rest) = rest.split_at(len);
            Datagram { source, payload, stamp_us, drops }
        })
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        _ = self.free.send(std::mem::take(&mut self.chunk));
    }
}

/// The right to read the socket.
pub(crate) struct Turn {
    /// The thread reads no more, and ends.
    pub(crate) is_last: bool,
}

pub(crate) enum Next<'a> {
    Queued(Queued),
    /// Nothing is queued, and nothing will be while this is held.
    Turn(MutexGuard<'a, Turn>),
}

pub(crate) struct Ahead {
    turn: Arc<Mutex<Turn>>,
    queued: mpsc::Receiver<Queued>,
}

impl Ahead {
    /// The thread leaves an empty socket alone for up to `longest_nap`.
    pub(crate) fn start(receiver: &Receiver, longest_nap: Duration) -> io::Result<Self> {
        let (turn, (queue, queued)) = (Arc::new(Mutex::new(Turn { is_last: false })), channel());
        let (receiver, shared) = (receiver.try_clone()?, turn.clone());
        std::thread::Builder::new()
            .name("receive".into())
            .spawn(move || read(receiver, &shared, &queue, longest_nap))?;
        Ok(Self { turn, queued })
    }

    /// Ends the thread, and gives all that it has read.
    pub(crate) fn stop(self) -> Vec<Queued> {
        self.turn.lock().unwrap().is_last = true;
        self.queued.try_iter().collect()
    }

    pub(crate) fn next(&self) -> Next<'_> {
        if let Ok(queued) = self.queued.try_recv() {
            return Next::Queued(queued);
        }
        match self.turn.try_lock() {
            Ok(turn) => self.queued.try_recv().map_or(Next::Turn(turn), Next::Queued),
            // Each of the thread's turns ends in a chunk, if only an empty one.
            Err(_) => Next::Queued(self.queued.recv().expect("the thread runs until the last turn")),
        }
    }
}

fn read(mut receiver: Receiver, turn: &Mutex<Turn>, queue: &Sender<Queued>, longest_nap: Duration) {
    let (free, freed) = channel();
    let (mut waiting, mut spare) = (0, Vec::new());
    loop {
        let awaited = if waiting < CHUNKS { None } else { freed.recv().ok() };
        spare.extend(awaited.into_iter().chain(freed.try_iter()).inspect(|_| waiting -= 1));
        let mut chunk: Chunk = spare.pop().unwrap_or_default();
        let turn = turn.lock().unwrap();
        if turn.is_last {
            return;
        }
        let more = fill(&mut chunk, &mut receiver);
        waiting += 1;
        if queue.send(Queued { chunk, free: free.clone() }).is_err() {
            return;
        }
        drop(turn);
        if !more {
            std::thread::sleep(longest_nap.min(NAP.0 * (1 + waiting / NAP.1)));
        }
    }
}

/// Returns whether more may be waiting.
fn fill(chunk: &mut Chunk, receiver: &mut Receiver) -> bool {
    chunk.payloads.clear();
    chunk.payloads.shrink_to(2 * CHUNK_BYTES);
    chunk.envelopes.clear();
    while chunk.payloads.len() + size_of_val(&chunk.envelopes[..]) < CHUNK_BYTES {
        let more = receiver.receive().unwrap_or(false);
        receiver.datagrams().for_each(|Datagram { source, payload, stamp_us, drops }| {
            chunk.payloads.extend_from_slice(payload);
            chunk.envelopes.push(Envelope { source, len: payload.len(), stamp_us, drops });
        });
        if !more {
            return false;
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_whole_stretch_is_kept_however_long_it_waits_to_be_read() {
        let receiver = Receiver::bind(([127, 0, 0, 1], 0).into(), 200_000).unwrap();
        let router = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        router.connect(receiver.local_addr().unwrap()).unwrap();
        let ahead = Ahead::start(&receiver, Duration::from_secs(1)).unwrap();
        let (began, mut sent) = (Instant::now(), 0);
        while began.elapsed() < Duration::from_millis(900) {
            sent += router.send(&[0; 1000]).unwrap();
            while receiver.queue().unwrap().used_bytes > 0 {
                assert!(began.elapsed() < Duration::from_secs(30), "the thread has stopped reading");
                std::thread::sleep(Duration::from_millis(1));
            }
        }
        let mut kept = 0;
        while kept < sent {
            kept += ahead.queued.recv().unwrap().datagrams().map(|it| it.payload.len()).sum::<usize>();
        }
        assert_eq!((kept, receiver.queue().unwrap().drops), (sent, 0));
    }
}
