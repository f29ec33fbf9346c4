//! Frames as a peer sends them, or as a collector's spool holds them. Those for a replica are given to one.
#![no_main]

use floodwall_aggregator::{Metrics, Now, Replica};
use floodwall_fuzz::{START, plans, prefixes, steps};
use floodwall_model::{Epoch, Filter, Instant};
use floodwall_wire::Message;
use floodwall_wire::query::Request;

const PAUSES_MS: [i64; 4] = [0, 100, 900, 3_000];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut now = Now { instant: Instant(0), time: START };
    let mut replica = Replica::new("a".into(), 0, plans(), Metrics::default(), now);
    let filter = Filter::dropping("rule".into(), prefixes()[1]);
    replica.handle_rules(1, [&filter].into_iter());
    for (control, frame) in steps(input).take(12) {
        let collector = &["x", "y"][usize::from(control & 1)].into();
        match postcard::from_bytes(frame) {
            Ok(Message::Delta(delta)) => replica.handle_delta(collector, *delta, now),
            Ok(Message::Alarm(alarm)) => replica.handle_alarm(collector, alarm, now),
            Ok(Message::Replica(exchange)) => replica.handle_sibling(&"b".into(), exchange, now),
            Ok(Message::Query(query)) => match query.request {
                Request::Window(epoch, _) => ask_for_window(&mut replica, epoch, now),
                Request::Standing(epoch) => drop(replica.standing(epoch, now)),
                Request::MarkReplicated(epoch, edition) => drop(replica.mark_replicated(epoch, edition, now)),
                _ => drop(replica.latest(now)),
            },
            Ok(other) => drop(postcard::to_stdvec(&other).expect("what was decoded can be encoded")),
            Err(_) => {}
        }
        let pause = PAUSES_MS[usize::from(control >> 6)];
        now = Now { instant: Instant(now.instant.0 + pause * 1000), time: now.time.plus_ms(pause) };
        replica.detect(now);
        replica.handle_tick(now);
        while replica.poll_output().is_some() {}
    }
    ask_for_window(&mut replica, START.epoch(), now);
});

fn ask_for_window(replica: &mut Replica, epoch: Epoch, now: Now) {
    if let Ok((_, counts)) = replica.window(epoch, now) {
        counts.sum();
    }
}
