//! Adds up the collectors' descriptions of where a flood comes from.

use std::collections::BTreeMap;
use std::net::IpAddr;

use floodwall_model::{Epoch, Volume};
use floodwall_wire::delta::Detail;

/// The longest that each list in a reading's detail gets.
const DETAIL_ENTRIES: usize = 8;
/// How many seconds' attributions wait for their reading.
const DETAIL_SECONDS: usize = 4;

#[derive(Default)]
pub(super) struct Details(BTreeMap<Epoch, Box<Detail>>);

impl Details {
    /// `counted_part` tells how much of each exporter's records are no copies.
    pub(super) fn add(&mut self, epoch: Epoch, attributed: Detail, counted_part: impl Fn(IpAddr) -> f64) {
        let attributed = without_copies(attributed, counted_part);
        let detail = self.0.entry(epoch).or_default();
        detail.exporters.extend(attributed.exporters);
        detail.source_ports.extend(attributed.source_ports);
        detail.destination_ports.extend(attributed.destination_ports);
        detail.source_networks.extend(attributed.source_networks);
        if self.0.len() > DETAIL_SECONDS {
            self.0.pop_first();
        }
    }

    /// Takes the newest detail up to `epoch`, and drops any older.
    pub(super) fn take(&mut self, epoch: Epoch) -> Option<Box<Detail>> {
        let (_, detail) = self.0.extract_if(..=epoch, |_, _| true).last()?;
        Some(Box::new(Detail {
            exporters: heaviest(detail.exporters),
            source_ports: heaviest(detail.source_ports),
            destination_ports: heaviest(detail.destination_ports),
            source_networks: heaviest(detail.source_networks),
        }))
    }
}

/// Adds up equal keys and keeps the heaviest.
fn heaviest<K: Ord>(entries: Vec<(K, Volume)>) -> Vec<(K, Volume)> {
    let mut sums = BTreeMap::<K, Volume>::new();
    for (key, volume) in entries {
        *sums.entry(key).or_default() += volume;
    }
    let mut entries: Vec<_> = sums.into_iter().collect();
    entries.sort_by_key(|(_, volume)| std::cmp::Reverse(volume.packets));
    entries.truncate(DETAIL_ENTRIES);
    entries
}

/// Ports and sources are not listed by exporter, so they shrink by the copies' share of the packets.
fn without_copies(mut detail: Detail, counted_part: impl Fn(IpAddr) -> f64) -> Detail {
    fn shrink<K>(entries: &mut Vec<(K, Volume)>, kept: impl Fn(&K) -> f64) {
        entries.retain_mut(|(key, volume)| {
            let kept = kept(key);
            let part = |amount: u64| (amount as f64 * kept).round() as u64;
            *volume = Volume { packets: part(volume.packets), bytes: part(volume.bytes) };
            volume.packets > 0
        });
    }
    let packets =
        |detail: &Detail| detail.exporters.iter().map(|(_, volume)| volume.packets as f64).sum::<f64>();
    let all = packets(&detail);
    shrink(&mut detail.exporters, |exporter| counted_part(*exporter));
    let kept = packets(&detail) / all;
    if kept < 1.0 {
        shrink(&mut detail.source_ports, |_| kept);
        shrink(&mut detail.destination_ports, |_| kept);
        shrink(&mut detail.source_networks, |_| kept);
    }
    detail
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_router_seen_by_two_collectors_is_in_the_evidence_once() {
        let (shared, own) = (IpAddr::from([192, 0, 2, 1]), IpAddr::from([192, 0, 2, 2]));
        let volume = |packets| Volume { packets, bytes: packets * 100 };
        let detail = |exporters: &[(IpAddr, Volume)], total| Detail {
            exporters: exporters.into(),
            source_ports: vec![(123, volume(total))],
            source_networks: vec![("203.0.113.0/24".parse().unwrap(), volume(total))],
            ..Detail::default()
        };
        let both = detail(&[(shared, volume(300)), (own, volume(100))], 400);
        let mut details = Details::default();
        details.add(5, detail(&[(shared, volume(300))], 300), |_| 1.0);
        details.add(5, both.clone(), |exporter| f64::from(exporter != shared));
        assert_eq!(details.take(5), Some(both.into()));
    }

    #[test]
    fn an_exporter_that_sends_two_copies_here_is_described_once() {
        let [twice, once, elsewhere] = [1, 2, 3].map(|host| IpAddr::from([192, 0, 2, host]));
        let packets = |packets| Volume { packets, bytes: 0 };
        let exporters = vec![(twice, packets(200)), (once, packets(100)), (elsewhere, packets(100))];
        let detail = Detail { exporters, source_ports: vec![(53, packets(400))], ..Detail::default() };
        let parts = BTreeMap::from([(twice, 0.5), (once, 1.0), (elsewhere, 0.0)]);
        let detail = without_copies(detail, |exporter| parts[&exporter]);
        assert_eq!(detail.exporters, [(twice, packets(100)), (once, packets(100))]);
        assert_eq!(detail.source_ports, [(53, packets(200))]);
    }
}
