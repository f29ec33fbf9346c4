//! The nftables edge, with real packets on the loopback of a network of its own.

use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::Duration;

use floodwall_fakes::DiskImage;
use floodwall_model::{Action, Class, Filter};
use floodwall_testkit::{Network, shell};
use socket2::{Domain, Socket, Type};

use crate::rig::*;

pub(crate) async fn start() -> Rig {
    Network::enter();
    shell(
        "ip link set lo mtu 1500
        ip address add 10.0.0.1/8 dev lo
        for host in 2001:db8::7 2001:db8::8 2001:db8:1::7 fd00::1 fd00::2; do ip address add $host dev lo nodad; done",
    );
    Rig::start("kind = 'nftables'").await
}

/// How many of `count` datagrams arrive.
pub(crate) fn arriving(from: &str, to: &str, size: usize, count: usize) -> usize {
    let receiver = UdpSocket::bind((to, 0)).unwrap();
    receiver.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    // A program that another test is just starting can still hold the last socket on this port.
    let from: SocketAddr = from.parse().unwrap();
    let sender = Socket::new(Domain::for_address(from), Type::DGRAM, None).unwrap();
    sender.set_reuse_address(true).and_then(|()| sender.bind(&from.into())).unwrap();
    let sender = UdpSocket::from(sender);
    for _ in 0..count {
        sender.send_to(&vec![0; size], receiver.local_addr().unwrap()).unwrap();
    }
    std::iter::from_fn(|| receiver.recv(&mut [0]).ok()).count()
}

fn arrives(from: &str, to: &str) -> bool {
    arriving(from, to, 100, 1) == 1
}

/// No UDP socket can have port zero, so this writes the header itself.
fn arrives_from_port_zero(from: &str, to: &str) -> bool {
    let from: SocketAddr = format!("{from}:0").parse().unwrap();
    let raw = || Socket::new(Domain::for_address(from), Type::RAW, Some(socket2::Protocol::UDP)).unwrap();
    let (sender, receiver, to) = (raw(), raw(), SocketAddr::new(to.parse().unwrap(), 0));
    sender.bind(&from.into()).and_then(|()| receiver.bind(&to.into())).unwrap();
    receiver.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    sender.send_to(&[0, 0, 0, 0, 0, 8, 0, 0], &to.into()).unwrap();
    UdpSocket::from(receiver).recv(&mut [0]).is_ok()
}

