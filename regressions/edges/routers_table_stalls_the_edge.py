"""A router that sends GoBGP its routing table delays or stops every block, and nothing names it.

Input: an edge with FlowSpec and blackholes, whose GoBGP has no import policy. The enforcer is stopped while a filter and a
blackhole are in force, and the latter is withdrawn. The router announces 950,000 prefixes, none of them a customer's, and the enforcer is started.
Then three filters and a blackhole are added.
Right: each route reaches the router within 3 s, and the old blackhole goes within 10 s of the start. The old filter is sent again,
every rule is `installed`, and `status` names the router.
With --control the router announces 500 prefixes.
"""

from collections.abc import Callable

from edges_rig import *

ROUTES = 500 if CONTROL else 950_000


def send_table() -> None:
    for first in range(0, ROUTES, 500):
        attributes = (bytes([0x40, 1, 1, 0, 0x40, 2, 10, 2, 2]) + struct.pack("!II", 64510, 65536 + first // 500)
                      + bytes([0x40, 3, 4, 192, 0, 2, 2, 0x40, 5, 4, 0, 0, 0, 100]))
        prefixes = b"".join(struct.pack("!BI", 28, 0x0A000000 + 16 * number) for number in range(first, first + 500))
        body = struct.pack("!HH", 0, len(attributes)) + attributes + prefixes
        router.sock.sendall(b"\xff" * 16 + struct.pack("!HB", 19 + len(body), 2) + body)
    is_taken = lambda: f"Path: {ROUTES + 1}" in sh("gobgp", "global", "rib", "summary", check=False)
    wait_for(is_taken, 240, every=3) or broken("GoBGP did not take the routes in 240 s")


def seconds_until(test: Callable[[], object]) -> float:
    began = time.time()
    wait_for(test, 20)
    return round(time.time() - began, 1)


own_network()
cluster = Cluster("customer,prefix,host_pps,blackhole\nacme,198.18.0.0/16,200k,\nbolt,198.19.0.0/16,200k,yes\n",
                  [bgp_edge(more="flowspec = {}, " + BLACKHOLE)])
_, router = cluster.gobgp()
with cluster:
    cluster.add("198.18.0.1")
    cluster.add("198.19.0.1")
    need(lambda: router.unicast() and cluster.rules()["198.19.0.1/32"]["state"] == "installed", 20, "the first blackhole")
    cluster.stop("enforcer-0")
    cluster.withdraw(cluster.rules()["198.19.0.1/32"])
    send_table()
    router.routes = {route: it for route, it in router.routes.items() if not isinstance(route, tuple)}
    cluster.start("enforcer-0")
    orphan, delays = seconds_until(lambda: not router.unicast()), []
    for host in ["198.18.10.7", "198.18.11.7", "198.18.12.7", "198.19.0.7"]:
        time.sleep(1.3)
        cluster.add(host)
        delays.append(seconds_until(lambda host=host: router.unicast() if host == "198.19.0.7" else router.verdict(host) == "drop"))
    is_named = wait_for(lambda: f"127.0.0.9 has sent GoBGP {ROUTES} routes" in cluster.run("status"), 10, 0.5)
    is_whole = wait_for(lambda: router.verdict("198.18.0.1") == "drop" and all(it["state"] == "installed" for it in cluster.rules().values()), 10)
    print(cluster.run("status"))
    router.is_up or broken("the BGP session went down")
finish(max(delays) < 3 and orphan < 10 and is_named and is_whole,
       f"routes reached the router after {delays} s, the old blackhole went after {orphan} s, "
       f"{'every' if is_whole else 'not every'} rule is in place, and `status` {'names' if is_named else 'does not name'} the router")
