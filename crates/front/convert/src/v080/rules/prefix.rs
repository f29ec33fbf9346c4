use ipnet::IpNet;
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
