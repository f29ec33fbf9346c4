"""While an enforcer has a former edge, a host's ordinary traffic counts twice, so its rule never ends.

Input: an nftables edge whose traffic is exported before it is filtered. A host has ordinary UDP at 0.6 times its limit, and a
flood gets it a rule. The enforcer is moved, by a reload and a restart, to a BGP edge with `blackhole` and `exports_discarded`,
so nftables keeps the filter. The flood ends. No node or edge fails. With --control the enforcer is restarted and not moved.
With --hung both edges are FlowSpec with `exports_discarded` and posted counters, and the former GoBGP hangs (with --control
it is killed).

Right: "With `exports_discarded` or drops posted every second, a rule behind BGP ends after 60 quiet seconds" (E10).
"""

import signal

from edges_rig import *
from load_rig import Traffic, record

HUNG, HOST, FLOWSPEC = "--hung" in sys.argv, "198.18.0.7", "flowspec = {}, exports_discarded = true"
own_network()
wire, load_rig.RATE = Wire(), 1
cluster = Cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,500\n", [bgp_edge(50052, FLOWSPEC) if HUNG else '{ kind = "nftables" }'])
_, router = cluster.gobgp()
first = HUNG and cluster.gobgp(1)[0]


def send(count):
    def source(_):
        for _ in range(0 if HUNG else count):
            wire.passes(HOST)
        return [record(HOST, ports=(40000 + 100 * count + n, 443)) for n in range(count)]
    return source


def post():
    while True:
        time.sleep(1.5 - time.time() % 1)
        drops = [{"target": HOST + "/32", "packets": 300, "bytes": 30_000}] * (router.verdict(HOST) == "drop")
        cluster.ask("enforcer-0", "/api/v1/drops", {"drops": drops})


with cluster:
    traffic = Traffic(cluster, "198.18.200.1")
    traffic.play("usual", send(3))
    if HUNG:
        threading.Thread(target=post, daemon=True).start()
    time.sleep(7)
    need(lambda: router.is_up, 15, "the session")
    traffic.play("flood", send(9))
    need(lambda: HOST + "/32" in cluster.rules(), 10, "the block")
    time.sleep(4)
    if HUNG:
        first.stop() if CONTROL else first.process.send_signal(signal.SIGSTOP)
    if HUNG or not CONTROL:
        cluster.set_edge(0, bgp_edge(more=FLOWSPEC if HUNG else "exports_discarded = true, " + BLACKHOLE))
        cluster.run("reload")
    cluster.stop("enforcer-0")
    cluster.start("enforcer-0")
    time.sleep(4)
    traffic.end("flood")
    start = time.time()
    ended = wait_for(lambda: not cluster.rules(), 110, 1)
    took, rule = time.time() - start, cluster.rules().get(HOST + "/32")
    time.sleep(2)
    passes = router.verdict(HOST) == "pass" if HUNG else 'drop' not in sh("nft", "list", "ruleset")
finish(ended, f"{took:.0f} s after the flood the host's UDP {'passes' if passes else 'is dropped'}, and the rule "
       + ("has ended" if ended else f"stands: { {key: value for key, value in rule.items() if re.search('held|quiet|state|expir|end', key)} }"))
