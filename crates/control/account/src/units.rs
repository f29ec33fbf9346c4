//! Turns a kernel's counters into the export's unit.
//!
//! A limit applies to traffic as it is exported. A packet sample has the bytes of its frame, and a kernel counts and limits
//! the IP packet inside that. A kernel also counts a train of TCP segments that its device has merged as one packet. So its
//! counter stands for anything between two ends, and the rest of the account sees only those.

use floodwall_model::{Class, LINK_BYTES, LONGEST_PACKET, Volume};
use floodwall_wire::reading::Framing;

use crate::entry::Counted;

/// Ethernet's headers, and the padding of a bare TCP segment.
const MOST_FRAMING: u64 = LINK_BYTES as u64 + 6;
/// The bytes of a bare IP header.
pub(crate) const SHORTEST_PACKET: u64 = 20;
/// What merging saves for each segment: the headers of IPv4 or IPv6, and of TCP without timestamps or with them.
const HEADERS: [u64; 4] = [40, 52, 60, 72];
/// A segment up to this long may be all headers and options. It is taken to have data only where a kernel merges some.
const BARE_SEGMENT: u64 = 100;

/// The default leaves counters as they are.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Units {
    /// The least and the most bytes that the export adds to a packet.
    link_bytes: [u64; 2],
    /// The length of the segments that may have been merged.
    segment: Option<u64>,
}

impl Units {
    /// `exported_tcp` is what the export shows of the TCP that the filter hits. It is newer than the flood's framing.
    pub(crate) fn new(framing: Option<Framing>, exported_tcp: Volume, merges: bool) -> Self {
        let link_bytes = framing.map_or([0, MOST_FRAMING], |it| [it.link_bytes.into(); 2]);
        let exported = exported_tcp.bytes.checked_div(exported_tcp.packets);
        let length = exported.map(|it| it.saturating_sub(link_bytes[0]));
        let length = length.or(framing.and_then(|it| it.segment_bytes).map(u64::from));
        let bare = if merges { HEADERS[0] } else { BARE_SEGMENT };
        Self { link_bytes, segment: length.filter(|it| *it > bare).or(Some(LONGEST_PACKET.into())) }
    }

    pub(crate) fn lacks_framing(self) -> bool {
        self.link_bytes[0] != self.link_bytes[1]
    }

    /// The most and the fewest bytes that a kernel's rate limit charges for some exported traffic.
    pub(crate) fn charged(self, seen: Volume) -> [u64; 2] {
        let least = seen.packets.saturating_mul(SHORTEST_PACKET).min(seen.bytes);
        self.link_bytes.map(|link| seen.bytes.saturating_sub(seen.packets.saturating_mul(link)).max(least))
    }

    fn framed(volume: Volume, link_bytes: u64) -> Volume {
        volume + Volume { packets: 0, bytes: volume.packets.saturating_mul(link_bytes) }
    }

    fn least(self, counted: Volume) -> Volume {
        Self::framed(counted, self.link_bytes[0])
    }

    fn most(self, counted: Volume, may_be_merged: bool) -> Volume {
        let hidden = self.segment.filter(|_| may_be_merged).and_then(|length| {
            let headers = HEADERS.into_iter().rfind(|it| *it < length)?;
            let data = counted.bytes.saturating_sub(counted.packets.saturating_mul(headers));
            let packets = (data / (length - headers)).saturating_sub(counted.packets);
            Some(Volume { packets, bytes: packets.saturating_mul(headers) })
        });
        Self::framed(counted + hidden.unwrap_or_default(), self.link_bytes[1])
    }

    /// A counter's rate is an upper end, and all else that it has is a lower one.
    pub(crate) fn convert(self, counted: &Counted) -> Counted {
        if !counted.is_kernels {
            return *counted;
        }
        let [added, early, risen, sure, least] =
            [counted.added, counted.early, counted.risen, counted.sure_rate(), counted.rate]
                .map(|it| self.least(it));
        let rate = self.most(counted.rate, counted.classes.contains(Class::Tcp));
        Counted {
            added,
            early,
            risen,
            rate,
            backlog: rate.less(sure),
            unit_doubt: rate.less(least),
            ..*counted
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn short_segments_are_taken_to_have_data_only_where_a_kernel_merges() {
        let (framing, trains) =
            (Framing { link_bytes: 0, segment_bytes: Some(80) }, Volume { packets: 150, bytes: 150 * 440 });
        let most = |merges| Units::new(Some(framing), Volume::ZERO, merges).most(trains, true).packets;
        assert!(most(false) == 150 && most(true) >= 1500);
    }

    proptest! {
        #[test]
        fn the_two_ends_hold_the_frames_however_their_segments_were_merged(
            trains in prop::collection::vec(1..40_u64, 1..50),
            (headers, payload) in (prop::sample::select(&[40, 52, 60, 72_u64]), 1..1428_u64),
            link_bytes in 0..=32_u8,
            knows_framing: bool,
        ) {
            let (segments, length) = (trains.iter().sum::<u64>(), headers + payload);
            let frames = Volume { packets: segments, bytes: segments * (length + u64::from(link_bytes)) };
            let packets = trains.len() as u64;
            let counted = Volume { packets, bytes: packets * headers + segments * payload };
            let framing = Framing { link_bytes, segment_bytes: Some(length as u16) };
            let units = match knows_framing {
                true => Units::new(Some(framing), Volume::ZERO, true),
                false => Units { link_bytes: [0, MOST_FRAMING], ..Units::new(Some(framing), Volume::ZERO, true) },
            };
            prop_assert!(units.least(counted).within(frames) && frames.within(units.most(counted, true)));
            if knows_framing && packets == segments {
                prop_assert_eq!([units.least(counted), units.most(counted, true)], [frames; 2]);
            }
        }
    }
}
