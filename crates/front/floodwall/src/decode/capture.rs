//! Reads the frames of a pcap or pcapng file.

use std::io::{self, Read};

use anyhow::{Context, bail};
use floodwall_flow::packet::Link;
use pcap_file::DataLink;
use pcap_file::pcap::PcapReader;
use pcap_file::pcapng::{Block, PcapNgReader};

const PCAPNG_MAGIC: [u8; 4] = [0x0a, 0x0d, 0x0d, 0x0a];
const DAMAGED: &str = "the rest of the capture, which is cut short or damaged";

/// A captured frame, from a header that the packet parser knows.
pub(super) struct Frame<'a> {
    pub(super) link: Link,
    pub(super) bytes: &'a [u8],
}

/// Calls `visit` with each frame, or with what was skipped in its place.
///
/// A capture that was stopped in mid-write is common, so damage ends the reading without failing it.
pub(super) fn for_each_frame(
    mut input: impl Read,
    mut visit: impl FnMut(Result<Frame, &'static str>) -> io::Result<()>,
) -> anyhow::Result<()> {
    let mut magic = [0; 4];
    input.read_exact(&mut magic).context("not a pcap or pcapng file")?;
    let input = magic.chain(input);
    if magic == PCAPNG_MAGIC {
        let mut reader = PcapNgReader::new(input).context("not a valid pcapng file")?;
        while let Some(block) = reader.next_block() {
            let Ok((block, state)) = block else { return Ok(visit(Err(DAMAGED))?) };
            let (interface, data) = match &block {
                Block::EnhancedPacket(packet) => (packet.interface_id as usize, &packet.data),
                Block::Packet(packet) => (packet.interface_id as usize, &packet.data),
                Block::SimplePacket(packet) => (0, &packet.data),
                _ => continue,
            };
            let interface = state.interfaces().get(interface).ok_or("frames from an undeclared interface");
            visit(interface.and_then(|interface| frame(interface.linktype, data)))?;
        }
    } else if magic.starts_with(&[0x1f, 0x8b]) {
        bail!("it is compressed: use `zcat FILE | floodwall decode -`");
    } else {
        let mut reader = PcapReader::new(input).context("not a pcap or pcapng file")?;
        let datalink = reader.header().datalink;
        while let Some(packet) = reader.next_raw_packet() {
            let Ok(packet) = packet else { return Ok(visit(Err(DAMAGED))?) };
            visit(frame(datalink, &packet.data))?;
        }
    }
    Ok(())
}

fn frame(datalink: DataLink, data: &[u8]) -> Result<Frame<'_>, &'static str> {
    let ether_type_at = |at: usize| match data.get(at..) {
        Some(&[high, low, ..]) => Link::EtherType(u16::from_be_bytes([high, low])),
        _ => Link::Ip,
    };
    let (link, skip) = match datalink {
        DataLink::ETHERNET => (Link::Ethernet, 0),
        DataLink::RAW | DataLink::IPV4 | DataLink::IPV6 => (Link::Ip, 0),
        DataLink::NULL | DataLink::LOOP => (Link::Ip, 4),
        DataLink::LINUX_SLL => (ether_type_at(14), 16),
        DataLink::LINUX_SLL2 => (ether_type_at(0), 20),
        DataLink::C_HDLC => (ether_type_at(2), 4),
        DataLink::PPP | DataLink::PPP_HDLC => (Link::Ppp, 0),
        _ => return Err("frames of a link type that is not supported"),
    };
    Ok(Frame { link, bytes: data.get(skip..).unwrap_or_default() })
}
