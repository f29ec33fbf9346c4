//! What a rule matches within a protocol, whom it spares, and what it lets through. The first edge is the kernel.

use std::io::{Read, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream, UdpSocket};

use anyhow::Result;
use ipnet::IpNet;
use serde_json::json;

use super::edges::{EDGE, NFTABLES, PATIENCE, tcp_reaches};
use crate::check::Report;
use crate::cluster::ip;
use crate::customers::{HOST_LIMIT, SUBNET_LIMIT, net};
use crate::encode::{TRUSTED_V4, TRUSTED_V6, source};
use crate::plan::{Look, PROTOCOLS, Plan, Sample, TCP, UDP, protocol_name};
use crate::run::{Run, Setting};

const REFLECTORS: [(&str, u16); 8] = [
    ("dns", 53),
    ("ntp", 123),
    ("memcached", 11_211),
    ("ssdp", 1900),
    ("cldap", 389),
    ("chargen", 19),
    ("snmp", 161),
    ("ws_discovery", 3702),
];

fn plan(setting: &Setting, seconds: f64) -> Plan {
    let mut plan = Plan::usual(setting.seed, seconds);
    plan.settings.push(NFTABLES);
    plan.customers.add("wide", net("100.64.0.0/16"), None);
    plan.customers.add("wide", net("2001:db9::/32"), None);
    plan
}

fn start(setting: &Setting, plan: Plan) -> Result<Run> {
    let run = Run::start(setting, plan)?;
    ip("route add local 100.64.0.0/16 dev lo")?;
    ip("-6 route add local 2001:db9::/32 dev lo")?;
    for to in ["100.64.0.7", "2001:db9::7"] {
        ip(&format!("address add {} dev lo nodad", sender_of(net(to))))?;
    }
    Ok(run)
}

fn listen(to: IpNet) -> Result<(UdpSocket, SocketAddr)> {
    let receiver = UdpSocket::bind((if to.addr().is_ipv4() { "0.0.0.0" } else { "::" }, 0))?;
    receiver.set_read_timeout(Some(PATIENCE))?;
    let address = SocketAddr::new(to.addr(), receiver.local_addr()?.port());
    Ok((receiver, address))
}

fn loopback(to: IpNet, port: u16) -> SocketAddr {
    let address: IpAddr =
        if to.addr().is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() };
    (address, port).into()
}

/// Expects a real datagram of `length` bytes to get through, or not to.
fn expect_udp(run: &mut Run, from: SocketAddr, to: IpNet, length: usize, passes: bool) -> Result<()> {
    let (receiver, address) = listen(to)?;
    UdpSocket::bind(from)?.send_to(&vec![0; length], address)?;
    let passed = receiver.recv(&mut [0; 8]).is_ok();
    let evidence = format!("{length} bytes from {from} to {to}: passed is {passed}");
    run.expect(passed == passes, "an edge drops what its filters match, and nothing else", evidence);
    Ok(())
}

fn expect_signatures(run: &mut Run, target: IpNet, wanted: &[&str]) {
    for listed in [run.rule("controller-1", target), run.filter(EDGE, target)] {
        let names = listed["signatures"].as_array();
        let holds = names.is_some_and(|names| {
            names.len() == wanted.len() && wanted.iter().all(|name| names.contains(&json!(name)))
        });
        let evidence = format!("{target} should have {wanted:?}: {}", listed["signatures"]);
        run.expect(holds, "a rule matches only the signatures that carry its flood", evidence);
    }
}

