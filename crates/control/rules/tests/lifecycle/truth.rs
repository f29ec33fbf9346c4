//! Every pair of kinds of edge, under every action, is judged by the traffic that really reaches it.

use floodwall_model::{Action, Class, Escalation, Row};
use floodwall_wire::edge::Counting;
use itertools::iproduct;

use crate::rig::*;

/// What a rate limit lets through at each router.
const RATE: u64 = 50;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Measure {
    Drop,
    RateLimit,
    Blackhole,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Kind {
    counting: Counting,
    routers: u64,
    counts: bool,
    exports: bool,
}

const KINDS: [Kind; 6] = [
    Kind { counting: Counting::Device, routers: 1, counts: true, exports: true },
    Kind { counting: Counting::Device, routers: 1, counts: true, exports: false },
    Kind { counting: Counting::Routers, routers: 8, counts: true, exports: false },
    Kind { counting: Counting::Exported, routers: 8, counts: true, exports: true },
    Kind { counting: Counting::Exported, routers: 8, counts: false, exports: true },
    Kind { counting: Counting::Partial, routers: 8, counts: true, exports: false },
];

impl Kind {
    /// How much of so many packets of a class are exported, and how many are counted as dropped.
    fn shows(self, measure: Measure, class: Class, packets: u64) -> (u64, u64) {
        let dropped = match measure {
            Measure::Blackhole => packets,
            _ if class != Class::Udp || self.counting == Counting::Partial => 0,
            Measure::Drop => packets,
            Measure::RateLimit => packets.saturating_sub(RATE * self.routers),
        };
        (if self.exports { packets } else { packets - dropped }, dropped * u64::from(self.counts))
    }
}

#[test]
fn no_rule_ends_over_its_limit_and_each_ends_under_it_unless_the_edges_leave_that_open() {
    let measures = [Measure::Drop, Measure::RateLimit, Measure::Blackhole];
    // UDP and TCP at each edge.
    let loads = [[[550, 0], [550, 0]], [[800, 0], [0, 250]], [[200, 50], [150, 50]], [[400, 50], [350, 100]]];
    for (measure, first, second, load) in iproduct!(measures, KINDS, KINDS, loads) {
        let mut rig = Rig::new();
        let action =
            if measure == Measure::RateLimit { Action::RateLimit { bps: 800 * RATE } } else { Action::Drop };
        let escalation = if measure == Measure::Blackhole { Escalation::BLACKHOLE } else { Escalation::NONE };
        rig.replan(|plan| {
            plan.customers = vec![Row { action, escalation, ..row("acme", "10.0.0.0/16") }].into()
        });
        rig.flood(VICTIM, Class::Udp);

        let (mut seen, mut dropped) = ([(Class::Udp, 0), (Class::Tcp, 0)], [0; 2]);
        for (edge, place) in iproduct!(0..2, 0..2) {
            let (exported, counted) = [first, second][edge].shows(measure, seen[place].0, load[edge][place]);
            seen[place].1 += exported;
            dropped[edge] += counted;
        }
        let counting = [first.counting, second.counting];
        rig.pass(65, &Second { counting, ..Second::seen(&seen).dropped(dropped.map(Some)) });

        let (truth, has_ended) = (load.as_flattened().iter().sum::<u64>(), rig.targets().is_empty());
        // A device does not say whether its drops are exported, which matters only beside another kind of edge.
        let is_open = [first, second].contains(&KINDS[0]) && counting != [Counting::Device; 2];
        if truth >= LIMIT || 2 * truth < LIMIT || !is_open {
            assert_eq!(has_ended, truth < LIMIT, "{measure:?} of {load:?} at {first:?} and {second:?}");
        }
    }
}
