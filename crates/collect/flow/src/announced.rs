//! What a v9 or IPFIX exporter has said of itself in options records.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::heard::{Heard, Subject};
use crate::omissions::{Item, Omissions, Statement};
use crate::rates::{Rates, Scope};
use crate::{RateChange, Timeouts};

/// Past this many scopes with timeouts in a session, the rest share the system's.
const MAX_TIMEOUT_SCOPES: usize = 64;

/// What a session's options records have said.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Announced {
    pub(crate) rates: Rates,
    /// The longest of any scope. A flow's span is capped by them, and a cap that is too short makes it a burst.
    pub(crate) timeouts: Timeouts,
    pub(crate) boot_unix_ms: Option<i64>,
    #[serde(skip)]
    timeouts_by_scope: BTreeMap<Scope, Timeouts>,
    #[serde(skip)]
    timeouts_heard: Heard,
    #[serde(skip)]
    omissions: Omissions,
    /// The last two times of day that its headers have had, the older first.
    #[serde(skip)]
    headers: [Option<i64>; 2],
}

impl Announced {
    #[inline]
    pub(crate) fn note_header(&mut self, unix_ms: Option<i64>) {
        if self.headers[1] != unix_ms {
            self.headers = [self.headers[1], unix_ms];
        }
    }

    /// Takes a boot time that is about to be announced. If the exporter has booted since its last datagram, the processes and
    /// cards that had rates before are gone.
    pub(crate) fn note_boot(&mut self, boot: i64) {
        let before = self.boot_unix_ms.zip(self.headers[0]);
        if before.is_some_and(|(known, last)| known + 1_000 < boot && last <= boot) {
            self.rates.forget_parts();
        }
    }

    /// Takes over what another session announced and this one has not. A boot time does not outlast a restart.
    pub(crate) fn inherit(&mut self, other: &Self) {
        self.rates.inherit(&other.rates);
        self.timeouts.active_s = self.timeouts.active_s.or(other.timeouts.active_s);
        self.timeouts.idle_s = self.timeouts.idle_s.or(other.timeouts.idle_s);
    }

    pub(crate) fn note_timeouts(&mut self, scope: Scope, stated: Timeouts, pass: Pass, second: i64) {
        if stated == Timeouts::default() {
            return;
        }
        let scopes = &mut self.timeouts_by_scope;
        let has_room = scopes.len() < MAX_TIMEOUT_SCOPES || scopes.contains_key(&scope);
        let scope = if has_room { scope } else { Scope::System };
        let known = scopes.entry(scope).or_default();
        pass.update(&mut known.active_s, stated.active_s);
        pass.update(&mut known.idle_s, stated.idle_s);
        if pass == Pass::First {
            let known = scopes.keys().map(|scope| (None, *scope));
            for ((_, lapsed), _) in self.timeouts_heard.note((None, scope), false, second, known) {
                scopes.remove(&lapsed);
            }
        }
        self.timeouts.active_s = self.longest(|known| known.active_s).or(self.timeouts.active_s);
        self.timeouts.idle_s = self.longest(|known| known.idle_s).or(self.timeouts.idle_s);
    }

    fn longest(&self, of: fn(&Timeouts) -> Option<u32>) -> Option<u32> {
        self.timeouts_by_scope.values().filter_map(of).max()
    }

    /// Forgets what a subject's records no longer state. Returns whether there was any.
    pub(crate) fn note_omissions(
        &mut self,
        subject @ (sampler, scope): Subject,
        statement: Statement,
        changes: &mut Vec<RateChange>,
    ) -> bool {
        let lapsed = self.omissions.note(subject, statement);
        for item in &lapsed {
            match item {
                Item::Rate => {
                    let old = self.rates.get(sampler, scope);
                    self.rates.announce(sampler, scope, None);
                    let rates = old.zip(self.rates.get(None, Scope::System)).filter(|(old, new)| old != new);
                    changes.extend(rates.map(|(old, new)| RateChange { old, new, had_stood: true }));
                }
                Item::ActiveTimeout => {
                    self.timeouts_by_scope.entry(scope).and_modify(|known| known.active_s = None);
                    self.timeouts.active_s = self.longest(|known| known.active_s);
                }
                Item::IdleTimeout => {
                    self.timeouts_by_scope.entry(scope).and_modify(|known| known.idle_s = None);
                    self.timeouts.idle_s = self.longest(|known| known.idle_s);
                }
            }
        }
        !lapsed.is_empty()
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
