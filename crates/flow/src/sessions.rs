//! What v9 and IPFIX exporters have defined and announced, within bounds.
//!
//! Template IDs clash between routers, line cards, and processes behind one address, so each source
//! address, port and domain is a session of its own. Two things cross that line, when a session lacks them:
//!
//! - v9 knows no ports (RFC 3954, section 5.1), so its sessions that differ only by port share everything.
//! - Some routers announce their samplers in a domain that carries no flows. That speaks for the others.

use std::collections::BTreeMap;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::rates::{Rates, Scope};
use crate::template::{Definition, Layout, Template, Unusable};
use crate::{Format, StreamId, Timeouts};

const MAX_TEMPLATES_IN_SESSION: usize = 256;
/// Past this many scopes with timeouts in a session, the rest share the system's.
const MAX_TIMEOUT_SCOPES: usize = 64;
/// Past any of these, the session that has been idle longest is forgotten.
const MAX_SESSIONS_OF_ADDRESS: usize = 256;
const MAX_SESSIONS: usize = 8192;
const MAX_TEMPLATES: usize = 16_384;
const MAX_RATES: usize = 65_536;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Key {
    address: IpAddr,
    format: Format,
    pub(crate) domain: u32,
    port: u16,
}

impl From<StreamId> for Key {
    fn from(stream: StreamId) -> Self {
        Self {
            address: stream.source.ip(),
            format: stream.format,
            domain: stream.domain,
            port: stream.source.port(),
        }
    }
}

/// Whether a datagram is fresh, and so may replace what is known.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pass {
    First,
    Again,
}

impl Pass {
    pub(crate) fn update<T: Copy>(self, known: &mut Option<T>, stated: Option<T>) {
        *known = if self == Self::First { stated.or(*known) } else { known.or(stated) };
    }
}

/// What a session's options records have said.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Announced {
    pub(crate) rates: Rates,
    /// The longest of any scope. A flow's span is capped by them, and a cap that is too short makes it a burst.
    pub(crate) timeouts: Timeouts,
    pub(crate) boot_unix_ms: Option<i64>,
    #[serde(skip)]
    timeouts_by_scope: BTreeMap<Scope, Timeouts>,
}

