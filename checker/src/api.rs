//! The HTTP client.

use std::io::{BufRead, BufReader};
use std::sync::{Arc, RwLock};
use std::time::Duration;

use anyhow::Result;
use serde_json::Value;
use ureq::http::{Request, Response};
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::{Agent, AsSendBody, Body};

#[derive(Clone)]
pub(crate) struct Api {
    agent: Agent,
    /// Shared with each client that [`Self::another`] makes.
    token: Arc<RwLock<String>>,
    timeout: Duration,
}

impl Api {
    /// A client for nodes on loopback, which speak plain HTTP.
    pub(crate) fn new(token: &str) -> Self {
        Self::trusting(token, &[])
    }

    /// A client with connections of its own.
    pub(crate) fn another(&self) -> Self {
        Self { token: self.token.clone(), ..Self::new("") }
    }

    pub(crate) fn set_token(&self, token: &str) {
        token.clone_into(&mut self.token.write().unwrap());
    }

    pub(crate) fn trusting(token: &str, authorities: &[Certificate<'static>]) -> Self {
        #[expect(deprecated, reason = "ring has no post-quantum key exchange, and nor have the nodes")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::new_with_certs(authorities))
            .unversioned_rustls_crypto_provider(provider);
        let config = Agent::config_builder().proxy(None).http_status_as_error(false).tls_config(tls.build());
        Self {
            agent: config.build().into(),
            token: Arc::new(RwLock::new(token.into())),
            timeout: Duration::from_secs(4),
        }
    }

    /// The same client, for requests that may take this long.
    pub(crate) fn waiting(self, seconds: f64) -> Self {
        Self { timeout: Duration::from_secs_f64(seconds), ..self }
    }

    fn run(&self, request: Request<impl AsSendBody>) -> Result<Response<Body>> {
        Ok(self
            .agent
            .run(self.agent.configure_request(request).timeout_global(Some(self.timeout)).build())?)
    }

    /// The lines of an answer that goes on, for `seconds` at most.
    pub(crate) fn stream(&self, url: &str, seconds: f64) -> Result<impl Iterator<Item = String>> {
        let request =
            self.agent.get(url).header("Authorization", format!("Bearer {}", self.token.read().unwrap()));
        let response =
            request.config().timeout_global(Some(Duration::from_secs_f64(seconds))).build().call()?;
        Ok(BufReader::new(response.into_body().into_reader()).lines().map_while(Result::ok))
    }

    /// The status code and the body. An error means that no answer came.
    pub(crate) fn send(&self, method: &str, url: &str, body: Option<&Value>) -> Result<(u16, String)> {
        let request = Request::builder().method(method).uri(url);
        let request = request.header("Authorization", format!("Bearer {}", self.token.read().unwrap()));
        let mut response = match body {
            Some(body) => {
                self.run(request.header("Content-Type", "application/json").body(body.to_string())?)?
            }
            None => self.run(request.body(())?)?,
        };
        Ok((response.status().as_u16(), response.body_mut().with_config().limit(1 << 28).read_to_string()?))
    }
}
