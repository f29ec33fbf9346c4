//! A router that exports to two collectors, of which the second has been told that its copy is spare.

use std::net::IpAddr;
use std::ops::Range;

use floodwall_model::Class::{Icmp, Udp};
use floodwall_model::{Class, Epoch};

use floodwall_wire::alarm::{Alarm, Sign};
use floodwall_wire::dual::{Clues, Stretch};

use crate::rig::*;

fn paired() -> Shard {
    let mut shard = shard();
    shard.forwarders[1].handle_spares(&"a".into(), vec![0]);
    shard
}

fn export(
    shard: &mut Shard,
    to: Range<usize>,
    (hosts, class): (&[IpAddr], Class),
    rate: i64,
    during: Range<i64>,
) {
    for n in 0..(during.end - during.start) * rate / 1000 {
        let at = START.plus_ms(during.start + n * 1000 / rate);
        let sample = sample(hosts[n as usize % hosts.len()], class, at);
        shard.copies.extend(to.clone().map(|collector| (at, collector, at, sample)));
    }
}

/// The samples that are read in a second, unless it is muted.
fn read(shard: &Shard, target: &str, second: Epoch) -> Result<u64, u64> {
    let (target, epoch) = (target.parse().unwrap(), START.epoch() + second);
    let seen = shard.detector.reading(target, epoch).in_second;
    let samples = seen.iter().map(|(_, volume)| volume.packets).sum::<u64>() / u64::from(RATE);
    if shard.detector.is_muted(target, epoch) { Err(samples) } else { Ok(samples) }
}

#[test]
fn traffic_at_half_of_its_limit_is_not_watched_for_its_second_copy() {
    let mut shard = paired();
    export(&mut shard, 0..2, (&hosts("10.1.2.0/24"), Udp), 550, 0..5000);
    assert!(shard.play().is_empty() && shard.sums == 0, "{} sums", shard.sums);
}

#[test]
fn a_flood_that_only_the_spare_copy_has_is_found() {
    let mut shard = paired();
    export(&mut shard, 1..2, (&victim(), Udp), 200, 1000..3000);
    assert_eq!(targets(&shard.play_until(2000)), ["10.1.2.3/32"]);
}

#[test]
fn a_blocked_flood_goes_as_totals_and_each_second_is_read_once_and_what_is_new_is_found() {
    let mut shard = paired();
    shard.watch_ms[1] = 150;
    export(&mut shard, 0..2, (&hosts("10.1.2.0/24"), Udp), 4000, 0..14_000);
    export(&mut shard, 0..2, (&victim(), Udp), 200, 8000..10_000);
    export(&mut shard, 0..2, (&hosts("10.1.2.0/24"), Icmp), 4000, 12_000..14_000);
    shard.play_until(4000);
    let sums = shard.sums;
    shard.play_until(8000);
    assert_eq!(shard.sums, sums);
    assert_eq!([0, 1, 2, 3, 4, 5].map(|second| read(&shard, "10.1.2.0/24", second)), [Ok(4000); 6]);
    assert_eq!(targets(&shard.play_until(9000)), ["10.1.2.3/32"]);
    assert!(shard.play_until(13_000).iter().any(|crossing| crossing.classes.contains(Icmp)));
}

#[test]
fn totals_that_may_hold_a_second_copy_are_not_read_and_their_seconds_are_muted() {
    let mut shard = paired();
    export(&mut shard, 0..2, (&victim(), Udp), 4000, 0..12_000);
    shard.play_until(6300);
    shard.forwarders[1].handle_spares(&"a".into(), Vec::new());
    shard.detector.handle_doubled(1, START.plus_ms(6320));
    shard.play_until(6600);
    shard.forwarders[1].handle_spares(&"a".into(), vec![0]);
    shard.detector.handle_doubled(1, START.plus_ms(6620));
    shard.play_until(10_500);
    assert_eq!([3, 6, 8].map(|second| read(&shard, "10.1.2.3/32", second)), [Ok(4000), Err(4000), Ok(4000)]);
}

#[test]
fn when_the_counted_copy_stops_a_burst_is_found_in_the_spare_and_the_seconds_that_no_total_has_are_muted() {
    let mut shard = paired();
    export(&mut shard, 0..1, (&victim(), Udp), 4000, 0..6000);
    export(&mut shard, 1..2, (&victim(), Udp), 4000, 0..12_000);
    export(&mut shard, 1..2, (&hosts("10.1.9.9/32"), Udp), 150, 6000..7000);
    assert_eq!(targets(&shard.play_until(7500)), ["10.1.2.3/32", "10.1.9.9/32"]);
    shard.detector.handle_lacking_totals(START.epoch() + 6..START.epoch() + 8);
    shard.detector.count_spare_signs(1);
    shard.forwarders[1].handle_spares(&"a".into(), Vec::new());
    assert!(shard.play_until(10_500).is_empty());
    assert_eq!([5, 6, 8].map(|second| read(&shard, "10.1.2.3/32", second)), [Ok(4000), Err(0), Ok(4000)]);
}

#[test]
fn a_busy_collectors_first_signs_count_by_half_if_all_of_its_routers_have_another_copy() {
    let watched = |is_doubled: bool| {
        let (mut detector, mut alarm) = (shard().detector, Alarm { read_at: START, ..Alarm::default() });
        // A hundred hosts have twice their limit for a quarter of a second.
        for host in (0..6400).map(|nth| [10, 1, 2, (nth / 64) as u8]) {
            alarm.signs.0.push(Sign {
                host,
                quarter: (START.0 / 250) as u16,
                weights: [5, 0, 0],
                row_length: 0,
            });
        }
        alarm.clues.push(Clues {
            source: 0,
            exporter: victim()[0],
            sent: Stretch { from: START, to: START },
            is_new: true,
            group: None,
            clock_offset: 0,
            machine: Default::default(),
            numbers: [0; 2],
            records: Default::default(),
            numbered: None,
            datagram: None,
            run: None,
            series: Default::default(),
            singles: Default::default(),
            trail: Vec::new(),
        });
        detector.handle_time(START);
        detector.handle_alarm(0, &alarm, None);
        detector.handle_time(START.plus_ms(200));
        if is_doubled {
            detector.handle_all_doubled(0);
        }
        detector.poll_crossings();
        detector.watched()
    };
    assert_eq!([false, true].map(watched), [100, 0]);
}
