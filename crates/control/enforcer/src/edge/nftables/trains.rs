//! Widens the matches whose floods reach the kernel as trains of merged TCP segments.
//!
//! Receive offload merges a flow's segments before any hook sees them, so a train escapes a match on their length. Nothing in a
//! packet says that it is one. Nearly every device has the feature on, and most floods are never merged, so to widen every such
//! match would cost its service for nothing. A new flood's match is therefore put on trial. The longer packets that it
//! lets through are counted. It takes them too if they far outnumber its drops, and the kernel has begun to merge as
//! many more segments than it did before the flood.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use floodwall_model::{Class, Filter, Fingerprint, LONGEST_PACKET, Protocol, Selector};
use ipnet::IpNet;

use crate::edge::Counted;
use crate::wanted::Filters;

/// A trial needs so many packets, and a reading so many merged segments to be said to have any.
const FEWEST: u64 = 16;
/// A flood that has not shown by then is over.
const MOST_READINGS: u8 = 4;
/// The longer packets must be so many times the drops, since they may be the usual traffic beside a flood that is not merged.
const OUTNUMBER: u64 = 4;
/// The time before a flood is from the first to the second of these ago. A shorter reading says too little of it.
const BEFORE: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(14)];
const SHORTEST_READING: Duration = Duration::from_millis(200);
/// No train goes on after a segment with FIN, SYN, RST, PSH or URG.
const ENDS_A_TRAIN: u8 = 0x2f;

/// The segments that this machine has merged into others.
#[derive(Debug, Default)]
pub(super) struct Merges {
    /// The highest total so far, for IPv4 and for IPv6.
    totals: Option<[i64; 2]>,
    /// In the last reading, and how many of those are more than in any reading before a flood.
    lately: u64,
    risen: u64,
    read_at: Option<Instant>,
    /// When the latest readings ended, and their segments a second.
    rates: VecDeque<(Instant, f64)>,
}

impl Merges {
    /// IP's statistics count each segment under its ECN bits, and a train once among the packets received. Those are read last,
    /// so that packets which come meanwhile can only lower the difference.
    pub(super) fn read(&mut self) {
        let file =
            |name| std::fs::read_to_string(format!("/proc/thread-self/net/{name}")).unwrap_or_default();
        let (netstat, snmp, snmp6) = (file("netstat"), file("snmp"), file("snmp6"));
        let v6 = snmp6.lines().filter_map(|it| it.strip_prefix("Ip6")?.split_once(char::is_whitespace));
        self.handle_totals(
            [merged(columns(&netstat, "IpExt:").chain(columns(&snmp, "Ip:"))), merged(v6)],
            Instant::now(),
        );
    }

    fn handle_totals(&mut self, now: [i64; 2], at: Instant) {
        let before = self.totals.unwrap_or(now);
        let highest = [0, 1].map(|family| now[family].max(before[family]));
        self.lately = (highest[0] - before[0] + highest[1] - before[1]) as u64;
        self.totals = Some(highest);
        let took = at - self.read_at.replace(at).unwrap_or(at);
        self.rates.retain(|(then, _)| at - *then < BEFORE[1]);
        let before = self.rates.iter().filter(|(then, _)| at - *then >= BEFORE[0]).map(|(_, rate)| *rate);
        self.risen =
            self.lately.saturating_sub((before.fold(0.0, f64::max) * took.as_secs_f64()).ceil() as u64);
        self.rates.extend((took >= SHORTEST_READING).then(|| (at, self.lately as f64 / took.as_secs_f64())));
    }

    pub(super) fn has_any(&self) -> bool {
        self.lately >= FEWEST
    }
}

/// The names in a table's first line, with the values in its second.
fn columns<'a>(text: &'a str, table: &str) -> impl Iterator<Item = (&'a str, &'a str)> {
    let mut lines = text.lines().filter_map(|it| it.strip_prefix(table));
    let [names, values] = [(); 2].map(|()| lines.next().unwrap_or_default().split_whitespace());
    names.zip(values)
}

