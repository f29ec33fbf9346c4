#!/usr/bin/env python3
"""999 floods that step up and down at once, through a real cluster of 200,000 rows and GoBGP to BIRD.

    unshare --net experiments/escalation.py target/release/floodwall steady|faults

A third of the floods each call for a filter, a diversion and a blackhole. Then all shrink to a filter's size. With
`faults`, the leader and an aggregator are killed as the floods grow, and the enforcer and GoBGP restart before they
shrink. GoBGP and BIRD run with the files in docs/edges.md. It fails if BIRD ever has a stronger step than a flood calls for.
"""
import re
import socket
import struct
import subprocess
import tempfile
import textwrap
import threading
import time
from pathlib import Path

from rule_lifetimes import CASE, Cluster

VICTIMS = [f"198.18.{number // 4}.{number % 4 + 1}" for number in range(999)]
MPPS = [1, 5, 20]
EDGE = """edge = { kind = "bgp", api = "127.0.0.1:50051", exports_discarded = true, flowspec = { redirect = "64500:100" }, \
blackhole = { next_hop_v4 = "192.0.2.66", next_hop_v6 = "100::1" } }"""
# The step that each flood calls for now, as a place in MPPS.
wanted = dict.fromkeys(VICTIMS, 0)


def export(collector):
    router, sequence, last = socket.socket(type=socket.SOCK_DGRAM), 0, time.time()
    while True:
        time.sleep(0.05)
        now = time.time()
        ms, last = min(now - last, 0.1) * 1000, now
        uptime = int(now * 1000) % 2**32
        for first in range(0, len(VICTIMS), 30):
            records = [(victim, round(MPPS[wanted[victim]] * ms)) for victim in VICTIMS[first:first + 30]]
            body = b"".join(struct.pack("!I4s10I", 0xC0000201, socket.inet_aton(victim), 0, 0, packets, packets * 100,
                                        uptime, uptime, 4000 << 16 | 80, 17 << 8, 0, 0) for victim, packets in records)
            router.sendto(struct.pack("!2H5I", 5, len(records), uptime, 0, 0, sequence, 1000) + body, collector)
            sequence += len(records)


def steps_at_router(folder):
    text = subprocess.check_output(["birdc", "-s", f"{folder}/bird.ctl", "show route table all"], text=True)
    patterns = [r"dst (\S+)/32; proto 17;", r"dst (\S+)/32; }", r"(?m)^(198\S+)/32"]
    return {victim: step for step, pattern in enumerate(patterns) for victim in re.findall(pattern, text)}


def follow(folder, what, strongest, may_lapse=False):
    began, arrived = time.time(), {}
    changed = {victim for victim in VICTIMS if steps_before.get(victim) != wanted[victim]}
    while time.time() - began < 90:
        steps = steps_at_router(folder)
        assert all(step <= strongest[victim] for victim, step in steps.items()), "a step is too strong"
        assert may_lapse or len(steps) == len(VICTIMS), f"{len(VICTIMS) - len(steps)} floods have no route"
        arrived = {victim: arrived.get(victim, time.time() - began) for victim in changed if steps.get(victim) == wanted[victim]}
        if steps == wanted:
            print(f"{what}: {len(changed)} rules, the first after {min(arrived.values()):.1f} s and the last after {max(arrived.values()):.1f} s")
            return steps_before.update(steps)
        time.sleep(0.1)
    raise SystemExit(f"{what}: {sum(steps.get(victim) != wanted[victim] for victim in VICTIMS)} rules never got there")


def run(folder, daemons):
    def start(command):
        daemons.append(subprocess.Popen(command.split(), stdout=subprocess.DEVNULL))
        return daemons[-1]

    manual = (Path(__file__).parent.parent / "docs/edges.md").read_text()
    Path(folder, "gobgpd.toml").write_text(textwrap.dedent(re.search(r"toml\n( *\[global.*?) *```", manual, re.DOTALL)[1]))
    Path(folder, "bird.conf").write_text(re.search(r"text\n(router id.*?)```", manual, re.DOTALL)[1])
    Path(folder, "customers.csv").write_text(
        "customer,prefix,host_pps,subnet_pps,subnet_bps,prefix_pps,prefix_bps,divert_pps,blackhole_pps\n"
        "acme,198.18.0.0/16,200k,1G,1T,100G,100T,2M,10M\n"
        + "".join(f"c{row},2001:db8:{row // 65536:x}:{row % 65536:x}::/64,200k,,,,,2M,10M\n" for row in range(199_999)))
    router = start("unshare --net sleep 3600").pid
    time.sleep(0.5)
    subprocess.check_call(f"""set -e; ip link set lo up; ip link add name router up type veth peer name uplink netns {router}
        ip address add 192.0.2.1/30 dev router
        nsenter -t {router} -n sh -ec 'ip link set uplink up; ip address add 192.0.2.2/30 dev uplink'""", shell=True)
    start(f"nsenter -t {router} -n bird -f -c {folder}/bird.conf -s {folder}/bird.ctl")
    gobgpd = f"gobgpd -f {folder}/gobgpd.toml --api-hosts 127.0.0.1:50051 --pprof-disable"
    gobgp, cluster = start(gobgpd), Cluster(folder, 1, EDGE)
    daemons += cluster.nodes.values()
    time.sleep(4)
    host, port = re.search(r'"flows": *"(.*?):(\d+)"', cluster.cli("nodes", "--json")).groups()
    threading.Thread(target=export, args=[(host, int(port))], daemon=True).start()
    follow(folder, "filtered", wanted, may_lapse=True)
    time.sleep(6)
    ids = {rule["id"] for rule in cluster.ask("rules")["rules"]}

    wanted.update({victim: number % 3 for number, victim in enumerate(VICTIMS)})
    strongest = dict(wanted)
    if CASE == "faults":
        leader = cluster.ask("status")["leader"]
        cluster.api = "controller-1" if leader == "controller-0" else "controller-0"
        victims = [leader, next(name for name in cluster.nodes if name.startswith("aggregator"))]
        threading.Timer(4, lambda: [cluster.nodes[name].kill() for name in victims]).start()
    follow(folder, "stepped up", strongest)
    if CASE == "faults":
        for process in gobgp, cluster.nodes["enforcer-0"]:
            process.kill()
            process.wait()
        time.sleep(1)
        daemons.append(cluster.spawn("run", "enforcer-0"))
        start(gobgpd)
        steps_before.clear()
        follow(folder, "announced again", strongest, may_lapse=True)
    wanted.update(dict.fromkeys(VICTIMS, 0))
    follow(folder, "stepped down", strongest)
    assert ids == {rule["id"] for rule in cluster.ask("rules")["rules"]} and len(ids) == len(VICTIMS), "a rule was replaced"


steps_before, started = {}, []
with tempfile.TemporaryDirectory() as scratch:
    try:
        run(scratch, started)
    finally:
        for daemon in started:
            daemon.kill()
            daemon.wait()
