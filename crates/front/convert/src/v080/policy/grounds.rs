use std::hash::{Hash, Hasher};

use ipnet::IpNet;
use xxhash_rust::xxh3::Xxh3Default;

pub(crate) fn of_inner(prefixes: impl Iterator<Item = IpNet>) -> u64 {
    let mut hasher = Xxh3Default::new();
    prefixes.for_each(|prefix| prefix.hash(&mut hasher));
    hasher.finish()
}
