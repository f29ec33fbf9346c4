//! NetFlow v9 (RFC 3954) and IPFIX (RFC 7011): a header, then sets of templates, options and flows.
//!
//! Sets are walked by their lengths, because v9's count of records is often wrong.

use std::cell::Cell;
use std::net::SocketAddr;
use std::num::NonZeroU32;

use crate::announced::Pass;
use crate::cursor::Cursor;
use crate::field::{Rows, Scratch};
use crate::layout::FlowLayout;
use crate::options::boot_unix_ms;
use crate::rates::Selection;
use crate::sessions::{FoundRates, Key, Sessions};
use crate::template::{Definition, Layout, Template};
use crate::{Datagram, Direction, Format, Header, Record, Skip, StreamId};

/// Set IDs from here up name the template of the data in them.
const FIRST_TEMPLATE_ID: u16 = 256;

pub(crate) fn decode(
    sessions: &mut Sessions,
    scratch: &mut Scratch,
    payload: &[u8],
    out: &mut Datagram,
    pass: Pass,
) {
    let (header, key) = (out.header, Key::from(out.header.stream));
    let mut sets = Cursor(sets_of(payload).unwrap_or_default());
    // Nearly every datagram has only flows, for a session that borrows nothing, and needs one look-up.
    if let Some(session) = sessions.settled(key, &header) {
        let mut rest = sets;
        while let Some((id, body)) = next_set(&mut rest)
            && let Some((template, layout)) = session.flow_template(id)
        {
            let (announced, found) = (&session.announced, session.found_rates());
            let (by_interface, look_up) =
                (announced.rates.vary_by_interface(), |selection| announced.rates.find(selection));
            let of_flows = announced.rates.are_of_flows();
            let rates =
                RateFinder { look_up, found, template: id, domain: key.domain, by_interface, of_flows };
            flows(template, layout, rates, body, scratch, out)
                .unwrap_or_else(|reason| out.skips.add(reason, 1));
            sets = rest;
        }
        if sets.0.is_empty() {
            out.boot_unix_ms = out.boot_unix_ms.or(session.announced.boot_unix_ms);
            out.timeouts = session.announced.timeouts;
            return;
        }
    }
    let before = sessions.growth();
    sessions.heard(key, &header);

    let mut reader =
        Reader { sessions, scratch, key, format: header.stream.format, out, pass, looked_ahead: false };
    while let Some((id, body)) = next_set(&mut sets) {
        reader.set(id, body, sets);
    }
    if !sets.only_padding() {
        out.skips.add(Skip::Malformed, 1);
    }

    for announced in sessions.announcements(key) {
        out.boot_unix_ms = out.boot_unix_ms.or(announced.boot_unix_ms);
        out.timeouts.active_s = out.timeouts.active_s.or(announced.timeouts.active_s);
        out.timeouts.idle_s = out.timeouts.idle_s.or(announced.timeouts.idle_s);
    }
    if sessions.growth() != before {
        sessions.enforce_limits(key);
    }
}

#[inline]
pub(crate) fn header(source: SocketAddr, payload: &[u8]) -> Option<Header> {
    sets_of(payload)?;
    let mut cursor = Cursor(payload);
    let (format, uptime_ms) = match (cursor.u16()?, cursor.u16()?) {
        (9, _count) => (Format::NetflowV9, Some(cursor.u32()?)),
        _ => (Format::Ipfix, None),
    };
    let (seconds, sequence, domain) = (cursor.u32()?, cursor.u32()?, cursor.u32()?);
    let stream = StreamId { source, format, domain, agent: None, sender: 0 };
    Some(Header { stream, sequence, unix_ms: Some(i64::from(seconds) * 1000), uptime_ms })
}

/// What follows the header.
#[inline]
fn sets_of(payload: &[u8]) -> Option<&[u8]> {
    match *payload {
        [0, 9, ..] => payload.get(20..),
        [_, _, high, low, ..] => payload.get(16..u16::from_be_bytes([high, low]).into()),
        _ => None,
    }
}

