//! A header less its stream, which is all that needs remembering of it.

use floodwall_flow::Header;

use crate::span::Ms;

/// A header's number and clocks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Reading {
    pub(crate) sequence: u32,
    pub(crate) unix_ms: Option<i64>,
    pub(crate) uptime_ms: Option<u32>,
    /// See [`Header::boot`].
    pub(crate) boot: Option<u32>,
}

impl Reading {
    #[inline]
    pub(crate) fn of(header: &Header) -> Self {
        let Header { sequence, unix_ms, uptime_ms, .. } = *header;
        Self { sequence, unix_ms, uptime_ms, boot: header.boot() }
    }
}

/// How far one number is ahead of another, across a wrap.
pub(crate) fn ahead(one: u32, other: u32) -> i64 {
    one.wrapping_sub(other).cast_signed().into()
}

/// How far one header's clock is ahead of another's.
pub(crate) fn later(one: &Reading, other: &Reading) -> Ms {
    match (one.uptime_ms, other.uptime_ms) {
        (Some(one), Some(other)) => ahead(one, other),
        _ => one.unix_ms.unwrap_or(0) - other.unix_ms.unwrap_or(0),
    }
}
