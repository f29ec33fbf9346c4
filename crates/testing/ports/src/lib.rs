//! Port ranges that no other benchmark or test is using.
//!
//! The ports below the kernel's ephemeral range are cut into blocks. A process holds a block by binding an
//! abstract socket named after it: such a name is exclusive, has the same scope as the ports (the network
//! namespace), needs no shared folder, and is released when the process dies.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

const FIRST: u16 = 20_000;
const BLOCK: u16 = 32;
const BLOCKS: u16 = (32_768 - FIRST) / BLOCK;

/// Consecutive loopback ports, reserved until this is dropped.
#[derive(Debug)]
pub struct Ports {
    pub base: u16,
    _claims: Vec<UnixDatagram>,
}

impl Ports {
    pub fn reserve(count: u16) -> Self {
        let blocks = count.div_ceil(BLOCK).max(1);
        // Processes start at different blocks, so that a range just released is seldom the next one taken.
        let start = (std::process::id() % u32::from(BLOCKS)) as u16;
        let mut firsts = (start..BLOCKS).chain(0..start).filter(|first| first + blocks <= BLOCKS);
        let reserved = firsts.find_map(|first| {
            let claims = (first..first + blocks).map(claim).collect::<Option<_>>()?;
            Some(Self { base: FIRST + first * BLOCK, _claims: claims })
        });
        reserved.unwrap_or_else(|| panic!("no {count} consecutive ports are free"))
    }
}

fn claim(block: u16) -> Option<UnixDatagram> {
    let name = SocketAddr::from_abstract_name(format!("floodwall-test-ports-{block}")).ok()?;
    let claim = UnixDatagram::bind_addr(&name).ok()?;
    let mut addresses = (0..BLOCK).map(|offset| (Ipv4Addr::LOCALHOST, FIRST + block * BLOCK + offset));
    addresses.all(|at| TcpListener::bind(at).is_ok() && UdpSocket::bind(at).is_ok()).then_some(claim)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_held_together_do_not_overlap() {
        let (first, second) = (Ports::reserve(100), Ports::reserve(100));
        assert!(first.base.abs_diff(second.base) >= 100);
    }
}
