"""A flood that returns to a rule which an operator has kept must page as a new flood does.

Input: a host gets 2 Mpps of NTP for 6 s and is blocked. An operator adds a standing order on GRE. Nothing comes until the incident has
closed, about six minutes later. Then it gets 500 kpps of DNS from another network. With --control there is no order.

Right: nothing is paged in the lull. The second flood has an incident, a new `warning` page that names port 53, and a time to block.
"""

from connectors_rig import *

HOST = "198.18.0.7"
own_network()
services = Receiver(lambda *_: (202, {}))
cluster = Cluster("customer,prefix,host_pps,host_bps\nacme,198.18.0.0/16,200k,2G\n",
                  [bgp_edge(more="flowspec = {}, exports_discarded = true")], pager_hook(services))
secret(cluster, "pager.key", "k" * 32)
daemon, router = cluster.gobgp()


def triggers(since):
    return [(body["dedup_key"], body["payload"]["severity"], body["payload"]["summary"], body["payload"]["custom_details"].get("Packets", "")[:16])
            for at, _, body, _ in services.calls if at >= since and body["event_action"] == "trigger"]


with cluster:
    need(lambda: router.is_up, 30, "the session")
    traffic = Traffic(cluster, "198.18.200.1")
    time.sleep(12)
    flood(traffic, HOST, 2_000_000, ports=(123, 4000), size=468)
    need(lambda: pages(services), 15, "the first page")
    time.sleep(4)
    CONTROL or cluster.add(HOST, matches=["gre"])
    traffic.end(HOST)
    lull = time.time()
    need(lambda: any(action == "resolve" for action, *_ in pages(services)), 420, "the incident's end")
    time.sleep(10)
    stale, known = triggers(lull), {key for key, *_ in triggers(0)}
    began = flood(traffic, HOST, 500_000, ports=(53, 4000), size=400, source=0xCB007109)
    time.sleep(25)
    later, summary = triggers(began), cluster.api(f"/summary?from={int(began) - 3}")["summary"]
    print(cluster.run("attacks"), cluster.run("incidents"))
is_paged = any(key not in known and severity == "warning" and "53" in packets for key, severity, _, packets in later)
finish(is_paged and not stale and summary["incidents"] == 1 and summary["time_to_block"],
       f"paged in the lull: {stale}; for the second flood: {later}; it has {summary['incidents']} incidents and {len(summary['time_to_block'])} times to block")
