"""A controller that has missed a reload must not call a window complete that lacks the new customer.

Input: acme and an address that nobody owns each get 100 kpps. Two controllers and the enforcer are cut off from all other nodes,
and get a reload that gives that address to bob. The third controller is asked for a window of ten seconds later.
Right: a `complete` window has bob's traffic if the reload was acknowledged. Otherwise the reload has no effect, and it has only acme's.
With --control nothing is cut.
"""

from counts_rig import CONTROL, CuttableCluster, Router, broken, finish, own_namespaces

FILE = "customer,prefix\nacme,198.18.0.0/16\n"
own_namespaces("-n")
with CuttableCluster(FILE, lead=20) as cluster:
    router = Router(cluster, lambda _: [("198.18.0.7", "udp", 1, 100), ("198.19.0.7", "udp", 1, 100)] * 100)
    cluster.until(cluster.first_minute - 12)
    leader = cluster.must("/status")["leader"]
    *majority, third = sorted(cluster.role("controller"), key=lambda name: name != leader)
    majority += cluster.role("enforcer")
    if not CONTROL:
        cluster.cut([(a, b) for a in majority for b in cluster.nodes if b not in majority])
    cluster.until(cluster.now() + 12)
    code, answer = cluster.ask(leader, "/api/v1/reload", {"customers": FILE + "bob,198.19.0.0/24\n", "based_on": 1}, timeout=15)
    is_refused = code == 503 and not CONTROL
    if is_refused and (owner := cluster.get("/lookup/198.19.0.7", at=leader))[0] != 404:
        finish(False, f"the reload was not acknowledged, and the leader says of bob's address: {owner}")
    if code != 200 and not is_refused:
        broken(f"the reload got {code} {answer}")
    second = int(cluster.now()) + 10
    cluster.until(second + 6)
    code, window = cluster.ask(third, f"/api/v1/windows/{second}")
if code != 200:
    finish(code == 503, f"the window got {code}")
status, packets, truth = window["status"], window["total"]["packets"], router.packets([second]) // (2 if is_refused else 1)
finish(status != "complete" or packets == truth, f"the window is {status} with {packets} of {truth} packets")
