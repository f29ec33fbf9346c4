//! The streams that a router had before the collector restarted. Windows lack each until it is heard, or another takes its place.

use std::collections::BTreeMap;

use floodwall_flow::StreamId;

use super::Exporter;
use crate::span::Ms;
use crate::stream::{GONE, WARM_UP};

#[derive(Clone, Copy)]
pub(crate) struct Absence {
    pub(crate) last_heard: Ms,
    /// Windows before this lack the stream.
    pub(crate) until: Ms,
}

fn domain_of(id: &StreamId) -> impl Eq + use<> {
    (id.format, id.domain, id.agent)
}

impl Exporter {
    /// The streams with flows that windows wait for. The silent ones have when they were last heard.
    pub(crate) fn expected_streams(&self, now: Ms) -> impl Iterator<Item = (StreamId, Option<Ms>)> {
        let local = self.local(now);
        let expected =
            self.streams.iter().filter(move |(_, it)| it.carries_flows && it.expected_until > local);
        let heard = expected.map(move |(id, it)| (*id, it.is_silent(local).then_some(it.pace.last_heard)));
        let all = heard.chain(self.absent_streams(now).map(|(id, last_heard)| (id, Some(last_heard))));
        all.map(move |(id, last_heard)| (id, last_heard.filter(|at| now - at > WARM_UP)))
    }

    /// Those that this run of the collector has yet to hear.
    pub(crate) fn absent_streams(&self, now: Ms) -> impl Iterator<Item = (StreamId, Ms)> {
        self.absences.iter().filter(move |(_, it)| it.until > now).map(|(id, it)| (*id, it.last_heard))
    }

    /// Windows before this lack the whole router, or one of its earlier streams.
    pub(crate) fn lacking_until(&self) -> Ms {
        self.absences.values().map(|it| it.until).fold(self.absent_until, Ms::max)
    }

    /// Takes the streams of an earlier run, each with when it was last heard, in place of any older list.
    pub(crate) fn inherit_streams(&mut self, streams: impl Iterator<Item = (StreamId, Ms)>, now: Ms) {
        let absence = |(id, last_heard): (StreamId, Ms)| {
            let ended = self.absences.get(&id).copied().filter(|it| it.until <= now);
            (id, ended.unwrap_or(Absence { last_heard, until: last_heard + GONE }))
        };
        self.absences = BTreeMap::from_iter(streams.map(absence));
    }

    /// Ends the wait for each stream that is back. A stream that the earlier run did not know stands in for one that is not: of its
    /// own domain if there is one, and otherwise of any, once all have had the time to return.
    pub(super) fn end_absences(&mut self, now: Ms) {
        let absent: Vec<_> = self.absent_streams(now).map(|(id, _)| id).collect();
        for id in &absent {
            let returned = self.streams.get(id).map(|stream| stream.pace.first_heard);
            let ended = returned.or_else(|| {
                let (_, heir) = self.streams.iter_mut().find(|(new, stream)| {
                    let is_free = now - stream.tenure.began >= WARM_UP / 2
                        && absent.iter().all(|other| domain_of(other) != domain_of(new));
                    stream.carries_flows
                        && !stream.tenure.has_predecessor()
                        && !self.absences.contains_key(new)
                        && (domain_of(new) == domain_of(id) || is_free)
                })?;
                Some(heir.tenure.succeed())
            });
            if let Some(ended) = ended {
                self.absences.entry(*id).and_modify(|it| it.until = ended);
                self.note_change(ended);
            }
        }
    }

    /// Ends the wait for a stream that went on at another collector while this one was down.
    pub(crate) fn end_absence(&mut self, id: StreamId, now: Ms) {
        self.absences.entry(id).and_modify(|it| it.until = it.until.min(now));
        if !self.is_heard() && self.absent_streams(now).next().is_none() {
            (self.absent_until, self.has_left) = (self.absent_until.min(now), true);
        }
    }
}
