//! Floods around a change of plan.

use floodwall_model::Class::Udp;

use crate::network::{addresses, net};
use crate::rig::*;

#[test]
fn a_second_reload_does_not_put_earlier_traffic_under_a_limit_that_the_first_lowered() {
    let rows = |host| vec![row("10.1.0.0/16", [host, 1 << 20, 1 << 20])];
    let mut shard = Shard::new(rows(500));
    shard.replan(rows(100), 5);
    shard.replan(rows(100), 6);
    shard.send(&victim(), Udp, 480, 0..3900);
    assert_eq!(shard.play_until(9000), []);
}

#[test]
fn the_flooded_parts_of_a_blocked_row_are_proved_as_soon_as_a_plan_makes_rows_of_them() {
    let part = |prefix| row(prefix, [200, 1000, 2000]);
    for keeps_the_whole in [false, true] {
        let mut shard = Shard::new(vec![part("10.1.0.0/16")]);
        shard.send(&addresses("10.1.0.9", 128, 256), Udp, 10_000, 0..9000);
        shard.send(&addresses("10.1.128.9", 128, 256), Udp, 1000, 0..9000);
        assert_eq!(targets(&shard.play_until(3000)), ["10.1.0.0/16"]);
        let whole = keeps_the_whole.then(|| part("10.1.0.0/16"));
        shard.replan(whole.into_iter().chain(["10.1.0.0/17", "10.1.128.0/17"].map(part)).collect(), 9);
        if !keeps_the_whole {
            shard.set_rule(net("10.1.0.0/16"), None);
        }
        let blocked = targets(&shard.play_until(3500));
        assert!(blocked.contains(&"10.1.0.0/17".into()), "{blocked:?}");
        shard.play_until(9000);
        assert!(!shard.rules.contains_key(&net("10.1.128.0/17")));
    }
}
