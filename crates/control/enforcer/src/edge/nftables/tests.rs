use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use floodwall_model::{
    Abilities, Action, Class, ClassSet, Filter, Manual, ManualMatch, Match, Protocol, Selector,
};
use floodwall_policy::{Fate, Guard};
use floodwall_testkit::{Network, shell};
use floodwall_wire::drops::order_mark;
use socket2::{Domain, Socket, Type};

use super::*;
use crate::edge::specimens::{Dice, Packet, mixed_plan, net};
use crate::wanted::Budget;

fn dropping(protocols: &[Protocol]) -> Vec<Match> {
    protocols.iter().map(|it| Match { selector: Selector::whole(*it), action: Action::Drop }).collect()
}

fn chain(target: IpNet, staying: Vec<Match>, cells: &[IpNet]) -> Chain {
    let main = source::Matches { staying, ending: Vec::new() };
    Chain::filter(target, &Source { main, cells: cells.into(), ..Source::default() })
}

#[test]
fn many_rules_need_no_sets() {
    let Chain { rules, .. } = chain(net("10.0.0.7/32"), dropping(&[Protocol::Icmp, Protocol::Other]), &[]);
    assert!(rules.len() == 2 && rules.iter().all(|rule| !rule.contains('{')), "{rules:?}");
}

#[test]
fn a_counter_that_is_set_back_to_a_saved_value_has_not_grown_by_that_value() {
    let chain = chain(net("10.0.0.7/32"), dropping(&[Protocol::Udp]), &[]);
    let (mut table, name) = (Known::default(), chain.counters.first());
    let grown = [60_000, 66_000, 61_000, 63_000].map(|packets| {
        let counter = serde_json::json!({ "name": name, "packets": packets, "bytes": 0 });
        let listing =
            serde_json::json!({ "nftables": [{ "table": { "handle": 1 } }, { "counter": counter }] });
        table.read(serde_json::from_value(listing).unwrap()).iter().map(|it| it.dropped.packets).sum::<u64>()
    });
    assert_eq!(grown, [0, 6000, 0, 2000]);
}

/// The address itself, or one that stands for it in IPv6.
fn mapped(address: IpAddr, is_v6: bool) -> IpAddr {
    match address {
        IpAddr::V4(v4) if is_v6 => Ipv6Addr::from(0x2001_0db8 << 96 | u128::from(v4.to_bits())).into(),
        address => address,
    }
}

fn mapped_net(net: IpNet, is_v6: bool) -> IpNet {
    IpNet::new_assert(mapped(net.addr(), is_v6), net.prefix_len() + 96 * u8::from(is_v6))
}

fn send(packet: Packet, is_v6: bool) {
    let (protocol, dst) = (packet.protocol.number(true).unwrap(), mapped(packet.dst, is_v6));
    let offset = 200 * u8::from(packet.is_later_fragment);
    let mut bytes = match (mapped(packet.src, is_v6), dst) {
        (IpAddr::V4(src), IpAddr::V4(dst)) => {
            [&[0x45, 0, 0, 0, 0, 7, 0, offset, 60, protocol, 0, 0][..], &src.octets(), &dst.octets()].concat()
        }
        (IpAddr::V6(src), IpAddr::V6(dst)) => {
            let [high, low] = (packet.length - 40).to_be_bytes();
            let fragment = [protocol, 0, 0, offset, 0, 0, 0, 7];
            let (next, fragment) =
                if packet.is_later_fragment { (44, &fragment[..]) } else { (protocol, &[][..]) };
            [&[0x60, 0, 0, 0, high, low, next, 60][..], &src.octets(), &dst.octets(), fragment].concat()
        }
        _ => unreachable!(),
    };
    bytes.extend(
        [packet.src_port, packet.dst_port, 0, 0, 0, 0, 0x5000 | u16::from(packet.flags)]
            .map(u16::to_be_bytes)
            .concat(),
    );
    bytes.resize(packet.length.into(), 0);
    let to = SocketAddr::new(dst, 0);
    Socket::new(Domain::for_address(to), Type::RAW, Some(255.into()))
        .unwrap()
        .send_to(&bytes, &to.into())
        .unwrap();
}

