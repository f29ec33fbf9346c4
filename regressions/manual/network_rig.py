"""An nftables edge that forwards real packets, and GoBGP with BIRD behind it, set up from docs/edges.md and packaging/gobgp.

The packets in `Network.due` are sent through the kernel all the time. BIRD does not filter, so a second peer of GoBGP's judges
them after each update, and BIRD must never lack a route to a destination that is due to be dropped.
"""

import ipaddress
import os
import re
import subprocess
import textwrap
import threading
import time
from pathlib import Path

from edges_rig import Router, Wire, own_network, sh
from ops_rig import until, write

ADDRESSES = ["10.1.0.5", "10.1.0.6", "10.1.0.7"]
ROOT = Path(__file__).parents[2]
PAGE = (ROOT / "docs/edges.md").read_text()


def example(words):
    """The page's block of code that has these words."""
    return next(textwrap.dedent(block) for block in re.findall(r"(?s)```\w+\n(.*?) *```", PAGE) if words in block)


class Peer(Router):
    def __init__(self, handle_change):
        self.handle_change = handle_change
        super().__init__(179)

    def update(self, body):
        before = len(self.log)
        super().update(body)
        self.handle_change({route[0][1] for _, _, route, _ in self.log[before:] if isinstance(route, tuple)})


class Network:
    """`due` maps a name to a packet and whether it must be dropped. `complain` is told of each moment at which that fails."""

    def __init__(self, complain):
        own_network()
        for address in ADDRESSES:
            sh("ip", "address", "add", address, "dev", "lo")
        self.complain, self.wire, self.due, self.lock = complain, Wire(), {}, threading.Lock()
        self.daemons, self.birds_routes, self.packets = [], {}, 0

    def start(self, folder, is_old=False):
        gobgp = (ROOT / "packaging/gobgp/gobgpd.conf").read_text()
        if is_old:
            # The earlier releases enable no neighbour, so under them every neighbour starts enabled.
            gobgp = gobgp.replace(", admin-down = true", "")
        second = gobgp[gobgp.index("[[neighbors]]"):].replace("192.0.2.2", "127.0.0.9") + "transport.config.passive-mode = true\n"
        write(folder + "/gobgpd.toml", gobgp + second)
        write(folder + "/bird.conf", "log stderr all; debug protocols { routes };\n" + example("router id"))
        holder = self.spawn("unshare", "--net", "sleep", "infinity").pid
        until(lambda: os.readlink(f"/proc/{holder}/ns/net") != os.readlink("/proc/self/ns/net"), 30)
        beyond = ["nsenter", "--net", "--target", str(holder)]
        sh("ip", "link", "add", "uplink", "type", "veth", "peer", "name", "uplink", "netns", str(holder))
        for side, address in (([], "192.0.2.1/30"), (beyond, "192.0.2.2/30")):
            sh(*side, "ip", "address", "add", address, "dev", "uplink")
            sh(*side, "ip", "link", "set", "uplink", "up")
        self.spawn("gobgpd", "-f", folder + "/gobgpd.toml", "--api-hosts", "127.0.0.1:50051", "--graceful-restart")
        bird = self.spawn(*beyond, "bird", "-f", "-c", folder + "/bird.conf", "-s", folder + "/bird.ctl", stderr=subprocess.PIPE)
        self.peer = Peer(self.check_update)
        threading.Thread(target=self.follow_bird, args=[bird.stderr], daemon=True).start()
        threading.Thread(target=self.send, daemon=True).start()

    def spawn(self, *line, stderr=None):
        self.daemons.append(subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=stderr, text=True))
        return self.daemons[-1]

    def stop(self):
        self.forget(*self.due)
        for daemon in self.daemons:
            daemon.kill()
            daemon.wait()

    def expect(self, due):
        """Waits until both edges treat these packets rightly, and holds them to it from then on."""
        def wrong():
            with self.lock:
                return [name for name, (packet, is_dropped) in due.items()
                        if {not self.wire.passes(**packet), self.peer.verdict(**packet) == "drop"} != {is_dropped}]
        if not until(lambda: not wrong() and self.bird_agrees(), 60):
            self.complain(f"the edges are wrong about {wrong()}, and BIRD has {len(self.birds_routes)} of {len(self.peer.flows())} routes")
        with self.lock:
            self.due |= due

    def forget(self, *names):
        with self.lock:
            self.due = {name: it for name, it in self.due.items() if name not in names}

    def bird_agrees(self):
        return sorted(map(str, list(self.birds_routes.values()))) == sorted(str(route[0][1]) for route in self.peer.flows())

    def check(self, edge, is_wrong, within=None):
        with self.lock:
            for name, (packet, is_dropped) in self.due.items():
                if within is None or any(ipaddress.ip_address(packet["dst"]) in it for it in within):
                    if is_wrong(packet, is_dropped):
                        self.complain(f"{edge} {'passed' if is_dropped else 'dropped'} {name}")

    def send(self):
        while True:
            self.check("nftables", lambda packet, is_dropped: self.wire.passes(**packet) == is_dropped)
            self.packets += len(self.due)
            time.sleep(0.02)

    def check_update(self, destinations):
        self.check("BGP", lambda packet, is_dropped: (self.peer.verdict(**packet) == "drop") != is_dropped, destinations)

    def follow_bird(self, log):
        def is_lacking(packet, is_dropped):
            address = ipaddress.ip_address(packet["dst"])
            return is_dropped and not any(address in it for it in self.birds_routes.values())

        for line in log:
            if found := re.search(r"> (added|replaced|removed) .*?(flow[46] \{ dst ([^; ]+).*\})", line):
                change, route, destination = found[1], found[2], ipaddress.ip_network(found[3])
                if change == "removed":
                    del self.birds_routes[route]
                    self.check("BIRD", is_lacking, [destination])
                else:
                    self.birds_routes[route] = destination
