"""After a storm has filled a FlowSpec edge, other customers' floods never reach the router, and no cover is made for them.

Input: a budget of 300 routes. 1,000 hosts in 50 rows are flooded for 15 s in two protocols, so that a rule takes two routes.
Meanwhile another customer's flood begins every 250 ms, and lasts for 12 s. All are at twice a limit that is worth 100.
Right: the router comes to drop every flood while it lasts, goes on dropping it, and never holds more routes than the budget.
With --control the budget is 3,000. Three numbers after the program give other victims, rows and budget.
"""

import collections
import multiprocessing
import random
import types

from edges_rig import *

VICTIMS, ROWS, BUDGET = [int(it) for it in sys.argv[2:] if it.isdigit()] or (1000, 50, 3000 if CONTROL else 300)
UDP, ICMP, NEVER = 17, 1, float("inf")
dice, nets = random.Random(1), [ipaddress.ip_network(((20 << 24) + 4096 * n, 20)) for n in range(ROWS)]
victims = [net[host] for net in nets for host in dice.sample(range(4096), VICTIMS // ROWS)]
others = {ipaddress.ip_address(f"172.16.{n}.9"): 25 * n + n % 7 for n in range(60)}
storm = [load_rig.record(host.packed, protocol, 12) for host in dice.sample(victims, len(victims)) for protocol in ("udp", "icmp")]
starts = [(start, load_rig.record(host.packed)) for host, start in others.items()]


def export(number: int, begin: float) -> None:
    """Four routers share the storm, and the fifth has the other floods."""
    exporter = load_rig.Router(cluster, number, number % 2)
    for tick in range(-600, 2700):
        time.sleep(max(0, begin + tick / 100 - time.time()))
        floods = [it for start, it in starts if 0 <= tick - start < 1200] * 2 if number == 4 else storm[tick % 10 * 4 + number::40] * (0 <= tick < 1500)
        exporter.send([load_rig.record(f"192.168.{number}.{tick % 50}"), *floods])


def first_block(host: ipaddress.IPv4Address, protocol: int, until: float) -> tuple[float, bool]:
    """When the router first dropped a flood, and whether it let it through again before it ended."""
    changes = sorted(it for length in range(20, 33) for it in by_destination[ipaddress.ip_network((host, length), strict=False)])
    held, since, has_lapsed = {}, NEVER, False
    for _, at, sign, route in (it for it in changes if it[1] < until):
        held.update({route: "drop"}) if sign == "+" else held.pop(route, None)
        is_dropped = Router.verdict(types.SimpleNamespace(flows=lambda: held), host, protocol) == "drop"
        since, has_lapsed = min(since, at if is_dropped else NEVER), has_lapsed or (since < NEVER and not is_dropped)
    return since, has_lapsed


own_network()
rows = [*nets, *(ipaddress.ip_network((host, 24), strict=False) for host in others)]
cluster = Cluster("customer,prefix,host_pps,subnet_pps,prefix_pps\nquiet,192.168.0.0/16,100M,10G,100G\n"
                  + "".join(f"c{n},{row},100k,10G,100G\n" for n, row in enumerate(rows)),
                  [bgp_edge(more="flowspec = {}, exports_discarded = true")], collectors=2, settings={"budget": BUDGET})
_, router = cluster.gobgp()
router.flows = lambda: router.routes  # It has no others, and would fall behind if it sorted them out at each update.
with cluster:
    need(lambda: router.is_up, 20, "the BGP session")
    begin = time.time() + 7
    players = [multiprocessing.Process(target=export, args=(number, begin), daemon=True) for number in range(5)]
    [player.start() for player in players]
    [player.join() for player in players]
    router.is_up or broken("the BGP session went down")
by_destination, log = collections.defaultdict(list), list(router.log)
for place, (at, sign, route, _) in enumerate(log):
    by_destination[route[0][1]].append((place, at, sign, route))
floods = {"victims": [(host, begin, 15, (UDP, ICMP)) for host in victims],
          "other floods": [(host, begin + start / 100, 12, (UDP,)) for host, start in others.items()]}
figures, wrong, most = [], 0, max((it[3] for it in log), default=0)
for name, some in floods.items():
    blocks = [(onset, [first_block(host, protocol, onset + lasts) for protocol in protocols]) for host, onset, lasts, protocols in some]
    took = sorted(max(at for at, _ in each) - onset for onset, each in blocks)
    lapses = sum(any(has_lapsed for _, has_lapsed in each) for _, each in blocks)
    wrong += took.count(NEVER) + lapses
    figures.append(f"{took.count(NEVER)} of {len(took)} {name} unblocked, {lapses} lapsed, median {took[len(took) // 2]:.1f} s, slowest {took[-1]:.1f} s")
finish(not wrong and most <= BUDGET, "; ".join(figures) + f"; at most {most} routes, in {len(log)} updates")