impl Announced {
    pub(crate) fn note_timeouts(&mut self, scope: Scope, stated: Timeouts, pass: Pass) {
        if stated == Timeouts::default() {
            return;
        }
        let scopes = &mut self.timeouts_by_scope;
        let has_room = scopes.len() < MAX_TIMEOUT_SCOPES || scopes.contains_key(&scope);
        let known = scopes.entry(if has_room { scope } else { Scope::System }).or_default();
        pass.update(&mut known.active_s, stated.active_s);
        pass.update(&mut known.idle_s, stated.idle_s);
        let longest = |of: fn(&Timeouts) -> Option<u32>| scopes.values().filter_map(of).max();
        self.timeouts.active_s = longest(|known| known.active_s).or(self.timeouts.active_s);
        self.timeouts.idle_s = longest(|known| known.idle_s).or(self.timeouts.idle_s);
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Session {
    templates: BTreeMap<u16, Template>,
    announced: Announced,
    /// The value of `Sessions::datagrams` when it was last heard.
    heard: u64,
}

impl Session {
    fn carries_flows(&self) -> bool {
        self.templates.values().any(|template| matches!(template.layout, Layout::Flow(_)))
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sessions {
    sessions: BTreeMap<Key, Session>,
    datagrams: u64,
    #[serde(skip)]
    revision: u64,
}

impl Sessions {
    pub(crate) fn revision(&self) -> u64 {
        self.revision
    }

    pub(crate) fn templates(&self) -> usize {
        self.sessions.values().map(|session| session.templates.len()).sum()
    }

    /// Notes that a datagram of this session has been read.
    pub(crate) fn heard(&mut self, key: Key) {
        self.datagrams = self.datagrams.wrapping_add(1);
        if let Some(session) = self.sessions.get_mut(&key) {
            session.heard = self.datagrams;
        }
    }

    /// Replaces a template at once. After a refusal the old one is gone too, as it would misread new data.
    pub(crate) fn define(&mut self, key: Key, id: u16, definition: Definition) -> Result<(), Unusable> {
        let templates = &mut self.sessions.entry(key).or_default().templates;
        if let Some(template) = templates.get_mut(&id).filter(|template| template.definition == definition) {
            template.refreshed = self.datagrams;
            return Ok(());
        }
        self.revision += 1;
        templates.remove(&id);
        let mut template = Template::try_from(definition)?;
        template.refreshed = self.datagrams;
        if templates.len() >= MAX_TEMPLATES_IN_SESSION
            && let Some((&stalest, _)) = templates.iter().min_by_key(|(_, template)| template.refreshed)
        {
            templates.remove(&stalest);
        }
        templates.insert(id, template);
        Ok(())
    }

    pub(crate) fn forget(&mut self, address: IpAddr) {
        let before = self.sessions.len();
        self.sessions.retain(|key, _| key.address != address);
        self.revision += u64::from(self.sessions.len() < before);
    }

    /// Lets `apply` change what a session has announced. It returns whether it did.
    pub(crate) fn announce(&mut self, key: Key, apply: impl FnOnce(&mut Announced) -> bool) {
        self.revision += u64::from(apply(&mut self.sessions.entry(key).or_default().announced));
    }

    pub(crate) fn template(&self, key: Key, id: u16) -> Option<&Template> {
        let own = self.sessions.get(&key).and_then(|session| session.templates.get(&id));
        own.or_else(|| {
            let others = self.of_address(key).filter(|(other, _)| same_v9_domain(key, **other));
            let defined =
                others.filter_map(|(_, session)| Some((session.heard, session.templates.get(&id)?)));
            defined.max_by_key(|(heard, _)| *heard).map(|(_, template)| template)
        })
    }

    /// The announcements that speak for a session, its own first.
    pub(crate) fn announcements(&self, key: Key) -> impl Iterator<Item = &Announced> {
        let shared =
            std::iter::once_with(move || self.of_address(key)).flatten().filter(move |(other, session)| {
                **other != key && (same_v9_domain(key, **other) || !session.carries_flows())
            });
        let own = self.sessions.get(&key);
        own.into_iter().chain(shared.map(|(_, session)| session)).map(|session| &session.announced)
    }

    fn of_address(&self, key: Key) -> impl Iterator<Item = (&Key, &Session)> {
        self.sessions
            .range(Key { domain: 0, port: 0, ..key }..=Key { domain: u32::MAX, port: u16::MAX, ..key })
    }

    /// Forgets idle sessions until every limit holds again, after `key` has grown.
    pub(crate) fn enforce_limits(&mut self, key: Key) {
        let idlest = |(key, session): (&Key, &Session)| (session.heard, *key);
        loop {
            let rates: usize = self.sessions.values().map(|session| session.announced.rates.len()).sum();
            let victim = if self.of_address(key).count() > MAX_SESSIONS_OF_ADDRESS {
                self.of_address(key).map(idlest).min()
            } else if self.sessions.len() > MAX_SESSIONS
                || self.templates() > MAX_TEMPLATES
                || rates > MAX_RATES
            {
                self.sessions.iter().map(idlest).min()
            } else {
                None
            };
            let Some((_, victim)) = victim else { return };
            self.sessions.remove(&victim);
        }
    }

    /// Changes whenever `enforce_limits` may have work to do.
    pub(crate) fn growth(&self) -> (u64, usize) {
        (self.revision, self.sessions.len())
    }
}

fn same_v9_domain(one: Key, other: Key) -> bool {
    one.format == Format::NetflowV9 && one.domain == other.domain
}
