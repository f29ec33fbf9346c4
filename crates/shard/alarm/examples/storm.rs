//! What a storm costs the alarm lane, with no sockets: `storm [VICTIMS [BUDGET]]`.
//!
//! Sixty collectors with seven routers each feed one replica. Each victim has 20 samples a second of its own, and from the
//! fifth second a flood at twice a limit of 100. So many of them get a rule as the budget allows, and are read each second.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use floodwall_alarm::{Detector, Forwarder};
use floodwall_model::{Class, Instant};
use floodwall_wire::alarm::Alarm;
use ipnet::IpNet;

use self::common::{START, TICK_MS, plans, row, sample, timed};

mod common;

fn main() {
    let argument = |at, default: u32| std::env::args().nth(at).map_or(default, |text| text.parse().unwrap());
    let (victims, budget) = (argument(1, 10_000), argument(2, 3000) as usize);
    let row = |n: u32| {
        row(IpNet::new_assert(Ipv4Addr::from_bits((10 << 24) + (n << 9)).into(), 23), [100, 500, 1000])
    };
    let (plans, mut random) = (plans((0..=victims / 10).map(row).collect(), 1), fastrand::Rng::with_seed(1));
    let mut forwarders: Vec<_> = (0..60).map(|seed| Forwarder::new(plans.clone(), seed, START)).collect();
    let (mut detector, mut rules, mut proved) =
        (Detector::new(plans, START), BTreeMap::new(), BTreeMap::new());
    println!("second, and ms in: collectors, taking alarms in, judging, reading; alarms' MB; proved so far");
    for second in 0..16 {
        let (mut spent, mut bytes) = ([Duration::ZERO; 4], 0);
        for ms in (second * 1000..(second + 1) * 1000).step_by(TICK_MS as usize) {
            let (now, each) = (START.plus_ms(ms + TICK_MS), if second < 4 { 20 } else { 220 });
            detector.handle_time(now);
            for (collector, forwarder) in (0..).zip(&mut forwarders) {
                let mut frames = Vec::new();
                let mut draw = |_| {
                    let (n, at) = (random.u32(..victims), now.plus_ms(-random.i64(1..=TICK_MS)));
                    let dst = Ipv4Addr::from_bits((10 << 24) + ((n / 10) << 9) + n % 10 * 51).into();
                    let class = if random.u32(..each) < 20 { Class::Tcp } else { Class::Udp };
                    sample(dst, class, at)
                };
                let samples: Vec<_> = (0..victims * each / 20 / 60).map(&mut draw).collect();
                timed(&mut spent[0], || {
                    for (router, samples) in (0..).zip(samples.chunks(samples.len().div_ceil(7).max(1))) {
                        forwarder.begin(u64::from(collector) * 7 + router, now, now);
                        samples.iter().for_each(|sample| forwarder.add(sample));
                    }
                    let send = |_, alarm| frames.push(postcard::to_stdvec(&alarm).unwrap());
                    forwarder.poll_alarms(Instant(ms * 1000), now, send);
                });
                for frame in frames {
                    bytes += frame.len();
                    timed(&mut spent[1], || {
                        let alarm: Alarm = postcard::from_bytes(&frame).unwrap();
                        detector.handle_alarm(collector, &alarm, alarm.answered.first().map(|(_, it)| *it));
                    });
                }
            }
            timed(&mut spent[2], || {
                for _ in 0..200 {
                    for crossing in detector.poll_crossings() {
                        proved.insert(crossing.target, ());
                        rules.extend((rules.len() < budget).then_some((crossing.target, crossing.classes)));
                    }
                }
                if ms % 200 == 0 {
                    detector.set_read(rules.keys().copied().collect());
                    detector.set_rules(&rules);
                }
            });
            if let Some(watch) = detector.poll_watch() {
                timed(&mut spent[0], || {
                    forwarders.iter_mut().for_each(|it| it.handle_watch(&"0".into(), &watch))
                });
            }
        }
        let read =
            |target: &IpNet| _ = std::hint::black_box(detector.reading(*target, START.epoch() + second - 2));
        timed(&mut spent[3], || rules.keys().for_each(read));
        println!(
            "{second:2} {:5?} {:5.1} {}",
            spent.map(|it| it.as_millis()),
            bytes as f64 / 1e6,
            proved.len()
        );
    }
}
