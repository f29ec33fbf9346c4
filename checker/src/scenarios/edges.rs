//! Real edges: the kernel's packet filter, and BGP as a router receives it.

use std::fs::{self, File};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::Result;
use ipnet::IpNet;
use serde_json::{Value, json};

use crate::check::Report;
use crate::cluster::{Disk, ip, output};
use crate::customers::{HOST_LIMIT, PREFIX_LIMIT, SUBNET_LIMIT, net};
use crate::plan::{PROTOCOLS, Plan, UDP};
use crate::record::{Fault, Harm};
use crate::run::{Run, Setting};

pub(super) const EDGE: &str = "enforcer-0";
/// The setting that gives it the kernel's packet filter.
pub(super) const NFTABLES: (&str, &str) =
    ("name = \"enforcer-0\"", "name = \"enforcer-0\"\nedge.kind = \"nftables\"");
const BGP: (&str, &str) = (
    "name = \"enforcer-0\"",
    "name = \"enforcer-0\"\nedge = { kind = 'bgp', api = '127.0.0.1:50051', flowspec = {}, \
     blackhole = { next_hop_v4 = '192.0.2.1', next_hop_v6 = '100::1' } }",
);
pub(super) const PATIENCE: Duration = Duration::from_millis(100);

fn socket_for(to: IpAddr) -> Result<UdpSocket> {
    Ok(UdpSocket::bind(if to.is_ipv4() { "127.0.0.1:0" } else { "[::1]:0" })?)
}

/// Whether a real datagram gets through to an address of this namespace.
fn udp_reaches(to: IpAddr) -> Result<bool> {
    let receiver = UdpSocket::bind((if to.is_ipv4() { "0.0.0.0" } else { "::" }, 0))?;
    receiver.set_read_timeout(Some(PATIENCE))?;
    socket_for(to)?.send_to(b"probe", (to, receiver.local_addr()?.port()))?;
    Ok(receiver.recv(&mut [0; 8]).is_ok())
}

pub(super) fn tcp_reaches(to: IpAddr) -> Result<bool> {
    let listener = TcpListener::bind("0.0.0.0:0")?;
    Ok(TcpStream::connect_timeout(&SocketAddr::new(to, listener.local_addr()?.port()), PATIENCE).is_ok())
}

fn expect_udp(run: &mut Run, seconds: f64, promise: &'static str, to: &str, passes: bool) {
    run.expect_within(seconds, promise, |_| {
        udp_reaches(net(to).addr()).is_ok_and(|reaches| reaches == passes)
    });
}

