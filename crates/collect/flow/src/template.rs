//! Templates: reading their definitions, and cutting a data set into records by them.
//!
//! A template is compiled once, to the offsets of the few fields that are read. Fields of variable length
//! would move those offsets, so records are first copied without them, and then all are read alike.

use serde::{Deserialize, Serialize};

use crate::cursor::Cursor;
use crate::field::{Offsets, Placed, Rows, Scratch, id};
use crate::layout::FlowLayout;
use crate::options::OptionsLayout;
use crate::packet::Link;
use crate::{Format, Skip};

/// The most fields in a template.
const MAX_FIELDS: usize = 512;
/// The length that marks a field as variable. It is IPFIX's, but v9 exporters use it too.
const VARIABLE: u16 = u16::MAX;
/// Its elements mirror the standard ones, for the other way of a two-way flow.
const REVERSE_ENTERPRISE: u32 = 29_305;

/// A template as its exporter defined it. This, not the compiled form, is what is saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Definition {
    format: Format,
    /// How many of the first fields are scopes. `None` unless it is an options template.
    scopes: Option<u16>,
    /// Each field's ID and length.
    fields: Vec<(u16, u16)>,
}

impl Definition {
    /// Reads one template record: its ID, and its definition. `None` if it is cut short.
    pub(crate) fn parse(cursor: &mut Cursor, format: Format, options: bool) -> Option<(u16, Self)> {
        let (template_id, first) = (cursor.u16()?, cursor.u16()?);
        let (count, scopes) = match (format, options) {
            (_, false) => (first, None),
            // v9 gives the scopes' and the other fields' lengths in bytes.
            (Format::NetflowV9, true) => (first / 4 + cursor.u16()? / 4, Some(first / 4)),
            // A withdrawal has no scope count.
            (_, true) if first == 0 => (0, Some(0)),
            (_, true) => (first, Some(cursor.u16()?)),
        };
        let field = |index| {
            let (element, len) = (cursor.u16()?, cursor.u16()?);
            let element = match format {
                Format::Ipfix if element & 0x8000 != 0 => match cursor.u32()? {
                    REVERSE_ENTERPRISE => element,
                    _ => id::IGNORED,
                },
                Format::NetflowV9 if index < scopes.unwrap_or(0) => v9_scope(element),
                _ => element,
            };
            Some((element, len))
        };
        let fields = (0..count).map(field).collect::<Option<_>>()?;
        Some((template_id, Self { format, scopes, fields }))
    }

    /// IPFIX withdraws a template by defining it with no fields.
    pub(crate) fn is_withdrawal(&self) -> bool {
        self.fields.is_empty()
    }
}

