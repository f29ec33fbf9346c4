//! Faults that send the same bytes as a faultless router's traffic. Each test builds both, and holds the side that is taken.
//!
//! `frozen.rs` has the pair of an uptime that stands still, and `caches.rs` those of steps that a cache hides.

use floodwall_flow::Format;

use crate::detector::{Evidence, blocked_at, evidence, fullest};
use crate::rig::{Rig, Router, START};
use crate::wire::{Head, Item, encode};

type Export = Vec<(i64, Vec<u8>)>;

const TURN: i64 = 20;
const FROM: i64 = 10_000;
/// Each host's samples in a turn, which are three quarters of its limit.
const USUAL: i64 = 3;
const WORTH: f64 = 200.0;

/// An sFlow agent with so many `hosts`. In a turn each has its `traffic`, and the agent sends up to its `speed` for each.
fn agent(hosts: i64, end: i64, traffic: impl Fn(i64) -> i64, speed: impl Fn(i64) -> i64) -> Export {
    let (mut router, mut waiting, mut sent) = (Router::new(Format::Sflow), 0, 0);
    let turn = |now: i64| {
        waiting += hosts * traffic(now);
        let samples = waiting.min(hosts * speed(now));
        let items =
            Vec::from_iter((sent..sent + samples).map(|nth| Item::single(nth, (nth % hosts) as u64, 0)));
        (waiting, sent) = (waiting - samples, sent + samples);
        let head = Head { uptime_ms: (router.uptime + now) as u32, ..router.head };
        (samples > 0).then(|| {
            router.count_sent(1);
            (now, encode(Format::Sflow, &head, &items))
        })
    };
    (500..end).step_by(TURN as usize).filter_map(turn).collect()
}

fn play(export: Export) -> Rig {
    let (mut rig, source) = (Rig::new([]), Router::new(Format::Sflow).source);
    export.into_iter().for_each(|(at, payload)| rig.run_to(at).inject(source, payload));
    rig.run_to(rig.now + 5_000);
    rig
}

fn block_of(export: Export) -> Option<i64> {
    blocked_at(evidence(&play(export)), WORTH)
}

/// For `length`, an agent runs two turns in twenty at `top` speed, and then sends its backlog. Its twin's whole traffic comes
/// in such pulses, and then in a flood. Returns how long after the pauses that is blocked, and the same if it lasts.
fn after_pauses(hosts: i64, top: i64, length: i64) -> [Option<i64>; 2] {
    let (until, turns) = (FROM + length, length / TURN);
    let runs = |now: i64| !(FROM..until).contains(&now) || (now - FROM) / TURN % 20 >= 18;
    let drained = until + TURN * (USUAL * turns - top * turns / 10) / (top - USUAL);
    let pulses = |end: i64| {
        move |now: i64| if (FROM..end).contains(&now) { top * i64::from(runs(now)) } else { USUAL }
    };
    let end = until + 3 * length;
    let flood = agent(hosts, end, pulses(drained), |_| 1_000);
    assert!(agent(hosts, end, |_| USUAL, |now| top * i64::from(runs(now))) == flood);
    [flood, agent(hosts, end, pulses(end), |_| 1_000)].map(|export| Some(block_of(export)? - until))
}

/// The latest that `times` a limit may be blocked, when its slack is so long.
fn due(slack: i64, times: f64) -> Option<i64> {
    Some(2_000 + (slack as f64 / (times - 1.0)) as i64)
}

#[test]
fn a_paused_agent_with_one_host_equals_pulses_and_twice_a_limit_which_is_blocked() {
    for delay in after_pauses(1, 12, 20_000) {
        assert!(delay.is_some_and(|ms| (0..=3_000).contains(&ms)), "{delay:?}");
    }
}

#[test]
fn a_paused_agent_with_one_host_equals_pulses_and_a_weak_flood_which_waits() {
    let [drain, lasting] = after_pauses(1, 6, 20_000);
    assert!(drain.is_none() && lasting.is_some() && lasting <= due(20_000, 1.5), "{drain:?}, {lasting:?}");
}

