//! What a collector says that any traffic is made of.

use floodwall_model::Class;
use floodwall_wire::draw::{Draw, Drawn};

use crate::rig::*;

fn draw(shard: &Shard, draw: Draw, ms: i64) -> Drawn {
    let draw = Draw { plan: shard.plans.newest().version, most: 500, ..draw };
    shard.forwarders[0].draw(&draw, [].into_iter(), START.plus_ms(ms)).unwrap().0
}

/// In samples a second.
#[track_caller]
fn assert_near(drawn: &Drawn, truths: &[(Class, f32)]) {
    for &(class, truth) in truths {
        let own = drawn.specimens.iter().filter(|it| it.portion.class == class);
        let rate = own.map(|it| it.portion.amounts[0]).sum::<f32>() / RATE as f32;
        assert!((rate - truth).abs() <= 0.1 * truth, "{class}: {rate}, and not {truth}");
    }
}

#[test]
fn a_draw_has_the_rates_of_its_own_time_network_and_customer() {
    let limits = [1000, 100_000, 1_000_000];
    let mut shard = Shard::with_collectors(vec![row("10.1.0.0/16", limits), row("10.1.5.0/24", limits)], 1);
    shard.send(&hosts("10.1.1.0/28"), Class::Tcp, 2000, 0..60_000);
    shard.send(&hosts("10.1.5.0/28"), Class::Icmp, 1000, 0..60_000);
    shard.send(&hosts("10.1.2.0/28"), Class::Ntp, 3000, 40_000..60_000);
    shard.play_until(60_000);

    let outer = Draw { customer: Some("owner of 10.1.0.0/16".into()), seconds: 10, ..Draw::default() };
    let now = draw(&shard, outer.clone(), 60_000);
    assert_eq!(now.heard_ms, 10_000);
    assert_near(&now, &[(Class::Tcp, 2000.0), (Class::Ntp, 3000.0), (Class::Icmp, 0.0)]);

    let long = draw(&shard, Draw { seconds: 600, ..outer }, 60_000);
    assert!((50_000..=60_000).contains(&long.heard_ms), "it has listened for only a minute");
    assert_near(&long, &[(Class::Tcp, 2000.0), (Class::Ntp, 1000.0), (Class::Icmp, 0.0)]);

    let networks = vec!["10.1.4.0/22".parse().unwrap()];
    let nested = draw(&shard, Draw { networks, seconds: 10, ..Draw::default() }, 60_000);
    assert_near(&nested, &[(Class::Tcp, 0.0), (Class::Icmp, 1000.0)]);
}

#[test]
fn a_draw_of_fewer_seconds_holds_nothing_from_before_them() {
    let mut shard = Shard::with_collectors(vec![row("10.1.0.0/16", [1000, 100_000, 1_000_000])], 1);
    shard.send(&hosts("10.1.1.0/28"), Class::Tcp, 2000, 0..63_000);
    shard.send(&hosts("10.1.1.0/28"), Class::Ntp, 2000, 0..30_000);
    shard.send(&hosts("10.1.1.0/28"), Class::Icmp, 2000, 0..58_900);
    shard.play_until(63_000);
    for (seconds, earlier) in [(33, Class::Ntp), (4, Class::Icmp)] {
        let drawn = draw(&shard, Draw { seconds, ..Draw::default() }, 63_000);
        assert_near(&drawn, &[(earlier, 0.0), (Class::Tcp, 2000.0)]);
    }
}

#[test]
fn a_row_with_no_limits_is_drawn_from_too() {
    let unlimited =
        floodwall_model::Row { limits: floodwall_model::Limits::NONE, ..row("10.1.0.0/16", [1; 3]) };
    let mut shard = Shard::with_collectors(vec![unlimited], 1);
    shard.send(&hosts("10.1.1.0/28"), Class::Ntp, 4000, 0..11_000);
    shard.play_until(11_000);
    assert_near(&draw(&shard, Draw { seconds: 10, ..Draw::default() }, 11_000), &[(Class::Ntp, 4000.0)]);
}
