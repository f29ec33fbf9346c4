//! Messages as chunks on a byte stream.
//!
//! A chunk is a four-byte big-endian header and a piece of one message. The header's top bit names the lane,
//! the next says that more of the message follows, and the rest is the piece's length. Chunks of the two
//! lanes interleave. An empty chunk is a keepalive.

use bytes::Bytes;

use super::Lane;

/// The longest piece. With its header it fills one TLS record.
pub(super) const PIECE: usize = (16 << 10) - HEADER;
pub(super) const KEEPALIVE: [u8; HEADER] = [0; HEADER];

const HEADER: usize = 4;
const BULK: u32 = 1 << 31;
const MORE: u32 = 1 << 30;

pub(super) fn write_chunk(out: &mut Vec<u8>, lane: Lane, piece: &[u8], more: bool) {
    let flags = if lane == Lane::Bulk { BULK } else { 0 } | if more { MORE } else { 0 };
    out.extend_from_slice(&(flags | piece.len() as u32).to_be_bytes());
    out.extend_from_slice(piece);
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("it sent a message of more than {0} bytes")]
pub(super) struct TooLong(usize);

/// Puts messages together again. Memory grows with the bytes that arrive, not with the length that is claimed.
pub(super) struct Assembler {
    limit: usize,
    header: [u8; HEADER],
    header_len: usize,
    /// What the current chunk still lacks, once its header is whole.
    lacking: usize,
    messages: [Vec<u8>; 2],
}

impl Assembler {
    pub(super) fn new(limit: usize) -> Self {
        Self { limit, header: KEEPALIVE, header_len: 0, lacking: 0, messages: Default::default() }
    }

    /// Takes bytes from the front of `input` until a message is whole or none are left.
    pub(super) fn feed(&mut self, input: &mut &[u8]) -> Result<Option<Bytes>, TooLong> {
        while !input.is_empty() {
            if self.header_len < HEADER {
                let part = take(input, HEADER - self.header_len);
                self.header[self.header_len..][..part.len()].copy_from_slice(part);
                self.header_len += part.len();
                if self.header_len < HEADER {
                    break;
                }
                self.lacking = (u32::from_be_bytes(self.header) & !(BULK | MORE)) as usize;
            }
            let header = u32::from_be_bytes(self.header);
            let message = &mut self.messages[usize::from(header & BULK != 0)];
            if message.len() + self.lacking > self.limit {
                return Err(TooLong(self.limit));
            }
            let part = take(input, self.lacking);
            message.extend_from_slice(part);
            self.lacking -= part.len();
            if self.lacking == 0 {
                self.header_len = 0;
                if header & MORE == 0 && self.header != KEEPALIVE {
                    return Ok(Some(std::mem::take(message).into()));
                }
            }
        }
        Ok(None)
    }
}

fn take<'a>(input: &mut &'a [u8], most: usize) -> &'a [u8] {
    let (front, rest) = input.split_at(most.min(input.len()));
    *input = rest;
    front
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interleaved_lanes_come_apart_wherever_the_stream_is_cut() {
        let mut stream = Vec::new();
        write_chunk(&mut stream, Lane::Bulk, b"a large", true);
        write_chunk(&mut stream, Lane::Urgent, b"urg", true);
        stream.extend(KEEPALIVE);
        write_chunk(&mut stream, Lane::Urgent, b"ent", false);
        write_chunk(&mut stream, Lane::Bulk, b" plan", false);
        for size in 1..=stream.len() {
            let mut assembler = Assembler::new(100);
            let mut messages = Vec::new();
            for mut read in stream.chunks(size) {
                while let Some(message) = assembler.feed(&mut read).unwrap() {
                    messages.push(message);
                }
            }
            assert_eq!(messages, ["urgent", "a large plan"], "reads of {size} bytes");
        }
    }

    #[test]
    fn a_message_over_the_limit_is_refused_before_its_bytes_arrive() {
        let mut stream = Vec::new();
        write_chunk(&mut stream, Lane::Urgent, &[0; 60], true);
        stream.extend(41_u32.to_be_bytes());
        assert_eq!(Assembler::new(100).feed(&mut &stream[..]), Err(TooLong(100)));
    }
}