/// v9 numbers its scopes apart from its fields. This gives the element that IPFIX would use.
fn v9_scope(scope: u16) -> u16 {
    match scope {
        2 => id::INPUT,
        3 => id::LINE_CARD,
        4 => id::METERING_PROCESS,
        5 => id::TEMPLATE,
        _ => id::IGNORED,
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a template has too many fields, or its records are empty or longer than a datagram")]
pub(crate) struct Unusable;

#[derive(Clone, Debug)]
pub(crate) enum Layout {
    Flow(Box<FlowLayout>),
    Options(Box<OptionsLayout>),
}

/// A stretch of a record.
#[derive(Clone, Copy, Debug)]
enum Piece {
    Fixed(u16),
    Variable,
    /// The sampled packet of a packet report, with its length.
    Section(u16),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Definition", into = "Definition")]
pub(crate) struct Template {
    pub(crate) definition: Definition,
    pub(crate) layout: Layout,
    /// How many datagrams had been read when it was last sent.
    pub(crate) refreshed: u64,
    pieces: Vec<Piece>,
    shortest_record: usize,
    /// The length of the fixed fields.
    row_len: usize,
}

impl TryFrom<Definition> for Template {
    type Error = Unusable;

    fn try_from(definition: Definition) -> Result<Self, Unusable> {
        let lens =
            definition.fields.iter().map(|(_, len)| if *len == VARIABLE { 1 } else { usize::from(*len) });
        let shortest_record = lens.sum();
        if definition.fields.len() > MAX_FIELDS || !(1..usize::from(u16::MAX)).contains(&shortest_record) {
            return Err(Unusable);
        }

        let (mut placed, mut pieces, mut section, mut offset) = (Vec::new(), Vec::new(), None, 0);
        let mut scope_end = 0;
        for (index, &(element, len)) in (0..).zip(&definition.fields) {
            if let Some(link) = section_link(element).filter(|_| section.is_none() && len > 0) {
                section = Some(link);
                pieces.push(Piece::Section(len));
            } else if len == VARIABLE {
                pieces.push(Piece::Variable);
            } else {
                placed.push(Placed { id: element, offset, len });
                offset += len;
                match pieces.last_mut() {
                    Some(Piece::Fixed(run)) => *run += len,
                    _ => pieces.push(Piece::Fixed(len)),
                }
            }
            if index < definition.scopes.unwrap_or(0) {
                scope_end = placed.len();
            }
        }

        let scopes = Offsets(placed[..scope_end].to_vec());
        let offsets = Offsets(placed);
        let layout = match definition.scopes {
            Some(_) => Layout::Options(Box::new(OptionsLayout::new(&scopes, &offsets))),
            None => Layout::Flow(Box::new(FlowLayout::new(definition.format, &offsets, section))),
        };
        Ok(Self { definition, layout, refreshed: 0, pieces, shortest_record, row_len: offset.into() })
    }
}

impl From<Template> for Definition {
    fn from(template: Template) -> Self {
        template.definition
    }
}

fn section_link(element: u16) -> Option<Link> {
    match element {
        id::FRAME_SECTION | id::LAYER2_SECTION => Some(Link::Ethernet),
        id::IP_SECTION => Some(Link::Ip),
        id::MPLS_PAYLOAD_SECTION => Some(Link::MplsPayload),
        _ => None,
    }
}

impl Template {
    /// Cuts a data set into records. After a fault, those before it are still given.
    #[inline]
    pub(crate) fn rows<'a>(&self, set: &'a [u8], scratch: &'a mut Scratch) -> (Rows<'a>, Result<(), Skip>) {
        // Padding may be longer than a record, so no record starts in the set's tail of zeros.
        let zeros = set.iter().rev().take_while(|byte| **byte == 0).count();
        let tail = zeros.min(set.len().saturating_sub(1));
        let least_left = self.shortest_record.max(tail + 1);
        let (mut cursor, mut count, mut sections, mut is_cut) = (Cursor(set), 0, Vec::new(), false);
        scratch.clear();
        if let [Piece::Fixed(_)] = self.pieces[..] {
            count = set
                .len()
                .checked_sub(least_left)
                .map_or(0, |more| 1 + (more as u32 / self.row_len as u32) as usize);
            scratch.push(cursor.take(count * self.row_len).unwrap_or_default());
        }
        while cursor.0.len() >= least_left && !is_cut {
            is_cut = self.gather(&mut cursor, scratch, &mut sections).is_none();
            count += usize::from(!is_cut);
        }
        // Padding should be zeros, but a few bytes of anything pass for it.
        let is_whole = !is_cut && (cursor.0.len() < 8 || cursor.only_padding());
        (
            Rows::new(scratch, self.row_len, count, sections),
            if is_whole { Ok(()) } else { Err(Skip::Malformed) },
        )
    }

    /// Adds one record's fixed fields to `scratch`, and its sampled packet to `sections`.
    fn gather<'a>(
        &self,
        cursor: &mut Cursor<'a>,
        scratch: &mut Scratch,
        sections: &mut Vec<&'a [u8]>,
    ) -> Option<()> {
        for piece in &self.pieces {
            match *piece {
                Piece::Fixed(len) => scratch.push(cursor.take(len.into())?),
                Piece::Variable => _ = variable(cursor)?,
                Piece::Section(VARIABLE) => sections.push(variable(cursor)?),
                Piece::Section(len) => sections.push(cursor.take(len.into())?),
            }
        }
        Some(())
    }
}

/// A length of one byte, or 255 and then two, and that many bytes (RFC 7011, section 7).
fn variable<'a>(cursor: &mut Cursor<'a>) -> Option<&'a [u8]> {
    let len = match cursor.u8()? {
        255 => cursor.u16()?,
        short => short.into(),
    };
    cursor.take(len.into())
}