#[test]
fn a_paused_agent_with_several_hosts_equals_pulses_and_a_flood_on_all_which_waits() {
    for (hosts, top) in [(2, 6), (2, 12), (10, 12)] {
        let [drain, lasting] = after_pauses(hosts, top, 20_000);
        let due = due(20_000, top as f64 / 4.0);
        assert!(
            drain.is_none() && lasting.is_some() && lasting <= due,
            "{hosts}, {top}: {drain:?}, {lasting:?}"
        );
    }
}

#[test]
fn a_host_that_joins_two_others_in_an_agents_pauses_is_not_blocked() {
    let (mut router, mut queue) = (Router::new(Format::Sflow), Vec::new());
    let turn = |now: i64| {
        let hosts = if now < 24_000 { 1..3 } else { 0..3 };
        queue.extend(hosts.flat_map(|host| [Item::single(now, host, 0); USUAL as usize]));
        let runs = !(FROM..30_000).contains(&now) || now % 320 == 0;
        let items = Vec::from_iter(queue.drain(..queue.len().min(48 * usize::from(runs))));
        let head = Head { uptime_ms: (router.uptime + now) as u32, ..router.head };
        runs.then(|| {
            router.count_sent(1);
            (now, encode(Format::Sflow, &head, &items))
        })
    };
    assert_eq!(block_of((500..45_000).step_by(TURN as usize).filter_map(turn).collect()), None);
}

#[test]
fn pauses_that_go_on_for_over_a_minute_equal_a_rhythm_whose_flood_is_blocked() {
    for hosts in [1, 2] {
        let [delay, _] = after_pauses(hosts, 12, 72_000);
        assert!(delay.is_some_and(|ms| (0..=3_000).contains(&ms)), "{hosts}: {delay:?}");
    }
}

/// The backlog of six seconds leaves in two.
#[test]
fn a_stalled_agents_drain_equals_a_flood_after_a_silence_which_waits_for_its_old_pace() {
    for hosts in [1, 3] {
        let traffic = |end: i64, again: i64| {
            move |now: i64| match now {
                FROM..16_000 => 0,
                _ if (16_000..end).contains(&now) || (again..again + 2_000).contains(&now) => 12,
                _ => USUAL,
            }
        };
        let flood = agent(hosts, 40_000, traffic(18_000, 40_000), |_| 1_000);
        assert!(
            agent(hosts, 40_000, |_| USUAL, |now| if (FROM..16_000).contains(&now) { 0 } else { 12 })
                == flood
        );
        assert_eq!(block_of(flood), None);
        let lasting = block_of(agent(hosts, 40_000, traffic(40_000, 40_000), |_| 1_000));
        assert!(lasting.is_some() && lasting.map(|at| at - 16_000) <= due(6_000, 3.0), "{lasting:?}");
        let later = block_of(agent(hosts, 40_000, traffic(18_000, 21_000), |_| 1_000));
        assert!(later.is_some_and(|at| at <= 24_000), "{later:?}");
    }
}

/// The agent is believed again, having run as long as it was silent at no more than its old pace. It is still behind.
#[test]
fn a_backlog_that_stays_hidden_equals_a_lost_one_and_a_later_flood_which_is_blocked() {
    let speed = |now: i64| match now {
        FROM..16_000 => 0,
        16_000..40_000 => USUAL,
        _ => 12,
    };
    let traffic = |now: i64| if (FROM..42_000).contains(&now) { speed(now) } else { USUAL };
    let flood = agent(1, 50_000, traffic, |_| 1_000);
    assert!(agent(1, 50_000, |_| USUAL, speed) == flood);
    assert!(block_of(flood).is_some_and(|at| (40_000..=43_000).contains(&at)));
}

