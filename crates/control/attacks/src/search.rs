//! What the text in a search box finds.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;

/// The network that a text stands for, as it may be pasted from a log or an interface: with a port, in brackets, or
/// as an address with a length.
pub fn network_in(text: &str) -> Option<IpNet> {
    let address = text.trim_matches(['[', ']']).parse::<IpAddr>().ok();
    let address = address.or_else(|| text.parse::<SocketAddr>().ok().map(|socket| socket.ip()));
    address.map(IpNet::from).or_else(|| text.parse().ok().as_ref().map(IpNet::trunc))
}

/// Whether a text in lower case is part of the customer's name or of the target, or is a network that overlaps it.
pub fn is_found_by(text: &str, customer: &str, target: IpNet) -> bool {
    text.is_empty()
        || customer.to_lowercase().contains(text)
        || target.to_string().contains(text)
        || network_in(text).is_some_and(|network| network.contains(&target) || target.contains(&network))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_finds_the_target_that_holds_it_however_it_is_written() {
        let finds = |text, target: &str| is_found_by(text, "Acme", target.parse().unwrap());
        for text in ["198.18.42.77", "198.18.42.77:443", "198.18.42.77/25", "198.18.0.0/16", "acm"] {
            assert!(finds(text, "198.18.42.0/24"), "{text}");
        }
        for text in ["[2001:db8:100::7]", "[2001:db8:100::7]:443"] {
            assert!(finds(text, "2001:db8:100::/48"), "{text}");
        }
        assert!(!finds("198.18.43.77", "198.18.42.0/24"));
    }
}
