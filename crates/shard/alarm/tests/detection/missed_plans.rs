//! Nodes that have missed a plan.

use std::sync::Arc;

use floodwall_model::Class::Tcp;
use floodwall_model::routers::Router;
use floodwall_model::{Plan, Plans};

use crate::rig::*;

type Change = fn(&mut Plan);

const TRUST: Change = |plan| plan.policy.trusted.push("192.0.2.1/32".parse().unwrap());
const RETIRE: Change = |plan| {
    plan.policy.exporters.routers.push(Router { retired: true, ..Router::new([127, 0, 0, 2].into()) });
};
const UNRELATED: Change = |plan| plan.policy.budget += 1;

/// The shard's plans, and one that takes effect at `START`.
fn changed(shard: &Shard, change: Change) -> Plans {
    let (mut plans, old) = (shard.plans.clone(), shard.plans.newest());
    let mut plan = Plan { version: 2, from: START.epoch(), ..Plan::clone(old) };
    change(&mut plan);
    plans.push(Arc::new(plan));
    plans
}

fn tell_collectors(shard: &mut Shard, plans: &Plans) {
    shard.forwarders.iter_mut().for_each(|forwarder| forwarder.set_plans(plans.clone()));
}

#[test]
fn collectors_that_have_missed_a_plan_start_a_rule_only_if_it_sifts_as_theirs_does() {
    for (change, rules) in [(TRUST, 0), (RETIRE, 0), (UNRELATED, 1)] {
        let mut shard = shard();
        shard.detector.set_plans(changed(&shard, change));
        shard.send(&victim(), Tcp, 500, 1000..4000);
        let crossings = shard.play();
        assert_eq!(crossings.len(), rules);
        assert!(crossings.iter().all(|crossing| delay(crossing, 1000) < 500));
    }
}

#[test]
fn records_that_were_kept_from_before_a_collector_caught_up_start_no_rule_but_later_ones_do() {
    let mut shard = shard();
    let plans = changed(&shard, TRUST);
    shard.detector.set_plans(plans.clone());
    shard.watch_ms.fill(1500);
    shard.send(&victim(), Tcp, 500, 1000..2000);
    assert_eq!(shard.play_until(2000), []);
    tell_collectors(&mut shard, &plans);
    assert_eq!(shard.play_until(4000), []);
    shard.send(&victim(), Tcp, 500, 4001..6000);
    assert!(delay(&shard.play()[0], 4000) < 500);
}

#[test]
fn a_flood_from_just_before_a_plan_is_proved_after_it() {
    let mut shard = shard();
    let plans = changed(&shard, TRUST);
    shard.detector.set_plans(plans.clone());
    tell_collectors(&mut shard, &plans);
    shard.watch_ms.fill(1000);
    shard.send(&victim(), Tcp, 500, -600..-100);
    assert_eq!(shard.play().len(), 1);
}

#[test]
fn a_replica_that_learns_of_a_plan_late_takes_back_only_what_was_sifted_otherwise() {
    for (change, collectors_knew, rules) in [(TRUST, false, 0), (TRUST, true, 1), (UNRELATED, false, 1)] {
        let mut shard = shard();
        let plans = changed(&shard, change);
        if collectors_knew {
            tell_collectors(&mut shard, &plans);
        }
        shard.commits = false;
        shard.send(&victim(), Tcp, 500, 1000..3000);
        shard.play_until(3100);
        shard.detector.set_plans(plans);
        shard.commits = true;
        assert_eq!(shard.play().len(), rules);
    }
}
