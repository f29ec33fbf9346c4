//! What one shard of a tier-1 costs a replica's detector, with no sockets: `many_routers [SECONDS]`.
//!
//! Two thousand routers of four sampling rates export to 200 collectors. A third of them export to two, and a tenth have flow
//! caches, each with a slack of its own. A thousand hosts run at 70% of their limits, so they are watched and cross by chance.
//! Nothing else is sent, since `steady` shows what cold traffic costs.

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use floodwall_alarm::{Detector, Forwarder};
use floodwall_model::{Class, Instant, Slack};
use floodwall_sketch::Sample;
use floodwall_wire::alarm::Alarm;

use self::common::{START, TICK_MS, plans, row, sample, timed};

mod common;

const ROUTERS: usize = 2000;
const COLLECTORS: usize = 200;
const HOSTS: u32 = 1000;
/// In thousands of packets a second.
const LIMIT: u64 = 200;
const RATES: [u32; 4] = [250, 1000, 2000, 4000];

fn main() {
    let seconds: i64 = std::env::args().nth(1).map_or(40, |text| text.parse().unwrap());
    let host = |n: u32| IpAddr::from(Ipv4Addr::from_bits((10 << 24) + (n << 8)));
    let plans = plans((0..HOSTS).map(|n| row(host(n).into(), [LIMIT; 3])).collect(), 1);
    let mut forwarders: Vec<_> =
        (0..COLLECTORS as u64).map(|seed| Forwarder::new(plans.clone(), seed, START)).collect();
    let (mut detector, mut random) = (Detector::new(plans, START), fastrand::Rng::with_seed(1));
    let packets = 700.0 * LIMIT as f64 * f64::from(HOSTS) / ROUTERS as f64 * TICK_MS as f64 / 1000.0;
    let mut all = Duration::ZERO;
    println!("second; ms in taking alarms and in polling; sums; watched; crossings");
    for second in 0..seconds {
        let (mut spent, mut sums, mut crossings) = ([Duration::ZERO; 2], 0, 0);
        for ms in (second * 1000..(second + 1) * 1000).step_by(TICK_MS as usize) {
            let now = START.plus_ms(ms + TICK_MS);
            detector.handle_time(now);
            for router in 0..ROUTERS {
                let rate = RATES[router / 10 % RATES.len()];
                let early_ms = if router.is_multiple_of(10) { 50 + router as u16 } else { 0 };
                let slack = Slack { early_ms, ..Slack::NONE };
                let count = (packets / f64::from(rate) + random.f64()) as usize;
                let draw = |_| {
                    let (host, at) = (host(random.u32(..HOSTS)), now.plus_ms(-random.i64(1..=TICK_MS)));
                    Sample { rate, slack, ..sample(host, Class::Tcp, at) }
                };
                let samples: Vec<_> = (0..count).map(draw).collect();
                for copy in 0..=usize::from(router.is_multiple_of(3)) {
                    let forwarder = &mut forwarders[(router / 10 + copy) % COLLECTORS];
                    forwarder.begin(router as u64, now, now);
                    samples.iter().for_each(|sample| forwarder.add(sample));
                }
            }
            for (collector, forwarder) in (0..).zip(&mut forwarders) {
                forwarder.poll_alarms(Instant(ms * 1000), now, |_, alarm| {
                    let frame = postcard::to_stdvec(&alarm).unwrap();
                    let alarm: Alarm = postcard::from_bytes(&frame).unwrap();
                    let answered = alarm.answered.first().map(|(_, number)| *number);
                    timed(&mut spent[0], || detector.handle_alarm(collector, &alarm, answered));
                    sums += alarm.sum_count();
                });
            }
            crossings += timed(&mut spent[1], || detector.poll_crossings()).len();
            if let Some(watch) = detector.poll_watch() {
                forwarders.iter_mut().for_each(|it| it.handle_watch(&"0".to_string().into(), &watch));
            }
        }
        all += spent[0] + spent[1];
        println!(
            "{second:2} {:4?} {sums} {} {crossings}",
            spent.map(|it| it.as_millis()),
            detector.watched()
        );
    }
    println!("{} ms in all", all.as_millis());
}