/// A flood with a signature gets a rule for that alone, from each format, and the rule widens as the flood does.
pub(super) fn signatures(setting: &Setting) -> Result<Report> {
    let mut plan = plan(setting, 34.0);
    plan.customers.by_protocol = true;
    plan.routers.iter_mut().for_each(|router| router.tcp_flags = true);
    let reflections = REFLECTORS.map(|(name, port)| (name, UDP, Look::FromPort(port)));
    let kinds = [("syn", TCP, Look::Syn), ("fragment", UDP, Look::Fragment)].into_iter().chain(reflections);
    let mut floods = Vec::new();
    for (kind, (name, protocol, look)) in kinds.enumerate() {
        // The fifth is IPv6, through the IPFIX router.
        for turn in 0..5 {
            let text = if turn < 4 {
                format!("100.64.{}.7", kind * 10 + turn)
            } else {
                format!("2001:db9:{kind}::7")
            };
            let (target, from) = (net(&text), plan.phase(8.0));
            plan.traffic(target, protocol, HOST_LIMIT * 0.2, 0.0..34.0);
            plan.traffic(target, protocol, HOST_LIMIT * 2.05, from..34.0).looks(look).routers =
                vec![turn % 4];
            plan.block(target, from..34.0).protocols = vec![protocol_name(protocol)];
            floods.push((name, look, target));
        }
    }
    let (turning, own) = (net("100.64.200.7"), net("100.64.201.7"));
    for (look, from) in [(Look::FromPort(53), 8.0), (Look::FromPort(123), 22.0), (Look::Plain, 26.0)] {
        plan.traffic(turning, UDP, HOST_LIMIT * 2.05, from..34.0).looks(look);
    }
    plan.block(turning, 8.0..34.0);
    plan.block(own, 6.0..34.0);
    let mut run = start(setting, plan)?;
    // Small frames, so that a large datagram is sent in fragments.
    ip("route replace local 100.64.10.0/24 dev lo mtu lock 1400")?;
    let (listener, under_syns) = (TcpListener::bind("0.0.0.0:0")?, floods[0].2.addr());
    let mut client = TcpStream::connect((under_syns, listener.local_addr()?.port()))?;
    let (mut server, _) = listener.accept()?;
    run.at(6.0).operate(&format!("rules add {own} --signature ntp"))?;

    run.at(12.0);
    for &(name, look, target) in &floods {
        expect_signatures(&mut run, target, &[name]);
        expect_udp(&mut run, loopback(target, 0), target, 100, true)?;
        if let Look::FromPort(port) = look {
            expect_udp(&mut run, loopback(target, port), target, 100, false)?;
        }
    }
    let fragmented = net("100.64.10.7");
    expect_udp(&mut run, loopback(fragmented, 0), fragmented, 3000, false)?;
    expect_udp(&mut run, loopback(fragmented, 0), net("100.64.10.8"), 3000, true)?;
    server.set_read_timeout(Some(PATIENCE))?;
    let goes_on = client.write_all(b"probe").and_then(|()| server.read(&mut [0; 8])).is_ok();
    run.expect(goes_on && !tcp_reaches(under_syns)?, "a syn rule stops only new connections", under_syns);
    expect_signatures(&mut run, own, &["ntp"]);
    // Each new vector takes half a second to cross the limit, and the rule has a second more.
    for (time, wanted) in [(21.5, &["dns"][..]), (23.5, &["dns", "ntp"]), (27.5, &[])] {
        expect_signatures(run.at(time), turning, wanted);
    }
    expect_udp(&mut run, loopback(turning, 0), turning, 100, false)?;
    run.finish()
}

/// The source that the routers report for traffic that is not trusted.
fn sender_of(to: IpNet) -> IpAddr {
    source(&Sample::plain(to.addr()))
}

/// A connected sender, a receiver and a payload, for datagrams of this IP length with the ports that the routers report for it.
fn lookalike(from: IpAddr, to: IpNet, length: u16) -> Result<(UdpSocket, UdpSocket, Vec<u8>)> {
    let receiver = UdpSocket::bind((if to.addr().is_ipv4() { "0.0.0.0" } else { "::" }, 8443))?;
    receiver.set_read_timeout(Some(PATIENCE))?;
    let sender = UdpSocket::bind((from, 40_000 + length))?;
    sender.connect((to.addr(), 8443))?;
    Ok((sender, receiver, vec![0; usize::from(length) - if to.addr().is_ipv4() { 28 } else { 48 }]))
}