/// A set's ID and body. If there is no whole set, `sets` stays where it was.
fn next_set<'a>(sets: &mut Cursor<'a>) -> Option<(u16, &'a [u8])> {
    let mut cursor = *sets;
    let (id, len) = (cursor.u16()?, cursor.u16()?);
    let body = cursor.take(usize::from(len).checked_sub(4)?)?;
    *sets = cursor;
    Some((id, body))
}

struct Reader<'a> {
    sessions: &'a mut Sessions,
    scratch: &'a mut Scratch,
    key: Key,
    format: Format,
    out: &'a mut Datagram,
    pass: Pass,
    looked_ahead: bool,
}

impl Reader<'_> {
    fn set(&mut self, id: u16, body: &[u8], later_sets: Cursor) {
        let result = match self.holds_options_templates(id) {
            Some(options) => self.templates(Cursor(body), options),
            None if id >= FIRST_TEMPLATE_ID => match self.data(id, body) {
                Err(Skip::UnknownTemplate) if !self.looked_ahead => {
                    self.look_ahead(later_sets);
                    self.data(id, body)
                }
                result => result,
            },
            None => Err(Skip::Malformed),
        };
        if let Err(reason) = result {
            self.out.skips.add(reason, 1);
        }
    }

    /// `None` unless the set holds templates of either kind.
    fn holds_options_templates(&self, set_id: u16) -> Option<bool> {
        match (self.format, set_id) {
            (Format::NetflowV9, 0) | (Format::Ipfix, 2) => Some(false),
            (Format::NetflowV9, 1) | (Format::Ipfix, 3) => Some(true),
            _ => None,
        }
    }

    fn templates(&mut self, mut body: Cursor, options: bool) -> Result<(), Skip> {
        while body.0.len() >= 4 && !body.only_padding() {
            let (id, definition) =
                Definition::parse(&mut body, self.format, options).ok_or(Skip::Malformed)?;
            self.out.template_records += 1;
            // Over UDP, withdrawals are to be ignored (RFC 7011, section 8.4).
            if self.pass == Pass::First
                && !definition.is_withdrawal()
                && (id < FIRST_TEMPLATE_ID || self.sessions.define(self.key, id, definition).is_err())
            {
                self.out.skips.add(Skip::RefusedTemplate, 1);
            }
        }
        Ok(())
    }

    /// Data may come before its template in the same datagram. This learns the later templates whose IDs
    /// are unknown; a new definition of a known ID must wait its turn. Faults are counted in that turn too.
    fn look_ahead(&mut self, mut sets: Cursor) {
        self.looked_ahead = true;
        while let Some((set_id, body)) = next_set(&mut sets) {
            let Some(options) = self.holds_options_templates(set_id) else { continue };
            let mut body = Cursor(body);
            while let Some((id, definition)) = Definition::parse(&mut body, self.format, options) {
                if id >= FIRST_TEMPLATE_ID && self.sessions.template(self.key, id).is_none() {
                    _ = self.sessions.define(self.key, id, definition);
                }
            }
        }
    }

    fn data(&mut self, id: u16, body: &[u8]) -> Result<(), Skip> {
        self.sessions.note_data(self.key, id);
        let template = self.sessions.template(self.key, id).ok_or(Skip::UnknownTemplate)?;
        match &template.layout {
            Layout::Flow(layout) => {
                let announcements = || self.sessions.announcements(self.key);
                let by_interface = announcements().any(|announced| announced.rates.vary_by_interface());
                let has_rival = Cell::new(self.out.has_rival_rate);
                let look_up = |selection| {
                    let (rate, differs) = announcements().find_map(|it| it.rates.find_lower(selection))?;
                    has_rival.update(|any| any || differs);
                    Some(rate)
                };
                let rates = RateFinder {
                    look_up,
                    found: &FoundRates::default(),
                    template: id,
                    domain: self.key.domain,
                    by_interface,
                    of_flows: announcements().any(|announced| announced.rates.are_of_flows()),
                };
                let result = flows(template, layout, rates, body, self.scratch, self.out);
                self.out.has_rival_rate = has_rival.get();
                result
            }
            Layout::Options(layout) => {
                let (template, layout) = (template.clone(), layout.clone());
                let (rows, result) = template.rows(body, self.scratch);
                for record in rows.iter() {
                    self.out.options_records += 1;
                    let (header, pass) = (self.out.header, self.pass);
                    self.out.rates.extend(layout.rates(record, header.stream));
                    let changes = &mut self.out.rate_changes;
                    self.sessions.announce(self.key, |announced| {
                        layout.apply(record, (&header, id), announced, pass, changes)
                    });
                }
                result
            }
        }
    }
}

