//! What the hooks have been told.

use std::collections::{BTreeMap, BTreeSet};

use crate::v060::model::Time;
use crate::v060::rules::{EventKind, Hooks, Strays, Subject, Told};

use super::ledger;
use crate::frozen;
use crate::unchanged::same;

const BANNED: Told = Told {
    is_on: true,
    called_at: Time(0),
    has_ended: true,
    packets: 0,
    stray: None,
    heard: None,
    kept_through: 0,
};

pub(crate) fn hooks(old: &frozen::Ledger) -> Hooks {
    let hooks = &old.tail.hooks;
    let positions = old.journal.progress.hooks.iter();
    let mut told =
        BTreeMap::from_iter(positions.map(|(hook, position)| (hook.clone(), unrecorded(old, *position))));
    for (hook, bans) in &hooks.bans {
        let calls = bans.iter().map(|(target, ban)| {
            let stray = ban
                .stray
                .map(|(calls, at)| ([Strays::Offs, Strays::Ons, Strays::Both][calls as usize], Time(at.0)));
            let (is_on, called_at, has_ended, packets) =
                (ban.is_on, Time(ban.called_at.0), ban.has_ended, ban.packets);
            (Subject::Target(*target), Told { is_on, called_at, has_ended, packets, stray, ..BANNED })
        });
        told.insert(hook.clone(), calls.collect());
    }
    Hooks { configured: same(&hooks.configured), trouble: hooks.trouble.clone(), told, doubts: 0 }
}

/// 0.4.0 kept no record of a script's bans. It has banned each host whose rule's start it has had, and whose end it has not.
fn unrecorded(old: &frozen::Ledger, position: u64) -> BTreeMap<Subject, Told> {
    let (mut begun_since, mut banned) = (BTreeSet::new(), BTreeMap::new());
    for event in old.journal.undelivered.iter().filter(|it| it.sequence > position).map(ledger::event) {
        let (rule, target) = (&event.rule, event.rule.target());
        if event.kind == EventKind::Start {
            begun_since.insert(rule.id().clone());
        } else if !rule.is_alert() && !begun_since.contains(rule.id()) {
            banned.insert(Subject::Target(target), BANNED);
        }
    }
    banned
}