fn length_passes(from: IpAddr, to: IpNet, length: u16) -> Result<bool> {
    let (sender, receiver, payload) = lookalike(from, to, length)?;
    sender.send(&payload)?;
    Ok(receiver.recv(&mut [0; 8]).is_ok())
}

/// A flood on a service's own port is dropped by the kernel and the service is not, from each format, and after the flood changes.
pub(super) fn services(setting: &Setting) -> Result<Report> {
    let mut plan = plan(setting, 28.0);
    let targets = ["100.64.0.7", "100.64.1.7", "100.64.2.7", "100.64.3.7", "2001:db9::7"].map(net);
    for (turn, target) in targets.into_iter().enumerate() {
        let from = plan.phase(14.0);
        for (sizes, load, during) in
            [(100..300, 0.4, 0.0..28.0), (800..900, 2.05, from..21.0), (1200..1300, 2.05, 21.0..28.0)]
        {
            let stream = plan.traffic(target, UDP, HOST_LIMIT * load, during);
            let sized =
                |turn: u16| Sample { size: sizes.start + turn * 37 % sizes.len() as u16, ..stream.table[0] };
            (stream.table, stream.routers) = ((0..200).map(sized).collect(), vec![turn % 4]);
        }
        plan.block(target, from..28.0).prompt = true;
    }
    let mut run = start(setting, plan)?;
    for (time, length, passes) in
        [(18.0, 200, true), (18.0, 850, false), (24.0, 200, true), (24.0, 1250, false)]
    {
        for target in targets {
            let filter = run.at(time).filter(EDGE, target);
            let evidence = format!("{length} bytes to {target} under {}", filter["matches"]);
            run.expect(
                length_passes(sender_of(target), target, length)? == passes,
                "a filter drops the flood and spares the service",
                evidence,
            );
        }
    }
    run.finish()
}

/// Trusted sources are in the windows, count towards no limit, hold no rule, and are spared by every one.
pub(super) fn trusted_sources(setting: &Setting) -> Result<Report> {
    let mut plan = plan(setting, 84.0);
    plan.settings.push(("trusted = []", "trusted = ['203.0.113.64/26', '2001:db8:ffff::77/128']"));
    let flooded = ["100.64.0.7", "2001:db9::7"].map(net);
    for target in flooded {
        plan.traffic(target, TCP, HOST_LIMIT * 5.0, 0.0..84.0).looks(Look::Trusted);
        plan.traffic(target, UDP, HOST_LIMIT * 5.0, 0.0..84.0).looks(Look::Trusted);
        plan.flood(target, HOST_LIMIT * 2.05, 8.0..14.0).prompt = true;
    }
    for (innocent, limit) in
        [("100.64.1.7", HOST_LIMIT), ("2001:db9:1::7", HOST_LIMIT), ("100.64.2.0/24", SUBNET_LIMIT)]
    {
        plan.traffic(net(innocent), UDP, limit * 3.0, 0.0..84.0).looks(Look::Trusted);
        plan.traffic(net(innocent), UDP, limit * 0.85, 0.0..84.0);
    }
    let own = net("100.64.3.7");
    plan.block(own, 8.0..f64::INFINITY).protocols = PROTOCOLS.to_vec();
    let mut run = start(setting, plan)?;
    ip(&format!("address add {TRUSTED_V4} dev lo"))?;
    ip(&format!("address add {TRUSTED_V6} dev lo nodad"))?;
    run.at(8.0).operate(&format!("rules add {own}"))?;
    for target in flooded.into_iter().chain([own]) {
        let trusted: IpAddr = if target.addr().is_ipv4() { TRUSTED_V4.into() } else { TRUSTED_V6.into() };
        run.at(12.0);
        for (from, passes) in [(trusted, true), (sender_of(target), false)] {
            let holds = length_passes(from, target, Sample::plain(from).size)? == passes;
            run.expect(
                holds,
                "an edge drops what its filters match, and nothing else",
                format!("{from} to {target}"),
            );
        }
    }
    run.finish()
}

