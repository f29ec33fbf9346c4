//! What nodes read back from disk: summaries, minutes, plans, and a collector's templates, rates and routers.
//!
//! A collector's spool holds wire messages, which the `messages` target covers.
#![no_main]

use floodwall_exporters::{Exporters, Roster, Settings};
use floodwall_flow::{Datagram, Decoder};
use floodwall_fuzz::{START, prefixes, question, steps};
use floodwall_model::{Instant, Plan};
use floodwall_sketch::Summary;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut steps = steps(input);
    let Some((kind, stored)) = steps.next() else { return };
    match kind % 5 {
        0 => Summary::decode(stored).iter().for_each(question),
        1 => floodwall_archive::read_minute(0, stored).iter().for_each(question),
        2 => plan(stored),
        3 => decoder(stored, steps.map(|(_, datagram)| datagram)),
        _ => roster(stored),
    }
});

fn plan(stored: &[u8]) {
    let Ok(plan) = postcard::from_bytes::<Plan>(stored) else { return };
    for row in prefixes().into_iter().filter_map(|target| plan.customers.covering(target)) {
        plan.shard_of(plan.customers.row(row));
    }
}

fn roster(stored: &[u8]) {
    let Ok(roster) = postcard::from_bytes::<Roster>(stored) else { return };
    let mut exporters = Exporters::new(Settings::default(), Decoder::default(), Instant(0), START);
    exporters.inherit(&roster);
    for ms in [0, 3_000, 30_000] {
        exporters.handle_tick(Instant(ms * 1000), START.plus_ms(ms), &mut |_| {});
        while exporters.poll_verdict().is_some() {}
    }
    exporters.health();
}

fn decoder<'a>(stored: &[u8], datagrams: impl Iterator<Item = &'a [u8]>) {
    let Ok(mut decoder) = postcard::from_bytes::<Decoder>(stored) else { return };
    let mut out = Datagram::default();
    for datagram in datagrams {
        let _ = decoder.decode(([127, 0, 0, 1], 0).into(), datagram, &mut out);
    }
}
