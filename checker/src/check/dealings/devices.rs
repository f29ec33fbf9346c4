//! The other checks go by the edges' listings. These hold the kernel and the BGP router to those listings.

use std::collections::BTreeSet;
use std::ops::Range;

use super::{Soak, judged, matches_of};
use crate::check::rules::RECONCILING;
use crate::check::{Kind, Report};
use crate::dealings::{BGP_EDGE, KERNEL_EDGE, Probe, Table};
use crate::matches::hit;
use crate::record::{Harm, overlap};

/// How long before or after its listing a change may show at a device.
const APART: f64 = 1.0;
/// New matches may let a part of a flood through, but not so many of its packets and no other.
const A_LAPSE: usize = 5;

pub(super) fn check(soak: &Soak, report: &mut Report) {
    for (edge, device) in [(KERNEL_EDGE, "the kernel"), (BGP_EDGE, "the router's FlowSpec routes")] {
        let probes = || soak.dealings.probes.iter().filter(|probe| probe.edge == edge);
        probes().filter(|probe| probe.flood).for_each(|probe| never_lapses(soak, probe, report));
        let compared = probes().filter(|probe| agrees(soak, probe, report).is_some());
        let (passed, dropped): (Vec<_>, Vec<_>) =
            compared.flat_map(|it| &it.packets).map(|it| it.1).partition(|it| *it);
        judged(
            report,
            dropped.len(),
            &format!("dropped and {} passed packets judged at {device}", passed.len()),
        );
    }
    soak.dealings.tables.iter().for_each(|table| has_the_listed_routes(soak, table, report));
}

/// The time around `during`, unless the edge was stopped or finding its filters again.
fn around(soak: &Soak, edge: &str, during: &Range<f64>) -> Option<Range<f64>> {
    let mut stops = soak.record.faults.iter().filter(|fault| fault.node == edge && fault.harm == Harm::Down);
    let lately = during.start - RECONCILING..during.end + APART;
    (!stops.any(|stop| overlap(&stop.during, &lately))).then_some(during.start - APART..lately.end)
}

/// Returns `None` if the listings do not say what was in force.
fn agrees(
    soak: &Soak,
    Probe { edge, target, during, packets, .. }: &Probe,
    report: &mut Report,
) -> Option<()> {
    let matches = soak.nodes[edge].steady(*target, &around(soak, edge, during)?)?;
    if let Some((packet, passed)) = packets.iter().find(|(packet, passed)| hit(matches, packet) == *passed) {
        let evidence = format!("{edge} in {during:.2?}: passed is {passed} for {packet:?} under {matches:?}");
        report.add(Kind::Wrong, "a real edge drops what it lists, and nothing else", evidence);
    }
    Some(())
}

fn never_lapses(soak: &Soak, Probe { edge, target, during, packets, .. }: &Probe, report: &mut Report) {
    let listed = &soak.nodes[edge];
    let mut sightings = listed.sightings(*target).iter();
    let Some(last) = sightings.rfind(|it| listed.of.polls[it.polls.start].end < during.start - APART) else {
        return;
    };
    let owed: Vec<_> = packets.iter().filter(|(packet, _)| hit(matches_of(last), packet)).collect();
    if owed.len() >= A_LAPSE && owed.iter().all(|(_, passed)| *passed) {
        let evidence = format!("{edge} in {during:.2?}: {target} was open after {:?}", last.rule);
        report.add(
            Kind::Wrong,
            "P3: a real edge goes on dropping a flood, through every fault and change",
            evidence,
        );
    }
}

fn has_the_listed_routes(soak: &Soak, Table { during, destinations }: &Table, report: &mut Report) {
    let (listed, Some(time)) = (&soak.nodes[BGP_EDGE], around(soak, BGP_EDGE, during)) else { return };
    for target in listed.targets.keys().chain(destinations).collect::<BTreeSet<_>>() {
        let is_routed = destinations.contains(target);
        if listed.steady(*target, &time).is_some_and(|matches| matches.is_empty() == is_routed) {
            let evidence = format!("{target} in {during:.2?}: routed is {is_routed}");
            report.add(Kind::Wrong, "a router has routes for the listed filters, and no others", evidence);
        }
    }
}
