//! Samples that say only in which interval they passed.

use floodwall_model::Class::Udp;
use floodwall_model::Slack;
use floodwall_model::chance::{self, Samples};
use itertools::iproduct;
use rand::prelude::*;

use crate::rig::*;

pub(crate) fn behind_one_router(worth: u64) -> Shard {
    Shard::with_collectors(vec![row("10.1.0.0/16", [worth, 1 << 20, 1 << 20])], 1)
}

/// The ways in which an export can have so many milliseconds of slack.
const BLURS: [fn(&mut Shard, i64); 3] = [Shard::send_in_turns, Shard::cut_times, Shard::doubt_times];

#[test]
fn every_flood_that_is_owed_a_block_under_slack_gets_it_in_time() {
    let worths = [100, 125, 145, 146, 150, 160, 1000];
    let owed = [(&[20, 21, 30][..], 2.0, 2000, 300), (&worths, 2.0, 2000, 1300), (&worths, 1.5, 1000, 50)];
    for (worths, load, ms, most_ms) in owed {
        let slacks = [most_ms, most_ms * 9 / 10, most_ms * 10 / 13, most_ms * 3 / 5];
        for case @ (worth, slack_ms, blur, onset) in iproduct!(worths, slacks, 0..3, (2000..3300).step_by(59))
        {
            let mut shard = behind_one_router(*worth);
            shard.send(&victim(), Udp, (load * *worth as f64).ceil() as i64, onset..onset + ms);
            BLURS[blur](&mut shard, slack_ms);
            let arrival = shard.samples[0].0.ms_since(START);
            assert_eq!(shard.play_until(arrival + 2700).len(), 1, "{load} times: {case:?}");
        }
    }
}

/// Gives every sample as much caution as any gets, before its time or after it.
fn add_caution(shard: &mut Shard, side: usize) {
    for (_, sample) in &mut shard.samples {
        sample.slack.caution_ms[side] = (Slack::MOST_CAUTIOUS_MS - sample.slack.ms()) as u16;
    }
}

#[test]
fn caution_costs_no_flood_of_two_seconds_its_block() {
    let owed = [(20, 0), (20, 300), (30, 300), (100, 1300), (146, 1300), (1000, 0)];
    for case @ ((worth, slack_ms), side, onset) in iproduct!(owed, 0..2, (2000..3000).step_by(59)) {
        let mut shard = behind_one_router(worth);
        shard.send(&victim(), Udp, 2 * worth as i64, onset..onset + 2000);
        shard.doubt_times(slack_ms);
        add_caution(&mut shard, side);
        assert_eq!(targets(&shard.play_until(onset + 2700)), ["10.1.2.3/32"], "{case:?}");
    }
}

#[test]
fn caution_keeps_doubled_traffic_from_crossing() {
    for case @ (worth, side) in iproduct!([100, 1000], [None, Some(0), Some(1)]) {
        let mut shard = behind_one_router(worth);
        shard.send(&victim(), Udp, worth as i64 * 3 / 2, 3000..6000);
        side.into_iter().for_each(|side| add_caution(&mut shard, side));
        assert_eq!(shard.play().is_empty(), side.is_some(), "{case:?}");
    }
}

#[test]
fn steady_traffic_under_the_limit_is_left_alone_at_any_slack() {
    for case @ (slack_ms, blur) in iproduct!([60, 200, 750, 1000, 1300, 5000, 30_000], 0..3) {
        let mut even = behind_one_router(1000);
        even.send(&victim(), Udp, 895, 0..70_000);
        let mut random = behind_one_router(20);
        random.sample_at_random(&hosts("10.1.2.0/27"), sample(victim()[0], Udp, START), 450_000.0, 0..70_000);
        for mut shard in [even, random] {
            BLURS[blur](&mut shard, slack_ms);
            assert_eq!(shard.play(), [], "{case:?}");
        }
    }
}

