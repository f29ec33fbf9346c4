//! Speaks to a running cluster over HTTP, through whichever controller can answer.

use std::cell::Cell;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use floodwall_api::{Failure, IDEMPOTENCY_KEY};
use floodwall_config::Config;
use floodwall_controller::Unavailable;
use floodwall_model::{Member, Role};
use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::Agent;
use ureq::http::{Method, Request, StatusCode};
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{Connector, TcpConnector};

use crate::https::Https;
use crate::output::Exit;

pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Long enough to send and agree on a large customer file.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
/// Long enough to read weeks of peaks for every row.
const PATIENT_TIMEOUT: Duration = Duration::from_secs(600);

/// A change was refused because the plan that it was based on is no longer in force.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Conflict(String);

/// No controller took the request, and some refused its token.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Unauthorized(String);

/// The arguments of every command that asks a running cluster.
#[derive(clap::Args)]
pub(crate) struct Cluster {
    /// The cluster's folder
    pub(crate) dir: PathBuf,
    /// Print JSON
    #[arg(long, global = true)]
    pub(crate) json: bool,
}

impl Cluster {
    pub(crate) fn connect(&self) -> Result<Client> {
        Client::new(&Config::load(&self.dir)?)
    }
}

/// An HTTP client that trusts only the keys of the cluster's own nodes, and uses no proxy.
pub(crate) fn agent(config: &Config, timeout: Duration) -> Result<Agent> {
    let builder = Agent::config_builder().proxy(None).max_redirects(0).max_idle_connections(IDLE_CONNECTIONS);
    let settings = builder.http_status_as_error(false).timeout_global(Some(timeout)).build();
    let connector = ().chain(TcpConnector::default()).chain(Https::new(config)?);
    Ok(Agent::with_parts(settings, connector, DefaultResolver::default()))
}

/// The benchmark posts to each of a machine's edges every second, and a handshake costs more than a post.
const IDLE_CONNECTIONS: usize = 256;

/// Whether a node has caught up and serves.
pub(crate) fn is_healthy(agent: &Agent, node: &Member) -> bool {
    agent.get(format!("{}/healthz", node.http)).call().is_ok_and(|answer| answer.status() == StatusCode::OK)
}

/// A path under `/api/v1`, with its query.
pub(crate) struct Route(String);

impl Route {
    pub(crate) fn new(path: impl Into<String>) -> Self {
        Self(path.into())
    }

    /// Adds a path segment that came from the user.
    pub(crate) fn item(self, name: &str) -> Self {
        let segment: String = form_urlencoded::byte_serialize(name.as_bytes()).collect();
        Self(format!("{}/{}", self.0, segment.replace('+', "%20")))
    }

    pub(crate) fn with(self, key: &str, value: impl ToString) -> Self {
        let pair =
            form_urlencoded::Serializer::new(String::new()).append_pair(key, &value.to_string()).finish();
        Self(format!("{}{}{pair}", self.0, if self.0.contains('?') { '&' } else { '?' }))
    }

    pub(crate) fn maybe(self, key: &str, value: Option<impl ToString>) -> Self {
        value.into_iter().fold(self, |route, value| route.with(key, value))
    }
}

pub(crate) struct Client {
    agent: Agent,
    token: String,
    controllers: Vec<Member>,
    /// The controller to try first: the last that answered.
    current: Cell<usize>,
    is_patient: bool,
}

impl Client {
    /// Probes all controllers at once and starts with the quickest, so that a frozen one costs no time.
    pub(crate) fn new(config: &Config) -> Result<Self> {
        let token = std::env::var("FLOODWALL_TOKEN").or_else(|_| config.secrets().operator_token())?;
        let controllers: Vec<_> =
            config.members().into_iter().filter(|node| node.role == Role::Controller).collect();
        let (probe, (healthy, first)) = (agent(config, PROBE_TIMEOUT)?, mpsc::channel());
        for (index, controller) in controllers.iter().cloned().enumerate() {
            let (probe, healthy) = (probe.clone(), healthy.clone());
            std::thread::spawn(move || is_healthy(&probe, &controller) && healthy.send(index).is_ok());
        }
        drop(healthy);
        Ok(Self {
            agent: agent(config, READ_TIMEOUT)?,
            token,
            controllers,
            current: first.recv().unwrap_or(0).into(),
            is_patient: false,
        })
    }

    pub(crate) fn token(&self) -> &str {
        &self.token
    }

    /// For requests that work through whole customer files or long periods.
    pub(crate) fn patient(self) -> Self {
        Self { is_patient: true, ..self }
    }

