//! Arithmetic on prefixes.

use floodwall_model::subnet_of;
use ipnet::IpNet;

/// Orders covers, the smallest first. The number of addresses alone would put any IPv4 row ahead of an IPv6 subnet.
pub(crate) fn size(cover: IpNet) -> (u8, u8) {
    let subnets = subnet_of(cover.addr()).prefix_len().saturating_sub(cover.prefix_len());
    (subnets, cover.max_prefix_len() - cover.prefix_len())
}

/// The narrowest prefix that holds two targets, if they are of one address family.
pub(crate) fn enclosing(left: IpNet, right: IpNet) -> Option<IpNet> {
    let shared_bits = match (left, right) {
        (IpNet::V4(left), IpNet::V4(right)) => {
            (left.addr().to_bits() ^ right.addr().to_bits()).leading_zeros()
        }
        (IpNet::V6(left), IpNet::V6(right)) => {
            (left.addr().to_bits() ^ right.addr().to_bits()).leading_zeros()
        }
        _ => return None,
    };
    let length = left.prefix_len().min(right.prefix_len()).min(shared_bits as u8);
    Some(IpNet::new_assert(left.addr(), length).trunc())
}
