//! Posts an event to a URL.

use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime};

use floodwall_config::{HookFormat, HookUrl, Secrets};
use floodwall_rules::{Event, EventKind, Subject};
use futures_util::future::join_all;
use ureq::Agent;
use ureq::http::{HeaderMap, HeaderValue, Request, StatusCode, Uri, header, request};
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{Connector, RustlsConnector};

use crate::connection::Dialler;
use crate::message::{News, Reach};
use crate::notice::Notice;
use crate::reconciler::{Call, Switch};
use crate::{Failure, Sender, message};

/// The answers that object to this very event. Any other failure may be mended at either end.
const REJECTIONS: [StatusCode; 4] = [
    StatusCode::BAD_REQUEST,
    StatusCode::CONFLICT,
    StatusCode::PAYLOAD_TOO_LARGE,
    StatusCode::UNPROCESSABLE_ENTITY,
];
/// An answer's body is read only so that its connection can be used again.
const MOST_READ_BYTES: u64 = 64 << 10;
/// What PagerDuty asks for after a 429, which it sends with no `Retry-After`.
const PAGERDUTY_PAUSE: Duration = Duration::from_secs(30);

pub(crate) struct Webhook {
    pub(crate) settings: floodwall_config::Webhook,
    secrets: Secrets,
    agent: Agent,
}

impl Webhook {
    pub(crate) fn new(settings: floodwall_config::Webhook, secrets: Secrets) -> Self {
        let roots = rustls_native_certs::load_native_certs().certs;
        let roots: Vec<_> = roots.iter().map(|root| Certificate::from_der(root).to_owned()).collect();
        let tls = TlsConfig::builder()
            .root_certs(RootCerts::new_with_certs(&roots))
            .unversioned_rustls_crypto_provider(floodwall_keys::provider())
            .build();
        let config = (Agent::config_builder().tls_config(tls).proxy(None).max_redirects(0))
            .user_agent(concat!("floodwall/", env!("CARGO_PKG_VERSION")))
            .http_status_as_error(false)
            .timeout_global(Some(settings.timeout));
        let connector = Dialler.chain(RustlsConnector::default());
        Self {
            settings,
            secrets,
            agent: Agent::with_parts(config.build(), connector, DefaultResolver::default()),
        }
    }

    /// Reads the secrets each time, so that they can be replaced without a restart. Returns the token too.
    pub(crate) fn request(&self) -> Result<(request::Builder, String), Failure> {
        let secret = |file| self.secrets.token(file).map_err(|error| Failure::Undelivered(error.to_string()));
        let url = match &self.settings.url {
            HookUrl::Given(url) => url.clone(),
            HookUrl::InFile(file) => secret(file)?,
        };
        let url = (url.parse::<Uri>().ok())
            .filter(|url| matches!(url.scheme_str(), Some("http" | "https")))
            .ok_or_else(|| Failure::Undelivered("its URL is not a valid http or https one".into()))?;
        let request = Request::post(url).header(header::CONTENT_TYPE, "application/json");
        let Some(file) = &self.settings.token_file else { return Ok((request, String::new())) };
        let token = secret(file)?;
        if self.settings.format == HookFormat::Pagerduty {
            // PagerDuty answers a key of another length with 400, which would lose the event.
            let wrong = || Failure::Undelivered(format!("{file} is not an integration key of 32 characters"));
            return if token.len() == 32 { Ok((request, token)) } else { Err(wrong()) };
        }
        let bearer = HeaderValue::try_from(format!("Bearer {token}"))
            .map_err(|_| Failure::Undelivered(format!("{file} is not one line of text")))?;
        Ok((request.header(header::AUTHORIZATION, bearer), token))
    }

