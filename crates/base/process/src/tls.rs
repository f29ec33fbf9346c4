//! Connections between nodes: TCP under mutual TLS.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::rustls::{self, AlertDescription, CommonState};
use tokio_rustls::{LazyConfigAcceptor, TlsAcceptor, TlsConnector};

use floodwall_keys::{CertError, Credentials};
use floodwall_node::seam::{Dial, Dialling, Lobby, Mesh, Verified};
use floodwall_node::{Peer, Upgrades};

use crate::names::Names;

/// The kernel would wait a second before it resent a lost SYN, and then longer each time.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(900);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_HANDSHAKES: usize = 1024;
/// The kernel holds no more unsent bytes than this, so an urgent message waits behind little bulk.
const UNSENT_BYTES: u32 = 64 << 10;
/// rustls alone would ask the kernel for 4 KiB at a time.
const READ_BUFFER: usize = 16 << 10;
/// A dialler offers its name after this as a second protocol, so that it can be named even if it has another authority.
const CALLER: &str = "node/";

/// The protocol that is left if two nodes share no other. In it they only exchange refusals. It never changes.
const REFUSALS: &[u8] = b"floodwall/refusal";

/// Peers agree on the wire format's version as their application protocol.
fn protocol() -> Vec<u8> {
    format!("floodwall/{}", floodwall_wire::VERSION).into_bytes()
}

pub(crate) struct Dialler {
    tls: TlsConnector,
    names: Names,
    upgrades: Upgrades,
}

impl Dialler {
    pub(crate) fn new(credentials: &Credentials, upgrades: Upgrades) -> Result<Self, CertError> {
        let mut config = credentials.peer_client()?;
        let name = credentials.holder()?.map(|holder| format!("{CALLER}{}", holder.name).into_bytes());
        config.alpn_protocols = [protocol(), REFUSALS.into()].into_iter().chain(name).collect();
        Ok(Self { tls: Arc::new(config).into(), names: Names::default(), upgrades })
    }

    async fn connect(&self, address: &str) -> io::Result<TcpStream> {
        let mut failure = io::ErrorKind::AddrNotAvailable.into();
        for address in self.names.resolve(address).await? {
            match timeout(CONNECT_TIMEOUT, TcpStream::connect(address))
                .await
                .unwrap_or_else(|late| Err(late.into()))
            {
                Ok(tcp) => return Ok(tcp),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }
}

impl Dial for Dialler {
    fn has_threads(&self) -> bool {
        true
    }

    fn upgrades(&self) -> Upgrades {
        self.upgrades.clone()
    }

    fn dial<'a>(&'a self, peer: &'a Peer, address: &'a str) -> Dialling<'a> {
        Box::pin(async move {
            let tcp = self.connect(address).await?;
            let name =
                ServerName::try_from(floodwall_keys::SERVER_NAME).expect("the server name is a DNS name");
            let stream = self.tls.connect(name, tune(tcp)?).await.map_err(|error| match tls_error(&error) {
                Some(rustls::Error::InvalidCertificate(_)) => invalid(
                    "its key is from another authority; after `floodwall restore`, restart every node with its new bundle".into(),
                ),
                _ => error,
            })?;
            let (found, key_generation, is_other_release) = identify(stream.get_ref().1)?;
            if found != *peer {
                return Err(invalid(format!("the {} {} answers there", found.role, found.name)));
            }
            Ok(Verified { stream: Box::new(stream), key_generation, is_other_release })
        })
    }
}

pub(crate) fn acceptor(credentials: &Credentials) -> Result<TlsAcceptor, CertError> {
    let mut config = credentials.peer_server()?;
    config.alpn_protocols = vec![protocol(), REFUSALS.into()];
    Ok(Arc::new(config).into())
}

/// Hands every connection that proves who it is to the mesh.
pub(crate) async fn accept(mut listener: TcpListener, acceptor: TlsAcceptor, mesh: Arc<Mesh>) {
    let mut handshakes = Lobby::new(MAX_HANDSHAKES);
    loop {
        // axum's accept waits and tries again when the process is out of file descriptors.
        let (tcp, from) = axum::serve::Listener::accept(&mut listener).await;
        let (acceptor, mesh) = (acceptor.clone(), mesh.clone());
        let serve = move |_| async move {
            if let Err(error) = handshake(tcp, &acceptor, &mesh).await {
                tracing::debug!(%from, %error, "a handshake failed");
            }
        };
        handshakes.admit(serve).await;
    }
}

async fn handshake(tcp: TcpStream, acceptor: &TlsAcceptor, mesh: &Arc<Mesh>) -> io::Result<()> {
    let accept = async {
        let start = LazyConfigAcceptor::new(Default::default(), tune(tcp)?).await?;
        let name_in = |offer| Some(str::from_utf8(offer).ok()?.strip_prefix(CALLER)?.to_owned());
        let caller = start.client_hello().alpn().into_iter().flatten().find_map(name_in);
        start.into_stream(acceptor.config().clone()).await.inspect_err(|error| {
            use AlertDescription::{DecryptError, UnknownCA};
            if let (Some(rustls::Error::AlertReceived(DecryptError | UnknownCA)), Some(name)) =
                (tls_error(error), caller)
            {
                mesh.note_outsider(&name);
            }
        })
    };
    let stream = timeout(HANDSHAKE_TIMEOUT, accept).await??;
    let (peer, key_generation, is_other_release) = identify(stream.get_ref().1)?;
    mesh.accept(&peer, Verified { stream: Box::new(stream), key_generation, is_other_release });
    Ok(())
}

fn tls_error(error: &io::Error) -> Option<&rustls::Error> {
    error.get_ref()?.downcast_ref()
}

fn tune(tcp: TcpStream) -> io::Result<BufReader<TcpStream>> {
    tcp.set_nodelay(true)?;
    socket2::SockRef::from(&tcp).set_tcp_notsent_lowat(UNSENT_BYTES)?;
    Ok(BufReader::with_capacity(READ_BUFFER, tcp))
}

/// The peer, the generation of its key, and whether it speaks another protocol.
fn identify(session: &CommonState) -> io::Result<(Peer, u32, bool)> {
    let agreed = session.alpn_protocol().ok_or_else(|| invalid("it stated no wire version".into()))?;
    let certificate = session.peer_certificates().and_then(<[_]>::first);
    let holder = certificate.and_then(floodwall_keys::holder);
    let holder = holder.ok_or_else(|| invalid("its certificate names no node".into()))?;
    Ok((Peer { name: holder.name, role: holder.role }, holder.key_generation, agreed != protocol()))
}

fn invalid(problem: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem)
}
