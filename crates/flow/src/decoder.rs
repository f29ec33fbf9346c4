//! Tells the formats apart, and holds what exporters have said before.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::sessions::{Pass, Sessions};
use crate::{Datagram, Skip, sets, sflow, v5};

/// Why a whole datagram was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    /// Other traffic on the port, or a version such as NetFlow v7 or sFlow v4.
    #[error("not NetFlow v5, NetFlow v9, IPFIX or sFlow v5")]
    UnknownFormat,
    /// Cut short on the way, or in a capture by its snap length.
    #[error("shorter than its header says")]
    Truncated,
}

/// Decodes datagrams from any number of exporters.
///
/// Serialising it saves their templates, sampling rates and timeouts.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Decoder {
    sessions: Sessions,
    /// Room to lay out the records of a set.
    #[serde(skip)]
    scratch: Vec<u8>,
    #[serde(skip)]
    skipped: [u64; Skip::ALL.len()],
}

/// A datagram's domain and sequence number, read without decoding it.
pub fn numbering(payload: &[u8]) -> Option<(u32, u32)> {
    let word = |offset: usize| Some(u32::from_be_bytes(*payload.get(offset..)?.first_chunk()?));
    match payload {
        [0, 5, ..] => Some((word(20)? >> 16, word(16)?)),
        [0, 9, ..] => Some((word(16)?, word(12)?)),
        [0, 10, ..] => Some((word(12)?, word(8)?)),
        [0, 0, 0, 5, ..] => {
            let after_agent = [8, 12, 24].get(word(4)? as usize)?;
            Some((word(*after_agent)?, word(after_agent + 4)?))
        }
        _ => None,
    }
}

impl Decoder {
    /// Decodes one UDP payload into `out`. After an error, `out` holds nothing of use.
    pub fn decode(&mut self, source: SocketAddr, payload: &[u8], out: &mut Datagram) -> Result<(), Refused> {
        self.read(source, payload, out, Pass::First)?;
        for (reason, count) in out.skips.iter() {
            self.skipped[reason as usize] += u64::from(count);
        }
        Ok(())
    }

    /// Decodes a payload that was held back for a template or a rate. What it defines or announces is old
    /// by now, so it fills in what is unknown and replaces nothing.
    pub fn decode_again(
        &mut self,
        source: SocketAddr,
        payload: &[u8],
        out: &mut Datagram,
    ) -> Result<(), Refused> {
        self.read(source, payload, out, Pass::Again)
    }

    fn read(
        &mut self,
        source: SocketAddr,
        payload: &[u8],
        out: &mut Datagram,
        pass: Pass,
    ) -> Result<(), Refused> {
        let source = SocketAddr::new(source.ip().to_canonical(), source.port());
        match payload {
            [0, 5, ..] => v5::decode(source, payload, out),
            [0, 9 | 10, ..] => {
                sets::decode(&mut self.sessions, &mut self.scratch, source, payload, out, pass)
            }
            [0, 0, 0, 5, ..] => sflow::decode(source, payload, out),
            _ => return Err(Refused::UnknownFormat),
        }
        .ok_or(Refused::Truncated)
    }

    /// Lets an exporter's templates, rates and timeouts expire.
    pub fn forget(&mut self, exporter: IpAddr) {
        self.sessions.forget(exporter.to_canonical());
    }

    /// The sum of [`Datagram::skips`] over every call of `decode` so far.
    pub fn skipped(&self, reason: Skip) -> u64 {
        self.skipped[reason as usize]
    }

    /// Rises whenever a template, rate or timeout is new or different, so that it is worth saving again.
    pub fn revision(&self) -> u64 {
        self.sessions.revision()
    }

    /// How many templates are held.
    pub fn templates(&self) -> usize {
        self.sessions.templates()
    }
}
