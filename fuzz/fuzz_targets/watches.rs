//! Watches with any values, from two replicas, through a forwarder that has traffic. No packet may be in two sums.
#![no_main]

use std::net::IpAddr;

use floodwall_alarm::Forwarder;
use floodwall_fuzz::{START, plans, sample, steps};
use floodwall_model::{Instant, NodeName};
use floodwall_sketch::Sample;
use floodwall_wire::alarm::{Alarm, Watch};

const PAUSES_MS: [i64; 8] = [0, 0, 10, 100, 400, 1_000, 2_500, 31_000];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut forwarder = Forwarder::new(plans(), 1, START);
    let (mut ms, mut unsent) = (0, 0);
    for (control, bytes) in steps(input).take(40) {
        let (replica, now) = (NodeName::from(["a", "b"][usize::from(control & 1)]), START.plus_ms(ms));
        match control >> 1 & 3 {
            0 => postcard::from_bytes::<Watch>(bytes)
                .iter()
                .for_each(|it| forwarder.handle_watch(&replica, it)),
            1 => forwarder.handle_lost(&replica, Instant(ms * 1000)),
            _ => {
                let Ok((dst, packets, rate, [delay, start, end])) =
                    postcard::from_bytes::<(IpAddr, u16, u32, [i32; 3])>(bytes)
                else {
                    continue;
                };
                let [sent, start, end] = [delay, start, end].map(|ago| now.plus_ms(-i64::from(ago)));
                forwarder.begin((control & 1).into(), sent, now);
                forwarder.add(&Sample { start, end, packets: packets.into(), rate, ..sample(dst) });
                unsent += u64::from(packets);
            }
        }
        ms += PAUSES_MS[usize::from(control >> 5)];
        if control & 8 == 0 {
            forwarder.poll_alarms(Instant(ms * 1000), START.plus_ms(ms), |_, alarm| {
                unsent = unsent.checked_sub(exact_packets(&alarm)).expect("no more is sent than was added");
            });
        }
    }
});

fn exact_packets(alarm: &Alarm) -> u64 {
    let sums = alarm.runs.iter().map(|run| &run.sums);
    sums.flat_map(|sums| sums.v4.iter().map(|sum| sum.packets).chain(sums.v6.iter().map(|sum| sum.packets)))
        .sum()
}
