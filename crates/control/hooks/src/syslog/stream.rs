//! Sends a batch over TCP or TLS, on a connection of its own.
//!
//! A server closes a connection once it has read to its end, and one that closes with anything unread resets it. So an orderly
//! close is an acknowledgement, by the server's program and not just by its kernel.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

/// A refusal of the handshake is awaited for twice as long as that took, and at least this long.
const LEAST_PATIENCE: Duration = Duration::from_millis(50);
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// It keeps the trusted certificates until a batch fails.
#[derive(Default)]
pub(super) struct Streams(Option<TlsConnector>);

impl Streams {
    /// It uses TLS if the server has a `name`.
    pub(super) async fn send(
        &mut self,
        to: SocketAddr,
        name: Option<&String>,
        lines: &[String],
    ) -> io::Result<()> {
        let mut tcp = TcpStream::connect(to).await?;
        tcp.set_nodelay(true)?;
        // What an attempt leaves unsent must not arrive after a later one.
        socket2::SockRef::from(&tcp).set_linger(Some(Duration::ZERO))?;
        if let Some(name) = name {
            let (connector, began) = (self.0.take().map_or_else(connector, Ok)?, Instant::now());
            let mut tls =
                connector.connect(name.clone().try_into().map_err(io::Error::other)?, &mut tcp).await?;
            // In TLS 1.3 a server refuses after the client has finished, and a proxy may read on meanwhile.
            if let Ok(read) = timeout(LEAST_PATIENCE.max(2 * began.elapsed()), read_to_end(&mut tls)).await {
                return read
                    .and(Err(io::Error::other("the server closed the connection after its handshake")));
            }
            write_last(&mut tls, lines.iter().map(|it| format!("{} {it}", it.len())).collect()).await?;
            self.0 = Some(connector);
        } else {
            // The newline is counted too. It serves the receivers that know only lines.
            write_last(&mut tcp, lines.iter().map(|it| format!("{} {it}\n", it.len() + 1)).collect()).await?;
        }
        // The server's close may have crossed the batch, and its reset then follows.
        while tcp.peer_addr().is_ok() {
            sleep(LOOK_EVERY).await;
        }
        tcp.take_error()?.map_or(Ok(()), Err)
    }
}

fn connector() -> io::Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let config =
        ClientConfig::builder_with_provider(floodwall_keys::provider()).with_safe_default_protocol_versions();
    Ok(Arc::new(config.map_err(io::Error::other)?.with_root_certificates(roots).with_no_client_auth()).into())
}

async fn write_last(stream: &mut (impl AsyncRead + AsyncWrite + Unpin), text: String) -> io::Result<()> {
    stream.write_all(text.as_bytes()).await?;
    stream.shutdown().await?;
    read_to_end(stream).await
}

/// Many servers close without saying so in TLS.
async fn read_to_end(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
    loop {
        match stream.read(&mut [0; 256]).await {
            Ok(1..) => {}
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
            _ => return Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    async fn send_to(server: impl AsyncFnOnce(TcpStream)) -> io::Result<()> {
        let (listener, lines) =
            (TcpListener::bind("127.0.0.1:0").await?, ["one".to_owned(), "two".to_owned()]);
        let (mut streams, to) = (Streams::default(), listener.local_addr()?);
        tokio::join!(streams.send(to, None, &lines), async {
            server(listener.accept().await.unwrap().0).await
        })
        .0
    }

    #[tokio::test]
    async fn a_batch_is_delivered_only_if_the_server_has_read_it_all() {
        let reads = async |mut tcp: TcpStream| {
            let mut text = String::new();
            tcp.read_to_string(&mut text).await.unwrap();
            assert_eq!(text, "4 one\n4 two\n");
        };
        assert!(send_to(reads).await.is_ok());
        assert!(send_to(async |tcp: TcpStream| drop(tcp)).await.is_err(), "it has no room for a session");
        assert!(
            send_to(async |mut tcp: TcpStream| _ = tcp.read_u8().await).await.is_err(),
            "it ends with some unread"
        );
    }
}
