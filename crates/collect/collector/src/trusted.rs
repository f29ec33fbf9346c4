//! The trusted sources, as a set that is quick to search.

use std::net::IpAddr;

use floodwall_flow::Record;
use floodwall_sketch::{Sample, Treatment};
use ipnet::IpNet;

/// Disjoint ranges of addresses, first and last, in order.
pub(crate) struct Trusted(Vec<(IpAddr, IpAddr)>);

impl Trusted {
    pub(crate) fn new(networks: &[IpNet]) -> Self {
        let disjoint = IpNet::aggregate(&networks.to_vec());
        let mut ranges: Vec<_> = disjoint.iter().map(|net| (net.network(), net.broadcast())).collect();
        ranges.sort_unstable();
        Self(ranges)
    }

    /// Marks those of some records' samples that come from a trusted source.
    #[inline]
    pub(crate) fn mark(&self, samples: &mut [Sample], records: &[Record]) {
        if !self.0.is_empty() {
            let trusted = samples.iter_mut().zip(records).filter(|(_, record)| self.contains(record.src));
            trusted.for_each(|(sample, _)| sample.treatment = Treatment::Trusted);
        }
    }

    #[inline(always)]
    fn contains(&self, address: IpAddr) -> bool {
        let next = self.0.partition_point(|(_, last)| *last < address);
        self.0.get(next).is_some_and(|(first, _)| *first <= address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nested_networks_of_both_families_are_all_trusted() {
        let trusted =
            Trusted::new(&["2001:db8::/32", "10.1.0.0/16", "10.0.0.0/8"].map(|net| net.parse().unwrap()));
        let answers =
            ["9.255.255.255", "10.0.0.0", "10.255.255.255", "11.0.0.0", "2001:db8::1", "2001:db9::"]
                .map(|address| trusted.contains(address.parse().unwrap()));
        assert_eq!(answers, [false, true, true, false, true, false]);
    }
}
