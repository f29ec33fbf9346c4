//! What tracking exporters adds to the cost of decoding, for each record. Run with `cargo bench`.

#[path = "../tests/routers/wire.rs"]
mod wire;

use std::hint::black_box;
use std::net::SocketAddr;

use floodwall_exporters::{Exporters, Flows, Settings};
use floodwall_flow::{Datagram, Decoder, Format};
use floodwall_model::{Instant, Time};
use wire::{Head, Item, encode};

const START: i64 = 1_800_000_000_000;
const RECORDS: u32 = 30;
/// The first seconds, in which clocks settle, are not timed.
const SECONDS: std::ops::Range<i64> = 3..8;

/// The datagrams of one 20 ms tick, each with its source and the microsecond at which it arrives.
fn tick(format: Format, routers: u32, per_tick: u32, tick: i64) -> Vec<(SocketAddr, i64, Vec<u8>)> {
    let datagram = |index: u32| {
        let (number, micros) =
            (tick as u32 * per_tick + index, tick * 20_000 + i64::from(index * 20_000 / per_tick));
        let (router, sent, now) = (number % routers, number / routers, micros / 1000 + 5_000);
        let sequence =
            if matches!(format, Format::NetflowV5 | Format::Ipfix) { sent * RECORDS } else { sent };
        let (unix_ms, uptime_ms) = (START + now - 5_000, now as u32);
        let head = Head { sequence, unix_ms, uptime_ms, rate: 1000, template: sent == 0, ..Head::default() };
        let end = if format == Format::Ipfix { unix_ms } else { now };
        // Flows end over the last few milliseconds, and a tenth of them have lasted up to a second.
        let items = std::array::from_fn::<_, { RECORDS as usize }, _>(|record| {
            let end = end - (RECORDS as i64 - record as i64) / 4;
            let length = if record % 10 == 3 { (i64::from(number) * 37 + record as i64) % 1000 } else { 0 };
            Item {
                number,
                start: end - length,
                end,
                input: 1,
                egress: false,
                host: record as u64,
                packets: 1,
            }
        });
        (([127, 1, (router >> 8) as u8, router as u8], 4000).into(), micros, encode(format, &head, &items))
    };
    (0..per_tick).map(datagram).collect()
}

/// A number among the arguments runs only the load with that many routers.
fn main() {
    let only = std::env::args().find_map(|argument| argument.parse::<u32>().ok());
    println!("format      routers  records/s  decode ns  decode and track ns");
    for format in [Format::NetflowV5, Format::NetflowV9, Format::Ipfix, Format::Sflow] {
        for (routers, per_tick) in
            [(7, 134), (400, 6_667)].into_iter().filter(|load| only.is_none_or(|only| only == load.0))
        {
            let mut exporters =
                Exporters::new(Settings::default(), Decoder::default(), Instant(0), Time(START));
            let (mut decoder, mut decoded) = (Decoder::default(), Datagram::default());
            let (mut alone, mut tracked) = (0, 0);
            for number in 0..SECONDS.end * 50 {
                let datagrams = tick(format, routers, per_tick, number);
                let began = std::time::Instant::now();
                for (source, _, payload) in &datagrams {
                    decoder.decode(*source, payload, &mut decoded).unwrap();
                    black_box(&decoded);
                }
                let between = std::time::Instant::now();
                let mut count = |flows: &Flows<'_>| _ = black_box(flows);
                for (source, micros, payload) in &datagrams {
                    exporters.handle_datagram(*source, payload, Instant(*micros), &mut count).unwrap();
                }
                let end = (number + 1) * 20;
                exporters.handle_tick(Instant(end * 1000), Time(START + end), &mut count);
                while exporters.poll_verdict().is_some() {}
                if number >= SECONDS.start * 50 {
                    alone += (between - began).as_nanos();
                    tracked += between.elapsed().as_nanos();
                }
            }
            let rate = per_tick * RECORDS * 50;
            let each = |nanos| nanos as f64 / f64::from(rate) / (SECONDS.end - SECONDS.start) as f64;
            println!(
                "{:11} {routers:7} {rate:10} {:10.1} {:20.1}",
                format.name(),
                each(alone),
                each(tracked)
            );
        }
    }
}