/// An nftables edge drops real packets and only those, mends its table, and holds a rule by its own counters.
pub(super) fn nftables(setting: &Setting) -> Result<Report> {
    let (host, six, hidden, carpet, own) =
        ("100.64.0.7", "2001:db9::7", "100.64.1.7", "100.64.2.0/24", "100.64.0.9");
    let mut plan = Plan::usual(setting.seed, 112.0);
    plan.settings.push(NFTABLES);
    plan.customers.by_protocol = true;
    plan.customers.add("wide", net("100.64.0.0/16"), None);
    plan.customers.add("wide", net("2001:db9::/32"), None);
    plan.customers.add("inside", net("100.64.2.128/28"), None);
    // A limit of 2,000 packets a second, which real packets can pass.
    plan.customers.add("small", net("100.64.1.0/24"), Some([2.0, SUBNET_LIMIT, PREFIX_LIMIT]));
    plan.flood(net(host), HOST_LIMIT * 2.05, 8.0..12.0);
    plan.flood(net(six), HOST_LIMIT * 2.05, 8.0..12.0);
    plan.flood(net(carpet), SUBNET_LIMIT * 2.05, 8.0..12.0).except = vec![net("100.64.2.128/28")];
    // The edge drops probes of these three floods, so it may hold their rules until it has its table back, by second 30.
    plan.blocks.iter_mut().for_each(|block| block.leeway = 30.0 - block.during.end);
    // It drops nothing of these three, so its faults may not hold their rules.
    for (target, limit) in
        [("100.64.4.7", HOST_LIMIT), ("2001:db9:4::7", HOST_LIMIT), ("100.64.5.0/24", SUBNET_LIMIT)]
    {
        plan.flood(net(target), limit * 2.05, 8.0..12.0);
    }
    plan.flood(net(hidden), HOST_LIMIT, 8.0..12.0).during.end = 42.0;
    let block = plan.block(net(own), 14.0..14.0);
    (block.protocols, block.ended) = (PROTOCOLS.to_vec(), Some(22.0));
    let mut run = Run::start(setting, plan)?;
    ip("route add local 100.64.0.0/16 dev lo")?;
    ip("-6 route add local 2001:db9::/32 dev lo")?;
    let drops = "an nftables edge drops what its filters match";
    let spares = "an nftables edge drops nothing else";
    [host, six, "100.64.2.1"].iter().for_each(|to| expect_udp(run.at(5.0), 0.0, spares, to, true));
    [host, six, "100.64.2.1"].iter().for_each(|to| expect_udp(run.at(11.0), 0.0, drops, to, false));
    for to in ["100.64.0.8", "2001:db9::8", "100.64.2.130", "100.64.3.1"] {
        expect_udp(&mut run, 0.0, spares, to, true);
    }
    run.expect(tcp_reaches(net(host).addr())?, spares, "TCP, beside a UDP flood");
    let (code, body) = run.call(EDGE, "POST", "/api/v1/drops", Some(json!({ "drops": [] })));
    run.expect(code == 409, "an nftables edge takes no reports of drops", body);

    run.at(14.0).operate(&format!("rules add {own}"))?;
    run.expect_within(3.0, drops, |_| tcp_reaches(net(own).addr()).is_ok_and(|reaches| !reaches));
    run.at(20.0).kill(EDGE)?;
    run.at(22.0).operate(&format!("rules withdraw {own}"))?;
    expect_udp(&mut run, 0.0, "stopping an enforcer leaves its filters", own, false);
    run.at(24.0).restart(EDGE, Disk::Empty)?;
    expect_udp(&mut run, 0.0, "a restart on an empty disk lifts no filter", host, false);
    expect_udp(&mut run, 10.0, "P3: an orphan goes from the kernel within 10 s", own, true);
    let deleted = run.at(28.0).clock.now();
    output(Command::new("nft").args(["delete", "table", "inet", "floodwall"]))?;
    expect_udp(&mut run, 2.0, "an edge that lost its table gets it back", host, false);
    run.record.faults.push(Fault { node: EDGE.into(), harm: Harm::Down, during: deleted..run.clock.now() });

    let (socket, to) = (socket_for(net(hidden).addr())?, (net(hidden).addr(), 8443));
    for tick in 3200..4200 {
        run.at(f64::from(tick) / 100.0);
        (0..40).try_for_each(|_| socket.send_to(b"flood", to).map(drop))?;
    }
    for to in [host, six, hidden, "100.64.2.1"] {
        expect_udp(run.at(109.0), 0.0, "a withdrawn rule leaves the kernel", to, true);
    }
    let others = output(Command::new("nft").args(["list", "tables"]))?;
    run.expect(others.contains("ip cuts"), "an enforcer touches no other table", others);
    run.finish()
}

/// Whether a FlowSpec route discards UDP to `target`.
fn discards((key, paths): &(String, String), target: IpNet) -> bool {
    key.contains(&format!("destination: {target}")) && key.contains("==udp") && paths.contains("\"rate\":0")
}

/// A GoBGP daemon on an address of this namespace, with one neighbour.
pub(super) struct Speaker {
    process: Child,
    api_port: u16,
}

