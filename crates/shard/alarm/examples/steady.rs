//! What ordinary traffic costs the alarm lane for each record, with no sockets: `steady [SECONDS]`.
//!
//! Sixty collectors take turns, so that each tick starts with cold caches, and feed one replica of each of four shards.
//! Twelve million records a second go by Zipf to two million hosts of 5,000 customers. A limit is worth 100 records, and a
//! host that is too busy for that has a row of its own.

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use floodwall_alarm::{Detector, Forwarder};
use floodwall_model::{Class, Instant};
use floodwall_wire::alarm::Alarm;

use self::common::{START, TICK_MS, plans, row, sample, timed};

mod common;

const HOSTS: f64 = 2e6;
const RECORDS: f64 = 12e6;

fn main() {
    let seconds: i64 = std::env::args().nth(1).map_or(16, |text| text.parse().unwrap());
    let host =
        |rank: u64| IpAddr::from(Ipv4Addr::from_bits((10 << 24) + (rank * 1_000_003 % (5000 << 9)) as u32));
    let busy =
        (1..).map(|rank| (rank, RECORDS / HOSTS.ln() / rank as f64)).take_while(|(_, rate)| *rate > 35.0);
    let own = busy.map(|(rank, rate)| row(host(rank).into(), [(rate / 0.65 + 8.0 * rate.sqrt()) as u64; 3]));
    let wide = |n: u32| {
        row(
            ipnet::IpNet::new_assert(Ipv4Addr::from_bits((10 << 24) + (n << 9)).into(), 23),
            [100, 1300, 3500],
        )
    };
    let (plans, mut random) =
        (plans(own.chain((0..5000).map(wide)).collect(), 4), fastrand::Rng::with_seed(1));
    let mut forwarders: Vec<_> = (0..60).map(|seed| Forwarder::new(plans.clone(), seed, START)).collect();
    let mut detectors = [(); 4].map(|()| Detector::new(plans.clone(), START));
    let hosts: Vec<_> = (0..1 << 22).map(|_| host(HOSTS.powf(random.f64()) as u64)).collect();
    let (mut hosts, each_datagram) = (hosts.iter().cycle(), 25);
    println!(
        "second; ns a record in the collectors and in one replica; bytes, signs and sums a record; watched"
    );
    for second in 0..seconds {
        let (mut spent, mut counts) = ([Duration::ZERO; 2], [0; 3]);
        for ms in (second * 1000..(second + 1) * 1000).step_by(TICK_MS as usize) {
            let now = START.plus_ms(ms + TICK_MS);
            detectors.iter_mut().for_each(|detector| detector.handle_time(now));
            for (collector, forwarder) in (0..).zip(&mut forwarders) {
                let mut frames = Vec::new();
                let draw = |host: &IpAddr| sample(*host, Class::Tcp, now.plus_ms(-random.i64(1..=TICK_MS)));
                let samples: Vec<_> = hosts.by_ref().take(RECORDS as usize / 20 / 60).map(draw).collect();
                timed(&mut spent[0], || {
                    for (nth, samples) in (0..).zip(samples.chunks(each_datagram)) {
                        forwarder.begin(u64::from(collector) * 7 + nth % 7, now, now);
                        samples.iter().for_each(|sample| forwarder.add(sample));
                    }
                    let send = |shard, alarm| frames.push((shard, postcard::to_stdvec(&alarm).unwrap()));
                    forwarder.poll_alarms(Instant(ms * 1000), now, send);
                });
                for (shard, frame) in frames {
                    timed(&mut spent[1], || {
                        let alarm: Alarm = postcard::from_bytes(&frame).unwrap();
                        let answered = alarm.answered.first().map(|(_, number)| *number);
                        detectors[usize::from(shard)].handle_alarm(collector, &alarm, answered);
                        counts = [
                            counts[0] + frame.len(),
                            counts[1] + alarm.sign_count(),
                            counts[2] + alarm.sum_count(),
                        ];
                    });
                }
            }
            for (shard, detector) in detectors.iter_mut().enumerate() {
                assert!(timed(&mut spent[1], || detector.poll_crossings()).is_empty());
                if let Some(watch) = detector.poll_watch() {
                    forwarders.iter_mut().for_each(|it| it.handle_watch(&shard.to_string().into(), &watch));
                }
            }
        }
        let (spent, counts) =
            (spent.map(|it| it.as_nanos() as f64 / RECORDS), counts.map(|it| it as f64 / RECORDS));
        println!(
            "{second:2} {spent:5.1?} {counts:.3?} {}",
            detectors.iter().map(Detector::watched).sum::<usize>()
        );
    }
}
