"""While ends wait at an edge with `routes_per_second`, a flood that the router drops is said not to be blocked, and pages as critical.

Input: a BGP edge with the manual's `routes_per_second = 250`. An operator's 250 rules of ten routes each run out together. A flood
on another customer's host begins just then, and the router has its route in under a second.
Right: the rule is `installed` once the router has its route, and no page is critical.
With --control those rules do not run out.
"""

from links_rig import *
from load_rig import Traffic, record

VICTIM = "198.19.0.7"
own_network()
pager = Receiver()
cluster = paging_cluster("customer,prefix,host_pps\nacme,198.18.0.0/16,100k\nbolt,198.19.0.0/24,100k\n", pager,
                         bgp_edge(more="flowspec = {}, routes_per_second = 250"))
_, router = cluster.gobgp()
with cluster:
    need(lambda: router.is_up, 20, "the BGP session")
    traffic, end = Traffic(cluster, "198.18.255.1"), time.time() + 25
    for n in range(250):
        cluster.add(f"198.18.{n}.7", matches=[f"tcp dst-port {10 * port + 1}" for port in range(10)], expires_in_s=round(end - time.time()) + 600 * CONTROL)
    need(lambda: len(router.flows()) == 2500, 20, "the operator's routes")
    time.sleep(end + 1 - time.time())
    began = traffic.play("flood", [record(VICTIM)] * 5)
    sent = need(lambda: next((at for at, sign, route, _ in router.log[2500:] if str(route[0][1]) == VICTIM + "/32"), None), 5, "the flood's route")
    time.sleep(4)
    print(cluster.run("explain", VICTIM).splitlines()[0])
    installed = need(lambda: cluster.rules()[VICTIM + "/32"]["installed_at"], 30, "the state `installed`") / 1000
    paged = lambda: [body["payload"] for _, _, body, _ in pager.calls if VICTIM in body.get("payload", {}).get("summary", "")]
    pages = wait_for(paged, 4)
    print(*(f"{it['severity']}: {it['summary']}" for it in pages), sep="\n")
    finish(installed - sent < 2 and all(it["severity"] != "critical" for it in pages),
           f"the router had the route {sent - began:.1f} s after the flood began; the rule was `installed` after {installed - began:.1f} s, "
           f"and its pages were {[it['severity'] for it in pages]}")
