//! Datagrams from a few sources, at any pace, through the decoder, the exporters and the sketcher.
#![no_main]

use std::net::SocketAddr;

use floodwall_exporters::{Batch, Exporters, Place, Settings};
use floodwall_flow::Decoder;
use floodwall_fuzz::{START, plans, sample, steps};
use floodwall_model::{Class, Instant};
use floodwall_sketch::{Sample, Sketcher};

const PAUSES_MS: [i64; 8] = [0, 1, 20, 100, 400, 1_000, 2_500, 20_000];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut exporters = Exporters::new(Settings::default(), Decoder::default(), Instant(0), START);
    let mut sketcher = Sketcher::new(plans());
    let mut count = |batch: &Batch| {
        assert!(!batch.records.is_empty() && batch.records.len() == batch.places.len());
        for (record, &Place { start, end, rate, .. }) in batch.iter() {
            assert!(start <= end && rate > 0);
            let class = Class::of(record.protocol, record.src_port, record.tcp_flags, record.later_fragment);
            let (dst, packets, bytes) = (record.dst, record.packets, record.bytes);
            let sample = Sample { class, start, end, packets, bytes, rate, ..sample(dst) };
            sketcher.add(&sample);
        }
    };
    let mut now = 0;
    for (control, payload) in steps(input).take(40).chain([(0xc0, &[][..]); 2]) {
        let source = SocketAddr::from(([127, 0, 0, 1 + (control & 1)], u16::from(control >> 1 & 3)));
        now += PAUSES_MS[usize::from(control >> 5)];
        let _ = exporters.handle_datagram(source, payload, Instant(now * 1000), &mut count);
        if control & 8 == 0 {
            exporters.handle_tick(Instant(now * 1000), START.plus_ms(now), &mut count);
            while exporters.poll_verdict().is_some() {}
            assert!(exporters.seen_through() <= START.plus_ms(now));
        }
    }
    exporters.health();
    assert!(sketcher.take_all().iter().all(|(_, sketch)| sketch.is_sound()));
    let saved = postcard::to_stdvec(exporters.decoder()).unwrap();
    let restored: Decoder = postcard::from_bytes(&saved).expect("what was saved can be read");
    // Those of routers that share a socket, or have been replaced, are not saved.
    assert!(restored.templates() <= exporters.decoder().templates());
    assert_eq!(postcard::to_stdvec(&restored).unwrap(), saved);
});
