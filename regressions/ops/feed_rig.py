"""A GoBGP that serves no edge, real BIRDs that announce customers' routes to it, and `floodwall sync --from-gobgp`.

Standard library only. Needs root, `ip`, GoBGP and BIRD.
"""

import csv
import io

from connectors_rig import *

API = "127.0.0.1:50052"
ACME, BOLT = "bgp_community.add((64500,1));", "bgp_community.add((64500,2));"
FAMILY_LIST = 'afi-safis = [{ config.afi-safi-name = "ipv4-unicast" }, { config.afi-safi-name = "ipv6-unicast" }]\n'
SESSION = "transport.config.passive-mode = true\ntimers.config.idle-hold-time-after-reset = 1\n" + FAMILY_LIST


def neighbours(*numbers):
    """An iBGP neighbour at 127.0.0.N for each number."""
    return "".join(f'[[neighbors]]\nconfig = {{ neighbor-address = "127.0.0.{it}", peer-as = 64500 }}\n' + SESSION for it in numbers)


def any_neighbour():
    """A peer group that takes every router of a subnet."""
    return ('[[peer-groups]]\nconfig = { peer-group-name = "routers", peer-as = 64500 }\n' + SESSION
            + '[[dynamic-neighbors]]\nconfig = { prefix = "127.0.0.8/29", peer-group = "routers" }\n')


class Daemon:
    """A program that the cluster stops with itself, and that can be started again."""

    def __init__(self, cluster, name, *line):
        self.line, self.path, self.process = line, f"{cluster.root}/{name}.log", None
        cluster.others.append(self)

    def start(self):
        with open(self.path, "a") as log:
            self.process = subprocess.Popen(self.line, stdout=log, stderr=log)
        return self

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def log(self):
        with open(self.path) as log:
            return log.read()


def write(path, text):
    with open(path, "w") as out:
        out.write(text)


def feed(cluster, sessions):
    write(cluster.root + "/feed.toml", '[global.config]\nas = 64500\nrouter-id = "192.0.2.1"\nport = 1790\n'
                                       'local-address-list = ["127.0.0.1"]\n' + sessions)
    return Daemon(cluster, "feed", "gobgpd", "-f", cluster.root + "/feed.toml", "--api-hosts", API, "--pprof-disable").start()


def gobgp(*words):
    return sh("gobgp", "-p", "50052", *words, check=False)


class Bird(Daemon):
    """The router at 127.0.0.N. `routes` gives each prefix the filter commands that set its attributes."""

    def __init__(self, cluster, number, routes, session="", channel=""):
        self.number, self.base, self.options = number, f"{cluster.root}/bird-{number}", (session, channel)
        super().__init__(cluster, f"bird-{number}", "bird", "-f", "-c", self.base + ".conf", "-s", self.base + ".ctl")
        self.announce(routes)
        self.start()

    def announce(self, routes):
        number, (session, channel) = self.number, self.options
        static = lambda family: f"protocol static {{ {family};\n" + "".join(
            f"route {it} blackhole {{ {routes[it]} }};\n" for it in routes if (":" in it) == (family == "ipv6")) + "}\n"
        write(self.base + ".conf", f"""router id 192.0.2.{number}; protocol device {{}}
{static("ipv4")}{static("ipv6")}
protocol bgp feed {{ local 127.0.0.{number} port {1790 + number} as 64500; neighbor 127.0.0.1 port 1790 as 64500;
  connect delay time 1; connect retry time 1; error wait time 1, 1; {session}
  ipv4 {{ import none; export all; next hop address 192.0.2.{number}; {channel} }};
  ipv6 {{ import none; export all; next hop address 2001:db8::{number}; {channel} }}; }}
""")
        if self.process and self.process.poll() is None:
            self.tell("configure")

    def tell(self, *words):
        return sh("birdc", "-s", self.base + ".ctl", *words, check=False)

    def is_up(self):
        return "Established" in self.tell("show", "protocols", "feed")


def follow(cluster, *options):
    return Daemon(cluster, "sync", cluster.binary, "sync", cluster.dir, "--from-gobgp", API, "--follow", *options).start()


def owners(cluster):
    """Each row of the plan in force, with its customer."""
    lines = csv.DictReader(io.StringIO(cluster.api("/plans/current")["customers"]))
    return {it["prefix"]: it["customer"] for it in lines if it["prefix"] not in (None, "*") and not it["customer"].startswith("#")}


def is_blocked(cluster, host):
    """Floods a host at three times its limit for up to half a minute, once the latest plan is in force."""
    time.sleep(7)
    traffic = load_rig.Traffic(cluster, "100.64.0.1")
    time.sleep(2)
    traffic.play("flood", [load_rig.record(host)] * 6)
    found = wait_for(lambda: str(ipaddress.ip_network(host)) in cluster.rules(), 30, every=0.3)
    traffic.is_over = True
    return found


TWO_CUSTOMERS = "customer,prefix,host_pps,community\nacme,*,200k,64500:1\nbolt,*,200k,64500:2\n"


def judge_row(cluster, prefix, host, story):
    is_kept = prefix in owners(cluster)
    finish(is_kept, f"{story}, the row {prefix} is {'kept' if is_kept else 'gone'}, and a flood at three times its limit "
                    f"{'is' if is_blocked(cluster, host) else 'is not'} blocked")


def judge_new_prefix(cluster, router, routes, said):
    """`said` is the answer to another customer's change. Then acme announces a new prefix."""
    if said.startswith("error"):
        finish(True, "the change is refused: " + said.splitlines()[0])
    sync = follow(cluster)
    router.announce(routes | {"198.19.7.0/24": ACME})
    has_row = wait_for(lambda: "198.19.7.0/24" in owners(cluster), 30, every=0.5)
    print(said, sync.log())
    finish(has_row, f"the change is accepted, and acme's new prefix {'has a' if has_row else 'has after 30 s no'} row")
