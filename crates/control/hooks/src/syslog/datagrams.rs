//! Sends a batch over UDP, and waits for ICMP to refuse it.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep};

/// So many fit in a receiver's usual buffer, and a pause follows them. That keeps a storm's events to 3,200 a second.
const BURST: usize = 64;
const PAUSE: Duration = Duration::from_millis(20);
/// The longest that a refusal takes to come back.
const ROUND_TRIP: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Datagrams(Option<(SocketAddr, UdpSocket)>);

impl Datagrams {
    pub(super) async fn send(&mut self, to: SocketAddr, lines: &[String]) -> io::Result<()> {
        let socket = match self.0.take().filter(|(known, _)| *known == to) {
            Some((_, socket)) => socket,
            None => UdpSocket::bind(if to.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).await?,
        };
        socket.connect(to).await?;
        let mut sent_at = Instant::now();
        for burst in lines.chunks(BURST) {
            for line in burst {
                socket.send(line.as_bytes()).await?;
            }
            sent_at = Instant::now();
            sleep(PAUSE).await;
        }
        loop {
            socket.take_error()?.map_or(Ok(()), Err)?;
            if sent_at.elapsed() >= ROUND_TRIP {
                self.0 = Some((to, socket));
                return Ok(());
            }
            sleep(PAUSE).await;
        }
    }
}
