"""An IPv6 /32 holds 100,000 other customers' /56s, and has a rule for a carpet. Ten times a second, a new customer gets a /56 inside it.

Meanwhile eight hosts of an unrelated customer are flooded in turn, at five times their limit. No node fails. It needs three idle cores.

Right: each host is blocked within 3 s, and each change is in force within the 10 s that the load scripts allow.
With --control the new rows lie outside the /32.
"""

import ipaddress
import random
import threading
import time

from rows_rig import (
    Cluster,
    Traffic,
    broken,
    finish,
    is_control,
    private_network,
    record,
    wait_for,
)

ROW, ROWS = ipaddress.ip_network("2001:db8::/32"), 100_000
PLACES = random.Random(1).sample(range(1 << 24), ROWS + 400)


def join(place):
    base, began = ipaddress.ip_address("3fff::") if is_control() else ROW[0], time.time()
    code, answer = cluster.call("controller-0", "PUT", f"/customers/c{place}/rows/{base + (place << 72)}/56", {}, timeout=40)
    if code != 200:
        print(code, answer)
    changes.append(answer["from"] - began if code == 200 else None)


private_network()
inner = "".join(f"c{place},{ROW[0] + (place << 72)}/56,,,\n" for place in PLACES[:ROWS])
with Cluster(f"customer,prefix,host_pps,subnet_pps,prefix_pps\nother,198.19.0.0/17,200k,100M,1G\naccess,{ROW},200k,1M,2M\n{inner}") as cluster:
    traffic, carpet = Traffic(cluster, "198.19.0.1"), [record(ROW[random.getrandbits(96)].packed) for _ in range(6000)]
    time.sleep(7)
    traffic.play("carpet", lambda tick: carpet[tick % 100 * 60:tick % 100 * 60 + 60])
    if not wait_for(lambda: str(ROW) in (cluster.filters() or ()), 30, 2):
        broken("the carpet was not blocked")
    time.sleep(10)
    changes, onsets, writers = [], {}, []
    for step in range(400):
        writers.append(threading.Thread(target=join, args=(PLACES[ROWS + step],)))
        writers[-1].start()
        if step % 50 == 49:
            host = f"198.19.{step // 10}.1"
            onsets[host + "/32"] = traffic.play(host, [record(host)] * 10)
        time.sleep(0.1)
    for writer in writers:
        writer.join()
    time.sleep(8)
    filters = wait_for(cluster.filters, 20, 1)
    if traffic.worst_lag > 0.3 or not filters:
        broken(f"the router fell {traffic.worst_lag:.1f} s behind, or the edge did not answer")
    blocks = [round(filters[host]["installed_at"] / 1000 - onset, 1) if host in filters else None for host, onset in onsets.items()]
    slowest = max(filter(None, changes), default=0)
    finish(None not in blocks + changes and max(blocks) <= 3 and slowest <= 10,
           f"the hosts were blocked after {blocks} s; {changes.count(None)} of 400 changes failed, and the slowest other was in force after {slowest:.1f} s")