fn merged<'a>(counts: impl Iterator<Item = (&'a str, &'a str)>) -> i64 {
    let sign = |name| match name {
        "InNoECTPkts" | "InECT0Pkts" | "InECT1Pkts" | "InCEPkts" => 1,
        "InReceives" => -1,
        _ => 0,
    };
    counts.map(|(name, value)| sign(name) * value.trim().parse::<i64>().unwrap_or(0)).sum()
}

/// What hits a selector's segments in trains too, if those can escape it.
fn with_trains(selector: Selector, target: IpNet) -> Option<Selector> {
    let headers = if target.addr().is_ipv4() { 40 } else { 60 };
    let (first, _) = selector.length.filter(|(_, last)| (headers + 1..LONGEST_PACKET).contains(last))?;
    let may_merge = !selector.fragment && selector.tcp_flags.is_none_or(|it| it.set & ENDS_A_TRAIN == 0);
    (selector.protocol == Protocol::Tcp && may_merge)
        .then_some(Selector { length: Some((first, u16::MAX)), ..selector })
}

#[derive(Debug)]
struct Trial {
    /// The selectors that would take its trains.
    wider: Vec<Selector>,
    /// The packets of TCP that the filter has dropped, the longer ones that it has passed, and the rise in merged segments.
    dropped: u64,
    passed: u64,
    merged: u64,
    readings: u8,
    needs_wider: Option<bool>,
}

#[derive(Debug, Default)]
pub(super) struct Trials(BTreeMap<IpNet, Trial>);

impl Trials {
    /// Starts a trial for each filter whose automatic matches on TCP's lengths are new, if its flood is among those just `proved`.
    /// Any other's may be over, so it stays as it is, which is wide if it `was_widened` by an earlier process.
    pub(super) fn follow(
        &mut self,
        filters: &Filters,
        proved: &BTreeSet<IpNet>,
        was_widened: impl Fn(IpNet) -> bool,
    ) {
        let mut before = std::mem::take(&mut self.0);
        for (&target, filter) in filters {
            let selectors = filter.fingerprint.iter().flat_map(|it| &it.selectors);
            let wider = Vec::from_iter(selectors.filter_map(|it| with_trains(*it, target)));
            if !wider.is_empty() {
                let known =
                    before.remove(&target).filter(|it| wider.iter().all(|new| it.wider.contains(new)));
                let needs_wider = (!proved.contains(&target)).then(|| was_widened(target));
                let new = Trial { wider, dropped: 0, passed: 0, merged: 0, readings: 0, needs_wider };
                self.0.insert(target, known.unwrap_or(new));
            }
        }
    }

    /// The selectors whose packets are to be counted if a target's filter passes them.
    pub(super) fn counted(&self, target: IpNet) -> &[Selector] {
        self.0.get(&target).filter(|it| it.needs_wider.is_none()).map_or(&[], |it| &it.wider)
    }

    /// The filter as it must be, if that is wider.
    pub(super) fn form(&self, filter: &Filter) -> Option<Arc<Filter>> {
        self.0.get(&filter.target).filter(|it| it.needs_wider == Some(true))?;
        let fingerprint = Fingerprint::clone(filter.fingerprint.as_ref()?);
        let selectors =
            fingerprint.selectors.iter().map(|it| with_trains(*it, filter.target).unwrap_or(*it)).collect();
        let fingerprint = Some(Fingerprint { selectors, collateral: None, ..fingerprint }.into());
        Some(Filter { fingerprint, ..filter.clone() }.into())
    }

