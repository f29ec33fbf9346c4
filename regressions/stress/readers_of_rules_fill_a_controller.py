"""With 12,000 rules in force, 300 clients each ask one controller for a single rule, an explanation or the whole list, all at once.

Right: every short answer comes, each list comes or is refused as busy, and the controller's memory rises by under 300 MiB.
With --control they ask one at a time, 30 in all.
"""

import http.client
import time
from concurrent.futures import ThreadPoolExecutor

from load_rig import Traffic, record
from sizes_rig import (
    HEADER,
    Cluster,
    broken,
    finish,
    is_control,
    private_network,
    wait_for,
)

HOSTS = [f"10.{n // 4000}.{n // 20 % 200}.{n % 20 + 1}" for n in range(12_000)]

private_network()
with Cluster(HEADER + "acme,10.0.0.0/14,20k,10G,100G\nother,192.168.0.0/24,1G,1G,1G\n", settings={"budget": 20_000}) as cluster:
    traffic = Traffic(cluster, "192.168.0.1")
    time.sleep(6)

    def count():
        return sum(cluster.metrics("controller-0", r"^floodwall_controller_rules\b").values())

    for first in range(0, len(HOSTS), 1000):
        parts = [[record(host, samples=4) for host in HOSTS[first + n:first + 1000:4]] for n in range(4)]
        traffic.play("floods", lambda tick, parts=parts: parts[tick % 4])
        if not wait_for(lambda first=first: count() >= first + 1000, 30, every=0.2):
            broken(f"only {count():.0f} floods got rules")
    traffic.end("floods")
    # An order keeps it from ending.
    rule = cluster.call("controller-0", "POST", "/rules", {"target": HOSTS[-1]})[1]["id"]

    def ask(path):
        connection = http.client.HTTPConnection(*cluster.address("controller-0"), timeout=120)
        connection.request("GET", "/api/v1" + path, headers={"Authorization": "Bearer " + cluster.token})
        answer = connection.getresponse()
        while answer.read(1 << 20):
            pass
        return answer.status

    paths = [f"/rules/{rule}", f"/explain/{HOSTS[-1]}", "/rules"] * (10 if is_control() else 100)
    before, began = cluster.memory_mib("VmHWM")["controller"], time.time()
    with ThreadPoolExecutor(1 if is_control() else len(paths)) as pool:
        codes = list(pool.map(ask, paths))
    rise = cluster.memory_mib("VmHWM")["controller"] - before
    failed = [code for path, code in zip(paths, codes, strict=True) if code != 200 and (path, code) != ("/rules", 503)]
    finish(not failed and rise < 300, f"{codes.count(200)} of {len(paths)} answers came in {time.time() - began:.0f} s, {len(failed)} failed "
           f"{set(failed) or ''}, and the controller's memory rose by {rise} MiB")
