"""A flood that crosses a built-in limit just before the chosen one is blocked at once, but is paged and reported as not blocked.

Input: six customers have only `host_pps`, of 200k. One after another, a host of each gets 500 kpps of 1,400-byte packets, which crosses
the built-in 2 Gbit/s about 40 ms earlier. With --control the rows also choose `host_bps` of 2G.

Right: each flood is blocked within a second, so there are six attacks, all `blocked`, and no `critical` page.
"""

from connectors_rig import *

own_network()
services = Receiver(lambda *_: (202, {}))
rows = "".join(f"c{n},198.18.{16 * n}.0/20,200k,{'2G' * CONTROL}\n" for n in range(6))
cluster = Cluster("customer,prefix,host_pps,host_bps\n" + rows, [bgp_edge(more="flowspec = {}, exports_discarded = true")], pager_hook(services))
secret(cluster, "pager.key", "k" * 32)
daemon, router = cluster.gobgp()
with cluster:
    need(lambda: router.is_up, 30, "the session")
    traffic = Traffic(cluster, "198.18.1.1")
    time.sleep(8)
    for host in (f"198.18.{16 * n}.7" for n in range(6)):
        flood(traffic, host, 500_000, size=1400)
        need(lambda: router.verdict(host, size=1400) == "drop", 1.5, "a block")
        time.sleep(3)
    time.sleep(15)
    print(cluster.run("attacks"), *pages(services), sep="\n")
    outcomes = cluster.api("/summary")["summary"]["outcomes"]
last = {body["dedup_key"]: body["payload"] for _, _, body, _ in services.calls}
false = [it["summary"] for it in last.values() if it["severity"] == "critical"]
finish(outcomes == {"blocked": 6} and not false, f"six floods were blocked at once; the outcomes are {outcomes}; pages that stay critical: {false}")
