//! Speaks to a running cluster over HTTP.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use floodwall_config::Config;
use ureq::Agent;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

/// An HTTP client that trusts only the cluster's own authority and uses no proxy.
pub(crate) fn agent(config: &Config, timeout: Duration) -> Result<Agent> {
    let authority = Certificate::from_pem(config.secrets().authority_pem()?.as_bytes())?;
    let tls = TlsConfig::builder()
        .root_certs(RootCerts::new_with_certs(&[authority]))
        .unversioned_rustls_crypto_provider(Arc::new(rustls::crypto::ring::default_provider()))
        .build();
    let builder = Agent::config_builder().tls_config(tls).proxy(None).max_redirects(0);
    Ok(builder.http_status_as_error(false).timeout_global(Some(timeout)).build().into())
}