impl Speaker {
    fn start(folder: &Path, own: u16, neighbour: u16) -> Result<Self> {
        let families = ["ipv4-unicast", "ipv4-flowspec", "ipv6-flowspec"]
            .map(|name| format!("{{ config = {{ afi-safi-name = '{name}' }} }}"));
        let settings = format!(
            "global.config = {{ as = 64500, router-id = '198.51.100.{own}', local-address-list = ['198.51.100.{own}'] }}
            [[neighbors]]
            config = {{ neighbor-address = '198.51.100.{neighbour}', peer-as = 64500 }}
            transport.config.local-address = '198.51.100.{own}'
            timers.config = {{ connect-retry = 1, idle-hold-time-after-reset = 1 }}
            afi-safis = [{}]",
            families.join(", ")
        );
        let (path, api_port) = (folder.join(format!("gobgp-{own}.toml")), 50_050 + own);
        fs::write(&path, settings)?;
        let mut command = Command::new("gobgpd");
        command.arg("-f").arg(&path).arg("--pprof-disable").arg(format!("--api-hosts=127.0.0.1:{api_port}"));
        Ok(Self { process: command.stdout(File::create(path.with_extension("log"))?).spawn()?, api_port })
    }

    /// A daemon for an enforcer, and the router that it speaks to.
    pub(super) fn pair(folder: &Path) -> Result<(Self, Self)> {
        ["link set lo up", "address add 198.51.100.1 dev lo", "address add 198.51.100.2 dev lo"]
            .into_iter()
            .try_for_each(ip)?;
        Ok((Self::start(folder, 1, 2)?, Self::start(folder, 2, 1)?))
    }

    pub(super) fn is_connected(&self) -> bool {
        self.ask("neighbor").is_ok_and(|text| text.contains("Establ"))
    }

    pub(super) fn ask(&self, words: &str) -> Result<String> {
        let mut command = Command::new("gobgp");
        output(command.args(["-u", "127.0.0.1", "-p", &self.api_port.to_string()]).args(words.split(' ')))
    }

    /// Its routes of a family, each with the text of its paths.
    pub(super) fn routes(&self, family: &str) -> Vec<(String, String)> {
        let table: Value =
            serde_json::from_str(&self.ask(&format!("global rib -a {family} -j")).unwrap_or_default())
                .unwrap_or_default();
        table.as_object().into_iter().flatten().map(|(key, paths)| (key.clone(), paths.to_string())).collect()
    }

    pub(super) fn discards(&self, target: IpNet) -> bool {
        let family = if target.addr().is_ipv4() { "ipv4-flowspec" } else { "ipv6-flowspec" };
        self.routes(family).iter().any(|route| discards(route, target))
    }
}