    /// The id and the body of one call, or of some switches.
    async fn word(&self, calls: &[Call], token: &str, sender: &Sender) -> Result<(String, String), Failure> {
        let (dashboard, format) =
            (self.settings.dashboard_url.as_ref().unwrap_or(&sender.dashboard), self.settings.format);
        let notice = match &calls[0] {
            Call::Events(events) => Notice::of(&events[0], sender.describe),
            Call::Sync(gap) => Notice::sync(gap),
            Call::Switch(first) => {
                let (mut events, mut ends) = (Vec::new(), Vec::new());
                for call in calls {
                    match call {
                        Call::Switch(Switch { rule: Some(rule), .. }) => {
                            // In a chat, the end has a message of its own.
                            let is_end = rule.ending.is_some() && format == HookFormat::Pagerduty;
                            let kind = if is_end { EventKind::End } else { EventKind::Change };
                            let at = rule.timeline.last().map_or(rule.acknowledged_at, |step| step.at);
                            events.push(Event { sequence: 0, kind, at, rule: rule.clone() });
                        }
                        Call::Switch(Switch { subject: Subject::Incident(id), .. })
                            if format == HookFormat::Slack =>
                        {
                            ends.push(sender.ended(id));
                        }
                        _ => {}
                    }
                }
                let (ends, news) = (join_all(ends).await, for_people(&events, sender).await?);
                let told = calls.iter().filter_map(|call| match call {
                    Call::Switch(switch) if switch.rule.is_some() => Some(switch),
                    _ => None,
                });
                for (switch, News { reach, .. }) in told.zip(&news) {
                    switch.says_uncarried.store(*reach == Reach::None, Ordering::Relaxed);
                }
                let body = match format {
                    HookFormat::Slack => message::slack(&news, &ends, dashboard),
                    _ => message::pagerduty(&first.subject, news.first(), dashboard, token),
                };
                return Ok((format!("{}-{}", first.record.called_at.0, first.subject), body.to_string()));
            }
        };
        let body = match &calls[0] {
            _ if format == HookFormat::Json => notice.json(),
            Call::Events(events) => {
                message::slack(&for_people(events, sender).await?, &[], dashboard).to_string()
            }
            _ => serde_json::json!({ "text": notice.text }).to_string(),
        };
        Ok((notice.id, body))
    }

    pub(crate) async fn deliver(&self, calls: &[Call], sender: &Sender) -> Result<(), Failure> {
        let (request, token) = self.request()?;
        let (id, body) = self.word(calls, &token, sender).await?;
        let request = request.header("Idempotency-Key", id).body(body);
        let agent = self.agent.clone();
        let post = tokio::task::spawn_blocking(move || {
            let mut answer = agent.run(request?)?;
            let _ = answer.body_mut().with_config().limit(MOST_READ_BYTES).read_to_vec();
            Ok((answer.status(), asked_wait(answer.headers(), SystemTime::now())))
        });
        match post.await.map_err(|panic| Failure::Undelivered(panic.to_string()))? {
            Ok((status, _)) if status.is_success() => Ok(()),
            Ok((status, _)) if REJECTIONS.contains(&status) => {
                Err(Failure::Rejected(format!("it answered {status}")))
            }
            Ok((status, Some(wait))) => Err(Failure::Deferred(format!("it answered {status}"), wait)),
            Ok((status @ StatusCode::TOO_MANY_REQUESTS, None))
                if self.settings.format == HookFormat::Pagerduty =>
            {
                Err(Failure::Deferred(format!("it answered {status}"), PAGERDUTY_PAUSE))
            }
            Ok((status, None)) => Err(Failure::Undelivered(format!("it answered {status}"))),
            Err(ureq::Error::BadUri(_)) => Err(Failure::Undelivered("its URL cannot be used".into())),
            Err(error) => Err(Failure::Undelivered(error.to_string())),
        }
    }
}

/// Each event with its recorded peak, and with how many edges have its rule.
async fn for_people(events: &[Event], sender: &Sender) -> Result<Vec<News>, Failure> {
    let describe = async |event: &Event| {
        let blocks = event.kind != EventKind::End && !event.rule.is_alert() && !event.rule.is_lifted();
        let reach = if blocks { sender.reach(event).await } else { Reach::All };
        let event = sender.with_kinds_of_edge(event.clone());
        sender.news(sender.with_description(event).await, reach).await
    };
    let news = join_all(events.iter().map(describe)).await;
    // That took time, in which a successor may have delivered these events and later ones.
    if !news.is_empty() {
        sender.check_lead().await?;
    }
    Ok(news)
}

/// `Retry-After` gives seconds, or a date on the receiver's clock.
fn asked_wait(headers: &HeaderMap, now: SystemTime) -> Option<Duration> {
    let text = |name| headers.get(name)?.to_str().ok();
    let date = |name| httpdate::parse_http_date(text(name)?).ok();
    match text(header::RETRY_AFTER)?.parse() {
        Ok(seconds) => Some(Duration::from_secs(seconds)),
        Err(_) => date(header::RETRY_AFTER)?.duration_since(date(header::DATE).unwrap_or(now)).ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_given_in_seconds_or_as_a_date_on_the_receivers_clock() {
        let at = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let date = |seconds| httpdate::fmt_http_date(at(seconds));
        for (retry_after, sent, wait) in [
            ("30".into(), None, Some(30)),
            (date(1030), None, Some(30)),
            (date(530), Some(date(500)), Some(30)),
            (date(900), None, None),
            ("soon".into(), None, None),
        ] {
            let headers =
                sent.map(|sent| (header::DATE, sent)).into_iter().chain([(header::RETRY_AFTER, retry_after)]);
            let headers = headers.map(|(name, text)| (name, text.parse().unwrap())).collect();
            assert_eq!(asked_wait(&headers, at(1000)), wait.map(Duration::from_secs));
        }
    }
}
