"""Behind a flow cache, a flood that hit one customer is recorded as the next owner's, with its size, ports and sources.

Input: an IPFIX router announces an active timeout of 30 s. acme's host gets 500 kpps for 5 s. Then its /24 is given to bolt, who
never gets a packet. The flow leaves the cache 20 s after its end, with its true times, and the windows count it as acme's.
Right: no record or report of bolt's has that traffic, and acme has the attack. With --control the /24 changes hands after the export.
"""

import threading

import rig
from api_rig import *

HOST = "198.18.0.7"


def main():
    with Cluster("customer,prefix,host_pps\nacme,198.18.0.0/24,100k\nother,198.18.1.0/24,100k\n") as cluster:
        host, port = cluster.nodes["collector-0"]["flows"].split(":")
        cluster.flows, router, began = (host, int(port)), rig.Templated(10), time.time()
        onset = int(began) + 12

        def export():
            is_sent = False
            for tick, _ in rig.ticks(90, 0.04):
                now = time.time()
                sets = [] if tick % 20 else [router.template(), router.options([(34, 4), (36, 2)], [{34: 1000, 36: 30}])]
                flows = [router.flow("198.18.1.200", 1, 500, max(began, now - 30), now, {7: 1024 + tick})]
                if not is_sent and now >= onset + 25:
                    flows, is_sent = [*flows, router.flow(HOST, 2500, 100, onset, onset + 4.999)], True
                router.send(cluster, router.datagram(*sets, router.data(flows)))

        threading.Thread(target=export, daemon=True).start()
        sleep_until(onset + (30 if CONTROL else 8))
        edit(cluster.dir + "/customers.csv", "acme,", "bolt,")
        cluster.cli("reload")
        sleep_until(onset + 62)
        rows = {row["key"]: row["packets"] for row in must(cluster, f"/windows/{onset + 2}?by=customer")["rows"]}
        if rows.get("acme", 0) < 450_000 or "bolt" in rows:
            raise RuntimeError(f"the flood's window holds {rows}")
        fw(cluster, "attacks")
        floods = {name: [it for it in must(cluster, f"/attacks?customer={name}")["attacks"] if it["totals"]["flood_seconds"]]
                  for name in ("acme", "bolt")}
        leaks = sum("203.0.113.0/24" in must(cluster, f"/attacks/{it['id']}/report") for it in floods["bolt"])
        return len(floods["acme"]) == 1 and not floods["bolt"], (
            f"the windows give the flood to acme; acme has {len(floods['acme'])} attacks, and bolt has {len(floods['bolt'])}, "
            f"with peaks {[it['totals']['peak'] for it in floods['bolt']]}; bolt's reports with acme's sources: {leaks}")


judged(main)
