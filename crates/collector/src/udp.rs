//! The real socket.
//!
//! Waking for each datagram would cost more than decoding it, so the socket is not watched: it is emptied
//! at each tick, and between ticks only as often as its queue needs.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::time::Duration;

use floodwall_node::{Arrivals, Clock};
use floodwall_udp::Receiver;

use crate::driver::LONGEST_TICK;
use crate::{Queue, Received, Socket};

/// Over three seconds of 200,000 records a second. The kernel uses only what is waiting.
const WANTED_QUEUE_BYTES: u32 = 64 << 20;
/// A sudden burst is taken to fill the queue at up to this speed, which is about 4 M records a second.
const BURST_BYTES_PER_MS: u32 = 400_000;
const SHORTEST_NAP: Duration = Duration::from_millis(1);

/// A UDP socket that takes every flow format.
pub struct UdpSocket {
    receiver: Receiver,
    arrivals: Arrivals,
    /// How long the queue is left alone. It halves when the queue is found a quarter full.
    nap: Duration,
    longest_nap: Duration,
    /// The queue was empty when it was last looked at.
    idle: bool,
}

impl UdpSocket {
    pub fn bind(address: SocketAddr, clock: &Clock) -> io::Result<Self> {
        Self::new(clock.arrivals(), Receiver::bind(address, WANTED_QUEUE_BYTES)?)
    }

    fn new(arrivals: Arrivals, receiver: Receiver) -> io::Result<Self> {
        let capacity_bytes = receiver.queue()?.capacity_bytes;
        if capacity_bytes < WANTED_QUEUE_BYTES {
            let wanted = WANTED_QUEUE_BYTES / 2;
            tracing::info!(capacity_bytes, "to ride out longer stalls, raise net.core.rmem_max to {wanted}");
        }
        let longest_nap = Duration::from_millis((capacity_bytes / BURST_BYTES_PER_MS).into())
            .clamp(SHORTEST_NAP, LONGEST_TICK);
        Ok(Self { receiver, arrivals, nap: longest_nap, longest_nap, idle: true })
    }

    /// Watches the socket through a second handle, and only until one datagram has come.
    async fn readable(&self) -> io::Result<()> {
        let handle = self.receiver.as_fd().try_clone_to_owned()?;
        tokio::net::UdpSocket::from_std(handle.into())?.readable().await
    }
}

impl Socket for UdpSocket {
    fn queue(&mut self) -> Queue {
        let queue = self.receiver.queue().expect("this call worked when the socket was bound");
        self.idle = queue.used_bytes == 0;
        if queue.used_bytes > queue.capacity_bytes / 4 {
            self.nap = (self.nap / 2).max(SHORTEST_NAP);
        } else if queue.used_bytes < queue.capacity_bytes / 16 {
            self.nap = (self.nap + SHORTEST_NAP).min(self.longest_nap);
        }
        Queue { capacity_bytes: queue.capacity_bytes, drops: queue.drops }
    }

    fn read(&mut self, mut each: impl FnMut(Received)) -> bool {
        // After an error the socket is not known to be empty, so no window may close on that ground.
        let more = self.receiver.receive().unwrap_or(true);
        self.arrivals.refresh();
        for datagram in self.receiver.datagrams() {
            let arrived = self.arrivals.instant(datagram.stamp_us);
            each(Received {
                source: datagram.source,
                payload: datagram.payload,
                arrived,
                drops: datagram.drops,
            });
        }
        more
    }

    async fn filling(&mut self) {
        if self.nap >= LONGEST_TICK {
            std::future::pending().await
        } else if !self.idle || self.readable().await.is_err() {
            tokio::time::sleep(self.nap).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::Role;
    use floodwall_node::memory::{World, member};
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_small_idle_queue_is_not_polled_and_wakes_the_collector_with_its_first_datagram() {
        let clock = World::new(0, vec![member("collector", Role::Collector, None)]).env("collector").clock;
        let receiver = Receiver::bind(([127, 0, 0, 1], 0).into(), 200_000).unwrap();
        let address = receiver.local_addr().unwrap();
        let mut socket = UdpSocket::new(clock.arrivals(), receiver).unwrap();
        for _ in 0..2 {
            socket.queue();
            assert!(timeout(LONGEST_TICK, socket.filling()).await.is_err());

            std::net::UdpSocket::bind("127.0.0.1:0").unwrap().send_to(b"flow", address).unwrap();
            timeout(Duration::from_secs(30), socket.filling()).await.unwrap();
            let mut payloads = Vec::new();
            socket.read(|datagram| payloads.push(datagram.payload.to_vec()));
            assert_eq!(payloads, [b"flow"]);
        }
    }
}
