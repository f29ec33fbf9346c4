//! An options template, compiled: what its records announce about the exporter.

use std::num::NonZeroU32;

use crate::announced::{Announced, Pass};
use crate::field::{Number, Offsets, Row, id};
use crate::omissions::Statement;
use crate::rates::{RateFields, Rates, Scope};
use crate::{Header, RateChange, RateSubject, StreamId, Timeouts};

/// The selector algorithm (field 304) that keeps every packet whose fields match.
const PROPERTY_MATCH: u64 = 5;

/// The scopes that name a part of a router, and that its flow records are not matched against.
const PARTS: [u16; 6] = [
    id::LINE_CARD,
    id::METERING_PROCESS,
    id::PORT,
    id::PHYSICAL_INPUT,
    id::OBSERVATION_POINT,
    id::SELECTION_SEQUENCE,
];

#[derive(Clone, Debug)]
pub(crate) struct OptionsLayout {
    interface: Number,
    template: Number,
    domain: Number,
    parts: Vec<Number>,
    sampler: Number,
    sequence: Number,
    /// The selectors of that sequence, in order.
    stages: Vec<Number>,
    algorithm: Number,
    flow_algorithm: Number,
    rate: Option<RateFields>,
    active_timeout: Number,
    idle_timeout: Number,
    boot_time: Number,
}

impl OptionsLayout {
    /// `all` includes the scopes.
    pub(crate) fn new(scopes: &Offsets, all: &Offsets) -> Self {
        Self {
            // Some exporters give a system scope, and name the interface among the other fields.
            interface: all.number(id::INPUT).or(scopes.number(id::OUTPUT)),
            template: scopes.number(id::TEMPLATE),
            domain: scopes.number(id::DOMAIN),
            parts: PARTS.into_iter().map(|id| scopes.number(id)).filter(|part| part.is_present()).collect(),
            sampler: all.number(id::SELECTOR).or(all.number(id::SAMPLER)),
            sequence: scopes.number(id::SELECTION_SEQUENCE),
            stages: all.numbers(id::SELECTOR).collect(),
            algorithm: all.number(id::SELECTOR_ALGORITHM),
            flow_algorithm: all.number(id::FLOW_SELECTOR_ALGORITHM),
            rate: RateFields::new(all),
            active_timeout: all.number(id::ACTIVE_TIMEOUT),
            idle_timeout: all.number(id::IDLE_TIMEOUT),
            boot_time: all.number(id::BOOT_TIME),
        }
    }

    /// Notes what a record announces. Returns whether any of it is news.
    pub(crate) fn apply(
        &self,
        record: &Row,
        (header, template): (&Header, u16),
        announced: &mut Announced,
        pass: Pass,
        changes: &mut Vec<RateChange>,
    ) -> bool {
        let before = (announced.timeouts, announced.boot_unix_ms);
        let seconds = |field: Number| u32::try_from(field.read(record)).ok().filter(|seconds| *seconds > 0);
        let (sampler, scope) = (self.sampler.get(record), self.scope(record, header.stream.domain));
        let second = header.unix_ms.unwrap_or(0) / 1_000;
        let stated = Timeouts { active_s: seconds(self.active_timeout), idle_s: seconds(self.idle_timeout) };
        announced.note_timeouts(scope, stated, pass, second);
        let boot = boot_unix_ms(self.boot_time, record);
        boot.filter(|_| pass == Pass::First).into_iter().for_each(|boot| announced.note_boot(boot));
        pass.update(&mut announced.boot_unix_ms, boot);

        let old = announced.rates.get(sampler, scope);
        let new_rate = self.rate.is_some_and(|rate| {
            let of_flows = (self.flow_algorithm.read(record) != 0).then_some(NonZeroU32::MIN);
            (pass == Pass::First || old.is_none())
                && announced.rates.announce(sampler, scope, rate.read(record))
                    | announced.rates.announce(None, Scope::Flows, of_flows)
        });
        let has_lapsed = pass == Pass::First
            && self.rate.is_some()
            && announced.rates.confirm((sampler, scope), old, second, changes);
        let states = [self.rate.is_some(), stated.active_s.is_some(), stated.idle_s.is_some()];
        let is_omitted = pass == Pass::First
            && announced.note_omissions((sampler, scope), Statement { template, second, states }, changes);
        self.apply_selection(record, &mut announced.rates, pass) | new_rate | has_lapsed | is_omitted
            || before != (announced.timeouts, announced.boot_unix_ms)
    }

    /// The rate that a record states, for each subject that it names.
    pub(crate) fn rates(
        &self,
        record: &Row,
        stream: StreamId,
    ) -> impl Iterator<Item = (RateSubject, NonZeroU32)> {
        let StreamId { format, domain, .. } = stream;
        let sequence = self.sequence.get(record).filter(|_| self.stages.len() <= 1);
        let subjects = [
            Some((self.sampler.get(record), self.scope(record, domain))),
            sequence.map(|it| (Some(it), Scope::Sequence)),
        ];
        let rate = self.rate.and_then(|rate| rate.read(record));
        subjects
            .into_iter()
            .filter_map(move |subject| Some((RateSubject { format, domain, subject: subject? }, rate?)))
    }

    /// Notes what a record says of a selection sequence or a filter (RFC 5476, section 6.5).
    fn apply_selection(&self, record: &Row, rates: &mut Rates, pass: Pass) -> bool {
        let rate = self.rate.and_then(|rate| rate.read(record));
        let (id, scope, rate) = match (self.sequence.get(record), self.sampler.get(record)) {
            (Some(sequence), _) if !self.stages.is_empty() && (self.stages.len() > 1 || rate.is_none()) => {
                let selectors = self.stages.iter().map(|selector| selector.read(record));
                return (pass == Pass::First || rates.stages(sequence).next().is_none())
                    && rates.announce_stages(sequence, selectors);
            }
            (Some(sequence), _) if self.rate.is_some() => (sequence, Scope::Sequence, rate),
            (None, Some(selector)) if self.algorithm.is_present() => (
                selector,
                Scope::Filter,
                (self.algorithm.read(record) == PROPERTY_MATCH).then_some(NonZeroU32::MIN),
            ),
            _ => return false,
        };
        (pass == Pass::First || rates.get(Some(id), scope).is_none()) && rates.announce(Some(id), scope, rate)
    }

    /// One number for all the parts that a record names together, such as a line card and a port on it.
    fn part(&self, record: &Row) -> Option<u32> {
        let parts = self.parts.iter().map(|part| part.read(record) as u32);
        parts.reduce(|all, part| all.wrapping_mul(0x9e37_79b9).wrapping_add(part))
    }

    /// No interface, template or domain has the number zero, so that value speaks for all of them.
    fn scope(&self, record: &Row, own_domain: u32) -> Scope {
        let domain = self.domain.read(record) as u32;
        match (self.interface.read(record) as u32, self.template.read(record) as u16) {
            (0, 0) if domain != 0 && domain != own_domain => Scope::Domain(domain),
            (0, 0) => self.part(record).map_or(Scope::System, Scope::Part),
            (0, template) => Scope::Template(template),
            (interface, 0) => Scope::Interface(interface),
            (interface, template) => Scope::TemplateOnInterface(template, interface),
        }
    }
}

/// The boot time in a record, unless it is absent, zero or beyond any calendar.
#[inline]
pub(crate) fn boot_unix_ms(field: Number, record: &Row) -> Option<i64> {
    field.get(record).filter(|ms| (1..1 << 48).contains(ms)).map(|ms| ms as i64)
}
