//! Sums up some samples of a target's traffic as the description of its flood.
//!
//! The flood is what the automatic matches of its rule or alert hit. An operator's order may be on the service, so it adds
//! only traffic that has risen. A few hundred samples cannot tell one light part from another, so only
//! the parts that stand out are named.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;

use floodwall_model::{
    Blend, Class, ClassSet, Filter, Fragment, Headers, Limit, Protocol, Selector, Time, Volume, routers,
};
use floodwall_rules::{Description, Facet, Part, Parts};
use floodwall_wire::draw::Specimen;
use floodwall_wire::query::{Glimpse, ShapeRate};
use ipnet::IpNet;

use crate::atlas::Home;

const MOST_PARTS: usize = 8;
/// A part is named if it has so many samples and this share of the packets, by either pair.
const STANDS_OUT: [(u32, f64); 2] = [(4, 0.02), (1, 0.2)];
/// The lengths of source networks for IPv4 and IPv6, from the finest.
const NETWORK_LENGTHS: [[u8; 2]; 3] = [[24, 48], [16, 32], [8, 16]];
/// The same for destinations.
const HOST_LENGTHS: [[u8; 2]; 3] = [[32, 128], [24, 48], [16, 32]];
/// The widths of the bands of packet lengths, from the finest.
const BANDS: [u16; 2] = [1, 256];

struct Sample {
    headers: Headers,
    exporter: Option<IpAddr>,
    home: Home,
    volume: Volume,
    /// Its host and its class, unless it is a flood's.
    aim: Option<(IpAddr, Class)>,
}

/// Traffic that is less than this many times the usual has no flood in it to speak of.
pub const LEAST_RISE: f64 = 1.5;

/// What hits a rule's flood. Beside a proved flood, an order's rise must be over `limit` too, as a new service's is not.
/// With `is_blind`, every order does if the usual traffic is not known.
pub(crate) fn flood_selectors(
    filter: &Filter,
    glimpse: &Glimpse,
    limit: Limit,
    is_blind: bool,
) -> Vec<Selector> {
    let mut ordered = Vec::from_iter(filter.ordered().iter().map(|it| it.selector));
    if ordered.is_empty() && filter.classes.is_empty() {
        // An operator's diversion or blackhole takes everything.
        ordered.extend(Selector::for_classes(ClassSet::ALL));
    }
    ordered.retain(|selector| match &glimpse.usual {
        Some(usual) => {
            let [now, usual] = [&glimpse.rates, usual].map(|rates| hit(rates, &[*selector]));
            !now.within(usual.times(LEAST_RISE)) && (filter.classes.is_empty() || limit.load(now) >= 1.0)
        }
        None => is_blind && filter.classes.is_empty(),
    });
    filter.matching().selectors().chain(ordered).collect()
}

/// Scales a glimpse to the exact count of the classes that some selectors touch. Few samples are drawn of what a rule hits, so
/// their own sum can be a third off.
pub(crate) fn calibrate(glimpse: &mut Glimpse, selectors: &[Selector], seen: impl Fn(ClassSet) -> Volume) {
    let classes = selectors.iter().fold(ClassSet::NONE, |all, it| all | it.classes());
    let drawn = hit(&glimpse.rates, &Vec::from_iter(Selector::for_classes(classes)));
    let scale = seen(classes).packets as f64 / drawn.packets.max(1) as f64;
    glimpse.rates.iter_mut().for_each(|it| it.volume = it.volume.times(scale));
}

fn hit(rates: &[ShapeRate], selectors: &[Selector]) -> Volume {
    let is_hit = |it: &&ShapeRate| selectors.iter().any(|selector| may_be_hit(it.shape.headers(), selector));
    rates.iter().filter(is_hit).map(|it| it.volume).sum()
}

/// `None` if the selectors hit none of the samples. Its rates are taken for lower bounds.
pub(crate) fn describe(
    (glimpse, at): (&Glimpse, Time),
    selectors: &[Selector],
    routers: &routers::Settings,
    home_of: impl Fn(IpAddr) -> Home,
) -> Option<Description> {
    let all = Vec::from_iter(glimpse.rates.iter().filter_map(|rate| {
        let (headers, exporter, volume) = (rate.shape.headers(), rate.exporter, rate.volume);
        let home = || headers.src.map(&home_of).unwrap_or_default();
        selectors.iter().any(|it| may_be_hit(headers, it)).then(|| Sample {
            headers,
            exporter,
            home: home(),
            volume,
            aim: None,
        })
    }));
    sum_up(&all, at, glimpse.is_whole, routers)
}