impl Drop for Speaker {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

/// Starts a run whose first edge speaks BGP. Returns its daemon and the router too.
pub(super) fn start_with_bgp(setting: &Setting, mut plan: Plan) -> Result<(Run, Speaker, Speaker)> {
    plan.settings.insert(0, BGP);
    let (daemon, router) = Speaker::pair(&setting.folder)?;
    Ok((Run::start(setting, plan)?, daemon, router))
}

/// A router gets FlowSpec and blackhole routes, again after GoBGP restarts, and until the edge has counted 60 quiet
/// seconds.
pub(super) fn bgp(setting: &Setting) -> Result<Report> {
    const COUNTING: f64 = 84.0;
    let targets = ["100.64.0.7", "2001:db9::7", "100.64.2.0/24"].map(net);
    let ([host, six, carpet], willing) = (targets, net("100.64.1.7"));
    let mut plan = Plan::usual(setting.seed, 156.0);
    plan.customers.add("wide", net("100.64.0.0/16"), None);
    plan.customers.add("wide", net("2001:db9::/32"), None);
    plan.customers.add("inside", net("100.64.2.128/28"), None);
    plan.customers.add("willing", net("100.64.1.0/24"), None).blackhole = true;
    // Its blackhole drops every protocol, and its rule must say so.
    let block = plan.flood(willing, HOST_LIMIT * 2.05, 8.0..12.0);
    (block.during.end, block.protocols) = (COUNTING, PROTOCOLS.to_vec());
    for target in [host, six] {
        plan.flood(target, HOST_LIMIT * 2.05, 8.0..12.0).during.end = COUNTING;
    }
    let block = plan.flood(carpet, SUBNET_LIMIT * 2.05, 8.0..12.0);
    (block.during.end, block.except) = (COUNTING, vec![net("100.64.2.128/28")]);
    let (mut run, daemon, router) = start_with_bgp(setting, plan)?;
    let pieces = ["0/25", "144/28", "160/27", "192/26"].map(|end| net(&format!("100.64.2.{end}")));
    let has_all = |_: &mut Run| [host, six].iter().chain(&pieces).all(|&target| router.discards(target));
    run.at(8.0).expect_within(3.0, "P1: the router has the FlowSpec routes in time", has_all);
    let (blackholes, specs) = (router.routes("ipv4"), router.routes("ipv4-flowspec"));
    let is_blackhole =
        |(key, paths): &(String, String)| *key == willing.to_string() && paths.contains("192.0.2.1");
    let holds = matches!(&blackholes[..], [route] if is_blackhole(route));
    run.expect(holds, "only a customer who opts in is blackholed", format!("{blackholes:?}"));
    let keys: Vec<&String> = specs.iter().map(|(key, _)| key).collect();
    run.expect(
        specs.len() == 2 + pieces.len(),
        "the router has no route beyond the rules'",
        format!("{keys:?}"),
    );

    let stopped = run.at(20.0).clock.now();
    drop(daemon);
    run.expect_within(3.0, "an edge that fails says so", |run| !run.serves(EDGE));
    let daemon = Speaker::start(&setting.folder, 1, 2)?;
    run.wait(40.0, |_| daemon.is_connected().then_some(()));
    run.expect_within(2.0, "routes are announced again after GoBGP restarts", has_all);
    run.record.faults.push(Fault { node: EDGE.into(), harm: Harm::Down, during: stopped..run.clock.now() });
    run.at(COUNTING - 1.0).expect_within(0.0, "an edge that cannot count is not taken for quiet", has_all);
    for half in 0..138 {
        run.at(COUNTING + f64::from(half) / 2.0).call(
            EDGE,
            "POST",
            "/api/v1/drops",
            Some(json!({ "drops": [] })),
        );
    }
    let left = ["ipv4", "ipv4-flowspec", "ipv6-flowspec"].map(|family| router.routes(family)).concat();
    run.expect(left.is_empty(), "a withdrawn rule leaves the router", format!("{left:?}"));
    run.finish()
}

/// With two trusted sources a filter takes three routes. Covers keep twelve floods blocked within a budget of 18.
/// Then the edge is retired.
pub(super) fn route_budget(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 30.0);
    plan.settings.push(("budget = 3000", "budget = 18"));
    plan.settings.push(("trusted = []", "trusted = ['198.18.0.1/32', '198.18.0.9/32']"));
    let subnet = net("172.16.0.0/24");
    plan.exempt = Some(subnet);
    let victims: Vec<IpNet> = (0..12).map(|index| net(&format!("172.16.0.{}", 1 + index * 17))).collect();
    for (&victim, second) in victims.iter().zip(8..) {
        plan.traffic(victim, UDP, HOST_LIMIT * 2.05, second.into()..30.0);
    }
    let (mut run, _daemon, router) = start_with_bgp(setting, plan)?;
    for (count, second) in (1..=victims.len()).zip(11..) {
        let is_blocked = |victim: &IpNet, routes: &[(String, String)]| {
            let mut covers =
                std::iter::successors(Some(*victim), IpNet::supernet).take_while(|net| subnet.contains(net));
            covers.any(|cover| routes.iter().any(|route| discards(route, cover)))
        };
        run.at(second.into()).expect_within(
            0.0,
            "P1: an edge that is short of routes blocks in time",
            |_| {
                let routes = router.routes("ipv4-flowspec");
                victims[..count].iter().all(|victim| is_blocked(victim, &routes))
            },
        );
    }
    let routes = router.routes("ipv4-flowspec").len();
    run.expect(routes <= 18, "an edge has no more routes than the budget", routes);
    run.record.faults.push(Fault {
        node: EDGE.into(),
        harm: Harm::Down,
        during: run.clock.now()..f64::INFINITY,
    });
    run.operate(&format!("retire {EDGE}"))?;
    run.operate("reload")?;
    run.expect_within(3.0, "a retired enforcer clears its edge", |_| {
        router.routes("ipv4-flowspec").is_empty()
    });
    run.finish()
}

