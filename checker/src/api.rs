//! The HTTP client.

use std::time::Duration;

use anyhow::Result;
use serde_json::Value;
use ureq::Agent;
use ureq::http::Request;

#[derive(Clone)]
pub(crate) struct Api {
    agent: Agent,
    token: String,
}

impl Api {
    pub(crate) fn new(token: &str) -> Self {
        let config = Agent::config_builder().proxy(None).http_status_as_error(false);
        Self {
            agent: config.timeout_global(Some(Duration::from_secs(4))).build().into(),
            token: token.into(),
        }
    }

    /// The status code and the body. An error means that no answer came.
    pub(crate) fn send(&self, method: &str, url: &str, body: Option<&Value>) -> Result<(u16, String)> {
        let request = Request::builder().method(method).uri(url);
        let request = request.header("Authorization", format!("Bearer {}", self.token));
        let mut response = match body {
            Some(body) => {
                self.agent.run(request.header("Content-Type", "application/json").body(body.to_string())?)?
            }
            None => self.agent.run(request.body(())?)?,
        };
        Ok((response.status().as_u16(), response.body_mut().with_config().limit(1 << 28).read_to_string()?))
    }
}
