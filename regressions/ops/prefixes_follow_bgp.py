"""`sync --from-gobgp --follow` keeps customers' prefixes in line with what two real BIRDs announce to a real GoBGP.

Input: acme goes by a community, and bolt by its AS. One router announces ROUTES prefixes of acme's (2,000 unless set), and both
announce a few that are nobody's or contested. Then a router is lost for longer than `--keep-missing`, and returns without two
prefixes, one of which has a rule. With --control no router is lost.

Right: every address has the owner that docs/sync.md gives it, a lost session removes nothing, no rule ends, and a refused removal
holds up no new prefix.
"""

import csv
import io
import ipaddress
import os
import subprocess
import time

import edges_rig as edges
from ops_rig import CONTROL, Cluster, judge, read, say, until, write

ROUTES = int(os.environ.get("ROUTES", "2000"))
KEEP = 6
PATIENCE = 60 + ROUTES // 2000
CUSTOMERS = """customer,prefix,host_pps,community,Origin AS,note
acme,*,200k,64500:1 4200000000:1:1,,
bolt,*,200k,,AS4200000002,
acme,198.18.0.0/24,,,,
acme,198.18.0.7,900k,,,resolver
static,198.19.0.0/24,200k,,,
"""
ACME, LARGE, BLACKHOLE = "bgp_community.add((64500,1));", "bgp_large_community.add((4200000000,1,1));", "bgp_community.add((65535,666));"
BOLT = "bgp_path.prepend(4200000002);"
MANY = {str(ipaddress.ip_network((0x14000000 + 512 * n, 24))): ACME for n in range(ROUTES)}
FIRST = {"198.18.0.0/24": ACME, "198.18.9.0/24": ACME, "0.0.0.0/0": ACME, "203.0.113.9/32": ACME + BLACKHOLE, "203.0.112.0/24": ""}
SECOND = {"198.18.2.0/24": BOLT, "198.18.3.0/24": BOLT, "198.18.4.0/24": BOLT, "198.18.9.0/24": BOLT, "198.19.0.0/24": BOLT,
          "2001:db8:5::/48": LARGE}
GOBGP = """[global.config]
as = 64500
router-id = "192.0.2.1"
port = 1790
local-address-list = ["127.0.0.1"]
""" + "".join(f"""[[neighbors]]
config = {{ neighbor-address = "127.0.0.{n}", peer-as = {64500 + n} }}
transport.config.passive-mode = true
ebgp-multihop.config = {{ enabled = true, multihop-ttl = 9 }}
timers.config.idle-hold-time-after-reset = 1
afi-safis = [{{ config.afi-safi-name = "ipv4-unicast" }}, {{ config.afi-safi-name = "ipv6-unicast" }}]
""" for n in (8, 9))


def bird(root, number, routes):
    def static(family):
        own = (prefix for prefix in routes if (":" in prefix) == (family == "ipv6"))
        return f"protocol static {{ {family};\n" + "".join(f"route {it} blackhole {{ {routes[it]} }};\n" for it in own) + "}\n"
    write(f"{root}/bird-{number}.conf", f"""router id 192.0.2.{number}; protocol device {{}}
{static("ipv4")}{static("ipv6")}
protocol bgp {{ local 127.0.0.{number} port {1790 + number} as {64500 + number}; neighbor 127.0.0.1 port 1790 as 64500; multihop;
  connect delay time 1; connect retry time 1; error wait time 1, 1;
  ipv4 {{ import none; export all; next hop address 192.0.2.{number}; }}; ipv6 {{ import none; export all; next hop address 2001:db8::{number}; }}; }}
""")
    return subprocess.Popen(["bird", "-f", "-c", f"{root}/bird-{number}.conf", "-s", f"{root}/bird-{number}.ctl"])


def rows(cluster):
    lines = csv.DictReader(io.StringIO(cluster.get("/plans/current")["customers"]))
    return {it["prefix"]: it["customer"] for it in lines if it["prefix"] not in (None, "*") and not it["customer"].startswith("#")}


def follow(cluster, started):
    root, log = cluster.root, cluster.root + "/sync.log"
    wanted = {**dict.fromkeys(MANY, "acme"), "198.18.0.0/24": "acme", "198.18.0.7": "acme", "198.19.0.0/24": "static",
              "2001:db8:5::/48": "acme", "198.18.2.0/24": "bolt", "198.18.3.0/24": "bolt", "198.18.4.0/24": "bolt"}

    def expect(what, is_right):
        began = time.monotonic()
        if not until(is_right, PATIENCE, every=1):
            raise AssertionError(f"{what}: {list(rows(cluster).items() ^ wanted.items())[:9]}\n{read(log)[-900:]}")
        say(f"{what}: {time.monotonic() - began:.0f} s")

    write(root + "/gobgpd.toml", GOBGP)
    with open(log, "w") as out:
        started += [subprocess.Popen(["gobgpd", "-f", root + "/gobgpd.toml", "--api-hosts", "127.0.0.1:50052", "--pprof-disable"],
                                     stdout=subprocess.DEVNULL),
                    subprocess.Popen([cluster.program, "sync", cluster.dir, "--from-gobgp", "127.0.0.1:50052", "--follow",
                                      "--keep-missing", f"{KEEP}s"], stdout=out, stderr=out),
                    bird(root, 8, {**MANY, **FIRST}), bird(root, 9, SECOND)]
    # A contested prefix goes to whichever customer's router is heard first.
    def has_wanted():
        return {prefix: owner for prefix, owner in rows(cluster).items() if prefix != "198.18.9.0/24"} == wanted

    expect("the first table", has_wanted)
    expect("the conflicts are reported", lambda: all(f"{it} keeps its owner" in read(log) for it in ("198.18.9.0/24", "198.19.0.0/24")))
    if CONTROL:
        return
    cluster.must("rules", "add", "198.18.3.7")
    started[-1].kill()
    started[-1].wait()
    expect("the lost session is reported", lambda: "127.0.0.9 is down" in read(log).rpartition("keeps its owner")[2])
    time.sleep(3 * KEEP)
    if not has_wanted():
        raise AssertionError("a lost session removed rows")

    rest = {prefix: it for prefix, it in SECOND.items() if prefix not in ("198.18.3.0/24", "198.18.4.0/24")}
    started.append(bird(root, 9, rest))
    expect("a removal that would end a rule is refused", lambda: "--allow-removal" in read(log))
    started[-1].kill()
    started[-1].wait()
    started.append(bird(root, 9, {**rest, "198.18.5.0/24": BOLT}))
    wanted["198.18.5.0/24"] = "bolt"
    expect("a new prefix beside that", has_wanted)
    (rule,) = cluster.get("/rules")["rules"]
    cluster.must("rules", "withdraw", rule["id"])
    del wanted["198.18.3.0/24"], wanted["198.18.4.0/24"]
    expect("the missing rows go", has_wanted)


def main():
    edges.own_network()
    started = []
    with Cluster(CUSTOMERS) as cluster:
        try:
            follow(cluster, started)
            return True, "every address has its owner"
        except AssertionError as wrong:
            return False, str(wrong)
        finally:
            for process in started:
                process.kill()
                process.wait()


judge(main)
