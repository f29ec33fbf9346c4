//! The seam between the collector and its UDP socket.

use std::net::SocketAddr;

use floodwall_model::Instant;

/// A datagram from a router.
#[derive(Clone, Copy, Debug)]
pub struct Received<'a> {
    pub source: SocketAddr,
    pub payload: &'a [u8],
    /// When it reached this host, which may be long before it was read.
    pub arrived: Instant,
    /// How many datagrams the socket had dropped by then. It wraps.
    pub drops: u32,
}

/// The state of a socket's receive queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct Queue {
    pub capacity_bytes: u32,
    /// How many datagrams the socket has dropped so far. It wraps.
    pub drops: u32,
    /// Datagrams come so fast that more threads are worth starting, and there are cores for them.
    pub is_heavy: bool,
}

/// Where the collector's datagrams come from.
pub trait Socket: Send {
    fn queue(&mut self) -> Queue;

    /// Hands over a batch of waiting datagrams, oldest first. Returns whether more may be waiting.
    fn read(&mut self, each: impl FnMut(Received)) -> bool;

    /// Hands over what has been taken from the kernel's queue and not read yet, and takes no more.
    fn stop(&mut self, _each: impl FnMut(Received)) {}

    /// Whether the program before this one in the same process read it too.
    fn is_inherited(&self) -> bool {
        false
    }

    /// Says whether arriving datagrams are wanted. Those that are not may be dropped, which saves reading them.
    fn set_open(&mut self, _is_open: bool) {}

    /// Completes when the queue should be read so that it does not overflow. The collector reads it at each
    /// tick anyway, so this may never complete.
    fn filling(&mut self) -> impl Future<Output = ()> + Send;
}
