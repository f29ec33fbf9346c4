//! TLS for the command line. A certificate outlives its revocation, so each is also checked against the folder.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::Arc;

use anyhow::Result;
use floodwall_config::Config;
use floodwall_keys::generation;
use floodwall_model::NodeName;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, Either, LazyBuffers, NextTimeout, Transport, TransportAdapter,
};

/// Sends nothing to a server until it has shown a key in force of the node that is at its address.
#[derive(Debug)]
pub(crate) struct Https {
    tls: Arc<ClientConfig>,
    /// By base URL: the node's name, and the earliest generation of its key that is not revoked.
    nodes: BTreeMap<String, (NodeName, u32)>,
}

impl Https {
    pub(crate) fn new(config: &Config) -> Result<Self> {
        let tls = floodwall_keys::https_client(&config.secrets().authority_pem()?)?.into();
        let members = config.members_with_keys_in_force().into_iter();
        Ok(Self { tls, nodes: members.map(|it| (it.http, (it.name, it.key_generation))).collect() })
    }

    fn check(&self, url: &str, connection: &ClientConnection) -> io::Result<()> {
        let holder = connection.peer_certificates().and_then(|chain| floodwall_keys::holder(chain.first()?));
        let why = match holder.zip(self.nodes.get(url)) {
            Some((holder, (name, least)))
                if holder.name == *name && generation::is_valid(holder.key_generation, *least) =>
            {
                return Ok(());
            }
            Some((holder, (name, _))) if holder.name == *name => {
                "its certificate is for a key that has been replaced"
            }
            _ => "its certificate is another node's",
        };
        Err(io::Error::new(io::ErrorKind::PermissionDenied, why))
    }
}

impl<In: Transport> Connector<In> for Https {
    type Out = Either<In, Secured>;

    fn connect(
        &self,
        details: &ConnectionDetails,
        tcp: Option<In>,
    ) -> Result<Option<Self::Out>, ureq::Error> {
        let Some(authority) = details.uri.authority().filter(|_| details.needs_tls()) else {
            return Ok(tcp.map(Either::A));
        };
        let Some(tcp) = tcp else { return Ok(None) };
        let host = authority.host().trim_matches(['[', ']']).to_owned();
        let name = ServerName::try_from(host).map_err(io::Error::other)?;
        let mut conn = ClientConnection::new(self.tls.clone(), name).map_err(io::Error::other)?;
        let mut sock = TransportAdapter::new(tcp.boxed(), details.current_time.clone());
        sock.set_timeout(details.timeout);
        conn.complete_io(&mut sock)?;
        self.check(&format!("https://{authority}"), &conn)?;
        let buffers =
            LazyBuffers::new(details.config.input_buffer_size(), details.config.output_buffer_size());
        Ok(Some(Either::B(Secured { buffers, stream: StreamOwned { conn, sock } })))
    }
}

pub(crate) struct Secured {
    buffers: LazyBuffers,
    stream: StreamOwned<ClientConnection, TransportAdapter>,
}

impl std::fmt::Debug for Secured {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.debug_tuple("Secured").field(&self.stream.sock.inner()).finish()
    }
}

impl Transport for Secured {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), ureq::Error> {
        self.stream.sock.set_timeout(timeout);
        self.stream.write_all(&self.buffers.output()[..amount])?;
        Ok(self.stream.flush()?)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        self.stream.sock.set_timeout(timeout);
        let amount = self.stream.read(self.buffers.input_append_buf())?;
        self.buffers.input_appended(amount);
        Ok(amount > 0)
    }

    fn is_open(&mut self) -> bool {
        self.stream.sock.get_mut().is_open()
    }

    fn is_tls(&self) -> bool {
        true
    }
}
