//! Takes UDP datagrams out of frames, joining IP fragments as a collector's kernel would.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};

use floodwall_flow::packet::{Fragment, Packet};

use super::capture::Frame;

const UDP: u8 = 17;
const NOT_UDP: &str = "frames that hold no UDP datagram";
/// The most datagrams that wait for fragments. Past it, the oldest is given up.
const MAX_WAITING: usize = 256;

#[derive(Default)]
pub(super) struct Reassembler {
    waiting: VecDeque<Waiting>,
    given_up: u64,
    joined: Vec<u8>,
}

struct Waiting {
    /// Source, destination and fragment ID.
    key: (IpAddr, IpAddr, u32),
    /// By offset.
    pieces: BTreeMap<usize, Vec<u8>>,
    /// Known once the last fragment has come.
    len: Option<usize>,
}

impl Reassembler {
    /// The source and payload of the datagram that this frame completes, if it completes one.
    pub(super) fn udp<'a>(
        &'a mut self,
        frame: Frame<'a>,
    ) -> Result<Option<(SocketAddr, &'a [u8])>, &'static str> {
        let packet = Packet::parse(frame.link, frame.bytes)
            .ok()
            .filter(|packet| packet.protocol == UDP)
            .ok_or(NOT_UDP)?;
        let udp = match packet.fragment {
            None => packet.payload,
            Some(fragment) if self.join(&packet, fragment) => &self.joined,
            Some(_) => return Ok(None),
        };
        let &[port_high, port_low, _, _, len_high, len_low, ..] = udp else { return Err(NOT_UDP) };
        let len = u16::from_be_bytes([len_high, len_low]).into();
        let payload = udp.get(8..len).ok_or("UDP datagrams that were not captured whole")?;
        Ok(Some((SocketAddr::new(packet.src, u16::from_be_bytes([port_high, port_low])), payload)))
    }

    /// How many datagrams never got all their fragments.
    pub(super) fn incomplete(&self) -> u64 {
        self.given_up + self.waiting.len() as u64
    }

    /// Adds a fragment. If it was the last one lacking, the datagram is left in `joined`.
    fn join(&mut self, packet: &Packet, fragment: Fragment) -> bool {
        let key = (packet.src, packet.dst, fragment.id);
        let index = self.waiting.iter().position(|waiting| waiting.key == key).unwrap_or_else(|| {
            if self.waiting.len() == MAX_WAITING {
                self.waiting.pop_front();
                self.given_up += 1;
            }
            self.waiting.push_back(Waiting { key, pieces: BTreeMap::new(), len: None });
            self.waiting.len() - 1
        });
        let waiting = &mut self.waiting[index];
        waiting.pieces.insert(fragment.offset, packet.payload.to_vec());
        if !fragment.more {
            waiting.len = Some(fragment.offset + packet.payload.len());
        }
        let Some(len) = waiting.len else { return false };

        self.joined.clear();
        for (offset, piece) in &waiting.pieces {
            let Some(overlap) = self.joined.len().checked_sub(*offset) else { return false };
            self.joined.extend_from_slice(piece.get(overlap..).unwrap_or_default());
        }
        self.joined.truncate(len);
        self.waiting.remove(index);
        true
    }
}
