"""GoBGP with the shipped configuration, and BIRD 2 as its router in a second network namespace. Needs root, `gobgpd` and `bird`."""

import os
import re
import subprocess
import threading
import time

from edges_rig import need, sh

# packaging/gobgp/gobgpd.conf, less its comments.
GOBGP = """[global.config]
as = 64500
router-id = "192.0.2.1"
[global.apply-policy.config]
import-policy-list = ["only-local"]
default-import-policy = "reject-route"
[[policy-definitions]]
name = "only-local"
statements = [{ conditions.bgp-conditions.route-type = "local", actions.route-disposition = "accept-route" }]
[[peer-groups]]
config = { peer-group-name = "floodwall", peer-as = 64500 }
timers.config.connect-retry = 1
graceful-restart.config = { enabled = true, restart-time = 120, deferral-time = 1 }
afi-safis = [
    { config.afi-safi-name = "ipv4-flowspec", mp-graceful-restart.config.enabled = true },
    { config.afi-safi-name = "ipv6-flowspec", mp-graceful-restart.config.enabled = true },
    { config.afi-safi-name = "ipv4-unicast", mp-graceful-restart.config.enabled = true },
    { config.afi-safi-name = "ipv6-unicast", mp-graceful-restart.config.enabled = true },
]
[[neighbors]]
config = { neighbor-address = "192.0.2.2", peer-group = "floodwall", admin-down = true }
"""
# That of docs/edges.md.
BIRD = """log stderr all; debug protocols { routes, states };
router id 192.0.2.2;
flow4 table flows4;
flow6 table flows6;
protocol device {}
protocol static { ipv4; route 192.0.2.66/32 blackhole; }
protocol static { ipv6; route 100::1/128 blackhole; }
protocol bgp {
    local 192.0.2.2 as 64500; neighbor 192.0.2.1 as 64500;
    ipv4 { import filter { bgp_local_pref = 200; accept; }; export none; };
    ipv6 { import filter { bgp_local_pref = 200; accept; }; export none; };
    flow4 { import all; export none; };
    flow6 { import all; export none; };
}
"""


class Peering:
    """`routes` is what BIRD has from GoBGP, and `log` has (time, line) of its log."""

    def __init__(self, cluster):
        self.root, self.daemons, self.routes, self.log = cluster.root, [], set(), []
        self.conf = self.root + "/gobgpd.toml"
        cluster.others.append(self)
        for path, text in ((self.conf, GOBGP), (self.root + "/bird.conf", BIRD)):
            with open(path, "w") as out:
                out.write(text)
        holder = self.spawn("unshare", "--net", "sleep", "infinity").pid
        need(lambda: os.readlink(f"/proc/{holder}/ns/net") != os.readlink("/proc/self/ns/net"), 30, "BIRD's namespace")
        self.beyond = ["nsenter", "--net", "--target", str(holder)]
        sh("ip", "link", "add", "uplink", "type", "veth", "peer", "name", "uplink", "netns", str(holder))
        for side, address in (([], "192.0.2.1/30"), (self.beyond, "192.0.2.2/30")):
            sh(*side, "ip", "address", "add", address, "dev", "uplink")
            sh(*side, "ip", "link", "set", "uplink", "up")
        self.start_gobgp()
        self.bird = self.spawn(*self.beyond, "bird", "-f", "-c", self.root + "/bird.conf", "-s", self.root + "/bird.ctl", stderr=subprocess.PIPE)
        threading.Thread(target=self.follow, daemon=True).start()

    def spawn(self, *line, stderr=subprocess.DEVNULL):
        self.daemons.append(subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=stderr, text=True))
        return self.daemons[-1]

    def start_gobgp(self):
        self.gobgp = self.spawn("gobgpd", "-f", self.conf, "--api-hosts", "127.0.0.1:50051", "--pprof-disable", "--graceful-restart")

    def kill_gobgp(self):
        self.gobgp.kill()
        self.gobgp.wait()

    def follow(self):
        for line in self.bird.stderr:
            self.log.append((time.time(), line.strip()))
            if found := re.search(r"bgp1\S* > (added|replaced|removed) (?:\[\w+\] )?(flow[46] \{.*\}|\S+)", line):
                (self.routes.discard if found[1] == "removed" else self.routes.add)(found[2])

    def targets(self):
        """The destinations of its FlowSpec routes, and its unicast prefixes after the word `unicast`."""
        return sorted({found[1] if (found := re.search(r"dst ([^; ]+)", it)) else "unicast " + it for it in self.routes.copy()})

    def stop(self):
        for daemon in self.daemons:
            daemon.kill()
            daemon.wait()