/// After half an hour, an edge that cannot count lifts its filters to look. One flood is over, and the other is not.
pub(super) fn long_hold(setting: &Setting) -> Result<Report> {
    const LOOKING: f64 = 12.0 + 1800.0;
    let mut plan = Plan::usual(setting.seed, LOOKING + 80.0);
    let [over, hidden] = ["172.16.0.1", "172.16.0.2"].map(net);
    plan.exempt = Some(net("172.16.0.0/30"));
    for (target, during) in [(over, 8.0..12.0), (hidden, 8.0..12.0), (hidden, LOOKING + 10.0..LOOKING + 13.0)]
    {
        plan.traffic(target, UDP, HOST_LIMIT * 2.05, during);
    }
    let (mut run, _daemon, router) = start_with_bgp(setting, plan)?;
    let id = run.at(20.0).rule("controller-0", hidden)["id"].clone();
    run.at(LOOKING - 3.0).expect(
        router.discards(over),
        "an edge that cannot count keeps its filter for 30 min",
        over,
    );
    let rule = run.at(LOOKING + 9.0).rule("controller-0", hidden);
    run.expect(rule["lifted"] == true && !router.discards(hidden), "then it lifts the filter", rule);
    run.at(LOOKING + 10.0)
        .expect_within(3.0, "P1: a lifted filter is back in time", |_| router.discards(hidden));
    let rule = run.at(LOOKING + 57.0).rule("controller-0", over);
    run.expect(rule.is_object(), "P3: a lifted rule stays for 60 quiet seconds", over);
    let rules = [over, hidden].map(|target| run.at(LOOKING + 75.0).rule("controller-0", target));
    let holds = rules[0].is_null() && rules[1]["id"] == id && router.discards(hidden);
    run.expect(holds, "P3: a lifted rule ends only if its flood has", format!("{rules:?}"));
    run.finish()
}

/// An enforcer whose files come to name another edge stays with its own.
pub(super) fn moving(setting: &Setting) -> Result<Report> {
    let (mut plan, host) = (Plan::usual(setting.seed, 50.0), "100.64.0.7");
    plan.customers.add("wide", net("100.64.0.0/16"), None);
    plan.flood(net(host), HOST_LIMIT * 2.05, 8.0..50.0);
    let (mut run, _daemon, router) = start_with_bgp(setting, plan)?;
    for (time, from, to) in [(14.0, BGP.1, NFTABLES.1), (30.0, NFTABLES.1, BGP.1)] {
        run.at(time).kill(EDGE)?;
        run.cluster.edit_settings(from, to)?;
        run.operate("reload")?;
        run.restart(EDGE, Disk::Own)?;
        for tenth in 0..100 {
            run.at(time + f64::from(tenth) / 10.0);
            run.expect(router.discards(net(host)), "a flood stays blocked while its edge is edited", to);
        }
        let status = run.get("controller-0", "/api/v1/status").1.to_string();
        let is_told = status.contains("its files name another edge");
        run.expect(is_told == (to == NFTABLES.1), "status names an edit that is not followed", status);
    }
    run.finish()
}