    /// Tries this controller first from now on, if it answers at all. A leader can commit before it is ready.
    pub(crate) fn prefer(&self, name: &str) {
        let answers = |it: &Member| self.agent.get(format!("{}/healthz", it.http)).call().is_ok();
        if let Some(index) = self.controllers.iter().position(|it| *it.name == *name && answers(it)) {
            self.current.set(index);
        }
    }

    pub(crate) fn get<T: DeserializeOwned>(&self, route: Route) -> Result<T> {
        self.call(Method::GET, &route, "")
    }

    pub(crate) fn delete<T: DeserializeOwned>(&self, route: Route) -> Result<T> {
        self.call(Method::DELETE, &route, "")
    }

    pub(crate) fn send<T: DeserializeOwned>(
        &self,
        method: Method,
        route: Route,
        body: &impl Serialize,
    ) -> Result<T> {
        self.call(method, &route, &serde_json::to_string(body)?)
    }

    pub(crate) fn get_text(&self, route: Route) -> Result<String> {
        Ok(String::from_utf8(self.call_for_bytes(Method::GET, &route, "")?)?)
    }

    fn call<T: DeserializeOwned>(&self, method: Method, route: &Route, body: &str) -> Result<T> {
        let answer = self.call_for_bytes(method, route, body)?;
        serde_json::from_slice(&answer)
            .with_context(|| format!("{}'s answer", self.controllers[self.current.get()].name))
    }

    /// Every try has the same key, so a change is made at most once. But a controller may refuse a later try before it comes
    /// to that, because the first was made.
    fn call_for_bytes(&self, method: Method, route: &Route, body: &str) -> Result<Vec<u8>> {
        let (first, mut excuses) = (self.current.get(), Vec::new());
        let (mut may_be_made, mut refusal) = (false, None);
        let key = floodwall_keys::new_token();
        for index in (first..self.controllers.len()).chain(0..first) {
            let controller = &self.controllers[index];
            let (status, answer) = match self.call_one(controller, &method, route, body, &key) {
                Ok(answered) => answered,
                Err(error) => {
                    let is_unsent = matches!(error.downcast_ref(), Some(ureq::Error::Io(it)) if it.kind() == ErrorKind::ConnectionRefused);
                    may_be_made |= method != Method::GET && !is_unsent;
                    excuses.push(format!("\n  {} at {}: {error}", controller.name, controller.http));
                    continue;
                }
            };
            self.current.set(index);
            if status.is_success() {
                return Ok(answer);
            }
            let why = serde_json::from_slice(&answer).map_or(status.to_string(), |Failure { error }| error);
            may_be_made |= why.contains(&Unavailable::Interrupted.to_string());
            match status {
                StatusCode::NOT_FOUND | StatusCode::CONFLICT if may_be_made => {
                    bail!(Exit::Unavailable(format!(
                        "{}\n  {}: {why}\nAn answer was lost, so that may be because the change was made. Look before you repeat it.",
                        excuses.concat(),
                        controller.name
                    )))
                }
                StatusCode::NOT_FOUND => bail!(Exit::NotFound(why)),
                StatusCode::CONFLICT => bail!(Conflict(why)),
                // Renewed tokens reach the controllers one at a time.
                StatusCode::UNAUTHORIZED => refusal = Some(why),
                _ if status.is_server_error() => excuses.push(format!("\n  {}: {why}", controller.name)),
                _ => bail!(why),
            }
        }
        match refusal.filter(|_| !may_be_made) {
            Some(why) => bail!(Unauthorized(why)),
            None => bail!(Exit::Unavailable(excuses.concat())),
        }
    }

    fn call_one(
        &self,
        controller: &Member,
        method: &Method,
        route: &Route,
        body: &str,
        key: &str,
    ) -> Result<(StatusCode, Vec<u8>)> {
        let request =
            (Request::builder().method(method).uri(format!("{}/api/v1/{}", controller.http, route.0)))
                .header("Authorization", format!("Bearer {}", self.token))
                .header(IDEMPOTENCY_KEY, key)
                .body(body)?;
        let timeout = if method == Method::GET { READ_TIMEOUT } else { WRITE_TIMEOUT };
        let timeout = if self.is_patient { PATIENT_TIMEOUT } else { timeout };
        let mut response =
            self.agent.run(self.agent.configure_request(request).timeout_global(Some(timeout)).build())?;
        Ok((response.status(), response.body_mut().with_config().read_to_vec()?))
    }
}
