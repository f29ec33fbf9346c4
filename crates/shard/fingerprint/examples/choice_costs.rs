//! Times the first choice of matches for some floods on a web server, on as many samples as a search takes.

use std::net::Ipv4Addr;
use std::ops::RangeInclusive;
use std::time::Instant;

use floodwall_fingerprint::{Follower, Scope};
use floodwall_model::{Class, ClassLimit, ClassSet, Fragment, Headers, Limit, Portion, Time};
use rand::prelude::*;

/// A protocol, its flags, and the ranges of its destination ports and its lengths.
type Kind = (u8, u8, RangeInclusive<u16>, RangeInclusive<u16>);

const WEB: [Kind; 4] = [
    (6, 0x10, 443..=443, 40..=64),
    (6, 0x18, 443..=443, 70..=700),
    (17, 0, 443..=443, 53..=95),
    (17, 0, 443..=443, 96..=1380),
];

/// So many samples of a mix, which add up to `pps`.
fn draw(mix: &[Kind], count: usize, pps: f32, random: &mut StdRng) -> Vec<Portion> {
    let each = (0..count).map(|_| {
        let (protocol, flags, ports, lengths) = mix.choose(random).expect("no mix is empty").clone();
        let (class, length, has_ports) =
            (Class::of(protocol, 1024, flags, false), random.random_range(lengths), protocol != 47);
        let headers = Headers {
            protocol: Some(class.protocol()),
            src: Some(Ipv4Addr::from_bits(random.random()).into()),
            src_port: has_ports.then(|| random.random_range(1024..=65535)),
            dst_port: has_ports.then(|| random.random_range(ports)),
            length: Some(length),
            tcp_flags: (protocol == 6).then_some(flags),
            fragment: Fragment::No,
            ..Headers::default()
        };
        Portion {
            shape: headers.into(),
            class,
            samples: 1,
            amounts: [1.0, length.into()].map(|it| it * pps / count as f32),
        }
    });
    each.collect()
}

fn main() {
    let floods: [(&str, &[Kind]); 4] = [
        ("one length", &[(17, 0, 443..=443, 1052..=1052)]),
        ("random UDP", &[(17, 0, 1..=65535, 28..=1500)]),
        (
            "three vectors",
            &[(17, 0, 443..=443, 1052..=1052), (6, 0x14, 443..=443, 40..=40), (47, 0, 0..=0, 560..=600)],
        ),
        ("a mimic", &WEB),
    ];
    let limits = [ClassLimit { classes: ClassSet::ALL, limit: Limit { pps: 100_000, bps: u64::MAX } }];
    for (name, flood) in floods {
        let runs = (0..200).map(|seed| {
            let random = &mut StdRng::seed_from_u64(seed);
            let (usual, mut now) = (draw(&WEB, 256, 40_000.0, random), draw(flood, 214, 200_000.0, random));
            let scope = Scope {
                heard: 1.0,
                classes: ClassSet::from_iter(now.iter().map(|it| it.class)).as_matched(),
                limits: &limits,
                foreign: &[],
            };
            now.append(&mut draw(&WEB, 42, 40_000.0, random));
            let (began, mut follower) = (Instant::now(), Follower::new([1.0; _], Time(0)));
            follower.set_usual(Some(usual), scope, None);
            std::hint::black_box(follower.handle_proof(
                (scope, &[]),
                (now, 500, true),
                Default::default(),
                true,
                Time(0),
            ));
            (began.elapsed().as_micros(), follower.take_work())
        });
        let mut runs = Vec::from_iter(runs);
        runs.sort_unstable();
        println!(
            "{name}: median {} µs for {} of work, 99th percentile {} µs",
            runs[100].0, runs[100].1, runs[197].0
        );
    }
}
