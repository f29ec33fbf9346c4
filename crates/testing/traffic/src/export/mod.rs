//! Packing records into datagrams. Every time here is on the router's own clock.

mod sflow;
mod templated;
mod v5;

use floodwall_model::Time;

use crate::packet::Packet;
use crate::profile::Profile;
use crate::scenario::Format;

/// The largest datagram, which leaves room for tunnel headers in a 1,500-byte packet.
const DATAGRAM_MAX: usize = 1420;
const INPUT_INTERFACE: u32 = 1;
const OUTPUT_INTERFACE: u32 = 2;

/// A flow record, or for sFlow a packet sample.
pub(crate) struct Record<'a> {
    pub(crate) packet: &'a Packet,
    pub(crate) samples: u32,
    pub(crate) start: Time,
    pub(crate) end: Time,
}

impl Record<'_> {
    #[inline]
    fn bytes(&self) -> u32 {
        self.samples.saturating_mul(self.packet.size.into())
    }
}

/// When a router booted, on its own clock.
#[derive(Clone, Copy)]
pub(crate) struct Boot(pub(crate) Time);

impl Boot {
    /// Milliseconds of uptime, wrapping as a router's do.
    #[inline]
    fn uptime(self, at: Time) -> [u8; 4] {
        (at.ms_since(self.0) as u32).to_be_bytes()
    }
}

/// Builds one router's datagrams, one at a time.
pub(crate) trait Encoder: Send {
    /// Adds a record to the datagram being built, unless it belongs in the next. An empty one takes any.
    fn try_add(&mut self, record: &Record<'_>) -> bool;

    /// Appends the datagram being built, which is not empty, to `out`, and starts another.
    fn finish(&mut self, now: Time, out: &mut Vec<u8>);

    /// Changes the rate that it states. No datagram is being built.
    fn set_sampling(&mut self, sampling: u32);

    /// Appends a datagram of templates and options to `out`, if the format has them.
    fn announce(&mut self, _now: Time, _out: &mut Vec<u8>) {}
}

/// `active_timeout` is in seconds. Formats that can announce it do, unless it is zero.
pub(crate) fn encoder(profile: &Profile, boot: Boot, active_timeout: u16) -> Box<dyn Encoder> {
    match profile.format {
        Format::V5 => Box::new(v5::V5::new(profile.sampling, boot)),
        Format::Sflow => Box::new(sflow::Sflow::new(profile, boot)),
        Format::V9 | Format::Ipfix => Box::new(templated::Templated::new(profile, boot, active_timeout)),
    }
}

/// Appends byte arrays to a vector. They are joined first, since each append checks for room.
macro_rules! put {
    ($out:expr, $bytes:expr $(,)?) => { $out.extend_from_slice(&$bytes) };
    ($out:expr, $($bytes:expr),+ $(,)?) => {{
        let (mut joined, mut len) = ([0u8; 64], 0);
        $(
            let bytes: [u8; _] = $bytes;
            joined[len..len + bytes.len()].copy_from_slice(&bytes);
            len += bytes.len();
        )+
        $out.extend_from_slice(&joined[..len]);
    }};
}
use put;
