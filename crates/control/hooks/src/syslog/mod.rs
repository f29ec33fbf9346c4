//! Sends events to a syslog server, over UDP (RFC 5426), TCP (RFC 6587) or TLS (RFC 5425).
//!
//! Syslog acknowledges nothing, so a message counts as delivered once it is written to a connection that seemed open.

mod line;

use std::io;
use std::sync::Arc;

use floodwall_config::{HookEvent, Transport};
use floodwall_controller::Entry;
use futures_util::FutureExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::Mutex;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::Failure;
use crate::reconciler::Call;

/// The most messages that are sent at a time. So many fit in a UDP receiver's usual buffer.
pub(crate) const BATCH: usize = 64;

/// How long a batch waits for a refusal. It also keeps a storm's events to 3,200 a second.
const OBJECTS_WITHIN: std::time::Duration = std::time::Duration::from_millis(20);

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

enum Connection {
    Datagrams(UdpSocket),
    Stream(Box<dyn Stream>),
}

pub(crate) struct Syslog {
    settings: floodwall_config::Syslog,
    /// Messages name the controller as their host.
    host: String,
    connection: Mutex<Option<Connection>>,
}

impl Syslog {
    pub(crate) fn new(settings: floodwall_config::Syslog, host: &str) -> Self {
        Self { settings, host: host.into(), connection: Mutex::default() }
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
        let mut held = self.connection.lock().await;
        let send = async {
            let mut connection = match held.take().and_then(Connection::if_open) {
                Some(connection) => connection,
                None => self.connect().await?,
            };
            connection.write(&lines).await.map(|()| connection)
        };
        let sent =
            tokio::time::timeout(self.settings.timeout, send).await.unwrap_or_else(|late| Err(late.into()));
        *held = Some(sent.map_err(|error| Failure::Undelivered(error.to_string()))?);
        Ok(())
    }

    async fn connect(&self) -> io::Result<Connection> {
        let floodwall_config::Syslog { transport, host, port, timeout, .. } = &self.settings;
        if *transport == Transport::Udp {
            let to = tokio::net::lookup_host((&**host, *port))
                .await?
                .next()
                .ok_or(io::ErrorKind::AddrNotAvailable)?;
            let socket = UdpSocket::bind(if to.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).await?;
            return socket.connect(to).await.map(|()| Connection::Datagrams(socket));
        }
        let tcp = TcpStream::connect((&**host, *port)).await?;
        // A server that vanishes is noticed, so that few messages follow it.
        socket2::SockRef::from(&tcp).set_tcp_user_timeout(Some(*timeout))?;
        socket2::SockRef::from(&tcp)
            .set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(*timeout).with_interval(*timeout))?;
        if *transport == Transport::Tcp {
            return Ok(Connection::Stream(Box::new(tcp)));
        }
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        let config = ClientConfig::builder_with_provider(floodwall_keys::provider())
            .with_safe_default_protocol_versions();
        let config = config.map_err(io::Error::other)?.with_root_certificates(roots).with_no_client_auth();
        let name = host.clone().try_into().map_err(io::Error::other)?;
        Ok(Connection::Stream(Box::new(TlsConnector::from(Arc::new(config)).connect(name, tcp).await?)))
    }
}

impl Connection {
    /// A server sends nothing, so anything to read means that it has closed the connection. A write would not fail until the next.
    fn if_open(mut self) -> Option<Self> {
        let is_closed = match &mut self {
            Self::Stream(stream) => stream.read(&mut [0]).now_or_never().is_some(),
            Self::Datagrams(_) => false,
        };
        (!is_closed).then_some(self)
    }

    /// It also fails if the server refuses at once: by ICMP, or over TLS for want of a client's certificate.
    async fn write(&mut self, lines: &[String]) -> io::Result<()> {
        let objection = match self {
            Self::Datagrams(socket) => {
                for line in lines {
                    socket.send(line.as_bytes()).await?;
                }
                tokio::time::sleep(OBJECTS_WITHIN).await;
                socket.take_error()?
            }
            Self::Stream(stream) => {
                stream
                    .write_all(
                        String::from_iter(lines.iter().map(|it| format!("{} {it}", it.len()))).as_bytes(),
                    )
                    .await?;
                stream.flush().await?;
                let answer = tokio::time::timeout(OBJECTS_WITHIN, stream.read(&mut [0])).await.ok();
                answer.map(|it| it.err().unwrap_or(io::ErrorKind::ConnectionReset.into()))
            }
        };
        objection.map_or(Ok(()), Err)
    }
}
