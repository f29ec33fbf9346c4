//! What the seconds of a target that is wider than a host say of its flood.

use floodwall_model::{ByClass, Class, ClassSet, Level, Limit, Plan, Volume};
use floodwall_rules::Rule;
use floodwall_wire::drops::{Counter, Dropped, Drops, Scope, Total};
use floodwall_wire::reading::{Export, Reading, Readings};

use super::*;
use crate::reading::TargetLimits;

/// Whether a second of a /25's rule is surely flooded, and whether it may be. Its first proof was of a `level`. A host may get
/// 1,000 packets a second, and a subnet 10,000.
fn judge(level: Level, [seen, busiest]: [u64; 2], dropped: u64) -> [bool; 2] {
    let (mut controller, wide) = (Controller::under_attack(), "198.18.0.0/25".parse().unwrap());
    let mut rule = Rule::clone(controller.ledger.rule(target()).unwrap());
    (rule.filter.target, rule.evidence.as_mut().unwrap().level) = (wide, level);
    let mut plan = Plan::clone(controller.plans.newest());
    let mut row = plan.customers.rows()[0].clone();
    (row.prefix, row.limits.subnet) = (wide, Limit { pps: 10_000, ..Limit::NONE });
    plan.customers = vec![row].into();

    let (account, udp) =
        (&mut controller.account, |count| ByClass::from_iter([(Class::Udp, packets(count))]));
    let export = Export {
        own: udp(seen),
        more: Some(Volume::ZERO),
        busiest: vec![(Level::Host, udp(busiest))],
        ..Export::default()
    };
    let readings = vec![Reading { target: wide, export, ..Reading::default() }];
    account.handle_readings(0, Readings { epoch: START, readings, ..Readings::default() });
    let (rate, none) = (packets(dropped / 2), Volume::ZERO);
    let scope = Scope { classes: Class::Udp.into(), ..Scope::WHOLE };
    let counters = [Counter { scope, added: rate, rate, early: none, backlog: none, risen: none }].into();
    let filters = vec![Dropped { target: wide, is_provisional: false, total: Total::default(), counters }];
    let drops = Drops { epoch: START, is_whole: true, has_every_filter: true, filters, ..Drops::default() };
    ["edge-0", "edge-1"].into_iter().for_each(|edge| account.handle_drops(&edge.into(), &drops));
    let second = account.second(wide, START);
    let (read, _) = TargetLimits::of(&rule, &plan).read(&second, ClassSet::ALL, Class::Udp.into());
    [read.is_flood, read.may_be_flood]
}

#[test]
fn a_covers_hosts_do_not_add_up_to_a_flood() {
    assert_eq!(judge(Level::Host, [4000, 100], 0), [false; 2]);
    assert_eq!(judge(Level::Host, [4000, 1100], 0), [true; 2]);
}

#[test]
fn what_a_wide_rule_hides_may_be_a_flood_on_one_host() {
    for level in [Level::Host, Level::Subnet] {
        let each = [800, 5000, 12_000].map(|dropped| judge(level, [100, 100], dropped));
        assert_eq!(each, [[false, false], [false, true], [true, true]], "{level:?}");
    }
}