async fn start() -> Nftables {
    Network::enter();
    shell("ip route add 10.0.0.0/8 dev lo; ip route add local 2001:db8::/32 dev lo");
    let mut edge = Nftables::default();
    edge.inspect().await.unwrap();
    edge
}

async fn install(edge: &mut Nftables, target: IpNet, matches: Vec<Match>, cells: &[IpNet]) {
    let wanted = [(chain_name(target), chain(target, matches, cells))].into();
    edge.table.set(&wanted, &[], true).await.unwrap();
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn the_kernel_drops_just_the_packets_that_meet_every_field_of_a_match_that_drops() {
    let (mut edge, mut dropped) = (start().await, 0);
    for seed in 0..60 {
        let (dice, is_v6) = (&mut Dice(seed), seed % 2 == 1);
        let matches: Vec<_> = (0..6).map(|_| dice.any_match()).collect();
        let in_family = matches.iter().map(|&Match { selector, action }| Match {
            selector: Selector { src: selector.src.map(|it| mapped_net(it, is_v6)), ..selector },
            action,
        });
        install(&mut edge, mapped_net(net("10.0.0.7/32"), is_v6), in_family.collect(), &[]).await;
        let (hit, spared): (Vec<_>, _) =
            (0..300).map(|_| dice.any_packet()).partition(|it| it.allowance(&matches) == Some(0));
        for (due, packets) in [(hit.len() as u64, hit), (0, spared)] {
            packets.into_iter().for_each(|packet| send(packet, is_v6));
            let counted: u64 = edge.inspect().await.unwrap().iter().map(|it| it.dropped.packets).sum();
            assert_eq!(counted, due, "seed {seed}: {matches:#?}");
            dropped += counted;
        }
    }
    assert!(dropped > 1000);
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn drops_are_counted_by_cell_and_class_up_to_the_last_before_a_filter_goes() {
    let mut edge = start().await;
    for is_v6 in [false, true] {
        let nets = ["10.0.0.0/16", "10.0.255.0/24", "10.0.255.7/32", "10.1.0.0/32"]
            .map(|it| mapped_net(net(it), is_v6));
        let [target, row, host, other] = nets;
        install(&mut edge, target, dropping(&[Protocol::Tcp]), &[host, row]).await;
        for (dst, flags, count) in
            [("10.0.0.1", 0x10, 1), ("10.0.255.6", 2, 1), ("10.0.255.255", 2, 1), ("10.0.255.7", 0x12, 3)]
        {
            (0..count)
                .for_each(|_| send(Packet { protocol: Protocol::Tcp, flags, ..Packet::to(dst) }, is_v6));
        }
        install(&mut edge, other, dropping(&[Protocol::Tcp]), &[]).await;
        let counted = edge.inspect().await.unwrap().into_iter().filter(|it| it.dropped.packets > 0);
        let counted: BTreeSet<_> =
            counted.map(|it| (it.target, it.scope.cell, it.scope.classes, it.dropped.packets)).collect();
        let due = [(target, Class::Tcp, 1), (row, Class::Syn, 2), (host, Class::Tcp, 3)];
        assert_eq!(
            counted,
            due.map(|(cell, class, count)| (target, Some(cell), ClassSet::from(class), count)).into()
        );
    }
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn an_ending_order_counts_apart_only_what_no_match_that_stays_would_hit() {
    let (mut edge, target) = (start().await, net("10.0.0.7/32"));
    let (drop, limit) = (Action::Drop, Action::RateLimit { bps: 8000 });
    for (by_row, (staying, action), due) in [
        (drop, ("udp length 90", drop), [3, 2]),
        (limit, ("udp length 90", limit), [3, 2]),
        (limit, ("icmp", limit), [0, 5]),
        // A rate limit that is more lenient than the row answers no flood.
        (drop, ("udp length 90", limit), [0, 5]),
    ] {
        let order = |text: &str, action| ManualMatch::new(text.parse().unwrap(), Some(action), 0);
        let ending = ManualMatch { ending_from: Some(1), ..order("udp", Action::Drop) };
        let manual = Manual { matches: vec![ending, order(staying, action)], ..Manual::default() };
        let filter = Filter {
            action: by_row,
            classes: ClassSet::NONE,
            manual: Some(manual.into()),
            ..Filter::dropping("r".into(), target)
        };
        let chain = Chain::filter(target, &Source::of(&filter, [].into_iter(), &[]));
        edge.table.set(&[(chain_name(target), chain)].into(), &[], true).await.unwrap();
        for length in [90, 90, 90, 1400, 1400] {
            send(Packet { length, ..Packet::to("10.0.0.7") }, false);
        }
        let mut counted = [0, 0];
        for it in edge.inspect().await.unwrap() {
            counted[usize::from(it.scope.ending.is_some())] += it.dropped.packets;
        }
        assert_eq!(counted, due);
    }
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn a_rate_limit_of_under_a_packet_a_second_still_lets_one_through() {
    let (mut edge, target) = (start().await, net("10.0.0.7/32"));
    let limit = Match { selector: Selector::whole(Protocol::Udp), action: Action::RateLimit { bps: 8 } };
    install(&mut edge, target, vec![limit], &[]).await;
    (0..3).for_each(|_| send(Packet { length: 1400, ..Packet::to("10.0.0.7") }, false));
    assert_eq!(edge.inspect().await.unwrap().iter().map(|it| it.dropped.packets).sum::<u64>(), 2);
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn the_kernel_drops_just_what_the_terms_of_any_nest_of_rules_do() {
    let (mut edge, plan, mut dropped, mut reaching) = (start().await, mixed_plan(), 0, 0);
    let guard = Guard::new(&plan);
    for seed in 0..60 {
        let dice = &mut Dice(seed);
        let trusted =
            Vec::from_iter(dice.pick(&[None, Some("192.0.2.130/32"), Some("192.0.2.0/25")]).map(net));
        let filters = Filters::from_iter(dice.any_rules(&plan).into_iter().map(|it| (it.target, it.into())));
        let terms =
            Terms { trusted: &trusted, guard: &guard, budget: Budget { ordinary: 9, all: 9 }, prune: true };
        edge.compile(&filters, terms);
        edge.apply(terms).await.unwrap();
        let all = filters
            .values()
            .flat_map(|it| floodwall_policy::terms(it, &guard, Abilities::NONE))
            .collect_vec();
        // These packets are far fewer than any rate limit lets through.
        let (hit, spared): (Vec<_>, _) =
            (0..400).map(|_| dice.any_packet_in_plan()).partition(|it| it.fate(&all, &trusted) == Fate::Drop);
        for (due, packets) in [(hit.len() as u64, hit), (0, spared)] {
            packets.into_iter().for_each(|packet| send(packet, false));
            let counted: u64 = edge.inspect().await.unwrap().iter().map(|it| it.dropped.packets).sum();
            assert_eq!(counted, due, "seed {seed}: {filters:#?}");
            dropped += counted;
        }
        assert!(edge.lacks(&filters, terms).is_empty());
        reaching += filters.values().filter(|it| it.reach().is_some()).count();
    }
    assert!(dropped > 500 && reaching > 20, "{dropped}, {reaching}");
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn each_ending_order_has_a_counter_of_its_own() {
    let (mut edge, target) = (start().await, net("10.0.0.7/32"));
    let orders = ["udp length 90", "udp length 1400"].map(|it| it.parse::<Selector>().unwrap());
    let matches =
        orders.map(|it| ManualMatch { ending_from: Some(1), ..ManualMatch::new(it, None, 0) }).into();
    let manual = Some(Manual { matches, ..Manual::default() }.into());
    let filter = Filter { classes: ClassSet::NONE, manual, ..Filter::dropping("r".into(), target) };
    let chain = Chain::filter(target, &Source::of(&filter, [].into_iter(), &[]));
    edge.table.set(&[(chain_name(target), chain)].into(), &[], true).await.unwrap();
    for length in [90, 90, 90, 1400, 1400] {
        send(Packet { length, ..Packet::to("10.0.0.7") }, false);
    }
    let counted = BTreeMap::from_iter(
        edge.inspect().await.unwrap().iter().map(|it| (it.scope.ending, it.dropped.packets)),
    );
    assert_eq!(counted, orders.map(|it| Some(order_mark(&filter, it))).into_iter().zip([3, 2]).collect());
}