/// The bits a second that get through to `target`, of 20 M offered for three seconds. The first fills the bucket.
fn let_through(run: &mut Run, target: IpNet) -> Result<f64> {
    let length = Sample::plain(target.addr()).size;
    let (sender, receiver, payload) = lookalike(sender_of(target), target, length)?;
    receiver.set_nonblocking(true)?;
    let (began, mut bits) = (run.clock.now(), 0.0);
    for tick in 0..300 {
        run.at(began + f64::from(tick) / 100.0);
        (0..25_000 / length).try_for_each(|_| sender.send(&payload).map(drop))?;
        let passed = std::iter::from_fn(|| receiver.recv(&mut [0; 8]).ok()).count();
        bits += if tick < 100 { 0.0 } else { passed as f64 * 8.0 * f64::from(length) };
    }
    Ok(bits / (run.clock.now() - began - 1.0))
}

/// A rate limit lets that much through, follows a reload, and is held while what passes and what is dropped add up
/// to a flood.
pub(super) fn rate_limits(setting: &Setting) -> Result<Report> {
    let mut plan = plan(setting, 104.0);
    let [limited, six, held, own] = ["100.64.0.7", "2001:db9:1::7", "100.64.1.7", "100.64.2.7"].map(net);
    plan.customers.add("limited", net("100.64.0.0/23"), None).action = "rate-limit 2M";
    // This is the rate of the 0.7 times that stay in the export, so those can be other packets than the drops.
    plan.customers.add("limited", net("100.64.1.0/24"), None).action = "rate-limit 448M";
    plan.customers.add("limited", net("2001:db9:1::/48"), None).action = "rate-limit 2M";
    for target in [limited, six] {
        plan.flood(target, HOST_LIMIT * 2.05, 8.0..34.0).prompt = true;
    }
    plan.flood(held, HOST_LIMIT * 2.05, 8.0..12.0).during.end = 34.0;
    plan.traffic(held, UDP, HOST_LIMIT * 0.7, 12.0..104.0);
    plan.block(own, 8.0..f64::INFINITY).protocols = PROTOCOLS.to_vec();
    let mut run = start(setting, plan)?;
    let (api, clock) = (run.api.clone(), run.clock);
    let url = format!("{}/api/v1/drops", run.cluster.node("enforcer-1").http);
    let packets = (HOST_LIMIT * 1000.0 * 0.7 / 4.0) as u64;
    let drops = json!({ "drops": [{ "target": held, "packets": packets, "bytes": packets * 400 }] });
    let dropping = std::thread::spawn(move || {
        for quarter in 11 * 4..=34 * 4 {
            clock.sleep_until(f64::from(quarter) / 4.0);
            _ = api.send("POST", &url, Some(&drops));
        }
    });
    run.at(8.0).operate(&format!("rules add {own} --rate-limit 5M"))?;
    let expect_rate = |run: &mut Run, target: IpNet, wanted: f64| -> Result<()> {
        let (stated, seen) =
            (run.rule("controller-0", target)["rate_limit_bps"].as_f64(), let_through(run, target)?);
        let holds = stated == Some(wanted) && (0.9..1.1).contains(&(seen / wanted));
        let evidence = format!("{target} should pass {wanted}, says {stated:?} and passed {seen:.0}");
        run.expect(holds, "a rate limit lets that many bits a second through", evidence);
        Ok(())
    };
    for (target, wanted) in [(limited, 2e6), (six, 2e6), (own, 5e6)] {
        expect_rate(run.at(11.0), target, wanted)?;
    }
    run.expect(tcp_reaches(limited.addr())?, "a rate limit spares other protocols", limited);
    let path = setting.folder.join("cluster/customers.csv");
    std::fs::write(&path, std::fs::read_to_string(&path)?.replace("rate-limit 2M", "rate-limit 8M"))?;
    run.operate("reload")?;
    expect_rate(run.at(27.0), limited, 8e6)?;
    _ = dropping.join();
    run.finish()
}
