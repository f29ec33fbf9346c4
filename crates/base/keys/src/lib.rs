//! A cluster's secrets: its certificate authority, a certificate for each node, and API tokens.
//!
//! A node's certificate carries `floodwall://ROLE/NAME` and `floodwall-key:GENERATION` as alternative names.
//! Certificates do not expire, because a node must be able to connect with a clock that is wrong by any amount.
//! One is revoked by retiring its node, or by giving that a key of a later generation.

mod declaration;
pub mod generation;
pub mod signing;

use std::sync::Arc;

use floodwall_model::{Member, NodeName, Role};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, SanType,
};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{VerifierBuilderError, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};

pub use declaration::Declaration;

/// The server name in every node's certificate. The dialler checks the node's own name after the handshake.
pub const SERVER_NAME: &str = "node.floodwall.internal";

#[derive(Debug, thiserror::Error)]
pub enum CertError {
    #[error("cannot make a certificate: {0}")]
    Make(#[from] rcgen::Error),
    #[error("a certificate or key is not valid PEM: {0}")]
    Pem(#[from] pem::Error),
    #[error("a certificate or key cannot be used: {0}")]
    Tls(#[from] rustls::Error),
    #[error("the authority's certificate cannot be used: {0}")]
    Authority(#[from] VerifierBuilderError),
    #[error(
        "the lines that `floodwall restore` wrote above the authority's certificate are damaged; copy the file again"
    )]
    Declaration,
    #[error("the node's certificate is not from the authority beside it; copy the whole bundle again")]
    Unsigned,
}

/// The cluster's certificate authority.
pub struct Authority {
    cert_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub fn generate() -> Result<Self, CertError> {
        let key = new_key()?;
        let cert_pem = Self::params().self_signed(&key)?.pem();
        Ok(Self { cert_pem, issuer: Issuer::new(Self::params(), key) })
    }

    /// The authority of the lineage that a restore begins.
    pub fn declaring(declaration: &Declaration) -> Result<Self, CertError> {
        let Self { cert_pem, issuer } = Self::generate()?;
        Ok(Self { cert_pem: format!("{declaration}{cert_pem}"), issuer })
    }

    /// An authority that was saved with [`Self::cert_pem`] and [`Self::key_pem`].
    pub fn from_pem(cert_pem: &str, key_pem: &str) -> Result<Self, CertError> {
        let issuer = Issuer::new(Self::params(), KeyPair::from_pem(key_pem)?);
        Ok(Self { cert_pem: cert_pem.to_owned(), issuer })
    }

    pub fn cert_pem(&self) -> String {
        self.cert_pem.clone()
    }

    pub fn key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// Makes a node's key and certificate. `hosts` are the names and addresses of its HTTPS server.
    pub fn issue(&self, member: &Member, hosts: &[String]) -> Result<Credentials, CertError> {
        let Member { name, role, key_generation, .. } = member;
        let mut params = CertificateParams::new([&[SERVER_NAME.to_owned()], hosts].concat())?;
        params.subject_alt_names.push(SanType::URI(format!("floodwall://{role}/{name}").try_into()?));
        params.subject_alt_names.push(SanType::URI(format!("floodwall-key:{key_generation}").try_into()?));
        params.distinguished_name.push(DnType::CommonName, &**name);
        params.not_before = rcgen::date_time_ymd(1970, 1, 1);
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = new_key()?;
        let cert_pem = params.signed_by(&key, &self.issuer)?.pem();
        Ok(Credentials { authority_pem: self.cert_pem(), cert_pem, key_pem: key.serialize_pem() })
    }

    fn params() -> CertificateParams {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "floodwall cluster authority");
        params.not_before = rcgen::date_time_ymd(1970, 1, 1);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        params
    }
}

/// What one node needs to prove who it is and to check its peers. It has no `Debug`, so no log can show it.
#[derive(Clone)]
pub struct Credentials {
    pub authority_pem: String,
    pub cert_pem: String,
    pub key_pem: String,
}

impl Credentials {
    /// The node that the certificate names.
    pub fn holder(&self) -> Result<Option<Holder>, CertError> {
        Ok(holder(&self.certificate()?))
    }