/// The same for traffic that is no single flood, and so may be of several kinds and go to many hosts.
pub(crate) fn describe_all(
    (specimens, at): (&[Specimen], Time),
    is_whole: bool,
    routers: &routers::Settings,
    home_of: impl Fn(IpAddr) -> Home,
) -> Option<Description> {
    let all = Vec::from_iter(specimens.iter().map(|&Specimen { portion, host, exporter }| {
        let (headers, [packets, bytes]) =
            (portion.shape.headers(), portion.amounts.map(|it| it.round() as u64));
        let home = headers.src.map(&home_of).unwrap_or_default();
        Sample {
            headers,
            exporter,
            home,
            volume: Volume { packets, bytes },
            aim: Some((host, portion.class)),
        }
    }));
    let hosts = HOST_LENGTHS.map(|lengths| move |it: &Sample| Some(network_of(it.aim?.0, lengths)));
    let mut description = Description { is_full_rate: is_whole, ..sum_up(&all, at, is_whole, routers)? };
    description.facets.extend([
        (Facet::Kinds, divide(&all, |_| true, |it| Some(it.aim?.1), unlabelled)),
        (Facet::Destinations, finest(&all, &hosts, unlabelled)),
    ]);
    Some(description)
}

fn sum_up(all: &[Sample], at: Time, is_whole: bool, routers: &routers::Settings) -> Option<Description> {
    let total: Volume = all.iter().map(|it| it.volume).sum();
    let squares: f64 = all.iter().map(|it| (it.volume.packets as f64).powi(2)).sum();
    (total.packets > 0).then(|| Description {
        at,
        total,
        samples: ((total.packets as f64).powi(2) / squares).round() as u32,
        is_whole,
        facets: facets(all, routers),
        is_full_rate: false,
    })
}

/// `lengths` are for IPv4 and IPv6.
fn network_of(address: IpAddr, lengths: [u8; 2]) -> IpNet {
    IpNet::new_assert(address, lengths[usize::from(address.is_ipv6())]).trunc()
}

/// A router that does not report a field must not vanish from a flood that is matched by it.
fn may_be_hit(headers: Headers, selector: &Selector) -> bool {
    let fragment = if headers.is_fragment() { Fragment::Yes } else { Fragment::No };
    headers.seem_hit_by(selector)
        || Headers { blend: Blend::Single, fragment, ..headers }.are_hit_by(selector) != Some(false)
}

fn facets(all: &[Sample], routers: &routers::Settings) -> BTreeMap<Facet, Parts> {
    let any = |_: &Headers| true;
    let has_flags = |it: &Headers| matches!(it.protocol, None | Some(Protocol::Tcp)) && !it.is_fragment();
    let has_ports = |it: &Headers| has_flags(it) || (it.protocol == Some(Protocol::Udp) && !it.is_fragment());
    let router = |address: IpAddr| (address.to_string(), routers.names(address, 0).router.map(String::from));
    let interface = |(address, index): (IpAddr, u32)| {
        let names = routers.names(address, index);
        let label = match (names.router, names.interface) {
            (Some(router), Some(interface)) => Some(format!("{router} {interface}")),
            (Some(router), None) => Some(format!("{router} #{index}")),
            (None, interface) => interface.map(String::from),
        };
        (format!("{address}#{index}"), label)
    };
    let networks =
        NETWORK_LENGTHS.map(|lengths| move |it: &Sample| Some(network_of(it.headers.src?, lengths)));
    let bands = BANDS.map(|width| move |it: &Sample| Some((it.headers.length? / width * width, width)));
    let band = |(first, width): (u16, u16)| match width {
        1 => unlabelled(first),
        _ => unlabelled(format!("{first}-{}", first + (width - 1))),
    };
    BTreeMap::from([
        (Facet::Exporters, divide(all, any, |it| it.exporter, router)),
        (Facet::Interfaces, divide(all, any, |it| it.exporter.zip(it.headers.interface), interface)),
        (Facet::SourceAsns, divide(all, any, |it| it.home.system.as_ref(), Clone::clone)),
        (Facet::SourceCountries, divide(all, any, |it| it.home.country.as_ref(), unlabelled)),
        (Facet::SourceNetworks, finest(all, &networks, unlabelled)),
        (Facet::SourcePorts, divide(all, has_ports, |it| it.headers.src_port, unlabelled)),
        (Facet::DestinationPorts, divide(all, has_ports, |it| it.headers.dst_port, unlabelled)),
        (Facet::Lengths, finest(all, &bands, band)),
        (Facet::TcpFlags, divide(all, has_flags, |it| it.headers.flag_names(), flags)),
    ])
}

