//! How often random sampling makes a rule's matches wrong.

use floodwall_model::chance::protected_load;
use ipnet::IpNet;
use itertools::iproduct;

use crate::rig::*;
use crate::services::*;

const ONSET: i64 = 8000;

fn host() -> IpNet {
    victim()[0].into()
}

fn with_worth(worth: u64, seed: u64) -> Shard {
    Shard::with_collectors(vec![row("10.1.0.0/16", [worth, 1 << 20, 1 << 20])], 3).seeded(seed)
}

/// The share of a service that is dropped after six seconds, if a part of its flood imitates it and lifts it to some load.
fn harm_beside_a_mimic(worth: u64, (own, load): (f64, f64), seed: u64) -> f64 {
    let (mut shard, service, end) = (with_worth(worth, seed), &voice()[..1], ONSET + 6000);
    shard.carry(&victim(), service, own * worth as f64, 0..end);
    shard.carry(&victim(), service, (load - own) * worth as f64, ONSET..end);
    shard.carry(&victim(), &[udp(1.0, HIGH, 9987, 1200..=1200)], 2.0 * worth as f64, ONSET..end);
    shard.play_until(end);
    shard.dropped(host(), service, end)
}

#[test]
#[should_panic(expected = "the service is hit")]
fn known_issue_a_mimic_that_lifts_its_target_only_to_the_protected_load_costs_the_service_nothing() {
    for (worth, seed) in iproduct!([100, 150, 400], 0..10) {
        let harm = harm_beside_a_mimic(worth, (0.7, protected_load(worth as f64)), seed);
        assert!(harm < 0.05, "the service is hit at a worth of {worth}, seed {seed}");
    }
}
