//! GoBGP, and BIRD in another network to say what a router receives from it.

use std::collections::BTreeMap;
use std::process::Command;

use tempfile::TempDir;

use crate::{Daemon, Network, shell};

/// The file that the package ships, and the drop-in whose command line goes with it.
const SHIPPED: &str = include_str!("../../../../packaging/gobgp/gobgpd.conf");
const DROP_IN: &str = include_str!("../../../../packaging/gobgp/floodwall.conf");
/// A bare file for one session, with every family that an edge uses, and no graceful restart.
pub const GOBGP: &str = "
[global.config]
as = 64500
router-id = '192.0.2.1'
local-address-list = ['192.0.2.1']
[[neighbors]]
config = { neighbor-address = '192.0.2.2', peer-as = 64500 }
transport.config.passive-mode = true
afi-safis = [
    { config.afi-safi-name = 'ipv4-unicast' }, { config.afi-safi-name = 'ipv6-unicast' },
    { config.afi-safi-name = 'ipv4-flowspec' }, { config.afi-safi-name = 'ipv6-flowspec' },
]";
const BIRD: &str = "
router id 192.0.2.2;
log stderr all;
debug protocols { routes };
flow4 table flows4;
flow6 table flows6;
protocol device {}
protocol bgp {
    local 192.0.2.2 as 64500; neighbor 192.0.2.1 as 64500; strict bind;
    connect delay time 1; connect retry time 1; error wait time 1, 1;
    ipv4 { import all; export none; }; ipv6 { import all; export none; };
    flow4 { import all; export none; }; flow6 { import all; export none; };
}";

/// Dropping one of its daemons stops that daemon.
pub struct Speakers {
    pub gobgp: Option<Daemon>,
    pub bird: Option<Daemon>,
    folder: TempDir,
}

impl Speakers {
    pub fn start() -> Self {
        Self::with(SHIPPED)
    }

    /// Moves the calling thread into a new network, where GoBGP runs with this file and has its API on port 50051.
    pub fn with(gobgp: &str) -> Self {
        Network::enter();
        let (router, folder) = (Network::behind("router"), tempfile::tempdir().unwrap());
        std::fs::write(folder.path().join("gobgp.toml"), gobgp).unwrap();
        std::fs::write(folder.path().join("bird.conf"), BIRD).unwrap();
        shell("ip address add 192.0.2.1/30 dev router");
        let bird = router.run(|| {
            shell("ip address add 192.0.2.2/30 dev uplink");
            Daemon::start(&format!(
                "bird -f -c {0}/bird.conf -s {0}/bird.ctl 2>{0}/bird.log",
                folder.path().display()
            ))
        });
        let mut speakers = Self { gobgp: None, bird: Some(bird), folder };
        speakers.start_gobgp();
        speakers
    }

    pub fn start_gobgp(&mut self) {
        let config = self.folder.path().join("gobgp.toml");
        let command = DROP_IN.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/bin/")).unwrap();
        let command = command.replace("/etc/gobgpd.conf", &config.to_string_lossy());
        self.gobgp = Some(Daemon::start(command.split(" --sdnotify").next().unwrap()));
    }

    /// From now on, BIRD closes the session for good if it is sent more IPv4 FlowSpec routes than this.
    pub fn limit_flowspec_to(&self, routes: usize) {
        self.configure(BIRD.replace("flow4 { ", &format!("flow4 {{ import limit {routes} action disable; ")));
    }

    /// From now on, BIRD sends GoBGP a route to an IPv4 prefix.
    pub fn announce(&self, prefix: &str) {
        let own = format!("protocol static {{ ipv4; route {prefix} blackhole; }}");
        self.configure(BIRD.replacen("export none", "export all", 1) + &own);
    }

    /// How many routes BIRD has removed, whether they were withdrawn or went with their session.
    pub fn withdrawals(&self) -> usize {
        let log = std::fs::read_to_string(self.folder.path().join("bird.log")).unwrap();
        log.matches("> removed").count()
    }

    fn configure(&self, bird: String) {
        std::fs::write(self.folder.path().join("bird.conf"), bird).unwrap();
        let folder = self.folder.path().display();
        shell(&format!("until birdc -s {folder}/bird.ctl configure; do sleep 0.1; done"));
    }

    /// Each of BIRD's routes, with its communities and, unless it is FlowSpec, its next hop.
    pub fn received(&self) -> BTreeMap<String, String> {
        let mut birdc = Command::new("birdc");
        let output =
            birdc.arg("-s").arg(self.folder.path().join("bird.ctl")).arg("show route table all all").output();
        let mut routes: Vec<(String, Vec<&str>)> = Vec::new();
        let text = String::from_utf8(output.unwrap().stdout).unwrap();
        for line in text.lines() {
            if let Some((route, _)) = line.split_once("[bgp1") {
                routes.push((route.replace("unreachable", "").trim().into(), Vec::new()));
            } else if let Some(attribute) = line
                .trim()
                .strip_prefix("BGP.")
                .filter(|it| it.contains("community") || it.contains("next_hop"))
            {
                routes.last_mut().unwrap().1.push(attribute);
            }
        }
        routes.into_iter().map(|(route, attributes)| (route, attributes.join("; "))).collect()
    }
}