/// The agent is so quiet that no sample was due in its stall, and a host's traffic begins just then.
#[test]
fn a_quiet_agents_stall_equals_an_idle_time_and_a_flood_which_is_blocked() {
    let quiet = |now: i64| i64::from(now % 1_500 == 500);
    let traffic = |now: i64| match now {
        ..9_600 => quiet(now),
        9_600..10_600 => 0,
        10_600..11_600 => 2 * USUAL,
        _ => USUAL,
    };
    let speed = |now: i64| if (9_600..10_600).contains(&now) { 0 } else { 2 * USUAL };
    let flood = agent(1, 20_000, traffic, |_| 1_000);
    assert!(agent(1, 20_000, |now| if now < 9_600 { quiet(now) } else { USUAL }, speed) == flood);
    assert!(block_of(flood).is_some());
}

/// The agent runs one turn in every thirty, and sends a thirtieth less than it takes. Its twin has that much less traffic, and
/// saves it up.
#[test]
fn an_agent_that_nearly_keeps_up_equals_one_with_slow_turns_whose_windows_are_partial_for_a_minute() {
    let in_turns = |most: i64| move |now: i64| if now < FROM || now / TURN % 30 == 19 { most } else { 0 };
    let thinner = |now: i64| if now >= FROM && now / TURN % 30 == 0 { 0 } else { USUAL };
    let saving = agent(1, 80_000, thinner, in_turns(1_000));
    assert!(agent(1, 80_000, |_| USUAL, in_turns(29 * USUAL)) == saving);
    let rig = play(saving);
    rig.assert_partial(10..70, "stalled");
    rig.assert_complete(73..77);
}

/// The traffic all but ceases for six seconds, or the agent is stopped and gets a few samples out. Then each sends much.
#[test]
fn a_stalled_agents_few_samples_equal_a_trickle_whose_flood_waits_unless_they_came_three_times() {
    let block_after = |drops: i64| {
        let speed = move |now: i64| match now {
            FROM..16_000 => i64::from(now % 700 == 0 && now > 15_400 - 700 * drops),
            _ => 12,
        };
        let backlog = 300 * USUAL - drops;
        let traffic = move |now: i64| match now {
            FROM..16_000 => speed(now),
            16_000.. => USUAL + (backlog - (now - 16_000) / TURN * 9).clamp(0, 9),
            _ => USUAL,
        };
        let flood = agent(1, 30_000, traffic, |_| 1_000);
        assert!(agent(1, 30_000, |_| USUAL, speed) == flood);
        block_of(flood)
    };
    assert_eq!(block_after(1), None);
    assert!(block_after(3).is_some_and(|at| at <= 19_000));
}

/// A router's packets pass at these `times` of its clock. From a moment on, that is `ahead` or its path is quicker.
fn router(times: &[i64], ahead: i64, quicker: i64) -> Export {
    let (mut router, mut waiting) = (Router::new(Format::Ipfix), times);
    let turn = |header: i64| {
        let ends = waiting.split_off(..waiting.partition_point(|time| *time <= header))?;
        let items = Vec::from_iter(ends.iter().map(|end| Item::single(0, 0, START + end)));
        let datagram = encode(Format::Ipfix, &Head { unix_ms: START + header, ..router.head }, &items);
        router.count_sent(items.len() as u32);
        let is_after = i64::from(header > 15_500);
        let (sent, delay) = (header - ahead * is_after, 91 - quicker * is_after);
        Some((sent + delay, datagram))
    };
    (500..25_000).step_by(100).filter_map(turn).collect()
}

/// A second at 1.5 times a limit seems to last 1.09 s, which chance may make of nine tenths.
#[test]
fn a_small_step_ahead_in_a_burst_equals_a_longer_and_weaker_one_which_is_judged_as_that() {
    let true_times = (0..225).map(|nth| 15_000 + nth * 1_000 / 225);
    let stamps = Vec::from_iter(true_times.map(|time| if time > 15_500 { time + 90 } else { time }));
    let weaker = router(&stamps, 0, 90);
    assert!(router(&stamps, 90, 0) == weaker);
    let (judged, _) = fullest(evidence(&play(weaker)));
    let (truth, _) = fullest(stamps.iter().map(|time| Evidence::exact(*time, *time, *time, 1)).collect());
    assert!(truth < 210.0 && (judged / truth - 1.0).abs() < 0.03, "{judged} for {truth}");
}
