use std::time::Duration;

use floodwall_fakes::Conditions;
use floodwall_model::{Action, Filter};
use floodwall_node::RuleSet;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::{COLLECTOR, CONTROLLERS, Cluster, wait_ms};

/// Sets by version, in which a few rules come, change and go.
fn history(rng: &mut StdRng, versions: u64) -> Vec<RuleSet> {
    let mut set = RuleSet::default();
    let next = |version| {
        let host: u8 = rng.random_range(0..8);
        let filter = Filter {
            action: Action::RateLimit { bps: version },
            ..Filter::dropping(host.to_string().into(), format!("198.18.0.{host}/32").parse().unwrap())
        };
        if set.filters.remove(&filter.rule_id).is_none() || rng.random() {
            set.filters.insert(filter.rule_id.clone(), filter);
        }
        set.version = version;
        set.clone()
    };
    (0..versions).map(next).collect()
}

#[tokio::test(start_paused = true)]
async fn nodes_see_only_committed_sets_in_rising_order_though_controllers_skip_lag_and_crash() {
    for seed in 0..20 {
        let mut rng = StdRng::seed_from_u64(seed);
        let history = history(&mut rng, 300);
        let mut cluster = Cluster::new(seed);
        cluster
            .world
            .set_conditions(Conditions { jitter: Duration::from_millis(30), ..Conditions::default() });
        cluster.start(&[&CONTROLLERS[..], &[COLLECTOR]].concat());
        for committed in 0..history.len() {
            let controller = *CONTROLLERS.choose(&mut rng).unwrap();
            match rng.random_range(0..60) {
                0 => cluster.start(&[controller]),
                1 => cluster.world.isolate(controller),
                2 => cluster.world.heal(),
                _ => {}
            }
            let set = history[committed.saturating_sub(rng.random_range(0..4))].clone();
            cluster.order(controller, |downlink| downlink.publish_rules(set));
            wait_ms(rng.random_range(0..80)).await;
        }
        cluster.world.heal();
        let last = history.last().unwrap().clone();
        cluster.order("ctl-b", |downlink| downlink.publish_rules(last));
        wait_ms(4000).await;
        let seen = cluster.seen(COLLECTOR).rules;
        assert!(seen.is_sorted_by(|a, b| a.version < b.version), "seed {seed}");
        assert!(seen.iter().all(|set| **set == history[set.version as usize]), "seed {seed}");
        assert_eq!(seen.last().map(|set| set.version), Some(299), "seed {seed}");
        CONTROLLERS.iter().chain([&COLLECTOR]).for_each(|name| cluster.crash(name));
    }
}
