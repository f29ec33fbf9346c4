//! A router that is so short of processor time that its datagrams leave long after they are stamped.

use floodwall_flow::Format;

use crate::rig::{FORMATS, Rig, noise};

/// When a datagram that is stamped at each millisecond leaves. From second 10 to 45 the router is put aside for up to
/// `longest_pause` at a time, and so stays one or two seconds behind.
fn departures(seed: i64, longest_pause: i64) -> Vec<i64> {
    let (mut leaves, mut now) = (Vec::new(), 0);
    while leaves.len() < 60_000 {
        let (stamp, seed) = (leaves.len() as i64, seed * 1_000_003 + now);
        let is_starved = (10_000..45_000).contains(&stamp);
        if is_starved && now - stamp < 1_200 + now / 8_000 % 2 * 600 {
            now += noise(seed, longest_pause);
        }
        for _ in 0..20 + noise(seed + 1, 200) {
            now += 1;
            let pace = if is_starved { 1 + noise(seed + now, 2) } else { 3 };
            leaves.resize((leaves.len() as i64 + pace).min(now + 1) as usize, now);
        }
    }
    leaves
}

#[test]
fn a_delay_that_wanders_is_never_taken_for_the_clock() {
    for format in FORMATS {
        for seed in 0..12 {
            println!("seed {seed}");
            let leaves = departures(seed, [60, 200, 400][seed as usize % 3]);
            let mut rig = Rig::with(format, |router| {
                (router.period, router.wall) = (10, router.wall + noise(seed, 2_000))
            });
            rig.network(move |sent| vec![1 + leaves[sent as usize] - sent]).run_to(59_000).assert_sound();
            rig.assert_complete(5..55);
        }
    }
}

#[test]
fn an_ipfix_stall_soon_after_traffic_has_risen_is_not_taken_for_a_step() {
    for (from, risen_for) in (10_000..11_000).step_by(110).flat_map(|from| [(from, 300), (from, 1_200)]) {
        let mut rig = Rig::with(Format::Ipfix, |router| (router.packets, router.period) = (2, 10));
        rig.run_to(from - risen_for).router().packets = 3;
        rig.run_to(from).router().sending = false;
        let router = rig.run_to(from + 1_000).router();
        (router.sending, router.most_at_once) = (true, 18);
        rig.run_to(20_000).assert_never_silently_wrong(50);
        assert_eq!(rig.health().counters.clock_steps, 0, "from {from}, {risen_for} ms after the rise");
    }
}