fn unlabelled(key: impl ToString) -> (String, Option<String>) {
    (key.to_string(), None)
}

fn flags(names: Vec<&str>) -> (String, Option<String>) {
    unlabelled(if names.is_empty() { "none".into() } else { names.join(",") })
}

/// Divides the samples that have a field by its value, which `name` turns into a key and a label.
fn divide<'a, K: Ord>(
    all: &'a [Sample],
    has_field: impl Fn(&Headers) -> bool,
    value: impl Fn(&'a Sample) -> Option<K>,
    name: impl Fn(K) -> (String, Option<String>),
) -> Parts {
    let mut sums = BTreeMap::<Option<K>, (u32, Volume)>::new();
    for sample in all.iter().filter(|it| has_field(&it.headers)) {
        let (count, volume) = sums.entry(value(sample)).or_default();
        *count += 1;
        *volume += sample.volume;
    }
    let unknown = sums.remove(&None).unwrap_or_default().1.packets;
    let known: Volume = sums.values().map(|(_, volume)| *volume).sum();
    let total: Volume = all.iter().map(|it| it.volume).sum();
    sums.retain(|_, (count, volume)| {
        STANDS_OUT
            .iter()
            .any(|(least, share)| *count >= *least && volume.packets >= total.times(*share).packets)
    });
    let mut named = Vec::from_iter(sums.into_iter().filter_map(|(key, (_, volume))| Some((key?, volume))));
    named.sort_by_key(|(_, volume)| Reverse(volume.packets));
    named.truncate(MOST_PARTS);
    let others = known.less(named.iter().map(|(_, volume)| *volume).sum()).packets;
    let heaviest = named.into_iter().map(|(key, volume)| {
        let (key, label) = name(key);
        Part { key, label, volume }
    });
    Parts { heaviest: heaviest.collect(), others, unknown }
}