    /// Fails unless the authority signed the certificate. A bundle that was copied only in part after a restore has not.
    pub fn check(&self) -> Result<(), CertError> {
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots(&self.authority_pem)?, provider()).build()?;
        let verified = verifier.verify_client_cert(&self.certificate()?, &[], UnixTime::now());
        verified.map(drop).map_err(|_| CertError::Unsigned)
    }

    /// Whether HTTPS clients accept the certificate from this address or DNS name.
    pub fn names_host(&self, host: &str) -> Result<bool, CertError> {
        let certificate = self.certificate()?;
        let parsed = rustls::server::ParsedCertificate::try_from(&certificate)?;
        Ok(host.try_into().is_ok_and(|name| rustls::client::verify_server_name(&parsed, &name).is_ok()))
    }

    /// For dialling other nodes.
    pub fn peer_client(&self) -> Result<ClientConfig, CertError> {
        // rustls would offer P-384 first. That is stronger than the keys, and a controller with thousands of peers would spend
        // seconds on their handshakes.
        let kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
        let provider = rustls::crypto::CryptoProvider { kx_groups, ..Arc::unwrap_or_clone(provider()) };
        let mut config = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots(&self.authority_pem)?)
            .with_client_auth_cert(vec![self.certificate()?], self.key()?)?;
        config.resumption = rustls::client::Resumption::disabled();
        Ok(config)
    }

    /// For accepting other nodes, which must show a certificate.
    pub fn peer_server(&self) -> Result<ServerConfig, CertError> {
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots(&self.authority_pem)?, provider()).build()?;
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![self.certificate()?], self.key()?)?;
        config.send_tls13_tickets = 0;
        Ok(config)
    }

    /// For HTTPS, whose clients show a token instead.
    pub fn https_server(&self) -> Result<ServerConfig, CertError> {
        Ok(ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(vec![self.certificate()?], self.key()?)?)
    }

    fn certificate(&self) -> Result<CertificateDer<'static>, pem::Error> {
        CertificateDer::from_pem_slice(self.cert_pem.as_bytes())
    }

    fn key(&self) -> Result<PrivateKeyDer<'static>, pem::Error> {
        PrivateKeyDer::from_pem_slice(self.key_pem.as_bytes())
    }
}

/// For HTTPS requests to nodes. Whether a node's key is still in force is for the caller to check.
pub fn https_client(authority_pem: &str) -> Result<ClientConfig, CertError> {
    Ok(ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots(authority_pem)?)
        .with_no_client_auth())
}

fn roots(authority_pem: &str) -> Result<Arc<RootCertStore>, CertError> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority_pem.as_bytes())?)?;
    Ok(Arc::new(roots))
}

/// rcgen's default is P-384, whose handshakes ring takes several milliseconds over.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// The cryptography behind every TLS connection.
#[expect(deprecated, reason = "ring has no post-quantum key exchange; docs/security.md says so")]
pub fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// The node that a certificate names.
pub struct Holder {
    pub name: NodeName,
    pub role: Role,
    pub key_generation: u32,
}

/// Reads a certificate's names. It does not check the signature.
pub fn holder(certificate: &CertificateDer<'_>) -> Option<Holder> {
    let parsed = webpki::EndEntityCert::try_from(certificate).ok()?;
    let after = |start| parsed.valid_uri_names().find_map(|uri| uri.strip_prefix(start));
    let (role, name) = after("floodwall://")?.split_once('/')?;
    Some(Holder {
        name: name.into(),
        role: serde_json::from_value(role.into()).ok()?,
        key_generation: after("floodwall-key:")?.parse().ok()?,
    })
}

/// A new API token: 256 random bits in hexadecimal.
pub fn new_token() -> String {
    hex(&rand::random::<[u8; 32]>())
}

/// A token's SHA-256 in hexadecimal. It is enough for checking the token, and useless for presenting it.
pub fn token_digest(token: &str) -> String {
    hex(&sha256(token.as_bytes()))
}

pub fn sha256(bytes: &[u8]) -> [u8; 32] {
    ring::digest::digest(&ring::digest::SHA256, bytes).as_ref().try_into().expect("it has 256 bits")
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
