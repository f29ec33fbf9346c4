//! A socket in memory, for tests and simulations.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use floodwall_model::Instant;
use floodwall_node::Clock;
use tokio::sync::Notify;

use crate::{Queue, Received, Socket};

/// Clones share one queue: give one to the collector, and send to it through another.
#[derive(Clone)]
pub struct MemorySocket {
    clock: Clock,
    capacity_bytes: u32,
    shared: Arc<Mutex<Shared>>,
    /// Told when the queue is a quarter full, which is when a real socket is read too.
    filling: Arc<Notify>,
}

#[derive(Default)]
struct Shared {
    waiting: VecDeque<(SocketAddr, Vec<u8>, Instant, u32)>,
    used_bytes: usize,
    drops: u32,
}

impl MemorySocket {
    /// `clock` is the collector's.
    pub fn new(clock: Clock, capacity_bytes: u32) -> Self {
        Self { clock, capacity_bytes, shared: Arc::default(), filling: Arc::default() }
    }

    /// A datagram arrives now. False if the queue is full and has dropped it.
    pub fn deliver(&self, source: SocketAddr, payload: &[u8]) -> bool {
        let mut shared = self.shared.lock().unwrap();
        let fits = shared.used_bytes + payload.len() <= self.capacity_bytes as usize;
        if fits {
            let datagram = (source, payload.to_vec(), self.clock.instant(), shared.drops);
            shared.waiting.push_back(datagram);
            shared.used_bytes += payload.len();
        } else {
            shared.drops = shared.drops.wrapping_add(1);
        }
        if shared.used_bytes >= self.capacity_bytes as usize / 4 {
            self.filling.notify_one();
        }
        fits
    }
}

impl Socket for MemorySocket {
    fn queue(&mut self) -> Queue {
        Queue {
            capacity_bytes: self.capacity_bytes,
            drops: self.shared.lock().unwrap().drops,
            is_heavy: false,
        }
    }

    fn read(&mut self, mut each: impl FnMut(Received)) -> bool {
        let mut shared = self.shared.lock().unwrap();
        shared.used_bytes = 0;
        for (source, payload, arrived, drops) in shared.waiting.drain(..) {
            each(Received { source, payload: &payload, arrived, drops });
        }
        false
    }

    async fn filling(&mut self) {
        self.filling.notified().await
    }
}