fn flows(
    template: &Template,
    layout: &FlowLayout,
    rates: RateFinder<impl Fn(Selection) -> Option<NonZeroU32>>,
    body: &[u8],
    scratch: &mut Scratch,
    out: &mut Datagram,
) -> Result<(), Skip> {
    let before = out.records.len();
    let (rows, result) = template.rows(body, scratch);
    out.flow_records += rows.len() as u32;
    let is_uniform = !(layout.sampler.is_present()
        || layout.sequence.is_present()
        || rates.by_interface
        || layout.rate.is_some());
    let void = layout.read(&rows, is_uniform.then(|| rates.find(None, None, 0)).flatten(), out);
    out.rate_from_options |=
        if is_uniform { rows.len() > 0 } else { rates.fill(&rows, layout, &mut out.records[before..]) };
    if !void.is_empty() {
        let mut rows = 0..;
        let is_void = |_: &mut Record| rows.next().is_some_and(|row| void.binary_search(&row).is_ok());
        out.records.extract_if(before.., is_void).for_each(drop);
    }
    if layout.boot_time.is_present() {
        let stated = rows.iter().filter_map(|fields| boot_unix_ms(layout.boot_time, fields));
        out.boot_unix_ms = stated.last().or(out.boot_unix_ms);
    }
    if let Some(reason) = layout.uncounted {
        out.skips.add(reason, (out.records.len() - before) as u32);
    }
    if let Some(reverse) = layout.reverse {
        reverse.append(&rows, out.header.unix_ms.unwrap_or(0), &mut out.records);
    }
    if rates.of_flows {
        out.records[before..].iter_mut().for_each(|record| record.is_sampled_whole = true);
    }
    if result.is_err() {
        out.misfits.push(before..out.records.len());
    }
    out.rate_in_field_34 |= layout.has_field_34;
    out.may_have_uptimes |= layout.may_have_uptimes();
    out.times_count_back |= layout.times_count_back();
    result
}

/// Finds announced rates for one set. Its records share a few samplers and interfaces, so answers are kept.
struct RateFinder<'a, F> {
    look_up: F,
    found: &'a FoundRates,
    template: u16,
    domain: u32,
    by_interface: bool,
    of_flows: bool,
}

impl<F: Fn(Selection) -> Option<NonZeroU32>> RateFinder<'_, F> {
    /// Gives the announced rate to each record that has none of its own. Returns whether there was any.
    fn fill(&self, rows: &Rows, layout: &FlowLayout, records: &mut [Record]) -> bool {
        let mut any = false;
        for (record, fields) in
            records.iter_mut().zip(rows.iter()).filter(|(record, _)| record.sampling_rate.is_none())
        {
            let interface = if record.direction == Direction::Egress { record.output } else { record.input };
            record.sampling_rate =
                self.find(layout.sampler.get(fields), layout.sequence.get(fields), interface);
            any = true;
        }
        any
    }

    #[inline(always)]
    fn find(&self, sampler: Option<u64>, sequence: Option<u64>, interface: u32) -> Option<NonZeroU32> {
        let interface = if self.by_interface { interface } else { 0 };
        let selection =
            Selection { sampler, sequence, interface, template: self.template, domain: self.domain };
        let slot =
            sampler.or(sequence).unwrap_or(0) as usize ^ interface as usize ^ usize::from(self.template) << 1;
        let slot = &self.found[slot % self.found.len()];
        match slot.get() {
            Some((known, rate)) if known == selection => rate,
            _ => {
                let rate = (self.look_up)(selection);
                slot.set(Some((selection, rate)));
                rate
            }
        }
    }
}