#[test]
fn pulses_a_second_apart_do_not_add_up_for_a_little_slack() {
    for case @ (slack_ms, blur) in iproduct!([30, 60, 140], 0..3) {
        let mut shard = behind_one_router(1000);
        (0..30).for_each(|second| shard.send(&victim(), Udp, 74_000, second * 1050..second * 1050 + 10));
        BLURS[blur](&mut shard, slack_ms);
        assert_eq!(shard.play(), [], "{case:?}");
    }
}

#[test]
fn a_lasting_flood_is_put_off_by_no_more_than_its_slack_over_its_excess() {
    for case @ ((slack_ms, tenths), blur) in iproduct!([(1000, 1), (1000, 5), (3000, 1), (6000, 5)], 0..3) {
        let mut shard = behind_one_router(1000);
        shard.send(&victim(), Udp, 1000 + 100 * tenths, 0..70_000);
        BLURS[blur](&mut shard, slack_ms);
        // Long spans are a fifth apart, and the old past is kept by the second.
        let span_ms = slack_ms * 10 / tenths + slack_ms;
        let due = span_ms * 6 / 5 + slack_ms + if span_ms > 20_000 { 10_000 / tenths } else { 1000 };
        assert_eq!(shard.play_until(due).len(), 1, "{case:?}");
    }
}

/// Whether some span is over the limit, and some span beats chance, by the samples whose intervals it holds with `spare_ms` at each end.
fn is_proved(shard: &Shard, limit: f64, spare_ms: i64, lengths: &[i64]) -> bool {
    let intervals = shard.samples.iter().map(|(_, it)| {
        let ms = it.start.ms_since(START);
        (ms - i64::from(it.slack.early_ms) - spare_ms, ms + i64::from(it.slack.late_ms) + spare_ms)
    });
    let (intervals, mut found) = (intervals.collect::<Vec<_>>(), [false; 2]);
    for (end, ms) in iproduct!((0..9000).step_by(25), lengths) {
        let count = intervals.iter().filter(|(first, last)| end - ms <= *first && *last < end).count() as f64;
        let seconds = *ms as f64 / 1000.0;
        let both =
            [count > limit * seconds.max(1.0), Samples::of_packets(count, 1.0).beat_chance(limit, seconds)];
        // With room to spare it is asked whether a block is owed, which takes one span that does both.
        found = [0, 1].map(|test| found[test] || (both[test] && (spare_ms == 0 || both == [true; 2])));
    }
    found == [true; 2]
}

#[test]
fn routers_of_any_slack_get_the_verdict_of_a_search_of_all_spans() {
    let (all, mut outcomes) =
        (chance::close_spans_ms().take_while(|ms| *ms < 12_000).collect::<Vec<_>>(), [0; 3]);
    for seed in 0..400 {
        let (rng, mut shard) = (&mut SmallRng::seed_from_u64(seed), behind_one_router(100).seeded(seed));
        for _ in 0..3 {
            let (mut router, from) = (behind_one_router(100), rng.random_range(2000..3000));
            router.send(&victim(), Udp, rng.random_range(5..25), 0..7000);
            router.send(&victim(), Udp, rng.random_range(10..90), from..from + rng.random_range(300..2500));
            if let Some(slack_ms) = [None, Some(rng.random_range(30..300)), Some(rng.random_range(300..1500))]
                .choose(rng)
                .unwrap()
            {
                BLURS.choose(rng).unwrap()(&mut router, *slack_ms);
            }
            shard.samples.append(&mut router.samples);
        }
        let (must, may) =
            (is_proved(&shard, 100.0, 1, &[1000, 2000, 3000, 4000]), is_proved(&shard, 100.0, 0, &all));
        assert!([must, may].contains(&!shard.play().is_empty()), "seed {seed}: {must}");
        outcomes[usize::from(must) + usize::from(may)] += 1;
    }
    assert!(outcomes[0] > 100 && outcomes[1] < 40 && outcomes[2] > 100, "{outcomes:?}");
}