    /// `passed` has the packets that were counted for trials since the last reading.
    pub(super) fn handle_reading(&mut self, drops: &[Counted], passed: &[(IpNet, u64)], merges: &Merges) {
        for it in drops.iter().filter(|it| it.scope.classes.contains(Class::Tcp)) {
            self.0.entry(it.target).and_modify(|trial| trial.dropped += it.dropped.packets);
        }
        for (target, packets) in passed {
            let Some(trial) = self.0.get_mut(target).filter(|it| it.needs_wider.is_none()) else { continue };
            (trial.passed, trial.merged) = (trial.passed + packets, trial.merged + merges.risen);
            trial.readings += 1;
            if trial.dropped + trial.passed >= FEWEST || trial.readings == MOST_READINGS {
                let trains = if trial.merged >= trial.passed { trial.passed } else { 0 };
                trial.needs_wider = Some(trains >= FEWEST / 2 && trains >= OUTNUMBER * trial.dropped);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::{ClassSet, Volume};
    use floodwall_wire::drops::Scope;

    use super::*;
    use crate::edge::specimens::net;

    fn form_after(selector: &str, counts: [u64; 3]) -> Option<String> {
        form_of(true, selector, counts)
    }

    fn form_of(is_proved: bool, selector: &str, [dropped, passed, merged]: [u64; 3]) -> Option<String> {
        let (target, selectors) = (net("10.0.0.7/32"), vec![selector.parse().unwrap()]);
        let fingerprint = Some(Fingerprint { selectors, ..Fingerprint::coarse(1, ClassSet::ALL) }.into());
        let filter = Arc::new(Filter { fingerprint, ..Filter::dropping("r".into(), target) });
        let mut trials = Trials::default();
        let proved = BTreeSet::from_iter(is_proved.then_some(target));
        trials.follow(&Filters::from([(target, filter.clone())]), &proved, |_| false);
        let drops = [Counted { target, scope: Scope::WHOLE, dropped: Volume { packets: dropped, bytes: 0 } }];
        trials.handle_reading(&drops, &[(target, passed)], &Merges { risen: merged, ..Merges::default() });
        // The usual traffic that goes on after a flood changes no verdict.
        trials.handle_reading(&[], &[(target, 10_000)], &Merges { risen: merged, ..Merges::default() });
        Some(trials.form(&filter)?.fingerprint.as_ref()?.selectors[0].to_string())
    }

    #[test]
    fn a_match_takes_longer_packets_only_if_they_can_be_its_flood() {
        let wider = Some("tcp dst-port 80 length 80-65535".to_owned());
        assert_eq!(form_after("tcp dst-port 80 length 80", [0, 150, 1350]), wider);
        assert_eq!(form_after("tcp dst-port 80 length 80", [30, 147, 1323]), wider);
        assert_eq!(form_after("tcp length 80", [200, 500, 9000]), None, "the flood is not merged");
        assert_eq!(form_of(false, "tcp length 80", [0, 400, 9000]), None, "the flood may be over");
        assert_eq!(form_after("tcp length 80", [0, 300, 0]), None, "nothing is merged");
        for never_merged in ["tcp length 40", "tcp length 80 flags syn", "udp length 80"] {
            assert_eq!(form_after(never_merged, [0, 150, 1350]), None, "{never_merged}");
        }
    }

    #[test]
    fn only_what_is_merged_beyond_the_time_before_a_flood_counts_for_a_trial() {
        let (mut merges, start, mut total) = (Merges::default(), Instant::now(), 0);
        let risen = Vec::from_iter((0..13).map(|second| {
            total += if second < 11 { 5000 } else { 6350 };
            merges.handle_totals([total, 0], start + Duration::from_secs(second));
            merges.risen
        }));
        assert_eq!(risen[9..], [0, 0, 1350, 1350]);
    }

    #[test]
    fn packets_that_come_between_two_files_are_not_taken_for_merged_ones() {
        let text = "Ip: Forwarding InReceives\nIp: 1 90\nIpExt: InNoECTPkts InCEPkts\nIpExt: 100 7\n";
        assert_eq!(merged(columns(text, "IpExt:").chain(columns(text, "Ip:"))), 17);
        let mut merges = Merges::default();
        let lately = [500, 420, 500, 700].map(|total| {
            merges.handle_totals([total, 0], Instant::now());
            merges.lately
        });
        assert_eq!(lately, [0, 0, 0, 200]);
    }
}
