//! Networks as people write them.

use std::net::IpAddr;

use ipnet::IpNet;
use serde::{Deserialize, Deserializer, de};

/// Reads a CIDR prefix, or an address as the prefix of that address alone.
pub fn parse_network(text: &str) -> Result<IpNet, String> {
    let unreadable = || format!("{text:?} is not a prefix like 198.18.0.0/16 or 2001:db8::/32");
    let (address, length) = text.split_once('/').map_or((text, None), |(address, n)| (address, Some(n)));
    let address: IpAddr = address.trim().parse().map_err(|_| unreadable())?;
    let Some(length) = length else { return Ok(address.into()) };
    let network = length.trim().parse().ok().and_then(|length| IpNet::new(address, length).ok());
    match network.ok_or_else(unreadable)? {
        network if network == network.trunc() => Ok(network),
        network => Err(format!("{network} has host bits set; did you mean {}?", network.trunc())),
    }
}

/// Deserializes a list with [`parse_network`].
pub(crate) fn networks<'de, D: Deserializer<'de>, T: FromIterator<IpNet>>(
    deserializer: D,
) -> Result<T, D::Error> {
    #[derive(Deserialize)]
    struct Network(#[serde(deserialize_with = "network")] IpNet);

    fn network<'de, D: Deserializer<'de>>(deserializer: D) -> Result<IpNet, D::Error> {
        parse_network(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }

    Ok(Vec::<Network>::deserialize(deserializer)?.into_iter().map(|network| network.0).collect())
}