/// The finest list that names more than any one coarser part has among its others.
fn finest<K: Ord>(
    all: &[Sample],
    values: &[impl Fn(&Sample) -> Option<K>],
    name: impl Fn(K) -> (String, Option<String>),
) -> Parts {
    let mut lists = values.iter().enumerate().filter_map(|(place, value)| {
        let list = divide(all, |_| true, value, &name);
        let is_named = |it: &Sample| {
            value(it).map(&name).is_some_and(|(key, _)| list.heaviest.iter().any(|it| it.key == key))
        };
        let named: u64 = list.heaviest.iter().map(|it| it.volume.packets).sum();
        let hides_more = values[place + 1..].iter().any(|coarser| {
            let others = divide(all, |_| true, |it| coarser(it).filter(|_| !is_named(it)), &name);
            others.heaviest.first().is_some_and(|it| it.volume.packets > named)
        });
        (!hides_more).then_some(list)
    });
    lists.next().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Manual, ManualMatch, Matching};

    use super::*;

    fn udp(number: u16, src_port: u16, length: u16) -> Headers {
        Headers {
            protocol: Some(Protocol::Udp),
            src: Some([100, 64, number as u8, 1].into()),
            src_port: Some(src_port),
            dst_port: Some(2000 + number),
            length: Some(length),
            fragment: Fragment::No,
            interface: Some(7),
            ..Headers::default()
        }
    }

    /// Each sample has its router's number and its packets.
    fn described(
        matching: &str,
        samples: impl IntoIterator<Item = (Headers, u8, u64)>,
    ) -> Option<Description> {
        let rates = samples.into_iter().map(|(headers, router, packets)| ShapeRate {
            shape: headers.into(),
            exporter: Some([10, 0, 0, router].into()),
            volume: Volume { packets, bytes: 100 * packets },
        });
        let glimpse = Glimpse { rates: rates.collect(), is_whole: true, usual: None };
        describe((&glimpse, Time(0)), &[matching.parse().unwrap()], &Default::default(), |_| Home::default())
    }

    #[test]
    fn an_order_adds_to_a_flood_only_traffic_that_has_risen() {
        let rates = |each: [u64; 3]| {
            let rate = |(port, packets)| ShapeRate {
                shape: udp(0, port, 99).into(),
                exporter: None,
                volume: Volume { packets, bytes: packets },
            };
            Vec::from_iter([123, 53, 443].into_iter().zip(each).map(rate))
        };
        let ports = |classes, usual: Option<_>, is_blind| {
            let order = |text: &str| ManualMatch::new(text.parse().unwrap(), None, 1);
            let matches = ["udp src-port 53", "udp src-port 443"].map(order).into();
            let mut filter = Filter::dropping("r".into(), "198.18.0.7/32".parse().unwrap());
            filter.manual = Some(Manual { matches, ..Manual::default() }.into());
            filter.set_matching(Matching::new(classes, None));
            let glimpse = Glimpse { rates: rates([600, 300, 150]), is_whole: true, usual: usual.map(rates) };
            Vec::from_iter(
                flood_selectors(&filter, &glimpse, Limit { pps: 200, bps: u64::MAX }, is_blind)
                    .iter()
                    .map(|it| it.to_string()[13..].to_owned()),
            )
        };
        let ntp = floodwall_model::Class::Ntp.into();
        assert_eq!(ports(ntp, Some([0, 300, 140]), true), ["123"]);
        assert_eq!(ports(ntp, Some([0, 10, 140]), true), ["123", "53"]);
        assert_eq!(ports(ntp, Some([0, 300, 0]), true), ["123"]);
        assert_eq!(ports(ntp, None, true), ["123"]);
        assert_eq!(ports(ClassSet::NONE, Some([0, 10, 140]), true), ["53"]);
        assert_eq!(ports(ClassSet::NONE, None, true), ["53", "443"]);
        assert!(ports(ClassSet::NONE, None, false).is_empty());
    }

    fn listed(description: &Description, facet: Facet) -> (Vec<(&str, u64)>, u64, u64) {
        let Parts { heaviest, others, unknown } = &description.facets[&facet];
        (heaviest.iter().map(|it| (&*it.key, it.volume.packets)).collect(), *others, *unknown)
    }

    #[test]
    fn the_clients_that_a_filter_spares_are_no_part_of_the_flood() {
        let clients = || (0..100).map(|number| (udp(number, 5000, 90), 1, 10));
        assert_eq!(described("udp length 468", clients()), None);
        assert_eq!(described("tcp", clients()), None);
        let flood = (0..200).map(|number| (udp(number, 123, 468), 2, 10));
        let both = described("udp length 468", clients().chain(flood)).unwrap();
        assert_eq!(listed(&both, Facet::SourcePorts), (vec![("123", 2000)], 0, 0));
        assert_eq!(listed(&both, Facet::Interfaces), (vec![("10.0.0.2#7", 2000)], 0, 0));
    }

    #[test]
    fn scattered_values_are_named_by_wider_ranges_or_not_at_all() {
        let flood = described("udp", (0..200).map(|number| (udp(number, 53, 1024 + number), 1, 10))).unwrap();
        assert_eq!(listed(&flood, Facet::DestinationPorts), (vec![], 2000, 0));
        assert_eq!(listed(&flood, Facet::SourceNetworks), (vec![("100.64.0.0/16", 2000)], 0, 0));
        assert_eq!(listed(&flood, Facet::Lengths), (vec![("1024-1279", 2000)], 0, 0));
    }

    #[test]
    fn a_heavy_subnet_does_not_hide_a_heavier_network() {
        let subnet = Headers { src: Some([192, 0, 2, 9].into()), ..udp(0, 53, 99) };
        let scattered = (0..260).map(|number| udp(number, 53, 99));
        let flood = described("udp", scattered.chain([subnet; 140]).map(|it| (it, 1, 1))).unwrap();
        assert_eq!(listed(&flood, Facet::SourceNetworks).0, [("100.64.0.0/16", 260), ("192.0.0.0/16", 140)]);
    }

    #[test]
    fn what_a_router_does_not_report_is_unknown_and_what_a_packet_lacks_is_not() {
        let bare = Headers { length: None, interface: None, ..udp(0, 123, 0) };
        let flood = described("udp length 468", [(udp(0, 123, 468), 1, 30), (bare, 2, 70)]).unwrap();
        assert_eq!(listed(&flood, Facet::Exporters), (vec![("10.0.0.2", 70), ("10.0.0.1", 30)], 0, 0));
        assert_eq!(listed(&flood, Facet::Interfaces), (vec![("10.0.0.1#7", 30)], 0, 70));
        assert_eq!(listed(&flood, Facet::SourceAsns), (vec![], 0, 100));
        assert_eq!(listed(&flood, Facet::TcpFlags), (vec![], 0, 0));
    }

    #[test]
    fn a_sparsely_sampled_router_has_its_full_share_and_makes_the_estimate_worth_less() {
        let dense = (0..500).map(|number| (udp(number, 123, 468), 1, 1));
        let sparse = (0..5).map(|number| (udp(number, 123, 468), 2, 100));
        let flood = described("udp", dense.chain(sparse)).unwrap();
        assert_eq!(listed(&flood, Facet::Exporters).0, [("10.0.0.1", 500), ("10.0.0.2", 500)]);
        assert_eq!(flood.samples, 20);
    }
}
