//! What the real edges do to the plan's packets. The kernel is sent them, and the router's routes are applied to them.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::path::Path;
use std::thread::sleep;

use anyhow::{Result, ensure};
use ipnet::IpNet;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use socket2::{Domain, Socket, Type};

use crate::cluster::ip;
use crate::customers::net;
use crate::dealings::{BGP_EDGE, KERNEL_EDGE, Order, Probe, Table};
use crate::flowspec::Route;
use crate::packet::Packet;
use crate::plan::Plan;
use crate::record::Clock;
use crate::scenarios::edges::{NFTABLES, PATIENCE, Speaker};

pub(super) const SETTINGS: [(&str, &str); 2] = [
    NFTABLES,
    (
        "name = \"enforcer-1\"",
        "name = \"enforcer-1\"\nedge = { kind = 'bgp', api = '127.0.0.1:50051', flowspec = {}, exports_discarded = true }",
    ),
];
/// The victims' ranges, which become addresses of the run's own namespace.
const LOCAL: [&str; 3] = ["172.16.0.0/12", "100.64.0.0/10", "2001:db9::/32"];
/// Each second tries so many streams that are going on, so many of any time, and so many packets of each.
const GOING: usize = 30;
const OTHERS: usize = 10;
const PACKETS: usize = 6;
/// A raw socket of this protocol sends packets with their own IP headers.
const WITH_HEADERS: u8 = 255;

/// Some packets of a stream, or an order's witnesses.
pub(super) struct Subject {
    target: IpNet,
    during: Range<f64>,
    flood: bool,
    packets: Vec<Packet>,
}

pub(super) fn subjects(plan: &Plan, orders: &[Order]) -> Vec<Subject> {
    let local = LOCAL.map(net);
    let streams = plan.streams.iter().filter(|it| local.iter().any(|net| net.contains(&it.table[0].to)));
    let sent = streams.map(|stream| {
        let to = stream.table[0].to;
        let block = plan.blocks.iter().find(|block| block.target.contains(&to));
        Subject {
            target: block.map_or(to.into(), |block| block.target),
            during: stream.during.clone(),
            flood: block.is_some_and(|block| stream.during.start > block.during.start - 1.0),
            packets: Packet::all_of(plan, stream).take(48).collect(),
        }
    });
    let ordered = orders.iter().map(|order| Subject {
        target: order.target,
        during: order.at..order.at + f64::from(order.lasts) + 10.0,
        flood: false,
        packets: order.witnesses.clone(),
    });
    sent.chain(ordered).collect()
}

/// Returns the BGP edge's daemon and its router, once they are connected.
pub(super) fn prepare(folder: &Path) -> Result<(Speaker, Speaker)> {
    let (daemon, router) = Speaker::pair(folder)?;
    LOCAL.iter().try_for_each(|range| ip(&format!("route add local {range} dev lo")))?;
    let connects = (0..600).any(|_| {
        sleep(PATIENCE);
        daemon.is_connected()
    });
    ensure!(connects, "GoBGP's session never came up");
    Ok((daemon, router))
}

pub(super) fn probe(
    subjects: &[Subject],
    router: &Speaker,
    clock: Clock,
    seed: u64,
    until: f64,
) -> Result<(Vec<Probe>, Vec<Table>)> {
    let (mut random, mut probes, mut tables) = (StdRng::seed_from_u64(seed), Vec::new(), Vec::new());
    while clock.now() < until {
        let began = clock.now();
        let mut chosen =
            subjects.iter().filter(|it| it.during.contains(&began)).choose_multiple(&mut random, GOING);
        chosen.extend(subjects.choose_multiple(&mut random, OTHERS));
        let tried: Vec<(usize, Packet)> = (0..chosen.len())
            .flat_map(|nth| {
                chosen[nth].packets.choose_multiple(&mut random, PACKETS).map(move |it| (nth, *it))
            })
            .collect();
        let mut keep = |edge, during: Range<f64>, tried: &[(usize, Packet)], passed: Vec<bool>| {
            let mut passed = passed.into_iter();
            for group in tried.chunk_by(|a, b| a.0 == b.0) {
                let subject = chosen[group[0].0];
                let flood = subject.flood && subject.during.start < began && during.end < subject.during.end;
                let packets = group.iter().map(|it| it.1).zip(passed.by_ref()).collect();
                probes.push(Probe { edge, target: subject.target, during: during.clone(), flood, packets });
            }
        };

        // The kernel would hold a lone fragment back for the rest of its packet.
        let whole: Vec<_> = tried.iter().copied().filter(|(_, packet)| !packet.fragment).collect();
        let passed = through_the_kernel(whole.iter().map(|it| it.1))?;
        keep(KERNEL_EDGE, began..clock.now(), &whole, passed);

        let (asked, mut routes) = (clock.now(), Vec::new());
        for family in ["ipv4", "ipv6"] {
            routes.extend(Route::all_in(&router.ask(&format!("global rib -a {family}-flowspec -j"))?)?);
        }
        let during = asked..clock.now();
        let passed = tried.iter().map(|(_, packet)| !routes.iter().any(|route| route.drops(packet)));
        keep(BGP_EDGE, during.clone(), &tried, passed.collect());
        tables.push(Table { during, destinations: routes.iter().map(|route| route.destination).collect() });
        clock.sleep_until(began + 1.0);
    }
    Ok((probes, tables))
}

fn raw_socket(address: IpAddr, protocol: u8) -> Result<Socket> {
    let domain = Domain::for_address((address, 0).into());
    Ok(Socket::new(domain, Type::RAW, Some(i32::from(protocol).into()))?)
}

/// Whether each packet arrives. It leaves and comes back by the namespace's loopback device.
fn through_the_kernel(packets: impl Iterator<Item = Packet>) -> Result<Vec<bool>> {
    let (mut receivers, mut sent) = (BTreeMap::new(), Vec::new());
    for (mark, packet) in (0..).zip(packets) {
        let address = SocketAddr::new(packet.dst, 0).into();
        if let Entry::Vacant(place) = receivers.entry((packet.dst, packet.protocol)) {
            let receiver = place.insert(raw_socket(packet.dst, packet.protocol)?);
            if packet.dst.is_ipv6() {
                receiver.set_freebind_v6(true)?;
            }
            receiver.bind(&address)?;
            receiver.set_nonblocking(true)?;
            // Until it was bound, it also got the routers' export.
            while receiver.read(&mut [0]).is_ok() {}
        }
        let mut bytes = packet.bytes(mark);
        raw_socket(packet.dst, WITH_HEADERS)?.send_to(&bytes, &address)?;
        sent.push(bytes.split_off(if packet.dst.is_ipv4() { 20 } else { 40 }));
    }
    sleep(PATIENCE * 2);
    let (mut arrived, mut buffer) = (BTreeSet::new(), [0; 2048]);
    for ((address, _), receiver) in &mut receivers {
        while let Ok(length) = receiver.read(&mut buffer) {
            // Only IPv4 gives the IP header too.
            arrived.insert(buffer[if address.is_ipv4() { 20 } else { 0 }..length].to_vec());
        }
    }
    Ok(sent.iter().map(|payload| arrived.contains(payload)).collect())
}
