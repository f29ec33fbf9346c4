//! Adds sound inputs to `corpus/`. Standard input may hold one exporter's datagrams, a line of hex each.

use std::hash::{DefaultHasher, Hash, Hasher};

use floodwall_alarm::Forwarder;
use floodwall_flow::{Datagram, Decoder};
use floodwall_fuzz::{START, plans, prefixes, sample};
use floodwall_model::{ClassSet, Instant};
use floodwall_sketch::{Sketch, Sketcher, Summary};
use floodwall_wire::Message;
use floodwall_wire::alarm::{Alarm, Watch};
use floodwall_wire::delta::{Close, Delta};
use floodwall_wire::dual::{Exports, Parcel, Stretch};
use floodwall_wire::replica::{Beat, Exchange, WindowCopy};

fn main() {
    let lines = std::io::stdin().lines().take(8).map(Result::unwrap);
    let datagrams: Vec<_> = lines.map(|line| unhex(&line)).collect();
    write("flows", datagrams.iter().map(|datagram| (0x80, datagram.clone())));
    let mut decoder = Decoder::default();
    for datagram in &datagrams {
        let _ = decoder.decode(([127, 0, 0, 1], 0).into(), datagram, &mut Datagram::default());
    }
    let saved = postcard::to_stdvec(&decoder).unwrap();
    write("stored", [saved].into_iter().chain(datagrams.last().cloned()).map(|bytes| (3, bytes)));

    let sketch = sketch();
    let summary = Summary::of(plans().newest(), &sketch, None).encode();
    write("sketches", [(0, postcard::to_stdvec(&sketch).unwrap())]);
    write("stored", [(0, summary.to_vec())]);
    write("stored", [(2, postcard::to_stdvec(plans().newest()).unwrap())]);
    // Format 1, start 0, ten empty fields, then the summary as a zstd frame of one raw block.
    let size = (summary.len() as u32) << 3 | 1;
    let frame = [&[0x28, 0xb5, 0x2f, 0xfd, 0, 0][..], &size.to_le_bytes()[..3], &summary].concat();
    write("stored", [(1, [&[1][..], &[0; 10], &postcard::to_stdvec(&frame).unwrap()].concat())]);

    write("alarms", alarms().iter().map(|alarm| (0x68, postcard::to_stdvec(alarm).unwrap())));
    let records = prefixes().map(|prefix| postcard::to_stdvec(&(prefix.broadcast(), 9u16, 10u32, [0; 3])));
    let records = records.map(|record| (0x44, record.unwrap()));
    let watches = [0x40, 0x41].map(|control| (control, postcard::to_stdvec(&watch()).unwrap()));
    write("watches", [&records[..], &watches, &records].concat());

    let beat = Beat {
        caught_up: true,
        remembers_from: 0,
        complete: Default::default(),
        replicated: Default::default(),
        silent: Vec::new(),
        windows: vec![(START.epoch(), None)],
        ..Beat::default()
    };
    let copy = WindowCopy {
        complete: true,
        settled: true,
        revised: false,
        edition: 0,
        streams: Vec::new(),
        sources: Default::default(),
    };
    let messages = [
        Message::Replica(Exchange::Beat(beat.into())),
        Message::Replica(Exchange::Window(START.epoch(), Some((copy, sketch.clone()).into()))),
        Message::Delta(delta(sketch.clone()).into()),
        Message::Delta(delta(sketch).into()),
        Message::Alarm(alarms()[0].clone()),
        Message::Alarm(alarms()[1].clone()),
    ];
    write("messages", (0x80..).zip(messages.map(|message| postcard::to_stdvec(&message).unwrap())));
}

fn watch() -> Watch {
    let hosts = prefixes().map(|prefix| prefix.broadcast().into());
    let totalled = vec![(hosts[0], ClassSet::ALL)];
    let start = hosts.into_iter().chain(prefixes()).map(|prefix| (prefix, START)).collect();
    Watch { number: 1, replaces: true, start, totalled, ..Watch::default() }
}

/// Signs of a flood in each row, and then its sums.
fn alarms() -> Vec<Alarm> {
    let (mut forwarder, mut alarms) = (Forwarder::new(plans(), 1, START), Vec::new());
    for tick in 0..3 {
        forwarder.begin(1, START, START);
        prefixes().iter().for_each(|prefix| forwarder.add(&sample(prefix.broadcast())));
        forwarder.poll_alarms(Instant(tick), START, |_, alarm| alarms.push(alarm));
        ["a", "b"].into_iter().for_each(|replica| forwarder.handle_watch(&replica.into(), &watch()));
    }
    alarms
}

fn sketch() -> Sketch {
    let mut sketcher = Sketcher::new(plans());
    prefixes().iter().for_each(|prefix| sketcher.add(&sample(prefix.broadcast())));
    sketcher.take_all().remove(0).1
}

fn delta(sketch: Sketch) -> Delta {
    let parcel = Parcel {
        source: 1,
        exporter: [127, 0, 0, 1].into(),
        since: START,
        sent: Stretch { from: START, to: START },
        prints: vec![1, 2, 3],
        sketches: vec![sketch.clone()],
    };
    Delta {
        incarnation: 1,
        sequence: 0,
        kept: Default::default(),
        read_at: START,
        first_window: START.epoch(),
        seen_through: START,
        closes: vec![Close {
            precision_ms: 0,
            epoch: START.epoch(),
            plan: 1,
            total: sketch.total,
            gaps: Vec::new(),
            is_never_whole: false,
        }],
        sketches: vec![sketch],
        exports: Exports { parcels: vec![parcel], ..Exports::default() },
        sketched_through: START.epoch(),
        closed_through: START.epoch(),
        outlook: Vec::new(),
        attributions: Vec::new(),
        groups: Default::default(),
    }
}

fn unhex(line: &str) -> Vec<u8> {
    (1..line.len()).step_by(2).filter_map(|at| u8::from_str_radix(&line[at - 1..=at], 16).ok()).collect()
}

fn write(target: &str, steps: impl IntoIterator<Item = (u8, Vec<u8>)>) {
    let step = |(control, payload): (u8, Vec<u8>)| {
        [&[control][..], &(payload.len() as u16).to_be_bytes(), &payload].concat()
    };
    let input: Vec<u8> = steps.into_iter().flat_map(step).collect();
    let mut name = DefaultHasher::new();
    input.hash(&mut name);
    std::fs::create_dir_all(format!("corpus/{target}")).unwrap();
    std::fs::write(format!("corpus/{target}/{:016x}", name.finish()), input).unwrap();
}