fn connects(to: SocketAddr) -> bool {
    TcpStream::connect_timeout(&to, Duration::from_millis(500)).is_ok()
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn filters_drop_their_signatures_and_spare_the_rest() {
    let mut rig = start().await;
    rig.replan(|policy| policy.trusted = vec![net("10.9.0.2/32"), net("fd00::2/128")].into());
    let signatures = [Class::Ntp, Class::Fragment, Class::Icmp, Class::Other];
    let hosts = [filter("10.0.0.7/32", &signatures), filter("2001:db8::7/128", &signatures)];
    let others = [
        filter("10.0.1.0/24", &[]),
        filter("2001:db8:1::/48", &[Class::Udp]),
        filter("10.0.2.1/32", &[Class::Syn]),
    ];
    rig.install(1, &[&hosts[..], &others].concat()).await;

    for (stranger, trusted, victim, neighbour) in [
        ("10.9.0.1", "10.9.0.2", "10.0.0.7", "10.0.0.8"),
        ("[fd00::1]", "[fd00::2]", "2001:db8::7", "2001:db8::8"),
    ] {
        assert!(!arrives(&format!("{stranger}:123"), victim));
        assert!(arrives(&format!("{stranger}:53"), victim));
        assert_eq!(arriving(&format!("{stranger}:53"), victim, 3000, 1), 0, "fragments");
        assert!(!arrives_from_port_zero(stranger, victim) && arrives_from_port_zero(stranger, neighbour));
        assert!(arrives(&format!("{trusted}:123"), victim));
        assert_eq!(arriving(&format!("{stranger}:123"), neighbour, 3000, 1), 1);
        assert!(connects(TcpListener::bind((victim, 0)).as_ref().unwrap().local_addr().unwrap()));
    }
    assert!(!arrives("10.9.0.1:0", "10.0.1.1") && !arrives("[fd00::1]:0", "2001:db8:1::7"));
    assert!(arrives("10.9.0.1:0", "10.0.1.129"), "another customer's");
    assert!(!connects(TcpListener::bind("10.0.2.1:0").as_ref().unwrap().local_addr().unwrap()));
    assert!(arrives("10.9.0.1:0", "10.0.2.1"));

    rig.install(2, &[]).await;
    assert!(arrives("10.9.0.1:123", "10.0.0.7"));
    assert!(!shell("nft list ruleset").contains("to_"));
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn nested_filters_both_apply_and_counters_survive_widening() {
    let rig = start().await;
    let wide = filter("10.0.0.0/24", &[Class::Dns]);
    rig.install(1, &[wide.clone(), filter("10.0.0.7/32", &[Class::Ntp])]).await;
    assert_eq!(arriving("10.9.0.1:123", "10.0.0.7", 100, 5) + arriving("10.9.0.1:53", "10.0.0.7", 100, 3), 0);
    rig.install(2, &[wide, filter("10.0.0.7/32", &[Class::Udp])]).await;
    assert_eq!(arriving("10.9.0.1:53", "10.0.0.7", 100, 2), 0);
    let dropped =
        || rig.handle.filters().iter().map(|held| (held.dropped.packets, held.dropped.bytes)).collect();
    until(vec![(3, 3 * 128), (7, 7 * 128)], dropped).await;
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn a_rate_limit_lets_its_share_through_and_can_be_changed() {
    let rig = start().await;
    for (version, bps, expected) in [(1, 80_000, 5..15), (2, 240_000, 25..40), (3, u64::MAX, 60..61)] {
        rig.install(version, &[Filter { action: Action::RateLimit { bps }, ..filter("10.0.0.7/32", &[]) }])
            .await;
        let arrived = arriving("10.9.0.1:0", "10.0.0.7", 972, 60);
        assert!(expected.contains(&arrived), "{arrived} kB at {bps} bit/s");
    }
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn what_a_rate_limit_lets_through_still_meets_a_wider_filter() {
    let rig = start().await;
    let limited =
        Filter { action: Action::RateLimit { bps: 80_000 }, ..filter("10.0.0.7/32", &[Class::Ntp]) };
    rig.install(1, &[filter("10.0.0.0/24", &[Class::Dns]), limited.clone()]).await;
    let arrived = arriving("10.9.0.1:123", "10.0.0.7", 972, 60);
    assert!((1..60).contains(&arrived), "{arrived}");
    rig.install(2, &[filter("10.0.0.0/24", &[Class::Udp]), limited]).await;
    wait_ms(1000).await;
    assert_eq!(arriving("10.9.0.1:123", "10.0.0.7", 972, 60), 0);
    assert!(!arrives("10.9.0.1:53", "10.0.0.7") && !arrives("10.9.0.1:123", "10.0.0.8"));
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn whatever_is_done_to_the_table_is_undone_and_other_tables_are_left_alone() {
    let rig = start().await;
    shell("nft 'add table inet theirs; add chain inet theirs input'");
    rig.install(1, &[filter("10.0.0.7/32", &[])]).await;
    let listing = || shell("nft --stateless list ruleset");
    let right = listing();
    assert!(right.contains("theirs"));
    for damage in [
        "delete table inet floodwall",
        "flush table inet floodwall",
        "add table inet floodwall { flags dormant; }",
        "insert rule inet floodwall prerouting accept",
        "flush chain inet floodwall to_10.0.0.7/32",
        "add chain inet floodwall to_10.0.0.9/32; add rule inet floodwall to_10.0.0.9/32 drop",
        "add chain inet floodwall a; add chain inet floodwall b; add rule inet floodwall b jump a",
        "add chain inet floodwall prerouting { policy drop; }",
        "flush chain inet floodwall prerouting; delete chain inet floodwall prerouting; add chain inet floodwall prerouting { type filter hook prerouting priority 10; }",
        "flush map inet floodwall like_0.0.0.0/32",
        "add element inet floodwall like_0.0.0.0/32 { 10.0.0.8 : drop }",
        "delete element inet floodwall like_0.0.0.0/32 { 10.0.0.7 }; add element inet floodwall like_0.0.0.0/32 { 10.0.0.7 : accept }",
        "add map inet floodwall like_0.0.0.0/24 { type ipv4_addr : verdict; elements = { 10.0.0.0 : jump to_10.0.0.7/32 }; }",
        "add map inet floodwall theirs { type ipv4_addr : verdict; elements = { 10.0.0.8 : jump to_10.0.0.7/32 }; }",
    ] {
        shell(&format!("nft '{damage}'"));
        let sorted = |text: String| itertools::sorted(text.lines().map(String::from)).collect::<Vec<_>>();
        until(sorted(right.clone()), || sorted(listing())).await;
        assert!(!arrives("10.9.0.1:0", "10.0.0.7"), "after {damage}");
    }
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn an_enforcer_with_an_old_or_empty_disk_removes_nothing_until_a_majority_has_spoken() {
    let mut rig = start().await;
    let (old, kept, current) =
        (filter("10.0.0.5/32", &[]), filter("10.0.0.6/32", &[]), filter("10.0.0.7/32", &[]));
    rig.install(1, &[old]).await;
    wait_ms(3000).await;
    let old_disk = rig.world.disk_image(ENFORCER);
    rig.install(2, std::slice::from_ref(&kept)).await;
    (0..2).for_each(|controller| rig.publish(controller, 3, &[kept.clone(), current.clone()]));
    until((Some(3), None), || rig.reported()).await;

    let blocked = || ["10.0.0.5", "10.0.0.6", "10.0.0.7"].map(|host| !arrives("10.9.0.1:0", host));
    for (disk, unreachable) in [(old_disk, 3), (DiskImage::default(), 3), (DiskImage::default(), 2)] {
        rig.restart(|world| {
            world.restore_disk(ENFORCER, disk);
            world.heal();
            CONTROLLERS[..unreachable].iter().for_each(|name| world.isolate(name));
        })
        .await;
        wait_ms(4000).await;
        assert_eq!(blocked(), [false, true, true]);
    }
    rig.world.heal();
    rig.install(4, &[current]).await;
    until([false, false, true], blocked).await;

    wait_ms(3000).await;
    rig.restart(|world| {
        world.isolate(ENFORCER);
        shell("nft flush ruleset");
    })
    .await;
    until([false, false, true], blocked).await;
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn a_filter_on_icmp_leaves_its_target_able_to_find_its_neighbours() {
    let rig = start().await;
    let router = Network::behind("outside");
    shell("ip address add 2001:db8:2::7/64 dev outside nodad");
    router.run(|| shell("ip address add 2001:db8:2::1/64 dev uplink nodad"));
    let listener = router.run(|| TcpListener::bind("[2001:db8:2::1]:0").unwrap());
    rig.install(1, &[filter("2001:db8:2::7/128", &[Class::Icmp])]).await;
    TcpStream::connect_timeout(&listener.local_addr().unwrap(), Duration::from_secs(10)).unwrap();

    // An advertisement that has passed a router is part of a flood like any other packet.
    let forged =
        router.run(|| Socket::new(Domain::IPV6, Type::RAW, Some(socket2::Protocol::ICMPV6)).unwrap());
    forged.set_unicast_hops_v6(254).unwrap();
    let victim: SocketAddr = "[2001:db8:2::7]:0".parse().unwrap();
    forged.send_to(&[136, 0, 0, 0, 0, 0, 0, 0], &victim.into()).unwrap();
    until(1, || rig.handle.filters()[0].dropped.packets).await;
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn later_fragments_of_an_extension_header_are_other_traffic() {
    let rig = start().await;
    rig.install(1, &[filter("2001:db8::7/128", &[Class::Other])]).await;
    let sender = Socket::new(Domain::IPV6, Type::RAW, Some(44.into())).unwrap();
    let victim: SocketAddr = "[2001:db8::7]:0".parse().unwrap();
    for next_header in [17, 51, 60] {
        sender.send_to(&[next_header, 0, 4, 0, 0, 0, 0, 7, 0, 0, 0, 0, 0, 0, 0, 0], &victim.into()).unwrap();
    }
    until(2, || rig.handle.filters()[0].dropped.packets).await;
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn edits_that_keep_the_comments_are_undone_even_if_the_enforcer_was_stopped_for_them() {
    let mut rig = start().await;
    let limited = Filter { action: Action::RateLimit { bps: 8000 }, ..filter("10.0.0.8/32", &[Class::Udp]) };
    rig.install(1, &[filter("10.0.0.7/32", &[Class::Udp]), limited]).await;
    let listing = || {
        itertools::sorted(shell("nft --stateless list ruleset").lines().map(String::from)).collect::<Vec<_>>()
    };
    let right = listing();
    for (first, edit, is_stopped) in [
        ("flush ruleset", "s/ drop / accept /", false),
        ("flush ruleset", "s/over 1000 bytes/over 9000 bytes/", false),
        ("flush table inet floodwall", "s/10.0.0.7 : jump/10.0.0.9 : jump/", false),
        (
            "flush table inet floodwall; delete limit inet floodwall limit_10.0.0.8/32_8000",
            "s/over 1000/over 9/",
            false,
        ),
        ("flush table inet floodwall", "s/ drop / accept /", true),
    ] {
        let edit = || {
            shell(&format!("saved=$(nft list ruleset | sed '{edit}'); echo \"{first}; $saved\" | nft -f -"))
        };
        if is_stopped {
            rig.restart(|_| drop(edit())).await
        } else {
            drop(edit())
        }
        until(right.clone(), listing).await;
        until(2, || rig.targets().len()).await;
        wait_ms(1100).await;
    }
}
